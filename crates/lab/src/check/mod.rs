//! Checks a history against the promises, believing nothing but the history itself.
//!
//! It shares no logic with the product, so a mistake there cannot excuse itself here. Each file is first read
//! alone, in parallel, into its observer's [`Knowledge`](observer::Knowledge) of each payment; then observers are compared.
//!
//! | Promise | A violation is |
//! |---|---|
//! | P1 | A range that widens, a timestamp outside a range, or a confirmed payment called pending or dead. |
//! | P2 | One observer's timestamp outside another's range. If none is, all agree on the order. |
//! | P3 | Past-perfect time going back, or passing a confirmed payment that the reader had not listed. |
//! | P5 | Evidence against a validator that was not made to lie, or its votes for both sides of a double spend. |
//! | P6 | An outage that the validator's log does not declare. |
//! | P8 | Overlapping confirmed ranges, a confirmed forgery or overdraft, or a confirmed payment that nobody sent. |
//! | E3 | A payment confirmed on votes from after its deadline. |
//!
//! A sampled history holds only some accounts in full, and a [`census`] of the rest.
//!
//! Slowness is never a violation. Unanswered payments, readers that lag, and payments that end late or never (E1) are counted apart.

mod census;
mod claims;
mod endings;
mod findings;
mod id;
mod money;
mod observer;
#[cfg(test)]
mod tests;
mod time;
mod validators;

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use serde::Serialize;

use crate::history::Manifest;
use crate::usage::Usage;
pub use endings::{Endings, Waits};
use findings::Findings;
use observer::{Observer, Role};

/// What a history shows.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// How many readers were recorded.
    pub readers: usize,
    /// How many honest payments were sent.
    pub honest: u64,
    /// How many of them have a receipt.
    pub honest_confirmed: u64,
    /// How many times a reader ended without confirming a payment that somebody else had confirmed.
    pub unconverged: u64,
    /// How many of those were double spends, whose receipts may hold a vote that a liar put in no log.
    pub unconverged_rivals: u64,
    /// How payments ended.
    pub endings: Endings,
    /// If the figures above are of a sample, what is known of all honest payments.
    pub census: Option<census::Totals>,
    /// The validators against which a reader found evidence.
    pub evidence: Vec<u16>,
    /// The broken promises.
    #[serde(flatten)]
    pub findings: Findings,
}

impl Verdict {
    /// Whether every reader confirmed all that anybody did.
    pub fn has_converged(&self) -> bool {
        self.unconverged == 0 && self.census.is_none_or(|census| census.unconverged == 0)
    }
}

/// Checks the history in `folder`. If others used the network too, readers may confirm what the fleet never sent.
pub fn check(folder: &Path, others_paid: bool) -> Result<Verdict, Usage> {
    check_files(files(folder)?, Manifest::load(folder)?, others_paid)
}

/// Checks one shard's files alone, while other shards may still be writing theirs beside them.
pub fn check_fleet(files: Vec<PathBuf>) -> Result<Verdict, Usage> {
    check_files(files.into_iter().map(|file| (Role::Fleet, file)).collect(), None, true)
}

fn check_files(
    files: Vec<(Role, PathBuf)>,
    manifest: Option<Manifest>,
    others_paid: bool,
) -> Result<Verdict, Usage> {
    let read = |(role, path): (Role, PathBuf)| Observer::read(role, &path);
    let observers: Vec<_> = files.into_par_iter().map(read).collect::<Result<_, _>>()?;
    let mut findings = Findings::default();
    observers.iter().for_each(|observer| findings.absorb(observer.findings.clone()));

    let sent = money::Sent::gather(&observers, &mut findings);
    let one_clock = manifest.as_ref().is_some_and(|manifest| manifest.one_clock);
    let (of_time, of_money) = rayon::join(
        || time::compare(&observers, &sent, one_clock),
        || money::check(&observers, &sent, others_paid),
    );
    findings.absorb(of_time.findings);
    findings.absorb(of_money);
    if let Some(manifest) = &manifest {
        validators::check(&observers, manifest, &mut findings);
        validators::check_voters(&observers, &sent, manifest, &mut findings);
    }
    let (honest, honest_confirmed) = sent.count_honest(&observers);
    Ok(Verdict {
        readers: observers.iter().filter(|observer| observer.role == Role::Reader).count(),
        honest,
        honest_confirmed,
        unconverged: of_time.unconverged,
        unconverged_rivals: of_time.unconverged_rivals,
        endings: endings::check(
            &observers,
            &sent,
            manifest.is_some_and(|it| it.liars.is_empty()),
            &mut findings,
        ),
        census: census::check(&observers, others_paid, &mut findings),
        evidence: validators::accused(&observers),
        findings,
    })
}

/// Whether `folder` holds a history already.
pub fn is_history(folder: &Path) -> bool {
    files(folder).is_ok()
}

fn files(folder: &Path) -> Result<Vec<(Role, PathBuf)>, Usage> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(folder).map_err(|error| Usage::in_file(folder, error))? {
        let path = entry.map_err(|error| Usage::in_file(folder, error))?.path();
        match path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jsonl")) {
            Some(name) if name.starts_with("fleet") => files.push((Role::Fleet, path)),
            Some(name) if name.starts_with("reader") => files.push((Role::Reader, path)),
            _ => {}
        }
    }
    if files.is_empty() {
        return Err(Usage::in_file(folder, "holds no fleet-*.jsonl or reader-*.jsonl"));
    }
    files.sort_by(|a, b| a.1.cmp(&b.1));
    Ok(files)
}
