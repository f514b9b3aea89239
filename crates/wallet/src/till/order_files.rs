//! A till's orders on disk: one small file for each label, changed under one lock.
//!
//! So any process can open a request or ask how it stands.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tallyline_protocol::{PaymentRequest, Reference, Timestamp, random, wire};
use tallyline_service::write_private;
use tallyline_store::{DataFolder, create_folder_durably};

use super::order::Order;
use crate::Error;

const ORDERS: &str = "orders";
/// It is there once the bank has said that the account is open, and holds what nonces are made from.
const ACCOUNT_OPEN: &str = "account-open";
const PAID_BACK_UNTIL: &str = "paid-back-until";
/// It has an empty file for each reference that a payment named while the till had no such request.
const UNREQUESTED: &str = "unrequested";
/// It changes whenever a request is opened with one of those references.
const REOPENED: &str = "reopened";

#[derive(Debug)]
pub(super) struct OrderFiles {
    /// The till's own folder.
    pub home: PathBuf,
}

impl OrderFiles {
    /// The order with this stem, which is empty if the till knows nothing of it.
    pub fn read(&self, stem: &str) -> Result<Order, Error> {
        let path = self.path(stem);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Order::default()),
            bytes => bytes.map_err(at(&path))?,
        };
        DataFolder::Till.check(&self.home).map_err(Error::Folder)?;
        let advice =
            "the order is damaged; move this file aside, and open its label again for the same amount";
        let order = checked(&bytes).and_then(|saved| wire::decode(saved).ok());
        order.ok_or_else(|| Error::File(path, io::Error::new(ErrorKind::InvalidData, advice)))
    }

    /// Lets `change` change an order, and returns it once that is durable.
    pub fn update(
        &self,
        stem: &str,
        change: impl FnOnce(&mut Order) -> Result<(), Error>,
    ) -> Result<Order, Error> {
        let (_lock, path) = (self.lock()?, self.path(stem));
        let saved = self.read(stem)?;
        let mut order = saved.clone();
        change(&mut order)?;
        if order != saved {
            write_private(&path, with_checksum(&wire::encode(&order))).map_err(at(&path))?;
        }
        Ok(order)
    }

    /// Adds a request to its order. Unless `is_exact`, an order that has a request already keeps to that.
    pub fn open(&self, stem: &str, request: &PaymentRequest, is_exact: bool) -> Result<Reference, Error> {
        let mut reference = request.reference;
        self.update(stem, |order| {
            reference = order.latest().filter(|_| !is_exact).unwrap_or(reference);
            let (seen, mark) = (self.unrequested(reference), self.home.join(REOPENED));
            // First, so that a crash can only have the pay-backs looked at once too often.
            if order.amount_of(&reference).is_none() && seen.try_exists().map_err(at(&seen))? {
                write_private(&mark, random::value::<[u8; 16]>()).map_err(at(&mark))?;
            }
            order.open(&PaymentRequest { reference, ..*request }).map_err(Error::RequestTaken)
        })?;
        // Also when nothing changed: the last writer may have been killed between its rename and its sync.
        self.lock()?.sync_all().map_err(at(&self.home))?;
        Ok(reference)
    }

    /// Notes that a payment named no request. Once this returns, either that request is there, or opening it will change
    /// [`Self::reopened_mark`].
    pub fn note_unrequested(&self, reference: Reference) -> Result<(), Error> {
        let (_lock, folder) = (self.lock()?, self.home.join(UNREQUESTED));
        create_folder_durably(&folder)
            .and_then(|()| write_private(self.unrequested(reference), []))
            .map_err(at(&folder))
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
        let (_lock, path) = (self.lock()?, self.home.join(name));
        write_private(&path, with_checksum(contents)).map_err(at(&path))
    }

    fn path(&self, stem: &str) -> PathBuf {
        self.home.join(ORDERS).join(hex::encode(stem))
    }

    fn unrequested(&self, reference: Reference) -> PathBuf {
        self.home.join(UNREQUESTED).join(hex::encode(reference.as_bytes()))
    }

    fn lock(&self) -> Result<File, Error> {
        DataFolder::Till.claim(&self.home).map_err(Error::Folder)?;
        let folder = self.home.join(ORDERS);
        let lock = || {
            if !folder.try_exists()? {
                create_folder_durably(&folder)?;
            }
            let folder = File::open(&folder)?;
            folder.lock().map(|()| folder)
        };
        lock().map_err(at(&folder))
    }
}

/// Whether the error is that of one order's damaged file.
pub(super) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::File(_, error) if error.kind() == ErrorKind::InvalidData)
}

fn with_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_be_bytes()].concat()
}

fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (saved, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(saved).to_be_bytes() == *sum).then_some(saved)
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> Error + use<> {
    let path = path.to_owned();
    |error| Error::File(path, error)
}
