//! E1 and E3: every payment ends, and none is confirmed unless an honest validator stamped it by its deadline.
//!
//! In round 0 every honest yes is in time, and so is the median of a receipt's. A later round needs the support of more honest
//! yeses from round 0 than a receipt can leave out, so at least its earliest is in time. If nobody lies, so many are
//! that no sway range begins after the deadline.

use serde::Serialize;

use super::claims::Claim;
use super::findings::{Findings, Promise};
use super::id::Id;
use super::money::Sent;
use super::observer::{Observer, Role};
use crate::workload::Kind;

/// How long a payment may stay open after its deadline, or after it has met a rival.
const ALLOWED_US: u64 = 5_000_000;

/// How the payments ended whose deadlines the history gives.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Endings {
    /// Double spends, and payments over 5 s past their deadline, of which nobody saw an end.
    pub unended: u64,
    /// Those whose payer waited over 5 s for the proof. That breaks E1 unless too many validators, or all archives, were out.
    pub late: u64,
    /// Honest payments that died of their deadline: from then to the payer's proof.
    pub expired: Waits,
    /// Each payment of a double spend: from its due time to the payer's proof.
    pub double_spends: Waits,
    /// The same for those that took a later round.
    pub splits: Waits,
    /// The highest round of any proof.
    pub highest_round: u32,
}

/// Some waits, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Waits {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Waits {
    fn of(mut waits_us: Vec<u64>) -> Self {
        waits_us.sort_unstable();
        let count = waits_us.len();
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            waits_us[..(count * percent).div_ceil(100)].last().map_or(0.0, |&wait| wait as f64 / 1e3)
        });
        Self { count, p50_ms, p99_ms, max_ms }
    }
}

pub fn check(observers: &[Observer], sent: &Sent, nobody_lied: bool, findings: &mut Findings) -> Endings {
    let history_ends = observers.iter().map(|it| it.past_perfect.max(it.last_proof_at)).max().unwrap_or(0);
    let (mut endings, mut expired, mut double_spends, mut splits) =
        (Endings::default(), vec![], vec![], vec![]);
    for (id, claim @ Claim { kind, due_us, .. }) in
        sent.0.iter().filter(|(_, claim)| !claim.kind.is_invalid())
    {
        let Some(deadline) = claim.deadline_us else { continue };
        if let Some(Observer { name, .. }) =
            observers.iter().find(|it| confirms_after(it, id, deadline, nobody_lied))
        {
            findings.add(
                Promise::E3,
                format_args!("{name} confirmed {id} on votes from after its deadline, {deadline}"),
            );
        }
        let views = || observers.iter().filter_map(|observer| Some((observer, observer.payments.get(id)?)));
        let has_rival = *kind == Kind::DoubleSpend;
        if !views().any(|(_, knew)| knew.dead || knew.timing.is_some()) {
            endings.unended += u64::from(has_rival || history_ends > deadline.saturating_add(ALLOWED_US));
        }
        let Some((payer, knew)) = views().find(|(observer, _)| observer.role == Role::Fleet) else {
            continue;
        };
        let wait = knew.first_seen.saturating_sub(if has_rival { *due_us } else { deadline });
        let round = payer.later_rounds.get(id).map_or(0, |later| later.round);
        endings.late += u64::from(wait > ALLOWED_US);
        endings.highest_round = endings.highest_round.max(round);
        expired.extend((knew.dead && !has_rival).then_some(wait));
        double_spends.extend(has_rival.then_some(wait));
        splits.extend((has_rival && round > 0).then_some(wait));
    }
    let [expired, double_spends, splits] = [expired, double_spends, splits].map(Waits::of);
    Endings { expired, double_spends, splits, ..endings }
}

fn confirms_after(observer: &Observer, id: &Id, deadline: u64, nobody_lied: bool) -> bool {
    let Some(timing) = observer.payments.get(id).and_then(|knew| knew.timing) else { return false };
    let honest_yes = observer.later_rounds.get(id).map_or(timing.earliest, |later| later.first_yes);
    observer.role == Role::Fleet && honest_yes > deadline || nobody_lied && timing.min > deadline
}
