//! Room for members' connections, which no crowd of tills or strangers can take.
//!
//! A connection gets its slot before it has shown a key or a pass. So a member is known by the address from which it has shown one before.

use std::collections::HashSet;
use std::net::IpAddr;

use parking_lot::Mutex;

use crate::{Slot, Slots, source};

/// Far more than a network has banks and nodes.
const MAX_ADDRESSES: usize = 1 << 14;

/// The addresses of members, and the slots that only they may take.
#[derive(Debug)]
pub struct Members {
    addresses: Mutex<HashSet<IpAddr>>,
    slots: Slots,
}

impl Members {
    /// Room for so many connections.
    pub fn new(capacity: usize) -> Self {
        Self { addresses: Mutex::default(), slots: Slots::in_few_descriptors(capacity) }
    }

    /// A member has shown who it is, from this address.
    pub fn note(&self, address: IpAddr) {
        let mut addresses = self.addresses.lock();
        if addresses.len() >= MAX_ADDRESSES {
            addresses.clear();
        }
        addresses.insert(source(address));
    }

    /// A slot, if the address is a member's and there is one.
    pub fn take(&self, address: IpAddr) -> Option<Slot> {
        let is_known = self.addresses.lock().contains(&source(address));
        is_known.then(|| self.slots.take(address)).flatten()
    }
}
