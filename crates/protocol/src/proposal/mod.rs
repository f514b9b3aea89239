//! Proposals: an archive asks the validators to vote again on payments that one round has not ended.
//!
//! A proposal asks for a choice in round r + 1, and shows *support* for it: s votes for that choice from round r. A quorum for
//! a choice leaves fewer than s votes for the other, and for any rival's yes, liars' included. So once a round has ended a
//! payment, no later round can end it otherwise, whoever proposes. Archives take turns only so that rounds do end.

mod builder;
mod support;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::builder::ProposalBuilder;
pub use self::support::{Motion, OwnYes};
use crate::account::Account;
use crate::batch::{BatchPlace, Certificate};
use crate::bundle::{Body, Bundle, BundleError};
use crate::encoding::at_most;
use crate::hash::BundleRoot;
use crate::network::Network;
use crate::payment::Terms;
use crate::positions::Positions;
use crate::stamp::Choice;
use crate::timing::TURN;
use crate::units::Round;

/// No frame holds more certificates that have a vote.
const MAX_CERTIFICATES: usize = 16_384;

/// A turn stops doubling at over an hour.
const MAX_DOUBLINGS: u32 = 12;

/// An archive's request for votes in a later round, on some payments of one bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The round, from 1.
    pub round: Round,
    /// The bundle's root.
    pub bundle: BundleRoot,
    /// Its payments.
    pub body: Body,
    /// Those for which it asks for a yes.
    pub yes: Positions,
    /// Those for which it asks for a no.
    pub no: Positions,
    /// Votes of the round before, and yeses of round 0 to remind their validators. Those on `bundle` itself need no places.
    #[serde(deserialize_with = "at_most::<MAX_CERTIFICATES, _, _>")]
    pub certificates: Vec<Certificate>,
    /// Rivals that are not in the body. An honest validator's yes vouches for their signatures.
    pub others: Vec<Terms>,
    /// Where payments sit in the certificates' bundles. They are numbered through the body, and then through `others`.
    pub places: Vec<(u16, BatchPlace)>,
}

/// Why a proposal is declined whole. Its sender is at fault, and retrying cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ProposalError {
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error("only an archive of the network file may propose")]
    NotAnArchive,
    #[error(
        "a proposal is for a later round, asks one thing of some payments of its bundle, and repeats nothing"
    )]
    Malformed,
    #[error("a vote or a place in the proposal does not hold")]
    BadVote,
    #[error("the proposal shows too few votes for what it asks of payment {index}")]
    Unsupported { index: u16 },
    #[error("payment {index} is a cancel or of format 1, and has no later rounds")]
    NoLaterRounds { index: u16 },
}

impl Proposal {
    /// A proposal that asks for nothing and shows nothing yet.
    pub fn new(round: Round, bundle: &Bundle) -> Self {
        Self {
            round,
            bundle: bundle.root(),
            body: bundle.body().clone(),
            yes: Positions::NONE,
            no: Positions::NONE,
            certificates: Vec::new(),
            others: Vec::new(),
            places: Vec::new(),
        }
    }

    /// Asks for `choice` on the payment at `index`.
    pub fn ask(&mut self, index: usize, choice: Choice) {
        match choice {
            Choice::Yes => self.yes.insert(index),
            Choice::No => self.no.insert(index),
        }
    }

    /// What it asks for the payment at `index`.
    pub fn asked(&self, index: usize) -> Option<Choice> {
        if self.yes.contains(index) {
            Some(Choice::Yes)
        } else {
            self.no.contains(index).then_some(Choice::No)
        }
    }
}

/// Turns.
impl Network {
    /// The position of the archive to which this round of `payer`'s payments belongs.
    pub fn turn(&self, payer: &Account, round: Round) -> usize {
        let archives = self.file().archives.len().max(1) as u64;
        let first = u64::from_le_bytes(*payer.key.0.first_chunk().expect("a key is longer"));
        ((first % archives + u64::from(round.0)) % archives) as usize
    }

    /// How long after [`Motion::waiting_since`] a validator takes this archive's proposal. It is zero for the archive whose turn
    /// it is, which never waits. The others come one by one, so that two of them do not split the round again. They
    /// share one more turn, so that absent archives hold up a round for two at most, however many they are.
    pub fn wait_for_turn(&self, archive: usize, payer: &Account, round: Round) -> Duration {
        let archives = self.file().archives.len().max(1);
        let behind = (archive + archives - self.turn(payer, round)) % archives;
        let wait = match behind.checked_sub(1) {
            None => Duration::ZERO,
            Some(between) => TURN + TURN * between as u32 / archives.saturating_sub(2).max(1) as u32,
        };
        wait * (1 << round.0.saturating_sub(1).min(MAX_DOUBLINGS))
    }
}
