//! Customer credit transfer initiations: `pain.001.001.03` and `.09`. Only what says whom to pay, how much and when is read.

use foldhash::HashMap;
use serde::Deserialize;
use tallyline_protocol::{Account, Currency, Timestamp, pasted};

use crate::transfer::{reference, too_many};
use crate::{Directory, Faults, MAX_TRANSFERS, Transfer, amounts, dates, quoted, xml};

/// What an `EndToEndId` holds when the payer has none.
const NOT_PROVIDED: &str = "NOTPROVIDED";

/// What a status report must quote of the message.
#[derive(Clone, Debug)]
pub(crate) struct Origin {
    pub message_name: String,
    pub message_id: String,
    /// The text of `CreDtTm`.
    pub created: String,
    /// Each `PmtInfId`, with its transactions' ids.
    pub groups: Vec<(String, Vec<Ids>)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Document {
    cstmr_cdt_trf_initn: Message,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Message {
    grp_hdr: Header,
    pmt_inf: Vec<Group>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Header {
    msg_id: String,
    cre_dt_tm: Option<String>,
    nb_of_txs: String,
    ctrl_sum: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Group {
    pmt_inf_id: String,
    pmt_mtd: String,
    nb_of_txs: Option<String>,
    ctrl_sum: Option<String>,
    reqd_exctn_dt: When,
    dbtr_acct: CashAccount,
    cdt_trf_tx_inf: Vec<Transaction>,
}

/// Version 3 has the date as text, and version 9 in one of two elements.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct When {
    #[serde(rename = "$text")]
    text: Option<String>,
    dt: Option<String>,
    dt_tm: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Transaction {
    pmt_id: Ids,
    amt: AmountChoice,
    cdtr_acct: Option<CashAccount>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Ids {
    pub instr_id: Option<String>,
    pub end_to_end_id: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AmountChoice {
    instd_amt: Option<Money>,
}

#[derive(Deserialize)]
struct Money {
    #[serde(rename = "@Ccy")]
    currency: String,
    #[serde(rename = "$text", default)]
    amount: String,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CashAccount {
    id: AccountId,
    prxy: Option<Identified>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AccountId {
    #[serde(rename = "IBAN")]
    iban: Option<String>,
    othr: Option<Identified>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Identified {
    id: String,
}

pub(crate) fn read(
    file: &[u8],
    currency: &Currency,
    directory: &Directory,
    payer: Account,
    now: Timestamp,
) -> Result<(Vec<Transfer>, Origin), Faults> {
    let text = xml::decode(file)?;
    let message_name = xml::message_name(&text)?;
    if !matches!(&*message_name, "pain.001.001.03" | "pain.001.001.09") {
        return Err(format!(
            "it is a {}, and a batch is a pain.001.001.03 or a pain.001.001.09",
            quoted(&message_name)
        )
        .into());
    }
    if text.matches("CdtTrfTxInf>").count() > 2 * MAX_TRANSFERS {
        return Err(too_many().into());
    }
    let Message { grp_hdr: header, pmt_inf: groups } = parse(&text)?;
    let (mut faults, mut transfers, mut rows) = (Faults::default(), Vec::new(), 1..);
    let message_id = header.msg_id.trim().to_owned();
    let created = header.cre_dt_tm.as_deref().unwrap_or_default().trim().to_owned();
    let made_at = dates::moment(&created).unwrap_or_default();
    // They are counted for each payee, so that moving or removing one payee's transaction renames nobody else's.
    let mut unnamed = HashMap::<Account, usize>::default();
    let mut name =
        |payee| format!("{message_id}/{}", unnamed.entry(payee).and_modify(|it| *it += 1).or_insert(1));
    for group in &groups {
        let first = transfers.len();
        for (transaction, row) in group.cdt_trf_tx_inf.iter().zip(&mut rows) {
            match transaction.transfer(row, &mut name, currency, directory) {
                Ok(transfer) => transfers.push(transfer),
                Err(fault) => faults.add(format_args!(
                    "transaction {row} ({}): {fault}",
                    quoted(&transaction.pmt_id.end_to_end_id)
                )),
            }
        }
        let checked = group.check(&groups[0], directory, payer, now).and_then(|due_from| {
            let own = &mut transfers[first..];
            let day = group.date().get(..dates::DATE_BYTES).and_then(|it| it.parse().ok());
            own.iter_mut().for_each(|it| (it.not_before, it.day) = (due_from.max(made_at), day));
            match own.len() == group.cdt_trf_tx_inf.len() {
                true => check_totals(currency, own, &group.nb_of_txs, &group.ctrl_sum),
                false => Ok(()),
            }
        });
        checked.unwrap_or_else(|fault| {
            faults.add(format_args!("PmtInf {}: {fault}", quoted(&group.pmt_inf_id)))
        });
    }
    faults.check()?;
    check_totals(currency, &transfers, &Some(header.nb_of_txs), &header.ctrl_sum)
        .map_err(|fault| format!("GrpHdr: {fault}"))?;
    let ids =
        |group: Group| (group.pmt_inf_id, group.cdt_trf_tx_inf.into_iter().map(|it| it.pmt_id).collect());
    let origin = Origin { message_name, message_id, created, groups: groups.into_iter().map(ids).collect() };
    Ok((transfers, origin))
}

fn parse(text: &str) -> Result<Message, String> {
    let mut reader = quick_xml::de::Deserializer::from_str(text);
    let document = Document::deserialize(&mut reader);
    let read = reader.get_ref().get_ref().buffer_position() as usize;
    let line = || 1 + text.as_bytes()[..read.min(text.len())].iter().filter(|&&byte| byte == b'\n').count();
    match document {
        Ok(_) if text.get(read..).is_some_and(|rest| rest.contains("CdtTrfTxInf>")) => {
            Err(format!("line {}: a second message follows the first; give each a file", line()))
        }
        Ok(document) => Ok(document.cstmr_cdt_trf_initn),
        Err(error) => Err(format!("line {}: {error}", line())),
    }
}

fn check_totals(
    currency: &Currency,
    transfers: &[Transfer],
    count: &Option<String>,
    sum: &Option<String>,
) -> Result<(), String> {
    if let Some(count) = count.as_ref().filter(|it| it.trim().parse() != Ok(transfers.len())) {
        return Err(format!("NbOfTxs is {}, but there are {} transactions", quoted(count), transfers.len()));
    }
    let total: u128 = transfers.iter().map(|it| u128::from(it.amount.0)).sum();
    match sum {
        Some(sum) if amounts::plain(currency, sum).map(|it| it.0.into()) != Ok(total) => Err(format!(
            "CtrlSum is {}, but the amounts add up to {}",
            quoted(sum),
            amounts::to_plain(currency, total)
        )),
        _ => Ok(()),
    }
}

impl Group {
    fn date(&self) -> &str {
        let When { text, dt, dt_tm } = &self.reqd_exctn_dt;
        dt.as_ref().or(dt_tm.as_ref()).or(text.as_ref()).map_or("", |date| date.trim())
    }

    /// Returns the time from which it may be paid.
    fn check(
        &self,
        first: &Self,
        directory: &Directory,
        payer: Account,
        now: Timestamp,
    ) -> Result<Timestamp, String> {
        if !matches!(self.pmt_mtd.trim(), "TRF" | "TRA") {
            return Err(format!("its PmtMtd is {}, and only transfers can be paid", quoted(&self.pmt_mtd)));
        }
        match self.dbtr_acct.known(directory).map_err(|fault| format!("its DbtrAcct: {fault}"))? {
            Some(debtor) if debtor != payer => {
                return Err(format!("it is to be paid from {debtor}, which is not this wallet"));
            }
            Some(_) if first.dbtr_acct.account(directory).is_ok() => {}
            _ if self.dbtr_acct != first.dbtr_acct => {
                return Err(
                    "its DbtrAcct is not that of the first PmtInf, and a batch is paid from one account"
                        .to_owned(),
                );
            }
            _ => {}
        }
        let date = self.date();
        let due_from = dates::due_from(date)?;
        if due_from > now {
            return Err(format!(
                "its ReqdExctnDt is {}, and payments are made at once; run it on that day",
                quoted(date)
            ));
        }
        Ok(due_from)
    }
}

impl Transaction {
    fn transfer(
        &self,
        row: usize,
        name: impl FnOnce(Account) -> String,
        currency: &Currency,
        directory: &Directory,
    ) -> Result<Transfer, String> {
        let money = self.amt.instd_amt.as_ref().ok_or("it has no InstdAmt")?;
        amounts::check_currency(currency, &money.currency)?;
        let account = self.cdtr_acct.as_ref().ok_or("it has no CdtrAcct")?;
        let (payee, id) = (account.account(directory)?, self.pmt_id.end_to_end_id.trim());
        // Remittance text such as "Salary" comes again each month, so it cannot name a bill.
        let is_counted = pasted::code(id).eq_ignore_ascii_case(NOT_PROVIDED);
        let reference = if is_counted { reference(&name(payee))? } else { reference(id)? };
        Ok(Transfer {
            row,
            payee,
            amount: amounts::plain(currency, &money.amount)?,
            reference,
            not_before: Timestamp::ZERO,
            day: None,
            is_by_directory: account.address().is_none(),
            is_counted,
            was_marked: false,
        })
    }
}

impl CashAccount {
    fn account(&self, directory: &Directory) -> Result<Account, String> {
        match (self.known(directory)?, &self.id.iban) {
            (Some(account), _) => Ok(account),
            (None, Some(iban)) => directory.find(iban),
            (None, None) => Err("its account has neither an IBAN nor an address".to_owned()),
        }
    }

    /// An address is longer than the schema lets `Othr` be, so a valid file can carry one only as a proxy.
    fn address(&self) -> Option<&str> {
        let mut ids = self.prxy.iter().chain(&self.id.othr).map(|it| it.id.trim());
        ids.find(|id| id.get(..3).is_some_and(|it| it.eq_ignore_ascii_case("tl1")))
    }

    /// Nothing if it has neither an address nor an IBAN that is listed.
    fn known(&self, directory: &Directory) -> Result<Option<Account>, String> {
        match (self.address(), &self.id.iban) {
            (Some(text), iban) => directory.confirm(text, iban.as_deref().unwrap_or_default()).map(Some),
            (None, iban) => Ok(iban.as_ref().and_then(|iban| directory.find(iban).ok())),
        }
    }
}
