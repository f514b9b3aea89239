//! A bank's decisions about money, with no I/O.
//!
//! An allowance is the sum of three things, and each is counted once by a name that is kept for ever: a
//! deposit by the name that the operator gave it, a payment by its id, and a release by its points. The name is
//! written together with the sum that it raised. So anything may be offered again, in any order, by anyone,
//! after any crash, and the sums come out the same. A deposit whose name is a payment's id stands for that payment, which the
//! bank may have lost. Whichever of the two comes second adds nothing.
//!
//! Only points below the limit are released. An allowance that these books never gave, from a leaked key or from before
//! they were rolled back, can put void points above it, and releasing those would mint money. Each is released when the
//! limit reaches it, so the points that an account can spend always come to its deposits and credits.
//!
//! A payment is either credited or paid back. The journal cannot be trusted with that choice, since it may be an old copy, and
//! nothing shows that. So the validators order the two things that decide it, as [`Marker`]s:
//!
//! - An account is opened only under a confirmed marker, and only once one has [named](Name) it. Its signer knew every lower
//!   one, and never credits a payment that one of those may send back.
//! - A payment goes back only under a confirmed marker. Its signer knew every lower one too, and none of them names the account.

mod anchor;
mod books;
mod calendar;
mod floors;
mod line;
mod marker;
mod names;
mod pay_back;
mod signer;
mod totals;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

pub use anchor::Anchor;
pub use books::{Books, Changes, Pending};
pub use calendar::Calendar;
pub use floors::{FloorStep, Floors, floor_cancel, surveyed_floor};
pub use line::{Count, Stretch, Stretches};
pub use marker::{AnchorKey, Finding, Marker, Proved, Purpose};
pub use names::{Name, Named};
pub use pay_back::{Misdirected, Unclaimed};
use serde::{Deserialize, Serialize};
pub use signer::Signer;
use tallyline_protocol::{
    Account, Amount, BankIndex, Network, Offset, Payment, PaymentId, PublicKey, Range, ValidatorSet,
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
}

/// How far an order has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It takes effect once a marker is confirmed.
    Waiting,
    /// It has taken effect.
    Done,
}

/// An entry of the journal. The books are a function of these, in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// A payment from someone else to one of the bank's accounts is confirmed, and cannot go back.
    Paid(Incoming),
    /// Validators have voted yes in round 0 for a cancel or a dead payment on this range of an account's line.
    Void(PublicKey, Range, ValidatorSet),
    /// A payment to this account is confirmed, and may have to go back.
    Doubtful(PublicKey, Misdirected),
    /// The operator has given an order, which waits.
    Ordered(Order),
    /// The bank has signed a marker.
    Signed(Marker),
    /// Validators have voted for markers.
    Found(Finding),
    /// So many of the orders that wait have their marker, and take effect.
    CarriedOut(usize),
    /// The operator has said that no account and no deposit is missing.
    Complete,
    /// This payment may have been credited by books that are lost. It waits for its account, and never goes back.
    Kept(Unclaimed),
    /// This payment's pay-back is confirmed. Nobody may be able to show that again, since archives can lose history.
    PaidBack(Misdirected),
    /// The archives have held the proofs that allow this floor for long enough.
    Floor(PublicKey, Offset),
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

/// Why an order is not carried out. Repeating it cannot help, unless it is [`Refused::Undecided`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refused {
    #[error("the account has not been opened")]
    NotOpen,
    #[error("a deposit of that name was made with another amount, {0}")]
    Conflict(Amount),
    #[error("the account has room for deposits of only {0} more")]
    TooLarge(Amount),
    #[error("the name is the id of a payment that went back to its payer")]
    PaidBack,
    #[error("the name is the id of a payment that a marker may yet send back to its payer")]
    Undecided,
}

/// The books as they will be once [`Ledger::into_changes`] has been written.
#[derive(Debug)]
pub struct Ledger<'a, B> {
    network: &'a Network,
    anchor: Account,
    books: &'a B,
    changes: Changes,
    /// The books' own, once it has been read.
    pending: Option<Pending>,
    news: Vec<News>,
}

