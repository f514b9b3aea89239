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
fn no_two_spellings_of_one_word_are_both_paid_and_other_words_are() {
    let rig = Rig::whole();
    let (mut first, mut second, mut count) = (String::new(), String::new(), 0);
    for spellings in [
        &["März", "MÃ¤rz", "MŠrz", "M„rz", "M├ñrz", "M?rz", "Marz"][..],
        &["Dvořák", "DvoÅ™Ã¡k", "Dvoøák", "Dvorák", "Dvorak"],
        &["Łukasz Wąs", "LUKASZ WAS"],
        &["Grüße", "Gruesse"],
    ] {
        for one in spellings {
            for other in spellings.iter().filter(|it| *it != one) {
                first += &format!("BOB,1,wage {count} {one}\n");
                second += &format!("BOB,1,wage {count} {other}\n");
                count += 1;
            }
        }
    }
    rig.pay_rows(&first, 0);
    for rows in Vec::from_iter(second.split_inclusive('\n')).chunks(10) {
        let refusal = rig.pay_rows(&rows.concat(), 2);
        assert_eq!(refusal.matches("which has a payment").count(), rows.len(), "{rows:?}: {refusal}");
    }
    let words = [
        ["Müller", "Möller"],
        ["MÃ¼ller 2", "MÃ¶ller 2"],
        ["Bäcker", "Becker"],
        ["lån", "län"],
        ["dés", "dès"],
        ["bít", "být"],
        ["зарплата июнь", "зарплата июль"],
        ["一月工资", "二月工资"],
    ];
    for side in 0..2 {
        rig.pay_rows(&words.map(|pair| format!("BOB,1,{}\n", pair[side])).concat(), 0);
    }
    rig.assert_spendable("alice", START - count - 16);
}

#[test]
fn a_number_or_a_day_is_paid_once_however_it_is_written() {
    let rig = Rig::whole();
    let row = |reference: &str| format!("BOB,1,\"{reference}\"\n");
    let pairs = [
        ["01.2027", "1.2027"],
        ["2.2027", "02.2027"],
        ["2027-01-05", "2027-01-05 00:00:00"],
        ["2027-01-06T00:00:00Z", "2027-01-06"],
        ["2027-1-7", "2027-01-07"],
        ["2027-01-08 12:00:00 AM", "46395"],
        ["1234567", "1,234,567"],
        ["2027.03", "2027,03"],
    ];
    rig.pay_rows(&pairs.map(|[first, _]| row(first)).concat(), 0);
    for [_, again] in pairs {
        assert!(rig.pay_rows(&row(again), 2).contains("which has a payment"), "{again}");
    }
    rig.pay_rows(&["10.2027", "2027-01-05 10:00:00", "1234-567", "2027.11", "12345670"].map(row).concat(), 0);
    rig.assert_spendable("alice", START - 13);
}

#[test]
fn a_row_that_an_earlier_release_paid_from_a_short_copy_is_not_paid_again() {
    let rig = Rig::whole();
    rig.pay_rows("BOB,5,rent 2027-\n", 0);
    rig.pay_rows("BOB,1,bonus\nBOB,7,'wage 20\n", 0);
    rig.pay_rows("BOB,1,tea 2027-1\nBOB,1,cake 2027-1\n", 0);
    // An earlier release leaves no such note.
    _ = std::fs::remove_file(rig.devnet.wallet("alice").join("whole-rows-from"));
    rig.add_device("laptop");
    rig.wallet("laptop", "restore");
    for whole in ["BOB,5,rent 2027-01\n", "BOB,1,bonus\nBOB,7,wage 2027\n", "BOB,7,wage 2027\nBOB,1,bonus\n"]
    {
        assert!(rig.pay_rows(whole, 2).contains("cut short"), "{whole}");
        rig.run(&PAY.replace("alice", "laptop")).expect(2);
    }
    rig.pay_rows("BOB,1,tea 2027-10\nBOB,1,cake 2027-10\n", 0);
    rig.pay_rows("BOB,6,rent 2027-02\n", 0);
    rig.assert_spendable("alice", START - 15 - 8);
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
    assert!(rig.pay_rows("BOB,1,4179975002813177\nBOB,1,4179975002813170\n", 2).contains("in row 2"));
    rig.pay_rows("BOB,1,4179975002813177\nBOB,2,4179975002813170\n", 0);
    rig.assert_spendable("alice", START - 5);
}

#[test]
fn a_file_with_both_spellings_of_a_row_pays_it_once() {
    let rig = Rig::whole();
    let pairs = [
        ["Lohn März", "Lohn MÃ¤rz"],
        ["Bonus März", "Bonus M?rz"],
        ["2027-01-05", "46392"],
        ["01.2027", "1.2027"],
    ];
    let rows = |references: &[&str]| String::from_iter(references.iter().map(|it| format!("BOB,1,{it}\n")));
    for pair in pairs {
        for _ in ["before the first is paid", "after it"] {
            assert!(rig.pay_rows(&rows(&pair), 2).contains("row 3: the reference"), "{pair:?}");
            rig.pay_rows(&rows(&pair[..1]), 0);
        }
    }
    rig.pay_rows("BOB,1,Lohn März\nBOB,1,more Lohn MÃ¤rz\nBOB,2,2027-02-01\nBOB,3,2027-02\n", 0);
    rig.assert_spendable("alice", START - 10);
}

#[test]
fn a_row_of_the_same_amount_is_not_paid_again_in_a_spelling_that_no_list_has() {
    let rig = Rig::whole();
    rig.pay_rows("BOB,1,46388\nBOB,1,12E3\nBOB,1,(123)\nBOB,1,R&D\nBOB,1,März\n", 0);
    for again in ["01/2027", "styczeń 2027", "12000", "-123", "R+D", "Mrz"] {
        assert!(rig.pay_rows(&format!("BOB,1,{again}\n"), 2).contains("which has a payment"), "{again}");
    }
    rig.pay_rows("BOB,1,02/2027\nBOB,1,wage 01/2027\nBOB,2,R+D\n", 0);
    rig.assert_spendable("alice", START - 9);
}
