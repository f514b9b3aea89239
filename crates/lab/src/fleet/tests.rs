use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, ProofFile, Receipt, Round};

use super::*;
use crate::report::{Part, Report};
use crate::workload::{Kind, Signed};

fn at(ms: u64) -> Timestamp {
    Sample::EPOCH + Duration::from_millis(ms)
}

/// A payment that is due at the epoch, and the news of its receipt.
fn payment(payer: u64, kind: Kind, confirmed_ms: u64) -> (Signed, News) {
    let sample = Sample::new(1, 1);
    let payment = sample.payment(payer, 0, 0, 1);
    let confirmation =
        sample.receipt(&Bundle::new(&sample.network, vec![payment]), 0).verify(&sample.network).ok();
    let id = payment.id(&sample.network);
    let news =
        News::new(id, at(confirmed_ms), confirmation.map(|it| news::Finality::of(it, || unreachable!())));
    (Signed { payment, id, payer, earlier: 5000, kind, rival: false, gateway: Some(4) }, news)
}

fn fleet_options(standalone_share: f64) -> FleetOptions {
    FleetOptions {
        standalone_share,
        connect: super::Connect::Shared,
        uneven_gateways: false,
        spread: NonZero::<u64>::MIN,
        with_tills: None,
        passes: Default::default(),
        rival_after: Duration::ZERO,
        split_percents: Vec::new(),
        sample: NonZero::<u64>::MIN,
    }
}

fn ways(tracker: &mut Tracker) -> Vec<Transport> {
    tracker.poll_sends().map(|(_, transport)| transport).collect()
}

fn report(tracker: Tracker) -> Report {
    Report::merge(&[Part::Paid(Box::new(tracker.finish(Sample::EPOCH)))], None)
}

#[test]
fn latency_runs_from_the_due_time_to_the_first_receipt() {
    let (mut tracker, (signed, news)) =
        (Tracker::new(3, vec![0], fleet_options(0.0)), payment(1, Kind::Hedge, 900));
    tracker.handle_due(at(800), &signed);
    assert_eq!(ways(&mut tracker), [Transport::Courier(Some(1)), Transport::Courier(Some(2))]);
    tracker.handle_news(news);
    tracker.handle_news(News { at: at(5000), ..news });
    assert!(tracker.is_settled(at(5000)));
    let report = report(tracker);
    assert_eq!((report.tally.honest, report.tally.honest_confirmed), (1, 1));
    assert_eq!((report.payer.max_ms, report.fleet_lateness.max_ms), (Some(900.0), Some(800.0)));
}

#[test]
fn a_shard_that_shares_another_s_gateways_loads_them_as_it_does_its_own() {
    let options = FleetOptions { uneven_gateways: true, ..fleet_options(1.0) };
    let rates = Tracker::new(5, vec![0, 2], options).sharing([vec![1, 3]]).standalone_rates(16.0);
    assert_eq!(Vec::from_iter(rates.iter().map(|rate| rate.round() as u8)), [5, 5, 3, 3, 0]);
}

#[test]
fn a_resend_goes_again_by_another_gateway_even_when_confirmed() {
    let (mut tracker, (signed, news)) =
        (Tracker::new(2, vec![0], fleet_options(0.0)), payment(1, Kind::Resend, 10));
    tracker.handle_due(at(0), &signed);
    tracker.handle_news(news);
    tracker.handle_timeout(at(999));
    assert_eq!(ways(&mut tracker), [Transport::Courier(Some(0))]);
    assert!(!tracker.is_settled(at(999)));
    tracker.handle_timeout(at(1000));
    assert_eq!(ways(&mut tracker), [Transport::Again(1)]);
    assert_eq!(report(tracker).tally.copies_unanswered, 1);
}

#[test]
fn a_refused_honest_payment_is_tried_again_and_until_then_is_infinitely_slow() {
    let (mut tracker, (signed, news)) =
        (Tracker::new(2, vec![0], fleet_options(0.0)), payment(1, Kind::Pay, 10));
    tracker.handle_due(at(0), &signed);
    tracker.handle_news(News { confirmation: None, ..news });
    tracker.handle_timeout(at(1010));
    assert_eq!(ways(&mut tracker), [Transport::Courier(Some(0)), Transport::Again(1), Transport::Archives]);
    assert!(!tracker.is_settled(at(1_000_000)));
    let report = report(tracker);
    assert_eq!((report.payer.p50_ms, report.over_1s, report.is_success()), (None, 1, false));
}

#[test]
fn a_busy_payer_told_of_holes_sends_its_own_payments_again_but_not_often() {
    let mut tracker = Tracker::new(2, vec![0], fleet_options(0.0));
    let [(confirmed, receipt), (others, _), (refused, _)] =
        [1, 2, 3].map(|payer| payment(payer, Kind::Pay, 10));
    [confirmed, others, Signed { payer: 1, ..refused }]
        .iter()
        .for_each(|signed| tracker.handle_due(at(0), signed));
    tracker.handle_news(receipt);
    let mut sends_at = |ms, holes: Vec<_>| tracker.handle_holes(at(ms), refused.id, &holes);
    let hole = confirmed.payment.terms.range();
    assert_eq!(sends_at(20, vec![hole]), [confirmed.payment, refused.payment]);
    assert_eq!(sends_at(30, vec![hole]), []);
    assert_eq!(sends_at(1000, vec![]), []);
    assert_eq!(report(tracker).tally.hole_fills, 2);
}

