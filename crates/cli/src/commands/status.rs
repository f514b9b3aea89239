//! `tallyline status`: the network's health as a table, and whether wallets can pay.
//!
//! Validators are asked over their links, as any client would, so they need publish nothing, and one counts only
//! once it has signed a new seal. Versions, witnesses and the other rows are each node's own word.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use serde_json::json;
use tallyline_api::bank::{KEY_REPLACED, THIS_IS_BANK};
use tallyline_devnet::Probe;
use tallyline_link::connect;
use tallyline_poll::is_majority;
use tallyline_protocol::wire::{Description, FromValidator, Greeting, MAX_FRAME_BYTES, Start, ToValidator};
use tallyline_protocol::{
    BankIndex, BankInfo, MAX_ISSUED_AHEAD, Network, Sequence, ServiceInfo, ValidatorIndex, ValidatorInfo,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::client::{self, CallError};
use tallyline_service::{Clock, SystemClock, load_network};
use tokio::time::timeout;

use crate::table::{self, Align};

/// Many heartbeats, and a handshake with the other side of the world.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyline status --network net/network.toml

LAG is this machine's clock minus the timestamp of a validator's latest seal, so it shows skew too. WITNESS is the
version of a validator's witness, or DOWN. Whatever a node did not say is shown as `?`.
Exits with 1 if wallets cannot pay, since too few validators are sealing. It does so too if they cannot pay in the usual way:
with no gateway only a few payments pass, and with no bank only those within the allowances that wallets hold.")]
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
    /// A node that is not ready, and votes, answers questions or gives allowances all the same.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    serving: bool,
    version: Option<String>,
    witness: Option<WitnessCell>,
    sequence: Option<Sequence>,
    lag_ms: Option<i64>,
    round_trip_ms: Option<u128>,
    reason: Option<String>,
}

#[derive(Serialize)]
struct WitnessCell {
    connected: bool,
    version: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let amendments = Amendments::new(Arc::new(load_network(&args.network)?));
    crate::hosts::look_up_all(&amendments.network()).await;
    amendments.catch_up().await;
    let (network, probe) = (&*amendments.network(), &Probe::new());
    let file = network.file();
    let gateways =
        file.gateways.iter().enumerate().map(|(index, info)| service(probe, "gateway", index, info));
    let archives = file.archives.iter().enumerate().map(|(index, info)| archive(probe, index, info));
    let banks =
        network.banks().filter_map(|(index, info)| Some(bank(probe, index, info, info.http.as_ref()?)));
    let delivery = (file.delivery.iter().enumerate())
        .map(|(index, node)| own_word(probe, Row::new("delivery", index, &node.name), &node.http));
    let rows: [Vec<Row>; 5] = tokio::join!(
        join_all(network.validators().map(|(index, info)| validator(network, probe, index, info))),
        join_all(gateways),
        join_all(archives),
        join_all(banks),
        join_all(delivery),
    )
    .into();

    let [sealing, gateways, archives, banks, delivering] =
        rows.each_ref().map(|rows| rows.iter().filter(|row| row.ready || row.serving).count());
    let (quorum, validators, listed_banks) = (network.quorum().size(), rows[0].len(), rows[3].len());
    let obstacles = [
        (sealing < quorum, "too few validators are sealing"),
        (gateways == 0, "no gateway is ready"),
        (banks == 0 && listed_banks > 0, "no bank is ready to give an allowance"),
    ];
    let obstacles: Vec<_> = obstacles.into_iter().filter_map(|(holds, why)| holds.then_some(why)).collect();

