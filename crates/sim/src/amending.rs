//! Banks that join and are suspended during a run.
//!
//! Operators sign rival drafts by the product's own rule, and liars sign them all. Each validator and gateway hears of
//! each amendment at a time of its own, or misses it for a later one. Readers, payers and the auditor hear of none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{Allowance, Amendment, BankIndex, Drafts, Network, SecretKey, SignedAmendment};

use crate::address::Address;
use crate::dice::Dice;
use crate::setting::{RECOVERY, Setting, WARM_UP};
use crate::traffic::{Kind, Planned};

const FOUNDER: BankIndex = BankIndex(0);

#[derive(Default)]
pub(crate) struct Amending {
    /// Every amendment that found a quorum.
    pub in_effect: Vec<Amendment>,
    /// How many drafts did not.
    pub failed_drafts: usize,
    /// The network as each machine knows it, from each time on.
    known: BTreeMap<Address, Vec<(Duration, Arc<Network>)>>,
}

struct Operators<'a> {
    dice: &'a mut Dice,
    sample: &'a Sample,
    setting: &'a Setting,
    drafts: Vec<Drafts>,
    /// With every amendment in effect so far.
    network: Network,
    in_effect: Vec<SignedAmendment>,
    failed_drafts: usize,
}

impl Amending {
    /// The amendments, and payments that depend on them.
    pub fn plan(dice: &mut Dice, sample: &Sample, setting: &Setting) -> (Self, Vec<Planned>) {
        let (drafts, network) = (vec![Drafts::default(); setting.validators.into()], sample.network.clone());
        let mut operators =
            Operators { dice, sample, setting, drafts, network, in_effect: Vec::new(), failed_drafts: 0 };
        let [resumed, suspended] = [0, 1].map(|number| operators.add(number));
        operators.set_suspended(resumed.0, true);
        operators.set_suspended(resumed.0, false);
        operators.set_suspended(suspended.0, true);
        let Operators { dice, in_effect, failed_drafts, .. } = operators;

        let (loser, nowhere) = (key(0, "rival", 9), BankIndex(999));
        let (founder, settled) = (sample.bank_key(FOUNDER), setting.heals_at + RECOVERY);
        let mut payments = Vec::new();
        for (payer, (from, signer, to, kind, due)) in (100..).zip([
            (resumed.0, &resumed.1, FOUNDER, Kind::Amended, None),
            (resumed.0, &resumed.1, suspended.0, Kind::Amended, None),
            (FOUNDER, &founder, resumed.0, Kind::Amended, None),
            (suspended.0, &suspended.1, suspended.0, Kind::Amended, None),
            (resumed.0, &resumed.1, FOUNDER, Kind::Honest, Some(settled)),
            (suspended.0, &suspended.1, FOUNDER, Kind::Doubtful, None),
            (suspended.0, &suspended.1, FOUNDER, Kind::Refused, Some(setting.heals_at)),
            (resumed.0, &loser, FOUNDER, Kind::Refused, None),
            (nowhere, &loser, FOUNDER, Kind::Refused, None),
            (FOUNDER, &founder, nowhere, Kind::Refused, None),
        ]) {
            let due = due.unwrap_or_else(|| WARM_UP + dice.up_to(setting.heals_at - WARM_UP));
            let mut terms = sample.terms(payer, payer + 1, 0, 1).dated(Sample::EPOCH + due);
            (terms.payer.bank, terms.payee.bank) = (from, to);
            if kind == Kind::Doubtful {
                // Give the payment a deadline within the run. A suspension may stop it half way, and then only its deadline ends
                // it.
                terms.deadline = Sample::EPOCH + settled;
            }
            terms.allowance = Allowance::issue(&sample.network, signer, &terms.payer, Sample::LIMIT);
            let payment = terms.sign(&sample.network, &sample.wallet(payer));
            let by_rogue = due < setting.heals_at && dice.percent(40);
            payments.push(Planned { due, kind, id: payment.id(&sample.network), payment, by_rogue });
        }
        (Self { failed_drafts, ..Self::of(dice, sample, setting, in_effect) }, payments)
    }

