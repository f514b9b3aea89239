//! `tallyline settle`: a folder of chained statements, with the signed output that they rest on.
//!
//! The folder keeps its own export, in `log/`. So each cut extends the last whichever validators are away,
//! have pruned or have forked since, and anyone who is handed the folder can recheck it offline.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tallyline_audit::{Books, Cut, CutOff, Error, Export, Progress, SavedCut, Statement, json};
use tallyline_paperwork::{amounts, dates};
use tallyline_protocol::{Network, PROMISED, PaymentId, ProofFile, Receipt, Timestamp};
use tallyline_service::{Clock, SystemClock, write_atomic};

use crate::exit::Usage;
use crate::log_source::{LogSource, LogSources, with_progress};
use crate::overdue::ArchiveLookups;
use crate::statements::StatementFolder;
use crate::table::{self, Align::Left, Align::Right};

/// A job that starts at its cut-off may find that the clocks differ by a little.
const CUT_OFF_WAIT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline settle --network net/network.toml --statements books
  tallyline settle --network net/network.toml --statements books --until 2027-01-31T16:00
  tallyline settle --network net/network.toml --statements books --receipt late.receipt
  tallyline settle --network net/network.toml --statements books --check
  tallyline settle --network net/network.toml --statements books --check --from archive-0 --from books/log

A new statement reads only what is new since the last. --check recomputes every statement in the folder from
signed output alone, and exits with 1 if any is wrong.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    /// The folder of statements
    #[arg(long, value_name = "FOLDER")]
    statements: PathBuf,
    /// Only recheck the statements, against the folder's own copy of the log unless --from is given
    #[arg(long, conflicts_with_all = ["cut", "until", "receipt"])]
    check: bool,
    #[command(flatten)]
    sources: LogSources,
    /// Settle up to this cut instead of the newest
    #[arg(long, value_name = "FILE")]
    cut: Option<PathBuf>,
    /// Settle only what was final before this cut-off, such as "2027-01-31 16:00", 2027-01-31T15:00Z, or 2027-01-31 for that day's end
    #[arg(long, visible_alias = "cut-off", value_name = "TIME", conflicts_with = "cut", value_parser = cut_off)]
    until: Option<Timestamp>,
    /// Also settle this payment, whose votes may lie outside the cut or after the cut-off. May be repeated
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    /// Print the newest statement's figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let network = args.sources.network(&args.network)?;
    let folder =
        if args.check { StatementFolder::open } else { StatementFolder::open_for_writing }(&args.statements)?;
    let work = if args.check { check } else { add_as_told };
    let statement = with_progress(|progress| work(&args, &network, &folder, progress))?;

    let Statement { number, hash, previous, payments, positions, cut, .. } = &statement;
    for hole in &cut.holes {
        eprintln!("Records are left out, and a payment in them is settled only by its receipt: {hole}");
    }
    let file = folder.file(*number);
    if args.json {
        let summary = json!({
            "number": number, "hash": hash, "previous": previous, "payments": payments, "file": file,
            "holes": cut.holes.len(),
        });
        println!("{}", serde_json::to_string(&Summary { summary, positions })?);
        return Ok(());
    }
    if args.check {
        println!("Every statement is right, up to this one.");
    }
    let (currency, reach) = (network.currency(), dates::readable(cut.quorum_time(&network)));
    println!(
        "Statement {number}\n  up to     {reach}\n  payments  {payments}\n  file      {}\n  hash      {hash}",
        file.display()
    );
    let columns = [("bank", Left), ("paid", Right), ("received", Right), ("net", Right)];
    let rows = positions.iter().map(|position| {
        [
            network.bank(position.bank).map_or(format!("bank {}", position.bank), |bank| bank.name.clone()),
            amounts::readable(currency, position.paid),
            amounts::readable(currency, position.received),
            format!(
                "{}{}",
                if position.net < 0 { '-' } else { '+' },
                amounts::readable(currency, position.net.unsigned_abs())
            ),
        ]
    });
    table::lines(columns, rows).iter().for_each(|line| println!("  {line}"));
    Ok(())
}

/// Positions stay out of `json!`, which cannot hold sums beyond 64 bits.
#[derive(serde::Serialize)]
pub struct Summary<'a> {
    #[serde(flatten)]
    pub summary: serde_json::Value,
    pub positions: &'a [tallyline_audit::Position],
}

fn add_as_told(
    args: &Args,
    network: &Network,
    folder: &StatementFolder,
    progress: &Progress,
) -> Result<Statement> {
    let receipts = args.receipt.iter().map(|path| read_receipt(network, path)).collect::<Result<Vec<_>>>()?;
    let reach = match (&args.cut, args.until) {
        (Some(file), _) => SavedCut::read(file).map(|it| Reach::Cut(it.cut(), it.until()))?,
        (None, Some(time)) => Reach::CutOff(time),
        (None, None) => Reach::Newest,
    };
    add(network, folder, &args.sources, (reach, &receipts), progress)
}

