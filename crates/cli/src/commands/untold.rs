//! Notes of payments with no reference whose commands have yet to say how they ended.
//!
//! Nothing else tells the repeat of a command that was killed from a new bill. A note is a file in the wallet's folder, named after
//! the payee and the amount. It holds how many entries the wallet had before the command, and is durable before anything is signed.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tallyline_protocol::{Account, Amount, Reference};
use tallyline_service::write_atomic;
use tallyline_wallet::{Bill, OutgoingPayment, PaymentState, Wallet};

const EXTENSION: &str = "untold";

pub struct Untold {
    path: PathBuf,
}

fn name(payee: Account, amount: Amount) -> String {
    format!("{payee}-{}.{EXTENSION}", amount.0)
}

impl Untold {
    /// The note for a bill, which may not be on the disk yet. A bill with a reference needs none.
    pub fn of(folder: &Path, bill: &Bill) -> Option<Self> {
        (bill.reference == Reference::EMPTY)
            .then(|| Self { path: folder.join(name(bill.payee, bill.amount)) })
    }

    pub fn all(folder: &Path) -> Result<Vec<Self>> {
        let paths: Vec<_> = fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<Result<_>>()?;
        let notes = paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == EXTENSION));
        Ok(notes.map(|path| Self { path }).collect())
    }

    /// The payment that the note's command has left, unless that is dead.
    pub fn payment(&self, wallet: &Wallet) -> Result<Option<OutgoingPayment>> {
        let entries = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            // A damaged note stands for the newest equal payment of all.
            read => String::from_utf8_lossy(&read?).parse().unwrap_or(0),
        };
        for outgoing in wallet.history().rev() {
            let outgoing = outgoing?;
            let terms = &outgoing.payment.terms;
            if outgoing.entry < entries {
                break;
            }
            if terms.reference == Reference::EMPTY
                && !outgoing.is_adopted
                && outgoing.state != PaymentState::Dead
                && self.path.ends_with(name(terms.payee, terms.amount))
            {
                return Ok(Some(outgoing));
            }
        }
        Ok(None)
    }

    pub fn write(&self, wallet: &Wallet) -> Result<()> {
        write_atomic(&self.path, wallet.saved_entries().to_string())
            .with_context(|| format!("cannot write {}, so nothing was signed", self.path.display()))
    }

    /// A note that cannot be removed only has the next equal bill refused, so that is no failure of this one.
    pub fn remove(self) {
        _ = fs::remove_file(self.path);
    }
}
