//! A validator that could contradict itself stops first: a second copy of it, or one whose disks both went back.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tallyline_api::archive::Proof;
use tallyline_api::text::Base64;
use tallyline_chain::{EntryHash, Extent, FromWitness, MAX_UNSIGNED, ToWitness};
use tallyline_devnet::Role::{Archive, Gateway, Validator, Witness};
use tallyline_devnet::{Node, Probe, Role};
use tallyline_link::Listener;
use tallyline_protocol::wire::{self, FromArchive, ToArchive};
use tallyline_protocol::{Seal, SealHash, SealHeader, Sequence, Term, Timestamp, ValidatorIndex};
use tokio::runtime::Runtime;

use crate::amending::enact;
use crate::program::{TALLYLINE, eventually};
use crate::rekeying::publish_new_key;
use crate::rig::Rig;

const BINARY: &str = "application/octet-stream";

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

/// Another process with validator 0's keys and witness, under a name that the devnet does not use.
fn twin(rig: &Rig) -> Node {
    let (first, folder) = (rig.node(Validator.node(0)), rig.devnet.dir());
    let spare = |index| -> std::net::SocketAddr {
        ([127, 0, 0, 1], rig.node(Validator.node(index)).spare_port).into()
    };
    let twin = Node {
        id: Validator.node(99),
        listen: spare(0),
        http_listen: spare(1),
        http: format!("http://{}", spare(1)),
        config: first.config.with_file_name("twin.toml"),
        data: folder.join("twin"),
        log: folder.join("twin.log"),
        ..first.clone()
    };
    let mut config: toml::Table = fs::read_to_string(&first.config).unwrap().parse().unwrap();
    config["data"] = "../twin".into();
    config["listen"] = twin.listen.to_string().into();
    config["http"]["listen"] = twin.http_listen.to_string().into();
    fs::write(&twin.config, config.to_string()).unwrap();
    twin
}

#[test]
fn a_validator_that_wakes_to_find_a_second_copy_is_fenced() {
    let mut rig = Rig::whole();
    let (first, twin) = (Validator.node(0), twin(&rig));
    rig.stamp_at(0..6, rig.payment(0, 10));
    rig.processes.pause(first).unwrap();
    rig.processes.start_with(&twin, twin.argv(Path::new(TALLYLINE))).unwrap();
    eventually("the twin is ready", || rig.readiness(&twin).ok());
    // One seal that the first copy cannot have made.
    let witnessed = |rig: &Rig| {
        fs::read_dir(&rig.node(Witness.node(0)).data)
            .unwrap()
            .map(|file| file.unwrap().metadata().unwrap().len())
            .sum::<u64>()
    };
    let before = witnessed(&rig);
    eventually("the twin seals", || (witnessed(&rig) > before).then_some(()));

    rig.processes.resume(first).unwrap();
    assert!(rig.last_words(first).contains("a second copy of this validator"));

    // Readers now get all that either copy signed.
    rig.processes.kill(twin.id).unwrap();
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    rig.assert_taken(0, 1);
    rig.stamp_at(0..6, rig.payment(10, 10));
    rig.assert_audit(2);
}

#[test]
fn of_two_copies_that_run_at_once_one_stops() {
    let mut rig = Rig::bare();
    let twin = twin(&rig);
    rig.processes.start_with(&twin, twin.argv(Path::new(TALLYLINE))).unwrap();
    let mut offsets = 1..;
    let (fenced, _) = eventually("one copy stops", || {
        rig.submit(0, &rig.payment(offsets.next().unwrap(), 1)).unwrap();
        rig.processes.reap().pop()
    });
    let log = if fenced == twin.id { &twin.log } else { &rig.node(Validator.node(0)).log };
    assert!(fs::read_to_string(log).unwrap().contains("a second copy of this validator"));

    let survivor = if fenced == twin.id { Validator.node(0) } else { twin.id };
    rig.processes.kill(survivor).unwrap();
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    rig.stamp_at(0..6, rig.payment(0, 1));
    rig.assert_audit(offsets.next().unwrap());
}

