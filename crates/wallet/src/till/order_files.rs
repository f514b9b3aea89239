//! What any process may know of a till: its orders, and a few notes that are each a small file.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use tallyline_protocol::{PaymentRequest, Reference, Timestamp};
use tallyline_service::write_private;

use super::checked_files::{at, checked, with_checksum};
use super::order::{Opener, Order};
use super::order_table::OrderTable;
use crate::Error;

/// It is there once the bank has said that the account is open, and holds each secret that nonces have been made from.
const ACCOUNT_OPEN: &str = "account-open";
/// It is there once the bank has named another signer than the account's first key.
const LATER_KEY: &str = "later-key";
/// It is there once the bank has said that the account is closed.
const CLOSED: &str = "account-closed";
const PAID_BACK_UNTIL: &str = "paid-back-until";

pub(super) struct OrderFiles {
    /// The till's own folder.
    pub home: PathBuf,
    pub orders: Arc<OrderTable>,
}

impl OrderFiles {
    pub fn new(home: PathBuf) -> Self {
        Self { orders: Arc::new(OrderTable::new(home.clone())), home }
    }

    /// Adds a request to its order. Unless `is_exact`, an order that has a request already keeps to that. The `run` that opens a
    /// request may give it up.
    pub async fn open(
        &self,
        stem: &str,
        request: PaymentRequest,
        is_exact: bool,
        former: Reference,
        run: Option<u128>,
    ) -> Result<Reference, Error> {
        let choose = move |order: &Order| {
            if is_exact { order.twin_of(&request.reference) } else { order.latest() }
                .unwrap_or(request.reference)
        };
        let open = move |order: &mut Order| {
            let reference = choose(order);
            if order.latest().is_none() {
                order.former = Some(former);
            }
            order.open(&PaymentRequest { reference, ..request }, run.map(Opener)).map_err(Error::RequestTaken)
        };
        Ok(choose(&self.orders.update(stem, open).await?))
    }

    /// What the bank has said of the payments that came before the account was opened, if that is saved and whole.
    pub fn paid_back_until(&self) -> Option<Option<Timestamp>> {
        serde_json::from_slice(&self.note(PAID_BACK_UNTIL)?).ok()
    }

    /// Saves it.
    pub fn set_paid_back_until(&self, time: Option<Timestamp>) -> Result<(), Error> {
        self.set_note(PAID_BACK_UNTIL, serde_json::json!(time).to_string().as_bytes())
    }

    /// Whether the bank has said that the account has had another key than its first.
    pub fn has_later_key(&self) -> bool {
        self.note(LATER_KEY).is_some()
    }

    /// Saves that.
    pub fn set_later_key(&self) -> Result<(), Error> {
        self.set_note(LATER_KEY, b"true")
    }

    /// Whether the bank has said that the account is closed.
    pub fn is_closed(&self) -> bool {
        self.note(CLOSED).is_some()
    }

    /// Saves that.
    pub fn set_closed(&self) -> Result<(), Error> {
        if self.is_closed() { Ok(()) } else { self.set_note(CLOSED, b"true") }
    }

    /// What nonces have been made from, the oldest first. There is none until the bank has said that the account is open.
    pub fn secrets(&self) -> Vec<[u8; 32]> {
        self.note(ACCOUNT_OPEN).unwrap_or_default().as_chunks().0.to_vec()
    }

    /// Whether there are any.
    pub fn has_secrets(&self) -> bool {
        !self.secrets().is_empty()
    }

    /// Adds these to them. None is ever dropped, since its requests may be asked about for as long as the account lasts.
    pub fn add_secrets(&self, secrets: &[[u8; 32]]) -> Result<(), Error> {
        if secrets.iter().all(|it| self.secrets().contains(it)) {
            return Ok(());
        }
        let (_lock, path) = (self.orders.lock()?, self.home.join(ACCOUNT_OPEN));
        let mut all = self.secrets();
        all.retain(|it| !secrets.contains(it));
        all.extend(secrets);
        write_private(&path, with_checksum(all.as_flattened())).map_err(at(&path))
    }

    fn note(&self, name: &str) -> Option<Vec<u8>> {
        checked(&fs::read(self.home.join(name)).ok()?).map(<[u8]>::to_vec)
    }

    fn set_note(&self, name: &str, contents: &[u8]) -> Result<(), Error> {
        let (_lock, path) = (self.orders.lock()?, self.home.join(name));
        write_private(&path, with_checksum(contents)).map_err(at(&path))
    }
}

/// Whether the error is that of damaged orders.
pub(super) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::File(_, error) if error.kind() == ErrorKind::InvalidData)
}
