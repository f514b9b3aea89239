//! What may be dropped, and disks that are nearly full.

use std::time::Duration;

use tallyline_protocol::Sequence;
use tallyline_validator::rules::Retention;

use crate::rig::{Running, Site};

const DAY: Duration = Duration::from_secs(86_400);

fn checkpoint(running: &Running) -> Sequence {
    running.chain.history().newest().unwrap().unwrap().replay_from
}

#[test]
fn without_room_nothing_is_written_and_only_what_archives_hold_goes_early() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    (0..40).for_each(|_| drop(site.heartbeat(&mut running)));
    running.stamper.handle_room(false);
    site.wait(Duration::from_secs(1));
    assert_eq!(running.stamper.poll_entry(site.now), None);

    let (history, published) = (running.chain.history(), running.stamper.published());
    let prunable = |archived, short_of_room| {
        Retention::new(DAY).prunable(history, published, site.now.uptime, archived, short_of_room).unwrap()
    };
    assert_eq!([prunable(Some(published), false), prunable(None, true)], [Sequence(0); 2]);
    assert_eq!(prunable(Some(Sequence(5)), true), Sequence(5));
    assert_eq!(prunable(Some(published), true), checkpoint(&running));

    running.stamper.handle_room(true);
    assert!(site.heartbeat(&mut running).seal.header.gap.is_some());
}

#[test]
fn the_log_ages_while_timestamps_stand_still_after_a_corrected_leap() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    (site.now.wall, site.witness_clock) = (site.now.wall + DAY, site.witness_clock + DAY);
    (0..2).for_each(|_| drop(site.heartbeat(&mut running)));
    (site.now.wall, site.witness_clock) = (site.now.wall - DAY, site.witness_clock - DAY);

    // Twenty heartbeats.
    let (mut retention, mut before) = (Retention::new(Duration::from_secs(2)), Sequence(0));
    for _ in 0..60 {
        site.heartbeat(&mut running);
        let (history, published) = (running.chain.history(), running.stamper.published());
        before = retention.prunable(history, published, site.now.uptime, Some(published), false).unwrap();
    }
    assert_eq!(running.stamper.published().0 - before.0, 21);
}
