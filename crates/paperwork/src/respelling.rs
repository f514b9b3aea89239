//! References that a spreadsheet saves in another spelling, under which they would be paid again.
//!
//! A whole number that has lost its leading zeros needs no rule here, since a wallet refuses it as a look-alike.

use std::iter::successors;

use encoding_rs::{Encoding, MACINTOSH, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};

use crate::amounts::is_digits;
use crate::quoted;

/// As spreadsheets shorten them in English, German, Dutch, French, Italian, Spanish, Portuguese, the Scandinavian languages and Polish.
const MONTHS: &str = "jan feb mar apr may jun jul aug sep sept oct nov dec jän mär mrz mai okt dez mrt mei janv févr mars avr \
                      juin juil août déc gen mag giu lug ago set ott dic ene abr fev out maj des \
                      sty lut kwi cze lip sie wrz paź lis gru";

/// The longer names in English and German.
const LONG_MONTHS: &str = "january february march april june july august september october november december \
                           januar februar märz juni juli oktober dezember";

/// What programs save text in, or take it for, other than Unicode.
const OLDER_ENCODINGS: [&Encoding; 4] = [WINDOWS_1252, WINDOWS_1250, WINDOWS_1251, MACINTOSH];

/// What they put for a letter that they cannot write or read.
const LOST_LETTER: [char; 2] = ['?', char::REPLACEMENT_CHARACTER];

/// The most digits to which a reference is padded with zeros: those of a Swiss QR bill's.
const WIDEST_NUMBER: usize = 27;

/// Sound numbers often end in so many zeros. They are not refused, but looked up with every other ending.
const MOST_DIGITS_TRIED: usize = 3;

/// Whether a spreadsheet would take this for a number, a sum of money, a date, a time or a truth value.
pub(crate) fn is_a_value(text: &str) -> bool {
    let is_month = |word: &str| is_among(MONTHS, word) || is_among(LONG_MONTHS, word);
    let mut words = text.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty()).peekable();
    let starts_as_one = text.starts_with(|it: char| it.is_ascii_digit() || ".($€£¥".contains(it))
        || words.peek().is_some_and(|word| text.starts_with(word) && is_month(word));
    let has_digits = text.contains(|it: char| it.is_ascii_digit());
    (starts_as_one && has_digits && words.all(|word| is_among("e am pm", word) || is_month(word)))
        || is_among("true false wahr falsch", text)
}

/// Fails if a spreadsheet has probably rewritten this reference, or could do so and leave no sign.
pub(crate) fn check(text: &str) -> Result<(), String> {
    let is_rounded = text.contains("E+") && text.replace(',', ".").parse::<f64>().is_ok();
    let why = if is_rounded || lost_digits(text) > MOST_DIGITS_TRIED || is_local_date(text) {
        "is what a spreadsheet makes of a number or a date, so it may have been paid under its old spelling; put that back, or if it is new"
    } else if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err(format!(
            "the reference {} has lost a letter to a wrong encoding, so it may have been paid under its old spelling; put the letter back",
            quoted(text)
        ));
    } else if may_lose_a_part(text) {
        "is a number that a spreadsheet may shorten, and it would then be paid again; to keep it as text"
    } else {
        return Ok(());
    };
    Err(format!("the reference {} {why}, add a word", quoted(text)))
}

/// A reference without what keeps it as text in a spreadsheet: `0042` for `'0042` or `="0042"`.
pub(crate) fn unmarked(text: &str) -> &str {
    let text = text.trim_start_matches(['\'', '‘', '’']);
    text.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"')).unwrap_or(text).trim()
}

/// The same reference with each other mark of text, or with none. A mark hides leading zeros from the wallet's check for
/// look-alikes, so a number also comes without them, and as a formula with any number of them.
pub(crate) fn marked_otherwise(text: &str) -> impl Iterator<Item = String> {
    let bare = unmarked(text);
    let short = Some(bare.trim_start_matches('0')).filter(|&short| is_digits(bare) && short != bare);
    let widths =
        (1..=WIDEST_NUMBER).filter(move |&width| is_digits(bare) && width > short.unwrap_or(bare).len());
    (std::iter::once(bare).chain(short).filter(|it| !it.is_empty()))
        .flat_map(|it| [it.to_owned(), format!("'{it}"), format!("=\"{it}\"")])
        .chain(widths.map(move |width| format!("=\"{:0>width$}\"", short.unwrap_or(bare))))
}

/// A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. So `2100000000031390000` may have lost four.
fn lost_digits(text: &str) -> usize {
    let rest = text.trim_start_matches('0').get(15..).unwrap_or_default();
    if is_digits(text) && rest.bytes().all(|digit| digit == b'0') { rest.len() } else { 0 }
}

/// The numbers that this one may have been before a few digits were cut off, or rounded away.
pub(crate) fn before_lost_digits(text: &str) -> impl Iterator<Item = String> {
    let lost = Some(lost_digits(text)).filter(|&lost| lost <= MOST_DIGITS_TRIED).unwrap_or(0);
    let (number, unit, width) = (text.parse::<u64>().unwrap_or(0), 10u64.pow(lost as u32), text.len());
    (number - unit / 2..=number + (unit - 1))
        .filter(move |&it| it != number)
        .map(move |it| format!("{it:0width$}"))
}

/// What encodings may have made of the text that this one comes from, which may be itself.
pub(crate) fn encoded_otherwise(text: &str) -> Vec<String> {
    if text.is_ascii() {
        return Vec::new();
    }
    let mut others = Vec::new();
    for sound in mended(text).into_iter().chain([text.to_owned()]) {
        others.extend(garbled(&sound));
        others.extend(with_letters_lost(&sound));
        others.push(sound);
    }
    others.sort();
    others.dedup();
    others
}

