//! What becomes of a reference's accents as programs save it in one encoding, or read it in another.

use std::iter::successors;
use std::sync::LazyLock;

use encoding_rs::{Encoding, MACINTOSH, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};
use foldhash::HashMap;
use oem_cp::code_table::{
    DECODING_TABLE_CP437, DECODING_TABLE_CP850, DECODING_TABLE_CP852, DECODING_TABLE_CP866,
};

/// What programs put for a letter that they cannot write or read.
const LOST_LETTER: [char; 2] = ['?', char::REPLACEMENT_CHARACTER];

/// What programs save text in, or take it for, other than Unicode. The first two are Windows' western and central European ones.
static CODE_PAGES: LazyLock<Vec<CodePage>> = LazyLock::new(|| {
    let upper_half = |encoding: &'static Encoding| {
        let read = |byte| encoding.decode_without_bom_handling(&[byte]).0.chars().next();
        std::array::from_fn(|at| read(128 + at as u8).expect("each byte is a character"))
    };
    let of_dos = [DECODING_TABLE_CP437, DECODING_TABLE_CP850, DECODING_TABLE_CP852, DECODING_TABLE_CP866];
    ([WINDOWS_1252, WINDOWS_1250, WINDOWS_1251, MACINTOSH].map(upper_half).into_iter().chain(of_dos))
        .map(|upper_half| CodePage { upper_half, bytes: upper_half.into_iter().zip(128..=255).collect() })
        .collect()
});

/// An encoding with one byte for each character, whose lower half is ASCII.
struct CodePage {
    upper_half: [char; 128],
    bytes: HashMap<char, u8>,
}

impl CodePage {
    fn byte(&self, letter: char) -> Option<u8> {
        if letter.is_ascii() { Some(letter as u8) } else { self.bytes.get(&letter).copied() }
    }

    fn write(&self, text: &str) -> Option<Vec<u8>> {
        text.chars().map(|it| self.byte(it)).collect()
    }

    fn read(&self, bytes: &[u8]) -> String {
        let letter = |&it: &u8| it.checked_sub(128).map_or(it.into(), |at| self.upper_half[usize::from(at)]);
        bytes.iter().map(letter).collect()
    }
}

/// What encodings may have made of the text that this one comes from, which may be itself.
pub(crate) fn encoded_otherwise(text: &str) -> Vec<String> {
    if text.is_ascii() {
        return Vec::new();
    }
    let (mut others, mended) = (Vec::new(), distinct(mended(text)));
    let guessed = if mended.is_empty() { distinct(read_anew(text)) } else { Vec::new() };
    for sound in mended.into_iter().chain(guessed).chain([text.to_owned()]) {
        others.extend(garbled(&sound));
        others.extend(with_letters_lost(&sound));
        others.extend(without_accents(&sound));
        others.push(sound);
    }
    // Central European text that was read as western, such as `Dvoøák`, looks as sound as any.
    others.extend(CODE_PAGES[0].write(text).iter().flat_map(|it| without_accents(&CODE_PAGES[1].read(it))));
    distinct(others)
}

/// The same text after a program has read its UTF-8 in a code page, once or twice, or one code page as another.
fn garbled(text: &str) -> Vec<String> {
    let mut others = in_other_code_pages(text);
    for page in &*CODE_PAGES {
        let once = page.read(text.as_bytes());
        others.extend([page.read(once.as_bytes()), once]);
    }
    others
}

fn in_other_code_pages(text: &str) -> Vec<String> {
    let saved = distinct(CODE_PAGES.iter().filter_map(|page| page.write(text)).collect());
    saved.iter().flat_map(|bytes| CODE_PAGES.iter().map(|page| page.read(bytes))).collect()
}

/// The same text before its UTF-8 was read in a code page, once or twice.
fn mended(text: &str) -> Vec<String> {
    let mut others = Vec::new();
    for page in &*CODE_PAGES {
        let mend = |text: &String| String::from_utf8(page.write(text)?).ok();
        // The second byte of `à` becomes a no-break space, and that of `í` a soft hyphen. Both are lost at a cell's end.
        for lost in ["", "\u{a0}", "\u{ad}"] {
            others.extend(successors(Some(format!("{text}{lost}")), mend).skip(1).take(2));
        }
    }
    others
}

/// The words that a misshapen text, such as `MŠrz` or `M„rz`, may have been in another code page.
fn read_anew(text: &str) -> Vec<String> {
    let readings = if is_misshapen(text) { in_other_code_pages(text) } else { Vec::new() };
    readings.into_iter().filter(|it| !is_misshapen(it)).collect()
}

