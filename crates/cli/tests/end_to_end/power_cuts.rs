//! What a wallet, a till or a bank has acted on or reported is still there after its machine loses power.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use tallyline_api::bank::{AccountState, Sum};
use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_protocol::sample::Sample;
use tallyline_service::client::{self, call};
use tallyline_store::{Batch, Layout, Tables};

use crate::power::Power;
use crate::program::{Background, PATIENCE, TALLYLINE, finish};
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;

#[test]
fn a_cut_loses_what_was_not_synced_but_not_a_new_wallets_key() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("network.toml"), Sample::new(1, 6).network.to_toml()).unwrap();
    let (dir, power) = (folder.path(), Power::on(&[folder.path()]));
    let made = finish(power.tallyline(dir, "wallet create --dir . --name carol --bank 0 --json")).json();
    std::fs::write(dir.join("unsynced"), "gone").unwrap();
    std::fs::write(dir.join("wallets/carol/key.toml"), "overwritten, and not synced").unwrap();
    power.cut();
    assert!(!dir.join("unsynced").exists());
    assert_eq!(
        made["account"],
        tallyline_wallet::Wallet::account_in(dir.join("wallets/carol")).unwrap().to_string()
    );
}

#[test]
fn a_wallet_remembers_every_payment_that_left_it() {
    const BILLS: u64 = 20;
    let mut rig = Rig::whole();
    // With no archive to restore from, a forgotten payment would be signed again, and its twin would never confirm.
    rig.kill(Role::Archive, 0..3);
    let (dir, power) = (rig.devnet.dir(), Power::on(&[&rig.devnet.wallet("alice")]));
    for bill in 0..BILLS {
        let line = format!("pay --dir . --from alice --to bob --amount 7 --json --reference bill-{bill}");
        let paying = Background(power.tallyline(dir, &line).stdout(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_micros(bill * bill * 200));
        drop(paying);
        power.cut();
        // If the killed command had saved its receipt, only an archive could say that the payment has not gone back.
        let repeat = finish(power.tallyline(dir, &line));
        let answer = serde_json::from_str::<serde_json::Value>(&repeat.stdout).ok();
        let paid = answer.filter(|it| it["error"] == "unknown").unwrap_or_else(|| repeat.json());
        power.cut();
        let held = rig.wallet("alice", "list").pop().unwrap();
        assert_eq!((&held["id"], &held["state"]), (&paid["id"], &"confirmed".into()));
        power.cut();
    }
    rig.assert_audit(BILLS);
    rig.assert_spendable("alice", START - 7 * BILLS);
}

#[test]
fn a_till_keeps_every_taking_that_it_reported() {
    let mut rig = Rig::whole();
    let power = Power::on(&[&rig.devnet.wallet("bob")]);
    let mut reported = Vec::<serde_json::Value>::new();
    for number in 0..4 {
        let mark = reported.last().map_or("0", |it| it["mark"].as_str().unwrap());
        let line = format!("wallet watch --dir . --name bob --json --start {mark}");
        let mut till =
            Background(power.tallyline(rig.devnet.dir(), &line).stdout(Stdio::piped()).spawn().unwrap());
        let paid = rig.run("pay --dir . --from alice --to bob --amount 7 --json").json();
        reported.extend(till.events().next());
        assert_eq!(reported[number]["id"], paid["id"]);
        drop(till);
        power.cut();
    }
    rig.kill(Role::Archive, 0..3);
    // With no archive it cannot tell what has gone back, and says so.
    reported.iter_mut().for_each(|taking| assert_eq!(taking["returned"].take(), 0));
    assert_eq!(rig.wallet("bob", "watch --count 4"), reported);
}

#[test]
fn a_bank_keeps_every_deposit_that_it_answered_and_credits_each_payment_once() {
    let mut rig = Rig::whole();
    let (bank, mirror) = (
        rig.node(Role::Bank.node(1)).clone(),
        rig.devnet.dir().join("mirrors").join(Role::Bank.node(1).to_string()),
    );
    // It begins on empty disks, so that making its folders is tested too.
    rig.kill(Role::Bank, 1..2);
    rig.wipe(Role::Bank, 1..2);
    std::fs::remove_dir_all(&mirror).and_then(|()| std::fs::create_dir(&mirror)).unwrap();
    let power = Power::on(&[&bank.data, &mirror]);
    rig.processes.start_with(&bank, power.argv(bank.argv(TALLYLINE.as_ref()))).unwrap();
    let url = format!("{}/v1/accounts/{}", bank.http, rig.devnet.customers().unwrap()[1].account);
    let token = rig.devnet.operator_token(1).unwrap();

    for round in 1..=8 {
        rig.wait_ready();
        rig.run("pay --dir . --from alice --to bob --amount 7").expect(0);
        let deposit =
            client::new().unwrap().put(format!("{url}/deposits/cash-{round}")).json(&Sum { amount: 100 });
        let standing: AccountState =
            rig.runtime.block_on(async { call(deposit.bearer_auth(&token), PATIENCE).await }).unwrap();
        assert_eq!(standing.deposited, u128::from(START + 100 * round));
        std::thread::sleep(Duration::from_millis(20 * (round - 1)));
        rig.kill(Role::Bank, 1..2);
        power.cut();
        // Now and then the mirror has to do alone.
        if round % 4 == 2 {
            std::fs::read_dir(&bank.data)
                .unwrap()
                .map(|it| it.unwrap().path())
                .for_each(|it| std::fs::remove_file(&it).or_else(|_| std::fs::remove_dir_all(&it)).unwrap());
        }
        rig.restart(Role::Bank, 1..2);
    }
    rig.assert_spendable("bob", START + 8 * 107);
}

/// A bank's or a till's first checkpoint comes after 16 MiB. So this test runs itself as a writer whose tables have one
/// every few writes, and merge all the while.
#[test]
fn tables_keep_every_write_through_cuts_in_checkpoints_and_merges() {
    const NAME: &str = "power_cuts::tables_keep_every_write_through_cuts_in_checkpoints_and_merges";
    if let Some(folder) = std::env::var_os("TABLES") {
        write_for_ever(folder.as_ref());
    }
    let (folder, this) = (tempfile::tempdir().unwrap(), std::env::current_exe().unwrap());
    let (power, mut reported) = (Power::on(&[folder.path()]), 0);
    for life in 0..60 {
        let mut command = power.command([this.to_str().unwrap(), NAME, "--exact", "--nocapture"]);
        command.env("TABLES", folder.path().join("tables")).stdout(Stdio::piped());
        let mut writer = Background(command.spawn().unwrap());
        let lines = BufReader::new(writer.0.stdout.take().unwrap()).lines();
        let mut counts = lines.filter_map(|line| line.unwrap().split_once("holds ")?.1.parse::<u64>().ok());
        let found = counts.next().expect("the tables open, and agree with each other");
        assert!(found >= reported, "life {life} found {found} of {reported} writes");
        reported = counts.nth(life as usize % 13).expect("the writer goes on");
        std::thread::sleep(Duration::from_micros(life * 100));
        drop(writer);
        reported = counts.last().unwrap_or(reported);
        power.cut();
    }
}

/// Write `n` adds one to a sum, names itself, removes the name before last, and counts itself.
fn write_for_ever(folder: &Path) -> ! {
    const SUMS: u64 = 7;
    let layout = Layout { names: &["sums", "names", "count"], log_bytes: 300 };
    let tables = Tables::open(folder, layout).unwrap();
    let read = |table, key: u64| {
        let value = tables.get(table, key.to_be_bytes()).unwrap();
        value.map_or(0, |value| u64::from_le_bytes(value[..].try_into().unwrap()))
    };
    let mut count = read(2, 0);
    assert_eq!((0..SUMS).map(|sum| read(0, sum)).sum::<u64>(), count);
    assert!((0..count + 9).filter(|&name| read(1, name) == 1).eq(count.saturating_sub(2)..count));
    loop {
        println!("holds {count}");
        let mut batch = Batch::default();
        batch.insert(0, (count % SUMS).to_be_bytes(), (read(0, count % SUMS) + 1).to_le_bytes());
        batch.insert(1, count.to_be_bytes(), 1u64.to_le_bytes());
        batch.remove(1, count.wrapping_sub(2).to_be_bytes());
        count += 1;
        batch.insert(2, 0u64.to_be_bytes(), count.to_le_bytes());
        tables.write(&batch).unwrap();
    }
}
