//! A bank's core system follows its payments, and asks for statements.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use reqwest::Method;
use serde_json::{Value, json};
use tallyline_devnet::Role::{Archive, Bank};
use tallyline_devnet::{Manifest, OPENING_DEPOSIT, Plan};
use tallyline_protocol::Terms;
use tallyline_service::Problem;
use tallyline_service::client::{self, CallError, call};

use crate::client::payer;
use crate::program::{Background, PATIENCE, eventually};
use crate::restoring_banks::while_stopped;
use crate::rig::Rig;

const START: i128 = OPENING_DEPOSIT.0 as i128;
const PAY: &str = "pay --dir . --from alice --json --batch wages.csv --timeout-s 100";

impl Rig {
    /// Asks Bob's bank, again after a 503 or no answer.
    fn ask_bank(&self, path: &str) -> Result<Value, Problem> {
        eventually("the bank has an answer", || {
            let request = self.as_operator(1, Method::GET, path);
            match self.runtime.block_on(async { call(request, PATIENCE).await }) {
                Err(CallError::Refused(problem)) if problem.status != 503 => Some(Err(problem)),
                answer => answer.ok().map(Ok),
            }
        })
    }

    /// Serves a receiver for as long as the runtime lives, and gives the command that posts to it.
    fn webhook_to(&self, receiver: axum::Router) -> (tokio::runtime::Runtime, String) {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let line = self.webhook_line(&listener);
        runtime.spawn(async { axum::serve(listener, receiver).await });
        (runtime, line)
    }

    fn webhook_line(&self, listener: &tokio::net::TcpListener) -> String {
        format!(
            "webhook --bank {} --token keys/bank-1.token --to http://{} --secret hook.secret --state hook.json",
            self.node(Bank.node(1)).http,
            listener.local_addr().unwrap()
        )
    }

    /// Adds pages of events until there are so many.
    fn follow_bank(&self, events: &mut Vec<Value>, count: usize) {
        eventually("the stream has them", || {
            let after = events.last().map(|it| format!("&after={}", text(&it["mark"]))).unwrap_or_default();
            let page = self.ask_bank(&format!("events?wait_s=5&limit=700{after}")).unwrap();
            events.extend_from_slice(page["events"].as_array().unwrap());
            (events.len() >= count).then_some(())
        });
    }

