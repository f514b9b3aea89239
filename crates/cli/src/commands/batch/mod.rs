//! `tallyline pay --batch`: checks a whole file of payments, and then makes each of them once.
//!
//! Nothing here remembers how far a batch has got. The wallet knows each bill by its payee and reference, so the command can be
//! killed at any moment and run again.

mod files;
mod repeats;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
pub use files::Files;
use files::{read, refusal};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use repeats::Guard;
use serde_json::json;
use tallyline_paperwork::report::Status;
use tallyline_paperwork::{Batch, Directory, Faults, amounts};
use tallyline_protocol::{Currency, MAX_RUN_BILLS, Network, PaymentId, Reference, Retry, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Bill, BillState, Declined, Error, Knowledge, PaymentState, Pending, Wallet};

use super::paying::{HAND_OVER, Paying, explain};

/// How many runs the wallet is given at once. The next is then ready whenever one ends.
const RUNS_AHEAD: usize = 3;
/// How many bills are looked up together, and how many such parts at once.
const CHECKED_TOGETHER: usize = 32_768;
const CHECKED_AT_ONCE: usize = 4;
/// How often progress is printed where there is no terminal.
const PROGRESS_EVERY: Duration = Duration::from_secs(2);

pub struct Options {
    /// Each payment's deadline.
    pub within: Option<Duration>,
    pub total: Option<u64>,
    pub new_since: Option<Timestamp>,
}

/// A batch, and where each of its payments stands.
struct Payroll<'a> {
    wallet: &'a Wallet,
    batch: &'a Batch,
    guard: Guard<'a>,
    /// The places of the rows that have a payment under their former references, and so keep those.
    former: BTreeSet<usize>,
    within: Option<Duration>,
    statuses: Vec<Status>,
    /// What the wallet knew when the whole file was checked.
    checked_with: Knowledge,
}

/// The payment that a row has so far, or why the wallet would decline it.
type Known = Result<Option<(PaymentId, PaymentState)>, Declined>;

