use tallyline_protocol::Bundle;
use tallyline_protocol::sample::Sample;

use super::*;
use crate::report::{Part, Report};
use crate::workload::Signed;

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
    let news = News { id, at: at(confirmed_ms), confirmation, receipt_bytes: None };
    (Signed { payment, id, payer, kind, rival: false, gateway: Some(4) }, news)
}

fn ways(ledger: &mut Ledger) -> Vec<Way> {
    ledger.poll_sends().map(|(_, way)| way).collect()
}

fn report(ledger: Ledger) -> Report {
    Report::merge(&[Part::Paid(Box::new(ledger.finish(Sample::EPOCH)))], None)
}

#[test]
fn latency_runs_from_the_due_time_to_the_first_receipt() {
    let (mut ledger, (signed, news)) = (Ledger::new(3, vec![0], 0.0), payment(1, Kind::Hedge, 900));
    ledger.handle_due(at(800), &signed);
    assert_eq!(ways(&mut ledger), [Way::Courier(Some(1)), Way::Courier(Some(2))]);
    ledger.handle_news(news);
    ledger.handle_news(News { at: at(5000), ..news });
    assert!(ledger.is_settled(at(5000)));
    let report = report(ledger);
    assert_eq!((report.tally.honest, report.tally.honest_confirmed), (1, 1));
    assert_eq!((report.payer.max_ms, report.fleet_lateness.max_ms), (Some(900.0), Some(800.0)));
}

#[test]
fn a_resend_goes_again_by_another_gateway_even_when_confirmed() {
    let (mut ledger, (signed, news)) = (Ledger::new(2, vec![0], 0.0), payment(1, Kind::Resend, 10));
    ledger.handle_due(at(0), &signed);
    ledger.handle_news(news);
    ledger.handle_timeout(at(999));
    assert_eq!(ways(&mut ledger), [Way::Courier(Some(0))]);
    assert!(!ledger.is_settled(at(999)));
    ledger.handle_timeout(at(1000));
    assert_eq!(ways(&mut ledger), [Way::Courier(Some(1))]);
    assert_eq!(report(ledger).tally.copies_unanswered, 1);
}

#[test]
fn a_refused_honest_payment_is_tried_again_and_until_then_is_infinitely_slow() {
    let (mut ledger, (signed, news)) = (Ledger::new(2, vec![0], 0.0), payment(1, Kind::Pay, 10));
    ledger.handle_due(at(0), &signed);
    ledger.handle_news(News { confirmation: None, ..news });
    ledger.handle_timeout(at(1010));
    assert_eq!(ways(&mut ledger).len(), 2);
    assert!(!ledger.is_settled(at(1_000_000)));
    let report = report(ledger);
    assert_eq!((report.payer.p50_ms, report.over_1s, report.is_success()), (None, 1, false));
}

#[test]
fn rivals_race_by_different_gateways_and_nobody_waits_long_for_them() {
    let mut ledger = Ledger::new(2, vec![0], 0.0);
    ledger.handle_due(at(0), &payment(1, Kind::DoubleSpend, 0).0);
    ledger.handle_due(at(0), &Signed { rival: true, ..payment(2, Kind::DoubleSpend, 0).0 });
    assert_eq!(ways(&mut ledger), [Way::Cheat(0), Way::Cheat(1)]);
    assert!(!ledger.is_settled(at(100)) && ledger.is_settled(at(10_000)));
}

#[test]
fn at_least_the_asked_share_goes_alone() {
    let mut ledger = Ledger::new(2, vec![0], 0.1);
    (0..25).for_each(|payer| ledger.handle_due(at(0), &payment(payer, Kind::Pay, 0).0));
    assert_eq!(ways(&mut ledger).iter().filter(|way| matches!(way, Way::Standalone(_))).count(), 3);
}
