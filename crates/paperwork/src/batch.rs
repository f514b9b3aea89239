//! A file of payments to make.

use foldhash::HashMap;
use tallyline_protocol::{Account, Currency, Reference, Timestamp, appearance, pasted};

use crate::pain001::{self, Origin};
use crate::sheet::{Row, Sheet};
use crate::transfer::{MAX_TRANSFERS, Transfer, reference, too_many};
use crate::{Directory, Faults, amounts, cell_dates, dates, garbling, quoted, respelling};

/// The longest file.
pub const MAX_BYTES: u64 = 512 << 20;

/// The columns that say in what a row is to be paid, and those that say from when. Encodings make anything of an `ä`, so a name
/// is known by its other letters.
const CURRENCY_COLUMNS: &str =
    "currency currency_code payment_currency ccy whrung wahrung waehrung devise divisa moneda";
const DATE_COLUMNS: &str = "execution_date requested_execution_date payment_date pay_date value_date \
                            ausfhrungsdatum ausfuhrungsdatum ausfuehrungsdatum";

/// A whole file, in which every payment is well formed and no two name the same bill.
#[derive(Clone, Debug)]
pub struct Batch {
    /// In the file's order.
    pub transfers: Vec<Transfer>,
    pub(crate) origin: Option<Origin>,
}

impl Batch {
    /// Reads a CSV file or a pain.001 that `payer` is to pay at `now`.
    pub fn read(
        file: &[u8],
        currency: &Currency,
        directory: &Directory,
        payer: Account,
        now: Timestamp,
    ) -> Result<Self, Faults> {
        let text = pasted::file(file);
        let batch = match text.trim_ascii_start().starts_with(b"<") {
            true => {
                let (transfers, origin) = pain001::read(file, currency, directory, payer, now)?;
                Self { transfers, origin: Some(origin) }
            }
            false => read_sheet(&text, currency, directory, now)?,
        };
        if batch.transfers.is_empty() {
            return Err("it has no payments".to_owned().into());
        }
        let (mut faults, mut bills) = (Faults::default(), HashMap::default());
        for it in &batch.transfers {
            let name = appearance(respelling::unmarked(&String::from_utf8_lossy(it.reference.as_bytes())));
            if let Some(earlier) = bills.insert((it.payee, name), it) {
                let (place, earlier) = (batch.place(it), batch.place(earlier));
                faults.add(format_args!("{place}: it has the payee and reference of {earlier}, so only one would be paid; give each its own reference"));
            }
        }
        faults.check().map(|()| batch)
    }

    /// The references that a spreadsheet may have turned into a transfer's, such as `2027-01-05` for `46392`, or `'1001` for
    /// `1001` and the reverse. A transfer is not new if one of them has a payment.
    pub fn other_spellings(&self, transfer: &Transfer) -> Vec<Reference> {
        let Some(text) = transfer.reference.as_text() else { return Vec::new() };
        let mut spellings = garbling::encoded_otherwise(text);
        // No spreadsheet saves a pain.001. `Precedents` compares it with what a spreadsheet may have paid.
        if self.origin.is_none() {
            spellings.extend(respelling::marked_otherwise(text));
            spellings.extend(cell_dates::spellings(respelling::unmarked(text)));
            spellings.extend(respelling::before_lost_digits(text));
        }
        spellings.iter().filter(|&it| it != text).filter_map(|it| Reference::new(it.as_bytes())).collect()
    }

    /// Where a transfer is in the file, for a message.
    pub fn place(&self, transfer: &Transfer) -> String {
        format!("{} {}", if self.origin.is_some() { "transaction" } else { "row" }, transfer.row)
    }
}

