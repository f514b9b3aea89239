//! Payments that a gateway holds through an outage.

use serde_json::Value;
use tallyline_api::gateway::{Submission, outage_notice};
use tallyline_devnet::Role;
use tallyline_protocol::wire::{self, Attempt, FromGateway, ToGateway};
use tallyline_service::{Clock, SystemClock};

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
fn a_holder_shows_the_archives_notices_over_http_and_on_a_link_and_passes_no_payment_on_meanwhile() {
    let mut rig = Rig::without_banks();
    rig.kill(Role::Validator, 0..2);
    await_word_of_the_outage(&rig);
    let (network, payment) = (rig.devnet.network().clone(), rig.payment(1, 1));
    let over_http = |after_ms: u32| {
        let (_, refusal) =
            rig.runtime.block_on(post(&rig, 2, &format!("hold=true&notice_after_ms={after_ms}")));
        outage_notice(&serde_json::from_value(refusal).unwrap()).unwrap()
    };
    let gateway = &network.file().gateways[0];
    let link = tallyline_link::connect(&gateway.address, &gateway.link_key, None, wire::MAX_FRAME_BYTES);
    let (mut receiver, mut sender) = rig.runtime.block_on(link).unwrap().split();
    rig.runtime.block_on(async {
        sender.feed(&wire::encode(&ToGateway::Submit(Attempt::First, vec![payment]))).await.unwrap();
        sender.flush().await.unwrap();
    });
    let mut next_reply = |rig: &Rig| loop {
        match rig.runtime.block_on(receiver.next()).unwrap() {
            FromGateway::Alive => {}
            reply => break reply,
        }
    };
    let mut on_link = || match next_reply(&rig) {
        FromGateway::Outage(notice) => notice,
        other => panic!("{other:?}"),
    };
    let times = [on_link(), on_link(), over_http(1)].map(|it| it.verify(&network).unwrap().lasted_until());
    assert!(payment.terms.issued_at <= times[0] && times.is_sorted_by(|a, b| a < b), "{times:?}");
    assert!(over_http(0).verify(&network).is_some());
    let returned_at = SystemClock.now();
    rig.restart(Role::Validator, 0..2);
    let receipts =
        std::iter::repeat_with(|| next_reply(&rig)).find(|it| !matches!(it, FromGateway::Outage(_)));
    let Some(FromGateway::Receipts(batch)) = receipts else { panic!("{receipts:?}") };
    assert!(batch.verify(&network).unwrap().confirmations()[0].timestamp() > returned_at);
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
    eventually("a gateway has it", || (copies(&rig) > before).then_some(()));
    rig.restart(Role::Validator, 0..2);
    assert_eq!(pay.wait(), Some(0));
}

#[test]
fn an_archive_signs_for_as_long_as_an_outage_lasts_and_never_denies_it() {
    let mut rig = Rig::without_banks();
    rig.kill(Role::Validator, 0..2);
    await_word_of_the_outage(&rig);
    let ask = |rig: &Rig, path: &str| {
        let request = rig.http().get(format!("{}{path}", rig.node(Role::Archive.node(0)).http));
        rig.runtime.block_on(async {
            let answer = request.send().await.unwrap();
            (answer.status().as_u16(), answer.json::<Value>().await.unwrap_or_default())
        })
    };
    eventually("the outage has left the archive behind", || (ask(&rig, "/ready").0 == 503).then_some(()));
    eventually("it still signs", || {
        let (status, word) = ask(&rig, "/v1/outage");
        assert!(status != 200 || word["signed"].is_string(), "it says that it hears a quorum");
        (status == 200).then_some(())
    });
}
