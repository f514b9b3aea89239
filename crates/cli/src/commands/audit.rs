//! `tallyline audit`: rebuilds the log at a cut, trusting nothing but the network file.

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use tallyline_audit::{Books, Cut, Flaw, Hole, Log, json, listing};
use tallyline_protocol::{
    Digest, Evidence, Fate, Network, Order, PaymentId, Sequence, ServiceInfo, Timestamp, ValidatorIndex,
};
use tallyline_service::load_network;

use crate::exit::Usage;
use crate::log_source::{LogSource, LogSources, with_progress};
use crate::overdue::ArchiveLookups;
use crate::statements::StatementFolder;

const RECEIPTS_AT_ONCE: usize = 1024;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline audit --network net/network.toml --save-cut cut.json --export exported
  tallyline audit --network net/network.toml --cut cut.json --from archive-1 --json
  tallyline audit --network net/network.toml --from exported --csv payments.csv
  tallyline audit --network net/network.toml --order PAYMENT_ID OTHER_ID

Two audits of one cut print the same digest, whatever they read from. A changed, missing or reordered record
exits with 1, and is named. Evidence against a validator is a finding of a good audit, and exits with 0.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    #[command(flatten)]
    sources: LogSources,
    /// Audit this cut instead of the newest. Given a folder of statements, it audits the cut of the last, and counts their receipts
    #[arg(long, value_name = "FILE")]
    cut: Option<PathBuf>,
    /// Write the cut that was audited
    #[arg(long, value_name = "FILE")]
    save_cut: Option<PathBuf>,
    /// Keep the signed output here, for auditing offline. If it is an export already, only what is new is fetched
    #[arg(long, value_name = "FOLDER")]
    export: Option<PathBuf>,
    /// Write every payment as a line of JSON
    #[arg(long, value_name = "FILE")]
    jsonl: Option<PathBuf>,
    /// Write every payment as a row of CSV
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Write each piece of evidence as a file for `tallyline verify`
    #[arg(long, value_name = "FOLDER")]
    evidence: Option<PathBuf>,
    /// Say whether payment A is before, after or concurrent with payment B
    #[arg(long, num_args = 2, value_names = ["A", "B"], action = clap::ArgAction::Set)]
    order: Vec<PaymentId>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    digest: Digest,
    confirmed: u64,
    by_receipt: u64,
    pending: u64,
    contested: u64,
    dead: u64,
    lost: usize,
    past_perfect: Timestamp,
    evidence: usize,
    convictions: Vec<ConvictionRow>,
    gaps: Vec<GapRow>,
    cut_short: Vec<ShortLog>,
    holes: Vec<Hole>,
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<Order>,
}

#[derive(Serialize)]
struct ConvictionRow {
    validator: ValidatorIndex,
    offence: &'static str,
}

#[derive(Serialize)]
struct GapRow {
    validator: ValidatorIndex,
    from: Timestamp,
    to: Timestamp,
}

#[derive(Serialize)]
struct ShortLog {
    validator: ValidatorIndex,
    sequence: Sequence,
    reason: String,
}

pub fn run(args: Args) -> Result<()> {
    let network = load_network(&args.network)?;
    let statements = args.cut.as_deref().filter(|it| it.is_dir()).map(StatementFolder::open).transpose()?;
    let given: Option<Cut> = match &statements {
        Some(statements) if statements.last()?.is_none() => {
            return Err(Usage("the folder that `--cut` names has no statements".into()).into());
        }
        Some(statements) => Some(statements.cut(&Books::temporary(&network))?),
        None => args.cut.as_deref().map(json::read).transpose()?,
    };
    let sources = args.sources.or(LogSource::Network).for_audit(&network);
    let (cut, mut log, flaws) = with_progress(|progress| {
        let fetched = sources.fetch(&network, given.as_ref(), args.export.as_deref(), progress)?;
        let cut = given.unwrap_or_else(|| fetched.export.cut().clone());
        let log = Log::at(&network, &cut, &fetched.export, progress)?;
        anyhow::Ok((cut, log, fetched.flaws))
    })?;
    // Auditors who agree on a cut expect the same result, which what an archive knows would change.
    let by_receipt = match args.cut {
        Some(_) => log.add_receipts(&network, statements.iter().flat_map(StatementFolder::receipts))?,
        None => add_archives_receipts(&network, &sources.archives(&network), &cut, &mut log)?,
    };
    // A broken link ends a log, so it always lies just outside the cut.
    let evidence: Vec<_> = log.evidence().iter().chain(flaws.iter().filter_map(Flaw::evidence)).collect();

    args.save_cut.map(|path| json::write(&path, &cut)).transpose()?;
    args.jsonl.map(|path| list(&path, |out| listing::json_lines(&log, out))).transpose()?;
    args.csv.map(|path| list(&path, |out| listing::csv(&log, out))).transpose()?;
    args.evidence.map(|folder| crate::evidence::save(&network, &folder, &evidence)).transpose()?;

    let order = args.order.first_chunk().map(|[first, second]| log.order(first, second)).transpose()?;
    let report = Report::new(&log, by_receipt, cut.holes, &evidence, &flaws, order);
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        report.print();
    }
    Ok(())
}

