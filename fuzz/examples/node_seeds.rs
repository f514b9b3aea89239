//! Writes honest requests, answers and files under `corpus/`, for the targets that run nodes to start from.

use serde_json::json;
use tallyline_api::archive::History;
use tallyline_api::text::Base64;
use tallyline_chain::Entry;
use tallyline_devnet::Role;
use tallyline_fuzz::nodes::{DEVNET, RUNTIME, get, node};
use tallyline_fuzz::write;
use tallyline_protocol::wire::*;
use tallyline_protocol::*;
use tallyline_service::{Clock, SystemClock};
use tokio::io::AsyncReadExt;

/// One of Alice's. It gets yeses for an hour, and noes in later runs.
fn payment(offset: u64) -> Payment {
    let (network, customers) = (DEVNET.network(), DEVNET.customers().unwrap());
    let (payer, bank) = (customers[0].account, DEVNET.keys(Role::Bank.node(0)).unwrap().signing);
    let (range, allowance) = (
        Range { start: Offset(offset), end: Offset(offset + 5) },
        Allowance::issue(network, &bank, &payer, Offset(1000)),
    );
    let terms = Terms::new(network, payer, customers[1].account, range, SystemClock.now(), allowance);
    terms.sign(network, &customers[0].key)
}

fn conversation<T: serde::Serialize>(node: u8, messages: &[T]) -> Vec<u8> {
    let frames = messages.iter().flat_map(|message| [&encode(message)[..], &[0xee; 4]].concat());
    [node].into_iter().chain(frames).collect()
}

fn write_requests() {
    let (network, first) = (DEVNET.network(), ValidatorIndex(0));
    let key = DEVNET.keys(Role::Validator.node(0)).unwrap().signing;
    let newest_seal = Some(Entry::genesis(first).head.sign(network, &key).seal);
    let greeting = Greeting { network: network.id(), newest_seal, newest_vote: None, submits: true };
    let bundle = Bundle::new(network, vec![payment(0), payment(100)]);
    let to_validator = [
        ToValidator::Submit(bundle.root(), bundle.body().clone()),
        ToValidator::Follow(Start::At(Sequence(1))),
        ToValidator::Follow(Start::Before(Timestamp(1))),
        ToValidator::GetBodies(vec![(Sequence(9), bundle.root())]),
        ToValidator::Propose(Proposal::new(Round(1), &bundle).into()),
        ToValidator::Archived(Sequence(3)),
    ];
    let to_archive = [
        ToArchive::NewestSeal(first),
        ToArchive::Heads,
        ToArchive::Records(first, Sequence(2)),
        ToArchive::Bodies(vec![bundle.root()]),
        ToArchive::RecordsSince(first, sample::Sample::EPOCH),
        ToArchive::Deaths(bundle.ids().to_vec()),
        ToArchive::Receipts(bundle.ids().to_vec()),
    ];
    let greeted = |request| conversation(0, &[ToValidator::Greeting(greeting.clone().into()), request]);
    let others = [
        conversation(1, &[ToGateway::Submit(Default::default(), bundle.payments().to_vec())]),
        conversation(2, &to_archive),
    ];
    write("requests", to_validator.map(greeted).into_iter().chain(others));
}

