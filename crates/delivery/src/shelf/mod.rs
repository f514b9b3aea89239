//! The receipts that a node holds, numbered in the order that it heard them. Nothing here does I/O or reads a clock.
//!
//! A stream has no queue of its own. It is a position in its audience's list, and reads on when its client has room. So a
//! slow client costs no memory and holds up nobody. If the shelf has dropped what a stream had yet to read, the stream says so.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::{Mutex, MutexGuard};
use tallyline_api::delivery::{Audience, FULL_PAGE_BYTES, MAX_HANDED_IN, MAX_WANTED, Page};
use tallyline_protocol::{Parcel, PaymentId, VerifiedParcel};
use tokio::sync::Notify;

/// A stream with no cursor starts this far back. That covers a client's move from one node to another.
pub(crate) const RECENT: Duration = Duration::from_secs(5);
pub(crate) const MAX_AGE: Duration = Duration::from_secs(60);
/// What a payment takes in the tables below, besides its encoding.
const OVERHEAD_BYTES: usize = 330;
/// The tables are split into so many shards that none is large enough for its growth to stall a stream.
const SHARDS: usize = 256;
const NEAR_END: usize = 256;

pub(crate) struct Shelf {
    /// Tells this process's cursors from those of an earlier one.
    run: u64,
    max_bytes: usize,
    /// Locked before any table, and for the whole of an addition.
    order: Mutex<Order>,
    /// Held while dropped parcels are taken out of the tables, which must be in order. Nothing that adds or reads waits for that.
    sweeping: Mutex<()>,
    /// Every payment below this number is in the tables. Streams read no further, so they see a parcel whole or not at all.
    end: AtomicU64,
    /// The number after the last [gap](Self::leave_gap).
    gap_to: AtomicU64,
    by_id: Sharded<PaymentId, Item>,
    lists: Sharded<Audience, List>,
}

#[derive(Default)]
struct Order {
    parcels: VecDeque<Arc<Held>>,
    bytes: usize,
    /// When the newest parcel that has been dropped was heard.
    dropped: Option<Instant>,
    /// The parcels that have been dropped, and are still in the tables.
    unswept: Vec<Arc<Held>>,
}

/// The payments of a parcel that were new.
struct Held {
    /// The number of the first.
    first: u64,
    heard: Instant,
    parcel: Parcel,
    keys: Vec<(PaymentId, [Option<Audience>; 3])>,
    /// For each payment, the [`archive_bit`]s of the archives that have named it.
    named_by: Box<[AtomicU32]>,
}

/// One payment of a parcel.
#[derive(Clone)]
struct Item(Arc<Held>, usize);

/// One audience's payments, oldest first, and its open streams.
#[derive(Default)]
struct List {
    items: VecDeque<Item>,
    /// The number after the last item that was dropped.
    dropped_to: u64,
    streams: Vec<Listener>,
}

struct Listener {
    bells: Arc<Bells>,
    carries: Carries,
    /// A random number below 1. The stream is among any larger share of the streams.
    draw: f64,
    /// The numbers of the payments that are to be hedged. It may take in others between them.
    hedges: Range<u64>,
}

#[derive(Default)]
struct Bells {
    news: Notify,
    hedge: Notify,
}

/// What a stream carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Carries {
    Proofs,
    /// Also the proofs with which the node at this place of the network file is late.
    Ids {
        lead: Option<usize>,
    },
}

/// A share of the tills whose lead is the node at this place of the network file.
#[derive(Clone, Copy)]
pub(crate) struct Owed {
    pub lead: usize,
    pub share: f64,
}

/// A payment that a till has not had from its lead, and when this node heard of it.
pub(crate) struct Missed {
    pub lead: usize,
    pub heard: Instant,
}

struct Sharded<K, V>(RandomState, Vec<Mutex<HashMap<K, V>>>);

/// "Every payment below this number has been handled."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cursor {
    run: u64,
    next: u64,
}

