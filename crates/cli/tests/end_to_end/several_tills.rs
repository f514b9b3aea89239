//! What one till says of a sale holds at every other, and for every old copy.

use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_devnet::{OPENING_DEPOSIT, Role};

use crate::program::eventually;
use crate::rig::Rig;
use crate::serving::Shop;

const START: u64 = OPENING_DEPOSIT.0;

fn disposition(rig: &Rig, shop: &Shop, payment: &Value) -> Value {
    eventually("it is an event", || {
        let page = shop.get(rig, "/v1/events?wait_s=1");
        page["events"]
            .as_array()?
            .iter()
            .find(|it| it["id"] == payment["id"])
            .map(|it| it["disposition"].clone())
    })
}

fn copy_bob(rig: &Rig) {
    let copied =
        Command::new("cp").args(["-a", "wallets/bob", "wallets/copy"]).current_dir(rig.devnet.dir()).status();
    assert!(copied.unwrap().success());
}

#[test]
fn a_shop_with_no_money_gives_a_sale_up_at_its_terminal_and_its_old_copy_too() {
    let rig = Rig::whole();
    rig.run(&format!("pay --dir . --from bob --to alice --amount {START}")).expect(0);
    rig.wallet("bob", "terminal --out wallets/warehouse");
    let [shop, warehouse] = ["bob", "warehouse"].map(|name| Shop::start(&rig, name));
    let pay = shop.sell(&rig, "tea");
    copy_bob(&rig);
    assert_eq!(shop.give_up(&rig, "tea").1["state"], "given_up");
    let [left, kept] = [pay, shop.sell(&rig, "cake")].map(|pay| rig.run(&pay).json());
    assert_eq!([&left, &kept].map(|it| disposition(&rig, &warehouse, it)), ["given_up", "paid"]);
    rig.assert_spendable("alice", 2 * START - 100);
    drop(shop);

    let copy = Shop::start(&rig, "copy");
    assert_eq!(copy.get(&rig, "/v1/sales/tea?wait_s=100")["state"], "given_up");
    assert_eq!(disposition(&rig, &copy, &left), "given_up");
}

#[test]
fn neither_a_terminal_nor_a_copy_acknowledges_giving_up() {
    let rig = Rig::whole();
    rig.wallet("bob", "terminal --out wallets/lane");
    Shop::start(&rig, "bob").sell(&rig, "tea");
    copy_bob(&rig);
    for (name, label) in [("lane", "cake"), ("copy", "tea")] {
        let shop = Shop::start(&rig, name);
        let pay = shop.sell(&rig, label);
        assert_eq!(shop.give_up(&rig, label).1["code"], "cannot_give_up");
        assert_eq!(disposition(&rig, &shop, &rig.run(&pay).json()), "paid");
    }
}

#[test]
fn an_expired_sale_stays_so_when_a_later_code_is_paid_and_a_paid_one_does_not_reopen() {
    let rig = Rig::whole();
    let [first, second, third] = ["first", "second", "third"].map(|name| {
        rig.wallet("bob", &format!("terminal --out wallets/{name}"));
        name
    });
    let [first, second] = [first, second].map(|name| Shop::start(&rig, name));
    first.ask(&rig, Method::PUT, "/v1/sales/tea", json!({"amount": 100, "expires_in_s": 0}));
    assert_eq!(first.get(&rig, "/v1/sales/tea?wait_s=100")["state"], "expired");
    assert_eq!(disposition(&rig, &first, &rig.run(&second.sell(&rig, "tea")).json()), "paid");
    assert_eq!(first.get(&rig, "/v1/sales/tea")["state"], "expired");

    rig.wallet(third, "watch --count 1");
    let home = std::fs::read_dir(rig.devnet.wallet(third).join("till")).unwrap().map(|it| it.unwrap().path());
    home.filter(|it| it.is_dir()).for_each(|it| std::fs::remove_dir_all(it.join("orders")).unwrap());
    let third = Shop::start(&rig, third);
    let open = || third.ask(&rig, Method::PUT, "/v1/sales/tea", json!({"amount": 100})).1;
    assert_eq!(eventually("it knows", || Some(open()).filter(|it| it["holdup"].is_null()))["state"], "paid");
}

