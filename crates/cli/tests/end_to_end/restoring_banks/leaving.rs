//! A line that cannot be mended is left, and its money goes to a new address, as docs/recovery.md says.

use std::fs;

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_api::bank::{AccountState, State};
use tallyline_devnet::Role::{Archive, Bank, Delivery, Validator};
use tallyline_devnet::{Devnet, Plan};
use tallyline_protocol::{Account, Generation, Grant, Offset, REVOKING_FROM, Range, SecretKey, Terms};
use tallyline_service::client::{self, call};
use tallyline_service::{Clock, SystemClock};

use super::{START, open, while_stopped};
use crate::amending::enact;
use crate::program::{Background, PATIENCE, eventually};
use crate::rig::Rig;

fn customers(rig: &Rig) -> [Account; 2] {
    [0, 1].map(|index| rig.devnet.customers().unwrap()[index].account)
}

/// Validators prune all that there is so far, and then every archive and the second bank lose their disks.
fn lose_history(rig: &mut Rig) {
    rig.run("audit --network network.toml --save-cut cut.json").expect(0);
    let cut: Value = serde_json::from_slice(&fs::read(rig.devnet.dir().join("cut.json")).unwrap()).unwrap();
    for validator in 0..6 {
        let head = cut["heads"][validator]["header"]["sequence"].as_u64().unwrap();
        eventually("the cut is pruned", || (rig.oldest_record(validator).0 > head).then_some(()));
    }
    rig.kill(Archive, 0..3);
    rig.wipe(Archive, 0..3);
    // Delivery nodes remember the last seconds' receipts, which here are all that there are.
    rig.kill(Delivery, 0..2);
    rig.restart(Delivery, 0..2);
    while_stopped(rig, "rm -r $0");
    for archive in 0..3 {
        let config = &rig.node(Archive.node(archive)).config;
        fs::write(config, format!("skip_lost_history = true\n{}", fs::read_to_string(config).unwrap()))
            .unwrap();
    }
    rig.restart(Archive, 0..3);
    eventually("the archives go on", || {
        (0..3).try_for_each(|it| rig.readiness(rig.node(Archive.node(it)))).ok()
    });
}

