//! `tallyline pay --batch`: checks a whole file of payments, and then makes each of them once.
//!
//! Nothing here remembers how far a batch has got. The wallet knows each bill by its payee and reference, so the command can be
//! killed at any moment and run again.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tallyline_paperwork::report::{self, Status};
use tallyline_paperwork::{Batch, Directory, Faults, MAX_BYTES, Transfer, amounts};
use tallyline_protocol::{Currency, MAX_RUN_BILLS, Network, Retry};
use tallyline_service::{Clock, SystemClock, write_atomic};
use tallyline_wallet::{Bill, BillState, Declined, Error, Knowledge, PaymentState, Pending, Wallet};

use super::paying::{HAND_OVER, Paying, explain};
use super::repeated_rows::RepeatedRows;
use crate::exit::Usage;

/// How many runs the wallet is given at once. The next is then ready whenever one ends.
const RUNS_AHEAD: usize = 3;
/// How many bills are looked up together, and how many such parts at once.
const CHECKED_TOGETHER: usize = 32_768;
const CHECKED_AT_ONCE: usize = 4;
/// How often progress is printed where there is no terminal.
const PROGRESS_EVERY: Duration = Duration::from_secs(2);

pub struct Files {
    pub batch: PathBuf,
    pub directory: Option<PathBuf>,
    pub report: Option<PathBuf>,
}

/// A batch, and where each of its payments stands.
struct Payroll<'a> {
    wallet: &'a Wallet,
    batch: &'a Batch,
    repeated: RepeatedRows<'a>,
    within: Option<Duration>,
    statuses: Vec<Status>,
    /// What the wallet knew when the whole file was checked.
    checked_with: Knowledge,
}

pub async fn run(paying: &Paying, files: Files, within: Option<Duration>) -> Result<()> {
    files.withdraw_report()?;
    let (began, network) = (Instant::now(), paying.location.network()?);
    let currency = network.currency();
    let directory = match &files.directory {
        Some(path) => Directory::read(&read(path)?).map_err(|faults| refusal(path, faults))?,
        None => Directory::default(),
    };
    let payer = tallyline_wallet::Identity::load(&paying.location.folder())?.account();
    let batch = Batch::read(&read(&files.batch)?, currency, &directory, payer, SystemClock.now())
        .map_err(|faults| refusal(&files.batch, faults))?;

    let wallet = paying.open(&network).await?;
    // A run that had the wallet until now may have written one.
    files.withdraw_report()?;
    let mut payroll = Payroll {
        wallet: &wallet,
        batch: &batch,
        repeated: RepeatedRows::new(&paying.location.folder(), &wallet, &batch),
        within,
        statuses: Vec::new(),
        checked_with: wallet.learned(),
    };
    payroll.check(&files).await?;
    let was_signed = Vec::from_iter(payroll.statuses.iter().map(|it| !matches!(it, Status::Unknown(_))));
    payroll.pay(paying.sending.patience_beyond(within.unwrap_or_default())).await;
    // A wallet from a backup finds an earlier run's payments only while it pays.
    let has_learned = wallet.learned() != payroll.checked_with;
    payroll.fail_what_went_back(|at| was_signed[at] || has_learned).await;
    let statuses = payroll.statuses;
    let written = files.write_report(&batch, &statuses, currency);
    let outcome = summarise(paying.json, &batch, &statuses, currency, began);
    if !wallet.hand_over_receipts(HAND_OVER).await {
        eprintln!(
            "Not every archive has the receipts yet. The next payment offers them again, and so does `tallyline wallet resume`."
        );
    }
    wallet.close().await;
    written.and(outcome)
}

