//! What callers ask of a payer, what they may wait for, and why they may be turned down.

use std::time::Duration;

use tallyline_protocol::{
    Account, Amount, BankRefusal, Invalid, PaymentId, PaymentRequest, Range, Reference, Retry, Terms,
    Timestamp,
};

/// Names a task until it is answered or withdrawn. Earlier tickets are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something that a caller wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    /// Pay a bill once.
    Pay(Bill),
    /// Pay back a payment to this account once. First give the payer an allowance that includes that payment.
    PayBack(Box<Return>),
    /// Learn what the archives know of the account, if any answers. It signs nothing.
    Look,
    /// End every payment, cancel what dead ones left behind, and wait for the bank to give that back.
    Reclaim,
    /// The same for a wallet that may be old. It also cancels one more point, which succeeds only if nothing was paid there.
    Restore,
    /// Put a reference in the log, by a cancel of one point with this deadline. It is answered as soon as that is signed.
    Note(Reference, Timestamp),
}

/// What is to be paid. A payee and a reference that is not empty name a bill, however often it is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bill {
    /// Who is paid.
    pub payee: Account,
    /// How much.
    pub amount: Amount,
    /// What for.
    pub reference: Reference,
    /// How long validators have to vote for it. By default each payment has an hour.
    pub within: Option<Duration>,
    /// When its request expires.
    pub expires_at: Option<Timestamp>,
    /// With no reference, whether this is a retry of any open payment of the same amount to the same payee that nobody waits for.
    pub finishes_equal: bool,
    /// For a caller that has compared the bill with earlier payments: what [`crate::Payer::learned`] was before it did. If that
    /// has changed when the bill is to be signed, the answer is [`Declined::Outdated`].
    pub compared_with: Option<Knowledge>,
}

/// Changes whenever a payer learns of a payment that was signed elsewhere, or that its clock is fast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Knowledge(pub(crate) u64);

/// A pay-back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Return {
    /// The confirmed payment that goes back.
    pub original: Terms,
    /// Which part of it.
    pub refund: Refund,
    /// If there are any, it is signed only while one of these other confirmed payments has not gone back in full, and has
    /// had no less refunded.
    pub while_kept: Vec<Terms>,
}

/// Which part of a payment to pay back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Refund {
    /// By default, all that has not been paid back.
    pub amount: Option<Amount>,
    /// From 1. See [`tallyline_protocol::PayBack::number`]. By default, that of an unfinished refund of the same amount, or else the next.
    /// A second refund of one amount must give it, since nothing else tells that from a retry of the first.
    pub number: Option<u16>,
}

impl Bill {
    /// A bill with no deadline of its own.
    pub fn new(payee: Account, amount: Amount, reference: Reference) -> Self {
        Self {
            payee,
            amount,
            reference,
            within: None,
            expires_at: None,
            finishes_equal: false,
            compared_with: None,
        }
    }

    /// See [`Self::finishes_equal`].
    pub(crate) fn may_repeat(&self, terms: &Terms) -> bool {
        (self.finishes_equal && self.reference == Reference::EMPTY)
            && (terms.payee, terms.amount, terms.reference) == (self.payee, self.amount, self.reference)
    }
}

impl From<&PaymentRequest> for Bill {
    fn from(request: &PaymentRequest) -> Self {
        Self {
            expires_at: Some(request.expires_at),
            ..Self::new(request.payee, request.amount, request.reference)
        }
    }
}

/// What a task is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Wait {
    #[error(
        "the wallet waits for an archive to list what its key has paid, on another device or since a backup"
    )]
    History,
    #[error(
        "the wallet waits for the archives to show what it paid before the network's upgrade; that needs the whole history, and the log of any validator that could still confirm a payment. If that is lost for good, ask the bank to move the money to a new account"
    )]
    OldReceipts,
    #[error("the wallet waits for a quorum of validators to vote on payment {0}")]
    Payment(PaymentId),
    #[error(
        "the wallet waits for a quorum of validators to vote on its cancel of what dead payments left behind"
    )]
    Sweep,
    #[error(
        "the wallet waits for an archive to show what became of the money from {} to {} of its line; list one that has the whole history",
        .0.start.0, .0.end.0
    )]
    Proofs(Range),
    #[error("the wallet waits for the archives to show whether payment {0} has been paid back")]
    PayBacks(PaymentId),
    #[error("the wallet waits for its bank's allowance")]
    Bank,
    #[error("the wallet waits for its bank to give back money that it has cancelled")]
    Release,
    #[error("the wallet pauses because its last payments died, as they do while another device is paying")]
    Pause,
}

