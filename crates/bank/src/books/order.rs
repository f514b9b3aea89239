//! Orders: payments of one unit from the treasury to the bank's second account, whose references say what the bank has decided.

use serde::{Deserialize, Serialize};
use tallyline_api::bank::State;
use tallyline_protocol::{Amount, Generation, PaymentId, PublicKey, Reference, Timestamp, wire};

use super::Checksum;

/// No text has this byte, and no pay-back's reference begins with it.
const TAG: u8 = 0xfe;

/// What an order's reference says. Each gives the whole of what it sets, so the books may take orders in any sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Changes no account. Its receipt shows a process that it knows every earlier order and deposit.
    Check {
        /// From here on, the bank may pay back a payment that was issued by this time.
        paid_back_until: Option<Timestamp>,
    },
    /// Opens an account, under [`OPENING`](super::OPENING).
    Open {
        /// The account.
        account: PublicKey,
        /// What it paid in all in format 1, if it dates from then.
        paid_before: Option<Amount>,
        /// The latest time in any lower check.
        paid_back_until: Option<Timestamp>,
    },
    /// Begins a generation of an account. Its number is the order's offset.
    Change {
        /// The account.
        account: PublicKey,
        /// The generation that it had, [as written](super::written_as_replaced), or [`WHATEVER_CAME_BEFORE`](super::WHATEVER_CAME_BEFORE) for a
        /// freeze or a closing.
        replaces: Generation,
        /// Who may spend from now on.
        control: Control,
    },
    /// Allows the pay-back of one payment. It lies below its account's opening, so whoever has started since knows of it.
    PayBack {
        /// The payment.
        payment: PaymentId,
    },
    /// A statement starts or ends here.
    Boundary {
        /// When.
        time: Timestamp,
        /// That of all the lines that were booked before.
        checksum: Checksum,
    },
    /// An earlier release gave statements, and left no record of some of their boundaries.
    Unrecorded {
        /// They are all before this.
        until: Timestamp,
    },
}

/// Who may spend from an account, and how fast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    /// Only an open account gets an allowance.
    pub state: State,
    /// The key that signs, if it is not the address's own.
    pub signer: Option<PublicKey>,
    /// The most that the signer may pay in one day.
    pub daily_limit: Option<Amount>,
}

impl Order {
    /// From this check's date on, what others pay to the bank's own accounts goes back. Earlier payments stay, since releases that
    /// never give it let the bank keep them.
    pub const RETURNING: Self = Self::Check { paid_back_until: Some(Timestamp::ZERO) };

    /// The reference that says this.
    pub fn reference(&self) -> Reference {
        Reference::new(&wire::encode(&(TAG, self))).expect("an order has at most 89 bytes")
    }

    /// What `reference` says, if it is an order's.
    pub fn from_reference(reference: &Reference) -> Option<Self> {
        wire::decode(reference.as_bytes().strip_prefix(&[TAG])?).ok()
    }
}
