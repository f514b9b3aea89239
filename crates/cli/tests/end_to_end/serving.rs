//! A shop's wallet behind HTTP.

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_devnet::OPENING_DEPOSIT;
use tallyline_payer::Dossier;
use tallyline_protocol::Reference;

use crate::program::{Background, eventually};
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;

pub struct Shop {
    url: String,
    token: String,
    server: Background,
}

impl Shop {
    pub fn start(rig: &Rig, name: &str) -> Self {
        let mut server = Background::start(
            rig.devnet.dir(),
            &format!("wallet serve --dir . --name {name} --listen 127.0.0.1:0 --json"),
        );
        let url = server.events().next().unwrap()["url"].as_str().unwrap().to_owned();
        let token = tallyline_service::read_private(rig.devnet.wallet(name).join("api-token")).unwrap();
        Self { url, token: token.trim().to_owned(), server }
    }

    pub fn ask(&self, rig: &Rig, method: Method, path: &str, body: Value) -> (u16, Value) {
        rig.runtime.block_on(async {
            let request =
                tallyline_service::client::new().unwrap().request(method, format!("{}{path}", self.url));
            let answer = request.bearer_auth(&self.token).json(&body).send().await.unwrap();
            (answer.status().as_u16(), answer.json().await.unwrap())
        })
    }

    pub fn get(&self, rig: &Rig, path: &str) -> Value {
        self.ask(rig, Method::GET, path, Value::Null).1
    }

    fn assert_ends_at(mut self, rig: &Rig, bill: &Value) {
        let answer = rig.runtime.block_on(async {
            let request = tallyline_service::client::new().unwrap().post(self.url + "/v1/payments");
            request.bearer_auth(&self.token).json(bill).send().await
        });
        match answer {
            Ok(answer) => assert_eq!(answer.status(), 503),
            Err(error) => eprintln!("The server may have ended before it answered: {error:?}"),
        }
        assert_eq!(self.server.wait(), Some(1));
    }

    pub fn give_up(&self, rig: &Rig, label: &str) -> (u16, Value) {
        let sale = self.get(rig, &format!("/v1/sales/{label}"));
        let name = sale["reference"].as_str().unwrap_or(label);
        self.ask(rig, Method::DELETE, &format!("/v1/sales/{name}"), Value::Null)
    }

    pub fn sell(&self, rig: &Rig, label: &str) -> String {
        let (_, sale) = self.ask(rig, Method::PUT, &format!("/v1/sales/{label}"), json!({"amount": 100}));
        format!("pay --dir . --from alice --json --request {}", sale["uri"].as_str().unwrap())
    }
}

#[test]
fn the_shops_guide_works() {
    let rig = Rig::whole();
    let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    rig.follow_guide(&include_str!("../../../../docs/shop.md").replace("127.0.0.1:7480", &free.to_string()));
    rig.assert_spendable("bob", START + 1250 - 250 - 400);
}

#[test]
fn every_route_needs_the_token_and_the_token_stays_on_the_machine() {
    let rig = Rig::whole();
    assert!(
        rig.run("wallet serve --dir . --name bob --listen 0.0.0.0:0")
            .expect(2)
            .stderr
            .contains("not loopback")
    );
    let stranger = Shop { token: "0".repeat(64), ..Shop::start(&rig, "bob") };
    let (document, mut refused) = (stranger.get(&rig, "/openapi.json"), 0);
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            assert_eq!(
                stranger.ask(&rig, method.to_uppercase().parse().unwrap(), path, Value::Null).0,
                401,
                "{method} {path}"
            );
            refused += 1;
        }
    }
    assert_eq!(refused, 11);
}

#[test]
fn a_server_whose_wallet_can_save_no_more_ends() {
    let rig = Rig::whole();
    let (shop, log) = (Shop::start(&rig, "bob"), rig.devnet.wallet("bob").join("log"));
    std::fs::rename(&log, log.with_extension("gone")).unwrap();
    let bill = json!({"to": rig.devnet.customers().unwrap()[0].account, "amount": 1, "reference": "rent"});
    shop.assert_ends_at(&rig, &bill);
}

#[test]
fn a_server_whose_index_is_damaged_ends_and_then_pays_no_bill_again() {
    let rig = Rig::whole();
    rig.write_wages(1000, "");
    rig.run("pay --dir . --from alice --batch wages.csv --timeout-s 100").expect(0);
    let shop = Shop::start(&rig, "alice");
    for file in std::fs::read_dir(rig.devnet.wallet("alice").join("index")).unwrap().map(Result::unwrap) {
        std::fs::write(file.path(), vec![1; file.metadata().unwrap().len() as usize]).unwrap();
    }
    // The server holds each file's last page in memory, and rightly answers from that. So this is the bill whose row comes first.
    let bob = rig.devnet.customers().unwrap()[1].account;
    let wages = (0..1000).map(|number| format!("wage-{number}"));
    let first = wages.min_by_key(|it| Dossier::of(bob, &Reference::new(it.as_bytes()).unwrap()));
    let bill = json!({"to": bob, "amount": 2, "reference": first});
    shop.assert_ends_at(&rig, &bill);
    assert_eq!(Shop::start(&rig, "alice").ask(&rig, Method::POST, "/v1/payments", bill).0, 200);
    rig.assert_spendable("alice", START - 2000);
}

