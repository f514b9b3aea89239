//! Payment requests end once and for good, and what they do not want goes back once.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_protocol::{
    Account, Bundle, Endorsement, Network, Offset, Part, ProofFile, Receipt, Reference, Terms, Timestamp,
};
use tallyline_service::api::client;
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Identity, Inquirer};
use tokio::runtime::Runtime;

use crate::client::payer;
use crate::program::{Background, Ran, eventually};
use crate::rig::Rig;

const START: u64 = OPENING_DEPOSIT.0;
const UUID: &str = "123e4567-e89b-12d3-a456-426614174000";

impl Rig {
    fn request(&self, more: &str) -> Ran {
        self.run(&format!("request --dir . --name bob --amount 100 --json {more}"))
    }

    fn pay_request(&self, request: &Value, more: &str) -> Ran {
        self.run(&format!("pay --dir . --from alice --json --request {} {more}", text(&request["uri"])))
    }

    fn till(&self) -> Background {
        Background::start(self.devnet.dir(), "wallet watch --dir . --name bob --json")
    }

    /// A payment to Bob by a customer with no wallet.
    fn pay_bob(&self, offset: u64, amount: u64, reference: &str) -> String {
        let payee: Account = self.devnet.customers().unwrap()[1].account;
        let terms = Terms {
            payee,
            reference: Reference::new(reference.as_bytes()).unwrap(),
            ..self.terms(offset, amount)
        };
        self.submit(0, &terms.sign(self.devnet.network(), &payer())).unwrap().id().to_string()
    }

    /// Waits for Bob's pay-backs to be just these, by original and amount, in his wallet and in every archive.
    #[track_caller]
    fn assert_paid_back(&self, wanted: &[(&str, u64)]) {
        let is_done =
            |all: &Vec<Value>| all.len() >= wanted.len() && all.iter().all(|it| it["state"] == "confirmed");
        let made = eventually("the pay-backs are final", || Some(self.wallet("bob", "list")).filter(is_done));
        let mut found: Vec<_> =
            made.iter().map(|it| (text(&it["pays_back"]), it["amount"].as_u64().unwrap())).collect();
        let mut wanted = wanted.to_vec();
        found.sort_unstable();
        wanted.sort_unstable();
        assert_eq!(found, wanted);
        made.iter().for_each(|it| self.wait_archived(text(&it["id"])));
    }

    fn wait_archived(&self, id: &str) {
        for archive in 0..2 {
            let url = format!("{}/v1/payments/{id}/receipt", self.node(Role::Archive.node(archive)).http);
            let ask = async || client::open(client::new().unwrap().get(&url)).await.ok().map(drop);
            eventually("the archive has it", || self.runtime.block_on(ask()));
        }
    }

    /// The first archive lies for as long as the result is kept, and the second is down.
    fn leave_only_an_archive_that_lists_nothing(&mut self) -> Runtime {
        self.kill(Role::Archive, 0..2);
        let page = json!({"payments": [], "next": null, "caught_up_to": u64::MAX >> 12, "horizon": null});
        let nothing = axum::routing::get(async move || axum::Json(page));
        let router = axum::Router::new()
            .route("/v1/accounts/{account}/payments", nothing.clone())
            .route("/v1/payments", nothing);
        let (liar, address) = (Runtime::new().unwrap(), self.node(Role::Archive.node(0)).http_listen);
        let listener = liar.block_on(tokio::net::TcpListener::bind(address)).unwrap();
        liar.spawn(async { axum::serve(listener, router).await });
        liar
    }

    fn back_up_bob(&self) {
        let copied =
            Command::new("cp").args(["-a", "wallets/bob", "backup"]).current_dir(self.devnet.dir()).status();
        assert!(copied.unwrap().success());
    }

