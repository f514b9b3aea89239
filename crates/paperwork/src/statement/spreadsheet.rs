//! A statement as CSV. Its first and last rows are the balances.

use tallyline_protocol::{Currency, Timestamp};

use super::{Heading, Layout, Line};
use crate::{amounts, dates, sheet};

/// Money out is negative, and each row has the balance after it.
#[derive(Default)]
pub struct Spreadsheet {
    balance: i128,
}

impl Layout for Spreadsheet {
    fn begin(&mut self, heading: &Heading) -> Vec<u8> {
        self.balance = heading.opening;
        let amount = amounts::column(&heading.currency);
        let balance = amount.replace("amount", "balance");
        let header = [
            "booked_at",
            "kind",
            &amount,
            &balance,
            "reference",
            "account",
            "other_party",
            "id",
            "pays_back",
        ];
        let opening = balance_row(heading, "opening_balance", heading.period.start, heading.opening);
        // The byte order mark is always written, since a later row may need it.
        [sheet::BYTE_ORDER_MARK, &sheet::rows([header]), &opening].concat()
    }

    fn lines(&mut self, heading: &Heading, lines: &[Line]) -> Vec<u8> {
        sheet::rows(lines.iter().map(|line| {
            self.balance += line.change();
            let ((account, other), pays_back) = (line.parties(), line.payment.pays_back());
            let reference =
                if pays_back.is_some() { String::new() } else { line.payment.reference.to_string() };
            [
                dates::iso(line.booked_at),
                line.payment.kind.name().to_owned(),
                signed(&heading.currency, line.change()),
                signed(&heading.currency, self.balance),
                sheet::cell(&reference).into_owned(),
                account.to_string(),
                other.to_string(),
                line.payment.id.to_string(),
                pays_back.map(|id| id.to_string()).unwrap_or_default(),
            ]
        }))
    }

    fn end(&mut self, heading: &Heading) -> Vec<u8> {
        balance_row(heading, "closing_balance", heading.last(), heading.closing)
    }
}

fn balance_row(heading: &Heading, kind: &str, time: Timestamp, balance: i128) -> Vec<u8> {
    let account = heading.account.map(|account| account.to_string()).unwrap_or_default();
    sheet::rows([[
        &dates::iso(time),
        kind,
        "",
        &signed(&heading.currency, balance),
        "",
        &account,
        "",
        "",
        "",
    ]])
}

fn signed(currency: &Currency, minor: i128) -> String {
    let digits = amounts::to_plain(currency, minor.unsigned_abs());
    if minor < 0 { format!("-{digits}") } else { digits }
}
