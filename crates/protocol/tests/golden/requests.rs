//! Payment requests, pay-backs' references, and amounts as people see them.

use serde_json::json;
use tallyline_protocol::{
    Amount, Currency, Fit, PayBack, PaymentId, PaymentRequest, Reference, RequestError, RequestReference,
    SecretKey, Terms,
};

use crate::{SAMPLE, at, code, encoded, network, pin, sign};

pub fn uri(reference: &str) -> String {
    let reference = Reference::new(reference.as_bytes()).unwrap();
    PaymentRequest { payee: SAMPLE.account(1), amount: Amount(1250), reference, expires_at: at(0) }
        .to_uri(network())
}

#[test]
fn requests() {
    let case = |name: &str, uri: String, intended: &str| {
        let expect = match PaymentRequest::from_uri(network(), &uri) {
            Ok(read) => json!({
                "payee": read.payee, "amount": read.amount.to_string(), "expires_at": read.expires_at,
                "reference": str::from_utf8(read.reference.as_bytes()).unwrap(), "uri": read.to_uri(network()),
            }),
            Err(RequestError::Address(error)) => json!({"error": code(error)}),
            Err(error) => json!({"error": code(error)}),
        };
        assert_eq!(expect.get("error").unwrap_or(&expect["reference"]), intended, "{name}");
        json!({"name": name, "uri": uri, "expect": expect})
    };
    let (plain, uuid, odd) = (uri("tea"), "123e4567-e89b-12d3-a456-426614174000", "a b&c=d+é%?#");
    let changed = |from, to| plain.replace(from, to);
    let made = request("tea", 1250, 60);
    let made = str::from_utf8(made.reference.as_bytes()).unwrap();
    pin(
        "requests.jsonl",
        &[
            case("plain", plain.clone(), "tea"),
            case("a till's", request("tea", 1250, 60).to_uri(network()), made),
            case("another expiry than its reference's", uri(made), "malformed"),
            case("a UUID", uri(uuid), uuid),
            case("characters that need escaping", uri(odd), odd),
            case("an unknown parameter", format!("{plain}&shop=x"), "tea"),
            case("the largest amount", changed("=1250", "=18446744073709551615"), "tea"),
            case("too large an amount", changed("=1250", "=18446744073709551616"), "malformed"),
            case("no amount", changed("amount=1250&", ""), "malformed"),
            case("two amounts", format!("{plain}&amount=1"), "malformed"),
            case("an amount of nothing", changed("=1250", "=0"), "malformed"),
            case("an amount with a point", changed("=1250", "=12.50"), "malformed"),
            case("an amount with a sign", changed("=1250", "=%2B1250"), "malformed"),
            case("no expiry", changed("expires_at", "expires"), "malformed"),
            case("an empty reference", changed("=tea", "="), "malformed"),
            case("a reference that is not text", changed("=tea", "=%FF"), "malformed"),
            case("too long a reference", uri(uuid).replace(uuid, &format!("{uuid:0<91}")), "malformed"),
            case("another scheme", changed("tallyline:", "bitcoin:"), "malformed"),
            case("a mistyped address", changed(":tl1q", ":tl1p"), "mistyped"),
            case("another network", format!("{plain}0"), "wrong_network"),
            case("another currency", changed("EUR", "SEK"), "wrong_currency"),
        ],
    );
}

const SEED: [u8; 32] = [7; 32];
const EXPIRY: u64 = 60_000_000;

fn secret() -> [u8; 32] {
    PaymentRequest::secret(&SecretKey::from_seed(SEED))
}

fn request(label: &str, amount: u64, lifetime_s: u32) -> PaymentRequest {
    PaymentRequest::new(&secret(), SAMPLE.account(1), Amount(amount), label, at(EXPIRY), lifetime_s).unwrap()
}

