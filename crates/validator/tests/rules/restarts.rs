//! Crashes, lost disks and second copies.

use std::time::Duration;

use tallyline_chain::{FromWitness, MAX_UNSIGNED, ToWitness};
use tallyline_protocol::{PaymentId, SealOrVote, Sequence};
use tallyline_store::FaultyDisk;
use tallyline_validator::rules::{
    Amnesia, Identity, Memory, Phase, ReconcileError, Reconciler, RivalWatch, check_shown, is_vouched_for,
    lacks_retired_seal, loss_notice,
};

use crate::rig::{PACE, Running, Site, open};

/// A validator that has stamped the first ten points of forty accounts, and pruned all that it may.
fn busy_site() -> (Site, Running) {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    for payer in 1..=40 {
        assert!(site.stamps(&mut running, payer, 0, 10));
    }
    site.tell_witness(&running, ToWitness::Prune(Sequence(u64::MAX)));
    let before = site.witness.poll_prune().unwrap();
    site.witness.chain().pruner().prune(before.0).unwrap();
    running.chain.pruner().prune(before.0).unwrap();
    assert!(running.chain.extent().first > Sequence(5), "the first payments survive only in the checkpoint");
    (site, running)
}

fn assert_remembers(site: &mut Site, last: tallyline_protocol::Record) {
    let mut running = site.start().unwrap();
    let next = site.heartbeat(&mut running).seal.header;
    assert_eq!(next.previous, last.seal.header.hash(&site.sample.network));
    for payer in 1..=40 {
        assert!(!site.stamps(&mut running, payer, 9, 2), "a double spend of payer {payer} was stamped");
        assert!(site.stamps(&mut running, payer, 20, 2));
    }
}

#[test]
fn an_empty_disk_is_restored_from_the_witness() {
    let (mut site, mut running) = busy_site();
    let last = site.heartbeat(&mut running);
    site.disk = FaultyDisk::new();
    assert_remembers(&mut site, last);
}

#[test]
fn an_old_disk_is_brought_up_to_date() {
    let (mut site, mut running) = busy_site();
    let old = site.disk.snapshot();
    assert!(site.stamps(&mut running, 50, 0, 10));
    let last = site.heartbeat(&mut running);
    site.disk.restore(&old);
    assert_remembers(&mut site, last);
    let mut running = site.start().unwrap();
    assert!(!site.stamps(&mut running, 50, 0, 10));
}

#[test]
fn a_resynced_witness_can_restore_the_validator_in_turn() {
    let (mut site, mut running) = busy_site();
    site.restart_witness_on(FaultyDisk::new());
    site.reconnect(&mut running).unwrap();
    let last = site.heartbeat(&mut running);
    site.disk = FaultyDisk::new();
    assert_remembers(&mut site, last);
}

#[test]
fn two_empty_disks_are_not_a_new_log() {
    let (mut site, _) = busy_site();
    site.restart_witness_on(FaultyDisk::new());
    site.disk = FaultyDisk::new();
    assert!(matches!(site.start(), Err(ReconcileError::NoLog)));
}

#[test]
fn a_half_resynced_witness_does_not_pass_for_the_whole_log() {
    let (mut site, mut running) = busy_site();
    let old = site.disk.snapshot();
    (0..20).for_each(|_| drop(site.heartbeat(&mut running)));
    site.restart_witness_on(FaultyDisk::new());
    assert!(site.reconcile(Phase::Running, &mut running.chain, 2).unwrap().is_none());
    site.disk.restore(&old);
    assert!(matches!(site.start(), Err(ReconcileError::Incomplete(_))));
}

#[test]
fn an_entry_that_reached_one_copy_is_kept_and_its_vote_is_given_on_retry() {
    for reached_witness in [false, true] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let payment = site.sample.payment(1, 2, 0, 10);
        let entry = site.entry(&mut running, &[payment]);
        if reached_witness {
            site.save_at_witness(&mut running, &entry);
        } else {
            site.save_locally(&mut running, &entry);
        }
        let mut running = site.start().unwrap();
        assert_eq!(site.submit(&mut running, &[payment]).earlier[0].1.sequence, entry.sequence());
    }
}

