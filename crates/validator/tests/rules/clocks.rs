//! Timestamps and gaps.

use std::time::Duration;

use tallyline_protocol::Gap;

use crate::rig::Site;

const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn timestamps_never_go_back() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let mut last = site.heartbeat(&mut running).seal.header.timestamp;
    for step in [Duration::from_secs(2), DAY] {
        (site.now.wall, site.witness_clock) = (site.now.wall - step, site.witness_clock - step);
        for _ in 0..2 {
            let timestamp = site.heartbeat(&mut running).seal.header.timestamp;
            assert!(timestamp >= last);
            last = timestamp;
            running = site.start().unwrap();
        }
    }
}

#[test]
fn a_leap_is_followed_only_once_the_witness_agrees() {
    for restart in [false, true] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        site.heartbeat(&mut running);
        site.now.wall = site.now.wall + DAY;
        if restart {
            running = site.start().unwrap();
        }
        assert_eq!(site.heartbeat(&mut running).seal.header.timestamp, site.witness_clock);
        assert!(running.stamper.clock_alarm());

        site.witness_clock = site.now.wall;
        site.heartbeat(&mut running);
        assert_eq!(site.heartbeat(&mut running).seal.header.timestamp, site.now.wall);
        assert!(!running.stamper.clock_alarm());
    }
}

#[test]
fn small_steps_that_add_up_to_a_leap_are_not_followed() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    for _ in 0..100 {
        site.now.wall = site.now.wall + Duration::from_secs(2);
        let sealed = site.heartbeat(&mut running).seal.header.timestamp;
        assert!(sealed.since(site.witness_clock) < Duration::from_secs(11));
    }
    assert!(running.stamper.clock_alarm());
}

#[test]
fn a_wrong_witness_clock_is_ignored() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    site.heartbeat(&mut running);
    site.witness_clock = site.witness_clock + DAY;
    site.heartbeat(&mut running);
    assert_eq!(site.heartbeat(&mut running).seal.header.timestamp, site.now.wall);
}

#[test]
fn a_restart_a_pause_and_a_time_without_clients_are_each_declared() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    site.heartbeat(&mut running);
    for cause in ["restart", "pause", "no clients"] {
        let declared_to = site.now.wall;
        let before = site.heartbeat(&mut running).seal.header;
        assert_eq!(before.gap, None, "before the {cause}");
        site.wait(Duration::from_millis(if cause == "pause" { 600 } else { 1 }));
        match cause {
            "restart" => running = site.start().unwrap(),
            "no clients" => [false, true].into_iter().for_each(|now| running.stamper.handle_receiving(now)),
            _ => {}
        }
        let after = site.heartbeat(&mut running).seal.header;
        // A new process cannot know that a client was heard during the last heartbeat.
        let from = if cause == "restart" { declared_to } else { before.timestamp };
        assert_eq!(after.gap, Some(Gap { from, to: after.timestamp }), "after the {cause}");
    }
}

#[test]
fn an_outage_is_declared_whichever_clock_is_behind() {
    for is_witness_behind in [true, false] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let mut declared_to = site.heartbeat(&mut running).seal.header.timestamp;
        let outage = Duration::from_secs(35);
        site.wait(outage);
        let back = site.now.wall;
        let slow = if is_witness_behind { &mut site.witness_clock } else { &mut site.now.wall };
        *slow = *slow - outage;

        running = site.start().unwrap();
        site.wait(Duration::from_millis(1));
        for _ in 0..20 {
            let header = site.heartbeat(&mut running).seal.header;
            assert!(header.timestamp < back);
            assert_eq!(header.gap, Some(Gap { from: declared_to, to: header.timestamp }));
            declared_to = header.timestamp;
        }
        let right = site.now.wall.max(site.witness_clock);
        (site.now.wall, site.witness_clock) = (right, right);
        (0..2).for_each(|_| drop(site.heartbeat(&mut running)));
        assert_eq!(site.heartbeat(&mut running).seal.header.gap, None);
    }
}

