//! A bound on open connections that cannot be used to lock others out.
//!
//! First come, first served would let a few machines take every slot and keep it. So when all are taken, the network
//! with the most slots gives up a quiet one to a network with fewer. Among equals, only an idle slot is taken. A client that
//! waits for the server, as for the next event of a stream, is never idle.
//!
//! Addresses come in blocks, so networks are compared from the widest to the narrowest. Whoever has a whole block then
//! counts as one against everybody outside it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio_util::sync::CancellationToken;

/// How long an HTTP client may take to send its next request before it counts as idle.
const IDLE: Duration = Duration::from_secs(2);
/// How long a caller that has sent no hello may keep out others of its own address. A hello follows its connection at once.
const IDLE_IF_MUTE: Duration = Duration::from_millis(50);
/// How many addresses are searched for an idle slot, for one newcomer. The next newcomer's search goes on from there.
const ADDRESSES_SEARCHED: usize = 32;
/// In an even crowd, a network may have so many handshakes more than another by chance.
const CHANCE_LEAD: usize = 16;

/// The lengths of the prefixes at each level below everyone: the sizes in which addresses are handed out.
const IPV4_BITS: [u32; ADDRESS] = [8, 16, 24, 32];
const IPV6_BITS: [u32; ADDRESS] = [32, 48, 56, 128];
const ADDRESS: usize = 4;
const EVERYONE: Prefix = Prefix { level: 0, first: IpAddr::V4(Ipv4Addr::UNSPECIFIED) };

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
    /// Whether a network that has the first number of slots gives a busy one up to a network that has the second.
    gives_way: fn(usize, usize) -> bool,
    opened: Instant,
    taken: Mutex<Taken>,
}

#[derive(Debug, Default)]
struct Taken {
    /// Numbers both slots and turns.
    newest: u64,
    prefixes: HashMap<Prefix, Held>,
    /// Every address, by its turn.
    turns: BTreeMap<u64, Prefix>,
}

/// A network, from everyone at level 0 to one address at level [`ADDRESS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Prefix {
    level: usize,
    first: IpAddr,
}

#[derive(Debug, Default)]
struct Held {
    count: usize,
    turn: u64,
    /// The next narrower networks, each with its count and its turn. The last is the next to be asked to give way.
    parts: BTreeSet<(usize, Reverse<u64>, Prefix)>,
    /// Only an address has these.
    slots: BTreeMap<u64, Arc<Holder>>,
}

#[derive(Debug)]
struct Holder {
    /// In microseconds since the table was made.
    used_at: AtomicU64,
    /// How many [`InUse`] there are.
    uses: AtomicUsize,
    is_mute: AtomicBool,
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

/// Takes one slot from its holder.
#[derive(Debug)]
pub(crate) struct Evictor(std::sync::Weak<Holder>);

/// Keeps a slot from counting as idle until it is dropped.
#[derive(Debug)]
pub struct InUse(Arc<Slot>);

/// Who is answerable for an address: for IPv6, the half that its holder is not free to change.
pub fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => {
            Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}

/// So many `percent` of this process's limit on descriptors.
pub(crate) fn descriptors(percent: u64) -> usize {
    getrlimit(Resource::Nofile)
        .current
        .map_or(usize::MAX, |limit| (limit.saturating_mul(percent) / 100) as usize)
}

/// The block that an address is in: a /16, or a /48.
pub(crate) fn network_of(address: IpAddr) -> IpAddr {
    Prefix::of(source(address), 2).first
}

impl Slots {
    /// Room for `capacity` HTTP connections, in half of this process's descriptors.
    pub fn new(capacity: usize) -> Self {
        Self::within_descriptors(capacity, 50, IDLE)
    }

    /// The same in nine tenths of them.
    pub fn in_most_descriptors(capacity: usize) -> Self {
        Self::within_descriptors(capacity, 90, IDLE)
    }

    /// The same in a twentieth of them, which is left beside either.
    pub fn in_few_descriptors(capacity: usize) -> Self {
        Self::within_descriptors(capacity, 5, IDLE)
    }

    /// Room in which a connection that has been quiet for `idle` gives way to any newcomer.
    pub fn idle_after(capacity: usize, idle: Duration) -> Self {
        Self::within_descriptors(capacity, 100, idle)
    }

