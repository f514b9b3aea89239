//! `tallyline demo`: the whole story on a throwaway network.
//!
//! Every step runs the command that it shows, as a process of its own, so the demo can do nothing that a user
//! could not.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyline_devnet::{Devnet, OPENING_DEPOSIT, Plan, Processes, Role};
use tallyline_protocol::Account;
use tallyline_service::Shutdown;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::devnet;

const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const PAYMENTS: u64 = 2;

#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyline demo

To try the same commands yourself, keep a network running with `tallyline devnet --dir net`.")]
pub struct Args {
    /// Print only a summary, as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let shutdown = Shutdown::on_signals()?;
    let folder = tempfile::Builder::new().prefix("tallyline-demo-").tempdir()?;
    let program = std::env::current_exe()?;
    let mut processes = Processes::new(&program)?;
    let devnet = devnet::create(folder.path(), &Plan::default(), &processes)?;
    let stage = Stage { program: &program, dir: devnet.dir(), quiet: args.json };

    let summary = shutdown.until(story(&stage, &devnet, &mut processes)).await.context("interrupted")??;
    stage.say("Stopping the network and removing its folder.");
    let unclean = processes.stop().await;
    ensure!(unclean.is_empty(), "some nodes did not stop cleanly: {unclean:?}");
    folder.close()?;
    if args.json {
        println!("{summary}");
    }
    stage.say("Done. For a network that stays up: tallyline devnet --dir net");
    Ok(())
}

async fn story(stage: &Stage<'_>, devnet: &Devnet, processes: &mut Processes) -> Result<Value> {
    let Plan { validators, gateways, archives, banks, .. } = devnet.plan();
    stage.say(&format!(
        "Starting {validators} validators with their witnesses, {gateways} gateways, {archives} archives and {banks} banks."
    ));
    devnet::start(devnet, processes).await?;

    stage.say("Alice pays Bob, who is at another bank.");
    stage.show("pay --dir . --from alice --to bob --amount 100 --receipt paid.receipt").await?;
    stage.say("Anyone can check her receipt, with nothing but the network file.");
    stage.show("verify --network network.toml paid.receipt").await?;
    stage.say("Bob need not take her word. An archive tells his till, which checks the proof itself.");
    stage.show("wallet watch --dir . --name bob --count 1").await?;

    stage.say("Validator 0 is killed with SIGKILL.");
    processes.kill(Role::Validator.node(0))?;
    stage.show("status --network network.toml").await?;
    stage.say("Payments go on. Bob's bank has credited him, so he can spend more than he started with.");
    let amount = OPENING_DEPOSIT.0 + 50;
    stage.wait_for("wallet balance --dir . --name bob", "spendable", amount).await?;
    stage.show(&format!("pay --dir . --from bob --to alice --amount {amount}")).await?;

    stage
        .say("An auditor rebuilds the log from signed output. The archives still have the dead validator's.");
    stage
        .say("Beside the two payments it has the banks' own: the orders that opened both accounts, and their deposits.");
    let (audit, payments) = stage.audit().await?;
    ensure!(payments == PAYMENTS && audit["evidence"] == 0, "the audit is not clean: {audit}");
    stage.show("audit --network network.toml").await?;
    stage.say("The banks settle, by a statement that anyone can recompute.");
    stage.show("settle --network network.toml --statements books").await?;
    Ok(json!({"payments": payments, "audit": audit}))
}

/// Runs commands in the network's folder, and tells the audience.
struct Stage<'a> {
    program: &'a Path,
    dir: &'a Path,
    quiet: bool,
}

impl Stage<'_> {
    fn say(&self, text: &str) {
        if !self.quiet {
            println!("\n# {text}");
        }
    }

    async fn show(&self, line: &str) -> Result<()> {
        let output = self.run(line).await?;
        if !self.quiet {
            println!("$ tallyline {line}\n{}", output.trim_end());
        }
        Ok(())
    }

    /// Runs a command out of sight until a number in its JSON reaches `at_least`.
    async fn wait_for(&self, line: &str, field: &str, at_least: u64) -> Result<Value> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        while Instant::now() < deadline {
            let result: Value = serde_json::from_str(&self.run(&format!("{line} --json")).await?)?;
            if result[field].as_u64() >= Some(at_least) {
                return Ok(result);
            }
            sleep(Duration::from_millis(50)).await;
        }
        bail!("`tallyline {line}` never showed {at_least} {field}")
    }

    /// Audits out of sight until the log has the payments. Returns the summary, and how many it has between two accounts.
    async fn audit(&self) -> Result<(Value, u64)> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            let audit = self.run("audit --network network.toml --jsonl log.jsonl --json").await?;
            let log = std::fs::read_to_string(self.dir.join("log.jsonl"))?;
            let rows = log.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
            let paid = rows.iter().filter(|row| row["state"] == "confirmed" && row["payer"] != row["payee"]);
            let is_a_banks =
                |row: &Value| Account::deserialize(&row["payer"]).is_ok_and(|it| it.is_treasury());
            let paid = paid.filter(|row| !is_a_banks(row)).count() as u64;
            if paid >= PAYMENTS || Instant::now() >= deadline {
                return Ok((serde_json::from_str(&audit)?, paid));
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn run(&self, line: &str) -> Result<String> {
        let mut command = Command::new(self.program);
        command.args(line.split(' ')).current_dir(self.dir).stdin(Stdio::null()).kill_on_drop(true);
        let output = timeout(STEP_TIMEOUT, command.output())
            .await
            .with_context(|| format!("`tallyline {line}`"))??;
        ensure!(output.status.success(), "`tallyline {line}`: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}
