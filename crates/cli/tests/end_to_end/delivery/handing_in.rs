//! A receipt with a hidden vote reaches every archive and the payee's bank, though no wallet or till ever hands it in.

use serde_json::Value;
use tallyline_devnet::{OPENING_DEPOSIT, Plan, Role};
use tallyline_protocol::{PROMISED, Terms};

use super::Scene;
use crate::client::payer;
use crate::liar::Liar;
use crate::program::eventually;
use crate::rig::Rig;

fn handed_in(rig: &Rig) -> u64 {
    (0..2).map(|node| rig.metric(Role::Delivery, node, "delivery_handed_in_total")).sum()
}

/// Four honest validators vote, one is dead, and the liar shows its vote only to the gateway. No later round can have a quorum.
#[test]
fn a_node_hands_in_a_receipt_whose_last_vote_is_in_no_log() {
    for closed in [false, true] {
        let mut rig = Rig::start(&Plan { closed, ..Plan::default() });
        let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
        rig.assert_spendable("bob", OPENING_DEPOSIT.0);
        let liar = Liar::start(&mut rig, &[], &[]);
        liar.vote_in_secret();
        rig.kill(Role::Validator, 4..5);
        // This archive is not there when the nodes first offer the receipts.
        rig.processes.pause(Role::Archive.node(2)).unwrap();
        let pay = |offset| {
            let payment = Terms { payee: bob, ..rig.terms(offset, 100) }.sign(&network, &payer());
            rig.submit(0, &payment).unwrap().id()
        };
        let paid = [0, 100, 200].map(pay);
        let await_archive = |rig: &Rig, archive| {
            for id in paid {
                let url = format!("{}/v1/payments/{id}", rig.node(Role::Archive.node(archive)).http);
                eventually("the archive has confirmed it", || {
                    let status = async { rig.http().get(&url).send().await?.json::<Value>().await };
                    (rig.runtime.block_on(status).ok()?["state"] == "confirmed").then_some(())
                });
            }
        };
        (0..2).for_each(|archive| await_archive(&rig, archive));
        rig.processes.resume(Role::Archive.node(2)).unwrap();
        await_archive(&rig, 2);
        rig.assert_spendable("bob", OPENING_DEPOSIT.0 + 300);
        assert!((3..=2 * 3 * 3).contains(&handed_in(&rig)), "each node offers each archive a payment once");
    }
}

#[test]
fn nothing_is_handed_in_that_the_archives_name_or_that_a_paused_one_is_about_to_read() {
    let mut scene = Scene::new(2);
    let journalled = |scene: &Scene, archive| {
        scene.rig.metric(Role::Archive, archive, "archive_confirmed_payments_total") == 200
    };
    scene.rig.processes.pause(Role::Archive.node(2)).unwrap();
    scene.pay(50);
    eventually("the others have them", || (0..2).all(|it| journalled(&scene, it)).then_some(()));
    std::thread::sleep(4 * PROMISED);
    assert_eq!(handed_in(&scene.rig), 0);
    scene.rig.processes.resume(Role::Archive.node(2)).unwrap();
    eventually("the third has them", || journalled(&scene, 2).then_some(()));
}
