//! A bank's decisions about money, with no I/O.
//!
//! An allowance is the sum of three things, and each is counted once by a name that is kept for ever: a
//! deposit by the name that the operator gave it, a payment by its id, and a release by its points. The name is
//! written together with the sum that it raised. So anything may be offered again, in any order, by anyone,
//! after any crash, and the sums come out the same.
//!
//! Only points below the limit are released. An allowance that these books never gave, from a leaked key or from before
//! they were rolled back, can put void points above it, and releasing those would mint money. Each is released when the
//! limit reaches it, so the points that an account can spend always come to its deposits and credits.
//!
//! A payment is either credited or paid back. That is settled when the bank first hears of it, under the same name. A bank
//! whose journal is new or from a backup may have settled it already. So it starts no pay-back for a payment from before then, and
//! credits one only when the log shows that it did not go back.

mod books;
mod line;
mod pay_back;
mod totals;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

pub use books::{Books, Changes};
pub use line::{Count, Stretch, Stretches};
pub use pay_back::Misdirected;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Amount, BankIndex, Network, Offset, Payment, PublicKey, Range, Timestamp, ValidatorSet,
};
use tallyline_service::api::archive::Feed;
pub use totals::{Credit, Posting, Totals};

/// Something that the bank's operator asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Opens an account.
    Open(PublicKey),
    /// Adds to an open account, once for each name.
    Deposit(PublicKey, String, Amount),
    /// Goes on from a journal that may lack some of what was done before this time. The bank gives this order itself.
    Resume(Timestamp),
}

/// Something that a verified proof has shown, without the proof. Taking it twice changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// A payment from someone else to one of the bank's accounts is confirmed.
    Paid(Incoming),
    /// Validators have stamped a cancel or a dead payment on this range of an account's line.
    Void(PublicKey, Range, ValidatorSet),
    /// A payment to this account is confirmed, and the account was not open.
    Misdirected(PublicKey, Misdirected),
}

/// As much of a confirmed payment as its payee's bank needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    /// Its name.
    pub credit: Credit,
    /// The payer's bank.
    pub from: BankIndex,
    /// The payee.
    pub to: PublicKey,
    /// How much.
    pub amount: Amount,
}

/// Why an order is not carried out. Repeating it cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refused {
    #[error("the account has not been opened")]
    NotOpen,
    #[error("a deposit of that name was made with another amount, {0}")]
    Conflict(Amount),
    #[error("the account has room for deposits of only {0} more")]
    TooLarge(Amount),
}

/// The books as they will be once [`Ledger::into_changes`] has been written.
#[derive(Debug)]
pub struct Ledger<'a, B> {
    network: &'a Network,
    bank: BankIndex,
    books: &'a B,
    changes: Changes,
    pay_back_from: Option<Timestamp>,
    paid_back: BTreeSet<Credit>,
}

impl<'a, B: Books> Ledger<'a, B> {
    /// Starts from `books`, which nobody else may change meanwhile.
    pub fn new(network: &'a Network, bank: BankIndex, books: &'a B) -> Self {
        Self {
            network,
            bank,
            books,
            changes: Changes::default(),
            pay_back_from: None,
            paid_back: BTreeSet::new(),
        }
    }

    /// Pays back what was confirmed from this time on for an account that is not open. Any other payment to such an
    /// account is credited, and waits there.
    pub fn paying_back_from(self, pay_back_from: Option<Timestamp>) -> Self {
        Self { pay_back_from, ..self }
    }

    /// The payments of a feed that the bank may have paid back and forgotten, even if it pays nothing back now. Before it
    /// takes the feed, it must learn which it did, for [`Self::knowing_paid_back`].
    pub fn in_doubt(&self, feed: &Feed, whole_since: Timestamp) -> Result<Vec<Misdirected>, B::Error> {
        let mut found = Vec::new();
        for (confirmation, Payment { terms, .. }) in &feed.confirmed {
            let credit = (terms.issued_at, confirmation.id());
            if confirmation.timestamp() < whole_since
                && terms.payee.bank == self.bank
                && terms.can_be_paid_back()
                && !self.is_posted(&credit)?
            {
                found.push(Misdirected { payer: terms.payer, credit, amount: terms.amount });
            }
        }
        Ok(found)
    }