/// Backs up both of validator 0's disks, lets it vote once more, stops it, and puts the backups in their place.
fn roll_back(rig: &mut Rig, meanwhile: impl FnOnce(&mut Rig)) {
    let backup = |rig: &Rig, role: Role| -> (PathBuf, PathBuf) {
        let data = rig.node(role.node(0)).data.clone();
        (data.with_extension("backup"), data)
    };
    for role in [Validator, Witness] {
        rig.kill(role, 0..1);
        let (backup, data) = backup(rig, role);
        copy_folder(&data, &backup);
    }
    // These disks are still the newest, and an archive may be off.
    vouch_for(rig, 0);
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    rig.wait_ready();
    meanwhile(rig);
    for role in [Validator, Witness] {
        rig.kill(role, 0..1);
        rig.wipe(role, 0..1);
        let (backup, data) = backup(rig, role);
        copy_folder(&backup, &data);
    }
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
}

#[track_caller]
fn assert_stops_for_good(rig: &mut Rig) {
    assert!(rig.last_words(Validator.node(0)).contains("was shown its own signature"));
    rig.restart(Validator, 0..1);
    assert!(rig.last_words(Validator.node(0)).contains("has stopped for good"));
}

/// Has validator 0 vote, and waits until the first `archives` have that.
fn vote_into_the_archives(rig: &Rig, archives: usize) {
    let voted = rig.offer(0, &[rig.payment(0, 10)]).unwrap().vote.unwrap().sequence;
    for archive in &rig.devnet.network().file().archives[..archives] {
        let newest = async || {
            let link =
                tallyline_link::connect(&archive.address, &archive.link_key, None, wire::MAX_FRAME_BYTES);
            let (mut receiver, mut sender) = link.await.ok()?.split();
            sender.send(&ToArchive::NewestSeal(ValidatorIndex(0))).await.unwrap();
            let FromArchive::NewestSeal(seal) = receiver.next().await.unwrap() else { panic!("not a seal") };
            seal.filter(|seal| seal.header.sequence >= voted)
        };
        eventually("the archive has the vote", || rig.runtime.block_on(newest()));
    }
}

#[test]
fn an_archive_stops_a_validator_whose_disks_both_went_back() {
    let mut rig = Rig::whole();
    rig.kill(Gateway, 0..2);
    roll_back(&mut rig, |rig| vote_into_the_archives(rig, rig.devnet.plan().archives));
    assert_stops_for_good(&mut rig);
}

/// With no gateway to show a validator what it has forgotten.
fn without_gateways() -> Rig {
    let mut rig = Rig::without_banks();
    rig.kill(Gateway, 0..2);
    rig
}

#[track_caller]
fn assert_waits(rig: &Rig) {
    eventually("it waits for the archives", || {
        let reason = rig.readiness(rig.node(Validator.node(0))).expect_err("it has signed a fork");
        reason.contains("waits for archives").then_some(())
    })
}

#[test]
fn old_disks_wait_for_the_archives_though_those_are_switched_off() {
    let mut rig = without_gateways();
    rig.kill(Archive, 2..3);
    roll_back(&mut rig, |rig| {
        vote_into_the_archives(rig, 2);
        rig.kill(Archive, 0..2);
    });
    // This one has nothing newer than the backups.
    rig.restart(Archive, 2..3);
    assert_waits(&rig);
    rig.restart(Archive, 0..1);
    assert_stops_for_good(&mut rig);
}

#[test]
fn copied_disks_wait_for_the_one_archive_that_has_a_newer_seal() {
    let mut rig = without_gateways();
    roll_back(&mut rig, |rig| {
        vote_into_the_archives(rig, 3);
        rig.kill(Archive, 0..3);
    });
    let _stale = [0, 1].map(|archive| answering(&rig, archive, None));
    assert_waits(&rig);
    rig.restart(Archive, 2..3);
    assert_stops_for_good(&mut rig);
}

/// Takes the place of an archive that is not running, and gives every validator this for its newest seal.
fn answering(rig: &Rig, archive: usize, seal: Option<Seal>) -> Runtime {
    let (id, runtime) = (Archive.node(archive), Runtime::new().unwrap());
    let key = rig.devnet.keys(id).unwrap().link;
    let listener =
        runtime.block_on(Listener::bind(rig.node(id).listen, &key, wire::MAX_FRAME_BYTES)).unwrap();
    runtime.spawn(async move {
        loop {
            let (mut receiver, mut sender) = listener.accept().await.split();
            tokio::spawn(async move {
                loop {
                    let answer = match receiver.next().await {
                        Ok(ToArchive::Heads) => FromArchive::Heads(vec![seal]),
                        Ok(ToArchive::NewestSeal(_)) => FromArchive::NewestSeal(seal.map(Box::new)),
                        _ => break,
                    };
                    let _left = sender.send(&answer).await;
                }
            });
        }
    });
    runtime
}

