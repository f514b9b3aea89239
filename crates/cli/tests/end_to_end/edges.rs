//! A gateway that is listed after all the bundlers.

use tallyline_api::BINARY;
use tallyline_devnet::{Plan, Role};
use tallyline_protocol::{ProofFile, Verdict, wire};
use tallyline_relay::{BUNDLERS, bundlers_of};
use tallyline_service::client;

use crate::amending::enact;
use crate::program::eventually;
use crate::rig::Rig;

const EDGE: usize = BUNDLERS;

fn figure(rig: &Rig, name: &str) -> u64 {
    let request = client::new().unwrap().get(format!("{}/metrics", rig.node(Role::Gateway.node(EDGE)).http));
    let text = rig.runtime.block_on(async { request.send().await?.text().await }).unwrap();
    text.lines()
        .find_map(|line| line.strip_prefix(&format!("tallyline_gateway_{name} "))?.parse().ok())
        .unwrap()
}

/// Pays through the edge as a browser does, with no content type.
fn pay(rig: &Rig, offset: u64) {
    let (network, payment) = (rig.devnet.network(), rig.payment(offset, 1));
    let url = format!("{}/v1/payments", rig.node(Role::Gateway.node(EDGE)).http);
    let proof = eventually("the edge has a receipt", || {
        let request = client::new().unwrap().post(&url).header("accept", BINARY).body(wire::encode(&payment));
        rig.runtime.block_on(async { request.send().await?.error_for_status()?.bytes().await }).ok()
    });
    let verdict = ProofFile::decode(network, &proof).unwrap().verify(network);
    assert!(matches!(verdict, Ok(Verdict::Confirmed(it)) if it.id() == payment.id(network)));
}

#[test]
fn an_edge_cuts_bundles_only_while_its_bundlers_fail_it() {
    let plan = Plan { gateways: EDGE + 1, archives: 0, banks: 0, key_only_banks: 2, ..Plan::default() };
    let mut rig = Rig::start(&plan);
    rig.wait_ready();
    let mut paid = 0;
    let mut pay_until = |rig: &Rig, name: &str| {
        let before = figure(rig, name);
        eventually(name, || {
            pay(rig, paid);
            paid += 1;
            (figure(rig, name) > before).then_some(())
        });
    };
    pay_until(&rig, "forwarded_payments_total");
    let bundles = figure(&rig, "bundle_payments_count");
    pay_until(&rig, "forwarded_payments_total");
    assert_eq!(figure(&rig, "bundle_payments_count"), bundles);

    assert_eq!(bundlers_of(EDGE), [0, 2, 4]);
    rig.processes.pause(Role::Gateway.node(0)).unwrap();
    pay_until(&rig, "moved_payments_total");

    rig.kill(Role::Gateway, 0..5);
    pay_until(&rig, "bundle_payments_count");

    rig.restart(Role::Gateway, 0..5);
    pay_until(&rig, "forwarded_payments_total");
    rig.assert_audit(paid);
}

#[test]
fn a_closed_network_s_edge_forwards_nothing_to_bundlers_that_are_removed() {
    let plan = Plan { closed: true, gateways: EDGE + 1, banks: 0, key_only_banks: 2, ..Plan::default() };
    let (rig, mut offsets) = (Rig::start(&plan), 0..);
    let mut forwarded_of_ten = || {
        let before = figure(&rig, "forwarded_payments_total");
        offsets.by_ref().take(10).for_each(|offset| pay(&rig, offset));
        figure(&rig, "forwarded_payments_total") - before
    };
    eventually("it forwards", || (forwarded_of_ten() > 0).then_some(()));
    for bundler in bundlers_of(EDGE) {
        let link_key = rig.devnet.network().file().gateways[bundler].link_key;
        enact(&rig, &format!("--remove {link_key}")).expect(0);
        let edge = &rig.node(Role::Gateway.node(EDGE)).http;
        rig.await_page(&format!("{edge}/v1/amendments/node-{link_key}"));
    }
    assert!((0..3).any(|_| forwarded_of_ten() == 0));
}
