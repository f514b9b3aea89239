//! Searches for rivals that are too long for the writer's thread.
//!
//! They run on one thread of their own, and accounts take turns, both there and with the results. So a payer with very
//! many payments in dispute delays only the verdicts on its own. A turn reads the account's rows once for all its payments that
//! wait, so the further it is behind, the less each costs. What is found stays true, since no vote is ever taken back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::Mutex;
use tallyline_protocol::PaymentId;

use crate::address::{Address, Location};
use crate::error::{Error, Result};
use crate::query::QueryContext;
use crate::store::Store;

/// For each account. A payment that finds no room asks again when it is next reviewed.
const MAX_WAITING: usize = 1 << 16;
/// The most payments of one turn, which then takes some tenths of a second.
const TURN_PAYMENTS: usize = 1 << 13;
/// No search is made while so many accounts' results wait for the writer.
const MAX_UNCLAIMED: usize = 256;

/// The rivals that a long search found for payments of one bundle.
pub(crate) struct Found {
    pub bundle: Address,
    /// By position.
    pub rivals: BTreeMap<usize, Vec<PaymentId>>,
}

impl Found {
    /// One for each stretch of `copies` in one bundle. It takes as long as it must, so it is not for the writer's thread.
    pub fn search(store: &Store, copies: &[Location]) -> Result<Vec<Self>> {
        let mut context = QueryContext::new(store);
        let known = |&copy: &Location| context.payment(copy).and_then(|payment| context.with_votes(payment));
        let payments = copies.iter().map(known).collect::<Result<Vec<_>>>()?;
        let mut rivals = context.rivals_of_each(&payments)?.into_iter();
        let found = |copies: &[Location]| Self {
            bundle: copies[0].address(),
            rivals: copies.iter().map(|copy| copy.index()).zip(&mut rivals).collect(),
        };
        Ok(copies.chunk_by(|one, other| one.address() == other.address()).map(found).collect())
    }
}

#[derive(Default)]
pub(crate) struct Searches(Mutex<Queue>);

/// Accounts are named by their tags.
#[derive(Default)]
struct Queue {
    waiting: BTreeMap<u64, VecDeque<Location>>,
    turns: VecDeque<u64>,
    /// The payments that wait, are being searched for, or have a result.
    all: BTreeSet<Location>,
    /// Each account's results, in the order of their turns.
    found: VecDeque<(u64, VecDeque<Found>)>,
    failure: Option<Error>,
}

impl Searches {
    pub fn push(&self, account: u64, copy: Location) {
        let Queue { waiting, turns, all, .. } = &mut *self.0.lock();
        if waiting.get(&account).is_none_or(|own| own.len() < MAX_WAITING) && all.insert(copy) {
            let own = waiting.entry(account).or_default();
            turns.extend(own.is_empty().then_some(account));
            own.push_back(copy);
        }
    }

    /// Makes the next account's searches. Says whether any were waiting.
    pub fn take_turn(&self, store: &Store) -> bool {
        let Some((account, copies)) = self.pop() else { return false };
        match Found::search(store, &copies) {
            Ok(found) => self.0.lock().found.push_back((account, found.into())),
            Err(error) => self.0.lock().failure = Some(error),
        }
        true
    }

    /// The next account's first result.
    pub fn poll_found(&self) -> Result<Option<Found>> {
        let Queue { all, found, failure, .. } = &mut *self.0.lock();
        failure.take().map_or(Ok(()), Err)?;
        let Some((account, mut own)) = found.pop_front() else { return Ok(None) };
        let first = own.pop_front();
        if let Some(Found { bundle, rivals }) = &first {
            rivals.keys().for_each(|&index| _ = all.remove(&bundle.location(index)));
        }
        found.extend((!own.is_empty()).then_some((account, own)));
        Ok(first)
    }

    /// Both, for a caller with no other thread.
    #[cfg(any(test, feature = "fuzzing"))]
    pub fn run_next(&self, store: &Store) -> Result<Option<Found>> {
        self.take_turn(store);
        self.poll_found()
    }

    /// Drops those that wait. Each is asked for again if a review still needs it.
    pub fn clear(&self) {
        let Queue { waiting, turns, all, .. } = &mut *self.0.lock();
        (*waiting, *turns, *all) = Default::default();
    }

    /// Whether a result is to come, with which the payment will be reviewed.
    pub fn has(&self, copy: Location) -> bool {
        self.0.lock().all.contains(&copy)
    }

    pub fn len(&self) -> usize {
        self.0.lock().all.len()
    }

    /// The next account whose results have all been taken, and its first payments.
    fn pop(&self) -> Option<(u64, Vec<Location>)> {
        let Queue { waiting, turns, found, .. } = &mut *self.0.lock();
        let next = turns.iter().position(|account| found.iter().all(|(other, _)| other != account));
        let account = turns.remove(next.filter(|_| found.len() < MAX_UNCLAIMED)?)?;
        let own = waiting.get_mut(&account)?;
        let mut copies = Vec::from_iter(own.drain(..own.len().min(TURN_PAYMENTS)));
        copies.sort_unstable();
        if own.is_empty() {
            waiting.remove(&account);
        } else {
            turns.push_back(account);
        }
        Some((account, copies))
    }
}