/// Cuts the power of the whole network, and starts all but the last archive. Every validator then waits for that one.
fn power_cut_that_an_archive_does_not_survive() -> Rig {
    let mut rig = without_gateways();
    [(Validator, 6), (Witness, 6), (Archive, 3)].into_iter().for_each(|(role, all)| rig.kill(role, 0..all));
    [(Archive, 2), (Witness, 6), (Validator, 6)].into_iter().for_each(|(role, up)| rig.restart(role, 0..up));
    assert_wait_for_the_last_archive(&rig, 0..6);
    rig
}

fn assert_wait_for_the_last_archive(rig: &Rig, validators: Range<usize>) {
    let named = format!("waits for archives: {}. ", rig.devnet.network().file().archives[2].name);
    for validator in validators {
        eventually("it names the archive", || {
            let reason =
                rig.readiness(rig.node(Validator.node(validator))).expect_err("its disks may be old");
            reason.contains(&named).then_some(())
        });
    }
}

#[test]
fn after_a_power_cut_a_dead_archive_can_be_started_on_an_empty_disk() {
    let mut rig = power_cut_that_an_archive_does_not_survive();
    rig.wipe(Archive, 2..3);
    rig.restart(Archive, 2..3);
    rig.wait_ready();
    rig.stamp_at(0..6, rig.payment(0, 1));
}

#[test]
fn after_a_power_cut_one_replaced_disk_is_no_sign_that_both_are_old() {
    let mut rig = without_gateways();
    rig.stamp_at(0..6, rig.payment(0, 1));
    let nodes = [(Validator, 6), (Witness, 6), (Archive, 3)];
    nodes.into_iter().for_each(|(role, all)| rig.kill(role, 0..all));
    rig.wipe(Validator, 0..1);
    rig.wipe(Witness, 1..2);
    nodes.into_iter().rev().for_each(|(role, all)| rig.restart(role, 0..all));
    rig.wait_ready();
    rig.assert_taken(0, 1);
}

#[test]
fn after_a_power_cut_waiting_validators_can_remove_a_dead_archive() {
    let rig = power_cut_that_an_archive_does_not_survive();
    enact(&rig, &format!("--remove {}", rig.devnet.network().file().archives[2].link_key)).expect(0);
    for validator in 0..6 {
        eventually("it is ready", || rig.readiness(rig.node(Validator.node(validator))).ok());
    }
    rig.stamp_at(0..6, rig.payment(0, 1));
}

fn vouch_for(rig: &Rig, validator: usize) {
    let config = rig.node(Validator.node(validator)).config.display();
    rig.run(&format!("validator --config {config} --vouch-for-disks")).expect(0);
}

fn metric(rig: &Rig, validator: usize, name: &str) -> Option<u64> {
    let text = rig.runtime.block_on(Probe::new().metrics(&rig.node(Validator.node(validator)).http)).ok()?;
    text.lines().find_map(|line| line.strip_prefix(&format!("tallyline_validator_{name} "))?.parse().ok())
}

/// Waits until every validator has a seal that excuses so many archives.
pub fn wait_until_excused(rig: &Rig, archives: u64) {
    for validator in 0..6 {
        eventually("it excuses them", || {
            (metric(rig, validator, "excused_archives")? == archives).then_some(())
        });
        let before = eventually("it shows its seals", || metric(rig, validator, "seals_total"));
        eventually("it seals", || (metric(rig, validator, "seals_total")? > before + 1).then_some(()));
    }
}

/// Pauses some validators together with their witnesses, for long enough that they notice.
fn stand_still(rig: &mut Rig, validators: Range<usize>, meanwhile: impl FnOnce(&mut Rig)) {
    let nodes = Vec::from_iter(validators.flat_map(|it| [Witness.node(it), Validator.node(it)]));
    nodes.iter().for_each(|&id| rig.processes.pause(id).unwrap());
    meanwhile(rig);
    std::thread::sleep(Duration::from_secs(3));
    nodes.iter().for_each(|&id| rig.processes.resume(id).unwrap());
}

