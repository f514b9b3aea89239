//! Times as people read them, in the machine's time zone, which the variable `TZ` overrides.

use std::ops::Range;

use jiff::Zoned;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use tallyline_protocol::Timestamp;

use crate::amounts::is_digits;
use crate::quoted;

pub(crate) const DATE_BYTES: usize = "2027-01-31".len();

/// Such as `2027-01-08 14:05:09 CET`.
pub fn readable(time: Timestamp) -> String {
    local(time).strftime("%Y-%m-%d %H:%M:%S %Z").to_string()
}

/// Such as `2027-01-08T14:05:09+01:00`.
pub fn iso(time: Timestamp) -> String {
    local(time).strftime("%Y-%m-%dT%H:%M:%S%:z").to_string()
}

/// Such as `2027-01-08T13:05:09.000125Z`. [`span`] reads it back to the microsecond.
pub fn exact(time: Timestamp) -> String {
    local(time).timestamp().to_string()
}

/// Such as `2027-01-08`.
pub fn date(time: Timestamp) -> String {
    local(time).date().to_string()
}

/// From the start of the day with this [`date`] to the start of the next.
pub fn day(date: &str) -> Result<Range<Timestamp>, String> {
    let zone = zone()?;
    let start = |date: Date| {
        let micros = date.to_zoned(zone.clone()).ok()?.timestamp().as_microsecond();
        Some(Timestamp(micros.max(0) as u64))
    };
    // The parser would take a time or a zone too, and drop it.
    let parsed = date.trim().parse::<Date>().ok().filter(|_| date.trim().len() <= DATE_BYTES);
    let day = parsed.and_then(|date| Some(start(date)?..start(date.tomorrow().ok()?)?));
    day.ok_or_else(|| not_a_date(date))
}

fn not_a_date(text: &str) -> String {
    format!("{} is not a date such as 2027-01-31", quoted(text))
}

/// From when a payment may be made that is asked for at this XML date or time: the start of its [`day`].
///
/// A time with an offset may fall on another day here than the one that it spells. Both days must then have begun, unless the
/// time itself has come.
pub(crate) fn due_from(text: &str) -> Result<Timestamp, String> {
    let date = text.get(..DATE_BYTES).unwrap_or(text);
    let spelled = day(date)?;
    if let Some(rest) = text[date.len()..].strip_prefix("T24:00:00") {
        return due_from(&format!("{}T00:00:00{rest}", self::date(spelled.end)));
    }
    match text.parse::<jiff::Timestamp>() {
        Ok(time) => {
            let time = Timestamp(time.as_microsecond().max(0) as u64);
            Ok(day(&self::date(time))?.start.max(spelled.start.min(time)))
        }
        Err(_) if text.contains('T') && text.parse::<Date>().is_err() => Err(not_a_date(text)),
        Err(_) => Ok(spelled.start),
    }
}

/// The moment that an XML time means. One with no offset is local time, and the later one if the clocks pass it twice.
pub(crate) fn moment(text: &str) -> Option<Timestamp> {
    let local = || TimeZone::system().to_ambiguous_timestamp(text.parse().ok()?).later().ok();
    text.parse().ok().or_else(local).map(|it| Timestamp(it.as_microsecond().max(0) as u64))
}

/// A whole [`day`], or one moment: microseconds since 1970, or a time such as `2027-01-31 16:00` or `2027-01-31T16:00:00+01:00`.
pub fn span(text: &str) -> Result<Range<Timestamp>, String> {
    let text = text.trim();
    let moment = |micros: i64| Timestamp(micros.max(0) as u64)..Timestamp(micros.max(0) as u64);
    let found = match text.rsplit_once(' ') {
        // Fewer digits would be seconds or a date, which must not pass for a moment in 1970.
        _ if is_digits(text) => text.parse().ok().filter(|&it| it == 0 || text.len() >= 15).map(moment),
        _ if text.len() <= DATE_BYTES => zone().map(|_| day(text).ok())?,
        // The parsers would ignore a zone's name.
        _ if text.contains('[') => None,
        // A URL turns the sign of an offset into a space.
        Some((time, offset)) if time.contains([':', 'T']) => {
            format!("{time}+{offset}").parse().ok().map(|it: jiff::Timestamp| moment(it.as_microsecond()))
        }
        _ => match text.parse::<jiff::Timestamp>() {
            Ok(time) => Some(time),
            Err(_) => {
                let zone = zone()?;
                text.parse().and_then(|time| zone.to_ambiguous_timestamp(time).unambiguous()).ok()
            }
        }
        .map(|time| moment(time.as_microsecond())),
    };
    found.ok_or_else(|| {
        format!(
            "{} is not a day such as 2027-01-31, a time such as 2027-01-31T16:00:00+01:00, or microseconds since 1970",
            quoted(text)
        )
    })
}

/// A machine that names no zone is on UTC.
fn zone() -> Result<TimeZone, String> {
    TimeZone::try_system().or_else(|_| match std::env::var_os("TZ") {
        Some(name) => Err(format!(
            "the variable TZ is {name:?}, which is no time zone that this machine knows; set it to one such as Europe/Berlin"
        )),
        None => Ok(TimeZone::UTC),
    })
}

/// A payer chooses its payment's date, so that may be beyond any calendar. In an unknown zone a time is shown as UTC, and says so.
pub(crate) fn local(time: Timestamp) -> Zoned {
    let time = time.0.try_into().ok().and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    time.unwrap_or(jiff::Timestamp::MAX).to_zoned(TimeZone::system())
}
