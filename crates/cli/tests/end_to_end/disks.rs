//! Validators' disks that fill, fail, rot, and are pruned.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use tallyline_devnet::Role::{Archive, Validator, Witness};
use tallyline_devnet::{NodeId, Plan};
use tallyline_protocol::wire::{self, FromValidator, ToValidator};
use tallyline_protocol::{Bundle, Payment, Sequence};

use crate::program::{TALLYLINE, eventually};
use crate::rig::Rig;

/// Restarts a node with another config, and returns the one that it had.
fn reconfigure(rig: &mut Rig, id: NodeId, change: impl FnOnce(&mut toml::Table)) -> toml::Table {
    let path = &rig.node(id).config;
    let before: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    let mut config = before.clone();
    change(&mut config);
    fs::write(path, config.to_string()).unwrap();
    rig.processes.kill(id).and_then(|()| rig.processes.restart(id)).unwrap();
    before
}

/// The first thing that validator 0 says to a request, unless it hangs up.
fn ask(rig: &Rig, request: &ToValidator) -> Option<FromValidator> {
    rig.runtime.block_on(async {
        let (mut receiver, mut sender) = rig.greet(0).await;
        sender.send(request).await.unwrap();
        receiver.next().await.ok()
    })
}

fn submission(rig: &Rig, payment: Payment) -> ToValidator {
    let bundle = Bundle::new(rig.devnet.network(), vec![payment]);
    ToValidator::Submit(bundle.root(), bundle.body().clone())
}

#[test]
fn a_full_disk_on_either_side_stops_stamping_until_there_is_room() {
    let mut rig = Rig::bare();
    let more_than_any_disk = toml::toml! { reserve_mib = 1_000_000_000_000i64 };
    let for_validator = toml::Table::from_iter([("tuning".to_owned(), more_than_any_disk.clone().into())]);
    for (role, full, offset) in [(Validator, for_validator, 0), (Witness, more_than_any_disk, 1)] {
        let roomy = reconfigure(&mut rig, role.node(0), |config| config.extend(full));
        eventually("the validator says that a disk is full", || {
            rig.readiness(rig.node(Validator.node(0))).err().filter(|why| why.contains("nearly full"))
        });
        // It may yet be stamped once there is room, so the same one is offered again.
        let payment = rig.payment(offset, 1);
        let answer = rig.runtime.block_on(async {
            let (mut receiver, mut sender) = rig.greet(0).await;
            sender.send(&submission(&rig, payment)).await.unwrap();
            tokio::time::timeout(std::time::Duration::from_secs(1), receiver.next::<FromValidator>()).await
        });
        assert!(answer.is_err(), "{answer:?}");
        let is_logged =
            |rig: &Rig| find(rig, Validator.node(0), &payment.id(rig.devnet.network()).0).is_some();
        assert!(!is_logged(&rig), "it was stamped on a full disk");

        reconfigure(&mut rig, role.node(0), |config| *config = roomy);
        rig.wait_ready();
        rig.stamp_at(0..6, payment);
        assert!(is_logged(&rig));
    }
    rig.assert_audit(2);
}

#[test]
fn a_failed_write_on_either_side_stops_the_process_and_loses_nothing() {
    let mut rig = Rig::bare();
    rig.stamp_at(0..6, rig.payment(0, 1));
    let mut paid = 1;
    for role in [Validator, Witness] {
        let node = rig.node(role.node(0)).clone();
        // Writes to the log fail once it has grown by a few kilobytes. The limit is in blocks of 512 bytes.
        let blocks = fs::metadata(newest_segment(&node.data)).unwrap().len() / 512 + 16;
        let limited = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$@\"");
        let shell = ["/bin/sh", "-c", &limited, "sh"].map(str::to_owned);
        rig.kill(role, 0..1);
        rig.processes.start_with(&node, [&shell[..], &node.argv(Path::new(TALLYLINE))].concat()).unwrap();
        let (stopped, status) = eventually("the process stops", || {
            rig.submit(0, &rig.payment(paid, 1)).unwrap();
            paid += 1;
            rig.processes.reap().pop()
        });
        assert_eq!((stopped, status.code()), (node.id, Some(1)));
        assert!(fs::read_to_string(&node.log).unwrap().contains("disk error"));
        rig.processes.start(&node).unwrap();
        rig.wait_ready();
    }
    rig.assert_taken(0, 1);
    rig.assert_audit(paid);
}

