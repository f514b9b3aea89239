//! What each account owns when format 1 ends: its deposits, plus what it received, less what it paid. No I/O.
//!
//! The journal gives the accounts and the deposits. Payments count as the closing has them, whether or not the bank had heard of
//! them. Releases play no part, so whatever dead payments and cancels had tied up is free again.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_bank::books::LostBefore;
use tallyline_protocol::{
    Amount, MAX_ISSUED_AHEAD, Offset, PaymentId, PublicKey, Range, SecretKey, Timestamp,
};

use super::journal::{News, Order, Proved, Purpose};

/// Format 1 refused a deposit that took an account's deposits beyond this.
const MOST_DEPOSITED: u128 = (1 << 63) - 1;

/// A confirmed payment to one of the bank's accounts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Credit {
    pub id: PaymentId,
    pub to: PublicKey,
    pub amount: Amount,
    /// No earlier than its `issued_at`.
    pub issued_by: Timestamp,
    /// Its place in the journal, if the bank heard of it.
    pub heard_at: Option<u64>,
    pub treatment: Treatment,
}

/// What the old bank is known to have done with a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Treatment {
    /// It credited it as it came, so it cannot have gone back.
    Credited,
    /// The same, and it is part of a sum in the books, which keep no amount for it.
    Summed,
    /// The books leave it out of the balance.
    Held,
    /// The books show that it has gone back.
    PaidBack,
    Undecided,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Deposit {
    pub amount: Amount,
    /// Its place in the journal.
    made_at: u64,
}

/// Why some money is in no opening, and waits for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Why {
    /// A payment from the account may have a receipt.
    HeldBack,
    /// A payment to the account may have a receipt.
    MayBePaid,
    /// A payment to the account may have gone back.
    MayHaveGoneBack,
    /// It was paid to an account that was never opened.
    NotOpen,
    /// The treasury has no room for it.
    TooLarge,
    /// The account has paid this much more than the journal says that it had.
    Overdrawn,
}

#[derive(Debug, Default)]
pub(super) struct OldAccount {
    pub is_open: bool,
    pub deposits: BTreeMap<String, Deposit>,
    pub deposited: u128,
    /// Deposits and credits.
    pub paid_in: u128,
    /// Its confirmed payments to others.
    pub paid: u128,
    /// Its other payments that may have a receipt.
    pub unsettled: Vec<(Range, PaymentId)>,
    /// Every payment to it that was issued later is in `paid_in`.
    pub paid_back_until: Option<Timestamp>,
    /// Payments in `paid_in` that may have been issued by then.
    pub early: Vec<Credit>,
    /// Payments in `paid_in` that the closing does not confirm, so the new bank may never hear of them.
    pub unlogged: Vec<Credit>,
    /// Payments to it that are not in `paid_in`, and have not gone back.
    pub undecided: Vec<(Why, PaymentId, Amount)>,
    /// Payments to it that have gone back.
    pub returned: Vec<PaymentId>,
    /// Its place in the journal.
    opened_at: u64,
}

/// Give it the whole journal, then [`Self::end_journal`], then the payments, and then call [`Self::finish`].
#[derive(Default)]
pub(super) struct Accounts {
    all: HashMap<PublicKey, OldAccount>,
    /// The offset of the highest marker that the journal knows, and of the highest that is confirmed.
    pub known_markers: Option<Offset>,
    logged_markers: Option<Offset>,
    /// The names of the accounts that confirmed markers open.
    logged_names: BTreeSet<u64>,
    place: u64,
    waiting: VecDeque<Order>,
    /// Each skip's place in the journal, and the latest date of a payment that may have gone back before it.
    skips: Vec<(u64, Timestamp)>,
    paid_back: HashSet<PaymentId>,
    /// The credits that the bank may have paid back.
    doubtful: Vec<Credit>,
}

