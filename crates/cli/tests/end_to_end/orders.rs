//! A bank's orders stop a thief, whatever happens to the bank and whoever helps the thief.

use std::fs;

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tallyline_api::bank::{AccountState, OrderResult};
use tallyline_devnet::OPENING_DEPOSIT;
use tallyline_devnet::Role::{Archive, Bank, Gateway, Validator};
use tallyline_protocol::{
    Account, Allowance, BankIndex, Choice, Endorsement, Offset, Part, Payment, Range, Receipt, Run,
    SecretKey, Sequence, Stamp, Terms, Vote,
};
use tallyline_service::client::{self, CallError, call};
use tallyline_service::{Clock, NodeConfig, Problem, SystemClock};

use crate::liar::LIAR;
use crate::lying::alone;
use crate::program::{Background, PATIENCE, eventually};
use crate::restoring_banks::while_stopped;
use crate::rig::Rig;

impl Rig {
    pub fn as_operator(&self, bank: usize, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}/v1/{path}", self.node(Bank.node(bank)).http);
        client::new().unwrap().request(method, url).bearer_auth(self.devnet.operator_token(bank).unwrap())
    }

    /// Gives an order as the guide says: again and again, for as long as it gets no answer or 503.
    pub fn order(
        &self,
        method: Method,
        account: Account,
        path: &str,
        body: Value,
    ) -> Result<AccountState, Problem> {
        eventually("the bank has an answer", || {
            let request = self.as_operator(
                account.bank.as_usize(),
                method.clone(),
                &format!("accounts/{account}{path}"),
            );
            match self.runtime.block_on(async { call(request.json(&body), PATIENCE).await }) {
                Err(CallError::Refused(problem)) if problem.status != 503 => Some(Err(problem)),
                answer => answer.ok().map(Ok),
            }
        })
    }

    /// Orders a change over the account's present generation.
    pub fn change(&self, method: Method, account: Account, path: &str, body: Value) -> AccountState {
        let path = format!("{path}?replaces={}", self.account(account).generation);
        self.order(method, account, &path, body).unwrap()
    }

    /// Gives many orders until all are in effect.
    pub fn carry_out(&self, bank: usize, orders: &[Value]) {
        let lines: String = orders.iter().map(|order| format!("{order}\n")).collect();
        eventually("every order is in effect", || {
            let request = self.as_operator(bank, Method::POST, "orders").body(lines.clone());
            let text =
                self.runtime.block_on(async { client::open(request).await.ok()?.text().await.ok() })?;
            let statuses = Vec::from_iter(
                text.lines().map(|it| serde_json::from_str::<OrderResult>(it).unwrap().status),
            );
            assert!(statuses.iter().all(|status| matches!(status, 200 | 503)), "{text}");
            (statuses == vec![200; orders.len()]).then_some(())
        })
    }

    pub fn account(&self, account: Account) -> AccountState {
        self.order(Method::GET, account, "", json!({})).unwrap()
    }
}

#[track_caller]
pub fn refusal<T: std::fmt::Debug>(answer: Result<T, Problem>) -> String {
    answer.unwrap_err().code
}

/// It has the key of an account with 1,000 at the second bank, and an allowance for all of it.
struct Thief {
    account: Account,
    key: SecretKey,
    allowance: Allowance,
}

impl Thief {
    /// It has taken the first 10.
    fn new(rig: &Rig) -> Self {
        let key = SecretKey::generate();
        let account = Account { bank: BankIndex(1), key: key.public() };
        rig.carry_out(
            1,
            &[json!({"open": account}), json!({"deposit": account, "name": "cash", "amount": "1000"})],
        );
        let allowance = rig.account(account).allowance(rig.devnet.network(), &account).unwrap();
        let thief = Self { account, key, allowance };
        rig.submit(0, &thief.payment(rig, 0)).unwrap();
        thief
    }

    fn payment(&self, rig: &Rig, offset: u64) -> Payment {
        let (network, range) =
            (rig.devnet.network(), Range { start: Offset(offset), end: Offset(offset + 10) });
        let payee = Account { bank: BankIndex(0), ..self.account };
        let terms = Terms::new(network, self.account, payee, range, SystemClock.now(), self.allowance);
        Terms { known: Offset(0), run: Some(Run([1; 16])), ..terms }.sign(network, &self.key)
    }