pub(crate) struct Holdings {
    pub bytes: usize,
    /// Of the oldest receipt.
    pub age: Duration,
    /// All that was heard within this time is still held.
    pub reach: Duration,
}

/// One stream's place in its audience's list.
pub(crate) struct Reading {
    shelf: Arc<Shelf>,
    audience: Audience,
    next: u64,
    /// Payments below this number are only named.
    proofs_from: u64,
    has_gap: bool,
    /// When the first payment was heard that was too young for the last page.
    pub left_since: Option<Instant>,
    bells: Arc<Bells>,
}

impl Shelf {
    pub fn new(max_bytes: usize) -> Self {
        let (order, sweeping, end, gap_to) = Default::default();
        Self {
            run: tallyline_protocol::random::value(),
            max_bytes,
            order,
            sweeping,
            end,
            gap_to,
            by_id: Sharded::new(),
            lists: Sharded::new(),
        }
    }

    /// Adds the payments of `parcel` that are not held, wakes their streams, and returns how many there were.
    pub fn add(
        &self,
        Parcel { certificates, payments }: Parcel,
        verified: &VerifiedParcel,
        now: Instant,
    ) -> u64 {
        assert_eq!(payments.len(), verified.payments().len(), "it is this parcel that was verified");
        let (mut order, mut seen) = (self.order.lock(), foldhash::HashSet::default());
        let keys =
            verified.iter().map(|(confirmation, payment)| (confirmation.id(), Audience::of(&payment.terms)));
        let (keys, payments): (Vec<_>, _) =
            keys.zip(payments).filter(|((id, _), _)| !self.holds(id) && seen.insert(*id)).unzip();
        let (first, count) = (self.end.load(Ordering::Relaxed), keys.len() as u64);
        if count == 0 {
            return 0;
        }
        let heard = order.parcels.back().map_or(now, |last| last.heard.max(now));
        let (parcel, named_by) = (Parcel { certificates, payments }, keys.iter().map(|_| 0.into()).collect());
        let (held, mut woken) = (Arc::new(Held { first, heard, parcel, keys, named_by }), Vec::new());
        for (index, (id, _)) in held.keys.iter().enumerate() {
            self.by_id.lock(id).insert(*id, Item(held.clone(), index));
            for audience in held.audiences(index) {
                let mut lists = self.lists.lock(&audience);
                let list = lists.entry(audience).or_default();
                if list.items.back().is_none_or(|last| !Arc::ptr_eq(&last.0, &held)) {
                    woken.extend(list.streams.iter().map(|stream| stream.bells.clone()));
                }
                list.items.push_back(Item(held.clone(), index));
            }
        }
        order.bytes += held.bytes();
        order.parcels.push_back(held);
        self.end.store(first + count, Ordering::Release);
        self.drop_oldest(&mut order, now);
        drop(order);
        woken.iter().for_each(|bells| bells.news.notify_one());
        self.sweep();
        count
    }

    /// The node has passed over payments, and does not know whose. That takes a number, so each earlier cursor shows a gap.
    pub fn leave_gap(&self) {
        let _order = self.order.lock();
        let end = self.end.load(Ordering::Relaxed) + 1;
        self.gap_to.store(end, Ordering::Relaxed);
        self.end.store(end, Ordering::Release);
    }

    /// Has the parcel with this payment sent to these tills.
    pub fn hedge(&self, id: &PaymentId, owed: &[Owed]) {
        let Some(Item(held, _)) = self.by_id.lock(id).get(id).cloned() else {
            return;
        };
        let is_owed = |it: &Listener| {
            owed.iter().any(|owed| it.carries.lead() == Some(owed.lead) && it.draw < owed.share)
        };
        let end = held.end();
        for till in held.keys.iter().filter_map(|(_, [till, ..])| till.as_ref()) {
            let mut lists = self.lists.lock(till);
            let streams = lists.get_mut(till).into_iter().flat_map(|list| &mut list.streams);
            for Listener { bells, hedges, .. } in streams.filter(|it| is_owed(it) && it.hedges.end < end) {
                *hedges = if hedges.is_empty() { held.first..end } else { hedges.start..end };
                bells.hedge.notify_one();
            }
        }
    }

