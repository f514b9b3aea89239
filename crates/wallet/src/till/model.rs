//! Random lives of one request, through restarts, old disks, lying archives, held pay-backs and receipts that differ.
//!
//! The wallet is reduced to what `tests/copies.rs` shows of it: whoever gets a keep or a pay-back confirmed knew the earlier
//! ones, and one that is held dies of the next. The SDK's `model.test.ts` is the same model.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Amount, Bundle, Endorsement, Keep, Part, PaymentId, Quorum, Receipt, Reference, Stamp, Terms, Timestamp,
};

use super::outcome::{Disposition, Findings, Opened, RequestState};
use crate::Paid;

const EXPIRY: Timestamp = Timestamp(Sample::EPOCH.0 + 100_000_000);
const LATER: Timestamp = Timestamp(EXPIRY.0 * 2);
const LIVES: u64 = 3000;

#[derive(Clone, Copy, Default)]
struct Faults {
    payments: usize,
    old_disks: bool,
    lies: bool,
    /// One payment's receipts may be up to two votes apart.
    receipts_differ: bool,
    clock_goes_back: bool,
}

struct Life<'a> {
    faults: Faults,
    rng: StdRng,
    quorum: Quorum,
    /// For each payment, the receipts that it can have.
    receipts: Vec<&'a [Paid]>,
    request: Opened,
    run: u128,
    is_over: bool,
    keep: Option<PaymentId>,
    returned: Vec<PaymentId>,
    held: Option<PaymentId>,
    answers: Vec<RequestState>,
}

impl Life<'_> {
    fn now(&mut self) -> Timestamp {
        let is_wrong = self.faults.clock_goes_back && self.rng.random_bool(0.3);
        if self.is_over && !is_wrong { LATER } else { Sample::EPOCH }
    }

    fn receipt(&mut self, payment: usize) -> Paid {
        self.receipts[payment][self.rng.random_range(0..self.receipts[payment].len())].clone()
    }

    /// The till hears of a payment, and pays it back if it must.
    fn hear(&mut self, payment: usize, is_held: bool) {
        let (paid, now) = (self.receipt(payment), self.now());
        let id = paid.confirmation.id();
        let disposition = self.request.handle_payment(self.quorum, now, Some(self.run), &paid);
        self.answer();
        let is_sale_back =
            matches!(self.request.state, RequestState::Paid(by) if self.returned.contains(&by));
        if disposition.is_paid_back() && !self.returned.contains(&id) {
            if self.keep == Some(id) || (disposition == Disposition::Duplicate && is_sale_back) {
                (self.request.state, self.request.has_expired_unwatched) = (RequestState::Paid(id), false);
            } else {
                self.held = is_held.then_some(id);
                self.returned.extend((!is_held).then_some(id));
            }
        }
    }

    fn ask(&mut self, may_lie: bool) {
        let (now, mut findings) = (self.now(), Findings::default());
        for payment in 0..self.receipts.len() {
            let paid = self.receipt(payment);
            let (id, mut shows) = (paid.confirmation.id(), || !may_lie || self.rng.random_bool(0.5));
            findings.returned.extend((self.returned.contains(&id) && shows()).then_some(id));
            findings.claimed.extend((self.keep == Some(id) && shows()).then_some(id));
            findings.payments.extend(shows().then_some(paid));
            findings.asked.push(id);
        }
        findings.caught_up_to = vec![if self.is_over || may_lie { LATER } else { Sample::EPOCH }];
        self.request.handle_findings(self.quorum, &findings);
        let Some(id) = self.request.decide(Some(self.run), Sample::EPOCH, now, &findings) else { return };
        self.request.handle_claim(id);
        let keep = (!self.returned.contains(&id)).then(|| {
            self.held.take_if(|_| self.keep.is_none());
            Keep::of(*self.keep.get_or_insert(id), &self.request.reference).unwrap()
        });
        // The process may die before it has saved the answer.
        if self.rng.random_bool(0.7) {
            self.request.handle_keep(id, keep);
        }
    }

    fn answer(&mut self) {
        if self.request.has_ended() && !self.answers.contains(&self.request.state) {
            self.answers.push(self.request.state);
        }
    }

    fn live(&mut self) {
        let mut disks = vec![self.request.clone()];
        for _ in 0..24 {
            let (payment, coin) = (self.rng.random_range(0..self.receipts.len()), self.rng.random_bool(0.5));
            match self.rng.random_range(0..9) {
                0 => self.run += 1,
                1 => disks.push(self.request.clone()),
                2 if self.faults.old_disks => {
                    (self.request, self.run) =
                        (disks[self.rng.random_range(0..disks.len())].clone(), self.run + 1);
                    self.request.is_copy |= coin && !self.request.has_ended();
                }
                3 => self.is_over |= coin,
                4 => self.returned.extend(self.held.take()),
                5 | 6 => self.hear(payment, coin),
                _ => self.ask(self.faults.lies && coin),
            }
            self.answer();
        }
        self.returned.extend(self.held.take());
        (self.is_over, self.faults.clock_goes_back) = (true, false);
        (0..30).for_each(|_| self.ask(false));
        (0..self.receipts.len()).for_each(|payment| self.hear(payment, false));
    }

    fn sales(&self) -> impl Iterator<Item = PaymentId> {
        self.answers.iter().filter_map(|it| if let RequestState::Paid(id) = it { Some(*id) } else { None })
    }
}

