//! Amendments replace every gateway, archive and delivery node of a closed network, and no validator restarts.

use std::fs;

use rustix::process::Signal;
use tallyline_devnet::Role::{Archive, Bank, Delivery, Gateway};
use tallyline_devnet::{Devnet, OPENING_DEPOSIT, Plan};
use tallyline_protocol::wire::{FromValidator, Greeting, ToValidator};
use tallyline_protocol::{Allowance, Bundle, Offset, SecretKey, Terms};
use tokio::time::timeout;

use crate::amending::{enact, propose, sign};
use crate::client::{dial, payer};
use crate::program::{Background, PATIENCE, eventually, signal};
use crate::rig::Rig;
use crate::steady::{SteadyLoad, await_balance};

#[test]
fn nodes_are_added_and_removed_under_load() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let (dir, network) = (rig.devnet.dir().to_owned(), rig.devnet.network().clone());
    let cancel = Terms { payee: rig.terms(0, 1).payer, ..rig.terms(0, 1) };
    let cancel = Terms {
        offset: Offset(1 << 40),
        allowance: Allowance::issue(
            &network,
            &rig.devnet.keys(Bank.node(0)).unwrap().signing,
            &cancel.payer,
            Offset(1 << 40),
        ),
        ..cancel
    };
    let secret = Bundle::new(&network, vec![cancel.sign(&network, &payer())]);
    let sequence = rig.offer(0, secret.payments()).unwrap().vote.unwrap().sequence;
    // Whether validator 0 shows this key the terms, and the link on which it has answered.
    let sees = |rig: &Rig, key: &SecretKey| {
        rig.runtime.block_on(async {
            let validator = &network.file().validators[0];
            let (mut receiver, mut sender) = dial(&validator.address, &validator.link_key, Some(key)).await;
            sender.send(&ToValidator::Greeting(Box::new(Greeting::to_read(network.id())))).await.unwrap();
            receiver.next::<FromValidator>().await.unwrap();
            sender.send(&ToValidator::GetBodies(vec![(sequence, secret.root())])).await.unwrap();
            let FromValidator::Body(_, body) = receiver.next().await.unwrap() else { panic!("no body") };
            (body.as_ref() == Some(secret.body()), receiver, sender)
        })
    };
    let load = SteadyLoad::start(&rig);

    // A devnet that is never started lends free ports.
    let ports = Devnet::create(dir.join("unused"), &Plan::default()).unwrap();
    let [gateway, archive, delivery] =
        [Gateway, Archive, Delivery].map(|role| ports.node(role.node(0)).unwrap().listen);
    rig.run(&format!("member init --dir west --name west --data data --gateway {gateway} --archive {archive} --delivery {delivery} --auditor")).expect(0);
    fs::copy(dir.join("network.toml"), dir.join("west/network.toml")).unwrap();
    let auditor = tallyline_service::NodeKeys::load(dir.join("west/auditor.key")).unwrap().link;
    assert!(!sees(&rig, &auditor).0);
    enact(&rig, "--add west/public.toml --role auditor").expect(0);
    assert!(sees(&rig, &auditor).0);
    let west = ["archive", "gateway", "delivery"].map(|role| {
        enact(&rig, &format!("--add west/public.toml --role {role}")).expect(0);
        Background::start(&dir, &format!("{role} --config west/{role}.toml"))
    });
    rig.status_once(|status| status.code == Some(0) && status.stdout.matches("west").count() >= 3);

    // A node that is removed loses its link at once, and is a stranger on the next.
    let removed = rig.devnet.keys(Gateway.node(0)).unwrap().link;
    let (saw, mut link, _open) = sees(&rig, &removed);
    enact(&rig, &format!("--remove {}", removed.public())).expect(0);
    assert!(
        rig.runtime
            .block_on(async { timeout(PATIENCE, link.next::<FromValidator>()).await })
            .unwrap()
            .is_err()
    );
    assert!(saw && !sees(&rig, &removed).0);
    rig.kill(Gateway, 0..1);
    for node in [Archive.node(0), Archive.node(1), Delivery.node(0), Delivery.node(1)] {
        enact(&rig, &format!("--remove {}", rig.devnet.keys(node).unwrap().link.public())).expect(0);
        rig.processes.kill(node).unwrap();
    }
    let paid = load.finish();

    // Whoever has only the founding file needs one of its archives, so the file is brought up to date before the last goes.
    rig.run("amendment fetch --network network.toml").expect(0);
    for node in [Gateway.node(1), Archive.node(2)] {
        enact(&rig, &format!("--remove {}", rig.devnet.keys(node).unwrap().link.public())).expect(0);
        rig.processes.kill(node).unwrap();
    }
    let file = rig.run("amendment fetch --network network.toml --json").json()["file"].clone();
    for role in ["gateways", "archives", "delivery"] {
        assert_eq!(Vec::from_iter(file[role].as_array().unwrap().iter().map(|it| &it["name"])), ["west"]);
    }
    propose(&rig, &format!("--remove {}", file["archives"][0]["link_key"].as_str().unwrap()), "last");
    assert!(sign(&rig, 0, "last").expect(1).stderr.contains("the only archive"));
    rig.kill(Bank, 0..2);
    rig.restart(Bank, 0..2);
    eventually("the banks are back", || {
        (0..2).try_for_each(|bank| rig.readiness(rig.node(Bank.node(bank)))).ok()
    });
    rig.run("pay --dir . --from alice --to bob --amount 7").expect(0);
    await_balance(&rig, "bob", OPENING_DEPOSIT.0 + paid + 7);

    // Only the new archive is left to end a split vote, so validators must take its proposals.
    let rival = || Terms { allowance: cancel.allowance, ..rig.terms(1 << 35, 1) }.sign(&network, &payer());
    let rivals = [rival(), rival()];
    signal(west[0].0.id(), Signal::STOP);
    rig.stamp_at(0..3, rivals[0]);
    rig.stamp_at(3..6, rivals[1]);
    signal(west[0].0.id(), Signal::CONT);
    eventually("the split ends", || {
        Some(rig.audit_of_customers()).filter(|audit| audit["pending"] == 0 && audit["dead"] != 0)
    });
}

/// Validators show a removed archive only veils. A liar can show those to any archive.
#[test]
fn an_archive_takes_no_veiled_body_for_a_whole_one() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let archive = rig.devnet.network().file().archives[0].clone();
    enact(&rig, &format!("--remove {}", archive.link_key)).expect(0);
    let paid = rig.run("pay --dir . --from alice --to bob --amount 7 --json").json();
    await_balance(&rig, "bob", OPENING_DEPOSIT.0 + 7);
    // Time for it to dial again, and to ask for the payment's bundle.
    std::thread::sleep(std::time::Duration::from_secs(3));

    let part = format!("[[archives]]\n{}", toml::to_string(&archive).unwrap());
    fs::write(rig.devnet.dir().join("part.toml"), part).unwrap();
    enact(&rig, "--add part.toml --role archive").expect(0);
    rig.wait_ready();
    let url = format!("{}/v1/payments/{}/receipt", archive.http, paid["id"].as_str().unwrap());
    rig.await_page(&url);
    assert!(!fs::read_to_string(&rig.node(Archive.node(0)).log).unwrap().contains("panicked"));
}

#[test]
fn a_removed_auditor_s_reader_stops_and_says_why() {
    let rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    enact(&rig, &format!("--remove {}", rig.devnet.network().file().auditors[0].link_key)).expect(0);
    let reader = rig.run("follow --network network.toml --keys keys/auditor.key --summary");
    assert!(reader.expect(1).stderr.contains("has removed this auditor"));
}
