//! The decisions of whoever spends from an account: what to sign, when, and whom to ask.
//!
//! A [`Payer`] has no sockets, files, clocks or random generator. The wallet drives it with real ones, and the simulator with
//! simulated ones. The rules are in `docs/protocol.md`, under "A wallet".
//!
//! No bill is paid twice, by any number of devices, backups or copies of a process. Of two confirmed payments, validators
//! see to it that either they are of one run, or the signer of the higher knew the lower. A payer signs no bill for which
//! it knows a payment that is not dead, and a run of bills is named by a hash of its bills and ranges, so nobody can extend it.

mod clock;
mod dossier;
mod entry;
mod judging;
mod line;
mod messages;
mod payer;
mod proofs;
mod question;
mod task;
mod tracker;
mod turns;

pub use clock::Now;
pub use dossier::{Dossier, PreparedTask};
pub use entry::{Balance, Entry, InvalidEntry, Opening, OutgoingPayment, PaymentState, Record};
pub use line::{Checkpoint, Filed, Snapshot};
pub use messages::{Action, BankAnswer, Inquiry, ListQuestion, Listed, Listing, News};
pub use payer::{BillState, LEAST_LIFETIME, Payer, Stale};
pub use proofs::{Fate, Paid, Settlement};
pub use task::{Bill, Declined, Knowledge, Refund, Return, Task, Ticket, Wait};
