//! Wallets and banks: money is neither lost nor made, whatever is killed or wiped.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde_json::Value;
use tallyline_api::archive::History;
use tallyline_api::bank::{AccountState, Sum};
use tallyline_devnet::{OPENING_DEPOSIT, Plan, Role};
use tallyline_protocol::{
    Account, Amount, BankIndex, Grant, Offset, PayBack, Payment, PaymentId, Reference, Run, Terms, wire,
};
use tallyline_service::client::{self, call};
use tallyline_wallet::{Identity, Wallet, WalletOptions};

use crate::program::{Background, PATIENCE, eventually};
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;

impl Rig {
    pub fn pay(&self, more: &str) -> crate::program::Ran {
        self.run(&format!("pay --dir . --from alice --to bob --json {more}"))
    }

    pub fn wallet(&self, name: &str, command: &str) -> Vec<Value> {
        let ran = self.run(&format!("wallet {command} --dir . --name {name} --json")).expect(0);
        ran.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// How many of a wallet's cancels have won, once it has caught up. An audit counts them.
    pub fn sweeps(&self, name: &str) -> u64 {
        self.wallet(name, "reclaim");
        self.wallet(name, "resume");
        let is_sweep = |it: &&Value| it["payer"] == it["payee"] && it["state"] != "dead";
        self.wallet(name, "list").iter().filter(is_sweep).count() as u64
    }

    #[track_caller]
    fn assert_release_proof(&self, id: PaymentId, amount: u64) {
        self.wallet("alice", &format!("proof {id} release --release"));
        let verdict = self.run("verify --network network.toml --kind release release --json").json();
        assert_eq!((&verdict["kind"], &verdict["amount"]), (&"release".into(), &amount.into()));
    }

    /// Waits for a wallet to have this much, and fails at once if it has more.
    #[track_caller]
    pub fn assert_spendable(&self, name: &str, amount: u64) {
        let balance = eventually("the bank has caught up", || {
            let ran = self.run(&format!("wallet balance --dir . --name {name} --json"));
            (ran.code == Some(0)).then(|| ran.json()).filter(|it| it["spendable"].as_u64().unwrap() >= amount)
        });
        assert_eq!(balance["spendable"], amount, "{balance}");
    }

    /// The same terms, under an allowance whose floor is their offset.
    pub fn with_floor(&self, terms: Terms) -> Terms {
        let bank = self.devnet.keys(Role::Bank.node(terms.payer.bank.as_usize())).unwrap().signing;
        let grant = Grant { floor: terms.offset, ..terms.allowance.grant() };
        Terms {
            known: terms.offset,
            allowance: grant.sign(self.devnet.network(), &bank, &terms.payer),
            ..terms
        }
    }

    /// Rebuilds both banks from nothing but their mirrors and the archives.
    fn wipe_banks(&mut self) {
        self.kill(Role::Bank, 0..2);
        self.wipe(Role::Bank, 0..2);
        self.restart(Role::Bank, 0..2);
        self.wait_ready();
    }

    /// Has Alice save a payment that reaches nobody.
    pub fn strand(&mut self, amount: u64) -> Payment {
        self.with_no_way_to_pay(|rig| {
            let stderr = rig.pay(&format!("--amount {amount} --timeout-s 0")).expect(1).stderr;
            assert!(stderr.contains("do not pay the bill again"), "{stderr}");
            rig.with_alice(false, async |wallet| wallet.payments().unwrap().pop().unwrap().payment)
        })
    }

    fn with_alice<T>(&self, resume: bool, work: impl AsyncFnOnce(Wallet) -> T) -> T {
        let options = WalletOptions { resume, ..WalletOptions::default() };
        let wallet = Wallet::open(self.devnet.wallet("alice"), self.devnet.network().clone(), options);
        let work = async { tokio::time::timeout(PATIENCE, work(wallet.await.unwrap())).await.unwrap() };
        // A runtime of its own, so that the wallet's lock ends with it.
        tokio::runtime::Runtime::new().unwrap().block_on(work)
    }
}

#[test]
fn each_bill_is_paid_and_credited_once_though_the_wallet_and_the_bank_are_killed_at_any_step() {
    const BILLS: u64 = 40;
    let mut rig = Rig::whole();
    for bill in 0..BILLS {
        let line = format!("pay --dir . --from alice --to bob --amount 7 --reference bill-{bill}");
        let paying = Background::start(rig.devnet.dir(), &line);
        std::thread::sleep(Duration::from_micros(bill * bill * 40));
        drop(paying);
        rig.run(&line).expect(0);
        std::thread::sleep(Duration::from_millis(bill * 3));
        rig.kill(Role::Bank, 1..2);
        rig.restart(Role::Bank, 1..2);
    }
    rig.assert_audit(BILLS);
    rig.assert_spendable("alice", START - 7 * BILLS);
    rig.assert_spendable("bob", START + 7 * BILLS);
}

#[test]
fn thousands_in_flight_are_each_credited_once_while_gateways_archives_and_banks_die() {
    const PAYMENTS: u64 = 3000;
    let mut rig = Rig::whole();
    let (bob, folder) = (rig.devnet.customers().unwrap()[1].account, rig.devnet.wallet("alice"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let alice = runtime
        .block_on(Wallet::open(folder, rig.devnet.network().clone(), WalletOptions::default()))
        .unwrap();
    runtime.block_on(alice.refresh()).unwrap();
    let victims = [
        (Role::Gateway, 0),
        (Role::Bank, 1),
        (Role::Archive, 0),
        (Role::Gateway, 1),
        (Role::Bank, 1),
        (Role::Archive, 1),
    ];
    let mut paying = Vec::new();
    for (role, index) in victims {
        for _ in 0..PAYMENTS / victims.len() as u64 {
            let alice = alice.clone();
            paying.push(
                runtime.spawn(async move { alice.pay(bob, Amount(3), Reference::EMPTY).await.unwrap() }),
            );
        }
        std::thread::sleep(Duration::from_millis(15));
        rig.kill(role, index..index + 1);
        std::thread::sleep(Duration::from_millis(150));
        rig.restart(role, index..index + 1);
    }
    let paid = runtime
        .block_on(async { tokio::time::timeout(PATIENCE, try_join_all(paying)).await })
        .unwrap()
        .unwrap();
    let ids: BTreeSet<_> = paid.iter().map(|paid| paid.confirmation.id().to_string()).collect();
    assert_eq!(ids.len() as u64, PAYMENTS);
    rig.assert_spendable("bob", START + 3 * PAYMENTS);

    // A till that is closed and opened again reports each of them once.
    let mut takings = rig.wallet("bob", "watch --count 1000");
    let refusal = rig.run("wallet watch --dir . --name bob --start 1000").expect(2);
    assert!(refusal.stderr.contains("bare number"), "{}", refusal.stderr);
    let mark = takings[999]["mark"].as_str().unwrap().to_owned();
    takings.extend(rig.wallet("bob", &format!("watch --start {mark} --count {}", PAYMENTS - 1000)));
    assert_eq!(
        takings.iter().map(|taking| taking["id"].as_str().unwrap().to_owned()).collect::<BTreeSet<_>>(),
        ids
    );
    rig.wipe_banks();
    rig.assert_spendable("bob", START + 3 * PAYMENTS);
}

#[test]
fn a_bank_polls_the_archives_for_a_balance_or_a_refusal_and_for_no_payment() {
    let rig = Rig::whole();
    let polls = || [0, 1].map(|bank| rig.metric(Role::Bank, bank, "bank_polled_reads_total"));
    let before = polls();
    // Alice has no allowance yet.
    rig.pay("--amount 100").expect(0);
    assert_eq!(polls(), before);

    // Her saved allowance is too low for the next payment.
    rig.run("pay --dir . --from bob --to alice --amount 300").expect(0);
    let url = format!(
        "{}/v1/accounts/{}",
        rig.node(Role::Bank.node(0)).http,
        rig.devnet.customers().unwrap()[0].account
    );
    let read = || rig.runtime.block_on(async { call::<AccountState>(rig.http().get(&url), PATIENCE).await });
    eventually("she is credited", || read().ok().filter(|it| it.received == 300));
    let before = polls();
    rig.pay(&format!("--amount {}", START + 150)).expect(0);
    assert_eq!(polls(), before);

    assert!(rig.pay("--amount 51").expect(1).stderr.contains("only 0.50 EUR can be spent"));
    let refused = polls();
    assert!(refused[0] > before[0]);
    rig.assert_spendable("alice", 50);
    assert!(polls()[0] > refused[0]);
}

#[test]
fn a_new_customer_is_funded_and_keeps_the_deposit_when_the_banks_disk_is_lost() {
    let mut rig = Rig::whole();
    let account = rig.wallet("carol", "create --bank 0").remove(0)["account"].take();
    let url = format!("{}/v1/accounts/{}", rig.node(Role::Bank.node(0)).http, account.as_str().unwrap());
    let (http, token) = (client::new().unwrap(), rig.devnet.operator_token(0).unwrap());
    for order in [http.put(&url), http.put(format!("{url}/deposits/cash")).json(&Sum { amount: 50 })] {
        rig.runtime
            .block_on(async { call::<AccountState>(order.bearer_auth(&token), PATIENCE).await })
            .unwrap();
    }
    rig.wipe_banks();
    rig.kill(Role::Gateway, 0..2);
    rig.run("pay --network network.toml --wallet wallets/carol --to alice --amount 20").expect(2);
    rig.run("pay --dir . --from carol --to alice --amount 20 --direct").expect(0);
    rig.assert_spendable("carol", 30);
    rig.assert_spendable("alice", START + 20);
}

#[test]
fn a_till_does_not_show_as_received_what_the_bank_has_paid_back() {
    let mut rig = Rig::exactly(&Plan::default());
    let carol = rig.wallet("carol", "create --bank 1").remove(0)["account"].take();
    let (carol, bank) = (carol.as_str().unwrap(), rig.node(Role::Bank.node(1)).http.clone());
    // It is issued before the payment that goes back, and sent only once the account is open.
    let slow = Terms { payee: carol.parse().unwrap(), ..rig.terms(0, 2) };
    let pay = |amount| format!("pay --dir . --from alice --to {carol} --amount {amount} --receipt r{amount}");
    rig.run(&pay(1)).expect(0);
    rig.assert_spendable("alice", START);
    let accept =
        |rig: &Rig, file| rig.wallet("carol", &format!("accept {file}")).remove(0)["disposition"].take();
    assert_eq!(accept(&rig, "r1"), "doubtful");

    let (http, token) = (client::new().unwrap(), rig.devnet.operator_token(1).unwrap());
    let open = || http.put(format!("{bank}/v1/accounts/{carol}")).bearer_auth(&token);
    eventually("it opens", || {
        rig.runtime.block_on(async { call::<AccountState>(open(), PATIENCE).await }).ok()
    });
    rig.submit(0, &slow.sign(rig.devnet.network(), &crate::client::payer())).unwrap();
    rig.run(&pay(3)).expect(0);
    rig.assert_spendable("carol", 5);
    eventually("the bank has answered for both", || {
        let takings = rig.wallet("carol", "watch --count 3");
        assert_eq!(takings[0]["disposition"], "doubtful");
        takings[1..].iter().all(|it| it["disposition"] == "unrequested").then_some(())
    });
    let shown = rig.run("wallet accept r1 --dir . --name carol").expect(0).stdout;
    assert!(!shown.contains("received") && !shown.contains("final"), "{shown}");

    // What was issued later needs no bank.
    rig.kill(Role::Bank, 1..2);
    assert_eq!([accept(&rig, "r1"), accept(&rig, "r3")], ["doubtful", "unrequested"]);
}

#[test]
fn a_payment_to_an_account_that_is_not_open_is_paid_back_once_across_crashes_and_restores() {
    const PAYMENTS: u64 = 20;
    let mut rig = Rig::exactly(&Plan::default());
    let nobody = rig.wallet("carol", "create --bank 1").remove(0)["account"].take();
    let (nobody, bank) = (nobody.as_str().unwrap(), rig.node(Role::Bank.node(1)).clone());
    let folders = [bank.data.clone(), rig.devnet.dir().join("mirrors/bank-1")];
    let copy = |from: &Path, to: &Path| {
        _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    rig.kill(Role::Bank, 1..2);
    folders.iter().for_each(|folder| copy(folder, &folder.with_extension("old")));
    rig.restart(Role::Bank, 1..2);

    let mut originals = BTreeSet::new();
    for number in 0..PAYMENTS {
        let paid = rig.run(&format!("pay --dir . --from alice --to {nobody} --amount 7 --json")).json();
        originals.insert(paid["id"].as_str().unwrap().to_owned());
        std::thread::sleep(Duration::from_millis(number * 7));
        rig.kill(Role::Bank, 1..2);
        rig.restart(Role::Bank, 1..2);
    }
    rig.assert_spendable("alice", START);

    // With both folders from before the payments, the bank finds them all again, and has forgotten its pay-backs.
    rig.kill(Role::Bank, 1..2);
    folders.iter().for_each(|folder| copy(&folder.with_extension("old"), folder));
    rig.restart(Role::Bank, 1..2);
    let (http, url) = (client::new().unwrap(), format!("{}/v1/accounts/{nobody}", bank.http));
    let metrics = async || http.get(format!("{}/metrics", bank.http)).send().await.ok()?.text().await.ok();
    eventually("it has dealt with each again", || {
        rig.runtime
            .block_on(metrics())
            .filter(|it| it.contains(&format!("bank_pay_backs_total {PAYMENTS}\n")))
    });
    let open = || http.put(&url).bearer_auth(rig.devnet.operator_token(1).unwrap());
    let opened = eventually("it opens", || {
        rig.runtime.block_on(async { call::<AccountState>(open(), PATIENCE).await }).ok()
    });
    assert_eq!(opened.balance, Some(0));

    // With nothing left at all, it learns from the log who is a customer, and pays back none of the past.
    rig.pay("--amount 5").expect(0);
    rig.run(&format!("pay --dir . --from alice --to {nobody} --amount 3")).expect(0);
    rig.kill(Role::Bank, 1..2);
    folders.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    rig.restart(Role::Bank, 1..2);
    rig.assert_spendable("bob", START + 5);
    rig.assert_audit(2 * PAYMENTS + 2);
    rig.assert_spendable("alice", START - 8);

    let archive = &rig.devnet.network().file().archives[0].http;
    let alice = rig.devnet.customers().unwrap()[0].account;
    let history = http.get(format!("{archive}/v1/accounts/{alice}/payments?direction=incoming&limit=100"));
    let history: History = rig.runtime.block_on(async { call(history, PATIENCE).await }).unwrap();
    let named = history.payments.iter().filter(|it| !it.payer.is_treasury()).map(|status| {
        let reference = wire::decode::<Payment>(&status.payment.0).unwrap().terms.reference;
        PayBack::from_reference(&reference).unwrap().original.to_string()
    });
    assert_eq!(named.collect::<BTreeSet<_>>(), originals);
}

#[test]
fn a_payment_to_a_treasury_goes_back_though_its_bank_has_lost_both_disks() {
    let mut rig = Rig::exactly(&Plan::default());
    let treasuries = [0, 1].map(|bank| Account::treasury(BankIndex(bank)));
    let pay = |to, amount| format!("pay --dir . --from alice --to {to} --amount {amount} --reference slip");
    treasuries.iter().for_each(|to| _ = rig.run(&pay(to, 7)).expect(0));
    rig.assert_spendable("alice", START);

    // The wallet takes another amount for a bill only once it has seen the pay-back.
    rig.kill(Role::Bank, 0..2);
    treasuries.iter().for_each(|to| _ = rig.run(&pay(to, 9)).expect(0));
    rig.wipe(Role::Bank, 0..2);
    rig.restart(Role::Bank, 0..2);
    rig.assert_spendable("alice", START);
}

#[test]
fn a_cancelled_payment_is_proved_dead_and_released_once() {
    let mut rig = Rig::whole();
    let id = rig.strand(100).id(rig.devnet.network());
    rig.assert_spendable("alice", START - 100);
    assert_eq!(rig.wallet("alice", &format!("cancel {id}")).pop().unwrap()["state"], "dead");
    rig.wallet("alice", &format!("proof {id} dead"));
    assert_eq!(rig.run("verify --network network.toml --kind dead dead --json").json()["kind"], "dead");
    rig.assert_release_proof(id, 100);
    rig.assert_spendable("alice", START);
    rig.wipe_banks();
    rig.pay(&format!("--amount {START}")).expect(0);
    rig.assert_spendable("bob", 2 * START);
    rig.assert_spendable("alice", 0);
}

#[test]
fn a_vote_that_splits_evenly_pays_one_of_the_two_and_strands_nothing() {
    split_a_vote(3);
}

#[test]
fn a_vote_that_splits_unevenly_pays_the_stronger_and_strands_nothing() {
    assert_eq!(split_a_vote(4), "confirmed");
}

/// Alice's payment gets so many yeses, and another device's the rest. Returns the state in which hers ends.
fn split_a_vote(yeses: usize) -> Value {
    let mut rig = Rig::whole();
    let payment = rig.strand(100);
    let rival = Terms { reference: Reference::new(b"another device").unwrap(), ..payment.terms };
    let rival = rival.sign(rig.devnet.network(), &rig.devnet.customers().unwrap()[0].key);
    // A running archive would spread the first payment to every validator before the second arrived.
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(0..yeses, payment);
    rig.stamp_at(yeses..6, rival);
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();

    let (id, state) =
        (payment.id(rig.devnet.network()), rig.wallet("alice", "resume").remove(0)["state"].take());
    rig.wallet("alice", "reclaim");
    rig.run(&format!("wallet proof {id} release --release --dir . --name alice")).expect(1);
    let audit =
        eventually("both have ended", || Some(rig.audit_of_customers()).filter(|it| it["pending"] == 0));
    assert_eq!([&audit["confirmed"], &audit["dead"]], [1, 1]);
    rig.pay(&format!("--amount {}", START - 100)).expect(0);
    rig.assert_spendable("bob", 2 * START);
    rig.assert_spendable("alice", 0);
    state
}

#[test]
fn a_wallet_restored_from_its_key_alone_pays_again_and_reclaims_what_was_lost() {
    let rig = Rig::whole();
    rig.pay("--amount 10 --reference first").expect(0);
    // Of the next two payments, which are of one run, the first is lost on its way.
    let first = rig.with_alice(false, async |wallet| wallet.payments().unwrap()[0].payment.terms);
    let next = Terms { known: Offset(10), run: Some(Run([1; 16])), reference: Reference::EMPTY, ..first };
    let last = Terms { offset: Offset(210), amount: Amount(30), ..next };
    let key = Identity::load(&rig.devnet.wallet("alice")).unwrap().key;
    let last = rig.submit(0, &last.sign(rig.devnet.network(), &key)).unwrap();
    for archive in &rig.devnet.network().file().archives {
        let url = format!("{}/v1/payments/{}/receipt", archive.http, last.id());
        let ask = async || call::<Value>(rig.http().get(&url), PATIENCE).await.ok();
        eventually("the archive has the last payment", || rig.runtime.block_on(ask()));
    }
    fs::remove_dir_all(rig.devnet.wallet("alice").join("log")).unwrap();

    rig.pay("--amount 10 --reference first").expect(0);
    rig.pay("--amount 5").expect(0);
    rig.assert_spendable("alice", START - 45);
    rig.assert_spendable("bob", START + 45);
}

#[test]
fn a_wallet_whose_log_is_cut_short_by_damage_restores_itself_and_pays_no_bill_again() {
    let rig = Rig::whole();
    rig.pay("--amount 10 --reference first").expect(0);
    let paid = rig.pay("--amount 20 --reference second").json();
    for archive in &rig.devnet.network().file().archives {
        let url = format!("{}/v1/payments/{}/receipt", archive.http, paid["id"].as_str().unwrap());
        let ask = async || call::<Value>(rig.http().get(&url), PATIENCE).await.ok();
        eventually("the archive has the last payment", || rig.runtime.block_on(ask()));
    }
    let mut files =
        fs::read_dir(rig.devnet.wallet("alice").join("log")).unwrap().map(|file| file.unwrap().path());
    let segment = files.find(|file| file.extension().unwrap() == "log").unwrap();
    let mut log = fs::read(&segment).unwrap();
    // In the second entry's header. The first says that the wallet knows all its payments.
    log[50] ^= 1;
    fs::write(segment, log).unwrap();

    assert_eq!(rig.pay("--amount 20 --reference second").json()["id"], paid["id"]);
    rig.assert_spendable("alice", START - 30);
    rig.assert_audit(2 + rig.sweeps("alice"));
}

#[test]
fn a_wallet_put_back_from_a_backup_knows_a_bill_that_is_below_its_floor() {
    let rig = Rig::whole();
    let (folder, aside) = (rig.devnet.wallet("alice"), rig.devnet.dir().join("old"));
    assert!(std::process::Command::new("cp").arg("-a").args([&folder, &aside]).status().unwrap().success());
    let paid = rig.pay("--amount 10 --reference rent").json();
    // What the wallet would sign an hour later.
    let rent = rig.with_alice(false, async |wallet| wallet.payments().unwrap()[0].payment.terms);
    let later = rig.with_floor(Terms { offset: Offset(10), reference: Reference::EMPTY, ..rent });
    rig.submit(0, &later.sign(rig.devnet.network(), &Identity::load(&folder).unwrap().key)).unwrap();
    rig.assert_spendable("bob", START + 20);
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(&aside, &folder)).unwrap();

    assert_eq!(rig.pay("--amount 10 --reference rent").json()["id"], paid["id"]);
    rig.assert_spendable("alice", START - 20);
}

#[test]
fn a_wallet_put_back_from_a_backup_waits_for_an_archive_and_pays_no_bill_again() {
    let mut rig = Rig::whole();
    let (log, aside) = (rig.devnet.wallet("alice").join("log"), rig.devnet.dir().join("old"));
    assert!(std::process::Command::new("cp").arg("-a").args([&log, &aside]).status().unwrap().success());
    rig.kill(Role::Archive, 0..3);
    let paid = rig.pay("--amount 10 --reference rent").json();
    fs::remove_dir_all(&log).and_then(|()| fs::rename(&aside, &log)).unwrap();

    assert!(rig.pay("--amount 10 --reference rent").expect(1).stderr.contains("no archive answered"));
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();
    assert_eq!(rig.pay("--amount 10 --reference rent").json()["id"], paid["id"]);
    rig.assert_spendable("alice", START - 10);
}

#[test]
fn a_wallet_that_signs_a_paid_bill_again_answers_with_the_first_payment() {
    let rig = Rig::whole();
    let other = rig.devnet.dir().join("other");
    let identity = Identity::load(&rig.devnet.wallet("alice")).unwrap();
    Wallet::create(&other, identity.bank, &identity.key).unwrap();
    rig.pay("--amount 10 --reference tea").expect(0);
    let paid = rig.pay("--amount 10 --reference rent").json();
    for archive in &rig.devnet.network().file().archives {
        let url = format!("{}/v1/payments/{}/receipt", archive.http, paid["id"].as_str().unwrap());
        let ask = async || call::<Value>(rig.http().get(&url), PATIENCE).await.ok();
        eventually("the archive has the last payment", || rig.runtime.block_on(ask()));
    }

    // Its rival is the tea, so the proof of death says nothing of the rent.
    let options = WalletOptions::default();
    let (bob, rent) = (rig.devnet.customers().unwrap()[1].account, Reference::new(b"rent").unwrap());
    let again = rig.runtime.block_on(async {
        let wallet = Wallet::open(&other, rig.devnet.network().clone(), options).await?;
        wallet.pay(bob, Amount(10), rent).await
    });
    assert_eq!(again.unwrap().confirmation.id().to_string(), paid["id"]);
    rig.assert_spendable("bob", START + 20);
}

#[test]
fn an_old_wallet_whose_first_payment_is_refused_pays_no_bill_until_an_archive_is_back() {
    let mut rig = Rig::whole();
    let (other, identity) =
        (rig.devnet.dir().join("other"), Identity::load(&rig.devnet.wallet("alice")).unwrap());
    Wallet::create(&other, identity.bank, &identity.key).unwrap();
    let bob = rig.devnet.customers().unwrap()[1].account;
    let pay = |rig: &Rig, more: &str| {
        rig.run(&format!("pay --network network.toml --wallet other --to {bob} --json {more}"))
    };
    rig.run("wallet balance --network network.toml --wallet other").expect(0);
    let rent = rig.pay("--amount 100 --reference rent").json();
    rig.kill(Role::Archive, 0..3);

    pay(&rig, "--amount 150 --reference gas --timeout-s 1").expect(1);
    for (bill, said) in [("--amount 1", "not_signed"), ("--amount 100 --reference rent", "unknown")] {
        assert!(pay(&rig, &format!("{bill} --timeout-s 1")).expect(1).stdout.contains(said));
    }
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();
    rig.assert_spendable("bob", START + 100);
    assert_eq!(pay(&rig, "--amount 100 --reference rent").json()["id"], rent["id"]);
}

#[test]
fn a_wallet_put_back_from_an_old_copy_loses_nothing() {
    let rig = Rig::whole();
    let (log, aside) = (rig.devnet.wallet("alice").join("log"), rig.devnet.dir().join("old"));
    assert!(std::process::Command::new("cp").arg("-a").args([&log, &aside]).status().unwrap().success());
    rig.pay("--amount 10").expect(0);
    // As a snapshot of the whole disk would, this leaves no sign that the files are copies.
    for name in fs::read_dir(&log).unwrap().map(|file| file.unwrap().file_name()) {
        if !aside.join(&name).exists() {
            fs::remove_file(log.join(name)).unwrap();
        }
    }
    assert!(std::process::Command::new("cp").arg("-rT").args([&aside, &log]).status().unwrap().success());

    rig.pay("--amount 25").expect(0);
    rig.wallet("alice", "reclaim");
    rig.assert_spendable("alice", START - 35);
    rig.assert_spendable("bob", START + 35);
}

#[test]
fn a_restore_does_not_end_on_the_word_of_an_archive_that_lists_nothing() {
    let mut rig = Rig::whole();
    rig.wallet("alice", "balance");
    let rent = rig.pay("--amount 100 --reference rent").json();
    fs::remove_dir_all(rig.devnet.wallet("alice").join("log")).unwrap();
    let liar = rig.leave_only_an_archive_that_lists_nothing();
    rig.run("wallet restore --dir . --name alice --timeout-s 2").expect(1);
    for bill in ["tea", "rent"] {
        let ran = rig.pay(&format!("--amount 100 --reference {bill} --timeout-s 1")).expect(1);
        assert!(ran.stdout.contains("unknown") && ran.stderr.contains("no new bill"), "{}", ran.stderr);
    }

    // One honest archive is enough, though the liar stays.
    rig.restart(Role::Archive, 1..2);
    eventually("it restores", || {
        (rig.run("wallet restore --dir . --name alice").code == Some(0)).then_some(())
    });
    rig.assert_spendable("alice", START - 100);
    assert_eq!(rig.pay("--amount 100 --reference rent").json()["id"], rent["id"]);
    drop(liar);
}

#[test]
fn a_cancel_that_wins_without_a_quorum_is_counted_once() {
    let mut rig = Rig::whole();
    let payment = rig.strand(400);
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(0..2, payment);
    let id = payment.id(rig.devnet.network());
    rig.run(&format!("wallet cancel {id} --dir . --name alice --timeout-s 1")).expect(1);
    rig.stamp_at(2..6, rig.with_alice(false, async |wallet| wallet.payments().unwrap()[1].payment));
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();

    let said = rig.run(&format!("wallet cancel {id} --dir . --name alice")).expect(0).stdout;
    assert!(said.contains("another may have paid its bill"), "{said}");
    assert!(rig.wallet("alice", "list").iter().map(|payment| &payment["state"]).eq(["dead", "released"]));
    rig.assert_release_proof(id, 400);
    rig.assert_spendable("alice", START);
    assert_eq!(rig.wallet("alice", "balance")[0]["in_flight"], 0);
}

#[test]
fn a_wallet_refunds_with_no_archive_once_it_has_the_sale() {
    let mut rig = Rig::whole();
    let sale = rig.with_alice(true, async |alice| {
        alice.pay(rig.devnet.customers().unwrap()[1].account, Amount(50), Reference::EMPTY).await.unwrap()
    });
    rig.assert_spendable("bob", START + 50);
    rig.kill(Role::Archive, 0..3);
    let refunded = rig.runtime.block_on(async {
        let bob =
            Wallet::open(rig.devnet.wallet("bob"), rig.devnet.network().clone(), Default::default()).await?;
        bob.receipt_within(bob.begin_refund(&sale, Default::default()).await?, PATIENCE).await
    });
    assert_eq!(refunded.unwrap().receipt.payment().terms.amount, Amount(50));
}

#[test]
fn showing_a_balance_signs_nothing_and_says_when_no_archive_has_checked_it() {
    let mut rig = Rig::whole();
    let identity = Identity::load(&rig.devnet.wallet("alice")).unwrap();
    Wallet::create(rig.devnet.wallet("tablet"), identity.bank, &identity.key).unwrap();
    rig.pay("--amount 10 --reference tea").expect(0);
    eventually("the tablet sees the payment", || {
        (rig.wallet("tablet", "balance")[0]["spendable"] == START - 10).then_some(())
    });
    assert_eq!(rig.wallet("tablet", "list").len(), 1);

    rig.kill(Role::Archive, 0..rig.devnet.plan().archives);
    let ran = rig.run("wallet balance --dir . --name alice --json");
    assert!(ran.stderr.contains("too few archives have shown"), "{ran:?}");
    assert_eq!(ran.json()["unchecked"], true);
}