fn read_sheet(
    file: &[u8],
    currency: &Currency,
    directory: &Directory,
    now: Timestamp,
) -> Result<Batch, Faults> {
    let in_decimals = amounts::column(currency);
    let sheet = Sheet::new(file, &["address", "iban", "amount", &in_decimals, "reference"])?;
    if sheet.has_more_rows_than(MAX_TRANSFERS) {
        return Err(too_many().into());
    }
    let (addresses, ibans, references) =
        (sheet.column("address")?, sheet.column("iban")?, sheet.required("reference")?);
    addresses.or(ibans).ok_or("the header has no column `address` or `iban`".to_owned())?;
    let (column, is_minor) = match (sheet.column("amount")?, sheet.column(&in_decimals)?) {
        (Some(column), None) => (column, true),
        (None, Some(column)) => (column, false),
        _ => {
            let found = quoted(&sheet.columns().join(", "));
            return Err(format!("the header needs either `amount`, in minor units, or `{in_decimals}`, in decimals; it has {found}").into());
        }
    };
    let all = |names: &str| {
        let plain = |at: usize| sheet.columns()[at].replace(|it: char| !it.is_ascii() || it == '?', "");
        Vec::from_iter((0..sheet.columns().len()).filter(|&at| respelling::is_among(names, &plain(at))))
    };
    let (currencies, days) = (all(CURRENCY_COLUMNS), all(DATE_COLUMNS));
    // An address that is cut fails its checksum, and an IBAN is not in the directory.
    let last_unchecked =
        currencies.iter().chain(&days).fold(column.max(references), |last, &at| last.max(at));
    // Only the other rows show whether `1.250` has three decimals.
    let mut has_full_stops_in_thousands = false;
    if currency.decimals >= 3 && !is_minor {
        _ = sheet.each(|row| {
            row.text(column)
                .map(|it| has_full_stops_in_thousands |= amounts::implies_full_stops_in_thousands(it))
        });
    }
    let read = |row: Row| {
        let cell = |column: Option<usize>| column.map_or(Ok(""), |column| row.text(column));
        let (payee, payees) = match (cell(addresses)?, cell(ibans)?) {
            ("", "") => return Err("it names no payee; if it is a total or a remark, remove it".to_owned()),
            ("", iban) => (directory.find(iban)?, ibans),
            (text, iban) => (directory.confirm(text, iban)?, addresses),
        };
        // A comma in a number moves every later cell to the right, and a row may leave out its last cells. So a row is refused
        // if it is also a payment with two of its cells joined. Nothing before a good payee can have moved.
        for at in payees.map_or(0, |it| it + 1)..references.max(column + 1) {
            let text = |at| row.text(at).unwrap_or_default();
            let is_a_payment_too = || {
                (at >= column || amounts::decimal(currency, text(column + 1)).is_ok())
                    && (at >= references || !text(references + 1).is_empty() || (at == column && !is_minor))
            };
            if amounts::are_halves(currency, text(at), text(at + 1))
                && is_a_payment_too()
                && let Some(whole) = row.joined_with_next(at)
            {
                let what = if at == column { "the amount".to_owned() } else { format!("cell {}", at + 1) };
                return Err(format!(
                    "{what} may be {}, cut at its comma; put it in quotation marks, be it whole or not, or save the file with semicolons",
                    quoted(&whole)
                ));
            }
        }
        for &at in &currencies {
            Some(row.text(at)?)
                .filter(|it| !it.is_empty())
                .map_or(Ok(()), |it| amounts::check_currency(currency, it))?;
        }
        days.iter().try_for_each(|&at| check_due(row.text(at)?, now))?;
        if has_full_stops_in_thousands {
            amounts::check_not_thousands(currency, row.text(column)?)?;
        }
        let amount = match is_minor {
            true => amounts::minor(row.text(column)?)
                .map_err(|fault| format!("{fault}; a column `{in_decimals}` takes decimals"))?,
            false => amounts::decimal(currency, row.text(column)?)?,
        };
        let text = row.text(references)?;
        if !row.is_marked_as_text(references) {
            respelling::check(text)?;
        }
        let reference = reference(text)?;
        if !row.is_whole_through(last_unchecked) {
            return Err("it has no line end, so the file may have been cut short; if the row is whole, add a line end, or make the payee the last column".to_owned());
        }
        Ok(Transfer { row: row.number, payee, amount, reference })
    };
    // Sorting a sheet can move its header down.
    let mut stray = None;
    _ = sheet.titles().each(|row| read(row).map(|transfer| _ = stray.get_or_insert(transfer.row)));
    if let Some(row) = stray {
        return Err(format!("row {row}: it is a payment above the header; move the header up").into());
    }
    let mut transfers = Vec::new();
    sheet.each(|row| read(row).map(|transfer| transfers.push(transfer)))?;
    Ok(Batch { transfers, origin: None })
}

/// Fails unless a row's day has begun, however it is read. An empty cell asks for no day.
fn check_due(cell: &str, now: Timestamp) -> Result<(), String> {
    let is_due = |day: &jiff::civil::Date| dates::due_from(&day.to_string()).map(|from| from <= now);
    let fault = match &cell_dates::readings(cell)[..] {
        _ if cell.is_empty() => return Ok(()),
        [.., latest] if is_due(latest)? => return Ok(()),
        [] => "is not a date such as 2027-01-31".to_owned(),
        [one, .., other] if is_due(one)? => format!("could be {one} or {other}; write it as one of those"),
        _ => "is still to come, and payments are made at once; run it on that day".to_owned(),
    };
    Err(format!("its day of payment, {}, {fault}", quoted(cell)))
}
