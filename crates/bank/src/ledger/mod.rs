//! A bank's decisions about money, with no I/O.
//!
//! An allowance is the sum of three things, and each is counted once by a name that is kept for ever: a
//! deposit by the name that the operator gave it, a payment by its id, and a refund by its points. The name is
//! written together with the sum that it raised. So anything may be offered again, in any order, by anyone,
//! after any crash, and the sums come out the same.

mod books;
mod dispute;
mod totals;

use std::collections::btree_map::Entry;

pub use books::{Books, Changes, Credit};
pub use dispute::Dispute;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, BankIndex, Network, PublicKey, Range, Stamped, ValidatorSet, Void};
use tallyline_service::api::archive::Feed;
pub use totals::{Posting, Totals};

/// Something that the bank's operator asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Opens an account.
    Open(PublicKey),
    /// Adds to an open account, once for each name.
    Deposit(PublicKey, String, Amount),
}

/// Something that a verified proof has shown, without the proof. Taking it twice changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// A payment from someone else to one of the bank's accounts is confirmed.
    Paid(Incoming),
    /// Validators have stamped a cancel, or a dead payment.
    Stamped(Stamped),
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
}

impl<'a, B: Books> Ledger<'a, B> {
    /// Starts from `books`, which nobody else may change meanwhile.
    pub fn new(network: &'a Network, bank: BankIndex, books: &'a B) -> Self {
        Self { network, bank, books, changes: Changes::default() }
    }

    /// Carries out an order, unless that was done before.
    pub fn handle_order(&mut self, order: &Order) -> Result<Result<(), Refused>, B::Error> {
        match order {
            Order::Open(account) if !self.totals(account)?.open => self.totals_mut(account)?.open = true,
            Order::Open(_) => {}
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
                        self.totals_mut(account)?.deposited += u128::from(amount.0);
                    }
                }
            }
        }
        Ok(Ok(()))
    }

    /// Credits and refunds all that a verified feed shows, and ignores what concerns other banks. Returns the news
    /// that changed the books, in order: with that alone, [`Self::handle_news`] makes the same changes.
    pub fn handle_feed(&mut self, feed: &Feed) -> Result<Vec<News>, B::Error> {
        let (network, bank) = (self.network, self.bank);
        let paid = feed.confirmed.iter().filter_map(|(confirmation, payment)| {
            let terms = &payment.terms;
            // A cancel comes back as a refund, by points, which is what stops it from coming back twice.
            let earns = terms.payee.bank == bank && !terms.is_self_payment();
            let (credit, from, to) =
                ((terms.issued_at, confirmation.id()), terms.payer.bank, terms.payee.key);
            earns.then_some(News::Paid(Incoming { credit, from, to, amount: terms.amount }))
        });
        let cancels = feed.confirmed.iter().filter(|(_, payment)| payment.terms.is_self_payment());
        let cancels = cancels.map(|(confirmation, payment)| Void {
            id: confirmation.id(),
            payer: payment.terms.payer,
            range: payment.terms.range(),
            voters: ValidatorSet::all(network.quorum()),
        });
        let stamps = |Void { id, payer, range, voters }| {
            let stamped = Stamped { id, payer, range, to_self: true, voters: voters.iter().collect() };
            (payer.bank == bank).then_some(News::Stamped(stamped))
        };
        let mut fresh = Vec::new();
        for news in paid.chain(cancels.chain(feed.void.iter().copied()).filter_map(stamps)) {
            fresh.extend(self.handle_news(&news)?.then_some(news));
        }
        Ok(fresh)
    }

    /// Takes news that a feed once brought, and says whether the books lacked it.
    pub fn handle_news(&mut self, news: &News) -> Result<bool, B::Error> {
        match news {
            News::Paid(incoming) => self.receive(incoming),
            News::Stamped(stamped) => self.refund(stamped),
        }
    }

    /// What to write.
    pub fn into_changes(self) -> Changes {
        self.changes
    }

    fn receive(&mut self, &Incoming { credit, from, to, amount }: &Incoming) -> Result<bool, B::Error> {
        if self.changes.credits.contains_key(&credit) || self.books.posting(&credit)?.is_some() {
            return Ok(false);
        }
        let posting = self.totals_mut(&to)?.receive(from, amount);
        self.changes.credits.insert(credit, (to, posting));
        Ok(true)
    }

    fn refund(&mut self, stamped: &Stamped) -> Result<bool, B::Error> {
        let account = stamped.payer.key;
        let overlapped = self.disputes(&account, stamped.range)?;
        let mut dispute = Dispute::join(stamped.clone(), overlapped.clone());
        if overlapped == std::slice::from_ref(&dispute) {
            return Ok(false);
        }
        let refund = dispute.refund(self.network.quorum(), &stamped.payer);
        self.totals_mut(&account)?.refunded += u128::from(refund.0);
        self.changes.disputes.extend(overlapped.iter().map(|joined| ((account, joined.span().end), None)));
        self.changes.disputes.insert((account, dispute.span().end), Some(dispute));
        Ok(true)
    }

    fn disputes(&self, account: &PublicKey, range: Range) -> Result<Vec<Dispute>, B::Error> {
        let mut disputes = self.books.disputes(account, range)?;
        disputes.retain(|dispute| !self.changes.disputes.contains_key(&(*account, dispute.span().end)));
        let Ok(unwritten) = self.changes.disputes(account, range);
        disputes.extend(unwritten);
        Ok(disputes)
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
