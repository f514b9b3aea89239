//! What a payment costs in the rules, signatures included, with disks in memory and no links.
//!
//! `cargo test --release -p tallyline-validator --test rules speed -- --ignored --nocapture` prints it.

use std::time::Instant;

use tallyline_protocol::{Choice, Timestamp, ValidatorIndex};
use tallyline_validator::rules::{Pace, Sender};

use crate::rig::Site;
use crate::voter::{GATEWAY, Pay, Voter, expired, pay, said};

const BUNDLE: u64 = 500;
const BUNDLES: u64 = 400;

#[test]
#[ignore = "it measures time"]
fn of_each_way_to_end_a_payment() {
    for (name, sender, round, choice) in [
        ("yes", GATEWAY, 0, Choice::Yes),
        ("unlogged no", GATEWAY, 0, Choice::No),
        ("logged no", Sender::Archive(0), 0, Choice::No),
        ("yes in round 1", Sender::Archive(0), 1, Choice::Yes),
    ] {
        let mut site = Site::new();
        site.pace = Pace::default();
        let mut voter = Voter { supported_at: Timestamp::ZERO, ..Voter::at(site) };
        let each = if choice == Choice::No { expired(pay(0, 10)) } else { pay(0, 10) };
        let prepare = |number| {
            let pays: Vec<_> =
                (0..BUNDLE).map(|payer| Pay { payer: number * BUNDLE + payer, ..each }).collect();
            let bundle = voter.bundle(&pays);
            ((round > 0).then(|| voter.proposal(&bundle, round, choice, &[3, 4, 5])), bundle)
        };
        let work: Vec<_> = (0..BUNDLES).map(prepare).collect();
        let mut times = Vec::new();
        for (proposal, bundle) in work {
            let began = Instant::now();
            voter.queue(sender, &bundle, proposal).unwrap();
            let publication = voter.site.commit(&mut voter.running, &[]);
            times.push(began.elapsed() / BUNDLE as u32);
            let answer =
                publication.voted.first().map_or_else(|| &publication.answers[0].1, |(.., answer)| answer);
            assert!((0..BUNDLE as usize).all(|index| said(answer, index) == Ok(choice)));
        }
        times.sort_unstable();
        println!("{name}: {:?} a payment, in the median bundle", times[times.len() / 2]);
    }
}

/// Two validators get the same payments in turn, and one keeps a bucket for each bank.
#[test]
#[ignore = "it measures time"]
fn with_and_without_a_limit_on_outflow() {
    let mut voters = [Site::sample(), Site::sample().with_outflow(100 * BUNDLE * BUNDLES)].map(|sample| {
        let mut site = Site::of(sample, ValidatorIndex(2));
        site.pace = Pace::default();
        (Voter::at(site), Vec::new(), Vec::new(), 0)
    });
    for number in 0..BUNDLES {
        let each = |payer| Pay { payer: number * BUNDLE + payer, ..pay(0, 1 + payer % 100) };
        let pays = Vec::from_iter((0..BUNDLE).map(each));
        for turn in [number, number + 1] {
            let (voter, wholes, stampings, bytes) = &mut voters[turn as usize % 2];
            let (bundle, began) = (voter.bundle(&pays), Instant::now());
            voter.queue(GATEWAY, &bundle, None).unwrap();
            let checked = Instant::now();
            let publication = voter.site.commit(&mut voter.running, &[]);
            wholes.push(began.elapsed() / BUNDLE as u32);
            stampings.push(checked.elapsed() / BUNDLE as u32);
            *bytes += publication.entry.payload.len();
            assert!(
                (0..BUNDLE as usize).all(|index| said(&publication.answers[0].1, index) == Ok(Choice::Yes))
            );
        }
    }
    for (name, (_, wholes, stampings, bytes)) in ["no limit", "a limit"].into_iter().zip(voters) {
        let [whole, stamping] =
            [wholes, stampings].map(|mut times| *times.select_nth_unstable(BUNDLES as usize / 2).1);
        println!(
            "{name}: {whole:?} a payment in the median bundle, {stamping:?} after its check; {bytes} bytes of payloads"
        );
    }
}
