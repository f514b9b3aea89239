//! Folders that belong to somebody else, and copies of the log that have rotted.

use std::sync::Arc;

use tallyline_chain::{Chain, FromWitness, ToWitness};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Record, Sequence, ValidatorIndex, wire};
use tallyline_store::{Disk, FaultyDisk, Options};
use tallyline_validator::rules::{Phase, Publication, ReconcileError, loss_notice};

use crate::rig::{Running, Site, open};

/// The length of a record's header in the store.
const HEADER_BYTES: usize = 48;

/// A validator that has stamped the first ten points of forty accounts, and its records from 1 on.
fn unpruned_site() -> (Site, Vec<Record>) {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let payments: Vec<_> = (1..=40).map(|payer| site.sample.payment(payer, 0, 0, 10)).collect();
    let mut records: Vec<_> =
        payments.iter().map(|&paid| site.commit(&mut running, &[paid]).record).collect();
    records.extend((0..3).map(|_| site.heartbeat(&mut running)));
    (site, records)
}

/// Flips a bit `before` bytes before a record's seal.
fn rot(disk: &FaultyDisk, record: &Record, before: usize) {
    rot_before(disk, &wire::encode(&record.seal.header), before);
}

fn rot_before(disk: &FaultyDisk, sought: &[u8], before: usize) {
    let mut files = disk.snapshot();
    let find = |bytes: &[u8]| bytes.windows(sought.len()).position(|it| it == sought);
    let (at, bytes) = files.values_mut().find_map(|bytes| Some((find(bytes)?, bytes))).unwrap();
    bytes[at - before] ^= 1;
    disk.restore(&files);
}

/// What the two processes do twice a second, done often enough for two passes over the log.
fn scrub(site: &mut Site, running: &Running) {
    for _ in 0..6 {
        let (history, scrubber) = (running.chain.history(), running.chain.scrubber());
        scrubber.step().unwrap();
        site.witness.chain().scrubber().step().unwrap();
        if let Some(entries) = scrubber.poll_damaged()
            && let FromWitness::Copy(asked, copies) = site.tell_witness(running, ToWitness::Copy(entries))
        {
            scrubber.note_lost(asked, &copies);
            scrubber.repair(&copies).unwrap();
        }
        if let FromWitness::Damaged(entries) = site.tell_witness(running, ToWitness::Prune(Sequence(0))) {
            site.tell_witness(running, ToWitness::Repair(history.copies(entries).unwrap()));
        }
    }
}

fn damaged(chain: &Chain) -> Vec<u64> {
    (0..chain.extent().next.0).filter(|&it| chain.history().is_damaged(Sequence(it)).unwrap()).collect()
}

#[test]
fn damage_to_either_copy_is_found_and_repaired_before_anybody_needs_it() {
    let (mut site, records) = unpruned_site();
    for (disk, first) in [(&site.disk, 1), (&site.witness_disk, 2)] {
        rot(disk, &records[first], 0);
        rot(disk, &records[first + 10], HEADER_BYTES / 2);
    }
    site.restart_witness_on(site.witness_disk.clone());
    let running = site.start().unwrap();
    assert_eq!([damaged(&running.chain), damaged(site.witness.chain())], [[2, 12], [3, 13]]);
    scrub(&mut site, &running);
    for disk in [&site.disk, &site.witness_disk] {
        disk.crash(1);
        assert_eq!(damaged(&open(&site.identity, disk)), [0; 0]);
    }
}

#[test]
fn a_file_that_is_removed_while_it_is_open_does_not_pass_for_whole() {
    let mut site = Site::new();
    let running = site.start().unwrap();
    running.chain.scrubber().step().unwrap();
    let newest = site.disk.list().unwrap().into_iter().filter(|it| it.ends_with(".log")).max().unwrap();
    site.disk.remove(&newest).unwrap();
    running.chain.scrubber().step().unwrap_err();
}

#[test]
fn a_lost_file_is_no_longer_awaited_once_it_is_pruned_or_was_copied_before_a_restart() {
    for is_pruned in [false, true] {
        let (mut site, _) = unpruned_site();
        let oldest = site.disk.list().unwrap().into_iter().filter(|it| it.ends_with(".log")).min().unwrap();
        site.disk.remove(&oldest).unwrap();
        let awaits_missing =
            |chain: &Chain| chain.scrubber().find_missing().map(|()| chain.scrubber().awaits_missing());
        let running = site.start().unwrap();
        assert!(awaits_missing(&running.chain).unwrap());
        if is_pruned {
            running.chain.pruner().prune(15).unwrap();
        } else {
            scrub(&mut site, &running);
        }
        assert!(!running.chain.scrubber().awaits_missing());
        assert!(!awaits_missing(&open(&site.identity, &site.disk)).unwrap());
    }
}

