//! One node of every role, running in this process, so that the fuzzer sees what their real ports reach.
//!
//! A node that stops is a finding. Keys come from a fixed seed, so a corpus stays good from run to run.

use std::sync::LazyLock;
use std::time::Duration;

use tallyline_devnet::{Devnet, Node, Plan, Role};
use tallyline_protocol::{Amount, Reference};
use tallyline_service::{NodeConfig, Problem, Shutdown};
use tallyline_wallet::{Wallet, WalletOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

/// What Alice has paid Bob before the fuzzing starts.
pub const PAID: [u64; 3] = [1, 2, 3];
/// Enough for any answer but a stream's, or one that waits for news.
const PATIENCE: Duration = Duration::from_millis(50);

pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

pub static DEVNET: LazyLock<Devnet> = LazyLock::new(|| {
    let devnet = lay_out(1);
    RUNTIME.block_on(async {
        devnet.nodes().iter().for_each(start);
        for node in devnet.nodes() {
            wait_ready(node).await;
        }
        let (alice, bob) = (devnet.wallet("alice"), Wallet::account_in(devnet.wallet("bob")).unwrap());
        let wallet = Wallet::open(alice, devnet.network().clone(), WalletOptions::default()).await.unwrap();
        for amount in PAID {
            wallet.pay(bob, Amount(amount), Reference::EMPTY).await.unwrap();
        }
    });
    devnet
});

/// A network in a new temporary folder, with nothing running.
pub fn lay_out(archives: usize) -> Devnet {
    let unlimited = |role| (role, "http.requests_per_second = 0".parse().unwrap());
    let tuning = Role::ALL.map(unlimited).into();
    let plan = Plan { validators: 1, gateways: 1, archives, seed: Some(1), tuning, ..Plan::default() };
    Devnet::create(tempfile::tempdir().unwrap().keep(), &plan).unwrap()
}

/// The running node of a role.
pub fn node(role: Role) -> &'static Node {
    DEVNET.node(role.node(0)).unwrap()
}

/// Runs a node for as long as the process lasts.
pub fn start(node: &Node) {
    macro_rules! run {
        ($role:ident $(, $create:ident)?) => {{
            let config = $role::Config::load(&node.config).unwrap();
            $($role::$create(&config).unwrap();)?
            let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
            std::thread::spawn(move || {
                panic!("a node stopped: {:?}", runtime.block_on($role::run(config, Shutdown::new())))
            });
        }};
    }
    match node.id.role {
        Role::Witness => run!(tallyline_witness, create_log),
        Role::Validator => run!(tallyline_validator, create_log),
        Role::Gateway => run!(tallyline_gateway),
        Role::Archive => run!(tallyline_archive),
        Role::Bank => run!(tallyline_bank),
        Role::Delivery => run!(tallyline_delivery),
    }
}

async fn wait_ready(node: &Node) {
    while get(node, "/ready").await.is_none() {
        sleep(PATIENCE).await;
    }
}

/// Sends bytes to a node's HTTP port, and returns the status and body of the first answer, if one comes whole.
pub async fn exchange(node: &Node, request: &[u8]) -> Option<(u16, Vec<u8>)> {
    let mut socket = TcpStream::connect(node.http_listen).await.ok()?;
    // Otherwise the machine would run out of ports.
    socket.set_zero_linger().unwrap();
    socket.write_all(request).await.ok()?;
    let mut answer = Vec::new();
    while timeout(PATIENCE, socket.read_buf(&mut answer)).await.ok()?.ok()? > 0 {
        let text = String::from_utf8_lossy(&answer);
        let Some((head, _)) = text.split_once("\r\n\r\n") else { continue };
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "))?.parse().unwrap();
        if let Some(body) = answer[head.len() + 4..].get(..length) {
            return Some((head[9..12].parse().unwrap(), body.to_vec()));
        }
    }
    None
}

/// The body of a successful `GET`.
pub async fn get(node: &Node, path: &str) -> Option<Vec<u8>> {
    let (status, body) = exchange(node, format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await?;
    (status == 200).then_some(body)
}

/// Sends a head and a body, which are split at the first empty line, and checks that any refusal is a problem
/// document that blames the client or says to retry. Returns the body of a success.
pub fn call(role: Role, input: &[u8]) -> Option<Vec<u8>> {
    let split = input.windows(2).position(|pair| pair == b"\n\n");
    let (head, body) = split.map_or((input, &[][..]), |at| (&input[..at], &input[at + 2..]));
    let request = [head, format!("\ncontent-length: {}\n\n", body.len()).as_bytes(), body].concat();
    let node = node(role);
    let (status, body) = RUNTIME.block_on(exchange(node, &request))?;
    assert!(status < 500 || matches!(status, 501 | 503 | 505), "{status}");
    // What is not HTTP at all is refused with no body.
    if status >= 400 && !body.is_empty() {
        let problem: Problem = serde_json::from_slice(&body).unwrap();
        assert!(problem.status == status && problem.code != "damaged", "{problem}");
    }
    (status == 200).then_some(body)
}
