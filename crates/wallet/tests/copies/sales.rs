//! A till's rules and its wallet's together, by chance: two runs at once, crashes, old disks, held payments, a validator that hides
//! its votes, and archives that lag or lie.

#[allow(dead_code, reason = "the library does not export these rules, and its shell uses the rest")]
#[path = "../../src/till/outcome.rs"]
mod outcome;

use outcome::{Disposition, Findings, Opened, RequestState};
use rand::seq::IndexedRandom;
use tallyline_protocol::{Part, PayBack, Stamp};

use super::*;

const PRICE: u64 = 10;
const LIAR: u16 = 5;
const EXPIRY: Timestamp = Timestamp(Sample::EPOCH.0 + 600_000_000);

/// One process, with its wallet and its one request.
struct Run {
    wallet: Copy,
    request: Opened,
}

/// All that any run has said or done.
struct Story {
    world: World,
    rng: StdRng,
    outcomes: Vec<RequestState>,
    sales: BTreeSet<PaymentId>,
    unwanted: BTreeSet<PaymentId>,
    /// A gateway may deliver any of these at any time.
    signed: Vec<Payment>,
    is_healed: bool,
}

/// Three right payments and one of another amount. The same payment's receipts differ in how many votes were in time.
fn receipts(world: &World) -> Vec<Paid> {
    let (sample, network) = (&world.sample, &world.sample.network);
    let receipt = |(payer, amount, early): (u64, u64, u16)| {
        let terms = Terms { reference: world.sale().reference, ..sample.terms(payer, 0, 0, amount) };
        let bundle = Bundle::new(network, vec![terms.sign(network, &sample.wallet(payer))]);
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        let at = |voter| if voter < early { Sample::EPOCH } else { EXPIRY };
        let votes = (0..5).map(|voter| sample.vote(voter, 0, at(voter), &stamp)).collect();
        let parts = vec![Part { place: bundle.place(0), votes }];
        let receipt = Receipt(Endorsement { payment: bundle.payments()[0], parts });
        Paid { confirmation: receipt.verify(network).unwrap(), receipt }
    };
    [(1, PRICE, 5), (2, PRICE, 2), (2, PRICE, 1), (3, PRICE, 0), (4, PRICE - 1, 5)].map(receipt).into()
}

impl Story {
    fn open_request(&self, expires_at: Timestamp) -> Opened {
        let (reference, opened_at) = (self.world.sale().reference, self.world.now);
        Opened { reference, amount: Amount(PRICE), opened_at, expires_at, candidates: Vec::new(), keep: None }
    }

    /// Works for a while, as a wallet does, to have what `decide` signs confirmed.
    fn confirm(
        &mut self,
        wallet: &mut Copy,
        decide: impl Fn(&mut World, &mut Copy) -> Result<Payment, Declined>,
    ) -> Result<Option<Payment>, Declined> {
        for _ in 0..if self.is_healed { 60 } else { self.rng.random_range(1..8) } {
            self.world.now = self.world.now + Duration::from_secs(self.rng.random_range(1..8));
            match decide(&mut self.world, wallet) {
                Ok(payment) => {
                    let id = payment.id(&self.world.sample.network);
                    if wallet.state.outgoing(id).unwrap().state == PaymentState::Confirmed {
                        return Ok(Some(payment));
                    }
                    self.signed.push(payment);
                    if self.is_healed || self.rng.random_ratio(3, 4) {
                        self.world.deliver(wallet, id);
                        self.add_hidden_vote(wallet, id);
                    }
                }
                Err(Declined::Waiting(wait)) => {
                    let is_listed = self.is_healed || self.rng.random();
                    self.world.work(wallet, wait, |_| is_listed);
                }
                Err(refusal) => return Err(refusal),
            }
        }
        Ok(None)
    }

    /// The liar completes a receipt for this wallet alone.
    fn add_hidden_vote(&mut self, wallet: &mut Copy, id: PaymentId) {
        let Some((payment, mut voters)) = self.world.stamped.get(&id).cloned() else { return };
        if voters.insert(LIAR) && voters.len() == 5 && self.rng.random() {
            let proof = ProofFile::Receipt(Receipt(self.world.votes(&(payment, voters))));
            let fate = Fate::verify(&self.world.sample.network, id, proof).unwrap();
            wallet.state.handle_fate(self.world.now, fate);
        }
    }

    /// Tries to end the request.
    fn advance(&mut self, run: &mut Run, findings: &[Findings]) {
        run.request.handle_findings(self.world.sample.network.quorum(), findings);
        if let Some(proposal) = run.request.proposal(self.world.now, findings) {
            let proves = self.is_healed || self.rng.random();
            match self.confirm(&mut run.wallet, |world, wallet| world.propose(wallet, proposal, proves)) {
                Ok(keep) => run.request.keep = keep.and_then(|it| Keep::from_terms(&it.terms)),
                Err(Declined::Returned(_)) => run.request.handle_returned(proposal),
                Err(_) => {}
            }
        }
        self.outcomes.extend(Some(run.request.state()).filter(|it| *it != RequestState::Open));
    }