#[test]
fn a_second_copy_cannot_sign_a_fork_and_its_unsigned_tail_is_dropped() {
    let mut site = Site::new();
    let mut first = site.start().unwrap();
    site.heartbeat(&mut first);
    let twin_disk = FaultyDisk::new();
    let first_disk = std::mem::replace(&mut site.disk, twin_disk);
    let mut twin = site.start().unwrap();
    assert!(site.stamps(&mut twin, 1, 0, 10));

    let rival = site.entry(&mut first, &[site.sample.payment(1, 3, 0, 10)]);
    site.save_locally(&mut first, &rival);
    assert_eq!(site.save_at_witness(&mut first, &rival), FromWitness::OutOfStep);
    assert!(first.stamper.poll_publication().is_none());
    assert!(matches!(site.reconnect(&mut first), Err(ReconcileError::Fenced(_))));

    site.disk = first_disk;
    let restarted = site.start().unwrap();
    let hash = |running: &Running| running.chain.history().hash(rival.sequence()).unwrap();
    assert_eq!(hash(&restarted), hash(&twin));
}

#[test]
fn a_second_copy_that_never_catches_up_gives_way() {
    let mut site = Site::new();
    let mut first = site.start().unwrap();
    let behind = open(&site.identity, &FaultyDisk::new()).extent();
    let (mut twin, mut resyncer) = (RivalWatch::default(), RivalWatch::default());
    let mut verdicts = Vec::new();
    for _ in 0..4 {
        site.heartbeat(&mut first);
        let witness = site.witness.chain().extent();
        verdicts.push(twin.handle_extents(behind, witness).is_ok());
        resyncer.handle_extents(first.chain.extent(), witness).expect("it sent those entries itself");
    }
    assert_eq!(verdicts, [true, true, true, false]);

    let mut interrupted = RivalWatch::default();
    (0..9).for_each(|_| interrupted.handle_extents(behind, site.witness.chain().extent()).unwrap());
}

#[test]
fn the_witness_takes_one_seal_for_each_sequence_number() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let mut entry = site.commit(&mut running, &[]).entry;
    entry.head.header.timestamp.0 += 1;
    assert_eq!(site.save_at_witness(&mut running, &entry), FromWitness::Rejected(Sequence(1)));
    entry.head.header.sequence = Sequence(2);
    assert_eq!(
        site.save_at_witness(&mut running, &entry),
        FromWitness::Rejected(Sequence(2)),
        "its link is wrong"
    );
}

#[test]
fn only_a_genuine_forgotten_seal_stops_a_validator() {
    let mut site = Site::new();
    let (old, old_witness) = (site.disk.snapshot(), site.witness_disk.snapshot());
    let mut running = site.start().unwrap();
    let publication = site.commit(&mut running, &[site.sample.payment(1, 2, 0, 10)]);
    let answer = &publication.answers[0].1;
    let signed = [
        SealOrVote::Seal(publication.record.seal),
        SealOrVote::Vote(answer.bundle, answer.vote.clone().unwrap()),
    ];
    let verdicts = |site: &Site, running: &Running, shown: &[SealOrVote; 2]| {
        let (history, published) = (running.chain.history(), running.stamper.published());
        shown.clone().map(|shown| check_shown(&site.identity, history, published, &shown).unwrap())
    };
    assert_eq!(verdicts(&site, &running, &signed), [None, None]);

    let mut forged = publication.record.seal;
    forged.header.sequence = Sequence(99);
    let foreign = site.sample.record(3, Some(&publication.record), site.now.wall, Vec::new()).seal;
    assert_eq!(
        verdicts(&site, &running, &[SealOrVote::Seal(forged), SealOrVote::Seal(foreign)]),
        [None, None]
    );

    site.disk.restore(&old);
    site.witness_disk.restore(&old_witness);
    site.restart_witness_on(site.witness_disk.clone());
    let mut running = site.start().unwrap();
    assert_eq!(verdicts(&site, &running, &signed), [Some(Amnesia(Sequence(1))); 2], "above its head");
    site.heartbeat(&mut running);
    assert_eq!(
        verdicts(&site, &running, &signed),
        [Some(Amnesia(Sequence(1))); 2],
        "not the seal that it has"
    );
}

