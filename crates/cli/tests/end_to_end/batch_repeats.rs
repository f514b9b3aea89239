//! A row that comes again under another reference.

use std::process::Command;
use std::time::Duration;

use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_paperwork::dates;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, SecretKey};
use tallyline_service::{Clock, SystemClock};

use crate::program::{Background, eventually};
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

/// The option that a refusal offers as the way to go on.
fn way_on(refusal: &str) -> &str {
    refusal[refusal.find("add --").expect(refusal) + "add ".len()..].lines().next().unwrap()
}

#[test]
fn a_file_that_is_made_again_with_other_references_is_refused_on_every_device() {
    let rig = Rig::whole();
    rig.pay_rows("BOB,1,wage January\nBOB,2,wgae 2027-01\nBOB,3,'2027-01\nBOB,4,mo", 0);
    let report = std::fs::read_to_string(rig.devnet.dir().join("paid.csv")).unwrap();
    let ids = report.lines().skip(1).map(|row| row.split(',').nth(5).unwrap().to_owned());
    let by_hand = rig.pay("--amount 5").json()["id"].as_str().unwrap().to_owned();
    rig.add_device("laptop");
    let again = ["BOB,1,Lohn Januar", "BOB,2,wage 2027-01", "BOB,3,46388", "BOB,4,more", "BOB,5,bonus"];
    for (row, id) in again.into_iter().zip(ids.chain([by_hand])) {
        rig.write_wages(0, &format!("BOB,9,a new bill\n{row}\n"));
        for from in ["alice", "laptop"] {
            let refusal = rig.run(&PAY.replace("alice", from)).expect(2).stderr;
            assert!(refusal.contains("row 3: ") && refusal.contains(&id), "{refusal}");
        }
    }
    rig.assert_spendable("alice", START - 15);
}

#[test]
fn new_since_lets_a_new_bill_pass_and_still_guards_its_rerun() {
    let rig = Rig::whole();
    rig.pay_rows("BOB,7,invoice 1000000000000009\n", 0);
    let refusal = rig.pay_rows("BOB,7,invoice 1000000000000010\n", 2);
    let line = format!("{PAY} {}", way_on(&refusal));
    assert!(rig.run(&format!("{PAY} --new-since 2999-01-01")).expect(2).stderr.contains("still to come"));
    rig.run(&format!("{line} --total 8")).expect(2);
    for line in [&format!("{line} --total 7"), &line, PAY] {
        rig.run(line).expect(0);
    }
    rig.write_wages(0, "BOB,7,Rechnung 1000000000000010\n");
    assert!(rig.run(&line).expect(2).stderr.contains("invoice 1000000000000010"));
    // The program that gives the time may have a clock that is a little ahead.
    let soon = format!("{PAY} --new-since {}", (SystemClock.now() + Duration::from_secs(3)).0);
    for (reference, code) in [("bonus", 0), ("Prämie", 2)] {
        rig.write_wages(0, &format!("BOB,1,{reference}\n"));
        rig.run(&soon).expect(code);
    }
    rig.assert_spendable("alice", START - 15);
}

#[test]
fn new_since_excuses_only_payments_that_the_refusal_named() {
    let rig = Rig::whole();
    let rows = |word: &str| String::from_iter((1..=30).map(|it| format!("BOB,{it},{word} {it}.\n")));
    rig.pay("--amount 30 --reference early").expect(0);
    rig.pay("--amount 40 --reference rent").expect(0);
    rig.write_wages(0, &rows("wage"));
    rig.run(&format!("{PAY} --new-since {}", SystemClock.now().0)).expect(0);
    let refusal = rig.pay_rows(&(rows("bonus") + "BOB,40,rent\n"), 2);
    for named in (1..=30).map(|it| format!("\"wage {it}.\"")).chain(["\"early\"".to_owned()]) {
        assert!(refusal.contains(&named), "{named}: {refusal}");
    }
    let line = format!("{PAY} {}", way_on(&refusal));
    rig.run(&line).expect(0);
    // The rent was paid before that time, but as a row of this file it was never named.
    rig.write_wages(0, &(rows("bonus") + "BOB,40,Miete\n"));
    assert!(rig.run(&line).expect(2).stderr.contains("for \"rent\""));
    rig.assert_spendable("alice", START - 70 - 2 * 465);
}