    let suspended: Vec<_> =
        network.banks().map(|(bank, _)| bank).filter(|&bank| network.is_suspended(bank)).collect();
    let rows: Vec<_> = rows.into_iter().flatten().collect();
    if args.json {
        let status = json!({
            "network": network.id(), "can_pay": obstacles.is_empty(), "obstacles": obstacles,
            "sealing": sealing, "quorum": quorum, "suspended": suspended, "nodes": rows,
        });
        println!("{status}");
    } else {
        print_table(&rows);
        println!("\n{sealing} of {validators} validators are sealing; a payment needs {quorum}.");
        suspended
            .iter()
            .for_each(|bank| println!("Bank {bank} is suspended, so its accounts cannot pay other banks'."));
        match (archives, delivering) {
            (0, 0) => println!("No archive is ready, so tills hear of no payments, and banks credit none."),
            (0, _) if network.is_closed() => println!(
                "No archive is ready to check a pass, so tills hear of no payments. Banks hear only of new ones, and no request expires."
            ),
            (0, _) => println!(
                "No archive is ready, so tills and banks hear only of new payments, and no request expires."
            ),
            _ if network.is_closed() && delivering > 0 && !is_majority(archives, file.archives.len()) => {
                println!(
                    "Too few archives are ready for a delivery node to check a pass, so every till loads those that are."
                )
            }
            (_, 0) if !file.delivery.is_empty() => {
                println!("No delivery node is ready, so every till and bank loads the archives.")
            }
            _ => {}
        }
        if banks < listed_banks {
            println!("The customers of a bank that is down can spend only the allowances that they hold.");
        }
    }
    let how = if sealing < quorum { "" } else { " in the usual way" };
    ensure!(obstacles.is_empty(), "wallets cannot pay{how}: {}", obstacles.join(", and "));
    Ok(())
}

impl Row {
    fn new(role: &'static str, index: usize, name: &str) -> Self {
        Self { role, index, name: name.to_owned(), ..Self::default() }
    }
}

async fn validator(network: &Network, probe: &Probe, index: ValidatorIndex, info: &ValidatorInfo) -> Row {
    let mut row = Row::new("validator", index.as_usize(), &info.name);
    let asked = timeout(PROBE_TIMEOUT, ask_validator(network, index, info, &mut row)).await;
    match asked.unwrap_or_else(|_| bail!("no new seal in {} s", PROBE_TIMEOUT.as_secs())) {
        Ok(()) if row.reason.is_none() => row.ready = true,
        outcome => {
            row.reason = row.reason.or(outcome.err().map(|error| error.to_string()));
            // One that publishes its readiness can say more, even before it takes links.
            if let Some(http) = &info.http
                && let (version @ Some(_), Err(reason)) = probe.version_and_readiness(http).await
            {
                (row.version, row.reason) = (version, Some(reason));
            }
        }
    }
    row
}

/// Waits for a seal made after we called, which shows that the validator, its disk and its witness all work.
async fn ask_validator(
    network: &Network,
    index: ValidatorIndex,
    info: &ValidatorInfo,
    row: &mut Row,
) -> Result<()> {
    let (mut receiver, mut sender) =
        connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES).await?.split();
    let asked = Instant::now();
    sender.send(&ToValidator::Describe).await?;
    let Description { version, ready, witness } = receiver.next().await?;
    let connected = witness.is_some();
    row.round_trip_ms = Some(asked.elapsed().as_millis());
    (row.version, row.witness) = (Some(version), Some(WitnessCell { connected, version: witness }));
    ensure!(connected, "it is waiting for its witness");
    row.reason = (!ready).then(|| "it is not ready, and its own /ready says why".to_owned());

    sender.send(&ToValidator::Greeting(Box::new(Greeting::to_read(network.id())))).await?;
    let FromValidator::Welcome { next, .. } = receiver.next().await? else { bail!("it sent no welcome") };
    sender.send(&ToValidator::Follow(Start::At(next))).await?;
    let FromValidator::Record(record) = receiver.next().await? else { bail!("it sent no record") };
    let (header, now) = (record.seal.header, SystemClock.now());
    ensure!(header.validator == index && record.seal.verify(network).is_ok(), "its seal does not hold");
    row.sequence = Some(header.sequence);
    row.lag_ms = now.0.checked_signed_diff(header.timestamp.0).map(|lag| lag / 1000);
    ensure!(
        now.since(header.timestamp) <= MAX_ISSUED_AHEAD,
        "its clock is so far behind that it refuses payments"
    );
    ensure!(
        header.timestamp.since(now) < network.longest_deadline(),
        "its clock is so far ahead that it takes all payments for expired"
    );
    // One that doubts its clock declares gaps, and its votes are good if its time is right after all.
    row.serving = !ready && header.gap.is_some() && header.timestamp.since(now) <= MAX_ISSUED_AHEAD;
    Ok(())
}