#[test]
fn a_log_cannot_be_created_twice() {
    let site = Site::new();
    assert!(open(&site.identity, &site.disk).create().is_err());
}

#[test]
fn an_unsigned_entry_in_a_witness_backup_does_not_replace_a_signed_one() {
    let (mut site, mut running) = busy_site();
    let earlier = site.witness_disk.snapshot();
    let orphan = site.entry(&mut running, &[site.sample.payment(50, 2, 0, 10)]);
    site.save_at_witness(&mut running, &orphan);
    let with_orphan = site.witness_disk.snapshot();
    let restore_witness = |site: &mut Site, backup| {
        site.witness_disk.restore(backup);
        site.restart_witness_on(site.witness_disk.clone());
    };

    restore_witness(&mut site, &earlier);
    let mut running = site.start().unwrap();
    let signed = site.heartbeat(&mut running);
    assert_eq!(signed.seal.header.sequence, orphan.sequence());
    restore_witness(&mut site, &with_orphan);
    assert_remembers(&mut site, signed);
}

#[test]
fn a_checkpoint_of_a_shard_that_does_not_exist_is_refused() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let mut entry = site.entry(&mut running, &[]);
    // The mark, no votes, and one slice, of shard 9 of 4, with no accounts of either kind.
    entry.payload = vec![0xff, 0x7f, 0, 6, 1, 9, 4, 1, 0, 0].into();
    site.save_locally(&mut running, &entry);
    let replayed = Memory::replay(&site.identity, &PACE, running.chain.history());
    assert!(matches!(replayed, Err(tallyline_chain::Error::Foreign(_))));
}

#[test]
fn an_acknowledgement_out_of_turn_does_not_end_a_resync() {
    let (mut site, running) = busy_site();
    let mut chain = open(&site.identity, &FaultyDisk::new());
    let (mut reconciler, hello) = Reconciler::start(Phase::Starting, &chain, false);
    let holds = site.tell_witness(&running, hello);
    let FromWitness::Holds { extent, status, .. } = holds else { panic!("{holds:?}") };
    reconciler.handle(&mut chain, holds).unwrap();
    let step = reconciler.handle(&mut chain, FromWitness::Saved { through: Some(extent.first), status });
    assert!(matches!(step, Err(ReconcileError::OutOfStep)));
}

#[test]
fn a_running_validator_is_not_fenced_by_an_unsigned_entry_in_a_witness_backup() {
    for signs_first in [false, true] {
        let (mut site, mut running) = busy_site();
        let orphan = site.entry(&mut running, &[site.sample.payment(50, 2, 0, 10)]);
        site.save_at_witness(&mut running, &orphan);
        let with_orphan = site.witness_disk.snapshot();
        site.restart_witness_on(FaultyDisk::new());
        let mut running = site.start().unwrap();
        if signs_first {
            site.heartbeat(&mut running);
        }

        site.witness_disk.restore(&with_orphan);
        site.restart_witness_on(site.witness_disk.clone());
        site.reconnect(&mut running).unwrap();
        let last = site.heartbeat(&mut running);
        site.disk = FaultyDisk::new();
        assert_remembers(&mut site, last);
    }
}

#[test]
fn an_unsigned_entry_gives_way_to_the_witness_s_even_if_their_seals_are_equal() {
    let (mut site, mut running) = busy_site();
    let theirs = site.entry(&mut running, &[]);
    let ours = tallyline_chain::Entry { payload: Default::default(), ..theirs.clone() };
    assert_ne!(ours, theirs);
    site.save_locally(&mut running, &ours);
    site.tell_witness(&running, ToWitness::Append(vec![theirs.clone()]));

    let running = site.start().unwrap();
    assert_eq!(running.chain.history().entry(theirs.sequence()).unwrap(), theirs);
}

