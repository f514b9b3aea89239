//! What each bank's customers have lately paid to other banks, as far as this validator's yeses of round 0 show it.
//!
//! An empty bucket is a reason to refuse, and never for a no, since it fills again and a no must last. Later rounds are not counted:
//! a payment with support must be able to end, and the yeses of that support were counted.
//!
//! A restart must find no bucket fuller than it was. So the entry of a yes also logs its bank's bucket, unless an earlier entry has
//! logged one that is no fuller. It logs the bucket a little emptier than it is, which makes that rare.

use foldhash::HashMap;
use tallyline_protocol::{Amount, BankIndex, Bucket, Timestamp};

/// A restart costs a bank at most its limit divided by this, which its bucket regains in 3.5 s.
const STEPS: u32 = 1024;

#[derive(Default)]
pub(super) struct Outflows {
    banks: HashMap<BankIndex, Kept>,
    /// The banks whose `logged` has changed since the last entry.
    unlogged: Vec<BankIndex>,
}

#[derive(Default)]
struct Kept {
    bucket: Bucket,
    logged: Bucket,
}

impl Outflows {
    /// Takes a payment from its bank's bucket, unless that has too little. Says whether it did.
    #[inline]
    pub fn take(&mut self, bank: BankIndex, amount: Amount, limit: Amount, now: Timestamp) -> bool {
        let Kept { bucket, logged } = self.banks.entry(bank).or_default();
        let is_taken = bucket.take(amount, limit, now);
        if is_taken && !logged.is_no_fuller_than(bucket, now) {
            *logged = bucket.less_a_part(STEPS);
            self.unlogged.push(bank);
        }
        is_taken
    }

    /// The buckets that the next entry logs. An entry that begins a checkpoint's cycle has them all, since every replay reads such an entry.
    pub fn poll_logged(&mut self, begins_cycle: bool, now: Timestamp) -> Vec<(BankIndex, Bucket)> {
        let mut banks = std::mem::take(&mut self.unlogged);
        if begins_cycle {
            self.banks.retain(|_, it| !it.logged.is_full(now));
            banks = self.banks.keys().copied().collect();
        }
        banks.sort_unstable();
        banks.dedup();
        banks.into_iter().map(|bank| (bank, self.banks[&bank].logged)).collect()
    }

    /// Replays what an entry has logged.
    pub fn handle_logged(&mut self, buckets: Vec<(BankIndex, Bucket)>) {
        self.banks.extend(buckets.into_iter().map(|(bank, bucket)| (bank, Kept { bucket, logged: bucket })));
    }

    pub fn bucket(&self, bank: BankIndex) -> Bucket {
        self.banks.get(&bank).map(|it| it.bucket).unwrap_or_default()
    }
}
