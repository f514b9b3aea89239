//! Tokens that may do only some things, and replacing them while the bank runs.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::{Value, json};

use super::*;

const READ: &str = "a-token-that-only-reads";
const MONEY: &str = "a-token-that-only-moves-money";
const CONTROL: &str = "a-token-that-only-controls-accounts";

impl Rig {
    async fn with_scopes() -> Self {
        let mut rig = Self::start().await;
        let file = |token: &str| {
            let path = rig.config.operator_token.with_extension(token.len().to_string());
            write_private(&path, format!("{token}\r\n")).unwrap();
            Some(path)
        };
        let files = [READ, MONEY, CONTROL].map(file);
        [rig.config.read_token, rig.config.money_token, rig.config.control_token] = files;
        rig.restart_without(&[]).await;
        rig
    }

    async fn status(&self, token: &str, method: Method, path: &str, body: String) -> u16 {
        let request = self.http.request(method, format!("http://{}{path}", self.config.http.listen));
        request.bearer_auth(token).body(body).send().await.unwrap().status().as_u16()
    }
}

/// A new route of the operator's fails here until it is listed.
#[tokio::test]
async fn each_route_takes_only_the_tokens_of_its_scope() {
    let rig = Rig::with_scopes().await;
    let (document, mut count) = (rig.json(Method::GET, "/openapi.json", String::new()).await, 0);
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, _) in methods.as_object().unwrap().iter().filter(|(_, it)| it["security"] != Value::Null)
        {
            let wanted: &[&str] = match (method.as_str(), path.trim_start_matches("/v1/accounts/{account}")) {
                ("get", "/v1/accounts" | "/v1/events" | "/v1/statement" | "/statement") => &[READ],
                ("get", "/deposits/{name}" | "/withdrawals/{name}") => &[READ, MONEY],
                ("put", "/deposits/{name}" | "/withdrawals/{name}" | "/returns/{id}") => &[MONEY],
                ("put" | "delete", "" | "/frozen" | "/signer" | "/daily-limit") => &[CONTROL],
                ("post", "/v1/orders") => &[MONEY, CONTROL],
                other => panic!("{other:?} has no scope here"),
            };
            // Every such request is malformed, so one that passes changes nothing.
            let (method, path) =
                (method.to_uppercase().parse::<Method>().unwrap(), format!("{path}?x=1&limit=x"));
            let mut passed = BTreeSet::new();
            for token in [TOKEN, READ, MONEY, CONTROL] {
                passed.extend(
                    (rig.status(token, method.clone(), &path, String::new()).await != 403).then_some(token),
                );
            }
            assert_eq!(passed, BTreeSet::from_iter([wanted, &[TOKEN]].concat()), "{method} {path}");
            assert_eq!(rig.status("a token that is nobody's", method, &path, String::new()).await, 401);
            count += 1;
        }
    }
    assert!(count >= 16);
}

#[tokio::test]
async fn many_orders_are_refused_whole_if_one_is_out_of_scope() {
    let rig = Rig::with_scopes().await;
    let lines = [
        json!({"deposit": rig.sample.account(0), "name": "cash", "amount": "5"}),
        json!({"open": rig.sample.account(3)}),
    ];
    let post = async |token| {
        rig.status(token, Method::POST, "/v1/orders", format!("{}\n{}", lines[0], lines[1])).await
    };
    assert_eq!([post(MONEY).await, post(CONTROL).await], [403, 403]);
    assert_eq!(
        (rig.state(0).await.unwrap().limit, code(rig.state(3).await)),
        (1000, "unknown_account".to_owned())
    );
    write_private(rig.config.control_token.as_ref().unwrap(), format!("{CONTROL}\n\n{MONEY}")).unwrap();
    assert_eq!(post(MONEY).await, 200);
    assert_eq!([rig.state(0).await.unwrap().limit, rig.state(3).await.unwrap().limit], [1005, 0]);
}

#[tokio::test]
async fn a_token_is_replaced_or_revoked_from_the_next_request_on() {
    let (mut rig, new) = (Rig::with_scopes().await, "the-token-that-takes-its-place");
    let works =
        async |rig: &Rig, token| rig.status(token, Method::GET, "/v1/accounts", String::new()).await == 200;
    for (file, old) in [
        (rig.config.read_token.clone().unwrap(), READ),
        (rig.config.operator_token.clone(), "the-operators-old-token"),
    ] {
        let steps = [
            (old.to_owned(), [true, false]),
            (format!("{old}\n{new}"), [true, true]),
            (new.to_owned(), [false, true]),
        ];
        for (text, wanted) in
            steps.into_iter().chain([(format!("{new}\nshort"), [false; 2]), (old.to_owned(), [true, false])])
        {
            write_private(&file, text).unwrap();
            assert_eq!([works(&rig, old).await, works(&rig, new).await], wanted);
        }
        std::fs::remove_file(&file).unwrap();
        assert!(!works(&rig, old).await);
        write_private(&file, "").unwrap();
    }
    std::fs::remove_file(rig.config.read_token.as_ref().unwrap()).unwrap();
    // A bank needs no token that may do everything, and no file that has been removed.
    rig.restart_without(&[]).await;
    assert_eq!(rig.deposit(0, "cash", 5, MONEY).await.unwrap().limit, 1005);
    assert_eq!(code(rig.deposit(0, "more", 5, "").await), "unauthorized");
}

#[tokio::test]
async fn a_comment_is_no_token_and_a_line_that_is_more_than_a_token_is_named() {
    let rig = Rig::with_scopes().await;
    let (file, comment) = (rig.config.money_token.clone().unwrap(), "# the core banking system");
    write_private(&file, format!("\u{feff}{comment}\r\n#{READ}-once\n# old\n {MONEY} \n")).unwrap();
    for token in [comment, &format!("#{READ}-once")] {
        assert_eq!(code(rig.deposit(0, "cash", 5, token).await), "unauthorized");
    }
    assert_eq!(rig.deposit(0, "cash", 5, MONEY).await.unwrap().limit, 1005);
    write_private(&rig.config.operator_token, format!("a note with no mark before it\n{READ}")).unwrap();
    assert_eq!(code(rig.deposit(0, "cash", 5, "a note with no mark before it").await), "unauthorized");
    write_private(&rig.config.operator_token, TOKEN).unwrap();
    for line in [
        format!("\"{MONEY}\""),
        format!("TOKEN={MONEY}"),
        format!("{MONEY} # note"),
        format!("{MONEY}\u{200b}x"),
    ] {
        write_private(&file, format!("{comment}\n{line}")).unwrap();
        assert!(tallyline_bank::Tokens::load(&rig.config).err().unwrap().to_string().contains("on line 2"));
    }
}
