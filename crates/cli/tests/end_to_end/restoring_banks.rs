//! A bank whose two disks are lost, moved or put back neither makes money nor returns a sale.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tallyline_bank::ledger::{AnchorKey, Marker, Purpose};
use tallyline_devnet::Role::{Archive, Bank, Gateway};
use tallyline_devnet::{OPENING_DEPOSIT, Plan};
use tallyline_protocol::{Account, BankIndex, Payment, Timestamp, wire};
use tallyline_service::api::archive::History;
use tallyline_service::api::bank::{AccountState, Recovery};
use tallyline_service::api::client::{self, CallError, call};

use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;
/// Longer than a bank that is ready takes to pay back. Nothing but a test's strictness rests on it.
const PAY_BACK_TIME: Duration = Duration::from_millis(2500);

/// A network whose second bank pays back, and two accounts there that are not open yet.
fn start() -> (Rig, Account, Account) {
    let rig = Rig::exactly(&Plan::default());
    let [carol, nobody] = [(); 2].map(|()| rig.terms(0, 1).payee);
    (rig, carol, nobody)
}

fn folders(rig: &Rig) -> [PathBuf; 2] {
    [rig.node(Bank.node(1)).data.clone(), rig.devnet.dir().join("mirrors/bank-1")]
}

/// Runs a shell command on each of the bank's folders, as `$0`, while it is stopped.
fn while_stopped(rig: &mut Rig, script: &str) {
    rig.kill(Bank, 1..2);
    folders(rig).iter().for_each(|folder| shell(script, folder));
    rig.restart(Bank, 1..2);
}

fn shell(script: &str, folder: &Path) {
    assert!(Command::new("sh").args(["-ec", script]).arg(folder).status().unwrap().success());
}

fn ask(rig: &Rig, method: reqwest::Method, account: Account) -> Result<AccountState, CallError> {
    let url = format!("{}/v1/accounts/{account}", rig.node(Bank.node(1)).http);
    let request =
        client::new().unwrap().request(method, url).bearer_auth(rig.devnet.operator_token(1).unwrap());
    rig.runtime.block_on(async { call(request, PATIENCE).await })
}

fn open(rig: &Rig, account: Account) -> AccountState {
    eventually("the account opens", || ask(rig, reqwest::Method::PUT, account).ok())
}

fn recovery(rig: &Rig, method: reqwest::Method, path: &str) -> Result<Recovery, CallError> {
    let url = format!("{}/v1/recovery{path}", rig.node(Bank.node(1)).http);
    let request =
        client::new().unwrap().request(method, url).bearer_auth(rig.devnet.operator_token(1).unwrap());
    rig.runtime.block_on(async { call(request, PATIENCE).await })
}

/// Returns the order's path, and its answer.
fn complete(rig: &Rig) -> (String, Recovery) {
    let before = eventually("the bank has started", || recovery(rig, reqwest::Method::GET, "").ok());
    let path = format!("/complete?restore={}", before.restore.unwrap());
    let after = recovery(rig, reqwest::Method::POST, &path).unwrap();
    (path, after)
}

#[track_caller]
fn refusal<T: std::fmt::Debug>(answer: Result<T, CallError>) -> u16 {
    let Err(CallError::Refused(problem)) = answer else { panic!("{answer:?}") };
    problem.status
}

fn pay(rig: &Rig, payee: Account, amount: u64) -> serde_json::Value {
    rig.run(&format!("pay --dir . --from alice --to {payee} --amount {amount} --json")).json()
}

#[track_caller]
fn assert_limit(rig: &Rig, account: Account, limit: u64) {
    let state = eventually("it is credited", || Some(open(rig, account)).filter(|it| it.limit >= limit));
    assert_eq!(state.limit, limit);
}

#[test]
fn a_bank_that_has_lost_both_disks_returns_no_sale_and_says_what_it_waits_for() {
    let (mut rig, carol, nobody) = start();
    let bob = rig.devnet.customers().unwrap()[1].account;
    open(&rig, carol);
    while_stopped(&mut rig, "rm -r $0");
    rig.wait_ready();
    pay(&rig, carol, 30);
    pay(&rig, nobody, 7);
    std::thread::sleep(PAY_BACK_TIME);
    // It has not forgotten that by its next start.
    while_stopped(&mut rig, "");
    rig.wait_ready();
    rig.assert_spendable("alice", START - 37);
    assert!(ask(&rig, reqwest::Method::GET, bob).unwrap().horizon.is_some());
    let unknown = |rig: &Rig, account| refusal(ask(rig, reqwest::Method::GET, account));
    assert_eq!(unknown(&rig, carol), 503);

    assert_limit(&rig, carol, 30);
    complete(&rig);
    rig.assert_spendable("alice", START - 30);
    eventually("it has read every feed", || open(&rig, carol).horizon.is_none().then_some(()));
    assert_eq!(unknown(&rig, nobody), 404);
    rig.assert_audit(3);
}

