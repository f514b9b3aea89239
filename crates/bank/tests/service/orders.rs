//! The operator's routes.

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_api::bank::{Accounts, OrderResult, State, Transfer};

use super::*;

impl Rig {
    async fn order(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<AccountState, CallError> {
        let request = self.http.request(method, self.url(0) + path).bearer_auth(TOKEN);
        call(body.iter().fold(request, |request, body| request.json(body)), PATIENCE).await
    }

    /// Orders a change over the account's present generation.
    async fn change(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<AccountState, CallError> {
        let generation = self.order(Method::GET, "", None).await?.generation;
        self.order(method, &format!("{path}?replaces={generation}"), body).await
    }

    fn orders(&self) -> reqwest::RequestBuilder {
        self.http.post(format!("http://{}/v1/orders", self.config.http.listen))
    }

    /// The code of each line's problem, or "ok".
    async fn bulk(&self, text: impl Into<reqwest::Body>) -> Vec<String> {
        let answer = client::open(self.orders().bearer_auth(TOKEN).body(text)).await.unwrap();
        let code = |line| {
            let result: OrderResult = serde_json::from_str(line).unwrap();
            assert_eq!(result.status == 200, result.code.is_none());
            result.code.unwrap_or("ok".to_owned())
        };
        answer.text().await.unwrap().lines().map(code).collect()
    }
}

fn lines(orders: impl IntoIterator<Item = Value>) -> String {
    orders.into_iter().map(|order| format!("{order}\n")).collect()
}

#[tokio::test]
async fn a_frozen_or_closed_account_gets_no_allowance_and_its_money_can_be_withdrawn() {
    let rig = Rig::start().await;
    let sum = |amount: &str| Some(json!({ "amount": amount }));
    let frozen = rig.order(Method::PUT, "/frozen", None).await.unwrap();
    assert_eq!((frozen.state, frozen.signature), (State::Frozen, None));
    let revokes = |it: &Payment| {
        it.terms.offset >= REVOKING_FROM && it.terms.allowance.generation.0 == frozen.generation
    };
    assert!(rig.lines.lock().values().any(revokes));
    assert_eq!(code(rig.state(0).await), "account_frozen");
    let again = rig.order(Method::PUT, "/frozen?replaces=1", None).await.unwrap();
    assert!(again.generation > frozen.generation);
    let frozen = AccountState { generation: again.generation, ..frozen };
    assert_eq!(again, frozen);
    assert_eq!(rig.order(Method::GET, "", None).await.unwrap(), frozen);
    assert_eq!(code(rig.order(Method::DELETE, "/frozen?replaces=1", None).await), "stale_generation");
    rig.order(Method::DELETE, &format!("/frozen?replaces={}", frozen.generation), None).await.unwrap();
    assert!(rig.state(0).await.unwrap().generation > frozen.generation);

    assert_eq!(rig.change(Method::PUT, "/daily-limit", sum("50")).await.unwrap().limit, 50);
    assert_eq!(rig.change(Method::DELETE, "/daily-limit", None).await.unwrap().limit, 1000);

    rig.order(Method::DELETE, "", None).await.unwrap();
    assert_eq!(code(rig.state(0).await), "account_closed");
    for (method, path) in [(Method::PUT, ""), (Method::DELETE, "/frozen?replaces=1")] {
        assert_eq!(code(rig.order(method, path, None).await), "account_closed");
    }
    assert_eq!(code(rig.order(Method::PUT, "/withdrawals/last", sum("1001")).await), "insufficient_funds");
    assert_eq!(code(rig.order(Method::GET, "/withdrawals/last", None).await), "unknown_order");
    for _ in 0..2 {
        let state = rig.order(Method::PUT, "/withdrawals/last", sum("1000")).await.unwrap();
        assert_eq!((state.balance, state.withdrawn), (Some(0), 1000));
    }
    assert_eq!(code(rig.order(Method::PUT, "/withdrawals/last", sum("1")).await), "withdrawal_conflict");
    for path in ["/withdrawals/last", "/deposits/opening"] {
        let made: Transfer =
            call(rig.http.get(rig.url(0) + path).bearer_auth(TOKEN), PATIENCE).await.unwrap();
        let is_it =
            |it: &Payment| Some(it.id(&rig.sample.network)) == made.payment && it.terms.amount.0 == 1000;
        assert!(made.amount == 1000 && rig.lines.lock().values().any(is_it));
    }
}

#[tokio::test]
async fn every_order_needs_the_token_and_refuses_a_field_that_it_does_not_know() {
    let rig = Rig::start().await;
    let (before, key) = (rig.state(0).await.unwrap(), rig.sample.wallet(9).public());
    let with_bodies =
        ["/daily-limit", "/withdrawals/cash", "/deposits/cash"].map(|path| (path, json!({"amount": "5"})));
    let puts = with_bodies.into_iter().chain([("/frozen", json!({})), ("/signer", json!({ "key": key }))]);
    let deletes = ["", "/frozen", "/daily-limit"].map(|path| (Method::DELETE, (path, json!({}))));
    for (method, (path, mut body)) in puts.map(|it| (Method::PUT, it)).chain(deletes) {
        let anonymous = rig.http.request(method.clone(), rig.url(0) + path).json(&body);
        assert_eq!(code(call(anonymous, PATIENCE).await), "unauthorized");
        let in_query = rig.order(method.clone(), &format!("{path}?until=friday"), Some(body.clone())).await;
        body["until"] = "friday".into();
        assert_eq!(
            [in_query, rig.order(method, path, Some(body)).await].map(code),
            ["malformed"; 2],
            "{path}"
        );
    }
    let list = rig.http.get(format!("http://{}/v1/accounts", rig.config.http.listen));
    for request in [rig.orders(), list, rig.http.get(rig.url(0) + "/deposits/opening")] {
        assert_eq!(code(call(request, PATIENCE).await), "unauthorized");
    }
    assert_eq!(
        code(rig.order(Method::PUT, "/signer", Some(json!({"key": "00".repeat(32)}))).await),
        "malformed"
    );
    assert_eq!(rig.state(0).await.unwrap(), before);
}

#[tokio::test]
async fn many_orders_take_effect_in_their_order_and_each_line_has_its_own_answer() {
    let rig = Rig::start().await;
    let ([carol, dave, foreign], key) =
        ([3, 6, 1].map(|it| rig.sample.account(it)), rig.sample.wallet(9).public());
    let (orders, expected): (Vec<_>, Vec<_>) = [
        (json!({"deposit": carol, "name": "early", "amount": "1"}), "unknown_account"),
        (json!({"open": carol}), "ok"),
        (json!({"deposit": carol, "name": "a", "amount": "70"}), "ok"),
        (json!({"deposit": carol, "name": "a", "amount": "70"}), "ok"),
        (json!({"deposit": carol, "name": "a", "amount": "71"}), "deposit_conflict"),
        (json!({"withdraw": carol, "name": "a", "amount": "20"}), "ok"),
        (json!({"daily_limit": carol, "amount": "5", "replaces": "1"}), "ok"),
        (json!({"signer": carol, "key": key, "replaces": "1"}), "stale_generation"),
        (json!({"close": dave}), "unknown_account"),
        (json!({"open": foreign}), "unknown_account"),
        (json!({"open": dave, "amount": "5"}), "malformed"),
        (json!({"open": dave, "freeze": dave}), "malformed"),
        (json!({"open": dave, "frozen": true}), "malformed"),
        (json!({"deposit": carol, "name": "b", "amount": "12.50"}), "malformed"),
        (json!({"deposited_before": carol, "name": "b", "amount": "1"}), "malformed"),
    ]
    .into_iter()
    .unzip();
    // As an editor on Windows saves it.
    assert_eq!(rig.bulk(format!("\u{feff}{}\n", lines(orders)).replace('\n', "\r\n")).await, expected);
    let state = rig.state(3).await.unwrap();
    assert_eq!((state.balance, state.limit, state.signer), (Some(50), 25, None));
    assert_eq!(code(rig.state(6).await), "unknown_account");
}

#[tokio::test]
async fn an_account_stays_frozen_if_the_line_with_its_new_key_fails() {
    let rig = Rig::start().await;
    let (account, key) = (rig.sample.account(0), rig.sample.wallet(9).public());
    for (new_key, refusal) in [
        (json!({"signer": account, "key": "mistyped"}), "malformed"),
        (json!({"signer": account, "key": key}), "replaces_required"),
        (json!({"signer": account, "key": key, "replaces": "1"}), "stale_generation"),
    ] {
        let frozen = rig.order(Method::PUT, "/frozen", None).await.unwrap().generation.to_string();
        let orders = lines([new_key, json!({"unfreeze": account, "replaces": frozen})]);
        assert_eq!(rig.bulk(orders).await, [refusal; 2]);
        assert_eq!(code(rig.state(0).await), "account_frozen");
    }
}

#[tokio::test]
async fn a_late_copy_of_an_order_undoes_no_freeze_by_any_route_whether_or_not_it_names_a_generation() {
    let rig = Rig::start().await;
    let (account, key) = (rig.sample.account(0), rig.sample.wallet(9).public());
    let read = rig.order(Method::PUT, "/frozen", None).await.unwrap().generation.to_string();
    rig.change(Method::PUT, "/daily-limit", Some(json!({"amount": "1"}))).await.unwrap();
    rig.change(Method::DELETE, "/frozen", None).await.unwrap();
    let frozen = rig.order(Method::PUT, "/frozen", None).await.unwrap();
    for (method, path, body, mut line) in [
        (Method::DELETE, "/frozen", None, json!({"unfreeze": account})),
        (Method::PUT, "/signer", Some(json!({"key": key})), json!({"signer": account, "key": key})),
        (
            Method::PUT,
            "/daily-limit",
            Some(json!({"amount": "5"})),
            json!({"daily_limit": account, "amount": "5"}),
        ),
        (Method::DELETE, "/daily-limit", None, json!({"daily_limit": account})),
    ] {
        assert_eq!(code(rig.order(method.clone(), path, body.clone()).await), "replaces_required");
        assert_eq!(rig.bulk(line.to_string()).await, ["replaces_required"]);
        assert_eq!(
            code(rig.order(method, &format!("{path}?replaces={read}"), body).await),
            "stale_generation"
        );
        line["replaces"] = read.clone().into();
        assert_eq!(rig.bulk(line.to_string()).await, ["stale_generation"]);
    }
    assert_eq!(rig.order(Method::GET, "", None).await.unwrap(), frozen);
}

#[tokio::test]
async fn orders_may_be_saved_in_utf_16() {
    let rig = Rig::start().await;
    let text = format!("\u{feff}{}\r\n", json!({ "freeze": rig.sample.account(0) }));
    assert_eq!(rig.bulk(Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).await, ["ok"]);
}

#[tokio::test]
async fn only_the_operator_may_send_a_long_request_and_the_list_has_each_account_once() {
    let rig = Rig::start().await;
    let mut accounts: Vec<_> = (0..25).map(|number| rig.sample.account(3 * number)).collect();
    let text = lines(accounts.iter().map(|account| json!({ "open": account }))) + &" ".repeat(300_000);
    let refused = rig.orders().body(text.clone()).send().await;
    assert!(refused.is_err() || refused.unwrap().status() == 413);
    assert_eq!(rig.bulk(text).await, ["ok"; 25]);
    let (mut listed, mut after) = (Vec::new(), None);
    while listed.is_empty() || after.is_some() {
        let request = rig.http.get(format!("http://{}/v1/accounts?limit=5", rig.config.http.listen));
        let page: Accounts =
            call(request.query(&[("after", after)]).bearer_auth(TOKEN), PATIENCE).await.unwrap();
        listed.extend(page.accounts.iter().map(|it| it.account));
        after = page.next;
    }
    accounts.sort();
    assert_eq!(listed, accounts);
}

#[tokio::test]
async fn a_file_of_openings_is_carried_out_once_before_anyone_is_answered_even_if_both_disks_are_lost() {
    let mut rig = Rig::start().await;
    let (carol, payment) = (rig.sample.account(3), "ab".repeat(32));
    let openings = [
        json!({"open": carol, "paid_before": "0", "paid_back_until": 5}),
        json!({"deposited_before": carol, "name": "opening", "amount": "100"}),
        json!({"held_back": carol, "payment": payment, "name": "held"}),
        json!({"deposit": carol, "name": "format-1", "amount": "60"}),
    ];
    let file = rig.config.keys.with_extension("jsonl");
    std::fs::write(&file, lines(openings)).unwrap();
    rig.config.opening_orders = Some(file.clone());
    rig.config.opening_deposits.push(OpeningDeposit { account: carol, amount: Amount(100) });
    rig.restart_without(&[]).await;
    let state = rig.state(3).await.unwrap();
    assert_eq!((state.limit, state.paid_before, state.paid_back_until), (60, Some(0), Some(Timestamp(5))));
    assert!(state.unsettled[0].held);
    let state = rig.deposit(3, "held", 40, TOKEN).await.unwrap();
    assert!(state.limit == 100 && !state.unsettled[0].held);

    rig.publish_the_banks(0);
    rig.restart_without(&[&rig.config.data.clone(), &rig.config.mirror.clone()]).await;
    assert_eq!(rig.deposit(3, "opening", 100, TOKEN).await.unwrap(), state);

    rig.stop().await;
    std::fs::write(&file, lines([json!({ "open": carol }), json!({ "freeze": carol })])).unwrap();
    let refusal = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await.unwrap_err().to_string();
    assert!(refusal.contains("line 2"), "{refusal}");
}

#[tokio::test]
async fn the_ends_of_statements_that_only_the_journal_knows_get_their_orders_unasked() {
    use tallyline_bank::books::Order;
    let mut rig = Rig::start().await;
    rig.stop().await;
    let ends = [Timestamp(5), Timestamp(Sample::EPOCH.0 + 500_000)];
    let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
    let journal = tallyline_bank::Journal::open(copies, (rig.sample.network.id(), BankIndex(0)));
    journal.unwrap().append(&ends.map(Fact::BookedUntil)).unwrap();
    // Books of this release note that the journal has been searched.
    rig.restart_without(&[&rig.config.data.join("books")]).await;
    let boundary = |it: &Payment| match Order::from_reference(&it.terms.reference) {
        Some(Order::Boundary { time, checksum }) => Some((time, checksum == Default::default())),
        _ => None,
    };
    let (ordered, started) =
        (|| Vec::from_iter(rig.lines.lock().values().filter_map(boundary)), Instant::now());
    while ordered() != [(ends[0], true), (ends[1], false)] {
        assert!(started.elapsed() < PATIENCE, "{:?}", ordered());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn only_a_restored_bank_refuses_an_end_that_an_earlier_release_may_have_given_without_a_record() {
    use tallyline_bank::books::Order;
    let mut rig = Rig::start().await;
    rig.stop().await;
    let [far_from_any_line, asked_again, unrecorded, last] =
        [1, 9003, 9004, 9005].map(|seconds| Timestamp((1_600_000_000 + seconds) * 1_000_000));
    let terms = rig.sample.terms(1, 0, 0, 7);
    let id = terms.id(&rig.sample.network);
    let paid_at = |timestamp| {
        Fact::Confirmed(tallyline_bank::books::Entry {
            id,
            format: terms.format,
            issued_at: asked_again,
            timestamp,
            payer: terms.payer,
            payee: terms.payee,
            range: terms.range(),
            reference: terms.reference,
            generation: tallyline_protocol::Generation(1),
            by_bank: false,
            effect: Default::default(),
        })
    };
    let journal = |rig: &Rig, facts: &[Fact]| {
        std::fs::create_dir_all(&rig.config.data).unwrap();
        let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
        let journal = tallyline_bank::Journal::open(copies, (rig.sample.network.id(), BankIndex(0)));
        journal.unwrap().append(facts).unwrap();
    };
    journal(&rig, &[paid_at(unrecorded), Fact::BookedUntil(last)]);
    rig.restart_without(&[&rig.config.data.join("books")]).await;
    let is_boundary =
        |it: &Payment| matches!(Order::from_reference(&it.terms.reference), Some(Order::Boundary { .. }));
    let started = Instant::now();
    while !rig.lines.lock().values().any(is_boundary) {
        assert!(started.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let refusal = async |rig: &Rig, end: Timestamp| {
        let url = format!("http://{}/v1/statement?to={}&wait_s=50", rig.config.http.listen, end.0);
        match call::<Value>(rig.http.get(url).bearer_auth(TOKEN), PATIENCE).await {
            Err(CallError::Refused(problem)) => Some(problem.code),
            answer => answer.map(|_| None).unwrap(),
        }
    };
    assert_eq!(refusal(&rig, asked_again).await, None);

    rig.publish_the_banks(0);
    rig.stop().await;
    [&rig.config.data, &rig.config.mirror].into_iter().try_for_each(std::fs::remove_dir_all).unwrap();
    journal(&rig, &[paid_at(Timestamp(unrecorded.0 - 1))]);
    rig.restart_without(&[]).await;
    for _ in 0..2 {
        assert_eq!(refusal(&rig, unrecorded).await.as_deref(), Some("other_journal"));
        for end in [asked_again, last, Timestamp(last.0 + 1), far_from_any_line] {
            assert_eq!(refusal(&rig, end).await, None, "{end:?}");
        }
        rig.restart_without(&[&rig.config.data.join("books"), &rig.config.data.join("statements")]).await;
    }
}

/// The archives are silent, so the first order's answer waits for its poll while the second is carried out.
#[tokio::test]
async fn an_answer_names_the_generation_that_its_order_began_though_a_freeze_has_followed() {
    let rig = Rig::start().await;
    rig.archives.iter().for_each(|archive| archive.lock().is_silent = true);
    let freeze = async {
        let shown = async || rig.order(Method::GET, "?fresh=false", None).await.unwrap().generation;
        while shown().await == 1 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        (shown().await, rig.order(Method::PUT, "/frozen", None).await.unwrap().generation)
    };
    let limit = rig.order(Method::PUT, "/daily-limit?replaces=1", Some(json!({"amount": "5"})));
    let (limited, (begun, frozen)) = tokio::join!(limit, freeze);
    assert_eq!(limited.unwrap().generation, begun);
    assert!(begun < frozen);
}

#[tokio::test]
async fn a_deposit_under_a_payments_id_waits_for_the_archives_and_leaves_that_payment_its_credit() {
    let rig = Rig::start().await;
    let id = rig.sample.payment(1, 0, 0, 7).id(&rig.sample.network);
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = true);
    assert_eq!(code(rig.deposit(0, &id.to_string(), 7, TOKEN).await), "catching_up");
    let line = json!({"deposit": rig.sample.account(0), "name": id, "amount": "7"});
    assert_eq!(rig.bulk(line.to_string()).await, ["catching_up"]);
    rig.publish(0, (1, 0, 0, 7), 5);
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = false);
    rig.until(0, |state| state.horizon.is_none()).await;
    let state = rig.deposit(0, &id.to_string(), 7, TOKEN).await.unwrap();
    assert_eq!((state.deposited, state.received), (1000, 7));
    let read = rig.http.get(format!("{}/deposits/{id}", rig.url(0))).bearer_auth(TOKEN);
    assert_eq!(call::<Transfer>(read, PATIENCE).await.unwrap().payment, Some(id));
    assert!(rig.lines.lock().values().all(|it| it.terms.amount.0 != 7));
}

#[tokio::test]
async fn only_opening_orders_say_what_an_account_paid_in_format_1() {
    let rig = Rig::start().await;
    let opening = json!({"open": rig.sample.account(3), "paid_before": "500"});
    assert_eq!(rig.bulk(opening.to_string()).await, ["malformed"]);
    assert_eq!(code(rig.state(3).await), "unknown_account");
}