    #[track_caller]
    fn assert_bank_withdraws(&self, rig: &Rig, amount: u64) {
        let emptied =
            rig.order(Method::PUT, self.account, "/withdrawals/all", json!({"amount": amount.to_string()}));
        assert_eq!(emptied.unwrap().balance, Some(0));
    }
}

#[test]
fn nothing_that_an_old_key_sends_after_a_freeze_a_new_key_or_a_closing_is_confirmed_whatever_befalls_the_bank()
 {
    let mut rig = Rig::whole();
    let thieves = [(); 3].map(|()| Thief::new(&rig));
    while_stopped(&mut rig, "cp -a $0 $0.old");
    let new_key = json!({"key": SecretKey::generate().public()});
    let orders = [
        (Method::PUT, "/frozen", json!({})),
        (Method::PUT, "/signer?replaces=1", new_key),
        (Method::DELETE, "", json!({})),
    ];
    for (thief, (method, path, body)) in thieves.iter().zip(orders) {
        rig.order(method, thief.account, path, body).unwrap();
        assert_eq!(refusal(rig.submit(1, &thief.payment(&rig, 10))), "dead");
    }
    for harm in ["", "rm -r $0; mv $0.old $0", "rm -r $0"] {
        while_stopped(&mut rig, harm);
        for thief in &thieves {
            assert_eq!(refusal(rig.submit(0, &thief.payment(&rig, 10))), "dead");
            let state = rig.account(thief.account);
            assert!(
                state.balance == Some(990) && (state.signature.is_none() || state.signer.is_some()),
                "{state:?}"
            );
        }
    }
    thieves.iter().for_each(|thief| thief.assert_bank_withdraws(&rig, 990));
}

#[test]
fn a_freeze_beats_a_holder_who_races_it_with_a_liars_help() {
    let mut rig = Rig::without_delivery();
    let thief = Thief::new(&rig);
    // One honest validator misses the freeze, which the liar helps to its quorum. The thief pays without a pause meanwhile.
    rig.kill(Validator, 4..5);
    let request = rig.as_operator(1, Method::PUT, &format!("accounts/{}/frozen", thief.account));
    let freeze = rig.runtime.spawn(call::<AccountState>(request, PATIENCE));
    let taken = (1..100).find(|&number| {
        let was_answered = freeze.is_finished();
        let is_confirmed = rig.submit(0, &thief.payment(&rig, 10 * number)).is_ok();
        assert!(!(was_answered && is_confirmed));
        !is_confirmed
    });
    let next = 10 * taken.expect("the freeze stops it") + 10;
    rig.order(Method::PUT, thief.account, "/frozen", json!({})).unwrap();

    // Nobody is left to tell that validator. The liar now votes for the thief too, outside its log.
    rig.kill(Bank, 1..2);
    rig.kill(Gateway, 0..2);
    rig.kill(Archive, 0..3);
    rig.restart(Validator, 4..5);
    eventually("it votes again", || rig.readiness(rig.node(Validator.node(4))).ok());
    let (network, liar) = (rig.devnet.network().clone(), rig.devnet.keys(Validator.node(5)).unwrap().signing);
    for payment in [next, next + 10, next + 30].map(|offset| thief.payment(&rig, offset)) {
        let bundle = alone(&rig, payment);
        let answers = (0..5).flat_map(|validator| rig.offer(validator, &[payment]).unwrap().vote);
        let mut votes: Vec<_> = answers.filter(|vote| vote.choice(0) == Some(Choice::Yes)).collect();
        assert_eq!(Vec::from_iter(votes.iter().map(|vote| vote.validator.0)), [4]);
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        votes.push(Vote::sign(&network, &liar, (LIAR, Sequence(1 << 30), SystemClock.now()), &stamp));
        let parts = vec![Part { place: bundle.place(0), votes }];
        assert!(Receipt(Endorsement { payment, parts }).verify(&network).is_err());
    }

    // Then it falls silent, so the bank needs the validator whose points the thief has taken.
    rig.restart(Archive, 0..3);
    rig.restart(Gateway, 0..2);
    rig.restart(Bank, 1..2);
    rig.wait_ready();
    rig.kill(Validator, 5..6);
    let left = rig
        .order(Method::PUT, thief.account, "/withdrawals/first", json!({"amount": "1"}))
        .unwrap()
        .balance
        .unwrap();
    // The payment that raced the freeze may have ended either way.
    assert!([999 - next, 1009 - next].contains(&(left as u64)), "{left} is left");
    thief.assert_bank_withdraws(&rig, left as u64);
}