    /// Credits none of these, whose pay-backs are in the log.
    pub fn knowing_paid_back(self, paid_back: BTreeSet<Credit>) -> Self {
        Self { paid_back, ..self }
    }

    /// Carries out an order, unless that was done before.
    pub fn handle_order(&mut self, order: &Order) -> Result<Result<(), Refused>, B::Error> {
        match order {
            Order::Open(account) if !self.totals(account)?.open => self.totals_mut(account)?.open = true,
            Order::Open(_) => {}
            Order::Resume(time) => self.changes.whole_since = Some(*time),
            Order::Deposit(account, ..) if !self.totals(account)?.open => return Ok(Err(Refused::NotOpen)),
            Order::Deposit(account, name, amount) => {
                let Ok(unwritten) = self.changes.deposit(account, name);
                match unwritten.or(self.books.deposit(account, name)?) {
                    Some(made) if made != *amount => return Ok(Err(Refused::Conflict(made))),
                    Some(_) => {}
                    None => {
                        let room = self.totals(account)?.room_for_deposits();
                        if room < *amount {
                            return Ok(Err(Refused::TooLarge(room)));
                        }
                        self.changes.deposits.insert((*account, name.clone()), *amount);
                        self.raise_limit(account, |totals| totals.deposited += u128::from(amount.0))?;
                    }
                }
            }
        }
        Ok(Ok(()))
    }

    /// Credits and releases all that a verified feed shows, and ignores what concerns other banks. Returns the news
    /// that changed the books, in order: with that alone, [`Self::handle_news`] makes the same changes.
    pub fn handle_feed(&mut self, feed: &Feed) -> Result<Vec<News>, B::Error> {
        let (network, bank, mut fresh) = (self.network, self.bank, Vec::new());
        for (confirmation, Payment { terms, .. }) in &feed.confirmed {
            let (credit, to, amount) = ((terms.issued_at, confirmation.id()), terms.payee.key, terms.amount);
            // A cancel comes back as a release, by points, which is what stops it from coming back twice.
            if terms.payee.bank != bank || terms.is_self_payment() || self.is_posted(&credit)? {
                continue;
            }
            let is_recent = self.pay_back_from.is_some_and(|from| from <= confirmation.timestamp());
            let is_misdirected = is_recent && terms.can_be_paid_back() && !self.totals(&to)?.open;
            fresh.push(if is_misdirected || self.paid_back.contains(&credit) {
                self.owe(to, Misdirected { payer: terms.payer, credit, amount })
            } else {
                self.credit(Incoming { credit, from: terms.payer.bank, to, amount })?
            });
        }
        let cancels =
            feed.confirmed.iter().map(|(_, payment)| &payment.terms).filter(|it| it.is_self_payment());
        let cancels = cancels.map(|terms| (terms.payer, terms.range(), ValidatorSet::all(network.quorum())));
        let void = cancels.chain(feed.void.iter().map(|void| (void.payer, void.range, void.voters)));
        let void = void.filter(|(payer, ..)| payer.bank == bank);
        for news in void.map(|(payer, range, voters)| News::Void(payer.key, range, voters)) {
            fresh.extend(self.handle_news(&news)?.then_some(news));
        }
        Ok(fresh)
    }

    /// Takes news that a feed once brought, and says whether the books lacked it.
    pub fn handle_news(&mut self, news: &News) -> Result<bool, B::Error> {
        match *news {
            News::Paid(Incoming { credit, .. }) | News::Misdirected(_, Misdirected { credit, .. })
                if self.is_posted(&credit)? =>
            {
                return Ok(false);
            }
            News::Paid(incoming) => self.credit(incoming)?,
            News::Misdirected(to, misdirected) => self.owe(to, misdirected),
            News::Void(account, range, voters) => return self.count_void(account, range, voters),
        };
        Ok(true)
    }

    /// What to write.
    pub fn into_changes(self) -> Changes {
        self.changes
    }

    fn credit(
        &mut self,
        incoming @ Incoming { credit, from, to, amount }: Incoming,
    ) -> Result<News, B::Error> {
        let posting = self.raise_limit(&to, |totals| totals.receive(from, amount))?;
        self.changes.credits.insert(credit, (to, posting));
        Ok(News::Paid(incoming))
    }

