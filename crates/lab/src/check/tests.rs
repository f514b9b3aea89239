//! One clean history, and for each check one small change that it must catch.

use tallyline_protocol::{PaymentId, Sway, Timestamp, ValidatorIndex};

use super::findings::Promise::{self, *};
use super::*;
use crate::history::{Event, Outage, Writer};
use crate::workload::Kind;

const FLEET: &str = r#"{"event":"sent","id":"aa","payer":1,"offset":0,"amount":10,"kind":"pay","due_us":1000000}
{"event":"sent","id":"bb","payer":1,"offset":10,"amount":5,"kind":"double_spend","due_us":1000000}
{"event":"sent","id":"cc","payer":1,"offset":14,"amount":5,"kind":"double_spend","due_us":1000000}
{"event":"sent","id":"dd","payer":2,"offset":0,"amount":5,"kind":"forged","due_us":1000000}
{"event":"sent","id":"ee","payer":3,"offset":0,"amount":5,"kind":"overdraft","due_us":1000000}
{"event":"sent","id":"ff","payer":4,"offset":0,"amount":5,"kind":"hedge","due_us":1000000}
{"event":"sent","id":"99","payer":5,"offset":3,"amount":5,"limit":7,"kind":"double_spend","due_us":1000000}
{"event":"receipt","id":"aa","timestamp":1000100,"min":0,"max":null,"at_us":1001000}
{"event":"receipt","id":"bb","timestamp":1000300,"min":1000200,"max":1000400,"at_us":1001000}
"#;

const READER: &str = r#"{"event":"past_perfect","timestamp":1000000}
{"event":"pending","id":"aa"}
{"event":"pending","id":"bb"}
{"event":"past_perfect","timestamp":1000500}
{"event":"confirmed","id":"aa","timestamp":1000110,"min":1000050,"max":1000190}
{"event":"narrowed","id":"aa","timestamp":1000105,"min":1000090,"max":1000150}
{"event":"confirmed","id":"bb","timestamp":1000300,"min":1000200,"max":1000400}
{"event":"dead","id":"cc"}
{"event":"evidence","validator":5}
{"event":"gap","validator":2,"from":2000000,"to":3000000}
{"event":"gap","validator":2,"from":3000000,"to":5000000}
{"event":"something_new","id":"aa","colour":"red"}
{"event":"head","validator":2,"timestamp":9000000}
"#;

/// Checks the clean history with lines added to the fleet's file, and a second reader's file.
fn verdict(fleet: &str, reader: &str) -> Result<Verdict, Usage> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in
        [("fleet-0", &format!("{FLEET}{fleet}")[..]), ("reader-0", READER), ("reader-1", reader)]
    {
        std::fs::write(folder.path().join(format!("{name}.jsonl")), text).unwrap();
    }
    let outages = vec![Outage { validator: 2, from: 2_100_000, to: 4_900_000 }];
    Manifest { liars: [5].into(), one_clock: true, outages }.save(folder.path()).unwrap();
    check(folder.path(), false)
}

fn broken(fleet: &str, reader: &str) -> Vec<Promise> {
    verdict(fleet, reader).unwrap().findings.broken.into_keys().collect()
}

fn after(lines: &[&str]) -> Vec<Promise> {
    broken("", &format!("{READER}{}\n", lines.join("\n")))
}

fn replacing(old: &str, new: &str) -> Vec<Promise> {
    assert!(READER.contains(old));
    broken("", &READER.replace(old, new))
}