#[test]
fn the_rows_of_one_file_are_taken_as_they_are_written_and_the_file_may_grow() {
    let rig = Rig::whole();
    rig.pay_rows("BOB,1,R&D\nBOB,1,R+D\n", 0);
    rig.pay_rows("BOB,1,R&D\nBOB,1,R+D\nBOB,1,R/D\n", 0);
    rig.pay_rows("BOB,2,R D\n", 0);
    rig.assert_spendable("alice", START - 5);
}

#[test]
fn a_payment_that_is_on_its_way_counts_and_one_that_is_dead_does_not() {
    let mut rig = Rig::whole();
    rig.wallet("alice", "balance");
    let id = rig.with_no_way_to_pay(|rig| {
        let said = rig.pay("--amount 3 --reference wage --timeout-s 1").expect(1).stdout;
        let refusal = rig.pay_rows("BOB,3,Lohn\n", 2);
        assert!(refusal.contains("is on its way"), "{refusal}");
        serde_json::from_str::<serde_json::Value>(&said).unwrap()["id"].as_str().unwrap().to_owned()
    });
    let is_dead = rig.run(&format!("wallet cancel --dir . --name alice {id}")).code == Some(0);
    rig.pay_rows("BOB,3,Lohn\n", if is_dead { 0 } else { 2 });
    rig.assert_spendable("bob", START + 3);
}

#[test]
fn a_row_that_an_earlier_release_paid_with_its_apostrophe_is_paid() {
    let rig = Rig::whole();
    let id = rig.pay("--amount 3 --reference 'maj-27").json()["id"].as_str().unwrap().to_owned();
    // An earlier release left this note, which nothing reads any more.
    std::fs::write(rig.devnet.wallet("alice").join("whole-rows-from"), "1\n").unwrap();
    rig.write_wages(0, "BOB,3,'maj-27\nBOB,3,'sty-27\n");
    assert_eq!(rig.run(PAY).json()["paid_before"], 1);
    assert!(std::fs::read_to_string(rig.devnet.dir().join("paid.csv")).unwrap().contains(&id));
    rig.assert_spendable("alice", START - 6);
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
fn an_unchanged_file_pays_nothing_more_once_the_directory_has_changed() {
    let rig = Rig::whole();
    rig.add_device("laptop");
    let write = |name, text: &str| std::fs::write(rig.devnet.dir().join(name), text).unwrap();
    let (bob, line) = (rig.devnet.customers().unwrap()[1].account, format!("{PAY} --directory ibans.csv"));
    write("wages.csv", "iban,amount_minor,reference\nDE02,7,wage\n");
    write("ibans.csv", &format!("iban,address\nDE02,{bob}\n"));
    rig.run(&line).expect(0);
    write("ibans.csv", &format!("iban,address\nDE02,{}\n", Sample::new(1, 6).account(1)));
    for from in ["alice", "laptop"] {
        let refusal = rig.run(&line.replace("alice", from)).expect(2).stderr;
        assert!(refusal.contains(&format!("went to {bob}")), "{refusal}");
    }
    rig.assert_spendable("alice", START - 7);
}

#[test]
fn a_new_file_with_an_old_reference_is_not_reported_as_paid() {
    let rig = Rig::whole();
    rig.add_device("laptop");
    let bob = rig.devnet.customers().unwrap()[1].account;
    let export = |message: &str| {
        let made_at = dates::exact(SystemClock.now());
        let file = format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.001.001.09'><CstmrCdtTrfInitn>
             <GrpHdr><MsgId>{message}</MsgId><CreDtTm>{made_at}</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
             <PmtInf><PmtInfId>P</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>1999-01-01</Dt></ReqdExctnDt>
             <DbtrAcct><Id><IBAN>DE99</IBAN></Id></DbtrAcct><CdtTrfTxInf><PmtId><EndToEndId>staff 17</EndToEndId></PmtId>
             <Amt><InstdAmt Ccy='EUR'>0.07</InstdAmt></Amt><CdtrAcct><Id><Othr><Id>{bob}</Id></Othr></Id></CdtrAcct>
             </CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>"
        );
        std::fs::write(rig.devnet.dir().join("wages.csv"), file).unwrap();
    };
    export("January");
    for paid_before in [0, 1] {
        assert_eq!(rig.run(PAY).json()["paid_before"], paid_before);
    }
    export("February");
    let mut for_february = String::new();
    for from in ["alice", "laptop"] {
        let line = PAY.replace("alice", from);
        let refusal = rig.run(&line).expect(2).stderr;
        assert!(refusal.contains("from before this file was made"), "{refusal}");
        for_february = format!("{line} {}", way_on(&refusal));
        for line in [&for_february, &line] {
            assert_eq!(rig.run(line).json()["paid_before"], 1);
        }
    }
    export("March");
    rig.run(&for_february).expect(2);
    rig.assert_spendable("alice", START - 7);
}

