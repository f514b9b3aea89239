//! Payments that a gateway holds through an outage.

use serde_json::Value;
use tallyline_devnet::Role;
use tallyline_service::api::gateway::Submission;

use crate::program::{Background, eventually};
use crate::rig::Rig;

/// The status and the body of gateway 0's answer to a payment.
fn post(rig: &Rig, offset: u64, query: &str) -> impl Future<Output = (u16, Value)> + use<> {
    let url = format!("{}/v1/payments?{query}", rig.node(Role::Gateway.node(0)).http);
    let request = rig.http().post(url).json(&Submission::from(&rig.payment(offset, 1)));
    async {
        let answer = request.send().await.unwrap();
        (answer.status().as_u16(), answer.json().await.unwrap())
    }
}

fn await_word_of_the_outage(rig: &Rig) {
    eventually("the gateway knows that the outage is everyone's", || {
        let (_, refusal) = rig.runtime.block_on(post(rig, 0, "attempt=retry&hold=true"));
        (refusal["code"] == "busy" && refusal["retry_after_ms"] == 30_000).then_some(())
    });
}

#[test]
fn a_request_is_held_through_an_outage_only_if_it_asks_for_that() {
    let mut rig = Rig::without_banks();
    rig.kill(Role::Validator, 0..2);
    await_word_of_the_outage(&rig);
    let held = rig.runtime.spawn(post(&rig, 1, "attempt=first&hold=true"));
    assert_eq!(rig.runtime.block_on(post(&rig, 2, "attempt=first")).1["code"], "no_quorum");
    rig.restart(Role::Validator, 0..2);
    assert_eq!(rig.runtime.block_on(held).unwrap().0, 200);
}

#[test]
fn a_gateway_that_no_archive_bears_out_holds_nothing() {
    let mut rig = Rig::bare();
    rig.kill(Role::Validator, 0..2);
    assert_eq!(rig.runtime.block_on(post(&rig, 0, "attempt=first&hold=true")).1["code"], "no_quorum");
}

#[test]
fn a_wallet_that_pays_in_an_outage_has_its_receipt_afterwards() {
    let mut rig = Rig::whole();
    rig.run("pay --dir . --from alice --to bob --amount 1 --reference before").expect(0);
    rig.kill(Role::Validator, 0..2);
    await_word_of_the_outage(&rig);
    let copies = |rig: &Rig| {
        (0..2).map(|it| rig.metric(Role::Gateway, it, "gateway_link_payments_total")).sum::<u64>()
    };
    let before = copies(&rig);
    let line = "pay --dir . --from alice --to bob --amount 1 --reference during --timeout-s 300";
    let mut pay = Background::start(rig.devnet.dir(), line);
    eventually("it has hedged", || (copies(&rig) >= before + 2).then_some(()));
    rig.restart(Role::Validator, 0..2);
    assert_eq!(pay.wait(), Some(0));
}
