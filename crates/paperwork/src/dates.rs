//! Times as people read them, in the machine's time zone, which the variable `TZ` overrides.

use std::ops::Range;

use jiff::Zoned;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use tallyline_protocol::Timestamp;

use crate::quoted;

/// Such as `2027-01-08 14:05:09 CET`.
pub fn readable(time: Timestamp) -> String {
    local(time).strftime("%Y-%m-%d %H:%M:%S %Z").to_string()
}

/// Such as `2027-01-08T14:05:09+01:00`.
pub fn iso(time: Timestamp) -> String {
    local(time).strftime("%Y-%m-%dT%H:%M:%S%:z").to_string()
}

/// Such as `2027-01-08`.
pub fn date(time: Timestamp) -> String {
    local(time).date().to_string()
}

/// From the start of the day with this [`date`] to the start of the next.
pub fn day(date: &str) -> Result<Range<Timestamp>, String> {
    let start = |date: Date| {
        let micros = date.to_zoned(TimeZone::system()).ok()?.timestamp().as_microsecond();
        Some(Timestamp(micros.max(0) as u64))
    };
    let day =
        date.trim().parse::<Date>().ok().and_then(|date| Some(start(date)?..start(date.tomorrow().ok()?)?));
    day.ok_or_else(|| format!("{} is not a date such as 2027-01-31", quoted(date)))
}

/// A payer chooses its payment's date, so that may be beyond any calendar.
fn local(time: Timestamp) -> Zoned {
    let time = time.0.try_into().ok().and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    time.unwrap_or(jiff::Timestamp::MAX).to_zoned(TimeZone::system())
}
