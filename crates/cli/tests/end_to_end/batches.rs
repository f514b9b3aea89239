//! An employer's file of payments.

use std::fs;

use tallyline_devnet::OPENING_DEPOSIT;
use tallyline_devnet::Role;

use crate::program::{Background, eventually};
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;
const PAY: &str = "pay --dir . --from alice --json --batch wages.csv --report paid.csv";

impl Rig {
    pub fn write_wages(&self, count: u64, more: &str) {
        let customers = self.devnet.customers().unwrap();
        let rows: String = (0..count).map(|number| format!("BOB,2,wage-{number}\n")).collect();
        let file = format!("address,amount_minor,reference\n{rows}{more}");
        let file = file
            .replace("ALICE", &customers[0].account.to_string())
            .replace("BOB", &customers[1].account.to_string());
        fs::write(self.devnet.dir().join("wages.csv"), file).unwrap();
    }

    /// Another wallet with alice's key.
    pub fn add_device(&self, name: &str) {
        let identity = tallyline_wallet::Identity::load(&self.devnet.wallet("alice")).unwrap();
        identity.save(&self.devnet.wallet(name)).unwrap();
    }

    fn reported(&self, state: &str) -> usize {
        fs::read_to_string(self.devnet.dir().join("paid.csv")).unwrap().matches(&format!(",{state},")).count()
    }
}

#[test]
fn the_employers_guide_works() {
    let rig = Rig::whole();
    rig.follow_guide(include_str!("../../../../docs/payroll.md"));
    rig.assert_spendable("bob", START + 126_250);
}

#[test]
fn a_batch_with_any_fault_pays_nobody() {
    let rig = Rig::whole();
    rig.run("pay --dir . --from alice --to bob --amount 5 --reference bonus").expect(0);
    rig.write_wages(0, "BOB,9,007\nBOB,3,2027-01-05\n");
    rig.run(PAY).expect(0);
    for (last_row, code, complaint) in [
        ("BOB,1.50,late", 2, "row 5: the amount"),
        ("ALICE,1,mine", 2, "row 5: a payment to oneself"),
        ("BOB,6,bonus", 2, "row 5: payment"),
        ("BOB,5,Bonus", 2, "only looks like"),
        ("BOB,3,46392", 2, "row 5: \"46392\" may repeat payment"),
        ("BOB,9,7", 2, "only looks like"),
        (&format!("BOB,{START},all"), 1, "the batch needs 10000.06 EUR"),
    ] {
        rig.write_wages(3, &format!("{last_row}\n"));
        let refusal = rig.run(PAY).expect(code).stderr;
        assert!(refusal.contains(complaint), "{refusal}");
    }
    rig.write_wages(3, "");
    for report in ["wages.csv", "nowhere/paid.csv"] {
        rig.run(&PAY.replace("paid.csv", report)).expect(2);
    }
    fs::File::create(rig.devnet.dir().join("wages.csv")).unwrap().set_len((512 << 20) + 1).unwrap();
    assert!(rig.run(PAY).expect(2).stderr.contains("longer than 512 MiB"));
    rig.assert_spendable("alice", START - 5 - 9 - 3);
}

#[test]
fn a_row_is_not_paid_again_when_it_gains_or_loses_a_mark_of_text() {
    let rig = Rig::whole();
    let paid = "BOB,1,1001\nBOB,1,'1002\nBOB,1,'rent\nBOB,1,=\"0042\"\n";
    rig.write_wages(0, paid);
    rig.run(PAY).expect(0);
    for respelled in ["'1001", "=\"1001\"", "1002", "Rent", "0042", "'0042", "42", "’1001", "‘1001"] {
        rig.write_wages(1, &format!("BOB,1,{respelled}\n"));
        let refusal = rig.run(PAY).expect(2).stderr;
        assert!(refusal.contains("row 3: "), "{refusal}");
    }
    rig.write_wages(0, paid);
    rig.run(PAY).expect(0);
    rig.assert_spendable("alice", START - 4);
}

#[test]
fn a_batch_is_paid_once_through_an_outage_kills_and_a_wallet_from_a_backup() {
    const ROWS: u64 = 9000;
    let mut rig = Rig::whole();
    rig.wallet("alice", "balance");
    rig.write_wages(ROWS, "");
    rig.with_no_way_to_pay(|rig| rig.run(&format!("{PAY} --timeout-s 2")).expect(1));
    assert_eq!(rig.reported("pending") + rig.reported("not_signed"), ROWS as usize);

    let (wallet, backup) = (rig.devnet.wallet("alice"), rig.devnet.wallet("backup"));
    let log_bytes = || {
        fs::read_dir(wallet.join("log"))
            .unwrap()
            .filter_map(|it| Some(it.ok()?.metadata().ok()?.len()))
            .sum::<u64>()
    };
    for kill in 0..3 {
        let (before, mut paying) = (log_bytes(), Background::start(rig.devnet.dir(), PAY));
        eventually("it gets further", || {
            (log_bytes() > before + (1 << 20) || !paying.is_running()).then_some(())
        });
        drop(paying);
        if kill == 1 {
            assert!(
                std::process::Command::new("cp")
                    .arg("-a")
                    .args([&wallet, &backup])
                    .status()
                    .unwrap()
                    .success()
            );
        }
    }
    for from in ["alice", "backup"] {
        let summary = rig.run(&format!("{} --timeout-s 100", PAY.replace("alice", from))).json();
        assert_eq!((summary["confirmed"].as_u64(), rig.reported("confirmed")), (Some(ROWS), ROWS as usize));
    }
    rig.assert_spendable("alice", START - 2 * ROWS);
    rig.assert_spendable("bob", START + 2 * ROWS);
}

