//! The log at a cut, case by case.

use tallyline_audit::{Error, Fault, Progress, PublicLog, listing};
use tallyline_protocol::{
    Evidence, Fate, Gap, Grant, Offset, Order, Payment, PaymentId, ProofError, Sequence, Timestamp,
    ValidatorIndex,
};

use crate::transcript::{Transcript, named, stamp};

fn state(transcript: &Transcript, payment: &Payment) -> Option<Fate> {
    transcript.audit().entry(&payment.id(transcript.network())).unwrap().map(|entry| entry.state)
}

fn convictions(transcript: &Transcript) -> Vec<(u16, &'static str)> {
    let convict =
        |evidence: &Evidence| (evidence.verify(transcript.network()).unwrap().validator().0, evidence.kind());
    transcript.audit().evidence().iter().map(convict).collect()
}

#[test]
fn votes_merge_across_bundles_and_exclusions_count() {
    let mut transcript = Transcript::new(6);
    let [payment, other] = [0, 1].map(|payer| transcript.sample.payment(payer, 2, 0, 10));
    transcript.submit(&[payment], 0..4);
    let hedge = transcript.bundle(&[other, payment]);
    transcript.seal(4, vec![stamp(&hedge, [1])]);
    assert_eq!(state(&transcript, &payment), Some(Fate::Pending));
    transcript.seal(5, vec![stamp(&hedge, [])]);
    assert_eq!(state(&transcript, &payment), Some(Fate::Confirmed));
    assert_eq!(convictions(&transcript), []);
}

#[test]
fn only_a_cancel_is_contested_before_it_is_dead() {
    for (payee, split) in [(0, Fate::Contested), (1, Fate::Pending)] {
        let mut transcript = Transcript::new(6);
        let (payment, rival) =
            (transcript.sample.payment(0, payee, 0, 10), transcript.sample.payment(0, 2, 9, 5));
        transcript.submit(&[payment], [0]);
        for (voter, expected) in (1..).zip([Fate::Pending, split, split, split, Fate::Dead]) {
            transcript.submit(&[rival], [voter]);
            assert_eq!(state(&transcript, &payment), Some(expected));
        }
    }
}

#[test]
fn a_floor_never_kills() {
    let mut transcript = Transcript::new(6);
    let sample = transcript.sample.clone();
    let (stuck, mut later) = (sample.payment(0, 1, 0, 10), sample.terms(0, 1, 10, 1));
    let grant = Grant { floor: Offset(10), ..later.allowance.grant() };
    later.allowance = grant.sign(&sample.network, &sample.bank_key(later.payer.bank), &later.payer);
    let later = later.sign(&sample.network, &sample.wallet(0));
    transcript.submit(&[stuck], [0]);
    transcript.submit(&[later], 0..6);
    assert_eq!(
        [stuck, later].map(|it| state(&transcript, &it)),
        [Some(Fate::Pending), Some(Fate::Confirmed)]
    );
}

#[test]
fn order_holds_only_between_ranges_that_do_not_meet() {
    let mut transcript = Transcript::new(6);
    let payments = [0, 1, 2, 3].map(|payer| transcript.sample.payment(payer, 4, 0, 10));
    let [a, b, c, pending] = payments.map(|payment| payment.id(transcript.network()));
    transcript.submit(&payments[..1], 0..6);
    transcript.submit(&payments[1..3], 0..6);
    transcript.submit(&payments[3..], 0..4);
    let log = transcript.audit();
    assert_eq!(log.order(&a, &b).unwrap(), Order::Before);
    assert_eq!(log.order(&c, &a).unwrap(), Order::After);
    assert_eq!(log.order(&b, &c).unwrap(), Order::Concurrent);
    assert!(matches!(log.order(&a, &pending), Err(Error::NotConfirmed(_))));
    assert!(matches!(log.order(&a, &PaymentId([0; 32])), Err(Error::UnknownPayment(_))));
}

#[test]
fn the_log_depends_on_the_cut_and_on_nothing_else() {
    let mut transcript = Transcript::busy(40);
    let (cut, log) = (transcript.cut(), transcript.audit());
    transcript.confirm_more();
    assert_ne!(transcript.audit().digest(), log.digest());
    for threads in [1, 3] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        assert_eq!(pool.install(|| transcript.audit_at(&cut)).unwrap(), log);
    }
}

