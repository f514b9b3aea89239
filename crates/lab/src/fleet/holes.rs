//! Sending payments again to validators that have too many holes, as the product's wallet does.

use std::collections::VecDeque;

use foldhash::HashMap;
use tallyline_protocol::{Payment, Range, Timestamp};
use tallyline_wallet::{retry, to_resend};

use crate::workload::Signed;

/// Holes are among a payer's latest payments.
const MAX_KEPT_EACH: usize = 100_000;
/// The payments of some forty busy payers.
const MAX_KEPT: usize = 4_000_000;
/// A refusal names the highest of thousands of holes, so this many of a payer's first payments are not kept.
const NEVER_ASKED_FOR: u64 = 4096;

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
