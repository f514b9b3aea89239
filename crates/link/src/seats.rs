//! A bound on open connections that cannot be used to lock others out.
//!
//! First come, first served would let a few machines fill the room and sit there. So when it is full, the address
//! with the most seats gives up its quietest one to an address with fewer. Among equals, only an idle seat is taken.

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
pub struct Seats(Arc<Room>);

#[derive(Debug)]
struct Room {
    capacity: usize,
    idle: Duration,
    opened: Instant,
    taken: Mutex<Taken>,
}

#[derive(Debug, Default)]
struct Taken {
    total: usize,
    newest: u64,
    by_address: HashMap<IpAddr, BTreeMap<u64, Arc<Occupant>>>,
}

#[derive(Debug)]
struct Occupant {
    /// In microseconds since the room was opened.
    used_at: AtomicU64,
    unseated: CancellationToken,
}

/// One connection's place, given back when dropped. Its holder must hang up once it is [`Seat::lost`].
#[derive(Debug)]
pub struct Seat {
    address: IpAddr,
    number: u64,
    occupant: Arc<Occupant>,
    room: Arc<Room>,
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

impl Seats {
    /// Room for `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        Self::idle_after(capacity, IDLE)
    }

    /// Room in which a connection that has been quiet for `idle` gives way to any newcomer.
    pub fn idle_after(capacity: usize, idle: Duration) -> Self {
        Self(Arc::new(Room { capacity, idle, opened: Instant::now(), taken: Mutex::default() }))
    }

    /// A place for a connection from `address`, unless nobody has to give way to it.
    pub fn take(&self, address: IpAddr) -> Option<Seat> {
        let (room, address) = (&self.0, source(address));
        let share = if address.is_loopback() { room.capacity } else { room.capacity.div_ceil(4) };
        let mut taken = room.taken.lock();
        let held = taken.by_address.get(&address).map_or(0, BTreeMap::len);
        if held >= share || taken.total >= room.capacity {
            let rivals = taken.by_address.iter().filter(|(rival, _)| held < share || **rival == address);
            let (&fullest, seats) = rivals.max_by_key(|(_, seats)| seats.len())?;
            let (used_at, number) =
                seats.iter().map(|(&number, occupant)| (occupant.used_at.load(Relaxed), number)).min()?;
            let is_idle = Duration::from_micros(room.now().saturating_sub(used_at)) >= room.idle;
            if !is_idle && seats.len() <= held + 1 {
                return None;
            }
            taken.vacate(fullest, number)?.unseated.cancel();
        }
        let occupant = Arc::new(Occupant { used_at: room.now().into(), unseated: CancellationToken::new() });
        taken.total += 1;
        taken.newest += 1;
        let number = taken.newest;
        taken.by_address.entry(address).or_default().insert(number, occupant.clone());
        Some(Seat { address, number, occupant, room: room.clone() })
    }
}

impl Room {
    fn now(&self) -> u64 {
        self.opened.elapsed().as_micros() as u64
    }
}

impl Taken {
    fn vacate(&mut self, address: IpAddr, number: u64) -> Option<Arc<Occupant>> {
        let seats = self.by_address.get_mut(&address)?;
        let occupant = seats.remove(&number)?;
        if seats.is_empty() {
            self.by_address.remove(&address);
        }
        self.total -= 1;
        Some(occupant)
    }
}

impl Seat {
    /// Notes that the connection is in use.
    pub fn touch(&self) {
        self.occupant.used_at.store(self.room.now(), Relaxed);
    }

    /// Waits until the seat has been given to another.
    pub fn lost(&self) -> impl Future<Output = ()> + use<> {
        self.occupant.unseated.clone().cancelled_owned()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.room.taken.lock().vacate(self.address, self.number);
    }
}