#[test]
fn a_lost_file_is_seldom_asked_for_again_while_it_is_on_its_way() {
    let (mut site, _) = unpruned_site();
    let oldest = site.disk.list().unwrap().into_iter().filter(|it| it.ends_with(".log")).min().unwrap();
    site.disk.remove(&oldest).unwrap();
    let running = site.start().unwrap();
    let scrubber = running.chain.scrubber();
    scrubber.find_missing().unwrap();
    assert_eq!((0..41).filter(|_| scrubber.poll_damaged().is_some()).collect::<Vec<_>>(), [0, 20, 40]);
}

#[test]
fn an_empty_or_old_disk_has_the_whole_log_before_anything_is_signed() {
    for is_old in [false, true] {
        let (mut site, records) = unpruned_site();
        let replacement = || if is_old { Site::new().disk } else { FaultyDisk::new() };
        site.disk = replacement();
        let mut running = site.start().unwrap();
        site.restart_witness_on(replacement());
        site.reconnect(&mut running).unwrap();
        for history in [running.chain.history(), site.witness.chain().history()] {
            for Record { seal, stamps } in &records {
                assert_eq!(history.head(seal.header.sequence).unwrap().header, seal.header);
                assert_eq!(history.bodies(seal.header.sequence).unwrap().len(), stamps.len());
            }
        }
    }
}

#[test]
fn a_witness_gets_all_that_is_retained_though_the_validator_prunes_during_its_resync() {
    let (mut site, _) = unpruned_site();
    let mut running = site.start().unwrap();
    site.restart_witness_on(FaultyDisk::new());
    assert!(site.reconcile(Phase::Running, &mut running.chain, 2).unwrap().is_none());
    assert!(!site.witness.is_in_step());
    running.chain.pruner().prune(15).unwrap();
    site.reconnect(&mut running).unwrap();

    let (ours, theirs) = (running.chain.extent(), site.witness.chain().extent());
    assert!(Sequence(5) < ours.first && ours.first < running.chain.needed());
    assert_eq!((theirs.first, theirs.next), (ours.first, ours.next));
    assert_eq!(damaged(site.witness.chain()), [0; 0]);
    assert!(site.witness.is_in_step());
    site.restart_witness_on(site.witness_disk.clone());
    assert!(!site.witness.is_in_step(), "it cannot know whether its disk is an old one");
}

#[test]
fn a_witness_whose_old_copy_ends_before_all_that_is_retained_starts_afresh() {
    let (mut site, _) = unpruned_site();
    let mut running = site.start().unwrap();
    site.restart_witness_on(Site::new().witness_disk);
    assert!(site.witness.chain().extent().next > Sequence(0));
    running.chain.pruner().prune(15).unwrap();
    site.reconnect(&mut running).unwrap();

    let (ours, theirs) = (running.chain.extent(), site.witness.chain().extent());
    assert_eq!((theirs.first, theirs.next), (ours.first, ours.next));
    assert_eq!(damaged(site.witness.chain()), [0; 0]);
}

#[test]
fn repairing_never_replaces_an_entry_with_another() {
    let (mut site, records) = unpruned_site();
    rot(&site.disk, &records[0], 0);
    let running = site.start().unwrap();
    let entry = |sequence| site.witness.chain().history().entry(Sequence(sequence)).unwrap();
    let (mut later, mut altered) = (entry(1), entry(2));
    later.head.header.timestamp.0 += 1;
    altered.payload = altered.payload.iter().rev().copied().collect();
    let scrubber = running.chain.scrubber();
    assert!(scrubber.repair(&[later]).is_err());
    assert_eq!(scrubber.repair(&[entry(1), altered]).unwrap(), 1);
    (1..3).for_each(|it| assert_eq!(running.chain.history().entry(Sequence(it)).unwrap(), entry(it)));
}

#[test]
fn a_folder_serves_only_its_own_network_and_validator() {
    let (site, _) = unpruned_site();
    let open_as = |sample: Sample, index| {
        let (disk, network) = (Arc::new(site.disk.clone()), Arc::new(sample.network));
        Chain::open(disk, Options::default(), network, ValidatorIndex(index)).map(drop)
    };
    assert!(open_as(Sample::new(1, 7), 2).is_err(), "it would sign its old seals again for another network");
    assert!(open_as(Sample::new(1, 6), 3).is_err());
    open_as(Sample::new(1, 6), 2).unwrap();
}

