//! Fair shares and forgeries.

use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    BatchLibrary, Bundle, BundleError, Invalid, KnownValid, LONE_BYTES_PER_S, Proposal, ProposalError, Round,
    Stamp, ValidatorIndex, Vote,
};
use tallyline_validator::rules::{Client, Intake, Pace, Quotas, Sender, Submission, check_batch};

const MS: Duration = Duration::from_millis(1);

fn submission(sample: &Sample, sender: Sender, payments: Vec<tallyline_protocol::Payment>) -> Submission {
    let bundle = Bundle::new(&sample.network, payments);
    Submission {
        client: Client(0),
        sender,
        address: [0; 4].into(),
        root: bundle.root(),
        body: bundle.body().clone(),
        proposal: None,
    }
}

fn of_size(sender: Sender, payments: usize) -> Submission {
    let sample = Sample::new(1, 1);
    submission(&sample, sender, vec![sample.payment(1, 2, 0, 1); payments])
}

fn vote(is_logged: bool) -> Vote {
    static VOTES: std::sync::LazyLock<[Vote; 2]> = std::sync::LazyLock::new(|| {
        let (sample, stamp) = (Sample::new(1, 1), Stamp::all(tallyline_protocol::BundleRoot([0; 32])));
        let unlogged = Vote::sign_unlogged(
            &sample.network,
            &sample.validators[0],
            ValidatorIndex(0),
            Sample::EPOCH,
            &stamp,
        );
        [unlogged, sample.vote(0, 1, Sample::EPOCH, &stamp)]
    });
    VOTES[usize::from(is_logged)].clone()
}

#[test]
fn proposals_and_payments_each_get_half_of_the_work_however_many_flood() {
    let (mut intake, sample) = (Intake::new(Quotas::default()), Sample::new(1, 1));
    let sent = of_size(Sender::Archive(0), 200);
    let proposal = Proposal::new(Round(1), &Bundle::decode(&sample.network, sent.body.clone()).unwrap());
    for number in 0..1000 {
        intake.handle_submission(Submission { sender: Sender::Listed(number % 50), ..sent.clone() });
        intake.handle_submission(Submission { proposal: Some(proposal.clone().into()), ..sent.clone() });
    }
    intake.handle_submission(Submission {
        sender: Sender::Archive(1),
        proposal: Some(proposal.into()),
        ..sent
    });
    let served: Vec<_> = (0..100).flat_map(|_| intake.poll_batch(MS).unwrap()).collect();
    let proposals = served.iter().filter(|sent| sent.proposal.is_some()).count();
    assert!((45..=55).contains(&(100 * proposals / served.len())), "{proposals} of {}", served.len());
    assert!(served[..3].iter().any(|sent| sent.sender == Sender::Archive(1)));
}

#[test]
fn a_bad_bundle_is_refused_whole_and_its_neighbours_pass() {
    let sample = Sample::new(1, 6);
    let (good, mut forged) = (sample.payment(1, 2, 0, 1), sample.payment(3, 2, 0, 1));
    forged.terms.amount.0 += 1;
    let send = |payments| submission(&sample, Sender::Listed(0), payments);
    let mut batch =
        vec![send(vec![good]), send(vec![good, forged]), send(vec![good, good]), send(vec![good])];
    batch.push(Submission { root: batch[1].root, ..batch[0].clone() });
    let verdicts: Vec<_> = check_batch(&sample.network, ValidatorIndex(0), &KnownValid::default(), &batch)
        .into_iter()
        .map(Result::err)
        .collect();
    let invalid = BundleError::Invalid { index: 1, reason: Invalid::ForgedPayment };
    let expected =
        [None, Some(invalid), Some(BundleError::Repeated { index: 1 }), None, Some(BundleError::WrongRoot)];
    assert_eq!(verdicts, expected.map(|error| error.map(ProposalError::Bundle)));
}

