//! One sale at a shop with several tills, which open it, give it up, refund it, restart, and go back to old copies.
//!
//! The tills run the real orders and the real judgement. The network, the archives and the wallet's rule for pay-backs are a
//! model, so a seed takes a few milliseconds. The other scenarios run the real ones.

mod judge;
mod ledger;
mod till;

use std::time::Duration;

use tallyline_protocol::{Amount, PaymentRequest, RequestReference, Terms};
use tallyline_wallet::Opener;

use crate::dice::Dice;
use crate::{Run, Violation};
use judge::Judge;
use ledger::Ledger;
use till::Till;

const PRICE: Amount = Amount(10);
const SECRET: [u8; 32] = [1; 32];
const LIFETIME: Duration = Duration::from_secs(30);
const STEPS: usize = 300;
/// Enough for every till to hear all, pay back, and hear of that.
const QUIET_ROUNDS: usize = 6;

/// All that is outside the tills.
struct Town {
    dice: Dice,
    ledger: Ledger,
    judge: Judge,
    /// Every code that a customer has been shown.
    requests: Vec<PaymentRequest>,
}

/// Runs a seed, printing every step if `trace` is set.
pub fn run(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut dice = Dice::new(seed);
    let mut tills =
        Vec::from_iter((0..dice.roll(1..=4)).map(|at| Till::new(at == 0 || dice.percent(40), &mut dice)));
    let (ledger, eagerness) = (Ledger::new(dice.percent(30), trace), dice.pick(&[5, 20, 60]));
    let town = &mut Town { dice, ledger, judge: Judge::default(), requests: Vec::new() };
    for _ in 0..STEPS {
        // Some steps come at one instant.
        let longest = Duration::from_millis(town.dice.pick(&[0, 500, 500, 500]));
        town.ledger.pass(town.dice.up_to(longest), &mut town.dice);
        let at = town.dice.index(tills.len());
        match town.dice.roll(0..=39) {
            0 | 1 if town.dice.percent(eagerness) => town.pay(),
            2 if town.dice.percent(30) => town.refund(),
            3 if tills.len() < 6 && town.dice.percent(20) => tills.push(tills[at].copy(&mut town.dice)),
            _ => tills[at].step(town),
        }
    }
    for _ in 0..QUIET_ROUNDS {
        for till in &mut tills {
            town.ledger.heal();
            till.catch_up(town);
        }
    }
    tills.iter().for_each(|till| till.check_finished(town));
    std::mem::take(&mut town.judge).conclude(&town.ledger)
}

impl Town {
    fn pay(&mut self) {
        if self.requests.is_empty() {
            return;
        }
        let request = self.dice.pick(&self.requests);
        let (issued_at, deadline) =
            request.dates(self.ledger.now - self.dice.duration(Duration::from_secs(20)));
        let right = Terms { reference: request.reference, issued_at, deadline, ..self.ledger.payment(PRICE) };
        let late = Terms { deadline: self.ledger.now + Duration::from_secs(100), ..right };
        let terms = self.dice.pick(&[right, right, right, right, late, Terms { amount: Amount(9), ..right }]);
        self.ledger.submit(terms, &mut self.dice);
    }

    fn refund(&mut self) {
        let takings = self.ledger.takings();
        if !takings.is_empty() {
            let (original, amount) = (self.dice.pick(&takings), self.dice.pick(&[None, Some(Amount(3))]));
            self.ledger.pay_back(&original, self.dice.roll(1..=3) as u16, amount, &mut self.dice);
        }
    }

    fn new_request(&mut self, is_revocable: bool) -> PaymentRequest {
        let (expires_at, lifetime) = match self.ledger.now + LIFETIME {
            time if is_revocable => Opener::dates(time, LIFETIME, self.dice.seed()),
            time => (RequestReference::expiry_near(time, false), LIFETIME),
        };
        PaymentRequest::new(&SECRET, self.ledger.shop(), PRICE, "tea", expires_at, lifetime.as_secs() as u32)
            .expect("it is sound")
    }
}