#[test]
fn a_witness_discards_only_a_short_tail_and_only_for_a_later_term() {
    let (mut site, running) = busy_site();
    let held = site.witness.chain().extent();
    for (entries, term) in [(1, held.term), (1, held.term - 1), (MAX_UNSIGNED + 1, held.term + 1)] {
        let from = Sequence(held.next.0 - entries);
        assert_eq!(
            site.tell_witness(&running, ToWitness::Discard { from, term }),
            FromWitness::Rejected(from)
        );
    }
    assert_eq!(site.witness.chain().extent(), held);
}

#[test]
fn a_log_is_refused_by_a_table_with_other_shards() {
    let (site, running) = busy_site();
    let pace = tallyline_validator::rules::Pace { shard_bits: PACE.shard_bits + 1, ..PACE };
    assert!(Memory::replay(&site.identity, &pace, running.chain.history()).is_err());
}

#[test]
fn both_disks_get_an_entry_at_once_and_either_alone_brings_back_its_bodies() {
    for (local_has_it, witness_has_it) in [(false, false), (true, false), (false, true)] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let entry = site.entry(&mut running, &[site.sample.payment(1, 2, 0, 10)]);
        assert_eq!(running.stamper.poll_witness(), Some(entry.clone()));
        assert_eq!(running.stamper.poll_witness(), None);
        if local_has_it {
            site.save_locally(&mut running, &entry);
        }
        if witness_has_it {
            site.save_at_witness(&mut running, &entry);
        }
        assert!(running.stamper.poll_publication().is_none());

        site.disk.crash(1);
        site.witness_disk.crash(1);
        site.restart_witness_on(site.witness_disk.clone());
        let mut running = site.start().unwrap();
        let is_kept = local_has_it || witness_has_it;
        for history in [running.chain.history(), site.witness.chain().history()] {
            assert_eq!(history.bodies(entry.sequence()).ok(), is_kept.then(|| entry.bodies.clone()));
        }
        assert_eq!(site.stamps(&mut running, 1, 0, 10), !is_kept);
    }
}

#[test]
fn every_body_outlives_each_disk_in_turn() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let payments: Vec<_> = (1..=100).map(|payer| site.sample.payment(payer, 0, 0, 10)).collect();
    let entry = site.commit(&mut running, &payments).entry;
    assert_eq!(entry.bodies.len(), 1);
    for _ in 0..2 {
        site.disk = FaultyDisk::new();
        let mut running = site.start().unwrap();
        assert_eq!(running.chain.history().bodies(entry.sequence()).unwrap(), entry.bodies);
        site.restart_witness_on(FaultyDisk::new());
        site.reconnect(&mut running).unwrap();
    }
}

#[test]
fn a_log_of_format_1_goes_on_with_empty_lines_through_restarts_and_checkpoints() {
    let mut site = Site::new();
    let (mut running, id) = (site.start().unwrap(), PaymentId([3; 32]));
    let [.., old] = [1, 2, 3].map(|payer| {
        let mut old = site.entry(&mut running, &[site.sample.payment(payer, 0, 0, 10)]);
        // One stamp with one claim, and no slices.
        old.payload = [&[1, 1][..], &id.0, &[7; 16], &[0, 0, 10, 0]].concat().into();
        old.head.replay_from = Sequence(1);
        site.save_locally(&mut running, &old);
        site.tell_witness(&running, ToWitness::Append(vec![old.clone()]));
        running = site.start().unwrap();
        old
    });
    let mut replay_from = old.head.replay_from;
    for payer in 1..=40 {
        running = site.start().unwrap();
        assert!((1..payer).all(|earlier| !site.stamps(&mut running, earlier, 9, 2)), "a vote is forgotten");
        assert!(site.stamps(&mut running, payer, 0, 10), "an old range is still taken");
        let newest = running.chain.history().newest().unwrap().unwrap().replay_from;
        assert!(newest >= std::mem::replace(&mut replay_from, newest));
    }
    assert!(replay_from > old.sequence(), "no checkpoint has passed the old entries");
    let notice =
        loss_notice(&site.identity, running.chain.history(), old.sequence(), old.head.stamps[0].bundle);
    assert_eq!(notice.unwrap().unwrap().lost.ids, [id]);
}