#[test]
fn a_wallet_lists_money_in_and_out_with_dates() {
    let rig = Rig::whole();
    rig.run("pay --dir . --from alice --to bob --amount 1250 --reference rent").expect(0);
    rig.run("pay --dir . --from bob --to alice --amount 7 --reference change").expect(0);
    let list = || Some(rig.run("wallet list --dir . --name bob --last 2").expect(0).stdout);
    let shown = eventually("the archives have it", || list().filter(|it| it.contains("+12.50 EUR from")));
    let lines: Vec<_> = shown.lines().step_by(2).collect();
    assert!(lines[0].contains("\"rent\"") && lines[1].contains("-0.07 EUR to"), "{shown}");
    assert!(
        rig.wallet("bob", &format!("list --direction in --since {}", &shown[..10]))
            .iter()
            .any(|it| it["amount"] == 1250)
    );
    assert!(rig.wallet("bob", "list --direction all --since 2999-01-01").is_empty());
    assert_eq!(rig.wallet("bob", "list").len(), 1, "programs get only money out, unless they ask");

    let bob = rig.devnet.customers().unwrap()[1].account;
    rig.carry_out(1, &[serde_json::json!({"withdraw": bob, "name": "fee", "amount": "30"})]);
    eventually("what the wallet did not sign is listed too", || {
        list().filter(|it| it.contains("-0.30 EUR to the bank for \"fee\""))
    });
}

