//! Why a wallet or a till could not do what was asked.

use std::path::PathBuf;

use tallyline_protocol::{Amount, DeathProof, PaymentId, RequestError, Retry};
use tallyline_service::ConfigError;
use tallyline_service::client::CallError;
use tallyline_store::TablesError;

use crate::{Declined, Mark, PaymentState};

/// Why a wallet or a till could not do what was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Declined(#[from] Declined),
    #[error(
        "it missed its deadline, was cancelled or lost to another payment, so it paid nobody; the bill can be paid again"
    )]
    Dead(Box<DeathProof>),
    #[error("only {spendable} more can be spent today; the account's daily limit is {daily_limit}")]
    DailyLimit { spendable: Amount, daily_limit: Amount },
    /// The waiting ended, and the payment did not. It is saved, and [`crate::Wallet::fate`] tells how it ends.
    #[error("payment {id} is {state}")]
    TimedOut { id: PaymentId, state: PaymentState },
    /// This wallet has not paid the bill, because of `cause`, and cannot say that no other device has. See [`crate::BillState::Unknown`].
    #[error("{}. On this device: {cause}", Self::doubt(*.rival))]
    Unknown { rival: Option<PaymentId>, cause: Box<Error> },
    /// This wallet has not paid the bill, and can never learn whether another device has.
    #[error(
        "the bank has replaced this wallet's key, or has yet to install it, so the key can neither pay nor see what was paid; do not pay the bill another way, but ask with the account's current key"
    )]
    ShutOut,
    #[error("cancel {0} has no proof and needs none: all of its range is spent or released")]
    Released(PaymentId),
    #[error("the bank has not credited payment {0}, so it cannot be paid back yet")]
    NotCredited(PaymentId),
    #[error("no archive has a receipt for payment {0}")]
    NoReceipt(PaymentId),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("the till already has a request with this reference, for {0}")]
    RequestTaken(Amount),
    #[error(
        "payment {0} names this label, and may have paid it under an earlier key whose secret this till lacks; if it did, the sale is paid; otherwise refund it, or use another label"
    )]
    DoubtfulPayment(PaymentId),
    #[error(
        "too few archives have shown whether this label was paid under an earlier key, whose secret this till may lack; retry later"
    )]
    LabelUnchecked,
    #[error(
        "the bank has not opened this account, and would pay back whatever came; ask it to open it first"
    )]
    NotOpened,
    #[error("a till opens no request until its bank has once said that the account is open: {0}")]
    NotKnownOpen(#[source] CallError),
    #[error("the request could not be paid yet: give it a lifetime of at least {0} s, or an earlier expiry")]
    LifetimeTooShort(u64),
    #[error("a till needs its account's wallet or a terminal's secret to open requests, and has neither")]
    NoWallet,
    #[error("the till has no request with this reference")]
    UnknownRequest,
    #[error("the sale is not paid, so there is nothing to refund")]
    Unpaid,
    #[error(
        "the sale was paid more than once, and one payment has been refunded in full, perhaps by this very refund; see what has gone back of each, and refund by the payment's id: {}",
        Vec::from_iter(.0.iter().map(ToString::to_string)).join(", ")
    )]
    PaidTwice(Vec<PaymentId>),
    #[error(
        "the sale was paid twice, and payment {0} must go back first; retry later, or refund by the payment's id"
    )]
    DuplicateOwed(PaymentId),
    #[error("it is not known yet whether the sale is paid or given up; retry later")]
    MayBePaid,
    #[error(
        "this till has not given the code up: only the server that made a code can, if it has the key and has not restarted since"
    )]
    NotRevocable,
    #[error("the bank gave no allowance: {0}")]
    Bank(#[source] CallError),
    #[error("the network file gives no address for the account's bank")]
    NoBank,
    #[error("{0}, so nothing was paid")]
    BankRefused(tallyline_protocol::BankRefusal),
    #[error("{0}, and no archive answered to say whether that has changed, so nothing was paid; retry later")]
    BankUnchecked(tallyline_protocol::BankRefusal),
    #[error("no archive answered: {0}")]
    Archive(#[source] CallError),
    #[error("too few archives have shown all that the account has paid; retry later")]
    Unchecked,
    #[error("the till has yet to take all that most archives have for it; retry later")]
    TillBehind,
    #[error("the network file lists no archive")]
    NoArchive,
    #[error("the wallet was used on another network")]
    WrongNetwork,
    #[error("{} is in use by another process; retry later", .0.display())]
    InUse(PathBuf),
    #[error(transparent)]
    Key(#[from] ConfigError),
    #[error("the wallet cannot be read or written: {0}")]
    Storage(#[source] tallyline_store::Error),
    #[error(
        "entry {0} of the wallet's log is damaged; keep this folder, copy key.toml to an empty one, and restore the wallet there"
    )]
    DamagedLog(u64),
    #[error("the index cannot be read or written: {0}")]
    Index(TablesError),
    #[error(
        "the index was damaged ({0}), and has been removed; nothing is lost, and it is made again at the next start"
    )]
    DamagedIndex(String),
    #[error("the wallet cannot read what it has paid before, so it signed nothing: {0}")]
    History(std::sync::Arc<Error>),
    #[error("payment {0} is from before the network's upgrade, and has no proof")]
    NoProof(PaymentId),
    #[error("the wallet's disk failed; open the wallet again to learn what was saved")]
    Stopped,
    #[error("the till cannot be read or written: {0}")]
    Till(#[source] tallyline_store::Error),
    #[error(
        "the till is damaged: {} ({}); start it again, from 0 or a mark, and it gets the same payments from the archives but may number them differently, so match them by id",
        .0.display(), .1
    )]
    DamagedTill(PathBuf, String),
    #[error(
        "the till does not have the takings that led to {0}, so its folder is new, or an old copy; it gets the same payments from the archives but may number them differently, so read it from 0 and match them by id"
    )]
    OtherTill(Mark),
    #[error("the till could not save a payment; open it again, and it gets that payment again")]
    TillStopped,
    #[error("this is no receipt for a payment to this account: {0}")]
    NotPaid(String),
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, #[source] std::io::Error),
    #[error(transparent)]
    Folder(std::io::Error),
}

