//! Amounts as people and spreadsheets write them. What could mean two amounts is refused.

use tallyline_protocol::{Amount, Currency, pasted};

use crate::quoted;

/// The signs that spreadsheets put beside amounts, each with the currencies that it may stand for.
const SYMBOLS: [(&str, &str); 5] =
    [("€", "EUR"), ("£", "GBP"), ("$", "USD CAD AUD NZD SGD HKD MXN"), ("¥", "JPY CNY"), ("₹", "INR")];

/// A whole number of minor units, such as `1250`.
pub fn minor(text: &str) -> Result<Amount, String> {
    check_no_exponent(text)?;
    let digits = ungrouped(pasted::trim(text), is_gap).ok_or_else(|| {
        format!("the amount {} is not a whole number of minor units, such as 1250 for 12.50", quoted(text))
    })?;
    positive(text, &digits)
}

/// An amount in the currency's main unit, such as `1234.50`, `1.234,50 €` or `EUR 1 234.5`.
pub fn decimal(currency: &Currency, text: &str) -> Result<Amount, String> {
    let bare = without_unit(currency, text);
    check_no_exponent(bare)?;
    // A mark that comes twice sets thousands apart.
    let point = bare.rfind(['.', ',']).filter(|&at| !bare[..at].contains(&bare[at..=at]));
    let (whole, fraction) = point.map_or((bare, ""), |at| (&bare[..at], &bare[at + 1..]));
    let digits = [is_gap, |it| it == '.', |it| it == ','].into_iter().find_map(|mark| ungrouped(whole, mark));
    let Some(digits) = digits.filter(|_| is_digits(fraction)) else {
        return Err(format!(
            "{} is not a positive amount in {}, such as 1234.50",
            quoted(text),
            currency.code
        ));
    };
    // `1.250` is how a currency of three decimals is printed.
    if currency.decimals < 3 || bare.contains(',') {
        check_not_thousands(currency, text)?;
    }
    scaled(currency, text, &digits, fraction)
}

/// Fails for a number such as `1.2E+11`, which is how a spreadsheet saves one that is too long for its cell.
pub(crate) fn check_no_exponent(text: &str) -> Result<(), String> {
    match text.contains("E+") && text.replace(',', ".").parse::<f64>().is_ok() {
        true => Err(format!(
            "{} is what a spreadsheet makes of a long number, and may have lost digits; format the column so that it shows them all",
            quoted(text)
        )),
        false => Ok(()),
    }
}

/// Whether a sound [`decimal`] could be the start of another amount, as `32` and `3250.5` could, or `1.25` of `1.250,00`.
pub(crate) fn may_be_cut(currency: &Currency, text: &str) -> bool {
    let has_every_decimal = without_unit(currency, text)
        .rsplit_once(['.', ','])
        .is_some_and(|(whole, fraction)| whole.len() > 3 && fraction.len() == usize::from(currency.decimals));
    !units(currency).any(|unit| text.ends_with(unit)) && !has_every_decimal
}

/// Fails if a [`decimal`] has one mark, which could as well set its thousands apart.
pub(crate) fn check_not_thousands(currency: &Currency, text: &str) -> Result<(), String> {
    match without_unit(currency, text).split_once(['.', ',']) {
        Some((whole, rest)) if rest.len() == 3 && whole.len() <= 3 && !whole.starts_with('0') => {
            let advice = match currency.decimals {
                most @ ..3 => format!("with no mark between thousands, and at most {most} decimals"),
                _ => format!("as {whole}{rest} or as {whole}.{rest}0"),
            };
            Err(format!(
                "the amount {} could be {whole}{rest} or {whole} and a fraction; write it {advice}",
                quoted(text)
            ))
        }
        _ => Ok(()),
    }
}

/// Whether a [`decimal`] is written as it is where full stops set thousands apart, such as `12,5` or `1.000.000`.
pub(crate) fn implies_full_stops_in_thousands(text: &str) -> bool {
    text.matches('.').count() > 1 || text.split_once(',').is_some_and(|(_, rest)| !rest.contains(['.', ',']))
}

