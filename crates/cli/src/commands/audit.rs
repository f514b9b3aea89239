//! `tallyline audit`: rebuilds the log at a cut, trusting nothing but the network file.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use tallyline_audit::{
    Archive, AuditedCut, Books, Cut, Error, Flaw, Hole, Log, PublicLog, SavedCut, json, listing,
};
use tallyline_paperwork::dates;
use tallyline_protocol::{
    Digest, Evidence, Fate, Gap, Network, Order, Part, PaymentId, Receipt, Sequence, Sight, Timestamp,
    ValidatorIndex, VeiledReceipt,
};
use tokio::runtime::Runtime;

use crate::exit::Usage;
use crate::log_source::{Fetched, LogSource, LogSources, with_progress};
use crate::overdue::ArchiveLookups;
use crate::result_file::{Kind, ResultFile};
use crate::statements::StatementFolder;

const PROOFS_AT_ONCE: usize = 1024;
const NOT_CHECKED: &str =
    "what lies under the earlier cut, and whether a vote since then contradicts one there";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline audit --network net/network.toml --save-cut cut.json --export exported
  tallyline audit --network net/network.toml --since monday.json --save-cut tuesday.json
  tallyline audit --network net/network.toml --cut cut.json --from archive-1 --json
  tallyline audit --network net/network.toml --from exported --csv payments.csv
  tallyline audit --network net/network.toml --order PAYMENT_ID OTHER_ID

Two audits of one cut print the same digest, whatever they read from. A changed, missing or reordered record
exits with 1, and is named. Evidence against a validator is a finding of a good audit, and exits with 0.

A stranger to a closed network gets the payments' ids, their order and the same public_digest as an auditor.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    #[command(flatten)]
    sources: LogSources,
    /// Audit this cut instead of the newest. Given a folder of statements, it audits the cut of the last, and counts their receipts
    #[arg(long, value_name = "FILE")]
    cut: Option<PathBuf>,
    /// Check only what came after this cut, which `--save-cut` wrote, and count the payments that have been confirmed since.
    /// What that audit found is believed
    #[arg(long, value_name = "FILE")]
    since: Option<PathBuf>,
    /// Write the cut that was audited, with the votes of the payments that it leaves undecided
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

struct Audit<'a> {
    args: &'a Args,
    network: &'a Network,
    since: &'a AuditedCut,
    cut: &'a Cut,
    fetched: &'a Fetched,
}

/// The figures that need the payments' terms, and so are missing from a stranger's audit of a closed network.
#[derive(Serialize)]
struct Whole {
    digest: Digest,
    by_receipt: u64,
    by_death_proof: u64,
    pending: u64,
    contested: u64,
    dead: u64,
    lapsed: usize,
    lost: usize,
}

/// What an audit of one period adds.
#[derive(Serialize)]
struct Period {
    confirmed_before: u64,
    unplaced: u64,
    not_checked: &'static str,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    whole: Option<Whole>,
    #[serde(flatten)]
    period: Option<Period>,
    public_digest: Digest,
    confirmed: u64,
    /// A stranger cannot sort these into the counts of [`Whole`].
    #[serde(skip_serializing_if = "Option::is_none")]
    unconfirmed: Option<u64>,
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
    for (path, kind) in
        [(&args.save_cut, Kind::Cut), (&args.jsonl, Kind::Listing), (&args.csv, Kind::Listing)]
    {
        path.as_deref().map(|path| ResultFile::claim(path, kind)).transpose()?;
    }
    let network = args.sources.network(&args.network)?;
    let statements = args.cut.as_deref().filter(|it| it.is_dir()).map(StatementFolder::open).transpose()?;
    let given: Option<Cut> = match &statements {
        Some(_) if args.since.is_some() => {
            let why = "statements' receipts belong to no period, so with `--since`, `--cut` must name a file";
            return Err(Usage(why.into()).into());
        }
        Some(statements) if statements.last()?.is_none() => {
            return Err(Usage("the folder that `--cut` names has no statements".into()).into());
        }
        Some(statements) => Some(statements.cut(&Books::temporary(&network))?),
        None => args.cut.as_deref().map(SavedCut::read).transpose()?.map(|saved| saved.cut()),
    };
    let sources = args.sources.or(LogSource::Network).for_audit(&network).veiled_if_need_be();
    let since = match &args.since {
        Some(path) => start_of_period(&network, path, &sources, args.cut.is_none())?,
        None => AuditedCut::beginning(&network),
    };
    let sources = sources.since(since.cut());
    let fetched =
        with_progress(|progress| sources.fetch(&network, given.as_ref(), args.export.as_deref(), progress))?;
    let audit = Audit {
        args: &args,
        network: &network,
        since: &since,
        cut: given.as_ref().unwrap_or(fetched.export.cut()),
        fetched: &fetched,
    };
    let report = match fetched.export.sight() {
        Sight::Whole => audit.whole(&sources, statements.as_ref())?,
        Sight::Veiled => audit.public(&sources)?,
    };
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        report.print();
    }
    Ok(())
}