impl<'a, B: Books> Ledger<'a, B> {
    /// Starts from the `books` of the bank that has this `anchor`. Nobody else may change them meanwhile.
    pub fn new(network: &'a Network, anchor: Account, books: &'a B) -> Self {
        Self { network, anchor, books, changes: Changes::default(), pending: None, news: Vec::new() }
    }

    /// Lets an order wait for a marker, unless it does so already or is done.
    pub fn handle_order(&mut self, order: &Order) -> Result<Result<Progress, Refused>, B::Error> {
        let (Order::Open(account) | Order::Deposit(account, ..)) = order;
        if *account == self.anchor.key {
            return Ok(Err(Refused::NotOpen));
        }
        let (progress, waiting) = (self.check(order)?, &self.pending()?.orders);
        if progress == Ok(Progress::Done) || waiting.contains(order) {
            return Ok(Ok(progress.unwrap_or(Progress::Waiting)));
        }
        match progress {
            Err(Refused::NotOpen) if waiting.contains(&Order::Open(*account)) => {}
            Err(refused) => return Ok(Err(refused)),
            Ok(_) => {}
        }
        self.handle_news(News::Ordered(order.clone()))?;
        Ok(Ok(Progress::Waiting))
    }

    /// Takes all that a verified feed shows, and ignores what concerns other banks or the lines of format 1.
    pub fn handle_feed(&mut self, feed: &Feed) -> Result<(), B::Error> {
        let (everyone, anchor) = (ValidatorSet::all(self.network.quorum()), self.anchor);
        let mut void = Vec::new();
        for (confirmation, Payment { terms, .. }) in &feed.confirmed {
            let (credit, to, amount) = ((terms.issued_at, confirmation.id()), terms.payee.key, terms.amount);
            let news = if terms.payee.bank != anchor.bank || terms.check_current().is_err() {
                continue;
            } else if let Some(marker) = Marker::of(terms).filter(|_| terms.payer == anchor) {
                News::Found(Finding(vec![(marker, Proved::Confirmed(confirmation.timestamp()))]))
            } else if terms.is_self_payment() {
                // A cancel comes back as a release, by points, which is what stops it from coming back twice.
                void.push((terms.payer, terms.range(), everyone));
                continue;
            } else {
                match self.posting(&credit)? {
                    None if !terms.can_be_paid_back() || self.is_claimed(&to, &credit)? => {
                        News::Paid(Incoming { credit, from: terms.payer.bank, to, amount })
                    }
                    None | Some(Posting::Marked) => {
                        News::Doubtful(to, Misdirected { payer: terms.payer, credit, amount })
                    }
                    Some(_) => continue,
                }
            };
            self.handle_news(news)?;
        }
        void.extend(feed.void.iter().map(|void| (void.payer, void.range, void.voters)));
        for (payer, range, voters) in void {
            if payer.bank == anchor.bank && payer != anchor {
                self.handle_news(News::Void(payer.key, range, voters))?;
            }
        }
        Ok(())
    }

    /// Takes one piece of news, and says whether the books lacked it.
    pub fn handle_news(&mut self, news: News) -> Result<bool, B::Error> {
        let is_new = match &news {
            News::Paid(incoming) if self.posting(&incoming.credit)?.is_some() => false,
            News::Paid(incoming) => self.credit(*incoming).map(|()| true)?,
            News::Doubtful(to, payment) => self.take_doubtful(*to, *payment)?,
            News::Void(account, range, voters) => self.count_void(*account, *range, *voters)?,
            News::Ordered(order) => self.change(|pending| pending.orders.push(order.clone()))?,
            News::Signed(marker) => self.change(|pending| pending.anchor.handle_signed(*marker))?,
            News::Found(finding) => self.take_finding(finding)?,
            News::CarriedOut(count) => self.carry_out(*count)?,
            News::Complete => self.change(|pending| pending.anchor.handle_complete())?,
            News::Kept(unclaimed) => self.changes.kept.insert(*unclaimed),
            News::PaidBack(payment) => self.changes.paid_back.insert(*payment),
            News::Floor(account, floor) => self.raise_floor(account, *floor)?,
        };
        self.news.extend(is_new.then_some(news));
        Ok(is_new)
    }