impl From<tallyline_store::Error> for Error {
    fn from(error: tallyline_store::Error) -> Self {
        match error {
            // The log's own advice is to start without the folder, which here holds the key.
            tallyline_store::Error::Corrupt { number } => Self::DamagedLog(number),
            // A wallet prunes nothing, so it has lost a file.
            tallyline_store::Error::Pruned { number, .. } => Self::DamagedLog(number),
            error => Self::Storage(error),
        }
    }
}

impl Error {
    /// Why it is not known whether a bill is paid.
    pub fn doubt(rival: Option<PaymentId>) -> String {
        let why = rival
            .map_or("too few archives have shown all that the account has paid".to_owned(), |id| {
                format!("payment {id} may be for it")
            });
        format!("do not pay the bill another way, but ask again: {why}")
    }

    /// Whether the same request may succeed later.
    pub fn retry(&self) -> Retry {
        match self {
            Self::Declined(declined) => declined.retry(),
            Self::Bank(CallError::Refused(problem)) if !problem.retry => Retry::No,
            Self::Bank(_) | Self::NotKnownOpen(_) | Self::Archive(_) | Self::InUse(_) => Retry::Later,
            Self::Unchecked
            | Self::TillBehind
            | Self::LabelUnchecked
            | Self::BankUnchecked(_)
            | Self::DailyLimit { .. }
            | Self::DuplicateOwed(_)
            | Self::MayBePaid => Retry::Later,
            Self::TimedOut { .. } | Self::Unknown { .. } | Self::NotCredited(_) | Self::NoReceipt(_) => {
                Retry::Later
            }
            // A disk that is full may get room, and whatever it has stopped may be opened again. Only an index mends its own damage.
            Self::File(_, error) => retry_after(error),
            Self::Storage(error) | Self::Till(error) => {
                use tallyline_store::Error::*;
                match error {
                    Io(error) => retry_after(error),
                    Full | Poisoned | NotYet { .. } => Retry::Later,
                    _ => Retry::No,
                }
            }
            Self::Index(TablesError::InUse | TablesError::Disk(_)) => Retry::Later,
            Self::Stopped | Self::TillStopped | Self::DamagedIndex(_) => Retry::Later,
            Self::History(cause) => cause.retry(),
            _ => Retry::No,
        }
    }
}

/// A disk may fail for a while, but a file stays what it is.
fn retry_after(error: &std::io::Error) -> Retry {
    use std::io::ErrorKind::{InvalidData, IsADirectory, NotADirectory};
    if matches!(error.kind(), InvalidData | IsADirectory | NotADirectory) { Retry::No } else { Retry::Later }
}
