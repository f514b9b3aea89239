//! Where `audit` and `settle` read signed output from, and how they show their progress.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use tallyline_audit::{Archive, Cut, Export, Flaw, Goal, Progress, Source, Validators};
use tallyline_protocol::{Network, ServiceInfo};
use tempfile::TempDir;

use crate::exit::Usage;

/// The value of `--from`.
#[derive(Clone, Debug, Default)]
pub enum Origin {
    /// Each validator, and the archives in turn where it is away or has pruned.
    #[default]
    Network,
    Validators,
    Archive(usize),
    Folder(PathBuf),
}

/// An export to audit, and why it is shorter than the validators' logs, where it is.
pub struct Fetched {
    pub export: Export,
    pub flaws: Vec<Flaw>,
    _scratch: Option<TempDir>,
}

impl FromStr for Origin {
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

impl Origin {
    /// Gets all that lies under `cut`, or else the newest there is, into `folder` or else a temporary one.
    pub fn fetch(
        &self,
        network: &Network,
        cut: Option<&Cut>,
        folder: Option<&Path>,
        progress: &Progress,
    ) -> Result<Fetched> {
        let (folder, scratch) = match (self, folder) {
            (Self::Folder(own), None) => {
                return Ok(Fetched { export: open(network, own)?, flaws: Vec::new(), _scratch: None });
            }
            (_, Some(folder)) => (folder.to_owned(), None),
            (_, None) => {
                let scratch = TempDir::with_prefix("tallyline-audit-").context("no temporary folder")?;
                (scratch.path().to_owned(), Some(scratch))
            }
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let sources = self.sources(network, runtime.handle())?;
        let sources: Vec<_> = sources.iter().map(Box::as_ref).collect();
        let mut export = Export::open_or_create(network, &folder)?;
        let flaws = export.extend(network, &sources, cut.map_or(Goal::Newest, Goal::Cut), progress)?;

        for flaw in &flaws {
            // A validator may be away or lie. An archive or a folder that cannot make good its word is damaged.
            if matches!(self, Self::Archive(_) | Self::Folder(_)) && flaw.evidence().is_none() {
                return Err(flaw.clone()).context("this source cannot be relied on; try another");
            }
            tracing::warn!("the cut stops short at {flaw}");
        }
        Ok(Fetched { export, flaws, _scratch: scratch })
    }

    /// The archives that it reads from.
    pub fn archives<'a>(&self, network: &'a Network) -> &'a [ServiceInfo] {
        let all = &network.file().archives;
        match *self {
            Self::Network => all,
            Self::Archive(index) => all.get(index..=index).unwrap_or_default(),
            Self::Validators | Self::Folder(_) => &[],
        }
    }

    fn sources<'a>(
        &self,
        network: &'a Network,
        runtime: &tokio::runtime::Handle,
    ) -> Result<Vec<Box<dyn Source + 'a>>> {
        let validators: Box<dyn Source> = Box::new(Validators::new(network, runtime.clone()));
        let archives = network.file().archives.iter();
        let mut archives =
            archives.map(|info| Box::new(Archive::new(info, runtime.clone())) as Box<dyn Source>);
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

fn open(network: &Network, folder: &Path) -> Result<Export> {
    if !folder.is_dir() {
        let folder = folder.display();
        return Err(Usage(format!("`{folder}` is not network, validators, archive-N or a folder")).into());
    }
    Ok(Export::open(network, folder)?)
}

/// Runs `work` under a line that says how far it has got, if stderr is a terminal.
pub fn with_progress<T>(work: impl FnOnce(&Progress) -> T) -> T {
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
    outcome
}
