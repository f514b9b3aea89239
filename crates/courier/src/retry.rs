//! When a payment is sent again. This is the whole rule, and it needs nothing but the payment's own history: its age,
//! which is the time since it was first written to a gateway, its deadline, and what became of its copies. Each copy goes to [another gateway](gateway_of). A *hedge* is
//! one that leaves in the first second while an earlier one is unanswered. Its failure changes nothing, unless it is the last and is told when to come back.
//!
//! Sending the same bytes twice never pays twice, so the rule can cost only time. It cannot feed an overload either: a
//! gateway serves copies only after first attempts, and what it refuses never reaches a validator.

use std::time::Duration;

pub(crate) use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF, LONGEST_RETRY_AFTER};
use tallyline_relay::{OUTAGE, ROUND, SLACK};

/// The age at which a second copy leaves. It is longer than an overloaded gateway takes to answer.
pub(crate) const FIRST_DEADLINE: Duration = Duration::from_millis(500);

/// How many gateways a payment tries within its second: the first, and one for each hedge.
pub(crate) const COPIES_IN_TIME: usize = 4;

/// A link that has said nothing for this long after a submission counts as broken, until it speaks again. It is a round
/// trip, a sign of life, and room for a hiccup.
pub const SILENCE: Duration = Duration::from_millis(200);

/// However often the archives renew their word, the next gateway gets a copy at this age, and then at four times the age of the last.
/// Otherwise archives that are cut off would let one liar keep a payment for good.
const LONGEST_LEASE: Duration = LONGEST_RETRY_AFTER;

/// About so many times a payment waits for its process to run, from dialling to the receipt.
const TURNS_A_PAYMENT: u32 = 8;

/// How long a wallet's only payment is left with the gateway that holds it, and when an archive gets a copy, which is called a *check*.
///
/// Whatever anyone says or fails to say, the next copy leaves once the payment has waited as long again, and so does the next check. So a holder
/// that hangs or lies can only double a wait, and copies grow with the logarithm of the wait. The archives' word that there is an outage starts
/// both times anew. A holder renews that word, so an honest outage costs no copy at all.
#[derive(Clone, Copy, Debug)]
pub struct Lease {
    /// The ages at the newest copy for a gateway, and by which the next copy and the next check leave.
    copied_at: Duration,
    copy_by: Duration,
    check_by: Duration,
    /// For how long after its date the newest notice shows an outage.
    noticed: Option<Duration>,
    is_vouched_for: bool,
    is_doubted: bool,
    /// Whether a gateway has renewed the excuse since the newest copy left.
    is_renewed: bool,
}

impl Default for Lease {
    fn default() -> Self {
        let (copied_at, noticed, is_vouched_for, is_doubted, is_renewed) = Default::default();
        let (copy_by, check_by) = (LONGEST_BACKOFF, OUTAGE);
        Self { copied_at, copy_by, check_by, noticed, is_vouched_for, is_doubted, is_renewed }
    }
}

impl Lease {
    /// A copy leaves for a gateway.
    pub fn handle_copy(&mut self, age: Duration) {
        (self.copied_at, self.copy_by) = (age, self.copy_by.max(as_long_again(age)));
        self.is_renewed = false;
    }

    /// A copy leaves for an archive.
    pub fn handle_check(&mut self, age: Duration) {
        self.check_by = self.check_by.max(as_long_again(age));
    }

    /// A gateway other than the first copy's is busy, and has `asked` for this. Says whether that excuses the payment.
    pub fn handle_second_opinion(&mut self, asked: Duration) -> bool {
        self.is_vouched_for |= asked >= LONGEST_BACKOFF;
        self.is_renewed |= asked >= LONGEST_BACKOFF;
        asked >= LONGEST_BACKOFF && self.is_excused()
    }

    /// An archive has refused a copy for want of room or of a quorum. It may lie, so that only bears out an excuse. Says whether it does.
    pub fn handle_shortage(&mut self, age: Duration) -> bool {
        if self.is_excused() {
            self.check_by = self.check_by.max(self.extend(age));
        }
        self.is_excused()
    }

    /// A notice shows that an outage has `lasted` for so long after the payment's date. Says whether that is news.
    pub fn handle_notice(&mut self, age: Duration, lasted: Duration) -> bool {
        if Some(lasted) <= self.noticed {
            return false;
        }
        // A gateway comes first, since the archives have room for few.
        self.check_by = self.check_by.max(2 * self.extend(lasted.min(age)));
        (self.noticed, self.is_vouched_for, self.is_renewed) = (Some(lasted), true, true);
        self.copy_by > age
    }

    fn extend(&mut self, age: Duration) -> Duration {
        let until = (2 * age + LONGEST_BACKOFF).min(LONGEST_LEASE.max(4 * self.copied_at));
        self.copy_by = self.copy_by.max(until);
        until
    }

    /// A gateway has refused the payment for another reason, or it was signed a while ago and may have ended, or a later copy has found no gateway.
    pub fn handle_doubt(&mut self) {
        self.is_doubted = true;
    }

    /// Whether somebody other than its holder says that the whole network is short of room or of a quorum, and nobody has said anything else.
    /// Hedges, and copies for archives beside the checks, would then only add to that.
    pub fn is_excused(&self) -> bool {
        self.is_vouched_for && !self.is_doubted
    }

    /// Whether the copy that is about to leave goes to no archive, with so much time `left` until the deadline. A check that the deadline
    /// would hasten is waited for only while gateways renew the excuse, or gateways that hang would keep the payment until it dies.
    pub fn spares_archives(&self, age: Duration, left: Duration) -> bool {
        let wait = self.check_by.saturating_sub(age);
        self.is_excused() && !wait.is_zero() && (self.is_renewed || before_deadline(wait, left) == wait)
    }

