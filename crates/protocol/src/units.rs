//! Numbers that must not be mistaken for one another.

use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! unit {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

unit! {
    /// Microseconds since the Unix epoch. Arithmetic saturates, because peers may send any value.
    Timestamp(u64)
}
unit! {
    /// Money, in minor units.
    Amount(u64)
}
unit! {
    /// A point on the line of all that an account will ever spend.
    Offset(u64)
}
unit! {
    /// A seal's position in its validator's log, from zero.
    Sequence(u64)
}
unit! {
    /// A validator's position in the network file.
    ValidatorIndex(u16)
}
unit! {
    /// A bank's position in the network file.
    BankIndex(u16)
}

unit! {
    /// A round of voting on a payment, from zero.
    Round(u32)
}
unit! {
    /// Which of its owner's keys made a signature, from zero.
    Term(u16)
}
unit! {
    /// Orders an account's allowances: a higher generation revokes the lower ones.
    Generation(u64)
}

impl Round {
    /// Round 0, which needs no proposal. An honest payment ends in it.
    pub const FIRST: Self = Self(0);

    /// The round after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The round before this one.
    pub fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }
}

impl Term {
    /// The term of a member's first key.
    pub const FIRST: Self = Self(0);

    /// Whether it is [`Self::FIRST`].
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl Timestamp {
    /// The head of a validator that has not been heard from.
    pub const ZERO: Self = Self(0);

    /// The time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(micros(duration)))
    }
}

impl std::ops::Sub<Duration> for Timestamp {
    type Output = Self;
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(micros(duration)))
    }
}

impl Sequence {
    /// The sequence number after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl ValidatorIndex {
    /// For indexing a slice that has one entry for each validator.
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}

impl BankIndex {
    /// For indexing a slice that has one entry for each bank.
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}