fn write_http(history: &History, receipt: &[u8]) {
    let send = |line: &str, body| format!("{line} HTTP/1.1\ncontent-type: application/json\n\n{body}");
    let ask = |path: &str| format!("GET {path} HTTP/1.1\naccept: application/octet-stream\nlast-event-id: 0");
    let submission = |offset| json!({ "payment": Base64(encode(&payment(offset))) });
    let submissions = [0, 100].map(|offset| send("POST /v1/payments", submission(offset)));
    write(
        "http_gateway",
        submissions.into_iter().chain(["/v1/network", "/openapi.json", "/metrics"].map(ask)),
    );

    let (id, Terms { payer, payee, .. }) = (history.payments[0].id, payment(0).terms);
    let feed = RUNTIME.block_on(get(node(Role::Archive), "/v1/banks/1/feed")).unwrap();
    let cursor = serde_json::from_slice::<serde_json::Value>(&feed).unwrap()["cursor"].take();
    let (cursor, page) = (cursor.as_str().unwrap(), history.next.as_deref().unwrap());
    let request = PaymentRequest::new(&[7; 32], payee, Amount(5), "tea", SystemClock.now(), 1).unwrap();
    let reference = json!(request.reference);
    let paths = [
        format!("/v1/accounts/{payer}/settled?from=1"),
        format!("/v1/expiry?payee={payee}&amount=5&reference={}", reference.as_str().unwrap()),
        format!("/v1/accounts/{payer}/payments?direction=outgoing&limit=1&cursor={page}"),
        format!("/v1/accounts/{payee}/payments?direction=incoming&limit=2"),
        format!("/v1/accounts/{payee}/incoming?cursor={cursor}"),
        format!("/v1/banks/1/feed?cursor={cursor}&wait_ms=0"),
        format!("/v1/bundles/{id}"),
        format!("/v1/payments?reference=3137&limit=1&cursor={page}"),
    ];
    let about =
        ["", "/receipt", "/death", "/votes", "/endorsement"].map(|what| format!("/v1/payments/{id}{what}"));
    let fixed = ["/v1/status", "/v1/positions", "/v1/evidence", "/v1/validators/0/log?from=1&limit=3"];
    let posts = [
        send("POST /v1/payments/lookup", submission(0)),
        send("POST /v1/receipts", json!({ "proof": Base64(receipt.to_vec().into()) })),
    ];
    write(
        "http_archive",
        paths.iter().chain(&about).map(|path| ask(path)).chain(fixed.map(ask)).chain(posts),
    );

    let token = DEVNET.operator_token(0).unwrap();
    let order = |path: String| {
        send(&format!("PUT {path}"), json!({ "amount": "7" })).replacen(
            '\n',
            &format!("\nauthorization: Bearer {token}\n"),
            1,
        )
    };
    let account = format!("/v1/accounts/{payer}");
    write("http_bank", [ask(&account), order(format!("{account}/deposits/a")), order(account)]);
}

/// A real client's hello, and a real server's answer to it.
async fn handshake() -> [Vec<u8>; 2] {
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = port.local_addr().unwrap().to_string();
    tokio::spawn(async move { tallyline_link::connect(&address, &PublicKey([1; 32]), None, 1).await });
    let (mut hello, mut answer) = (Vec::with_capacity(8192), Vec::with_capacity(8192));
    port.accept().await.unwrap().0.read_buf(&mut hello).await.unwrap();
    let mut server = tokio::net::TcpStream::connect(node(Role::Gateway).listen).await.unwrap();
    tokio::io::copy(&mut &hello[..], &mut server).await.unwrap();
    server.read_buf(&mut answer).await.unwrap();
    [hello, answer]
}

/// A certificate and its key of each kind, as text and as what the text encodes.
fn write_pem_files() {
    let kinds = [
        &rcgen::PKCS_ECDSA_P256_SHA256,
        &rcgen::PKCS_ECDSA_P384_SHA384,
        &rcgen::PKCS_ED25519,
        &rcgen::PKCS_RSA_SHA256,
    ];
    let seeds = kinds.into_iter().flat_map(|kind| {
        let key = rcgen::KeyPair::generate_for(kind).unwrap();
        let certificate = rcgen::CertificateParams::default().self_signed(&key).unwrap();
        [
            [&[0], certificate.pem().as_bytes(), &[0xee; 4], key.serialize_pem().as_bytes()].concat(),
            [&[1], &certificate.der()[..], &[0xee; 4], key.serialized_der()].concat(),
        ]
    });
    write("pem_files", seeds);
}

fn main() {
    write_pem_files();
    let (archive, payer) = (node(Role::Archive), payment(0).terms.payer);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let fetch = |path: String| RUNTIME.block_on(get(archive, &path)).unwrap();
    let history: History =
        serde_json::from_slice(&fetch(format!("/v1/accounts/{payer}/payments?limit=1"))).unwrap();
    write_http(&history, &fetch(format!("/v1/payments/{}/receipt", history.payments[0].id)));
    write_requests();
    write("handshake", RUNTIME.block_on(handshake()));
    let others =
        [archive.keys.clone(), DEVNET.wallet("alice").join("key.toml"), DEVNET.dir().join("plan.json")];
    let files = DEVNET.nodes().iter().map(|node| node.config.clone()).chain(others);
    write("config_files", files.map(|path| std::fs::read(path).unwrap()));
}