    /// A statement, which is checked to add up.
    fn statement(&self, path: &str) -> Value {
        let statement = eventually("the period is complete", || {
            self.ask_bank(path).inspect_err(|problem| assert_eq!(problem.code, "incomplete")).ok()
        });
        let changes: i128 =
            statement["lines"].as_array().unwrap().iter().map(|it| number(&it["change"])).sum();
        assert_eq!(number(&statement["opening_balance"]) + changes, number(&statement["closing_balance"]));
        statement
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn number(value: &Value) -> i128 {
    text(value).parse().unwrap()
}

#[track_caller]
fn distinct_ids(events: &[Value]) -> BTreeSet<&str> {
    let ids = BTreeSet::from_iter(events.iter().map(|it| text(&it["id"])));
    assert_eq!(ids.len(), events.len(), "no payment comes twice");
    ids
}

#[test]
fn the_banks_guide_works() {
    let rig = Rig::whole();
    fs::write(Manifest::path(rig.devnet.dir()), json!(rig.processes.manifest()).to_string()).unwrap();
    rig.follow_guide(include_str!("../../../../docs/bank.md"));
}

#[test]
fn the_stream_has_each_payment_once_and_a_statement_stays_whichever_disk_is_lost() {
    const ROWS: usize = 12_000;
    let (mut rig, mut events) = (Rig::whole(), Vec::new());
    let first = rig.statement("statement");
    let first_again = format!("statement?to={}", first["to"]);
    rig.write_wages(ROWS as u64, "");
    let mut paying = Background::start(rig.devnet.dir(), PAY);
    let folders = [rig.node(Bank.node(1)).data.clone(), rig.devnet.dir().join("mirrors/bank-1")];
    for (turn, lost) in [None, Some(&folders[0]), Some(&folders[1]), None].into_iter().enumerate() {
        rig.follow_bank(&mut events, 1 + turn * ROWS / 4);
        rig.kill(Bank, 1..2);
        lost.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
        rig.restart(Bank, 1..2);
    }
    assert_eq!(paying.wait(), Some(0));
    rig.follow_bank(&mut events, 1 + ROWS);
    let second = rig.statement(&format!("statement?from={}", first["to"]));
    assert_eq!(distinct_ids(second["lines"].as_array().unwrap()), distinct_ids(&events[1..]));
    assert_eq!((number(&second["opening_balance"]), events.len()), (START, 1 + ROWS));
    assert_eq!(number(&second["closing_balance"]), START + 2 * ROWS as i128);
    assert_eq!(rig.statement(&first_again), first);

    while_stopped(&mut rig, "rm -r $0");
    let stale = format!("events?after={}", text(&events[ROWS / 2]["mark"]));
    assert_eq!(rig.ask_bank(&stale).unwrap_err().code, "other_journal");
    let mut again = Vec::new();
    rig.follow_bank(&mut again, 1 + ROWS);
    assert_eq!(distinct_ids(&again), distinct_ids(&events));
    assert_eq!(rig.ask_bank(&stale).unwrap_err().code, "other_journal");
    assert_eq!(rig.statement("statement")["closing_balance"], second["closing_balance"]);
    assert_eq!(rig.statement(&first_again)["closing_balance"], first["closing_balance"]);
}

#[test]
fn every_kind_of_payment_is_labelled_and_only_the_operator_of_a_closed_networks_bank_sees_it() {
    let rig = Rig::exactly(&Plan { closed: true, ..Plan::default() });
    let (bob, [carol, nobody]) =
        (rig.devnet.customers().unwrap()[1].account, [(); 2].map(|()| rig.terms(0, 1).payee));
    let sale = rig.run("pay --dir . --from alice --to bob --amount 100 --reference =1+1 --json").json();
    rig.run(&format!("refund --dir . --name bob --payment {} --amount 30", text(&sale["id"]))).expect(0);
    rig.carry_out(
        1,
        &[
            json!({"open": carol}),
            json!({"withdraw": bob, "name": "fee", "amount": "5"}),
            json!({"deposit": bob, "name": sale["id"], "amount": "100"}),
        ],
    );
    rig.run(&format!("pay --dir . --from bob --to {carol} --amount 11")).expect(0);
    rig.run(&format!("pay --dir . --from alice --to {nobody} --amount 7")).expect(0);
    // A deposit that is made before its payment takes the credit.
    let advanced = Terms { payee: bob, ..rig.terms(0, 13) };
    rig.carry_out(1, &[json!({"deposit": bob, "name": advanced.id(rig.devnet.network()), "amount": "13"})]);
    rig.submit(0, &advanced.sign(rig.devnet.network(), &payer())).unwrap();
    let mut events = Vec::new();
    rig.follow_bank(&mut events, 9);
    let brief = |it: &Value| {
        json!([it["kind"], it["amount"], it["debit"], it["credit"], it["uncounted"]]).to_string()
    };
    let expected = [
        r#"["deposit","1000000",false,true,null]"#,
        r#"["payment","100",false,true,null]"#,
        r#"["payment","30",true,false,null]"#,
        r#"["withdrawal","5",true,false,null]"#,
        r#"["payment","11",true,true,null]"#,
        r#"["payment","7",false,true,null]"#,
        r#"["pay_back","7",true,false,null]"#,
        r#"["deposit","13",false,true,null]"#,
        r#"["payment","13",false,false,"repeat"]"#,
    ];
    assert_eq!(BTreeSet::from_iter(events.iter().map(brief)), expected.map(String::from).into());
    assert_eq!((&events[1]["reference"], &events[2]["pays_back"]), (&json!("=1+1"), &sale["id"]));

    let closing = |path: &str| number(&rig.statement(path)["closing_balance"]);
    assert_eq!(closing(&format!("accounts/{bob}/statement")), rig.account(bob).balance.unwrap() as i128);
    assert_eq!(closing("statement"), START + 100 - 30 - 5 + 13);
    let get = |request| {
        rig.runtime.block_on(async { client::open(request).await?.text().await.map_err(CallError::from) })
    };
    let sheet =
        eventually("it is complete", || get(rig.as_operator(1, Method::GET, "statement?format=csv")).ok());
    assert!(
        sheet.contains(",payment,1.00,10001.00,'=1+1,") && sheet.contains(",closing_balance,,10000.78,"),
        "{sheet}"
    );

    rig.run("audit --network network.toml --csv audited.csv --jsonl audited.jsonl").expect(0);
    let [table, lines] =
        ["audited.csv", "audited.jsonl"].map(|it| fs::read_to_string(rig.devnet.dir().join(it)).unwrap());
    let audited: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    for event in &events {
        let row = audited.iter().find(|row| row["id"] == event["id"]).unwrap();
        assert_eq!((&row["kind"], &row["reference"]), (&event["kind"], &event["reference"]));
    }
    assert!(
        [",payment,'=1+1\n", ",withdrawal,fee\n", ",order,0xfe", ",pay_back,0xff"]
            .iter()
            .all(|it| table.contains(it)),
        "{table}"
    );

    let bobs = rig.run("pass --dir . --name bob").expect(0).stdout;
    let others = rig.devnet.operator_token(0).unwrap();
    for path in ["events", "statement", &format!("accounts/{bob}/statement")] {
        let url = format!("{}/v1/{path}", rig.node(Bank.node(1)).http);
        let bearing = |token: &str| client::new().unwrap().get(&url).bearer_auth(token.trim());
        for request in
            [rig.http().get(&url), bearing(&bobs), bearing(&others), client::new().unwrap().get(&url)]
        {
            assert!(matches!(get(request), Err(CallError::Refused(Problem { status: 401, .. }))), "{path}");
        }
    }
}

#[test]
fn no_statement_is_given_for_a_period_that_is_not_complete() {
    let mut rig = Rig::without_delivery();
    assert_eq!(rig.ask_bank("statement?to=2999-01-01").unwrap_err().code, "incomplete");
    for query in ["from=20270101", "to=31/01/2027", "from=2027-01-02&to=2027-01-01", "format=pdf"] {
        assert_eq!(rig.ask_bank(&format!("statement?{query}")).unwrap_err().status, 400, "{query}");
    }
    rig.kill(Archive, 1..3);
    rig.run("pay --dir . --from alice --to bob --amount 9").expect(0);
    let problem = rig.ask_bank("statement?wait_s=6").unwrap_err();
    assert!(problem.code == "incomplete" && problem.retry, "{problem}");
    rig.restart(Archive, 1..2);
    assert_eq!(number(&rig.statement("statement")["closing_balance"]), START + 9);
}

#[test]
fn webhooks_bring_each_payment_in_one_post_though_receiver_sender_and_bank_fail() {
    const ROWS: usize = 5000;
    let mut rig = Rig::whole();
    let (posts, attempts) = (Arc::new(Mutex::new(BTreeMap::new())), Arc::new(Mutex::new(0)));
    let (saved, counted) = (posts.clone(), attempts.clone());
    // It fails every other time, after it has taken the post.
    let receive = move |headers: HeaderMap, body: String| async move {
        let id = headers["webhook-id"].to_str().unwrap().to_owned();
        saved.lock().unwrap().entry(id).or_insert_with(BTreeSet::new).insert(body);
        let mut count = counted.lock().unwrap();
        *count += 1;
        if *count % 2 == 1 { StatusCode::BAD_GATEWAY } else { StatusCode::NO_CONTENT }
    };
    let (_runtime, line) = rig.webhook_to(axum::Router::new().fallback(receive));
    let events = || {
        let read = |bodies: &BTreeSet<String>| {
            assert_eq!(bodies.len(), 1, "an id has one body");
            serde_json::from_str::<Value>(bodies.first().unwrap()).unwrap()["events"]
                .as_array()
                .unwrap()
                .clone()
        };
        Vec::from_iter(posts.lock().unwrap().values().flat_map(read))
    };

    assert!(
        rig.run(&line.replace("bank-1.token", "bank-0.token")).expect(1).stderr.contains("operator's token")
    );
    rig.write_wages(ROWS as u64, "");
    let mut paying = Background::start(rig.devnet.dir(), PAY);
    for _ in 0..4 {
        let before = *attempts.lock().unwrap();
        let _killed = Background::start(rig.devnet.dir(), &line);
        eventually("it posts", || {
            (*attempts.lock().unwrap() > before + 1).then_some(()).or((events().len() > ROWS).then_some(()))
        });
    }
    let mut posting = Background::start(rig.devnet.dir(), &line);
    rig.kill(Bank, 1..2);
    rig.wipe(Bank, 1..2);
    rig.restart(Bank, 1..2);
    assert_eq!(paying.wait(), Some(0));
    eventually("all are posted", || (events().len() > ROWS).then_some(()));
    assert_eq!(distinct_ids(&events()).len(), 1 + ROWS);

    while_stopped(&mut rig, "rm -r $0");
    assert_eq!(posting.wait(), Some(1), "it does not guess where to go on");
}

#[test]
fn a_webhook_halves_a_post_that_is_too_large_and_keeps_a_second_sender_out() {
    let (rig, events) = (Rig::whole(), Arc::new(Mutex::new(Vec::new())));
    rig.write_wages(40, "");
    rig.run(PAY).expect(0);
    rig.follow_bank(&mut Vec::new(), 41);
    let saved = events.clone();
    let receive = move |axum::Json(page): axum::Json<Value>| async move {
        match &page["events"].as_array().unwrap()[..] {
            posted if posted.len() > 6 => StatusCode::PAYLOAD_TOO_LARGE,
            posted => {
                saved.lock().unwrap().extend_from_slice(posted);
                StatusCode::NO_CONTENT
            }
        }
    };
    let (_runtime, line) = rig.webhook_to(axum::Router::new().fallback(receive));
    let _posting = Background::start(rig.devnet.dir(), &line);
    eventually("all are posted", || (events.lock().unwrap().len() >= 41).then_some(()));
    assert!(rig.run(&line).expect(1).stderr.contains("another `tallyline webhook`"));
    assert_eq!(distinct_ids(&events.lock().unwrap()).len(), 41);
}

#[test]
fn a_webhook_never_halves_a_post_that_may_have_been_booked() {
    let rig = Rig::whole();
    rig.write_wages(7, "");
    rig.run(PAY).expect(0);
    rig.follow_bank(&mut Vec::new(), 8);
    // The receiver's answer to posts of several events, and the length of each post that it has had.
    let receiver = Arc::new(Mutex::new((StatusCode::OK, Vec::new())));
    let shared = receiver.clone();
    let receive = move |axum::Json(page): axum::Json<Value>| async move {
        let (length, mut receiver) = (page["events"].as_array().unwrap().len(), shared.lock().unwrap());
        receiver.1.push(length);
        if length > 1 { receiver.0 } else { StatusCode::OK }
    };
    let (_runtime, line) = rig.webhook_to(axum::Router::new().fallback(receive));
    let start = |answer| {
        *receiver.lock().unwrap() = (answer, Vec::new());
        Background::start(rig.devnet.dir(), &line)
    };
    let posts = |count| eventually("it posts", || receiver.lock().unwrap().1.get(..count).map(<[_]>::to_vec));

    let posting = start(StatusCode::BAD_GATEWAY);
    posts(1);
    *receiver.lock().unwrap() = (StatusCode::PAYLOAD_TOO_LARGE, Vec::new());
    assert_eq!(posts(3), [8; 3], "after an answer that does not say");
    drop(posting);
    let posting = start(StatusCode::PAYLOAD_TOO_LARGE);
    assert_eq!(posts(3), [8; 3], "after a kill");

    receiver.lock().unwrap().0 = StatusCode::OK;
    let state = rig.devnet.dir().join("hook.json");
    let saved = |word: &str| {
        eventually("the answer is saved", || {
            fs::read_to_string(&state).ok()?[2..].starts_with(word).then_some(())
        })
    };
    saved("accepted");
    drop(posting);
    let posting = start(StatusCode::PAYLOAD_TOO_LARGE);
    rig.run("pay --dir . --from alice --to bob --amount 5").expect(0);
    assert_eq!(posts(1), [1], "an accepted post is not sent again");
    drop(posting);
}

#[test]
fn a_webhook_halves_a_post_on_which_its_receiver_has_hung_up_unread() {
    let rig = Rig::whole();
    rig.write_wages(7, "");
    rig.run(PAY).expect(0);
    rig.follow_bank(&mut Vec::new(), 8);
    let listener = rig.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let _posting = Background::start(rig.devnet.dir(), &rig.webhook_line(&listener));
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let refuse = move |axum::Json(page): axum::Json<Value>| async move {
        _ = tell.send(page["events"].as_array().unwrap().len());
        StatusCode::PAYLOAD_TOO_LARGE
    };
    let lengths = async {
        listener.accept().await.unwrap().0.peek(&mut [0]).await.unwrap();
        tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(refuse)).await });
        [told.recv().await, told.recv().await]
    };
    assert_eq!(
        rig.runtime.block_on(async { tokio::time::timeout(PATIENCE, lengths).await }),
        Ok([Some(8), Some(4)])
    );
}