#[test]
fn a_new_key_spends_the_same_address_and_pays_no_old_bill_again_and_the_old_key_is_told_why_it_cannot_pay() {
    let rig = Rig::whole();
    let alice = rig.devnet.customers().unwrap()[0].account;
    let pay = |from: &str, bill: &str| {
        rig.run(&format!("pay --dir . --from {from} --to bob --amount 100 --reference {bill} --json"))
    };
    let rent = pay("alice", "rent").json();
    rig.order(Method::PUT, alice, "/frozen", json!({})).unwrap();
    assert!(pay("alice", "theft").expect(1).stderr.contains("frozen"));

    let key = rig.wallet("phone", &format!("create --account {alice}")).remove(0)["key"].take();
    let rekeyed = rig.change(Method::PUT, alice, "/signer", json!({"key": key}));
    rig.carry_out(0, &[json!({"unfreeze": alice, "replaces": rekeyed.generation.to_string()})]);
    assert!(pay("alice", "theft").expect(1).stderr.contains("key"));
    assert_eq!(pay("phone", "rent").json()["id"], rent["id"]);
    pay("phone", "tea").expect(0);
    rig.carry_out(0, &[json!({"withdraw": alice, "name": "fee", "amount": "5"})]);
    pay("phone", "cake").expect(0);
    rig.assert_spendable("phone", OPENING_DEPOSIT.0 - 305);
    rig.assert_spendable("bob", OPENING_DEPOSIT.0 + 300);

    rig.change(Method::PUT, alice, "/daily-limit", json!({"amount": "99"}));
    pay("phone", "dinner").expect(1);
}

#[test]
fn a_bank_stops_for_good_once_another_process_has_started_with_its_key() {
    let mut rig = Rig::whole();
    let second = start_a_second_process(&rig);
    for _ in 0..2 {
        assert!(rig.last_words(Bank.node(1)).contains("another process has started"));
        rig.restart(Bank, 1..2);
    }
    rig.last_words(Bank.node(1));
    drop(second);
    fs::remove_file(rig.node(Bank.node(1)).data.join("superseded")).unwrap();
    rig.restart(Bank, 1..2);
    Thief::new(&rig);
}

#[test]
fn a_bank_that_is_never_idle_stops_too() {
    let mut rig = Rig::whole();
    let bob = rig.devnet.customers().unwrap()[1].account;
    for clerk in 0..8 {
        let request = rig.as_operator(1, Method::POST, "orders");
        rig.runtime.spawn(async move {
            for number in 0_u64.. {
                let order = json!({"deposit": bob, "name": format!("wire {clerk}-{number}"), "amount": "1"});
                let answer = request.try_clone().unwrap().body(format!("{order}\n")).send().await;
                let Ok(answer) = answer else { break };
                _ = answer.text().await;
            }
        });
    }
    eventually("it is busy", || {
        let state = rig.order(Method::GET, bob, "", json!({})).unwrap();
        (state.balance.unwrap() > (OPENING_DEPOSIT.0 + 100).into()).then_some(())
    });
    let _second = start_a_second_process(&rig);
    assert!(rig.last_words(Bank.node(1)).contains("another process has started"));
}

/// Another process of bank 1, on empty disks.
fn start_a_second_process(rig: &Rig) -> Background {
    let mut config = tallyline_bank::Config::load(&rig.node(Bank.node(1)).config).unwrap();
    [config.data, config.mirror] = ["second", "second-mirror"].map(|name| rig.devnet.dir().join(name));
    config.http.listen.set_port(0);
    fs::write(rig.devnet.dir().join("second.toml"), toml::to_string(&config).unwrap()).unwrap();
    Background::start(rig.devnet.dir(), "bank --config second.toml")
}
