//! What the bank says, and what a payer does when that is too little.
//!
//! A bank learns of releases from the archives, and may have lost them, so one that falls short is handed the saved proofs.

use std::time::Duration;

use tallyline_protocol::{Allowance, Amount, Timestamp};

use super::{PATIENCE, POLL, Payer};
use crate::question::Question;
use crate::{Action, BankAnswer, Declined, Entry, Now, Task, Ticket, Wait};

/// How many proofs are handed to the bank each time that it has released too little.
const AT_ONCE: usize = 32;
/// For how long a doubted allowance is not used. A bank that hangs must leave a payment the rest of its second.
const DOUBT: Duration = Duration::from_millis(300);

/// The bank's last word. Nothing proves it, and it decides only whether to wait.
#[derive(Clone, Debug)]
pub(super) struct Bank {
    pub question: Question,
    pub horizon: Option<Timestamp>,
    /// While the allowance is doubted: the question that will settle that, and the steady time at which it is used anyway.
    pub doubt: Option<(u64, Timestamp)>,
    last: BankAnswer,
    /// Whether the next question must be fresh, since a task still lacks money after an answer.
    wants_fresh: bool,
    /// Whether the latest question was fresh.
    is_fresh: bool,
    /// The last fresh question that it has answered with an allowance.
    freshly_answered: u64,
    released: Option<u128>,
    /// How many of the newest releases have been handed over since it fell short.
    handed: usize,
    /// What it had counted as spent when the receipts were last handed in again.
    counted: Option<u128>,
}

impl Bank {
    pub fn new() -> Self {
        Self {
            question: Question::new(POLL),
            horizon: None,
            doubt: None,
            last: BankAnswer::Silent,
            wants_fresh: false,
            is_fresh: false,
            freshly_answered: 0,
            released: None,
            handed: 0,
            counted: None,
        }
    }

    /// The allowance may be revoked, in which case whatever is signed under it dies.
    pub fn handle_doubt(&mut self, now: Timestamp) {
        self.doubt = Some((self.question.next_serial(), now + DOUBT));
    }

    pub fn advance(&mut self, now: Timestamp) {
        self.doubt.take_if(|&mut (serial, until)| self.question.has_answered(serial) || until <= now);
        if self.doubt.is_some() {
            self.question.want();
        }
    }

    /// The question to ask now, if any.
    pub fn poll(&mut self, now: Timestamp) -> Option<Action> {
        self.question.poll(now)?;
        self.is_fresh = self.wants_fresh;
        Some(Action::AskBank { fresh: self.is_fresh })
    }

    /// Whether it has answered the question `serial`, or a later one, with an allowance.
    pub fn has_shown_the_account(&self, serial: u64) -> bool {
        self.question.has_answered(serial) && matches!(self.last, BankAnswer::Account { .. })
    }

    /// How much more than this total it has given back.
    pub fn beyond(&self, released: Amount) -> Amount {
        let given = self.released.map_or(0, |total| total.try_into().unwrap_or(u64::MAX));
        Amount(given.saturating_sub(released.0))
    }

    /// How much of a total that is released it has yet to give back.
    pub fn owed(&self, released: Amount) -> Amount {
        let given = self.released.and_then(|total| total.try_into().ok()).unwrap_or(u64::MAX);
        Amount(released.0.saturating_sub(given))
    }
}

impl Payer {
    /// The answer to [`Action::AskBank`].
    pub fn handle_bank(&mut self, now: Now, answer: BankAnswer) {
        self.bank.question.handle_answer(now.steady);
        self.bank.wants_fresh = false;
        if self.bank.is_fresh && matches!(answer, BankAnswer::Account { .. }) {
            self.bank.freshly_answered = self.bank.question.next_serial() - 1;
        }
        self.handle_account(answer, self.bank.is_fresh);
    }

    /// Has the bank asked, though nothing waits for its answer.
    pub fn handle_checkup(&mut self) {
        self.bank.question.want();
    }

    /// The bank gives this key no pass to a closed network, so no task that waits for its turn will get one.
    pub fn handle_shut_out(&mut self) {
        for ticket in self.jobs.queued.clone() {
            self.answer(ticket, Err(Declined::OtherKey));
        }
    }

