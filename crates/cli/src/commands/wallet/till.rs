//! `tallyline wallet accept`, `watch` and `terminal`: being paid.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tallyline_paperwork::dates;
use tallyline_protocol::{Amount, Currency, Terms};
use tallyline_wallet::{Disposition, Error, Inbox, Inquirer, Mark, RequestState, Till};
use tokio::time::timeout;

use super::common::{CommonArgs, describe, purpose};
use crate::exit::Usage;
use crate::tills;
use crate::wallets::LOCK_WAIT;

const DOUBTFUL: &str = "\n  Deliver nothing for it, since it is not known yet whether the shop keeps it. `tallyline wallet accept` or `watch` asks again.";

pub(super) async fn accept(common: &CommonArgs, file: &Path, patience: Duration) -> Result<()> {
    let (folder, network) = (common.location.till(), common.location.network()?);
    let account = tills::account(&common.location)?;
    let receipt = crate::proof_files::read(file)?;
    let (paid, forwarded) = match Till::open(&folder, network.clone(), account, Mark::START) {
        // The till that is running takes it from here, unless that is about to exit. The bank's credit must not wait for the next.
        Err(Error::InUse(_)) => {
            let paid = Inbox::new(&folder, network.clone(), account).put(&receipt)?;
            let inquirer = Inquirer::new(network.clone()).showing(tills::passes(&common.location, &network)?);
            let forwarded = timeout(patience, inquirer.forward(&paid.receipt)).await;
            (paid, forwarded)
        }
        till => {
            let mut till = till?;
            (till.accept(&receipt).await?, timeout(patience, till.forwarded()).await)
        }
    };
    if forwarded.is_err() {
        eprintln!(
            "No archive has taken this till's receipts yet, so the bank may not credit them. They are saved, and `tallyline wallet watch` hands them over."
        );
    }
    let (id, terms) = (paid.confirmation.id(), &paid.receipt.payment().terms);
    let (mut json, requests) = (describe(id, terms), tills::requests(&common.location, &network)?);
    let disposition = requests.disposition(&paid).await?;
    let is_paid = matches!(requests.known_state(terms.reference).await, Ok(RequestState::Paid));
    let (pays_request, remark) = match disposition {
        Disposition::Doubtful if is_paid && requests.would_keep(&paid).await? => (
            Some(true),
            "\n  That request is paid, so deliver once for it. No archive says whether this payment is the one that the shop has kept.",
        ),
        Disposition::Doubtful if is_paid => (
            Some(false),
            "\n  Another payment has paid that request. The till with the key pays one of the two back.",
        ),
        Disposition::Unrequested | Disposition::Doubtful => (None, ""),
        Disposition::Paid => (Some(true), "\n  It pays that request."),
        _ => (
            Some(false),
            "\n  It has not paid that request. `tallyline wallet watch` says why, and pays back what it must.",
        ),
    };
    json["pays_request"] = json!(pays_request);
    json["disposition"] = json!(disposition);
    let shown = if pays_request == Some(true) { Disposition::Paid } else { disposition };
    common.print(json, format!("{id}\n  {}{remark}", received(network.currency(), terms, shown)));
    Ok(())
}

pub(super) async fn watch(common: &CommonArgs, start: Mark, count: Option<u64>) -> Result<()> {
    let network = common.location.network()?;
    // Another command may have the till open for a moment.
    let deadline = Instant::now() + LOCK_WAIT;
    let mut till = tills::open(&common.location, &network, start, Some(deadline)).await?;
    let mut report = std::pin::pin!(tills::report_archives(&till));
    for _ in 0..count.unwrap_or(u64::MAX) {
        let taking = tokio::select! {
            taking = till.next() => taking?,
            never = &mut report => match never {},
        };
        let (id, terms) = (taking.paid.confirmation.id(), &taking.paid.receipt.payment().terms);
        let mut json = describe(id, terms);
        json["number"] = taking.number.into();
        json["mark"] = taking.mark.to_string().into();
        json["timestamp"] = taking.paid.confirmation.timestamp().0.into();
        json["disposition"] = json!(taking.disposition);
        json["returned"] = json!(taking.returned);
        let returned = match taking.returned {
            Some(Amount(0)) => String::new(),
            Some(amount) => format!("\n  {} of it has gone back.", network.currency().format(amount)),
            None => "\n  Too few archives answered to tell whether any of it has gone back.".to_owned(),
        };
        let remark = match taking.disposition {
            Disposition::Unrequested | Disposition::Doubtful => "",
            Disposition::Paid => "\n  It pays that request.",
            Disposition::Late => {
                "\n  It was not made to end by that request's expiry, so the till with the key pays it back."
            }
            Disposition::Duplicate => "\n  Another payment has paid that request.",
            Disposition::GivenUp => "\n  That sale was given up, so the till with the key pays it back.",
            Disposition::WrongAmount => {
                "\n  That request is for another amount, so the till with the key pays it back."
            }
        };
        common.print(
            json,
            format!(
                "{id}  {}\n  #{}: {}{remark}{returned}",
                dates::readable(taking.paid.confirmation.timestamp()),
                taking.number,
                received(network.currency(), terms, taking.disposition)
            ),
        );
        crate::output::check()?;
    }
    tills::close(till).await;
    Ok(())
}

pub(super) async fn terminal(common: &CommonArgs, out: &Path) -> Result<()> {
    ensure!(
        !out.join("key.toml").exists(),
        Usage(format!("{} is a wallet; give the terminal a folder of its own", out.display()))
    );
    let terminal = tills::requests(&common.location, &common.location.network()?)?.terminal().await?;
    terminal.save(out)?;
    common.print(
        json!({"account": terminal.account, "folder": out}),
        format!(
            "{} takes payments for {}, and cannot spend them. Copy it to each terminal.",
            out.display(),
            terminal.account
        ),
    );
    Ok(())
}

fn received(currency: &Currency, terms: &Terms, disposition: Disposition) -> String {
    let payment = format!("{} from {}{}", currency.format(terms.amount), terms.payer, purpose(terms));
    match disposition {
        Disposition::Doubtful => format!("doubtful: {payment}{DOUBTFUL}"),
        _ => format!("received {payment}, and it is final"),
    }
}
