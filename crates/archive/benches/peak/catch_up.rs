//! A reader that fetches every log and body from the archive, on one link.

use std::collections::{HashSet, VecDeque};

use tallyline_link::connect;
use tallyline_protocol::wire::{FromArchive, MAX_BODY_REQUESTS, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Network, Sequence};

/// As many pages as a reader asks for at once.
const WINDOW: usize = 8;

pub async fn fetch_everything(network: &Network) {
    let archive = &network.file().archives[0];
    let link = connect(&archive.address, &archive.link_key, None, MAX_FRAME_BYTES).await.unwrap();
    let (mut answers, mut questions) = link.split();
    questions.send(&ToArchive::Heads).await.unwrap();
    let FromArchive::Heads(heads) = answers.next().await.unwrap() else { panic!("no heads") };
    let mut pages: VecDeque<_> =
        network.validators().map(|(validator, _)| (validator, Sequence(0))).collect();
    let (mut roots, mut owed) = (HashSet::new(), 0);
    while owed > 0 || !pages.is_empty() {
        while let Some((validator, from)) = pages.pop_front_if(|_| owed < WINDOW) {
            questions.send(&ToArchive::Records(validator, from)).await.unwrap();
            owed += 1;
        }
        let FromArchive::Records(records) = answers.next().await.unwrap() else { panic!("no records") };
        owed -= 1;
        let last = records.last().expect("a page is not empty").seal.header;
        if heads[last.validator.as_usize()].is_some_and(|head| last.sequence < head.header.sequence) {
            pages.push_back((last.validator, last.sequence.next()));
        }
        // Between them, an even and an odd validator have stamped every bundle.
        let stamps = records.iter().filter(|_| last.validator.0 < 2).flat_map(|record| &record.stamps);
        roots.extend(stamps.map(|stamp| stamp.bundle));
    }
    for roots in Vec::from_iter(roots).chunks(MAX_BODY_REQUESTS) {
        questions.send(&ToArchive::Bodies(roots.to_vec())).await.unwrap();
        for _ in roots {
            assert!(matches!(answers.next().await.unwrap(), FromArchive::Body(_, Some(_))));
        }
    }
}
