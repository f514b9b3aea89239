//! Every bill is paid once, by any number of devices and however its payer repeats it.

use std::collections::BTreeSet;
use std::process::Command;
use std::thread;

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_wallet::{Identity, Wallet};

use crate::program::{command, eventually, finish, run};
use crate::rig::Rig;
use crate::serving::Shop;

const START: u64 = OPENING_DEPOSIT.0;

#[test]
fn a_phone_and_a_tablet_take_turns_or_pay_at_once_with_a_validator_and_an_archive_down() {
    let mut rig = Rig::whole();
    let identity = Identity::load(&rig.devnet.wallet("alice")).unwrap();
    Wallet::create(rig.devnet.wallet("tablet"), identity.bank, &identity.key).unwrap();
    let (dir, mut paid) = (rig.devnet.dir().to_owned(), BTreeSet::new());
    let pay = |device: &str, bill: u64| {
        let paid = run(
            &dir,
            &format!(
                "pay --dir . --from {device} --to bob --amount {} --reference {bill} --json",
                1 + bill % 7
            ),
        )
        .json();
        (bill, paid["id"].to_string(), paid["amount"].as_u64().unwrap())
    };
    for bill in (0..50).step_by(5) {
        if bill == 25 {
            rig.kill(Role::Validator, 0..1);
            rig.kill(Role::Archive, 0..1);
        }
        paid.extend([pay("alice", bill), pay("tablet", bill + 1), pay("alice", bill + 1)]);
        for (own, other) in [(bill + 2, bill + 3), (bill + 4, bill + 4)] {
            thread::scope(|scope| {
                let tablet = scope.spawn(|| pay("tablet", other));
                paid.extend([pay("alice", own), tablet.join().unwrap()]);
            });
        }
    }
    assert!(paid.iter().map(|it| it.0).eq(0..50), "each bill has one payment");
    let total: u64 = paid.iter().map(|it| it.2).sum();
    rig.assert_spendable("bob", START + total);
    rig.assert_spendable("tablet", START - total);
    rig.pay(&format!("--amount {}", START - total)).expect(0);
}

#[test]
fn a_deadline_gives_a_receipt_or_a_proof_of_death_and_a_dead_bill_is_not_paid_unasked() {
    let mut rig = Rig::whole();
    rig.pay("--amount 1 --within-s 4").expect(2);
    rig.pay("--amount 1 --within-s 100").expect(0);
    let line = "pay --dir . --from alice --to bob --amount 20 --reference rent --within-s 5 --timeout-s 100 --receipt end --json";
    let paying = rig.with_no_way_to_pay(|rig| {
        let dir = rig.devnet.dir().to_owned();
        let paying = thread::spawn(move || run(&dir, line));
        // The deadline is at most 6 s after the command has opened the wallet, and this gives up on that after 10 s.
        eventually("it has had the wallet for long", || {
            (rig.run("wallet list --dir . --name alice").code == Some(1)).then_some(())
        });
        paying
    });
    let ran = paying.join().unwrap().expect(1);
    let end: Value = serde_json::from_str(&ran.stdout).unwrap();
    assert!(end["error"] == "dead" && ran.stderr.contains("waits for a quorum"), "{ran:?}");
    assert_eq!(rig.run("verify --network network.toml --kind dead end --json").json()["id"], end["id"]);
    rig.wallet("alice", "resume");
    assert_eq!(rig.wallet("alice", "list").len(), 2);
    rig.assert_spendable("alice", START - 1);
    rig.pay("--amount 20 --reference rent").expect(0);
    rig.assert_spendable("bob", START + 21);
}

#[test]
fn pay_with_no_reference_finishes_the_payment_that_timed_out() {
    let mut rig = Rig::whole();
    let id = rig.strand(100).id(rig.devnet.network());
    let again = rig.pay("--amount 100");
    assert!(again.stderr.contains("made no second"), "{again:?}");
    assert_eq!(again.json()["id"], id.to_string());
    assert_ne!(rig.pay("--amount 100").json()["id"], id.to_string());
    rig.assert_audit(2);
}

#[test]
fn a_reference_that_only_looks_like_a_paid_one_pays_nothing() {
    let rig = Rig::whole();
    rig.pay("--amount 5 --reference caf\u{e9}").expect(0);
    for reference in ["caf\u{e9}\r", "caf\u{e9} ", "cafe\u{301}"] {
        let mut pay = command(rig.devnet.dir(), "pay --dir . --from alice --to bob --amount 5 --reference");
        pay.arg(reference);
        let ran = finish(pay).expect(1);
        assert!(ran.stderr.contains("only looks like"), "{ran:?}");
    }
    assert_eq!(rig.wallet("alice", "list").len(), 1);
}

