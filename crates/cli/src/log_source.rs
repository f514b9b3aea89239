//! Where `audit` and `settle` read signed output from, and how they show their progress.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use tallyline_audit::{Archive, Caller, Cut, Error, Export, Fault, Flaw, Goal, Progress, Source, Validators};
use tallyline_protocol::{Network, PROMISED, SecretKey, ServiceInfo, Sight, Timestamp};
use tallyline_service::amendments::latest_blocking;
use tallyline_service::{Clock, SystemClock};
use tempfile::TempDir;

use crate::exit::Usage;
use crate::membership::{self, Membership};

/// A live source that is further behind than this is worth a warning.
const STALE_AFTER: Duration = Duration::from_secs(30);

/// One value of `--from`.
#[derive(Clone, Debug)]
pub enum LogSource {
    /// Each validator, and the archives in turn where it is away or has pruned.
    Network,
    Validators,
    Archive(usize),
    Folder(PathBuf),
}

/// Where to read, in the order in which they are asked, and how much to take on a validator's word.
#[derive(Clone, clap::Args)]
pub struct LogSources {
    /// `network` (validators, then archives for the rest), which is the default, `validators`, `archive-N`, or an exported folder.
    /// If it is repeated, each log goes as far as any of them has it
    #[arg(long, value_name = "SOURCE")]
    from: Vec<LogSource>,
    /// In this run, read a validator's log no further once it has declared this many payments lost. The next run with the
    /// same folder goes on from there
    #[arg(long, value_name = "COUNT")]
    max_lost_payments: Option<usize>,
    /// Go on past records that every source says it lacks, and name those holes in the cut. A payment in one is settled only
    /// by its receipt, so first look for any backup or export that has them
    // Gain: `settle` and `audit` work again after history is lost. That was not measured. Off because a payment in a hole
    // drops out of settlement until someone gives its receipt, and every later statement keeps the hole. Turn it on for one
    // run, when no backup or export has the records. See journal/bugs/L8-hole-ends-settlement.md.
    #[arg(long)]
    pub skip_lost_history: bool,
    #[command(flatten)]
    pub membership: Membership,
    /// Whether veiled bodies will do.
    #[arg(skip)]
    takes_veils: bool,
    #[arg(skip = Export::LEAST_GROWTH_BYTES)]
    least_growth_bytes: u64,
    /// Where a new export begins, unless at the first records.
    #[arg(skip)]
    since: Option<Cut>,
}

/// An export to audit, and why it is shorter than the validators' logs, where it is.
pub struct Fetched {
    pub export: Export,
    pub flaws: Vec<Flaw>,
    _scratch: Option<TempDir>,
}

impl FromStr for LogSource {
    type Err = Infallible;
    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match (text, text.strip_prefix("archive-").and_then(|index| index.parse().ok())) {
            ("network", _) => Self::Network,
            ("validators", _) => Self::Validators,
            ("archive", _) => Self::Archive(0),
            (_, Some(index)) => Self::Archive(index),
            (folder, None) => Self::Folder(folder.into()),
        })
    }
}

impl LogSources {
    /// The network of this file, with the archives' amendments unless only folders are to be read.
    pub fn network(&self, file: &std::path::Path) -> Result<Network> {
        let network = tallyline_service::load_network(file)?;
        let is_offline =
            !self.from.is_empty() && self.from.iter().all(|it| matches!(it, LogSource::Folder(_)));
        Ok(if is_offline { network } else { Network::clone(&latest_blocking(network.into())) })
    }

    pub fn or(&self, otherwise: LogSource) -> Self {
        Self { from: if self.from.is_empty() { vec![otherwise] } else { self.from.clone() }, ..self.clone() }
    }

    /// For an audit, which leaves nothing in anyone's books and may have no next run. Only memory limits it: all the
    /// liars together may name about two million payments.
    pub fn for_audit(self, network: &Network) -> Self {
        let share = ((2 << 20) / (network.quorum().byzantine() + 1)).max(Export::MAX_LOST_PAYMENTS);
        Self {
            max_lost_payments: self.max_lost_payments.or(Some(share)),
            least_growth_bytes: u64::MAX,
            ..self
        }
    }

    /// For a caller that can do without payments' terms.
    pub fn veiled_if_need_be(self) -> Self {
        Self { takes_veils: true, ..self }
    }

    /// For a caller that needs nothing under this cut.
    pub fn since(self, cut: &Cut) -> Self {
        Self { since: Some(cut.clone()), ..self }
    }

    /// Bodies are whole unless some source has only veiled ones to give.
    fn sight(&self, network: &Network, identity: Option<&SecretKey>) -> Result<Sight> {
        for source in self.from.iter().filter(|_| network.is_closed()) {
            let sight = match source {
                LogSource::Folder(folder) => open(network, folder)?.sight(),
                _ => network.sight_of(identity.map(SecretKey::public)),
            };
            if sight == Sight::Veiled {
                return if self.takes_veils { Ok(sight) } else { Err(membership::needed_for("this")) };
            }
        }
        Ok(Sight::Whole)
    }

