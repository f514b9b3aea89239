//! Searches for rivals that are too long for the writer's thread.
//!
//! They run on a thread that gives way to all others, and accounts take turns. So a payer with very many payments in
//! dispute delays only the verdicts on its own. What is found stays true, since no vote is ever taken back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::Mutex;
use tallyline_protocol::PaymentId;

use crate::address::{Address, Location};
use crate::error::Result;
use crate::query::QueryContext;
use crate::store::Store;

/// For each account. A payment that finds no room asks again when it is next reviewed.
const MAX_WAITING: usize = 1 << 16;

/// The rivals that a long search found for payments of one bundle.
pub(crate) struct Found {
    pub bundle: Address,
    /// By position.
    pub rivals: BTreeMap<usize, Vec<PaymentId>>,
}

impl Found {
    /// For some `copies` in one bundle. It takes as long as it must, so it is not for the writer's thread.
    pub fn search(store: &Store, copies: &[Location]) -> Result<Self> {
        let mut context = QueryContext::new(store);
        let search = |&copy: &Location| {
            let payment = context.payment(copy)?;
            let known = context.with_votes(payment)?;
            Ok((copy.index(), context.judge(&known)?.rival_ids()))
        };
        Ok(Self { bundle: copies[0].address(), rivals: copies.iter().map(search).collect::<Result<_>>()? })
    }
}

#[derive(Default)]
pub(crate) struct Searches(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// By account tag.
    waiting: BTreeMap<u64, VecDeque<Location>>,
    turns: VecDeque<u64>,
    all: BTreeSet<Location>,
}

impl Searches {
    pub fn push(&self, account: u64, copy: Location) {
        let Queue { waiting, turns, all } = &mut *self.0.lock();
        if waiting.get(&account).is_none_or(|own| own.len() < MAX_WAITING) && all.insert(copy) {
            let own = waiting.entry(account).or_default();
            turns.extend(own.is_empty().then_some(account));
            own.push_back(copy);
        }
    }

    /// Makes the next search, if any is waiting.
    pub fn run_next(&self, store: &Store) -> Result<Option<Found>> {
        self.pop().map(|copies| Found::search(store, &copies)).transpose()
    }

    /// Drops those that wait. Each is asked for again if a review still needs it.
    pub fn clear(&self) {
        *self.0.lock() = Queue::default();
    }

    pub fn len(&self) -> usize {
        self.0.lock().all.len()
    }

    /// The next account's first payments that are in one bundle.
    fn pop(&self) -> Option<Vec<Location>> {
        let Queue { waiting, turns, all } = &mut *self.0.lock();
        let account = turns.pop_front()?;
        let own = waiting.get_mut(&account)?;
        let bundle = own.front()?.address();
        let copies = std::iter::from_fn(|| own.pop_front_if(|copy| copy.address() == bundle));
        let copies = copies.inspect(|copy| _ = all.remove(copy)).collect();
        if own.is_empty() {
            waiting.remove(&account);
        } else {
            turns.push_back(account);
        }
        Some(copies)
    }
}
