//! The log of the operator's orders: the one part of a bank that the network cannot give back.
//!
//! An order is durable in every copy before it is carried out, and at a start the longest copy fills the
//! others. So any one copy may be lost or rolled back. The first record names the bank and its network, so
//! that another's money is never taken for this one's.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_protocol::{BankIndex, NetworkId, wire};
use tallyline_store::{Error as StoreError, Log, Options, RealDisk};

use crate::Error;
use crate::ledger::Order;

const SEGMENT_BYTES: u64 = 16 << 20;

pub struct Orders {
    /// At least one, and all alike.
    copies: Vec<Replica>,
}

struct Replica {
    folder: PathBuf,
    log: Log,
}

impl Orders {
    pub fn open<'a>(
        folders: impl Iterator<Item = &'a Path>,
        owner: (NetworkId, BankIndex),
    ) -> Result<Self, Error> {
        let mut copies = Vec::new();
        for folder in folders {
            let mut log =
                Log::open(Arc::new(RealDisk::open(folder)?), Options { segment_bytes: SEGMENT_BYTES })?;
            if log.next() == 0 {
                log.append(&wire::encode(&owner), &[])?;
                log.sync()?;
            }
            let copy = Replica { folder: folder.to_owned(), log };
            if copy.record(0)? != wire::encode(&owner) {
                return Err(Error::Inconsistent("it belongs to another bank, or another network"));
            }
            copies.push(copy);
        }
        let lengths: Vec<_> = copies.iter().map(|copy| copy.log.next()).collect();
        let longest = (0..copies.len()).max_by_key(|&copy| lengths[copy]).expect("a bank has a data folder");
        for (copy, &length) in lengths.iter().enumerate() {
            if copies[copy].record(length - 1)? != copies[longest].record(length - 1)? {
                return Err(Error::Inconsistent("its orders and their mirror have gone different ways"));
            }
            for number in length..lengths[longest] {
                let record = copies[longest].record(number)?;
                copies[copy].log.append(&record, &[])?;
            }
            copies[copy].log.sync()?;
        }
        Ok(Self { copies })
    }

    /// How many orders there are.
    pub fn count(&self) -> u64 {
        self.copies[0].log.next() - 1
    }

    /// The order that had `earlier` orders before it.
    pub fn read(&self, earlier: u64) -> Result<Order, Error> {
        let (copy, number) = (&self.copies[0], earlier + 1);
        wire::decode(&copy.record(number)?).map_err(|_| copy.damaged(number))
    }

    /// Makes an order durable in every copy.
    pub fn append(&mut self, order: &Order) -> Result<(), StoreError> {
        self.copies.iter_mut().try_for_each(|Replica { log, .. }| {
            log.append(&wire::encode(order), &[]).and_then(|_| log.sync())
        })
    }
}

impl Replica {
    fn record(&self, number: u64) -> Result<Vec<u8>, Error> {
        match self.log.reader().head(number) {
            Err(StoreError::Corrupt { .. }) => Err(self.damaged(number)),
            record => Ok(record?.into()),
        }
    }

    /// It names the folder, since an operator who cleared the other would lose every deposit.
    fn damaged(&self, number: u64) -> Error {
        Error::DamagedOrders { folder: self.folder.clone(), number }
    }
}