    pub fn forget_old(&self, now: Instant) {
        self.drop_oldest(&mut self.order.lock(), now);
        self.sweep();
    }

    pub fn holds(&self, id: &PaymentId) -> bool {
        self.by_id.lock(id).contains_key(id)
    }

    /// Notes that the archive of this rank has named these payments, and leaves in `ids` those that are not held.
    pub fn handle_named(&self, rank: u32, ids: &mut Vec<PaymentId>) {
        let note =
            |Item(held, index): &Item| held.named_by[*index].fetch_or(archive_bit(rank), Ordering::Relaxed);
        ids.retain(|id| self.by_id.lock(id).get(id).map(note).is_none());
    }

    /// Moves `next` on to the first payment that was heard by then and that this archive has not named. Returns a parcel of it and
    /// a few more of the kind, and the number after the last of them.
    pub fn unnamed(&self, rank: u32, next: &mut u64, heard_by: Instant) -> Option<(Parcel, u64)> {
        loop {
            let held = {
                let Order { parcels, .. } = &*self.order.lock();
                let held = parcels.get(parcels.partition_point(|held| held.end() <= *next));
                held.filter(|held| held.heard <= heard_by)?.clone()
            };
            let is_unnamed =
                |&index: &usize| held.named_by[index].load(Ordering::Relaxed) & archive_bit(rank) == 0;
            let rest = next.saturating_sub(held.first) as usize..held.keys.len();
            let unnamed = Vec::from_iter(rest.filter(is_unnamed).take(MAX_HANDED_IN));
            let Some(&last) = unnamed.last() else {
                *next = held.end();
                continue;
            };
            let Parcel { certificates, payments } = &held.parcel;
            let payments = unnamed.into_iter().map(|index| payments[index].clone()).collect();
            return Some((
                Parcel { certificates: certificates.clone(), payments },
                held.first + last as u64 + 1,
            ));
        }
    }

    pub fn holdings(&self, now: Instant) -> Holdings {
        let order = self.order.lock();
        Holdings {
            bytes: order.bytes,
            age: order.parcels.front().map_or(Duration::ZERO, |oldest| now - oldest.heard),
            reach: order.dropped.map_or(MAX_AGE, |dropped| MAX_AGE.min(now - dropped)),
        }
    }

    /// A page with the first few of these payments that are held, and that the audience gets.
    pub fn fetch(&self, audience: Audience, ids: &[PaymentId]) -> Page {
        let held = ids.iter().filter_map(|id| self.by_id.lock(id).get(id).cloned());
        let mut items =
            Vec::from_iter(held.filter(|Item(held, index)| held.keys[*index].1.contains(&Some(audience))));
        items.sort_by_key(Item::number);
        items.dedup_by_key(|item| item.number());
        fill(items.iter(), 0).0
    }

    /// What it means that this audience fetches this payment, if the payment is held and a stream of the audience names a lead.
    pub fn missed(&self, audience: Audience, id: &PaymentId) -> Option<Missed> {
        let heard = self.by_id.lock(id).get(id)?.0.heard;
        let lead =
            self.lists.lock(&audience).get(&audience)?.streams.iter().find_map(|it| it.carries.lead())?;
        Some(Missed { lead, heard })
    }

