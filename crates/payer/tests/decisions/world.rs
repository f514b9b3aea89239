//! Six validators, of which five confirm, with an archive and a bank. Every proof is signed and verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_payer::*;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Amount, Ballot, Bundle, DeathProof, Endorsement, Generation, Grant, MAX_ISSUED_AHEAD, Network, Offset,
    Part, Payment, PaymentId, ProofFile, Range, RangeSet, Receipt, Reference, ReleaseProof, Round, Run,
    Stamp, Terms, Timestamp, VoidVotes, limit,
};

pub const SECOND: Duration = Duration::from_secs(1);
pub const HOUR: Duration = Duration::from_secs(3600);
const STEP: Duration = Duration::from_millis(50);

pub type Answer = Result<Option<PaymentId>, Declined>;

#[derive(Clone, Default)]
struct Validator {
    taken: RangeSet,
    top: Offset,
    fence: Offset,
    run: Option<Run>,
}

/// A payment's votes of round 0, and its proof once it has one.
struct Case {
    payment: Payment,
    yeses: Vec<u16>,
    noes: BTreeMap<u16, Timestamp>,
    fate: Option<Fate>,
}

pub struct World {
    pub sample: Sample,
    pub network: Arc<Network>,
    pub now: Timestamp,
    pub deposit: u64,
    /// Money that the bank finds only when it polls the archives.
    pub uncredited: u64,
    /// So much of that is left out of the allowance, as by a daily limit.
    pub withheld: u64,
    pub floor: u64,
    /// Validators say no to any earlier one.
    pub generation: Generation,
    pub gateway_is_up: bool,
    pub archive_is_up: bool,
    /// It gives no proof, and lists nothing.
    pub archive_lies: bool,
    /// It leaves this payment out of its lists.
    pub archive_hides: Option<PaymentId>,
    /// The payments that it shows to have been paid back.
    pub returned: Vec<PaymentId>,
    pub bank_is_up: bool,
    /// The bank says that it may lack credits.
    pub horizon: Option<Timestamp>,
    /// It has lost its releases, and counts only these, which it has been handed since.
    pub bank_has_only: Option<RangeSet>,
    validators: [Validator; 6],
    cases: BTreeMap<PaymentId, Case>,
    release: Option<Settlement>,
    draws: u64,
}

/// A process. Its clone has the same memory.
#[derive(Clone)]
pub struct Device {
    pub payer: Payer,
    pub log: Vec<Record>,
    pub sending: BTreeMap<PaymentId, (Payment, Duration)>,
    /// When the courier will call each of those overdue.
    overdue_at: BTreeMap<PaymentId, Timestamp>,
    pub answers: BTreeMap<Ticket, Answer>,
    pub questions: Vec<Action>,
    pub clock_is_ahead_s: i64,
    /// For so long its steady clock has stood still.
    pub slept: Duration,
}

impl Device {
    pub fn terms(&self, id: PaymentId) -> Terms {
        self.payer.outgoing(id).unwrap().payment.terms
    }

    pub fn payment(&self, id: PaymentId) -> Payment {
        self.payer.outgoing(id).unwrap().payment
    }

    pub fn state(&self, id: PaymentId) -> PaymentState {
        self.payer.outgoing(id).unwrap().state
    }

    pub fn range(&self, id: PaymentId) -> std::ops::Range<u64> {
        self.terms(id).offset.0..self.terms(id).range().end.0
    }

    /// The ranges of the cancels that it has signed.
    pub fn cancels(&self) -> Vec<(u64, u64)> {
        let own = self.payer.payments().into_iter().filter(|it| !it.is_adopted).map(|it| it.payment.terms);
        own.filter(Terms::is_self_payment).map(|it| (it.offset.0, it.range().end.0)).collect()
    }
}