/// Why a task was not done. Only [`crate::Payer::standing`] says whether its bill is unpaid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Declined {
    #[error("only {spendable} can be spent; retry once the account has more")]
    Insufficient { spendable: Amount },
    #[error(
        "the bank is catching up, and may lack some of the account's money; at least {spendable} can be spent"
    )]
    BankBehind { spendable: Amount },
    #[error("{0}; retrying cannot help")]
    Invalid(Invalid),
    #[error("a payment to oneself is a cancel, and moves no money")]
    ToSelf,
    #[error(
        "payment {0} is for the same payee and reference, but another amount; this one can be paid once that has been paid back in full"
    )]
    ReferenceTaken(PaymentId),
    #[error(
        "payment {id} to this payee has the reference \"{known}\", which only looks like \"{asked}\": they differ in case, spaces, leading zeros (which a spreadsheet drops), invisible characters or how a letter is stored. Nothing was paid. For the same bill give the first exactly, and for another bill a reference that looks different"
    )]
    LookAlike { id: PaymentId, known: Box<Reference>, asked: Box<Reference> },
    #[error(
        "payment {0} for this bill was paid back in full, so the payee does not have the money. Nothing more was paid; if the bill is still due, give it a new reference"
    )]
    Returned(PaymentId),
    #[error(
        "the archives have lost part of what this account has paid, so this wallet cannot tell which bills are paid, and can pay no more. Use a device that has paid since before the loss, or ask the bank to move the money to a new account. Check the bank's statements before you pay this bill again"
    )]
    HistoryLost,
    #[error("{0}; no new bill was signed")]
    Waiting(Wait),
    #[error("payment {0} is dead")]
    Dead(PaymentId),
    #[error(
        "too little of the time given was left once earlier payments and the bank had been waited for, so nothing was signed"
    )]
    TooLate,
    #[error(
        "the request has expired, or does within 5 s, and this wallet knows of no payment for it; ask for a new one"
    )]
    Expired,
    #[error("{0}, so nothing was paid")]
    Barred(BankRefusal),
    #[error("the bank gave no allowance")]
    NoAllowance,
    #[error("the bank has frozen this account, so nothing was paid; ask the bank")]
    Frozen,
    #[error("the bank has closed this account, so nothing was paid")]
    Closed,
    #[error(
        "the bank lets another key spend from this account, so nothing was paid: it has replaced this wallet's key, or has yet to install it"
    )]
    OtherKey,
    #[error(
        "payment {0} for this bill had not ended when the network was upgraded, and may have been paid; the bank holds its amount back, so ask the bank"
    )]
    HeldBack(PaymentId),
    #[error("no archive answered, and the wallet must first learn what its key has paid")]
    NoList,
    #[error("the wallet has no payment {0}")]
    Unknown(PaymentId),
    #[error("payment {0} is final, so it cannot be cancelled")]
    AlreadyPaid(PaymentId),
    #[error("that is a pay-back's reference, and only a refund may use one")]
    ReservedReference,
    #[error(
        "the payment was to another account, or is a deposit, a pay-back or a cancel, so it cannot be paid back"
    )]
    NotRefundable,
    #[error("only {left} of the payment is left to pay back")]
    TooMuch { left: Amount },
    #[error(
        "refund {number} of this payment has that amount, and is final; ask for number {number} to see it, or for number {next} to make another"
    )]
    Repeated { number: u16, next: u16 },
    #[error("pay-back number 0 is a till's, for all that is left; a refund has a number from 1")]
    ReservedNumber,
    #[error(
        "every other payment for the same order has gone back, or has had less refunded, so this one stays"
    )]
    NoneKept,
    #[error("the wallet has learned more since this bill was compared with its payments; compare it again")]
    Outdated,
}

impl Declined {
    /// The payment that a bill is refused for resembling.
    pub fn resembled(&self) -> Option<PaymentId> {
        if let Self::ReferenceTaken(id) | Self::LookAlike { id, .. } = self { Some(*id) } else { None }
    }

    /// Whether a caller would take this to mean that its bill has not been paid. The others name a payment, or say that there can be no such bill.
    pub fn implies_unpaid(&self) -> bool {
        !matches!(
            self,
            Self::Invalid(_)
                | Self::ToSelf
                | Self::ReservedReference
                | Self::NotRefundable
                | Self::ReservedNumber
                | Self::ReferenceTaken(_)
                | Self::LookAlike { .. }
                | Self::Returned(_)
                | Self::HistoryLost
                | Self::HeldBack(_)
                | Self::AlreadyPaid(_)
                | Self::Repeated { .. }
                | Self::TooMuch { .. }
                | Self::NoneKept
                | Self::Outdated
        )
    }

    /// Whether the same request may succeed later.
    pub fn retry(&self) -> Retry {
        match self {
            Self::Insufficient { .. }
            | Self::BankBehind { .. }
            | Self::Waiting(_)
            | Self::TooLate
            | Self::NoAllowance
            | Self::Outdated
            | Self::NoList => Retry::Later,
            _ => Retry::No,
        }
    }
}
