//! Counting the closing's payments into a bank's accounts.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use tallyline_audit::{Entry, Item};
use tallyline_protocol::{BankIndex, Fate, Kind, MAX_ISSUED_AHEAD, PaymentId, PublicKey, Quorum};

use super::accounts::{Accounts, Credit, Treatment, Why};
use super::journal::Purpose;
use crate::Closing;

impl Item for Credit {
    fn shard(&self) -> u8 {
        self.id.0[0]
    }

    fn key(&self) -> impl Ord {
        &self.id
    }
}

/// Goes through the closed log and the journal's credits side by side, in the order of their ids. Neither need fit in memory.
pub(super) struct Count<'a> {
    pub bank: BankIndex,
    pub quorum: Quorum,
    pub closing: &'a Closing,
    pub lost_votes: HashMap<PaymentId, usize>,
    pub anchor: PublicKey,
}

impl Count<'_> {
    pub fn payments(
        &self,
        accounts: &mut Accounts,
        log: impl Iterator<Item = Result<Entry, tallyline_audit::Error>>,
        mut heard: impl Iterator<Item = Result<Credit, tallyline_audit::Error>>,
    ) -> Result<()> {
        let mut next = heard.next().transpose()?;
        for entry in log.map(|entry| entry.map(Some)).chain([Ok(None)]) {
            let (entry, mut is_heard) = (entry?, false);
            while let Some(credit) = next.filter(|credit| entry.is_none_or(|entry| credit.id <= entry.id)) {
                let logged = entry.filter(|entry| entry.id == credit.id);
                self.check_credit(&credit, logged)?;
                if matches!(credit.treatment, Treatment::Credited | Treatment::Summed)
                    && logged.is_none_or(|entry| entry.state != Fate::Confirmed)
                {
                    accounts.account(credit.to).unlogged.push(credit);
                }
                accounts.handle_credit(credit);
                (is_heard, next) = (logged.is_some(), heard.next().transpose()?);
            }
            if let Some(entry) = entry.filter(|it| it.kind == Kind::Old) {
                self.take(accounts, &entry, is_heard);
            }
        }
        Ok(())
    }

    fn take(
        &self,
        accounts: &mut Accounts,
        entry @ &Entry { id, payer, payee, range, .. }: &Entry,
        is_heard: bool,
    ) {
        let (is_from_here, is_news_here) = (payer.bank == self.bank, payee.bank == self.bank && !is_heard);
        let amount = range.amount();
        if payer == payee {
            if payer.key == self.anchor && entry.state == Fate::Confirmed {
                accounts.handle_marker(range.start, names_in(entry.reference.as_bytes()));
            }
        } else if entry.state == Fate::Confirmed {
            if is_from_here {
                accounts.account(payer.key).paid += u128::from(amount.0);
            }
            if is_news_here {
                let issued_by = entry.timestamp.expect("it is confirmed") + MAX_ISSUED_AHEAD;
                accounts.handle_credit(Credit {
                    id,
                    to: payee.key,
                    amount,
                    issued_by,
                    heard_at: None,
                    treatment: Treatment::Undecided,
                });
            }
        } else if self.is_unsettled(entry) {
            if is_from_here {
                accounts.account(payer.key).unsettled.push((range, id));
            }
            if is_news_here {
                accounts.account(payee.key).undecided.push((Why::MayBePaid, id, amount));
            }
        }
    }

    fn is_unsettled(&self, entry: &Entry) -> bool {
        self.closing.is_unsettled(self.quorum, entry, self.lost_votes.get(&entry.id).copied().unwrap_or(0))
    }

    /// The bank has verified a proof of each credit, so a closing that rules one out is wrong.
    fn check_credit(&self, Credit { id, .. }: &Credit, logged: Option<Entry>) -> Result<()> {
        if logged.is_none_or(|entry| entry.state != Fate::Confirmed) {
            let may_be_missed =
                self.closing.may_miss_payments(self.quorum) || self.lost_votes.contains_key(id);
            ensure!(
                logged.map_or(may_be_missed, |entry| self.is_unsettled(&entry)),
                "the bank has verified payment {id}, which this closing rules out; do not use it, and tell whoever drew it up"
            );
            tracing::warn!(%id, "a payment to this bank is in no statement; have it settled by its receipt");
        }
        Ok(())
    }
}

/// The accounts that a marker with this reference opens. Eight random bytes come before them.
fn names_in(reference: &[u8]) -> impl Iterator<Item = u64> {
    let subject = reference.strip_prefix(&[0xfe, Purpose::Orders as u8]).unwrap_or_default();
    subject.as_chunks().0.iter().skip(1).map(|&name| u64::from_be_bytes(name)).filter(|&name| name != 0)
}
