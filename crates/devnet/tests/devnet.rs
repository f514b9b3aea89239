//! Layouts, and process handling with shell commands standing in for nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use tallyline_devnet::{Devnet, Error, Plan, Processes, Role};
use tempfile::{TempDir, tempdir};

fn create(plan: &Plan) -> (TempDir, Devnet) {
    let folder = tempdir().unwrap();
    let devnet = Devnet::create(&folder, plan).unwrap();
    (folder, devnet)
}

fn shell(script: &str) -> Vec<String> {
    ["/bin/sh", "-c", script].map(str::to_owned).into()
}

#[test]
fn a_seeded_plan_gives_the_same_network_anywhere() {
    let far = Role::Validator.node(1);
    let plan = Plan {
        seed: Some(7),
        base_port: Some(9000),
        key_only_banks: 3,
        hosts: [(far, "far.example".to_owned())].into(),
        ..Plan::default()
    };
    let ((folder, here), (_other, there)) = (create(&plan), create(&plan));
    assert_eq!(here.network().file(), there.network().file());
    assert_ne!(here.network().id(), create(&Plan { seed: None, ..plan.clone() }).1.network().id());
    assert_eq!(here.keys(Role::Bank.node(4)).unwrap().signing.public(), here.network().file().banks[4].key);

    let reopened = Devnet::open(&folder).unwrap();
    assert_eq!(*reopened.plan(), plan);
    let node = reopened.node(far).unwrap();
    assert_eq!(
        (node.address.as_str(), node.listen.to_string().as_str()),
        ("far.example:9021", "0.0.0.0:9021")
    );
    assert!(matches!(Devnet::create(&folder, &plan), Err(Error::Occupied(_))));
}

#[test]
fn devnets_on_one_machine_share_no_port() {
    let devnets: Vec<_> = (0..12).map(|_| create(&Plan { validators: 1, ..Plan::default() })).collect();
    let ports: Vec<_> =
        devnets.iter().flat_map(|(_, it)| it.nodes()).map(|node| node.listen.port()).collect();
    assert_eq!(ports.iter().collect::<BTreeSet<_>>().len(), ports.len());
    let too_high = Plan { base_port: Some(65_500), ..Plan::default() };
    assert!(matches!(Devnet::create(tempdir().unwrap(), &too_high), Err(Error::NoPorts(_))));
}

#[test]
fn tuning_is_merged_into_one_role_s_configs() {
    let tuning = [(Role::Gateway, toml::toml! { http = { requests_per_second = 9 } })].into();
    let (_folder, devnet) = create(&Plan { tuning, ..Plan::default() });
    let http = |role: Role| {
        let config: toml::Table =
            tallyline_service::config::load(&devnet.node(role.node(0)).unwrap().config).unwrap();
        config["http"].as_table().unwrap().keys().cloned().collect::<Vec<_>>()
    };
    assert_eq!(http(Role::Gateway), ["listen", "requests_per_second"]);
    assert_eq!(http(Role::Archive), ["listen"]);
}

#[tokio::test]
async fn a_node_that_fails_to_start_is_quoted() {
    let (_folder, devnet) = create(&Plan::default());
    let mut processes = Processes::new("unused").unwrap();
    processes.start_with(&devnet.nodes()[0], shell("echo the disk is on fire >&2; exit 1")).unwrap();
    let error = processes.wait_ready(Duration::from_secs(60)).await.unwrap_err().to_string();
    assert!(error.contains("witness-0") && error.contains("the disk is on fire"), "{error}");
}

#[tokio::test]
async fn nodes_can_be_killed_and_restarted_and_go_with_their_parent() {
    let (_folder, devnet) = create(&Plan::default());
    let node = &devnet.nodes()[0];
    let mut processes = Processes::new("unused").unwrap();
    let alive = |pid: u32| {
        rustix::process::test_kill_process(rustix::process::Pid::from_raw(pid as i32).unwrap()).is_ok()
    };
    processes.start_with(node, shell("exec sleep 600")).unwrap();
    let first = processes.pid(node.id).unwrap();
    assert!(matches!(processes.restart(node.id), Err(Error::Running(_))));

    processes.kill(node.id).unwrap();
    assert!(!alive(first) && processes.reap().is_empty() && processes.manifest().nodes.is_empty());
    processes.restart(node.id).unwrap();
    processes.pause(node.id).unwrap();
    let second = processes.pid(node.id).unwrap();
    assert!(alive(second));
    drop(processes);
    assert!(!alive(second));
}

/// The test runs itself as a child, to read what is printed.
#[test]
fn a_death_that_nobody_asked_about_is_printed_with_its_status_and_last_words() {
    const AS_CHILD: &str = "TALLYLINE_TEST_DEATHS";
    if std::env::var_os(AS_CHILD).is_some() {
        return let_three_nodes_die();
    }
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    let said = child.args(["a_death_that_nobody", "--nocapture"]).env(AS_CHILD, "1").output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    for index in 0..3 {
        let death = format!("witness-{index} ended with exit status: 7; its last words were:\non fire");
        assert_eq!(said.matches(&death).count(), 1, "{said}");
    }
}

/// One is then killed, one started again, and one dropped.
fn let_three_nodes_die() {
    use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
    let (_folder, devnet) = create(&Plan::default());
    let mut processes = Processes::new("unused").unwrap();
    let nodes = [0, 1, 2].map(|index| devnet.node(Role::Witness.node(index)).unwrap());
    for node in nodes {
        processes.start_with(node, shell("echo on fire >&2; exit 7")).unwrap();
        let pid = Pid::from_raw(processes.pid(node.id).unwrap() as i32).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    }
    processes.kill(nodes[0].id).unwrap();
    processes.start_with(nodes[1], shell("exec sleep 600")).unwrap();
}
