//! A bound on open connections that cannot be used to lock others out.
//!
//! First come, first served would let a few machines take every slot and keep it. So when all are taken, the address
//! with the most slots gives up its quietest one to an address with fewer. Among equals, only an idle slot is taken.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// A request may wait this long for its answer, with nothing sent either way.
const IDLE: Duration = Duration::from_secs(2);

/// Room for a fixed number of connections. One address gets at most a quarter of it, except loopback, which
/// is the operator's own proxy or a whole local network.
#[derive(Debug, Clone)]
pub struct Slots(Arc<Table>);

#[derive(Debug)]
struct Table {
    capacity: usize,
    idle: Duration,
    opened: Instant,
    taken: Mutex<Taken>,
}

#[derive(Debug, Default)]
struct Taken {
    total: usize,
    newest: u64,
    by_address: HashMap<IpAddr, BTreeMap<u64, Arc<Holder>>>,
}

#[derive(Debug)]
struct Holder {
    /// In microseconds since the table was made.
    used_at: AtomicU64,
    evicted: CancellationToken,
}

/// One connection's place, given back when dropped. Its holder must hang up once it is [`Slot::lost`].
#[derive(Debug)]
pub struct Slot {
    address: IpAddr,
    number: u64,
    holder: Arc<Holder>,
    table: Arc<Table>,
}

/// Who is answerable for an address: for IPv6, the half that its holder is not free to change.
pub fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => {
            Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}

impl Slots {
    /// Room for `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        Self::idle_after(capacity, IDLE)
    }

    /// Room in which a connection that has been quiet for `idle` gives way to any newcomer.
    pub fn idle_after(capacity: usize, idle: Duration) -> Self {
        Self(Arc::new(Table { capacity, idle, opened: Instant::now(), taken: Mutex::default() }))
    }

    /// A place for a connection from `address`, unless nobody has to give way to it.
    pub fn take(&self, address: IpAddr) -> Option<Slot> {
        let (table, address) = (&self.0, source(address));
        let share = if address.is_loopback() { table.capacity } else { table.capacity.div_ceil(4) };
        let mut taken = table.taken.lock();
        let held = taken.by_address.get(&address).map_or(0, BTreeMap::len);
        if held >= share || taken.total >= table.capacity {
            let rivals = taken.by_address.iter().filter(|(rival, _)| held < share || **rival == address);
            let (&fullest, slots) = rivals.max_by_key(|(_, slots)| slots.len())?;
            let (used_at, number) =
                slots.iter().map(|(&number, holder)| (holder.used_at.load(Relaxed), number)).min()?;
            let is_idle = Duration::from_micros(table.now().saturating_sub(used_at)) >= table.idle;
            if !is_idle && slots.len() <= held + 1 {
                return None;
            }
            taken.vacate(fullest, number)?.evicted.cancel();
        }
        let holder = Arc::new(Holder { used_at: table.now().into(), evicted: CancellationToken::new() });
        taken.total += 1;
        taken.newest += 1;
        let number = taken.newest;
        taken.by_address.entry(address).or_default().insert(number, holder.clone());
        Some(Slot { address, number, holder, table: table.clone() })
    }
}

impl Table {
    fn now(&self) -> u64 {
        self.opened.elapsed().as_micros() as u64
    }
}

impl Taken {
    fn vacate(&mut self, address: IpAddr, number: u64) -> Option<Arc<Holder>> {
        let slots = self.by_address.get_mut(&address)?;
        let holder = slots.remove(&number)?;
        if slots.is_empty() {
            self.by_address.remove(&address);
        }
        self.total -= 1;
        Some(holder)
    }
}

impl Slot {
    /// Notes that the connection is in use.
    pub fn touch(&self) {
        self.holder.used_at.store(self.table.now(), Relaxed);
    }

    /// Waits until the slot has been given to another.
    pub fn lost(&self) -> impl Future<Output = ()> + use<> {
        self.holder.evicted.clone().cancelled_owned()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.taken.lock().vacate(self.address, self.number);
    }
}