#[test]
fn a_sale_that_was_given_up_is_paid_back_and_events_go_on_after_a_kill() {
    let rig = Rig::whole();
    let shop = Shop::start(&rig, "bob");
    let [kept, left] = ["kept", "left"].map(|label| shop.sell(&rig, label));
    let paid = rig.run(&kept).json();
    assert_eq!(shop.get(&rig, "/v1/sales/kept?wait_s=100")["payments"][0]["id"], paid["id"]);
    // Another till may have a code for the label, which this one can neither know of nor stop.
    let by_label =
        |label| shop.ask(&rig, Method::DELETE, &format!("/v1/sales/{label}"), Value::Null).1["code"].take();
    assert_eq!(["kept", "left"].map(by_label), ["already_paid", "cannot_give_up"]);
    let give_up = |label| shop.give_up(&rig, label).0;
    assert_eq!(["kept", "left", "other"].map(give_up), [409, 200, 404]);
    let has_the_sale =
        |page: &Value| page["events"].as_array().unwrap().iter().any(|it| it["id"] == paid["id"]);
    let page = eventually("it is an event", || Some(shop.get(&rig, "/v1/events")).filter(has_the_sale));
    drop(shop);

    let late = rig.run(&left).json();
    let shop = Shop::start(&rig, "bob");
    let next = || shop.get(&rig, &format!("/v1/events?wait_s=100&after={}", page["next"].as_str().unwrap()));
    let event = eventually("it hears", || {
        next()["events"].as_array().unwrap().iter().find(|it| it["id"] == late["id"]).cloned()
    });
    assert!(event["disposition"] == "given_up" && !has_the_sale(&next()));
    assert_eq!(shop.get(&rig, "/v1/sales/left")["state"], "given_up");
    assert_eq!(shop.get(&rig, "/v1/events?after=1-ff")["code"], "other_till");
    eventually("it has gone back", || {
        (next()["events"].as_array().unwrap().iter().any(|it| it["returned"] == "100")).then_some(())
    });
    rig.assert_spendable("alice", START - 100);
}

#[test]
fn a_page_has_every_waiting_event_though_most_archives_hang() {
    let mut rig = Rig::whole();
    let shop = Shop::start(&rig, "bob");
    for label in ["tea", "cake", "soup"] {
        rig.run(&shop.sell(&rig, label)).expect(0);
        assert_eq!(shop.get(&rig, &format!("/v1/sales/{label}?wait_s=100"))["state"], "paid");
    }
    (0..2).for_each(|it| rig.processes.pause(tallyline_devnet::Role::Archive.node(it)).unwrap());
    eventually("one page has them all", || {
        (shop.get(&rig, "/v1/events")["events"].as_array()?.len() >= 3).then_some(())
    });
}

#[test]
fn a_bill_is_paid_once_however_often_it_is_posted_and_a_terminal_pays_none() {
    let mut rig = Rig::whole();
    rig.wallet("bob", "terminal --out wallets/counter");
    rig.wallet("bob", "balance");
    let (shop, alice) = (Shop::start(&rig, "bob"), rig.devnet.customers().unwrap()[0].account);
    let bill = |amount: Value, reference| json!({"to": alice, "amount": amount, "reference": reference});
    let (status, first) = rig.with_no_way_to_pay(|rig| {
        shop.ask(rig, Method::POST, "/v1/payments?wait_s=0", bill(5.into(), "rent"))
    });
    assert_eq!((status, &first["state"]), (202, &json!("pending")));
    let post = |body| shop.ask(&rig, Method::POST, "/v1/payments?wait_s=100", body);
    let (status, again) = post(bill("5".into(), "rent"));
    assert_eq!((status, &again["id"]), (200, &first["id"]));
    let shown = shop.get(&rig, &format!("/v1/payments/{}", first["id"].as_str().unwrap()));
    std::fs::write(rig.devnet.dir().join("answer.json"), shown.to_string()).unwrap();
    rig.run("verify --network network.toml --amount 5 answer.json").expect(0);

    for (body, code) in [
        (bill(6.into(), "rent"), "reference_taken"),
        (bill(START.into(), "all"), "insufficient"),
        (bill(12.5.into(), "half"), "malformed"),
        (bill(5.into(), ""), "malformed"),
    ] {
        assert_eq!(post(body).1["code"], code);
    }
    let counter = Shop::start(&rig, "counter");
    assert_eq!(counter.ask(&rig, Method::POST, "/v1/payments", bill(5.into(), "tip")).0, 403);
    rig.run(&counter.sell(&rig, "tea")).expect(0);
    assert_eq!(counter.get(&rig, "/v1/sales/tea?wait_s=100")["state"], "paid");
    rig.assert_spendable("alice", START + 5 - 100);
}

