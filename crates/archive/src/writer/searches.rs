//! Searches for rivals that are too long for the writer's thread.
//!
//! They run on a thread that gives way to all others, and accounts take turns. So a payer with very many payments in
//! dispute delays only the verdicts on its own. What is found stays true, since no vote is ever taken back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::Mutex;
use tallyline_protocol::{PaymentId, ValidatorSet};

use crate::address::Location;
use crate::error::Result;
use crate::query::QueryContext;
use crate::store::Store;

/// For each account. A payment that finds no room asks again when it is next reviewed.
const MAX_WAITING: usize = 1 << 16;

/// A payment, and rivals of it that a long search found.
pub(crate) struct Found {
    pub copy: Location,
    pub rivals: Vec<PaymentId>,
    /// The validators that have stamped a floor above it.
    pub floors: ValidatorSet,
}

impl Found {
    /// It takes as long as it must, so it is not for the writer's thread.
    pub fn search(store: &Store, copy: Location) -> Result<Self> {
        let mut context = QueryContext::new(store);
        let payment = context.payment(copy)?;
        let known = context.with_votes(payment)?;
        let judged = context.judge(&known)?;
        Ok(Self { copy, rivals: judged.rival_ids(), floors: judged.opposition.floors })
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
        self.pop().map(|copy| Found::search(store, copy)).transpose()
    }

    pub fn len(&self) -> usize {
        self.0.lock().all.len()
    }

    fn pop(&self) -> Option<Location> {
        let Queue { waiting, turns, all } = &mut *self.0.lock();
        let account = turns.pop_front()?;
        let own = waiting.get_mut(&account)?;
        let copy = own.pop_front().inspect(|copy| _ = all.remove(copy));
        if own.is_empty() {
            waiting.remove(&account);
        } else {
            turns.push_back(account);
        }
        copy
    }
}
