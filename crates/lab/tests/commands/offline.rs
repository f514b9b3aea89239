//! What needs no network.

use serde_json::Value;

use crate::lab::Lab;

#[test]
fn bounds_gives_every_expected_answer() {
    let (lab, mut questions, mut expected) = (Lab::offline(), String::new(), Vec::new());
    for line in include_str!("../../../../vectors/bounds.jsonl").lines() {
        let mut case: Value = serde_json::from_str(line).unwrap();
        expected.push(case.as_object_mut().unwrap().remove("expect").unwrap());
        questions += &format!("{case}\n");
    }
    lab.write("cases", questions);
    let cases = std::fs::File::open(lab.folder.path().join("cases")).unwrap();
    let output = lab.command("bounds").stdin(cases).output().unwrap();
    let answers = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    assert_eq!(answers.map(Result::unwrap).collect::<Vec<_>>(), expected);
}

#[test]
fn check_exits_with_1_on_a_violation() {
    let lab = Lab::offline();
    let sent = r#"{"event":"sent","id":"aa","payer":1,"offset":0,"amount":1,"kind":"forged","due_us":1}"#;
    lab.write("fleet-0.jsonl", sent);
    assert_eq!(lab.json("check .", 0)["violations"], 0);
    lab.write("reader-0.jsonl", r#"{"event":"confirmed","id":"aa","timestamp":2,"min":1,"max":3}"#);
    assert_eq!(lab.json("check .", 1)["violations"], 1);
}

#[test]
fn bad_usage_exits_with_2() {
    let lab = Lab::offline();
    lab.write("unknown.json", r#"[{"at_s": 1, "for_s": 1, "kind": "explode", "validators": [0]}]"#);
    lab.write("beyond.json", r#"[{"at_s": 1, "for_s": 1, "kind": "kill", "validators": [6]}]"#);
    for line in [
        "run --validators 6",
        "run --validators 6 --rate 1",
        "run --validators 6 --trace absent.csv",
        "run --validators 6 --rate 1 --seconds 1 --faults unknown.json",
        "run --validators 6 --rate 1 --seconds 1 --faults beyond.json",
        "load --network absent.toml --rate 1 --seconds 1",
        "plan --dir net --validators 6 --on validator=a",
        "check .",
        "merge .",
    ] {
        assert_eq!(lab.exit_code(line), 2, "{line}");
    }
}
