//! The alert rules and the dashboard ask only for metrics that nodes really have.

use tallyline_devnet::{Probe, Role};

use crate::program::eventually;
use crate::rig::Rig;

const QUERIES: [&str; 2] = [
    include_str!("../../../../deploy/prometheus/alerts.yml"),
    include_str!("../../../../deploy/grafana/dashboard.json"),
];

#[test]
fn every_metric_that_is_queried_is_served() {
    let rig = Rig::whole();
    rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);
    rig.submit(0, &rig.payment(0, 0)).unwrap_err();
    let scrape =
        |node: &tallyline_devnet::Node| rig.runtime.block_on(Probe::new().metrics(&node.http)).unwrap();
    let served: String = rig.devnet.nodes().iter().map(scrape).collect();

    let names = |text: &str| -> Vec<String> {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        words.filter(|word| word.starts_with("tallyline_")).map(str::to_owned).collect()
    };
    // A comment names a family, which no query can select.
    let samples: Vec<_> = served.lines().filter(|line| !line.starts_with('#')).collect();
    let (served, queried) = (names(&samples.join("\n")), names(&QUERIES.concat()));
    let missing: Vec<_> = queried.iter().filter(|name| !served.contains(name)).collect();
    assert!(!queried.is_empty() && missing.is_empty(), "no node serves {missing:?}");
}

#[test]
fn an_archive_shows_each_bank_s_net_position() {
    let rig = Rig::whole();
    rig.run("pay --dir . --from alice --to bob --amount 100").expect(0);
    rig.run("pay --dir . --from bob --to alice --amount 30").expect(0);
    let expected = [r#"archive_net_position{bank="0"} -70.0"#, r#"archive_net_position{bank="1"} 70.0"#];
    eventually("the positions are there", || {
        let served =
            rig.runtime.block_on(Probe::new().metrics(&rig.node(Role::Archive.node(0)).http)).unwrap();
        expected.iter().all(|line| served.contains(line)).then_some(())
    });
}

#[test]
fn a_validator_that_is_confined_to_one_core_checks_one_batch_at_a_time() {
    let (rig, validator) = (Rig::bare(), Role::Validator.node(0));
    let pid = rig.processes.pid(validator).unwrap().to_string();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let core = allowed.trim().split(['-', ',']).next().unwrap();
    let mut confine = std::process::Command::new("taskset");
    confine.args(["--all-tasks", "--cpu-list", "--pid", core, &pid]);
    crate::program::finish(confine).expect(0);
    eventually("it has noticed", || {
        let served = rig.runtime.block_on(Probe::new().metrics(&rig.node(validator).http)).ok()?;
        served.contains("validator_verify_threads 1\n").then_some(())
    });
}

#[test]
fn every_alert_has_a_receiver() {
    let (prometheus, alertmanager) = (
        include_str!("../../../../deploy/prometheus/prometheus.yml"),
        include_str!("../../../../deploy/prometheus/alertmanager.yml"),
    );
    assert!(prometheus.contains("alertmanagers:"));
    for rule in QUERIES[0].split("- alert: ").skip(1) {
        let severity =
            rule.split_once("severity: ").and_then(|(_, rest)| rest.split([' ', ',']).next()).unwrap();
        assert!(
            ["receiver", "name"].iter().all(|key| alertmanager.contains(&format!("{key}: {severity}"))),
            "{rule}"
        );
    }
}
