//! What a confirmed payment does to the books: to its payer, to its payee, and, if it is an order, to the account that it names.

use serde::{Deserialize, Serialize};
use tallyline_paperwork::Category;
use tallyline_protocol::{
    Account, Amount, Format, Generation, Offset, PayBack, PaymentId, PublicKey, REVOKING_FROM, Reference,
    Timestamp, ValidatorSet,
};

use super::old_skips::WENT_BACK;
use super::{
    Books, Checksum, Effect, Entry, FIRST_ORDER, Fact, Key, LostBefore, Movement, OLD_UNTIL, OPENING, Order,
    Rows,
};
use crate::Result;

/// What the books keep of a confirmed payment, under its date and id. The journal has the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in its entry")]
pub struct Posting {
    pub format: Format,
    pub timestamp: Timestamp,
    pub payer: Account,
    pub payee: Account,
    pub amount: Amount,
}

/// A deposit or a withdrawal that is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Made {
    /// How much.
    pub amount: Amount,
    /// The payment that made it, and its timestamp. A deposit of format 1 had none.
    pub payment: Option<(PaymentId, Timestamp)>,
}

impl std::fmt::Display for Movement {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(if *self == Self::Deposit { "deposit" } else { "withdrawal" })
    }
}

impl From<&Entry> for Posting {
    fn from(&Entry { format, timestamp, payer, payee, range, .. }: &Entry) -> Self {
        Self { format, timestamp, payer, payee, amount: range.amount() }
    }
}

impl From<&Entry> for Made {
    fn from(entry: &Entry) -> Self {
        Self { amount: entry.range.amount(), payment: Some((entry.id, entry.timestamp)) }
    }
}

/// The payment that a deposit of this name stands for. An id has one spelling, or two deposits could stand for one payment.
fn stands_for(name: &[u8]) -> Option<PaymentId> {
    let name = str::from_utf8(name).ok()?;
    name.parse().ok().filter(|id: &PaymentId| id.to_string() == name)
}

/// [`stands_for`], whether or not the name says that the payment went back.
pub(crate) fn named_in(name: &[u8]) -> Option<PaymentId> {
    stands_for(name.strip_prefix(WENT_BACK.as_bytes()).unwrap_or(name))
}

/// Whether a payment and a deposit under its id count once. `entry` is whichever came second, and `first` is the other's amount.
///
/// With different amounts both count, or the balance would depend on which came first. A journal's record says how it was counted
/// when it was written, and an earlier release did not compare the amounts.
fn is_same_money(entry: &Entry, first: Amount) -> bool {
    entry.range.amount() == first || entry.effect.is_repeat()
}

impl<R: Rows> Books<R> {
    /// A confirmed payment to or from one of the bank's accounts.
    pub fn posting(&self, issued_at: Timestamp, id: &PaymentId) -> Result<Option<Posting>> {
        self.read(&Key::posting(issued_at, id))
    }

    /// An account's deposit or withdrawal of this name.
    pub fn made(&self, account: &PublicKey, movement: Movement, name: &str) -> Result<Option<Made>> {
        self.read(&Key::named(account, movement, name.as_bytes()))
    }

    /// Adds the rows that an older release did not write when it took these facts: how names look, the dates of payments of format 1, and refunds.
    pub(crate) fn add_newer_rows(&mut self, facts: &[Fact]) -> Result<()> {
        let mut names = Vec::new();
        for fact in facts {
            if let Fact::Confirmed(entry) = fact {
                self.note_order(entry);
                self.note_refund(entry)?;
            }
            if let Fact::Confirmed(entry @ Entry { format: Format::One, .. }) = fact {
                self.note_date(entry.issued_at, &entry.id, &entry.into());
            } else if let Some((account, movement, name, amount)) = self.movement_in(fact) {
                self.note_look(&account, movement, &name);
                names.push((account, amount, name));
            }
        }
        self.handle_spellings(&names);
        self.handle_read(facts)?;
        Ok(())
    }

    /// The end of an account's highest revoking cancel that has a receipt.
    pub fn revoked_end(&self, account: &PublicKey) -> Result<Option<Offset>> {
        self.read(&Key::revoked_end(account))
    }

    /// Whether there is an [`Order::Unrecorded`] with this time.
    pub fn is_unrecorded_until(&self, until: Timestamp) -> Result<bool> {
        Ok(self.read::<()>(&Key::unrecorded(until))?.is_some())
    }