/// Reads the file of `--since`. If it has only a cut, as those of earlier releases have, all that lies under it is audited again.
fn start_of_period(
    network: &Network,
    path: &Path,
    sources: &LogSources,
    asks_archives: bool,
) -> Result<AuditedCut> {
    let saved = SavedCut::read(path)?;
    if let Some(audited) = saved.audited(network)? {
        return Ok(audited);
    }
    tracing::warn!(
        "{} does not say which payments were undecided, or has been changed, so the history before it is read once more; \
         check that `confirmed_before` is what was counted then",
        path.display()
    );
    let cut = &saved.cut();
    let export = &with_progress(|progress| sources.fetch(network, Some(cut), None, progress))?;
    // The audit that saved the cut cannot have had a receipt with a later vote.
    let saved_at = cut.heads.iter().flatten().map(|head| head.header.timestamp).max();
    let existed =
        |parts: &[Part]| parts.iter().flat_map(|it| &it.votes).all(|it| Some(it.timestamp) <= saved_at);
    let asked = |ids: Vec<PaymentId>| if asks_archives { ids } else { Vec::new() };
    Ok(match export.export.sight() {
        Sight::Whole => {
            let mut log = with_progress(|progress| Ok(Log::at(network, cut, &export.export, progress)?))?;
            let ids = asked(log.short_of_hidden_votes(network, cut)?);
            add_archives_receipts(network, sources, &ids, &mut log, |it| existed(&it.0.parts))?;
            log.audited(cut)?
        }
        Sight::Veiled => {
            let mut log =
                with_progress(|progress| Ok(PublicLog::at(network, cut, &export.export, progress)?))?;
            let mut receipts =
                veiled_receipts(network, sources, &asked(log.short_of_hidden_votes(network, cut)?))?;
            receipts.retain(|it| existed(&it.parts));
            log.add_receipts(network, &receipts)?;
            log.audited(cut)?
        }
    })
}

/// Asks the archives for these payments' receipts, which may have a vote that a liar keeps out of its log. Returns how many payments
/// the receipts confirm.
fn add_archives_receipts(
    network: &Network,
    sources: &LogSources,
    ids: &[PaymentId],
    log: &mut Log,
    counts: impl Fn(&Receipt) -> bool,
) -> Result<u64> {
    with_lookups(network, sources, |runtime, lookups| {
        let receipts = ids.chunks(PROOFS_AT_ONCE).flat_map(|ids| runtime.block_on(lookups.receipts(ids)));
        log.add_receipts(network, receipts.filter(counts).map(Ok))
    })
}

/// The same for the payments that such a vote may have killed.
fn add_archives_deaths(network: &Network, sources: &LogSources, log: &mut Log) -> Result<u64> {
    let ids = log.short_of_hidden_noes().to_vec();
    with_lookups(network, sources, |runtime, lookups| {
        log.add_deaths(ids.chunks(PROOFS_AT_ONCE).flat_map(|ids| runtime.block_on(lookups.deaths(ids))))
    })
}

fn with_lookups(
    network: &Network,
    sources: &LogSources,
    ask: impl FnOnce(&Runtime, &mut ArchiveLookups) -> Result<u64, Error>,
) -> Result<u64> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let archives = sources.archives(network);
    let mut lookups = ArchiveLookups::new(network, &archives).known_by(sources.membership.identity(network)?);
    Ok(ask(&runtime, &mut lookups)?)
}

