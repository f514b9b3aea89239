//! Processes of bank 0, and a network whose validators all hear the same payments in the same order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_bank::books::{Books, Entry, Fact, Memory, Movement, Order, Standing};
use tallyline_bank::teller::{Action, Change, Phase, Refused, Request, Teller, Ticket};
use tallyline_payer::Now;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Amount, BankIndex, Bundle, Generation, MAX_ISSUED_AHEAD, Offset, PaymentId, Round, Terms,
    Timestamp,
};

/// Wallets at bank 0. Wallet 1 is at another.
pub const CAROL: u64 = 3;
pub const NOBODY: u64 = 6;

#[derive(Clone)]
pub struct World {
    pub sample: Sample,
    /// Every confirmed payment.
    pub log: Vec<Terms>,
    pub now: Now,
    /// Validators do not vote on these.
    pub is_ignored: fn(&Terms) -> bool,
    /// No archive has the bank's own payments among the first so many of the log.
    pub lost: usize,
    /// The setting of the processes that boot from now on.
    pub pays_back: bool,
    draws: u64,
}

#[derive(Clone)]
pub struct Process {
    pub teller: Teller<Memory>,
    pub sending: Vec<(PaymentId, Terms)>,
    pub answers: BTreeMap<Ticket, Result<(), Refused>>,
    /// The generation that each answer to a change names.
    pub begun: BTreeMap<Ticket, Generation>,
    /// Whether it hears from an archive, and how much of the log it has heard.
    pub has_feed: bool,
    heard: usize,
}

/// A payment whose votes all have the time of its date.
pub fn entry(sample: &Sample, terms: &Terms) -> Entry {
    let &Terms { format, issued_at, payer, payee, reference, .. } = terms;
    let (id, range, generation) = (terms.id(&sample.network), terms.range(), terms.allowance.generation);
    let by_bank = terms.signer() == sample.banks[0].public();
    Entry {
        id,
        format,
        issued_at,
        timestamp: issued_at,
        payer,
        payee,
        range,
        reference,
        generation,
        by_bank,
        effect: Default::default(),
    }
}

pub fn deposit(name: &str, amount: u64) -> Request {
    Request::Move(Movement::Deposit, name.to_owned(), Amount(amount))
}

impl World {
    pub fn new() -> Self {
        let (sample, now) = (Sample::new(1, 6), Sample::EPOCH.into());
        Self { sample, log: Vec::new(), now, is_ignored: |_| false, lost: 0, pays_back: true, draws: 0 }
    }

    /// A process on a copy of another's disks, or on empty ones.
    pub fn boot(&self, disks: Option<&Process>) -> Process {
        let mut process = self.boot_with_openings_due(disks);
        process.teller.handle_opened();
        process
    }

    pub fn boot_with_openings_due(&self, disks: Option<&Process>) -> Process {
        let network = &self.sample.network;
        let empty = || Books::open(Memory::default(), network.quorum(), BankIndex(0)).unwrap();
        let books = disks.map_or_else(empty, |it| it.teller.books.clone());
        let teller =
            Teller::new(Arc::new(network.clone()), self.sample.banks[0].clone(), books, self.pays_back);
        Process {
            teller,
            sending: Vec::new(),
            answers: BTreeMap::new(),
            begun: BTreeMap::new(),
            has_feed: true,
            heard: 0,
        }
    }

    pub fn start(&mut self, disks: Option<&Process>) -> Process {
        let mut process = self.boot(disks);
        self.until(&mut process, |it| it.teller.phase() == Phase::Started);
        process
    }

    /// Every archive loses the bank's own payments so far. A process then starts on the facts that an earlier release journaled for
    /// its operator's `count`th skip of that history.
    pub fn start_after_an_old_skip(&mut self, disks: Option<&Process>, count: u64) -> Process {
        self.lost = self.log.len();
        let (mut process, point) = (self.boot(disks), Offset(count << 56));
        let until = self.now.wall + MAX_ISSUED_AHEAD;
        let first = *self.log.iter().find(|it| it.payer.is_treasury()).unwrap();
        let (payee, reference) =
            (Account::orders(BankIndex(0)), Order::Check { paid_back_until: Some(until) }.reference());
        let check = Terms { offset: point, known: point, payee, reference, ..first };
        self.log.push(check);
        let confirmed = Fact::Confirmed(entry(&self.sample, &check));
        for fact in [Fact::Skipped(point), confirmed, Fact::Complete(until)] {
            process.teller.handle_fact(self.now, fact).unwrap();
        }
        self.until(&mut process, |it| it.teller.phase() == Phase::Started);
        process
    }

