//! A bank that pays back, as banks do by default, under load and while it and everything around it fails.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use serde_json::{Value, json};
use tallyline_api::archive::{Accusation, History};
use tallyline_api::bank::AccountState;
use tallyline_devnet::Role::{Archive, Bank, Gateway, Validator};
use tallyline_devnet::{OPENING_DEPOSIT, Plan};
use tallyline_protocol::{Account, Allowance, Amount, Bundle, Offset, SecretKey, Terms};
use tallyline_service::client::{self, call};
use tokio::runtime::Runtime;

use crate::amending::keep_paying;
use crate::client::payer;
use crate::liar::Liar;
use crate::power::Power;
use crate::program::{PATIENCE, TALLYLINE, eventually};
use crate::rig::Rig;

const ROUNDS: u64 = 24;
const PER_ROUND: u64 = 8;

/// Opens an account at the second bank, if that answers, and returns its balance.
fn open(rig: &Rig, account: Account) -> Option<u64> {
    let request =
        client::new().unwrap().put(format!("{}/v1/accounts/{account}", rig.node(Bank.node(1)).http));
    let request = request.bearer_auth(rig.devnet.operator_token(1).unwrap());
    rig.runtime
        .block_on(async { call::<AccountState>(request, PATIENCE).await })
        .ok()
        .map(|it| it.balance.unwrap() as u64)
}

/// Every amount is paid once, so it names its payment. Odd ones go to Carol, whose account is opened halfway, and even ones to nobody.
#[test]
fn each_payment_is_credited_or_paid_back_exactly_once_under_load_through_crashes_lost_disks_and_power_cuts() {
    let mut rig = Rig::exactly(&Plan::default());
    let (network, bank) = (rig.devnet.network().clone(), rig.node(Bank.node(1)).clone());
    let (key, stop) = (SecretKey::generate(), Arc::new(AtomicBool::new(false)));
    let [carol, nobody] = [(); 2].map(|()| rig.terms(0, 1).payee);
    let terms = |payer: Account, payee| {
        let allowance = Allowance::issue(
            &network,
            &rig.devnet.keys(Bank.node(0)).unwrap().signing,
            &payer,
            Offset(1 << 30),
        );
        Terms { payer, payee, allowance, ..rig.terms(0, 1) }
    };
    let usual = terms(rig.terms(0, 1).payer, rig.devnet.customers().unwrap()[1].account);
    let stray = terms(Account { key: key.public(), ..usual.payer }, nobody);
    let load = {
        let (network, stop) = (network.clone(), stop.clone());
        std::thread::spawn(move || keep_paying(network, usual, stop))
    };

    let folders = [bank.data.clone(), rig.devnet.dir().join("mirrors/bank-1")];
    rig.kill(Bank, 1..2);
    let power = Power::on(&[&folders[0], &folders[1]]);
    rig.processes.start_with(&bank, power.argv(bank.argv(TALLYLINE.as_ref()))).unwrap();
    let mut offset = Offset(0);
    for round in 0..ROUNDS {
        for amount in round * PER_ROUND + 1..=(round + 1) * PER_ROUND {
            let payee = if amount % 2 == 1 { carol } else { nobody };
            let payment =
                Terms { payee, offset, known: offset, amount: Amount(amount), ..stray }.sign(&network, &key);
            offset = payment.terms.range().end;
            rig.submit(1, &payment).unwrap();
        }
        if round == ROUNDS / 2 {
            eventually("the account opens", || open(&rig, carol));
        }
        std::thread::sleep(Duration::from_millis(round * 389 % 1200));
        let other = [Gateway, Archive, Validator][round as usize % 3];
        rig.kill(Bank, 1..2);
        rig.kill(other, 0..1);
        if round % 2 == 1 {
            power.cut();
        }
        if other != Gateway && round % 12 < 3 {
            rig.wipe(other, 0..1);
        }
        // One copy of the journal is lost, once the bank has had both again.
        if round % 6 == 5 {
            let lost = fs::read_dir(&folders[round as usize / 6 % 2]).unwrap().map(|it| it.unwrap().path());
            lost.for_each(|path| fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap());
        }
        rig.restart(other, 0..1);
        rig.restart(Bank, 1..2);
        if round % 6 == 4 {
            rig.wait_ready();
        }
    }
    stop.store(true, Ordering::Relaxed);
    let paid_to_bob = load.join().unwrap();
    rig.assert_spendable("bob", OPENING_DEPOSIT.0 + paid_to_bob);

    // Whatever has not gone back must be Carol's.
    let returned = |rig: &Rig| {
        rig.run("audit --network network.toml --export exported --jsonl log.jsonl").expect(0);
        let log = fs::read_to_string(rig.devnet.dir().join("log.jsonl")).unwrap();
        let entries = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let entries = entries.filter(|it| it["payee"] == json!(stray.payer) && it["state"] == "confirmed");
        entries.map(|it| it["amount"].as_u64().unwrap()).collect::<Vec<_>>()
    };
    let (returned, credited) = eventually("all the money is somewhere", || {
        let (returned, credited) = (returned(&rig), open(&rig, carol)?);
        (returned.iter().sum::<u64>() + credited >= offset.0).then_some((returned, credited))
    });
    let kept: Vec<_> = (1..=ROUNDS * PER_ROUND).filter(|amount| !returned.contains(amount)).collect();
    assert_eq!((kept.len() + returned.len(), kept.iter().sum()), ((ROUNDS * PER_ROUND) as usize, credited));
    assert!(kept.iter().all(|amount| amount % 2 == 1) && returned.contains(&1), "{kept:?}");
    assert!(!returned.iter().any(|&it| it % 2 == 1 && it > (ROUNDS / 2 + 1) * PER_ROUND), "{returned:?}");
    // The bank cancels the points of a pay-back that a crash or the opening has cut short.
    rig.assert_audit_but_for_cancels(
        paid_to_bob + ROUNDS * PER_ROUND + returned.len() as u64,
        &[carol, nobody],
    );
    let log = fs::read_to_string(rig.devnet.dir().join("audited.jsonl")).unwrap();
    let entries = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let cancels = entries.filter(|it| it["kind"] == "cancel" && it["state"] == "confirmed").count() as u64;
    assert!(cancels <= ROUNDS * PER_ROUND, "{cancels} cancels are more than one for each stray payment");
}

