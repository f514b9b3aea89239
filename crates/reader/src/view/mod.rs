//! The reader's view. Its bodies land next.
#![allow(missing_docs, unused_variables)]
use crate::{Event, Followed, Options, Timing};
use std::sync::Arc;
use tallyline_protocol::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Pending,
    Contested,
    Confirmed(Timing),
    Dead,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub state: State,
    pub sway: Sway,
    pub votes: usize,
}
#[derive(Debug)]
pub struct View;
impl View {
    pub fn new(network: Arc<Network>, options: &Options) -> Self {
        Self
    }
    pub fn handle_followed(&mut self, followed: Followed, now: Timestamp) {}
    pub fn handle_receipt(&mut self, receipt: &Receipt) -> Result<Confirmation, ProofError> {
        Err(ProofError::NoVotes)
    }
    pub fn handle_seal(&mut self, seal: Seal) {}
    pub fn handle_timeout(&mut self, now: Timestamp) {}
    pub fn set_catching_up(&mut self, catching_up: bool) {}
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }
    pub fn poll_released(&mut self) -> Option<BundleRoot> {
        None
    }
    pub fn poll_resend(&mut self) -> Option<(Bundle, Vec<ValidatorIndex>)> {
        None
    }
    pub fn status(&self, id: &PaymentId) -> Option<Status> {
        None
    }
    pub fn order(&self, first: &PaymentId, second: &PaymentId) -> Option<Order> {
        None
    }
    pub fn votes(&self, id: &PaymentId) -> Option<Vec<Option<Timestamp>>> {
        None
    }
    pub fn receipt(&self, id: &PaymentId) -> Option<Receipt> {
        None
    }
    pub fn death_proof(&self, id: &PaymentId) -> Option<DeathProof> {
        None
    }
    pub fn past_perfect(&self) -> Timestamp {
        Timestamp::ZERO
    }
    pub fn horizon(&self) -> Timestamp {
        Timestamp::ZERO
    }
}