    /// These amendments take effect, and each machine hears of them in its own time.
    pub fn of(dice: &mut Dice, sample: &Sample, setting: &Setting, in_effect: Vec<SignedAmendment>) -> Self {
        let machines =
            setting.indexes().map(Address::Validator).chain((0..setting.gateways).map(Address::Gateway));
        let known = machines.map(|machine| (machine, hear(dice, sample, setting, &in_effect))).collect();
        let in_effect = in_effect.into_iter().map(|signed| signed.amendment).collect();
        Self { in_effect, failed_drafts: 0, known }
    }

    /// The network as a machine knows it, if it has heard of any amendment.
    pub fn known_to(&self, machine: Address, now: Duration) -> Option<&Arc<Network>> {
        let machine = if let Address::Twin(index) = machine { Address::Validator(index) } else { machine };
        self.known.get(&machine)?.iter().rev().find(|(from, _)| *from <= now).map(|(_, network)| network)
    }
}

/// The amendments arrive in any order before the network heals, and one that was replaced may never arrive.
fn hear(
    dice: &mut Dice,
    sample: &Sample,
    setting: &Setting,
    all: &[SignedAmendment],
) -> Vec<(Duration, Arc<Network>)> {
    let mut arrivals = Vec::new();
    for (position, signed) in all.iter().enumerate() {
        let is_replaced =
            all[position + 1..].iter().any(|later| later.amendment.subject == signed.amendment.subject);
        if !(is_replaced && dice.percent(25)) {
            let latest = setting.heals_at * (position as u32 + 1) / all.len() as u32;
            arrivals.push((dice.up_to(latest), signed));
        }
    }
    arrivals.sort_by_key(|(at, _)| *at);
    let mut network = sample.network.clone();
    let learn = |(at, signed)| {
        // It fails only if two keys took effect at one index, which the judge reports.
        let _ = network.amend(signed);
        (at, Arc::new(network.clone()))
    };
    arrivals.into_iter().map(learn).collect()
}

impl Operators<'_> {
    /// Two keys compete for one index after another, until one of them wins. It joins suspended, and is resumed.
    fn add(&mut self, number: u64) -> (BankIndex, SecretKey) {
        let rivals = [0, 1].map(|rival| key(number, "rival", rival));
        let first = self.network.banks().last().expect("there are founders").0.0 + 1;
        for bank in (first..).map(BankIndex) {
            let blank = |version| self.sample.amendment(bank, version, true);
            let drafts =
                [0, 1].map(|rival| Amendment { key: rivals[rival].public(), ..blank(1 + rival as u32) });
            if let Some(winner) = self.contest(drafts, bank.0 < first + 3) {
                self.set_suspended(bank, false);
                return (bank, rivals[winner].clone());
            }
        }
        unreachable!("a draft with no rival wins")
    }

    /// A draft competes with its opposite for one version after another, until it wins.
    fn set_suspended(&mut self, bank: BankIndex, suspended: bool) {
        let last = self.network.amendment(bank).expect("it was added").amendment.clone();
        for step in 2.. {
            let drafts = [suspended, !suspended].map(|suspended| Amendment {
                version: last.version + step,
                suspended,
                ..last.clone()
            });
            if self.contest(drafts, step < 5) == Some(0) {
                return;
            }
        }
    }

    /// Every operator is asked to sign both drafts, most of them the first one first. Returns one that took effect.
    fn contest(&mut self, drafts: [Amendment; 2], is_contested: bool) -> Option<usize> {
        let contrary_percent = if is_contested { self.dice.pick(&[0, 20, 50, 100]) } else { 0 };
        let mut signed = drafts.map(|amendment| SignedAmendment { amendment, signatures: Vec::new() });
        for index in self.setting.indexes() {
            for rival in if self.dice.percent(contrary_percent) { [1, 0] } else { [0, 1] } {
                let SignedAmendment { amendment, signatures } = &mut signed[rival];
                let record = &mut self.drafts[index.as_usize()];
                if !self.setting.is_honest(index) || record.record(&self.network, amendment).is_ok() {
                    signatures.push(amendment.sign(
                        &self.network,
                        index,
                        &self.sample.validators[index.as_usize()],
                    ));
                }
            }
        }
        let (before, mut winner) = (self.network.clone(), None);
        for (rival, signed) in signed.into_iter().enumerate() {
            if before.clone().amend(&signed).is_ok() {
                let _the_second_of_two = self.network.amend(&signed);
                winner = winner.or(Some(rival));
                self.in_effect.push(signed);
            } else {
                self.failed_drafts += 1;
            }
        }
        winner
    }
}