    /// Lets a tenth of a second pass, in which nothing that the process sends arrives.
    pub fn think(&mut self, process: &mut Process) {
        self.wait(Duration::from_millis(100));
        while let Some(terms) = self.log.get(process.heard).filter(|_| process.has_feed) {
            let entry = entry(&self.sample, terms);
            if process.heard >= self.lost || !entry.by_bank {
                process.teller.handle_fact(self.now, Fact::Confirmed(entry)).unwrap();
            }
            process.heard += 1;
        }
        self.draws += 1;
        process.teller.advance(self.now, std::array::from_fn(|at| self.draws.to_le_bytes()[at % 8])).unwrap();
        while let Some(action) = process.teller.poll_action() {
            match action {
                Action::Send(terms) => process.sending.push((terms.id(&self.sample.network), *terms)),
                Action::Withdraw(id) => process.sending.retain(|(other, _)| *other != id),
                Action::Answer(ticket, answer) => {
                    process.begun.extend(answer.ok().flatten().map(|it| (ticket, it)));
                    assert_eq!(process.answers.insert(ticket, answer.map(drop)), None);
                }
            }
        }
    }

    /// The process hears of the treasury's payments so far, and of no other.
    pub fn hear_treasury(&self, process: &mut Process) {
        for terms in self.log.iter().filter(|it| it.payer.is_treasury()) {
            process.teller.handle_fact(self.now, Fact::Confirmed(entry(&self.sample, terms))).unwrap();
        }
    }

    /// The validators vote on all that the process is sending, and it hears how.
    pub fn deliver(&mut self, process: &mut Process) {
        for &(_, terms) in
            process.sending.iter().filter(|(_, terms)| !(self.is_ignored)(terms)).collect::<Vec<_>>()
        {
            if self.vote(terms) {
                process.teller.handle_fact(self.now, Fact::Confirmed(entry(&self.sample, &terms))).unwrap();
            } else {
                let network = &self.sample.network;
                let bundle = Bundle::new(network, vec![terms.sign(network, &self.sample.banks[0])]);
                let proof = self.sample.death(&bundle, 0, Round::FIRST);
                process.teller.handle_death(self.now, proof.verify(network).unwrap());
            }
        }
    }

    /// Says whether the payment is confirmed.
    pub fn vote(&mut self, terms: Terms) -> bool {
        let stops = |it: &Terms| {
            it.is_rival(&terms)
                || it.payer == terms.payer && it.allowance.generation > terms.allowance.generation
        };
        if !self.log.contains(&terms) && Sample::EPOCH <= terms.deadline && !self.log.iter().any(stops) {
            self.log.push(terms);
        }
        self.log.contains(&terms)
    }

    pub fn wait(&mut self, time: Duration) {
        self.now = Now { wall: self.now.wall + time, steady: self.now.steady + time };
    }

    pub fn run(&mut self, process: &mut Process, seconds: u32) {
        for _ in 0..10 * seconds {
            self.deliver(process);
            self.think(process);
        }
    }

    #[track_caller]
    pub fn until(&mut self, process: &mut Process, holds: impl Fn(&Process) -> bool) {
        for _ in 0..600 {
            self.think(process);
            if holds(process) {
                return;
            }
            self.deliver(process);
        }
        panic!("it never happens");
    }

    pub fn ask(&self, process: &mut Process, wallet: u64, request: Request) -> Ticket {
        process.teller.handle_request(self.now, self.sample.account(wallet).key, request).unwrap()
    }

    #[track_caller]
    pub fn order(&mut self, process: &mut Process, wallet: u64, request: Request) -> Result<(), Refused> {
        let ticket = self.ask(process, wallet, request);
        self.until(process, |it| it.answers.contains_key(&ticket));
        process.answers[&ticket]
    }

    /// Orders a change over the generation that the process shows.
    #[track_caller]
    pub fn change(&mut self, process: &mut Process, wallet: u64, change: Change) -> Result<(), Refused> {
        let generation = self.standing(process, wallet).generation;
        self.order(process, wallet, Request::Change(change, Some(generation)))
    }

    /// Confirms the payer's next payment.
    pub fn pay(&mut self, payer: u64, payee: u64, amount: u64) -> (Timestamp, PaymentId) {
        let line =
            self.log.iter().filter(|it| it.payer == self.sample.account(payer) && it.offset.0 < 1 << 63);
        let offset = line.map(|it| it.range().end.0).max().unwrap_or(0);
        let terms = self.sample.terms(payer, payee, offset, amount).dated(self.now.wall);
        self.log.push(terms);
        (terms.issued_at, terms.id(&self.sample.network))
    }

    pub fn standing(&self, process: &Process, wallet: u64) -> Standing {
        process.teller.books.standing(&self.sample.account(wallet).key).unwrap()
    }

    /// The amounts of the confirmed payments to a wallet.
    pub fn paid_to(&self, wallet: u64) -> Vec<u64> {
        let is_to_it = |it: &&Terms| it.payee == self.sample.account(wallet) && !it.is_self_payment();
        self.log.iter().filter(is_to_it).map(|it| it.amount.0).collect()
    }
}