    /// Reports a payment, and pays it back if that is due.
    fn take(&mut self, run: &mut Run, paid: &Paid) {
        let (id, terms) = (paid.confirmation.id(), paid.receipt.payment().terms);
        let disposition = run.request.handle_payment(self.world.sample.network.quorum(), paid);
        self.sales.extend((disposition == Disposition::Paid).then_some(id));
        if disposition.is_paid_back() {
            self.unwanted.insert(id);
            let _it_is_tried_again = self.confirm(&mut run.wallet, |world, wallet| {
                world.ask_bank(wallet);
                let refund = Refund { amount: None, number: Some(PayBack::AUTOMATIC) };
                let id = wallet.state.pay_back(world.now, &terms, refund)?;
                Ok(wallet.state.outgoing(id).unwrap().payment)
            });
        }
    }

    /// The pay-backs of a payment that can never be proved dead. With four votes of six, a liar can give one a receipt.
    fn times_returned(&self, original: PaymentId) -> usize {
        let returns = |(payment, voters): &&(Payment, BTreeSet<u16>)| {
            PayBack::from_reference(&payment.terms.reference).is_some_and(|it| it.original == original)
                && voters.len() >= 4
        };
        self.world.stamped.values().filter(returns).count()
    }
}

#[test]
fn no_run_of_tills_gives_two_outcomes_or_returns_a_sale() {
    let (receipts, mut ends) = (receipts(&World::new()), BTreeMap::<_, u32>::new());
    for seed in 0..120 {
        let mut story = Story {
            world: World::new(),
            rng: StdRng::seed_from_u64(seed),
            outcomes: Vec::new(),
            sales: BTreeSet::new(),
            unwanted: BTreeSet::new(),
            signed: Vec::new(),
            is_healed: false,
        };
        let mut rng = StdRng::seed_from_u64(!seed);
        let mut runs =
            [(); 2].map(|()| Run { wallet: story.world.create(), request: story.open_request(EXPIRY) });
        let (mut logs, mut requests) = (vec![runs[0].wallet.snapshot()], vec![runs[0].request.clone()]);
        story.world.now = if rng.random() { EXPIRY } else { story.world.now };
        for _ in 0..40 {
            let run = &mut runs[usize::from(rng.random_ratio(1, 4))];
            logs.push(run.wallet.snapshot());
            requests.push(run.request.clone());
            match rng.random_range(0..12) {
                // A crash, with or without the last writes.
                0 => {
                    let log = logs.last().unwrap();
                    run.wallet =
                        story.world.open(log[..log.len().saturating_sub(rng.random_range(0..3))].to_vec());
                }
                // Each folder goes back to a time of its own. A lost request is opened again, with a new expiry.
                1 | 2 => {
                    run.wallet = story.world.open(logs.choose(&mut rng).unwrap().clone());
                    let reopened = story.open_request(story.world.now + Duration::from_secs(20));
                    run.request =
                        if rng.random() { requests.choose(&mut rng).unwrap().clone() } else { reopened };
                }
                3 => story.world.up = [ALL, 0..4, 0..4, 2..6, 0..2].choose(&mut rng).unwrap().clone(),
                4 => {
                    if let Some(&held) = story.signed.choose(&mut rng) {
                        story.world.send(held, rng.random_range(0..3)..rng.random_range(3..7));
                    }
                }
                5..8 => story.take(run, receipts.choose(&mut rng).unwrap()),
                _ => {
                    let findings = [(); 2].map(|()| Findings {
                        payments: receipts.iter().filter(|_| rng.random_ratio(1, 12)).cloned().collect(),
                        caught_up_to: if rng.random() { Timestamp(u64::MAX) } else { Sample::EPOCH },
                        has_horizon: rng.random_ratio(1, 4),
                        ..Findings::default()
                    });
                    story.advance(run, &findings);
                }
            }
        }

        // The faults end, and a till starts from the key alone.
        (story.world.up, story.is_healed) = (ALL, true);
        story.signed.clone().into_iter().for_each(|held| story.world.send(held, ALL));
        let mut last = Run { wallet: story.world.open(Vec::new()), request: story.open_request(EXPIRY) };
        story.advance(&mut last, &[Findings { payments: receipts.clone(), ..Findings::default() }]);
        receipts.iter().for_each(|paid| story.take(&mut last, paid));

        let end = last.request.state();
        assert!(story.outcomes.iter().all(|it| *it == end), "seed {seed}: two outcomes");
        assert!(story.sales.is_disjoint(&story.unwanted), "seed {seed}: a sale was called unwanted");
        assert_ne!(end, RequestState::Open, "seed {seed}");
        for id in receipts.iter().map(|it| it.confirmation.id()) {
            let is_sale = end == RequestState::Paid(id);
            let (is_kept, times_returned) = (story.sales.contains(&id), story.times_returned(id));
            assert_eq!(
                (is_kept, times_returned),
                (is_sale, usize::from(!is_sale)),
                "seed {seed}: kept, and returned"
            );
        }
        let sale = receipts.iter().position(|it| end == RequestState::Paid(it.confirmation.id()));
        *ends.entry(sale).or_default() += u32::from(story.outcomes.len() > 1);
    }
    assert!([None, Some(0), Some(1)].iter().all(|it| ends[it] >= 10), "too few ended under faults: {ends:?}");
}
