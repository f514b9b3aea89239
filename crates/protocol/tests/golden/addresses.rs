//! Addresses, and text that is not one.

use bech32::primitives::iter::{ByteIterExt, Fe32IterExt};
use bech32::{Bech32, Bech32m, Fe32, Hrp};
use serde_json::{Value, json};
use tallyline_protocol::{Account, BankIndex};

use crate::{SAMPLE, code, pin};

fn case(name: &str, intended: &str, address: String) -> Value {
    let expect = match address.parse::<Account>() {
        Ok(Account { bank, key }) => json!({"bank": bank, "key": key}),
        Err(error) => json!({"error": code(error)}),
    };
    assert_eq!(expect["error"].as_str().unwrap_or("valid"), intended, "{name}");
    json!({"name": name, "address": address, "expect": expect})
}

#[test]
fn addresses() {
    let account = SAMPLE.account(1);
    let (good, tl) = (account.to_string(), Hrp::parse("tl").unwrap());
    let bytes = [&[0, 1][..], &account.key.0].concat();
    let encode = |prefix, bytes| bech32::encode::<Bech32m>(Hrp::parse(prefix).unwrap(), bytes).unwrap();
    let mut padded: Vec<_> = bytes.iter().copied().bytes_to_fes().collect();
    *padded.last_mut().unwrap() += Fe32::P;
    let padded = padded.into_iter().with_checksum::<Bech32m>(&tl).chars().collect();
    let cases = [
        case("an address", "valid", good.clone()),
        case("at the last bank", "valid", Account { bank: BankIndex(16_383), ..account }.to_string()),
        case("one wrong character", "mistyped", good.replacen('q', "p", 1)),
        case("a character outside the alphabet", "mistyped", good.replacen('q', "o", 1)),
        case("bech32, not bech32m", "mistyped", bech32::encode::<Bech32>(tl, &bytes).unwrap()),
        case("a character missing", "malformed", good[..63].to_owned()),
        case("a short key", "malformed", encode("tl", &bytes[..33])),
        case("another prefix", "malformed", encode("bc", &bytes)),
        case("a prefix that starts like ours", "malformed", encode("tl1q", &bytes[..33])),
        case("spare bits that are not zero", "malformed", padded),
        case("a bank and a key, with no checksum", "malformed", format!("{}:{}", account.bank, account.key)),
        case("nothing", "malformed", String::new()),
    ];
    pin("addresses.jsonl", &cases);
}

#[test]
fn no_slip_of_one_character_and_no_swap_of_two_makes_another_address() {
    let good = SAMPLE.account(1).to_string();
    let refused = |typo: Vec<u8>| {
        let typo = String::from_utf8(typo).unwrap();
        let is_same = typo.replace(' ', "").eq_ignore_ascii_case(&good);
        assert_eq!(typo.parse().ok(), is_same.then(|| SAMPLE.account(1)), "{typo}");
    };
    for at in 0..good.len() {
        let (before, rest) = good.as_bytes().split_at(at);
        refused([before, &rest[1..]].concat());
        for character in b' '..=b'~' {
            refused([before, &[character], &rest[1..]].concat());
            refused([before, &[character], rest].concat());
        }
        for other in 0..at {
            let mut swapped = good.clone().into_bytes();
            swapped.swap(at, other);
            refused(swapped);
        }
    }
}

#[test]
fn json_and_toml_carry_an_account_only_as_an_address() {
    let account = SAMPLE.account(1);
    assert_eq!(json!(account), account.to_string());
    assert_eq!(serde_json::from_value::<Account>(json!(account)).unwrap(), account);
    assert!(serde_json::from_value::<Account>(json!({"bank": account.bank, "key": account.key})).is_err());
}