impl World {
    /// Wallet 0 has 100 to spend.
    pub fn new() -> Self {
        let sample = Sample::new(1, 6);
        Self {
            network: Arc::new(sample.network.clone()),
            sample,
            now: Sample::EPOCH,
            uncredited: 0,
            deposit: 100,
            withheld: 0,
            floor: 0,
            generation: Generation(0),
            gateway_is_up: true,
            archive_is_up: true,
            archive_lies: false,
            archive_hides: None,
            returned: Vec::new(),
            bank_is_up: true,
            horizon: None,
            bank_has_only: None,
            validators: Default::default(),
            cases: BTreeMap::new(),
            release: None,
            draws: 0,
        }
    }

    /// A device of wallet 0 that has its allowance, and no sign that the key has paid.
    pub fn device(&mut self) -> Device {
        let mut device = self.reopen(&[]);
        device.payer.handle_account(self.bank(), true);
        self.advance(&mut device);
        device
    }

    pub fn reopen(&self, log: &[Record]) -> Device {
        let mut payer =
            Payer::new(self.sample.network.clone().into(), self.sample.account(0), self.sample.wallet(0));
        log.iter().for_each(|record| payer.replay(&record.entry).unwrap());
        let (sending, overdue_at, answers, questions) = Default::default();
        Device {
            payer,
            log: log.to_vec(),
            sending,
            overdue_at,
            answers,
            questions,
            clock_is_ahead_s: 0,
            slept: Duration::ZERO,
        }
    }

    pub fn now(&self, device: &Device) -> Now {
        Now {
            wall: Timestamp(self.now.0.saturating_add_signed(device.clock_is_ahead_s * 1_000_000)),
            steady: Timestamp(self.now.0 - device.slept.as_micros() as u64),
        }
    }

    pub fn bill(&self, amount: u64, reference: &str) -> Bill {
        Bill::new(self.sample.account(1), Amount(amount), Reference::new(reference.as_bytes()).unwrap())
    }

    /// The device does nothing about it until it is advanced.
    pub fn ask(&self, device: &mut Device, task: Task) -> Ticket {
        device.payer.handle_task(self.now(device), task)
    }

    /// Has a task signed, and sent to nobody. Its caller goes on waiting.
    pub fn sign(&mut self, device: &mut Device, task: Task) -> (Ticket, PaymentId) {
        let ticket = self.ask(device, task);
        self.advance(device);
        if device.payer.following(ticket).is_none() {
            self.answer_questions(device);
            self.advance(device);
        }
        (ticket, device.payer.following(ticket).expect("it is signed"))
    }

    /// The same for a bill whose caller then leaves.
    pub fn strand(&mut self, device: &mut Device, amount: u64, reference: &str) -> PaymentId {
        let (ticket, id) = self.sign(device, Task::Pay(self.bill(amount, reference)));
        device.payer.handle_withdrawn(ticket);
        id
    }

    pub fn cancel(&mut self, device: &mut Device, id: PaymentId) -> Vec<PaymentId> {
        device.payer.handle_cancel(self.now(device), id).unwrap();
        self.advance(device);
        device.payer.cancels_of(id)
    }

    pub fn pay(&mut self, device: &mut Device, amount: u64, reference: &str) -> Result<PaymentId, Declined> {
        self.perform(device, Task::Pay(self.bill(amount, reference))).map(Option::unwrap)
    }

    pub fn perform(&mut self, device: &mut Device, task: Task) -> Answer {
        let ticket = self.ask(device, task);
        self.finish(device, ticket)
    }

    /// A task's answer, or what it still waits for after ten seconds, when its caller leaves.
    pub fn finish(&mut self, device: &mut Device, ticket: Ticket) -> Answer {
        for _ in 0..200 {
            if let Some(answer) = device.answers.get(&ticket) {
                return answer.clone();
            }
            self.step(device);
        }
        let wait = device.payer.wait(ticket).unwrap();
        device.payer.handle_withdrawn(ticket);
        Err(Declined::Waiting(wait))
    }

    pub fn run(&mut self, device: &mut Device, time: Duration) {
        (0..time.as_millis() / STEP.as_millis()).for_each(|_| self.step(device));
    }

