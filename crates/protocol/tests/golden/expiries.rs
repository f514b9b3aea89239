//! Archives' statements that a request has expired.

use serde_json::{Value, json};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, Expired, Expiry, ExpiryError, PaymentRequest, SignedExpiry, Terms};

use crate::{SAMPLE, at, bundle_with, code, encoded, pin, sign};

const EXPIRY: u64 = 60_000_000;

fn sample() -> Sample {
    SAMPLE.clone().with_archives(3)
}

fn request() -> PaymentRequest {
    PaymentRequest::new(&[7; 32], SAMPLE.account(1), Amount(1250), "tea", at(EXPIRY), 60).unwrap()
}

fn statement(archive: u64, change: fn(&mut Expiry)) -> SignedExpiry {
    let heads = (0..9).map(|validator| SAMPLE.record(validator, None, at(EXPIRY + 1), Vec::new()).seal);
    let mut expiry = Expiry::of(&request(), heads.collect());
    change(&mut expiry);
    expiry.sign(&SAMPLE.network, &SAMPLE.archive_key(archive))
}

/// Archive 0's true statement, and another. `intended` is the verdict on that one.
fn case(name: &str, intended: &str, is_expired: bool, second: SignedExpiry) -> Value {
    let (network, statements) = (sample().network, [statement(0, |_| ()), second]);
    let each = statements.each_ref().map(|signed| match signed.verify(&network, &request()) {
        Ok(_) => "ok".to_owned(),
        Err(ExpiryError::Heads(error)) => code(error),
        Err(error) => code(error),
    });
    assert_eq!(each, ["ok", intended], "{name}");
    assert_eq!(Expired::verify(&network, &request(), &statements).is_ok(), is_expired, "{name}");
    let archives: Vec<_> = network.file().archives.iter().map(|archive| archive.link_key).collect();
    json!({
        "name": name, "archives": archives, "uri": request().to_uri(&network),
        "statements": statements.each_ref().map(encoded), "expect": {"each": each, "expired": is_expired},
    })
}

#[test]
fn expiries() {
    let bad = |name, intended, change| case(name, intended, false, statement(1, change));
    let forged = SignedExpiry { archive: SAMPLE.archive_key(1).public(), ..statement(0, |_| ()) };
    let cases = [
        case("two of three archives", "ok", true, statement(2, |it| it.heads.reverse())),
        case("a brief statement", "ok", true, statement(1, |it| it.heads.clear())),
        case("one archive twice", "ok", false, statement(0, |it| it.heads.reverse())),
        case("a stranger", "unknown_archive", false, statement(3, |_| ())),
        case("in another's name", "forged", false, forged),
        bad("another amount", "other_request", |it| it.amount.0 += 1),
        bad("another payee", "other_request", |it| it.payee = SAMPLE.account(2)),
        bad("a head short", "too_few_votes", |it| it.heads.truncate(8)),
        bad("one head", "too_few_votes", |it| it.heads.truncate(1)),
        bad("a head twice", "repeated_validator", |it| it.heads[8] = it.heads[0]),
        bad("a forged head", "bad_signature", |it| it.heads[8].header.timestamp.0 += 1),
        bad("a head at the expiry", "early", |it| {
            it.heads[8] = SAMPLE.record(8, None, at(EXPIRY), Vec::new()).seal
        }),
    ];
    pin("expiries.jsonl", &cases);
}

#[test]
fn only_the_receipt_of_a_right_payment_refutes_a_statement() {
    let is_refuted = |deadline, voters| {
        let payment = sign(Terms { reference: request().reference, deadline, ..SAMPLE.terms(0, 1, 0, 1250) });
        let mut receipt = SAMPLE.receipt(&bundle_with(payment, 0, 1), 0);
        receipt.0.parts[0].votes.truncate(voters);
        statement(0, |_| ()).is_refuted_by(&sample().network, &receipt)
    };
    assert_eq!(
        [is_refuted(at(EXPIRY), 9), is_refuted(at(EXPIRY + 1), 9), is_refuted(at(EXPIRY), 8)],
        [true, false, false]
    );
}