impl Payroll<'_> {
    /// Fails unless the wallet can pay every bill that it has not paid. A sound batch that was begun earlier then still gets its report.
    async fn check(&mut self, files: &Files) -> Result<()> {
        let (wallet, batch, currency) = (self.wallet, self.batch, self.wallet.network().currency());
        // A bank that is down stops no batch that the saved allowance covers.
        let refreshed = wallet.refresh().await;
        self.checked_with = wallet.learned();
        let (balance, mut faults, mut due) = (wallet.balance(), Faults::default(), 0);
        let repeated = &self.repeated;
        let parts = stream::iter(self.batch.transfers.chunks(CHECKED_TOGETHER)).map(|transfers| async move {
            let (foreseen, repeats) = repeated.foresee(transfers).await?;
            Ok::<_, Error>((transfers, foreseen, repeats))
        });
        let mut parts = parts.buffered(CHECKED_AT_ONCE);
        while let Some(part) = parts.next().await {
            let (transfers, foreseen, repeats) = part?;
            repeats
                .iter()
                .for_each(|(&at, why)| faults.add(format_args!("{}: {why}", batch.place(&transfers[at]))));
            for (transfer, foreseen) in transfers.iter().zip(foreseen) {
                let known = foreseen
                    .inspect_err(|why| faults.add(format_args!("{}: {why}", self.batch.place(transfer))));
                self.statuses.push(match known {
                    Ok(Some((id, PaymentState::Confirmed))) => Status::PaidBefore(id),
                    Ok(Some((id, _))) => Status::Pending(id),
                    _ => {
                        due += u128::from(transfer.amount.0);
                        Status::Unknown(Error::doubt(None))
                    }
                });
            }
        }
        drop(parts);
        let available = u128::from(balance.spendable.0) + u128::from(balance.returning.0);
        let is_checked = refreshed.as_ref().is_ok_and(|it| !it.unchecked);
        let faults = faults.check();
        let is_sound = faults.is_ok();
        let error = match (faults, wallet.refusal_by_bank()) {
            (Err(faults), _) => refusal(&files.batch, faults).into(),
            (_, Some(refusal)) if due > 0 => refusal.into(),
            _ if due > available => {
                refreshed?;
                let needed = amounts::readable(currency, due);
                let short = explain(wallet.network(), wallet.shortfall(balance.spendable));
                short.context(format!("nothing was paid, since the batch needs {needed}"))
            }
            _ => return Ok(()),
        };
        let begun = self.statuses.iter().filter(|it| !matches!(it, Status::Unknown(_))).count();
        let earlier = if begun > 0 {
            if is_sound {
                self.fail_what_went_back(|_| true).await;
                if let Err(error) = files.write_report(batch, &self.statuses, currency) {
                    eprintln!("{error:#}");
                }
            }
            format!("{begun} of the batch's payments are final or on their way")
        } else if is_checked || (wallet.look().await? && !wallet.is_behind()) {
            return Err(error);
        } else {
            "too few archives have shown whether an earlier run paid this batch".to_owned()
        };
        Err(error.context(format!("{earlier}, so do not pay it another way. In this run")))
    }

    /// A row whose payment has gone back is not paid. Nor is it paid anew, since its payee may have been paid another way, or may
    /// have refunded it on purpose. Only the rows that an earlier run may have paid are asked about.
    async fn fail_what_went_back(&mut self, may_be_earlier: impl Fn(usize) -> bool) {
        let paid =
            Vec::from_iter(self.statuses.iter().enumerate().filter_map(|(at, status)| match *status {
                Status::Paid(id) | Status::PaidBefore(id) if may_be_earlier(at) => Some((at, id)),
                _ => None,
            }));
        let ids = BTreeSet::from_iter(paid.iter().map(|&(_, id)| id));
        let doubt = match self.wallet.returned(&ids).await {
            Ok((returned, is_whole)) => {
                for &(at, id) in paid.iter().filter(|(_, id)| returned.contains(id)) {
                    self.statuses[at] = Status::Failed(format!(
                        "it was paid back in full; if it is due, and has not been paid since, put a word before its reference. Its payment was {id}"
                    ));
                }
                (!is_whole).then(|| "too few archives answered".to_owned())
            }
            Err(error) => Some(error.to_string()),
        };
        if let Some(why) = doubt {
            eprintln!(
                "It is not known whether a payee has paid an earlier payment of this batch back: {why}."
            );
        }
    }

    /// Once a run has been waited for in vain, no more are started.
    async fn pay(&mut self, patience: Duration) {
        let unpaid: Vec<_> = (0..self.statuses.len())
            .filter(|&at| !matches!(self.statuses[at], Status::PaidBefore(_)))
            .collect();
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} payments, {eta} left");
        let progress =
            ProgressBar::new(unpaid.len() as u64).with_style(style.expect("the template is valid"));
        let mut runs = VecDeque::from_iter(unpaid.chunks(MAX_RUN_BILLS).map(<[_]>::to_vec));
        let (mut started, mut shown_at, mut advanced_at) = (VecDeque::new(), Instant::now(), Instant::now());
        let (began, mut is_stuck) = (Instant::now(), false);
        loop {
            while started.len() < RUNS_AHEAD
                && !is_stuck
                && let Some(mut places) = runs.pop_front()
            {
                match self.start(&mut places).await {
                    Ok(run) => started.push_back((places, run)),
                    Err(error) => {
                        eprintln!("The rest of the batch could not be checked: {error}");
                        runs.push_front(places);
                        is_stuck = true;
                    }
                }
            }
            let Some((places, run)) = started.pop_front() else { break };
            let (waited_from, mut outdated) = (Instant::now(), Vec::new());
            for (&at, pending) in places.iter().zip(run) {
                let left =
                    if is_stuck { Duration::ZERO } else { patience.saturating_sub(waited_from.elapsed()) };
                let outcome = pending.confirmed_within(left).await;
                if matches!(outcome, Err(Error::Declined(Declined::Outdated))) {
                    outdated.push(at);
                    continue;
                }
                self.statuses[at] =
                    outcome.map_or_else(|error| status(self.wallet.network(), error), Status::Paid);
                is_stuck |= !matches!(self.statuses[at], Status::Paid(_) | Status::Failed(_));
            }
            if outdated.len() < places.len() {
                advanced_at = Instant::now();
            }
            progress.inc((places.len() - outdated.len()) as u64);
            if !outdated.is_empty() {
                is_stuck |= advanced_at.elapsed() > patience;
                runs.insert(runs.partition_point(|run| *run < outdated), outdated);
            }
            if progress.is_hidden() && shown_at.elapsed() >= PROGRESS_EVERY && !is_stuck {
                eprintln!("{} of {} payments have ended.", progress.position(), unpaid.len());
                shown_at = Instant::now();
            }
        }
        progress.finish_and_clear();
        for places in runs {
            let bills: Vec<_> = places.iter().map(|&at| self.bill(&self.batch.transfers[at])).collect();
            // If the disk has failed, they stay pending or unknown, as the check left them.
            let standings = self.wallet.standings(&bills, began).await.unwrap_or_default();
            for (&at, standing) in places.iter().zip(standings) {
                self.statuses[at] = match standing {
                    Ok(BillState::Paid(id)) => Status::Paid(id),
                    Ok(BillState::Pending(id)) => Status::Pending(id),
                    Ok(BillState::Unknown(rival)) => Status::Unknown(Error::doubt(rival)),
                    Ok(BillState::Unpaid) => {
                        Status::NotSigned("the batch stopped at an earlier payment".to_owned())
                    }
                    Err(declined) => status(self.wallet.network(), declined.into()),
                };
            }
        }
    }

    /// Starts a run. If the wallet has learned of more payments since the file was checked, as one from a backup does, the rows
    /// that repeat one of those fail, and are taken out of `places`.
    async fn start(&mut self, places: &mut Vec<usize>) -> Result<Vec<Pending>, Error> {
        let learned = self.wallet.learned();
        if learned != self.checked_with {
            let transfers = Vec::from_iter(places.iter().map(|&at| self.batch.transfers[at]));
            for (at, why) in self.repeated.foresee(&transfers).await?.1 {
                self.statuses[places[at]] = Status::Failed(why);
            }
            places.retain(|&at| !matches!(self.statuses[at], Status::Failed(_)));
        }
        let bill =
            |&at: &usize| Bill { compared_with: Some(learned), ..self.bill(&self.batch.transfers[at]) };
        Ok(self.wallet.start_all(&Vec::from_iter(places.iter().map(bill))).await)
    }

    fn bill(&self, transfer: &Transfer) -> Bill {
        Bill { within: self.within, ..Bill::new(transfer.payee, transfer.amount, transfer.reference) }
    }
}