/// The receipts that the archives give a stranger for these payments, and that hold.
fn veiled_receipts(network: &Network, sources: &LogSources, ids: &[PaymentId]) -> Result<Vec<VeiledReceipt>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let mut questions =
        Vec::from_iter(ids.chunks(PROOFS_AT_ONCE).map(|ids| BTreeSet::from_iter(ids.iter().copied())));
    let mut found = Vec::new();
    'archives: for info in &sources.archives(network) {
        let archive = Archive::new(info, runtime.handle().clone());
        for missing in &mut questions {
            // An answer that proves anything may have been cut short.
            while !missing.is_empty() {
                let (before, answer) =
                    (found.len(), archive.veiled_receipts(&Vec::from_iter(missing.iter().copied())));
                let Ok(answer) =
                    answer.inspect_err(|fault| tracing::warn!("cannot ask for every receipt: {fault}"))
                else {
                    continue 'archives;
                };
                found.extend(
                    answer
                        .into_iter()
                        .take_while(|it| it.verify(network).is_ok())
                        .filter(|it| missing.remove(&it.veil.id())),
                );
                if found.len() == before {
                    break;
                }
            }
        }
    }
    Ok(found)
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

impl Audit<'_> {
    fn whole(&self, sources: &LogSources, statements: Option<&StatementFolder>) -> Result<Report> {
        let &Self { args, network, since, cut, fetched } = self;
        let mut log =
            with_progress(|progress| Ok(Log::since(network, (since, cut), &fetched.export, progress)?))?;
        let public_digest = log.public_digest(network, cut)?;
        // Auditors who agree on a cut expect the same result, which what an archive knows would change.
        let (by_receipt, by_death_proof) = match args.cut {
            Some(_) => {
                (log.add_receipts(network, statements.into_iter().flat_map(StatementFolder::receipts))?, 0)
            }
            None => {
                let ids = log.short_of_hidden_votes(network, cut)?;
                let by_receipt = add_archives_receipts(network, sources, &ids, &mut log, |_| true)?;
                (by_receipt, add_archives_deaths(network, sources, &mut log)?)
            }
        };
        log.find_lapsed(network, cut)?;
        args.jsonl.iter().try_for_each(|path| list(path, |out| listing::json_lines(&log, out)))?;
        args.csv.iter().try_for_each(|path| list(path, |out| listing::csv(&log, out)))?;
        let [confirmed, pending, contested, dead] =
            [Fate::Confirmed, Fate::Pending, Fate::Contested, Fate::Dead].map(|fate| log.count(fate));
        let counts = (confirmed, log.unplaced());
        let report = self.finish((public_digest, counts, log.past_perfect()), log.gaps(), log.evidence())?;
        let order = args.order.first_chunk().map(|[first, second]| log.order(first, second)).transpose()?;
        self.save_cut(|| log.audited(cut))?;
        Ok(Report {
            whole: Some(Whole {
                digest: log.digest(),
                by_receipt,
                by_death_proof,
                pending,
                contested,
                dead,
                lapsed: log.lapsed().len(),
                lost: log.lost().len(),
            }),
            order,
            ..report
        })
    }

    fn public(&self, sources: &LogSources) -> Result<Report> {
        let &Self { args, network, since, cut, fetched } = self;
        let mut log = with_progress(|progress| {
            Ok(PublicLog::since(network, (since, cut), &fetched.export, progress)?)
        })?;
        if args.cut.is_none() {
            let receipts = veiled_receipts(network, sources, &log.short_of_hidden_votes(network, cut)?)?;
            log.add_receipts(network, &receipts)?;
        }
        args.jsonl.iter().try_for_each(|path| list(path, |out| listing::public_json_lines(&log, out)))?;
        args.csv.iter().try_for_each(|path| list(path, |out| listing::public_csv(&log, out)))?;
        let counts = (log.confirmed(), log.unplaced());
        let report = self.finish((log.digest(), counts, log.past_perfect()), log.gaps(), log.evidence())?;
        let order = args.order.first_chunk().map(|[a, b]| log.order(a, b)).transpose()?;
        self.save_cut(|| log.audited(cut))?;
        Ok(Report { unconfirmed: Some(log.unconfirmed()), order, ..report })
    }

    /// Writes the file of `--save-cut`. Call this last, since that file may also be the one of `--since`, and an audit that fails must
    /// leave the same period to the next.
    fn save_cut(&self, audited: impl FnOnce() -> Result<AuditedCut, Error>) -> Result<(), Error> {
        let Some(path) = &self.args.save_cut else { return Ok(()) };
        // A statement may carry the receipt of a payment whose votes lie beyond its cut, which the next period would count again.
        match self.args.cut.as_deref().is_some_and(Path::is_dir) {
            true => json::write(path, self.cut),
            false => audited()?.save(self.network, path),
        }
    }

    /// Saves the evidence, and returns what every audit reports.
    fn finish(
        &self,
        (public_digest, (confirmed, unplaced), past_perfect): (Digest, (u64, u64), Timestamp),
        gaps: &[(ValidatorIndex, Gap)],
        evidence: &[Evidence],
    ) -> Result<Report> {
        let (&Self { args, network, cut, .. }, flaws) = (self, &self.fetched.flaws);
        // A broken link ends a log, so it always lies just outside the cut.
        let evidence: Vec<_> = evidence.iter().chain(flaws.iter().filter_map(Flaw::evidence)).collect();
        args.evidence.iter().try_for_each(|folder| crate::evidence::save(network, folder, &evidence))?;
        let conviction =
            |found: &&Evidence| ConvictionRow { validator: found.accused(), offence: found.kind() };
        let shortfall = |&Flaw { validator, sequence, ref fault }: &Flaw| ShortLog {
            validator,
            sequence,
            reason: fault.to_string(),
        };
        Ok(Report {
            whole: None,
            period: args.since.is_some().then(|| Period {
                confirmed_before: self.since.confirmed(),
                unplaced,
                not_checked: NOT_CHECKED,
            }),
            public_digest,
            confirmed,
            unconfirmed: None,
            past_perfect,
            evidence: evidence.len(),
            convictions: evidence.iter().map(conviction).collect(),
            gaps: gaps
                .iter()
                .map(|&(validator, gap)| GapRow { validator, from: gap.from, to: gap.to })
                .collect(),
            cut_short: flaws.iter().map(shortfall).collect(),
            holes: cut.holes.clone(),
            order: None,
        })
    }
}

