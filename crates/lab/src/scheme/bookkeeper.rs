//! Settles beside the load with the product's own command, and at the end compares the banks' books and the statements
//! with what payers' receipts add up to.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use serde::Deserialize;
use tallyline_devnet::Devnet;
use tallyline_protocol::{Account, BankIndex};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::banks::Banks;
use crate::books::Books;
use crate::clock;
use crate::report::Balanced;

const SETTLE_EVERY: Duration = Duration::from_secs(5);
const COMPARE_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Settlement, running in the background.
pub struct Bookkeeper {
    banks: Banks,
    /// The devnet's own customers, who take no part in the load.
    others: Vec<Account>,
    stop: oneshot::Sender<()>,
    settling: JoinHandle<Statements>,
}

/// A folder of statements, and what they add up to.
struct Statements {
    program: PathBuf,
    devnet: Devnet,
    count: u64,
    net: BTreeMap<u16, i128>,
}

#[derive(Deserialize)]
struct Statement {
    positions: Vec<Position>,
}

#[derive(Deserialize)]
struct Position {
    bank: u16,
    net: i128,
}

impl Bookkeeper {
    /// Returns once all that came before has been settled, so that the funding's statement is no part of the load.
    pub async fn start(devnet: &Devnet) -> Result<Self> {
        let (program, (stop, mut stopped)) = (crate::nodes::tallyline()?, oneshot::channel());
        let mut statements = Statements { program, devnet: devnet.clone(), count: 0, net: BTreeMap::new() };
        statements.try_to_add().await;
        let settling = tokio::spawn(async move {
            while tokio::time::timeout(SETTLE_EVERY, &mut stopped).await.is_err() {
                statements.try_to_add().await;
            }
            statements
        });
        let others = devnet.customers()?.iter().map(|customer| customer.account).collect();
        Ok(Self { banks: Banks::of(devnet)?, others, stop, settling })
    }

    /// Gives banks and statements `patience` to agree with `books`, or longer while they come nearer.
    pub async fn finish(self, books: &Books, patience: Duration) -> Result<Balanced> {
        let Self { banks, others, stop, settling } = self;
        drop(stop);
        let mut statements = settling.await?;
        let (mut differences, mut give_up_at) = (Vec::new(), clock::now());
        loop {
            let compare = async |bank: BankIndex| match (
                banks.balances(bank, &others).await,
                books.of(bank.0).balances,
            ) {
                (Ok(shown), due) if shown == due => None,
                (Ok(shown), due) if shown.cents == due.cents => {
                    Some(format!("bank {bank} has money in the wrong accounts"))
                }
                (Ok(shown), due) => Some(format!(
                    "bank {bank}'s accounts hold {}, and should hold {}",
                    shown.cents, due.cents
                )),
                (Err(error), _) => Some(format!("bank {bank} does not list its accounts: {error:#}")),
            };
            let (at_banks, settled) = tokio::join!(join_all(banks.indexes().map(compare)), statements.add());
            let in_statements = banks.indexes().filter_map(|bank| {
                let (shown, due) = (statements.net.get(&bank.0).copied().unwrap_or(0), books.of(bank.0).net);
                (shown != due)
                    .then(|| format!("the statements give bank {bank} {shown}, and should give it {due}"))
            });
            let failure = settled.err().map(|error| format!("{error:#}"));
            let found: Vec<_> = at_banks.into_iter().flatten().chain(in_statements).collect();
            if found != differences {
                (differences, give_up_at) = (found, clock::now() + patience);
            }
            if differences.is_empty() && failure.is_none() || clock::now() > give_up_at {
                differences.extend(failure);
                return Ok(Balanced { statements: statements.count, differences });
            }
            tokio::time::sleep(COMPARE_AGAIN_AFTER).await;
        }
    }
}

impl Statements {
    /// It may fail during an outage. The next one then covers that time too.
    async fn try_to_add(&mut self) {
        if let Err(error) = self.add().await {
            eprintln!("{error:#}");
        }
    }

    async fn add(&mut self) -> Result<()> {
        let mut settle = tokio::process::Command::new(&self.program);
        settle.args(["settle", "--json", "--network"]).arg(self.devnet.network_file());
        settle.envs(crate::nodes::certificates::environment(self.devnet.dir()));
        settle.arg("--keys").arg(Devnet::auditor_file(self.devnet.dir()));
        let output = settle
            .arg("--statements")
            .arg(self.devnet.dir().join("statements"))
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(
            output.status.success(),
            "a settlement failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        for Position { bank, net } in serde_json::from_slice::<Statement>(&output.stdout)?.positions {
            *self.net.entry(bank).or_default() += net;
        }
        self.count += 1;
        Ok(())
    }
}
