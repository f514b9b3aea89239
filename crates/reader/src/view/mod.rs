//! What the logs say about each payment.
//!
//! Votes are kept by bundle (`tally`), and a payment's own record (`entry`) says which bundles carry it, and
//! holds the few votes that fit none (`ballots`). Each turn goes through the same steps, whose order is what keeps
//! the promises:
//!
//! 1. `validity`: bundles that too few validators vouch for are checked.
//! 2. `confirm`: every valid payment with a vote is listed, and those with a quorum are confirmed.
//! 3. `heads`: only then is a past-perfect time reported, and never one above the minimum of a payment that
//!    is still waiting for step 1.
//! 4. `review`, `conflict`, `resend` and `forget`: the work that can wait.

mod ballots;
mod claims;
mod confirm;
mod conflict;
mod crosscheck;
mod entry;
mod forget;
mod heads;
mod intake;
mod lookup;
mod memory;
mod packing;
mod pages;
mod proofs;
mod query;
mod ranking;
mod recall;
mod refill;
mod report;
mod resend;
mod review;
mod tally;
#[cfg(test)]
mod tests;
mod validity;
mod votes;

use std::collections::VecDeque;
use std::sync::Arc;

use tallyline_protocol::{Bundle, BundleRoot, Network, Seal, Timestamp, Utterance, ValidatorIndex};

use self::crosscheck::Crosscheck;
use self::forget::Forgetting;
use self::heads::Heads;
use self::memory::{Memory, TallyKey};
use self::packing::Spared;
pub use self::proofs::Death;
pub use self::query::{State, Status};
use self::recall::Recall;
pub use self::recall::Recollection;
use self::report::Report;
use self::resend::Resending;
use self::review::Reviews;
use self::validity::Unchecked;
use crate::{Begin, Event, Followed, Options};

/// A reader's knowledge of payments, with no I/O. Feed it with `handle_*`, then call
/// [`Self::handle_timeout`], which does the work in batches, then drain every `poll_*`.
#[derive(Debug)]
pub struct View {
    network: Arc<Network>,
    options: Options,
    catching_up: bool,
    heads: Heads,
    memory: Memory,
    /// Bundles whose payments have gained votes since the last turn.
    changed: Vec<TallyKey>,
    reviews: Reviews,
    unchecked: VecDeque<Unchecked>,
    spared: Spared,
    crosscheck: Crosscheck,
    recall: Recall,
    resending: Resending,
    forgetting: Forgetting,
    report: Report,
}

impl View {
    /// A view that has seen nothing yet.
    pub fn new(network: Arc<Network>, options: &Options) -> Self {
        let horizon = if let Begin::Horizon(horizon) = options.begin { horizon } else { Timestamp::ZERO };
        Self {
            options: options.clone(),
            catching_up: false,
            heads: Heads::new(network.quorum(), horizon),
            memory: Memory::new(network.clone()),
            changed: Vec::new(),
            reviews: Reviews::new(),
            unchecked: VecDeque::new(),
            spared: Spared::default(),
            crosscheck: Crosscheck::new(network.clone()),
            recall: Recall::new(network.quorum().validators()),
            resending: Resending::new(network.quorum(), options.resend_per_s),
            forgetting: Forgetting::default(),
            report: Report::new(network.clone()),
            network,
        }
    }

    /// Takes what a [`crate::Follower`] yields, or the same replayed from a disk.
    ///
    /// Every bundle must come before the records that name it, and again after [`Self::poll_released`] has
    /// named it. A stamp on any other bundle is taken to concern only payments that are long decided.
    pub fn handle_followed(&mut self, followed: Followed, now: Timestamp) {
        match followed {
            Followed::Bundle(bundle) => _ = self.take_bundle(bundle),
            Followed::Record(record) => self.take_record(&record, now),
            Followed::Passed(seal) => {
                self.recall.handle_seal(&seal.header);
                // What comes next is unknown, so its gap is joined to no later one.
                self.report.handle_gap(seal.header.validator, seal.header.gap, true);
            }
            Followed::Evidence(evidence) => self.report.accuse(*evidence),
            Followed::Answer(validator, answer) => self.take_answer(validator, &answer, now),
            // The hole shows in the sequence numbers.
            Followed::Pruned(..) => {}
        }
    }

    /// Compares a seal that someone else was shown with the log that this reader is shown. It may be forged.
    pub fn handle_seal(&mut self, seal: Seal) {
        if seal.verify(&self.network).is_ok() {
            self.crosscheck.handle_utterance(Utterance::Seal(seal), &mut self.report);
        }
    }

    /// Says whether the logs have a backlog. Missing votes are then likely to be in it, so the view is slower
    /// to check signatures itself and re-sends nothing.
    pub fn set_catching_up(&mut self, catching_up: bool) {
        self.catching_up = catching_up;
    }

    /// Does all the work that is due. `now` need only be steady, not right.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.heads.refresh();
        self.heads.report_late_starts(&mut self.report);
        self.check_overdue_bundles(now);
        self.list_and_confirm(now);
        self.heads.report_past_perfect(self.unchecked.front().map(|oldest| oldest.floor), &mut self.report);
        self.review(now);
        self.resend(now);
        self.forget(now);
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.report.poll()
    }

    /// A bundle that the view has dropped, and must be given again before another record that names it.
    pub fn poll_released(&mut self) -> Option<BundleRoot> {
        self.forgetting.released.pop()
    }

    /// Stuck payments, and the validators to submit them to.
    pub fn poll_resend(&mut self) -> Option<(Bundle, Vec<ValidatorIndex>)> {
        self.resending.ready.pop_front()
    }

    fn mark_changed(&mut self, key: TallyKey) {
        if !std::mem::replace(&mut self.memory[key].changed, true) {
            self.changed.push(key);
        }
    }
}
