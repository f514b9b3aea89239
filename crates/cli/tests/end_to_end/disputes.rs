//! One customer makes thousands of rival payments, and its bank goes on crediting the others.

use serde_json::Value;
use tallyline_api::archive::Proof;
use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_protocol::{Allowance, Offset, Payment, ProofFile, Terms};
use tallyline_service::client::call;

use crate::client::payer;
use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

const MANY: u64 = 2048;

impl Rig {
    /// Payments of a customer of alice's bank, each `(offset, amount)`.
    fn many(&self, ranges: impl Iterator<Item = (u64, u64)>, to_self: bool) -> Vec<Payment> {
        let (network, bank) = (self.devnet.network(), self.devnet.keys(Role::Bank.node(0)).unwrap().signing);
        let allowance = Allowance::issue(network, &bank, &self.terms(0, 1).payer, Offset(2 * MANY));
        let sign = |(offset, amount)| {
            let terms = self.terms(offset, amount);
            let payee = if to_self { terms.payer } else { terms.payee };
            Terms { allowance, payee, ..terms }.sign(network, &payer())
        };
        ranges.map(sign).collect()
    }

    fn offer_all(&self, validators: std::ops::Range<usize>, payments: &[Payment]) {
        for validator in validators {
            payments.chunks(1024).for_each(|bundle| _ = self.offer(validator, bundle).unwrap());
        }
    }

    /// Checks that each archive proves the payment dead with at most one vote for each validator.
    #[track_caller]
    fn assert_dead(&self, payment: &Payment) {
        let (network, http) = (self.devnet.network(), self.http());
        for archive in &network.file().archives {
            let url = format!("{}/v1/payments/{}/death", archive.http, payment.id(network));
            let Proof { proof } = eventually("the archive says that it is dead", || {
                self.runtime.block_on(call(http.get(&url), PATIENCE)).ok()
            });
            let Ok(ProofFile::Death(proof)) = ProofFile::decode(network, &proof.0) else {
                panic!("no death")
            };
            proof.verify(network).unwrap();
            assert!(
                proof.rivals.iter().flat_map(|rival| rival.votes()).count() <= network.quorum().validators()
            );
        }
    }

    #[track_caller]
    fn assert_alice_is_credited(&self) {
        self.run("pay --dir . --from bob --to alice --amount 7").expect(0);
        self.assert_spendable("alice", OPENING_DEPOSIT.0 + 7);
    }
}

#[test]
fn no_number_of_rivals_takes_back_a_death_or_stops_a_banks_credits() {
    let mut rig = Rig::without_delivery();
    rig.kill(Role::Bank, 0..1);
    // An archive would send the first payment on to the last validator, if it stayed pending for a second.
    rig.kill(Role::Archive, 0..3);
    rig.offer_all(0..5, &rig.many([(0, MANY + 1)].into_iter(), false));
    rig.offer_all(5..6, &rig.many((0..MANY - 1).map(|offset| (offset, 1)), false));
    rig.restart(Role::Archive, 0..3);
    // The last payment is what gets the bundle logged.
    let losers = rig.many([(0, MANY + 1), (0, MANY + 1), (MANY + 1, 1)].into_iter(), false);
    rig.offer_all(0..6, &losers);
    rig.assert_dead(&losers[0]);
    for archive in &rig.devnet.network().file().archives {
        eventually("the archive has judged every payment", || {
            let request = rig.http().get(format!("{}/v1/status", archive.http));
            rig.runtime.block_on(call::<Value>(request, PATIENCE)).ok().filter(|it| it["open_bundles"] == 0)
        });
    }
    let last = rig.many([(MANY - 1, 1)].into_iter(), false);
    assert!(rig.offer(5, &last).unwrap().refusals.is_empty());
    rig.assert_dead(&last[0]);

    rig.restart(Role::Bank, 0..1);
    rig.assert_alice_is_credited();
    rig.assert_dead(&losers[0]);
    rig.kill(Role::Archive, 0..3);
    std::fs::remove_dir_all(rig.node(Role::Archive.node(0)).data.join("index")).unwrap();
    rig.restart(Role::Archive, 0..3);
    rig.assert_dead(&losers[0]);
}

#[test]
fn payments_that_overlap_thousands_of_cancels_have_small_proofs_and_hold_up_no_credit() {
    let rig = Rig::whole();
    rig.offer_all(0..6, &rig.many((0..MANY).map(|offset| (offset, 1)), true));
    let losers = rig.many(std::iter::repeat_n((0, MANY), 1000).chain([(MANY, 1)]), false);
    rig.offer_all(0..6, &losers);
    rig.assert_dead(&losers[999]);
    rig.assert_alice_is_credited();
}

#[test]
fn a_bank_that_no_archive_feeds_says_so_and_still_serves_its_customers() {
    let mut rig = Rig::without_delivery();
    rig.kill(Role::Archive, 0..3);
    let reason = eventually("the bank is not ready", || rig.readiness(rig.node(Role::Bank.node(0))).err());
    assert!(reason.contains("not crediting"), "{reason}");
    rig.run("pay --dir . --from alice --to bob --amount 7").expect(0);
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();
    rig.assert_spendable("bob", OPENING_DEPOSIT.0 + 7);
}
