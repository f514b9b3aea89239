//! The limit on holes, which in the rig is 80.

use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Offset, Range, Terms};

use crate::rig::{Running, Site};

/// Offers a payment of one at `offset`.
fn offer(site: &mut Site, running: &mut Running, payer: u64, offset: u64, floor: u64) -> Option<Refusal> {
    let terms = Terms { floor: Offset(floor), ..site.sample.terms(payer, 0, offset, 1) };
    let payment = terms.sign(&site.sample.network, &site.sample.wallet(payer));
    site.submit(running, &[payment]).refusals.pop().map(|(_, refusal)| refusal)
}

/// Pays at 10, 20, 30 and so on until refused, and returns how many holes that made.
fn riddle(site: &mut Site, running: &mut Running, payer: u64) -> usize {
    (1..100).take_while(|hole| offer(site, running, payer, 10 * hole, 0).is_none()).count()
}

#[test]
fn the_highest_holes_are_named_and_what_makes_no_more_is_stamped() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    assert_eq!(riddle(&mut site, &mut running, 1), 80);
    let mut offer = |offset, floor| offer(&mut site, &mut running, 1, offset, floor);
    let highest = (64..80).map(|hole| Range { start: Offset(10 * hole + 1), end: Offset(10 * hole + 10) });
    assert_eq!(offer(810, 0), Some(Refusal::TooManyHoles(highest.collect())));
    assert!(offer(815, 9).is_some(), "that floor closes no hole");

    for (offset, floor) in [(801, 0), (799, 0), (0, 0), (5, 5), (810, 10)] {
        assert_eq!(offer(offset, floor), None, "{offset}");
    }
    assert_eq!(offer(7, 0), Some(Refusal::Overlaps));
    assert!(offer(820, 10).is_some());
    (781..790).for_each(|offset| assert_eq!(offer(offset, 0), None));
    assert_eq!(offer(820, 10), None);
}

#[test]
fn no_account_uses_up_the_holes_of_another_and_a_restart_remembers_them() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    (1..=10).for_each(|payer| assert_eq!(riddle(&mut site, &mut running, payer), 80));

    let release = site.commit(&mut running, &[]);
    running.chain.pruner().prune(release.entry.head.replay_from.0).unwrap();
    site.disk.crash(0);
    let mut running = site.start().unwrap();
    assert_eq!(running.stamper.memory().busy_holes(), 800);
    assert!(offer(&mut site, &mut running, 2, 900, 0).is_some());
    assert_eq!(offer(&mut site, &mut running, 2, 900, 10), None, "it closes one for the one it makes");
    assert_eq!(riddle(&mut site, &mut running, 11), 80);

    assert_eq!(offer(&mut site, &mut running, 1, 900, 900), None);
    assert_eq!(running.stamper.memory().busy_holes(), 800);
}