/// NTP slews the uptime with the wall clock, so from here it is the witness that seems to lose or gain.
#[test]
fn a_slewed_clock_raises_the_alarm_and_takes_no_seal_ahead_however_often_it_restarts() {
    for (step, is_fast, restarts) in
        [(12, true, false), (12, true, true), (12, false, false), (5000, true, false)]
    {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        for _ in 0..300 {
            site.wait(Duration::from_secs(step));
            let slip = Duration::from_secs(1);
            site.witness_clock = if is_fast { site.witness_clock - slip } else { site.witness_clock + slip };
            site.heartbeat(&mut running);
            if restarts {
                running = site.start().unwrap();
            }
            let sealed = site.heartbeat(&mut running).seal.header.timestamp;
            assert!(sealed.since(site.witness_clock) < Duration::from_secs(7));
        }
        assert!(running.stamper.clock_alarm());
    }
}

#[test]
fn all_of_a_time_in_which_nothing_is_heard_on_open_links_is_declared() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    assert!(site.stamps(&mut running, 1, 0, 1));
    let mut declared_to = site.heartbeat(&mut running).seal.header.timestamp;
    running.stamper.handle_heard(site.now.uptime);
    for beat in 0..=50 {
        site.hears = beat == 50;
        if let Some(gap) = site.heartbeat(&mut running).seal.header.gap {
            assert_eq!(std::mem::replace(&mut declared_to, gap.to), gap.from);
        }
    }
    assert_eq!(declared_to, site.now.wall);
    assert_eq!(site.heartbeat(&mut running).seal.header.gap, None);
}

#[test]
fn a_silence_is_declared_from_its_start_however_it_ends() {
    for cause in ["restart", "stalled seals", "closed links"] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        site.heartbeat(&mut running);
        assert!(site.stamps(&mut running, 1, 0, 1));
        let last_heard = site.now.wall;
        site.hears = false;
        while site.now.wall.since(last_heard) < Duration::from_millis(1200) {
            assert_eq!(site.heartbeat(&mut running).seal.header.gap, None);
        }
        running.stamper.handle_receiving(cause != "closed links");
        site.wait(Duration::from_secs(3));
        if cause == "restart" {
            running = site.start().unwrap();
        }
        site.hears = true;
        let after = site.heartbeat(&mut running).seal.header;
        assert_eq!(after.gap, Some(Gap { from: last_heard, to: after.timestamp }), "{cause}");
    }
}

#[test]
fn a_restart_reaches_back_no_further_than_a_silence_can_go_undeclared() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    (0..50).for_each(|_| drop(site.heartbeat(&mut running)));
    let from = site.now.wall - Duration::from_millis(1500);
    site.wait(Duration::from_secs(1));
    running = site.start().unwrap();
    assert_eq!(site.heartbeat(&mut running).seal.header.gap, Some(Gap { from, to: site.now.wall }));
}

/// Both of its clocks stand still, so only the witness's shows the pause.
#[test]
fn the_time_for_which_a_whole_machine_was_paused_is_declared() {
    for (seconds, skew, is_alarming) in [(3, 0, false), (12, 0, true), (3, 2, false), (6, 2, false)] {
        let (mut site, skew) = (Site::new(), Duration::from_secs(skew));
        site.witness_clock = site.witness_clock - skew;
        let mut running = site.start().unwrap();
        (0..2).for_each(|_| drop(site.heartbeat(&mut running)));
        let mut declared_to = site.now.wall;
        let woke = declared_to + Duration::from_secs(seconds);
        site.witness_clock = woke - skew;
        while site.now.wall < woke {
            if let Some(gap) = site.heartbeat(&mut running).seal.header.gap {
                assert_eq!(std::mem::replace(&mut declared_to, gap.to), gap.from);
            }
        }
        assert_eq!((declared_to, running.stamper.clock_alarm()), (woke, is_alarming));
    }
}

#[test]
fn a_clock_that_stood_still_while_the_validator_was_off_raises_the_alarm() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    site.heartbeat(&mut running);
    site.witness_clock = site.witness_clock + Duration::from_secs(40);
    running = site.start().unwrap();
    site.heartbeat(&mut running);
    assert!(running.stamper.clock_alarm());
}

#[test]
fn the_alarm_lasts_while_the_log_is_ahead_of_a_corrected_clock() {
    let mut site = Site::new();
    let right = site.now.wall;
    (site.now.wall, site.witness_clock) = (right + DAY, right + DAY);
    let mut running = site.start().unwrap();
    site.heartbeat(&mut running);
    (site.now.wall, site.witness_clock) = (right, right);
    for is_ahead in [true, false] {
        (0..2).for_each(|_| drop(site.heartbeat(&mut running)));
        assert_eq!(running.stamper.clock_alarm(), is_ahead);
        site.wait(DAY);
    }
}