fn newest_segment(data: &Path) -> std::path::PathBuf {
    segments(data).pop().unwrap()
}

fn segments(data: &Path) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    let mut segments: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "log")).collect();
    segments.sort();
    segments
}

/// The files of a node's log that hold some bytes, and where.
fn find(rig: &Rig, id: NodeId, bytes: &[u8]) -> Option<(std::path::PathBuf, u64)> {
    fs::read_dir(&rig.node(id).data).unwrap().map(|entry| entry.unwrap().path()).find_map(|file| {
        let at = fs::read(&file).ok()?.windows(bytes.len()).position(|it| it == bytes)?;
        Some((file, at as u64))
    })
}

/// Flips one bit of some bytes in a node's log.
fn rot(rig: &Rig, id: NodeId, bytes: &[u8]) {
    let (file, at) = find(rig, id, bytes).expect("the log has a whole copy");
    File::options().write(true).open(file).unwrap().write_all_at(&[bytes[0] ^ 1], at).unwrap();
}

#[test]
fn damage_at_a_witness_is_repaired_though_nobody_reads_it() {
    let mut rig = Rig::bare();
    let (witness, payment) = (Witness.node(0), rig.payment(0, 10));
    rig.stamp_at(0..6, payment);
    let id = payment.id(rig.devnet.network()).0;
    rot(&rig, witness, &id);
    eventually("the witness has the entry again", || find(&rig, witness, &id));
    rig.kill(Validator, 0..1);
    rig.wipe(Validator, 0..1);
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    rig.assert_taken(0, 1);
}

#[test]
fn a_node_that_starts_without_some_files_is_ready_once_it_has_all_that_the_other_can_give() {
    let validator =
        toml::toml! { retention_s = 86400  tuning = { segment_kib = 1, checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator), (Witness, toml::toml! { segment_kib = 1 })].into();
    let mut rig = Rig::start(&Plan { archives: 0, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    let payments: Vec<_> = (0..40).map(|offset| rig.payment(offset, 1)).collect();
    payments.iter().for_each(|&payment| rig.stamp_at(0..1, payment));
    let file_of = |rig: &Rig, role: tallyline_devnet::Role, payment: usize| {
        find(rig, role.node(0), &wire::encode(&payments[payment].signature)).map(|(file, _)| file)
    };

    for role in [Witness, Validator] {
        rig.kill(role, 0..1);
        let mut lost = BTreeSet::from([5, 10, 15].map(|payment| file_of(&rig, role, payment).unwrap()));
        lost.insert(segments(&rig.node(role.node(0)).data).remove(0));
        lost.iter().for_each(|file| fs::remove_file(file).unwrap());
        rig.restart(role, 0..1);
        rig.wait_ready();
        let lacked: Vec<_> = (0..40).filter(|&payment| file_of(&rig, role, payment).is_none()).collect();
        assert_eq!(lacked, [0; 0], "the {role:?} is ready without these payments");
    }

    // What neither has keeps neither waiting.
    for role in [Validator, Witness] {
        rig.kill(role, 0..1);
        fs::remove_file(file_of(&rig, role, 20).unwrap()).unwrap();
    }
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 0..1));
    rig.wait_ready();
    assert_eq!(rig.offer(0, &[rig.payment(20, 2)]).unwrap().vote, None);
}