#[test]
fn a_flooding_sender_delays_nobody_and_loses_nothing() {
    let mut intake = Intake::new(Quotas::default());
    let flood = of_size(Sender::Listed(0), 200);
    (0..50).for_each(|_| intake.handle_submission(flood.clone()));
    intake.handle_submission(of_size(Sender::Listed(1), 50));
    let first = intake.poll_batch(MS).unwrap();
    assert!(first.iter().any(|sent| sent.sender == Sender::Listed(1)));
    let rest = (1..60).flat_map(|second| intake.poll_batch(MS * 1000 * second)).flatten().count();
    assert_eq!(first.len() + rest, 51);
}

#[test]
fn busy_senders_get_equal_numbers_of_payments_whatever_their_bundles_size() {
    let mut intake = Intake::new(Quotas::default());
    for (sender, size) in [(0, 32), (1, 256)] {
        let sent = of_size(Sender::Listed(sender), size);
        (0..32_768 / size).for_each(|_| intake.handle_submission(sent.clone()));
    }
    let mut served = [0_usize; 2];
    for sent in (0..10).flat_map(|_| intake.poll_batch(MS).unwrap()) {
        served[usize::from(sent.sender == Sender::Listed(1))] += sent.body.cost();
    }
    assert!(served[0].abs_diff(served[1]) <= 256, "{served:?}");
}

#[test]
fn a_gateway_s_share_follows_its_queue_up_to_four_times_another_s() {
    for (times_as_long, shares) in [(2, 2), (20, 4)] {
        let mut intake = Intake::new(Quotas::default());
        for (sender, bundles) in [(0, 100 * times_as_long), (1, 100)] {
            let sent = of_size(Sender::Listed(sender), 100);
            (0..bundles).for_each(|_| intake.handle_submission(sent.clone()));
        }
        let served = std::iter::from_fn(|| intake.poll_batch(MS)).flatten().take(50 * (1 + shares));
        assert!(served.filter(|sent| sent.sender == Sender::Listed(1)).count().abs_diff(50) <= 1);
    }
}

#[test]
fn a_batch_gathers_for_one_seal_interval_but_a_full_one_never_waits() {
    let (mut intake, sent) = (Intake::new(Quotas::default()), of_size(Sender::Listed(0), 200));
    intake.handle_submission(sent.clone());
    assert!(intake.poll_batch(MS).is_some());
    intake.handle_submission(sent.clone());
    assert_eq!(intake.deadline(), Some(MS + Pace::default().seal_interval));
    (0..2).for_each(|_| intake.handle_submission(sent.clone()));
    assert_eq!(intake.poll_batch(MS).unwrap().len(), 3);
}

#[test]
fn with_the_slower_library_a_smaller_batch_does_not_wait() {
    let is_due = |library| {
        let (mut intake, sent) = (Intake::new(Quotas::for_library(library)), of_size(Sender::Listed(0), 200));
        [(); 2].map(|()| {
            intake.handle_submission(sent.clone());
            intake.poll_batch(MS).is_some()
        })
    };
    assert_eq!([BatchLibrary::Commonware, BatchLibrary::Zebra].map(is_due), [[true, false], [true, true]]);
}

#[test]
fn a_queue_is_shared_among_the_free_threads_and_the_last_takes_all_of_it() {
    let batches = |waiting: usize, busy: usize| {
        let (mut intake, sent) = (Intake::new(Quotas::default()), of_size(Sender::Listed(0), 100));
        (0..waiting / 100).for_each(|_| intake.handle_submission(sent.clone()));
        Vec::from_iter((busy..4).map(|busy| {
            intake.handle_threads(busy, 4);
            100 * intake.poll_batch(MS * 100 * busy as u32).map_or(0, |batch| batch.len())
        }))
    };
    assert_eq!(batches(2400, 0), [600, 1800, 0, 0]);
    assert_eq!(batches(8000, 0), [2000; 4]);
    assert_eq!(batches(1500, 3), [1500]);
    assert_eq!(batches(30_000, 3), [2000]);
}