fn receipt(id: &str, timestamp: u64) -> String {
    format!(r#"{{"event":"receipt","id":"{id}","timestamp":{timestamp},"min":0,"max":null,"at_us":1001000}}"#)
}

fn confirmed(id: &str, timestamp: u64, min: u64, max: u64) -> String {
    format!(r#"{{"event":"confirmed","id":"{id}","timestamp":{timestamp},"min":{min},"max":{max}}}"#)
}

#[test]
fn the_clean_history_passes_and_slowness_is_counted_apart() {
    let clean = verdict("", READER).unwrap();
    assert_eq!((clean.findings.violations, clean.unconverged), (0, 0));
    assert_eq!((clean.honest, clean.honest_confirmed, clean.evidence), (2, 1, vec![5]));
    let lagging = verdict("", &READER[..READER.find("{\"event\":\"confirmed").unwrap()]).unwrap();
    assert_eq!((lagging.findings.violations, lagging.unconverged), (0, 2));
}

#[test]
fn p1_a_range_that_widens_or_a_timestamp_that_leaves_it() {
    assert_eq!(after(&[&confirmed("aa", 1_000_105, 1_000_089, 1_000_150)]), [P1]);
    assert_eq!(after(&[&confirmed("aa", 1_000_105, 1_000_090, 1_000_151)]), [P1]);
    assert_eq!(after(&[&confirmed("aa", 1_000_151, 1_000_090, 1_000_150)]), [P1]);
    assert_eq!(after(&[&confirmed("aa", 1_000_105, 1_000_090, 1_000_109)]), [P1]);
    assert_eq!(after(&[&confirmed("aa", 1_000_100, 1_000_100, 1_000_110)]), []);
}

#[test]
fn p1_a_confirmed_payment_that_goes_away() {
    assert_eq!(after(&[r#"{"event":"pending","id":"aa"}"#]), [P1]);
    assert_eq!(after(&[r#"{"event":"dead","id":"bb"}"#]), [P1]);
    assert_eq!(broken("", r#"{"event":"dead","id":"bb"}"#), [P1]);
    assert_eq!(after(&[r#"{"event":"dead","id":"ff"}"#]), [P1]);
}

#[test]
fn p1_a_timestamp_outside_the_time_in_which_the_payer_waited() {
    assert_eq!(broken(&receipt("ff", 1_000_600), READER), []);
    assert_eq!(broken(&receipt("ff", 3_000_000), READER), [P1]);
}

#[test]
fn p2_observers_that_disagree() {
    let reversed =
        [confirmed("aa", 1_000_300, 1_000_250, 1_000_350), confirmed("bb", 1_000_100, 0, 1_000_120)];
    assert_eq!(broken("", &reversed.join("\n")), [P2]);
    assert_eq!(broken(&receipt("aa", 1_000_151), READER), [P2]);
}

#[test]
fn p3_a_payment_below_a_past_perfect_time() {
    assert_eq!(after(&[r#"{"event":"past_perfect","timestamp":1000499}"#]), [P3]);
    assert_eq!(replacing("{\"event\":\"pending\",\"id\":\"aa\"}\n", ""), [P3]);
    assert_eq!(after(&[&confirmed("ff", 1_000_600, 1_000_499, 1_000_700)]), [P3]);
    assert_eq!(after(&[&confirmed("ff", 1_000_600, 1_000_500, 1_000_700)]), []);
    assert_eq!(broken(&receipt("ff", 1_000_499), READER), [P3], "the readers never list it at all");
}

#[test]
fn p3_a_horizon_excuses_nothing_and_a_start_only_what_was_due_before_it() {
    let closed = r#"{"event":"past_perfect","timestamp":2000000}"#;
    let (horizon, start) =
        (r#"{"event":"horizon","timestamp":1000000}"#, r#"{"event":"start","timestamp":1000000}"#);
    assert_eq!(broken("", &[horizon, closed].join("\n")), [P3]);
    assert_eq!(broken("", &[start, closed].join("\n")), []);
    assert_eq!(broken("", &[&start.replace("1000000", "999999"), closed].join("\n")), [P3]);
}

#[test]
fn p3_a_payment_from_before_the_start_is_earlier_and_no_other_is() {
    let (late, early) =
        (r#"{"event":"start","timestamp":1000000}"#, r#"{"event":"start","timestamp":999999}"#);
    let closed = r#"{"event":"past_perfect","timestamp":2000000}"#;
    let confirmed = confirmed("ff", 1_000_600, 1_000_500, 1_000_700);
    let earlier = confirmed.replace("confirmed", "earlier");
    assert_eq!((after(&[late, closed, &confirmed]), after(&[late, closed, &earlier])), (vec![P3], vec![]));
    assert_eq!((after(&[early, &confirmed]), after(&[early, &earlier])), (vec![], vec![P1]));
}

#[test]
fn p3_a_historical_payment_has_a_wider_range_but_no_timestamp_below_a_past_perfect_time() {
    let horizon = r#"{"event":"horizon","timestamp":1000000}"#;
    let listed = r#"{"event":"pending","id":"ff","historical":true}"#;
    assert_eq!(after(&[horizon, listed, &confirmed("ff", 1_000_600, 1_000_499, 1_000_700)]), []);
    assert_eq!(after(&[horizon, listed, &confirmed("ff", 1_000_499, 1_000_400, 1_000_700)]), [P3]);
}

#[test]
fn p1_a_confirmed_payment_is_never_listed_again_and_its_range_never_widens() {
    let (narrow, wide) =
        (confirmed("ff", 1_000_600, 1_000_550, 1_000_700), confirmed("ff", 1_000_600, 1_000_500, 1_000_700));
    let again = r#"{"event":"pending","id":"ff","historical":true}"#;
    assert_eq!(after(&[&narrow, again]), [P1]);
    assert_eq!(after(&[&narrow, again, &wide]), [P1]);
    assert_eq!(after(&[&narrow, &wide.replace('}', r#","historical":true}"#)]), [P1]);
    assert_eq!(after(&[&narrow, again, &narrow, &wide]), [P1]);
}

#[test]
fn p5_evidence_against_an_honest_validator() {
    assert_eq!(after(&[r#"{"event":"evidence","validator":4}"#]), [P5]);
}

#[test]
fn p5_an_honest_validator_that_stamps_both_sides_of_a_double_spend() {
    let rival = r#"{"event":"sent","id":"b2","payer":1,"offset":10,"amount":5,"kind":"double_spend","due_us":1000000}"#;
    let with = |second: &str| {
        let voters = |id, list| format!("{{\"event\":\"voters\",\"id\":\"{id}\",\"validators\":[{list}]}}\n");
        broken(rival, &[READER, &voters("bb", "0,1,5"), &voters("b2", second)].concat())
    };
    assert_eq!(with("2,5"), [], "one had not seen the first, and the other is a liar");
    assert_eq!(with("1"), [P5]);
}

#[test]
fn p6_an_outage_that_is_not_declared() {
    assert_eq!(replacing(r#""from":3000000"#, r#""from":3500000"#), [P6]);
    assert_eq!(replacing(r#""event":"gap""#, r#""event":"other""#), [P6]);
    assert_eq!(replacing(r#""event":"gap""#, r#""event":"skipped""#), [P6]);
}

#[test]
fn p6_a_gap_may_be_recalled_after_a_later_one() {
    let earlier = r#"{"event":"gap","validator":2,"from":2000000,"to":3000000}"#;
    assert_eq!(broken("", &format!("{}{earlier}\n", READER.replace(earlier, r#"{"event":"other"}"#))), []);
}

#[test]
fn p8_money_that_should_not_have_been_confirmed() {
    let again =
        r#"{"event":"sent","id":"a2","payer":1,"offset":0,"amount":10,"kind":"resend","due_us":1000000}"#;
    assert_eq!(broken(&format!("{again}\n{}", receipt("a2", 1_000_600)), READER), [P8], "a retry paid twice");
    assert_eq!(broken(&receipt("cc", 1_000_600), &READER.replace("dead", "pending")), [P1, P8]);
    for id in ["dd", "ee", "99", "0123"] {
        assert_eq!(broken(&receipt(id, 1_000_600), READER), [P8], "{id}");
        assert_eq!(after(&[&confirmed(id, 1_000_600, 1_000_500, 1_000_700)]), [P8], "{id}");
    }
}

#[test]
fn damage_is_an_error_unless_it_is_an_unfinished_last_line() {
    assert!(verdict(r#"{"event":"receipt","id":"a"#, READER).is_ok());
    assert!(verdict("{\"event\":\"receipt\",\"id\":\"a\n", READER).is_err());
    assert!(verdict("{\"event\":\"receipt\",\"id\":\"aa\"}\n", READER).is_err());
    assert!(check(tempfile::tempdir().unwrap().path(), false).is_err());
}

#[test]
fn the_writer_writes_the_published_format() {
    let folder = tempfile::tempdir().unwrap();
    let (id, timestamp, validator) = (PaymentId([0xab; 32]), Timestamp(7), ValidatorIndex(3));
    let events = [
        Event::Read(tallyline_reader::Line::Pending { id, historical: false }),
        Event::Sent {
            id,
            payer: 1,
            offset: 2,
            amount: 3,
            limit: 5,
            kind: Kind::DoubleSpend,
            due_us: timestamp,
            deadline_us: Timestamp(8),
            percent: None,
        },
        Event::Receipt {
            id,
            timestamp,
            sway: Sway { min: Timestamp(6), max: None },
            at_us: Timestamp(9),
            later: None,
        },
        Event::Head { validator, timestamp },
    ];
    let path = folder.path().join("fleet-0.jsonl");
    let mut writer = Writer::create(Some(&path)).unwrap();
    events.into_iter().for_each(|event| writer.record(event));
    writer.finish().unwrap();
    let expected = r#"{"event":"pending","id":"ID"}
{"event":"sent","id":"ID","payer":1,"offset":2,"amount":3,"limit":5,"kind":"double_spend","due_us":7,"deadline_us":8}
{"event":"receipt","id":"ID","timestamp":7,"min":6,"max":null,"at_us":9}
{"event":"head","validator":3,"timestamp":7}
"#;
    assert_eq!(std::fs::read_to_string(path).unwrap(), expected.replace("ID", &"ab".repeat(32)));
    assert_eq!(check(folder.path(), false).unwrap().findings.violations, 0);
}

fn census(stage: &str, count: u64, sum: u64) -> String {
    format!("{{\"event\":\"census\",\"stage\":\"{stage}\",\"second\":1,\"count\":{count},\"sum\":{sum}}}\n")
}

#[test]
fn the_census_catches_a_payment_that_a_reader_lacks_or_has_made_up() {
    // Two shards, whose sums wrap. They sent ten payments, and nine have a receipt.
    let fleet = [census("sent", 4, u64::MAX), census("sent", 6, 101), census("confirmed", 9, 90)].concat();
    let judge = |count, sum| {
        let verdict = verdict(&fleet, &format!("{READER}{}", census("confirmed", count, sum))).unwrap();
        // The other reader took no census, so it lacks all nine.
        assert!(!verdict.has_converged());
        (verdict.census.unwrap().unconverged - 9, verdict.findings.broken.into_keys().collect::<Vec<_>>())
    };
    assert_eq!(judge(9, 90), (0, vec![]));
    assert_eq!(judge(10, 100), (0, vec![]));
    assert_eq!(judge(7, 70), (2, vec![]));
    assert_eq!(judge(9, 91), (1, vec![]), "as many, but not the same");
    assert_eq!(judge(10, 101), (0, vec![P8]));
    assert_eq!(judge(11, 110), (0, vec![P8]));
}

#[test]
fn a_manifest_is_put_together_from_every_machines_part() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("reader-0.jsonl"), READER).unwrap();
    let broken = || check(folder.path(), false).unwrap().findings.broken.into_keys().collect::<Vec<_>>();
    Manifest::default().save_part(folder.path(), "a").unwrap();
    assert_eq!(broken(), [P5]);
    let outages = vec![Outage { validator: 2, from: 6_000_000, to: 8_500_000 }];
    Manifest { outages, ..Manifest::default() }.save_part(folder.path(), "b").unwrap();
    assert_eq!(broken(), [P5, P6]);
}

fn sent_with_deadline(kind: &str, deadline_us: u64) -> String {
    let claim = r#""event":"sent","id":"e1","payer":9,"offset":0,"amount":1,"due_us":1000000"#;
    format!("{{{claim},\"kind\":\"{kind}\",\"deadline_us\":{deadline_us}}}\n")
}

fn death(id: &str, round: u32, at_us: u64) -> String {
    format!(r#"{{"event":"death","id":"{id}","round":{round},"timestamp":{at_us},"at_us":{at_us}}}"#)
}

#[test]
fn e3_a_receipt_whose_votes_are_from_after_the_deadline() {
    let judge = |deadline_us, later: &str| {
        let receipt = receipt("e1", 1_000_600).replace('}', &format!("{later}}}"));
        broken(&(sent_with_deadline("pay", deadline_us) + &receipt), READER)
    };
    assert_eq!([judge(1_000_600, ""), judge(1_000_599, "")], [vec![], vec![E3]]);
    let later = r#","round":1,"first_yes":1000550"#;
    assert_eq!([judge(1_000_550, later), judge(1_000_549, later)], [vec![], vec![E3]]);
}

#[test]
fn p1_an_honest_payment_may_die_only_of_its_deadline() {
    let judge = |at_us| broken(&(sent_with_deadline("pay", 2_000_000) + &death("e1", 0, at_us)), READER);
    assert_eq!([judge(2_000_001), judge(1_900_000)], [vec![], vec![P1]]);
}

#[test]
fn e1_payments_that_end_late_or_never_are_counted() {
    let endings =
        |kind, more: &str| verdict(&(sent_with_deadline(kind, 2_000_000) + more), READER).unwrap().endings;
    assert_eq!(endings("double_spend", "").unended, 1);
    assert_eq!([7_000_000, 7_000_001].map(|now| endings("pay", &death("cc", 0, now)).unended), [0, 1]);
    assert_eq!([7_000_000, 7_000_001].map(|now| endings("pay", &death("e1", 0, now)).late), [0, 1]);
    let split = endings("double_spend", &death("e1", 2, 6_500_000));
    assert_eq!((split.unended, split.late, split.highest_round, split.splits.max_ms), (0, 1, 2, 5500.0));
}
