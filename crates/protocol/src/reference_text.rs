//! References as people see them: how one is shown, and when two look the same.

use std::fmt::{self, Write as _};

use icu_normalizer::ComposingNormalizerBorrowed;

use crate::pasted::is_invisible;
use crate::reference::Reference;

/// Characters that are drawn like ASCII ones: Cyrillic and Greek capitals, dashes and quotation marks.
const DRAWN_ALIKE: &str = "АВЕКМНОРСТУХЅІЈΑΒΕΖΗΙΚΜΝΟΡΤΥΧ‐‒–—―−‘’“”";
/// The ASCII character for each of those.
const DRAWN_AS: &str = "ABEKMHOPCTYXSIJABEZHIKMNOPTYX------''\"\"";
/// Invisible, but part of the spelling of Persian, of Indic scripts and of emoji.
const JOINERS: [char; 3] = ['\u{200c}', '\u{200d}', '\u{fe0f}'];

impl Reference {
    /// Its content, unless that is binary: not UTF-8, or with a control character that is not white space.
    pub fn as_text(&self) -> Option<&str> {
        let is_binary = |character: char| character.is_control() && !character.is_whitespace();
        str::from_utf8(self.as_bytes()).ok().filter(|text| !text.contains(is_binary))
    }

    /// The same for two references that a person could take for one another. They may differ in case, in white space, in
    /// invisible characters, in how an accent is stored, in characters that are drawn alike, or in what a spreadsheet drops from the
    /// front of a whole number. A binary one is only like itself.
    pub fn appearance(&self) -> Vec<u8> {
        self.as_text().map_or_else(|| self.as_bytes().to_vec(), |text| appearance(text).into_bytes())
    }
}

/// [`Reference::appearance`] for any text, such as an order's label.
pub fn appearance(text: &str) -> String {
    let text = plain_capitals(text);
    let digits = text.strip_prefix('+').unwrap_or(&text);
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return text;
    }
    format!("{:0>1}", digits.trim_start_matches('0'))
}

fn plain_capitals(text: &str) -> String {
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return text.to_ascii_uppercase();
    }
    let visible = text.replace(is_invisible, "");
    let capitals = ComposingNormalizerBorrowed::new_nfkc().normalize(&visible).to_uppercase();
    let plain =
        |it| DRAWN_ALIKE.chars().zip(DRAWN_AS.chars()).find(|pair| pair.0 == it).map_or(it, |pair| pair.1);
    capitals.split_whitespace().collect::<Vec<_>>().join(" ").chars().map(plain).collect()
}

/// Text stays text, with an escape for each character that would hide or would move the cursor. Binary is shown in hex.
impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(text) = self.as_text() else { return write!(f, "0x{}", hex::encode(self.as_bytes())) };
        text.chars().try_for_each(|character| {
            let is_hidden = is_invisible(character) && !JOINERS.contains(&character);
            if is_hidden || character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') {
                write!(f, "{}", character.escape_default())
            } else {
                f.write_char(character)
            }
        })
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}