    /// Room for requests, which take no descriptors of their own and are never idle. One address may have all that no other wants.
    pub fn for_requests(capacity: usize) -> Self {
        Self(Table { share: capacity, ..Table::new(capacity, Duration::MAX) }.into())
    }

    /// Room for handshakes. A begun one is lost only once it has stalled, or to a network that has far fewer. If a small lead were
    /// enough, nearly every newcomer of an even crowd would throw one out, and few would finish.
    pub(crate) fn for_handshakes(wanted: usize) -> Self {
        let gives_way = |more, fewer| more > 2 * fewer + CHANCE_LEAD;
        Self(Table { gives_way, ..Table::within_descriptors(wanted, 12, IDLE) }.into())
    }

    /// [`Self::idle_after`], but in so many `percent` of this process's descriptors. Clients must never take them all, or a node
    /// could neither open a file nor reach its peers again, just when an outage has brought a crowd.
    pub(crate) fn within_descriptors(wanted: usize, percent: u64, idle: Duration) -> Self {
        Self(Table::within_descriptors(wanted, percent, idle).into())
    }

    /// How many connections fit, and how many of those may come from one remote address.
    pub fn room(&self) -> (usize, usize) {
        (self.0.capacity, self.0.share.min(self.0.capacity))
    }

    /// Does a request's `work` in a place of its own, unless there is none, or it must give way to another meanwhile.
    pub async fn within<T>(&self, address: IpAddr, work: impl Future<Output = T>) -> Option<T> {
        let place = self.take(address)?;
        place.holder.evicted.run_until_cancelled(work).await
    }

    /// A place for a connection from `address`, unless nobody has to give way to it.
    pub fn take(&self, address: IpAddr) -> Option<Slot> {
        self.take_up_to(if source(address).is_loopback() { self.0.capacity } else { self.0.share }, address)
    }

    /// The same for the operator's own proxy, which stands for many clients, and so may have more than one address's share.
    pub fn take_for_proxy(&self, address: IpAddr) -> Option<Slot> {
        self.take_up_to(self.0.capacity, address)
    }

    fn take_up_to(&self, share: usize, address: IpAddr) -> Option<Slot> {
        let (table, address) = (&self.0, source(address));
        let mut taken = table.taken.lock();
        let own = Prefix::of(address, ADDRESS);
        if taken.count(own) >= share {
            table.evict_after(&mut taken, own, table.idle, IDLE_IF_MUTE)?;
        } else if taken.count(EVERYONE) >= table.capacity {
            table.make_room(&mut taken, address)?;
        }
        let holder = Arc::new(Holder {
            used_at: table.now().into(),
            uses: 0.into(),
            is_mute: false.into(),
            evicted: CancellationToken::new(),
        });
        let number = taken.newest;
        taken.change(address, |slots| slots.insert(number, holder.clone()));
        Some(Slot { address, number, holder, table: table.clone() })
    }
}

impl Table {
    fn new(capacity: usize, idle: Duration) -> Self {
        let (share, gives_way) = (capacity.div_ceil(4), |more, fewer| more > fewer + 1);
        Self { capacity, share, idle, gives_way, opened: Instant::now(), taken: Mutex::default() }
    }

    fn within_descriptors(wanted: usize, percent: u64, idle: Duration) -> Self {
        let part = descriptors(percent);
        if part < wanted {
            tracing::info!(wanted, allowed = part, "the limit on open files allows fewer connections");
        }
        Self { capacity: wanted.min(part), ..Self::new(wanted, idle) }
    }

    fn now(&self) -> u64 {
        self.opened.elapsed().as_micros() as u64
    }

    /// Frees an idle slot, or else one of a network that has more than that of `address`.
    fn make_room(&self, taken: &mut Taken, address: IpAddr) -> Option<()> {
        let (fullest, richer) = (taken.fullest_in(EVERYONE)?, taken.richer_than(address, self.gives_way));
        if self.idle == Duration::MAX {
            // None is ever idle, and a search of thousands for each refused request would be dear.
            return self.evict(taken, richer?, Duration::ZERO);
        }
        let others = ADDRESSES_SEARCHED.min(taken.turns.len() - 1);
        self.evict(taken, fullest, self.idle)
            .or_else(|| {
                (0..others).find_map(|_| self.evict(taken, *taken.turns.first_key_value()?.1, self.idle))
            })
            .or_else(|| self.evict(taken, richer?, Duration::ZERO))
    }

