//! The allowances that this validator has checked, for the trial in [`tallyline_protocol::brief`].
//!
//! A bank's signature is skipped only if the very same account, limit and signature have held before. The table
//! is lost at a restart, and then fills again from the bundles that are sent whole.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::{Account, Allowance, Bundle, BundleError, Network, Terms, ValidBundle};

use super::Submission;

const SHARDS: usize = 4096;
const SHARD_ACCOUNTS: usize = 3584;

/// Each account's newest allowance.
pub struct Allowances {
    shards: Vec<Mutex<HashMap<Account, Allowance>>>,
    spread: foldhash::quality::RandomState,
    /// How many banks' signatures were skipped.
    pub recalled: AtomicUsize,
    /// How many bundles had to be asked for whole.
    pub missed: AtomicUsize,
}

impl Default for Allowances {
    fn default() -> Self {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        Self { shards, spread: Default::default(), recalled: 0.into(), missed: 0.into() }
    }
}

impl Allowances {
    /// [`super::check_batch`] for bundles that may be brief.
    pub fn check_batch(
        &self,
        network: &Network,
        batch: &[Submission],
    ) -> Vec<Result<ValidBundle, BundleError>> {
        let expand = |sent: &Submission| {
            let bundle = Bundle::expand(network, &sent.body, |account| self.recall(account))?;
            // The table may hold another allowance than the one that was left out.
            (bundle.root() == sent.root).then(|| Arc::new(bundle)).ok_or(BundleError::UnknownAllowance)
        };
        let expanded: Vec<_> = batch.iter().map(expand).collect();
        self.missed.fetch_add(expanded.iter().filter(|bundle| bundle.is_err()).count(), Relaxed);
        let mut recalled = 0;
        let has_held = |terms: &Terms| {
            let known = self.recall(&terms.payer) == Some(terms.allowance);
            recalled += usize::from(known);
            known
        };
        let verdicts =
            Bundle::verify_each_knowing(network, expanded.iter().flatten().cloned().collect(), has_held);
        self.recalled.fetch_add(recalled, Relaxed);
        verdicts
            .iter()
            .flatten()
            .flat_map(|bundle| bundle.payments())
            .for_each(|paid| self.keep(&paid.terms));
        let mut verdicts = verdicts.into_iter();
        expanded
            .into_iter()
            .map(|bundle| bundle.and_then(|_| verdicts.next().expect("one for each")))
            .collect()
    }

    fn recall(&self, account: &Account) -> Option<Allowance> {
        self.shard(account).lock().get(account).copied()
    }

    fn keep(&self, terms: &Terms) {
        let mut shard = self.shard(&terms.payer).lock();
        if shard.len() == SHARD_ACCOUNTS {
            shard.clear();
        }
        shard.insert(terms.payer, terms.allowance);
    }

    fn shard(&self, account: &Account) -> &Mutex<HashMap<Account, Allowance>> {
        &self.shards[self.spread.hash_one(account) as usize % SHARDS]
    }
}