fn history(rig: &Rig, archive: usize, account: Account, direction: &str) -> Option<History> {
    let url = format!(
        "{}/v1/accounts/{account}/payments?direction={direction}",
        rig.node(Archive.node(archive)).http
    );
    rig.runtime.block_on(async { call(rig.http().get(url), PATIENCE).await }).ok()
}

#[test]
fn forgeries_in_the_name_of_a_pay_back_do_not_stop_a_bank_that_has_lost_its_journal() {
    let mut rig = Rig::exactly(&Plan::default());
    let (network, alice) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[0].account);
    let nobody = rig.terms(0, 1).payee;
    rig.run(&format!("pay --dir . --from alice --to {nobody} --amount 7")).expect(0);
    rig.assert_spendable("alice", OPENING_DEPOSIT.0);
    let pay_back = eventually("the archive has it", || {
        history(&rig, 0, alice, "incoming")?.payments.into_iter().find(|it| it.payer == nobody)
    });

    let forge = |at| Terms { payer: pay_back.payer, ..rig.terms(at, 1) }.sign(&network, &payer());
    let log = [Bundle::new(&network, (0..1000).map(forge).collect())];
    let _liar = Liar::start(&mut rig, &log, &[]);
    for archive in 0..3 {
        let url = format!("{}/v1/evidence", rig.node(Archive.node(archive)).http);
        eventually("the archive has the forgeries", || {
            let found = rig.runtime.block_on(async { call(rig.http().get(&url), PATIENCE).await });
            let found: Vec<Accusation> = found.ok()?;
            found.iter().any(|it| it.kind == "invalid_vote").then_some(())
        });
        eventually("they are not in the history", || {
            history(&rig, archive, pay_back.payer, "outgoing").filter(|page| page.next.is_none())
        });
    }
    rig.kill(Bank, 1..2);
    rig.run("pay --dir . --from alice --to bob --amount 3").expect(0);
    rig.wipe(Bank, 1..2);
    fs::remove_dir_all(rig.devnet.dir().join("mirrors/bank-1")).unwrap();
    let (_padders, passed_on) = pad_the_second_banks_histories(&rig);
    rig.restart(Bank, 1..2);
    rig.assert_spendable("bob", OPENING_DEPOSIT.0 + 3);
    assert_eq!(eventually("the account opens", || open(&rig, nobody)), 0);
    assert!(passed_on.load(Ordering::Relaxed), "the bank went round the padding");
}

/// Archives now keep forgeries out of a history, except for a moment. So this stands between them and the bank, and makes every
/// history one empty page after another, as forgeries did. It says whether it has passed any other request on.
fn pad_the_second_banks_histories(rig: &Rig) -> (Runtime, Arc<AtomicBool>) {
    let (runtime, passed_on) = (Runtime::new().unwrap(), Arc::new(AtomicBool::new(false)));
    let mut file = rig.devnet.network().file().clone();
    for archive in &mut file.archives {
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let real = std::mem::replace(&mut archive.http, format!("http://{}", listener.local_addr().unwrap()));
        let page = json!({"payments": [], "next": "on", "caught_up_to": u64::MAX >> 12, "horizon": null, "fresh": true});
        let (passed_on, http) = (passed_on.clone(), client::new().unwrap());
        let pass_on = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
            passed_on.store(true, Ordering::Relaxed);
            let request = http.request(method, format!("{real}{uri}")).headers(headers).body(body);
            let answer = request.send().await.map_err(|_| StatusCode::BAD_GATEWAY)?;
            let (status, headers) = (answer.status(), answer.headers().clone());
            answer.bytes().await.map(|body| (status, headers, body)).map_err(|_| StatusCode::BAD_GATEWAY)
        };
        let padding = axum::routing::get(async move || axum::Json(page));
        let router = axum::Router::new().route("/v1/accounts/{account}/payments", padding).fallback(pass_on);
        runtime.spawn(async { axum::serve(listener, router).await });
    }
    fs::write(rig.devnet.dir().join("padded.toml"), toml::to_string(&file).unwrap()).unwrap();
    let config = &rig.node(Bank.node(1)).config;
    fs::write(config, fs::read_to_string(config).unwrap().replace("network.toml", "padded.toml")).unwrap();
    (runtime, passed_on)
}