/// Fails unless this is the currency's code or its sign.
pub(crate) fn check_currency(currency: &Currency, text: &str) -> Result<(), String> {
    let mut names = units(currency).chain((currency.code == "EUR").then_some("euro"));
    match names.any(|name| name.eq_ignore_ascii_case(text)) {
        true => Ok(()),
        false => Err(format!("it is in {}, and this network pays in {}", quoted(text), currency.code)),
    }
}

/// An amount as XML has it: digits, and perhaps a full stop and decimals.
pub fn plain(currency: &Currency, text: &str) -> Result<Amount, String> {
    let number = text.trim().strip_prefix('+').unwrap_or(text.trim());
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if !is_digits(whole) || !is_digits(fraction) {
        return Err(format!("{} is not a positive amount, such as 1234.50", quoted(text)));
    }
    scaled(currency, text, whole, fraction)
}

/// The reverse of [`plain`], for any sum of minor units.
pub fn to_plain(currency: &Currency, minor: u128) -> String {
    let (unit, decimals) = (10u128.pow(currency.decimals.into()), usize::from(currency.decimals));
    if decimals == 0 { minor.to_string() } else { format!("{}.{:0decimals$}", minor / unit, minor % unit) }
}

/// The same with the currency's code, such as `12.50 EUR`.
pub fn readable(currency: &Currency, minor: u128) -> String {
    format!("{} {}", to_plain(currency, minor), currency.code)
}

/// The name of a column of [`decimal`] amounts, such as `amount_eur`.
pub fn column(currency: &Currency) -> String {
    format!("amount_{}", currency.code.to_lowercase())
}

/// Whether two texts could be the halves of one number, such as `12` and `50 €`, `1` and `250.00`, or `12` and `-`.
pub(crate) fn are_halves(currency: &Currency, start: &str, rest: &str) -> bool {
    let rest = without_unit(currency, rest);
    let is_rest = match rest.split_once('.') {
        None => (rest.len() <= 3 && !rest.is_empty() && is_digits(rest)) || ["-", "--", "–"].contains(&rest),
        Some((group, fraction)) => group.len() == 3 && is_digits(group) && is_digits(fraction),
    };
    is_rest && ungrouped(without_unit(currency, start), |it| is_gap(it) || it == '.').is_some()
}

fn units(currency: &Currency) -> impl Iterator<Item = &str> {
    let symbol =
        SYMBOLS.iter().filter(|(_, codes)| codes.contains(&currency.code)).map(|&(symbol, _)| symbol);
    symbol.chain([&*currency.code])
}

fn without_unit<'a>(currency: &Currency, text: &'a str) -> &'a str {
    units(currency).fold(pasted::trim(text), |text, unit| {
        text.strip_prefix(unit).or(text.strip_suffix(unit)).unwrap_or(text).trim()
    })
}

fn scaled(currency: &Currency, text: &str, whole: &str, fraction: &str) -> Result<Amount, String> {
    let (fraction, decimals) = (fraction.trim_end_matches('0'), usize::from(currency.decimals));
    if fraction.len() > decimals {
        return Err(format!(
            "the amount {} has more than the {decimals} decimals of {}",
            quoted(text),
            currency.code
        ));
    }
    positive(text, &format!("0{whole}{fraction:0<decimals$}"))
}

fn positive(text: &str, digits: &str) -> Result<Amount, String> {
    match digits.parse() {
        Ok(0) => Err(format!("the amount {} is zero, and a payment must be more", quoted(text))),
        Ok(minor) => Ok(Amount(minor)),
        Err(_) => Err(format!("the amount {} is too large", quoted(text))),
    }
}

/// The digits of a whole number, whose thousands may be set apart by such a mark.
fn ungrouped(text: &str, is_mark: fn(char) -> bool) -> Option<String> {
    let groups: Vec<_> = text.split(is_mark).collect();
    let is_even = groups.len() == 1 || (groups[0].len() <= 3 && groups[1..].iter().all(|it| it.len() == 3));
    Some(groups.concat()).filter(|digits| is_even && !groups[0].is_empty() && is_digits(digits))
}

fn is_gap(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\'' | '’')
}

pub(crate) fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}