#[test]
fn a_retired_key_stops_no_validator_and_casts_doubt_only_before_the_new_keys_first_seal() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let last = site.heartbeat(&mut running);
    let seal = site.sample.record(2, Some(&last), site.now.wall, Vec::new()).seal;
    let Identity { index, salt, .. } = site.identity;
    site.sample.change_key(index, site.now.wall + std::time::Duration::from_secs(30));
    let (network, key) = (site.sample.network.clone().into(), site.sample.validators[2].clone());
    site.identity = Identity { salt, ..Identity::new(network, index, key) };
    let mut running = site.start().unwrap();
    for is_doubted in [true, false] {
        let (history, published) = (running.chain.history(), running.stamper.published());
        assert_eq!(check_shown(&site.identity, history, published, &SealOrVote::Seal(seal)).unwrap(), None);
        let lacks =
            |seal| lacks_retired_seal(&site.identity, history, published, &SealOrVote::Seal(seal)).unwrap();
        assert_eq!([last.seal, seal].map(lacks), [false, is_doubted]);
        site.heartbeat(&mut running);
    }
}

#[test]
fn a_retired_keys_vote_casts_no_doubt_since_anyone_can_post_one_to_an_archive() {
    let mut site = Site::new();
    let (old, old_witness) = (site.disk.snapshot(), site.witness_disk.snapshot());
    let mut running = site.start().unwrap();
    let publication = site.commit(&mut running, &[site.sample.payment(1, 2, 0, 10)]);
    let answer = &publication.answers[0].1;
    let vote = SealOrVote::Vote(answer.bundle, answer.vote.clone().unwrap());
    site.disk.restore(&old);
    site.witness_disk.restore(&old_witness);
    site.restart_witness_on(site.witness_disk.clone());
    let Identity { index, salt, .. } = site.identity;
    site.sample.change_key(index, site.now.wall + std::time::Duration::from_secs(30));
    let (network, key) = (site.sample.network.clone().into(), site.sample.validators[2].clone());
    site.identity = Identity { salt, ..Identity::new(network, index, key) };
    let running = site.start().unwrap();
    let (history, published) = (running.chain.history(), running.stamper.published());
    let lacks = |shown| lacks_retired_seal(&site.identity, history, published, &shown).unwrap();
    assert_eq!([SealOrVote::Seal(publication.record.seal), vote].map(lacks), [true, false]);
}

#[test]
fn a_witness_vouches_only_with_a_timely_clock_and_once_it_has_been_used_since_an_interruption() {
    for (entries, lag_s, vouches) in
        [(MAX_UNSIGNED, 0, false), (MAX_UNSIGNED + 1, 5, true), (MAX_UNSIGNED + 1, 6, false)]
    {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        site.heartbeat(&mut running);
        site.witness.handle_interruption();
        (0..entries).for_each(|_| drop(site.heartbeat(&mut running)));
        let (_, status) = site.reconcile(Phase::Starting, &mut running.chain, usize::MAX).unwrap().unwrap();
        assert_eq!(is_vouched_for(status, site.now.wall + Duration::from_secs(lag_s)), vouches);
    }
}

/// A seat's last holder leaves a yes, and after it an entry which claims that the table is empty.
#[test]
fn a_crafted_log_gives_one_table_however_far_back_a_start_looks() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    assert!(site.stamps(&mut running, 0, 0, 10));
    let crafted = tallyline_chain::Entry { payload: Default::default(), ..site.entry(&mut running, &[]) };
    site.save_locally(&mut running, &crafted);
    let accounts = |recent_payments| {
        let pace = tallyline_validator::rules::Pace { recent_payments, ..site.pace };
        tallyline_validator::rules::Memory::replay(&site.identity, &pace, running.chain.history())
            .unwrap()
            .accounts()
    };
    assert_eq!(accounts(400), accounts(0));
}