impl Accounts {
    /// Returns the credit that the news tells of, which is counted only by [`Self::handle_credit`].
    pub fn handle_news(&mut self, news: News) -> Option<Credit> {
        self.place += 1;
        let heard_at = Some(self.place);
        let heard = |id, to, amount, issued_by, treatment| {
            Some(Credit { id, to, amount, issued_by, heard_at, treatment })
        };
        match news {
            News::Paid { issued_at, id, to, amount, .. } => {
                return heard(id, to, amount, issued_at, Treatment::Credited);
            }
            News::Doubtful(to, it) => return heard(it.id, to, it.amount, it.issued_at, Treatment::Undecided),
            News::Ordered(order) => self.waiting.push_back(order),
            News::CarriedOut(count) => self.carry_out(count),
            News::PaidBack(payment) => _ = self.paid_back.insert(payment.id),
            News::Found(markers) => {
                for (marker, proved) in markers {
                    self.known_markers = self.known_markers.max(Some(marker.offset));
                    if let (Purpose::Skip, Proved::Confirmed(time)) = (marker.purpose, proved) {
                        self.handle_skip(time + MAX_ISSUED_AHEAD);
                    }
                }
            }
            News::Signed(marker) => self.known_markers = self.known_markers.max(Some(marker.offset)),
            News::Void(..) | News::Complete | News::Kept(..) => {}
        }
        None
    }

    /// The orders that were saved would have taken effect at the bank's next start.
    pub fn end_journal(&mut self) {
        self.place += 1;
        self.carry_out(self.waiting.len());
    }

    /// A payment that was issued by this time, and is not credited yet, may have gone back in history that is lost.
    pub fn handle_skip(&mut self, until: Timestamp) {
        self.skips.push((self.place, until));
    }

    /// An order from the operator's own records, which the journal may lack. Give it after the journal's end.
    pub fn repeat(&mut self, order: Order) -> Result<()> {
        self.waiting.push_back(order.clone());
        self.carry_out(1);
        let Order::Deposit(key, name, amount) = order else { return Ok(()) };
        let account = self.account(key);
        ensure!(account.is_open, "the account has not been opened");
        let made = account.deposits.get(&name).map(|it| it.amount);
        ensure!(made == Some(amount), "that deposit was made with another amount, or is too large");
        Ok(())
    }

    /// A marker that the log has as confirmed, with the names of the accounts that it opens.
    pub fn handle_marker(&mut self, offset: Offset, names: impl Iterator<Item = u64>) {
        self.logged_markers = self.logged_markers.max(Some(offset));
        self.logged_names.extend(names);
    }

    pub fn logged_names(&self) -> &BTreeSet<u64> {
        &self.logged_names
    }

    /// Whether the bank has had orders confirmed that these accounts may lack.
    pub fn is_an_old_copy(&self) -> bool {
        self.logged_markers > self.known_markers
    }

    /// Takes each confirmed payment to the bank's accounts once.
    pub fn handle_credit(&mut self, credit: Credit) {
        match credit.treatment {
            Treatment::Credited => self.account(credit.to).receive(&credit),
            Treatment::Summed => {}
            Treatment::Held | Treatment::PaidBack | Treatment::Undecided => self.doubtful.push(credit),
        }
    }

    pub fn account(&mut self, key: PublicKey) -> &mut OldAccount {
        self.all.entry(key).or_default()
    }

    /// Decides the doubtful credits, and returns the accounts in the order of their keys. `heard` is the journal's credits again.
    pub fn finish<E>(
        mut self,
        bank_key: &SecretKey,
        heard: impl Iterator<Item = Result<Credit, E>>,
    ) -> Result<Vec<(PublicKey, OldAccount)>, E> {
        let returners = self.doubtful.iter().map(|it| self.all.remove(&returner_of(bank_key, it.id)));
        let returners: Vec<_> = returners.map(Option::unwrap_or_default).collect();
        if self.is_an_old_copy() {
            self.doubtful.iter().for_each(|credit| _ = self.all.entry(credit.to).or_default());
            for (key, account) in &mut self.all {
                // Validators vote only on an allowance, which only an open account got.
                let has_votes = account.paid > 0 || !account.unsettled.is_empty();
                account.is_open |= has_votes || self.logged_names.contains(&LostBefore::name_of(key));
            }
        }
        for (credit, returner) in std::mem::take(&mut self.doubtful).into_iter().zip(returners) {
            let has_gone_back = returner.paid > 0
                || credit.treatment == Treatment::PaidBack
                || self.paid_back.contains(&credit.id);
            let account = self.all.entry(credit.to).or_default();
            let due_at = credit.heard_at.unwrap_or(u64::MAX).max(account.opened_at);
            let is_skipped = credit.treatment == Treatment::Held
                || self.skips.iter().any(|&(place, until)| place < due_at && credit.issued_by <= until);
            let why = if is_skipped || !returner.unsettled.is_empty() {
                Why::MayHaveGoneBack
            } else {
                Why::NotOpen
            };
            if account.is_open && !has_gone_back && why == Why::NotOpen {
                account.receive(&credit);
                account.early.push(credit);
            } else if has_gone_back || account.stand_in_for(credit.id).is_none() {
                account.leave_out(&credit, (!has_gone_back).then_some(why));
            }
        }
        for credit in heard {
            let credit = credit?;
            let account = self.account(credit.to);
            let was_credited = matches!(credit.treatment, Treatment::Credited | Treatment::Summed);
            if was_credited && Some(credit.issued_by) <= account.paid_back_until {
                account.early.push(credit);
            }
        }
        let mut all = Vec::from_iter(self.all);
        all.sort_unstable_by_key(|(key, _)| *key);
        Ok(all)
    }

