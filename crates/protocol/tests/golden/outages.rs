//! Archives' notices of an outage.

use serde_json::{Value, json};
use tallyline_protocol::{OutageNotice, SignedOutage};

use crate::{SAMPLE, at, encoded, pin};

pub fn word(archive: u64, time: u64) -> SignedOutage {
    SignedOutage::new(&SAMPLE.network, &SAMPLE.archive_key(archive), at(time))
}

fn case(name: &str, intended: Option<u64>, words: &[SignedOutage]) -> Value {
    let (network, notice) = (SAMPLE.clone().with_archives(3).network, OutageNotice(words.to_vec()));
    let lasted_until = notice.verify(&network).map(|it| it.lasted_until());
    assert_eq!(lasted_until, intended.map(at), "{name}");
    let archives = Vec::from_iter(network.file().archives.iter().map(|archive| archive.link_key));
    json!({"name": name, "archives": archives, "bytes": encoded(&notice), "expect": {"lasted_until": lasted_until}})
}

#[test]
fn outages() {
    let cases = [
        case("two of three archives", Some(5), &[word(0, 9), word(2, 5)]),
        case("all three", Some(4), &[word(0, 9), word(1, 4), word(2, 5)]),
        case("none", None, &[]),
        case("one archive", None, &[word(0, 9)]),
        case("one archive twice", None, &[word(0, 9), word(0, 5)]),
        case("a majority, and one of them again", None, &[word(0, 9), word(1, 9), word(0, 5)]),
        case("a stranger", None, &[word(0, 9), word(3, 5)]),
        case("a later time than was signed", None, &[word(0, 9), SignedOutage { at: at(9), ..word(1, 5) }]),
    ];
    pin("outages.jsonl", &cases);
}

#[test]
fn an_archive_that_lags_or_dates_its_word_ahead_does_not_decide_a_notice_s_time() {
    let newest = |words: &[SignedOutage]| OutageNotice::newest(words.iter().copied(), 3).map(|it| it.at());
    assert_eq!(newest(&[word(0, 1), word(1, 900), word(2, 7)]), Some(at(7)));
    assert_eq!(newest(&[word(1, 900)]), None);
}
