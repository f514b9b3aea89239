//! An archive on a distant link, which answers in order.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::wire::{self, FromArchive, FromValidator, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Record, Timestamp};

use crate::network::Model;

const ROUND_TRIP: Duration = Duration::from_millis(80);
const BYTES_PER_S: f64 = 200e6;

#[derive(Default)]
pub struct Archive {
    /// With their times of arrival.
    answers: VecDeque<(Timestamp, Bytes)>,
}

fn record((_, frame): &(Timestamp, Bytes)) -> Record {
    let Ok(FromValidator::Record(record)) = wire::decode(frame) else { panic!("a log has only records") };
    *record
}

impl Archive {
    pub fn handle(&mut self, model: &Model, question: ToArchive, now: Timestamp) {
        let answers = match question {
            ToArchive::Heads => {
                let head = |validator| Some(record(model.log(validator, now).last()?).seal);
                vec![FromArchive::Heads((0..model.validators() as u16).map(head).collect())]
            }
            ToArchive::Records(validator, from) => {
                let mut bytes = 0;
                let page =
                    model.log(validator.0, now).iter().skip(from.0 as usize).take_while(|(_, frame)| {
                        bytes += frame.len();
                        bytes < MAX_FRAME_BYTES / 2
                    });
                vec![FromArchive::Records(page.map(record).collect())]
            }
            ToArchive::Bodies(roots) => {
                roots.iter().map(|root| FromArchive::Body(*root, model.body(root))).collect()
            }
            _ => vec![FromArchive::Receipts(Vec::new(), Vec::new())],
        };
        for frame in answers.iter().map(wire::encode) {
            let starts = self.answers.back().map_or(now, |(last, _)| *last).max(now + ROUND_TRIP);
            self.answers
                .push_back((starts + Duration::from_secs_f64(frame.len() as f64 / BYTES_PER_S), frame));
        }
    }

    /// The next answer that has reached the reader by `now`.
    pub fn poll(&mut self, now: Timestamp) -> Option<Bytes> {
        self.answers.pop_front_if(|(at, _)| *at <= now).map(|(_, frame)| frame)
    }
}