#[test]
fn damage_before_the_checkpoint_does_not_block_a_resync_of_either_copy() {
    for wipes_witness in [false, true] {
        let (mut site, records) = unpruned_site();
        let witness_disk = if wipes_witness { FaultyDisk::new() } else { site.witness_disk.clone() };
        rot(if wipes_witness { &site.disk } else { &witness_disk }, &records[2], 0);
        site.restart_witness_on(witness_disk);
        if !wipes_witness {
            site.disk = FaultyDisk::new();
        }
        let mut running = site.start().unwrap();
        assert!(!site.stamps(&mut running, 3, 9, 2), "a double spend was stamped");
        assert_eq!([damaged(&running.chain), damaged(site.witness.chain())], [[3], [3]]);

        let error = running.chain.history().entry(Sequence(3)).unwrap_err();
        assert_eq!(running.chain.scrubber().lost_until(&error), None, "it has not asked its witness");
        scrub(&mut site, &running);
        assert_eq!(running.chain.scrubber().lost_until(&error), Some(Sequence(4)));
    }
}

#[test]
fn a_damaged_header_in_the_last_file_is_not_taken_for_a_torn_tail() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let records: Vec<_> = (0..4).map(|_| site.heartbeat(&mut running)).collect();
    assert_eq!(site.disk.snapshot().keys().filter(|name| name.ends_with(".log")).count(), 1);
    rot(&site.disk, &records[1], HEADER_BYTES / 2);
    let chain = open(&site.identity, &site.disk);
    assert_eq!(chain.extent().next, Sequence(5), "signed seals were dropped");
    let readable: Vec<_> = (0..5).map(|it| chain.history().entry(Sequence(it)).is_ok()).collect();
    assert_eq!(readable, [true, true, false, true, true]);
}

#[test]
fn a_rotten_body_is_repaired_and_is_called_lost_only_once_both_copies_are_gone() {
    for (at_validator, at_witness) in [(true, false), (false, true), (true, true)] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let [first, second] = [1, 2].map(|payer| site.sample.payment(payer, 0, 0, 10));
        site.commit(&mut running, &[first]);
        let Publication { entry, answers, .. } = site.commit(&mut running, &[first, second]);
        (0..2).for_each(|_| drop(site.heartbeat(&mut running)));
        for (disk, rots) in [(&site.disk, at_validator), (&site.witness_disk, at_witness)] {
            if rots {
                rot_before(disk, &wire::encode(&second.signature), 0);
            }
        }
        site.restart_witness_on(site.witness_disk.clone());
        let mut running = site.start().unwrap();
        let (history, header) = (running.chain.history().clone(), entry.head.header);
        assert_eq!(history.bodies(header.sequence).is_err(), at_validator, "it gave up without asking");

        scrub(&mut site, &running);
        let left = if at_validator && at_witness { Vec::new() } else { entry.bodies };
        for copy in [&history, site.witness.chain().history()] {
            assert_eq!(copy.bodies(header.sequence).unwrap(), left);
        }
        let notice = loss_notice(&site.identity, &history, header.sequence, entry.head.stamps[0].bundle);
        let notice = notice.unwrap().unwrap();
        let lost = notice.verify(&site.sample.network).unwrap();
        assert_eq!(
            (&lost.ids[..], lost.timestamp),
            (&[second.id(&site.sample.network)][..], header.timestamp)
        );
        assert_eq!(Some(&site.submit(&mut running, &[second]).earlier[0].1), answers[0].1.vote.as_ref());
    }
}

/// Stamps one payment for each of these accounts.
fn pay(site: &mut Site, running: &mut Running, payers: std::ops::Range<u64>) -> Vec<Record> {
    payers.map(|payer| site.commit(running, &[site.sample.payment(payer, 0, 0, 10)]).record).collect()
}

#[test]
fn a_resync_passes_over_no_damage_that_hides_whether_an_old_disk_s_last_seal_was_signed() {
    let (mut site, _) = unpruned_site();
    let mut running = site.start().unwrap();
    let unsigned = site.entry(&mut running, &[site.sample.payment(99, 0, 0, 10)]);
    site.save_locally(&mut running, &unsigned);
    let old = std::mem::replace(&mut site.disk, FaultyDisk::new());
    let mut running = site.start().unwrap();
    let signed = pay(&mut site, &mut running, 100..160);
    assert_eq!(signed[0].seal.header.sequence, unsigned.sequence());
    signed[..2].iter().for_each(|record| rot(&site.witness_disk, record, 0));
    site.restart_witness_on(site.witness_disk.clone());

    site.disk = old;
    let served = site.start().map(|running| running.chain.history().head(unsigned.sequence()).unwrap());
    assert!(matches!(served, Err(ReconcileError::Unmatched(_))), "it would sign a fork: {served:?}");
    site.disk = FaultyDisk::new();
    let mut running = site.start().unwrap();
    assert!(!site.stamps(&mut running, 100, 9, 2), "a double spend was stamped");
}