/// Whether a word has a sign, a letter of another script or a capital where nobody would type one.
fn is_misshapen(text: &str) -> bool {
    Vec::from_iter(text.chars().chain([' '])).windows(3).any(|three| {
        let (before, it, after) = (three[0], three[1], three[2]);
        let is_stray_capital = it.is_uppercase() && (before.is_lowercase() || after.is_lowercase());
        before.is_ascii_alphabetic() && !it.is_ascii() && (!is_latin(it) || is_stray_capital)
    })
}

/// Whether one text only has other letters in the other's places. In other capitals it may then be another word: `MÜller` is what
/// a code page makes of `Möller`, and `Müller` is not.
pub(crate) fn swaps_letters(one: &str, other: &str) -> bool {
    let is_accented = |it: char| !it.is_ascii() && it.is_alphabetic();
    one != other
        && one.chars().count() == other.chars().count()
        && one.chars().zip(other.chars()).all(|(a, b)| a == b || (is_accented(a) && is_accented(b)))
}

/// The same text with one `?` for each run of marks, since programs differ on how many a lost letter gets.
pub fn outline(text: &str) -> String {
    let mut letters = Vec::from_iter(text.replace(LOST_LETTER, "?").chars());
    letters.dedup_by(|one, other| (*one, *other) == ('?', '?'));
    String::from_iter(letters)
}

/// The [`outline`] of this text, and of whatever it becomes as it loses letters.
pub fn outlines(text: &str) -> Vec<String> {
    distinct(with_letters_lost(text).iter().map(String::as_str).chain([text]).map(outline).collect())
}

/// Whether this text has a mark that may stand for a lost letter.
pub(crate) fn may_have_lost_letters(text: &str) -> bool {
    text.contains(LOST_LETTER)
}

/// Whether `plain` has a letter wherever `marked` has lost one from a word, as `Marz` has for `M?rz`.
pub(crate) fn fills_in(plain: &str, marked: &str) -> bool {
    let fits = |(a, b): (u8, u8)| a.eq_ignore_ascii_case(&b) || (a.is_ascii_alphabetic() && b == b'?');
    plain.len() == marked.len()
        && plain.bytes().zip(marked.bytes()).all(fits)
        && !marked.split(' ').any(|word| !word.is_empty() && word.bytes().all(|it| it == b'?'))
}

/// The same text with a mark for each letter that ASCII or a code page lacks, or for each of its bytes: `M?rz` and `M??rz`.
fn with_letters_lost(text: &str) -> Vec<String> {
    let mut others = Vec::new();
    for mark in LOST_LETTER.into_iter().filter(|_| !text.is_ascii()) {
        others.push(text.bytes().map(|it| if it.is_ascii() { it.into() } else { mark }).collect());
        let unit = |it: u16| char::from_u32(it.into()).filter(char::is_ascii).unwrap_or(mark);
        others.push(text.encode_utf16().map(unit).collect());
        others.extend(narrowed(text, |_, narrow| narrow.push(mark)));
    }
    others
}

/// The same text with plain letters and dashes for those that ASCII or a code page lacks: `Marz` and `Maerz`.
fn without_accents(text: &str) -> Vec<String> {
    let plain = |it: char, narrow: &mut String| {
        let has_plain_form = is_latin(it) || ('\u{2010}'..='\u{2026}').contains(&it);
        match deunicode::deunicode_char(it).filter(|_| has_plain_form) {
            Some(plain) => narrow.push_str(plain),
            None => narrow.push(it),
        }
    };
    let spelled_out = |it: char, narrow: &mut String| {
        plain(it, narrow);
        narrow.extend("äöüøÄÖÜØ".contains(it).then_some('e').or("åÅ".contains(it).then_some('a')));
    };
    [narrowed(text, plain), narrowed(text, spelled_out)].concat()
}

/// The text in ASCII and in each code page, with what `replace` adds for each letter that is not there.
fn narrowed(text: &str, replace: impl Fn(char, &mut String)) -> Vec<String> {
    let narrow = |page: Option<&CodePage>| {
        let mut narrow = String::new();
        for it in text.chars() {
            match it.is_ascii() || page.is_some_and(|page| page.byte(it).is_some()) {
                true => narrow.push(it),
                false => replace(it, &mut narrow),
            }
        }
        narrow
    };
    CODE_PAGES.iter().map(Some).chain([None]).map(narrow).collect()
}

fn is_latin(letter: char) -> bool {
    letter.is_alphabetic() && matches!(letter, 'A'..='z' | 'À'..='\u{24f}' | '\u{1e00}'..='\u{1eff}')
}

fn distinct<T: Ord>(mut all: Vec<T>) -> Vec<T> {
    all.sort_unstable();
    all.dedup();
    all
}