#[test]
fn references() {
    let case = |label: &str, amount: u64, lifetime_s| {
        let PaymentRequest { payee, reference, expires_at, .. } = request(label, amount, lifetime_s);
        let read = RequestReference::parse(&reference).unwrap();
        assert_eq!(
            (read.stem == label, read.expires_at, read.lifetime_s),
            (label.len() <= 40, expires_at, lifetime_s)
        );
        json!({
            "seed": hex::encode(SEED), "secret": hex::encode(secret()), "payee": payee, "amount": amount.to_string(),
            "label": label, "expires_at": expires_at, "lifetime_s": lifetime_s,
            "expect": str::from_utf8(reference.as_bytes()).unwrap(),
        })
    };
    let cases = [
        case("tea", 1250, 60),
        case("tea", 1251, 60),
        case("a.1.2", 1250, 61),
        case("123e4567-e89b-12d3-a456-426614174000", 1250, 60),
        case(&"é".repeat(20), u64::MAX, u32::MAX),
        case(&"x".repeat(41), 1250, 60),
    ];
    pin("references.jsonl", &cases);
}

#[test]
fn fits() {
    let request = request("tea", 1250, 60);
    let case = |name: &str, intended, change: fn(&mut Terms)| {
        let mut terms =
            Terms { reference: request.reference, deadline: at(EXPIRY), ..SAMPLE.terms(0, 1, 0, 1250) };
        change(&mut terms);
        assert_eq!(Fit::of(&secret(), &request.payee, &terms), intended, "{name}");
        assert_eq!(request.is_paid_by(&terms), intended == Fit::Right, "{name}");
        let payment = encoded(&sign(terms));
        json!({"name": name, "secret": hex::encode(secret()), "payee": request.payee, "payment": payment, "expect": intended})
    };
    fn rewrite(terms: &mut Terms, from: &str, to: &str) {
        let text = str::from_utf8(terms.reference.as_bytes()).unwrap().replace(from, to);
        terms.reference = Reference::new(text.as_bytes()).unwrap();
    }
    let cases = [
        case("the whole lifetime", Fit::Right, |_| ()),
        case("an earlier deadline", Fit::Right, |terms| terms.deadline.0 -= 1),
        case("issued before the lifetime", Fit::WrongDates, |terms| terms.issued_at.0 -= 1),
        case("a deadline after the expiry", Fit::WrongDates, |terms| terms.deadline.0 += 1),
        case("another amount", Fit::WrongAmount, |terms| terms.amount.0 -= 1),
        case("another payee", Fit::Unrelated, |terms| terms.payee = SAMPLE.account(2)),
        case("a cancel", Fit::Unrelated, |terms| terms.payer = terms.payee),
        case("another label", Fit::Unrelated, |terms| rewrite(terms, "tea.", "jam.")),
        case("a longer lifetime", Fit::Unrelated, |terms| rewrite(terms, ".60.", ".61.")),
        case("a leading zero", Fit::Unrelated, |terms| rewrite(terms, ".60.", ".060.")),
    ];
    pin("fits.jsonl", &cases);
}

#[test]
fn a_payer_with_a_slow_clock_makes_a_right_payment() {
    let request = request("tea", 1250, 50);
    let (issued_at, deadline) = request.dates(at(0));
    let terms = Terms { reference: request.reference, issued_at, deadline, ..SAMPLE.terms(0, 1, 0, 1250) };
    assert!(request.is_paid_by(&terms) && terms.check(network()).is_ok());
}

#[test]
fn a_pay_back_names_its_original() {
    let pay_back = PayBack { original: PaymentId([7; 32]), number: 258 };
    let reference = pay_back.reference();
    assert_eq!(hex::encode(reference.as_bytes()), format!("ff{}0102", "07".repeat(32)));
    assert_eq!(PayBack::from_reference(&reference), Some(pay_back));
    for other in [&[0xff; 34][..], &[0xff; 36], &[b'x'; 35]] {
        assert_eq!(PayBack::from_reference(&Reference::new(other).unwrap()), None);
    }
}

#[test]
fn people_see_decimals() {
    for (decimals, amount, shown) in [(2, 1250, "12.50"), (2, 5, "0.05"), (0, 1250, "1250"), (3, 0, "0.000")]
    {
        assert_eq!(
            Currency { code: "EUR".to_owned(), decimals }.format(Amount(amount)),
            format!("{shown} EUR")
        );
    }
}
