//! What a bank answers while its books may lack something.

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_api::archive::Undecided;
use tallyline_protocol::{Grant, Subject, Term};

use super::*;

/// The routes whose success says nothing of what the books hold.
const TIMELESS: [&str; 1] = ["/v1/banks/{bank}"];

impl Rig {
    pub async fn json(&self, method: Method, path: &str, body: String) -> Value {
        let request = self.http.request(method, format!("http://{}{path}", self.config.http.listen));
        let answer = request.bearer_auth(TOKEN).header("content-type", "application/json").body(body).send();
        answer.await.unwrap().json().await.unwrap()
    }
}

/// A new route fails here until it is given what it needs, or is listed as timeless.
#[tokio::test]
async fn every_route_of_a_bank_that_is_cut_off_gives_a_horizon_or_asks_for_a_retry() {
    let rig = Rig::start().await;
    rig.until(0, |state| state.horizon.is_none()).await;
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = true);
    let (sample, unheard) = (&rig.sample, rig.sample.payment(1, 0, 0, 5000));
    let document = rig.json(Method::GET, "/openapi.json", String::new()).await;
    let routes = document["paths"].as_object().unwrap().iter();
    let routes = routes.filter(|(path, _)| path.starts_with("/v1/") && !TIMELESS.contains(&path.as_str()));
    let mut routes = Vec::from_iter(
        routes.flat_map(|(path, it)| it.as_object().unwrap().keys().map(move |method| (&**method, &**path))),
    );
    routes.sort_by_key(|&route| route == ("delete", "/v1/accounts/{account}"));
    assert!(routes.len() >= 20);
    let mut generation = 1;
    for ((method, route), wallet) in routes.into_iter().flat_map(|route| [(route, 0), (route, 3)]) {
        let account = sample.account(wallet);
        let cancel = Bundle::new(&sample.network, vec![sample.payment(wallet, wallet, 0, 1)]);
        let votes = Base64(wire::encode(&VoidVotes::of_cancel(sample.endorsement(&cancel, 0, 0..5))));
        let (query, body) = match (method, route.rsplit('/').next().unwrap()) {
            ("put", "{account}") if wallet == 3 => continue,
            ("put", "{name}" | "{id}" | "daily-limit") => (String::new(), json!({"amount": "9000"})),
            (_, "signer") => (String::new(), json!({"key": sample.wallet(9).public()})),
            (_, "releases") => (String::new(), json!(Release { votes })),
            (_, "orders") => (String::new(), json!({"withdraw": account, "name": "all", "amount": "99999"})),
            (_, "pass") => {
                let (key, signature) = (sample.wallet(12).public(), "00".repeat(64));
                let time = tallyline_service::Clock::now(&tallyline_service::SystemClock);
                (
                    String::new(),
                    json!({"key": key, "warrant": signature, "signature": signature, "time": time}),
                )
            }
            (_, "{id}") => (format!("issued_at={}", unheard.terms.issued_at.0), json!({})),
            (_, "statement") => (format!("wait_s=0&to={}", (Sample::EPOCH + PATIENCE * 10).0), json!({})),
            _ => (String::new(), json!({})),
        };
        let is_change = ["/frozen", "/signer", "/daily-limit"].iter().any(|it| route.ends_with(it));
        let query = if is_change { format!("replaces={generation}") } else { query };
        let path = (route.replace("{account}", &account.to_string()).replace("{name}", "cash"))
            .replace("{id}", &unheard.id(&sample.network).to_string());
        let verb = method.to_uppercase().parse().unwrap();
        let answer = rig.json(verb, &format!("{path}?{query}"), body.to_string()).await;
        generation = answer["generation"].as_str().map_or(generation, |it| it.parse().unwrap());
        let has_horizon = answer["horizon"].as_u64() >= Some(unheard.terms.issued_at.0);
        let waits = answer["code"] == "catching_up" || answer["code"] == "incomplete";
        assert!((has_horizon || waits) && answer["retry"] != false, "{method} {path}: {answer}");
    }
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = false);
    let started = Instant::now();
    while code(rig.state(3).await) != "unknown_account" {
        assert!(started.elapsed() < PATIENCE, "it never catches up");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_read_without_a_horizon_has_every_payment_that_an_archive_had_when_it_began() {
    let rig = Rig::start().await;
    rig.until(0, |state| state.horizon.is_none()).await;
    let mut exact = 0;
    for paid in 1..=5 {
        rig.publish(1, (1, 0, paid - 1, 1), 5);
        let state = rig.state(0).await.unwrap();
        assert!(state.horizon.is_some() || state.received == u128::from(paid), "{state:?}");
        exact += u32::from(state.horizon.is_none());
    }
    assert!(exact > 0);
}

#[tokio::test]
async fn a_balance_has_a_horizon_while_a_payment_to_that_account_may_be_final() {
    let rig = Rig::start().await;
    rig.until(0, |state| state.horizon.is_none()).await;
    let issued_at = rig.sample.payment(1, 0, 0, 7).terms.issued_at;
    let name = |wallet| {
        let subjects = [None, Some((&rig.sample.account(wallet).key).into())];
        let undecided = subjects.map(|prefix| Undecided { prefix, run: Some(1), oldest: 7, newest: 7 });
        rig.archives.iter().for_each(|archive| archive.lock().undecided = undecided.to_vec());
    };
    name(0);
    assert!(rig.state(0).await.unwrap().horizon >= Some(issued_at));
    assert_eq!(code(rig.deposit(0, &"7".repeat(64), 7, TOKEN).await), "catching_up");
    name(3);
    rig.until(0, |state| state.horizon.is_none()).await;
}

#[tokio::test]
async fn the_first_read_after_any_kind_of_cut_is_refused_or_has_a_horizon_and_an_allowance() {
    let rig = Rig::start().await;
    let cuts: [fn(&mut Holdings); 3] =
        [|it| it.is_broken = true, |it| it.is_silent = true, |it| it.lag = Duration::from_secs(1)];
    for cut in cuts {
        rig.until(0, |state| state.horizon.is_none()).await;
        rig.archives.iter().for_each(|archive| cut(&mut archive.lock()));
        let state = rig.state(0).await.unwrap();
        assert!(state.horizon.is_some() && state.allowance(&rig.sample.network, &state.account).is_ok());
        assert_eq!(code(rig.state(3).await), "catching_up");
        let account = format!("/v1/accounts/{}", state.account);
        for path in [&account, "/v1/accounts"] {
            assert_eq!(rig.json(Method::GET, path, String::new()).await["code"], "catching_up");
        }
        assert_eq!(
            rig.json(Method::GET, &(account + "?fresh=false"), String::new()).await["generation"],
            "1"
        );
        rig.archives.iter().for_each(|archive| *archive.lock() = Holdings::default());
    }
}

/// The second archive has itself given up on slow validators.
#[tokio::test]
async fn the_operators_read_outlasts_a_poll_that_a_wallet_would_not_wait_for() {
    let rig = Rig::start().await;
    rig.until(0, |state| state.horizon.is_none()).await;
    for (archive, is_level) in rig.archives.iter().zip([true, false]) {
        archive.lock().stall = Some((Duration::from_millis(2100), is_level));
    }
    let answer = rig.json(Method::GET, "/v1/accounts", String::new()).await;
    assert!(answer["accounts"].is_array() && answer["horizon"].is_null(), "{answer}");
}

#[tokio::test]
async fn reads_that_come_together_share_a_poll_and_one_that_wants_no_poll_causes_none() {
    let rig = Rig::start().await;
    rig.until(0, |state| state.horizon.is_none()).await;
    let polls = || std::mem::take(&mut rig.archives[1].lock().polls);
    // A poll that an earlier read began may still be on its way. Polls go one at a time, so none is once a later read has had its own.
    rig.state(0).await.unwrap();
    polls();
    let at_once = call::<AccountState>(rig.http.get(rig.url(0) + "?fresh=false"), PATIENCE).await.unwrap();
    assert_eq!((at_once.horizon.is_some(), polls()), (true, 0));
    let unknown = call::<AccountState>(rig.http.get(rig.url(3) + "?fresh=false"), PATIENCE).await;
    assert_eq!(code(unknown), "unknown_account");
    futures_util::future::try_join_all((0..200).map(|_| rig.state(0))).await.unwrap();
    assert!((1..=20).contains(&polls()));
}

#[tokio::test]
async fn a_feed_is_judged_by_the_validators_time_and_not_by_the_banks_clock() {
    let mut rig = Rig::start().await;
    rig.archives.iter().for_each(|archive| archive.lock().lag = Duration::from_secs(3600));
    rig.restart_without(&[]).await;
    assert!(rig.state(0).await.unwrap().horizon > Some(Sample::EPOCH));
}

#[tokio::test]
async fn a_bank_that_has_no_votes_yet_gives_no_page_of_events() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    std::fs::write(&rig.config.network, rig.sample.network.to_toml()).unwrap();
    rig.launch().await;
    assert_eq!(rig.json(Method::GET, "/v1/events", String::new()).await["code"], "catching_up");
}