#[test]
fn a_slower_validator_keeps_up_by_larger_batches_with_no_queue() {
    // A bundle of 120 comes each millisecond. A batch takes 3 ms, and so many microseconds for each payment.
    let largest_batch_and_queue = |us: u32| {
        let (mut intake, sent) = (Intake::new(Quotas::default()), of_size(Sender::Listed(0), 120));
        let (mut ends, mut largest) = (Vec::new(), (0, 0));
        for now in (0..2000).map(|ms| MS * ms) {
            intake.handle_submission(sent.clone());
            ends.retain(|&end| now < end);
            intake.handle_threads(ends.len(), 4);
            let (waiting, batch) =
                (intake.waiting(), (ends.len() < 4).then(|| intake.poll_batch(now)).flatten());
            if let Some(payments) = batch.map(|batch| 120 * batch.len()) {
                ends.push(now + 3 * MS + MS * us * payments as u32 / 1000);
                largest = (largest.0.max(payments), largest.1.max(waiting - payments));
            }
        }
        largest
    };
    assert_eq!(largest_batch_and_queue(8), (600, 0));
    let (batch, queue) = largest_batch_and_queue(28);
    assert!(batch >= 1800 && queue == 0, "{batch} and {queue}");
}

#[test]
fn strangers_share_one_budget_however_many_links_they_open() {
    let mut intake = Intake::new(Quotas { stranger_payments_per_s: 1000, ..Quotas::default() });
    let (template, mut checked) = (of_size(Sender::Listed(0), 100), 0);
    for tick in 0..10_000 {
        let sender = Sender::Stranger(Client(u64::from(tick)));
        intake.handle_submission(Submission { sender, ..template.clone() });
        checked += 100 * intake.poll_batch(MS * tick).map_or(0, |batch| batch.len());
    }
    assert!((9000..=11_000).contains(&checked), "{checked} payments were checked in ten seconds");
}

/// 256 links of one address pour in forged bundles of a size for 5 s, and a wallet sends a payment every 100 ms.
/// Returns the wallet's longest wait in milliseconds, and how many forgeries were checked.
fn beside_forgers(size: usize, wallets_address: [u8; 4]) -> (u128, usize) {
    let mut intake = Intake::new(Quotas::default());
    let (forged, wallet) = (of_size(Sender::Listed(0), size), Sender::Stranger(Client(1000)));
    let honest = Submission { address: wallets_address.into(), ..of_size(wallet, 1) };
    let (mut sent_at, mut longest, mut forgeries) = (None, 0, 0);
    for tick in 0..5000 {
        let now = MS * tick;
        for link in (0..32).map(|link| u64::from(32 * tick + link) % 256) {
            intake.handle_submission(Submission { sender: Sender::Stranger(Client(link)), ..forged.clone() });
        }
        if tick % 100 == 10 && sent_at.is_none() {
            sent_at = Some(now);
            intake.handle_submission(honest.clone());
        }
        let batch = intake.poll_batch(now).unwrap_or_default();
        for sent in &batch {
            if sent.sender == wallet {
                sent_at = None;
            } else {
                forgeries += size;
                intake.handle_bad_bundle(sent.sender, &batch, now);
            }
            intake.handle_answer(sent.client, sent.root, Some(&vote(sent.sender == wallet)));
        }
        longest = sent_at.map_or(0, |at| (now - at).as_millis()).max(longest);
    }
    (longest, forgeries)
}

#[test]
fn an_honest_stranger_gets_past_forgers_who_get_no_more_than_the_budget() {
    for (size, address) in [(256, [0; 4]), (1024, [0; 4]), (16, [1; 4]), (128, [1; 4])] {
        let (longest_ms, forgeries) = beside_forgers(size, address);
        assert!(longest_ms < 100, "{longest_ms} ms beside bundles of {size}");
        assert!(forgeries < 23_000, "{forgeries} forgeries in bundles of {size}");
    }
}