/// The same text after a program has read its UTF-8 in an older encoding, once or twice, or one older encoding as another.
fn garbled(text: &str) -> Vec<String> {
    let saved = OLDER_ENCODINGS.map(|it| it.encode(text));
    let mut others = Vec::new();
    for encoding in OLDER_ENCODINGS {
        let read = |bytes: &[u8]| encoding.decode_without_bom_handling(bytes).0.into_owned();
        others.extend(successors(Some(text.to_owned()), |it| Some(read(it.as_bytes()))).skip(1).take(2));
        others.extend(saved.iter().filter(|(.., is_lossy)| !is_lossy).map(|(bytes, ..)| read(bytes)));
    }
    others
}

/// The same text before its UTF-8 was read in an older encoding, once or twice.
fn mended(text: &str) -> Vec<String> {
    let mut others = Vec::new();
    for encoding in OLDER_ENCODINGS {
        let mend = |text: &String| {
            let (bytes, _, is_lossy) = encoding.encode(text);
            String::from_utf8(bytes.into_owned()).ok().filter(|_| !is_lossy)
        };
        // The second byte of `à` becomes a no-break space, and that of `í` a soft hyphen. Both are lost at a cell's end.
        for lost in ["", "\u{a0}", "\u{ad}"] {
            others.extend(successors(Some(format!("{text}{lost}")), mend).skip(1).take(2));
        }
    }
    others
}

/// The same text with one `?` for each run of marks, since programs differ on how many a lost letter gets.
pub fn outline(text: &str) -> String {
    let mut letters = Vec::from_iter(text.replace(LOST_LETTER, "?").chars());
    letters.dedup_by(|one, other| (*one, *other) == ('?', '?'));
    String::from_iter(letters)
}

/// The [`outline`] of this text, and of whatever it becomes as it loses letters.
pub fn outlines(text: &str) -> Vec<String> {
    let mut all =
        Vec::from_iter(with_letters_lost(text).iter().map(String::as_str).chain([text]).map(outline));
    all.sort();
    all.dedup();
    all
}

/// Whether this text has a mark that may stand for a lost letter.
pub fn may_have_lost_letters(text: &str) -> bool {
    text.contains(LOST_LETTER)
}

/// The same text with a mark for each letter that ASCII or an older encoding lacks, or for each of its bytes: `M?rz` and `M??rz`.
fn with_letters_lost(text: &str) -> Vec<String> {
    if text.is_ascii() {
        return Vec::new();
    }
    let mut others = Vec::new();
    for mark in LOST_LETTER {
        let keeping =
            |has: &dyn Fn(char) -> bool| text.chars().map(|it| if has(it) { it } else { mark }).collect();
        others.push(text.bytes().map(|it| if it.is_ascii() { it.into() } else { mark }).collect());
        let unit = |it: u16| char::from_u32(it.into()).filter(char::is_ascii).unwrap_or(mark);
        others.push(text.encode_utf16().map(unit).collect());
        others.push(keeping(&|it| it.is_ascii()));
        others.extend(OLDER_ENCODINGS.map(|old| keeping(&|it| !old.encode(it.encode_utf8(&mut [0; 4])).2)));
    }
    others.retain(|it: &String| it != text);
    others.sort();
    others.dedup();
    others
}

/// Such as `31/01/2027`, `1/31/27 9:00`, `Okt 27` or `2-Jan`. ISO's `2027-01-31` is the spelling that they come from.
fn is_local_date(text: &str) -> bool {
    let date = if text.contains(':') { text.split(' ').next().unwrap_or(text) } else { text };
    let mut parts = date.split(['/', '.', '-', ' ']).filter(|part| !part.is_empty());
    let is_up_to =
        |part: &str, most| part.len() <= 2 && part.parse().is_ok_and(|it: u8| (1..=most).contains(&it));
    let is_long_year =
        |part: &str| part.len() == 4 && part.parse().is_ok_and(|it: u16| (1900..2100).contains(&it));
    let is_year = |part: &str| is_long_year(part) || (part.len() == 2 && is_digits(part));
    let is_month = |part: &str| part.len() <= 5 && is_among(MONTHS, part);
    let is_day_of = |day, month| is_up_to(day, 31) && (is_up_to(month, 12) || is_month(month));
    match std::array::from_fn(|_| parts.next()) {
        [Some(year), Some(month), Some(day), None] if is_long_year(year) => {
            date.contains('/') && is_day_of(day, month)
        }
        [Some(one), Some(other), Some(year), None] => {
            is_year(year) && (is_day_of(one, other) || is_day_of(other, one))
        }
        [Some(one), Some(other), None, _] => {
            (other.len() == 2 && is_year(other) && is_month(one)) || (is_up_to(one, 31) && is_month(other))
        }
        _ => false,
    }
}

/// Such as `2027.10`, which becomes `2027.1`, or `1,234`, which becomes `1234`.
fn may_lose_a_part(text: &str) -> bool {
    text.split_once(['.', ',']).is_some_and(|(whole, rest)| {
        is_digits(whole) && is_digits(rest) && (rest.ends_with('0') || (whole.len() <= 3 && rest.len() == 3))
    })
}

pub(crate) fn is_among(names: &str, word: &str) -> bool {
    names.split(' ').any(|name| name.chars().eq(word.chars().flat_map(char::to_lowercase)))
}
