//! Surveying accounts and raising their floors. [`Floors`] decides; this file does the I/O.

mod schedule;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::Client;
use tallyline_protocol::{Account, Claim, Kind, Network, Offset, ProofFile, Receipt, Run, ServiceInfo};
use tallyline_service::api::archive::Settled;
use tallyline_service::{Monitor, Passes};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use self::schedule::{FloorStep, Floors, surveyed_floor};
use crate::bank::Bank;
use crate::books::Fact;
use crate::error::Error;

/// So the archives get at most this many new surveys a second.
const PER_ROUND: usize = 128;
/// Each has an archive build two receipts. With more at once, all banks together would queue more than it serves before they time out.
const AT_ONCE: usize = 8;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// Bounds what a liar can cost. The next survey goes on from the new floor.
const LONGEST_SURVEY: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs until the bank's disk fails.
pub async fn run(bank: Arc<Bank>, http: Client, monitor: Monitor) -> Result<Infallible, Error> {
    let raised = monitor.counter("bank_raised_floors", "Times that an account's floor was raised");
    loop {
        sleep(BETWEEN_ROUNDS).await;
        let steps = bank.with(|writer| {
            let age = writer.age();
            Ok(std::iter::from_fn(|| writer.floors.poll(age)).take(PER_ROUND).collect::<Vec<_>>())
        });
        let steps = steps.await?;
        let taken = stream::iter(steps.clone()).map(|step| take_step(&bank, &http, step));
        taken.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        raised.inc_by(steps.iter().filter(|step| step.raise_to.is_some()).count() as u64);
    }
}

async fn take_step(bank: &Arc<Bank>, http: &Client, step: FloorStep) -> Result<(), Error> {
    let account = Account { bank: bank.index, key: step.account };
    let floor = bank.with(move |writer| {
        writer.take(step.raise_to.map(|floor| Fact::Floor(step.account, floor)))?;
        let floor = writer.teller.books.standing(&step.account)?.floor;
        if step.had_a_dispute && step.raise_to == Some(floor) {
            writer.teller.carry_floor(step.account);
        }
        Ok(floor)
    });
    let floor = floor.await?;
    let ask = |archive| survey(&bank.network, (http, &bank.passes), archive, account, floor);
    let (filed, confirmed): (_, Vec<_>) =
        join_all(bank.network.file().archives.iter().map(ask)).await.into_iter().unzip();
    // A floor that the books have just refused is not tried again.
    let allowed =
        Some(surveyed_floor(filed, confirmed.concat())).filter(|&it| it > floor && Some(it) > step.raise_to);
    bank.with(move |writer| {
        let age = writer.age();
        writer.floors.handle_survey(age, account.key, allowed);
        Ok(())
    })
    .await
}

/// How far an archive says that it holds every point's proof, and the payments below there that can raise the floor most.
async fn survey(
    network: &Arc<Network>,
    (http, passes): (&Client, &Passes),
    archive: &ServiceInfo,
    account: Account,
    floor: Offset,
) -> (Offset, Vec<Claim>) {
    let (mut filed, mut confirmed, began) = (floor, Vec::new(), tokio::time::Instant::now());
    let request =
        |from| http.get(format!("{}/v1/accounts/{account}/settled?from={from}&brief=true", archive.http));
    while let Ok(page) = passes.call::<Settled>(request(filed), REQUEST_TIMEOUT).await {
        let (goes_on, network) = (page.more && page.to > filed.0, network.clone());
        filed = Offset(page.to);
        confirmed.extend(
            spawn_blocking(move || last_two_runs(&network, account, &page)).await.unwrap_or_default(),
        );
        if !goes_on || began.elapsed() > LONGEST_SURVEY {
            break;
        }
    }
    (filed, confirmed)
}

/// The payment with the highest `known`, and the highest of another run, if their receipts hold.
fn last_two_runs(network: &Network, account: Account, page: &Settled) -> Vec<Claim> {
    let claim = |receipt: &Receipt| receipt.payment().terms.claim();
    let files = page.proofs.iter().flat_map(|proof| ProofFile::decode(network, &proof.0));
    let mut receipts: Vec<_> = files.flat_map(|file| file.into_receipt(network)).collect();
    receipts.retain(|it| it.payment().terms.payer == account && claim(it).kind == Kind::Transfer);
    receipts.sort_by_key(|it| Reverse(claim(it).known));
    let Some((last, rest)) = receipts.split_first() else { return Vec::new() };
    let other = rest.iter().find(|it| !Run::same(claim(it).run, claim(last).run));
    [last].into_iter().chain(other).filter(|it| it.verify(network).is_ok()).map(claim).collect()
}
