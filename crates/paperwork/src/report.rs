//! What became of each payment of a batch, as a CSV file or a pain.002.

use tallyline_protocol::{Currency, PaymentId, Timestamp};

use crate::pain001::{Ids, Origin};
use crate::xml::Xml;
use crate::{Batch, Transfer, amounts, dates, sheet};

/// Where one payment of a batch stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// It is final, by this run of the batch.
    Paid(PaymentId),
    /// It was final before this run.
    PaidBefore(PaymentId),
    /// It is signed, and may still go through.
    Pending(PaymentId),
    /// The wallet failed, for this reason, and cannot say whether it was signed.
    Unknown(String),
    /// It has no payment yet, for this reason. Running the batch again may pay it.
    NotSigned(String),
    /// It was not paid, for this reason, and running the batch again is unlikely to help.
    Failed(String),
}

impl Status {
    /// What the column `state` calls it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Paid(_) | Self::PaidBefore(_) => "confirmed",
            Self::Pending(_) | Self::Unknown(_) => "pending",
            Self::NotSigned(_) => "not_signed",
            Self::Failed(_) => "failed",
        }
    }

    /// More about it, or nothing.
    pub fn detail(&self) -> &str {
        match self {
            Self::Paid(_) => "",
            Self::PaidBefore(_) => "paid before this run",
            Self::Pending(_) => "it may still go through; run the batch again to learn",
            Self::Unknown(why) | Self::NotSigned(why) | Self::Failed(why) => why,
        }
    }

    fn id(&self) -> Option<PaymentId> {
        if let Self::Paid(id) | Self::PaidBefore(id) | Self::Pending(id) = self { Some(*id) } else { None }
    }

    /// What a later run may yet pay is not called rejected, or an office would order it anew under another id.
    fn iso_code(&self) -> &'static str {
        match self {
            Self::Paid(_) | Self::PaidBefore(_) => "ACSC",
            Self::Pending(_) | Self::Unknown(_) | Self::NotSigned(_) => "PDNG",
            Self::Failed(_) => "RJCT",
        }
    }
}

/// One row for each transfer. The report is itself a batch of the same payments, so no number comes just after its amount.
pub fn csv(batch: &Batch, statuses: &[Status]) -> Vec<u8> {
    assert_eq!(batch.transfers.len(), statuses.len(), "each transfer has a status");
    let row = |(Transfer { row, payee, amount, reference, .. }, status): (&Transfer, &Status)| {
        let reference = sheet::cell(&String::from_utf8_lossy(reference.as_bytes())).into_owned();
        let (id, detail) =
            (status.id().map(|id| id.to_string()).unwrap_or_default(), sheet::cell(status.detail()).into());
        vec![
            row.to_string(),
            payee.to_string(),
            reference,
            amount.0.to_string(),
            status.name().to_owned(),
            id,
            detail,
        ]
    };
    sheet::write(&HEADER, batch.transfers.iter().zip(statuses).map(row))
}

const HEADER: [&str; 7] = ["row", "address", "reference", "amount_minor", "state", "id", "detail"];
/// How much of a file [`is_report`] needs.
pub const HEAD_BYTES: u64 = 256;

/// Whether a file that begins so was made by [`csv`] or [`pain002`].
pub fn is_report(head: &[u8]) -> bool {
    let head = String::from_utf8_lossy(head);
    // Earlier releases called that column `amount`.
    let header = head.trim_start_matches('\u{feff}').replacen(",amount,", ",amount_minor,", 1);
    header.starts_with(&HEADER.join(",")) || head.contains(":xsd:pain.002.")
}

/// A `pain.002.001.03` for a `pain.001.001.03`, and otherwise a `pain.002.001.10`.
pub fn pain002(batch: &Batch, statuses: &[Status], currency: &Currency, now: Timestamp) -> Vec<u8> {
    assert_eq!(batch.transfers.len(), statuses.len(), "each transfer has a status");
    let made_up = batch.origin.is_none().then(|| origin_of_a_sheet(batch));
    let origin = batch.origin.as_ref().or(made_up.as_ref()).expect("there is one or the other");
    let name = if origin.message_name.ends_with(".03") { "pain.002.001.03" } else { "pain.002.001.10" };
    let report = |xml: &mut Xml| {
        xml.group("GrpHdr", |xml| {
            xml.text("MsgId", format_args!("TALLYLINE-{}", now.0));
            xml.text("CreDtTm", dates::iso(now));
        });
        xml.group("OrgnlGrpInfAndSts", |xml| {
            xml.text("OrgnlMsgId", format_args!("{:.35}", origin.message_id));
            xml.text("OrgnlMsgNmId", &origin.message_name);
            xml.text("OrgnlNbOfTxs", statuses.len());
            xml.text("OrgnlCtrlSum", amounts::to_plain(currency, batch.total()));
            xml.text("GrpSts", joint_code(statuses));
        });
        let mut rest = statuses;
        for (id, transactions) in &origin.groups {
            let statuses = rest.split_off(..transactions.len()).expect("each transaction is a transfer");
            xml.group("OrgnlPmtInfAndSts", |xml| {
                xml.text("OrgnlPmtInfId", format_args!("{:.35}", id.trim()));
                xml.text("PmtInfSts", joint_code(statuses));
                for (ids, status) in transactions.iter().zip(statuses) {
                    xml.group("TxInfAndSts", |xml| transaction(xml, ids, status));
                }
            });
        }
    };
    Xml::document(name, |xml| xml.group("CstmrPmtStsRpt", report))
}

fn transaction(xml: &mut Xml, ids: &Ids, status: &Status) {
    ids.instr_id.iter().for_each(|id| xml.text("OrgnlInstrId", format_args!("{:.35}", id.trim())));
    xml.text("OrgnlEndToEndId", format_args!("{:.35}", ids.end_to_end_id.trim()));
    xml.text("TxSts", status.iso_code());
    // No element that is meant for an id is long enough for a payment's.
    xml.group("StsRsnInf", |xml| {
        xml.group("Rsn", |xml| xml.text("Cd", "NARR"));
        status.id().iter().for_each(|id| xml.text("AddtlInf", id));
        if !status.detail().is_empty() {
            xml.text("AddtlInf", format_args!("{:.105}", status.detail()));
        }
    });
}

fn joint_code(statuses: &[Status]) -> &'static str {
    let has = |code| statuses.iter().any(|status| status.iso_code() == code);
    match (has("ACSC"), has("PDNG"), has("RJCT")) {
        (true, false, false) => "ACSC",
        (true, ..) => "PART",
        (false, true, _) => "PDNG",
        (false, false, _) => "RJCT",
    }
}

fn origin_of_a_sheet(batch: &Batch) -> Origin {
    let ids = |it: &Transfer| Ids {
        instr_id: Some(it.row.to_string()),
        end_to_end_id: String::from_utf8_lossy(it.reference.as_bytes()).into_owned(),
    };
    let groups = vec![("NOTPROVIDED".to_owned(), batch.transfers.iter().map(ids).collect())];
    Origin {
        message_name: "CSV".to_owned(),
        message_id: "NOTPROVIDED".to_owned(),
        created: String::new(),
        groups,
    }
}