#[test]
fn rivals_race_by_different_gateways_and_each_is_pursued_until_it_has_a_proof() {
    let (mut tracker, sample) = (Tracker::new(2, vec![0], fleet_options(0.0)), Sample::new(1, 1));
    let [(first, receipt), (second, _)] = [1, 2].map(|payer| payment(payer, Kind::DoubleSpend, 0));
    tracker.handle_due(at(0), &first);
    tracker.handle_due(at(0), &Signed { rival: true, ..second });
    assert_eq!(ways(&mut tracker), [Transport::Cheat(0), Transport::Cheat(1)]);
    let refusal = News::new(second.id, at(10), None);
    [receipt, refusal].into_iter().for_each(|news| tracker.handle_news(news));
    tracker.handle_timeout(at(10));
    assert_eq!(ways(&mut tracker), [Transport::Archives]);
    assert!(!tracker.is_settled(at(10_000)));
    let proof = sample.death(&Bundle::new(&sample.network, vec![second.payment]), 0, Round::FIRST);
    tracker.handle_news(News { death: proof.verify(&sample.network).ok(), from_archives: true, ..refusal });
    assert!(tracker.is_settled(at(20)));
    let tally = report(tracker).tally;
    assert_eq!((tally.double_spends_confirmed, tally.double_spends_dead), (1, 1));
}

#[test]
fn at_least_the_asked_share_goes_alone() {
    let mut tracker = Tracker::new(2, vec![0], fleet_options(0.1));
    (0..25).for_each(|payer| tracker.handle_due(at(0), &payment(payer, Kind::Pay, 0).0));
    assert_eq!(
        ways(&mut tracker).iter().filter(|transport| matches!(transport, Transport::Standalone(_))).count(),
        3
    );
}

#[test]
fn when_every_payment_goes_alone_so_does_every_copy() {
    let mut tracker = Tracker::new(3, vec![0], fleet_options(1.0));
    let (hedged, news) = payment(1, Kind::Hedge, 700);
    tracker.handle_due(at(0), &hedged);
    tracker.handle_due(at(0), &payment(2, Kind::Resend, 0).0);
    tracker.handle_timeout(at(1000));
    assert_eq!(ways(&mut tracker), [1, 2, 1, 2].map(Transport::Standalone));
    tracker.handle_news(News { admitted_at: Some(at(500)), ..news });
    assert_eq!(report(tracker).admitted_latency.max_ms, Some(200.0));
}

#[tokio::test]
async fn shared_checks_accept_only_what_a_wallet_alone_would() {
    let (sample, checked) = (Sample::new(1, 6), votes::CheckedVotes::default());
    let (network, payments) = (&sample.network, [1, 2].map(|payer| sample.payment(payer, 0, 0, 1)));
    let bundle = Bundle::new(network, payments.to_vec());
    let receipts = [0, 1].map(|index| sample.receipt(&bundle, index));
    let verify = async |payment, receipt: &Receipt| {
        checked.verify_file(network, payment, &ProofFile::Receipt(receipt.clone()).encode(network)).await
    };
    for (payment, receipt) in payments.iter().zip(&receipts) {
        let alone = news::Finality::of(receipt.verify(network).unwrap(), || receipt.clone());
        assert_eq!(verify(payment, receipt).await.unwrap(), alone);
    }
    assert!(verify(&payments[0], &receipts[1]).await.is_err());
    let spoilers: [fn(&mut tallyline_protocol::Part); 5] = [
        |part| part.votes.truncate(4),
        |part| part.votes[0] = part.votes[1].clone(),
        |part| part.votes[0].timestamp.0 += 1,
        |part| part.votes[0].ballot.abstain(1),
        |part| part.place.path.siblings[0].0[0] ^= 1,
    ];
    for spoil in spoilers {
        let mut receipt = receipts[0].clone();
        spoil(&mut receipt.0.parts[0]);
        assert!(receipt.verify(network).is_err());
        assert!(verify(&payments[0], &receipt).await.is_err());
    }
}

#[test]
fn silence_leads_to_the_archives_and_their_receipt_is_timed_from_the_due_time() {
    let (mut tracker, (signed, news)) =
        (Tracker::new(2, vec![0], fleet_options(0.0)), payment(1, Kind::Pay, 2500));
    let mut sends_by = |ms, finding: Option<News>| {
        finding.into_iter().for_each(|news| tracker.handle_news(News { from_archives: true, ..news }));
        if ms == 0 {
            tracker.handle_due(at(0), &signed);
        }
        tracker.handle_timeout(at(ms));
        ways(&mut tracker)
    };
    assert_eq!(sends_by(0, None), [Transport::Courier(Some(0))]);
    assert_eq!(sends_by(1999, None), []);
    assert_eq!(sends_by(2000, None), [Transport::Archives]);
    assert_eq!(sends_by(2299, Some(News { at: at(2100), confirmation: None, ..news })), []);
    assert_eq!(sends_by(2300, None), [Transport::Archives]);
    assert_eq!(sends_by(60_000, Some(news)), []);
    assert_eq!(tracker.poll_withdrawals().collect::<Vec<_>>(), [signed.id]);
    let report = report(tracker);
    assert_eq!((report.payer.max_ms, report.tally.from_archives), (Some(2500.0), 1));
}

#[test]
fn a_late_rival_waits_its_time() {
    let mut tracker =
        Tracker::new(2, vec![0], FleetOptions { rival_after: Duration::from_secs(9), ..fleet_options(0.0) });
    tracker.handle_due(at(0), &Signed { rival: true, ..payment(1, Kind::DoubleSpend, 0).0 });
    tracker.handle_timeout(at(8999));
    assert_eq!(ways(&mut tracker), []);
    tracker.handle_timeout(at(9000));
    assert_eq!(ways(&mut tracker), [Transport::Cheat(1)]);
}