/// Some wallets use a gateway's links and others its HTTP, so both must answer. The same goes for an archive.
async fn service(probe: &Probe, role: &'static str, index: usize, info: &ServiceInfo) -> Row {
    let link = async {
        let link = timeout(PROBE_TIMEOUT, connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES));
        anyhow::Ok(link.await.context("no answer")??)
    };
    let (mut row, link) = tokio::join!(own_word(probe, Row::new(role, index, &info.name), &info.http), link);
    if let (true, Err(error)) = (row.ready, link) {
        (row.ready, row.reason) = (false, Some(format!("no link to {}: {error}", info.address)));
    }
    row
}

/// An archive that has yet to copy another is not ready, but serves wallets, tills and banks.
async fn archive(probe: &Probe, index: usize, info: &ServiceInfo) -> Row {
    let ask = async {
        let request = client::new()?.get(format!("{}/v1/status", info.http));
        client::call::<tallyline_api::archive::Status>(request, PROBE_TIMEOUT).await
    };
    let (row, status) = tokio::join!(service(probe, "archive", index, info), ask);
    Row { serving: !row.ready && status.is_ok_and(|it| it.ready), ..row }
}

/// A bank that has stopped crediting is not ready, but its customers can pay. So it is also asked whether it serves wallets.
async fn bank(probe: &Probe, index: BankIndex, info: &BankInfo, http: &str) -> Row {
    let row = own_word(probe, Row::new("bank", index.as_usize(), &info.name), http).await;
    let ask = async {
        let url = format!("{http}/v1/banks/{index}");
        client::open(client::new()?.get(url).timeout(PROBE_TIMEOUT)).await
    };
    let serving = match ask.await {
        Err(CallError::Refused(problem)) if problem.detail.starts_with(THIS_IS_BANK) => {
            let reason = format!("another bank answers at its URL, and says: {}", problem.detail);
            return Row { ready: false, reason: Some(reason), ..row };
        }
        answer => answer.is_ok() && !row.reason.as_ref().is_some_and(|it| it.contains(KEY_REPLACED)),
    };
    Row { serving: serving && !row.ready, ..row }
}

async fn own_word(probe: &Probe, row: Row, http: &str) -> Row {
    let (version, readiness) = probe.version_and_readiness(http).await;
    Row { version, ready: readiness.is_ok(), reason: readiness.err(), ..row }
}

fn print_table(rows: &[Row]) {
    use Align::{Left, Right};
    let columns = [
        ("ROLE", Left),
        ("#", Right),
        ("NAME", Left),
        ("VERSION", Left),
        ("WITNESS", Left),
        ("SEAL", Right),
        ("LAG", Right),
        ("ROUND TRIP", Right),
        ("STATE", Left),
    ];
    let cells = |row: &Row| {
        let witness = match &row.witness {
            Some(witness) => witness.version.as_deref().unwrap_or("DOWN"),
            None if row.role == "validator" => "?",
            None => "",
        };
        [
            row.role.to_owned(),
            row.index.to_string(),
            row.name.clone(),
            row.version.clone().unwrap_or("?".to_owned()),
            witness.to_owned(),
            row.sequence.map(|sequence| sequence.to_string()).unwrap_or_default(),
            row.lag_ms.map(|ms| format!("{ms} ms")).unwrap_or_default(),
            row.round_trip_ms.map(|ms| format!("{ms} ms")).unwrap_or_default(),
            match &row.reason {
                None => "ready".to_owned(),
                Some(why) if row.serving => format!("SERVING, but {why}"),
                Some(why) => format!("DOWN: {why}"),
            },
        ]
    };
    println!("{}", table::lines(columns, rows.iter().map(cells)).join("\n"));
}
