//! References that a spreadsheet saves in another spelling, under which they would be paid again.
//!
//! A whole number that has lost its leading zeros needs no rule here, since a wallet refuses it as a look-alike.

use crate::amounts::is_digits;
use crate::{cell_dates, quoted};

/// As spreadsheets shorten them in English, German, Dutch, French, Italian, Spanish, Portuguese, the Scandinavian languages and Polish.
const MONTHS: &str = "jan feb mar apr may jun jul aug sep sept oct nov dec jän mär mrz mai okt dez mrt mei janv févr mars avr \
                      juin juil août déc gen mag giu lug ago set ott dic ene abr fev out maj des \
                      sty lut kwi cze lip sie wrz paź lis gru";

/// The longer names in English and German.
const LONG_MONTHS: &str = "january february march april june july august september october november december \
                           januar februar märz juni juli oktober dezember";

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

/// What stays of a number or a day, however a program pads and separates it, or adds a midnight or decimals of zero. Two references
/// that have one of these in common may be the same.
pub(crate) fn values(text: &str) -> Vec<String> {
    const GROUPING: [char; 7] = [',', '.', '\'', '’', ' ', '\u{a0}', '\u{202f}'];
    let text = without_midnight(text);
    let text = text.strip_suffix('Z').filter(|it| it.split('-').count() == 3).unwrap_or(text);
    let mut values = Vec::new();
    let is_a_time = text.contains(':');
    let is_of_a_value = |it: char| {
        it.is_ascii_digit()
            || GROUPING.contains(&it)
            || "-+/:".contains(it)
            || (is_a_time && "TZ".contains(it))
    };
    let parts = Vec::from_iter(text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()));
    let may_be_a_day = is_a_value(text) && !parts.iter().any(|it| it.len() == 3 && is_digits(it));
    if let Some(day) = Some(text).filter(|_| may_be_a_day).and_then(cell_dates::typed) {
        // A month becomes its first day, but is not the same as its invoice 001.
        values.extend((day.day() == 1).then(|| format!("month {} {}", day.year(), day.month())));
        values.extend((parts.len() != 2).then(|| format!("{} {} {}", day.year(), day.month(), day.day())));
    }
    if !text.starts_with(|it: char| it.is_ascii_digit()) || !text.chars().all(is_of_a_value) {
        return values;
    }
    if let [year, month, "1" | "01"] = parts[..] {
        values.push(format!("month {year} {}", month.trim_start_matches('0')));
    }
    let numbers = |text: &str| {
        let runs = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let joined = Vec::from_iter(runs.map(|it| it.trim_start_matches('0'))).join(" ");
        let has_idle_zeros = is_a_time || text.trim_end_matches('0').ends_with(['.', ',']);
        if has_idle_zeros { joined.trim_end().to_owned() } else { joined }
    };
    let whole = text.strip_suffix("00").and_then(|it| it.strip_suffix(['.', ','])).unwrap_or(text);
    let groups = Vec::from_iter(whole.split(GROUPING));
    let has_thousands =
        groups.len() > 1 && groups[0].len() <= 3 && groups[1..].iter().all(|it| it.len() == 3);
    values.push(numbers(text));
    values.extend(has_thousands.then(|| numbers(&groups.concat())));
    values
}

pub(crate) fn without_midnight(text: &str) -> &str {
    let is_midnight = |time: &str| {
        ["12:00:00 AM", "12:00 AM"].contains(&time)
            || (time.contains(':') && time.chars().all(|it| "0:.+Z".contains(it)))
    };
    text.match_indices([' ', 'T'])
        .find(|(at, _)| is_midnight(&text[at + 1..]))
        .map_or(text, |(at, _)| &text[..at])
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

/// The reverse: what a spreadsheet makes of a number, as it cuts those digits off or rounds them away.
pub(crate) fn after_lost_digits(text: &str) -> Vec<String> {
    let lost = text.trim_start_matches('0').len().saturating_sub(15);
    let Some(number) = text.parse::<u64>().ok().filter(|_| (1..=MOST_DIGITS_TRIED).contains(&lost)) else {
        return Vec::new();
    };
    let unit = 10u64.pow(lost as u32);
    [number, number + unit / 2].map(|it| (it / unit * unit).to_string()).into()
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
