//! `tallyline status`: the network's health as a table.
//!
//! Validators are asked over their links, as any client would, so their rows rest on signed seals and need
//! nothing published. The other rows are each node's own word.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use tallyline_devnet::Probe;
use tallyline_protocol::wire::{FromValidator, Greeting, MAX_FRAME_BYTES, Start, ToValidator};
use tallyline_protocol::{Network, SealHeader, Sequence, ValidatorIndex, ValidatorInfo};
use tallyline_service::{Clock, SystemClock, load_network};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyline status --network net/network.toml

LAG is this machine's clock minus the timestamp of a validator's latest seal, so it shows skew too.
Exits with 1 if too few validators are sealing for payments to confirm.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    /// Print it as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Row {
    role: &'static str,
    index: usize,
    name: String,
    ready: bool,
    sequence: Option<Sequence>,
    lag_ms: Option<i64>,
    round_trip_ms: Option<u128>,
    reason: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let network = load_network(&args.network)?;
    let probe = Probe::new();
    let validators =
        join_all(network.validators().map(|(index, info)| validator(&network, &probe, index, info)));
    let (mut rows, services) = tokio::join!(validators, services(&network, &probe));
    let (sealing, quorum) = (rows.iter().filter(|row| row.ready).count(), network.quorum());
    rows.extend(services);
    if args.json {
        let (id, quorum) = (network.id(), quorum.size());
        println!(
            "{}",
            serde_json::json!({"network": id, "sealing": sealing, "quorum": quorum, "nodes": rows})
        );
    } else {
        print_table(&rows);
        println!(
            "\n{sealing} of {} validators are sealing; a payment needs {}.",
            quorum.validators(),
            quorum.size()
        );
    }
    ensure!(sealing >= quorum.size(), "payments cannot confirm until more validators return");
    Ok(())
}

async fn validator(network: &Network, probe: &Probe, index: ValidatorIndex, info: &ValidatorInfo) -> Row {
    let mut row =
        Row { role: "validator", index: index.as_usize(), name: info.name.clone(), ..Row::default() };
    let asked = timeout(PATIENCE, next_seal(network, index, info)).await;
    match asked.unwrap_or_else(|_| bail!("no new seal in {} s", PATIENCE.as_secs())) {
        Ok((seal, round_trip)) => {
            row.ready = true;
            row.sequence = Some(seal.sequence);
            row.lag_ms = SystemClock.now().0.checked_signed_diff(seal.timestamp.0).map(|lag| lag / 1000);
            row.round_trip_ms = Some(round_trip.as_millis());
        }
        Err(error) => {
            // A validator that publishes its readiness can say why, such as that it is waiting for its witness.
            let own_word = match &info.http {
                Some(http) => probe.ready(http).await.err(),
                None => None,
            };
            row.reason = Some(own_word.unwrap_or_else(|| error.to_string()));
        }
    }
    row
}

/// Waits for a seal made after we called, which shows that the validator, its disk and its witness all work.
async fn next_seal(
    network: &Network,
    index: ValidatorIndex,
    info: &ValidatorInfo,
) -> Result<(SealHeader, Duration)> {
    let link = tallyline_link::connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES).await?;
    let (mut receiver, mut sender) = link.split();
    let greeting = Greeting::to_read(network.id());
    let greeted = Instant::now();
    sender.send(&ToValidator::Greeting(Box::new(greeting))).await?;
    let FromValidator::Welcome { next, .. } = receiver.next().await? else { bail!("it sent no welcome") };
    let round_trip = greeted.elapsed();
    sender.send(&ToValidator::Follow(Start::At(next))).await?;
    let FromValidator::Record(record) = receiver.next().await? else { bail!("it sent no record") };
    ensure!(
        record.seal.header.validator == index && record.seal.verify(network).is_ok(),
        "its seal does not hold"
    );
    Ok((record.seal.header, round_trip))
}

async fn services(network: &Network, probe: &Probe) -> Vec<Row> {
    let file = network.file();
    let listed =
        [("gateway", &file.gateways), ("archive", &file.archives)].into_iter().flat_map(|(role, all)| {
            all.iter().enumerate().map(move |(index, service)| (role, index, &service.name, &service.http))
        });
    let banks = file.banks.iter().enumerate();
    let banks = banks.filter_map(|(index, bank)| Some(("bank", index, &bank.name, bank.http.as_ref()?)));
    let rows = listed.chain(banks).map(|(role, index, name, http)| async move {
        let reason = probe.ready(http).await.err();
        Row { role, index, name: name.clone(), ready: reason.is_none(), reason, ..Row::default() }
    });
    join_all(rows).await
}

fn print_table(rows: &[Row]) {
    let width = rows.iter().map(|row| row.name.chars().count()).max().unwrap_or_default().max("NAME".len());
    let line = |[role, index, name, seal, lag, trip, state]: [&str; 7]| {
        println!("{role:<9}  {index:>3}  {name:<width$}  {seal:>10}  {lag:>9}  {trip:>10}  {state}");
    };
    line(["ROLE", "#", "NAME", "SEAL", "LAG", "ROUND TRIP", "STATE"]);
    for row in rows {
        let seal = row.sequence.map(|sequence| sequence.to_string()).unwrap_or_default();
        let lag = row.lag_ms.map(|ms| format!("{ms} ms")).unwrap_or_default();
        let trip = row.round_trip_ms.map(|ms| format!("{ms} ms")).unwrap_or_default();
        // The reason may be a stranger's text, so it gets no say over the terminal.
        let state = row
            .reason
            .as_ref()
            .map_or("ready".to_owned(), |why| format!("DOWN: {}", why.replace(char::is_control, " ")));
        line([row.role, &row.index.to_string(), &row.name, &seal, &lag, &trip, &state]);
    }
}
