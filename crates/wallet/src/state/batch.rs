//! Batches: how many bills are in flight at once, though a process may have a twin with the same memory.
//!
//! The wallet fixes each waiting bill's range first. It then signs the first bill, the *leader*, in turn, and salts that signature
//! with a hash of the plan. An honest validator votes for a payment once, and its vote names one signature. So a receipt that has
//! no vote for another signature allows those bills on those ranges, and nothing else. Two holders have one plan, so their
//! payments for a bill are rivals.
//!
//! Any other copy that pays higher up has seen a fatal number of votes on the leader's range, and one of them is an honest vote in
//! that receipt. So it has the same plan, or has adopted the leader, or has signed the same terms and seen that vote name another
//! signature. In the last two cases it skips to the leader's reach, which no plan passes. In all three it waits until every range
//! of the plan is taken.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Amount, Endorsement, Offset, PayBack, Payment, PaymentId, Range, Reference, Timestamp, wire,
};

use super::turn::reach;
use super::{Entry, WalletState};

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

/// The plan of a leader that this process has signed. It is never saved: another process sweeps its ranges.
#[derive(Debug)]
pub(super) struct Batch {
    leader: PaymentId,
    /// Each other bill's ticket, and its range.
    plan: Vec<(u64, Range)>,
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

    /// The payment to save for a bill whose turn has come: the same, or if enough others wait, one that leads them.
    pub(super) fn lead_batch(&mut self, now: Timestamp, payment @ Payment { terms, .. }: Payment) -> Payment {
        let (mut end, mut plan, mut hash) = (terms.range().end, Vec::new(), Sha256::new());
        let mut seen = BTreeSet::from([(terms.payee, terms.reference.as_bytes())]);
        for (&ticket, bill) in self.waiting.iter().take(MOST).filter(|(_, bill)| self.is_due(now, bill)) {
            let fits = bill.amount.0 <= reach(&terms).0 - end.0;
            if fits && seen.insert((bill.payee, bill.reference.as_bytes())) {
                let range = Range { start: end, end: Offset(end.0 + bill.amount.0) };
                hash.update(wire::encode(&(bill.payee, bill.amount, bill.reference)));
                plan.push((ticket, range));
                end = range.end;
            }
        }
        if seen.len() < FEWEST {
            return payment;
        }
        self.record(Entry::Skipped(end), None);
        self.batch = Some(Batch { leader: terms.id(&self.network), plan });
        terms.sign_salted(&self.network, &self.identity.key, &hash.finalize().into())
    }

    /// Looks for the key's other signatures among verified votes, before they are counted. Each shows a twin with another plan. Only a
    /// liar votes for a signature that does not hold, and that shows nothing.
    pub(super) fn look_for_twin(&mut self, id: PaymentId, votes: &Endorsement) {
        let Some(own) = self.outgoing(id).map(|it| it.payment).filter(|it| !it.terms.is_self_payment())
        else {
            return;
        };
        if votes.parts.iter().any(|part| part.place.signature_hash != own.signature_hash()) {
            self.batch.take_if(|batch| batch.leader == id);
            if reach(&own.terms) > self.next {
                self.record(Entry::Skipped(reach(&own.terms)), None);
                self.handle_restored();
            }
        }
    }

    /// The leader whose receipt will have the plan's ranges used, so that they are not to be swept. It may never have one, so this
    /// lasts only until it has a rival, or the callers in its plan have given up.
    pub(super) fn awaited_leader(&self) -> Option<PaymentId> {
        let Batch { leader, plan } = self.batch.as_ref()?;
        let is_coming = self.open.contains_key(leader) && self.rivals(*leader).next().is_none();
        (is_coming && plan.iter().any(|(ticket, _)| self.waiting.contains_key(ticket))).then_some(*leader)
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
