//! Whichever command first meets a validator's new key gives the right answer, and leaves a folder that every other can read.

use std::fs;
use std::sync::Arc;

use serde_json::json;
use tallyline_devnet::OPENING_DEPOSIT;
use tallyline_devnet::Role::{Archive, Gateway, Validator};
use tallyline_protocol::{Amount, Network, Reference};
use tallyline_wallet::{Inbox, Mark, Till, Wallet, WalletOptions};

use crate::rekeying::{pay, publish_new_key};
use crate::rig::Rig;

/// Five of six validators make a receipt, so each one now has a vote by a new key.
pub fn change_two_keys(rig: &mut Rig) {
    for validator in 0..2 {
        publish_new_key(rig, validator);
        rig.kill(Validator, validator..validator + 1);
        rig.restart(Validator, validator..validator + 1);
        rig.wait_ready();
    }
}

/// As a new process has it.
pub fn founding(rig: &Rig) -> Arc<Network> {
    tallyline_service::load_network(rig.devnet.network_file()).unwrap().into()
}

#[test]
fn short_commands_wait_for_a_key_that_they_lack() {
    let mut rig = Rig::whole();
    change_two_keys(&mut rig);
    pay(&rig, "tea");
    let (wallets, mut devices) = (rig.devnet.dir().join("wallets"), 0..);
    let mut on_a_new_device = |owner: &str, command: &str| {
        let device = format!("device-{}", devices.next().unwrap());
        fs::create_dir(wallets.join(&device)).unwrap();
        fs::copy(wallets.join(owner).join("key.toml"), wallets.join(&device).join("key.toml")).unwrap();
        rig.run(&format!("wallet {command} --dir . --name {device} --json"))
    };
    let id = rig.run("verify --network network.toml tea --json").json()["id"].as_str().unwrap().to_owned();
    for archive in 0..3 {
        rig.await_page(&format!("{}/v1/payments/{id}/receipt", rig.node(Archive.node(archive)).http));
    }
    let answers = json!({
        "accepted": on_a_new_device("bob", "accept tea").stdout.contains(&id),
        "listed": on_a_new_device("bob", "list --direction in").stdout.contains(&id),
        "spendable": on_a_new_device("alice", "balance").json()["spendable"],
    });
    assert_eq!(answers, json!({"accepted": true, "listed": true, "spendable": OPENING_DEPOSIT.0 - 7}));
}

#[test]
fn a_wallet_and_a_till_in_one_process_each_save_the_keys_of_their_receipts() {
    let mut rig = Rig::whole();
    change_two_keys(&mut rig);
    let wallets = rig.devnet.dir().join("wallets");
    let bob = Wallet::account_in(wallets.join("bob")).unwrap();
    let open = |name, network| Wallet::open(wallets.join(name), network, WalletOptions::default());
    let open_till = |network| Till::open(wallets.join("till"), network, bob, Mark::START).unwrap();
    let id = rig.runtime.block_on(async {
        let network = founding(&rig);
        let (alice, mut till) = (open("alice", network.clone()).await.unwrap(), open_till(network.clone()));
        // What is opened last does the fetching.
        let last = open("bob", network).await.unwrap();
        till.pay_back_with(move || std::future::ready(Ok(last.clone())));
        let id = alice.pay(bob, Amount(7), Reference::EMPTY).await.unwrap().confirmation.id();
        while till.next().await.unwrap().paid.confirmation.id() != id {}
        till.close().await;
        alice.close().await;
        id
    });
    rig.kill(Gateway, 0..2);
    rig.kill(Archive, 0..3);
    rig.run(&format!("wallet proof --dir . --name alice {id} tea")).expect(0);
    rig.runtime.block_on(async {
        let mut till = open_till(founding(&rig));
        while till.next().await.unwrap().paid.confirmation.id() != id {}
    });
}

#[test]
fn a_folder_that_lacks_a_key_is_not_called_damaged() {
    let mut rig = Rig::without_delivery();
    change_two_keys(&mut rig);
    pay(&rig, "tea");
    let (wallets, watch) = (rig.devnet.dir().join("wallets"), "wallet watch --dir . --name bob --count");
    rig.run(&format!("{watch} 1")).expect(0);
    for folder in ["alice/amendments", "bob/till/amendments"] {
        fs::remove_dir_all(wallets.join(folder)).unwrap();
    }
    pay(&rig, "tea");
    rig.run(&format!("{watch} 1")).expect(0);

    // Another process has checked this receipt, and with no archive the till can hear of it in no other way.
    pay(&rig, "cake");
    fs::remove_dir_all(wallets.join("bob/till/amendments")).unwrap();
    let bob = Wallet::account_in(wallets.join("bob")).unwrap();
    let receipt = fs::read(rig.devnet.dir().join("cake")).unwrap();
    Inbox::new(wallets.join("bob/till"), founding(&rig), bob).put(&receipt).unwrap();
    for gateway in 0..2 {
        rig.await_page(&format!("{}/v1/amendments/key-1-1", rig.node(Gateway.node(gateway)).http));
    }
    rig.kill(Archive, 0..3);
    assert!(rig.run(&format!("{watch} 2")).expect(0).stdout.contains("cake"));
}