impl Files {
    /// Removes an earlier run's report, which would pass for this one's if this is killed or refused. Any other file stays until
    /// the report replaces it, since it may have been named by mistake.
    fn withdraw_report(&self) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let folder = std::path::absolute(path)?.parent().map(Path::to_owned).unwrap_or_default();
        self.check_report(path, &folder)?;
        let mut head = Vec::new();
        let read = File::open(path).and_then(|file| file.take(report::HEAD_BYTES).read_to_end(&mut head));
        if read.is_ok() && report::is_report(&head) {
            match std::fs::remove_file(path).and_then(|()| File::open(folder)?.sync_all()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.with_context(|| format!("cannot remove the old {}", path.display()))?,
            }
        }
        Ok(())
    }

    fn check_report(&self, path: &Path, folder: &Path) -> Result<()> {
        let is_input =
            |input: &PathBuf| path.exists() && input.canonicalize().ok() == path.canonicalize().ok();
        let is_free =
            !self.directory.iter().chain([&self.batch]).any(is_input) && (path.is_file() || !path.exists());
        ensure!(
            is_free,
            Usage(format!("the report cannot replace {}; give it a file of its own", path.display()))
        );
        tempfile::tempfile_in(folder)
            .map_err(|error| Usage(format!("cannot write {}: {error}", path.display())))?;
        Ok(())
    }

    fn write_report(&self, batch: &Batch, statuses: &[Status], currency: &Currency) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let report = match path.extension().is_some_and(|it| it.eq_ignore_ascii_case("xml")) {
            true => report::pain002(batch, statuses, currency, SystemClock.now()),
            false => report::csv(batch, statuses),
        };
        write_atomic(path, report).with_context(|| {
            format!("{} was not written; run the batch again, which pays nothing twice", path.display())
        })
    }
}

