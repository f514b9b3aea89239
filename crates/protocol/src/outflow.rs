//! The limit on what one bank's customers pay to other banks in an hour, and the bucket by which it is kept.

use serde::{Deserialize, Serialize};

use crate::network::Network;
use crate::topic::Topic;
use crate::units::{Amount, BankIndex, Timestamp};
use crate::{NetworkFile, Subject};

const HOUR_MICROS: u128 = 3_600_000_000;

/// The limits with which a network is founded. They are part of its id, so only an amendment changes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outflow {
    /// That of every bank which is not named below, and so of each that joins later.
    pub an_hour: Amount,
    /// The founders that have another, in ascending order.
    #[serde(default)]
    pub banks: Vec<BankOutflow>,
}

/// One founder's own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the type says it")]
pub struct BankOutflow {
    pub bank: BankIndex,
    pub an_hour: Amount,
}

impl Outflow {
    /// The highest limit. Every client can hold it in JSON and in TOML.
    pub const MOST: Amount = Amount((1 << 53) - 1);

    /// The same limit for every bank.
    pub fn of_each(an_hour: Amount) -> Self {
        Self { an_hour, banks: Vec::new() }
    }

    pub(crate) fn is_a_limit(an_hour: Amount) -> bool {
        (1..=Self::MOST.0).contains(&an_hour.0)
    }

    pub(crate) fn fits(&self, file: &NetworkFile) -> bool {
        Self::is_a_limit(self.an_hour)
            && self
                .banks
                .iter()
                .all(|it| it.bank.as_usize() < file.banks.len() && Self::is_a_limit(it.an_hour))
            && self.banks.is_sorted_by(|a, b| a.bank < b.bank)
    }
}

impl Network {
    /// What a bank's customers may pay to other banks in an hour, if that has a limit.
    pub fn outflow_limit(&self, bank: BankIndex) -> Option<Amount> {
        if let Some(Subject::Outflow { an_hour, .. }) =
            self.amendment(Topic::Outflow(bank)).map(|it| &it.amendment.subject)
        {
            return *an_hour;
        }
        let Outflow { an_hour, banks } = self.file().outflow.as_ref()?;
        Some(banks.binary_search_by_key(&bank, |it| it.bank).map_or(*an_hour, |at| banks[at].an_hour))
    }
}

/// A token bucket that holds one limit, starts full, and fills again in an hour. So in any t hours it gives at most 1 + t limits.
///
/// It counts what is missing. A higher limit therefore gives its extra room at once, and no change of limit forgets what was taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    /// What was missing at the time `at`, times the microseconds of an hour, so that nothing is rounded.
    missing: u128,
    at: Timestamp,
    /// The limit under which it was last taken from. It fills at that rate.
    limit: Amount,
}

impl Bucket {
    /// How much may be taken.
    pub fn room(&self, limit: Amount, now: Timestamp) -> Amount {
        Amount((scaled(limit).saturating_sub(self.missing_at(now)) / HOUR_MICROS) as u64)
    }

    /// Takes all of `amount`, or else nothing. Says which.
    #[inline]
    pub fn take(&mut self, amount: Amount, limit: Amount, now: Timestamp) -> bool {
        let missing = self.missing_at(now) + scaled(amount);
        let has_room = missing <= scaled(limit);
        if has_room {
            *self = Self { missing, at: now.max(self.at), limit };
        }
        has_room
    }

    /// Whether it is as good as new.
    pub fn is_full(&self, now: Timestamp) -> bool {
        self.missing_at(now) == 0
    }

    /// How much is missing, in hundredths of `limit`.
    pub fn used_percent(&self, limit: Amount, now: Timestamp) -> u64 {
        (100 * self.missing_at(now)).checked_div(scaled(limit)).map_or(0, |it| it.min(100) as u64)
    }

    /// This bucket, less one of `parts` equal parts of its limit.
    #[must_use]
    pub fn less_a_part(self, parts: u32) -> Self {
        Self { missing: self.missing + scaled(self.limit) / u128::from(parts), ..self }
    }

    /// Whether it has no more room than `other`, from `now` on.
    pub fn is_no_fuller_than(&self, other: &Self, now: Timestamp) -> bool {
        self.limit == other.limit && self.missing_at(now) >= other.missing_at(now)
    }

    #[inline]
    fn missing_at(&self, now: Timestamp) -> u128 {
        self.missing.saturating_sub(u128::from(self.limit.0) * u128::from(now.0.saturating_sub(self.at.0)))
    }
}

#[inline]
fn scaled(amount: Amount) -> u128 {
    u128::from(amount.0) * HOUR_MICROS
}
