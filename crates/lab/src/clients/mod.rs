//! Real clients: the product's own wallet, launched anew for each payment, and the product's own till.
//!
//! Nothing here decides what to send or when to send it again. [`phones`] and [`shops`] make the calls that `tallyline pay` and
//! `tallyline wallet serve` make, so a change in the wallet crate changes the benchmark.
//!
//! A [`Crowd`] shares a shard's merchants among parts, since a till takes many open files. A part has two processes, since real phones
//! and tills share no files or threads. One does the [`paying`] and one the [`selling`], and they meet at a [`counter`]. Each, a
//! [`worker`], writes the part's [`script`], has its [`accounts`] opened, plays each sale when it is due, and notes what happened in its
//! [`ledger`]. Meanwhile the nodes count their [`traffic`].

mod accounts;
mod checks;
mod counter;
mod flash;
mod ledger;
mod paying;
mod phones;
mod script;
mod selling;
mod shops;
mod traffic;
pub mod worker;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tallyline_devnet::Devnet;
use tallyline_protocol::Timestamp;
use tempfile::TempDir;

use crate::child::Child;
use crate::clock;
use crate::history::unused_file;
use crate::report::{Paid, Sold};
use crate::scheme::room;
use crate::usage::Usage;
use crate::workload::{Shard, Source};
pub use script::LEAD;
use worker::{Role, Side};

/// A till has about 25 files and connections open, and more while it asks the archives or spends.
const FILES_A_TILL: usize = 40;
const CORES_A_PART: usize = 8;

/// What all of a shard's processes are to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cast {
    /// The network's folder.
    pub dir: PathBuf,
    /// The folder with the banks' keys.
    pub keys: PathBuf,
    /// Where phones and tills keep their files.
    pub storage: PathBuf,
    pub source: Source,
    pub shard: Shard,
    /// Decides the accounts' keys.
    pub salt: u64,
    /// The share of the phones that are launched a moment before they pay.
    pub ahead_share: f64,
    /// The fewest processes of phones to use.
    pub processes: usize,
    /// The history holds one account in this many.
    pub sample: NonZero<u64>,
}

/// One shard's processes, with their accounts funded and their tills open.
pub struct Crowd {
    devnet: Devnet,
    shard: Shard,
    workers: Vec<Child>,
    /// The folder with their sockets and their shared checks.
    _shared: TempDir,
    /// The files of the history that they write.
    pub files: Vec<PathBuf>,
}

impl Crowd {
    /// Starts the processes, and waits until all are ready.
    pub async fn gather(cast: Cast, history: Option<&Path>) -> Result<Self> {
        let devnet = Devnet::open(&cast.dir)?;
        if !devnet.network().is_closed() || devnet.plan().banks == 0 || devnet.plan().archives == 0 {
            bail!(Usage(
                "real clients need a closed network with banks and archives: give `plan --real-clients`"
                    .into()
            ));
        }
        let merchants = script::Market::new(&cast.source, cast.shard.count)?.merchants;
        let own = script::share_of(&merchants, cast.shard);
        let tills = own.len();
        room::check_nodes(&devnet, tills, merchants.len())?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let count = (cores / CORES_A_PART)
            .max(cast.processes)
            .min(tills)
            .max((tills * FILES_A_TILL).div_ceil(room::open_files()))
            .max(1);
        eprintln!("{count} processes open {tills} tills, and as many have each phone make its first payment");
        let (mut workers, mut files, shared) = (Vec::new(), Vec::new(), tempfile::tempdir()?);
        for (index, side) in (0..count).flat_map(|index| [(index, Side::Phones), (index, Side::Tills)]) {
            let part = Shard { index: index as u64, count: count as u64 };
            // More threads than a process needs cost an eighth more CPU in waking each other.
            let threads = (cores as u64 * script::due(&script::share_of(&own, part)))
                .div_ceil(script::due(&own) * if side == Side::Phones { 1 } else { 2 })
                .max(2);
            let history = history.filter(|_| side == Side::Phones);
            let history = history.map(|it| unused_file(it, &format!("fleet-{}.{index}", cast.shard.index)));
            files.extend(history.clone());
            let mut worker = Child::spawn("a process of clients", &cast.dir, |command| {
                // Each launch would otherwise fault in again the memory that the last one gave back.
                command.args(["clients", &threads.to_string()]).env("MIMALLOC_PURGE_DELAY", "-1")
            })?;
            let [counter, checks] = [&index.to_string(), "checks"].map(|name| shared.path().join(name));
            worker
                .tell(&serde_json::to_string(&Role {
                    cast: cast.clone(),
                    part,
                    side,
                    counter,
                    checks,
                    history,
                })?)
                .await;
            workers.push(worker);
        }
        try_join_all(workers.iter_mut().map(Child::next_line)).await?;
        Ok(Self { devnet, shard: cast.shard, workers, _shared: shared, files })
    }

    /// Plays the load from `start`, and waits for its ends until `patience` after that.
    pub async fn pay(mut self, start: Timestamp, patience: Duration) -> Result<(Paid, Sold)> {
        eprintln!("the load starts in {:.1} s", start.since(clock::now()).as_secs_f64());
        let cue = serde_json::to_string(&worker::Cue { start, give_up_at: start + patience })?;
        let playing = try_join_all(self.workers.iter_mut().map(async |worker| {
            worker.tell(&cue).await;
            anyhow::Ok(serde_json::from_str::<(Paid, Sold)>(&worker.next_line().await?)?)
        }));
        // Nodes count all shards' requests, so only one shard asks them.
        let nodes = if self.shard.index == 0 { self.devnet.nodes() } else { &[] };
        let (parts, traffic) = traffic::during(nodes, start, playing).await;
        try_join_all(self.workers.into_iter().map(Child::end)).await?;
        let mut parts = parts?.into_iter();
        let (mut paid, mut sold) = parts.next().expect("there is a process");
        for (more_paid, more_sold) in parts {
            paid.absorb(&more_paid);
            sold.absorb(&more_sold);
        }
        sold.clients.get_or_insert_default().traffic = traffic;
        Ok((paid, sold))
    }
}
