//! A running network that a test can break.

use std::fs;
use std::ops::Range;

use reqwest::header::AUTHORIZATION;
use tallyline_devnet::{Devnet, Node, NodeId, Plan, Probe, Processes, Role};
use tallyline_passes::Passes;
use tallyline_protocol::{Account, Holder, Pass, REVOKING_FROM};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, NodeKeys, SystemClock};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::learning_keys::founding;
use crate::program::{PATIENCE, Ran, TALLYLINE, eventually, run};

/// Six validators, of which five confirm. The fields drop in order: processes first, their folder last.
pub struct Rig {
    pub processes: Processes,
    pub devnet: Devnet,
    pub runtime: Runtime,
    _folder: TempDir,
}

impl Rig {
    /// With archives and banks.
    pub fn whole() -> Self {
        Self::start(&Plan::default())
    }

    /// The same with no delivery node, so that tills and banks hear only from the archives.
    pub fn without_delivery() -> Self {
        Self::start(&Plan { delivery: 0, ..Plan::default() })
    }

    /// With archives, and no bank to put orders in the logs.
    pub fn without_banks() -> Self {
        Self::start(&Plan { banks: 0, key_only_banks: 2, ..Plan::default() })
    }

    /// With validators and gateways alone, so that no archive can cover for them.
    pub fn bare() -> Self {
        Self::start(&Plan { archives: 0, delivery: 0, banks: 0, key_only_banks: 2, ..Plan::default() })
    }

    /// Its banks pay nothing back, since most tests pay accounts that nobody has opened.
    pub fn start(plan: &Plan) -> Self {
        let mut plan = plan.clone();
        plan.tuning.entry(Role::Bank).or_default().insert("pay_back".to_owned(), false.into());
        Self::exactly(&plan)
    }