#[test]
fn an_old_disk_whose_end_matches_is_resynced_past_damage() {
    let (mut site, _) = unpruned_site();
    let old = site.disk.snapshot();
    let mut running = site.start().unwrap();
    let signed = pay(&mut site, &mut running, 100..160);
    signed[..20].iter().for_each(|record| rot(&site.witness_disk, record, 0));
    site.restart_witness_on(site.witness_disk.clone());
    site.disk.restore(&old);

    let running = site.start().unwrap();
    assert_eq!(damaged(&running.chain), Vec::from_iter(44..64));
    let (history, newest) = (running.chain.history(), signed.last().unwrap().seal.header);
    assert_eq!(history.last_before(newest.timestamp, history.next()).unwrap().next(), newest.sequence);
}

#[test]
fn an_old_disk_needs_room_only_for_what_the_other_copy_retains() {
    for is_witness in [false, true] {
        let (mut site, _) = unpruned_site();
        let disk = if is_witness { site.witness_disk.clone() } else { site.disk.clone() };
        let old = disk.snapshot();
        let mut running = site.start().unwrap();
        pay(&mut site, &mut running, 100..140);
        [&running.chain, site.witness.chain()].iter().for_each(|chain| chain.pruner().prune(40).unwrap());
        let retained = disk.snapshot().values().map(|file| file.len() as u64).sum::<u64>();

        disk.restore(&old);
        disk.set_capacity(Some(retained + 4096));
        site.restart_witness_on(site.witness_disk.clone());
        let running = site.start().unwrap();
        for chain in [&running.chain, site.witness.chain()] {
            assert!(chain.extent().first <= Sequence(40));
            assert_eq!((chain.extent().next, damaged(chain)), (Sequence(84), vec![]));
        }
    }
}

#[test]
fn either_copy_starts_and_is_mended_whichever_of_its_sectors_cannot_be_read() {
    let (mut site, records) = unpruned_site();
    let disks = [site.disk.clone(), site.witness_disk.clone()];
    let sound = disks.each_ref().map(FaultyDisk::snapshot);
    for (side, files) in sound.iter().enumerate() {
        for (name, at) in
            files.iter().flat_map(|(name, bytes)| (0..bytes.len()).step_by(512).map(move |at| (name, at)))
        {
            disks.iter().zip(&sound).for_each(|(disk, sound)| disk.restore(sound));
            disks[side].lose_sector(name, at as u64);
            site.restart_witness_on(site.witness_disk.clone());
            let mut chain = open(&site.identity, &site.disk);
            site.reconcile(Phase::Starting, &mut chain, usize::MAX).unwrap();
            let copies = [&chain, site.witness.chain()];
            let whole = copies[1 - side].history().copies(Sequence(0)..Sequence(u64::MAX)).unwrap();
            copies[side].scrubber().repair(&whole).unwrap();
            for copy in copies {
                assert_eq!((copy.extent().next.0, damaged(copy)), (records.len() as u64 + 1, vec![]));
            }
        }
    }
}

#[test]
fn a_copy_whose_last_entries_are_damaged_takes_them_from_the_other_and_does_not_do_alone() {
    for (before, is_alone) in [0, HEADER_BYTES / 2].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let records: Vec<_> = (0..4).map(|_| site.heartbeat(&mut running)).collect();
        rot(&site.witness_disk, &records[2], before);
        rot(&site.witness_disk, &records[3], 0);
        site.restart_witness_on(site.witness_disk.clone());
        if is_alone {
            site.disk = FaultyDisk::new();
            assert!(matches!(site.start(), Err(ReconcileError::Incomplete(_))));
        } else {
            site.start().unwrap();
            assert_eq!(
                (site.witness.chain().extent().next, damaged(site.witness.chain())),
                (Sequence(5), vec![])
            );
        }
    }
}

#[test]
fn a_passing_read_error_costs_the_only_copy_nothing() {
    let (mut site, records) = unpruned_site();
    let sound = site.disk.snapshot();
    let sectors =
        sound.iter().flat_map(|(name, bytes)| (0..bytes.len()).step_by(512).map(move |at| (name, at)));
    let sectors = Vec::from_iter(sectors);
    for lost in sectors.chunks(1).chain([&sectors[..]]) {
        lost.iter().for_each(|&(name, at)| site.disk.lose_sector(name, at as u64));
        site.restart_witness_on(FaultyDisk::new());
        let mut chain = open(&site.identity, &site.disk);
        let _may_fail = site.reconcile(Phase::Starting, &mut chain, usize::MAX);
        site.disk.regain_sectors();

        site.restart_witness_on(FaultyDisk::new());
        let mut chain = open(&site.identity, &site.disk);
        site.reconcile(Phase::Starting, &mut chain, usize::MAX).unwrap();
        assert_eq!((chain.extent().next.0, damaged(&chain)), (records.len() as u64 + 1, vec![]));
    }
}