#[test]
fn a_node_that_starts_with_rot_inside_its_files_is_ready_once_that_is_mended() {
    let validator = toml::toml! { retention_s = 86400  tuning = { checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator)].into();
    let mut rig = Rig::start(&Plan { archives: 0, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    let payments: Vec<_> = (0..50).map(|offset| rig.payment(offset, 1)).collect();
    payments.iter().for_each(|&payment| rig.stamp_at(0..1, payment));
    let signatures: Vec<_> = payments[..16].iter().step_by(2).map(|it| wire::encode(&it.signature)).collect();
    for role in [Witness, Validator] {
        rig.kill(role, 0..1);
        signatures.iter().for_each(|signature| rot(&rig, role.node(0), signature));
        rig.restart(role, 0..1);
        rig.wait_ready();
        let rotten = signatures.iter().filter(|signature| find(&rig, role.node(0), signature).is_none());
        assert_eq!(rotten.count(), 0, "the {role:?} is ready, though the other disk has the only copies");
    }
}

#[test]
fn a_node_whose_open_file_is_replaced_stops_and_loses_nothing() {
    let mut rig = Rig::bare();
    for (role, offset) in [(Witness, 0), (Validator, 1)] {
        rig.stamp_at(0..6, rig.payment(offset, 1));
        let file = newest_segment(&rig.node(role.node(0)).data);
        let copy = file.with_extension("copy");
        fs::copy(&file, &copy).and_then(|_| fs::rename(&copy, &file)).unwrap();
        assert!(rig.last_words(role.node(0)).contains("removed or replaced"));
        rig.restart(role, 0..1);
        rig.wait_ready();
        rig.assert_taken(offset, 2);
    }

    // A witness stays ready without its validator, so it must notice by itself.
    rig.kill(Validator, 0..1);
    fs::remove_file(newest_segment(&rig.node(Witness.node(0)).data)).unwrap();
    assert!(rig.last_words(Witness.node(0)).contains("removed or replaced"));
}

/// Stamps 60 payments at validator 0, stops it, and zeroes most of its log.
fn with_a_long_stretch_damaged() -> Rig {
    let mut rig = Rig::bare();
    (0..60).for_each(|offset| rig.stamp_at(0..6, rig.payment(offset, 1)));
    rig.kill(Validator, 0..1);
    let file = File::options().write(true).open(newest_segment(&rig.node(Validator.node(0)).data)).unwrap();
    let tenth = file.metadata().unwrap().len() / 10;
    file.write_all_at(&vec![0; 7 * tenth as usize], tenth).unwrap();
    rig
}

#[test]
fn a_stretch_that_votes_depend_on_is_copied_in_one_round_trip() {
    let mut rig = with_a_long_stretch_damaged();
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    let said = fs::read_to_string(&rig.node(Validator.node(0)).log).unwrap();
    // The stretch may begin in a body, which no vote depends on. The scrubber copies that entry by itself.
    assert!(matches!(said.matches("took damaged or missing").count(), 1 | 2), "{said}");
    rig.assert_taken(30, 2);
}

#[test]
fn a_link_to_the_witness_that_is_lost_during_a_repair_does_not_stop_the_validator() {
    /// More than a comparison of logs takes, and less than the copies.
    const CUT_AFTER_BYTES: u64 = 8000;
    let mut rig = with_a_long_stretch_damaged();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let path = &rig.node(Validator.node(0)).config;
    let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    let witness =
        std::mem::replace(&mut config["witness"]["address"], proxy.local_addr().unwrap().to_string().into());
    fs::write(path, config.to_string()).unwrap();
    static WAS_CUT: AtomicBool = AtomicBool::new(false);
    let pass = |from: &TcpStream, to: &TcpStream, most: u64| {
        let (from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
        std::thread::spawn(move || {
            WAS_CUT.fetch_or(std::io::copy(&mut from.take(most), &mut to).is_ok_and(|it| it == most), SeqCst);
            let _ = to.shutdown(Shutdown::Both);
        });
    };
    std::thread::spawn(move || {
        for validator in proxy.incoming().flatten() {
            let Ok(witness) = TcpStream::connect(witness.as_str().unwrap()) else { return };
            pass(&validator, &witness, u64::MAX);
            pass(&witness, &validator, if WAS_CUT.load(SeqCst) { u64::MAX } else { CUT_AFTER_BYTES });
        }
    });
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    assert!(WAS_CUT.load(SeqCst));
    rig.assert_taken(30, 2);
}

#[test]
fn a_witness_that_names_the_wrong_validator_is_never_ready() {
    let mut rig = Rig::bare();
    let witness = Witness.node(0);
    let another = rig.devnet.network().file().validators[1].key.to_string();
    reconfigure(&mut rig, witness, |config| drop(config.insert("validator".into(), another.into())));
    assert!(rig.last_words(witness).contains("the data folder belongs to validator-0"));
    rig.wipe(Witness, 0..1);
    rig.restart(Witness, 0..1);
    eventually("the witness says that it has never been used", || {
        rig.readiness(rig.node(witness)).err().filter(|why| why.contains("validator 1 has never connected"))
    });
}

#[test]
fn a_damaged_entry_is_repaired_from_the_witness_or_else_named() {
    let mut rig = Rig::bare();
    let (validator, payment) = (Validator.node(0), rig.payment(0, 10));
    let answer = rig.offer(0, &[payment]).unwrap();
    let sequence = answer.vote.unwrap().sequence;
    rig.stamp_at(0..6, payment);
    // Well behind the end of the log, where it could pass for a torn write.
    (10..14).for_each(|offset| rig.stamp_at(0..6, rig.payment(offset, 1)));

    let id = payment.id(rig.devnet.network());
    rig.kill(Validator, 0..1);
    rot(&rig, validator, &id.0);
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    rig.assert_taken(0, 1);

    // Since that restart the entry is on disk alone, among the patches.
    rot(&rig, validator, &id.0);
    eventually("the entry is repaired again", || find(&rig, validator, &id.0));
    let request = ToValidator::GetBodies(vec![(sequence, answer.bundle)]);
    let served = eventually("the repair is synced", || ask(&rig, &request));
    assert!(matches!(served, FromValidator::Body(_, Some(body)) if body.payments().unwrap() == [payment]));
    rig.assert_audit(5);

    rig.kill(Validator, 0..1);
    [validator, Witness.node(0)].into_iter().for_each(|node| rot(&rig, node, &id.0));
    rig.restart(Validator, 0..1);
    assert!(rig.last_words(validator).contains(&format!("record {sequence} is damaged")));
}

/// A body lies beside its entry, under a checksum of its own.
#[test]
fn a_damaged_body_is_never_served_and_is_not_lost() {
    let mut rig = Rig::bare();
    let (validator, payment) = (Validator.node(0), rig.payment(0, 10));
    let answer = rig.offer(0, &[payment]).unwrap();
    let request = ToValidator::GetBodies(vec![(answer.vote.unwrap().sequence, answer.bundle)]);
    rig.stamp_at(0..6, payment);
    (10..14).for_each(|offset| rig.stamp_at(0..6, rig.payment(offset, 1)));

    let signature = wire::encode(&payment.signature);
    for is_running in [false, true] {
        if !is_running {
            rig.kill(Validator, 0..1);
        }
        while find(&rig, validator, &signature).is_some() {
            rot(&rig, validator, &signature);
        }
        if !is_running {
            rig.restart(Validator, 0..1);
            rig.wait_ready();
        }
        let served = eventually("the body is served", || ask(&rig, &request));
        assert!(
            matches!(&served, FromValidator::Body(_, Some(body)) if body.payments().unwrap() == [payment]),
            "{served:?}"
        );
        rig.assert_taken(0, 1);
    }
}

#[test]
fn a_body_that_is_damaged_on_both_disks_is_declared_lost_and_comes_from_the_others() {
    let mut rig = Rig::bare();
    let (validator, payment) = (Validator.node(0), rig.payment(0, 10));
    // So that the quorum needs validator 0.
    rig.kill(Validator, 5..6);
    let id = rig.submit(0, &payment).unwrap().id();
    let (bundle, vote) = rig.offer(0, &[payment]).unwrap().earlier.remove(0);
    (10..14).for_each(|offset| rig.stamp_at(0..5, rig.payment(offset, 1)));

    rig.kill(Validator, 0..1);
    for node in [validator, Witness.node(0)] {
        rot(&rig, node, &wire::encode(&payment.signature));
    }
    rig.restart(Validator, 0..1);
    rig.restart(Validator, 5..6);
    rig.wait_ready();
    let request = ToValidator::GetBodies(vec![(vote.sequence, bundle)]);
    let said = eventually("it has asked its witness", || ask(&rig, &request));
    assert!(matches!(&said, FromValidator::Lost(notice) if notice.lost.ids == [id]), "{said:?}");
    assert_eq!(rig.offer(0, &[rig.payment(0, 1)]).unwrap().vote, None);
    rig.assert_audit(5);
}

#[test]
fn a_reader_is_sent_past_an_entry_that_is_damaged_on_both_disks() {
    let tuning = [(Validator, toml::toml! { tuning = { checkpoint_cycle_kib = 4 } })].into();
    let mut rig = Rig::start(&Plan { archives: 0, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    let answer = rig.offer(0, &[rig.payment(0, 10)]).unwrap();
    let sequence = answer.vote.unwrap().sequence;
    (10..20).for_each(|offset| rig.stamp_at(0..1, rig.payment(offset, 1)));
    rig.kill(Validator, 0..1);
    [Validator, Witness].into_iter().for_each(|role| rot(&rig, role.node(0), &answer.bundle.0));
    rig.restart(Validator, 0..1);
    rig.wait_ready();

    let follow = |from| ask(&rig, &ToValidator::Follow(wire::Start::At(from)));
    assert!(matches!(follow(Sequence(sequence.0 - 1)), Some(FromValidator::Record(_))));
    let said = eventually("it has asked its witness", || follow(sequence));
    assert!(matches!(said, FromValidator::Pruned(next) if next == sequence.next()), "{said:?}");
    assert_eq!(rig.offer(0, &[rig.payment(0, 1)]).unwrap().vote, None);
}

/// The oldest seal that validator 0 retains, and the one after its newest.
fn extent(rig: &Rig) -> (Sequence, Sequence) {
    let metrics = tallyline_devnet::Probe::new();
    let metrics = rig.runtime.block_on(metrics.metrics(&rig.node(Validator.node(0)).http)).unwrap();
    let gauge = |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).map(Sequence);
    let gauges = ["tallyline_validator_first_sequence ", "tallyline_validator_next_sequence "];
    gauges.map(|name| gauge(name).unwrap()).into()
}

#[test]
fn pruning_waits_for_archives_and_a_pruned_witness_restores_the_ranges() {
    let validator = toml::toml! { retention_s = 0  tuning = { segment_kib = 4, checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator), (Witness, toml::toml! { segment_kib = 4 })].into();
    let mut rig = Rig::start(&Plan { archives: 2, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    rig.kill(Archive, 1..2);
    let payment = rig.payment(0, 10);
    let stamped = rig.offer(0, &[payment]).unwrap().vote.unwrap().sequence;
    rig.stamp_at(1..6, payment);
    let witnessed = newest_segment(&rig.node(Witness.node(0)).data);

    // Several checkpoint cycles, segments and rounds of pruning.
    eventually("the log has grown", || (extent(&rig).1.0 > stamped.0 + 40).then_some(()));
    assert!(extent(&rig).0 <= stamped, "it pruned what an archive does not hold");
    rig.restart(Archive, 1..2);
    eventually("both copies are pruned", || (extent(&rig).0 > stamped && !witnessed.exists()).then_some(()));

    rig.kill(Validator, 0..1);
    rig.wipe(Validator, 0..1);
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    rig.assert_taken(9, 5);
    rig.stamp_at(0..6, rig.payment(10, 10));
    rig.assert_audit(2);
}

#[test]
fn what_archives_said_before_they_lost_their_disks_prunes_nothing() {
    let validator = toml::toml! { retention_s = 5  tuning = { segment_kib = 1, checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator)].into();
    let mut rig = Rig::start(&Plan { archives: 2, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    eventually("it prunes", || (extent(&rig).0 > Sequence(0)).then_some(()));
    rig.kill(Archive, 0..2);
    rig.wipe(Archive, 0..2);
    // A round of pruning may have been under way. The validator has the only copy of what is left after that.
    let first = grow(&rig, 15);
    assert_eq!(grow(&rig, 50), first);
}

#[test]
fn archives_that_fall_silent_with_their_links_open_allow_no_more_pruning() {
    let validator = toml::toml! { retention_s = 12  tuning = { segment_kib = 1, checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator)].into();
    let rig = &mut Rig::start(&Plan { archives: 2, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    // These move the checkpoint on.
    (0..60).for_each(|offset| rig.stamp_at(0..1, rig.payment(offset, 1)));
    grow(rig, 25);
    (0..2).for_each(|archive| rig.processes.pause(Archive.node(archive)).unwrap());
    // The first wait outlasts their word, and the second the retention time.
    let [first, later] = [(); 2].map(|()| {
        std::thread::sleep(std::time::Duration::from_secs(5));
        grow(rig, 25)
    });
    assert_eq!(later, first);
}

/// Waits for so many more seals of validator 0, and returns where its log then starts.
fn grow(rig: &Rig, seals: u64) -> Sequence {
    let end = extent(rig).1.0 + seals;
    eventually("the log has grown", || Some(extent(rig)).filter(|(_, next)| next.0 >= end)).0
}

#[test]
fn one_of_three_archives_does_not_hold_up_pruning_and_is_filled_by_the_others() {
    let validator = toml::toml! { retention_s = 0  tuning = { segment_kib = 4, checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator)].into();
    let mut rig = Rig::start(&Plan { archives: 3, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    rig.kill(Archive, 2..3);
    let payment = rig.payment(0, 10);
    let stamped = rig.offer(0, &[payment]).unwrap().vote.unwrap().sequence;
    rig.stamp_at(1..6, payment);
    eventually("the log is pruned", || (extent(&rig).0 > stamped).then_some(()));

    rig.restart(Archive, 2..3);
    eventually("the third archive has the payment", || {
        let audit = rig.run("audit --network network.toml --json --from archive-2");
        (audit.code == Some(0) && audit.json()["confirmed"] == 1).then_some(())
    });
}

#[test]
fn a_full_validator_starts_without_writing_and_prunes_once_both_archives_hold_its_log() {
    let validator =
        toml::toml! { retention_s = 3600  tuning = { segment_kib = 1, checkpoint_cycle_kib = 4 } };
    let tuning = [(Validator, validator)].into();
    let mut rig = Rig::start(&Plan { archives: 2, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    rig.kill(Archive, 1..2);
    let stamped = rig.offer(0, &[rig.payment(0, 1)]).unwrap().vote.unwrap().sequence;
    (1..30).for_each(|offset| rig.stamp_at(0..1, rig.payment(offset, 1)));

    rig.kill(Validator, 0..1);
    let data = rig.node(Validator.node(0)).data.clone();
    let end = || (newest_segment(&data), fs::metadata(newest_segment(&data)).unwrap().len());
    let path = &rig.node(Validator.node(0)).config;
    let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    config["tuning"].as_table_mut().unwrap().insert("reserve_mib".into(), 1_000_000_000_000i64.into());
    fs::write(path, config.to_string()).unwrap();
    let start_full = |rig: &mut Rig| {
        rig.restart(Validator, 0..1);
        eventually("the validator says that a disk is full", || {
            rig.readiness(rig.node(Validator.node(0))).err().filter(|why| why.contains("nearly full"))
        });
    };
    // The first start drops any write that the kill tore.
    start_full(&mut rig);
    rig.kill(Validator, 0..1);
    let full_at = end();
    start_full(&mut rig);
    assert_eq!(extent(&rig).0, Sequence(0));
    rig.restart(Archive, 1..2);
    eventually("the log is pruned", || (extent(&rig).0 > stamped).then_some(()));
    // A write that the kill tore is dropped at the start.
    assert!(end() <= full_at, "it wrote on");
}

/// A write there could fail, and stop the process before it had pruned, at every start.
#[test]
fn a_full_disk_that_lacks_the_last_entries_is_pruned_before_they_are_copied() {
    for (full, other) in [(Validator, Witness), (Witness, Validator)] {
        let validator = toml::toml! { tuning = { segment_kib = 1, checkpoint_cycle_kib = 4 } };
        let tuning = [(Validator, validator), (Witness, toml::toml! { segment_kib = 1 })].into();
        let mut rig =
            Rig::start(&Plan { archives: 1, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
        // The archive must read this part of the log from the full validator.
        rig.kill(Archive, 0..1);
        (0..40).for_each(|offset| rig.stamp_at(0..6, rig.payment(offset, 1)));
        [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..1));
        let (data, path) = (rig.node(full.node(0)).data.clone(), rig.node(full.node(0)).config.clone());
        let segments = || {
            let files = fs::read_dir(&data).unwrap().map(|it| it.unwrap().path());
            BTreeSet::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "log")))
        };
        segments().iter().rev().take(2).for_each(|newest| fs::remove_file(newest).unwrap());
        let before = segments();

        let roomy: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let mut config = roomy.clone();
        let settings = if full == Validator { config["tuning"].as_table_mut().unwrap() } else { &mut config };
        settings.insert("reserve_mib".into(), 1_000_000_000_000i64.into());
        fs::write(&path, config.to_string()).unwrap();
        [full, other, Archive].into_iter().for_each(|role| rig.restart(role, 0..1));
        eventually("it prunes", || (segments().first() > before.first()).then_some(()));
        assert_eq!(segments().last(), before.last(), "it wrote to the full disk");

        reconfigure(&mut rig, full.node(0), |config| *config = roomy);
        rig.wait_ready();
        rig.assert_taken(39, 1);
        rig.stamp_at(0..6, rig.payment(40, 1));
    }
}

#[test]
fn a_full_validator_blames_the_archives_only_while_they_hold_up_pruning() {
    let tuning = [(Validator, toml::toml! { tuning = { checkpoint_cycle_kib = 4 } })].into();
    let mut rig = Rig::start(&Plan { archives: 2, banks: 0, key_only_banks: 2, tuning, ..Plan::default() });
    rig.kill(Archive, 1..2);
    (0..5).for_each(|offset| rig.stamp_at(0..1, rig.payment(offset, 1)));
    reconfigure(&mut rig, Validator.node(0), |config| {
        config["tuning"].as_table_mut().unwrap().insert("reserve_mib".into(), 1_000_000_000_000i64.into());
    });
    let reason = |rig: &Rig, words| {
        eventually(words, || {
            rig.readiness(rig.node(Validator.node(0))).err().filter(|why| why.contains(words))
        })
    };
    reason(&rig, "until a majority of the archives hold");
    rig.restart(Archive, 1..2);
    assert!(!reason(&rig, "the disk is too small").contains("majority"));
}
