//! What stays of a reference, whichever program has respelled it. No list of spellings is whole, so this names what is kept instead.
//!
//! References that share a trace may well be different bills. So they count as one only together with a payee and an amount.

use jiff::civil::Date;
use tallyline_protocol::appearance;

use crate::amounts::is_digits;
use crate::{cell_dates, respelling};

/// Parts of a written date that say nothing, as in `enero de 2027` or `2027年1月`.
const FILLERS: &str = "de г 年 月 日 년 월 일";

/// How a reference comes by a trace.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    /// It says that.
    Is,
    /// A program may have made that of it. Two such are not the same: `Müller` and `Möller` both become `Mller`.
    MayBecome,
    /// It is that day of some month, as a spreadsheet saves a date.
    SavedDay,
    /// It is that day of some month, if its word is a month's name in some language.
    NamedDay,
}

impl Role {
    /// The roles in which another reference must have the same trace.
    pub fn counterparts(self) -> &'static [Self] {
        match self {
            Self::Is => &[Self::Is, Self::MayBecome],
            Self::MayBecome => &[Self::Is],
            Self::SavedDay => &[Self::NamedDay],
            Self::NamedDay => &[Self::SavedDay],
        }
    }
}

pub(crate) fn traces(text: &str) -> Vec<(Role, String)> {
    let changed = without_other_letters(text).into_iter().chain(as_a_number(text));
    let mut traces = Vec::from_iter(changed.map(|it| (Role::MayBecome, without_signs(&it))));
    traces.push((Role::Is, without_signs(text)));
    traces.retain(|(_, trace)| !trace.is_empty());
    traces.extend(days(respelling::without_midnight(text)));
    traces
}

/// The same for `R&D` and `R + D`, or `(123)` and `-123`. A sign between digits leaves a gap, since `1-11` is not `11-1`.
fn without_signs(text: &str) -> String {
    let mut kept = String::new();
    for part in appearance(text).split(|it: char| it.is_ascii() && !it.is_ascii_alphanumeric()) {
        let is_digit = |it: char| it.is_ascii_digit();
        kept.extend((kept.ends_with(is_digit) && part.starts_with(is_digit)).then_some(' '));
        kept.push_str(part);
    }
    if is_digits(&kept) { appearance(&kept) } else { kept }
}

/// `Mrz` for `März`. A word of another script is not taken to vanish, since it may be all that tells two months apart.
fn without_other_letters(text: &str) -> Option<String> {
    let stays = |word: &str| word.chars().count() < 2 || word.contains(|it: char| it.is_ascii());
    (!text.is_ascii() && text.split(|it: char| !it.is_alphabetic()).all(stays))
        .then(|| text.replace(|it: char| !it.is_ascii(), ""))
}

/// `12000` for `12E3`, `0.5` for `50%`, and a long number with only 15 of its digits.
fn as_a_number(text: &str) -> Vec<String> {
    if is_digits(text) {
        return respelling::after_lost_digits(text);
    }
    let number = text.contains(['e', 'E', '%']).then(|| text.replace(',', ".").replace('%', "e-2"));
    let number = number.and_then(|it| it.parse::<f64>().ok()).filter(|it| it.is_normal());
    Vec::from_iter(number.map(|it| it.to_string()))
}

/// The days that a reference may mean, if it says nothing else. A month counts as its first day.
fn days(text: &str) -> Vec<(Role, String)> {
    let parts = parts(text);
    let small = |part: &str| part.parse::<i8>().ok().filter(|_| part.len() <= 2);
    let year =
        |part: &str| part.parse::<i16>().ok().filter(|it| part.len() == 4 && (2000..2100).contains(it));
    let in_some_month = |role, year: i16, day: i8| (role, format!("{year}-?-{day}"));
    let exactly = |role, day: Date| (role, day.to_string());
    let saved =
        |day: Date| vec![exactly(Role::Is, day), in_some_month(Role::SavedDay, day.year(), day.day())];
    let (year, month, day) = match parts[..] {
        [serial] if is_digits(text) && serial.len() == 5 => {
            return cell_dates::typed(serial).map(saved).unwrap_or_default();
        }
        [_, _, _] if parts.iter().all(|it| is_digits(it)) && year(parts[0]).is_none() => {
            let readings = if text.contains(' ') { Vec::new() } else { cell_dates::readings(text) };
            return readings.into_iter().map(|day| exactly(Role::MayBecome, day)).collect();
        }
        [first, month] | [month, first] if year(first).is_some() => (year(first), month, Some(1)),
        [first, month, day] if year(first).is_some() => (year(first), month, small(day)),
        [month, day, last] if cell_dates::month(month).is_some() => (year(last), month, small(day)),
        [day, month, last] if !is_digits(month) => (year(last), month, small(day)),
        _ => return Vec::new(),
    };
    let Some((year, day)) = year.zip(day) else { return Vec::new() };
    match small(month).or_else(|| cell_dates::month(month)).map(|month| Date::new(year, month, day)) {
        Some(Ok(day)) if parts.len() == 3 && is_digits(month) => saved(day),
        Some(Ok(day)) => vec![exactly(Role::Is, day)],
        None if !is_digits(month) => vec![in_some_month(Role::NamedDay, year, day)],
        _ => Vec::new(),
    }
}

/// Its runs of digits, and its words.
fn parts(text: &str) -> Vec<&str> {
    let mut parts = Vec::new();
    for mut rest in text.split(|it: char| it.is_whitespace() || it.is_ascii_punctuation()) {
        while let Some(is_digit) = rest.chars().next().map(|it| it.is_ascii_digit()) {
            let end = rest.find(|it: char| it.is_ascii_digit() != is_digit).unwrap_or(rest.len());
            parts.push(&rest[..end]);
            rest = &rest[end..];
        }
    }
    parts.retain(|part| part.len() > 3 || is_digits(part) || !respelling::is_among(FILLERS, part));
    parts
}
