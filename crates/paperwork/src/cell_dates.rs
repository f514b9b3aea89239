//! Dates as spreadsheets save them.

use jiff::civil::{Date, date};

/// The day that a spreadsheet counts from.
const SERIAL_ZERO: Date = date(1899, 12, 30);
/// The serial numbers of the years from 2000 to 2099.
const SERIALS: std::ops::Range<i32> = 36_526..73_051;

/// How people type a day that a spreadsheet then keeps as a date, and the same for a month.
const TYPED_DAYS: [&str; 5] = ["%Y-%m-%d", "%-d %B %Y", "%-d %b %Y", "%d %B %Y", "%d %b %Y"];
const TYPED_MONTHS: [&str; 3] = ["%Y-%m", "%B %Y", "%b %Y"];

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

fn typed(text: &str) -> Option<Date> {
    if let Ok(serial) = text.parse() {
        return SERIALS.contains(&serial).then(|| SERIAL_ZERO + jiff::Span::new().days(serial));
    }
    let month = |format| parse(&format!("%d {format}"), &format!("01 {text}"));
    TYPED_DAYS.iter().find_map(|format| parse(format, text)).or_else(|| TYPED_MONTHS.iter().find_map(month))
}

/// A year of two digits must not pass for one in antiquity, nor for one of the last century.
fn parse(format: &str, text: &str) -> Option<Date> {
    Date::strptime(format, text).ok().filter(|day| (2000..2100).contains(&day.year()))
}
