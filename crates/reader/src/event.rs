//! What a reader reports.

use std::fmt;
use std::sync::Arc;

use tallyline_protocol::{
    Bundle, DeathProof, Evidence, Gap, Payment, PaymentId, Sway, Timestamp, ValidatorIndex,
};

/// One change in a reader's view. The order of events is part of their meaning.
#[derive(Clone, Debug)]
pub enum Event {
    /// The reader began in mid-log, and its promises are about the payments first stamped after this time.
    Start(Timestamp),
    /// A valid payment has a yes. This comes before any [`Event::PastPerfect`] above a timestamp that the payment can
    /// get, however old it is, and before the payment's other events except [`Event::Dead`].
    Pending {
        /// The payment.
        seen: Seen,
        /// See [`Timing::historical`].
        historical: bool,
    },
    /// A validator says that it voted for a payment in a bundle that it has lost, and that nobody has given the reader. For
    /// [`Event::PastPerfect`] this lists the payment, which is pending in the usual way if it ever turns up. A liar's may not exist.
    Lost(PaymentId, ValidatorIndex),
    /// A payment has a quorum of yeses of one round. It comes once, and only [`Event::Narrowed`] follows. A reader that is started anew says it anew.
    Confirmed(Seen, Timing),
    /// In place of [`Event::Confirmed`]: the payment is final, but it was first stamped before [`Event::Start`], and its place
    /// is in the part of the log that this reader has not read. Its timestamp is below a past-perfect time already reported.
    Earlier(Seen, Timing),
    /// A confirmed payment's range has narrowed. A busy reader reports this late or never: the wider range stays true.
    Narrowed(Seen, Timing),
    /// A cancel has too many noes for a receipt, and too few for a proof of death. It has no later rounds, so it may stay so.
    Contested(Seen),
    /// A payment has a quorum of noes of one round, where a yes for a rival counts as a no. It can never be confirmed.
    Dead(Seen, Death),
    /// No payment that is not yet listed will ever have a timestamp below this. A reader that begins with it as its
    /// [horizon](crate::Begin::Horizon) reports every final payment that this one has not.
    PastPerfect(Timestamp),
    /// From now on, a newly seen payment issued at or before this time is historical.
    Horizon(Timestamp),
    /// A validator declared that it was away. Adjacent gaps are joined, so this may come one seal late.
    Gap(ValidatorIndex, Gap),
    /// Verified evidence. Each kind is reported once for each validator.
    Evidence(Box<Evidence>),
}

/// All that it takes to prove a payment dead.
///
/// The proof has a Merkle path for every vote, which is the work of a thousand confirmations. Cheats can cause deaths
/// at will, so it is made only when asked for, and on the asker's thread.
#[derive(Clone)]
pub struct Death(pub(crate) Arc<dyn Fn() -> DeathProof + Send + Sync>);

/// A valid payment, in one of the bundles that carried it. Cloning it is cheap.
#[derive(Clone)]
pub struct Seen {
    pub(crate) bundle: Arc<Bundle>,
    pub(crate) index: usize,
}

/// When a confirmed payment happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The median of the first yeses of those that confirmed it. It may move, and differs between readers; only `sway` binds.
    pub timestamp: Timestamp,
    /// Where every honest reader's timestamp lies.
    pub sway: Sway,
    /// Whether the reader may have missed or forgotten votes. If so, the range may be as wide as a receipt's.
    pub historical: bool,
}

impl Death {
    /// The payment, and a no or a yes for a rival from each of a quorum. It panics unless the payment is [shown](Seen::shown).
    pub fn proof(&self) -> DeathProof {
        self.0()
    }
}

impl fmt::Debug for Death {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Death")
    }
}

impl Seen {
    /// The payment's id.
    pub fn id(&self) -> PaymentId {
        self.bundle.ids()[self.index]
    }

    /// The payment's date.
    pub fn issued_at(&self) -> Timestamp {
        self.bundle.issued_at(self.index)
    }

    /// The payment, unless the reader is a stranger to a closed network.
    pub fn shown(&self) -> Option<&Payment> {
        self.bundle.shown().map(|payments| &payments[self.index])
    }

    /// The payment, for a caller whose [sight](crate::Options::sight) is whole. It panics otherwise.
    pub fn payment(&self) -> &Payment {
        &self.bundle.payments()[self.index]
    }
}

impl fmt::Debug for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id().fmt(f)
    }
}

impl Event {
    /// The payment that the event is about, if it is about one.
    pub fn seen(&self) -> Option<&Seen> {
        match self {
            Self::Pending { seen, .. } | Self::Contested(seen) => Some(seen),
            Self::Confirmed(seen, _) | Self::Narrowed(seen, _) | Self::Dead(seen, _) => Some(seen),
            Self::Earlier(seen, _) => Some(seen),
            Self::PastPerfect(_) | Self::Horizon(_) | Self::Evidence(_) => None,
            Self::Start(_) | Self::Gap(..) | Self::Lost(..) => None,
        }
    }
}