/// Pauses a validator together with its witness. Returns whether it then votes, and does not wait for the archives.
fn votes_after_a_pause(rig: &mut Rig, validator: usize, meanwhile: impl FnOnce(&mut Rig)) -> bool {
    stand_still(rig, validator..validator + 1, meanwhile);
    let sealed = || metric(rig, validator, "seals_total");
    let before = eventually("it shows its seals", sealed);
    eventually("it waits or seals", || match rig.readiness(rig.node(Validator.node(validator))) {
        Err(reason) if reason.contains("waits for archives") => Some(false),
        _ => (sealed()? > before + MAX_UNSIGNED).then_some(true),
    })
}

/// The last archive dies while two members stand still, so they have had no time to excuse it. Both then wait for that one.
fn pauses_beside_a_dead_archive() -> Rig {
    let mut rig = without_gateways();
    stand_still(&mut rig, 0..2, |rig| rig.kill(Archive, 2..3));
    for validator in 0..2 {
        eventually("it waits", || rig.readiness(rig.node(Validator.node(validator))).err());
    }
    assert_wait_for_the_last_archive(&rig, 0..2);
    rig
}

#[test]
fn a_validator_that_was_paused_with_its_witness_goes_on_beside_a_dead_archive() {
    let mut rig = without_gateways();
    rig.kill(Archive, 2..3);
    wait_until_excused(&rig, 1);
    assert!(
        votes_after_a_pause(&mut rig, 0, |_| {}),
        "a dead archive holds up a validator that was only paused"
    );
}

/// The archive hangs, so it closes no link. Two of the validators and witnesses also lose a disk.
#[test]
fn every_other_node_comes_back_from_two_power_cuts_beside_an_archive_that_hangs_for_good() {
    let mut rig = without_gateways();
    rig.stamp_at(0..6, rig.payment(0, 1));
    rig.processes.pause(Archive.node(2)).unwrap();
    wait_until_excused(&rig, 1);
    for (cut, lost) in [(1, Validator), (2, Witness)] {
        let nodes = [(Validator, 6), (Witness, 6), (Archive, 2)];
        nodes.into_iter().for_each(|(role, all)| rig.kill(role, 0..all));
        rig.wipe(lost, cut..cut + 1);
        nodes.into_iter().for_each(|(role, all)| rig.restart(role, 0..all));
        for id in nodes.into_iter().flat_map(|(role, all)| (0..all).map(move |it| role.node(it))) {
            eventually("it is ready", || rig.readiness(rig.node(id)).ok());
        }
        rig.stamp_at(0..6, rig.payment(cut as u64, 1));
        let archive = &rig.node(Archive.node(0)).http;
        for path in ["evidence", "amendments", "banks/0/exceptions?wait_ms=0"] {
            let ask = async || {
                let answer = rig.http().get(format!("{archive}/v1/{path}")).send().await.ok()?;
                answer.error_for_status().ok()?.json::<serde_json::Value>().await.ok()
            };
            eventually("it answers in full", || {
                rig.runtime.block_on(ask()).filter(|it| it["horizon"].is_null())
            });
        }
    }
}

#[test]
fn an_archive_that_comes_back_is_waited_for_again() {
    let mut rig = without_gateways();
    rig.kill(Archive, 2..3);
    wait_until_excused(&rig, 1);
    rig.restart(Archive, 2..3);
    wait_until_excused(&rig, 0);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
    let backup = back_up(&rig);
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    rig.wait_ready();
    assert_waits_once_put_back(rig, backup, |path| _ = fs::remove_file(path));
}

#[test]
fn an_excused_archive_that_is_in_reach_still_stops_a_validator_on_old_disks() {
    let mut rig = without_gateways();
    rig.kill(Archive, 2..3);
    wait_until_excused(&rig, 1);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
    let _newer = answering(&rig, 2, Some(seal_from_the_future(&rig)));
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    assert_stops_for_good(&mut rig);
}

/// An open limit. To everyone who is up, this looks just like snapshots that were put back after only the dead archive had heard more.
#[test]
#[should_panic(expected = "an archive that died meanwhile holds up a validator that was only paused")]
fn a_validator_goes_on_beside_an_archive_that_died_while_it_was_paused_with_its_witness() {
    let votes = votes_after_a_pause(&mut without_gateways(), 0, |rig| rig.kill(Archive, 2..3));
    assert!(votes, "an archive that died meanwhile holds up a validator that was only paused");
}