#[test]
fn no_device_calls_a_bill_unpaid_that_is_live_or_may_be_paid() {
    let one = "pay --dir . --from alice --json --to bob --amount 2 --reference wage-0";
    let from =
        |rig: &Rig, name, line: &str| rig.run(&(line.replace("alice", name) + " --timeout-s 1")).expect(1);
    // Ten seconds into an outage the archives show a wallet nothing more. A laptop that asks later must still claim nothing, but
    // cannot name the payment, so the outage is then set up again.
    let (mut rig, said) = eventually("the laptop asks while the archives answer", || {
        let mut rig = Rig::whole();
        rig.wallet("alice", "balance");
        rig.write_wages(3, "");
        ["laptop", "backup"].into_iter().for_each(|name| rig.add_device(name));
        rig.kill(Role::Validator, 0..2);
        let archives_answer = || (0..3).all(|it| rig.readiness(rig.node(Role::Archive.node(it))).is_ok());
        eventually("the laptop hears of the payments", || {
            from(&rig, "alice", PAY);
            (rig.wallet("laptop", "balance")[0]["in_flight"] == 6 || !archives_answer()).then_some(())
        });
        from(&rig, "laptop", PAY);
        let said: serde_json::Value = serde_json::from_str(&from(&rig, "laptop", one).stdout).unwrap();
        assert_eq!(rig.reported("pending"), 3);
        assert!(said["error"] == "timed_out" || said["error"] == "unknown", "{said}");
        archives_answer().then_some((rig, said))
    });
    let report = fs::read_to_string(rig.devnet.dir().join("paid.csv")).unwrap();
    assert_eq!(rig.reported("pending"), 3, "{report}");
    assert!(said["error"] == "timed_out" && report.contains(said["id"].as_str().unwrap()), "{said}");

    rig.kill(Role::Archive, 0..3);
    assert!(from(&rig, "backup", one).stdout.contains(r#""error":"unknown""#));
    fs::remove_file(rig.devnet.dir().join("paid.csv")).unwrap();
    from(&rig, "backup", PAY);
    assert_eq!(rig.reported("pending"), 3);
    // Bob cannot pay himself, and cannot know what the file has paid before.
    let refused = rig.run(&PAY.replace("alice", "bob")).expect(2);
    assert!(refused.stderr.contains("do not pay it another way"), "{}", refused.stderr);
}

#[test]
fn a_wage_that_was_paid_back_can_be_corrected_by_a_batch_and_from_any_device() {
    let rig = Rig::whole();
    rig.add_device("laptop");
    for reference in ["wage-0", "wage-1"] {
        let wrong = rig.pay(&format!("--amount 9 --reference {reference}")).json();
        let refund =
            format!("refund --dir . --name bob --number 1 --payment {}", wrong["id"].as_str().unwrap());
        eventually("it goes back", || (rig.run(&refund).code == Some(0)).then_some(()));
    }
    rig.assert_spendable("alice", START);
    rig.run("pay --dir . --from laptop --to bob --amount 2 --reference wage-1").expect(0);
    rig.write_wages(2, "");
    rig.run(PAY).expect(0);
    rig.assert_spendable("bob", START + 4);
}

#[test]
fn a_wage_that_went_back_in_full_is_not_reported_as_paid_nor_paid_again() {
    let rig = Rig::whole();
    rig.add_device("laptop");
    rig.write_wages(3, "");
    rig.run(PAY).expect(0);
    let report = || fs::read_to_string(rig.devnet.dir().join("paid.csv")).unwrap();
    for (row, amount) in report().lines().skip(1).zip([1, 2]) {
        let id = row.split(',').nth(5).unwrap();
        let refund = format!("refund --dir . --name bob --number 1 --amount {amount} --payment {id}");
        eventually("it goes back", || (rig.run(&refund).code == Some(0)).then_some(()));
    }
    for from in ["alice", "laptop"] {
        eventually("the archives list the pay-back", || {
            let code = rig.run(&PAY.replace("alice", from)).code;
            let is_reported =
                code == Some(1) && report().contains("wage-1,2,failed,,\"it was paid back in full");
            (is_reported && rig.reported("confirmed") == 2).then_some(())
        });
    }
    rig.assert_spendable("alice", START - 3);
    rig.write_wages(1, "BOB,2,again wage-1\nBOB,2,wage-2\n");
    rig.run(PAY).expect(0);
    rig.assert_spendable("alice", START - 5);
}

#[test]
fn a_day_is_not_read_in_a_time_zone_that_is_mistyped() {
    let rig = Rig::whole();
    let list_in = |zone| {
        let mut list =
            crate::program::command(rig.devnet.dir(), "wallet list --dir . --name bob --since 2027-01-01");
        list.env("TZ", zone);
        crate::program::finish(list)
    };
    assert!(list_in("Europe/Berln").expect(2).stderr.contains("Europe/Berln"));
    for zone in ["", "UTC", "CET-1"] {
        list_in(zone).expect(0);
    }
}

#[test]
fn a_run_that_is_killed_or_refused_leaves_no_earlier_report() {
    let mut rig = Rig::whole();
    let folder = rig.devnet.dir().to_owned();
    for name in ["paid.xml", "paid.csv"] {
        let line = PAY.replace("paid.csv", name);
        for wrong_row in ["BOB,1.50,late\n", "ALICE,1,mine\n"] {
            rig.write_wages(3, "");
            rig.run(&line).expect(0);
            rig.write_wages(3, wrong_row);
            rig.run(&line).expect(2);
            assert!(!folder.join(name).exists(), "{name} is left after {wrong_row}");
        }
    }
    rig.write_wages(3, "");
    for wrong in ["--total 12.50", "--totl 6", "--new-since never"] {
        rig.run(PAY).expect(0);
        rig.run(&PAY.replace("--json", wrong)).expect(2);
        assert!(!folder.join("paid.csv").exists(), "the report is left after {wrong}");
    }
    rig.run("pay --dir . --from alice --batch paid.csv --report wages.csv").expect(2);
    assert!(folder.join("wages.csv").exists(), "only a report is removed");

    rig.write_wages(3, "");
    rig.run(PAY).expect(0);
    rig.write_wages(3, "BOB,99999999999,bonus\n");
    rig.run(PAY).expect(1);
    let report = std::fs::read_to_string(folder.join("paid.csv"))
        .expect("a begun batch that lacks money has a report");
    assert_eq!([",confirmed,", ",pending,"].map(|it| report.matches(it).count()), [3, 1]);
    rig.write_wages(4, "");
    rig.kill(Role::Validator, 0..2);
    let _killed = Background::start(&folder, &format!("{PAY} --timeout-s 1000"));
    eventually("the report is gone", || (!folder.join("paid.csv").exists()).then_some(()));
}

#[test]
fn a_begun_batch_has_its_report_while_a_bank_is_suspended() {
    let rig = Rig::whole();
    rig.write_wages(2, "");
    rig.run(PAY).expect(0);
    crate::amending::enact(&rig, "--suspend 0").expect(0);
    rig.run("amendment fetch --network network.toml").expect(0);
    rig.write_wages(3, "");
    let refusal = rig.run(PAY).expect(1).stderr;
    assert!(refusal.contains("row 4: ") && refusal.contains("suspended"), "{refusal}");
    assert_eq!(["confirmed", "pending"].map(|state| rig.reported(state)), [2, 1]);
}