#[test]
fn a_cancelled_refund_counts_for_nothing_and_a_bill_that_is_refunded_in_full_can_be_paid_right() {
    let mut rig = Rig::whole();
    let wrong = rig.pay("--amount 1000 --reference sale").json()["id"].take();
    rig.assert_spendable("bob", START + 1000);
    let refund = |rig: &Rig, more: &str| {
        rig.run(&format!("refund --json --payment {} {more}", wrong.as_str().unwrap()))
    };

    // Bob alone is cut off. If the validators were paused, a closed network's archives would soon refuse him the sale's receipt.
    let mut file = rig.devnet.network().file().clone();
    for (index, validator) in file.validators.iter_mut().enumerate() {
        validator.address = format!("127.0.0.1:{}", rig.node(Role::Validator.node(index)).spare_port);
    }
    std::fs::write(rig.devnet.dir().join("cut-off.toml"), toml::to_string(&file).unwrap()).unwrap();
    rig.kill(Role::Gateway, 0..2);
    let cut_off = "--network cut-off.toml --wallet wallets/bob --timeout-s 0";
    let mistyped = eventually("the refund is signed", || {
        let said = refund(&rig, &format!("--amount 900 {cut_off}")).expect(1).stdout;
        serde_json::from_str::<Value>(&said).ok()?["id"].as_str().map(str::to_owned)
    });
    rig.run(&format!("wallet cancel {mistyped} {cut_off}")).expect(1);
    rig.restart(Role::Gateway, 0..2);
    rig.wait_ready();

    refund(&rig, "--dir . --name bob --amount 200").expect(0);
    rig.assert_spendable("alice", START - 800);
    assert!(rig.pay("--amount 600 --reference sale").expect(1).stderr.contains("paid back in full"));

    refund(&rig, "--dir . --name bob").expect(0);
    rig.assert_spendable("alice", START);
    let right = [(); 2].map(|()| rig.pay("--amount 600 --reference sale").json()["id"].take());
    assert_eq!(right[0], right[1]);
    rig.assert_spendable("bob", START + 600);
}

#[test]
fn a_command_with_no_reference_that_was_cut_short_after_its_receipt_does_not_pay_again() {
    let rig = Rig::whole();
    let pay = "pay --dir . --from alice --to bob --amount 5 --json";
    // It fails at the very point where a kill does most harm: the receipt is saved, and nobody has been told.
    let mut cut_short = command(rig.devnet.dir(), pay);
    assert!(!cut_short.stdout(std::fs::File::create("/dev/full").unwrap()).status().unwrap().success());
    let refusal: Value = serde_json::from_str(&rig.run(pay).expect(1).stdout).unwrap();
    assert_eq!(refusal["error"], "repeated");
    let mut unshown = command(rig.devnet.dir(), "wallet resume --dir . --name alice");
    assert!(!unshown.stdout(std::fs::File::create("/dev/full").unwrap()).status().unwrap().success());
    rig.run(pay).expect(1);
    let shown = rig.run("wallet resume --dir . --name alice").expect(0).stdout;
    assert!(shown.contains(refusal["id"].as_str().unwrap()), "{shown}");
    for _ in 0..2 {
        assert_ne!(rig.run(pay).json()["id"], refusal["id"]);
    }
    rig.assert_spendable("alice", START - 15);
}