    /// What is under way.
    pub fn pending(&mut self) -> Result<&Pending, B::Error> {
        if self.pending.is_none() {
            self.pending = Some(self.books.pending()?);
        }
        Ok(self.changes.pending.as_ref().or(self.pending.as_ref()).expect("it has been read"))
    }

    /// What to write: first the news that changed anything, with which alone [`Self::handle_news`] makes the same changes.
    pub fn into_changes(self) -> (Vec<News>, Changes) {
        (self.news, self.changes)
    }

    /// Says whether anything changed.
    fn change(&mut self, change: impl FnOnce(&mut Pending)) -> Result<bool, B::Error> {
        let before = self.pending()?;
        let mut after = before.clone();
        change(&mut after);
        let has_changed = after != *before;
        if has_changed {
            self.changes.pending = Some(after);
        }
        Ok(has_changed)
    }

    /// What would come of an order if it took effect now.
    fn check(&mut self, order: &Order) -> Result<Result<Progress, Refused>, B::Error> {
        let (Order::Open(account) | Order::Deposit(account, ..)) = order;
        let totals = self.totals(account)?;
        let Order::Deposit(_, name, amount) = order else {
            return Ok(Ok(if totals.open { Progress::Done } else { Progress::Waiting }));
        };
        let mut undecided = self.pending()?.anchor.undecided.iter().filter_map(|(it, _)| it.sends_back());
        let may_go_back = undecided.any(|(_, id)| id.to_string() == *name);
        Ok(match self.deposit(account, name)? {
            Some(made) if made != *amount => Err(Refused::Conflict(made)),
            Some(_) => Ok(Progress::Done),
            None if self.posting_named(account, name)? == Some(Posting::PaidBack) => Err(Refused::PaidBack),
            None if may_go_back => Err(Refused::Undecided),
            None if totals.room_for_deposits() < *amount => {
                Err(Refused::TooLarge(totals.room_for_deposits()))
            }
            None if !totals.open => Err(Refused::NotOpen),
            None => Ok(Progress::Waiting),
        })
    }

    /// One that must now be refused is dropped. Its sender learns that by giving it again.
    fn carry_out(&mut self, count: usize) -> Result<bool, B::Error> {
        let mut orders = Vec::new();
        self.change(|pending| orders.extend(pending.orders.drain(..count.min(pending.orders.len()))))?;
        for order in &orders {
            match order {
                _ if self.check(order)? != Ok(Progress::Waiting) => {}
                Order::Open(account) => self.open(account)?,
                Order::Deposit(account, name, amount) => {
                    self.changes.deposits.insert((*account, name.clone()), *amount);
                    let posting = self.posting_named(account, name)?;
                    if let Some(Posting::Held(held)) = posting {
                        self.totals_mut(account)?.held -= u128::from(held.0);
                    }
                    if posting != Some(Posting::Credited) {
                        self.raise_limit(account, |totals| totals.deposited += u128::from(amount.0))?;
                    }
                }
            }
        }
        Ok(!orders.is_empty())
    }

    fn open(&mut self, account: &PublicKey) -> Result<(), B::Error> {
        // The bank knows every marker below the one that opens the account, and none above it sends back a payment to it.
        let Anchor { sent_back_until, skipped_until, .. } = self.pending()?.anchor;
        let totals = self.totals_mut(account)?;
        (totals.open, totals.paid_back_until) = (true, sent_back_until.max(skipped_until));
        self.change(|pending| pending.has_accounts = true)?;
        self.note_name(Name::of(account), |named| named.is_open = true)?;
        let Ok(unwritten) = self.changes.unclaimed_by(account);
        // In one order however the writes were batched, since it decides what is held if the line has too little room.
        let mut unclaimed = [self.books.unclaimed_by(account)?, unwritten].concat();
        unclaimed.sort_unstable_by_key(|it| it.number);
        for unclaimed in unclaimed {
            self.changes.unclaimed.insert(unclaimed, false);
            self.review(&unclaimed.credit)?;
        }
        Ok(())
    }

