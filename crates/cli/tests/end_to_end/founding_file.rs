//! Whoever has only the founding network file comes to know the present keys and nodes, from any node that is up.

use std::fs;

use tallyline_devnet::Plan;
use tallyline_devnet::Role::{Archive, Bank, Gateway};
use tallyline_service::amendments::Amendments;
use tallyline_wallet::{Courier, CourierOptions, Outcome, Route};
use tokio::time::timeout;

use crate::amending::enact;
use crate::client::payer;
use crate::learning_keys::{change_two_keys, founding};
use crate::program::{Background, PATIENCE, eventually};
use crate::rekeying::pay;
use crate::rig::Rig;

#[test]
fn with_every_archive_down_the_gateways_give_the_new_keys() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    change_two_keys(&mut rig);
    pay(&rig, "tea");
    enact(&rig, "--bank-key 1 --new-keys new.key --overlap-s 0").expect(0);
    rig.kill(Bank, 1..2);
    fs::rename(rig.devnet.dir().join("new.key"), &rig.node(Bank.node(1)).keys).unwrap();
    rig.restart(Bank, 1..2);
    rig.wait_ready();
    rig.await_page(&format!("{}/v1/amendments/bankkey-1-1", rig.node(Gateway.node(1)).http));
    rig.kill(Archive, 0..3);
    rig.kill(Gateway, 0..1);

    for command in [
        "verify --network network.toml tea",
        "status --network network.toml",
        "audit --network network.toml",
        "pass --dir . --name bob",
    ] {
        // A gateway gets a second to answer, which a busy machine can miss.
        eventually(command, || (rig.run(command).code == Some(0)).then_some(()));
    }
}

#[test]
fn an_open_network_s_wallet_and_till_learn_why_their_archives_are_gone() {
    let mut rig = Rig::whole();
    for archive in &rig.devnet.network().file().archives[..2] {
        enact(&rig, &format!("--remove {}", archive.link_key)).expect(0);
    }
    rig.kill(Archive, 0..2);
    let request = "request --dir . --name bob --amount 5 --reference tea --expires-in-s 6 --json";
    eventually("the request expires", || {
        rig.run(request).stdout.contains(r#""state":"expired""#).then_some(())
    });
    eventually("every archive takes a receipt", || {
        let paid = rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);
        (!paid.stderr.contains("Not every archive")).then_some(())
    });
}

#[test]
fn a_node_that_starts_learns_of_removals_that_most_archives_of_its_file_hide() {
    let mut rig = Rig::without_banks();
    let removed = rig.devnet.network().file().archives[..2].to_vec();
    rig.kill(Gateway, 0..2);
    for archive in &removed {
        enact(&rig, &format!("--remove {}", archive.link_key)).expect(0);
    }
    rig.kill(Archive, 0..3);
    let liars = tokio::runtime::Runtime::new().unwrap();
    for archive in &removed {
        let bind = tokio::net::TcpListener::bind(archive.http.strip_prefix("http://").unwrap());
        let none = axum::Router::new().fallback(async || axum::Json([(); 0]));
        liars.spawn(axum::serve(liars.block_on(bind).unwrap(), none).into_future());
    }
    rig.restart(Gateway, 0..1);
    rig.await_page(&format!("{}/v1/amendments/node-{}", rig.node(Gateway.node(0)).http, removed[1].link_key));
}

#[test]
fn an_added_auditor_follows_and_gets_a_pass() {
    let rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    rig.run("member init --dir west --name west --auditor").expect(0);
    let pass = "pass --network network.toml --keys west/auditor.key";
    rig.run(pass).expect(2);
    enact(&rig, "--add west/public.toml --role auditor").expect(0);
    pay(&rig, "tea");
    rig.run(pass).expect(0);
    let follow = "follow --network network.toml --keys west/auditor.key --json";
    assert!(Background::start(rig.devnet.dir(), follow).events().any(|it| it["event"] == "confirmed"));
}

/// A wallet also asks for amendments once a payment is late. A courier alone does not, so this shows that it need not wait for that.
#[test]
fn with_every_gateway_down_a_courier_fetches_the_new_link_keys() {
    let mut rig = Rig::whole();
    change_two_keys(&mut rig);
    rig.kill(Gateway, 0..2);
    let network = founding(&rig);
    let payment = rig.terms(0, 1).sign(&network, &payer());
    rig.runtime.block_on(async {
        let options = CourierOptions { last_resort: true, ..CourierOptions::default() };
        let (courier, mut news) = Courier::start(network.clone(), Route::gateways(&network), options);
        courier.shun_removed(Amendments::new(network));
        courier.submit([payment.into()]).unwrap();
        let confirmed = async {
            while !news.next().await.unwrap().iter().any(|it| matches!(it.outcome, Outcome::Confirmed(_))) {}
        };
        timeout(PATIENCE, confirmed).await.unwrap();
    });
}
