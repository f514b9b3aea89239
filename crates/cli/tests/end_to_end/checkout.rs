//! Payment requests end once and for good, and what they do not want goes back once.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_passes::Passes;
use tallyline_protocol::{
    Account, Amount, Applicant, Bundle, Endorsement, Offset, Part, Payment, PaymentRequest, ProofFile,
    Receipt, Reference, Terms, Timestamp,
};
use tallyline_service::{Clock, SystemClock, client};
use tallyline_wallet::{Identity, Inquirer, Mark, Till};
use tokio::runtime::Runtime;

use crate::client::payer;
use crate::program::{Background, Ran, TALLYLINE, eventually};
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

    fn in_till(&self, name: &str) -> Option<PathBuf> {
        Some(fs::read_dir(self.devnet.wallet("bob").join("till")).ok()?.next()?.ok()?.path().join(name))
    }

    /// Waits until a request is no longer open, with no till running.
    fn outcome_of(&self, label: &str) -> Value {
        let ask = || self.request(&format!("--reference {label}")).json();
        eventually("the request is not open", || Some(with_id(ask())).filter(|it| it["state"] != "open"))
    }

    /// The same, and then until just one of its payments is left, whose id this adds.
    fn answer(&self, label: &str) -> Value {
        match self.outcome_of(label) {
            it if it["state"] == "paid" && it["id"].is_null() => {
                named(|| self.request(&format!("--reference {label}")).json())
            }
            it => it,
        }
    }

    /// Asks until the archives answer in time.
    fn checked_request(&self, label: &str) -> Value {
        let ask = || self.request(&format!("--reference {label}")).json();
        eventually("the till is not behind", || Some(ask()).filter(|it| it["holdup"].is_null()))
    }

    /// As a snapshot of the whole disk, it keeps the very files that the wallet wrote.
    fn snapshot_bob(&self) {
        let linked =
            Command::new("cp").args(["-al", "wallets/bob", "backup"]).current_dir(self.devnet.dir()).status();
        assert!(linked.unwrap().success());
        // The orders' database is changed in place, which a link would show.
        let copied = Command::new("cp")
            .args(["-a", "wallets/bob/till", "backup/copy"])
            .current_dir(self.devnet.dir())
            .status();
        assert!(copied.unwrap().success());
        let [till, copy] = ["backup/till", "backup/copy"].map(|name| self.devnet.dir().join(name));
        fs::remove_dir_all(&till).and_then(|()| fs::rename(copy, till)).unwrap();
    }

    /// Returns all of a payment. The command gives the archives and the bank only a moment to hear of it.
    fn refund(&self, id: &str) {
        let refund = || self.run(&format!("refund --dir . --name bob --payment {id} --number 1"));
        eventually("it is refunded", || (refund().code == Some(0)).then_some(()));
    }

    /// A payment to Bob by a customer with no wallet. It keeps to the expiry of any request that it names, unless that has passed.
    fn payment_to_bob(&self, offset: u64, amount: u64, reference: &str) -> Payment {
        let payee: Account = self.devnet.customers().unwrap()[1].account;
        let (reference, terms) = (Reference::new(reference.as_bytes()).unwrap(), self.terms(offset, amount));
        let expiry = PaymentRequest::named(payee, Amount(amount), reference).map(|it| it.expires_at);
        let deadline = expiry.filter(|&it| it > terms.issued_at).unwrap_or(terms.deadline);
        Terms { payee, reference, deadline, ..terms }.sign(self.devnet.network(), &payer())
    }

    fn pay_bob(&self, offset: u64, amount: u64, reference: &str) -> String {
        self.send_to_bob(self.payment_to_bob(offset, amount, reference))
    }

    /// On a slow machine it may miss its deadline, which [`before_the_expiry`] notices. If the deadline splits the vote, only the
    /// archives can end the payment, and they may be down, so no final answer is awaited after that time.
    fn send_to_bob(&self, payment: Payment) -> String {
        let is_late = || SystemClock.now() > payment.terms.deadline;
        let outcome = self.submit_unless(0, &payment, |why| why.code == "split" && is_late());
        assert!(outcome.is_ok() || is_late(), "{outcome:?}");
        payment.id(self.devnet.network()).to_string()
    }

    /// Waits for Bob's pay-backs to be just these, by original and amount, in his wallet and in every archive.
    #[track_caller]
    fn assert_paid_back(&self, wanted: &[(&str, u64)]) {
        let is_done =
            |all: &Vec<Value>| all.len() >= wanted.len() && all.iter().all(|it| it["state"] == "confirmed");
        // A wallet from a backup also has sweeps, and perhaps a pay-back that died of the one that it had forgotten.
        let counts = |it: &Value| it["payer"] != it["payee"] && it["state"] != "dead";
        let list = || self.wallet("bob", "list").into_iter().filter(counts).collect();
        let made = eventually("the pay-backs are final", || Some(list()).filter(is_done));
        let mut found: Vec<_> =
            made.iter().map(|it| (text(&it["pays_back"]), it["amount"].as_u64().unwrap())).collect();
        let mut wanted = wanted.to_vec();
        found.sort_unstable();
        wanted.sort_unstable();
        assert_eq!(found, wanted);
        made.iter().for_each(|it| self.wait_archived(text(&it["id"])));
    }

    fn wait_archived(&self, id: &str) {
        for archive in 0..3 {
            let url = format!("{}/v1/payments/{id}/receipt", self.node(Role::Archive.node(archive)).http);
            let ask = async || client::open(self.http().get(&url)).await.ok().map(drop);
            eventually("the archive has it", || self.runtime.block_on(ask()));
        }
    }

    /// The first archive lies for as long as the result is kept, and the others are down.
    pub fn leave_only_an_archive_that_lists_nothing(&mut self) -> Runtime {
        self.kill(Role::Archive, 0..3);
        let page = json!({"payments": [], "next": null, "caught_up_to": u64::MAX >> 12, "horizon": null, "fresh": true});
        let nothing = axum::routing::get(async move || axum::Json(page));
        let no_proofs = async || axum::Json(json!({"proofs": [], "to": "0", "more": false}));
        let router = axum::Router::new()
            .route("/v1/accounts/{account}/settled", axum::routing::get(no_proofs))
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

/// Adds the `id` of a request's only payment, or of the only one that has not gone back.
fn with_id(mut answer: Value) -> Value {
    let mut payments = answer["payments"].as_array().unwrap().clone();
    if payments.len() > 1 {
        payments.retain(|it| it["returned"] != answer["amount"]);
    }
    answer["id"] = if let [only] = &payments[..] { only["id"].clone() } else { Value::Null };
    answer
}

/// Asks about a paid request until just one payment is left. It must stay paid.
fn named(ask: impl Fn() -> Value) -> Value {
    eventually("one payment is left", || {
        let answer = with_id(ask());
        assert_eq!(answer["state"], "paid");
        Some(answer).filter(|it| !it["id"].is_null())
    })
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn reference(request: &Value) -> &str {
    text(&request["reference"])
}

fn time_left(request: &Value) -> Duration {
    Timestamp(request["expires_at"].as_u64().unwrap()).since(SystemClock.now())
}

/// Runs `begin`, which opens a request with the life that it is given, and returns once that has expired. All of `begin` has then
/// happened before the expiry, on any machine: if it has not, it starts again with a new network and twice the life.
fn before_the_expiry<T>(begin: impl Fn(&mut Rig, &str) -> (Value, T)) -> (Rig, Value, T) {
    let attempt = |life_s| {
        let mut rig = Rig::without_delivery();
        let (request, rest) = begin(&mut rig, &format!("--expires-in-s {life_s}"));
        (!time_left(&request).is_zero()).then_some((rig, request, rest))
    };
    let (rig, request, rest) = [6, 12, 24, 48, 96, 192].into_iter().find_map(attempt).expect("it is stuck");
    eventually("the request has expired", || time_left(&request).is_zero().then_some(()));
    (rig, request, rest)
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

    let wrong = rig.pay_bob(0, 99, reference(&request));
    let paid = rig.pay_request(&request, "").json();
    assert_eq!(named(|| rig.request(&format!("{order} --wait")).json())["id"], paid["id"]);
    assert_eq!(rig.pay_request(&request, "").json()["id"], paid["id"]);

    let twice: Vec<_> = (1..6).map(|at| rig.pay_bob(100 * at, 100, reference(&request))).collect();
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
    rig.assert_audit(14 + rig.sweeps("bob"));
}

#[test]
fn a_late_payment_goes_back_once_the_bank_has_credited_it_and_only_once_even_from_a_backup() {
    let mut rig = Rig::whole();
    let request = rig.request("--reference tea --expires-in-s 0").json();
    rig.back_up_bob();
    assert!(rig.pay_request(&request, "").expect(1).stderr.contains("expire"));

    rig.kill(Role::Bank, 1..2);
    let by_hand =
        format!("pay --dir . --from alice --to bob --amount 100 --json --reference {}", reference(&request));
    let late = rig.run(&by_hand).json();
    assert!(rig.request("--reference tea --wait").expect(1).stdout.contains("\"expired\""));
    let mut till = rig.till();
    assert_eq!(till.events().next().unwrap()["disposition"], "late");
    std::thread::sleep(Duration::from_secs(2));
    rig.assert_paid_back(&[]);
    rig.restart(Role::Bank, 1..2);
    rig.assert_paid_back(&[(text(&late["id"]), 100)]);

    drop(till);
    rig.restore_bob();
    assert_eq!(rig.answer("tea")["state"], "expired");
    let shown = || rig.wallet("bob", "watch --count 1").pop().filter(|it| it["returned"] == 100);
    assert_eq!(eventually("it shows what has gone back", shown)["disposition"], "late");
    rig.wallet("bob", "restore");
    rig.assert_paid_back(&[(text(&late["id"]), 100)]);
    rig.assert_spendable("alice", START);
    rig.assert_audit(2 + rig.sweeps("bob"));
}

/// With three votes of six, the payment may yet be confirmed or die. The till's answer is whichever it does.
#[test]
fn with_no_quorum_a_request_says_so_and_then_ends_as_its_payment_does() {
    for votes in [1, 3] {
        let (mut rig, _, payment) = before_the_expiry(|rig, life| {
            let request = rig.request(&format!("--reference tea {life}")).json();
            rig.kill(Role::Validator, votes..6);
            let payment = rig.payment_to_bob(0, 100, reference(&request));
            rig.stamp_at(0..votes, payment);
            (request, payment)
        });
        eventually("it blames the validators", || {
            let answer = rig.request("--reference tea").json();
            assert_eq!(answer["state"], "open");
            text(&answer["holdup"]).contains("no quorum of validators").then_some(())
        });
        rig.restart(Role::Validator, votes..6);
        let answer = rig.answer("tea");
        let ended = eventually("it has ended", || {
            Some(rig.submit(0, &payment)).filter(|it| !matches!(it, Err(why) if why.retry))
        });
        assert_eq!(answer["state"], if ended.is_ok() { "paid" } else { "expired" });
        assert!(votes > 1 || ended.unwrap_err().code == "dead");
    }
}

/// After 10 s with no quorum, no archive is ready.
#[test]
fn in_a_long_outage_a_request_still_blames_the_validators() {
    let mut rig = Rig::without_delivery();
    rig.wallet("bob", "balance");
    rig.kill(Role::Validator, 4..6);
    for archive in (0..3).map(|index| rig.node(Role::Archive.node(index))) {
        eventually("it is behind", || rig.readiness(archive).err().filter(|it| it.contains("only 4 logs")));
    }
    eventually("it blames the validators", || {
        let answer = rig.request("--reference tea --expires-in-s 0").json();
        answer["holdup"].as_str()?.contains("no quorum of validators").then_some(())
    });
}

#[test]
fn a_till_with_no_archive_says_so_and_is_paid_by_a_receipt() {
    let mut rig = Rig::without_delivery();
    rig.wallet("alice", "balance");
    rig.kill(Role::Archive, 0..3);
    let cake = rig.request("--reference cake --expires-in-s 0").json();
    let opened = rig.request("--reference tea");
    assert!(opened.stderr.contains("can reach no archive"), "{}", opened.stderr);
    rig.pay_request(&opened.json(), "--receipt paid").expect(0);
    assert_eq!(rig.wallet("bob", "accept paid --timeout-s 0")[0]["pays_request"], true);
    let late = format!(
        "pay --dir . --from alice --to bob --amount 100 --reference {} --receipt late",
        reference(&cake)
    );
    rig.run(&late).expect(0);
    let accepted = rig.wallet("bob", "accept late --timeout-s 0").remove(0);
    assert_eq!((&accepted["disposition"], &accepted["pays_request"]), (&json!("late"), &json!(false)));
    assert_eq!(rig.request("--reference tea").json()["state"], "paid");

    // Only an archive can show that the other was not paid in time.
    let (mut wait, said) = (Command::new(TALLYLINE), rig.devnet.dir().join("said"));
    wait.args("request --dir . --name bob --amount 100 --reference cake --wait --json".split(' '));
    let output = fs::File::create(&said).unwrap();
    wait.current_dir(rig.devnet.dir()).stdout(output.try_clone().unwrap()).stderr(output);
    let (mut waiting, said) = (Background(wait.spawn().unwrap()), || fs::read_to_string(&said).unwrap());
    eventually("it says so", || said().contains("can reach no archive").then_some(()));
    assert!(!said().contains("expired"), "{}", said());
    rig.restart(Role::Archive, 0..3);
    assert_eq!((waiting.wait(), said().contains("\"expired\"")), (Some(1), true), "{}", said());
}

#[test]
fn a_receipt_reaches_an_archive_though_the_process_that_has_the_till_takes_no_more() {
    let mut rig = Rig::without_delivery();
    rig.wallet("alice", "balance");
    rig.kill(Role::Archive, 0..3);
    let paid = rig.run("pay --dir . --from alice --to bob --amount 100 --receipt paid --json").json();
    rig.kill(Role::Validator, 0..6);
    // Nothing drives this runtime, so its till only holds the folder.
    let idle = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
    let _till = {
        let _inside = idle.enter();
        Till::open(rig.devnet.wallet("bob").join("till"), network, bob, Mark::START).unwrap()
    };
    let said = rig.run("wallet accept paid --dir . --name bob --timeout-s 0").expect(0).stderr;
    assert!(said.contains("No archive has taken"), "{said}");

    rig.restart(Role::Archive, 0..1);
    rig.wallet("bob", "accept paid --timeout-s 100");
    let url = format!("{}/v1/payments/{}/receipt", rig.node(Role::Archive.node(0)).http, text(&paid["id"]));
    let ask = async || client::open(rig.http().get(&url)).await.ok().map(drop);
    eventually("the archive has it", || rig.runtime.block_on(ask()));
}

#[test]
fn refunds_never_exceed_the_payment_even_from_a_backup_and_are_not_refunded() {
    let mut rig = Rig::whole();
    let paid = rig.run("pay --dir . --from alice --to bob --amount 100 --json").json();
    let id = text(&paid["id"]);
    let refund =
        |rig: &Rig, more: &str| rig.run(&format!("refund --dir . --name bob --payment {id} --json {more}"));
    rig.assert_spendable("bob", START + 100);
    rig.wait_archived(id);
    rig.back_up_bob();
    let first = refund(&rig, "--amount 30").json();
    assert_eq!((text(&first["pays_back"]), &first["number"]), (id, &1.into()));
    assert_eq!(refund(&rig, "--amount 30 --number 1").json()["id"], first["id"]);

    assert!(refund(&rig, "--amount 30").expect(1).stderr.contains("number 2 to make another"));

    // Asking again after a time-out finishes the same refund.
    rig.kill(Role::Validator, 0..2);
    assert!(refund(&rig, "--amount 30 --number 2 --timeout-s 0").expect(1).stdout.contains("timed_out"));
    rig.restart(Role::Validator, 0..2);
    rig.wait_ready();
    assert_eq!(refund(&rig, "--amount 30 --timeout-s 100").json()["number"], 2);
    rig.assert_paid_back(&[(id, 30), (id, 30)]);

    rig.restore_bob();
    for _ in 0..2 {
        assert!(rig.run("wallet list --dir . --name bob").expect(0).stderr.contains("wallet restore"));
    }
    assert!(refund(&rig, "--amount 41 --timeout-s 100").expect(1).stderr.contains("left to pay back"));
    rig.wallet("bob", "resume");
    assert_eq!(refund(&rig, "--timeout-s 100").json()["amount"], 40);
    refund(&rig, "").expect(1);
    rig.assert_spendable("alice", START);
    let listed = rig.wallet("alice", "list --direction in");
    let deposit = listed.iter().find(|it| it["amount"] == START).expect("her opening deposit is listed");
    for payment in [id, text(&first["id"]), text(&deposit["id"])] {
        let refusal = rig.run(&format!("refund --dir . --name alice --payment {payment}")).expect(1).stderr;
        assert!(refusal.contains("cannot be paid back"), "{refusal}");
    }
    rig.assert_audit(4 + rig.sweeps("bob"));
}

#[test]
fn a_restored_wallet_pays_no_bill_twice_when_one_archive_is_down_and_the_other_lists_nothing() {
    let mut rig = Rig::without_delivery();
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
    let ask = async || client::open(rig.http().get(&url)).await.ok().map(drop);
    eventually("the honest archive has the rent", || rig.runtime.block_on(ask()));
    let is_paid = |ran: &Ran| ran.stdout.contains("confirmed");
    let last = eventually("it knows", || Some(pay(&rig, "--amount 100 --reference rent")).filter(is_paid));
    assert_eq!(last.json()["id"], rent["id"]);
}

/// The payment before the rent was in flight beside it and never reached a validator, so a new one could be confirmed in its place.
#[test]
fn a_restored_wallet_with_a_hole_in_its_line_pays_no_bill_twice_whatever_the_archives_list() {
    let mut rig = Rig::without_delivery();
    rig.wallet("bob", "balance");
    rig.back_up_bob();
    let (bob, network) = (Identity::load(&rig.devnet.wallet("bob")).unwrap(), rig.devnet.network().clone());
    let passes = Passes::of_account(network.clone(), Applicant::of_signer(bob.account(), &bob.key), None);
    let allowance = rig
        .runtime
        .block_on(Inquirer::new(network.clone()).showing(passes).allowance(&bob.account()))
        .unwrap();
    let payee = rig.devnet.customers().unwrap()[0].account;
    let [_, rent] = [(0, "first"), (200, "rent")].map(|(offset, bill)| {
        let reference = Reference::new(bill.as_bytes()).unwrap();
        let terms = Terms { payer: bob.account(), payee, reference, allowance, ..rig.terms(offset, 100) };
        rig.submit(0, &terms.sign(&network, &bob.key)).unwrap().id().to_string()
    });
    rig.wait_archived(&rent);
    rig.restore_bob();
    let _liar = rig.leave_only_an_archive_that_lists_nothing();
    let pay = |rig: &Rig| {
        rig.run("pay --dir . --from bob --to alice --json --amount 100 --reference rent --timeout-s 2")
    };
    // It signs on the liar's word, where the validators know better.
    assert!(pay(&rig).expect(1).stdout.contains("timed_out"));

    rig.restart(Role::Archive, 1..2);
    assert_eq!(eventually("it knows", || Some(pay(&rig)).filter(|it| it.code == Some(0))).json()["id"], rent);
    rig.assert_spendable("bob", START - 200);
    rig.assert_spendable("alice", START + 200);
}

#[test]
fn a_restored_till_ends_no_request_on_the_silence_of_one_archive() {
    let (mut rig, _, (sale, answer)) = before_the_expiry(|rig, life| {
        let request = rig.request(&format!("--reference tea {life}")).json();
        rig.back_up_bob();
        let sale = rig.pay_bob(0, 100, reference(&request));
        (request, (sale, rig.answer("tea")))
    });
    assert_eq!(answer["id"], sale);
    rig.restore_bob();
    let liar = rig.leave_only_an_archive_that_lists_nothing();
    let unsure = rig.request("--reference tea");
    assert!(!unsure.stdout.contains("expired"), "{}", unsure.stdout);
    drop(liar);
    rig.restart(Role::Archive, 0..3);
    assert_eq!(rig.answer("tea")["id"], sale);
}

#[test]
fn a_till_opens_no_request_for_an_account_that_its_bank_has_not_opened() {
    let mut rig = Rig::whole();
    rig.wallet("bob", "balance");
    rig.wallet("carol", "create --bank 1");
    let refusal = rig.run("request --dir . --name carol --amount 100 --reference tea").expect(1).stderr;
    assert!(refusal.contains("has not opened"), "{refusal}");

    // Nor while the bank is away, unless it has said so before.
    rig.request("--reference tea").expect(0);
    rig.kill(Role::Bank, 1..2);
    let refusal = rig.run("request --dir . --name carol --amount 100 --reference tea").expect(1).stderr;
    assert!(refusal.contains("has once said"), "{refusal}");
    rig.request("--reference cake").expect(0);
}

/// Archives list an account's payments in the order in which they heard of them.
#[test]
fn old_receipts_cannot_hide_a_payment_from_a_restored_till() {
    let mut rig = Rig::without_delivery();
    let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(4..5, rig.with_floor(rig.terms(500, 1)).sign(&network, &payer()));
    let olds: Vec<_> = (0..8)
        .map(|offset| {
            let payment = Terms { payee: bob, ..rig.terms(offset, 1) }.sign(&network, &payer());
            let votes: Vec<_> = (0..4).map(|v| rig.offer(v, &[payment]).unwrap().vote.unwrap()).collect();
            (payment, votes)
        })
        .collect();
    rig.restart(Role::Archive, 0..3);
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
    // A request that is not paid in time is left for one with a longer life.
    let sell = |life_s: u64| {
        let (label, backup) = (format!("tea-{life_s}"), rig.devnet.dir().join("backup"));
        let request = rig.request(&format!("--reference {label} --expires-in-s {life_s}")).json();
        _ = fs::remove_dir_all(backup);
        rig.snapshot_bob();
        let terms = rig.payment_to_bob(300 + 100 * u64::from(life_s.ilog2()), 100, reference(&request)).terms;
        let paid = rig.send_to_bob(Terms { known: Offset(500), ..terms }.sign(&network, &payer()));
        let answer = rig.answer(&label);
        (!time_left(&request).is_zero()).then_some((label, request, paid, answer))
    };
    let (label, request, paid, answer) = [8, 16, 32, 64].into_iter().find_map(sell).expect("it is stuck");
    assert_eq!(answer["id"], paid);
    for (n, receipt) in receipts.iter().enumerate() {
        fs::write(rig.devnet.dir().join(format!("r{n}")), receipt).unwrap();
        rig.wallet("bob", &format!("accept r{n} --timeout-s 100"));
    }
    eventually("the request has expired", || time_left(&request).is_zero().then_some(()));
    rig.restore_bob();
    assert_eq!(rig.answer(&label)["id"], paid);
}

/// A customer guesses the merchant's next labels. One payment is refunded, and the till hears of none before the requests.
#[test]
fn a_payment_from_before_a_request_neither_pays_it_nor_goes_back() {
    let rig = Rig::whole();
    let early = [(0, 100, "order-1"), (100, 100, "order-2"), (200, 7, "order-3")]
        .map(|(at, amount, it)| rig.pay_bob(at, amount, it));
    rig.refund(&early[0]);
    rig.pay_bob(300, 100, "order-1.aaaaaaaaaaaaa");
    let requests = ["order-1", "order-2", "order-3"].map(|it| rig.checked_request(it));
    for _ in 0..2 {
        rig.back_up_bob();
        assert!(rig.wallet("bob", "watch --count 4").iter().all(|it| it["disposition"] == "unrequested"));
        for request in &requests {
            assert_eq!(&rig.checked_request(text(&request["label"])), request);
        }
        rig.assert_paid_back(&[(&early[0], 100)]);
        rig.restore_bob();
    }
    let sale = rig.pay_bob(400, 100, reference(&requests[0]));
    rig.wait_archived(&sale);
    assert_eq!(rig.answer("order-1")["id"], sale);
}

#[test]
fn a_request_that_a_backup_lacks_is_not_paid_by_what_went_back_when_it_is_opened_again() {
    let rig = Rig::whole();
    rig.back_up_bob();
    let first = rig.request("--reference tea --expires-in-s 0").json();
    let id = rig.pay_bob(0, 100, reference(&first));
    let till = rig.till();
    rig.assert_paid_back(&[(&id, 100)]);
    drop(till);
    rig.restore_bob();
    assert_eq!(rig.request("--reference tea").json()["state"], "open");
    let same = rig.answer(&format!("tea --expires-in-s 0 --expires-at {}", first["expires_at"]));
    assert_eq!((reference(&same), text(&same["state"])), (reference(&first), "expired"));
}

#[test]
fn a_sale_that_was_refunded_before_the_till_heard_of_it_shows_that_after_a_restore() {
    let (mut rig, _, (till, liar, unheard)) = before_the_expiry(|rig, life| {
        let (liar, till) = (rig.leave_only_an_archive_that_lists_nothing(), rig.till());
        let request = rig.request(&format!("--reference cake {life}")).json();
        rig.back_up_bob();
        let unheard = rig.pay_bob(0, 100, reference(&request));
        (request, (till, liar, unheard))
    });
    assert_eq!(rig.request("--reference cake").json()["state"], "open");
    drop((till, liar));
    rig.restart(Role::Archive, 0..3);
    rig.wait_archived(&unheard);
    let refund = || rig.run(&format!("refund --dir . --name bob --payment {unheard}"));
    eventually("the bank has credited it", || (refund().code == Some(0)).then_some(()));
    rig.assert_paid_back(&[(&unheard, 100)]);
    rig.restore_bob();
    assert_eq!(
        eventually("it says so", || Some(rig.outcome_of("cake")).filter(|it| it["returned"] == 100))["id"],
        unheard
    );
}

#[test]
fn a_timely_payment_pays_though_the_till_was_off_and_a_late_one_goes_back() {
    let (rig, _, [timely, late]) = before_the_expiry(|rig, life| {
        let [cake, tea] = ["cake --expires-in-s 0".to_owned(), format!("tea {life}")]
            .map(|it| rig.request(&format!("--reference {it}")).json());
        rig.back_up_bob();
        let ids = [(0, &tea), (100, &cake)].map(|(at, it)| rig.pay_bob(at, 100, reference(it)));
        (tea, ids)
    });
    assert_eq!(rig.answer("tea")["id"], timely);
    assert_eq!(rig.answer("cake")["state"], "expired");
    rig.restore_bob();
    assert_eq!(rig.answer("tea")["id"], timely);
    assert_eq!(rig.answer("cake")["state"], "expired");
    let _till = rig.till();
    rig.assert_paid_back(&[(&late, 100)]);
    rig.assert_spendable("bob", START + 100);
}

#[test]
fn a_till_says_paid_with_no_quorum() {
    let (mut rig, _, sale) = before_the_expiry(|rig, life| {
        let request = rig.request(&format!("--reference tea {life}")).json();
        let sale = rig.pay_bob(0, 100, reference(&request));
        (request, sale)
    });
    rig.wait_archived(&sale);
    rig.assert_spendable("bob", START + 100);
    rig.kill(Role::Validator, 0..2);
    assert_eq!(rig.answer("tea")["id"], sale);
    rig.restart(Role::Validator, 0..2);
    assert_eq!(rig.answer("tea")["id"], sale);
    rig.refund(&sale);
    rig.assert_spendable("bob", START);
}

#[test]
fn a_payment_is_refunded_by_hand_while_there_is_no_quorum() {
    let mut rig = Rig::whole();
    let request = rig.request("--reference tea --expires-in-s 3600").json();
    let [sale, again] = [0, 100].map(|offset| rig.pay_bob(offset, 100, reference(&request)));
    [&sale, &again].into_iter().for_each(|id| rig.wait_archived(id));
    rig.assert_spendable("bob", START + 200);
    rig.kill(Role::Validator, 0..2);
    let refund = |rig: &Rig, seconds: u32| {
        rig.run(&format!(
            "refund --dir . --name bob --payment {again} --number 1 --json --timeout-s {seconds}"
        ))
    };
    eventually("it is signed", || refund(&rig, 2).stdout.contains("timed_out").then_some(()));
    rig.restart(Role::Validator, 0..2);
    rig.wait_ready();
    assert_eq!(rig.outcome_of("tea")["state"], "paid");
    assert_eq!(refund(&rig, 100).json()["number"], 1);
    rig.assert_paid_back(&[(&again, 100)]);
}

#[test]
fn a_till_whose_archives_are_away_at_the_expiry_gives_one_answer_when_they_are_back() {
    let (mut rig, _, (till, sale)) = before_the_expiry(|rig, life| {
        rig.kill(Role::Archive, 0..3);
        let till = rig.till();
        let request = rig.request(&format!("--reference tea {life}")).json();
        rig.snapshot_bob();
        let sale = rig.pay_bob(0, 100, reference(&request));
        (request, (till, sale))
    });
    assert_eq!(rig.request("--reference tea").json()["state"], "open");
    rig.restart(Role::Archive, 0..3);
    assert_eq!(rig.answer("tea")["id"], sale);
    drop(till);
    rig.restore_bob();
    assert_eq!(rig.answer("tea")["id"], sale);
}

/// The lost run heard of one sale, and a lying archive hid the other from it.
#[test]
fn a_backup_gives_the_answers_that_the_lost_run_gave() {
    let (mut rig, _, (liar, cake, answer, [sale, hidden])) = before_the_expiry(|rig, life| {
        let [tea, cake] = ["tea", "cake"].map(|it| rig.request(&format!("--reference {it} {life}")).json());
        rig.back_up_bob();
        let sale = rig.pay_bob(0, 100, reference(&tea));
        let answer = rig.answer("tea");
        let liar = rig.leave_only_an_archive_that_lists_nothing();
        let hidden = rig.pay_bob(100, 100, reference(&cake));
        (tea, (liar, cake, answer, [sale, hidden]))
    });
    assert_eq!(answer["id"], sale);
    eventually("both have expired", || time_left(&cake).is_zero().then_some(()));
    assert_eq!(rig.request("--reference cake").json()["state"], "open");
    drop(liar);
    rig.restart(Role::Archive, 0..3);
    rig.wait_archived(&hidden);
    rig.restore_bob();

    assert_eq!((&rig.answer("tea")["id"], &rig.answer("cake")["id"]), (&json!(sale), &json!(hidden)));
    rig.wallet("bob", "watch --count 2");
    rig.assert_paid_back(&[]);
}

#[test]
fn a_shop_with_no_money_and_no_bank_ends_its_requests_and_signs_nothing() {
    let mut rig = Rig::whole();
    rig.run(&format!("pay --dir . --from bob --to alice --amount {START}")).expect(0);
    rig.request("--reference first").expect(0);
    rig.kill(Role::Bank, 1..2);
    for label in ["tea", "cake", "milk"] {
        rig.request(&format!("--reference {label} --expires-in-s 0")).expect(0);
        assert_eq!(rig.answer(label)["state"], "expired");
    }
    rig.restart(Role::Bank, 1..2);
    rig.pay_bob(0, 7, "a tip");
    rig.assert_spendable("bob", 7);
    rig.assert_audit(2);
}

#[test]
fn no_outcome_changes_when_a_backup_is_put_back() {
    let (rig, _, (cake, sales, outcomes)) = before_the_expiry(|rig, life| {
        let tea = rig.request(&format!("--reference tea {life}")).json();
        rig.back_up_bob();
        let (_till, cake) = (rig.till(), rig.request("--reference cake").json());
        let sales = [(0, &tea), (100, &cake)].map(|(at, it)| rig.pay_bob(at, 100, reference(it)));
        (tea, (cake, sales, ["tea", "cake"].map(|it| rig.answer(it))))
    });
    assert_eq!([text(&outcomes[0]["id"]), text(&outcomes[1]["id"])], sales);
    let second = rig.pay_bob(200, 100, reference(&cake));
    rig.refund(&sales[0]);

    rig.restore_bob();
    // Until one of the cake's two payments has gone back, another till could keep either.
    let (tea, cake) = (rig.answer("tea"), rig.outcome_of("cake"));
    assert_eq!((text(&tea["id"]), text(&cake["state"])), (&*sales[0], "paid"));
    assert!(cake["id"].is_null() || cake["id"] == sales[1], "{cake}");
    let _till = rig.till();
    rig.assert_paid_back(&[(&sales[0], 100), (&second, 100)]);
    assert_eq!(rig.answer("cake")["id"], sales[1]);
    rig.assert_audit(5 + rig.sweeps("bob"));
}

#[test]
fn a_sale_is_not_paid_back_when_a_snapshot_and_the_archives_hide_it() {
    let (mut rig, request, (sale, answer)) = before_the_expiry(|rig, life| {
        let request = rig.request(&format!("--reference tea {life}")).json();
        rig.snapshot_bob();
        let sale = rig.pay_bob(0, 100, reference(&request));
        (request, (sale, rig.answer("tea")))
    });
    assert_eq!(answer["id"], sale);
    rig.restore_bob();
    let liar = rig.leave_only_an_archive_that_lists_nothing();
    assert_ne!(rig.request("--reference tea").json()["state"], "expired");
    drop(liar);
    rig.restart(Role::Archive, 0..3);
    let wrong = rig.pay_bob(100, 99, reference(&request));

    let _till = rig.till();
    rig.assert_paid_back(&[(&wrong, 99)]);
    assert_eq!(rig.answer("tea")["id"], sale);
}

#[test]
fn of_two_right_payments_one_is_kept_though_a_snapshot_hears_them_in_the_other_order() {
    let mut rig = Rig::without_delivery();
    let request = rig.request("--reference tea").json();
    rig.snapshot_bob();
    let (till, first) = (rig.till(), rig.pay_bob(0, 100, reference(&request)));
    assert_eq!(rig.answer("tea")["id"], first);
    let second = rig.pay_request(&request, "--receipt second").json();
    rig.assert_paid_back(&[(text(&second["id"]), 100)]);
    drop(till);
    rig.restore_bob();
    rig.snapshot_bob();
    assert_ne!(rig.wallet("bob", "accept second")[0]["pays_request"], true);

    // With no archive to ask, the order is paid all the same, and the first payment must not go back for that.
    rig.restore_bob();
    rig.kill(Role::Archive, 0..3);
    rig.wallet("bob", "accept second --timeout-s 0");
    rig.restart(Role::Archive, 0..3);
    rig.wallet("bob", "watch --count 2");
    eventually("the first is the one that stays", || (rig.outcome_of("tea")["id"] == first).then_some(()));
    rig.wallet("bob", "restore");
    rig.assert_paid_back(&[(text(&second["id"]), 100)]);
}

#[test]
fn with_one_archive_down_a_till_goes_on_and_its_requests_end() {
    let mut rig = Rig::without_delivery();
    rig.kill(Role::Archive, 1..2);
    rig.pay_bob(0, 100, "tea");
    let [_tea, cake] =
        ["tea --expires-in-s 1", "cake"].map(|it| rig.request(&format!("--reference {it}")).json());
    let sale = rig.pay_bob(100, 100, reference(&cake));
    rig.answer("cake");
    let seen: Vec<_> = rig.till().events().take(2).map(|it| it["disposition"].clone()).collect();
    assert_eq!(seen, ["unrequested", "paid"]);
    assert_eq!(
        (rig.answer("tea")["state"].clone(), rig.answer("cake")["id"].clone()),
        (json!("expired"), json!(sale))
    );
}

#[test]
fn a_till_whose_takings_are_damaged_and_made_anew_keeps_its_requests_and_skips_no_pay_back() {
    let mut rig = Rig::without_delivery();
    rig.wallet("alice", "balance");
    (0..3).for_each(|at| _ = rig.pay_bob(at, 1, "a tip"));
    let (request, till) = (rig.request("--reference tea").json(), rig.till());
    let noted = || fs::read_to_string(rig.in_till("paid-back")?).ok().filter(|it| it.starts_with("3 "));
    eventually("the tips owe nothing", noted);
    drop(till);
    let takings = rig.in_till("takings").unwrap();
    let files = fs::read_dir(takings.join("log")).unwrap().map(|it| it.unwrap().path());
    files
        .filter(|it| it.extension().is_some_and(|it| it == "log"))
        .for_each(|it| fs::remove_file(it).unwrap());

    // A wrong payment becomes the first of three takings, before any command that pays back.
    rig.kill(Role::Archive, 0..3);
    let ids = [(99, reference(&request)), (1, "a"), (1, "b")].map(|(amount, reference)| {
        let pay = format!("pay --dir . --from alice --to bob --json --amount {amount} --reference {reference} --receipt paid");
        let id = rig.run(&pay).json()["id"].clone();
        rig.wallet("bob", "accept paid --timeout-s 0");
        id
    });
    rig.restart(Role::Archive, 0..3);
    let _till = rig.till();
    rig.assert_paid_back(&[(text(&ids[0]), 99)]);
}

#[test]
fn two_hundred_terminals_share_an_account_and_each_sale_is_one_payment() {
    const TERMINALS: u64 = 200;
    let mut rig = Rig::whole();
    rig.wallet("bob", "terminal --out wallets/counter");
    rig.kill(Role::Bank, 1..2);
    let sell = |number: u64| {
        let folder = rig.devnet.wallet(&format!("counter-{number}"));
        fs::create_dir(&folder).unwrap();
        fs::copy(rig.devnet.wallet("counter").join("terminal.toml"), folder.join("terminal.toml")).unwrap();
        let line =
            format!("request --dir . --name counter-{number} --amount 5 --reference sale-{number} --json");
        let id = rig.pay_bob(5 * number, 5, reference(&rig.run(&line).json()));
        assert_eq!(named(|| rig.run(&format!("{line} --wait")).json())["id"], id);
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|first| _ = scope.spawn(move || (first..TERMINALS).step_by(4).for_each(sell)));
    });
    rig.run("pay --dir . --from counter --to alice --amount 1").expect(2);
    rig.restart(Role::Bank, 1..2);
    rig.assert_spendable("bob", START + 5 * TERMINALS);
    rig.assert_audit(TERMINALS);
}
