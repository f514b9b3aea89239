//! Money is conserved, whatever payers, gateways and β validators do.
//!
//! Payers race, overlap and cancel, and later rounds end what is split. Liars vote for everything, and keep some of it out of their logs. Banks
//! credit receipts and release on whatever votes they happen to be shown, and the payers spend that too.
//! Statements are drawn at ragged cuts, with whatever receipts turn up.

use std::collections::BTreeMap;

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tallyline_audit::{Cut, Statement};
use tallyline_protocol::{
    Allowance, Ballot, Bundle, Choice, DeathProof, Endorsement, Fate, Offset, Part, Payment, PaymentId,
    Range, RangeSet, Receipt, ReleaseProof, Round, Stamp, Tally, Terms, Timestamp, ValidatorIndex, VoidVotes,
};

use crate::transcript::Transcript;

const ACCOUNTS: usize = 4;
const DEPOSIT: u64 = 12;

struct Attempt {
    payer: usize,
    payee: usize,
    bundle: Bundle,
    /// Its own votes, logged or not.
    votes: Tally,
    first_yeses: BTreeMap<u16, Timestamp>,
    credited: bool,
}

/// What an account's bank knows.
#[derive(Clone, Default)]
struct Books {
    credits: u64,
    released: RangeSet,
}

struct World {
    random: StdRng,
    transcript: Transcript,
    /// For each honest validator and each account, the points stamped. The validators after these lie.
    taken: Vec<[RangeSet; ACCOUNTS]>,
    attempts: Vec<Attempt>,
    books: [Books; ACCOUNTS],
    statements: Vec<Statement>,
}

impl Attempt {
    fn payment(&self) -> &Payment {
        &self.bundle.payments()[0]
    }
}

impl Books {
    fn limit(&self) -> u64 {
        DEPOSIT + self.credits + self.released.amount().0
    }
}

impl World {
    fn new(seed: u64, validators: usize) -> Self {
        let transcript = Transcript::new(validators);
        let taken = vec![Default::default(); validators - transcript.network().quorum().byzantine()];
        let (random, books) = (StdRng::seed_from_u64(seed), Default::default());
        Self { random, transcript, taken, attempts: Vec::new(), books, statements: Vec::new() }
    }

    fn step(&mut self) {
        let account = self.random.random_range(0..ACCOUNTS);
        match self.random.random_range(0..10) {
            0..3 => self.race(account),
            3..6 if !self.attempts.is_empty() => {
                let attempt = self.random.random_range(0..self.attempts.len());
                self.deliver(attempt, 0.7);
                self.propose(attempt, 0.8);
            }
            6 => {
                let cut = self.ragged_cut();
                self.settle(&cut, 0.3);
            }
            _ => self.serve(account, 0.9),
        }
    }

    /// Up to three payments near one another, some of them cancels, each reaching some validators first.
    fn race(&mut self, payer: usize) {
        let limit = self.books[payer].limit();
        let near = self.random.random_range(0..limit);
        for _ in 0..self.random.random_range(1..4) {
            let offset = near.saturating_sub(self.random.random_range(0..3));
            let amount = self.random.random_range(1..=(limit - offset).min(6));
            let payee =
                if self.random.random_bool(0.25) { payer } else { self.random.random_range(0..ACCOUNTS) };
            let reach = *[0.3, 0.5, 1.0].choose(&mut self.random).unwrap();
            self.pay((payer, payee), (offset, amount), reach);
        }
    }

    fn pay(&mut self, (payer, payee): (usize, usize), (offset, amount): (u64, u64), reach: f64) {
        let sample = &self.transcript.sample;
        let terms = sample.terms(payer as u64, payee as u64, offset, amount);
        let (bank, limit) = (&sample.banks[terms.payer.bank.as_usize()], Offset(self.books[payer].limit()));
        let allowance = Allowance::issue(&sample.network, bank, &terms.payer, limit);
        let payment = Terms { allowance, ..terms }.sign(&sample.network, &sample.wallet(payer as u64));
        let known = self.attempts.iter().position(|attempt| *attempt.payment() == payment);
        let attempt = known.unwrap_or_else(|| {
            let bundle = self.transcript.bundle(&[payment]);
            self.attempts.push(Attempt {
                payer,
                payee,
                bundle,
                votes: Tally::default(),
                first_yeses: BTreeMap::new(),
                credited: false,
            });
            self.attempts.len() - 1
        });
        self.deliver(attempt, reach);
    }

    fn deliver(&mut self, attempt: usize, reach: f64) {
        let (payer, range) = (self.attempts[attempt].payer, self.attempts[attempt].payment().terms.range());
        for voter in 0..self.transcript.logs.len() as u16 {
            let choice = match self.taken.get_mut(usize::from(voter)).map(|taken| &mut taken[payer]) {
                None => Choice::Yes,
                Some(taken)
                    if taken.ranges().iter().any(|it| it.start <= range.start && range.end <= it.end) =>
                {
                    continue;
                }
                Some(_) if !self.random.random_bool(reach) => continue,
                Some(taken)
                    if taken.overlaps(&range) || self.attempts[attempt].first_yeses.contains_key(&voter) =>
                {
                    Choice::No
                }
                Some(taken) => {
                    taken.insert(range);
                    Choice::Yes
                }
            };
            self.vote(attempt, voter, Round::FIRST, choice);
        }
    }

