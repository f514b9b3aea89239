//! What a reader reports.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use tallyline_protocol::{Bundle, Evidence, Gap, Payment, PaymentId, Sway, Timestamp, ValidatorIndex};

use crate::Death;

/// One change in a reader's view. The order of events is part of their meaning.
#[derive(Clone, Debug)]
pub enum Event {
    /// A valid payment above the horizon has its first vote. It comes before any [`Event::PastPerfect`]
    /// above the payment's minimum, and before the payment's other events except [`Event::Dead`].
    Pending(Seen),
    /// A payment has a quorum. It comes once, unless the payment is forgotten and then proved again, which
    /// is always historical: whatever credits payments must deduplicate from permanent state.
    Confirmed(Seen, Timing),
    /// A confirmed payment's range has narrowed. A busy reader reports this late or never: the wider range stays true.
    Narrowed(Seen, Timing),
    /// Too many validators have ruled a payment out for it to be confirmed, yet it is not dead. This is no
    /// proof: if some of them lied, it may still be confirmed.
    Contested(Seen),
    /// A payment can never be confirmed.
    Dead(Seen, Box<Death>),
    /// A payment was forgotten with its votes while still undecided. Ask an archive what became of it.
    Abandoned(Seen),
    /// No payment above the horizon that is not yet reported will ever have a timestamp below this.
    PastPerfect(Timestamp),
    /// From now on, a newly seen payment issued at or before this time is historical. It starts at zero.
    Horizon(Timestamp),
    /// A validator declared that it was away. Adjacent gaps are joined, so this may come one seal late. One from
    /// a skipped stretch comes later still, and out of order.
    Gap(ValidatorIndex, Gap),
    /// The reader has jumped over the part of a log between these times, because it was pruned or its bodies could
    /// not be had. The validator may have voted there, or declared gaps. Those are reported if an archive has the seals.
    Skipped(ValidatorIndex, Range<Timestamp>),
    /// Verified evidence. Each kind is reported once for each validator.
    Evidence(Box<Evidence>),
}

/// A valid payment, in one of the bundles that carried it. Cloning it is cheap.
#[derive(Clone)]
pub struct Seen {
    pub(crate) bundle: Arc<Bundle>,
    pub(crate) index: usize,
}

/// When a confirmed payment happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The median of the votes held. It may move, and differs between readers; only `sway` binds.
    pub timestamp: Timestamp,
    /// Where every honest reader's timestamp lies.
    pub sway: Sway,
    /// Whether the reader may have missed votes. If so, the range is what a receipt alone would give, and
    /// past-perfect times say nothing about the payment.
    pub historical: bool,
}

impl Seen {
    /// The payment's id.
    pub fn id(&self) -> PaymentId {
        self.bundle.ids()[self.index]
    }

    /// The payment.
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
            Self::Pending(seen) | Self::Contested(seen) | Self::Abandoned(seen) => Some(seen),
            Self::Confirmed(seen, _) | Self::Narrowed(seen, _) | Self::Dead(seen, _) => Some(seen),
            Self::PastPerfect(_) | Self::Horizon(_) | Self::Evidence(_) => None,
            Self::Gap(..) | Self::Skipped(..) => None,
        }
    }
}
