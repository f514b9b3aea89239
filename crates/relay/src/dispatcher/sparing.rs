//! Spending the votes that a quorum does not need on the validators that are furthest behind.
//!
//! With 29 of 150 down, a bundle needs 120 of the other 121. If all are sent everything, the network goes no
//! faster than its second slowest validator. But the one vote to spare need not always be the same one's: if each
//! bundle passes over whoever would take longest, then k slow validators each do only (k − 1) / k of the
//! work. Relays need not agree on it, since each sees the same queues.
//!
//! Sparing costs holes in the validator's ranges, and slack. So it waits until the prompt validators are little
//! more than a quorum, and then spares only those who are late. At the first sign that a bundle needs them after
//! all, they are sent it. Until then only the overrun are spared. They would miss as much anyway, and this way they
//! have no backlog when others fail and the quorum comes to need them.
//!
//! A bundle that passes over all that it can needs every one of the rest, where it could have taken the quickest.
//! When validators are late at random, that is far slower. So while there is a choice, an estimate is not enough:
//! a validator is spared only if it is plainly late now.

use std::cmp::Reverse;

use tallyline_protocol::Timestamp;

use super::Dispatcher;
use crate::flight::{Delivery, Flight};
use crate::measure::Measure;
use crate::options::ms;
use crate::speed::Strain;

/// Nobody is spared while the prompt exceed a quorum by one in this many of the votes that it can do without.
const COMFORT: usize = 3;
/// With fewer votes to spare than this, taking the quickest is little better than needing all.
const LEAST_CHOICE: usize = 3;

impl Dispatcher {
    /// Chooses who is not sent a new bundle. Those who have stopped are sent it as usual, but not counted on.
    pub(super) fn spare(&mut self, now: Timestamp, flight: &mut Flight) {
        let (mut willing, mut behind) = (0_usize, Vec::new());
        for (validator, peer) in
            self.peers.iter().enumerate().filter(|(_, peer)| peer.takes_new(now, self.pace))
        {
            let strain = peer.strain(now);
            willing += usize::from(strain != Strain::Stopped);
            if let Strain::Behind(wait) = strain {
                behind.push((Reverse(wait), validator));
            }
        }
        let quorum = self.network.quorum().size();
        let comfort = (self.peers.len() - quorum).div_ceil(COMFORT);
        if willing - behind.len() >= quorum + comfort {
            behind.retain(|&(_, validator)| self.peers[validator].is_overrun(now));
        } else if willing >= quorum + comfort.max(LEAST_CHOICE) {
            let plainly_late = ms(self.options.spare_after_ms) * 3 / 2;
            behind.retain(|&(_, validator)| self.peers[validator].waited(now) >= plainly_late);
        }
        behind.sort_unstable();
        behind.truncate(willing.saturating_sub(quorum));
        behind.iter().for_each(|&(_, validator)| flight.delivery[validator] = Delivery::Spared);
        if !behind.is_empty() {
            self.measure(Measure::Spared(behind.len()));
        }
    }

    /// Owes the spared the bundles that may not finish without them.
    pub(super) fn call_on_the_spared(&mut self, now: Timestamp) {
        let strains: Vec<_> = self.peers.iter().map(|peer| peer.strain(now)).collect();
        let (quorum, patience) = (self.network.quorum().size(), ms(self.options.straggler_ms));
        let is_overloaded = self.window.is_limited(now);
        for flight in self.flights.values_mut().filter(|flight| flight.delivery.contains(&Delivery::Spared)) {
            let is_counted_on = |(validator, delivery): &(usize, &Delivery)| match delivery {
                Delivery::Answered => self.peers[*validator].is_trusted(now),
                Delivery::Sent => strains[*validator] != Strain::Stopped,
                Delivery::Spared | Delivery::Owed => false,
            };
            let is_short = flight.delivery.iter().enumerate().filter(is_counted_on).count() < quorum;
            // A liar can answer just enough to be counted on, and never this bundle.
            let is_overtaken = self.pace.since(flight.sent_at) > patience / 2;
            let is_needed = is_short || is_overtaken || flight.is_short_of_votes();
            // The spared were the slowest, so a bundle that has far outlasted their queue is being withheld.
            let age = now.since(flight.sent_at);
            let is_late_for = |strain| match strain {
                Strain::None => age > patience,
                Strain::Behind(wait) => !is_overloaded && age > patience.max(wait + patience / 2),
                Strain::Stopped => false,
            };
            for (validator, delivery) in flight.delivery.iter_mut().enumerate() {
                if *delivery == Delivery::Spared && (is_needed || is_late_for(strains[validator])) {
                    *delivery = Delivery::Owed;
                    self.peers[validator].owed = true;
                }
            }
        }
    }
}
