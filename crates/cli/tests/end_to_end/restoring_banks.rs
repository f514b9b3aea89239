//! A bank whose two disks are lost, moved or put back neither makes money nor returns a sale.

mod leaving;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use reqwest::Method;
use serde_json::json;
use tallyline_api::archive::History;
use tallyline_api::bank::AccountState;
use tallyline_devnet::Role::{Archive, Bank, Gateway};
use tallyline_devnet::{OPENING_DEPOSIT, Plan};
use tallyline_protocol::{Account, BankIndex, Grant, Offset, Payment, Range, Reference, Terms, wire};
use tallyline_service::client::call;
use tallyline_service::{Clock, SystemClock};

use crate::orders::refusal;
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
pub fn while_stopped(rig: &mut Rig, script: &str) {
    rig.kill(Bank, 1..2);
    folders(rig).iter().for_each(|folder| shell(script, folder));
    rig.restart(Bank, 1..2);
}

fn shell(script: &str, folder: &Path) {
    assert!(Command::new("sh").args(["-ec", script]).arg(folder).status().unwrap().success());
}

fn open(rig: &Rig, account: Account) -> AccountState {
    rig.order(Method::PUT, account, "", json!({})).unwrap()
}

fn pay(rig: &Rig, payee: Account, amount: u64) -> serde_json::Value {
    rig.run(&format!("pay --dir . --from alice --to {payee} --amount {amount} --json")).json()
}

#[track_caller]
fn assert_balance(rig: &Rig, account: Account, balance: u128) {
    let state =
        eventually("it is credited", || Some(open(rig, account)).filter(|it| it.balance >= Some(balance)));
    assert_eq!(state.balance, Some(balance));
}

