//! Ballots in both forms.

use serde_json::{Value, json};
use tallyline_protocol::{Ballot, BundleRoot, Choice, Domain, Stamp, Timestamp, wire};

use crate::pin;

/// `intended` has a word for each of the first four positions: the time of its first yes in a seal made at 99, `no`, or `-`.
fn case(name: &str, bytes: &str, intended: &str) -> Value {
    let bytes = bytes.replace(' ', "");
    let Ok(ballot) = wire::decode_canonical::<Ballot>(&hex::decode(&bytes).unwrap()) else {
        assert!(
            intended == "malformed" && wire::decode::<Ballot>(&hex::decode(&bytes).unwrap()).is_err(),
            "{name}"
        );
        return json!({"name": name, "bytes": bytes, "expect": {"error": "malformed"}});
    };
    let word = |index| match ballot.choice(index) {
        Some(Choice::Yes) => ballot.first_yes(index, Timestamp(99)).to_string(),
        Some(Choice::No) => "no".to_owned(),
        None => "-".to_owned(),
    };
    assert_eq!([0, 1, 2, 3].map(word).join(" "), intended, "{name}");
    let stamp = Stamp { bundle: BundleRoot([0; 32]), ballot };
    assert_eq!(stamp.leaf(), Domain::StampLeaf.hash(&stamp));
    assert!(bytes.len() / 2 <= 2 + stamp.ballot.bytes());
    json!({"name": name, "bytes": bytes, "expect": {"round": stamp.ballot.round(), "votes": intended, "leaf": stamp.leaf()}})
}

#[test]
fn ballots() {
    let dates: String = (0..128).map(|position| format!("{position:02x}07")).collect();
    let cases = [
        case("all yes", "00", "99 99 99 99"),
        case("one left out", "0102", "99 - 99 99"),
        case("a no in round 0", "0100 00 0106 0104 00", "99 - no 99"),
        case("round 1 with no dates", "0100 01 00 00 00", "99 99 99 99"),
        case("a date holds up to the next", "0100 01 00 00 02 0107 0308", "99 7 7 8"),
        case("round 300", "0100 ac02 0103 0101 01 0207", "no - 7 7"),
        case("128 dates", &format!("0100 01 00 00 8001 {dates}"), "7 7 7 7"),
        case("129 dates", &format!("0100 01 00 00 8101 {dates} 800107"), "malformed"),
        case("the long form of a plain ballot", "0100 00 0102 00 00", "malformed"),
        case("a yes and a no", "0100 00 0102 0104 00", "malformed"),
        case("a date in round 0", "0100 00 0101 0101 01 0107", "malformed"),
        case("two dates at one position", "0100 01 00 00 02 0107 0108", "malformed"),
        case("a date beyond any bundle", "0100 01 00 00 01 800807", "malformed"),
        case("noes that end in zero", "0100 01 0101 0100 00", "malformed"),
        case("a round of over 32 bits", "0100 8080808010 00 00 00", "malformed"),
    ];
    pin("ballots.jsonl", &cases);
}