    /// The checksum of the [`Order::Boundary`] at this time.
    pub fn boundary(&self, time: Timestamp) -> Result<Option<Checksum>> {
        self.read(&Key::boundary(time))
    }

    /// Whether a payment, or a deposit that stands for it, is part of this account's balance, and cannot have gone back.
    pub fn is_credited(&self, account: &PublicKey, issued_at: Timestamp, id: &PaymentId) -> Result<bool> {
        if self.may_go_back(account, id)? {
            return Ok(false);
        }
        let payee = Account { key: *account, ..self.treasury };
        let counts = match self.posting(issued_at, id)?.filter(|it| it.payee == payee && it.payer != payee) {
            None => false,
            // Only an opening from format 1 brings that format's payments along, and not those that may have gone back.
            Some(it) if it.format == Format::One => {
                let standing = self.standing(account)?;
                standing.paid_before.is_some()
                    && Some(issued_at) > standing.paid_back_until
                    && self.left_out().is_none_or(|it| !it.contains(&(*account, *id)))
            }
            Some(it) => !self.is_held(issued_at, id, &it)?,
        };
        Ok(counts || self.made(account, Movement::Deposit, &id.to_string())?.is_some())
    }

    /// What a deposit of this name has put in the account: the deposit itself, or else the credited payment whose id the name is.
    pub fn deposited(&self, account: &PublicKey, name: &str) -> Result<Option<Made>> {
        if let made @ Some(_) = self.made(account, Movement::Deposit, name)? {
            return Ok(made);
        }
        let Some(id) = stands_for(name.as_bytes()) else { return Ok(None) };
        let Some((issued_at, paid)) = self.posting_to(account, &id)? else { return Ok(None) };
        let counts = paid.format == Format::Two && self.is_credited(account, issued_at, &id)?;
        Ok(counts.then_some(Made { amount: paid.amount, payment: Some((id, paid.timestamp)) }))
    }

    /// Whether a deposit of this name would stand for a payment that has gone back, or that an order may yet send back.
    pub fn names_a_returned_payment(&self, account: &PublicKey, name: &str) -> Result<bool> {
        stands_for(name.as_bytes()).map_or(Ok(false), |id| self.may_go_back(account, &id))
    }

    /// The payment that a deposit of this name would stand for, if the books have it.
    pub fn payment_named(&self, account: &PublicKey, name: &str) -> Result<Option<(PaymentId, Posting)>> {
        let Some(id) = named_in(name.as_bytes()) else { return Ok(None) };
        Ok(self.posting_to(account, &id)?.map(|(_, posting)| (id, posting)))
    }

    /// A payment that this account has received from a customer of any bank, with its date.
    pub(super) fn posting_to(
        &self,
        account: &PublicKey,
        id: &PaymentId,
    ) -> Result<Option<(Timestamp, Posting)>> {
        let Some(issued_at) = self.read(&Key::date(id))? else { return Ok(None) };
        Ok(self.posting(issued_at, id)?.filter(|it| it.payee.key == *account).map(|it| (issued_at, it)))
    }

    /// Says whether the payment is new, and concerns this bank.
    pub(super) fn post(&mut self, entry: &Entry) -> Result<bool> {
        let &Entry { format, payer, payee, .. } = entry;
        let (bank, key) = (self.treasury.bank, Key::posting(entry.issued_at, &entry.id));
        if (payer.bank != bank && payee.bank != bank) || self.rows.get(&key)?.is_some() {
            return Ok(false);
        }
        let posting = Posting::from(entry);
        self.write(key, &posting);
        self.note_order(entry);
        self.note_refund(entry)?;
        // An account's opening covers all that it did in format 1.
        if format == Format::One {
            self.note_date(entry.issued_at, &entry.id, &posting);
            return Ok(true);
        }
        if payer == payee {
            return self.cancel(entry).map(|()| true);
        }
        if payer.bank == bank {
            self.debit(entry)?;
        }
        match payer == self.treasury {
            _ if payee.bank != bank => {}
            false => self.credit(entry, &posting)?,
            true if payee == Account::orders(bank) => self.carry_out(entry)?,
            true => self.deposit(entry)?,
        }
        Ok(true)
    }

