//! What part of history an answer speaks for, and what part a question is about.

use tallyline_protocol::Timestamp;

/// The part of history in which an archive says that its answer leaves nothing out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// The archive has lost nothing that was issued at this time or later.
    pub whole_since: Timestamp,
    /// The answer has everything from before this time.
    pub complete_until: Timestamp,
    /// Whether the validators showed the archive, after the question came, that it lacks nothing that was final by then. This
    /// rests on no clock.
    pub is_fresh: bool,
}

impl Coverage {
    /// All of history. It changes nothing in [`Self::and`], so a fold over pages starts from it.
    pub const ALL: Self =
        Self { whole_since: Timestamp::ZERO, complete_until: Timestamp(u64::MAX), is_fresh: true };

    /// From the fields of an archive's answer. A `horizon` is the last time of which the archive may have lost something.
    pub fn new(horizon: Option<Timestamp>, caught_up_to: Timestamp, is_fresh: bool) -> Self {
        let whole_since = horizon.map_or(Timestamp::ZERO, |it| Timestamp(it.0.saturating_add(1)));
        Self { whole_since, complete_until: caught_up_to, is_fresh }
    }

    /// The last time of which something may be lost, if any.
    pub fn horizon(self) -> Option<Timestamp> {
        self.whole_since.0.checked_sub(1).map(Timestamp)
    }

    /// What both cover, for an answer that is made of several pages or searches.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            whole_since: self.whole_since.max(other.whole_since),
            complete_until: self.complete_until.min(other.complete_until),
            is_fresh: self.is_fresh && other.is_fresh,
        }
    }

    /// Whether the archive has lost nothing that the question is about. If it has, asking it again does not help.
    pub fn is_whole_for(self, need: Need) -> bool {
        self.whole_since <= need.since
    }

    /// Whether the answer speaks for all that the question is about.
    pub fn meets(self, need: Need) -> bool {
        let is_fresh_enough = self.is_fresh || need.freshness != Freshness::Required;
        self.is_whole_for(need) && self.complete_until >= need.until && is_fresh_enough
    }

    /// Whether it meets the need, and is also as fresh as the caller prefers.
    pub(crate) fn suits(self, need: Need) -> bool {
        self.meets(need) && (self.is_fresh || need.freshness == Freshness::Ignored)
    }
}

/// The coverage without which an archive's "nothing" does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    since: Timestamp,
    until: Timestamp,
    freshness: Freshness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Freshness {
    Ignored,
    Preferred,
    Required,
}

impl Need {
    /// Any answer counts. This is for a question that is not about a part of history, such as whether a receipt was saved.
    pub const ANY: Self = Self::since(Timestamp(u64::MAX));

    /// The question is about what was issued at `time` or later.
    pub const fn since(time: Timestamp) -> Self {
        Self { since: time, until: Timestamp::ZERO, freshness: Freshness::Ignored }
    }

    /// The archive must also have caught up to `time`.
    #[must_use]
    pub const fn until(self, time: Timestamp) -> Self {
        Self { until: time, ..self }
    }

    /// The answer must also be [fresh](Coverage::is_fresh).
    #[must_use]
    pub const fn fresh(self) -> Self {
        Self { freshness: Freshness::Required, ..self }
    }

    /// A fresh majority is waited for while it is within reach, and then one that is not fresh will do. This is for a caller
    /// that draws several conclusions from one poll, only some of which need freshness.
    #[must_use]
    pub const fn preferably_fresh(self) -> Self {
        Self { freshness: Freshness::Preferred, ..self }
    }
}