#[test]
fn a_row_that_the_guard_stops_half_way_is_not_called_unpaid() {
    let mut rig = Rig::whole();
    rig.add_device("laptop");
    rig.run("pay --dir . --from laptop --to bob --amount 1").expect(0);
    rig.pay("--amount 2 --reference Lohn").expect(0);

    let archives = (0..rig.devnet.network().file().archives.len()).map(|it| Role::Archive.node(it));
    archives.clone().for_each(|archive| rig.processes.pause(archive).unwrap());
    rig.write_wages(20, "");
    let folder = rig.devnet.wallet("laptop").join("log");
    let logs = || std::fs::read_dir(&folder).unwrap();
    let log_bytes = || logs().filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum::<u64>();
    let (before, line) = (log_bytes(), format!("{} --timeout-s 100", PAY.replace("alice", "laptop")));
    let mut paying = Background::start(rig.devnet.dir(), &line);
    eventually("it has signed the rows", || (log_bytes() > before + 4000).then_some(()));
    archives.for_each(|archive| rig.processes.resume(archive).unwrap());
    assert_eq!(paying.wait(), Some(1));
    let report = std::fs::read_to_string(rig.devnet.dir().join("paid.csv")).unwrap();
    assert_eq!(report.matches(",pending,").count(), 20, "{report}");
    rig.assert_spendable("bob", START + 3);
}

#[test]
fn a_refusal_that_advises_a_time_names_the_payments_to_a_row_that_it_refuses_for_another_reason() {
    let rig = Rig::whole();
    let bank = rig.terms(0, 1).payee.bank;
    let [ann, bob, cy] = [(); 3].map(|()| Account { bank, key: SecretKey::generate().public() });
    let write = |name: &str, text: String| std::fs::write(rig.devnet.dir().join(name), text).unwrap();
    write("ibans.csv", format!("iban,address\nDE00,{ann}\nDE01,{bob}\nDE02,{cy}\n"));
    let pay = |rows: &str, code| {
        write("wages.csv", format!("iban,amount_minor,reference\n{rows}"));
        rig.run(&format!("{PAY} --directory ibans.csv")).expect(code).stderr
    };
    let early =
        rig.run(&format!("pay --dir . --from alice --json --to {ann} --amount 32 --reference early")).json();
    pay("DE02,32,wage\nDE01,5,invoice 1\n", 0);
    let refusal = pay("DE00,32,wage\nDE01,5,invoice 2\n", 2);
    assert!(refusal.contains("--new-since") && refusal.contains(early["id"].as_str().unwrap()), "{refusal}");
}