#[test]
fn after_a_pause_status_names_the_dead_archive_and_an_empty_disk_for_it_ends_the_wait() {
    let mut rig = pauses_beside_a_dead_archive();
    let said = rig.run("status --network network.toml").expect(1).stdout;
    assert_eq!(said.matches("waits for archives: archive-2. ").count(), 2, "{said}");
    rig.wipe(Archive, 2..3);
    rig.restart(Archive, 2..3);
    rig.wait_ready();
    rig.stamp_at(0..6, rig.payment(0, 1));
}

#[test]
fn after_a_pause_waiting_validators_can_remove_a_dead_archive() {
    let mut rig = pauses_beside_a_dead_archive();
    enact(&rig, &format!("--remove {}", rig.devnet.network().file().archives[2].link_key)).expect(0);
    rig.wait_ready();
    rig.stamp_at(0..6, rig.payment(0, 1));
}

#[test]
fn after_a_pause_the_operators_word_counts_but_not_one_from_before_it() {
    let mut rig = pauses_beside_a_dead_archive();
    (0..2).for_each(|validator| vouch_for(&rig, validator));
    rig.wait_ready();
    rig.stamp_at(0..6, rig.payment(0, 1));
    rig.restart(Archive, 2..3);
    wait_until_excused(&rig, 0);
    vouch_for(&rig, 0);
    assert!(
        !votes_after_a_pause(&mut rig, 0, |rig| rig.kill(Archive, 2..3)),
        "a snapshot would have that word too"
    );
}

/// A paused witness stands for a snapshot of its memory. Copies of validator 0 and its witness play the time after that, and vote.
/// Then they and the archives are stopped.
fn vote_from_copies(rig: &mut Rig) {
    vote_from_copies_while(rig, |_| {});
}

fn vote_from_copies_while(rig: &mut Rig, meanwhile: impl FnOnce(&Rig)) {
    let [link, http] = [0, 1].map(|it| format!("127.0.0.1:{}", rig.node(Validator.node(it)).spare_port));
    let later = [Witness, Validator].map(|role| {
        let first = rig.node(role.node(0)).clone();
        let [config, data, log] =
            [&first.config, &first.data, &first.log].map(|it| it.with_extension("later"));
        copy_folder(&first.data, &data);
        let mut text: toml::Table = fs::read_to_string(&first.config).unwrap().parse().unwrap();
        text["data"] = data.to_str().unwrap().into();
        if role == Witness {
            text["listen"] = link.clone().into();
            text["http"]["listen"] = http.clone().into();
        } else {
            text["witness"]["address"] = link.clone().into();
        }
        fs::write(&config, text.to_string()).unwrap();
        let node = Node { id: role.node(99), config, data, log, ..first };
        rig.processes.start_with(&node, node.argv(Path::new(TALLYLINE))).unwrap();
        node.id
    });
    vote_into_the_archives(rig, 3);
    meanwhile(rig);
    later.into_iter().for_each(|id| rig.processes.kill(id).unwrap());
    rig.kill(Archive, 0..3);
}

/// Both are paused, and then an archive shows the seal that they have signed in the time that they lost.
#[test]
fn a_validator_that_is_put_back_with_its_memory_asks_the_archives_before_it_signs() {
    let mut rig = without_gateways();
    rig.kill(Archive, 0..3);
    let pair = [Witness, Validator].map(|role| role.node(0));
    let stand_still = |rig: &mut Rig| {
        pair.into_iter().for_each(|id| rig.processes.pause(id).unwrap());
        std::thread::sleep(Duration::from_secs(3));
        pair.into_iter().for_each(|id| rig.processes.resume(id).unwrap());
        eventually("it waits", || {
            rig.readiness(rig.node(pair[1])).err().filter(|reason| reason.contains("waits for archives"))
        });
    };
    let _stale = [0, 1].map(|archive| answering(&rig, archive, None));
    stand_still(&mut rig);
    let last = answering(&rig, 2, None);
    rig.stamp_at(0..1, rig.payment(0, 1));
    drop(last);

    stand_still(&mut rig);
    let _last = answering(&rig, 2, Some(seal_from_the_future(&rig)));
    assert_stops_for_good(&mut rig);
}

