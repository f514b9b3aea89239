//! What any process may know of a till: its orders, and a few notes that are each a small file.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_protocol::{PaymentRequest, Reference, Timestamp, random};
use tallyline_service::write_private;
use tallyline_store::create_folder_durably;

use super::order::Order;
use super::order_table::OrderTable;
use crate::Error;

/// It is there once the bank has said that the account is open, and holds what nonces are made from.
const ACCOUNT_OPEN: &str = "account-open";
const PAID_BACK_UNTIL: &str = "paid-back-until";
/// It has an empty file for each reference that a payment named while the till had no such request.
const UNREQUESTED: &str = "unrequested";
/// It changes whenever a request is opened with one of those references.
const REOPENED: &str = "reopened";

pub(super) struct OrderFiles {
    /// The till's own folder.
    pub home: PathBuf,
    pub orders: Arc<OrderTable>,
}

impl OrderFiles {
    pub fn new(home: PathBuf) -> Self {
        Self { orders: Arc::new(OrderTable::new(home.clone())), home }
    }

    /// Adds a request to its order. Unless `is_exact`, an order that has a request already keeps to that.
    pub async fn open(
        self: &Arc<Self>,
        stem: &str,
        request: PaymentRequest,
        is_exact: bool,
        former: Option<Reference>,
    ) -> Result<Reference, Error> {
        let choose = move |order: &Order| order.latest().filter(|_| !is_exact).unwrap_or(request.reference);
        let files = self.clone();
        let open = move |order: &mut Order| {
            let reference = choose(order);
            let (seen, mark) = (files.unrequested(reference), files.home.join(REOPENED));
            // First, so that a crash can only have the pay-backs looked at once too often.
            if order.amount_of(&reference).is_none() && seen.try_exists().map_err(at(&seen))? {
                write_private(&mark, random::value::<[u8; 16]>()).map_err(at(&mark))?;
            }
            if order.latest().is_none() {
                order.former = former;
            }
            order.open(&PaymentRequest { reference, ..request }).map_err(Error::RequestTaken)
        };
        Ok(choose(&self.orders.update(stem, open).await?))
    }

    /// Notes that a payment named no request. Once this returns, either that request is there, or opening it will change
    /// [`Self::reopened_mark`].
    pub async fn note_unrequested(&self, stem: &str, reference: Reference) -> Result<(), Error> {
        let (folder, note) = (self.home.join(UNREQUESTED), self.unrequested(reference));
        // Within a transaction, so that it comes wholly before or wholly after any process's opening of the request.
        let write = move |_: &mut Order| {
            create_folder_durably(&folder).and_then(|()| write_private(note, [])).map_err(at(&folder))
        };
        self.orders.update(stem, write).await.map(drop)
    }

    /// Changes whenever the till gains a request that an earlier payment named.
    pub fn reopened_mark(&self) -> String {
        hex::encode(fs::read(self.home.join(REOPENED)).unwrap_or_default())
    }

    /// What the bank has said of the payments that came before the account was opened, if that is saved and whole.
    pub fn paid_back_until(&self) -> Option<Option<Timestamp>> {
        serde_json::from_slice(&self.note(PAID_BACK_UNTIL)?).ok()
    }

    /// Saves it.
    pub fn set_paid_back_until(&self, time: Option<Timestamp>) -> Result<(), Error> {
        self.set_note(PAID_BACK_UNTIL, serde_json::json!(time).to_string().as_bytes())
    }

    /// What nonces are made from, if the bank has ever said that the account is open.
    pub fn secret(&self) -> Option<[u8; 32]> {
        self.note(ACCOUNT_OPEN)?.try_into().ok()
    }

    /// Notes that it has.
    pub fn set_secret(&self, secret: [u8; 32]) -> Result<(), Error> {
        self.set_note(ACCOUNT_OPEN, &secret)
    }

    fn note(&self, name: &str) -> Option<Vec<u8>> {
        checked(&fs::read(self.home.join(name)).ok()?).map(<[u8]>::to_vec)
    }

    fn set_note(&self, name: &str, contents: &[u8]) -> Result<(), Error> {
        let (_lock, path) = (self.orders.lock()?, self.home.join(name));
        write_private(&path, with_checksum(contents)).map_err(at(&path))
    }

    fn unrequested(&self, reference: Reference) -> PathBuf {
        self.home.join(UNREQUESTED).join(hex::encode(reference.as_bytes()))
    }
}

/// Whether the error is that of damaged orders.
pub(super) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::File(_, error) if error.kind() == ErrorKind::InvalidData)
}

pub(super) fn with_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_be_bytes()].concat()
}

pub(super) fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (saved, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(saved).to_be_bytes() == *sum).then_some(saved)
}

pub(super) fn at(path: &Path) -> impl FnOnce(io::Error) -> Error + use<> {
    let path = path.to_owned();
    |error| Error::File(path, error)
}
