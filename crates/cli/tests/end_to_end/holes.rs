//! A busy wallet whose payments one validator keeps missing, until a quorum needs that validator.
//!
//! `cargo test --release -p tallyline --test end_to_end holes -- --ignored --nocapture` takes minutes, and prints.

use std::fs;
use std::time::{Duration, Instant};

use tallyline_devnet::{Plan, Role};
use tallyline_protocol::{Amount, Reference};
use tallyline_wallet::{Wallet, WalletOptions};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::rig::Rig;

const PAYMENTS_PER_S: u32 = 4000;
const PATIENCE: Duration = Duration::from_secs(60);
/// Of six.
const NEEDY: usize = 5;

/// Half of the gateways lose the needy validator's address, so it misses every other run of a wallet's payments.
fn cut_off(rig: &mut Rig) {
    let dir = rig.devnet.dir().to_owned();
    let needy = rig.node(Role::Validator.node(NEEDY));
    let wrong = format!("127.0.0.1:{}", needy.spare_port);
    let network = fs::read_to_string(dir.join("network.toml")).unwrap().replace(&needy.address, &wrong);
    fs::write(dir.join("partial.toml"), network).unwrap();
    let config = rig.node(Role::Gateway.node(1)).config.clone();
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("network.toml", "partial.toml")).unwrap();
    rig.kill(Role::Gateway, 1..2);
    rig.restart(Role::Gateway, 1..2);
    rig.wait_ready();
}

/// Pays on schedule, and returns how long each payment took, unless that was too long.
async fn pay_for(wallet: &Wallet, seconds: u32) -> JoinSet<Option<Duration>> {
    let (start, mut payments) = (Instant::now(), JoinSet::new());
    let payee = tallyline_protocol::sample::Sample::new(1, 1).account(0);
    for number in 0..seconds * PAYMENTS_PER_S {
        let (wallet, due) = (wallet.clone(), start + Duration::from_secs(1) * number / PAYMENTS_PER_S);
        sleep_until(due.into()).await;
        payments.spawn(async move {
            let paid = timeout(PATIENCE, wallet.pay(payee, Amount(1), Reference::EMPTY)).await;
            paid.ok().and_then(Result::ok).map(|_| due.elapsed())
        });
    }
    payments
}

async fn print(when: &str, payments: JoinSet<Option<Duration>>) {
    let all = payments.join_all().await;
    let mut waits: Vec<_> = all.iter().flatten().collect();
    waits.sort_unstable();
    let [median, p99, slowest] = [50, 99, 100].map(|at| waits.get(waits.len().saturating_sub(1) * at / 100));
    println!(
        "{when}: {} of {} paid; median {median:?}, p99 {p99:?}, slowest {slowest:?}",
        waits.len(),
        all.len()
    );
}

fn wait_once_needed(after_s: u32) {
    let mut rig = Rig::start(&Plan { archives: 1, banks: 1, ..Plan::default() });
    cut_off(&mut rig);
    let (folder, network) = (rig.devnet.dir().join("wallets/alice"), rig.devnet.network().clone());
    let metrics = format!("{}/metrics", rig.node(Role::Validator.node(NEEDY)).http);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let wallet = Wallet::open(folder, network, WalletOptions::default()).await.unwrap();
        wallet.refresh().await.unwrap();
        let before = pay_for(&wallet, after_s).await;
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let metrics = client.get(metrics).send().await.unwrap().text().await.unwrap();
        rig.kill(Role::Gateway, 1..2);
        rig.kill(Role::Validator, 0..1);
        let after = pay_for(&wallet, 5).await;
        print(&format!("for {after_s} s"), before).await;
        let tells =
            |line: &&str| !line.starts_with('#') && ["holes", "refusals"].iter().any(|it| line.contains(it));
        metrics.lines().filter(tells).for_each(|line| println!("{line}"));
        print("then, with the needy validator needed", after).await;
    });
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn needed_after_four_minutes() {
    wait_once_needed(240);
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn needed_after_two_and_a_half_minutes() {
    wait_once_needed(150);
}
