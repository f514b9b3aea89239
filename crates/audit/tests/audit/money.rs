//! Money is conserved, whatever payers, gateways and β validators do.
//!
//! Payers race, overlap and cancel. Liars vote for everything, and keep some of it out of their logs. Banks
//! credit receipts and release on whatever votes they happen to be shown, and the payers spend that too.
//! Statements are drawn at ragged cuts, with whatever receipts turn up.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tallyline_audit::{Cut, Statement};
use tallyline_protocol::{
    Allowance, Bundle, Endorsement, Fate, Offset, Payment, PaymentId, Range, RangeSet, Receipt, ReleaseProof,
    Terms,
};

use crate::transcript::{Transcript, stamp};

const ACCOUNTS: usize = 4;
const DEPOSIT: u64 = 12;

struct Attempt {
    payer: usize,
    payee: usize,
    bundle: Bundle,
    voters: BTreeSet<u16>,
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
            self.attempts.push(Attempt { payer, payee, bundle, voters: BTreeSet::new(), credited: false });
            self.attempts.len() - 1
        });
        self.deliver(attempt, reach);
    }

    fn deliver(&mut self, attempt: usize, reach: f64) {
        let attempt = &mut self.attempts[attempt];
        let range = attempt.payment().terms.range();
        for voter in 0..self.transcript.logs.len() as u16 {
            let logs_it = match self.taken.get_mut(usize::from(voter)).map(|taken| &mut taken[attempt.payer])
            {
                None => self.random.random_bool(0.5),
                Some(taken) if taken.overlaps(&range) || !self.random.random_bool(reach) => continue,
                Some(taken) => {
                    taken.insert(range);
                    true
                }
            };
            if attempt.voters.insert(voter) && logs_it {
                self.transcript.seal(voter, vec![stamp(&attempt.bundle, [])]);
            }
        }
    }

    /// Some of a payment's votes, if that leaves any.
    fn shown(&mut self, attempt: usize, share: f64) -> Option<Endorsement> {
        let Attempt { bundle, voters, .. } = &self.attempts[attempt];
        let voters: Vec<_> = voters.iter().copied().filter(|_| self.random.random_bool(share)).collect();
        (!voters.is_empty()).then(|| self.transcript.sample.endorsement(bundle, 0, voters))
    }

    /// The bank acts on proofs alone.
    fn serve(&mut self, account: usize, share: f64) {
        let (network, mut shown) = (self.transcript.network().clone(), Vec::new());
        for attempt in 0..self.attempts.len() {
            let Attempt { payer, payee, credited, .. } = self.attempts[attempt];
            if payer == account && self.random.random_bool(share) {
                shown.extend(self.shown(attempt, share));
            } else if payer != account
                && payee == account
                && !credited
                && let Some(receipt) = self.shown(attempt, share).map(Receipt)
                && receipt.verify(&network).is_ok()
            {
                self.books[account].credits += receipt.payment().terms.amount.0;
                self.attempts[attempt].credited = true;
            }
        }
        if let Ok(release) = ReleaseProof::new(&network, shown).verify(&network) {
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
        let sample = &self.transcript.sample;
        let mut receipts: Vec<_> = (self.attempts.iter())
            .filter(|attempt| {
                attempt.voters.len() >= sample.network.quorum().size() && self.random.random_bool(share)
            })
            .map(|attempt| Receipt(sample.endorsement(&attempt.bundle, 0, attempt.voters.clone())))
            .collect();
        receipts.shuffle(&mut self.random);
        self.statements.push(self.transcript.settle(&self.statements, cut, &receipts).unwrap());
    }

    /// Every payment reaches everyone, the banks see all, and each payer tries to spend every point again.
    fn drain(&mut self) {
        (0..self.attempts.len()).for_each(|attempt| self.deliver(attempt, 1.0));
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

    fn confirmed(&self) -> BTreeMap<PaymentId, &Attempt> {
        let quorum = self.transcript.network().quorum().size();
        let confirmed = self.attempts.iter().filter(|attempt| attempt.voters.len() >= quorum);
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
