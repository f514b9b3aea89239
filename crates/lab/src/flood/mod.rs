//! Clients that ask for as much as they can get, so that the fleet's latency can be measured beside them.
//!
//! A flood has threads of its own, and strikes every node of the roles that its kind names. It needs the
//! folder of a devnet, with its keys, so it can be aimed only at a network that the lab has made.

mod attacker;
mod forgeries;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyline_devnet::{Devnet, Role};
use tokio::runtime::{Builder, Runtime};

use attacker::Attacker;
pub use forgeries::Forgeries;

const THREADS: usize = 4;
/// How long an attacker that has been turned away waits, so that the flood does not merely spin.
const RETURN_AFTER: Duration = Duration::from_millis(100);

/// What the attackers do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Forgeries in the fleet's names, on links to the gateways
    ForgedLinks,
    /// The same, with a new link for every few, so that no blame sticks
    ForgedChurn,
    /// The same, over HTTP
    ForgedHttp,
    /// Bundles of forgeries, straight to the validators
    ForgedBundles,
    /// The same with the first gateway's key, as if it had turned bad
    ForgedListed,
    /// Genuine payments that are confirmed already, on links to the gateways
    Replays,
    /// The same, over HTTP
    ReplaysHttp,
    /// Valid payments from a bank that does not exist, which anyone can make, on links to the gateways
    UnknownBank,
    /// The same, over HTTP
    UnknownBankHttp,
    /// Bundles of those, straight to the validators
    UnknownBankBundles,
    /// One of those, over and over
    Repeats,
    /// Empty bundles, which are the most frames for the fewest bytes
    Scraps,
    /// Status queries at the archives
    Status,
    /// Clients of validators, gateways and archives that ask and never read
    Deaf,
    /// Readers that ask validators and archives for old bodies flat out
    OldBodies,
    /// Readers that ask for the log from its start, again and again
    Rewinds,
    /// TLS handshakes at every port that takes links
    Handshakes,
    /// Links to every such port that say nothing, more of them than there are slots for strangers
    Idle,
}

/// How hard a flood pressed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flooded {
    pub kind: Kind,
    /// Forgeries, queries, bodies or links, by the kind. A node that stops reading holds this down.
    pub per_second: u64,
}

/// A flood in progress. Dropping it ends it.
pub struct Flood {
    kind: Kind,
    began: Instant,
    count: Arc<AtomicU64>,
    runtime: Option<Runtime>,
}

impl Kind {
    /// How many attackers each node of a role gets.
    fn attackers(self, role: Role) -> usize {
        match (self, role) {
            (_, Role::Bank) => 0,
            (Self::ForgedLinks | Self::Replays | Self::UnknownBank | Self::Repeats, Role::Gateway)
            | (Self::ForgedBundles | Self::UnknownBankBundles | Self::Scraps, Role::Validator) => 32,
            (
                Self::ForgedChurn | Self::ForgedHttp | Self::ReplaysHttp | Self::UnknownBankHttp,
                Role::Gateway,
            )
            | (Self::Status, Role::Archive) => 128,
            (Self::ForgedListed, Role::Validator) => 4,
            (Self::Deaf, Role::Validator | Role::Gateway | Role::Archive) => 128,
            (Self::OldBodies, Role::Validator | Role::Archive) | (Self::Rewinds, Role::Validator) => 32,
            (Self::Handshakes, _) => 64,
            (Self::Idle, _) => 400,
            _ => 0,
        }
    }
}

impl Flood {
    /// Starts the attackers.
    pub fn start(kind: Kind, most_per_node: usize, devnet: &Devnet, forgeries: Forgeries) -> Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(THREADS).thread_name("flood").enable_all().build()?;
        let flood = Self { kind, began: Instant::now(), count: Arc::default(), runtime: Some(runtime) };
        let forgeries = Arc::new(forgeries);
        for node in devnet.nodes() {
            let attacker = Arc::new(Attacker::new(devnet, node, forgeries.clone(), flood.count.clone())?);
            for attacker in std::iter::repeat_n(attacker, kind.attackers(node.id.role).min(most_per_node)) {
                flood.runtime.as_ref().expect("it is there until the drop").spawn(async move {
                    loop {
                        if attacker.strike(kind).await.is_err() {
                            tokio::time::sleep(RETURN_AFTER).await;
                        }
                    }
                });
            }
        }
        Ok(flood)
    }

    /// Ends the flood.
    pub fn finish(self) -> Flooded {
        let per_second = self.count.load(Relaxed) as f64 / self.began.elapsed().as_secs_f64();
        Flooded { kind: self.kind, per_second: per_second as u64 }
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