    /// Starts a stream. With no cursor it first names what is [`RECENT`].
    pub fn read(
        self: &Arc<Self>,
        audience: Audience,
        cursor: Option<Cursor>,
        carries: Carries,
        now: Instant,
    ) -> Reading {
        let (order, bells) = (self.order.lock(), Arc::<Bells>::default());
        let listener = Listener {
            bells: bells.clone(),
            carries,
            draw: tallyline_protocol::random::value(),
            hedges: 0..0,
        };
        self.lists.lock(&audience).entry(audience).or_default().streams.push(listener);
        let end = self.end.load(Ordering::Relaxed);
        let first_of = |position| order.parcels.get(position).map_or(end, |held: &Arc<Held>| held.first);
        let resumed = cursor.filter(|it| it.run == self.run && (first_of(0)..=end).contains(&it.next));
        let recent = first_of(order.parcels.partition_point(|held| held.heard + RECENT < now));
        let proofs_from = if carries == Carries::Proofs { resumed.map_or(end, |_| 0) } else { u64::MAX };
        let (next, has_gap) = (resumed.map_or(recent, |it| it.next), resumed != cursor);
        Reading { shelf: self.clone(), audience, next, proofs_from, has_gap, left_since: None, bells }
    }

    fn drop_oldest(&self, order: &mut Order, now: Instant) {
        let Order { parcels, bytes, dropped, unswept } = order;
        while let Some(held) =
            parcels.pop_front_if(|held| *bytes > self.max_bytes || held.heard + MAX_AGE < now)
        {
            (*bytes, *dropped) = (*bytes - held.bytes(), Some(held.heard));
            unswept.push(held);
        }
    }

    fn sweep(&self) {
        let Some(_turn) = self.sweeping.try_lock() else { return };
        let unswept = std::mem::take(&mut self.order.lock().unswept);
        for held in unswept {
            for (index, (id, _)) in held.keys.iter().enumerate() {
                let number = held.first + index as u64;
                self.by_id.lock(id).remove(id);
                for audience in held.audiences(index) {
                    self.change_list(audience, |list| {
                        assert_eq!(
                            list.items.pop_front().map(|item| item.number()),
                            Some(number),
                            "lists are in order"
                        );
                        list.dropped_to = number + 1;
                    });
                }
            }
        }
    }

    /// Changes a list that exists, and removes it if that leaves it unused.
    fn change_list(&self, audience: Audience, change: impl FnOnce(&mut List)) {
        let mut lists = self.lists.lock(&audience);
        let Entry::Occupied(mut list) = lists.entry(audience) else {
            panic!("a list stays while it is in use")
        };
        change(list.get_mut());
        if list.get().items.is_empty() && list.get().streams.is_empty() {
            list.remove();
        }
    }
}

/// Beyond 32 archives, some share a bit. One of those that lacks a receipt then copies it from the others.
fn archive_bit(rank: u32) -> u32 {
    1u32.rotate_left(rank)
}

/// Where the first item with this number or a higher one is.
fn position(items: &VecDeque<Item>, number: u64) -> usize {
    // A stream is usually near the end of its list, and each item that is looked at is a miss of the cache.
    let near_end = items.len().saturating_sub(NEAR_END);
    match items.range(near_end..).rposition(|item| item.number() < number) {
        Some(before) => near_end + before + 1,
        None => items.partition_point(|item| item.number() < number),
    }
}

/// Puts items on a page until it is full: as ids below the number `proofs_from`, and then with their votes. Also returns the number
/// of the first that was left over.
fn fill<'a>(items: impl Iterator<Item = &'a Item>, proofs_from: u64) -> (Page, Option<u64>) {
    let (mut page, mut bytes, mut last) = (Page::default(), 0, None);
    for item @ Item(held, index) in items {
        if bytes >= FULL_PAGE_BYTES || page.ids.len() == MAX_WANTED {
            return (page, Some(item.number()));
        }
        if item.number() < proofs_from {
            page.ids.push(held.keys[*index].0);
            continue;
        }
        let Parcel { certificates, payments } = &held.parcel;
        if last.replace(held.first) != Some(held.first) {
            bytes += certificates.len();
            page.parcels.push(Parcel { certificates: certificates.clone(), payments: Vec::new() });
        }
        bytes += payments[*index].len();
        page.parcels.last_mut().expect("it has just been added").payments.push(payments[*index].clone());
    }
    (page, None)
}

