//! Payment requests, pay-backs' references, and amounts as people see them.

use serde_json::json;
use tallyline_protocol::{
    Amount, Currency, PayBack, PaymentId, PaymentRequest, Quorum, Reference, RequestError, Timeliness,
    Timestamp,
};

use crate::{SAMPLE, at, code, network, pin};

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
    pin(
        "requests.jsonl",
        &[
            case("plain", plain.clone(), "tea"),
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
            case("too long a reference", uri(uuid).replace(uuid, &format!("{uuid}0")), "malformed"),
            case("another scheme", changed("tallyline:", "bitcoin:"), "malformed"),
            case("a mistyped address", changed(":tl1q", ":tl1p"), "mistyped"),
            case("another network", format!("{plain}0"), "wrong_network"),
            case("another currency", changed("EUR", "SEK"), "wrong_currency"),
        ],
    );
}

#[test]
fn references() {
    let case = |label: &str| {
        let random = std::array::from_fn(|index| (index * 21) as u8);
        let reference = PaymentRequest::reference_for(label, random).unwrap();
        assert_eq!(PaymentRequest::stem(&reference) == Some(label.as_bytes()), label.len() <= 22);
        json!({"label": label, "random": hex::encode(random), "expect": str::from_utf8(reference.as_bytes()).unwrap()})
    };
    let labels = [
        "tea",
        "a.b",
        &"é".repeat(11),
        &"é".repeat(12),
        &"x".repeat(23),
        "123e4567-e89b-12d3-a456-426614174000",
    ];
    pin("references.jsonl", &labels.map(case));
}

#[test]
fn timeliness() {
    let case = |(validators, before, intended): (usize, usize, Timeliness)| {
        let quorum = Quorum::most_tolerant(validators).unwrap();
        let votes: Vec<_> =
            (0..quorum.size()).map(|voter| Timestamp(if voter < before { 99 } else { 100 })).collect();
        assert_eq!(Timeliness::of(quorum, votes.iter().copied(), Timestamp(100)), intended);
        json!({
            "validators": validators, "byzantine": quorum.byzantine(), "omission": quorum.omission(),
            "votes": votes, "expires_at": 100, "expect": intended,
        })
    };
    use Timeliness::{Late, Straddling, Timely};
    let cases = [
        (6, 1, Late),
        (6, 2, Straddling),
        (6, 3, Straddling),
        (6, 4, Timely),
        (150, 29, Late),
        (150, 30, Straddling),
        (150, 90, Straddling),
        (150, 91, Timely),
    ];
    pin("timeliness.jsonl", &cases.map(case));
}

#[test]
fn keeps() {
    let (id, reference) = (PaymentId(std::array::from_fn(|index| index as u8)), "tea.k3vq7zj2m5xwd");
    let case = |id| {
        let keep = tallyline_protocol::Keep::of(id, &Reference::new(reference.as_bytes()).unwrap()).unwrap();
        json!({"id": id, "reference": reference, "expect": hex::encode(keep.reference().as_bytes())})
    };
    pin("keeps.jsonl", &[Some(id), None].map(case));
}

#[test]
fn nonces() {
    let key = tallyline_protocol::SecretKey::from_seed([7; 32]);
    let case = |(amount, label): (u64, &str)| {
        let nonce = PaymentRequest::nonce(&PaymentRequest::secret(&key), Amount(amount), label);
        json!({"seed": hex::encode(key.seed()), "amount": amount.to_string(), "label": label, "expect": hex::encode(nonce)})
    };
    pin("nonces.jsonl", &[(1250, "order-17"), (1251, "order-17"), (1250, "thé")].map(case));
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