/// So many links each keep this bundle waiting for a minute, and a wallet sends a payment every 100 ms. Returns the
/// wallet's longest wait in milliseconds, the bytes taken, and the most by which those were ever ahead of the readers' rate.
fn beside_a_flood(links: u64, flood: Submission, is_stamped: bool) -> (u128, u64, u64) {
    let mut intake = Intake::new(Quotas::default());
    let single = of_size(Sender::Listed(0), 1);
    let from = |link, sent: &Submission| Submission {
        client: Client(link),
        sender: Sender::Stranger(Client(link)),
        ..sent.clone()
    };
    (0..links).for_each(|link| intake.handle_submission(from(link, &flood)));
    let (mut sent_at, mut longest, mut bytes, mut ahead) = (None, 0, 0, 0);
    for now in (0..12_000).map(|tick| MS * 5 * tick) {
        if now.subsec_millis() % 100 == 50 && sent_at.is_none() {
            sent_at = Some(now);
            intake.handle_submission(from(links, &single));
        }
        for sent in intake.poll_batch(now).unwrap_or_default() {
            bytes += sent.body.0.len() as u64;
            intake.handle_answer(sent.client, sent.root, Some(&vote(is_stamped)));
            if sent.client.0 == links { sent_at = None } else { intake.handle_submission(sent) }
        }
        longest = sent_at.map_or(0, |at| (now - at).as_millis()).max(longest);
        ahead = bytes.saturating_sub(LONE_BYTES_PER_S * now.as_millis() as u64 / 1000).max(ahead);
    }
    (longest, bytes, ahead)
}

#[test]
fn strangers_add_no_more_to_the_log_than_readers_fetch_and_a_single_payment_gets_past_them() {
    for (links, size) in [(1, 1024), (255, 1024), (255, 128), (255, 16), (255, 1)] {
        let (longest_ms, bytes, ahead) = beside_a_flood(links, of_size(Sender::Listed(0), size), true);
        assert!(longest_ms < 500, "{longest_ms} ms beside {links} links with bundles of {size}");
        assert!((45..60).contains(&(bytes / LONE_BYTES_PER_S)), "{bytes} bytes in bundles of {size}");
        assert!(ahead < 8 * LONE_BYTES_PER_S, "{ahead} bytes ahead in bundles of {size}");
    }
}

#[test]
fn bundles_that_get_no_stamp_take_nothing_of_the_strangers_share_of_the_log() {
    let sample = Sample::new(1, 1);
    let body = sample.plain_bundle(&[sample.payment(1, 2, 0, 1)].repeat(1024)).body().clone();
    let flood = Submission { body, ..of_size(Sender::Listed(0), 1024) };
    assert!(beside_a_flood(1, flood, false).1 > 10 * 60 * LONE_BYTES_PER_S);
}

#[test]
fn a_forger_is_not_served_for_a_while() {
    let mut intake = Intake::new(Quotas::default());
    let sent = of_size(Sender::Listed(0), 1);
    intake.handle_submission(sent.clone());
    intake.handle_bad_bundle(sent.sender, std::slice::from_ref(&sent), MS);
    intake.handle_submission(sent);
    assert!(intake.poll_batch(MS * 1000).is_none());
    assert_eq!(intake.poll_batch(intake.deadline().unwrap()).unwrap().len(), 2);
}

#[test]
fn only_what_a_departed_link_sent_is_dropped() {
    let mut intake = Intake::new(Quotas::default());
    let sent = of_size(Sender::Listed(0), 1);
    [1, 2, 1]
        .into_iter()
        .for_each(|link| intake.handle_submission(Submission { client: Client(link), ..sent.clone() }));
    intake.handle_left(Client(1), sent.sender);
    assert!(intake.poll_batch(MS * 60_000).unwrap().iter().map(|sent| sent.client).eq([Client(2)]));
}