    /// An answer from the bank that the payer did not ask for. One that is not fresh always has a horizon, which says nothing.
    pub fn handle_account(&mut self, answer: BankAnswer, is_fresh: bool) {
        self.bank.last = answer;
        self.jobs.review_all();
        let BankAnswer::Account { allowance, released, horizon } = answer else { return };
        self.bank.released = Some(released);
        if is_fresh {
            self.bank.horizon = horizon;
        }
        self.handle_allowance(allowance);
        if self.bank.owed(self.line.released.amount()).0 == 0 {
            self.bank.handed = 0;
            return;
        }
        // The bank does not say which points it lacks. So the newest proofs go first, then older ones, and after the oldest the
        // newest again.
        let entries: Vec<_> = self
            .line
            .releases
            .iter()
            .rev()
            .skip(self.bank.handed)
            .take(AT_ONCE)
            .map(|&(entry, _)| entry)
            .collect();
        self.bank.handed = (self.bank.handed + entries.len()) % self.line.releases.len();
        self.act(Action::HandToBank(entries));
    }

    /// A bank counts a daily limit from this total, which its books show as spent. Says whether the archives should be offered
    /// every receipt again: a task lacks money, and the bank and they may have lost some of those payments.
    pub fn handle_counted(&mut self, counted: u128) -> bool {
        counted < u128::from(self.line.spent())
            && self.jobs.all().any(|job| job.short.is_some())
            && self.bank.counted.replace(counted) != Some(counted)
    }

    /// Takes a verified allowance, if it is for this key and newer than the last.
    pub fn handle_allowance(&mut self, allowance: Allowance) {
        let rank = |it: Allowance| (it.term, it.generation, it.limit, it.floor);
        if self.line.allowance.map(rank) < Some(rank(allowance)) && self.is_signer_of(&allowance) {
            self.record(Entry::Allowed(Box::new(allowance)), None);
            self.review_doubt();
            if self.line.limit() < self.line.goal() {
                self.bank.question.hurry();
                self.list.hurry();
            }
        }
    }

    /// Why the bank, by its last word, gives this key no allowance. It has then revoked the one that is saved, or soon will.
    pub fn refusal_by_bank(&self) -> Option<Declined> {
        match self.bank.last {
            BankAnswer::Frozen => Some(Declined::Frozen),
            BankAnswer::Closed => Some(Declined::Closed),
            BankAnswer::Account { allowance, .. } if !self.is_signer_of(&allowance) => {
                let age = |it: Allowance| (it.term, it.generation);
                (self.line.allowance.map(age) < Some(age(allowance))).then_some(Declined::OtherKey)
            }
            _ => None,
        }
    }

    /// Forgets an allowance that names another signer, since the log may have been written with an earlier key of the account.
    pub(super) fn drop_anothers_allowance(&mut self) {
        if self.line.allowance.is_some_and(|allowance| !self.is_signer_of(&allowance)) {
            self.line.allowance = None;
        }
    }

    /// Whether an allowance is for this key.
    pub fn is_signer_of(&self, allowance: &Allowance) -> bool {
        allowance.signer.unwrap_or(self.account.key) == self.signer.key.public()
    }

    /// A task needs the limit to be higher by `lacking`. It waits for what the bank owes, and briefly for a credit.
    pub(super) fn await_money(&mut self, now: Now, ticket: Ticket, lacking: u64) {
        let released = self.line.released.amount();
        let (is_owed, job) = (lacking <= self.bank.owed(released).0, self.jobs.get_mut(ticket));
        // A pay-back does not wait for a credit, since the till would keep other programs out of the wallet meanwhile.
        let is_pay_back = matches!(job.task, Task::PayBack(_));
        self.bank.question.want();
        job.wait = Some(if is_owed && lacking > 0 { Wait::Release } else { Wait::Bank });
        let (since, serial) = *job.short.get_or_insert((now.steady, self.bank.question.next_serial()));
        let is_late = now.steady.since(since) >= PATIENCE;
        self.bank.wants_fresh |= !is_owed && self.bank.question.has_answered(serial);
        let is_checked = self.bank.freshly_answered >= serial;
        let declined = match self.bank.last {
            _ if !self.bank.question.has_answered(serial) => return,
            BankAnswer::Refused => Declined::NoAllowance,
            BankAnswer::Frozen => Declined::Frozen,
            BankAnswer::Closed => Declined::Closed,
            BankAnswer::Silent if is_late => Declined::NoAllowance,
            BankAnswer::Account { .. } if (is_late || is_pay_back) && !is_owed && is_checked => {
                let spendable = self.balance().spendable;
                match self.bank.horizon {
                    None => Declined::Insufficient { spendable },
                    // A bank that is only slow says more at the next question.
                    Some(_) if !is_pay_back && now.steady.since(since) < 2 * PATIENCE => return,
                    Some(_) => Declined::BankBehind { spendable },
                }
            }
            _ => return,
        };
        self.answer(ticket, Err(declined));
    }
}