#[test]
fn a_witness_that_is_put_back_with_its_memory_vouches_for_nothing() {
    let mut rig = without_gateways();
    rig.stamp_at(0..6, rig.payment(10, 1));
    rig.processes.pause(Witness.node(0)).unwrap();
    // The entries that are sent meanwhile wait in the witness's socket, which is a part of its memory.
    std::thread::sleep(Duration::from_secs(2));
    rig.kill(Validator, 0..1);
    vote_from_copies(&mut rig);
    rig.processes.resume(Witness.node(0)).unwrap();
    rig.restart(Validator, 0..1);
    assert_only_the_last_archive_ends_the_wait(rig);
}

/// The validator goes on with another witness, and is then put back with its old settings.
#[test]
fn a_witness_that_was_left_running_does_not_vouch_for_a_backup() {
    let mut rig = without_gateways();
    rig.stamp_at(0..6, rig.payment(10, 1));
    rig.kill(Validator, 0..1);
    vote_from_copies_while(&mut rig, |rig| {
        eventually("the old witness learns of it", || (!is_current(rig)?).then_some(()));
    });
    rig.restart(Validator, 0..1);
    assert_only_the_last_archive_ends_the_wait(rig);
}

/// What validator 0's witness says of itself.
fn is_current(rig: &Rig) -> Option<bool> {
    let [own, its] = [Validator, Witness].map(|role| rig.devnet.keys(role.node(0)).unwrap().link);
    let (address, its) = (rig.node(Witness.node(0)).listen.to_string(), its.public());
    rig.runtime.block_on(async {
        let link = tallyline_link::connect(&address, &its, Some(&own), wire::MAX_FRAME_BYTES);
        let (mut receiver, mut sender) = link.await.ok()?.split();
        sender
            .send(&ToWitness::Hello { network: rig.devnet.network().id(), next: Sequence(0) })
            .await
            .ok()?;
        let FromWitness::Holds { status, .. } = receiver.next().await.ok()? else { return None };
        Some(status.is_current)
    })
}

/// The archives have no seal of validator 0 that is newer than its disks, but one is handed a receipt with a newer vote.
#[test]
fn a_vote_in_a_receipt_stops_a_validator_whose_disks_both_went_back() {
    let mut rig = without_gateways();
    rig.kill(Role::Delivery, 0..rig.devnet.plan().delivery);
    rig.kill(Archive, 0..3);
    let mut receipt = None;
    roll_back(&mut rig, |rig| {
        rig.restart(Gateway, 0..1);
        rig.kill(Validator, 5..6);
        let (payment, url) = (rig.payment(0, 10), format!("{}/v1/payments", rig.node(Gateway.node(0)).http));
        let pay = async || {
            let request = rig.http().post(&url).header("content-type", BINARY).header("accept", BINARY);
            request
                .body(wire::encode(&payment))
                .send()
                .await
                .ok()?
                .error_for_status()
                .ok()?
                .bytes()
                .await
                .ok()
        };
        receipt = Some(eventually("it is confirmed", || rig.runtime.block_on(pay())));
        rig.kill(Gateway, 0..1);
    });
    assert_waits(&rig);
    rig.processes.pause(Validator.node(0)).unwrap();
    rig.restart(Validator, 5..6);
    rig.restart(Archive, 0..3);
    let (url, body) = (
        format!("{}/v1/receipts", rig.node(Archive.node(0)).http),
        Proof { proof: Base64(receipt.unwrap()) },
    );
    eventually("the archive takes it", || {
        rig.runtime
            .block_on(async { rig.http().post(&url).json(&body).send().await.ok()?.error_for_status().ok() })
    });
    rig.processes.resume(Validator.node(0)).unwrap();
    assert_stops_for_good(&mut rig);
}