    /// Asks some validators for whatever has support in the next round.
    fn propose(&mut self, attempt: usize, reach: f64) {
        let (quorum, tally) = (self.transcript.network().quorum(), self.tally(attempt));
        let Some(round) = tally.next_round(quorum) else { return };
        if self.attempts[attempt].payment().terms.is_self_payment() {
            return;
        }
        let proposed = tally.proposal(quorum, round, false).unwrap();
        for voter in 0..self.transcript.logs.len() as u16 {
            let has_voted = |choice| tally.voters(round, choice).contains(ValidatorIndex(voter));
            if usize::from(voter) >= self.taken.len() {
                [Choice::Yes, Choice::No]
                    .into_iter()
                    .for_each(|choice| self.vote(attempt, voter, round, choice));
            } else if !has_voted(Choice::Yes) && self.random.random_bool(reach) {
                self.vote(attempt, voter, round, if has_voted(Choice::No) { Choice::No } else { proposed });
            }
        }
    }

    fn vote(&mut self, attempt: usize, voter: u16, round: Round, choice: Choice) {
        let Attempt { bundle, votes, first_yeses, .. } = &mut self.attempts[attempt];
        if votes.voters(round, choice).contains(ValidatorIndex(voter)) {
            return;
        }
        votes.insert(round, choice, ValidatorIndex(voter));
        let (mut ballot, now) = (Ballot::new(round), Timestamp(self.transcript.clock.0 + 1));
        match choice {
            Choice::No => ballot.say_no(0),
            Choice::Yes if round != Round::FIRST => {
                ballot.date_yes(0, *first_yeses.entry(voter).or_insert(now))
            }
            Choice::Yes => _ = first_yeses.insert(voter, now),
        }
        if usize::from(voter) < self.taken.len() || self.random.random_bool(0.5) {
            self.transcript.seal(voter, vec![Stamp { bundle: bundle.root(), ballot }]);
        }
    }

    fn rivals(&self, attempt: usize) -> Vec<usize> {
        let terms = |attempt: usize| &self.attempts[attempt].payment().terms;
        (0..self.attempts.len()).filter(|&other| terms(other).is_rival(terms(attempt))).collect()
    }

    fn tally(&self, attempt: usize) -> Tally {
        let mut tally = self.attempts[attempt].votes.clone();
        self.rivals(attempt).into_iter().for_each(|rival| tally.add_rival(&self.attempts[rival].votes));
        tally
    }

    /// The round that has ended a payment, or else its highest.
    fn round(&self, attempt: usize) -> Round {
        let kind = self.attempts[attempt].payment().terms.kind();
        self.tally(attempt).standing(self.transcript.network().quorum(), kind).round
    }

    /// Some of a payment's votes, if that leaves any.
    fn part(&mut self, attempt: usize, round: Round, choice: Choice, share: f64) -> Option<Part> {
        let Attempt { bundle, votes, .. } = &self.attempts[attempt];
        let voters =
            votes.voters(round, choice).iter().map(|it| it.0).filter(|_| self.random.random_bool(share));
        Some(self.transcript.sample.part(bundle, 0, round, choice, voters)).filter(|it| !it.votes.is_empty())
    }

    fn shown(&mut self, attempt: usize, round: Round, share: f64) -> Option<Endorsement> {
        let parts = vec![self.part(attempt, round, Choice::Yes, share)?];
        Some(Endorsement { payment: *self.attempts[attempt].payment(), parts })
    }

    /// Some yeses of round 0, with whatever might show that the payment moves no money.
    fn void(&mut self, attempt: usize, share: f64) -> Option<VoidVotes> {
        let (yeses, round) = (self.shown(attempt, Round::FIRST, share)?, self.round(attempt));
        if yeses.payment.terms.is_self_payment() {
            return Some(VoidVotes::of_cancel(yeses));
        }
        let noes = Vec::from_iter(self.part(attempt, round, Choice::No, share));
        let rivals = self.rivals(attempt).into_iter().filter_map(|it| self.shown(it, round, share)).collect();
        let death = DeathProof::with_noes(yeses.payment, noes, rivals);
        Some(VoidVotes::of_dead(yeses, death))
    }

    /// The bank acts on proofs alone.
    fn serve(&mut self, account: usize, share: f64) {
        let (network, mut voids) = (self.transcript.network().clone(), Vec::new());
        for attempt in 0..self.attempts.len() {
            let Attempt { payer, payee, credited, .. } = self.attempts[attempt];
            if payer == account && self.random.random_bool(share) {
                voids.extend(self.void(attempt, share).filter(|it| it.verify(&network).is_ok()));
            } else if payer != account
                && payee == account
                && !credited
                && let Some(receipt) = self.shown(attempt, self.round(attempt), share).map(Receipt)
                && receipt.verify(&network).is_ok()
            {
                self.books[account].credits += receipt.payment().terms.amount.0;
                self.attempts[attempt].credited = true;
            }
        }
        if let Ok(release) = (ReleaseProof { voids }).verify(&network) {
            release.points().ranges().iter().for_each(|&range| self.books[account].released.insert(range));
        }
    }

