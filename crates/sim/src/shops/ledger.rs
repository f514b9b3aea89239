//! The shop's payments in the log, and three archives that lag, go down or hide everything.

use std::sync::LazyLock;
use std::time::Duration;

use tallyline_poll::Coverage;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount, PayBack, PaymentId, PaymentRequest, Reference, Terms, Timestamp};
use tallyline_wallet::{Findings, Reach, VoteTimes};

use crate::dice::Dice;

static TO_THE_SHOP: LazyLock<Terms> = LazyLock::new(|| Sample::new(1, 1).terms(1, 0, 0, 1));

/// A payment that has a receipt, or will have.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub id: PaymentId,
    pub terms: Terms,
    pub confirmed_at: Timestamp,
}

#[derive(Clone, Copy)]
struct Archive {
    caught_up_to: Timestamp,
    is_up: bool,
    lags: bool,
    lies: bool,
}

pub(super) struct Ledger {
    pub now: Timestamp,
    pub entries: Vec<Entry>,
    archives: [Archive; 3],
    /// Whether the shop has a daily limit. It is lifted when all else heals.
    has_a_limit: bool,
    trace: bool,
}

impl Ledger {
    pub fn new(has_a_liar: bool, trace: bool) -> Self {
        let archive = |lies| Archive { caught_up_to: Sample::EPOCH, is_up: true, lags: false, lies };
        Self {
            now: Sample::EPOCH,
            entries: Vec::new(),
            archives: [has_a_liar, false, false].map(archive),
            has_a_limit: true,
            trace,
        }
    }

    pub fn note(&self, what: std::fmt::Arguments) {
        if self.trace {
            println!("{:>10.3?} {what}", self.now.since(Sample::EPOCH));
        }
    }

    pub fn pass(&mut self, time: Duration, dice: &mut Dice) {
        self.now = self.now + time + Duration::from_micros(1);
        for archive in &mut self.archives {
            archive.is_up ^= dice.percent(if archive.is_up { 1 } else { 5 });
            archive.lags ^= dice.percent(if archive.lags { 5 } else { 1 });
            if !archive.lags && dice.percent(70) {
                archive.caught_up_to = self.now;
            }
        }
    }

    pub fn heal(&mut self) {
        self.has_a_limit = false;
        self.now = self.now + Duration::from_secs(60);
        self.archives = self.archives.map(|it| Archive { caught_up_to: self.now, is_up: true, ..it });
    }

    pub fn shop(&self) -> Account {
        TO_THE_SHOP.payee
    }

    pub fn payment(&self, amount: Amount) -> Terms {
        Terms { amount, issued_at: self.now, deadline: Timestamp(u64::MAX), ..*TO_THE_SHOP }
    }

    /// It dies if it would be confirmed after its deadline.
    pub fn submit(&mut self, terms: Terms, dice: &mut Dice) -> Option<Entry> {
        let longest = Duration::from_millis(dice.pick(&[300, 300, 8000]));
        let confirmed_at = self.now + Duration::from_micros(1) + dice.up_to(longest);
        let entry = Some(Entry { id: PaymentId(dice.bytes()), terms, confirmed_at })
            .filter(|_| confirmed_at <= terms.deadline)?;
        self.note(format_args!(
            "{:?} of {} for {:?} takes {:?}",
            entry.id,
            terms.amount,
            terms.reference,
            confirmed_at.since(self.now)
        ));
        self.entries.push(entry);
        Some(entry)
    }

    pub fn mark(&mut self, reference: Reference, deadline: Timestamp, dice: &mut Dice) -> Option<Entry> {
        self.submit(Terms { payer: self.shop(), reference, deadline, ..self.payment(Amount(1)) }, dice)
    }

    /// As a wallet does: each number once, and never more than is left.
    pub fn pay_back(&mut self, original: &Entry, number: u16, amount: Option<Amount>, dice: &mut Dice) {
        let (reference, left) =
            (PayBack { original: original.id, number }.reference(), self.left(original.id));
        let amount = amount.unwrap_or(left);
        if (1..=left.0).contains(&amount.0) && self.entries.iter().all(|it| it.terms.reference != reference) {
            let (payer, payee) = (self.shop(), original.terms.payer);
            self.submit(Terms { payer, payee, reference, ..self.payment(amount) }, dice);
        }
    }

    /// As a till's wallet does. A daily limit may allow only a part.
    pub fn turn_down(&mut self, original: &Entry, dice: &mut Dice) {
        let next = self.pay_backs(original.id).map(|(number, _)| number + 1).max();
        let number = next.filter(|_| self.is_turned_down(original.id)).unwrap_or(PayBack::AUTOMATIC);
        let part = Amount(self.left(original.id).0.min(4));
        self.pay_back(original, number, (self.has_a_limit && dice.percent(50)).then_some(part), dice);
    }

    pub fn is_turned_down(&self, id: PaymentId) -> bool {
        self.pay_backs(id).any(|(number, _)| number == PayBack::AUTOMATIC)
    }

    /// With their numbers, and with those that are on their way.
    pub fn pay_backs(&self, original: PaymentId) -> impl Iterator<Item = (u16, &Entry)> {
        self.entries.iter().filter_map(move |entry| {
            Some((
                PayBack::from_reference(&entry.terms.reference).filter(|it| it.original == original)?.number,
                entry,
            ))
        })
    }

    pub fn left(&self, id: PaymentId) -> Amount {
        let amount = self.entries.iter().find(|it| it.id == id).expect("it was made").terms.amount;
        Amount(amount.0 - self.pay_backs(id).map(|(_, it)| it.terms.amount.0).sum::<u64>())
    }

    /// What customers have paid so far.
    pub fn takings(&self) -> Vec<Entry> {
        let is_taking = |it: &Entry| it.terms.payer != self.shop() && it.confirmed_at <= self.now;
        self.entries.iter().copied().filter(is_taking).collect()
    }

    /// What the first two archives to answer say now. They are asked to sign for the request that is `over`.
    pub fn ask(&self, over: Option<&PaymentRequest>, searched: Vec<Reference>, dice: &mut Dice) -> Findings {
        let mut answers = dice.shuffled(self.archives.into_iter().filter(|it| it.is_up));
        answers.truncate(2);
        // The liar says that it has everything, and shows nothing.
        let covers = |it: &Archive| match it.lies {
            true => Coverage::ALL,
            false => Coverage::new(None, it.caught_up_to, it.caught_up_to == self.now),
        };
        let each = [0, 1, 2].map(|at| answers.get(at).map(covers).map(|it| (it, it.complete_until)));
        let reach = Reach::judge(Reach::need(Timestamp::ZERO), &each);
        let most = answers.iter().filter(|it| !it.lies).map(|it| it.caught_up_to).max();
        let shown = self.entries.iter().filter(|it| Some(it.confirmed_at) < most);
        let votes = |it: &Entry| VoteTimes::at(it.confirmed_at);
        let mut shown = Vec::from_iter(shown.map(|it| (it.id, it.terms, votes(it))));
        shown.sort_by_key(|(.., votes)| votes.held_at);
        let is_unpaid =
            |request: &PaymentRequest| !self.entries.iter().any(|it| request.is_paid_by(&it.terms));
        Findings {
            shown,
            is_heard: !answers.is_empty(),
            reach,
            searched,
            has_expired: over
                .is_some_and(|it| reach.map(|it| it.payments) > Some(it.expires_at) && is_unpaid(it)),
        }
    }
}
