//! Paying and being paid.
//!
//! - A [`Wallet`] is a key and a log. It saves a payment, sends it, and verifies the receipt.
//! - A [`Till`] is a payee's verified record of the payments made to it. It gives each of its [`Requests`] one outcome.
//! - A [`Watch`] is a till with no disk: it yields the verified payments to an account.
//! - A [`Courier`] is delivery alone, for whoever signs and saves payments by other means. It comes from [`tallyline_courier`].
//!
//! The decisions, [`tallyline_payer::Payer`] and [`Dispatcher`], do no I/O. `examples/` has a wallet and a till.

mod archive;
mod disk;
mod error;
mod history;
mod identity;
pub mod import;
mod incoming;
mod inquiry;
mod lanes;
mod lazy_client;
mod leaving;
mod lines;
mod mark;
mod old_line;
mod queue;
mod till;
mod wallet;
mod watch;

pub use error::Error;
pub use identity::Identity;
pub use inquiry::{Barred, Inquirer};
pub use leaving::{HAND_OVER, time_to_linger};
pub use mark::{BadMark, Mark};
pub use tallyline_courier::{
    Confirmed, Counts, Courier, CourierOptions, Dead, Deliveries, Delivery, Dialling, Dispatcher, Errand,
    Full, Outcome, Plan, Route, Server, Setback, Step, Submission, VerifiedDeaths, retry,
};
pub use tallyline_payer::{
    Balance, Bill, BillState, Declined, Fate, Knowledge, LEAST_LIFETIME, OutgoingPayment, Paid, PaymentState,
    Refund, Wait,
};
pub use tallyline_poll::Basis;
pub use till::{
    CaughtUp, Disposition, Findings, Holdup, Inbox, Learned, OldEnd, Opener, Order, Reach, RequestState,
    Requests, Returned, SalePayment, Standing, Taking, Takings, Terminal, Till, VoteTimes, is_news, sale,
};
pub use wallet::{Foreseen, Pending, Wallet, WalletOptions};
pub(crate) use watch::Listed;
pub use watch::{Cursors, Heard, Watch, Watcher};

/// How often to look at what cannot be waited on: another process's files, or a bank's balance. People do not notice it.
pub const POLL: std::time::Duration = std::time::Duration::from_millis(50);

/// Where a wallet or a till keeps its pass to a closed network, within its own folder.
pub const PASS_FILE: &str = "pass";
