//! `tallyline wallet list`: the money that has come in and gone out.

use anyhow::Result;
use serde_json::json;
use tallyline_paperwork::dates;
use tallyline_protocol::{Account, MAX_LIFETIME, Timestamp};
use tallyline_wallet::{Error, Inquirer, OutgoingPayment, PaymentState, Wallet};

use super::common::{CommonArgs, describe, purpose};
use crate::exit::Usage;

/// How many payments a person is shown who has not said.
const SCREENFUL: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    common: CommonArgs,
    /// What the wallet lacks comes from the archives, and each receipt is verified [default: all, or out with --json]
    #[arg(long)]
    direction: Option<Direction>,
    /// The first day, such as 2027-01-31
    #[arg(long, value_name = "DATE")]
    since: Option<String>,
    /// Show only the latest so many [default: 50, or all with --since or --json]
    #[arg(long, value_name = "N")]
    last: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Direction {
    In,
    Out,
    All,
}

pub async fn run(Args { common, direction, since, last }: Args) -> Result<()> {
    let direction = direction.unwrap_or(if common.json { Direction::Out } else { Direction::All });
    let most = last.unwrap_or(if common.json || since.is_some() { usize::MAX } else { SCREENFUL });
    let since =
        since.map_or(Ok(Timestamp::ZERO), |date| dates::day(&date).map(|day| day.start)).map_err(Usage)?;
    let (network, account) = (common.location.network()?, crate::tills::account(&common.location)?);
    let mut rows = Vec::new();
    if direction != Direction::In {
        let wallet = common.look().await?;
        // Only the archives know of withdrawals, of other devices' payments, and of receipts that came after a kill.
        // A wallet that is behind may have its whole history to read, and is told to restore itself instead.
        match if wallet.is_behind() && wallet.open_payments().is_empty() {
            Err(Error::Unchecked)
        } else {
            wallet.catch_up().await
        } {
            Err(Error::Unchecked) => eprintln!(
                "This wallet is catching up, or too few archives answered, so some of the money that went out may be missing here. Run `tallyline wallet restore` before taking a bill for unpaid."
            ),
            caught_up => caught_up?,
        }
        for outgoing in latest(&wallet, since).take(most) {
            rows.push(outgoing.map(|it| (it.id, it.payment.terms, it.state))?);
        }
        rows.sort_by_key(|(_, terms, _)| (terms.check_current().is_ok(), terms.offset, terms.issued_at));
    }
    if direction != Direction::Out {
        let inquirer =
            Inquirer::new(network.clone()).showing(crate::tills::passes(&common.location, &network)?);
        let (incoming, basis) = inquirer.incoming(account, since, most).await?;
        if basis.is_none() {
            eprintln!(
                "Too few archives are up to date, so some of the money that came in may be missing here."
            );
        }
        rows.extend(incoming.into_iter().map(|(id, terms)| (id, terms, PaymentState::Confirmed)));
        rows.sort_by_key(|(_, terms, _)| terms.issued_at);
    }
    if rows.len() >= most && last.is_none() {
        eprintln!("These are the latest {most}. --since and --last show more.");
    }
    for (id, terms, state) in &rows[rows.len().saturating_sub(most)..] {
        let (mut json, is_out) = (describe(*id, terms), terms.payer == account);
        (json["state"], json["direction"]) = (json!(state), json!(if is_out { "out" } else { "in" }));
        let amount = network.currency().format(terms.amount);
        let (change, what) = match state {
            _ if terms.is_self_payment() => (
                String::new(),
                format!("a cancel of {amount}: {}", json["state"].as_str().unwrap_or_default()),
            ),
            _ if terms.payer == Account::treasury(account.bank) => {
                (format!("+{amount}"), format!("deposited by the bank{}", purpose(terms)))
            }
            _ if !is_out => (format!("+{amount}"), format!("from {}{}", terms.payer, purpose(terms))),
            PaymentState::Dead => {
                (String::new(), format!("{amount} to {}{}: {state}", terms.payee, purpose(terms)))
            }
            _ if terms.payee == Account::treasury(account.bank) => {
                (format!("-{amount}"), format!("to the bank{}: {state}", purpose(terms)))
            }
            _ => (format!("-{amount}"), format!("to {}{}: {state}", terms.payee, purpose(terms))),
        };
        common.print(json, format!("{}  {change:>15} {what}\n  {id}", dates::readable(terms.issued_at)));
    }
    Ok(())
}

/// The wallet's payments that were issued at `since` or later, the newest first. It reads little further back than that.
pub(super) fn latest(
    wallet: &Wallet,
    since: Timestamp,
) -> impl Iterator<Item = Result<OutgoingPayment, Error>> {
    // An adopted payment may be of any age, and the wallet's own may be dated by a clock that was since put right.
    let is_past = move |it: &OutgoingPayment| {
        !it.is_adopted
            && it.state == PaymentState::Confirmed
            && it.payment.terms.issued_at + 2 * MAX_LIFETIME < since
    };
    let recent = wallet.history().rev().take_while(move |it| !it.as_ref().is_ok_and(is_past));
    recent.filter(move |it| !it.as_ref().is_ok_and(|it| it.payment.terms.issued_at < since))
}