#[test]
fn a_bank_that_has_lost_both_disks_comes_back_unaided_returns_no_sale_and_repeats_no_order() {
    let (mut rig, carol, nobody) = start();
    let [dave, erin] = [(); 2].map(|()| rig.terms(0, 1).payee);
    let mut orders = vec![
        json!({"open": carol}),
        json!({"open": dave}),
        json!({"deposit": dave, "name": "cash", "amount": "500"}),
        json!({"withdraw": dave, "name": "fee", "amount": "20"}),
        json!({"signer": dave, "key": erin.key, "replaces": "1"}),
        json!({"open": erin}),
    ];
    orders.extend((0..300).map(|name| json!({"deposit": erin, "name": name.to_string(), "amount": "1"})));
    orders.push(json!({"close": erin}));
    rig.carry_out(1, &orders);
    let replaces = rig.account(dave).generation.to_string();
    orders.extend([
        json!({"daily_limit": dave, "amount": "100", "replaces": replaces}),
        json!({"freeze": dave}),
    ]);
    rig.carry_out(1, &orders[orders.len() - 2..]);
    let show = |rig: &Rig| {
        [dave, erin].map(|it| AccountState {
            horizon: None,
            horizon_spares_credits: false,
            ..rig.account(it)
        })
    };
    let before = show(&rig);
    while_stopped(&mut rig, "rm -r $0");
    pay(&rig, carol, 30);
    pay(&rig, nobody, 7);
    assert_eq!(show(&rig), before);
    orders.retain(|order| *order != json!({"open": erin}));
    rig.carry_out(1, &orders);
    // Dave's freeze names no generation, so it fences older orders.
    let mut after = show(&rig);
    assert!(std::mem::replace(&mut after[0].generation, before[0].generation) > before[0].generation);
    assert_eq!(after, before);

    assert_balance(&rig, carol, 30);
    rig.assert_spendable("alice", START - 30);
    eventually("it has read every feed", || open(&rig, carol).horizon.is_none().then_some(()));
    assert_eq!(refusal(rig.order(Method::GET, nobody, "", json!({}))), "unknown_account");
    rig.assert_audit(3);
    let log = fs::read_to_string(rig.devnet.dir().join("audited.jsonl")).unwrap();
    let payments_to = |payee: Account| log.matches(&format!(r#""payee":"{payee}""#)).count();
    // Erin's account has had a revoking cancel too.
    assert_eq!([erin, Account::treasury(BankIndex(1))].map(payments_to), [300 + 1, 1]);
}

#[test]
fn a_bank_that_restarts_beside_a_dead_archive_gives_exact_answers_whatever_it_has_lost() {
    let (mut rig, carol, nobody) = start();
    open(&rig, carol);
    rig.kill(Archive, 2..3);
    for (harm, paid) in ["", "rm -r $0"].into_iter().zip([30, 60]) {
        pay(&rig, carol, 30);
        while_stopped(&mut rig, harm);
        eventually("it is ready", || rig.readiness(rig.node(Bank.node(1))).ok());
        let state =
            eventually("it has no horizon", || Some(rig.account(carol)).filter(|it| it.horizon.is_none()));
        assert_eq!(state.balance, Some(paid));
        assert_eq!(refusal(rig.order(Method::GET, nobody, "", json!({}))), "unknown_account");
    }
}

/// Carol is paid 7 before her account is opened and 3 after. Then `harm` strikes both of her bank's folders, each of which has
/// a backup from before all that, and the bank starts with these `settings` added. Only the 7 may have gone back, and only the 3 may be hers.
fn assert_paid_back_or_credited_after(settings: &str, harm: &str) {
    let (mut rig, carol, _) = start();
    while_stopped(&mut rig, "cp -a $0 $0.old");
    rig.wait_ready();
    pay(&rig, carol, 7);
    rig.assert_spendable("alice", START);
    assert_eq!(open(&rig, carol).balance, Some(0));
    pay(&rig, carol, 3);
    assert_balance(&rig, carol, 3);

    let config = rig.node(Bank.node(1)).config.clone();
    fs::write(&config, settings.to_owned() + &fs::read_to_string(&config).unwrap()).unwrap();
    rig.kill(Archive, 1..3);
    while_stopped(&mut rig, harm);
    std::thread::sleep(PAY_BACK_TIME);
    assert_balance(&rig, carol, 3);
    rig.restart(Archive, 1..3);
    std::thread::sleep(PAY_BACK_TIME);
    assert_balance(&rig, carol, 3);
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
    assert_balance(&rig, carol, 30);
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
    assert_balance(&rig, carol, 30);
    rig.restart(Gateway, 0..2);
    rig.assert_spendable("alice", START - 30);
}

/// A deposit that the bank signed and has forgotten has reached only so many validators, and the operator gives it again.
fn assert_deposited_once_after_a_split(votes: usize) {
    let (mut rig, carol, _) = start();
    open(&rig, carol);
    let (treasury, key) = (Account::treasury(BankIndex(1)), rig.devnet.keys(Bank.node(1)).unwrap().signing);
    rig.kill(Bank, 1..2);
    let start = eventually("the archive has the opening", || {
        let url = format!("{}/v1/accounts/{treasury}/payments", rig.node(Archive.node(0)).http);
        let page: History = rig.runtime.block_on(async { call(rig.http().get(url), PATIENCE).await }).ok()?;
        let newest = wire::decode::<Payment>(&page.payments.first()?.payment.0).ok()?.terms;
        newest.reference.as_bytes().windows(32).any(|it| it == carol.key.0).then(|| newest.range().end)
    });
    let (network, range) = (rig.devnet.network().clone(), Range { start, end: Offset(start.0 + 7) });
    let allowance =
        Grant { signer: Some(key.public()), ..Grant::up_to(range.end) }.sign(&network, &key, &treasury);
    let plain = Terms::new(&network, treasury, carol, range, SystemClock.now(), allowance);
    let forgotten = Terms { reference: Reference::new(b"cash").unwrap(), ..plain }.sign(&network, &key);

    // No archive may finish it before the bank's own has been stamped.
    rig.kill(Archive, 0..3);
    rig.stamp_at(0..votes, forgotten);
    rig.restart(Bank, 1..2);
    std::thread::sleep(Duration::from_secs(2));
    rig.restart(Archive, 0..3);
    rig.order(Method::PUT, carol, "/deposits/cash", json!({"amount": "7"})).unwrap();
    _ = rig.submit(0, &forgotten);
    while_stopped(&mut rig, "rm -r $0");
    assert_balance(&rig, carol, 7);
    rig.assert_audit(0);
    let log = fs::read_to_string(rig.devnet.dir().join("audited.jsonl")).unwrap();
    assert_eq!(
        log.lines().filter(|it| it.contains(&carol.to_string()) && it.contains("confirmed")).count(),
        1
    );
}

#[test]
fn a_forgotten_deposit_with_most_of_a_split_vote_is_made_once() {
    assert_deposited_once_after_a_split(4);
}

#[test]
fn a_forgotten_deposit_with_the_smaller_part_of_a_split_vote_is_made_once() {
    assert_deposited_once_after_a_split(2);
}
