//! The log of the operator's orders: the one part of a bank that the network cannot give back.
//!
//! An order is durable in every copy before it is carried out, and at a start the longest copy fills the
//! others. So any one copy may be lost or rolled back. The first record names the bank and its network, so
//! that another's money is never taken for this one's.

use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::{BankIndex, NetworkId, wire};
use tallyline_store::{Error as StoreError, Log, Options, RealDisk};

use crate::Error;
use crate::ledger::Order;

const SEGMENT_BYTES: u64 = 16 << 20;

pub struct Orders {
    /// At least one, and all alike.
    copies: Vec<Log>,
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
            if log.reader().head(0)? != wire::encode(&owner) {
                return Err(Error::Inconsistent("it belongs to another bank, or another network"));
            }
            copies.push(log);
        }
        let longest = copies.iter().max_by_key(|log| log.next()).expect("a bank has a data folder").reader();
        for log in &mut copies {
            let last = log.next() - 1;
            if log.reader().head(last)? != longest.head(last)? {
                return Err(Error::Inconsistent("its orders and their mirror have gone different ways"));
            }
            for number in log.next()..longest.next() {
                log.append(&longest.head(number)?, &[])?;
            }
            log.sync()?;
        }
        Ok(Self { copies })
    }

    /// How many orders there are.
    pub fn count(&self) -> u64 {
        self.copies[0].next() - 1
    }

    /// The order that had `earlier` orders before it.
    pub fn read(&self, earlier: u64) -> Result<Order, StoreError> {
        let number = earlier + 1;
        wire::decode(&self.copies[0].reader().head(number)?).map_err(|_| StoreError::Corrupt { number })
    }

    /// Makes an order durable in every copy.
    pub fn append(&mut self, order: &Order) -> Result<(), StoreError> {
        self.copies
            .iter_mut()
            .try_for_each(|log| log.append(&wire::encode(order), &[]).and_then(|_| log.sync()))
    }
}
