//! What a bank says of one account. A thin bank has only the product's rules for the limit and the floor. The real one shows its own books.

use std::collections::BTreeMap;

use tallyline_bank::books::Standing;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Allowance, Amount, Fate, Generation, Grant, Offset, Payment, PaymentId, REVOKING_FROM, Range,
    RangeSet, Terms, Timestamp, highest_floor, limit,
};

use super::Ledger;
use crate::Scenario;
use crate::holders::Holder;

#[derive(Default)]
pub(crate) struct Books {
    credits: BTreeMap<PaymentId, Amount>,
    pub released: RangeSet,
    generation: Generation,
    /// The account as a process of the real bank last had it.
    pub shown: Option<Standing>,
    /// The time by which that process counted daily limits.
    pub today: Timestamp,
    /// Every allowance that it has signed, the newest last.
    pub issued: Vec<Allowance>,
}

impl Books {
    /// Begins a new generation, and returns the cancel that revokes the older ones. The holder keeps its key.
    pub fn revoke(&mut self, sample: &Sample, holder: &Holder, now: Timestamp) -> Payment {
        self.generation.0 += 1;
        let (account, key, start) =
            (holder.account, sample.bank_key(holder.account.bank), REVOKING_FROM.0 + self.generation.0);
        let grant =
            Grant { signer: Some(key.public()), generation: self.generation, ..Grant::up_to(Offset(start)) };
        let (range, allowance) = (
            Range { start: Offset(start), end: Offset(start + 1) },
            grant.sign(&sample.network, &key, &account),
        );
        Terms::new(&sample.network, account, account, range, now, allowance).sign(&sample.network, &key)
    }

    /// How much of a limit is released money.
    pub fn released_below(&self, limit: Offset) -> u64 {
        if let Some(shown) = &self.shown {
            return shown.released as u64;
        }
        limit.0 - self.released.missing(Range::below(limit)).map(|range| range.amount().0).sum::<u64>()
    }

    /// The allowance for the holder's own key, if it may have one now.
    pub fn allowance(
        &mut self,
        scenario: &Scenario,
        holder: &Holder,
        archives: &[Ledger],
    ) -> Option<Allowance> {
        let (sample, account) = (&scenario.sample, &holder.account);
        let grant = match scenario.banking.as_ref().filter(|it| it.holder == *account) {
            Some(_) => self.shown.as_ref()?.grant(self.today).filter(|grant| grant.signer.is_none())?,
            None => self.thin_grant(holder, archives),
        };
        if self.issued.last().is_none_or(|last| last.grant() != grant) {
            self.issued.push(grant.sign(&sample.network, &sample.bank_key(account.bank), account));
        }
        self.issued.last().copied()
    }

    /// Reads the honest archives.
    fn thin_grant(&mut self, holder: &Holder, archives: &[Ledger]) -> Grant {
        let account = &holder.account;
        for ledger in archives {
            let incoming = ledger
                .all()
                .filter(|it| it.payment.terms.payee == *account && it.payment.terms.payer != *account);
            let confirmed = incoming.filter(|it| ledger.standing(&it.id).fate == Fate::Confirmed);
            self.credits.extend(confirmed.map(|it| (it.id, it.payment.terms.amount)));
            ledger.released(account).ranges().iter().for_each(|range| self.released.insert(*range));
        }
        let paid_in = Amount(holder.deposit.0 + self.credits.values().map(|amount| amount.0).sum::<u64>());
        let mut grant = Grant { generation: self.generation, ..Grant::up_to(limit(paid_in, &self.released)) };
        if holder.has_floors {
            grant.floor = allowed_floor(account, archives);
        }
        grant
    }
}

/// The highest floor that the honest archives allow. A bank's shell also waits an hour, which must not be needed.
pub(crate) fn allowed_floor(account: &Account, archives: &[Ledger]) -> Offset {
    let filed =
        archives.iter().map(|ledger| ledger.settled_up_to(account, Offset(0))).min().unwrap_or_default();
    highest_floor(archives[0].confirmed(account).map(|it| it.payment.terms.claim()), filed)
}