    /// Gets all that lies under `cut`, or else the newest there is, into `folder` or else a temporary one.
    pub fn fetch(
        &self,
        network: &Network,
        cut: Option<&Cut>,
        folder: Option<&Path>,
        progress: &Progress,
    ) -> Result<Fetched> {
        let identity = self.membership.identity(network)?;
        let sight = self.sight(network, identity.as_ref())?;
        let (folder, scratch) = match (&self.from[..], folder) {
            ([LogSource::Folder(own)], None) => {
                return Ok(Fetched { export: open(network, own)?, flaws: Vec::new(), _scratch: None });
            }
            (_, Some(folder)) => (folder.to_owned(), None),
            (_, None) => {
                let scratch = TempDir::with_prefix("tallyline-audit-").context("no temporary folder")?;
                (scratch.path().to_owned(), Some(scratch))
            }
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let caller = Caller { runtime: runtime.handle().clone(), identity };
        let sources = self.from.iter().map(|source| source.sources(network, &caller));
        let sources = sources.collect::<Result<Vec<_>>>()?;
        let sources: Vec<_> = sources.iter().flatten().map(Box::as_ref).collect();
        let since = self.since.clone().unwrap_or_else(|| Cut::empty(network));
        let mut export = Export::open_or_begin_at(network, &folder, &since)?;
        export.set_sight(sight)?;
        export.max_lost_payments = self.max_lost_payments.unwrap_or(Export::MAX_LOST_PAYMENTS);
        export.least_growth_bytes = self.least_growth_bytes;
        export.skip_lost_history = self.skip_lost_history;
        let began = SystemClock.now();
        export.present = began - PROMISED;
        let flaws = export.extend(network, &sources, cut.map_or(Goal::Newest, Goal::Cut), progress)?;

        let only_copies =
            self.from.iter().all(|source| matches!(source, LogSource::Archive(_) | LogSource::Folder(_)));
        for flaw in &flaws {
            // A validator may be away or lie. An archive or a folder that cannot make good its word is damaged.
            if only_copies && !flaw.fault.may_be_the_validators() {
                return Err(flaw.clone()).context("this source cannot be relied on; try another");
            }
            tracing::warn!("the cut stops short at {flaw}");
        }
        if cut.is_none() && !self.from.iter().all(|source| matches!(source, LogSource::Folder(_))) {
            warn_if_stale(export.cut().quorum_time(network), began);
        }
        Ok(Fetched { export, flaws, _scratch: scratch })
    }

    /// The archives that it reads from.
    pub fn archives(&self, network: &Network) -> Vec<ServiceInfo> {
        self.from.iter().flat_map(|source| source.archives(network)).cloned().collect()
    }
}

impl LogSource {
    fn archives<'a>(&self, network: &'a Network) -> &'a [ServiceInfo] {
        let all = &network.file().archives;
        match *self {
            Self::Network => all,
            Self::Archive(index) => all.get(index..=index).unwrap_or_default(),
            Self::Validators | Self::Folder(_) => &[],
        }
    }

    fn sources<'a>(&self, network: &'a Network, caller: &Caller) -> Result<Vec<Box<dyn Source + 'a>>> {
        let validators: Box<dyn Source> = Box::new(Validators::new(network, caller.clone()));
        let archives = network.file().archives.iter();
        let mut archives =
            archives.map(|info| Box::new(Archive::new(info, caller.clone())) as Box<dyn Source>);
        Ok(match self {
            Self::Network => [validators].into_iter().chain(archives).collect(),
            Self::Validators => vec![validators],
            Self::Archive(index) => {
                vec![archives.nth(*index).ok_or(Usage(format!("the network file has no archive {index}")))?]
            }
            Self::Folder(folder) => vec![Box::new(open(network, folder)?)],
        })
    }
}

/// Silence is the one lie that no signature exposes, so a result that leaves out the present must say so.
fn warn_if_stale(reached: Timestamp, began: Timestamp) {
    let advice =
        "the source is behind or is hiding records, so confirmed payments may be left out; try another";
    if reached == Timestamp::ZERO {
        tracing::warn!("the cut lacks a quorum of logs: {advice}");
    } else if began.since(reached) > STALE_AFTER {
        tracing::warn!("the cut ends {} s ago: {advice}", began.since(reached).as_secs());
    }
}

fn open(network: &Network, folder: &Path) -> Result<Export> {
    if !folder.is_dir() {
        let folder = folder.display();
        return Err(Usage(format!("`{folder}` is not network, validators, archive-N or a folder")).into());
    }
    Ok(Export::open(network, folder)?)
}

/// Runs `work` under a line that says how far it has got, if stderr is a terminal.
pub fn with_progress<T>(work: impl FnOnce(&Progress) -> Result<T>) -> Result<T> {
    let progress = Arc::new(Progress::default());
    let shown = progress.clone();
    let style =
        ProgressStyle::with_template("{spinner} {elapsed} {work}").expect("the template is well formed");
    let style = style.with_key("work", move |_: &ProgressState, line: &mut dyn std::fmt::Write| {
        let _ = write!(line, "{shown}");
    });
    let bar = ProgressBar::new_spinner().with_style(style);
    bar.enable_steady_tick(Duration::from_millis(100));
    let outcome = work(&progress);
    bar.finish_and_clear();
    outcome.map_err(with_advice)
}

/// Says what to do about a log that a source has, but not as the cut has it.
fn with_advice(error: anyhow::Error) -> anyhow::Error {
    if let Some(Error::TooFewLogs { first: Flaw { fault: Fault::Missing | Fault::Pruned, .. }, .. }) =
        error.downcast_ref()
    {
        return anyhow!(
            "{error:#}\nAdd `--from` with any archive or export that has those records. If they are gone for good, \
             `--skip-lost-history` goes on after them."
        );
    }
    let Some(Error::Flaw(Flaw { validator, fault, .. })) = error.downcast_ref() else { return error };
    let why = match fault {
        Fault::OtherBranch | Fault::BrokenLink(_) => "",
        Fault::Missing => {
            "The source may be behind or damaged, or may have stopped where the validator forked. "
        }
        _ => return error,
    };
    anyhow!(
        "{error:#}\n{why}Add `--from` once more, with a source that has the cut's branch of validator \
         {validator}'s log. The export that the cut was made from has it: for a statement, `log` in its folder."
    )
}
