//! Presses one validator harder than real gateways and wallets on the same machine could.
//!
//! The lab holds the gateways' links, and sends each bundle when it is due. Every payment must get a yes whose signature holds.

mod bundles;
mod threads;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use futures_util::future::try_join_all;
use rayon::prelude::*;
use serde::Serialize;
use tallyline_devnet::{Devnet, Processes, Role};
use tallyline_link::{Receiver, Sender, connect};
use tallyline_protocol::wire::{Answer, FromValidator, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Network, Timestamp};

use crate::clock;
use crate::nodes::{Metered, archives};
use crate::report::Latencies;
pub use bundles::Bundles;

const START_PATIENCE: Duration = Duration::from_secs(60);

/// What one run showed. Times are from when a bundle was due to its vote.
#[derive(Serialize)]
pub struct Pressed {
    program: PathBuf,
    votes_per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// How long after the last vote every archive had confirmed every payment.
    archives_level_after_ms: Option<u128>,
    nodes: BTreeMap<String, Cost>,
}

#[derive(Serialize)]
struct Cost {
    cpu_us_per_payment: f64,
    peak_rss_mib: u64,
    threads_us_per_payment: BTreeMap<String, f64>,
}

/// Starts `program` as the nodes of `devnet`, other than its gateways, and sends the load. Only what follows `warm_up` is measured.
pub async fn run(
    devnet: &Devnet,
    program: &Path,
    cores: Option<&str>,
    bundles: &Bundles,
    warm_up: Duration,
) -> Result<Pressed> {
    let processes = start(devnet, program, cores).await?;
    let gateways = devnet.plan().gateways;
    let links = try_join_all((0..gateways).map(|gateway| greet(devnet, gateway, 0))).await?;
    let meters: Vec<_> = processes.pids().map(|(id, pid)| (id, pid, Metered::start(pid))).collect();

    let (start, payments) = (clock::now(), bundles.payments_from(Duration::ZERO));
    let relays = links.into_iter().enumerate().map(|(gateway, link)| {
        tokio::spawn(relay(
            link,
            bundles.clone(),
            (gateway..bundles.0.len()).step_by(gateways).collect(),
            start,
        ))
    });
    let relays: Vec<_> = relays.collect();
    let (warm, measured) = (start + warm_up, bundles.payments_from(warm_up));
    clock::sleep_until(warm).await;
    let before: HashMap<_, _> = meters.iter().map(|&(_, pid, _)| (pid, threads::cpu_us(pid))).collect();
    let mut answers = Vec::new();
    for relayed in try_join_all(relays).await? {
        answers.extend(relayed?);
    }
    let (end, mut archives_level_after_ms) = (clock::now(), None);
    for archive in devnet.nodes().iter().filter(|node| node.id.role == Role::Archive) {
        let confirmed = archives::wait_for(&archives::client()?, archive, 0, payments).await;
        ensure!(confirmed == payments, "{} confirmed {confirmed} payments of {payments}", archive.id);
        archives_level_after_ms = Some(clock::now().since(end).as_millis());
    }

    let cost = |pid, meter: &Metered| {
        let (samples, now) = (meter.samples(), clock::now());
        let threads = threads::cpu_us(pid).into_iter().map(|(name, us)| {
            let us = us.saturating_sub(before[&pid].get(&name).copied().unwrap_or(0));
            (name, us as f64 / measured as f64)
        });
        Cost {
            cpu_us_per_payment: samples.cpu_us(warm, now) / measured as f64,
            peak_rss_mib: samples.peak_rss(start, now) >> 20,
            threads_us_per_payment: threads.filter(|&(_, us)| us >= 0.005).collect(),
        }
    };
    let nodes = meters.iter().map(|(id, pid, meter)| (id.to_string(), cost(*pid, meter))).collect();
    judge(devnet.network(), bundles, &answers)?;
    let mut latency = Latencies::default();
    for (at, answered_at, _) in answers.iter().filter(|(at, ..)| bundles.0[*at].due >= warm_up) {
        let bundle = &bundles.0[*at];
        latency.record_many(answered_at.since(start + bundle.due).as_micros() as u64, bundle.payments as u64);
    }
    let [p50_ms, p99_ms, max_ms] =
        [0.5, 0.99, 1.0].map(|quantile| latency.quantile_ms(quantile, measured).unwrap_or(f64::INFINITY));
    let votes_per_s = payments as f64 / end.since(start).as_secs_f64();
    Ok(Pressed {
        program: program.into(),
        votes_per_s,
        p50_ms,
        p99_ms,
        max_ms,
        archives_level_after_ms,
        nodes,
    })
}

