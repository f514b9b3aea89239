//! The payments of a run: honest ones, rivals for the same money, and invalid ones.

use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Amount, Generation, Grant, MAX_ISSUED_AHEAD, Offset, Payment, PaymentId, Run, Signature,
};

use crate::dice::{Dice, ms};
use crate::setting::{RECOVERY, Setting, WARM_UP};

const HONEST_PAYERS: usize = 3;
const CHEATS: [u64; 2] = [10, 11];
pub(crate) const BUSY_PAYER: u64 = 12;
const PAYEE: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// It must be confirmed.
    Honest,
    /// It must be confirmed too, but may have to wait until its payer has filled holes.
    Riddled,
    /// It must be confirmed too, but may have to wait until a bank is added or resumed.
    Amended,
    /// Valid, but no honest validator may stamp it, because of its banks.
    Refused,
    /// Valid, but it may have a rival, lie under a floor, be revoked, expire, or be dated too far ahead.
    Doubtful,
    Invalid,
}

impl Kind {
    pub fn must_confirm(self) -> bool {
        matches!(self, Self::Honest | Self::Riddled | Self::Amended)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Planned {
    pub due: Duration,
    pub kind: Kind,
    pub id: PaymentId,
    pub payment: Payment,
    /// Whether the rogue shows it to some validators, in place of a wallet delivering it properly.
    pub by_rogue: bool,
}

struct Planner<'a> {
    dice: &'a mut Dice,
    sample: &'a Sample,
    spent: [u64; HONEST_PAYERS],
    planned: Vec<Planned>,
}

/// The payments in order of time. The last is honest, and is due once the network should have recovered.
pub(crate) fn plan(dice: &mut Dice, sample: &Sample, setting: &Setting) -> Vec<Planned> {
    let (bursts, cheating) = (dice.roll(1..=14), dice.pick(&[0, 20, 50]));
    let mut planner = Planner { dice, sample, spent: [0; HONEST_PAYERS], planned: Vec::new() };
    for _ in 0..bursts {
        let start = WARM_UP + planner.dice.up_to(setting.heals_at - WARM_UP - ms(50));
        for _ in 0..planner.dice.pick(&[1, 1, 2, 5]) {
            let due = start + planner.dice.duration(ms(50));
            match planner.dice.roll(0..=99) {
                roll if roll < cheating => planner.doubtful(due),
                95.. => planner.invalid(due),
                roll => planner.honest(due, roll % 8 == 0),
            }
        }
    }
    planner.honest(setting.heals_at + RECOVERY, false);
    if setting.has_busy_payer {
        planner.riddled(setting);
    }
    planner.planned.sort_by_key(|planned| planned.due);
    planner.planned
}

impl Planner<'_> {
    /// Times are drawn in any order, so an account's payments arrive out of order and leave holes.
    fn honest(&mut self, due: Duration, by_rogue: bool) {
        let (payer, amount) = (self.dice.index(HONEST_PAYERS), self.dice.roll(1..=9));
        let payment = self.in_one_run(payer as u64, self.spent[payer], amount, due);
        self.spent[payer] += amount;
        self.add(due, Kind::Honest, payment, by_rogue);
    }

    fn in_one_run(&self, payer: u64, offset: u64, amount: u64, due: Duration) -> Payment {
        let terms = self.sample.run_payment(payer, PAYEE, offset, amount).terms;
        terms.dated(Sample::EPOCH + due).sign(&self.sample.network, &self.sample.wallet(payer))
    }

    /// Makes more holes than validators allow: every other payment is early, and the rest follow one by one.
    fn riddled(&mut self, setting: &Setting) {
        let start = WARM_UP + self.dice.up_to(setting.heals_at - WARM_UP - ms(50));
        for offset in 0..2 * (setting.pace.most_holes as u64 + 5) {
            let due =
                start + self.dice.up_to(if offset % 2 == 1 { ms(20) } else { setting.heals_at - start });
            self.add(due, Kind::Riddled, self.in_one_run(BUSY_PAYER, offset, 1, due), false);
        }
    }

    fn doubtful(&mut self, due: Duration) {
        let payer = self.dice.pick(&CHEATS);
        let payee = self.dice.pick(&[PAYEE, PAYEE, payer]);
        let (offset, amount) = (self.dice.roll(0..=20), self.dice.roll(1..=10));
        let mut terms = self.sample.terms(payer, payee, offset, amount);
        let floor = self.dice.pick(&[0, 0, 0, offset]);
        let ahead = self.dice.pick(&[ms(0), ms(0), MAX_ISSUED_AHEAD - ms(500)]);
        terms.issued_at = Sample::EPOCH + due + ahead + self.dice.up_to(ms(1000));
        // These have dice of their own, so that they do not change which faults a seed stands for.
        let mut dice = Dice::new(terms.issued_at.0);
        let (floor, generation) = (Offset(floor), Generation(dice.pick(&[0, 0, 0, 0, 1, 2])));
        let grant = Grant { floor, generation, ..terms.allowance.grant() };
        terms.allowance =
            grant.sign(&self.sample.network, &self.sample.bank_key(terms.payer.bank), &terms.payer);
        terms.known = Offset(if dice.percent(50) { offset } else { dice.roll(floor.0..=offset) });
        terms.run = dice.pick(&[None, Some(Run([1; 16])), Some(Run([2; 16]))]);
        terms.deadline = terms.issued_at + dice.duration(ms(4000));
        let by_rogue = self.dice.percent(60);
        self.add(due, Kind::Doubtful, terms.sign(&self.sample.network, &self.sample.wallet(payer)), by_rogue);
    }

    /// A forgery has the id of the honest payment that it copies, and an overdraft would take all its money.
    fn invalid(&mut self, due: Duration) {
        let payment = match self.planned.last() {
            Some(last) if self.dice.percent(50) => Payment { signature: Signature([7; 64]), ..last.payment },
            _ => {
                let mut terms = self.sample.terms(0, PAYEE, 0, 0);
                terms.amount = Amount(Sample::LIMIT.0 + 1);
                terms.allowance.limit.0 += self.dice.roll(0..=1);
                terms.sign(&self.sample.network, &self.sample.wallet(0))
            }
        };
        let by_rogue = self.dice.percent(50);
        self.add(due, Kind::Invalid, payment, by_rogue);
    }

    fn add(&mut self, due: Duration, kind: Kind, payment: Payment, by_rogue: bool) {
        self.planned.push(Planned { due, kind, id: payment.id(&self.sample.network), payment, by_rogue });
    }
}