    /// Says whether the name was free.
    pub(super) fn name(
        &mut self,
        account: &PublicKey,
        movement: Movement,
        name: &[u8],
        made: Made,
    ) -> Result<bool> {
        let key = Key::named(account, movement, name);
        let is_free = self.rows.get(&key)?.is_none();
        if is_free {
            self.write(key, &made);
            Reference::new(name).inspect(|name| self.note_look(account, movement, name));
        }
        Ok(is_free)
    }

    pub(crate) fn note_date(&mut self, issued_at: Timestamp, id: &PaymentId, posting: &Posting) {
        if posting.payee.bank == self.treasury.bank && posting.payer != posting.payee {
            self.write(Key::date(id), &issued_at);
            if posting.format == Format::One && self.old_until < Some(issued_at) {
                self.old_until = Some(issued_at);
                self.write(Key::note(OLD_UNTIL), &issued_at);
            }
        }
    }

    fn note_order(&mut self, &Entry { format, payer, issued_at, .. }: &Entry) {
        if format == Format::Two && payer == self.treasury && self.first_order.is_none_or(|it| issued_at < it)
        {
            self.first_order = Some(issued_at);
            self.write(Key::note(FIRST_ORDER), &issued_at);
        }
    }

    fn cancel(&mut self, &Entry { payer, range, generation, .. }: &Entry) -> Result<()> {
        if range.start >= REVOKING_FROM {
            if self.revoked_end(&payer.key)? < Some(range.end) {
                self.write(Key::revoked_end(&payer.key), &range.end);
            }
            return self
                .change_generations(&payer.key, |it| it.revoked_below = it.revoked_below.max(generation));
        }
        // A cancel is not credited. Its points are released, so overlapping cancels give each back only once.
        self.count_void(payer.key, range, ValidatorSet::all(self.quorum)).map(drop)
    }

    fn debit(&mut self, entry: &Entry) -> Result<()> {
        let (amount, treasury) = (u128::from(entry.range.amount().0), self.treasury);
        let standing = self.standing_mut(&entry.payer.key)?;
        standing.settled.insert(entry.range);
        let ends_pay_backs = entry.generation >= OPENING && (!entry.by_bank || entry.payee == treasury);
        if ends_pay_backs && standing.first_spent.is_none_or(|start| entry.range.start < start) {
            standing.first_spent = Some(entry.range.start);
        }
        // A holder may pay the treasury too, and must not be able to use up a withdrawal's name.
        if entry.by_bank && entry.payee == treasury {
            standing.withdrawn += amount;
            let name = entry.reference.as_bytes();
            if LostBefore::takes_back(name) {
                standing.taken_back += amount;
            }
            return self.name(&entry.payer.key, Movement::Withdrawal, name, entry.into()).map(drop);
        }
        standing.paid += amount;
        if entry.payer == treasury {
            self.overview.treasury_end = self.overview.treasury_end.max(entry.range.end);
        } else if !entry.by_bank {
            standing.count_for_the_day(entry.timestamp, amount);
        } else if let Some(PayBack { original, number: PayBack::AUTOMATIC }) =
            PayBack::from_reference(&entry.reference)
        {
            if self.is_written_off(&entry.payer.key, &original)? {
                self.effect = Effect::WriteOff { is_repeat: false };
            } else {
                self.count_paid_back(&entry.payer.key, entry.range.amount(), false)?;
            }
            self.end_hold(&entry.payer.key, &original)?;
            self.note_returned(&entry.payee, &original);
            self.count_sent_back(entry)?;
        }
        Ok(())
    }

    fn credit(&mut self, entry: &Entry, posting: &Posting) -> Result<()> {
        let is_a_withdrawal = Category::of(entry.payer, entry.payee, entry.by_bank) == Category::Withdrawal;
        let account = &if is_a_withdrawal { entry.payee } else { entry.payee.pays_back_from() }.key;
        self.note_date(entry.issued_at, &entry.id, posting);
        if self.standing_mut(account)?.has_stand_ins && self.has_a_stand_in(account, entry)? {
            self.effect.add_repeat();
            return Ok(());
        }
        self.raise_limit(account, |it| it.received += u128::from(entry.range.amount().0))?;
        self.count_hold(entry.issued_at, &entry.id, posting)?;
        // Feeds may bring a payment after its account's opening, though it came before and has an order to go back.
        let standing = self.standing_mut(account)?;
        let is_claimed = standing.was_opened && Some(entry.issued_at) > standing.paid_back_until;
        if is_claimed || is_a_withdrawal { Ok(()) } else { self.note_unclaimed(entry) }
    }

