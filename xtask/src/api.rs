//! Schemathesis against the OpenAPI documents that a real gateway, archive, delivery node and bank serve.

use std::fs;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::shell::{root, run, target};

const SCHEMATHESIS: &str = "schemathesis==4.32.5";
const READY_WITHIN: Duration = Duration::from_secs(120);

pub fn test() -> Result<()> {
    crate::rust::build()?;
    let schemathesis = crate::python::install(&[SCHEMATHESIS])?.join("schemathesis");
    let folder = tempfile::tempdir()?;
    let dir = folder.path();
    let mut devnet = Devnet(tallyline("devnet", dir).spawn()?);
    let manifest = devnet.manifest(dir)?;
    let paid = tallyline("pay --from alice --to bob --amount 1 --json", dir).output()?;
    let paid: Value = serde_json::from_slice(&paid.stdout).context("the first payment failed")?;

    for role in ["gateway", "archive", "delivery", "bank"] {
        let node = manifest["nodes"].as_array().into_iter().flatten().find(|node| node["role"] == role);
        let http = node.and_then(|node| node["http"].as_str()).context("the devnet lacks a node")?;
        let mut check = Command::new(&schemathesis);
        check.arg("--config-file").arg(root().join("xtask/schemathesis.toml"));
        // Every check is on by default. Naming them here would override the config file's exceptions.
        check.args(["run", &format!("{http}/openapi.json")]).current_dir(dir);
        check.env("OPERATOR_TOKEN", fs::read_to_string(dir.join("keys/bank-0.token"))?.trim());
        for (variable, field) in [("PAYMENT_ID", "id"), ("PAYER", "payer"), ("PAYEE", "payee")] {
            check.env(variable, paid[field].as_str().context("the payment's report lacks a field")?);
        }
        run(&mut check)?;
    }
    Ok(())
}

fn tallyline(arguments: &str, dir: &Path) -> Command {
    let mut tallyline = Command::new(target().join("debug/tallyline"));
    tallyline.args(arguments.split(' ')).arg("--dir").arg(dir);
    tallyline
}

/// A running devnet. Its nodes end with it.
struct Devnet(Child);

impl Devnet {
    fn manifest(&mut self, dir: &Path) -> Result<Value> {
        let (path, start) = (dir.join("devnet.json"), Instant::now());
        while !path.exists() {
            ensure!(
                self.0.try_wait()?.is_none() && start.elapsed() < READY_WITHIN,
                "the devnet did not start"
            );
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(serde_json::from_slice(&fs::read(path)?)?)
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            let _already_ended = kill_process(Pid::from_child(&self.0), Signal::TERM);
        }
        let _already_reaped = self.0.wait();
    }
}