#[test]
fn status_says_that_a_restored_bank_waits_for_its_operator_and_whether_it_serves_anyone() {
    let (mut rig, carol, _) = start();
    let bank = rig.node(Bank.node(1)).clone();
    let config = fs::read_to_string(&bank.config).unwrap();
    fs::write(&bank.config, config.split("[[opening_deposits]]").next().unwrap()).unwrap();
    while_stopped(&mut rig, "rm -r $0");
    let shows = |rig: &Rig, reason: Option<&str>, serves: bool| {
        eventually("status shows it", || {
            let status = rig.run("status --network network.toml --json").stdout;
            let status: serde_json::Value = serde_json::from_str(&status).ok()?;
            let row = status["nodes"].as_array()?.last()?;
            let fits = row["reason"].as_str().map(|it| reason.is_some_and(|reason| it.contains(reason)));
            let is_serving = row["ready"] == true || row["serving"] == true;
            (fits.unwrap_or(reason.is_none()) && is_serving == serves).then_some(())
        })
    };
    shows(&rig, Some("has no account"), false);
    assert!(rig.readiness(&bank).is_err());
    open(&rig, carol);
    shows(&rig, Some("has not yet said"), true);
    complete(&rig);
    shows(&rig, None, true);
}

#[test]
fn an_operator_who_leaves_out_an_account_or_repeats_an_old_complete_makes_no_money() {
    let (mut rig, carol, nobody) = start();
    open(&rig, carol);
    pay(&rig, carol, 30);
    assert_limit(&rig, carol, 30);
    while_stopped(&mut rig, "rm -r $0");
    rig.wait_ready();
    let (first, answer) = complete(&rig);
    assert_eq!((answer.restore, answer.missing_accounts), (None, 1));
    assert_eq!(refusal(ask(&rig, reqwest::Method::GET, carol)), 503);
    // One payer's payments go back in their order, so the sale has had its turn by the time that this one is back.
    pay(&rig, nobody, 7);
    rig.assert_spendable("alice", START - 30);
    assert_limit(&rig, carol, 30);

    while_stopped(&mut rig, "rm -r $0");
    rig.wait_ready();
    for stale in [&first, "/complete"] {
        assert_eq!(refusal(recovery(&rig, reqwest::Method::POST, stale)), 409);
    }
    assert_limit(&rig, carol, 30);
    assert_eq!(complete(&rig).1.missing_accounts, 0);
    rig.assert_audit(3);
}

/// Carol is paid 7 before her account is opened and 3 after. Then `harm` strikes both of her bank's folders, each of which has
/// a backup from before all that, and the bank starts with these `settings` added. Only the 7 may have gone back, and only the 3 may be hers.
fn assert_paid_back_or_credited_after(settings: &str, harm: &str) {
    let (mut rig, carol, _) = start();
    while_stopped(&mut rig, "cp -a $0 $0.old");
    rig.wait_ready();
    pay(&rig, carol, 7);
    rig.assert_spendable("alice", START);
    assert_eq!(open(&rig, carol).limit, 0);
    pay(&rig, carol, 3);
    assert_limit(&rig, carol, 3);

    let config = rig.node(Bank.node(1)).config.clone();
    fs::write(&config, settings.to_owned() + &fs::read_to_string(&config).unwrap()).unwrap();
    rig.kill(Archive, 1..3);
    while_stopped(&mut rig, harm);
    std::thread::sleep(PAY_BACK_TIME);
    assert_limit(&rig, carol, 3);
    complete(&rig);
    rig.restart(Archive, 1..3);
    std::thread::sleep(PAY_BACK_TIME);
    assert_limit(&rig, carol, 3);
    rig.assert_spendable("alice", START - 3);
    rig.assert_audit(3);
}

#[test]
fn a_bank_that_has_lost_both_copies_of_its_journal_credits_nothing_that_it_paid_back() {
    assert_paid_back_or_credited_after("", "rm -r $0");
}

#[test]
fn a_bank_that_is_restored_with_paying_back_turned_off_credits_nothing_that_it_paid_back() {
    assert_paid_back_or_credited_after("pay_back = false\n", "rm -r $0");
}