    /// Takes an address's quietest slot from its holder, if it has been `quiet` for so long.
    fn evict(&self, taken: &mut Taken, address: Prefix, quiet: Duration) -> Option<()> {
        self.evict_after(taken, address, quiet, quiet)
    }

    /// The same, with another time for a slot that is `mute`.
    fn evict_after(&self, taken: &mut Taken, address: Prefix, quiet: Duration, mute: Duration) -> Option<()> {
        let now = self.now();
        let left_and_used_at = |holder: &Holder| {
            let used_at = if holder.uses.load(Relaxed) > 0 { u64::MAX } else { holder.used_at.load(Relaxed) };
            let allowed = if holder.is_mute.load(Relaxed) { mute } else { quiet };
            (allowed.saturating_sub(Duration::from_micros(now.saturating_sub(used_at))), used_at)
        };
        let evicted = taken.change(address.first, |slots| {
            let ((left, _), number) =
                slots.iter().map(|(&number, it)| (left_and_used_at(it), number)).min()?;
            if left.is_zero() { slots.remove(&number) } else { None }
        });
        evicted.map(|holder| holder.evicted.cancel())
    }
}

impl Prefix {
    fn of(address: IpAddr, level: usize) -> Self {
        let Some(index) = level.checked_sub(1) else { return EVERYONE };
        let first = match address {
            IpAddr::V4(it) => Ipv4Addr::from_bits(it.to_bits() & u32::MAX << (32 - IPV4_BITS[index])).into(),
            IpAddr::V6(it) => {
                Ipv6Addr::from_bits(it.to_bits() & u128::MAX << (128 - IPV6_BITS[index])).into()
            }
        };
        Self { level, first }
    }
}

impl Taken {
    fn count(&self, prefix: Prefix) -> usize {
        self.prefixes.get(&prefix).map_or(0, |held| held.count)
    }

    /// The address that is reached by going into the fullest part at each level.
    fn fullest_in(&self, prefix: Prefix) -> Option<Prefix> {
        (prefix.level..ADDRESS).try_fold(prefix, |wider, _| Some(self.prefixes.get(&wider)?.parts.last()?.2))
    }

    /// Who must give way to `address`: the widest network beside one of its own that has enough slots more.
    fn richer_than(&self, address: IpAddr, gives_way: fn(usize, usize) -> bool) -> Option<Prefix> {
        (0..ADDRESS).find_map(|level| {
            let &(count, _, rival) = self.prefixes.get(&Prefix::of(address, level))?.parts.last()?;
            self.fullest_in(rival).filter(|_| gives_way(count, self.count(Prefix::of(address, level + 1))))
        })
    }

    /// Changes an address's slots, and puts it and its networks behind all that have as many. So one busy connection cannot
    /// shield the idle.
    fn change<T>(&mut self, address: IpAddr, change: impl FnOnce(&mut BTreeMap<u64, Arc<Holder>>) -> T) -> T {
        self.newest += 1;
        let own = Prefix::of(address, ADDRESS);
        let held = self.prefixes.entry(own).or_default();
        let (before, outcome, after) = (held.count, change(&mut held.slots), held.slots.len());
        self.turns.remove(&held.turn);
        if after > 0 {
            self.turns.insert(self.newest, own);
        }
        let (mut old_part, mut new_part) = (None, None);
        for prefix in (0..=ADDRESS).rev().map(|level| Prefix::of(address, level)) {
            let mut held = self.prefixes.remove(&prefix).unwrap_or_default();
            if let Some(part) = old_part.replace((held.count, Reverse(held.turn), prefix)) {
                held.parts.remove(&part);
            }
            held.parts.extend(new_part.take());
            (held.count, held.turn) = (held.count + after - before, self.newest);
            if held.count > 0 {
                new_part = Some((held.count, Reverse(held.turn), prefix));
                self.prefixes.insert(prefix, held);
            }
        }
        outcome
    }
}

impl Evictor {
    pub(crate) fn is_held(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub(crate) fn evict(&self) {
        self.0.upgrade().inspect(|holder| holder.evicted.cancel());
    }
}

impl Slot {
    pub(crate) fn evictor(&self) -> Evictor {
        Evictor(Arc::downgrade(&self.holder))
    }

