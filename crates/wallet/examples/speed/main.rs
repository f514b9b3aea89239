//! How quick a wallet and a till are, with the votes of 150 validators from [scripted] servers.
//!
//! ```sh
//! speed payer FOLDER BILLS            # pays new bills, asks for them again, and times opening
//! speed shop FOLDER SALES PER_BUNDLE  # opens requests and ends their sales, and times opening
//! speed serve FOLDER DELAY_MS         # serves `sdk/typescript/bench`
//! ```
//!
//! A second run on the same folder measures an old wallet or till.

mod scripted;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use scripted::Scripted;
use tallyline_protocol::{Amount, Bundle, MAX_RUN_BILLS, ProofFile, Reference};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Bill, Disposition, Mark, Till, Wallet, WalletOptions};
use tokio::sync::Semaphore;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

/// How many customers are at the shop at once.
const CUSTOMERS: usize = 8192;

#[tokio::main]
async fn main() -> Result {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match &Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["payer", folder, bills] => payer(folder.as_ref(), bills.parse()?).await,
        ["shop", folder, sales, per_bundle] => {
            shop(folder.as_ref(), sales.parse()?, per_bundle.parse()?).await
        }
        ["serve", folder, delay_ms] => serve(folder.as_ref(), Duration::from_millis(delay_ms.parse()?)).await,
        _ => {
            Err("usage: speed payer FOLDER BILLS | shop FOLDER SALES PER_BUNDLE | serve FOLDER DELAY_MS"
                .into())
        }
    }
}

async fn payer(folder: &Path, count: usize) -> Result {
    let (world, month) = (Scripted::start(Duration::ZERO).await?, SystemClock.now().0);
    if !folder.exists() {
        Wallet::create(folder, world.sample.account(0).bank, &world.sample.wallet(0))?;
    }
    let open = || Wallet::open(folder, world.network.clone(), WalletOptions::default());
    let payees = Vec::from_iter((1..=1000).map(|number| world.sample.account(number)));
    let bill = |number: usize| {
        let reference = Reference::new(format!("wage-{month}-{number}").as_bytes()).expect("it is short");
        Bill::new(payees[number % payees.len()], Amount(1), reference)
    };
    for what in ["paid", "found paid"] {
        let (wallet, mut started) = (open().await?, VecDeque::new());
        wallet.refresh().await?;
        let (began, mut firsts) = (Instant::now(), (0..count).step_by(MAX_RUN_BILLS));
        loop {
            while started.len() < 3
                && let Some(first) = firsts.next()
            {
                started.push_back(
                    wallet
                        .start_all(&Vec::from_iter((first..count.min(first + MAX_RUN_BILLS)).map(bill)))
                        .await,
                );
            }
            let Some(run) = started.pop_front() else { break };
            for pending in run {
                pending.confirmed().await?;
            }
        }
        report(&format!("bills {what}"), count, began);
        wallet.close().await;
    }
    for _ in 0..3 {
        let (began, wallet) = (Instant::now(), open().await?);
        println!("opened in {:.1?}", began.elapsed());
        wallet.close().await;
    }
    Ok(())
}

async fn shop(folder: &Path, count: usize, per_bundle: usize) -> Result {
    let (world, day) = (Scripted::start(Duration::ZERO).await?, SystemClock.now().0);
    let open = |from| Till::open(folder, world.network.clone(), world.sample.account(1), from);
    let till = open(Mark::START)?;
    till.requests().use_secret([7; 32])?;
    let mut takings = till.takings().after(till.takings().last_mark()?)?;
    let (began, customers, mut mark) = (Instant::now(), Arc::new(Semaphore::new(CUSTOMERS)), Mark::START);
    let (requests, network, room) = (till.requests().clone(), world.clone(), customers.clone());
    tokio::spawn(async move {
        for first in (0..count).step_by(per_bundle) {
            let (numbers, requests, network) =
                (first..count.min(first + per_bundle), requests.clone(), network.clone());
            room.acquire_many(numbers.len() as u32).await.expect("it is never closed").forget();
            tokio::spawn(async move {
                let labels = Vec::from_iter(numbers.map(|number| format!("order-{day}-{number}")));
                let opening =
                    labels.iter().map(|label| requests.open(Amount(1250), label, Duration::from_secs(300)));
                network
                    .pay_requests(try_join_all(Vec::from_iter(opening)).await.expect("the disk works"))
                    .await;
            });
        }
    });
    for _ in 0..count {
        let taking = takings.next().await?;
        assert_eq!(taking.disposition, Disposition::Paid);
        mark = taking.mark;
        customers.add_permits(1);
    }
    report("sales", count, began);
    till.close().await;
    for _ in 0..3 {
        let (began, till) = (Instant::now(), open(mark)?);
        till.requests().find(&format!("order-{day}-0")).await?;
        println!("opened in {:.1?} at {mark}", began.elapsed());
        till.close().await;
    }
    Ok(())
}

/// Writes 50 receipts and then the network file, and serves until it is stopped.
async fn serve(folder: &Path, delay: Duration) -> Result {
    let world = Scripted::start(delay).await?;
    let receipt = |number| {
        let payments = (0..100).map(|at| world.sample.payment(number, 100 + at, at, 1)).collect();
        let receipt = world.sample.receipt(&Bundle::new(&world.network, payments), 0);
        hex::encode(ProofFile::Receipt(receipt).encode(&world.network)) + "\n"
    };
    std::fs::write(folder.join("receipts"), String::from_iter((0..50).map(receipt)))?;
    std::fs::write(folder.join("seed"), hex::encode(world.sample.wallet(0).seed()))?;
    tallyline_service::write_atomic(folder.join("network.toml"), toml::to_string(world.network.file())?)?;
    std::future::pending().await
}

fn report(what: &str, count: usize, began: Instant) {
    println!(
        "{count} {what} in {:.2?}: {:.0} a second",
        began.elapsed(),
        count as f64 / began.elapsed().as_secs_f64()
    );
}