#[test]
fn a_bank_with_both_copies_from_a_backup_pays_back_nothing_that_it_credited() {
    assert_paid_back_or_credited_after("", "rm -r $0; mv $0.old $0");
}

/// The files stay the same files, so nothing on the disks shows that they are old.
#[test]
fn a_bank_on_a_snapshot_pays_back_nothing_that_it_credited() {
    let in_place = "cd $0; find . -type f | while read f; do if [ -e $0.old/$f ]; then cat $0.old/$f > $f; else rm $f; fi; done";
    assert_paid_back_or_credited_after(
        "",
        &format!(
            "{in_place}; cd $0.old; find . -type f | while read f; do [ -e $0/$f ] || cp $f $0/$f; done"
        ),
    );
}

#[test]
fn a_start_before_the_disks_are_mounted_makes_no_money() {
    let (mut rig, carol, _) = start();
    open(&rig, carol);
    while_stopped(&mut rig, "mv $0 $0.unmounted");
    rig.wait_ready();
    pay(&rig, carol, 30);
    std::thread::sleep(PAY_BACK_TIME);
    while_stopped(&mut rig, "rm -r $0; mv $0.unmounted $0");
    assert_limit(&rig, carol, 30);
    rig.assert_spendable("alice", START - 30);
    rig.assert_audit(1);
}

#[test]
fn a_bank_that_was_moved_needs_one_archive_and_neither_a_gateway_nor_its_operator() {
    let (mut rig, carol, nobody) = start();
    open(&rig, carol);
    rig.kill(Bank, 1..2);
    folders(&rig).iter().for_each(|folder| shell("mv $0 $0.old; cp -r $0.old $0", folder));
    pay(&rig, carol, 30);
    pay(&rig, nobody, 7);
    rig.kill(Archive, 1..3);
    rig.kill(Gateway, 0..2);
    rig.restart(Bank, 1..2);
    assert_limit(&rig, carol, 30);
    rig.restart(Gateway, 0..2);
    rig.assert_spendable("alice", START - 30);
}

/// A marker that the bank signed and has forgotten, which would send a payment back, has reached only so many validators.
fn split_marker(votes: usize) -> (Rig, Account) {
    let (mut rig, carol, _) = start();
    let key = AnchorKey::new(BankIndex(1), &rig.devnet.keys(Bank.node(1)).unwrap().signing);
    rig.kill(Bank, 1..2);
    let id = pay(&rig, carol, 7)["id"].as_str().unwrap().parse::<tallyline_protocol::PaymentId>().unwrap();
    let newest = |account: Account| {
        let url = format!("{}/v1/accounts/{account}/payments", rig.node(Archive.node(0)).http);
        let page: History =
            rig.runtime.block_on(async { call(client::new().unwrap().get(url), PATIENCE).await }).ok()?;
        wire::decode::<Payment>(&page.payments.first()?.payment.0).ok()
    };
    let alice = rig.devnet.customers().unwrap()[0].account;
    let issued_at: Timestamp = eventually("the archive has it", || newest(alice)).terms.issued_at;
    let offset = eventually("and the markers", || newest(key.account())).terms.range().end;
    let marker = Marker { offset, purpose: Purpose::Back, subject: id.0, issued_at };

    // No archive may finish it before the bank's own has been stamped.
    rig.kill(Archive, 0..3);
    rig.stamp_at(0..votes, key.sign(rig.devnet.network(), &marker, issued_at));
    let config = rig.node(Bank.node(1)).config.clone();
    let opening = format!("\n[[opening_deposits]]\naccount = \"{carol}\"\namount = 1\n");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &opening).unwrap();
    rig.restart(Bank, 1..2);
    std::thread::sleep(Duration::from_secs(2));
    rig.restart(Archive, 0..3);
    (rig, carol)
}

#[test]
fn a_forgotten_marker_with_most_of_a_split_vote_still_sends_its_payment_back() {
    let (rig, carol) = split_marker(4);
    rig.assert_spendable("alice", START);
    assert_limit(&rig, carol, 1);
}

#[test]
fn a_bank_whose_own_marker_splits_the_vote_starts_and_gives_the_payment_one_outcome() {
    let (rig, carol) = split_marker(2);
    open(&rig, carol);
    // On a slow machine the archives may have finished the forgotten marker first.
    let outcome = eventually("the money is somewhere", || {
        let alice = rig.wallet("alice", "balance").remove(0)["spendable"].as_u64().unwrap();
        Some(alice + open(&rig, carol).limit).filter(|&sum| sum > START)
    });
    assert_eq!(outcome, START + 1);
}
