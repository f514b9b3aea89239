//! A bank whose data folder is damaged, and whose mirror is not, refuses to start or has every deposit, once.
#![no_main]

use std::sync::LazyLock;

use tallyline_api::bank::AccountState;
use tallyline_bank::Config;
use tallyline_devnet::{Devnet, OPENING_DEPOSIT, Role};
use tallyline_fuzz::nodes::{RUNTIME, get, lay_out, start};
use tallyline_service::{NodeConfig, Shutdown};
use tallyline_store::drill::{Damage, Snapshot};

static BANK: LazyLock<(Devnet, Config, [Snapshot; 2])> = LazyLock::new(|| {
    let devnet = lay_out(1);
    // A bank starts only on a treasury payment's receipt, and an old disk learns the earlier ones from an archive.
    devnet.nodes().iter().filter(|node| node.id.role != Role::Bank).for_each(start);
    let file = &devnet.node(Role::Bank.node(0)).unwrap().config;
    let mut config = Config::load(file).unwrap();
    assert!(check(&devnet, &config));
    // From here the config no longer repeats the deposit.
    config.opening_deposits.clear();
    let folders = [&config.data, &config.mirror].map(|folder| Snapshot::take(folder));
    (devnet, config, folders)
});

/// Says whether the bank started.
fn check(devnet: &Devnet, config: &Config) -> bool {
    let (node, stop) = (devnet.node(Role::Bank.node(0)).unwrap(), Shutdown::new());
    let path = format!("/v1/accounts/{}", devnet.customers().unwrap()[0].account);
    let ask = async {
        while get(node, "/ready").await.is_none() {
            tokio::task::yield_now().await;
        }
        // Only an unreadable disk may keep the answer back, and that stops the bank.
        let state: AccountState = loop {
            let Some(answer) = get(node, &path).await else { continue };
            break serde_json::from_slice(&answer).unwrap();
        };
        assert_eq!(state.limit, OPENING_DEPOSIT.0);
        stop.trigger();
        std::future::pending().await
    };
    RUNTIME.block_on(async {
        tokio::select! {
            biased;
            outcome = tallyline_bank::run(config.clone(), stop.clone()) => outcome.is_ok(),
            never = ask => never,
        }
    })
}

libfuzzer_sys::fuzz_target!(|damage: Vec<Damage>| {
    let (devnet, config, [data, mirror]) = &*BANK;
    data.restore(&damage);
    mirror.restore(&[]);
    check(devnet, config);
});
