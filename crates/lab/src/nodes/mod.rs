//! The nodes of a network that run on this machine, one real process each.
//!
//! A node is the `tallyline` program itself, unless a fault has to reach inside it. Such a node is the same
//! library in a [wrapper](crate::faults::wrapper).

pub mod archives;
pub mod certificates;
pub mod confinement;
pub mod driver;
pub mod meter;
pub mod placement;
mod restarts;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tallyline_devnet::{Devnet, Node, NodeId, Probe, Processes, Role};
use tallyline_protocol::Timestamp;

use crate::clock;
use crate::faults::Faults;
use crate::report::{Hosted, NodeCounts, Restart};
use crate::usage::Usage;
use confinement::Confinement;
pub use meter::Metered;
use meter::{Meter, SAMPLE_EVERY};

/// Marks a node whose log has been created, so that a wiped one is never given a fresh log by mistake.
const CREATED: &str = "created";

/// This machine's nodes. Dropping the last reference kills them.
pub struct Site {
    /// The whole network.
    pub devnet: Devnet,
    /// The part of it that runs here.
    pub nodes: Vec<Node>,
    state: Mutex<Option<State>>,
}

struct State {
    processes: Processes,
    meters: BTreeMap<NodeId, Meter>,
    /// Nodes whose end is no surprise.
    may_end: BTreeSet<NodeId>,
    crashed: Vec<String>,
    restarts: Vec<Restart>,
    deliveries: BTreeMap<usize, BTreeMap<u64, NodeCounts>>,
}

impl Site {
    /// Starts `nodes`. `offsets_ms` sets some validators' clocks wrong from the outset.
    pub fn start(
        devnet: Devnet,
        nodes: Vec<Node>,
        faults: &Faults,
        offsets_ms: &BTreeMap<usize, i64>,
        confinement: Option<Confinement>,
    ) -> Result<Arc<Self>> {
        let mut processes =
            Processes::new(tallyline()?)?.with_environment(certificates::environment(devnet.dir()));
        let marker = |node: &Node| node.log.with_extension(CREATED);
        processes.create_logs(nodes.iter().filter(|node| !marker(node).exists()))?;
        faults.publish(devnet.dir())?;
        for node in &nodes {
            std::fs::write(marker(node), "")?;
            let offset_ms = offsets_ms.get(&node.id.index).filter(|_| node.id.role == Role::Validator);
            let mut argv = match offset_ms.is_some() || faults.reach_inside(node.id) {
                true => crate::faults::wrapper::argv(&devnet, node, offset_ms.copied())?,
                false => node.argv(&tallyline()?),
            };
            if let Some(confinement) = confinement {
                argv = confinement.apply(node.id.role, argv);
            }
            processes.start_with(node, argv)?;
        }
        // A liar is shown its own lies, and stops for good as any validator would.
        let may_end = faults.liars().into_iter().map(|liar| Role::Validator.node(liar.into())).collect();
        let (meters, crashed, restarts, deliveries) = Default::default();
        let state = State { processes, meters, may_end, crashed, restarts, deliveries };
        let site = Arc::new(Self { devnet, nodes, state: Mutex::new(Some(state)) });
        let weak = Arc::downgrade(&site);
        tokio::spawn(async move {
            while weak.upgrade().and_then(|site| site.state.lock().as_mut().map(State::sample)).is_some() {
                tokio::time::sleep(SAMPLE_EVERY).await;
            }
        });
        for node in site.nodes.iter().filter(|node| node.id.role == Role::Delivery) {
            tokio::spawn(count_deliveries(Arc::downgrade(&site), node.clone()));
        }
        Ok(site)
    }

    /// Waits until every running node has said that it is ready. Fails if a node has crashed.
    pub async fn wait_ready(&self, deadline: Timestamp) -> Result<()> {
        let probe = Probe::taking_any_certificate();
        for node in &self.nodes {
            while let Err(reason) = probe.ready(&node.http).await {
                if let Some(crashed) = self.hosted().crashed.first() {
                    bail!("{crashed}");
                } else if !self.is_running(node.id) {
                    break;
                } else if clock::now() > deadline {
                    bail!("{} is not ready: {reason}", node.id);
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }

    /// Whether the node has a process.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.control(|processes| processes.pid(node)).flatten().is_some()
    }

    /// Acts on the processes, unless they have been stopped for good.
    pub fn control<T>(&self, act: impl FnOnce(&mut Processes) -> T) -> Option<T> {
        self.state.lock().as_mut().map(|state| act(&mut state.processes))
    }

    /// What the nodes have used so far.
    pub fn hosted(&self) -> Hosted {
        let state = self.state.lock();
        let Some(State { meters, crashed, restarts, deliveries, .. }) = &*state else {
            return Hosted::default();
        };
        let nodes = meters.iter().map(|(id, meter)| (id.to_string(), meter.samples())).collect();
        Hosted { nodes, crashed: crashed.clone(), restarts: restarts.clone(), deliveries: deliveries.clone() }
    }

    /// Kills every node, and says what they used.
    pub fn kill(&self) -> Hosted {
        self.state.lock().as_mut().map(State::sample);
        let hosted = self.hosted();
        self.state.lock().take();
        hosted
    }

    /// Stops every node, and says what they used.
    pub async fn stop(&self) -> Hosted {
        self.state.lock().as_mut().map(State::sample);
        let (hosted, state) = (self.hosted(), self.state.lock().take());
        if let Some(mut state) = state {
            for node in state.processes.stop().await {
                eprintln!("{node} did not stop cleanly");
            }
        }
        hosted
    }
}

impl State {
    fn sample(&mut self) {
        for (id, status) in self.processes.reap() {
            self.processes.print_last_words(id, status);
            if !self.may_end.contains(&id) {
                self.crashed.push(format!("{id} ended with {status}"));
            }
        }
        self.processes.pids().for_each(|(id, pid)| self.meters.entry(id).or_default().sample(pid));
    }
}

/// Reads a delivery node's metrics at the end of each second, until the site has stopped.
async fn count_deliveries(site: Weak<Site>, node: Node) -> Option<()> {
    let (probe, mut before) = (Probe::taking_any_certificate(), NodeCounts::default());
    loop {
        let second = clock::second_of(clock::now());
        clock::sleep_until(Timestamp::ZERO + Duration::from_secs(second + 1)).await;
        let now =
            probe.metrics(&node.http).await.map_or_else(|_| before.clone(), |text| NodeCounts::parse(&text));
        let site = site.upgrade()?;
        let mut state = site.state.lock();
        let seconds = state.as_mut()?.deliveries.entry(node.id.index).or_default();
        seconds.entry(second).or_default().add_growth(&before, &now);
        before = now;
    }
}

/// The product, which is built beside this program.
pub fn tallyline() -> Result<PathBuf> {
    let program = std::env::current_exe().context("cannot find this program")?.with_file_name("tallyline");
    if !program.exists() {
        bail!(Usage::in_file(&program, "not found; build it with `cargo build --release --workspace`"));
    }
    Ok(program)
}