#[test]
fn a_bank_whose_history_is_lost_refuses_and_is_added_anew_from_its_own_records() {
    let eager = toml::toml! { retention_s = 0 [tuning] segment_kib = 1 checkpoint_cycle_kib = 1 };
    let mut rig = Rig::start(&Plan { tuning: [(Validator, eager)].into(), ..Plan::default() });
    let ([alice, bob], dir) = (customers(&rig), rig.devnet.dir().to_owned());
    rig.run("pay --dir . --from bob --to alice --amount 400 --reference rent").expect(0);
    let recorded = rig.order(Method::PUT, bob, "/withdrawals/cash", json!({"amount": "100"})).unwrap();
    assert_eq!(recorded.balance, Some(u128::from(START - 500)));
    lose_history(&mut rig);
    eventually("the bank names the way on", || {
        rig.readiness(rig.node(Bank.node(1))).err().filter(|it| it.contains("When a bank's history is lost"))
    });
    rig.run(&format!("pay --dir . --from alice --to {bob} --amount 30 --reference late")).expect(0);

    // Step 1. The old bank's allowances pay no more, not even to its own customers.
    rig.kill(Bank, 1..2);
    enact(&rig, "--suspend 1").expect(0);
    enact(&rig, "--bank-key 1 --new-keys unused.key --overlap-s 0").expect(0);
    let (network, key) = (rig.devnet.network(), SecretKey::generate());
    let payer = Account { key: key.public(), ..bob };
    let allowance =
        Grant::up_to(Offset(5)).sign(network, &rig.devnet.keys(Bank.node(1)).unwrap().signing, &payer);
    let within = Terms::new(network, payer, bob, Range::below(Offset(5)), SystemClock.now(), allowance);
    assert!(rig.submit(0, &within.sign(network, &key)).is_err());

    // Step 2. A devnet that is never started lends a free port.
    let ports = Devnet::create(dir.join("unused"), &Plan::default()).unwrap();
    let new = ports.node(Bank.node(0)).unwrap();
    rig.run(&format!("member init --dir anew --name anew --data data --one-disk --bank {}", new.http_listen))
        .expect(0);
    enact(&rig, "--add anew/public.toml").expect(0);
    enact(&rig, "--resume 2").expect(0);
    fs::copy(dir.join("network.toml"), dir.join("anew/network.toml")).unwrap();
    rig.run("amendment fetch --network anew/network.toml").expect(0);
    let _bank = Background::start(&dir, "bank --config anew/bank.toml");

    // Step 3. The log has what the bank's own records lack.
    let late = eventually("the audit has the late payment", || {
        rig.run("audit --network network.toml --skip-lost-history --jsonl log.jsonl");
        let log = fs::read_to_string(dir.join("log.jsonl")).ok()?;
        let mut rows = log.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
        rows.find(|it| it["state"] == "confirmed" && it["payee"] == bob.to_string())
    });

    // Steps 4 and 5.
    let in_the_wallet =
        |words: &str| rig.run(&format!("{words} --network anew/network.toml --wallet bob-anew --json"));
    let moved = in_the_wallet("wallet create --bank 2").json()["account"].take();
    let orders = [
        json!({"open": moved}),
        json!({"deposit": moved, "name": "moved", "amount": recorded.balance.unwrap().to_string()}),
        json!({"deposit": moved, "name": late["id"], "amount": "30"}),
    ];
    let token = fs::read_to_string(dir.join("anew/bank.token")).unwrap();
    for _ in 0..2 {
        eventually("every order is in effect", || {
            let request =
                client::new().unwrap().post(format!("{}/v1/orders", new.http)).bearer_auth(token.trim());
            let request = request.body(orders.each_ref().map(Value::to_string).join("\n"));
            let text = rig.runtime.block_on(async { client::open(request).await.ok()?.text().await.ok() })?;
            (text.matches(r#""status":200"#).count() == orders.len()).then_some(())
        });
    }
    assert_eq!(in_the_wallet("wallet balance").json()["spendable"], START - 470);
    in_the_wallet(&format!("pay --to {alice} --amount {} --reference all", START - 470)).expect(0);
    eventually("Alice has all that the two have left", || {
        (rig.account(alice).balance == Some(u128::from(2 * START - 100))).then_some(())
    });
}

/// The thief has a payment confirmed on Bob's line, under this generation. The bank then gets a new key, and moves Bob's money.
fn assert_is_moved_after_a_theft(range: Range, generation: Generation, payee: impl Fn(Account) -> Account) {
    let mut rig = Rig::whole();
    let ([_, bob], thief) = (customers(&rig), SecretKey::generate());
    let (network, stolen) = (rig.devnet.network(), rig.devnet.keys(Bank.node(1)).unwrap().signing);
    let forged = Grant { signer: Some(thief.public()), generation, ..Grant::up_to(range.end) };
    let terms =
        Terms::new(network, bob, payee(bob), range, SystemClock.now(), forged.sign(network, &stolen, &bob));
    rig.submit(0, &terms.sign(network, &thief)).unwrap();
    enact(&rig, "--bank-key 1 --new-keys new.key --overlap-s 0").expect(0);
    rig.kill(Bank, 1..2);
    fs::rename(rig.devnet.dir().join("new.key"), &rig.node(Bank.node(1)).keys).unwrap();
    rig.restart(Bank, 1..2);
    rig.wait_ready();
    let pays = |rig: &Rig, from: &str, amount: u64| {
        rig.run(&format!("pay --dir . --from {from} --to alice --amount {amount} --timeout-s 5")).code
            == Some(0)
    };
    assert!(!pays(&rig, "bob", 1), "the account is still usable");

    // The closing may never be answered with 200, since its revoking cancel is on the thief's line too.
    eventually("the account is closed", || {
        let closing = rig.as_operator(1, Method::DELETE, &format!("accounts/{bob}"));
        _ = rig.runtime.block_on(async { call::<AccountState>(closing, PATIENCE).await });
        (rig.account(bob).state == State::Closed).then_some(())
    });
    if range.start >= REVOKING_FROM {
        let all = json!({"amount": START.to_string()});
        assert_eq!(rig.order(Method::PUT, bob, "/withdrawals/moved", all).unwrap().balance, Some(0));
    }
    let moved = rig.wallet("moved", "create --bank 1").remove(0)["account"].take();
    let moved: Account = serde_json::from_value(moved).unwrap();
    open(&rig, moved);
    rig.order(Method::PUT, moved, "/deposits/moved", json!({"amount": START.to_string()})).unwrap();
    rig.run(&format!("pay --dir . --from moved --to alice --amount {START}")).expect(0);
    assert!(!pays(&rig, "bob", 1) && !pays(&rig, "moved", 1));
    rig.assert_spendable("alice", 2 * START);
}

#[test]
fn the_money_of_an_account_whose_line_a_thief_of_the_banks_key_has_spent_can_be_moved() {
    let accomplice = |bob| Account { key: SecretKey::generate().public(), ..bob };
    assert_is_moved_after_a_theft(Range::below(Offset(1 << 60)), Generation(1), accomplice);
}

#[test]
fn the_money_of_an_account_whose_generations_a_thief_of_the_banks_key_has_used_up_can_be_moved() {
    let point = Range { start: REVOKING_FROM, end: Offset(REVOKING_FROM.0 + 1) };
    assert_is_moved_after_a_theft(point, Generation(u64::MAX), |bob| bob);
}