    pub fn exactly(plan: &Plan) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let closed = plan.closed || std::env::var_os("TALLYLINE_TEST_CLOSED").is_some();
        let devnet = Devnet::create(&folder, &Plan { closed, ..plan.clone() }).unwrap();
        let mut processes = Processes::new(TALLYLINE).unwrap();
        processes.create_logs(devnet.nodes()).unwrap();
        devnet.nodes().iter().for_each(|node| processes.start(node).unwrap());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut rig = Self { processes, devnet, runtime, _folder: folder };
        rig.wait_ready();
        rig
    }

    pub fn node(&self, id: NodeId) -> &Node {
        self.devnet.node(id).unwrap()
    }

    /// The auditor's, if the network is closed.
    pub fn passes(&self) -> Passes {
        let keys = NodeKeys::load(Devnet::auditor_file(self.devnet.dir()));
        keys.map(|keys| Passes::of_member(self.devnet.network().clone(), keys.link)).unwrap_or_default()
    }

    /// A client that shows such a pass with every request.
    pub fn http(&self) -> reqwest::Client {
        let issue = |keys: NodeKeys| {
            // A pass must know of every removal.
            let known = Amendments::open(&founding(self), &self.node(Role::Validator.node(0)).data);
            Pass::issue(&known.network(), &keys.link, Holder::Member(keys.link.public()), SystemClock.now())
        };
        let pass = NodeKeys::load(Devnet::auditor_file(self.devnet.dir())).map(issue);
        let header = pass.map(|pass| (AUTHORIZATION, format!("Bearer {}", pass.to_text()).parse().unwrap()));
        reqwest::Client::builder().no_proxy().default_headers(header.into_iter().collect()).build().unwrap()
    }

    /// Waits until a node serves this URL.
    pub fn await_page(&self, url: &str) {
        let ask = async || self.http().get(url).send().await?.error_for_status();
        eventually(url, || self.runtime.block_on(ask()).ok());
    }

    pub fn kill(&mut self, role: Role, indexes: Range<usize>) {
        indexes.for_each(|index| self.processes.kill(role.node(index)).unwrap());
    }

    /// Empties the data folders of nodes that are not running.
    pub fn wipe(&self, role: Role, indexes: Range<usize>) {
        for data in indexes.map(|index| &self.node(role.node(index)).data) {
            fs::remove_dir_all(data).and_then(|()| fs::create_dir(data)).unwrap();
        }
    }

    pub fn restart(&mut self, role: Role, indexes: Range<usize>) {
        indexes.for_each(|index| self.processes.restart(role.node(index)).unwrap());
    }

    /// Also fails if any node has ended by itself.
    pub fn wait_ready(&mut self) {
        self.runtime.block_on(self.processes.wait_ready(PATIENCE)).unwrap_or_else(|error| panic!("{error}"));
    }

    /// Whether one node is ready, or else why not.
    pub fn readiness(&self, node: &Node) -> Result<(), String> {
        self.runtime.block_on(Probe::new().ready(&node.http))
    }

    /// One of a node's metrics, or 0 if it does not give it.
    pub fn metric(&self, role: Role, index: usize, name: &str) -> u64 {
        let text = self
            .runtime
            .block_on(Probe::new().metrics(&self.node(role.node(index)).http))
            .unwrap_or_default();
        text.lines()
            .find_map(|line| line.strip_prefix(&format!("tallyline_{name} "))?.parse().ok())
            .unwrap_or(0)
    }

    /// Waits for a node to stop by itself with an error, and returns that.
    #[track_caller]
    pub fn last_words(&mut self, id: NodeId) -> String {
        self.last_words_with(id, 1)
    }

    /// The same, for a node that must exit with this `code`.
    pub fn last_words_with(&mut self, id: NodeId, code: i32) -> String {
        let (ended, status) = eventually("the node stops", || self.processes.reap().pop());
        assert_eq!((ended, status.code()), (id, Some(code)));
        let log = fs::read_to_string(&self.node(id).log).unwrap();
        log.lines().rfind(|line| line.starts_with("error")).unwrap_or_default().to_owned()
    }

    /// Does something while no payment can reach a validator, with a gateway or without.
    pub fn with_no_way_to_pay<T>(&mut self, work: impl FnOnce(&Self) -> T) -> T {
        let validators = (0..self.devnet.network().quorum().validators()).map(|it| Role::Validator.node(it));
        self.kill(Role::Gateway, 0..2);
        validators.clone().for_each(|validator| self.processes.pause(validator).unwrap());
        let outcome = work(self);
        validators.for_each(|validator| self.processes.resume(validator).unwrap());
        self.restart(Role::Gateway, 0..2);
        self.wait_ready();
        outcome
    }

    /// Runs `tallyline LINE` in the network's folder. A wallet gives its bank 3 s to answer, which a busy machine can miss.
    /// It then signs nothing and says to retry, so that one failure is retried.
    pub fn run(&self, line: &str) -> Ran {
        let bank_was_slow = |line: &str| {
            line.starts_with("error: the bank gave no allowance") && line.ends_with("operation timed out")
        };
        eventually("the bank answers in time", || {
            Some(run(self.devnet.dir(), line)).filter(|ran| !ran.stderr.lines().any(bank_was_slow))
        })
    }

    /// Runs the shell commands of a guide, in a folder where this network is `net`.
    #[track_caller]
    pub fn follow_guide(&self, guide: &str) {
        let script: String =
            guide.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0).collect();
        let (folder, programs) =
            (tempfile::tempdir().unwrap(), std::path::Path::new(TALLYLINE).parent().unwrap());
        std::os::unix::fs::symlink(self.devnet.dir(), folder.path().join("net")).unwrap();
        // In this zone it is about noon, so that the guide's day does not end meanwhile.
        let setup = format!("export PATH={}:$PATH TZ=NOON$((10#$(date -u +%H) - 12))", programs.display());
        let script = format!("trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n{setup}\n{script}");
        let mut shell = std::process::Command::new("bash");
        shell.args(["-euxo", "pipefail", "-c", &script]).current_dir(&folder);
        crate::program::finish(shell).expect(0);
    }

    /// Waits until `status` says what is expected. It gives each node only so long, which a busy machine can miss.
    #[track_caller]
    pub fn status_once(&self, holds: impl Fn(&Ran) -> bool) -> Ran {
        eventually("the status is as expected", || {
            Some(self.run("status --network network.toml")).filter(&holds)
        })
    }

    /// Checks that the log comes to hold just so many confirmed payments, and nothing against any validator.
    #[track_caller]
    pub fn assert_audit(&self, confirmed: u64) {
        self.assert_audit_but_for_cancels(confirmed, &[]);
    }

    /// The same, with the cancels of these accounts left out.
    #[track_caller]
    pub fn assert_audit_but_for_cancels(&self, confirmed: u64, accounts: &[Account]) {
        let audit = eventually("the audit has every payment", || {
            let audit = self.audit_but_for_cancels(accounts);
            (audit["confirmed"].as_u64().unwrap() >= confirmed).then_some(audit)
        });
        assert_eq!(audit["confirmed"], confirmed, "{audit}");
        assert!(audit["evidence"] == 0 || audit["evidence"] == serde_json::json!([]), "{audit}");
    }

    /// A whole network in which every validator has voted yes for each order and deposit that the banks started with, and their number.
    ///
    /// A bank starts as soon as a quorum has. A slower validator may miss one run and vote for the next, and can then only say no
    /// to the first. Such a network is of no use here, so another is started.
    pub fn whole_and_unanimous() -> (Self, u64) {
        eventually("each has every vote", || {
            let rig = Self::whole();
            let validators = rig.devnet.network().quorum().validators();
            rig.run("audit --network network.toml --jsonl audited.jsonl").expect(0);
            let log = fs::read_to_string(rig.devnet.dir().join("audited.jsonl")).unwrap();
            let is_whole =
                |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["votes"] == validators;
            let count = log.lines().count();
            (count >= rig.devnet.plan().banks && log.lines().all(is_whole)).then_some((rig, count as u64))
        })
    }

    /// An audit's summary, with the banks' orders, deposits, withdrawals and revoking cancels taken out of its counts. Their number depends on timing.
    pub fn audit_of_customers(&self) -> serde_json::Value {
        self.audit_but_for_cancels(&[])
    }

    fn audit_but_for_cancels(&self, accounts: &[Account]) -> serde_json::Value {
        let mut audit = self.run("audit --network network.toml --json --jsonl audited.jsonl").json();
        for line in fs::read_to_string(self.devnet.dir().join("audited.jsonl")).unwrap().lines() {
            let row: serde_json::Value = serde_json::from_str(line).unwrap();
            let is_treasury =
                |side: &str| row[side].as_str().unwrap().parse::<Account>().unwrap().is_treasury();
            let offset: u64 = row["offset"].to_string().trim_matches('"').parse().unwrap();
            let is_cancel =
                row["payer"] == row["payee"] && accounts.iter().any(|it| row["payer"] == it.to_string());
            if is_cancel || is_treasury("payer") || is_treasury("payee") || offset >= REVOKING_FROM.0 {
                let count = &mut audit[row["state"].as_str().unwrap()];
                *count = (count.as_u64().unwrap() - 1).into();
            }
        }
        audit
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.devnet.nodes() {
                let log = fs::read_to_string(&node.log).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {}\n{}", node.id, lines[lines.len().saturating_sub(6)..].join("\n"));
            }
        }
    }
}
