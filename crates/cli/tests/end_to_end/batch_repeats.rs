//! A row that comes again under another reference.

use std::process::Command;
use std::time::Duration;

use tallyline_devnet::{OPENING_DEPOSIT, Role};

use crate::program::Background;
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;
const PAY: &str = "pay --dir . --from alice --json --batch wages.csv --report paid.csv";

impl Rig {
    #[track_caller]
    fn pay_rows(&self, rows: &str, code: i32) -> String {
        self.write_wages(0, rows);
        self.run(PAY).expect(code).stderr
    }
}

#[test]
fn a_file_and_a_copy_that_was_cut_short_pay_a_row_once() {
    let rig = Rig::whole();
    let whole = "BOB,1,a\nBOB,1,'2027-01\nBOB,1,more\n";
    for _ in ["before the whole file", "after it"] {
        for short in ["BOB,1,a\nBOB,1,'2027", "BOB,1,mo"] {
            let refusal = rig.pay_rows(short, 2);
            assert!(refusal.contains("cut short") && refusal.contains("another way"), "{refusal}");
        }
        rig.pay_rows(whole, 0);
    }
    rig.assert_spendable("alice", START - 3);
}

#[test]
fn a_row_is_not_paid_again_when_it_loses_or_regains_a_letter() {
    let rig = Rig::whole();
    let row = |reference: &str| format!("BOB,1,{reference}\n");
    for (whole, lost) in [("März", "M?rz"), ("Café", "Caf??"), ("Łódź", "?ód?"), ("май 1", "??? 1")]
    {
        rig.pay_rows(&(row(&format!("wage {whole}")) + &row(&format!("rent {lost}"))), 0);
        for again in [format!("wage {lost}"), format!("rent {whole}")] {
            assert!(rig.pay_rows(&row(&again), 2).contains("which has a payment"), "{again}");
        }
    }
    rig.pay_rows("BOB,1,wage Mörz\nBOB,1,why?\n", 0);
    rig.assert_spendable("alice", START - 10);
}

#[test]
fn references_that_only_start_alike_are_all_paid() {
    let rig = Rig::whole();
    for rows in [
        "BOB,1,inv-1",
        "BOB,1,inv-1\nBOB,1,inv-11",
        "BOB,1,inv-2",
        "BOB,1,inv-10",
        "BOB,2,inv-10 rest",
        "BOB,2,inv-10 rest\nBOB,2,inv",
        "BOB,2,inv May",
    ] {
        rig.pay_rows(&format!("{rows}\n"), 0);
    }
    rig.assert_spendable("alice", START - 10);
}

#[test]
fn a_backup_that_catches_up_while_it_pays_checks_its_rows_again() {
    let mut rig = Rig::whole();
    rig.pay_rows("BOB,1,earlier\n", 0);
    let (wallet, backup) = (rig.devnet.wallet("alice"), rig.devnet.wallet("backup"));
    assert!(Command::new("cp").arg("-a").args([&wallet, &backup]).status().unwrap().success());
    rig.pay_rows("BOB,100,1001\n", 0);

    let archives = (0..rig.devnet.network().file().archives.len()).map(|it| Role::Archive.node(it));
    archives.clone().for_each(|archive| rig.processes.pause(archive).unwrap());
    rig.write_wages(0, "BOB,100,'1001\nBOB,10,a new row\n");
    let line = format!("{} --timeout-s 100", PAY.replace("alice", "backup"));
    let mut paying = Background::start(rig.devnet.dir(), &line);
    // The check gives up on the archives sooner. If it is late, it refuses the file itself.
    std::thread::sleep(Duration::from_secs(4));
    archives.for_each(|archive| rig.processes.resume(archive).unwrap());
    assert!(matches!(paying.wait(), Some(1 | 2)));
    rig.wait_ready();
    rig.write_wages(0, "BOB,10,a new row\n");
    rig.run(&line).expect(0);
    rig.assert_spendable("bob", START + 111);
}

#[test]
fn a_long_number_that_ends_in_zero_is_refused_only_if_it_has_lost_a_digit() {
    let rig = Rig::whole();
    rig.pay_rows("BOB,1,4179975002813160\nBOB,1,4179975002813177\nBOB,1,417997500281318123\n", 0);
    for shortened in ["4179975002813170", "4179975002813180", "417997500281318000"] {
        assert!(rig.pay_rows(&format!("BOB,1,{shortened}\n"), 2).contains("which has a payment"));
    }
    rig.pay_rows("BOB,1,4179975002813177\nBOB,1,4179975002813170\n", 0);
    rig.assert_spendable("alice", START - 4);
}
