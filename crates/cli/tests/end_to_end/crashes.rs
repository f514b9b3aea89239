//! Nodes that die, and come back with or without their disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use tallyline_devnet::Plan;
use tallyline_devnet::Role::{Archive, Gateway, Validator, Witness};

use crate::program::{Background, eventually};
use crate::rig::Rig;

#[test]
fn payments_confirm_without_f_validators_and_wait_without_more() {
    let mut rig = Rig::whole();
    rig.kill(Validator, 0..1);
    rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);

    rig.kill(Validator, 1..2);
    let mut waiting = Background::start(rig.devnet.dir(), "pay --dir . --from alice --to bob --amount 2");
    assert_eq!(rig.run("status --network network.toml").expect(1).stdout.matches(" validator-").count(), 6);
    std::thread::sleep(Duration::from_secs(2));
    assert!(waiting.is_running(), "four validators cannot confirm, and the wallet does not give up");

    rig.restart(Validator, 0..2);
    assert_eq!(waiting.wait(), Some(0));
    rig.wait_ready();
    rig.assert_audit(2);
}

#[test]
fn a_wallet_fails_over_between_gateways_or_does_without() {
    let mut rig = Rig::whole();
    rig.kill(Gateway, 0..1);
    rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);
    rig.restart(Gateway, 0..1);
    rig.processes.pause(Gateway.node(1)).unwrap();
    rig.run("pay --dir . --from alice --to bob --amount 2").expect(0);
    rig.kill(Gateway, 0..2);
    rig.run("pay --dir . --from alice --to bob --amount 3 --direct").expect(0);
    rig.run("pay --dir . --from alice --to bob --amount 4").expect(0);
    rig.assert_audit(4);
}

/// The black box holds `pay` to its second. Here it must only not sit out the 3 s that a request gets.
#[test]
fn a_wallet_pays_a_bill_once_while_any_or_all_archives_are_frozen() {
    let mut rig = Rig::whole();
    let mut bills = 0;
    for archive in 0..3 {
        rig.processes.pause(Archive.node(archive)).unwrap();
        // A busy machine can slow any one payment. A wallet that waited for the archives would be slow every time.
        eventually("a bill is paid without waiting for the archives", || {
            bills += 1;
            let line =
                format!("pay --dir . --from alice --to bob --amount 1 --json --reference bill-{bills}");
            let paid = rig.run(&line).json();
            // Only a majority of the archives can show that the payment has not gone back since.
            let again = rig.run(&line).expect(if archive == 0 { 0 } else { 1 });
            let again: serde_json::Value = serde_json::from_str(&again.stdout).unwrap();
            assert_eq!(
                (&again["id"], again["error"].as_str()),
                (&paid["id"], (archive > 0).then_some("unknown"))
            );
            (paid["elapsed_ms"].as_f64().unwrap() < 3000.0).then_some(())
        });
    }
    (0..3).for_each(|archive| rig.processes.resume(Archive.node(archive)).unwrap());
    rig.assert_audit(bills);
}

#[test]
fn everything_killed_at_once_forgets_nothing() {
    let mut rig = Rig::bare();
    let payment = rig.payment(0, 10);
    rig.stamp_at(0..6, payment);
    let first = rig.submit(0, &payment).unwrap();
    let everything = [(Validator, 0..6), (Witness, 0..6), (Gateway, 0..2)];
    everything.iter().for_each(|(role, indexes)| rig.kill(*role, indexes.clone()));
    everything.iter().for_each(|(role, indexes)| rig.restart(*role, indexes.clone()));
    rig.wait_ready();

    rig.assert_taken(9, 5);
    let again = rig.submit(1, &payment).unwrap();
    assert!(first.sway().contains(again.timestamp()), "{first:?} became {again:?}");
    rig.submit(0, &rig.payment(10, 10)).unwrap();
    rig.assert_audit(2);
}

/// Garbles the end of a log's last entry and what follows it, as a write cut short by a power failure would.
fn tear_last_write(data: &Path) {
    let files = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    let segment = files.filter(|path| path.extension().is_some_and(|it| it == "log")).max().unwrap();
    let end = fs::read(&segment).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
    File::options().write(true).open(segment).unwrap().write_all_at(&[0xa5; 64], end as u64 - 8).unwrap();
}