    /// Whether a payment that could be paid back, and has no confirmed marker, is to be credited.
    fn is_claimed(&mut self, to: &PublicKey, credit: &Credit) -> Result<bool, B::Error> {
        let anchor = &self.pending()?.anchor;
        let is_free = !anchor.may_send_back(credit) && Some(credit.0) > anchor.skipped_until;
        Ok(is_free && self.totals(to)?.open)
    }

    fn take_doubtful(&mut self, to: PublicKey, payment: Misdirected) -> Result<bool, B::Error> {
        let Misdirected { payer, credit, amount } = payment;
        match self.posting(&credit)? {
            Some(Posting::Marked) => self.owe(to, payment),
            Some(_) => return Ok(false),
            None => {
                let unclaimed = Unclaimed { to, payer, credit, amount, number: self.pending()?.unclaimed };
                self.changes
                    .pending
                    .get_or_insert_with(|| self.pending.clone().expect("it has been read"))
                    .unclaimed += 1;
                self.changes.credits.insert(credit, (to, Posting::Waiting(unclaimed)));
                if self.totals(&to)?.open {
                    self.review(&credit)?;
                } else {
                    self.changes.unclaimed.insert(unclaimed, true);
                }
            }
        }
        Ok(true)
    }

    fn take_finding(&mut self, finding: &Finding) -> Result<bool, B::Error> {
        let mut decided = Vec::new();
        let mut is_new = self.change(|pending| decided = pending.anchor.handle_finding(finding))?;
        for (marker, proved) in finding.0.iter().filter(|(_, proved)| *proved != Proved::Dead) {
            for name in marker.names() {
                let is_confirmed = matches!(proved, Proved::Confirmed(_));
                is_new |= self.note_name(name, |named| named.is_confirmed |= is_confirmed)?;
            }
        }
        let confirmed = finding.0.iter().filter(|(_, proved)| matches!(proved, Proved::Confirmed(_)));
        for credit in confirmed.filter_map(|(marker, _)| marker.sends_back()) {
            is_new |=
                self.change(|it| it.anchor.undecided.retain(|(it, _)| it.sends_back() != Some(credit)))?;
            match self.posting(&credit)? {
                None => _ = self.changes.credits.insert(credit, (self.anchor.key, Posting::Marked)),
                Some(Posting::Waiting(unclaimed @ Unclaimed { to, payer, amount, .. })) => {
                    self.changes.unclaimed.insert(unclaimed, false);
                    self.owe(to, Misdirected { payer, credit, amount });
                }
                Some(_) => continue,
            }
            is_new = true;
        }
        decided.iter().try_for_each(|credit| self.review(credit))?;
        Ok(is_new)
    }

    /// Ends a payment's wait, if its account is open and no marker that the bank knows can send it back.
    fn review(&mut self, credit: &Credit) -> Result<(), B::Error> {
        let Some(Posting::Waiting(Unclaimed { to, payer, amount, .. })) = self.posting(credit)? else {
            return Ok(());
        };
        if !self.totals(&to)?.open || self.pending()?.anchor.may_send_back(credit) {
            return Ok(());
        }
        if self.is_claimed(&to, credit)? || self.deposit(&to, &credit.1.to_string())?.is_some() {
            self.credit(Incoming { credit: *credit, from: payer.bank, to, amount })?;
        } else {
            self.totals_mut(&to)?.held += u128::from(amount.0);
            self.changes.credits.insert(*credit, (to, Posting::Held(amount)));
        }
        Ok(())
    }

    fn is_unclaimed(&self, unclaimed: &Unclaimed) -> Result<bool, B::Error> {
        Ok(self.posting(&unclaimed.credit)? == Some(Posting::Waiting(*unclaimed))
            && !self.totals(&unclaimed.to)?.open)
    }