/// Such a validator knows no other answer, and the archive cannot catch up until the validators run.
#[test]
fn an_empty_archive_gives_a_validator_of_format_2_its_newest_seal() {
    let mut rig = without_gateways();
    rig.kill(Validator, 0..6);
    rig.kill(Archive, 0..3);
    rig.wipe(Archive, 0..1);
    rig.restart(Archive, 0..1);
    let archive = &rig.devnet.network().file().archives[0];
    let ask = async || {
        let link = tallyline_link::connect(&archive.address, &archive.link_key, None, wire::MAX_FRAME_BYTES);
        let (mut receiver, mut sender) = link.await.ok()?.split();
        sender.send(&ToArchive::NewestSeal(ValidatorIndex(0))).await.ok()?;
        receiver.next().await.ok()
    };
    let answer: FromArchive = eventually("it answers", || rig.runtime.block_on(ask()));
    assert_eq!(answer, FromArchive::NewestSeal(None));
}

#[test]
fn a_validator_of_format_2_can_read_the_greeting_of_an_empty_witness() {
    #[derive(serde::Deserialize)]
    enum Format2 {
        Holds {
            _extent: Extent,
            _hashes: Vec<(Sequence, EntryHash)>,
            status: (Timestamp, bool, bool),
            _version: String,
        },
    }
    let mut rig = Rig::bare();
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
    rig.wipe(Witness, 0..1);
    rig.restart(Witness, 0..1);
    let [own, its] = [Validator, Witness].map(|role| rig.devnet.keys(role.node(0)).unwrap().link);
    let (address, its) = (rig.node(Witness.node(0)).listen.to_string(), its.public());
    let greet = async || {
        let link = tallyline_link::connect(&address, &its, Some(&own), wire::MAX_FRAME_BYTES);
        let (mut receiver, mut sender) = link.await.ok()?.split();
        sender
            .send(&ToWitness::Hello { network: rig.devnet.network().id(), next: Sequence(0) })
            .await
            .ok()?;
        Some(receiver.next().await.unwrap())
    };
    let Format2::Holds { status: (.., is_current), .. } =
        eventually("it answers", || rig.runtime.block_on(greet()));
    assert!(!is_current);
}

/// The files of both of validator 0's folders, each with its contents and when it was last written.
fn back_up(rig: &Rig) -> Vec<(PathBuf, Vec<u8>, SystemTime)> {
    let folders = [Validator, Witness].map(|role| fs::read_dir(&rig.node(role.node(0)).data).unwrap());
    let files = folders.into_iter().flatten().map(Result::unwrap).filter(|it| it.path().is_file());
    files
        .map(|it| (it.path(), fs::read(it.path()).unwrap(), it.metadata().unwrap().modified().unwrap()))
        .collect()
}

/// Lets validator 0 vote, and puts back the files that differ from the backup. Only one archive is left with that vote.
fn assert_waits_once_put_back(
    mut rig: Rig,
    backup: Vec<(PathBuf, Vec<u8>, SystemTime)>,
    clear: impl Fn(&Path),
) {
    vote_into_the_archives(&rig, 3);
    rig.kill(Archive, 0..3);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
    for (path, ..) in back_up(&rig) {
        if backup.iter().all(|(kept, ..)| *kept != path) {
            fs::remove_file(path).unwrap();
        }
    }
    for (path, contents, written) in backup {
        if fs::read(&path).ok().as_ref() != Some(&contents) {
            clear(&path);
            fs::write(&path, contents).unwrap();
            fs::File::open(&path).unwrap().set_modified(written).unwrap();
        }
    }
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    assert_only_the_last_archive_ends_the_wait(rig);
}

/// For a rig with no archive running, in which validator 0 is starting on old disks.
fn assert_only_the_last_archive_ends_the_wait(mut rig: Rig) {
    let _stale = [0, 1].map(|archive| answering(&rig, archive, None));
    assert_waits(&rig);
    // In the time that another validator takes to start, this one would have signed.
    rig.kill(Validator, 1..2);
    rig.restart(Validator, 1..2);
    eventually("the other is ready", || rig.readiness(rig.node(Validator.node(1))).ok());
    assert_waits(&rig);
    rig.restart(Archive, 2..3);
    assert_stops_for_good(&mut rig);
}

fn put_back_a_backup_of_running_nodes(clear: impl Fn(&Path)) {
    let mut rig = without_gateways();
    rig.stamp_at(0..6, rig.payment(10, 1));
    [Validator, Witness].into_iter().for_each(|role| rig.processes.pause(role.node(0)).unwrap());
    let backup = back_up(&rig);
    [Validator, Witness].into_iter().for_each(|role| rig.processes.resume(role.node(0)).unwrap());
    assert_waits_once_put_back(rig, backup, clear);
}

