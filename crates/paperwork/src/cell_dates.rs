//! Dates as spreadsheets save them.

use jiff::civil::{Date, date};

/// The day that a spreadsheet counts from.
const SERIAL_ZERO: Date = date(1899, 12, 30);
/// The serial numbers of the years from 2000 to 2099.
const SERIALS: std::ops::Range<i32> = 36_526..73_051;

/// How people type a day that a spreadsheet then keeps as a date, and the same for a month.
const TYPED_DAYS: [&str; 5] = ["%Y-%m-%d", "%-d %B %Y", "%-d %b %Y", "%d %B %Y", "%d %b %Y"];
const TYPED_MONTHS: [&str; 3] = ["%Y-%m", "%B %Y", "%b %Y"];
/// More of both, which a spreadsheet turns into dates, though no cell is read by them.
const ALSO_TYPED_DAYS: [&str; 3] = ["%B %-d, %Y", "%b %-d, %Y", "%-d. %B %Y"];
const ALSO_TYPED_MONTHS: [&str; 8] =
    ["%m/%Y", "%m.%Y", "%m-%Y", "%Y/%m", "%-m/%Y", "%-m.%Y", "%-m-%Y", "%Y/%-m"];

/// What `%B` stands for, in each of some languages.
const MONTH_NAMES: [&str; 6] = [
    "January February March April May June July August September October November December",
    "Januar Februar März April Mai Juni Juli August September Oktober November Dezember",
    "janvier février mars avril mai juin juillet août septembre octobre novembre décembre",
    "gennaio febbraio marzo aprile maggio giugno luglio agosto settembre ottobre novembre dicembre",
    "enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre",
    "januari februari maart april mei juni juli augustus september oktober november december",
];

/// Every day that a cell may mean. `01/02/2027` is another in Britain than in America.
pub(crate) fn readings(cell: &str) -> Vec<Date> {
    if let Some(day) = typed(cell) {
        return vec![day];
    }
    let text = cell.split([' ', 'T']).next().unwrap_or(cell);
    let formats =
        ["%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y", "%d-%b-%Y", "%Y-%m-%d", "%Y/%m/%d"];
    let formats = formats.into_iter().flat_map(|it| [it.to_owned(), it.replace('Y', "y")]);
    let formats = formats.chain(["%Y%m%d".to_owned()]);
    let mut days = Vec::from_iter(formats.filter_map(|format| parse(&format, text)));
    days.sort();
    days.dedup();
    days
}

/// If this is a day or a month, all that it may have been typed as, and the number that is saved if its cell loses its format.
pub(crate) fn spellings(text: &str) -> Vec<String> {
    let Some(day) = typed(text.trim_end_matches(" 00:00:00")) else { return Vec::new() };
    let months = TYPED_MONTHS.iter().chain(&ALSO_TYPED_MONTHS).filter(|_| day.day() == 1);
    let names = MONTH_NAMES.iter().filter_map(|names| names.split(' ').nth(day.month() as usize - 1));
    let mut spellings = Vec::new();
    for format in TYPED_DAYS.iter().chain(&ALSO_TYPED_DAYS).chain(months) {
        spellings.extend(names.clone().map(|name| day.strftime(&format.replace("%B", name)).to_string()));
    }
    spellings.dedup();
    spellings.push((day - SERIAL_ZERO).get_days().to_string());
    spellings
}

pub(crate) fn typed(text: &str) -> Option<Date> {
    if let Ok(serial) = text.parse() {
        return SERIALS.contains(&serial).then(|| SERIAL_ZERO + jiff::Span::new().days(serial));
    }
    let month = |format| parse(&format!("%d {format}"), &format!("01 {text}"));
    TYPED_DAYS.iter().find_map(|format| parse(format, text)).or_else(|| TYPED_MONTHS.iter().find_map(month))
}

/// The one month whose name begins with this word, of three letters or more.
pub(crate) fn month(word: &str) -> Option<i8> {
    let word = Some(word.to_lowercase()).filter(|it| it.len() >= 3 && !it.contains(char::is_numeric))?;
    let begins = |name: &str| name.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(&word));
    let all = MONTH_NAMES.iter().flat_map(|names| names.split(' ').zip(1..));
    let mut months = all.filter(|(name, _)| begins(name)).map(|(_, month)| month);
    months.next().filter(|&first| months.all(|other| other == first))
}

/// A year of two digits must not pass for one in antiquity, nor for one of the last century.
fn parse(format: &str, text: &str) -> Option<Date> {
    Date::strptime(format, text).ok().filter(|day| (2000..2100).contains(&day.year()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_date_may_have_been_typed_as_a_month_or_in_another_language() {
        for (typed, saved) in [
            ("01/2027", "46388"),
            ("02/2027", "2027-02-01"),
            ("März 2027", "46447"),
            ("04.2027", "46478"),
            ("2027/06", "46539"),
            ("7-2027", "2027-07-01"),
            ("août 2027", "2027-08-01 00:00:00"),
            ("September 5, 2027", "46635"),
        ] {
            assert!(spellings(saved).contains(&typed.to_owned()), "{typed} as {saved}");
        }
        assert!(!spellings("2027-01-02").contains(&"01/2027".to_owned()));
    }
}
