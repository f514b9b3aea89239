//! The two layers joined: everything that a reader decides.

use std::sync::Arc;

use tallyline_protocol::{Confirmation, Network, ProofError, Receipt, Timestamp};

use crate::follow::{Followed, Follower};
use crate::options::Options;
use crate::view::View;

/// A follower that feeds a view, with no I/O. Give the links' input to [`Self::follower`], call
/// [`Self::handle_timeout`], then drain [`Follower::poll_transmit`], [`Follower::poll_archive_transmit`] and
/// [`View::poll_event`].
#[derive(Debug)]
pub struct Core {
    /// The side that faces the validators.
    pub follower: Follower,
    /// The side that faces the user.
    pub view: View,
    /// The time of the last turn.
    now: Timestamp,
}

impl Core {
    /// A reader that has seen nothing yet.
    pub fn new(network: Arc<Network>, options: &Options, now: Timestamp) -> Self {
        Self {
            follower: Follower::new(network.clone(), options, now),
            view: View::new(network, options),
            now,
        }
    }

    /// Counts a receipt's votes, if it holds. They move no head. Events follow at the next turn.
    pub fn handle_receipt(&mut self, receipt: &Receipt) -> Result<Confirmation, ProofError> {
        self.view.handle_receipt(receipt, self.now)
    }

    /// Does all the work that is due. Call it after each batch of input, and every [`Follower::TICK`].
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.handle_timeout_with(now, |_| {});
    }

    /// [`Self::handle_timeout`], showing `keep` all that the follower yields before the view gets it.
    pub fn handle_timeout_with(&mut self, now: Timestamp, keep: impl FnMut(&Followed)) {
        self.follower.handle_timeout(now);
        self.feed_view(now, keep);
    }

    /// The second and longer half of a turn.
    pub(crate) fn feed_view(&mut self, now: Timestamp, mut keep: impl FnMut(&Followed)) {
        self.now = now;
        while let Some(followed) = self.follower.poll_followed() {
            keep(&followed);
            self.view.handle_followed(followed, now);
        }
        self.view.set_catching_up(self.follower.is_catching_up());
        self.view.handle_timeout(now);
        // No record is in between the layers now, so none can name a bundle that the view has just dropped.
        while let Some(root) = self.view.poll_dropped() {
            self.follower.let_go(&root);
        }
        self.follower.set_waits_for_quorum(self.view.is_short_of_memory());
        while let Some((bundle, validators)) = self.view.poll_resend() {
            validators.iter().for_each(|validator| self.follower.submit(validator, &bundle));
        }
        if let Some(ids) = self.view.poll_inquiry(now) {
            self.follower.ask_for_receipts(ids);
        }
        if let Some(ids) = self.view.poll_inquest(now) {
            self.follower.ask_for_deaths(&ids);
        }
    }
}