    /// Everything that is up does its work once.
    pub fn step(&mut self, device: &mut Device) {
        self.advance(device);
        for (id, (payment, _)) in
            device.sending.clone().into_iter().filter(|_| self.gateway_is_up).collect::<Vec<_>>()
        {
            self.stamp(payment, 0..6);
            let now = self.now(device);
            match &self.cases[&id] {
                case if case.yeses.len().max(case.noes.len()) < 5 => device.payer.handle_refusal(now, id),
                _ => device.payer.handle_fate(now, self.fate(payment).unwrap()),
            }
        }
        if self.archive_is_up {
            self.end_everything();
        }
        self.answer_questions(device);
        self.advance(device);
        self.now = self.now + STEP;
    }

    /// Lets the device decide and save.
    pub fn advance(&mut self, device: &mut Device) {
        self.draws += 1;
        let now = self.now(device);
        for (id, _) in device.overdue_at.extract_if(.., |_, at| *at <= self.now) {
            device.payer.handle_overdue(now, id);
        }
        device
            .payer
            .advance(self.now(device), tallyline_protocol::sample::key(0, "random", self.draws).seed());
        device.log.extend(device.payer.poll_unsaved());
        device.payer.handle_saved(device.log.len() as u64);
        while let Some(action) = device.payer.poll_action() {
            match action {
                Action::Send { payment, age, .. } => {
                    device
                        .overdue_at
                        .insert(payment.id(&self.network), self.now + tallyline_protocol::PROMISED);
                    _ = device.sending.insert(payment.id(&self.network), (*payment, age))
                }
                Action::Withdraw(id) => _ = device.sending.remove(&id),
                Action::Answered(ticket, answer) => assert!(device.answers.insert(ticket, answer).is_none()),
                Action::Signed(..) | Action::Ended(_) => {}
                question => device.questions.push(question),
            }
        }
    }

    pub fn answer_questions(&mut self, device: &mut Device) {
        let (now, is_honest) = (self.now(device), self.archive_is_up && !self.archive_lies);
        for question in std::mem::take(&mut device.questions) {
            match question {
                Action::Inquire(inquiry) => {
                    let Inquiry { id, payment } = *inquiry;
                    let payment = payment.or(self.cases.get(&id).map(|case| case.payment));
                    device.payer.handle_finding(
                        now,
                        id,
                        payment.filter(|_| is_honest).and_then(|it| self.fate(it)),
                    );
                }
                Action::List(question) => {
                    let listed = self.cases.values().filter(|case| is_honest && !case.yeses.is_empty());
                    let mut payments: Vec<_> =
                        listed.map(|it| Listed { payment: it.payment, has_a_yes: true }).collect();
                    payments.retain(|it| it.payment.terms.range().end > question.from);
                    payments
                        .retain(|it| self.archive_hides.is_none_or(|id| id != it.payment.id(&self.network)));
                    for listed in &payments {
                        if let Some(Fate::Paid(paid)) = self.fate(listed.payment) {
                            device.payer.handle_settlement(now, Settlement::Spent(paid));
                        }
                    }
                    if let Some(release) = self.release().filter(|_| is_honest) {
                        device.payer.handle_settlement(now, release);
                    }
                    device.payer.handle_listing(
                        now,
                        question,
                        Listing { payments, is_whole: self.archive_is_up },
                    );
                }
                Action::AskBank { fresh } => {
                    if fresh {
                        self.deposit += std::mem::take(&mut self.uncredited);
                    }
                    device.payer.handle_bank(now, self.bank())
                }
                Action::AskNews => {
                    let time = self.archive_is_up.then_some(self.now);
                    device.payer.handle_news(now, News { network: self.network.clone(), time });
                }
                Action::AskReturned(terms) => {
                    let id = terms.id(&self.network);
                    device.payer.handle_returned(id, self.archive_is_up.then(|| self.returned.contains(&id)));
                }
                Action::HandToBank(entries) => {
                    entries.into_iter().for_each(|entry| self.hand_to_bank(&device.log[entry as usize]))
                }
                other => panic!("{other:?}"),
            }
        }
    }