fn status(network: &Network, error: Error) -> Status {
    let why = |error| explain(network, error).to_string();
    match error {
        Error::TimedOut { id, .. } | Error::Declined(Declined::HeldBack(id)) => Status::Pending(id),
        // The wallet gives these only for a bill that is unpaid. A later run may well pay it.
        Error::Dead(_)
        | Error::DailyLimit { .. }
        | Error::Bank(_)
        | Error::Archive(_)
        | Error::BankRefused(_)
        | Error::BankUnchecked(_)
        | Error::Declined(Declined::Frozen | Declined::OtherKey) => Status::NotSigned(why(error)),
        Error::Declined(_) if error.retry() == Retry::Later => Status::NotSigned(why(error)),
        Error::Declined(_) => Status::Failed(why(error)),
        error => Status::Unknown(why(error)),
    }
}

fn summarise(
    json: bool,
    batch: &Batch,
    statuses: &[Status],
    currency: &Currency,
    began: Instant,
) -> Result<()> {
    let count = |name| statuses.iter().filter(|status| status.name() == name).count();
    let earlier = statuses.iter().filter(|status| matches!(status, Status::PaidBefore(_))).count();
    let (paid, unpaid): (Vec<_>, Vec<_>) =
        batch.transfers.iter().zip(statuses).partition(|(_, status)| status.name() == "confirmed");
    let amount: u64 = paid.iter().map(|(transfer, _)| transfer.amount.0).fold(0, u64::saturating_add);
    if json {
        let summary = json!({
            "payments": statuses.len(), "confirmed": paid.len(), "paid_before": earlier, "pending": count("pending"),
            "not_signed": count("not_signed"), "failed": count("failed"), "amount": amount,
            "elapsed_ms": began.elapsed().as_secs_f64() * 1e3,
        });
        println!("{summary}");
    } else {
        let (amount, seconds) = (amounts::readable(currency, amount.into()), began.elapsed().as_secs_f64());
        let earlier =
            if earlier > 0 { format!(" {earlier} of them had been paid before.") } else { String::new() };
        println!(
            "{} of {} payments are final after {seconds:.1} s, {amount} in all.{earlier}",
            paid.len(),
            statuses.len()
        );
    }
    let mut faults = Faults::default();
    unpaid.iter().for_each(|(transfer, status)| {
        faults.add(format_args!("{}: {}", batch.place(transfer), status.detail()))
    });
    faults.check().map_err(|faults| {
        anyhow::anyhow!(
            "not every payment is final. Running the same batch again pays nothing twice.\n{faults}"
        )
    })
}

fn read(path: &Path) -> Result<Vec<u8>> {
    let too_long = || refusal(path, format!("it is longer than {} MiB; split it", MAX_BYTES >> 20).into());
    let unreadable = |error| Usage(format!("cannot read {}: {error}", path.display()));
    let (file, mut bytes) = (File::open(path).map_err(unreadable)?, Vec::new());
    ensure!(file.metadata().map_err(unreadable)?.len() <= MAX_BYTES, too_long());
    // A pipe has no length.
    ensure!(
        file.take(MAX_BYTES + 1).read_to_end(&mut bytes).map_err(unreadable)? as u64 <= MAX_BYTES,
        too_long()
    );
    Ok(bytes)
}

fn refusal(path: &Path, faults: Faults) -> Usage {
    Usage(format!(
        "{} cannot be used, so nothing was paid this time:\n{faults}\nIf an earlier run has begun this batch, mend the file, and do not pay it another way.",
        path.display()
    ))
}