impl Reading {
    /// The next page, which may be empty. It leaves what was heard after `until` for a later one. Also returns when its first
    /// payment was heard.
    pub fn page(&mut self, until: Option<Instant>) -> (Page, Option<Instant>) {
        let mut end = self.shelf.end.load(Ordering::Acquire);
        let lists = self.shelf.lists.lock(&self.audience);
        let List { items, dropped_to, .. } = &lists[&self.audience];
        let first = position(items, self.next);
        let is_too_young = |item: &&Item| until.is_some_and(|until| item.0.heard > until);
        let young = items.range(first..).rev().take_while(is_too_young).last();
        self.left_since = young.map(|item| item.0.heard);
        if let Some(young) = young {
            end = end.min(young.number());
            self.bells.news.notify_one();
        }
        let (page, left_over) =
            fill(items.range(first..).take_while(|item| item.number() < end), self.proofs_from);
        let heard = items.get(first).map(|item| item.0.heard);
        let whole_from = self.shelf.gap_to.load(Ordering::Relaxed).max(*dropped_to);
        let gap = std::mem::take(&mut self.has_gap) || whole_from > self.next;
        self.next = left_over.unwrap_or(end).max(*dropped_to);
        drop(lists);
        (Page { cursor: self.cursor(), more: left_over.is_some(), gap, ..page }, heard)
    }

    /// A page of what is to be hedged. It leaves the cursor where it is, so those payments are still named in their turn.
    pub fn hedges(&self) -> Page {
        let mut lists = self.shelf.lists.lock(&self.audience);
        let List { items, streams, .. } =
            lists.get_mut(&self.audience).expect("a list stays while it is in use");
        let own = streams.iter_mut().find(|stream| Arc::ptr_eq(&stream.bells, &self.bells));
        let Range { start, end } = &mut own.expect("a stream is on its list").hedges;
        let (page, left_over) =
            fill(items.range(position(items, *start)..).take_while(|item| item.number() < *end), 0);
        *start = left_over.inspect(|_| self.bells.hedge.notify_one()).unwrap_or(*end);
        drop(lists);
        Page { cursor: self.cursor(), ..page }
    }

    /// Returns at once if the audience has been paid since the last call.
    pub async fn news(&self) {
        self.bells.news.notified().await;
    }

    /// Returns at once if something has become due for [`Self::hedges`] since the last call.
    pub async fn hedge_due(&self) {
        self.bells.hedge.notified().await;
    }

    fn cursor(&self) -> String {
        Cursor { run: self.shelf.run, next: self.next }.to_string()
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        let is_another = |stream: &Listener| !Arc::ptr_eq(&stream.bells, &self.bells);
        self.shelf.change_list(self.audience, |list| list.streams.retain(is_another));
    }
}

impl Carries {
    pub fn lead(self) -> Option<usize> {
        if let Self::Ids { lead } = self { lead } else { None }
    }
}

impl Held {
    fn audiences(&self, index: usize) -> impl Iterator<Item = Audience> {
        self.keys[index].1.into_iter().flatten().chain((index == 0).then_some(Audience::Nodes))
    }

    /// The number after its last payment.
    fn end(&self) -> u64 {
        self.first + self.keys.len() as u64
    }

    fn bytes(&self) -> usize {
        self.parcel.bytes() + OVERHEAD_BYTES * self.keys.len()
    }
}

impl Item {
    fn number(&self) -> u64 {
        self.0.first + self.1 as u64
    }
}

impl<K: Hash, V> Sharded<K, V> {
    fn new() -> Self {
        Self(RandomState::default(), std::iter::repeat_with(Mutex::default).take(SHARDS).collect())
    }

    /// The table that has this key.
    fn lock(&self, key: &K) -> MutexGuard<'_, HashMap<K, V>> {
        self.1[self.0.hash_one(key) as usize % SHARDS].lock()
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.run, self.next)
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let cursor = text
            .split_once('-')
            .and_then(|(run, next)| Some(Self { run: number(run)?, next: number(next)? }));
        cursor.ok_or("no delivery node gave it")
    }
}