    /// The same as [`pause`], but an excused payment that has found no seat waits for as long as it was `asked` to.
    pub fn pause(&self, refused: Attempt, age: Duration, asked: Duration) -> Duration {
        let is_unseated = self.is_excused() && refused != Attempt::Retry && asked >= LONGEST_BACKOFF;
        pause(refused, age, asked).max(if is_unseated { asked } else { Duration::ZERO })
    }

    /// The pause before the next copy, if the awaited one is lost and was held. All the wallets that a gateway held learn of its death
    /// at once, so a `random` number spreads their handshakes over time.
    pub fn pause_after_loss(&self, age: Duration, random: u8) -> Option<Duration> {
        (self.is_excused() && age >= PROMISED)
            .then(|| age.min(LONGEST_BACKOFF) * (1 + u32::from(random)) / 256)
    }

    /// Whether to ask all the archives about the payment. A wallet that `has_last_resort` needs that only in a doubt, since its checks bring the proof.
    pub fn is_overdue(&self, age: Duration, has_last_resort: bool) -> bool {
        age >= PROMISED && (self.is_doubted || !has_last_resort)
    }

    /// The age by which the next gateway gets a copy.
    pub fn copy_by(&self) -> Duration {
        self.copy_by
    }

    /// The age by which an archive does.
    pub fn check_by(&self) -> Duration {
        self.check_by
    }

    /// How long to wait for the answer to a copy that has just left.
    pub fn patience(&self, age: Duration) -> Duration {
        until_next_hedge(age).filter(|_| !self.is_excused()).unwrap_or(self.copy_by.saturating_sub(age))
    }
}

fn as_long_again(age: Duration) -> Duration {
    age + age.max(LONGEST_BACKOFF)
}

/// How long a wallet of this `age` that has just had a notice asks its holder to wait before the next. That comes well before the lease ends.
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

/// Where the `copy` with this number goes, of so many `gateways`. They take turns in the list's order, so that payments which have shared a
/// bundle stay together. If the `first` was out of reach, the others' turns start at a random `leap`, or its neighbour would get all its payers.
pub fn gateway_of(copy: usize, first: usize, leap: usize, gateways: usize) -> usize {
    let step = (copy % gateways).checked_sub(1).map_or(0, |other| 1 + (leap + other) % (gateways - 1));
    (first + step) % gateways
}

/// How long to wait for the answer to a copy that leaves now, before sending another. The long wait outlasts a gateway's parking.
pub fn patience(age: Duration) -> Duration {
    until_next_hedge(age).unwrap_or(LONGEST_BACKOFF)
}

/// How long to wait before sending another, after a copy that is no hedge was refused or its connection broke.
///
/// A first attempt's failure is usually one gateway's trouble, and costs no pause. After the hedges' times, the age doubles with each
/// copy. The pause exceeds the usual longest only if the gateway has `asked` for that, and has no bound but the age if it has asked for the most.
pub fn pause(refused: Attempt, age: Duration, asked: Duration) -> Duration {
    let longest = if asked < LONGEST_RETRY_AFTER { asked.max(LONGEST_BACKOFF) } else { Duration::MAX };
    match refused {
        Attempt::First => Duration::ZERO,
        _ => until_next_hedge(age).unwrap_or(age.min(longest)),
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

/// To how many archives a wallet that has only HTTP, and does not [rely on the gateways](relies_on_gateways), posts its next copy as well.
/// A second gateway that was merely short of room would have refused by then. The last hedge goes to four more that are `untried`, since any of
/// them may be the only one that is up.
pub fn archives_to_ask(age: Duration, copies: usize, gateways: usize, untried: usize) -> usize {
    if copies < gateways && (copies == 0 || age < FIRST_DEADLINE + ROUND) {
        return 0;
    }
    if until_next_hedge(age).is_none() && age < PROMISED { untried.min(COPIES_IN_TIME) } else { 1 }
}

/// The time until the next hedge, if one is left. There are three, a round trip apart, so that a fourth gateway can still keep
/// the promise.
fn until_next_hedge(age: Duration) -> Option<Duration> {
    (0..COPIES_IN_TIME as u32 - 1)
        .map(|hedge| FIRST_DEADLINE + hedge * ROUND)
        .find(|&at| at > age)
        .map(|at| at - age)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_gateway_has_its_turn_whatever_the_leap() {
        let turns = |leap| Vec::from_iter((0..5).map(|copy| gateway_of(copy, 2, leap, 4)));
        assert_eq!([0, 1, 5].map(turns), [[2, 3, 0, 1, 2], [2, 0, 1, 3, 2], [2, 1, 3, 0, 2]]);
        assert_eq!(gateway_of(3, 0, 7, 1), 0);
    }

    #[test]
    fn every_archive_is_asked_within_the_second() {
        let mut untried = 5;
        let left = [(0, 0), (1, 500), (2, 600), (3, 700)].map(|(copies, age_ms)| {
            untried -= archives_to_ask(Duration::from_millis(age_ms), copies, 4, untried);
            untried
        });
        assert_eq!(left, [5, 5, 4, 0]);
        assert_eq!(
            archives_to_ask(Duration::from_millis(700), 3, 4, 0),
            0,
            "a lone one has only just had its copy"
        );
        assert_eq!(archives_to_ask(PROMISED, 4, 4, 5), 1, "the backlog goes to one at a time");
    }
}
