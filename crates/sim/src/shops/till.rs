//! A till around the real [`Order`]. Anything may happen between a question and its answer, and between the steps of giving up.

use std::collections::BTreeSet;
use std::time::Duration;

use tallyline_protocol::{Fit, GiveUpStep, PaymentId, PaymentRequest, Terms, Timestamp};
use tallyline_wallet::sale::{Debt, Sight};
use tallyline_wallet::{Findings, Learned, Opener, Order, RequestState, VoteTimes, is_news};

use super::ledger::Entry;
use super::{PRICE, SECRET, Town};
use crate::dice::Dice;

#[derive(Clone, Default)]
struct Disk {
    order: Order,
    requests: Vec<PaymentRequest>,
    takings: Vec<Entry>,
    /// The takings that owed nothing when the till looked. It never looks at their debts again.
    passed: BTreeSet<PaymentId>,
}

struct Answer {
    request: PaymentRequest,
    asked_at: Timestamp,
    findings: Findings,
}

/// A mark that the till has signed.
#[derive(Clone, Copy)]
struct Mark {
    request: PaymentRequest,
    step: GiveUpStep,
    entry: Entry,
}

pub(super) struct Till {
    has_key: bool,
    opener: Opener,
    /// Changes whenever the disk forgets something.
    memory: u64,
    disk: Disk,
    backup: Disk,
    answer: Option<Answer>,
    mark: Option<Mark>,
    /// The request for which a caller waits, and since when.
    awaited: Option<(PaymentRequest, Timestamp)>,
}

fn fit(terms: &Terms) -> Fit {
    Fit::of(&SECRET, &terms.payee, terms)
}

impl Till {
    pub fn new(has_key: bool, dice: &mut Dice) -> Self {
        let opener = Opener(dice.seed().into());
        let (disk, backup) = Default::default();
        Self { has_key, opener, memory: dice.seed(), disk, backup, answer: None, mark: None, awaited: None }
    }

    /// Another till, on a snapshot of this one's disk.
    pub fn copy(&self, dice: &mut Dice) -> Self {
        Self { disk: self.disk.clone(), ..Self::new(self.has_key, dice) }
    }

    pub fn step(&mut self, town: &mut Town) {
        match town.dice.roll(0..=99) {
            0..8 => self.open(town),
            8..25 => {
                for entry in town.dice.shuffled(town.ledger.takings()).into_iter().take(1) {
                    self.take(entry);
                    self.answer_unasked(entry, town);
                }
            }
            25..50 if !self.disk.requests.is_empty() => self.ask(town.dice.pick(&self.disk.requests), town),
            50..85 => self.hear(town, true),
            85..95 => self.report(town, Sight::Partial, town.ledger.now),
            95..97 => self.backup = self.disk.clone(),
            97.. => self.restart(town),
            _ => {}
        }
    }

    /// Perhaps on a disk that was rolled back in place, or with no orders.
    fn restart(&mut self, town: &mut Town) {
        (self.opener.0, self.answer, self.mark, self.awaited) = (town.dice.seed().into(), None, None, None);
        match town.dice.roll(0..=5) {
            0 | 1 => self.disk = self.backup.clone(),
            2 => self.disk = Disk::default(),
            _ => return,
        }
        self.memory = town.dice.seed();
        town.judge.count("disks that went back");
    }

    fn open(&mut self, town: &mut Town) {
        let (request, opener) = match (self.disk.requests.is_empty(), town.dice.roll(0..=19)) {
            (_, 0 | 1) if !town.requests.is_empty() => (town.dice.pick(&town.requests), None),
            (true, _) | (_, 2) => (town.new_request(self.has_key), Some(self.opener)),
            _ => return,
        };
        self.disk.order.open(&request, opener).expect("there is one price");
        self.disk.requests.push(request);
        town.requests.push(request);
        self.awaited = Some((request, town.ledger.now));
    }

    fn take(&mut self, entry: Entry) {
        let Entry { id, terms, confirmed_at, .. } = entry;
        if self.disk.takings.iter().all(|it| it.id != id) {
            let votes = VoteTimes::at(confirmed_at);
            self.disk.order.handle_payment(id, &terms, fit(&terms), votes, self.opener.0);
            self.disk.takings.push(entry);
        }
    }

    /// Answers the caller who waits, if this payment makes the sale an ordinary one. A real till does so only while it hears all
    /// payments. This one may lack any of the others, as if its delivery nodes hid them.
    fn answer_unasked(&mut self, Entry { id, confirmed_at, .. }: Entry, town: &mut Town) {
        let (Some((request, asked_at)), now) = (self.awaited, town.ledger.now) else { return };
        let news = is_news(confirmed_at, asked_at, now).then_some(id);
        if let Some(state @ RequestState::Paid) = self.disk.order.unasked(&request, self.opener.0, now, news)
        {
            town.judge.told_state(self.memory, &request, state, &town.ledger);
            town.judge.told_unasked(id, asked_at, &town.ledger);
        }
    }

