//! The two layers joined: everything that a reader decides.

use std::sync::Arc;

use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{Network, Timestamp};

use crate::{Followed, Follower, Options, View};

/// A follower that feeds a view, with no I/O. Give the links' input to [`Self::follower`], call
/// [`Self::handle_timeout`], then drain [`Follower::poll_transmit`] and [`View::poll_event`].
#[derive(Debug)]
pub struct Core {
    /// The side that faces the validators.
    pub follower: Follower,
    /// The side that faces the user.
    pub view: View,
}

impl Core {
    /// A reader that has seen nothing yet.
    pub fn new(network: Arc<Network>, options: &Options, now: Timestamp) -> Self {
        Self { follower: Follower::new(network.clone(), options, now), view: View::new(network, options) }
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
        while let Some(followed) = self.follower.poll_followed() {
            keep(&followed);
            self.view.handle_followed(followed, now);
        }
        self.view.set_catching_up(self.follower.is_catching_up());
        self.view.handle_timeout(now);
        // No record is in between the layers now, so none can name a bundle that the view has just dropped.
        while let Some(root) = self.view.poll_released() {
            self.follower.release(&root);
        }
        while let Some((bundle, validators)) = self.view.poll_resend() {
            for validator in validators {
                // The vote may well be in the part of its log that is still to be read.
                if !self.follower.progress(validator).behind {
                    self.follower.send(validator, ToValidator::Submit(bundle.root(), bundle.body().clone()));
                }
            }
        }
    }
}