    fn carry_out(&mut self, count: usize) {
        let made_at = self.place;
        for order in self.waiting.drain(..count.min(self.waiting.len())) {
            let (Order::Open(key) | Order::Deposit(key, ..)) = order;
            let account = self.all.entry(key).or_default();
            match order {
                Order::Open(_) if !account.is_open => (account.is_open, account.opened_at) = (true, made_at),
                Order::Deposit(_, name, amount) if account.takes(&name, amount) => {
                    account.deposited += u128::from(amount.0);
                    account.paid_in += u128::from(amount.0);
                    account.name_deposit(name, amount, made_at);
                }
                Order::Open(_) | Order::Deposit(..) => {}
            }
        }
    }
}

impl OldAccount {
    /// Notes a deposit that is in its sums.
    pub fn name_deposit(&mut self, name: String, amount: Amount, made_at: u64) {
        self.deposits.insert(name, Deposit { amount, made_at });
    }

    /// The payments to or from it that its sums do not count, though they have a receipt or may have.
    pub fn left_out(&self) -> impl Iterator<Item = PaymentId> {
        let incoming = self.undecided.iter().map(|&(_, id, _)| id).chain(self.returned.iter().copied());
        incoming.chain(self.unsettled.iter().map(|&(_, id)| id))
    }

    fn takes(&self, name: &str, amount: Amount) -> bool {
        self.is_open
            && !self.deposits.contains_key(name)
            && self.deposited + u128::from(amount.0) <= MOST_DEPOSITED
    }

    /// The deposit that is named by a payment's id.
    fn stand_in_for(&self, id: PaymentId) -> Option<Deposit> {
        self.deposits.get(&id.to_string()).copied()
    }

    /// Of a payment and the deposit that stands in for it, only the first counts.
    fn receive(&mut self, credit: &Credit) {
        match self.stand_in_for(credit.id) {
            None => self.paid_in += u128::from(credit.amount.0),
            Some(deposit) if credit.heard_at.is_some_and(|heard_at| heard_at < deposit.made_at) => {
                self.paid_in = self.paid_in - u128::from(deposit.amount.0) + u128::from(credit.amount.0);
            }
            Some(_) => {}
        }
    }

    /// With no reason, the payment has gone back.
    fn leave_out(&mut self, credit: &Credit, why: Option<Why>) {
        // Such an order could be saved, but was refused when its turn came.
        if let Some(refused) = self.deposits.remove(&credit.id.to_string()) {
            self.paid_in -= u128::from(refused.amount.0);
        }
        self.paid_back_until = self.paid_back_until.max(Some(credit.issued_by));
        match why {
            Some(why) => self.undecided.push((why, credit.id, credit.amount)),
            None => self.returned.push(credit.id),
        }
    }
}

/// A bank of format 1 paid each payment back from an account of its own.
pub(super) fn returner_of(bank_key: &SecretKey, original: PaymentId) -> PublicKey {
    let seed = Sha256::digest([&b"tl/pay-back-key"[..], &bank_key.seed(), &original.0].concat());
    SecretKey::from_seed(seed.into()).public()
}

/// It signed its markers from this one.
pub(super) fn anchor_of(bank_key: &SecretKey) -> PublicKey {
    SecretKey::from_seed(Sha256::digest([&b"tl/anchor-key"[..], &bank_key.seed()].concat()).into()).public()
}