#[test]
fn a_changed_missing_or_reordered_record_is_named() {
    let honest = Transcript::busy(5);
    let damaged = |damage: fn(&mut Transcript)| {
        let mut transcript = honest.clone();
        damage(&mut transcript);
        named(transcript.audit_at(&honest.cut()))
    };
    let validator = ValidatorIndex(2);
    let in_its_place = Fault::OutOfPlace(validator, Sequence(2));
    assert_eq!(damaged(|t| drop(t.logs[2].remove(1))), (2, 1, in_its_place.clone()));
    assert_eq!(damaged(|t| t.logs[2].swap(1, 2)), (2, 1, in_its_place));
    assert_eq!(damaged(|t| t.logs[2].truncate(3)), (2, 3, Fault::Missing));
    assert_eq!(damaged(|t| t.logs[1] = t.logs[2].clone()), (1, 0, Fault::OutOfPlace(validator, Sequence(0))));
    let changed = |error| (2, 3, Fault::Changed(error));
    assert_eq!(damaged(|t| t.logs[2][3].stamps.clear()), changed(ProofError::WrongStamps(validator)));
    assert_eq!(
        damaged(|t| t.logs[2][3].seal.header.timestamp.0 += 1),
        changed(ProofError::BadSignature(validator))
    );
    let root = honest.logs[0][4].stamps[0].bundle;
    assert_eq!(
        damaged(|t| drop(t.bodies.remove(&t.logs[0][4].stamps[0].bundle))),
        (0, 4, Fault::MissingBody(root))
    );
}

#[test]
fn the_other_side_of_a_fork_is_not_the_cut() {
    let mut transcript = Transcript::busy(2);
    let cut = transcript.cut();
    transcript.logs[3].pop();
    transcript.seal(3, Vec::new());
    assert_eq!(named(transcript.audit_at(&cut)), (3, 1, Fault::OtherBranch));
}

#[test]
fn a_cut_must_be_signed_and_fit_the_network() {
    let transcript = Transcript::busy(1);
    let mut cut = transcript.cut();
    cut.heads[4].as_mut().unwrap().signature.0[40] ^= 1;
    assert!(matches!(named(transcript.audit_at(&cut)), (4, 0, Fault::Changed(_))));
    cut.heads.swap(0, 1);
    assert!(matches!(transcript.audit_at(&cut), Err(Error::MisshapenCut)));
    assert!(matches!(transcript.audit_at(&Transcript::new(7).cut()), Err(Error::WrongNetwork(_))));
}

#[test]
fn each_offence_gives_evidence_that_verifies() {
    let mut transcript = Transcript::busy(1);
    let sample = transcript.sample.clone();
    transcript.submit(&[sample.payment(0, 1, 0, 10)], [1]);
    transcript.submit(&[sample.payment(0, 2, 9, 10)], [2]);
    let forged = sample.terms(5, 1, 0, 10).sign(&sample.network, &sample.wallet(6));
    transcript.submit(&[forged], [3]);
    transcript.clock = Timestamp(5);
    transcript.seal(4, Vec::new());
    let expected = [(1, "double_vote"), (2, "overlapping_votes"), (3, "invalid_vote"), (4, "time_reversed")];
    assert_eq!(convictions(&transcript), expected);
    assert_eq!(state(&transcript, &forged), None);
}

#[test]
fn of_many_stamps_on_one_bundle_each_payments_first_counts_and_only_a_different_one_convicts() {
    let mut transcript = Transcript::new(6);
    let payments = [0, 1].map(|payer| transcript.sample.payment(payer, 2, 0, 10));
    let bundle = transcript.submit(&payments, 0..3);
    transcript.seal(3, vec![stamp(&bundle, []); 3]);
    (0..5).for_each(|_| transcript.seal(4, vec![stamp(&bundle, [1])]));
    assert_eq!(state(&transcript, &payments[1]), Some(Fate::Pending));
    transcript.seal(4, vec![stamp(&bundle, [])]);
    assert_eq!(state(&transcript, &payments[1]), Some(Fate::Confirmed));
    transcript.seal(2, vec![stamp(&bundle, [])]);
    assert_eq!(convictions(&transcript), [(2, "double_vote"), (4, "double_vote")]);
}

#[test]
fn votes_cast_one_stamp_at_a_time_count_and_convict_like_any_others() {
    let mut transcript = Transcript::new(6);
    let payments = Vec::from_iter((0..20).map(|payer| transcript.sample.payment(payer, 30, 0, 10)));
    let bundle = transcript.submit(&payments, 0..4);
    let only = |index| stamp(&bundle, (0..20).filter(|&other| other != index));
    transcript.seal(5, (0..19).map(only).collect());
    assert_eq!((transcript.audit().count(Fate::Confirmed), convictions(&transcript)), (19, vec![]));
    transcript.seal(5, vec![only(7)]);
    assert_eq!(convictions(&transcript), [(5, "double_vote")]);
}

