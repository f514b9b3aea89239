//! What the operator asks of the bank, and why it may be turned down.

use tallyline_api::bank::State;
use tallyline_protocol::{Amount, Generation, PaymentId, PublicKey, Timestamp};

use crate::books::{Checksum, Control, Movement};

/// The most that one deposit may be. It keeps a slip of the finger from using up the treasury's line.
pub const MAX_DEPOSIT: Amount = Amount(1 << 48);

/// Names a request until it is answered. Earlier tickets are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something that the operator wants done to an account. Asking again changes no balance and no control.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Opens it.
    Open {
        /// What it paid in all in format 1, if it dates from then.
        paid_before: Option<Amount>,
        /// Until when format 1 may have paid back what was sent to it.
        paid_back_until: Option<Timestamp>,
    },
    /// Moves money, once for each name. A name fits in a reference, and an amount is above zero.
    Move(Movement, String, Amount),
    /// Sends so much of a payment that it has received back to the payer, once. It must be frozen or closed.
    Return(PaymentId, Amount),
    /// Changes who may spend, but only while this is the account's generation. A freeze or a closing may leave the generation out.
    Change(Change, Option<Generation>),
    /// Records that a statement starts or ends at this time. The account is the treasury.
    Boundary(Timestamp, Checksum),
    /// Records that some boundaries before this time may have no order. The account is the treasury.
    Unrecorded(Timestamp),
}

/// A change to an account's [`Control`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Freezes it, unfreezes it, or closes it for good.
    State(State),
    /// Replaces its key.
    Signer(PublicKey),
    /// Sets or lifts its daily limit.
    DailyLimit(Option<Amount>),
}

/// Whether a request is in effect. For a [`Request::Change`], it has the generation which that very order began.
pub type Answer = Result<Option<Generation>, Refused>;

/// Why a request is not in effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refused {
    #[error("the validators have not confirmed the order yet, and it may still take effect; repeat it")]
    Undecided,
    #[error("the account has not been opened")]
    NotOpen,
    #[error("the account is closed, and cannot be opened again")]
    Closed,
    #[error("a {0} of that name was made with another amount, {1}")]
    Conflict(Movement, Amount),
    #[error(
        "an earlier {0} has a name that differs only in spaces, case, leading zeros or characters that look alike; if this is the same {0}, it is in effect, and if it is another, give it a name that differs more"
    )]
    LookAlike(Movement),
    #[error(
        "the journal has lost the name under which this account once moved the same amount, so the bank cannot tell whether this {0} repeats that one; it is asking the archives, and if they have lost that history too, make a new {0} in two parts"
    )]
    Unspelled(Movement),
    #[error("a deposit to this account can be at most {0}")]
    TooLarge(Amount),
    #[error("the name is the id of a payment that went back to its payer, or may have")]
    PaidBack,
    #[error("the name is the id of a payment with another amount, {0}")]
    OtherAmount(Amount),
    #[error(
        "the name is the id of a payment of format 1 that is not in `bank.undecided.jsonl`, so it is part of the account's opening, or went back to its payer"
    )]
    BeforeUpgrade,
    #[error("the account has received no payment with that id, or only as a deposit")]
    NotReceived,
    #[error("that payment is a pay-back, or is of format 1")]
    NotReturnable,
    #[error("that payment came before the account was opened, so it goes back only as a whole; return {0}")]
    OnlyWhole(Amount),
    #[error(
        "the journal has lost a record that may be a refund of that payment, so the bank cannot tell how much is left; it is asking the archives"
    )]
    RefundsUnknown,
    #[error("{0} of that payment has been returned already, and a payment is returned only once")]
    Returned(Amount),
    #[error("only {0} of that payment has not been refunded")]
    LessIsLeft(Amount),
    #[error("a payment is returned only from an account that is frozen or closed")]
    NotFrozen,
    #[error("the account has only {0}")]
    Insufficient(Amount),
    #[error(
        "an unfreeze, a new key or a daily limit needs `replaces`, so that a late copy cannot undo a newer order; read the account's `generation`, give it as `replaces`, and keep that number when you repeat the order"
    )]
    ReplacesRequired,
    #[error("another order has changed the account since, and its generation is now {0}")]
    Stale(Generation),
    #[error(
        "a statement that starts or ends at {0} may have been given before the bank was restored, and the bank cannot tell which payments came before that time; ask for a period that reaches across it, and match its lines by `id`"
    )]
    OtherLines(Timestamp),
}

impl Request {
    /// Opens an account that has no past.
    pub const OPEN: Self = Self::Open { paid_before: None, paid_back_until: None };

    pub(crate) fn is_unfreeze(&self) -> bool {
        matches!(self, Self::Change(Change::State(State::Open), _))
    }
}

impl Change {
    /// Whether it can only take away the right to pay, so that it is safe however late it comes.
    pub(super) fn only_stops(self) -> bool {
        matches!(self, Self::State(State::Frozen | State::Closed))
    }

    pub(super) fn applied(self, account: PublicKey, control: Control) -> Control {
        match self {
            Self::State(state) => Control { state, ..control },
            Self::Signer(key) => Control { signer: Some(key).filter(|&key| key != account), ..control },
            Self::DailyLimit(daily_limit) => Control { daily_limit, ..control },
        }
    }
}