    fn owe(&mut self, to: PublicKey, misdirected: Misdirected) -> News {
        self.changes.credits.insert(misdirected.credit, (to, Posting::PaidBack));
        self.changes.misdirected.insert(misdirected);
        News::Misdirected(to, misdirected)
    }

    fn is_posted(&self, credit: &Credit) -> Result<bool, B::Error> {
        Ok(self.changes.credits.contains_key(credit) || self.books.posting(credit)?.is_some())
    }

    fn count_void(
        &mut self,
        account: PublicKey,
        range: Range,
        voters: ValidatorSet,
    ) -> Result<bool, B::Error> {
        let fatal = self.network.quorum().fatal();
        // For each range, how many of these validators had not been counted there.
        let mut new = BTreeMap::new();
        if voters.len() >= fatal {
            new.insert(range, fatal);
        } else {
            for voter in voters.iter() {
                for range in self.raise_count((account, Some(voter)), range, (1, 1))? {
                    *new.entry(range).or_default() += 1;
                }
            }
        }
        let (has_new_voters, mut releasable) = (voters.len() < fatal && !new.is_empty(), Vec::new());
        for (range, voters) in new {
            releasable.extend(self.raise_count((account, None), range, (voters, fatal))?);
        }
        let Some(end) = releasable.iter().map(|points| points.end).max() else { return Ok(has_new_voters) };
        self.raise_limit(&account, |totals| {
            let within = Range::below(totals.limit());
            let points = releasable.iter().filter_map(|points| points.intersection(&within));
            totals.released += points.map(|points| u128::from(points.amount().0)).sum::<u128>();
            totals.releasable_end = totals.releasable_end.max(end);
        })?;
        Ok(true)
    }

    /// Returns the points that have only now reached the most.
    fn raise_count(
        &mut self,
        count: Count,
        range: Range,
        step: (usize, usize),
    ) -> Result<Vec<Range>, B::Error> {
        let (mut old, mut point) = (Vec::new(), Offset(range.start.0.saturating_sub(1)));
        while let Some(stretch) = self.stretch(count, point)?.filter(|it| it.range.start <= range.end) {
            point = stretch.range.end;
            old.push(stretch);
        }
        let raised = line::raise(&old, range, step);
        self.changes.stretches.replace(count, &old, &raised.stretches);
        Ok(raised.filled)
    }

    /// Makes a change to an account's sums, and releases the points that its limit then passes.
    fn raise_limit<T>(
        &mut self,
        account: &PublicKey,
        change: impl FnOnce(&mut Totals) -> T,
    ) -> Result<T, B::Error> {
        let totals = self.totals_mut(account)?;
        let (mut point, outcome) = (totals.limit(), change(totals));
        let (mut limit, end) = (totals.limit(), totals.releasable_end);
        while point < limit.min(end)
            && let Some(Stretch { range, voters }) = self.stretch((*account, None), point)?
            && range.start < limit
        {
            if voters == self.network.quorum().fatal() {
                let totals = self.totals_mut(account)?;
                totals.released += u128::from(range.end.0 - range.start.max(point).0);
                limit = totals.limit();
            }
            point = range.end;
        }
        Ok(outcome)
    }

    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>, B::Error> {
        // Whatever has been joined or changed is covered by what took its place, which therefore starts no later.
        let both = [self.changes.stretches.after(count, point), self.books.stretch(count, point)?];
        Ok(both.into_iter().flatten().min_by_key(|stretch| stretch.range.start.max(point)))
    }

    fn totals(&self, account: &PublicKey) -> Result<Totals, B::Error> {
        self.changes
            .totals
            .get(account)
            .map_or_else(|| self.books.totals(account), |totals| Ok(totals.clone()))
    }

    fn totals_mut(&mut self, account: &PublicKey) -> Result<&mut Totals, B::Error> {
        Ok(match self.changes.totals.entry(*account) {
            Entry::Occupied(changed) => changed.into_mut(),
            Entry::Vacant(unchanged) => unchanged.insert(self.books.totals(account)?),
        })
    }
}
