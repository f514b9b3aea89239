//! A busy wallet whose payments one validator keeps missing, until a quorum needs that validator.
//!
//! `cargo test --release -p tallyline --test end_to_end holes -- --ignored --nocapture` takes minutes, and prints.

use std::fs;
use std::time::{Duration, Instant};

use tallyline_devnet::{Plan, Role};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, Reference};
use tallyline_wallet::{Route, Wallet, WalletOptions};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

/// Of six.
const NEEDY: usize = 5;

/// How long each payment took, unless that was too long.
type Waits = JoinSet<Option<Duration>>;

struct Scene {
    wallet: Wallet,
    runtime: Runtime,
    rig: Rig,
}

impl Scene {
    /// One of two gateways has a wrong address for the needy validator, which so misses every other run of payments.
    fn new(most_holes: Option<i64>) -> Self {
        let tuning = most_holes.map(|most| (Role::Validator, toml::toml! { tuning = { most_holes = most } }));
        let mut rig = Rig::start(&Plan {
            archives: 1,
            banks: 1,
            tuning: tuning.into_iter().collect(),
            ..Plan::default()
        });
        let (dir, needy) = (rig.devnet.dir().to_owned(), rig.node(Role::Validator.node(NEEDY)));
        let wrong = format!("127.0.0.1:{}", needy.spare_port);
        let network = fs::read_to_string(dir.join("network.toml")).unwrap().replace(&needy.address, &wrong);
        fs::write(dir.join("partial.toml"), network).unwrap();
        let config = &rig.node(Role::Gateway.node(1)).config;
        fs::write(config, fs::read_to_string(config).unwrap().replace("network.toml", "partial.toml"))
            .unwrap();
        rig.kill(Role::Gateway, 1..2);
        rig.restart(Role::Gateway, 1..2);
        rig.wait_ready();

        let runtime = Runtime::new().unwrap();
        let options =
            WalletOptions { routes: Route::gateways(rig.devnet.network()), ..WalletOptions::default() };
        let open = Wallet::open(dir.join("wallets/alice"), rig.devnet.network().clone(), options);
        let wallet = runtime.block_on(open).unwrap();
        runtime.block_on(wallet.refresh()).unwrap();
        Self { wallet, runtime, rig }
    }

    /// Pays on schedule, whatever becomes of the payments.
    fn pay(&self, per_s: u32, seconds: u32) -> Waits {
        let (start, mut waits, payee) = (Instant::now(), Waits::new(), Sample::new(1, 1).account(0));
        self.runtime.block_on(async {
            for number in 0..seconds * per_s {
                let (wallet, due) = (self.wallet.clone(), start + Duration::from_secs(1) * number / per_s);
                sleep_until(due.into()).await;
                waits.spawn(async move {
                    let paid = timeout(PATIENCE, wallet.pay(payee, Amount(1), Reference::EMPTY)).await;
                    paid.ok().and_then(Result::ok).map(|_| due.elapsed())
                });
            }
        });
        waits
    }

    /// Whether every payment got its receipt.
    fn report(&self, when: &str, waits: Waits) -> bool {
        let all = self.runtime.block_on(waits.join_all());
        let mut paid: Vec<_> = all.iter().flatten().collect();
        paid.sort_unstable();
        let spread = [50, 99, 100].map(|percent| paid.get(paid.len().saturating_sub(1) * percent / 100));
        println!("{when}: {} of {} paid; median, p99 and slowest {spread:.0?}", paid.len(), all.len());
        paid.len() == all.len()
    }

    fn needy_metric(&self, name: &str) -> u64 {
        let url = format!("{}/metrics", self.rig.node(Role::Validator.node(NEEDY)).http);
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let text = self.runtime.block_on(async { client.get(url).send().await?.text().await }).unwrap();
        let prefix = format!("tallyline_validator_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    fn need_the_needy(&mut self) {
        self.rig.kill(Role::Gateway, 1..2);
        self.rig.kill(Role::Validator, 0..1);
    }

    fn print_the_wait(mut self, after_s: u32) {
        let before = self.pay(4000, after_s);
        let [holes, refusals] = ["busy_holes", "refusals_total"].map(|name| self.needy_metric(name));
        self.need_the_needy();
        let after = self.pay(4000, 5);
        self.report(&format!("for {after_s} s, with {holes} holes and {refusals} refusals"), before);
        self.report("once needed", after);
    }
}

#[test]
fn a_wallet_fills_the_holes_of_a_validator_that_refuses_it_and_is_needed() {
    let mut scene = Scene::new(Some(33));
    eventually("the needy validator refuses", || {
        assert!(scene.report("before", scene.pay(2000, 1)));
        (scene.needy_metric("refusals_total") > 0).then_some(())
    });
    assert!(scene.report("while it refuses", scene.pay(1000, 1)));
    scene.need_the_needy();
    assert!(scene.report("once needed", scene.pay(200, 1)));
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn the_wait_after_four_minutes() {
    Scene::new(None).print_the_wait(240);
}

#[test]
#[ignore = "takes minutes, and only prints"]
fn the_wait_at_a_low_limit() {
    Scene::new(Some(4096)).print_the_wait(150);
}