fn check(faults: Faults, holds: impl Fn(&Life) -> bool) {
    let (sample, reference) = (Sample::new(1, 6), Reference::new(b"tea.aaaaaaaaaaaaa").unwrap());
    let receipt = |payer: u64, before: u16| {
        let terms = Terms { reference, ..sample.terms(payer, 0, 0, 5) };
        let bundle = Bundle::new(&sample.network, vec![terms.sign(&sample.network, &sample.wallet(payer))]);
        let stamp = Stamp { bundle: bundle.root(), exclusions: Default::default() };
        let vote = |voter| sample.vote(voter, 0, Timestamp(EXPIRY.0 - u64::from(voter < before)), &stamp);
        let parts = vec![Part { place: bundle.place(0), votes: (0..5).map(vote).collect() }];
        let receipt = Receipt(Endorsement { payment: bundle.payments()[0], parts });
        Paid { confirmation: receipt.verify(&sample.network).unwrap(), receipt }
    };
    let all = [1, 2].map(|payer| Vec::from_iter((0..=5).map(|before| receipt(payer, before))));
    for seed in 0..LIVES {
        let (mut rng, spread) = (StdRng::seed_from_u64(seed), if faults.receipts_differ { 3 } else { 1 });
        let receipts =
            all[..faults.payments].iter().map(|it| &it[rng.random_range(0..=6 - spread)..][..spread]);
        let request = Opened {
            reference,
            amount: Amount(5),
            opened_at: Sample::EPOCH,
            expires_at: EXPIRY,
            state: RequestState::Open,
            run: (seed % 2 == 0).then_some(0),
            is_copy: false,
            has_expired_unwatched: false,
            candidates: Vec::new(),
            replacements: 0,
        };
        let mut life = Life {
            faults,
            receipts: receipts.collect(),
            rng,
            quorum: sample.network.quorum(),
            request,
            run: 0,
            is_over: seed % 4 > 1,
            keep: None,
            returned: Vec::new(),
            held: None,
            answers: Vec::new(),
        };
        life.live();
        assert!(holds(&life), "seed {seed}: {:?}, and {:?} went back", life.answers, life.returned);
    }
}

#[test]
fn on_a_sound_disk_a_request_ends_once_by_itself_and_all_but_the_sale_goes_back() {
    check(
        Faults { payments: 2, receipts_differ: true, clock_goes_back: true, ..Faults::default() },
        |life| {
            let is_sale_kept = life.sales().all(|id| !life.returned.contains(&id));
            life.answers.len() == 1 && is_sale_kept && life.returned.len() + life.sales().count() == 2
        },
    );
}

#[test]
fn on_a_sound_disk_no_lie_gives_a_second_answer() {
    check(Faults { payments: 2, receipts_differ: true, lies: true, ..Faults::default() }, |life| {
        life.answers.len() == 1
    });
}

#[test]
fn with_honest_archives_no_old_disk_or_clock_gives_a_second_answer() {
    check(Faults { payments: 1, old_disks: true, clock_goes_back: true, ..Faults::default() }, |life| {
        life.answers.len() <= 1
    });
}

#[test]
fn whatever_disks_and_archives_do_a_payment_that_has_paid_never_goes_back() {
    let faults =
        Faults { payments: 1, old_disks: true, lies: true, receipts_differ: true, ..Faults::default() };
    check(faults, |life| life.sales().all(|id| !life.returned.contains(&id)));
}

#[test]
fn whatever_disks_and_archives_do_a_request_that_was_called_paid_keeps_one_of_two_payments() {
    let faults =
        Faults { payments: 2, old_disks: true, lies: true, receipts_differ: true, ..Faults::default() };
    check(faults, |life| life.sales().count() == 0 || life.returned.len() < 2);
}