#[test]
fn a_torn_last_write_is_repaired_from_the_other_copy() {
    let mut rig = Rig::bare();
    for (role, offset) in [(Validator, 0), (Witness, 10)] {
        rig.stamp_at(0..6, rig.payment(offset, 10));
        rig.kill(role, 0..6);
        (0..6).for_each(|index| tear_last_write(&rig.node(role.node(index)).data));
        rig.restart(role, 0..6);
        rig.wait_ready();
        rig.assert_taken(offset, 1);
    }
    rig.submit(0, &rig.payment(20, 10)).unwrap();
    rig.assert_audit(3);
}

#[test]
fn a_validator_and_its_witness_can_each_lose_their_disk_in_turn() {
    let mut rig = Rig::bare();
    rig.stamp_at(0..6, rig.payment(0, 10));
    for (role, offset) in [(Validator, 10), (Witness, 20), (Validator, 30)] {
        rig.kill(role, 0..6);
        rig.wipe(role, 0..6);
        rig.restart(role, 0..6);
        rig.wait_ready();
        rig.stamp_at(0..6, rig.payment(offset, 10));
        rig.assert_taken(0, 1);
    }
    rig.assert_audit(4);
}

#[test]
fn a_payment_that_only_a_bare_quorum_stamped_outlives_all_their_disks() {
    let mut rig = Rig::bare();
    rig.kill(Validator, 5..6);
    rig.submit(0, &rig.payment(0, 10)).unwrap();
    rig.kill(Gateway, 0..2);
    rig.kill(Validator, 0..5);
    rig.wipe(Validator, 0..5);
    rig.restart(Validator, 0..6);
    rig.restart(Gateway, 0..2);
    rig.wait_ready();
    for validator in 0..5 {
        assert_eq!(rig.offer(validator, &[rig.payment(0, 1)]).unwrap().vote, None);
    }
    rig.stamp_at(0..6, rig.payment(10, 10));
    rig.assert_audit(2);
    rig.run("audit --network network.toml --save-cut cut.json --json").json();
    let cut = tallyline_audit::SavedCut::read(&rig.devnet.dir().join("cut.json")).unwrap().cut();
    assert_eq!(cut.losses, []);
}

#[test]
fn payments_outlive_every_validators_disk_however_large_their_bundles() {
    const BUNDLES: u64 = 2;
    const SIZE: u64 = 500;
    let mut rig = Rig::start(&Plan { archives: 1, banks: 0, key_only_banks: 2, ..Plan::default() });
    rig.kill(Archive, 0..1);
    rig.kill(Gateway, 0..2);
    let gateway = rig.devnet.keys(Gateway.node(0)).unwrap().link;
    for first in (0..BUNDLES).map(|bundle| bundle * SIZE) {
        let payments: Vec<_> = (first..first + SIZE).map(|offset| rig.payment(offset, 1)).collect();
        (0..6).for_each(|validator| drop(rig.offer_as(Some(&gateway), validator, &payments).unwrap()));
    }
    rig.kill(Validator, 0..6);
    rig.wipe(Validator, 0..6);
    rig.restart(Validator, 0..6);
    rig.restart(Gateway, 0..2);
    rig.restart(Archive, 0..1);
    rig.wait_ready();
    for source in ["validators", "archive-0"] {
        eventually("every payment is confirmed", || {
            let audit = rig.run(&format!("audit --network network.toml --json --from {source}"));
            (audit.code == Some(0) && audit.json()["confirmed"] == BUNDLES * SIZE).then_some(())
        });
    }
}

#[test]
fn a_validator_without_its_witness_waits_and_says_why() {
    let mut rig = Rig::bare();
    rig.kill(Witness, 0..1);
    rig.kill(Validator, 0..1);
    rig.restart(Validator, 0..1);
    eventually("the validator gives its reason", || {
        let status = rig.run("status --network network.toml --json");
        let status: serde_json::Value = serde_json::from_str(&status.stdout).unwrap();
        status["nodes"][0]["reason"].as_str().expect("it is not sealing").contains("witness").then_some(())
    });
    rig.restart(Witness, 0..1);
    rig.wait_ready();
    rig.stamp_at(0..1, rig.payment(0, 1));
}
