//! Pins every format to the files in `vectors/`. Each case states its verdict here by hand, so updating the
//! files cannot bless a wrong one.

mod addresses;
mod amendments;
mod ballots;
mod batches;
mod bodies;
#[path = "../crafted/mod.rs"]
mod crafted;
mod deaths;
mod evidence;
mod expiries;
mod format_1;
mod keys;
mod messages;
mod outages;
mod packed;
mod passes;
mod pasted;
mod payments;
mod primitives;
mod receipts;
mod releases;
mod requests;
mod rivals;
mod veils;

use std::fmt::Debug;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde::Serialize;
use serde_json::{Value, json};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Ballot, Bundle, FileError, Network, Payment, ProofError, ProofFile, Round, Stamp, Terms, Timestamp,
    Verdict, wire,
};

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| Sample::new(1, 11));

fn network() -> &'static Network {
    &SAMPLE.network
}

fn at(micros: u64) -> Timestamp {
    Timestamp(Sample::EPOCH.0 + micros)
}

/// A bundle that has `payment` at `index`, among `count` payments.
fn bundle_with(payment: Payment, index: u64, count: u64) -> Bundle {
    let fill =
        |position| if position == index { payment } else { SAMPLE.payment(100 + position, 1, 0, count) };
    Bundle::new(network(), (0..count).map(fill).collect())
}

fn stamp(bundle: &Bundle, left_out: &[usize]) -> Stamp {
    Stamp { bundle: bundle.root(), ballot: left_out.iter().copied().collect() }
}

/// A stamp of any round, with these noes and these dates of first yeses.
fn stamp_in(bundle: &Bundle, round: u32, noes: &[usize], dates: &[(usize, u64)]) -> Stamp {
    let mut ballot = Ballot::new(Round(round));
    noes.iter().for_each(|&index| ballot.say_no(index));
    dates.iter().for_each(|&(index, time)| ballot.date_yes(index, at(time)));
    Stamp { bundle: bundle.root(), ballot }
}

/// The terms, signed by wallet 0.
fn sign(terms: Terms) -> Payment {
    terms.sign(network(), &SAMPLE.wallet(0))
}

fn encoded(value: &impl Serialize) -> String {
    hex::encode(wire::encode(value))
}

/// The name of an error's variant, in snake case.
fn code(error: impl Debug) -> String {
    let mut code = String::new();
    for letter in format!("{error:?}").chars().take_while(char::is_ascii_alphabetic) {
        code.extend((letter.is_uppercase() && !code.is_empty()).then_some('_'));
        code.push(letter.to_ascii_lowercase());
    }
    code
}

fn proof_case(name: &str, bytes: &[u8], intended: &str) -> Value {
    let expect = verdict_on_file(bytes);
    assert_eq!(expect.get("error").unwrap_or(&expect["verdict"]), intended, "{name}");
    json!({"name": name, "bytes": hex::encode(bytes), "expect": expect})
}

fn verdict_on_file(bytes: &[u8]) -> Value {
    match ProofFile::decode(network(), bytes) {
        Err(FileError::Damaged(_)) => json!({"error": "malformed"}),
        Err(error) => json!({"error": code(error)}),
        Ok(proof) => verdict(&proof),
    }
}

fn verdict(proof: &ProofFile) -> Value {
    match (proof.verify(network()), proof) {
        (Err(ProofError::Invalid(reason)), _) => json!({"error": code(reason)}),
        (Err(error), _) => json!({"error": code(error)}),
        (Ok(Verdict::Confirmed(confirmed)), _) => json!({
            "verdict": "confirmed", "id": confirmed.id(), "timestamp": confirmed.timestamp(),
            "min": confirmed.sway().min, "max": confirmed.sway().max, "round": confirmed.round(),
        }),
        (Ok(Verdict::Dead(death)), _) => json!({
            "verdict": "dead", "id": death.id(), "round": death.round(), "timestamp": death.timestamp(),
            "shows_a_yes": death.shows_a_yes(),
        }),
        (Ok(Verdict::Convicted(conviction)), ProofFile::Evidence(evidence)) => {
            json!({"verdict": "convicted", "validator": conviction.validator(), "offence": evidence.kind()})
        }
        (Ok(Verdict::Releasable(release)), _) => {
            json!({"verdict": "releasable", "account": release.account(), "points": release.points()})
        }
        (Ok(Verdict::Convicted(_)), _) => unreachable!("only evidence convicts"),
    }
}

/// The pinned text of a file, which `text` replaces first if an update was asked for.
fn pinned(file: &str, text: &str) -> String {
    let path: PathBuf = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(file);
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, text).unwrap();
    }
    std::fs::read_to_string(path).unwrap()
}

fn pin(file: &str, cases: &[Value]) {
    let text = pinned(file, &cases.iter().map(|case| format!("{case}\n")).collect::<String>());
    assert_eq!(text.lines().count(), cases.len(), "{file} has other cases");
    for (line, case) in text.lines().zip(cases) {
        assert_eq!(&serde_json::from_str::<Value>(line).unwrap(), case, "{file} would change");
    }
}

#[test]
fn proofs() {
    let cases = [receipts::good(), receipts::bad(), receipts::damaged(), receipts::later(), deaths::cases()];
    pin(
        "proofs.jsonl",
        &[cases.concat(), evidence::about_seals(), evidence::about_payments(), evidence::about_rounds()]
            .concat(),
    );
}
