//! Surveying accounts and raising their floors. [`crate::ledger::Floors`] decides; this file does the I/O.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tallyline_protocol::{
    Account, Claim, Kind, Network, Offset, ProofFile, Receipt, Run, ServiceInfo, Verdict,
};
use tallyline_service::Monitor;
use tallyline_service::api::archive::Settled;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::bank::Bank;
use crate::error::Error;
use crate::ledger::{FloorStep, surveyed_floor};
use crate::peers::{Peers, REQUEST_TIMEOUT};

/// So the archives get at most this many new surveys a second.
const PER_ROUND: usize = 128;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// Bounds what a liar can cost. The next survey goes on from the new floor.
const LONGEST_SURVEY: Duration = Duration::from_secs(5);

/// Runs until the bank's disk fails.
pub async fn run(bank: Arc<Bank>, peers: Peers, monitor: Monitor) -> Result<Infallible, Error> {
    let raised = monitor.counter("bank_raised_floors", "Times that an account's floor was raised");
    loop {
        sleep(BETWEEN_ROUNDS).await;
        let steps: Vec<_> =
            std::iter::from_fn(|| bank.floors.lock().poll(bank.age())).take(PER_ROUND).collect();
        try_join_all(steps.iter().map(|&step| take_step(&bank, &peers, step))).await?;
        raised.inc_by(steps.iter().filter(|step| step.raise_to.is_some()).count() as u64);
    }
}

async fn take_step(bank: &Arc<Bank>, peers: &Peers, step: FloorStep) -> Result<(), Error> {
    let (account, books) = (Account { bank: bank.index, key: step.account }, bank.clone());
    let raise = move || books.raise_floor(step.account, step.raise_to);
    let floor = spawn_blocking(raise).await.map_err(std::io::Error::other)??;
    if step.had_a_dispute && step.raise_to == Some(floor) {
        carry(bank, peers, account, floor).await;
    }
    let ask = |archive| survey(&bank.network, peers, archive, account, floor);
    let (filed, confirmed): (_, Vec<_>) =
        join_all(bank.network.file().archives.iter().map(ask)).await.into_iter().unzip();
    // A floor that the books have just refused is not tried again.
    let allowed =
        Some(surveyed_floor(filed, confirmed.concat())).filter(|&it| it > floor && Some(it) > step.raise_to);
    bank.floors.lock().handle_survey(bank.age(), account.key, allowed);
    Ok(())
}

/// How far an archive says that it holds every point's proof, and the payments below there that can raise the floor most.
async fn survey(
    network: &Arc<Network>,
    peers: &Peers,
    archive: &ServiceInfo,
    account: Account,
    floor: Offset,
) -> (Offset, Vec<Claim>) {
    let (mut filed, mut confirmed, began) = (floor, Vec::new(), tokio::time::Instant::now());
    while let Some(page) = peers.settled(archive, account, filed, true).await {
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

/// It is tried only now. If it fails, the holder's next payment carries the floor.
async fn carry(bank: &Bank, peers: &Peers, account: Account, floor: Offset) {
    let network = &bank.network;
    // A second turn follows a death that has told the time.
    for gateway in network.file().gateways.iter().flat_map(|gateway| [gateway; 2]) {
        let cancel = bank.sign_floor(account, floor);
        let answer = peers.submit(gateway, &cancel, REQUEST_TIMEOUT).await;
        let Some(proof) = answer.and_then(|file| ProofFile::decode(network, &file.0).ok()) else { continue };
        bank.learn_time(&cancel, &proof);
        if matches!(proof.verify(network), Ok(Verdict::Confirmed(it)) if it.id() == cancel.id(network)) {
            return;
        }
    }
}