    /// Whether the bank may have credited this payment on other disks.
    fn may_be_credited(&mut self, unclaimed: &Unclaimed) -> Result<bool, B::Error> {
        Ok(Some(unclaimed.credit.0) <= self.pending()?.anchor.kept_until || self.is_named(&unclaimed.to)?)
    }

    fn credit(&mut self, Incoming { credit, from, to, amount }: Incoming) -> Result<(), B::Error> {
        let posting = match self.deposit(&to, &credit.1.to_string())? {
            Some(_) => Posting::Credited,
            None => self.raise_limit(&to, |totals| totals.receive(from, amount))?,
        };
        self.changes.credits.insert(credit, (to, posting));
        Ok(())
    }

    fn owe(&mut self, to: PublicKey, misdirected: Misdirected) {
        self.changes.credits.insert(misdirected.credit, (to, Posting::PaidBack));
        self.changes.misdirected.insert(misdirected);
    }

    fn posting(&self, credit: &Credit) -> Result<Option<Posting>, B::Error> {
        let found =
            self.changes.credits.get(credit).map_or_else(|| self.books.posting(credit), |it| Ok(Some(*it)));
        Ok(found?.map(|(_, posting)| posting))
    }

    /// What was done with the payment to this account whose id is a deposit's name, if there is one.
    fn posting_named(&self, account: &PublicKey, name: &str) -> Result<Option<Posting>, B::Error> {
        // In one spelling only, or two deposits could stand for one payment.
        let Some(id) = name.parse().ok().filter(|id: &PaymentId| id.to_string() == name) else {
            return Ok(None);
        };
        let Ok(unwritten) = self.changes.posting_by_id(&id);
        Ok(match unwritten.or(self.books.posting_by_id(&id)?) {
            Some((_, Posting::Marked)) => Some(Posting::PaidBack),
            found => found.filter(|(payee, _)| payee == account).map(|(_, posting)| posting),
        })
    }

    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, B::Error> {
        let Ok(unwritten) = self.changes.deposit(account, name);
        Ok(unwritten.or(self.books.deposit(account, name)?))
    }

    /// Books that were restored may lack deposits, and a floor above the limit would make every payment invalid.
    fn raise_floor(&mut self, account: &PublicKey, floor: Offset) -> Result<bool, B::Error> {
        let totals = self.totals(account)?;
        let rises = totals.open && totals.floor < floor && floor <= totals.limit();
        if rises {
            self.totals_mut(account)?.floor = floor;
        }
        Ok(rises)
    }

    fn count_void(
        &mut self,
        account: PublicKey,
        range: Range,
        voters: ValidatorSet,
    ) -> Result<bool, B::Error> {
        let quorum = self.network.quorum().size();
        // For each range, how many of these validators had not been counted there.
        let mut new = BTreeMap::new();
        if voters.len() >= quorum {
            new.insert(range, quorum);
        } else {
            for voter in voters.iter() {
                for range in self.raise_count((account, Some(voter)), range, (1, 1))? {
                    *new.entry(range).or_default() += 1;
                }
            }
        }
        let (has_new_voters, mut releasable) = (voters.len() < quorum && !new.is_empty(), Vec::new());
        for (range, voters) in new {
            releasable.extend(self.raise_count((account, None), range, (voters, quorum))?);
        }
        let Some(end) = releasable.iter().map(|points| points.end).max() else { return Ok(has_new_voters) };
        self.raise_limit(&account, |totals| {
            let within = Range::below(totals.ceiling());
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
        let (mut point, outcome) = (totals.ceiling(), change(totals));
        let (mut ceiling, end) = (totals.ceiling(), totals.releasable_end);
        while point < ceiling.min(end)
            && let Some(Stretch { range, voters }) = self.stretch((*account, None), point)?
            && range.start < ceiling
        {
            if voters == self.network.quorum().size() {
                let totals = self.totals_mut(account)?;
                totals.released += u128::from(range.end.0 - range.start.max(point).0);
                ceiling = totals.ceiling();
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
