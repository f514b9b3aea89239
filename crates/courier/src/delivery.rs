//! What goes into a courier, and what comes out.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{
    BankRefusal, Confirmation, Death, DeathBatch, DeathProof, Invalid, Network, Payment, PaymentId,
    ProofError, Range, Receipt, VerifiedBatch,
};

/// How a courier behaves.
#[derive(Clone, Debug)]
pub struct CourierOptions {
    /// The routes that share the payments which name none. Empty means all of them.
    pub prefer: Vec<usize>,
    /// The most submissions that may be waiting for their outcome to be read.
    pub max_in_flight: usize,
    /// Decides which route is used first, so that wallets spread over the gateways.
    pub seed: u64,
    /// Whether to end a payment with [`Outcome::Overlaps`]. That suits a load generator, which signs double spends. A wallet
    /// goes on, and withdraws the payment once an archive has proved its fate.
    pub stop_on_overlaps: bool,
    /// Whether to go past the gateways when none helps: straight to the validators, which is one more route, numbered after the others.
    /// A courier that dials on demand tries the archives first.
    pub last_resort: bool,
    /// Whether what befalls one payment may choose another's route. The simulator turns it off where one courier stands for many wallets.
    pub compares_routes: bool,
    /// Which routes it connects.
    pub dialling: Dialling,
    /// Whether to report [`Outcome::Overdue`].
    pub tells_overdue: bool,
}

/// Which routes a courier connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialling {
    /// All of them, all the time. That suits a server that sends many payments.
    Always,
    /// One, and others only while a copy needs them. That suits a wallet.
    OnDemand {
        /// How long a link has taken to connect from here, if that is known.
        handshake: Option<Duration>,
    },
}

impl Default for CourierOptions {
    fn default() -> Self {
        Self {
            prefer: Vec::new(),
            max_in_flight: 1 << 22,
            seed: 0,
            stop_on_overlaps: true,
            last_resort: false,
            compares_routes: true,
            dialling: Dialling::Always,
            tells_overdue: false,
        }
    }
}

/// A signed payment to deliver.
#[derive(Clone, Copy, Debug)]
pub struct Submission {
    /// The payment.
    pub payment: Payment,
    /// Comes back in its [`Delivery`].
    pub tag: u64,
    /// The route to try first, unless it is down or silent.
    pub via: Option<usize>,
    /// How long ago it was first sent, if it has been before.
    pub age: Duration,
}

impl From<Payment> for Submission {
    fn from(payment: Payment) -> Self {
        Self { payment, tag: 0, via: None, age: Duration::ZERO }
    }
}

/// News of one submission. Each gets exactly one whose outcome [is final](Outcome::is_final).
#[derive(Clone, Debug)]
pub struct Delivery {
    /// See [`Submission::tag`].
    pub tag: u64,
    /// The payment.
    pub id: PaymentId,
    /// What became of it.
    pub outcome: Outcome,
}

/// What became of a payment.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// Its receipt has been verified.
    Confirmed(Confirmed),
    /// Its proof of death has been verified.
    Dead(Dead),
    /// It is invalid. The courier has checked that for itself.
    Invalid(Invalid),
    /// Gateways say that its range is taken, or that its vote is split. That proves nothing, since a long-confirmed payment gets the
    /// same answer: an archive can tell.
    Overlaps,
    /// A gateway says the same, to a courier that does not [stop on that](CourierOptions::stop_on_overlaps). It is time to ask an archive.
    Contested,
    /// It is time to ask the archives: its second is over, and for a courier that dials on demand, there is a reason besides lateness. It comes at most once, if it is
    /// [asked for](CourierOptions::tells_overdue), and always before a proof that no gateway has brought.
    Overdue,
    /// A gateway says that validators refuse it for now, because of its bank. That proves nothing, and the courier goes on trying. It
    /// comes only if [`Self::Overdue`] is asked for.
    Barred(BankRefusal),
    /// Validators want cancels of these ranges [sent](crate::Courier::resend) first. The courier goes on trying.
    Holes {
        /// The route that says so.
        route: usize,
        /// The ranges.
        holes: Vec<Range>,
    },
}

impl Outcome {
    /// Whether the courier has finished with the payment.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Contested | Self::Overdue | Self::Barred(_) | Self::Holes { .. })
    }
}

/// A payment's share of a verified batch of receipts.
#[derive(Clone, Debug)]
pub struct Confirmed {
    pub(crate) payment: Arc<Payment>,
    pub(crate) batch: Arc<VerifiedBatch>,
    pub(crate) entry: usize,
}

impl Confirmed {
    /// The share of a payment whose batch came by another way, such as from a disk. The caller must have checked that `entry` is
    /// this payment's place in the batch.
    pub fn in_batch(payment: Arc<Payment>, batch: Arc<VerifiedBatch>, entry: usize) -> Self {
        Self { payment, batch, entry }
    }

    /// The batch, which other payments may share.
    pub fn batch(&self) -> &Arc<VerifiedBatch> {
        &self.batch
    }

    /// The payment's place in [the batch](Self::batch).
    pub fn entry(&self) -> usize {
        self.entry
    }

    /// The payment.
    pub fn payment(&self) -> &Payment {
        &self.payment
    }

    /// Its timestamp and sway.
    pub fn confirmation(&self) -> Confirmation {
        self.batch.confirmations()[self.entry]
    }

    /// A receipt that stands alone. Making one copies a quorum of votes.
    pub fn receipt(&self, network: &Network) -> Receipt {
        self.batch.receipt(network.quorum(), &self.batch.entries[self.entry], *self.payment)
    }
}

/// A batch in which every payment has a quorum of noes.
#[derive(Debug)]
pub struct VerifiedDeaths {
    pub(crate) batch: DeathBatch,
    pub(crate) deaths: Vec<Death>,
}

impl VerifiedDeaths {
    /// Verifies the batch.
    pub fn new(network: &Network, batch: DeathBatch) -> Result<Self, ProofError> {
        Ok(Self { deaths: batch.verify(network)?, batch })
    }
}

/// A payment's verified proof of death.
#[derive(Clone, Debug)]
pub struct Dead {
    pub(crate) payment: Arc<Payment>,
    pub(crate) death: Death,
    pub(crate) noes: Noes,
}

/// Where the votes against a dead payment are.
#[derive(Clone, Debug)]
pub(crate) enum Noes {
    InBatch { batch: Arc<VerifiedDeaths>, entry: usize },
    Alone(Arc<DeathProof>),
}

impl Dead {
    /// The payment.
    pub fn payment(&self) -> &Payment {
        &self.payment
    }

    /// The round and the time of its death.
    pub fn death(&self) -> Death {
        self.death
    }

    /// A proof that stands alone. Making one copies a quorum of votes.
    pub fn proof(&self, network: &Network) -> DeathProof {
        match &self.noes {
            Noes::InBatch { batch, entry } => {
                batch.batch.proof(network.quorum(), &batch.batch.0.entries[*entry], *self.payment)
            }
            Noes::Alone(proof) => DeathProof::clone(proof),
        }
    }
}

/// What a courier has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Counts {
    /// Payments with no final outcome yet.
    pub in_flight: usize,
    /// Copies sent because the last went unanswered.
    pub hedges: u64,
    /// Payments sent again after a refusal, or on a link that broke or fell silent.
    pub retries: u64,
    /// Payments that a gateway refused as busy.
    pub busy: u64,
}