pub async fn run(paying: &Paying, files: Files, Options { within, total, new_since }: Options) -> Result<()> {
    files.withdraw_report()?;
    let (began, network) = (Instant::now(), paying.location.network()?);
    let currency = network.currency();
    let directory = match &files.directory {
        Some(path) => Directory::read(&read(path)?).map_err(|faults| refusal(path, faults))?,
        None => Directory::default(),
    };
    let payer = tallyline_wallet::Identity::load(&paying.location.folder())?.account();
    let batch = Batch::read(&read(&files.batch)?, currency, &directory, payer, SystemClock.now(), total)
        .map_err(|faults| refusal(&files.batch, faults))?;

    let wallet = paying.open(&network).await?;
    // A run that had the wallet until now may have written one.
    files.withdraw_report()?;
    let mut payroll = Payroll {
        wallet: &wallet,
        batch: &batch,
        guard: Guard::new(&wallet, &batch, new_since),
        former: BTreeSet::new(),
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
        let (refreshed, ()) = tokio::join!(wallet.refresh(), wallet.ask_the_time());
        self.checked_with = wallet.learned();
        let (balance, mut faults, mut due) = (wallet.balance(), Faults::default(), 0);
        let (known, mut repeats) = self.foresee(&Vec::from_iter(0..batch.transfers.len())).await?;
        for (at, (transfer, known)) in batch.transfers.iter().zip(known).enumerate() {
            let why = known.as_ref().err().map(ToString::to_string).or_else(|| repeats.remove(&at));
            why.inspect(|why| faults.add(format_args!("{}: {why}", batch.place(transfer))));
            self.statuses.push(match known.unwrap_or_default() {
                Some((id, PaymentState::Confirmed)) => Status::PaidBefore(id),
                Some((id, _)) => Status::Pending(id),
                None => {
                    due += u128::from(transfer.amount.0);
                    Status::Unknown(Error::doubt(None))
                }
            });
        }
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
        let not_kept = self.wallet.not_kept(&ids).await;
        for (at, id) in paid {
            self.statuses[at] = match not_kept.as_ref().map(|it| it.get(&id)) {
                Ok(None) => continue,
                Ok(Some(Error::Declined(Declined::ReferenceTaken(other)))) => Status::Failed(format!(
                    "it was paid back in full, and payment {other} has since paid this bill in another amount"
                )),
                Ok(Some(Error::Declined(_))) => Status::Failed(format!(
                    "it was paid back in full; if it is due, and has not been paid since, give it a new reference. Its payment was {id}"
                )),
                Ok(Some(error)) | Err(error) => Status::Unknown(error.to_string()),
            };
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
                let outcome = pending.final_within(left).await;
                if matches!(outcome, Err(Error::Declined(Declined::Outdated))) {
                    outdated.push(at);
                    continue;
                }
                if let Err(error) = &outcome
                    && !is_stuck
                {
                    super::paying::report_any_refusal(self.wallet, error).await;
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
            let bills: Vec<_> = places.iter().map(|&at| self.bill(at)).collect();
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

    /// Starts a run. If the wallet has learned more since the file was checked, as one from a backup does, the rows are checked
    /// again. Those that are refused now are taken out of `places`.
    async fn start(&mut self, places: &mut Vec<usize>) -> Result<Vec<Pending>, Error> {
        let learned = self.wallet.learned();
        if learned != self.checked_with {
            let (known, mut repeats) = self.foresee(places).await?;
            for (at, known) in std::mem::take(places).into_iter().zip(known) {
                match (repeats.remove(&at), known) {
                    (None, _) => places.push(at),
                    (Some(_), Ok(Some((id, _)))) => self.statuses[at] = Status::Pending(id),
                    (Some(why), _) => self.statuses[at] = Status::Failed(why),
                }
            }
        }
        let bill = |&at: &usize| Bill { compared_with: Some(learned), ..self.bill(at) };
        Ok(self.wallet.start_all(&Vec::from_iter(places.iter().map(bill))).await)
    }

    /// What the wallet knows of each of these rows, and why those that may repeat a recent payment are refused. It signs nothing.
    async fn foresee(&mut self, places: &[usize]) -> Result<(Vec<Known>, BTreeMap<usize, String>), Error> {
        let rows = &self.batch.transfers;
        let mut known = self.look_up(places, |at| self.bill(at).reference).await?;
        let former = |at: usize| rows[at].former_reference();
        let marked = Vec::from_iter(
            (0..places.len()).filter(|&nth| known[nth] == Ok(None) && former(places[nth]).is_some()),
        );
        let formerly = self
            .look_up(&marked.iter().map(|&nth| places[nth]).collect::<Vec<_>>(), |at| {
                former(at).expect("it is marked")
            })
            .await?;
        for (nth, formerly) in marked.into_iter().zip(formerly).filter(|(_, it)| *it != Ok(None)) {
            self.former.insert(places[nth]);
            known[nth] = formerly;
        }
        // A row whose payment is still open is compared too, since it is signed again if that dies.
        let is_unpaid = |it: &Known| it.as_ref().is_ok_and(|it| it.is_none_or(|(_, state)| state.is_open()));
        let unpaid =
            Vec::from_iter(places.iter().zip(&known).filter(|(_, it)| is_unpaid(it)).map(|(&at, _)| at));
        Ok((known, self.guard.refusals(&unpaid).await?))
    }

    async fn look_up(
        &self,
        places: &[usize],
        reference: impl Fn(usize) -> Reference,
    ) -> Result<Vec<Known>, Error> {
        let look_up = async |part: &[usize]| {
            let bills = part.iter().map(|&at| Bill { reference: reference(at), ..self.bill(at) });
            self.wallet.foresee(&Vec::from_iter(bills)).await
        };
        stream::iter(places.chunks(CHECKED_TOGETHER))
            .map(look_up)
            .buffered(CHECKED_AT_ONCE)
            .try_concat()
            .await
    }

    fn bill(&self, at: usize) -> Bill {
        let row = &self.batch.transfers[at];
        let reference = self.former.get(&at).and_then(|_| row.former_reference()).unwrap_or(row.reference);
        Bill { within: self.within, ..Bill::new(row.payee, row.amount, reference) }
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
        Error::Declined(Declined::HistoryLost) => Status::Unknown(why(error)),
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
