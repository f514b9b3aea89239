//! An archive that may be behind gives what proves itself, and refuses the rest.

use std::process::Command;

use serde_json::{Value, json};
use tallyline_api::archive::{Amended, PassStanding, Proof, Settled, Unpaid};
use tallyline_api::delivery::Page;
use tallyline_api::text::Base64;
use tallyline_protocol::{
    Amendment, Amount, BankIndex, Generation, Grant, Holder, NodeRole, Offset, Pass, PaymentRequest,
    REVOKING_FROM, Subject, Term, Terms, Timestamp, wire,
};
use tallyline_service::{Clock, SystemClock};

use crate::faults::acknowledged_and_pruned;
use crate::refill::answer;
use crate::rig::{Rig, eventually};

/// None of these says that anything is missing, or has ended.
const EXEMPT: [&str; 9] = [
    "get /v1/status",
    "get /v1/outage",
    "get /v1/accounts/{account}/incoming",
    "post /v1/amendments",
    "post /v1/parcels",
    "post /v1/payments",
    "post /v1/payments/batch",
    "post /v1/receipts",
    "post /v1/releases",
];

fn pass(rig: &Rig, holder: Holder) -> String {
    let bank = if let Holder::Account(account, _) = holder { account.bank } else { BankIndex(0) };
    Pass::issue(rig.network(), &rig.committee.sample.bank_key(bank), holder, SystemClock.now()).to_text()
}

/// What the archive tells a delivery node about a pass. A false one in the same request changes nothing.
async fn standing(rig: &Rig, asked: String) -> PassStanding {
    let path = format!("/v1/passes?pass={}", pass(rig, Holder::Bank(BankIndex(0))));
    let [unknown, standing]: [PassStanding; 2] = rig.post(&path, &["tlpass.AAAA", &asked]).await.unwrap();
    assert_eq!(unknown, PassStanding::Unknown);
    standing
}

async fn closed_rig() -> Rig {
    let rig = Rig::silent().await;
    rig.edit_network_file(|file| {
        file.closed = true;
        file.archives.truncate(1);
    });
    rig
}