    /// These validators vote in round 0.
    pub fn stamp(&mut self, payment: Payment, validators: impl IntoIterator<Item = u16>) {
        let (terms, range) = (payment.terms, payment.terms.range());
        let new = || Case { payment, yeses: Vec::new(), noes: BTreeMap::new(), fate: None };
        let case = self.cases.entry(payment.id(&self.network)).or_insert_with(new);
        terms.check(&self.network).unwrap();
        if terms.issued_at > self.now + MAX_ISSUED_AHEAD
            || self.network.clears(terms.payer.bank, terms.payee.bank).is_err()
        {
            return;
        }
        for index in validators {
            let validator = &mut self.validators[usize::from(index)];
            let fence = if Run::same(terms.run, validator.run) { validator.fence } else { validator.top };
            let knows_enough = terms.is_self_payment() || terms.known >= fence;
            let is_current = self.now <= terms.deadline && terms.allowance.generation >= self.generation;
            if !validator.taken.overlaps(&range) && is_current && knows_enough {
                validator.taken.insert(range);
                if !terms.is_self_payment() {
                    (validator.fence, validator.run, validator.top) =
                        (fence, terms.run, validator.top.max(range.end));
                }
                case.yeses.push(index);
                self.release = None;
            } else if validator.taken.missing(range).next().is_some() {
                case.noes.entry(index).or_insert(self.now);
            }
        }
    }

    /// The archive takes each payment that has a yes to every validator, and ends in round 1 what that leaves open.
    pub fn end_everything(&mut self) {
        let open = self.cases.values().filter(|case| case.fate.is_none() && !case.yeses.is_empty());
        for payment in
            open.map(|case| case.payment).filter(|it| !it.terms.is_self_payment()).collect::<Vec<_>>()
        {
            self.stamp(payment, 0..6);
            let (id, bundle) = (payment.id(&self.network), Bundle::new(&self.network, vec![payment]));
            if self.fate(payment).is_none() {
                let proof = match self.cases[&id].yeses.len() >= self.network.quorum().support() {
                    true => ProofFile::Receipt(self.sample.receipt_in(&bundle, 0, Round(1))),
                    false => ProofFile::Death(self.sample.death(&bundle, 0, Round(1))),
                };
                (self.cases.get_mut(&id).unwrap().fate, self.release) =
                    (Fate::verify(&self.network, id, proof), None);
            }
        }
    }

    /// The confirmed payments to others. It checks that no two are for one bill, and that they are funded.
    pub fn paid(&mut self) -> Vec<Terms> {
        let mut paid: Vec<_> = self.cases.values().map(|case| case.payment).collect();
        paid.retain(|it| !it.terms.is_self_payment() && matches!(self.fate(*it), Some(Fate::Paid(_))));
        let mut bills = std::collections::BTreeSet::new();
        for reference in paid.iter().map(|it| &it.terms.reference).filter(|it| **it != Reference::EMPTY) {
            assert!(bills.insert(reference.as_bytes()), "{reference} is paid twice");
        }
        assert!(paid.iter().map(|it| it.terms.amount.0).sum::<u64>() <= self.deposit);
        paid.iter().map(|it| it.terms).collect()
    }

    /// Checks that once everything is up, the device can spend all that has not been paid, and no more.
    pub fn assert_nothing_is_stuck(&mut self, device: &mut Device) {
        (self.gateway_is_up, self.archive_is_up, self.archive_lies, self.bank_is_up) =
            (true, true, false, true);
        self.perform(device, Task::Look).unwrap();
        self.perform(device, Task::Reclaim).unwrap();
        let left = self.deposit - self.paid().iter().map(|it| it.amount.0).sum::<u64>();
        assert_eq!(device.payer.balance(), Balance { spendable: Amount(left), ..Balance::default() });
        assert_eq!(self.pay(device, left + 1, ""), Err(Declined::Insufficient { spendable: Amount(left) }));
        assert!(left == 0 || self.pay(device, left, "").is_ok());
        self.paid();
    }

    fn yeses(&self, case: &Case) -> Endorsement {
        self.sample.endorsement(
            &Bundle::new(&self.network, vec![case.payment]),
            0,
            case.yeses.iter().copied(),
        )
    }

