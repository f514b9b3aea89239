//! How an archive ends what the first round of voting has left open. Nothing here does I/O, so the simulator runs it too.
//!
//! The caller holds the votes. It shows the [`Proposer`] one [`Case`] at a time, which is the open payments of one bundle.
//! For each payment, `step` says what the validators are to be asked next. `proposals` puts the votes that support that
//! together, and `lanes` paces what is sent. Nothing need survive a restart, since the logs show how far each payment has got.
//!
//! [`expiry()`] decides whether a payment request can still be paid.

mod expiry;
pub(crate) mod hull;
mod lanes;
mod proposals;
mod proposer;
mod step;

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Bundle, Choice, Payment, PaymentId, ProposalBuilder, Round, Tally, Terms, Timestamp, ValidatorSet,
};

pub use self::expiry::{HeldLog, NotExpired, expiry};
pub use self::proposer::{Lot, NoProgress, Proposer};

/// The payments of one bundle that have a yes, and that the logs have not ended.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a, K> {
    /// The caller's name for the bundle.
    pub key: K,
    /// When it was first seen.
    pub since: Duration,
    /// The payments, all different.
    pub open: &'a [Open],
}

/// A valid payment that the logs have not ended.
#[derive(Clone, Debug)]
pub struct Open {
    /// Its id.
    pub id: PaymentId,
    /// The payment.
    pub payment: Payment,
    /// Its logged votes, with its rivals' yeses as noes.
    pub tally: Tally,
    /// The rivals that have those yeses, or `None` if they have yet to be looked for.
    pub rivals: Option<Vec<Rival>>,
    /// Whether it has a receipt already, with votes that no sound log shows.
    pub is_confirmed: bool,
}

/// A rival of an [`Open`] payment.
#[derive(Clone, Debug)]
pub struct Rival {
    /// Its id.
    pub id: PaymentId,
    /// Its terms.
    pub terms: Terms,
    /// Its own logged votes.
    pub tally: Tally,
}

/// One logged vote of each of some validators, on an open payment or a rival.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Selection {
    pub id: PaymentId,
    pub round: Round,
    pub choice: Choice,
    pub voters: ValidatorSet,
}

/// The signed votes behind a [`Case`].
pub trait Votes {
    /// Why they could not be read.
    type Error;

    /// The case's bundle, if all its payments are known to be valid.
    fn bundle(&mut self) -> Result<Option<Arc<Bundle>>, Self::Error>;

    /// The times of these votes' seals, in any order.
    fn sealed_at(&self, votes: Selection) -> Vec<Timestamp>;

    /// Those of the voters whose votes are unusually long. They are shown only if support needs them.
    fn bulky(&self, _votes: Selection) -> ValidatorSet {
        ValidatorSet::default()
    }

    /// Adds these votes to a proposal.
    fn show(&mut self, votes: Selection, to: &mut ProposalBuilder) -> Result<(), Self::Error>;

    /// Says that the next votes go into a new proposal.
    fn begin_proposal(&mut self) {}
}

/// A message, and the validators that are to get it.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Transmit {
    pub to: ValidatorSet,
    pub message: ToValidator,
}
