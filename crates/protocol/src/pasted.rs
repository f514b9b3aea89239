//! Text as people paste, scan and save it. `vectors/pasted.jsonl` holds every program to the same reading.
//!
//! Nothing here is used on what a peer sends in binary, which has exactly one encoding.

use std::borrow::Cow;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use serde_json::Value;

/// What programs and mail put around a value.
const BRACKETS: [(char, char); 5] = [('"', '"'), ('\'', '\''), ('`', '`'), ('<', '>'), ('“', '”')];

/// Whether a character takes no room, as a byte order mark or a soft hyphen does.
pub(crate) fn is_invisible(character: char) -> bool {
    !character.is_ascii() && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

fn is_blank(character: char) -> bool {
    character.is_whitespace() || is_invisible(character)
}

/// A value without the blanks and the one pair of quotation marks around it.
pub fn trim(text: &str) -> &str {
    let text = text.trim_matches(is_blank);
    let inside = BRACKETS.iter().find_map(|&(open, close)| text.strip_prefix(open)?.strip_suffix(close));
    inside.unwrap_or(text).trim_matches(is_blank)
}

/// A code, such as an address or an id, which may also have been wrapped over lines or written in groups.
pub fn code(text: &str) -> Cow<'_, str> {
    let text = trim(text);
    if text.contains(is_blank) { text.replace(is_blank, "").into() } else { text.into() }
}

/// An order's label, without the blanks around it and with its accents composed, so that one order has one label.
pub fn label(text: &str) -> Cow<'_, str> {
    ComposingNormalizerBorrowed::new_nfc().normalize(text.trim_matches(is_blank))
}

/// A saved file's bytes in UTF-8 with no byte order mark. Windows' programs write one, and some of them write UTF-16.
pub fn file(bytes: &[u8]) -> Cow<'_, [u8]> {
    match encoding_rs::Encoding::for_bom(bytes) {
        Some((encoding, mark)) => encoding
            .decode_without_bom_handling_and_without_replacement(&bytes[mark..])
            .map_or(bytes.into(), |text| text.into_owned().into_bytes().into()),
        None => bytes.into(),
    }
}

/// The bytes of a proof that was saved as hex, as base64 or as the API's JSON answer. Anything else comes back as it is.
pub fn proof(saved: &[u8]) -> Cow<'_, [u8]> {
    let decoded = || {
        let text = file(saved);
        let text = trim(str::from_utf8(&text).ok()?);
        let answer: Value = serde_json::from_str(text).unwrap_or_default();
        let member = [&answer["proof"], &answer["receipt"]].into_iter().find(|it| !it.is_null());
        let digits = code(member.map_or(Some(text), Value::as_str)?);
        let base64 =
            || STANDARD_NO_PAD.decode(digits.trim_end_matches('=').replace('-', "+").replace('_', "/"));
        hex::decode(&*digits).ok().or_else(|| base64().ok())
    };
    decoded().filter(|bytes| bytes.starts_with(b"TLY")).map_or(saved.into(), Cow::Owned)
}