    fn restore_bob(&self) {
        let folder = self.devnet.wallet("bob");
        fs::remove_dir_all(&folder)
            .and_then(|()| fs::rename(self.devnet.dir().join("backup"), &folder))
            .unwrap();
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn wait_for_expiry(request: &Value) {
    std::thread::sleep(Timestamp(request["expires_at"].as_u64().unwrap()).since(SystemClock.now()));
}

#[test]
fn a_request_is_paid_once_and_what_is_wrong_or_comes_twice_goes_back_though_the_till_is_killed() {
    let rig = Rig::whole();
    let order = format!("--reference {UUID}");
    let request = rig.request(&format!("{order} --qr code.svg")).json();
    assert_eq!((text(&request["state"]), text(&request["currency"])), ("open", "EUR"));
    assert!(fs::read_to_string(rig.devnet.dir().join("code.svg")).unwrap().contains("<svg"));
    let shown = rig.run(&format!("request --dir . --name bob --amount 100 {order}")).expect(0).stdout;
    assert!(
        shown.contains(text(&request["uri"])) && shown.contains("1.00 EUR") && shown.contains('█'),
        "{shown}"
    );
    rig.run(&format!("request --dir . --name bob --amount 99 {order}")).expect(1);

    let wrong = rig.pay_bob(0, 99, UUID);
    let paid = rig.pay_request(&request, "").json();
    let outcome = rig.request(&format!("{order} --wait")).json();
    assert_eq!((text(&outcome["state"]), &outcome["id"]), ("paid", &paid["id"]));
    assert_eq!(rig.pay_request(&request, "").json()["id"], paid["id"]);

    let twice: Vec<_> = (1..6).map(|at| rig.pay_bob(100 * at, 100, UUID)).collect();
    rig.pay_bob(900, 7, "a tip");
    for life_ms in (0..1500).step_by(75) {
        let _till = rig.till();
        std::thread::sleep(Duration::from_millis(life_ms));
    }
    let mut till = rig.till();
    let mut seen: Vec<_> = till.events().take(8).map(|it| text(&it["disposition"]).to_owned()).collect();
    seen.sort();
    assert_eq!(seen, [&["duplicate"; 5][..], &["paid", "unrequested", "wrong_amount"]].concat());
    rig.assert_paid_back(&twice.iter().map(|id| (&**id, 100)).chain([(&*wrong, 99)]).collect::<Vec<_>>());
    rig.assert_spendable("bob", START + 107);
    rig.assert_audit(14);
}

#[test]
fn a_payment_that_times_out_and_goes_through_after_the_expiry_is_paid_back_once_even_from_a_backup() {
    let mut rig = Rig::whole();
    rig.wallet("alice", "balance");
    rig.kill(Role::Validator, 0..2);
    let request = rig.request("--reference tea --expires-in-s 8").json();
    let ran = rig.pay_request(&request, "--timeout-s 1").expect(1);
    let timed_out: Value = serde_json::from_str(&ran.stdout).unwrap();
    assert_eq!(timed_out["error"], "timed_out");
    assert!(
        ran.stderr.contains("may still go through") && ran.stderr.contains("wallet resume"),
        "{}",
        ran.stderr
    );
    rig.back_up_bob();
    assert!(rig.request("--reference tea --wait").expect(1).stdout.contains("\"expired\""));
    let fresh = format!("pay --dir . --from bob --request {}", text(&request["uri"]));
    assert!(rig.run(&fresh).expect(1).stderr.contains("has expired"));

    // It goes back only once the bank has credited it.
    rig.kill(Role::Bank, 1..2);
    rig.restart(Role::Validator, 0..2);
    assert_eq!(rig.pay_request(&request, "--timeout-s 100").json()["id"], timed_out["id"]);
    let mut till = rig.till();
    assert_eq!(till.events().next().unwrap()["disposition"], "late");
    std::thread::sleep(Duration::from_secs(2));
    rig.assert_paid_back(&[]);
    rig.restart(Role::Bank, 1..2);
    rig.assert_paid_back(&[(text(&timed_out["id"]), 100)]);

    drop(till);
    rig.restore_bob();
    let mut till = rig.till();
    assert_eq!(till.events().next().unwrap()["disposition"], "late");
    rig.assert_paid_back(&[(text(&timed_out["id"]), 100)]);
    assert_eq!(rig.request("--reference tea").json()["state"], "expired");
    rig.assert_spendable("alice", START);
    rig.assert_audit(2);
}

#[test]
fn a_request_that_was_paid_stays_so_when_a_backup_is_put_back_after_its_expiry() {
    let rig = Rig::whole();
    let request = rig.request("--reference tea --expires-in-s 10").json();
    rig.back_up_bob();
    let till = rig.till();
    let paid = rig.pay_request(&request, "").json();
    assert_eq!(rig.request("--reference tea --wait").json()["id"], paid["id"]);
    let second = rig.pay_bob(0, 100, "tea");
    rig.assert_paid_back(&[(&second, 100)]);
    drop(till);
    wait_for_expiry(&request);

    rig.restore_bob();
    let mut till = rig.till();
    let seen: Vec<_> = till.events().take(2).map(|it| it["disposition"].clone()).collect();
    assert_eq!(seen, ["paid", "duplicate"]);
    assert_eq!(rig.request("--reference tea").json()["id"], paid["id"]);
    rig.assert_paid_back(&[(&second, 100)]);
    rig.assert_audit(3);
}

/// As after a snapshot of the whole disk, the request's file is the very one that the till wrote.
#[test]
fn a_request_that_was_paid_stays_so_when_the_till_is_told_of_a_restore_that_it_cannot_see() {
    let rig = Rig::whole();
    let request = rig.request("--reference tea --expires-in-s 10").json();
    let linked =
        Command::new("cp").args(["-al", "wallets/bob", "backup"]).current_dir(rig.devnet.dir()).status();
    assert!(linked.unwrap().success());
    let id = rig.pay_bob(0, 100, "tea");
    assert_eq!(rig.request("--reference tea --wait").json()["id"], id);
    wait_for_expiry(&request);
    rig.restore_bob();
    rig.wallet("bob", "restore");
    assert_eq!(rig.request("--reference tea --wait").json()["id"], id);
}

#[test]
fn a_request_that_a_backup_lacks_is_not_paid_by_what_went_back_when_it_is_opened_again() {
    let rig = Rig::whole();
    rig.back_up_bob();
    wait_for_expiry(&rig.request("--reference tea --expires-in-s 1").json());
    let id = rig.pay_bob(0, 100, "tea");
    let till = rig.till();
    rig.assert_paid_back(&[(&id, 100)]);
    drop(till);
    rig.restore_bob();
    assert!(rig.request("--reference tea --expires-in-s 20 --wait").expect(1).stdout.contains("\"expired\""));
}

#[test]
fn a_request_cannot_claim_a_payment_that_the_till_had_before_it() {
    let rig = Rig::whole();
    rig.pay_bob(0, 100, "tea");
    for _ in 0..2 {
        assert_eq!(rig.wallet("bob", "watch --count 1")[0]["disposition"], "unrequested");
        assert_eq!(rig.request("--reference tea").json()["state"], "open");
    }
}

#[test]
fn a_payment_that_the_till_had_not_saved_by_the_expiry_is_late() {
    let rig = Rig::whole();
    let request = rig.request("--reference tea --expires-in-s 3").json();
    let id = rig.pay_bob(0, 100, "tea");
    wait_for_expiry(&request);
    let mut till = rig.till();
    assert_eq!(till.events().next().unwrap()["disposition"], "late");
    rig.assert_paid_back(&[(&id, 100)]);
}

#[test]
fn a_till_with_no_archive_says_so_and_is_paid_by_a_receipt() {
    let mut rig = Rig::whole();
    rig.wallet("alice", "balance");
    rig.kill(Role::Archive, 0..2);
    let unpaid = rig.request("--reference cake --expires-in-s 4 --wait").expect(1);
    assert!(unpaid.stderr.contains("can reach no archive"), "{}", unpaid.stderr);
    let opened = rig.request("--reference tea");
    assert!(opened.stderr.contains("can reach no archive"), "{}", opened.stderr);
    rig.pay_request(&opened.json(), "--receipt paid").expect(0);
    assert_eq!(rig.wallet("bob", "accept paid --timeout-s 0")[0]["pays_request"], true);
    rig.run("pay --dir . --from alice --to bob --amount 100 --reference cake --receipt late").expect(0);
    assert_eq!(rig.wallet("bob", "accept late --timeout-s 0")[0]["pays_request"], false);
    assert_eq!(rig.request("--reference tea").json()["state"], "paid");
}

#[test]
fn refunds_never_exceed_the_payment_even_from_a_backup_and_are_not_refunded() {
    let mut rig = Rig::whole();
    let paid = rig.run("pay --dir . --from alice --to bob --amount 100 --json").json();
    let id = text(&paid["id"]);
    let refund =
        |rig: &Rig, more: &str| rig.run(&format!("refund --dir . --name bob --payment {id} --json {more}"));
    rig.assert_spendable("bob", START + 100);
    rig.back_up_bob();
    let first = refund(&rig, "--amount 30").json();
    assert_eq!((text(&first["pays_back"]), &first["number"]), (id, &1.into()));
    assert_eq!(refund(&rig, "--amount 30 --number 1").json()["id"], first["id"]);

    // Asking again after a time-out finishes the same refund.
    rig.kill(Role::Gateway, 0..2);
    refund(&rig, "--amount 30 --timeout-s 0").expect(1);
    rig.restart(Role::Gateway, 0..2);
    assert_eq!(refund(&rig, "--amount 30").json()["number"], 2);
    rig.assert_paid_back(&[(id, 30), (id, 30)]);

    rig.restore_bob();
    assert!(refund(&rig, "--amount 41").expect(1).stderr.contains("left to pay back"));
    rig.wallet("bob", "resume");
    assert_eq!(refund(&rig, "").json()["amount"], 40);
    refund(&rig, "").expect(1);
    rig.assert_spendable("alice", START);
    for payment in [id, text(&first["id"])] {
        let refusal = rig.run(&format!("refund --dir . --name alice --payment {payment}")).expect(1).stderr;
        assert!(refusal.contains("cannot be paid back"), "{refusal}");
    }
    rig.assert_audit(4);
}

#[test]
fn a_restored_wallet_pays_no_bill_twice_when_one_archive_is_down_and_the_other_lists_nothing() {
    let mut rig = Rig::whole();
    rig.wallet("bob", "balance");
    rig.back_up_bob();
    let pay = |rig: &Rig, more: &str| rig.run(&format!("pay --dir . --from bob --to alice --json {more}"));
    let rent = pay(&rig, "--amount 100 --reference rent").json();
    rig.assert_spendable("alice", START + 100);
    rig.restore_bob();
    let _liar = rig.leave_only_an_archive_that_lists_nothing();

    pay(&rig, "--amount 150 --reference gas --timeout-s 2").expect(1);
    let again = pay(&rig, "--amount 100 --reference rent --timeout-s 5");
    assert!(!again.stdout.contains("confirmed") || again.json()["id"] == rent["id"]);
    rig.restart(Role::Archive, 1..2);
    let url = format!("{}/v1/payments/{}/receipt", rig.node(Role::Archive.node(1)).http, text(&rent["id"]));
    let ask = async || client::open(client::new().unwrap().get(&url)).await.ok().map(drop);
    eventually("the honest archive has the rent", || rig.runtime.block_on(ask()));
    let is_paid = |ran: &Ran| ran.stdout.contains("confirmed");
    let last = eventually("it knows", || Some(pay(&rig, "--amount 100 --reference rent")).filter(is_paid));
    assert_eq!(last.json()["id"], rent["id"]);
}

/// The first payment after the backup never reached a validator, so a new one could be confirmed in its place.
#[test]
fn a_restored_wallet_with_a_hole_in_its_line_waits_for_every_archive_that_is_listed() {
    let mut rig = Rig::whole();
    rig.wallet("bob", "balance");
    rig.back_up_bob();
    let (bob, network) = (Identity::load(&rig.devnet.wallet("bob")).unwrap(), rig.devnet.network().clone());
    let allowance = rig.runtime.block_on(Inquirer::new(network.clone()).allowance(&bob.account())).unwrap();
    let (payee, reference) = (rig.devnet.customers().unwrap()[0].account, Reference::new(b"rent").unwrap());
    let rent = Terms { payer: bob.account(), payee, reference, allowance, ..rig.terms(100, 100) };
    let rent = rig.submit(0, &rent.sign(&network, &bob.key)).unwrap().id().to_string();
    rig.wait_archived(&rent);
    rig.restore_bob();
    let liar = rig.leave_only_an_archive_that_lists_nothing();
    let pay = |rig: &Rig| rig.run("pay --dir . --from bob --to alice --json --amount 100 --reference rent");
    assert!(pay(&rig).expect(1).stderr.contains("archive"));

    // The other archive's word is enough once its owner lists no other.
    drop(liar);
    rig.restart(Role::Archive, 1..2);
    let mut file = network.file().clone();
    file.archives.remove(0);
    tallyline_service::write_atomic(
        rig.devnet.dir().join("network.toml"),
        Network::new(file).unwrap().to_toml(),
    )
    .unwrap();
    assert_eq!(eventually("it knows", || Some(pay(&rig)).filter(|it| it.code == Some(0))).json()["id"], rent);
}

#[test]
fn a_restored_till_ends_no_request_on_the_silence_of_one_archive() {
    let mut rig = Rig::whole();
    let request = rig.request("--reference tea --expires-in-s 10").json();
    rig.back_up_bob();
    let sale = rig.pay_bob(0, 100, "tea");
    assert_eq!(rig.request("--reference tea --wait").json()["id"], sale);
    wait_for_expiry(&request);
    rig.restore_bob();
    let liar = rig.leave_only_an_archive_that_lists_nothing();
    let unsure = rig.request("--reference tea");
    assert!(!unsure.stdout.contains("expired"), "{}", unsure.stdout);
    drop(liar);
    rig.restart(Role::Archive, 0..2);
    assert_eq!(rig.request("--reference tea --wait").json()["id"], sale);
}

/// The customer guessed the reference, and the merchant refunded that payment before the sale.
#[test]
fn a_sale_that_a_backup_lacks_is_not_undone_by_an_earlier_payment_that_was_refunded() {
    let rig = Rig::whole();
    rig.back_up_bob();
    let refunded = rig.pay_bob(0, 100, "tea");
    assert_eq!(rig.wallet("bob", "watch --count 1")[0]["disposition"], "unrequested");
    rig.run(&format!("refund --dir . --name bob --payment {refunded}")).expect(0);
    rig.request("--reference tea").expect(0);
    let sale = rig.pay_bob(100, 100, "tea");
    assert_eq!(rig.request("--reference tea --wait").json()["id"], sale);
    rig.restore_bob();
    assert_eq!(rig.request("--reference tea --wait").json()["id"], sale);
}

#[test]
fn a_till_opens_no_request_for_an_account_that_its_bank_has_not_opened() {
    let rig = Rig::whole();
    rig.wallet("bob", "balance");
    rig.wallet("carol", "create --bank 1");
    let refusal = rig.run("request --dir . --name carol --amount 100 --reference tea").expect(1).stderr;
    assert!(refusal.contains("has not opened"), "{refusal}");
}

/// Archives list an account's payments in the order in which they heard of them.
#[test]
fn old_receipts_cannot_hide_a_payment_from_a_restored_till() {
    let mut rig = Rig::whole();
    let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
    rig.kill(Role::Archive, 0..2);
    rig.stamp_at(4..5, Terms { floor: Offset(500), ..rig.terms(500, 1) }.sign(&network, &payer()));
    let olds: Vec<_> = (0..8)
        .map(|offset| {
            let payment = Terms { payee: bob, ..rig.terms(offset, 1) }.sign(&network, &payer());
            let votes: Vec<_> = (0..4).map(|v| rig.offer(v, &[payment]).unwrap().vote.unwrap()).collect();
            (payment, votes)
        })
        .collect();
    rig.restart(Role::Archive, 0..2);
    let liar = crate::liar::Liar::start(&mut rig, &[], &[]);
    let receipts: Vec<_> = olds
        .into_iter()
        .map(|(payment, mut votes)| {
            let bundle = Bundle::new(&network, vec![payment]);
            votes.push(liar.hidden_vote(&bundle));
            ProofFile::Receipt(Receipt(Endorsement {
                payment,
                parts: vec![Part { place: bundle.place(0), votes }],
            }))
            .encode(&network)
        })
        .collect();
    std::thread::sleep(Duration::from_secs(31));
    let request = rig.request("--reference tea --expires-in-s 10").json();
    rig.back_up_bob();
    let paid = rig.pay_request(&request, "").json();
    assert_eq!(rig.request("--reference tea --wait").json()["id"], paid["id"]);
    for (n, receipt) in receipts.iter().enumerate() {
        fs::write(rig.devnet.dir().join(format!("r{n}")), receipt).unwrap();
        rig.wallet("bob", &format!("accept r{n} --timeout-s 100"));
    }
    wait_for_expiry(&request);
    rig.restore_bob();
    assert_eq!(rig.request("--reference tea --wait").json()["id"], paid["id"]);
}

#[test]
fn after_a_restore_a_refunded_sale_is_still_paid_and_a_refunded_late_payment_still_late() {
    let rig = Rig::whole();
    let requests =
        ["tea", "cake"].map(|name| rig.request(&format!("--reference {name} --expires-in-s 10")).json());
    rig.back_up_bob();
    let sale = rig.pay_bob(0, 100, "tea");
    assert_eq!(rig.request("--reference tea --wait").json()["id"], sale);
    let late = rig.pay_bob(100, 100, "cake");
    wait_for_expiry(&requests[1]);
    for id in [&sale, &late] {
        rig.run(&format!("refund --dir . --name bob --payment {id}")).expect(0);
    }
    rig.assert_paid_back(&[(&sale, 100), (&late, 100)]);
    rig.restore_bob();
    assert_eq!(rig.request("--reference tea").json()["id"], sale);
    assert_eq!(rig.request("--reference cake").json()["state"], "expired");
}

/// A customer guesses the merchant's next references. Each earlier payment was a top-up, or was refunded.
#[test]
fn a_payment_that_was_dealt_with_before_a_request_was_opened_does_not_pay_it() {
    let rig = Rig::whole();
    let refund = |id: &str| rig.run(&format!("refund --dir . --name bob --payment {id}")).expect(0);
    let [refunded, _top_up] = [(0, "order-18"), (100, "order-19")].map(|(at, it)| rig.pay_bob(at, 100, it));
    assert!(rig.wallet("bob", "watch --count 2").iter().all(|it| it["disposition"] == "unrequested"));
    refund(&refunded);
    for (offset, reference) in [(200, "order-18"), (300, "order-19")] {
        let new = rig.pay_bob(offset, 100, reference);
        assert_eq!(rig.request(&format!("--reference {reference} --wait")).json()["id"], new);
    }
    refund(&rig.pay_bob(400, 100, "order-20"));
    assert!(rig.request("--reference order-20 --wait").expect(1).stdout.contains("\"expired\""));
}

#[test]
fn a_payment_that_the_till_reported_before_a_request_does_not_pay_it_after_a_restore() {
    let rig = Rig::whole();
    rig.pay_bob(0, 100, "order-18");
    assert_eq!(rig.wallet("bob", "watch --count 1")[0]["disposition"], "unrequested");
    rig.request("--reference order-18").expect(0);
    rig.back_up_bob();
    rig.restore_bob();
    let state = || Some(rig.request("--reference order-18")).filter(|it| it.code == Some(0));
    assert_eq!(eventually("the archives have answered", state).json()["state"], "open");
    let sale = rig.pay_bob(100, 100, "order-18");
    assert_eq!(rig.request("--reference order-18 --wait").json()["id"], sale);
}
