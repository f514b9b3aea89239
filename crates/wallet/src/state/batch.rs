//! Batches: how many bills are in flight at once, though a process may have a twin with the same memory.
//!
//! The wallet fixes each waiting bill's range first. It then signs, in turn, a cancel of one unit that names the end of those
//! ranges and a hash of the plan. Whoever holds that cancel's receipt may sign those bills on those ranges, and nothing else. Two
//! holders have one plan, so their payments for a bill are rivals. Every copy that pays higher up knows the cancel, and has
//! waited until all the ranges were taken.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Amount, Offset, PayBack, PaymentId, Range, Reference, Terms, Timestamp, wire,
};

use super::{Declined, Entry, WalletState};

/// Begins such a cancel's reference. No UTF-8 text has this byte.
const TAG: u8 = 0xfc;
/// Fewer are as quick one after another.
const FEWEST: usize = 3;
const MOST: usize = 4096;

/// What a caller is trying to have signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "as in a payment's terms")]
pub struct WaitingBill {
    pub payee: Account,
    pub amount: Amount,
    pub reference: Reference,
    /// It is not to be signed from then on.
    pub expires_at: Option<Timestamp>,
}

/// The plan of a cancel that this process has signed. It is never saved: another process sweeps its ranges.
#[derive(Debug)]
pub(super) struct Batch {
    leader: PaymentId,
    /// Each bill's ticket, and its range.
    plan: Vec<(u64, Range)>,
}

/// Where the ranges end, if this is a batch's cancel.
pub(super) fn end(terms: &Terms) -> Option<Offset> {
    let (&[TAG], rest) = terms.reference.as_bytes().split_first_chunk()? else { return None };
    let end = Offset(u64::from_be_bytes(*rest.first_chunk()?));
    terms.is_self_payment().then_some(end.min(terms.allowance.limit))
}

impl WalletState {
    /// A caller has begun to ask for a bill with a reference. Until its ticket is withdrawn, a batch may sign that bill.
    pub fn handle_waiting(&mut self, bill: WaitingBill) -> u64 {
        self.tickets += 1;
        self.waiting.insert(self.tickets, bill);
        self.tickets
    }

    /// It has had its answer, or has given up.
    pub fn handle_withdrawn(&mut self, ticket: u64) {
        self.waiting.remove(&ticket);
    }

    /// If this bill is among enough that wait, signs the cancel that leads them. Every point below must be taken.
    pub(super) fn lead_batch(
        &mut self,
        now: Timestamp,
        payee: Account,
        reference: Reference,
    ) -> Result<Option<PaymentId>, Declined> {
        let own = Range { start: self.next, end: Offset(self.next.0.saturating_add(1)) };
        let (mut end, mut plan, mut seen, mut hash) = (own.end, Vec::new(), BTreeSet::new(), Sha256::new());
        for (&ticket, bill) in self.waiting.iter().take(MOST).filter(|(_, bill)| self.is_due(now, bill)) {
            let fits = bill.amount.0 <= self.limit().0.saturating_sub(end.0);
            if fits && seen.insert((bill.payee, bill.reference.as_bytes())) {
                let range = Range { start: end, end: Offset(end.0 + bill.amount.0) };
                hash.update(wire::encode(&(bill.payee, bill.amount, bill.reference)));
                plan.push((ticket, range));
                end = range.end;
            }
        }
        if plan.len() < FEWEST || !seen.contains(&(payee, reference.as_bytes())) {
            return Ok(None);
        }
        let reference = Reference::new(&[&[TAG][..], &end.0.to_be_bytes(), &hash.finalize()[..24]].concat());
        let cancel = self.sign(now, self.account(), own, reference.expect("33 bytes fit in a reference"))?;
        let leader = cancel.id(&self.network);
        self.record(Entry::Added(Box::new(cancel)), None);
        self.batch = Some(Batch { leader, plan });
        Ok(Some(leader))
    }

    /// Signs the bills that this confirmed payment leads. The range of one that nobody waits for any more is swept.
    pub(super) fn sign_batch(&mut self, now: Timestamp, confirmed: PaymentId) {
        let Some(Batch { plan, .. }) = self.batch.take_if(|batch| batch.leader == confirmed) else { return };
        for (ticket, range) in plan {
            if let Some(bill) = self.waiting.get(&ticket).filter(|bill| self.is_due(now, bill))
                && let Ok(payment) = self.sign(now, bill.payee, range, bill.reference)
            {
                self.record(Entry::Added(Box::new(payment)), None);
            }
        }
    }

    fn is_due(&self, now: Timestamp, bill: &WaitingBill) -> bool {
        let is_payable = bill.payee != self.account() && !bill.payee.key.has_small_order();
        let is_valid = is_payable && bill.amount.0 > 0;
        (is_valid && PayBack::from_reference(&bill.reference).is_none())
            && bill.expires_at.is_none_or(|expiry| now < expiry)
            && self.payment_for(bill.payee, bill.reference).is_none()
    }
}