    fn ragged_cut(&mut self) -> Cut {
        let mut cut =
            self.statements.last().map_or(Cut::empty(self.transcript.network()), |last| last.cut.clone());
        for (head, log) in cut.heads.iter_mut().zip(&self.transcript.logs) {
            let held = head.map_or(0, |head| head.header.sequence.0 as usize + 1);
            let length =
                self.random.random_range(held..=log.len()).max(self.random.random_range(held..=log.len()));
            *head = log[..length].last().map(|record| record.seal);
        }
        cut
    }

    fn settle(&mut self, cut: &Cut, share: f64) {
        let mut receipts = Vec::new();
        for attempt in 0..self.attempts.len() {
            if self.is_confirmed(&self.attempts[attempt]) && self.random.random_bool(share) {
                receipts.extend(self.shown(attempt, self.round(attempt), 1.0).map(Receipt));
            }
        }
        receipts.shuffle(&mut self.random);
        self.statements.push(self.transcript.settle(&self.statements, cut, &receipts).unwrap());
    }

    /// Every payment reaches everyone, the banks see all, and each payer tries to spend every point again.
    fn drain(&mut self) {
        (0..self.attempts.len()).for_each(|attempt| self.deliver(attempt, 1.0));
        (0..self.attempts.len()).for_each(|attempt| self.propose(attempt, 1.0));
        for payer in 0..ACCOUNTS {
            self.serve(payer, 1.0);
            for point in 0..self.books[payer].limit() {
                let range = Range { start: Offset(point), end: Offset(point + 1) };
                if self.taken.iter().any(|taken| !taken[payer].overlaps(&range)) {
                    self.pay((payer, (payer + 1) % ACCOUNTS), (point, 1), 1.0);
                }
            }
        }
        (0..ACCOUNTS).for_each(|account| self.serve(account, 1.0));
        self.settle(&self.transcript.cut(), 1.0);
    }

    fn is_confirmed(&self, attempt: &Attempt) -> bool {
        attempt.votes.counts().any(|count| count.yes >= self.transcript.network().quorum().size())
    }

    fn confirmed(&self) -> BTreeMap<PaymentId, &Attempt> {
        let confirmed = self.attempts.iter().filter(|attempt| self.is_confirmed(attempt));
        confirmed.map(|attempt| (attempt.bundle.ids()[0], attempt)).collect()
    }

    fn check_accounts(&self) {
        let mut spent: [RangeSet; ACCOUNTS] = Default::default();
        for attempt in self.confirmed().values().filter(|attempt| attempt.payer != attempt.payee) {
            let range = attempt.payment().terms.range();
            assert!(!spent[attempt.payer].overlaps(&range), "a point was paid twice");
            assert!(!self.books[attempt.payer].released.overlaps(&range), "a point was paid and released");
            spent[attempt.payer].insert(range);
        }
        let mut total = 0;
        for (books, spent) in self.books.iter().zip(&spent) {
            assert!(spent.amount().0 <= DEPOSIT + books.credits, "an account spent more than it was given");
            total += books.limit() - spent.amount().0 - books.released.amount().0;
        }
        assert_eq!(total, DEPOSIT * ACCOUNTS as u64, "money was made or lost");
    }

    fn check_statements(&self) {
        let confirmed = self.confirmed();
        let settlements = self.transcript.recheck(&self.statements).unwrap().1;
        let mut settled: Vec<_> = settlements.iter().flatten().collect();
        settled.sort();
        assert_eq!(settled, Vec::from_iter(confirmed.keys()), "each is in exactly one statement");

        for (statement, payments) in self.statements.iter().zip(&settlements) {
            statement.verify(self.transcript.network()).unwrap();
            let mut nets = [0; 3];
            for terms in payments.iter().map(|id| confirmed[id].payment().terms) {
                nets[terms.payer.bank.as_usize()] -= i128::from(terms.amount.0);
                nets[terms.payee.bank.as_usize()] += i128::from(terms.amount.0);
            }
            assert!(statement.positions.iter().map(|position| position.net).eq(nets));
        }
        let log = self.transcript.audit();
        assert!(
            log.entries()
                .map(Result::unwrap)
                .all(|entry| entry.state != Fate::Dead || !confirmed.contains_key(&entry.id))
        );
        assert!(log.evidence().iter().all(|evidence| evidence.accused().as_usize() >= self.taken.len()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, ..ProptestConfig::default() })]

    #[test]
    fn money_is_conserved_and_settled_once(seed: u64, validators in prop::sample::select(&[6usize, 9, 11])) {
        let mut world = World::new(seed, validators);
        (0..40).for_each(|_| world.step());
        world.drain();
        world.check_accounts();
        world.check_statements();
    }
}
