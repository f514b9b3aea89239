//! The terms that a wallet's [errands](crate::Errand) and a server's [dispatcher](crate::Dispatcher) share, and the dispatcher's waits.
//!
//! A payment's *age* is the time since it was first written to a gateway. A *hedge* is a copy that leaves in the first second while an earlier one is
//! unanswered. A server keeps its links, so its copies cost no handshake. They cannot feed an overload: a gateway serves them only after first attempts,
//! and what it refuses never reaches a validator.

use std::time::Duration;

pub(crate) use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF};
use tallyline_relay::{OUTAGE, ROUND, SLACK};

/// The age at which a second copy leaves. It is longer than an overloaded gateway takes to answer.
pub(crate) const FIRST_DEADLINE: Duration = Duration::from_millis(500);

/// How many gateways a payment tries within its second: the first, and one for each hedge.
pub(crate) const COPIES_IN_TIME: usize = 4;

/// A link that has said nothing for this long after a submission counts as broken, until it speaks again. It is a round
/// trip, a sign of life, and room for a hiccup.
pub const SILENCE: Duration = Duration::from_millis(200);

/// About so many times a payment waits for its process to run, from dialling to the receipt.
const TURNS_A_PAYMENT: u32 = 8;

/// How long a wallet of this `age` that has just had a notice asks its holder to wait before the next. That comes well before its next move.
pub fn next_notice_after(age: Duration) -> Duration {
    age + OUTAGE
}

/// What to tell a gateway about a copy that leaves now. It `is_as_new` if every copy before it found no connection, or lost it.
pub fn attempt(age: Duration, is_as_new: bool) -> Attempt {
    match (age < PROMISED, is_as_new) {
        (true, true) => Attempt::First,
        (true, false) => Attempt::Retry,
        (false, _) => Attempt::Backlog,
    }
}

/// How long to wait for the answer to a copy that leaves now, before sending another. The long wait outlasts a gateway's parking.
pub fn patience(age: Duration) -> Duration {
    until_next_hedge(age).unwrap_or(LONGEST_BACKOFF)
}

/// How long to wait before sending another, after a copy that is no hedge was refused or its connection broke.
///
/// A first attempt's failure is usually one gateway's trouble, and costs no pause. After the hedges' times, the age doubles with each
/// copy.
pub fn pause(refused: Attempt, age: Duration) -> Duration {
    match refused {
        Attempt::First => Duration::ZERO,
        _ => until_next_hedge(age).unwrap_or(age.min(LONGEST_BACKOFF)),
    }
}

/// How long to go on waiting for an earlier copy, if the newest is a hedge and a busy gateway has `asked` for this. It matters only after the last.
pub fn patience_after_busy_hedge(age: Duration, asked: Duration) -> Option<Duration> {
    (until_next_hedge(age).is_none() && asked < PROMISED).then(|| asked.max(PROMISED.saturating_sub(age)))
}

/// Shortens any `wait` to half of the time that is `left` until the deadline, so that a payment does not sleep through the end of an outage
/// and die. In its last moments it is not hurried, since a copy could hardly be in time.
pub fn before_deadline(wait: Duration, left: Duration) -> Duration {
    if left < FIRST_DEADLINE { wait } else { wait.min(left / 2) }
}

/// A timer that fires `late` shows that this process was suspended, or is short of time. The answer may then be here unread, and a copy
/// would cost a wallet far more than reading it does. So a wallet first gives its links the time that a payment takes at that pace.
pub fn grace(late: Duration) -> Duration {
    if late > SLACK { (TURNS_A_PAYMENT * late).min(LONGEST_BACKOFF) } else { Duration::ZERO }
}

/// Whether a refusal suggests that another way to the validators would do no better. A gateway with no quorum may merely be cut off, and
/// one that calls a valid payment invalid is lying.
pub fn is_reason_to_wait(failure: &Failure) -> bool {
    !matches!(failure, Failure::NoQuorum | Failure::Invalid(_))
}

/// Whether a payment is left to the gateways alone. A gateway's reason to wait may be a lie, so it holds only for as long as a stall lasts.
pub fn relies_on_gateways(age: Duration, has_reason_to_wait: bool) -> bool {
    has_reason_to_wait && age < OUTAGE
}

/// The time until the next hedge, if one is left. There are three, a round trip apart, so that a fourth gateway can still keep
/// the promise.
fn until_next_hedge(age: Duration) -> Option<Duration> {
    (0..COPIES_IN_TIME as u32 - 1)
        .map(|hedge| FIRST_DEADLINE + hedge * ROUND)
        .find(|&at| at > age)
        .map(|at| at - age)
}