#[test]
fn reports_and_lists_have_another_devices_payments_or_fail() {
    let mut rig = Rig::whole();
    ["shop", "laptop"].into_iter().for_each(|name| rig.add_device(name));
    rig.wallet("laptop", "balance");
    let shop = Shop::start(&rig, "shop");
    let pay = |amount: u64, in_all| {
        let paid = rig.pay(&format!("--amount {amount}")).json();
        rig.assert_spendable("bob", START + in_all);
        for archive in &rig.devnet.network().file().archives {
            rig.await_page(&format!("{}/v1/payments/{}/receipt", archive.http, paid["id"].as_str().unwrap()));
        }
        paid
    };
    let paid = pay(5, 5);
    assert_eq!(
        shop.get(&rig, &format!("/v1/payments/{}", paid["id"].as_str().unwrap()))["state"],
        "confirmed"
    );
    let paid = pay(7, 12);
    let listed = rig.wallet("laptop", "list");
    assert_eq!((listed.len(), &listed[1]["id"]), (2, &paid["id"]));
    let day =
        tallyline_paperwork::dates::date(serde_json::from_value(listed[1]["issued_at"].clone()).unwrap());
    let report = shop.get(&rig, &format!("/v1/report?day={day}"));
    assert_eq!(report["outgoing"].as_array().unwrap().last().unwrap()["id"], paid["id"]);

    rig.kill(tallyline_devnet::Role::Archive, 0..2);
    for path in ["/v1/report", &format!("/v1/payments/{}", "0".repeat(64))] {
        assert_eq!(shop.ask(&rig, Method::GET, path, Value::Null).0, 503);
    }
    assert!(rig.run("wallet list --dir . --name laptop --json").expect(0).stderr.contains("may be missing"));
}

#[test]
fn a_terminal_gives_no_report_that_may_lack_what_came_while_it_was_off() {
    let mut rig = Rig::whole();
    rig.run("wallet terminal --dir . --name bob --out wallets/lane").expect(0);
    let paid = rig.pay("--amount 9").json();
    for archive in &rig.devnet.network().file().archives {
        rig.await_page(&format!("{}/v1/payments/{}/receipt", archive.http, paid["id"].as_str().unwrap()));
    }
    let issued_at = serde_json::from_value(rig.wallet("alice", "list")[0]["issued_at"].take()).unwrap();
    let path = format!("/v1/report?day={}", tallyline_paperwork::dates::date(issued_at));
    let shop = Shop::start(&rig, "lane");
    let report = eventually("it reports", || {
        Some(shop.ask(&rig, Method::GET, &path, Value::Null)).filter(|it| it.0 == 200)
    });
    assert_eq!(report.1["received"], "9");
    assert!(["paid_back", "paid", "outgoing"].iter().all(|it| report.1[it].is_null()), "{report:?}");
    assert_eq!(report.1["is_final"], false);
    assert_eq!(shop.get(&rig, &format!("{path}&format=csv"))["code"], "no_wallet");
    rig.kill(tallyline_devnet::Role::Archive, 0..2);
    assert_eq!(shop.ask(&rig, Method::GET, &path, Value::Null).0, 503);
}

#[test]
fn a_report_has_no_withdrawal_and_says_whether_it_is_final() {
    let rig = Rig::whole();
    let bob = rig.devnet.customers().unwrap()[1].account;
    rig.order(Method::PUT, bob, "/withdrawals/sweep", json!({"amount": "10"})).unwrap();
    let shop = Shop::start(&rig, "bob");
    let report = |query: &str| {
        let path = format!("/v1/report{query}");
        eventually("it reports", || {
            Some(shop.ask(&rig, Method::GET, &path, Value::Null)).filter(|it| it.0 == 200)
        })
        .1
    };
    let [today, long_ago] = ["", "?day=2001-01-01"].map(report);
    assert_eq!((&today["paid"], &today["is_final"]), (&json!("0"), &json!(false)));
    assert_eq!((&long_ago["horizon"], &long_ago["is_final"]), (&Value::Null, &json!(true)));
}

#[test]
fn a_final_refund_is_shown_again_once_the_shop_is_frozen() {
    let rig = Rig::whole();
    let sale = rig.pay("--amount 9").json();
    let refund =
        format!("refund --dir . --name bob --json --number 1 --payment {}", sale["id"].as_str().unwrap());
    let first = eventually("it goes back", || Some(rig.run(&refund)).filter(|it| it.code == Some(0))).json();
    rig.order(Method::PUT, rig.devnet.customers().unwrap()[1].account, "/frozen", json!({})).unwrap();
    assert_eq!(rig.run(&refund).json()["id"], first["id"]);
}