    fn fate(&mut self, payment: Payment) -> Option<Fate> {
        self.stamp(payment, []);
        let id = payment.id(&self.network);
        if self.cases[&id].fate.is_none() {
            let fate =
                Fate::verify(&self.network, id, self.proof(&self.cases[&id])?).expect("the proof holds");
            (self.cases.get_mut(&id).unwrap().fate, self.release) = (Some(fate), None);
        }
        self.cases[&id].fate.clone()
    }

    fn proof(&self, case: &Case) -> Option<ProofFile> {
        if case.yeses.len() >= 5 {
            return Some(ProofFile::Receipt(Receipt(self.yeses(case))));
        }
        let rivals = || {
            self.cases
                .values()
                .filter(|it| !it.yeses.is_empty() && it.payment.terms.is_rival(&case.payment.terms))
        };
        let against =
            |voter: &u16| case.noes.contains_key(voter) || rivals().any(|rival| rival.yeses.contains(voter));
        if (0..6).filter(against).count() < 5 {
            return rivals().find_map(|rival| match &rival.fate {
                Some(Fate::Paid(won)) => {
                    Some(ProofFile::Death(DeathProof::new(case.payment, vec![won.receipt.0.clone()])))
                }
                _ => None,
            });
        }
        let (bundle, mut ballot) = (Bundle::new(&self.network, vec![case.payment]), Ballot::default());
        ballot.say_no(0);
        let stamp = Stamp { bundle: bundle.root(), ballot };
        let votes =
            case.noes.iter().map(|(&voter, &time)| self.sample.vote(voter, 0, time, &stamp)).collect();
        let rivals = rivals().filter(|_| case.noes.len() < 5).map(|rival| self.yeses(rival)).collect();
        Some(ProofFile::Death(DeathProof::with_noes(
            case.payment,
            vec![Part { place: bundle.place(0), votes }],
            rivals,
        )))
    }

    fn release(&mut self) -> Option<Settlement> {
        if self.release.is_none() {
            let void = |case: &Case| match &case.fate {
                _ if case.payment.terms.is_self_payment() => Some(VoidVotes::of_cancel(self.yeses(case))),
                Some(Fate::Dead(proof)) => Some(VoidVotes::of_dead(self.yeses(case), proof.clone())),
                _ => None,
            };
            let voids = self.cases.values().filter(|case| !case.yeses.is_empty()).filter_map(void).collect();
            let proof = ProofFile::Release(ReleaseProof { voids });
            self.release = Settlement::verify(&self.network, &self.sample.account(0), proof);
        }
        self.release.clone()
    }

    fn bank(&mut self) -> BankAnswer {
        let released = match (self.bank_has_only.clone(), self.release()) {
            _ if !self.bank_is_up => return BankAnswer::Silent,
            (None, Some(Settlement::Released(release, _))) => release.points().clone(),
            (handed, _) => handed.unwrap_or_default(),
        };
        let grant = Grant {
            floor: Offset(self.floor),
            generation: self.generation,
            ..Grant::up_to(limit(Amount(self.deposit - self.withheld), &released))
        };
        let allowance = grant.sign(&self.network, &self.sample.banks[0], &self.sample.account(0));
        BankAnswer::Account { allowance, released: released.amount().0.into(), horizon: self.horizon }
    }

    fn hand_to_bank(&mut self, record: &Record) {
        let Some(handed) = &mut self.bank_has_only else { return };
        match Settlement::verify(&self.network, &self.sample.account(0), record.proof.clone().unwrap())
            .unwrap()
        {
            Settlement::Released(release, _) => {
                release.points().ranges().iter().for_each(|&it| handed.insert(it))
            }
            Settlement::Spent(cancel) => {
                assert!(cancel.receipt.payment().terms.is_self_payment());
                handed.insert(cancel.receipt.payment().terms.range());
            }
        }
    }
}

pub fn range(start: u64, end: u64) -> Range {
    Range { start: Offset(start), end: Offset(end) }
}