async fn start(devnet: &Devnet, program: &Path, cores: Option<&str>) -> Result<Processes> {
    let (program, mut processes) = (std::path::absolute(program)?, Processes::new(program)?);
    let nodes = || devnet.nodes().iter().filter(|node| node.id.role != Role::Gateway);
    processes.create_logs(nodes())?;
    for node in nodes() {
        let cores = cores.filter(|_| matches!(node.id.role, Role::Validator | Role::Witness));
        let held = cores.into_iter().flat_map(|cores| ["taskset", "-c", cores]).map(String::from);
        processes.start_with(node, held.chain(node.argv(&program)).collect())?;
    }
    processes.wait_ready(START_PATIENCE).await?;
    Ok(processes)
}

/// Has a validator stamp all the bundles, as fast as it can, in the place of the first gateway.
pub async fn stamp(devnet: &Devnet, validator: usize, bundles: &Bundles) -> Result<()> {
    let (link, start) = (greet(devnet, 0, validator).await?, clock::now());
    let answers = tokio::spawn(relay(link, bundles.clone(), (0..bundles.0.len()).collect(), start)).await??;
    judge(devnet.network(), bundles, &answers)
}

async fn greet(devnet: &Devnet, gateway: usize, validator: usize) -> Result<(Receiver, Sender)> {
    let (validator, keys) =
        (&devnet.network().file().validators[validator], devnet.keys(Role::Gateway.node(gateway))?);
    let link = connect(&validator.address, &validator.link_key, Some(&keys.link), MAX_FRAME_BYTES).await?;
    let (mut receiver, mut sender) = link.split();
    let greeting = Greeting { submits: true, ..Greeting::to_read(devnet.network().id()) };
    sender.send(&ToValidator::Greeting(Box::new(greeting))).await?;
    ensure!(matches!(receiver.next().await?, FromValidator::Welcome { .. }), "the validator gave no welcome");
    Ok((receiver, sender))
}

/// The answer to the bundle at a position of the load, and when it came.
type Answered = (usize, Timestamp, Box<Answer>);

/// Sends the bundles at `positions`, as one gateway.
async fn relay(
    (mut receiver, mut sender): (Receiver, Sender),
    Bundles(bundles): Bundles,
    positions: Vec<usize>,
    start: Timestamp,
) -> Result<Vec<Answered>> {
    let mut unanswered: HashMap<_, _> = positions.iter().map(|&at| (bundles[at].root, at)).collect();
    let send = async {
        for &at in &positions {
            clock::sleep_until(start + bundles[at].due).await;
            sender.feed(&bundles[at].frame).await?;
            sender.flush().await?;
        }
        Ok(())
    };
    let receive = async {
        let mut answers = Vec::new();
        while !unanswered.is_empty() {
            let answer = match receiver.next().await? {
                FromValidator::Answer(answer) => answer,
                other => bail!("the validator sent {other:?}"),
            };
            let at =
                unanswered.remove(&answer.bundle).context("an answer was for no bundle that awaited one")?;
            answers.push((at, clock::now(), answer));
        }
        Ok(answers)
    };
    Ok(tokio::try_join!(send, receive)?.1)
}

/// Checks every vote, once the load is over and that costs the validator nothing.
fn judge(network: &Network, bundles: &Bundles, answers: &[Answered]) -> Result<()> {
    answers.par_iter().try_for_each(|(at, _, answer)| {
        let vote =
            answer.vote.as_ref().filter(|vote| (0..bundles.0[*at].payments).all(|index| vote.covers(index)));
        let vote = vote.with_context(|| format!("an honest payment got no yes: {answer:?}"))?;
        vote.verify(network, &answer.bundle).context("a vote does not hold")
    })
}

impl fmt::Display for Pressed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program, votes_per_s, p50_ms, p99_ms, max_ms, .. } = self;
        write!(f, "{}: {votes_per_s:.0} payments a second; ", program.display())?;
        write!(f, "to a vote, p50 {p50_ms:.1} ms, p99 {p99_ms:.1}, slowest {max_ms:.1}")?;
        if let Some(after_ms) = self.archives_level_after_ms {
            write!(f, "; archives level {after_ms} ms later")?;
        }
        for (node, cost) in &self.nodes {
            write!(f, "\n  {node}: {} MiB, {:.2} µs a payment:", cost.peak_rss_mib, cost.cpu_us_per_payment)?;
            cost.threads_us_per_payment.iter().try_for_each(|(name, us)| write!(f, " {name} {us:.2}"))?;
        }
        Ok(())
    }
}