#[test]
fn a_final_refund_is_not_refused_while_the_archives_are_down() {
    let mut rig = Rig::whole();
    let sale = rig.run("pay --dir . --from alice --to bob --amount 100 --json").json();
    rig.assert_spendable("bob", tallyline_devnet::OPENING_DEPOSIT.0 + 100);
    let line =
        format!("refund --dir . --name bob --json --number 1 --payment {}", sale["id"].as_str().unwrap());
    rig.run(&line).expect(0);
    rig.kill(Role::Archive, 0..3);
    let ran = rig.run(&line).expect(1);
    assert!(ran.stdout.contains(r#""error":"unknown""#), "{}", ran.stderr);
}

#[test]
fn a_bill_that_went_back_is_neither_called_paid_nor_paid_again() {
    let mut rig = Rig::whole();
    ["laptop", "server"].into_iter().for_each(|name| rig.add_device(name));
    let line = "pay --dir . --from alice --to bob --amount 9 --reference rent --json";
    let id = rig.run(line).json()["id"].clone();
    let refund = |rig: &Rig, number, amount| {
        let line = format!(
            "refund --dir . --name bob --number {number} --amount {amount} --payment {}",
            id.as_str().unwrap()
        );
        eventually("it goes back", || (rig.run(&line).code == Some(0)).then_some(()));
    };
    let said = |rig: &Rig, from| {
        serde_json::from_str::<Value>(&rig.run(&line.replace("alice", from)).stdout).unwrap()
    };
    refund(&rig, 1, 4);
    eventually("a part is no return", || (said(&rig, "alice")["state"] == "confirmed").then_some(()));
    refund(&rig, 2, 5);

    let (shop, bob) = (Shop::start(&rig, "server"), rig.devnet.customers().unwrap()[1].account);
    let bill = json!({"to": bob, "amount": 9, "reference": "rent"});
    let sure = |it: &Value| it["error"] != "unknown" && it["code"] != "unknown";
    for from in ["alice", "laptop"] {
        let answer = eventually("the archives answer", || Some(said(&rig, from)).filter(sure));
        assert_eq!(answer, json!({"error": "returned", "id": id}));
    }
    let ask = || Some(shop.ask(&rig, Method::POST, "/v1/payments", bill.clone())).filter(|it| sure(&it.1));
    let (status, problem) = eventually("the archives answer", ask);
    assert_eq!((status, &problem["code"]), (409, &json!("returned")));
    rig.assert_spendable("alice", START);

    let corrected = rig.run(&line.replace("alice", "laptop").replace("9", "8")).json()["id"].clone();
    let refusal = eventually("the archives answer", || {
        Some(rig.run(line).stderr).filter(|it| !it.contains("ask again"))
    });
    assert!(refusal.contains(corrected.as_str().unwrap()) && !refusal.contains("new reference"), "{refusal}");

    rig.kill(Role::Archive, 0..3);
    assert_eq!(said(&rig, "alice"), json!({"error": "unknown", "id": id}));
}

#[test]
fn a_receipt_or_a_report_goes_through_a_link_or_a_pipe() {
    let rig = Rig::whole();
    let path = |name| rig.devnet.dir().join(name);
    assert!(Command::new("mkfifo").arg(path("pipe")).status().unwrap().success());
    std::os::unix::fs::symlink("behind", path("link")).unwrap();
    rig.write_wages(1, "");
    for (line, start) in
        [("--batch wages.csv --report", &b"row,"[..]), ("--to bob --amount 1 --receipt", b"TLY")]
    {
        let pay = |name| rig.run(&format!("pay --dir . --from alice {line} {name}")).expect(0);
        for _ in ["the file behind it is new", "it is there"] {
            pay("link");
            assert!(path("link").is_symlink() && std::fs::read(path("behind")).unwrap().starts_with(start));
        }
        let pipe = path("pipe");
        let reader = thread::spawn(move || std::fs::read(pipe).unwrap());
        pay("pipe");
        assert!(!path("pipe").is_file() && reader.join().unwrap().starts_with(start));
    }
}

#[test]
fn a_result_replaces_no_file_that_cannot_be_made_again() {
    let rig = Rig::whole();
    rig.write_wages(1, "");
    let id = rig.pay("--amount 1").json()["id"].as_str().unwrap().to_owned();
    let key = rig.devnet.wallet("alice").join("key.toml");
    let before = std::fs::read(&key).unwrap();
    for (line, code) in [
        ("pay --dir . --from alice --to bob --amount 5 --receipt", 2),
        ("pay --dir . --from alice --batch wages.csv --report", 2),
        (&format!("refund --dir . --name bob --payment {id} --receipt"), 2),
        (&format!("wallet proof --dir . --name alice {id}"), 1),
    ] {
        let refusal = rig.run(&format!("{line} {}", key.display())).expect(code).stderr;
        assert!(refusal.contains("so it is not replaced"), "{refusal}");
        assert_eq!(std::fs::read(&key).unwrap(), before, "{line}");
    }
    rig.assert_spendable("alice", START - 1);
}

#[test]
fn a_bill_is_refused_for_the_daily_limit_only_if_that_stops_it() {
    let rig = Rig::whole();
    let alice = rig.devnet.customers().unwrap()[0].account;
    for (limit, expected) in [(2 * START, "retry once the account has more"), (START / 2, "daily limit is")] {
        rig.change(Method::PUT, alice, "/daily-limit", json!({"amount": limit.to_string()}));
        let refusal = rig.pay(&format!("--amount {}", START + 1)).expect(1).stderr;
        assert!(refusal.contains(expected), "{refusal}");
    }
}

#[test]
fn a_bill_whose_payment_is_being_called_off_is_not_said_to_be_unsigned() {
    let mut rig = Rig::whole();
    rig.wallet("alice", "balance");
    rig.kill(Role::Validator, 0..2);
    let pay = |seconds| rig.pay(&format!("--amount 5 --reference rent --timeout-s {seconds}")).expect(1);
    let said: Value = serde_json::from_str(&pay(1).stdout).unwrap();
    rig.run(&format!("wallet cancel --dir . --name alice --timeout-s 1 {}", said["id"].as_str().unwrap()))
        .expect(1);
    let said = pay(3).stderr;
    assert!(said.contains("It is saved") && !said.contains("Nothing"), "{said}");
}
