//! A statement as ISO 20022's camt.053.001.08.
//!
//! No element that is meant for an account's or a payment's id is long enough for ours. So those hold its start, and the whole
//! is in `Prxy/Id` or in `AddtlNtryInf`.

use tallyline_protocol::{Account, Currency, Timestamp};

use super::{Heading, Layout, Line, Particulars};
use crate::xml::Xml;
use crate::{Category, amounts, dates};

const MAX_ID_CHARACTERS: usize = 35;
const MAX_REMITTANCE_CHARACTERS: usize = 140;

/// One `Stmt`, with an `Ntry` for each line.
pub struct Camt053;

impl Layout for Camt053 {
    fn begin(&mut self, heading: &Heading) -> Vec<u8> {
        let mut xml = Xml::begin("camt.053.001.08");
        xml.open("BkToCstmrStmt");
        xml.group("GrpHdr", |xml| {
            xml.text("MsgId", &heading.id);
            xml.text("CreDtTm", dates::iso(heading.written_at));
        });
        xml.open("Stmt");
        xml.text("Id", &heading.id);
        xml.text("CreDtTm", dates::iso(heading.written_at));
        xml.group("FrToDt", |xml| {
            xml.text("FrDtTm", dates::iso(heading.period.start));
            xml.text("ToDtTm", dates::iso(heading.last()));
        });
        xml.group("Acct", |xml| {
            let address = heading.account.map(|account| account.to_string());
            other_id(xml, address.as_deref().unwrap_or(&format!("BANK-{}", heading.bank)));
            xml.text("Ccy", &heading.currency.code);
            address.iter().for_each(|address| xml.group("Prxy", |xml| xml.text("Id", address)));
            xml.group("Svcr", |xml| {
                xml.group("FinInstnId", |xml| {
                    if !heading.bank_name.is_empty() {
                        xml.text("Nm", format_args!("{:.140}", heading.bank_name));
                    }
                });
            });
        });
        balance(&mut xml, &heading.currency, "OPBD", heading.opening, heading.period.start);
        balance(&mut xml, &heading.currency, "CLBD", heading.closing, heading.last());
        xml.into_bytes()
    }

    fn lines(&mut self, heading: &Heading, lines: &[Line]) -> Vec<u8> {
        let mut xml = Xml::default();
        lines.iter().for_each(|line| xml.group("Ntry", |xml| entry(xml, &heading.currency, line)));
        xml.into_bytes()
    }

    fn end(&mut self, _: &Heading) -> Vec<u8> {
        let mut xml = Xml::default();
        xml.close("Stmt");
        xml.close("BkToCstmrStmt");
        xml.end()
    }
}

fn balance(xml: &mut Xml, currency: &Currency, code: &str, minor: i128, time: Timestamp) {
    xml.group("Bal", |xml| {
        xml.group("Tp", |xml| xml.group("CdOrPrtry", |xml| xml.text("Cd", code)));
        amount(xml, currency, minor);
        xml.group("Dt", |xml| xml.text("Dt", dates::date(time)));
    });
}

fn entry(xml: &mut Xml, currency: &Currency, line: &Line) {
    let Particulars { id, kind, timestamp, .. } = line.payment;
    let id = id.to_string();
    amount(xml, currency, line.change());
    xml.group("Sts", |xml| xml.text("Cd", "BOOK"));
    xml.group("BookgDt", |xml| xml.text("DtTm", dates::iso(line.booked_at)));
    xml.group("ValDt", |xml| xml.text("Dt", dates::date(timestamp)));
    // A payment within the bank has two lines, and importers drop a line whose reference they have seen.
    xml.text("AcctSvcrRef", format_args!("{id:.32}-{}", if line.is_debit { 'D' } else { 'C' }));
    xml.group("BkTxCd", |xml| {
        let (family, member) = match kind {
            Category::Deposit | Category::Withdrawal => (if line.is_debit { "MDOP" } else { "MCOP" }, "OTHR"),
            Category::PayBack => (if line.is_debit { "RRCT" } else { "IRCT" }, "RRTN"),
            _ => (if line.is_debit { "IRCT" } else { "RRCT" }, "DMCT"),
        };
        xml.group("Domn", |xml| {
            xml.text("Cd", "PMNT");
            xml.group("Fmly", |xml| {
                xml.text("Cd", family);
                xml.text("SubFmlyCd", member);
            });
        });
        xml.group("Prtry", |xml| xml.text("Cd", kind.name()));
    });
    xml.group("NtryDtls", |xml| xml.group("TxDtls", |xml| details(xml, currency, line)));
    xml.text("AddtlNtryInf", id);
}

fn details(xml: &mut Xml, currency: &Currency, line: &Line) {
    let Particulars { payer, payee, reference, .. } = line.payment;
    let text = line.payment.pays_back().map_or_else(|| reference.to_string(), |id| format!("pays back {id}"));
    let characters: Vec<_> = text.chars().collect();
    // It is what a pain.001 named the payment, so that its sender can match the two.
    let is_an_id = (1..=MAX_ID_CHARACTERS).contains(&characters.len());
    xml.group("Refs", |xml| xml.text("EndToEndId", if is_an_id { &text } else { "NOTPROVIDED" }));
    amount(xml, currency, line.change());
    xml.group("RltdPties", |xml| {
        account(xml, "DbtrAcct", payer);
        account(xml, "CdtrAcct", payee);
    });
    if !characters.is_empty() {
        let parts = characters.chunks(MAX_REMITTANCE_CHARACTERS);
        xml.group("RmtInf", |xml| parts.for_each(|part| xml.text("Ustrd", String::from_iter(part))));
    }
}

fn account(xml: &mut Xml, name: &str, account: Account) {
    let address = account.to_string();
    xml.group(name, |xml| {
        other_id(xml, &address);
        xml.group("Prxy", |xml| xml.text("Id", &address));
    });
}

fn other_id(xml: &mut Xml, id: &str) {
    xml.group("Id", |xml| xml.group("Othr", |xml| xml.text("Id", format_args!("{id:.34}"))));
}

fn amount(xml: &mut Xml, currency: &Currency, minor: i128) {
    xml.amount("Amt", &currency.code, &amounts::to_plain(currency, minor.unsigned_abs()));
    xml.text("CdtDbtInd", if minor < 0 { "DBIT" } else { "CRDT" });
}