impl Whole {
    fn print(&self, confirmed: u64) {
        let &Self { digest, by_receipt, by_death_proof, pending, contested, dead, lapsed, lost } = self;
        println!("  digest        {digest}");
        println!("  confirmed     {confirmed} ({pending} pending, {contested} contested, {dead} dead)");
        if by_receipt > 0 {
            println!(
                "  by_receipt    {by_receipt} (of the confirmed, by receipts with votes that the logs lack)"
            );
        }
        if by_death_proof > 0 {
            println!(
                "  by_death_proof {by_death_proof} (of the dead, by proofs with votes that the logs lack)"
            );
        }
        if lapsed > 0 {
            println!(
                "  lapsed        {lapsed} (of format 1, with too few votes at the upgrade for a receipt)"
            );
        }
        if lost > 0 {
            println!("  lost          {lost} (named only by loss notices; one with a receipt is final)");
        }
    }
}

impl Report {
    fn print(&self) {
        let &Self { public_digest, confirmed, past_perfect, evidence, .. } = self;
        let span = if self.period.is_some() { "between the two cuts" } else { "under the cut" };
        if let Some(whole) = &self.whole {
            println!("Every signature and link {span} was checked.");
            whole.print(confirmed);
        } else {
            println!(
                "Every seal and link {span} was checked. This network shows payments' terms only with --keys."
            );
            println!("  confirmed     {confirmed} ({} unconfirmed)", self.unconfirmed.unwrap_or_default());
        }
        if let Some(Period { confirmed_before, unplaced, not_checked }) = self.period {
            println!(
                "  before        {confirmed_before} confirmed, which makes {} in all",
                confirmed_before + confirmed
            );
            println!(
                "  unplaced      {unplaced} (with too few first votes to tell whether they had ended before)"
            );
            println!("  not checked   {not_checked}");
        }
        println!("  public_digest {public_digest}");
        println!("  past_perfect  {past_perfect} ({})", dates::readable(past_perfect));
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