/// Asks about a payment that the archive has not seen, and about an amendment that may have been superseded. The routes come
/// from the archive's own description, so a new one is held to this too.
async fn assert_every_route_says_so(rig: &Rig) {
    let ((_, api), payment) = (answer(rig, "/openapi.json").await, rig.payment(4, 5, 0, 1));
    let sample = &rig.committee.sample;
    let amendment = sample.signed(sample.amendment(BankIndex(1), 1, false));
    rig.post::<Amended>("/v1/amendments", &amendment).await.unwrap();
    let (id, account) = (rig.id(&payment).to_string(), rig.account(4).to_string());
    let request =
        PaymentRequest::new(&[0; 32], rig.account(4), Amount(1), "order", Timestamp(1 << 60), 1).unwrap();
    let reference = serde_json::to_value(request.reference).unwrap().as_str().unwrap().to_owned();
    let values = [
        ("{id}", &*id),
        ("{root}", &id),
        ("{account}", &account),
        ("{bank}", "1"),
        ("{topic}", "1"),
        ("{index}", "0"),
    ];
    let paths = api["paths"].as_object().unwrap().iter();
    let routes =
        paths.flat_map(|(path, it)| it.as_object().unwrap().keys().map(move |it| format!("{it} {path}")));
    let mut routes = Vec::from_iter(routes.filter(|route| !EXEMPT.contains(&route.as_str())));
    assert!(routes.len() >= 24, "{routes:?}");
    // An amendment may have added this bank.
    routes.push("get /v1/banks/99/feed".to_owned());
    let mut wrong = Vec::new();
    for route in routes {
        let (method, path) = route.split_once(' ').unwrap();
        let path = values.iter().fold(path.to_owned(), |path, (name, value)| path.replace(name, value));
        let query = format!("wait_ms=0&from=1000000&reference={reference}&payee={account}&amount=1");
        let url = format!("{}{path}?{query}", rig.committee.url(0));
        if path == "/v1/passes" {
            let standing =
                standing(rig, pass(rig, Holder::Account(rig.account(4), Generation::default()))).await;
            wrong.extend((standing != PassStanding::Unknown).then(|| format!("{route}: {standing:?}")));
            continue;
        }
        let request = match method {
            "get" => rig.http.get(url),
            _ if path.ends_with("/receipts") => rig.http.post(url).body(wire::encode(&rig.id(&payment))),
            _ if path.ends_with("/survey") => rig.http.post(url).json(&json!({ "lines": [] })),
            _ if path.ends_with("/expiries") => {
                rig.http.post(url).json(&json!([{ "payee": account, "amount": 1, "reference": reference }]))
            }
            _ => rig.http.post(url).json(&json!({ "payment": Base64(wire::encode(&payment)) })),
        };
        let holder = match path.as_str() {
            "/v1/pass" => Holder::Account(rig.account(4), Generation::default()),
            _ => Holder::Bank(BankIndex(0)),
        };
        let mut response = request.bearer_auth(pass(rig, holder)).send().await.unwrap();
        if response.headers().get("content-type").is_some_and(|it| it == "application/vnd.tallyline.pages") {
            let bytes = response.chunk().await.unwrap().unwrap();
            let first: Page = wire::decode(&bytes.slice(4..)).unwrap();
            wrong.extend((!first.more).then(|| format!("{route}: a last page")));
            continue;
        }
        let (status, body) = (response.status(), response.json::<Value>().await.unwrap_or_default());
        let signs_nothing = path == "/v1/expiries" && body == json!([null]);
        wrong.extend(
            (body["code"] != "catching_up" && body["waits_for"] != "catching_up" && !signs_nothing)
                .then(|| format!("{route}: {status} {body}")),
        );
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert_eq!(
        (answer(rig, "/ready").await.0, &answer(rig, "/v1/status").await.1["ready"]),
        (503, &json!(false))
    );
}

#[tokio::test]
async fn an_archive_that_is_not_ready_says_so_on_every_route() {
    let rig = closed_rig().await;
    let _archive = rig.spawn(0);
    assert_every_route_says_so(&rig).await;
}

#[tokio::test]
async fn an_archive_on_an_old_disk_says_so_on_every_route() {
    let rig = closed_rig().await;
    rig.start_heartbeats(0..6);
    rig.start(0).await.stop();
    let backup = rig.data(0).with_extension("backup");
    assert!(Command::new("cp").arg("-a").args([&rig.data(0), &backup]).status().unwrap().success());
    rig.stamp(&[rig.payment(4, 5, 0, 1)], 0..6, &[]);
    rig.start(0).await.stop();
    std::fs::remove_dir_all(rig.data(0)).unwrap();
    std::fs::rename(backup, rig.data(0)).unwrap();
    rig.committee.logs.iter().for_each(|log| log.go_away());
    let _archive = rig.spawn(0);
    assert_every_route_says_so(&rig).await;
}

#[tokio::test]
async fn an_archive_that_is_cut_off_while_it_runs_says_so_on_every_route_and_still_gives_proofs() {
    let (rig, paid) = (closed_rig().await, 7);
    let [first, second] = [0..3, 3..6].map(|validators| rig.start_heartbeats(validators));
    let (_archive, payment) = (rig.start(0).await, rig.payment(0, 0, 0, paid));
    rig.stamp(&[payment], 0..6, &[]);
    rig.catch_up(0).await;
    let payer = pass(&rig, Holder::Account(rig.account(0), Generation::default()));
    let receipt = async |pass: &str| {
        rig.get::<Proof>(&format!("/v1/payments/{}/receipt?pass={pass}", rig.id(&payment))).await
    };

    // Three logs would show any order that voids a pass.
    first.abort();
    rig.waits_because("only 3 logs").await;
    rig.verify(&receipt(&payer).await.unwrap().proof);
    let line: Settled =
        rig.get(&format!("/v1/accounts/{}/settled?pass={payer}", rig.account(0))).await.unwrap();
    assert_eq!((line.to, line.more), (paid, true));

    second.abort();
    rig.waits_because("only 0 logs").await;
    assert_every_route_says_so(&rig).await;
    assert_eq!(receipt(&payer).await.unwrap_err().code, "catching_up");
    rig.verify(&receipt(&pass(&rig, Holder::Bank(BankIndex(0)))).await.unwrap().proof);

    rig.start_heartbeats(0..5);
    eventually("it is ready again", async || {
        (answer(&rig, "/v1/status").await.1["ready"] == true).then_some(())
    })
    .await;
    rig.verify(&receipt(&payer).await.unwrap().proof);
}

/// The check of every route asks about a request that is far from its end, for which no archive would sign.
#[tokio::test]
async fn an_archive_whose_logs_are_late_signs_an_expiry_only_once_a_quorum_of_them_has_passed_it() {
    let rig = closed_rig().await;
    let (_first, second) = (rig.start_heartbeats(0..4), rig.start_heartbeats(4..6));
    let (_archive, payee) = (rig.start(0).await, rig.account(4));
    let path = format!("/v1/expiries?pass={}", pass(&rig, Holder::Bank(BankIndex(0))));
    let ending_now = |label| {
        let request = PaymentRequest::new(&[0; 32], payee, Amount(1), label, SystemClock.now(), 1).unwrap();
        Unpaid { payee, amount: request.amount, reference: request.reference }
    };
    let are_signed = async |unpaid: &[Unpaid]| {
        let statements: Vec<Option<Base64>> = rig.post(&path, &unpaid).await.unwrap();
        Vec::from_iter(statements.iter().map(Option::is_some))
    };
    let earlier = [ending_now("earlier")];
    eventually("it is signed", async || are_signed(&earlier).await[0].then_some(())).await;

    second.abort();
    let both = [earlier[0].clone(), ending_now("later")];
    assert_eq!(are_signed(&both).await, [true, false]);
    rig.start_heartbeats(4..5);
    eventually("both are signed", async || (are_signed(&both).await == [true, true]).then_some(())).await;
}

#[tokio::test]
async fn a_second_after_the_logs_stop_a_pass_is_taken_only_if_the_validators_say_that_there_is_no_more() {
    let rig = closed_rig().await;
    let (heartbeats, _archive) = (rig.start_heartbeats(0..6), rig.start(0).await);
    let path =
        format!("/v1/pass?pass={}", pass(&rig, Holder::Account(rig.account(0), Generation::default())));
    let status = async || rig.request(&path).send().await.unwrap().status().as_u16();
    eventually("the pass is taken", async || (status().await == 204).then_some(())).await;
    heartbeats.abort();
    rig.catch_up(0).await;
    rig.committee.logs.iter().for_each(|log| log.go_away());
    tokio::time::sleep(2 * tallyline_protocol::PROMISED).await;
    assert_eq!(status().await, 503);
}

#[tokio::test]
async fn an_order_under_a_key_that_comes_later_voids_a_pass_and_a_liars_alone_holds_none_up() {
    let rig = closed_rig().await;
    rig.start_heartbeats(0..6);
    let (_archive, sample, account) = (rig.start(0).await, &rig.committee.sample, rig.account(0));
    let shown = pass(&rig, Holder::Account(account, Generation::default()));
    let status =
        async || rig.request(&format!("/v1/pass?pass={shown}")).send().await.unwrap().status().as_u16();
    let stands = async |wanted| {
        eventually("a node is told", async || (standing(&rig, shown.clone()).await == wanted).then_some(()))
            .await
    };
    let (key, mut terms) =
        (tallyline_protocol::sample::key(1, "new", 0), sample.terms(0, 0, REVOKING_FROM.0, 1));
    let grant = Grant { generation: Generation(1), term: Term(1), ..Grant::up_to(terms.range().end) };
    terms.allowance = grant.sign(rig.network(), &key, &account);
    let order = [terms.sign(rig.network(), &sample.wallet(0))];
    rig.stamp(&order, [5], &[]);
    rig.catch_up(0).await;
    eventually("the pass is taken", async || (status().await == 204).then_some(())).await;
    stands(PassStanding::Holds).await;
    rig.stamp(&order, 0..5, &[]);
    rig.catch_up(0).await;
    assert_eq!(status().await, 503);
    assert_eq!(standing(&rig, shown.clone()).await, PassStanding::Unknown);

    let old_until = SystemClock.now() + std::time::Duration::from_secs(86_400);
    let subject = Subject::BankKey { bank: account.bank, term: Term(1), replaces: Term::FIRST, old_until };
    let amendment = sample.signed(Amendment::of_key(rig.network(), subject, key.public()));
    rig.post::<Amended>("/v1/amendments", &amendment).await.unwrap();
    assert_eq!(status().await, 401);
    stands(PassStanding::Revoked).await;
}

#[tokio::test]
async fn an_order_voids_a_pass_however_many_revoking_cancels_came_before() {
    const EARLIER: u64 = 1 << 16;
    let rig = closed_rig().await;
    rig.start_heartbeats(0..6);
    let (_archive, sample, account) = (rig.start(0).await, &rig.committee.sample, rig.account(0));
    let (bank, signer) = (sample.bank_key(account.bank), sample.wallet(0));
    let first = sample.terms(0, 0, REVOKING_FROM.0, 1);
    let revoke = |generation, points: std::ops::Range<u64>| {
        let grant = Grant { generation, ..Grant::up_to(Offset(REVOKING_FROM.0 + points.end)) };
        let allowance = grant.sign(rig.network(), &bank, &account);
        let cancel = |point| Terms { offset: Offset(REVOKING_FROM.0 + point), allowance, ..first };
        rig.stamp(&Vec::from_iter(points.map(|it| cancel(it).sign(rig.network(), &signer))), 0..6, &[]);
    };
    for start in (0..EARLIER).step_by(1024) {
        revoke(Generation(0), start..start + 1024);
        rig.catch_up(0).await;
    }
    let path = format!("/v1/pass?pass={}", pass(&rig, Holder::Account(account, Generation(0))));
    let verdict = async || Some(rig.request(&path).send().await.unwrap().status()).filter(|it| *it != 503);
    assert_eq!(eventually("it is judged", verdict).await, 204);
    revoke(Generation(1), EARLIER..EARLIER + 1);
    rig.catch_up(0).await;
    assert_eq!(eventually("it is judged", verdict).await, 401);
}

#[tokio::test]
async fn an_archive_that_has_been_removed_is_not_ready() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    let subject = Subject::Node { role: NodeRole::Archive, address: None };
    let listing = Amendment::of_key(rig.network(), subject, rig.network().file().archives[0].link_key);
    let removal = rig.committee.sample.signed(Amendment { suspended: true, ..listing });
    rig.post::<Amended>("/v1/amendments", &removal).await.unwrap();
    rig.waits_because("removed").await;
}

#[tokio::test]
async fn a_pass_from_before_skipped_history_opens_nothing() {
    let rig = closed_rig().await;
    rig.start_heartbeats(0..6);
    let archive = rig.start(0).await;
    let (account, began_at) = (rig.account(4), SystemClock.now());
    let status = async |issued_at| {
        let (key, holder) =
            (rig.committee.sample.bank_key(account.bank), Holder::Account(account, Generation::default()));
        let pass = Pass::issue(rig.network(), &key, holder, issued_at).to_text();
        rig.request("/v1/pass").bearer_auth(pass).send().await.unwrap().status().as_u16()
    };
    eventually("it holds", async || (status(began_at).await == 204).then_some(())).await;
    rig.stamp(&[rig.payment(4, 5, 0, 1)], 0..6, &[]);
    acknowledged_and_pruned(&rig).await;
    rig.allow_skipping(0);
    let _archive = rig.replace_disk(0, archive).await;

    let later = SystemClock.now() + std::time::Duration::from_secs(61);
    eventually("a later pass holds", async || (status(later).await == 204).then_some(())).await;
    assert!(matches!(status(began_at).await, 401 | 503));
}