/// How far a statement goes.
pub enum Reach {
    Newest,
    /// With the cut-off that it stands for, if any.
    Cut(Cut, Option<Timestamp>),
    /// Each log up to this time.
    CutOff(Timestamp),
}

impl Reach {
    /// Whether this is what the banks had agreed on for `last`.
    fn is_that_of(&self, last: &Statement) -> bool {
        match self {
            Self::Newest => false,
            Self::Cut(cut, until) => {
                cut.has_the_heads_of(&last.cut) && (until.is_none() || last.until == *until)
            }
            Self::CutOff(time) => last.until == Some(*time),
        }
    }

    fn until(&self) -> Option<Timestamp> {
        match *self {
            Self::Newest => None,
            Self::Cut(_, until) => until,
            Self::CutOff(time) => Some(time),
        }
    }
}

/// Writes the next statement. A run that repeats the last one's cut or cut-off, and brings no new receipt, returns that statement.
pub fn add(
    network: &Network,
    folder: &StatementFolder,
    sources: &LogSources,
    (reach, receipts): (Reach, &[Receipt]),
    progress: &Progress,
) -> Result<Statement> {
    let (sources, log) = (sources.or(LogSource::Network), folder.log());
    let mut books = folder.books(network);
    let last = folder.cut(&books)?;
    if !Export::open_or_create(network, &log)?.cut().reaches(&last) {
        // The statements came without their log, which must be fetched along the branches that they name.
        sources.fetch(network, Some(&last), Some(&log), progress)?;
    }
    let (until, newest) = (reach.until(), folder.last()?);
    if let Some((settled, asked)) =
        newest.as_ref().and_then(|it| it.until).zip(until).filter(|(it, asked)| asked < it)
    {
        bail!(goes_back(settled, asked));
    }
    let names_no_cut_off = newest.as_ref().is_some_and(|it| it.until.is_none());
    let repeated = newest.filter(|it| reach.is_that_of(it));
    let (given, cut_off) = match reach {
        _ if repeated.is_some() => (Some(last.clone()), None),
        Reach::Newest => (None, None),
        Reach::Cut(given, _) => (Some(given.following(&last)), None),
        Reach::CutOff(time) => (None, Some(time)),
    };
    if let Some(hole) = given.iter().flat_map(|cut| &cut.holes).find(|hole| !last.spans(hole)) {
        ensure!(
            sources.skip_lost_history,
            "the cut leaves out records ({hole}); if they are gone for good, add --skip-lost-history"
        );
    }
    let fetch = || Ok(sources.fetch(network, given.as_ref(), Some(&log), progress)?.export);
    let export = cut_off.map_or_else(fetch, |time| fetch_beyond(network, &last, time, fetch))?;

    let shortened = cut_off.map(|time| export.cut_before(time, &last)).transpose()?;
    let cut = given.as_ref().or(shortened.as_ref()).unwrap_or(export.cut());
    // A statement that does not name its cut-off may have been drawn up to this one.
    if names_no_cut_off && shortened.as_ref().is_some_and(|it| it.has_the_heads_of(&last)) {
        bail!(Usage("the last statement reaches that cut-off already".into()));
    }
    let cut_off = cut_off.map(|time| CutOff::new(network, time, export.cut()));
    // Banks that agree on a cut expect the same statement, which an archive's choice of votes would change.
    let archives = if given.is_some() { Vec::new() } else { sources.archives(network) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let identity = sources.membership.identity(network)?;
    let draw_up = |books: &mut Books| {
        folder.catch_up(books, &export, progress)?;
        let mut overdue = ArchiveLookups::new(network, &archives).known_by(identity.clone());
        let inquiry = &mut |ids: &[PaymentId]| runtime.block_on(overdue.ask(ids));
        let settlement = books.draw_up_until(cut_off, (cut, receipts), &export, progress, Some(inquiry))?;
        overdue.warn(settlement.left_over());
        Ok(settlement)
    };
    let outcome = match draw_up(&mut books) {
        Err(error @ Error::Index(_)) => {
            tracing::warn!(%error, "making the index again");
            books.clear();
            draw_up(&mut books)
        }
        outcome => outcome,
    };
    let settlement = match outcome {
        Err(
            error @ (Error::OpenAtCutOff { .. }
            | Error::UndatedAtCutOff { .. }
            | Error::UnprovedAtCutOff(_)
            | Error::LostAtCutOff { .. }),
        ) => {
            let when = match error {
                Error::OpenAtCutOff { .. } => "that validator is back",
                Error::UndatedAtCutOff { .. } => "it has voted, if it has not",
                Error::LostAtCutOff { .. } => "a source has that bundle, with `log` moved out of the folder",
                _ => "an archive is ready, with no --from that leaves it out",
            };
            let file = folder.proposed_cut();
            json::write(&file, &SavedCut::proposed(cut.clone(), until))?;
            bail!(
                "{error}. Nothing is settled. Run this again when {when}. Or the banks can agree to go by the logs as \
                 they are, and leave such payments to a later statement: each then gives `--cut {}` in place of --until",
                file.display()
            );
        }
        outcome => outcome?,
    };

    let settlement = match repeated {
        Some(last) if settlement.statement().payments == 0 => {
            eprintln!("That is already settled, by statement {}. Nothing has been added.", last.number);
            return Ok(last);
        }
        _ => settlement.until(until),
    };
    offer_receipts(network, &folder.left_over(), &settlement.left_over().lingering)?;

    // A crash before this leaves nothing, and one after it leaves books that the next settlement catches up.
    let statement = settlement.statement().clone();
    json::write(&folder.file(statement.number), &statement)?;
    if let Err(error) = books.enter(settlement) {
        tracing::warn!(%error, "the statement is written, and the next settlement will index it");
    }
    Ok(statement)
}

/// Saves the receipts of payments that the logs may never show to be final, for the banks to agree on.
fn offer_receipts(network: &Network, folder: &Path, receipts: &BTreeMap<PaymentId, Receipt>) -> Result<()> {
    if receipts.is_empty() {
        return Ok(());
    }
    std::fs::create_dir_all(folder).context(folder.display().to_string())?;
    for (id, receipt) in receipts {
        let (file, proof) = (folder.join(format!("{id}.receipt")), ProofFile::Receipt(receipt.clone()));
        write_atomic(&file, proof.encode(network)).context(file.display().to_string())?;
    }
    eprintln!(
        "{} of those were left out of an earlier statement too, so their votes may be lost. Their receipts are in {}. \
         To settle them, every bank gives the same ones to its next settlement, with --receipt.",
        receipts.len(),
        folder.display()
    );
    Ok(())
}

/// Fetches until a quorum of the logs has passed a cut-off, so that no payment is yet to become final before it. The others get
/// a moment more to do so.
fn fetch_beyond(
    network: &Network,
    last: &Cut,
    cut_off: Timestamp,
    fetch: impl Fn() -> Result<Export>,
) -> Result<Export> {
    let (settled, shown, began) = (last.quorum_time(network), dates::readable(cut_off), Instant::now());
    ensure!(settled < cut_off, goes_back(settled, cut_off));
    ensure!(cut_off.since(SystemClock.now()) < CUT_OFF_WAIT, Usage(format!("{shown} has not come yet")));
    loop {
        let export = fetch()?;
        let reached = export.cut().quorum_time(network);
        let is_patient = reached < cut_off + PROMISED && began.elapsed() < 2 * CUT_OFF_WAIT;
        if reached >= cut_off
            && (!is_patient || CutOff::new(network, cut_off, export.cut()).is_passed_by_all())
        {
            return Ok(export);
        }
        ensure!(
            is_patient,
            "a quorum of the logs reaches only {}, and not {shown}; try again later, or from another source",
            dates::readable(reached)
        );
        std::thread::sleep(Duration::from_millis(500));
    }
}

fn goes_back(settled: Timestamp, cut_off: Timestamp) -> Usage {
    let [settled, cut_off] = [settled, cut_off].map(dates::readable);
    Usage(format!("the last statement reaches {settled}, which is after {cut_off}"))
}

fn cut_off(text: &str) -> Result<Timestamp, String> {
    dates::span(text).map(|span| span.end)
}

fn check(args: &Args, network: &Network, folder: &StatementFolder, progress: &Progress) -> Result<Statement> {
    let last = folder.last()?.ok_or(Usage(format!("{} has no statements", args.statements.display())))?;
    let sources = args.sources.or(LogSource::Folder(folder.log()));
    let mut books = Books::temporary(network);
    let fetched = sources.fetch(network, Some(&folder.cut(&books)?), None, progress)?;
    folder.catch_up(&mut books, &fetched.export, progress)?;
    Ok(last)
}

fn read_receipt(network: &Network, path: &Path) -> Result<Receipt> {
    let proof =
        ProofFile::decode(network, &crate::proof_files::read(path)?).context(path.display().to_string())?;
    proof.into_receipt(network).context(path.display().to_string())
}
