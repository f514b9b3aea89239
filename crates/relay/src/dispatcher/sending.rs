//! Getting bundles to validators. A new bundle goes at once to all who are keeping up and are not spared it. The
//! rest are owed it, and get it later only if it is still unfinished: newest first, and a little at each sweep.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tallyline_protocol::{Bundle, BundleRoot, Timestamp, ValidatorIndex};

use super::{Dispatcher, Output};
use crate::flight::{Delivery, Flight, FlightId};
use crate::measure::Measure;
use crate::peer::Peer;

/// For one validator. About 50,000 payments a second, so that the backlog of a stall is gone in a fraction of
/// a second, while new bundles never queue behind much of it.
const OWED_PAYMENTS_PER_SWEEP: usize = 512;

impl Dispatcher {
    /// The validator has welcomed a new link.
    pub fn handle_connected(&mut self, validator: ValidatorIndex) {
        self.relink(validator, true);
    }

    /// The validator's link has ended, and what was sent on it may be lost.
    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.relink(validator, false);
    }

    fn relink(&mut self, validator: ValidatorIndex, connected: bool) {
        self.peers[validator.as_usize()].relink(connected, &self.options);
        self.fetches.forget_requests_to(validator);
        self.flights.values_mut().for_each(|flight| owe_again(flight, validator));
    }

    pub(super) fn launch(
        &mut self,
        now: Timestamp,
        bundle: Arc<Bundle>,
        frame: Bytes,
        submitted_at: Timestamp,
    ) {
        let mut flight = Flight::new(self.network.quorum(), bundle, frame, submitted_at, now);
        self.spare(now, &mut flight);
        for (validator, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            if flight.delivery[validator.as_usize()] == Delivery::Spared {
                continue;
            }
            if peer.takes_new(now, self.pace) {
                send(now, &mut flight, (validator, peer), &mut self.outputs);
            } else {
                peer.owed = true;
            }
        }
        let id = self.next_flight;
        self.next_flight = FlightId(id.0 + 1);
        self.held += flight.weight();
        self.measure(Measure::Bundled(flight.len()));
        let twin = self.flight_ids.insert(flight.bundle().root(), id);
        assert!(twin.is_none(), "a live flight has an open payment, which no other bundle can hold");
        self.flights.insert(id, flight);
    }

    /// The validator will not answer this bundle unless it is sent again.
    pub(super) fn owe(&mut self, validator: ValidatorIndex, root: &BundleRoot) {
        if let Some(flight) = self.flight_ids.get(root).and_then(|id| self.flights.get_mut(id)) {
            owe_again(flight, validator);
            self.peers[validator.as_usize()].owed = true;
        }
    }

    pub(super) fn send_owed(&mut self, now: Timestamp) {
        for validator in (0..self.peers.len() as u16).map(ValidatorIndex) {
            if let Some(lost) = self.peers[validator.as_usize()].presume_lost(now, self.pace) {
                self.owe(validator, &lost);
            }
        }
        for (validator, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            let is_owed = |flight: &&mut Flight| flight.delivery[validator.as_usize()] == Delivery::Owed;
            let mut owed = self.flights.values_mut().rev().filter(is_owed);
            let mut payments = 0;
            while payments < OWED_PAYMENTS_PER_SWEEP && peer.takes_owed(now, self.pace) {
                match owed.next() {
                    Some(flight) => {
                        payments += flight.len();
                        send(now, flight, (validator, peer), &mut self.outputs);
                        self.outputs.push_back(Output::Measure(Measure::Resent));
                    }
                    None => peer.owed = false,
                }
            }
        }
    }
}

fn send(
    now: Timestamp,
    flight: &mut Flight,
    to: (ValidatorIndex, &mut Peer),
    outputs: &mut VecDeque<Output>,
) {
    let (validator, peer) = to;
    flight.delivery[validator.as_usize()] = Delivery::Sent;
    peer.sent(now, flight.bundle().root(), flight.frame.len());
    outputs.push_back(Output::Send(validator, flight.frame.clone()));
}

fn owe_again(flight: &mut Flight, validator: ValidatorIndex) {
    let delivery = &mut flight.delivery[validator.as_usize()];
    if *delivery == Delivery::Sent {
        *delivery = Delivery::Owed;
    }
}
