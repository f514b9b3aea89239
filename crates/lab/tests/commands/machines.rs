//! The commands for several machines, with loopback addresses standing in for them.

use std::time::{SystemTime, UNIX_EPOCH};

use tallyline_devnet::{Devnet, Plan, Role};

use crate::lab::{Background, Lab};

#[test]
fn witnesses_go_on_another_machine_of_their_validators_group() {
    let lab = Lab::offline();
    let groups = "--on validator=n8..9 --on validator=n10,far --on gateway=g --archives 0";
    lab.json(&format!("plan --dir net --validators 8 {groups}"), 0);
    let devnet = Devnet::open(lab.folder.path().join("net")).unwrap();
    let hosts = |role: Role| [0, 1, 2, 4, 7].map(|index| devnet.node(role.node(index)).unwrap().host.clone());
    assert_eq!(hosts(Role::Validator), ["n8", "n8", "n9", "n10", "far"]);
    assert_eq!(hosts(Role::Witness), ["n9", "n9", "n8", "far", "n10"]);
}

#[test]
fn a_slow_machine_can_be_given_fewer_validators() {
    let lab = Lab::offline();
    lab.json("plan --dir net --validators 6 --on validator=a:3,b:0,c:1,d:2 --on gateway=g --archives 0", 0);
    let devnet = Devnet::open(lab.folder.path().join("net")).unwrap();
    let hosts =
        |role: Role| (0..6).map(|index| devnet.node(role.node(index)).unwrap().host.clone()).collect();
    assert_eq!([Role::Validator, Role::Witness].map::<_, String>(hosts), ["aaacdd", "bcddab"]);
}

#[test]
fn a_sampled_history_passes_and_fails_when_a_readers_census_is_changed() {
    let lab = Lab::with_network();
    let load = "--rate 200 --seconds 2 --mischief-percent 10 --patience-s 120";
    let report = lab.json(&format!("run --validators 1 --readers 1 {load} --sample 8 --history seen"), 0);
    let check = &report["check"];
    assert_eq!(check["census"]["receipts"], report["honest"]);
    assert!((1..200).contains(&check["honest"].as_u64().unwrap()));

    let path = lab.folder.path().join("seen/reader-0.jsonl");
    let history = std::fs::read_to_string(&path).unwrap();
    let (before, _) = history.rsplit_once("\"sum\":").unwrap();
    std::fs::write(&path, format!("{before}\"sum\":1}}\n")).unwrap();
    assert_eq!(lab.json("check seen", 1)["broken"]["P8"], 1);
}

#[test]
fn machines_that_plan_alone_form_one_network_and_their_shards_merge() {
    let lab = Lab::with_network();
    // This devnet never runs. It keeps a stretch of free ports from other tests.
    let ports = Devnet::create(lab.folder.path().join("ports"), &Plan::default()).unwrap();
    let base_port = ports.plan().base_port.unwrap();
    let groups = "--on validator=127.0.0.1..2 --on gateway=127.0.0.1..2 --archives 0";
    let mut hosts = [1, 2].map(|n| {
        lab.json(&format!("plan --dir net{n} --validators 6 --base-port {base_port} {groups}"), 0);
        Background::start(
            &lab,
            &format!("host --dir net{n} --host 127.0.0.{n} --skew 0=2000 --save host{n}.json"),
        )
    });
    hosts.iter_mut().for_each(Background::ready);

    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 2;
    let load = "load --network net1/network.toml --rate 100 --seconds 2 --patience-s 120";
    let shard = |n| format!("{load} --shard {n}/2 --start-at {start} --history seen --save load{n}.json");
    for mut shard in [0, 1].map(|n| Background::start(&lab, &shard(n))) {
        assert!(shard.0.wait().unwrap().success());
    }
    let again = lab.json(&format!("{load} --readers 1"), 0);
    assert!(again["payee_p99_ms"].is_number(), "a second run has fresh accounts, and a reader can join late");
    drop(hosts);

    let report = lab.json("merge host1.json host2.json load0.json load1.json --history seen", 0);
    assert!(report["honest_confirmed"] == 200 && report["violations"] == 0);
    assert!(report["rss_mib"]["witness"].is_number());
    assert_eq!(lab.exit_code("merge host1.json load0.json"), 2);
}
