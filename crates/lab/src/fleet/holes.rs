//! Sending payments again to validators that have too many holes. A wallet cancels its holes, but the fleet may still have
//! payments under way in them.
//!
//! Such a validator takes only a payment that adjoins one it has, so each hole is filled from its start, and the highest first.
//! Some holes may be a liar's, so each also gets an equal share.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use tallyline_protocol::{Payment, Range, RangeSet, Timestamp};
use tallyline_wallet::retry;

use crate::workload::Signed;

/// Holes are among a payer's latest payments.
const MAX_KEPT_EACH: usize = 100_000;
/// The payments of some forty busy payers.
const MAX_KEPT: usize = 4_000_000;
/// A refusal names the highest of thousands of holes, so this many of a payer's first payments are not kept.
const NEVER_ASKED_FOR: u64 = 4096;
/// How many payments go to the highest holes.
const FOR_THE_HIGHEST: usize = 2048;
/// How many are shared among all of them.
const FOR_ALL: usize = 2048;

#[derive(Default)]
struct Memory {
    /// Lowest first.
    sent: VecDeque<Payment>,
    resends_from: Timestamp,
}

/// What the busy payers remember.
#[derive(Default)]
pub struct HoleFiller {
    payers: HashMap<u64, Memory>,
    kept: usize,
}

impl HoleFiller {
    pub fn handle_sent(&mut self, signed: &Signed) {
        if !signed.kind.is_honest() || signed.earlier < NEVER_ASKED_FOR {
            return;
        }
        let sent = &mut self.payers.entry(signed.payer).or_default().sent;
        sent.push_back(signed.payment);
        if sent.len() > MAX_KEPT_EACH || self.kept == MAX_KEPT {
            sent.pop_front();
        } else {
            self.kept += 1;
        }
    }

    /// What a payer sends on being told of these holes.
    pub fn fill(&mut self, now: Timestamp, payer: u64, holes: &[Range]) -> Vec<Payment> {
        let Some(memory) = self.payers.get_mut(&payer).filter(|memory| now >= memory.resends_from) else {
            return Vec::new();
        };
        memory.resends_from = now + retry::SILENCE;
        to_resend(holes, &memory.sent)
    }
}

fn to_resend<'a>(holes: &[Range], sent: impl IntoIterator<Item = &'a Payment>) -> Vec<Payment> {
    let joined = RangeSet::from(holes.to_vec());
    let mut inside: Vec<_> =
        sent.into_iter().filter(|payment| joined.overlaps(&payment.terms.range())).collect();
    inside.sort_by_key(|payment| payment.terms.offset);
    let turn = |at: usize| {
        (Reverse(joined.ranges().partition_point(|hole| hole.end <= inside[at].terms.offset)), at)
    };
    let shares = holes.iter().flat_map(|hole| {
        let starting_below = |point| inside.partition_point(|payment| payment.terms.offset < point);
        (starting_below(hole.start)..starting_below(hole.end)).take(FOR_ALL / holes.len())
    });

    let mut in_turn: Vec<_> = (0..inside.len()).map(turn).collect();
    in_turn.sort_unstable();
    let chosen: BTreeSet<_> = in_turn.into_iter().take(FOR_THE_HIGHEST).chain(shares.map(turn)).collect();
    chosen.into_iter().map(|(_, at)| *inside[at]).collect()
}
