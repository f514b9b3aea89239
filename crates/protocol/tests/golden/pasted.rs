//! The forms in which people paste, scan and save things, and references as they see them.

use base64::Engine as _;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use serde_json::{Value, json};
use tallyline_protocol::{Account, PaymentId, PaymentRequest, Reference, RequestError, pasted};

use crate::{SAMPLE, code, network, pin};

/// What happens to any one line on its way through a clipboard, a scanner or a file.
fn carried(clean: &str) -> Vec<(&'static str, String)> {
    vec![
        ("between spaces", format!("  {clean}\t ")),
        ("with a scanner's line end", format!("{clean}\r\n")),
        ("after a byte order mark", format!("\u{feff}{clean}\n")),
        ("between invisible marks", format!("\u{200e}\u{a0}{clean}\u{200b}")),
        ("in quotation marks", format!("\"{clean}\"\n")),
        ("in angle brackets", format!("<{clean}>")),
        ("wrapped over two lines", format!("{}\r\n{}", &clean[..40], &clean[40..])),
    ]
}

/// Cases of `kind` that `read` must take for `clean`.
fn same<T: PartialEq + std::fmt::Debug>(
    kind: &str,
    clean: &str,
    more: Vec<(&'static str, String)>,
    read: impl Fn(&str) -> T,
) -> Vec<Value> {
    let case = |(name, text): (&str, String)| {
        assert_eq!(read(&text), read(clean), "{kind} {name}");
        json!({"kind": kind, "name": name, "text": text, "expect": {"same_as": clean}})
    };
    carried(clean).into_iter().chain(more).map(case).collect()
}

fn addresses_and_ids() -> Vec<Value> {
    let (address, id) = (SAMPLE.account(1).to_string(), PaymentId([0xab; 32]).to_string());
    let groups: Vec<_> = address.as_bytes().chunks(4).map(|group| str::from_utf8(group).unwrap()).collect();
    let addresses = vec![
        ("in capitals", address.to_uppercase()),
        ("with a capital first", address.replacen('t', "T", 1)),
        ("in groups", groups.join(" ")),
    ];
    let ids = vec![("in capitals", id.to_uppercase()), ("after 0x", format!("0x{id}"))];
    [
        same("address", &address, addresses, |text| text.parse::<Account>().unwrap()),
        same("id", &id, ids, |text| text.parse::<PaymentId>().unwrap()),
    ]
    .concat()
}

fn requests() -> Vec<Value> {
    let (address, tag) = (SAMPLE.account(1).to_string(), hex::encode(network().tag()));
    let clean = crate::requests::uri("Tea");
    let more = vec![
        ("with a capital first", clean.replacen('t', "T", 1)),
        ("with its address in capitals", clean.replace(&address, &address.to_uppercase())),
        ("with its network in capitals", clean.replace(&tag, &tag.to_uppercase())),
    ];
    assert!(more.iter().all(|(_, text)| *text != clean));
    let read = |text: &str| PaymentRequest::from_uri(network(), text);
    let mut cases = same("request", &clean, more, |text| read(text).unwrap());
    let (text, error) = (clean.to_uppercase(), RequestError::CaseChanged);
    assert_eq!(read(&text), Err(error));
    cases.push(
        json!({"kind": "request", "name": "all in capitals", "text": text, "expect": {"error": code(error)}}),
    );
    cases
}

/// Only the wrapping is at stake, so the bytes need do no more than start as a proof does.
fn proofs() -> Vec<Value> {
    let bytes: Vec<u8> = b"TLY1".iter().copied().chain((181..=255).rev()).collect();
    let base64 = STANDARD.encode(&bytes);
    let texts = carried(&base64).into_iter().chain([
        ("base64", base64.clone()),
        ("base64 with too much padding", format!("{base64}==")),
        ("base64 for URLs", URL_SAFE_NO_PAD.encode(&bytes)),
        ("hex", hex::encode(&bytes) + "\n"),
        ("hex in capitals", hex::encode_upper(&bytes)),
        ("an archive's answer", json!({"state": "confirmed", "proof": base64}).to_string()),
        ("a proof beside a number", json!({"proof": base64, "receipt": 17}).to_string()),
        ("a repeated member", format!(r#"{{"proof": "", "proof": "{base64}"}}"#)),
        ("a gateway's answer", format!("\u{feff}{:#}\r\n", json!({"id": "ab", "receipt": base64}))),
    ]);
    let utf16 = format!("\u{feff}{base64}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let good = texts
        .map(|(name, text)| (name, text.into_bytes()))
        .chain([("UTF-16", utf16), ("binary", bytes.clone())]);
    let list = json!([base64, null]).to_string();
    let other = [
        ("a list", &*list),
        ("other base64", "aGVsbG8="),
        ("other JSON", r#"{"number": 1}"#),
        ("nothing", ""),
    ];
    let case = |(name, saved, expect): (&str, Vec<u8>, Vec<u8>)| {
        assert_eq!(pasted::proof(&saved), expect, "{name}");
        json!({"kind": "proof", "name": name, "saved": hex::encode(saved), "expect": {"bytes": hex::encode(expect)}})
    };
    let good = good.map(|(name, saved)| (name, saved, bytes.clone()));
    good.chain(other.map(|(name, text)| (name, text.into(), text.into()))).map(case).collect()
}

fn references() -> Vec<Value> {
    let case = |(bytes, shown, appearance): (&[u8], &str, &[u8])| {
        let reference = Reference::new(bytes).unwrap();
        assert_eq!((&*reference.to_string(), &*reference.appearance()), (shown, appearance));
        let expect = json!({"shown": shown, "appearance": hex::encode(appearance)});
        json!({"kind": "reference", "name": shown, "bytes": hex::encode(bytes), "expect": expect})
    };
    let texts = [
        ("inv-1", "inv-1", "INV-1"),
        ("INV-1", "INV-1", "INV-1"),
        ("inv-1\r", "inv-1\\r", "INV-1"),
        (" inv-1\u{a0}", " inv-1\u{a0}", "INV-1"),
        ("\u{feff}inv\u{200b}-1", "\\u{feff}inv\\u{200b}-1", "INV-1"),
        ("inv\u{202e}-1", "inv\\u{202e}-1", "INV-1"),
        ("inv–１", "inv–１", "INV-1"),
        ("\u{456}nv-1", "\u{456}nv-1", "INV-1"),
        ("inv-l", "inv-l", "INV-L"),
        ("Miete März", "Miete März", "MIETE MÄRZ"),
        ("Miete \tMa\u{308}rz", "Miete \\tMa\u{308}rz", "MIETE MÄRZ"),
        ("Miete Marz", "Miete Marz", "MIETE MARZ"),
        ("किराया", "किराया", "किराया"),
        ("❤\u{fe0f}", "❤\u{fe0f}", "❤"),
        ("007", "007", "7"),
        ("+0049 ", "+0049 ", "49"),
        ("00", "00", "0"),
        ("007-a", "007-a", "007-A"),
        ("", "", ""),
    ];
    let binary: [(&[u8], &str, &[u8]); 3] = [
        (b"\0\0\x01", "0x000001", b"\0\0\x01"),
        (b"\xffa ", "0xff6120", b"\xffa "),
        (b"\x1b[2J", "0x1b5b324a", b"\x1b[2J"),
    ];
    let texts = texts.map(|(text, shown, appearance)| (text.as_bytes(), shown, appearance.as_bytes()));
    texts.into_iter().chain(binary).map(case).collect()
}

#[test]
fn what_people_paste_reads_as_the_clean_form() {
    pin("pasted.jsonl", &[addresses_and_ids(), requests(), proofs(), references()].concat());
}