#[tokio::test]
async fn a_payment_by_a_key_that_may_be_a_banks_is_journaled_only_once_that_is_known() {
    let mut rig = Rig::start().await;
    let (sample, new, bank) = (rig.sample.clone(), key(0, "new", 0), BankIndex(1));
    let plain = sample.terms(1, 0, 0, 7);
    let grant = Grant { signer: Some(new.public()), term: Term(1), ..plain.allowance.grant() };
    let allowance = grant.sign(&sample.network, &new, &plain.payer);
    rig.until(0, |state| state.horizon.is_none()).await;
    rig.publish_payment(0, Terms { allowance, ..plain }.sign(&sample.network, &new), 5);
    rig.until(0, |state| state.received > 0 || state.horizon.is_some()).await;

    let subject = Subject::BankKey { bank, term: Term(1), replaces: Term::FIRST, old_until: Sample::EPOCH };
    let mut file = tallyline_service::load_network(&rig.config.network).unwrap().file().clone();
    file.amendments.push(sample.signed(Amendment::of_key(&sample.network, subject, new.public())));
    std::fs::write(&rig.config.network, Network::new(file).unwrap().to_toml()).unwrap();
    rig.restart_without(&[]).await;
    rig.until(0, |state| state.received == 7).await;
    assert_eq!(rig.json(Method::GET, "/v1/events", String::new()).await["events"][1]["kind"], "pay_back");
}

#[tokio::test]
async fn a_bank_that_an_earlier_release_upgraded_vouches_for_nothing_that_its_orders_do_not_say() {
    let mut rig = Rig::start().await;
    let (path, paid) = (rig.config.keys.with_extension("jsonl"), rig.sample.old_payment(1, 0, 0, 7));
    let opening = json!({"open": rig.sample.account(3), "paid_before": "0"});
    std::fs::write(&path, opening.to_string()).unwrap();
    rig.config.opening_orders = Some(path.clone());
    rig.restart_without(&[]).await;
    assert!(rig.state(3).await.unwrap().lost_history_before);
    // Wallet 0 was opened with no date.
    rig.publish_payment(0, paid, 5);
    rig.publish(0, (2, 0, 0, 1), 5);
    rig.until(0, |state| state.received == 1).await;
    std::fs::write(&path, format!("{opening}\n{}", json!({"left_out": []}))).unwrap();
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().paid_back_until, Some(paid.terms.issued_at));
    assert!(!rig.state(3).await.unwrap().lost_history_before);
}