#[test]
fn backups_of_running_nodes_sign_no_fork_though_only_changed_files_are_replaced() {
    put_back_a_backup_of_running_nodes(|path| _ = fs::remove_file(path));
}

/// Old contents in the same files leave no more sign than snapshots of the disks do.
#[test]
fn snapshots_of_both_disks_wait_for_the_one_archive_that_has_a_newer_seal() {
    put_back_a_backup_of_running_nodes(|_| {});
}

#[test]
fn backups_of_stopped_nodes_sign_no_fork_though_they_are_written_over_the_same_files() {
    let mut rig = without_gateways();
    rig.stamp_at(0..6, rig.payment(10, 1));
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
    let backup = back_up(&rig);
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    rig.wait_ready();
    assert_waits_once_put_back(rig, backup, |_| {});
}

#[test]
fn the_operators_word_stands_in_for_the_archives_once() {
    let mut rig = without_gateways();
    rig.kill(Archive, 0..2);
    for _ in 0..2 {
        [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
        [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
        assert_waits(&rig);
        vouch_for(&rig, 0);
        eventually("it is ready", || rig.readiness(rig.node(Validator.node(0))).ok());
    }
}

#[test]
fn a_validator_that_starts_with_its_witness_waits_for_slow_archives_however_often_it_is_started() {
    let mut rig = without_gateways();
    roll_back(&mut rig, |rig| {
        vote_into_the_archives(rig, 3);
        (0..3).for_each(|archive| rig.processes.pause(Archive.node(archive)).unwrap());
    });
    assert_waits(&rig);
    rig.kill(Validator, 0..1);
    rig.restart(Validator, 0..1);
    assert_waits(&rig);

    // One whose witness has kept running has no need to.
    rig.stamp_at(1..2, rig.payment(10, 1));
    rig.kill(Validator, 1..2);
    rig.restart(Validator, 1..2);
    eventually("the other is ready", || rig.readiness(rig.node(Validator.node(1))).ok());

    rig.processes.resume(Archive.node(0)).unwrap();
    assert_stops_for_good(&mut rig);

    // An archive that hangs may hold the only proof, so it is waited for until it wakes.
    rig.processes.resume(Archive.node(1)).unwrap();
    for role in [Witness, Validator] {
        rig.kill(role, 1..2);
    }
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 1..2));
    eventually("the other waits", || {
        rig.readiness(rig.node(Validator.node(1))).unwrap_err().contains("waits for archives").then_some(())
    });
    rig.processes.resume(Archive.node(2)).unwrap();
    eventually("the other is ready", || rig.readiness(rig.node(Validator.node(1))).ok());
}

#[test]
fn a_gateways_greeting_stops_a_validator_whose_disks_both_went_back() {
    let mut rig = Rig::bare();
    roll_back(&mut rig, |rig| {
        // With another validator down, the receipt needs validator 0's vote.
        rig.kill(Validator, 5..6);
        rig.submit(0, &rig.payment(0, 10)).unwrap();
    });
    assert_stops_for_good(&mut rig);
}

#[test]
fn an_archive_with_a_retired_key_stops_no_validator_and_counts_as_silent() {
    let mut rig = Rig::without_banks();
    let forged = seal_from_the_future(&rig);
    publish_new_key(&rig, 0);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
    rig.kill(Archive, 0..1);
    let liar = answering(&rig, 0, Some(forged));
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    eventually("it waits, and says why", || {
        let reason = rig.readiness(rig.node(Validator.node(0))).expect_err("both disks may be old");
        reason.contains("a seal of its retired key").then_some(())
    });
    drop(liar);
    rig.restart(Archive, 0..1);
    eventually("it is ready", || rig.readiness(rig.node(Validator.node(0))).ok());
}

fn seal_from_the_future(rig: &Rig) -> Seal {
    let header = SealHeader {
        validator: ValidatorIndex(0),
        term: Term(0),
        sequence: Sequence(1 << 30),
        timestamp: Timestamp::ZERO,
        previous: SealHash([0; 32]),
        stamps: SealHeader::stamps_root(&[]),
        gap: None,
    };
    header.sign(rig.devnet.network(), &rig.devnet.keys(Validator.node(0)).unwrap().signing)
}