    /// A name comes twice only if history that was given up as lost turns up again.
    fn deposit(&mut self, entry: &Entry) -> Result<()> {
        let (account, name) = (&entry.payee.key, entry.reference.as_bytes());
        let mut undoes_a_write_off = false;
        if let Some(id) = stands_for(name) {
            undoes_a_write_off = self.is_written_off(account, &id)?;
            self.end_hold(account, &id)?;
        }
        if !self.name(account, Movement::Deposit, name, entry.into())? {
            self.effect.add_repeat();
            return Ok(());
        }
        for awaited in self.standing_mut(account)?.unsettled.values_mut() {
            awaited.take_if(|awaited| awaited.as_bytes() == name);
        }
        let amount = u128::from(entry.range.amount().0);
        if let Some(id) = named_in(name) {
            self.standing_mut(account)?.has_stand_ins = true;
            if self.is_written_off(account, &id)? {
                self.effect = Effect::WriteOff { is_repeat: false };
                self.count_paid_back(account, entry.range.amount(), true)?;
            }
            // One for a payment of format 1 is made only if the opening lacks that.
            let is_write_off = name.starts_with(WENT_BACK.as_bytes());
            let is_its_payment =
                |it: Posting| it.format == Format::Two && (is_write_off || is_same_money(entry, it.amount));
            if self.posting_to(account, &id)?.is_some_and(|(_, it)| is_its_payment(it))
                || self.stand_ins(account, &id)? > 1
            {
                if !undoes_a_write_off {
                    self.effect.add_repeat();
                }
                return Ok(());
            }
            // What is held is a part of what has been received.
            if is_write_off {
                let held = self.held_as_gone(account, &id)?.map_or(0, |_| amount);
                self.standing_mut(account)?.held += held;
                return self.raise_limit(account, |it| it.received += amount);
            }
        }
        self.raise_limit(account, |it| it.deposited += amount)
    }

    /// Whether a deposit has given the account this payment's money already.
    fn has_a_stand_in(&self, account: &PublicKey, payment: &Entry) -> Result<bool> {
        let plain = self.made(account, Movement::Deposit, &payment.id.to_string())?;
        Ok(plain.is_some_and(|it| is_same_money(payment, it.amount))
            || self.deposited_as_gone(account, &payment.id)?.is_some())
    }

    /// How many deposits stand for a payment.
    fn stand_ins(&self, account: &PublicKey, id: &PaymentId) -> Result<usize> {
        let plain = self.made(account, Movement::Deposit, &id.to_string())?;
        Ok(plain.into_iter().chain(self.deposited_as_gone(account, id)?).count())
    }

    fn carry_out(&mut self, entry: &Entry) -> Result<()> {
        let unknown =
            crate::Error::Inconsistent("its treasury has given an order that this version cannot read");
        match Order::from_reference(&entry.reference).ok_or(unknown)? {
            Order::RETURNING => self.note_returning(entry.issued_at)?,
            Order::Check { paid_back_until } => {
                self.overview.paid_back_until = self.overview.paid_back_until.max(paid_back_until);
                if let Some(time) = paid_back_until.filter(|_| self.overview.restore.is_some()) {
                    self.hold_until(time)?;
                }
            }
            Order::Boundary { time, checksum } => self.write(Key::boundary(time), &checksum),
            Order::Unrecorded { until } => self.write(Key::unrecorded(until), &()),
            Order::PayBack { payment } => self.write(Key::returning(&payment), &()),
            Order::Open { account, paid_before, paid_back_until } => {
                let lost_until = self.overview.lost_until;
                let standing = self.standing_mut(&account)?;
                // What is held stays held, even if this opening is an old one that has turned up.
                let paid_back_until = paid_back_until.max(lost_until.filter(|_| standing.held > 0));
                standing.generation = standing.generation.max(OPENING);
                standing.paid_before = standing.paid_before.max(paid_before);
                standing.paid_back_until = standing.paid_back_until.max(paid_back_until);
                let is_first = !std::mem::replace(&mut standing.was_opened, true);
                self.overview.accounts += u64::from(is_first);
            }
            Order::Change { account, replaces, control } => {
                self.begin_generation(&account, Generation(entry.range.start.0), replaces, control)?
            }
        }
        Ok(())
    }
}
