//! `tallyline settle`: a folder of chained statements, with the signed output that they rest on.
//!
//! The folder keeps its own export, in `log/`. So each cut extends the last whichever validators are away,
//! have pruned or have forked since, and anyone who is handed the folder can recheck it offline.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::json;
use tallyline_audit::{Cut, Progress, Statement, json, recheck, settle_asking};
use tallyline_protocol::{Network, PaymentId, ProofFile, Receipt};
use tallyline_service::load_network;
use tallyline_store::create_folder_durably;

use crate::exit::Usage;
use crate::origin::{Origin, with_progress};
use crate::overdue;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline settle --network net/network.toml --statements books
  tallyline settle --network net/network.toml --statements books --receipt late.receipt
  tallyline settle --network net/network.toml --statements books --check
  tallyline settle --network net/network.toml --statements books --check --from archive-0

Both forms recompute every statement in the folder, and exit with 1 if any is wrong.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    /// The folder of statements
    #[arg(long, value_name = "FOLDER")]
    statements: PathBuf,
    /// Only recheck the statements, against the folder's own copy of the log unless --from is given
    #[arg(long, conflicts_with_all = ["cut", "receipt"])]
    check: bool,
    /// `network` (validators, then archives for the rest), `validators`, `archive-N`, or an exported folder
    #[arg(long, value_name = "SOURCE")]
    from: Option<Origin>,
    /// Settle up to this cut instead of the newest
    #[arg(long, value_name = "FILE")]
    cut: Option<PathBuf>,
    /// Also settle this payment, whose votes may lie outside the cut. May be repeated
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    /// Print the newest statement's figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let network = load_network(&args.network)?;
    let work = if args.check { check } else { add };
    let statement = with_progress(|progress| work(&args, &network, progress))?;

    let Statement { number, hash, previous, payments, positions, .. } = &statement;
    let file = file(&args.statements, *number);
    if args.json {
        let summary = json!({
            "number": number, "hash": hash, "previous": previous, "payments": payments, "file": file,
        });
        println!("{}", serde_json::to_string(&Summary { summary, positions })?);
        return Ok(());
    }
    if args.check {
        println!("All {} statements are right.", number + 1);
    }
    println!(
        "Statement {number}\n  payments  {payments}\n  file      {}\n  hash      {hash}",
        file.display()
    );
    println!("  {:<24}{:>20}{:>20}{:>20}", "bank", "paid", "received", "net");
    for (position, (_, bank)) in positions.iter().zip(network.banks()) {
        println!("  {:<24}{:>20}{:>20}{:>+20}", bank.name, position.paid, position.received, position.net);
    }
    Ok(())
}

/// Positions stay out of `json!`, which cannot hold sums beyond 64 bits.
#[derive(serde::Serialize)]
struct Summary<'a> {
    #[serde(flatten)]
    summary: serde_json::Value,
    positions: &'a [tallyline_audit::Position],
}

fn add(args: &Args, network: &Network, progress: &Progress) -> Result<Statement> {
    let folder = &args.statements;
    let lock = create_folder_durably(folder).and_then(|()| File::open(folder));
    let lock = lock.context(folder.display().to_string())?;
    lock.try_lock().context("another settlement is being written to this folder")?;

    let earlier = read_statements(folder)?;
    let receipts = args.receipt.iter().map(|path| read_receipt(network, path)).collect::<Result<Vec<_>>>()?;
    let given: Option<Cut> = args.cut.as_deref().map(json::read).transpose()?;
    let (origin, log) = (args.from.clone().unwrap_or_default(), folder.join("log"));
    if let Some(last) = earlier.last() {
        // This fetches nothing, unless the statements came without their log.
        origin.fetch(network, Some(&last.cut), Some(&log), progress)?;
    }
    let export = origin.fetch(network, given.as_ref(), Some(&log), progress)?.export;

    let cut = given.as_ref().unwrap_or(export.cut());
    // Banks that agree on a cut expect the same statement, which an archive's choice of votes would change.
    let archives = if given.is_some() { &[] } else { origin.archives(network) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let ask = |ids: &[PaymentId]| runtime.block_on(overdue::find_receipts(network, archives, ids));
    let statement =
        settle_asking(network, &earlier, (cut, &receipts), &export, progress, ask)?.statement().clone();
    json::write(&file(folder, statement.number), &statement)?;
    Ok(statement)
}

fn check(args: &Args, network: &Network, progress: &Progress) -> Result<Statement> {
    let statements = read_statements(&args.statements)?;
    let last = statements.last().ok_or(Usage(format!("{} has no statements", args.statements.display())))?;
    let origin = args.from.clone().unwrap_or(Origin::Folder(args.statements.join("log")));
    let fetched = origin.fetch(network, Some(&last.cut), None, progress)?;
    recheck(network, &statements, &fetched.export, progress)?;
    Ok(last.clone())
}

fn file(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("statement-{number:06}.json"))
}

/// Reads as many as there are files for, so that one which is missing from the middle is an error.
fn read_statements(folder: &Path) -> Result<Vec<Statement>> {
    let entries = folder.read_dir().map_err(|error| Usage(format!("{}: {error}", folder.display())))?;
    let mut statements = Vec::new();
    for entry in entries {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.starts_with("statement-") && name.ends_with(".json")) {
            statements.push(json::read(&file(folder, statements.len() as u64))?);
        }
    }
    Ok(statements)
}

fn read_receipt(network: &Network, path: &Path) -> Result<Receipt> {
    let bytes = std::fs::read(path).map_err(|error| Usage(format!("{}: {error}", path.display())))?;
    match ProofFile::decode(network, &bytes).context(path.display().to_string())? {
        ProofFile::Receipt(receipt) => Ok(receipt),
        _ => bail!("{} is a proof, but not a receipt", path.display()),
    }
}
