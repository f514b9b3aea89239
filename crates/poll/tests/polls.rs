//! The cases of `vectors/polls.jsonl`, which the SDK passes too.

use std::convert::Infallible;

use serde_json::{Value, json};
use tallyline_poll::{Answer, Coverage, Need, Poll, Verdict, Why, reached_by_majority};
use tallyline_protocol::Timestamp;

fn cases(with: &str) -> Vec<Value> {
    let lines = include_str!("../../../vectors/polls.jsonl").lines();
    let cases = lines.map(|line| serde_json::from_str::<Value>(line).unwrap());
    let cases = Vec::from_iter(cases.filter(|case| case.get(with).is_some()));
    assert!(!cases.is_empty());
    cases
}

fn time(value: &Value) -> Option<Timestamp> {
    value.as_u64().map(Timestamp)
}

fn shown(it: Coverage) -> Value {
    json!({ "horizon": it.horizon().map(|it| it.0), "caught_up_to": it.complete_until.0, "fresh": it.is_fresh })
}

/// Returns how many answers first decided the poll, and its verdict on all of them.
fn play<T>(mut poll: Poll<T>, answers: &[Value], proof: impl Fn() -> T) -> (Value, Value) {
    let mut decided_after = poll.is_decided().then_some(0);
    for (count, it) in (1..).zip(answers) {
        let answer = match time(&it["caught_up_to"]) {
            Some(until) => {
                Ok(Answer::Nothing(Coverage::new(time(&it["horizon"]), until, it["fresh"] == true)))
            }
            None if it["found"] == true => Ok(Answer::Found(proof())),
            None => Err(()),
        };
        poll.handle_answer(it["archive"].as_u64().unwrap() as usize, answer);
        decided_after = decided_after.or(poll.is_decided().then_some(count));
    }
    let verdict = match poll.end() {
        Verdict::Found(_) => json!({ "verdict": "found" }),
        Verdict::Absent(absent) => json!({ "verdict": "absent", "coverage": shown(absent.coverage()) }),
        Verdict::Unknown(it) => {
            let why = match it.why {
                Why::NoArchive => "no_archive",
                Why::Lost => "lost",
                Why::Behind => "behind",
                Why::TooFew => "too_few",
            };
            json!({ "verdict": "unknown", "why": why, "heard": it.heard, "of_all": it.of_all.map(shown) })
        }
    };
    (json!(decided_after), verdict)
}

#[test]
fn polls_end_as_the_vectors_say() {
    for case in cases("answers") {
        let (wanted, listed) = (&case["need"], case["listed"].as_u64().unwrap() as usize);
        let need = Need::since(time(&wanted["since"]).unwrap()).until(time(&wanted["until"]).unwrap());
        let need = match wanted["fresh"].as_str() {
            Some("required") => need.fresh(),
            Some("preferred") => need.preferably_fresh(),
            _ => need,
        };
        let answers = case["answers"].as_array().unwrap();
        let played = match case["seeks_proof"] == true {
            true => play(Poll::new(listed, need), answers, || ()),
            false => play::<Infallible>(Poll::of_word(listed, need), answers, || unreachable!()),
        };
        assert_eq!(played, (case["decided_after"].clone(), case["expect"].clone()), "{}", case["name"]);
    }
}

#[test]
fn a_majority_reaches_what_the_vectors_say() {
    for case in cases("each") {
        let each = case["each"].as_array().unwrap().iter().map(|it| it.as_u64().unwrap());
        assert_eq!(reached_by_majority(each), case["reached"].as_u64(), "{}", case["name"]);
    }
}
