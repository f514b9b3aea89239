//! A bound on open connections, of which no one remote machine can take all.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// Room for a fixed number of connections. One address gets at most a quarter of it, except loopback, which
/// is the operator's own proxy or a whole local network.
#[derive(Debug, Clone)]
pub struct Seats {
    capacity: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Debug, Default)]
struct Taken {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// One connection's place, given back when dropped.
#[derive(Debug)]
pub struct Seat {
    address: IpAddr,
    taken: Arc<Mutex<Taken>>,
}

impl Seats {
    /// Room for `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: Arc::default() }
    }

    /// A place for a connection from `address`, unless the room or that address's share is full.
    pub fn take(&self, address: IpAddr) -> Option<Seat> {
        let address = address.to_canonical();
        let share = if address.is_loopback() { self.capacity } else { self.capacity.div_ceil(4) };
        let mut taken = self.taken.lock();
        if taken.total >= self.capacity || taken.by_address.get(&address).is_some_and(|held| *held >= share) {
            return None;
        }
        taken.total += 1;
        *taken.by_address.entry(address).or_default() += 1;
        Some(Seat { address, taken: self.taken.clone() })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        taken.total -= 1;
        let held = taken.by_address.get_mut(&self.address).expect("every seat is counted");
        *held -= 1;
        if *held == 0 {
            taken.by_address.remove(&self.address);
        }
    }
}