#[test]
#[ignore = "it judges time, so run it alone"]
fn votes_cast_one_stamp_at_a_time_cost_little_more_than_any_others() {
    let processor_s = || {
        let status = std::fs::read_to_string("/proc/self/stat").unwrap();
        status.split(' ').nth(13).unwrap().parse::<f64>().unwrap() / 100.0
    };
    let [whole, singly] = [false, true].map(|is_singly| {
        let mut transcript = Transcript::new(6);
        let padding = Vec::from_iter((0..1023).map(|offset| transcript.sample.payment(0, 1, offset, 1)));
        for offset in 1023..1053 {
            let bundle =
                transcript.bundle(&[&padding[..], &[transcript.sample.payment(0, 1, offset, 1)]].concat());
            let only = |index| stamp(&bundle, (0..1024).filter(|&other| other != index));
            for _ in 0..2 {
                transcript.seal(
                    5,
                    if is_singly { (0..1024).map(only).collect() } else { vec![stamp(&bundle, [])] },
                );
            }
        }
        let before = processor_s();
        transcript.audit();
        processor_s() - before
    });
    println!("{singly:.2} s against {whole:.2} s");
    assert!(singly <= 4.0 * whole + 1.0);
}

#[test]
fn no_number_of_votes_confirms_a_forgery() {
    let mut transcript = Transcript::new(6);
    let mut forged = transcript.sample.payment(0, 1, 0, 10);
    forged.signature.0[3] ^= 1;
    transcript.submit(&[forged], 0..6);
    assert_eq!(transcript.audit().entries().count(), 0);
    assert_eq!(transcript.settle(&[], &transcript.cut(), &[]).unwrap().payments, 0);
    assert_eq!(convictions(&transcript).len(), 6);
}

#[test]
fn a_vote_on_a_forged_copy_counts_once_a_true_copy_is_stamped() {
    let mut transcript = Transcript::new(6);
    let payment = transcript.sample.payment(0, 1, 0, 10);
    let mut forged = payment;
    forged.signature.0[3] ^= 1;
    transcript.submit(&[forged], [5]);
    let first = transcript.settle(&[], &transcript.cut(), &[]).unwrap();
    transcript.submit(&[payment], 0..4);
    assert_eq!(state(&transcript, &payment), Some(Fate::Confirmed));
    assert_eq!(convictions(&transcript), [(5, "invalid_vote")]);
    assert_eq!(transcript.settle(&[first], &transcript.cut(), &[]).unwrap().payments, 1);
}

#[test]
fn declared_gaps_are_listed() {
    let mut transcript = Transcript::busy(2);
    let (sample, seal) = (&transcript.sample, &mut transcript.logs[5][1].seal);
    let gap = Gap { from: Timestamp(1), to: seal.header.timestamp };
    seal.header.gap = Some(gap);
    *seal = seal.header.sign(&sample.network, &sample.validators[5]);
    assert_eq!(transcript.audit().gaps(), [(ValidatorIndex(5), gap)]);
}

#[test]
fn both_listings_give_the_same_rows_in_time_order() {
    let mut transcript = Transcript::busy(3);
    transcript.submit(&[transcript.sample.payment(7, 1, 0, 1)], [0]);
    let (log, mut lines, mut table) = (transcript.audit(), Vec::new(), Vec::new());
    listing::json_lines(&log, &mut lines).unwrap();
    listing::csv(&log, &mut table).unwrap();

    let (lines, table) = (String::from_utf8(lines).unwrap(), String::from_utf8(table).unwrap());
    let rows: Vec<serde_json::Value> =
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!((rows.len(), table.lines().count()), (7, 8));
    assert!(rows[..6].is_sorted_by_key(|row| row["timestamp"].as_u64().unwrap()));
    let columns = table.lines().next().unwrap().split(',');
    for (row, cells) in rows.iter().zip(table.lines().skip(1)) {
        let expected =
            columns.clone().map(|column| row[column].to_string().replace('"', "").replace("null", ""));
        assert_eq!(cells, expected.collect::<Vec<_>>().join(","));
    }
}

#[test]
fn a_stranger_lists_every_payment_that_can_still_be_confirmed_below_its_past_perfect_time() {
    let mut transcript = Transcript::busy(1);
    let slow = transcript.sample.payment(8, 1, 0, 1);
    let id = transcript.submit(&[slow], 0..4).ids()[0];
    transcript.confirm_more();
    let log =
        PublicLog::at(transcript.network(), &transcript.cut(), &transcript, &Progress::default()).unwrap();
    let auditors = transcript.audit().public_digest(transcript.network(), &transcript.cut()).unwrap();
    assert_eq!((log.confirmed(), log.digest()), (4, auditors));
    transcript.submit(&[slow], 4..5);
    assert!(transcript.audit().entry(&id).unwrap().unwrap().timestamp.unwrap() < log.past_perfect());

    let (mut lines, mut rows) = (Vec::new(), Vec::new());
    listing::public_json_lines(&log, &mut lines).unwrap();
    listing::public_csv(&log, &mut rows).unwrap();
    let [line, row] =
        [lines, rows].map(|it| String::from_utf8(it).unwrap().lines().last().unwrap().to_owned());
    let line: serde_json::Value = serde_json::from_str(&line).unwrap();
    assert!(
        line["id"] == id.to_string() && line["state"] == "pending" && line["timestamp"].is_null(),
        "{line}"
    );
    assert!(row.starts_with(&format!("{id},pending,4,,")), "{row}");
}
