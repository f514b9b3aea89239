//! Sending pay-backs until each is confirmed and an archive has its receipt. Sending one again is harmless.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tallyline_protocol::{Offset, ProofFile, RangeSet, Verdict};
use tallyline_service::Monitor;
use tallyline_service::api::archive::Settlement;
use tallyline_service::api::text::Base64;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::bank::Bank;
use crate::database::Rota;
use crate::error::Error;
use crate::ledger::Misdirected;
use crate::peers::{Peers, REQUEST_TIMEOUT};

/// Well above the rate at which markers allow new ones, so only those that fail, or are sent again after a restore, fill a round.
const PER_ROUND: usize = 64;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);

/// Runs until the bank's disk fails.
pub async fn run(bank: Arc<Bank>, peers: Peers, monitor: Monitor) -> Result<Infallible, Error> {
    let done = monitor.counter("bank_pay_backs", "Payments to accounts that are not open, paid back");
    let failed = monitor.counter("bank_failed_pay_backs", "Attempts at a pay-back that must be repeated");
    let mut rota = Rota::default();
    loop {
        let books = bank.clone();
        let taken = spawn_blocking(move || books.pay_backs(&mut rota, PER_ROUND).map(|round| (round, rota)));
        let round;
        (round, rota) = taken.await.map_err(std::io::Error::other)??;
        let outcomes = join_all(round.iter().map(|owed| send(&bank, &peers, owed))).await;
        let paid_back: Vec<_> =
            round.iter().zip(outcomes).filter_map(|(owed, is_final)| is_final.then_some(*owed)).collect();
        done.inc_by(paid_back.len() as u64);
        failed.inc_by((round.len() - paid_back.len()) as u64);
        if !paid_back.is_empty() {
            let books = bank.clone();
            spawn_blocking(move || books.finish_pay_backs(&paid_back))
                .await
                .map_err(std::io::Error::other)??;
        }
        sleep(BETWEEN_ROUNDS).await;
    }
}

/// Says whether an archive has taken the receipt, of which a liar's vote may be in no log.
async fn send(bank: &Bank, peers: &Peers, owed: &Misdirected) -> bool {
    let Some(receipt) = receipt(bank, peers, owed).await else { return false };
    let archives = bank.network.file().archives.iter();
    join_all(archives.map(|archive| peers.hand_in(archive, &receipt))).await.contains(&true)
}

/// From an archive, if any copy was confirmed before, and otherwise from the first gateway that gives one. If this copy dies, the
/// next round's has a later date, or lies above the range that dead copies have taken.
async fn receipt(bank: &Bank, peers: &Peers, owed: &Misdirected) -> Option<Base64> {
    let (network, account, mut released) =
        (&*bank.network, bank.returning_account(owed), RangeSet::default());
    let archives = || network.file().archives.iter();
    let pages = join_all(archives().map(|archive| peers.settled(archive, account, Offset(0), false))).await;
    for settlement in pages.into_iter().flatten().flat_map(|page| page.verify(network, &account)).flatten() {
        match settlement {
            Settlement::Spent(receipt) => return Some(Base64(ProofFile::Receipt(*receipt).encode(network))),
            Settlement::Released(release) => {
                release.points().ranges().iter().for_each(|&it| released.insert(it))
            }
        }
    }
    let payment = bank.sign_pay_back(owed, &released);
    let judge = |file: Base64| {
        let proof = ProofFile::decode(network, &file.0).ok()?;
        bank.learn_time(&payment, &proof);
        matches!(proof.verify(network), Ok(Verdict::Confirmed(it)) if it.id() == payment.id(network))
            .then_some(file)
    };
    for gateway in &network.file().gateways {
        if let Some(receipt) = peers.submit(gateway, &payment, REQUEST_TIMEOUT).await.and_then(judge) {
            return Some(receipt);
        }
    }
    join_all(archives().map(|archive| peers.look_up(archive, &payment)))
        .await
        .into_iter()
        .flatten()
        .find_map(judge)
}