    /// Notes whether the caller has yet to send its hello. No work is lost with such a slot, so it soon gives way within its address.
    pub(crate) fn set_mute(&self, is_mute: bool) {
        self.holder.is_mute.store(is_mute, Relaxed);
    }

    /// Notes that the connection is in use.
    pub fn touch(&self) {
        self.holder.used_at.store(self.table.now(), Relaxed);
    }

    /// Notes that the client is waiting for the server, so that silence is no sign of idleness.
    pub fn in_use(self: &Arc<Self>) -> InUse {
        self.holder.uses.fetch_add(1, Relaxed);
        InUse(self.clone())
    }

    /// Waits until the slot has been given to another.
    pub fn lost(&self) -> impl Future<Output = ()> + use<> {
        self.holder.evicted.clone().cancelled_owned()
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.touch();
        self.0.holder.uses.fetch_sub(1, Relaxed);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.taken.lock().change(self.address, |slots| slots.remove(&self.number));
    }
}

#[cfg(test)]
mod requests {
    use super::*;

    #[test]
    fn a_mute_call_gives_way_to_its_neighbour_and_a_begun_handshake_does_not() {
        let (address, second) = (IpAddr::from([10, 9, 0, 1]), Duration::from_secs(1));
        let slots = Slots(Table { opened: Instant::now() - second, ..Table::new(8, 3600 * second) }.into());
        let held = [(); 2].map(|()| slots.take(address).unwrap());
        held.iter().for_each(|it| it.holder.used_at.store(0, Relaxed));
        assert!(slots.take(address).is_none());
        held[1].set_mute(true);
        assert!(slots.take(address).is_some());
        assert_eq!(held.each_ref().map(|it| it.holder.evicted.is_cancelled()), [false, true]);
    }

    #[test]
    fn an_even_crowd_throws_out_no_begun_handshake_but_a_crowd_of_one_network_gives_way() {
        let evicted = |held: &[Slot]| held.iter().filter(|it| it.holder.evicted.is_cancelled()).count();
        let slots = Slots(
            Table {
                capacity: 100,
                idle: Duration::MAX,
                ..Arc::into_inner(Slots::for_handshakes(100).0).unwrap()
            }
            .into(),
        );
        let caller = |number: u32| IpAddr::from(((number * 7919 % 2039) << 16 | 10 << 28).to_be_bytes());
        let crowd = Vec::from_iter((0..1000).filter_map(|number| slots.take(caller(number))));
        assert_eq!((crowd.len(), evicted(&crowd)), (100, 0));
        drop(crowd);
        let flood = Vec::from_iter((0..100).filter_map(|host| slots.take([192, 0, 2, host].into())));
        assert!(slots.take(caller(0)).is_some() && evicted(&flood) == 1);
    }

    #[test]
    fn a_proxy_may_have_every_place_and_another_address_a_quarter() {
        let (slots, address) = (Slots::idle_after(8, Duration::MAX), IpAddr::from([192, 0, 2, 1]));
        assert_eq!(Vec::from_iter((0..9).filter_map(|_| slots.take(address))).len(), 2);
        assert_eq!(Vec::from_iter((0..9).filter_map(|_| slots.take_for_proxy(address))).len(), 8);
    }

    #[test]
    fn an_address_that_holds_every_place_for_requests_gives_way_only_to_another() {
        let (slots, crowd) = (Slots::for_requests(8), IpAddr::from([192, 0, 2, 1]));
        let held = Vec::from_iter((0..8).map(|_| slots.take(crowd).unwrap()));
        assert!(slots.take(crowd).is_none());
        let other = slots.take(IpAddr::from([192, 0, 2, 2])).unwrap();
        assert!(slots.take(crowd).is_none() && !other.holder.evicted.is_cancelled());
        assert_eq!(held.iter().filter(|it| it.holder.evicted.is_cancelled()).count(), 1);
    }
}