/// Confirms the payments whose receipts have a vote that a liar keeps out of its log, and returns how many those are.
fn add_archives_receipts(
    network: &Network,
    archives: &[ServiceInfo],
    cut: &Cut,
    log: &mut Log,
) -> Result<u64> {
    let ids = log.short_of_hidden_votes(network, cut)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut lookups = ArchiveLookups::new(network, archives);
    let receipts = ids.chunks(RECEIPTS_AT_ONCE).flat_map(|ids| runtime.block_on(lookups.receipts(ids)));
    Ok(log.add_receipts(network, receipts.map(Ok))?)
}

fn list(path: &Path, write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> Result<()> {
    let save = || -> io::Result<()> {
        let mut out = BufWriter::new(File::create(path)?);
        write(&mut out)?;
        let file = out.into_inner()?;
        // It may be a pipe or a terminal, which cannot be synced.
        if file.metadata()?.is_file() {
            file.sync_all()?;
            File::open(path.canonicalize()?.parent().unwrap_or(path))?.sync_all()?;
        }
        Ok(())
    };
    save().context(path.display().to_string())
}

impl Report {
    fn new(
        log: &Log,
        by_receipt: u64,
        holes: Vec<Hole>,
        evidence: &[&Evidence],
        flaws: &[Flaw],
        order: Option<Order>,
    ) -> Self {
        let conviction =
            |found: &&Evidence| ConvictionRow { validator: found.accused(), offence: found.kind() };
        let shortfall = |&Flaw { validator, sequence, ref fault }: &Flaw| ShortLog {
            validator,
            sequence,
            reason: fault.to_string(),
        };
        Self {
            digest: log.digest(),
            confirmed: log.count(Fate::Confirmed),
            by_receipt,
            pending: log.count(Fate::Pending),
            contested: log.count(Fate::Contested),
            dead: log.count(Fate::Dead),
            lost: log.lost().len(),
            past_perfect: log.past_perfect(),
            evidence: evidence.len(),
            convictions: evidence.iter().map(conviction).collect(),
            gaps: log
                .gaps()
                .iter()
                .map(|&(validator, gap)| GapRow { validator, from: gap.from, to: gap.to })
                .collect(),
            cut_short: flaws.iter().map(shortfall).collect(),
            holes,
            order,
        }
    }

    fn print(&self) {
        let Self { digest, confirmed, pending, contested, dead, lost, past_perfect, evidence, .. } = self;
        println!("Every signature and link under the cut was checked.");
        println!("  digest        {digest}");
        println!("  confirmed     {confirmed} ({pending} pending, {contested} contested, {dead} dead)");
        if self.by_receipt > 0 {
            println!(
                "  by_receipt    {} (of the confirmed, by receipts with votes that the logs lack)",
                self.by_receipt
            );
        }
        if *lost > 0 {
            println!("  lost          {lost} (named only by loss notices; one with a receipt is final)");
        }
        println!("  past_perfect  {past_perfect}");
        println!(
            "  gaps          {} (times in which a validator was starting, down or had no clients)",
            self.gaps.len()
        );
        println!("  evidence      {evidence}");
        for ConvictionRow { validator, offence } in &self.convictions {
            println!("    validator {validator}: {offence}");
        }
        for hole in &self.holes {
            println!("  hole          {hole}");
        }
        match self.order {
            Some(Order::Before) => println!("A is before B, for every honest reader."),
            Some(Order::After) => println!("A is after B, for every honest reader."),
            Some(Order::Concurrent) => println!("A and B are concurrent: honest readers may differ."),
            None => {}
        }
    }
}
