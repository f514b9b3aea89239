//! Every HTTP route of every server, as its own OpenAPI document lists them.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::json;
use tallyline_api::text::Base64;
use tallyline_devnet::Role;
use tallyline_protocol::{Account, Allowance, BankIndex, Offset, SecretKey, Terms, wire};
use tallyline_service::NodeKeys;
use tallyline_service::doors::{self, Access};

use super::{AMOUNT, ARCHIVE, REFERENCE, Scene};
use crate::amending::enact;
use crate::client::payer;
use crate::program::eventually;

impl Scene {
    /// Every way to aim a route at the payment and at `account`.
    fn urls(&self, path: &str, account: Account) -> Vec<String> {
        let (id, reference) = (self.id.to_string(), hex::encode(REFERENCE));
        let values = [
            ("{account}", account.to_string()),
            ("{bank}", account.bank.to_string()),
            ("{topic}", account.bank.to_string()),
            ("{id}", id.clone()),
            ("{root}", self.bundle.to_string()),
            ("{index}", "0".to_owned()),
            ("{name}", "opening".to_owned()),
        ];
        let url = values.iter().fold(path.to_owned(), |url, (name, value)| url.replace(name, value));
        assert!(!url.contains('{'), "this test needs a value for {url}");
        let paying = format!("payee={account}&amount={AMOUNT}");
        let queries = match path {
            "/v1/payments" => vec![
                format!("reference={reference}"),
                format!("label={reference}"),
                format!("reference={reference}&{paying}"),
                format!("label={reference}&{paying}"),
                format!("reference={reference}&cancels_of={account}"),
                format!("pays_back={id}"),
            ],
            "/v1/expiry" => vec![format!("reference={reference}&{paying}")],
            "/v1/payments/{id}" => vec![String::new(), "proof=true".to_owned()],
            "/v1/accounts/{account}/credits/{id}" => {
                vec![format!("issued_at={}", self.payment.terms.issued_at.0)]
            }
            _ if path.starts_with("/v1/banks/") && !path.ends_with("receipts") => {
                vec!["wait_ms=0".to_owned()]
            }
            _ => vec![String::new()],
        };
        queries.into_iter().map(|query| format!("{url}?{query}")).collect()
    }
}

#[test]
fn no_route_shows_a_payment_or_an_account_to_anyone_else() {
    let scene = Scene::new();
    let (mallorys, auditors) = (scene.mallory(), scene.pass("--network network.toml"));
    let nobody = Account { key: SecretKey::generate().public(), ..scene.alice };
    let servers = [
        (Role::Archive, doors::ARCHIVE),
        (Role::Bank, doors::BANK),
        (Role::Delivery, doors::DELIVERY),
        (Role::Gateway, doors::GATEWAY),
    ];
    let (alices, mut shown_to_alice) = (scene.pass_of("alice"), BTreeSet::new());
    for (role, table) in servers {
        let (node, document) = (role.node(0), scene.get(role.node(0), "/openapi.json", None).json());
        let mut unwalked = BTreeSet::from_iter(table.iter().map(|door| (door.0, door.1)));
        let paths = document["paths"].as_object().unwrap().iter();
        for (path, (method, operation)) in
            paths.flat_map(|it| it.1.as_object().unwrap().iter().map(move |op| (it.0, op)))
        {
            let method: Method = method.to_uppercase().parse().unwrap();
            let door = table.iter().find(|door| (door.0, door.1) == (method.as_str(), path));
            door.inspect(|door| _ = unwalked.remove(&(door.0, door.1)));
            let (access, what) = (door.map(|door| door.2), format!("{method} {path} of a {role:?}"));
            let is_operators = operation["security"][0].get("operator").is_some();
            assert_eq!(
                access.is_none(),
                is_operators,
                "{what} must be in its table of doors, or be the operator's"
            );
            let ask = |url: &str, pass| scene.ask(node, method.clone(), url, pass, None);
            let unknown = scene.urls(path, nobody);
            for (url, unknown) in
                [scene.alice, scene.bob].iter().flat_map(|it| scene.urls(path, *it).into_iter().zip(&unknown))
            {
                for (pass, status) in
                    [(None, 401), (Some(&*mallorys), 403), (Some(&alices[..alices.len() - 2]), 401)]
                {
                    let answer = ask(&url, pass);
                    assert_eq!(scene.leak_in(&answer.body), None, "{what}");
                    let says_only_no =
                        matches!(access, Some(Access::Account | Access::Bank | Access::Members))
                            || ((role, &method) == (Role::Archive, &Method::GET)
                                && ["/v1/payments", "/v1/expiry"].contains(&&**path));
                    if says_only_no {
                        assert_eq!(answer.status, status, "{what}: {url}");
                        assert!(
                            answer.json()["detail"].as_str().unwrap().contains("tallyline pass"),
                            "{what}"
                        );
                        assert_eq!(answer, ask(unknown, pass), "{what} tells whether the account exists");
                    }
                    assert!(access.is_some() || answer.status == 401, "{what}");
                }
            }
            for url in scene.urls(path, scene.alice).iter().filter(|_| access.is_some()) {
                let [hers, theirs] = [&alices, &auditors].map(|pass| ask(url, Some(pass)));
                assert!(
                    access != Some(Access::Account) || ![401, 403].contains(&hers.status),
                    "{what}: {}",
                    hers.json()
                );
                let is_the_banks_own = role == Role::Bank && access == Some(Access::Account);
                assert_eq!(
                    [401, 403].contains(&theirs.status),
                    is_the_banks_own,
                    "{what}: {}",
                    theirs.json()
                );
                shown_to_alice.extend(scene.leak_in(&hers.body).map(|_| path.clone()));
            }
        }
        // The explorer's page is a constant.
        unwalked.remove(&("GET", "/"));
        assert!(unwalked.is_empty(), "a {role:?} does not describe {unwalked:?}");
    }
    // So the search for leaks does find what is there.
    for path in [
        "accounts/{account}",
        "accounts/{account}/settled",
        "payments/{id}",
        "payments/{id}/receipt",
        "payments/{id}/endorsement",
    ] {
        assert!(shown_to_alice.contains(&format!("/v1/{path}")), "{shown_to_alice:?}");
    }
    for node in scene.rig.devnet.nodes() {
        assert_eq!(scene.leak_in(&scene.get(node.id, "/metrics", None).body), None, "{}", node.id);
    }
}

