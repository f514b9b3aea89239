//! `tallyline devnet` and `tallyline demo`, as scripts use them.

use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tallyline_devnet::{Devnet, Manifest, Role, RunningNode};

use crate::program::{Background, eventually, run, signal};

fn start(dir: &Path) -> (Background, Vec<RunningNode>) {
    let mut devnet = Background::start(dir, "devnet --dir net --gateways 1");
    let manifest = eventually("devnet.json appears", || {
        assert!(devnet.is_running());
        Manifest::load(&dir.join("net")).ok()
    });
    (devnet, manifest.nodes)
}

fn listens(node: &RunningNode) -> bool {
    TcpStream::connect(node.http.trim_start_matches("http://")).is_ok()
}

#[test]
fn a_devnet_leaves_a_dead_node_to_its_argv_and_resumes_after_a_stop() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let (mut devnet, nodes) = start(dir);
    let count = |role| nodes.iter().filter(|node| node.id.role == role).count();
    assert_eq!(Role::ALL.map(count), [6, 6, 1, 3, 2, 2]);
    assert!(run(dir, "devnet --dir net").expect(1).stderr.contains("already running"));

    let gateway = nodes.iter().find(|node| node.id.role == Role::Gateway).unwrap();
    signal(gateway.pid, Signal::KILL);
    // It may hold its other port after it has closed this one.
    let is_there = || listens(gateway) || Path::new(&format!("/proc/{}", gateway.pid)).exists();
    eventually("the gateway is gone", || (!is_there()).then_some(()));
    let mut by_hand = Background(Command::new(&gateway.argv[0]).args(&gateway.argv[1..]).spawn().unwrap());
    run(dir, "pay --dir net --from alice --to bob --amount 1000000").expect(0);
    eventually("the gateway is back", || listens(gateway).then_some(()));
    assert_eq!((by_hand.terminate(), devnet.terminate()), (Some(0), Some(0)));
    // This keeps other tests' networks off its ports while it is stopped.
    let _claim = Devnet::open(dir.join("net")).unwrap();
    assert!(!nodes.iter().any(listens));

    assert!(run(dir, "devnet --dir net --validators 7").expect(2).stderr.contains("--validators 6"));
    let (devnet, nodes) = start(dir);
    run(dir, "pay --dir net --from alice --to bob --amount 1").expect(1);
    run(dir, "pay --dir net --from bob --to alice --amount 1").expect(0);

    signal(devnet.0.id(), Signal::KILL);
    eventually("the nodes have gone with their parent", || (!nodes.iter().any(listens)).then_some(()));
}

#[test]
fn the_demo_succeeds() {
    let demo = run(Path::new("."), "demo --json").json();
    // Each bank has started, opened an account and made a deposit.
    assert!(demo["payments"] == 2 && demo["audit"]["confirmed"].as_u64() >= Some(8), "{demo}");
}

#[test]
fn a_devnet_resumes_without_a_node_that_cannot_start() {
    let folder = tempfile::tempdir().unwrap();
    let (mut devnet, before) = start(folder.path());
    assert_eq!(devnet.terminate(), Some(0));
    let broken = before.iter().find(|node| node.id == Role::Validator.node(2)).unwrap();
    std::fs::remove_dir_all(&broken.data)
        .and_then(|()| std::fs::write(&broken.data, "not a folder"))
        .unwrap();

    let (_devnet, after) = start(folder.path());
    assert!(after.len() == before.len() && !listens(broken));
    run(folder.path(), "pay --dir net --from alice --to bob --amount 1").expect(0);
}
