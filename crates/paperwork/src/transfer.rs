//! One payment of a file, and the limits that every kind of file shares.

use jiff::civil::Date;
use tallyline_protocol::{Account, Amount, Reference, Timestamp, pasted};

use crate::quoted;

/// The most payments in one file.
pub const MAX_TRANSFERS: usize = 1_000_000;

/// One payment of a batch. Its payee and reference name it, so it is paid once however often the file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// Its line in a CSV file, or its place among a pain.001's transactions, from 1.
    pub row: usize,
    /// Who is paid.
    pub payee: Account,
    /// How much.
    pub amount: Amount,
    /// What for. It is never empty.
    pub reference: Reference,
    /// When its file says that it was made or its day of execution began, whichever is later. Zero if the file says neither.
    pub not_before: Timestamp,
    /// Its day of execution, as the file spells it.
    pub(crate) day: Option<Date>,
    /// Whether only the directory names its payee. An earlier run may then have paid it to another address.
    pub(crate) is_by_directory: bool,
    /// Whether its reference is the message's id and a count of its payee's transactions.
    pub(crate) is_counted: bool,
    /// Whether an apostrophe that marked the reference as text was taken off.
    pub(crate) was_marked: bool,
}

impl Transfer {
    /// The reference under which an earlier release may have paid this very row. It took the apostrophe off fewer references.
    pub fn former_reference(&self) -> Option<Reference> {
        self.was_marked.then(|| Reference::new(&[b"'", self.reference.as_bytes()].concat()))?
    }
}

pub(crate) fn too_many() -> String {
    format!("it has more than {MAX_TRANSFERS} payments; split it")
}

pub(crate) fn reference(text: &str) -> Result<Reference, String> {
    let text = pasted::label(text);
    if text.is_empty() {
        return Err("it has no reference, which is what keeps it from being paid twice".to_owned());
    }
    if text.contains(char::is_control) {
        return Err(format!("the reference {} has a line break or another control character", quoted(&text)));
    }
    let too_long =
        || format!("the reference {} is longer than {} bytes", quoted(&text), Reference::MAX_BYTES);
    Reference::new(text.as_bytes()).ok_or_else(too_long)
}
