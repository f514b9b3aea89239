//! `tallyline wallet accept` and `watch`: being paid.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use tallyline_protocol::{Currency, Terms};
use tallyline_wallet::{Disposition, Error, Inbox, Inquirer, Mark, Till, Wallet};
use tokio::time::timeout;

use super::common::{CommonArgs, describe, purpose};
use crate::exit::Usage;
use crate::tills;
use crate::wallets::LOCK_WAIT;

const UNDECIDED: &str = "\n  That request has not ended yet. `tallyline request` tells how it does.";
const DOUBTFUL: &str = "\n  Deliver nothing for it. The bank pays back what comes before an account is opened, and has not ruled that out.\n  `tallyline wallet accept` or `watch` asks it again.";

pub(super) async fn accept(common: &CommonArgs, file: &Path, patience: Duration) -> Result<()> {
    let (folder, network) = (common.location.till(), common.location.network()?);
    let account = Wallet::account_in(common.location.folder())?;
    let receipt =
        std::fs::read(file).map_err(|error| Usage(format!("cannot read {}: {error}", file.display())))?;
    let (paid, forwarded) = match Till::open(&folder, network.clone(), account, Mark::START) {
        // The till that is running takes it from here, unless that is about to exit. The bank's credit must not wait for the next.
        Err(Error::InUse(_)) => {
            let paid = Inbox::new(&folder, network.clone(), account).put(&receipt)?;
            let forwarded = timeout(patience, Inquirer::new(network.clone()).forward(&paid.receipt)).await;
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
    let (pays_request, remark) = match disposition {
        Disposition::Unrequested | Disposition::Doubtful => (None, ""),
        Disposition::Undecided => (None, UNDECIDED),
        Disposition::Paid => (Some(true), "\n  It pays that request."),
        _ => (
            Some(false),
            "\n  It has not paid that request. `tallyline wallet watch` says why, and pays back what it must.",
        ),
    };
    json["pays_request"] = json!(pays_request);
    json["disposition"] = json!(disposition);
    common.print(json, format!("{id}\n  {}{remark}", received(network.currency(), terms, disposition)));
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
        let remark = match taking.disposition {
            Disposition::Unrequested | Disposition::Doubtful => "",
            Disposition::Paid => "\n  It pays that request.",
            Disposition::Undecided => UNDECIDED,
            Disposition::Late => "\n  That request had expired, so the till pays it back.",
            Disposition::Duplicate => "\n  That request was paid already, so the till pays it back.",
            Disposition::WrongAmount => "\n  That request is for another amount, so the till pays it back.",
        };
        common.print(
            json,
            format!(
                "{id}\n  #{}: {}{remark}",
                taking.number,
                received(network.currency(), terms, taking.disposition)
            ),
        );
        crate::output::check()?;
    }
    tills::close(till).await;
    Ok(())
}

fn received(currency: &Currency, terms: &Terms, disposition: Disposition) -> String {
    let payment = format!("{} from {}{}", currency.format(terms.amount), terms.payer, purpose(terms));
    match disposition {
        Disposition::Doubtful => format!("doubtful: {payment}{DOUBTFUL}"),
        _ => format!("received {payment}, and it is final"),
    }
}