    fn ask(&mut self, request: PaymentRequest, town: &mut Town) {
        let asked_at = town.ledger.now;
        self.awaited = Some((request, asked_at));
        let over = Some(&request).filter(|it| asked_at >= it.expires_at);
        let findings = town.ledger.ask(over, self.disk.order.in_doubt(self.opener.0), &mut town.dice);
        self.answer = Some(Answer { request, asked_at, findings });
    }

    fn hear(&mut self, town: &mut Town, may_give_up: bool) {
        let Some(Answer { request, asked_at, findings }) = self.answer.take() else { return };
        findings.teach(&mut self.disk.order, &request, self.opener.0, fit);
        let learned = findings.conclude(&self.disk.order, &request);
        town.judge.told_state(self.memory, &request, learned.verdict.state, &town.ledger);
        town.judge.told_sale(&learned.verdict, self.disk.order.sold_by(PRICE), asked_at, &town.ledger);
        self.report(town, learned.sight, asked_at);
        if may_give_up {
            self.give_up(request, &learned, town);
        }
    }

    fn give_up(&mut self, request: PaymentRequest, learned: &Learned, town: &mut Town) {
        let now = town.ledger.now;
        let (step, deadline) = match self.mark {
            Some(mark) if mark.request != request || mark.entry.confirmed_at > now => return,
            Some(Mark { step: GiveUpStep::Decision, .. }) => {
                self.mark = None;
                return self.disk.order.handle_given_up(&request.reference);
            }
            Some(Mark { entry, .. })
                if learned.allows_giving_up(entry.confirmed_at)
                    && self.disk.order.begin_deciding(&request.reference) =>
            {
                (GiveUpStep::Decision, entry.terms.deadline)
            }
            Some(_) => return self.mark = self.mark.filter(|it| now < it.entry.terms.deadline),
            None if town.dice.percent(15)
                && learned.allows_giving_up(Timestamp::ZERO)
                && self.disk.order.is_revocable_by(&request.reference, self.opener.0) =>
            {
                (GiveUpStep::Notice, now + Duration::from_secs(10))
            }
            None => return,
        };
        let entry = town.ledger.mark(step.mark(&request.reference), deadline, &mut town.dice);
        self.mark = entry.map(|entry| Mark { request, step, entry });
    }

    /// Tells the shop all that it would be told now, and perhaps pays back what is owed.
    fn report(&mut self, town: &mut Town, sight: Sight, asked_at: Timestamp) {
        for request in &self.disk.requests {
            town.judge.told_state(self.memory, request, self.disk.order.state(request), &town.ledger);
        }
        for entry in &self.disk.takings {
            let ruling = self.disk.order.ruling(entry.id, &entry.terms, fit(&entry.terms), sight);
            town.judge.told_ruling(entry.id, ruling, asked_at, &town.ledger);
            let ledger = &town.ledger;
            let while_kept = |id, kept| {
                let is_kept = (1..=ledger.left(id).0).contains(&ledger.left(kept).0);
                (ledger.is_turned_down(id) || (is_kept && !ledger.is_turned_down(kept))).then_some(id)
            };
            let owed = match ruling.debt {
                _ if self.disk.passed.contains(&entry.id) => None,
                Debt::Nothing | Debt::Unknown => None,
                Debt::All => Some(entry.id),
                Debt::WhileKept(other) => while_kept(entry.id, other),
                Debt::Displaces(other) => while_kept(other, entry.id),
            };
            self.disk.passed.extend((ruling.debt == Debt::Nothing).then_some(entry.id));
            if let Some(&owed) = town.ledger.entries.iter().find(|it| Some(it.id) == owed)
                && self.has_key
                && (sight == Sight::Whole || town.dice.percent(30))
            {
                town.ledger.turn_down(&owed, &mut town.dice);
            }
        }
    }

    pub fn catch_up(&mut self, town: &mut Town) {
        town.ledger.takings().into_iter().for_each(|it| self.take(it));
        for request in town.requests.clone() {
            self.disk.order.open(&request, None).expect("there is one price");
            self.ask(request, town);
            self.hear(town, false);
        }
    }

    pub fn check_finished(&self, town: &mut Town) {
        let Disk { order, takings, .. } = &self.disk;
        let is_known =
            |it: &Entry| order.ruling(it.id, &it.terms, fit(&it.terms), Sight::Whole).disposition.is_ok();
        let has_ended = |request| order.state(request) != RequestState::Open;
        town.judge.require(town.requests.iter().all(has_ended), "a request never ends");
        town.judge.require(takings.iter().all(is_known), "a payment is never judged");
    }
}
