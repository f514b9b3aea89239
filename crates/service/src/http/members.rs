//! Room for members' connections, which no crowd of tills or strangers can take.
//!
//! A connection gets its slot before it has shown a pass. So a member is known by the address from which it has shown one before.

use std::collections::HashSet;
use std::net::IpAddr;

use parking_lot::Mutex;
use tallyline_link::{Slot, Slots, source};

/// Far more than a network has banks and nodes.
const MAX_ADDRESSES: usize = 1 << 14;

/// Marks the answer to a request that came with a member's pass.
#[derive(Clone, Copy)]
pub(crate) struct ToAMember;

pub(super) struct Members {
    addresses: Mutex<HashSet<IpAddr>>,
    slots: Slots,
}

impl Members {
    pub fn new(max_connections: usize) -> Self {
        Self { addresses: Mutex::default(), slots: Slots::in_few_descriptors(max_connections.div_ceil(4)) }
    }

    pub fn note(&self, address: IpAddr) {
        let mut addresses = self.addresses.lock();
        if addresses.len() >= MAX_ADDRESSES {
            addresses.clear();
        }
        addresses.insert(source(address));
    }

    pub fn take(&self, address: IpAddr) -> Option<Slot> {
        let is_known = self.addresses.lock().contains(&source(address));
        is_known.then(|| self.slots.take(address)).flatten()
    }
}
