//! A bound on open connections that cannot be used to lock others out.
//!
//! First come, first served would let a few machines take every slot and keep it. So when all are taken, the address
//! with the most slots gives up its quietest one to an address with fewer. Among equals, only an idle slot is taken.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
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
    /// The most for one remote address.
    share: usize,
    idle: Duration,
    opened: Instant,
    taken: Mutex<Taken>,
}

#[derive(Debug, Default)]
struct Taken {
    total: usize,
    /// Numbers both slots and turns.
    newest: u64,
    by_address: HashMap<IpAddr, Held>,
    /// Each address with how many slots it has and its turn. The last is the next to be asked to give way.
    order: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
}

#[derive(Debug, Default)]
struct Held {
    turn: u64,
    slots: BTreeMap<u64, Arc<Holder>>,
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
    /// Room for `capacity` HTTP connections, in half of this process's descriptors.
    pub fn new(capacity: usize) -> Self {
        Self::within_descriptors(capacity, 2, IDLE)
    }

    /// Room in which a connection that has been quiet for `idle` gives way to any newcomer.
    pub fn idle_after(capacity: usize, idle: Duration) -> Self {
        Self::within_descriptors(capacity, 1, idle)
    }

    /// The same, but in one of so many `parts` of this process's descriptors. Clients must never take them all, or a node
    /// could neither open a file nor reach its peers again, just when an outage has brought a crowd.
    pub(crate) fn within_descriptors(wanted: usize, parts: u64, idle: Duration) -> Self {
        let part = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| (limit / parts) as usize);
        if part < wanted {
            tracing::info!(wanted, allowed = part, "the limit on open files allows fewer connections");
        }
        let (capacity, share) = (wanted.min(part), wanted.div_ceil(4));
        Self(Arc::new(Table { capacity, share, idle, opened: Instant::now(), taken: Mutex::default() }))
    }

    /// A place for a connection from `address`, unless nobody has to give way to it.
    pub fn take(&self, address: IpAddr) -> Option<Slot> {
        let (table, address) = (&self.0, source(address));
        let share = if address.is_loopback() { table.capacity } else { table.share };
        let mut taken = table.taken.lock();
        let held = taken.by_address.get(&address).map_or(0, |held| held.slots.len());
        if held >= share || taken.total >= table.capacity {
            let fullest = if held >= share { address } else { taken.order.last()?.2 };
            let evicted = taken.change(fullest, |slots| {
                let (used_at, number) =
                    slots.iter().map(|(&number, holder)| (holder.used_at.load(Relaxed), number)).min()?;
                let is_idle = Duration::from_micros(table.now().saturating_sub(used_at)) >= table.idle;
                if is_idle || slots.len() > held + 1 { slots.remove(&number) } else { None }
            });
            evicted?.evicted.cancel();
        }
        let holder = Arc::new(Holder { used_at: table.now().into(), evicted: CancellationToken::new() });
        let number = taken.newest;
        taken.change(address, |slots| slots.insert(number, holder.clone()));
        Some(Slot { address, number, holder, table: table.clone() })
    }
}

impl Table {
    fn now(&self) -> u64 {
        self.opened.elapsed().as_micros() as u64
    }
}

impl Taken {
    /// Changes an address's slots, and puts it behind all that have as many. So one busy connection cannot shield the idle.
    fn change<T>(&mut self, address: IpAddr, change: impl FnOnce(&mut BTreeMap<u64, Arc<Holder>>) -> T) -> T {
        let Held { turn, mut slots } = self.by_address.remove(&address).unwrap_or_default();
        self.order.remove(&(slots.len(), Reverse(turn), address));
        self.total -= slots.len();
        let outcome = change(&mut slots);
        self.total += slots.len();
        self.newest += 1;
        if !slots.is_empty() {
            self.order.insert((slots.len(), Reverse(self.newest), address));
            self.by_address.insert(address, Held { turn: self.newest, slots });
        }
        outcome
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
        self.table.taken.lock().change(self.address, |slots| slots.remove(&self.number));
    }
}