#[test]
fn a_proof_of_death_shows_a_rival_only_to_the_payer() {
    let scene = Scene::new();
    let (rig, mallorys) = (&scene.rig, scene.mallory());
    let (network, key) = (rig.devnet.network(), rig.devnet.customers().unwrap().remove(0).key);
    let payee = tallyline_wallet::Wallet::account_in(rig.devnet.wallet("mallory")).unwrap();
    let rival = Terms { payee, ..scene.payment.terms }.sign(network, &key);
    let body = json!({"payment": Base64(wire::encode(&rival))});
    let look_up = |pass| scene.ask(ARCHIVE, Method::POST, "/v1/payments/lookup", pass, Some(&body));
    let alices = scene.pass_of("alice");
    eventually("it is dead", || (look_up(Some(&alices)).json()["state"] == "dead").then_some(()));
    assert_eq!([look_up(None).status, look_up(Some(&mallorys)).status], [401, 403]);
    let refusal = rig.submit(0, &rival).unwrap_err();
    assert_eq!((&*refusal.code, refusal.extensions.get("proof")), ("overlaps", None));
    let refusal = scene.ask(ARCHIVE, Method::POST, "/v1/payments", None, Some(&body)).json();
    assert_eq!((&refusal["code"], refusal.get("proof")), (&json!("overlaps"), None));
}

#[test]
fn an_archive_s_metrics_show_the_banks_positions_only_to_members() {
    let scene = Scene::new();
    let (mallorys, auditors) = (scene.mallory(), scene.pass("--network network.toml"));
    let metrics = |pass| String::from_utf8(scene.get(ARCHIVE, "/metrics", pass).body).unwrap();
    let position = format!("net_position{{bank=\"1\"}} {AMOUNT}.0");
    eventually("an auditor sees it", || metrics(Some(&auditors)).contains(&position).then_some(()));
    for shown in [metrics(None), metrics(Some(&mallorys))] {
        assert!(shown.contains("tallyline_ready 1") && shown.ends_with("# EOF\n"), "{shown}");
        assert!(!shown.contains("net_position"), "{shown}");
    }
}

/// Such a payment is valid whoever signs its allowance, so anyone can send one in any account's name.
#[test]
fn a_forged_allowance_of_an_added_bank_does_not_tell_how_much_an_account_has_spent() {
    let scene = Scene::new();
    let (rig, network) = (&scene.rig, scene.rig.devnet.network());
    rig.run("member init --dir west --name west --bank host --one-disk").expect(0);
    enact(rig, "--add west/public.toml").expect(0);
    enact(rig, "--resume 2").expect(0);
    let bank = NodeKeys::load(rig.devnet.dir().join("west/bank.key")).unwrap().signing;
    let mut terms = rig.terms(0, 100);
    terms.payer.bank = BankIndex(2);
    terms.allowance = Allowance::issue(network, &bank, &terms.payer, Offset(1000));
    let paid = rig.submit(0, &terms.sign(network, &payer())).unwrap().id();
    let status = || scene.get(ARCHIVE, &format!("/v1/payments/{paid}"), None).json();
    eventually("every validator has it", || (status()["votes"] == 6).then_some(()));

    let stranger = SecretKey::generate();
    terms.allowance.signer = Some(stranger.public());
    for bank in [BankIndex(0), BankIndex(9)] {
        let told = |offset| {
            let (offset, payee) = (Offset(offset), Account { bank, ..terms.payee });
            let forged = Terms { offset, known: offset, payee, ..terms }.sign(network, &stranger);
            let answer = rig.offer(0, &[forged]).unwrap();
            let body = json!({"payment": Base64(wire::encode(&forged))});
            let found = scene.ask(ARCHIVE, Method::POST, "/v1/payments/lookup", None, Some(&body));
            let by_gateway = rig.submit(0, &forged).unwrap_err().code;
            (answer.vote.is_some(), answer.refusals, found.status, found.json()["noes"].take(), by_gateway)
        };
        assert_eq!([told(0), told(99)], [told(100), told(100)]);
    }
}