#[test]
fn with_no_archive_a_till_says_what_it_does_not_know() {
    let mut rig = Rig::whole();
    let request = |rig: &Rig, more| {
        rig.run(&format!("request --dir . --name bob --amount 100 --json --reference {more}")).json()
    };
    let [tea, _] = ["tea", "cake"].map(|label| request(&rig, label));
    rig.run(&format!("pay --dir . --from alice --request {}", tea["uri"].as_str().unwrap())).expect(0);
    eventually("it is paid", || {
        Some(request(&rig, "tea")).filter(|it| it["state"] == "paid" && it["returned"] == 0)
    });
    rig.kill(Role::Archive, 0..3);
    let [tea, cake] = ["tea", "cake"].map(|label| request(&rig, label));
    assert_eq!((&tea["state"], &tea["returned"]), (&json!("paid"), &Value::Null));
    assert!(cake["state"] == "open" && cake["holdup"].is_string(), "{cake}");
}

#[test]
fn a_till_calls_no_payment_a_duplicate_that_another_till_keeps() {
    let rig = Rig::whole();
    rig.wallet("bob", "terminal --out wallets/lane");
    let requests = ["bob", "lane"].map(|name| {
        (name, rig.run(&format!("request --dir . --name {name} --amount 100 --json --reference tea")).json())
    });
    for (name, request) in &requests {
        rig.run(&format!(
            "pay --dir . --from alice --receipt {name}.receipt --request {}",
            request["uri"].as_str().unwrap()
        ))
        .expect(0);
    }
    let accept =
        |name, receipt| rig.wallet(name, &format!("accept {receipt}.receipt"))[0]["disposition"].clone();
    accept("bob", "bob");
    accept("lane", "lane");
    assert_ne!(accept("lane", "bob"), "duplicate");
    assert_ne!(accept("lane", "lane"), "duplicate");
    let _office = Shop::start(&rig, "bob");
    rig.assert_spendable("alice", START - 100);
    eventually("the lane agrees with the money", || {
        let said = ["bob", "lane"].map(|receipt| accept("lane", receipt));
        (said == ["paid", "duplicate"] || said == ["duplicate", "paid"]).then_some(())
    });
}

#[test]
fn an_event_is_not_kept_while_a_second_payment_is_waited_for() {
    let rig = Rig::whole();
    let lanes = ["first", "second"].map(|name| {
        rig.wallet("bob", &format!("terminal --out wallets/{name}"));
        Shop::start(&rig, name)
    });
    for pay in lanes.each_ref().map(|lane| lane.sell(&rig, "tea")) {
        rig.run(&pay).expect(0);
    }
    let events = |query| lanes[0].get(&rig, &format!("/v1/events?{query}"))["events"].as_array().cloned();
    let first = eventually("the first is an event", || events("wait_s=1".to_owned())?.first().cloned());
    let after = format!("wait_s=1&after={}", first["mark"].as_str().unwrap());
    assert_eq!(eventually("so is the second", || events(after.clone())?.pop())["disposition"], "doubtful");
    assert_eq!(eventually("it answers", || events(String::new()).filter(|it| !it.is_empty())).len(), 1);
}

#[test]
fn a_server_that_has_never_paid_gives_a_sale_up_while_its_bank_is_down() {
    let mut rig = Rig::whole();
    rig.add_device("shop");
    let shop = Shop::start(&rig, "shop");
    shop.sell(&rig, "tea");
    rig.kill(Role::Bank, 0..2);
    assert_eq!(shop.give_up(&rig, "tea").1["state"], "given_up");
}

#[test]
fn a_closed_shop_opens_no_new_sale_and_still_shows_its_old_ones() {
    let rig = Rig::whole();
    let request =
        |label| rig.run(&format!("request --dir . --name bob --amount 100 --json --reference {label}"));
    let (first, mut labels) = (request(0).json(), 1..200);
    rig.order(Method::DELETE, rig.devnet.customers().unwrap()[1].account, "", json!({})).unwrap();
    // A till waits only a moment for its bank.
    let refusal = eventually("it refuses", || {
        Some(request(labels.next().expect("it goes on selling"))).filter(|it| it.code == Some(1))
    });
    assert!((refusal.stdout + &refusal.stderr).contains("closed"));
    assert_eq!(request(0).json()["uri"], first["uri"]);
}
