//! A file of payments to make.

use foldhash::HashMap;
use tallyline_protocol::{Account, Currency, Timestamp, pasted};

use crate::pain001::{self, Origin};
use crate::sheet::{Row, Sheet};
use crate::transfer::{MAX_TRANSFERS, Transfer, reference, too_many};
use crate::{Directory, Faults, amounts, cell_dates, dates, is_among, quoted};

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
    /// Reads a CSV file or a pain.001 that `payer` is to pay at `now`. If a `total` is given, its amounts must add up to that.
    pub fn read(
        file: &[u8],
        currency: &Currency,
        directory: &Directory,
        payer: Account,
        now: Timestamp,
        total: Option<u64>,
    ) -> Result<Self, Faults> {
        let text = pasted::file(file);
        let batch = match text.trim_ascii_start().starts_with(b"<") {
            true => {
                let (transfers, origin) = pain001::read(file, currency, directory, payer, now)?;
                Self { transfers, origin: Some(origin) }
            }
            false => read_sheet(&text, currency, directory, now, total.is_some())?,
        };
        if batch.transfers.is_empty() {
            return Err("it has no payments".to_owned().into());
        }
        let (mut faults, mut bills) = (Faults::default(), HashMap::default());
        for it in &batch.transfers {
            if let Some(earlier) = bills.insert((it.payee, it.reference.appearance()), it) {
                let (place, earlier) = (batch.place(it), batch.place(earlier));
                faults.add(format_args!("{place}: it has the payee and reference of {earlier}, so only one would be paid; give each its own reference"));
            }
        }
        if let Some(total) = total.map(u128::from).filter(|&total| total != batch.total()) {
            let [sum, total] =
                [batch.total(), total].map(|it| format!("{it} ({})", amounts::readable(currency, it)));
            faults.add(format_args!("its amounts add up to {sum}, but --total is {total}"));
        }
        faults.check().map(|()| batch)
    }

    /// The sum of its amounts.
    pub fn total(&self) -> u128 {
        self.transfers.iter().map(|it| u128::from(it.amount.0)).sum()
    }

    /// What tells this row from one with its payee and reference in another file: the message's id and time, and the row's day. It
    /// is the same on any machine and with any directory. Wallets store its hash, so the text must never change.
    pub fn edition(&self, transfer: &Transfer) -> Option<String> {
        let day = transfer.day.map(|it| it.to_string());
        let Some(Origin { message_id, created, .. }) = &self.origin else { return day };
        Some(format!("{}\n{created}\n{message_id}", day.unwrap_or_default()))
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
    has_total: bool,
) -> Result<Batch, Faults> {
    let in_decimals = amounts::column(currency);
    let sheet = Sheet::new(file, &["address", "iban", "amount_minor", &in_decimals, "reference"])?;
    if sheet.has_more_rows_than(MAX_TRANSFERS) {
        return Err(too_many().into());
    }
    let (addresses, ibans, references) =
        (sheet.column("address")?, sheet.column("iban")?, sheet.required("reference")?);
    addresses.or(ibans).ok_or("the header has no column `address` or `iban`".to_owned())?;
    let (column, is_minor) = match (
        sheet.column("amount")?,
        sheet.column("amount_minor")?,
        sheet.column(&in_decimals)?,
    ) {
        (None, Some(column), None) => (column, true),
        (None, None, Some(column)) => (column, false),
        (bare, ..) => {
            let (found, sample) = (quoted(&sheet.columns().join(", ")), amounts::readable(currency, 1250));
            let fault = if bare.is_some() { "a column `amount` does not say its unit. " } else { "" };
            return Err(format!(
                "{fault}Give the amounts in one column: `{in_decimals}` if 1250 means 1250 {}, or `amount_minor` if it means {sample}. The header has {found}",
                currency.code
            ).into());
        }
    };
    let all = |names: &str| {
        let plain = |at: usize| sheet.columns()[at].replace(|it: char| !it.is_ascii() || it == '?', "");
        Vec::from_iter((0..sheet.columns().len()).filter(|&at| is_among(names, &plain(at))))
    };
    let (currencies, days) = (all(CURRENCY_COLUMNS), all(DATE_COLUMNS));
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
        let not_before = days
            .iter()
            .try_fold(Timestamp::ZERO, |latest, &at| due_from(row.text(at)?, now).map(|it| it.max(latest)))?;
        // A cut address fails its checksum, and a cut IBAN is not in the directory. But a cut can remove a currency or a day, or make
        // a day an earlier one.
        for (columns, whole_bytes) in [(&currencies, 1), (&days, dates::DATE_BYTES)] {
            if columns
                .iter()
                .any(|&at| !row.is_whole_through(at) && row.text(at).is_ok_and(|it| it.len() < whole_bytes))
            {
                return Err("it has no line end, so the file may have been cut short before the end of its currency or day; if the row is whole, add a line end".to_owned());
            }
        }
        if has_full_stops_in_thousands {
            amounts::check_not_thousands(currency, row.text(column)?)?;
        }
        let amount = match is_minor {
            true => amounts::minor(row.text(column)?)
                .map_err(|fault| format!("{fault}; a column `{in_decimals}` takes decimals"))?,
            false => amounts::decimal(currency, row.text(column)?)?,
        };
        if !has_total
            && !row.is_whole_through(column)
            && (is_minor || amounts::may_be_cut(currency, row.text(column)?))
        {
            return Err("the file ends in its amount, with no line end, so that may have been cut short; give the sum of all rows with --total, or if the row is whole, add a line end".to_owned());
        }
        let (text, marked) = (row.text(references)?, row.marked_text(references)?);
        // Many long numbers are saved as one and the same text, so a new bill would pass for a paid one.
        amounts::check_no_exponent(marked)?;
        Ok(Transfer {
            row: row.number,
            payee,
            amount,
            reference: reference(text)?,
            not_before,
            day: (not_before > Timestamp::ZERO).then(|| dates::local(not_before).date()),
            is_by_directory: cell(addresses)?.is_empty(),
            is_counted: false,
            was_marked: text != marked,
        })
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

/// The earliest start of a row's day. It fails unless that day has begun, however it is read. An empty cell asks for no day.
fn due_from(cell: &str, now: Timestamp) -> Result<Timestamp, String> {
    let start = |day: &jiff::civil::Date| dates::due_from(&day.to_string());
    let is_due = |day| start(day).map(|from| from <= now);
    let days = cell_dates::readings(cell);
    let fault = match &days[..] {
        _ if cell.is_empty() => return Ok(Timestamp::ZERO),
        [.., latest] if is_due(latest)? => return start(&days[0]),
        [] => "is not a date such as 2027-01-31".to_owned(),
        [one, .., other] if is_due(one)? => format!("could be {one} or {other}; write it as one of those"),
        _ => "is still to come, and payments are made at once; run it on that day".to_owned(),
    };
    Err(format!("its day of payment, {}, {fault}", quoted(cell)))
}
