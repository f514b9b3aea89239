//! `tallyline pay --batch`: checks a whole file of payments, and then makes each of them once.
//!
//! Nothing here remembers which rows are paid. The wallet knows each bill by its payee and reference, so the command can be
//! killed at any moment and run again.

mod files;
mod repeats;
mod sightings;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
pub use files::{Files, withdraw_named_report};
use files::{read, refusal};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use repeats::Guard;
use serde_json::json;
use sha2::{Digest, Sha256};
use sightings::Sightings;
use tallyline_paperwork::report::Status;
use tallyline_paperwork::{Batch, Directory, Faults, amounts};
use tallyline_protocol::{Currency, MAX_RUN_BILLS, Network, Reference, Retry, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{
    Bill, BillState, Declined, Error, Foreseen, Knowledge, PaymentState, Pending, Wallet,
};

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
    pub same_bills: Option<String>,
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
type Known = Result<Option<Foreseen>, Declined>;

/// Why a batch is not begun, or not continued.
enum Objection {
    /// Its rows must be mended.
    File(Faults),
    /// The account is frozen, say, or a bank is suspended.
    Bank(anyhow::Error),
    /// It needs so much, which is more than can be spent.
    Money(u128),
}

fn with_payments(places: &[usize], known: &[Known]) -> impl Iterator<Item = (usize, Foreseen)> {
    places.iter().zip(known).filter_map(|(&at, known)| Some((at, (*known.as_ref().ok()?)?)))
}

pub async fn run(paying: &Paying, files: Files, options: Options) -> Result<()> {
    let Options { within, total, new_since, same_bills } = options;
    files.withdraw_report()?;
    let (began, network) = (Instant::now(), paying.location.network()?);
    let currency = network.currency();
    let directory = match &files.directory {
        Some(path) => Directory::read(&read(path)?).map_err(|faults| refusal(path, faults))?,
        None => Directory::default(),
    };
    let payer = tallyline_wallet::Identity::load(&paying.location.folder())?.account();
    let bytes = read(&files.batch)?;
    let batch = Batch::read(&bytes, currency, &directory, payer, SystemClock.now(), total)
        .map_err(|faults| refusal(&files.batch, faults))?;
    let code = hex::encode(&Sha256::digest(bytes)[..6]);

    let wallet = paying.open(&network).await?;
    // A run that had the wallet until now may have written one.
    files.withdraw_report()?;
    let folder = paying.location.folder();
    let no_notes = || {
        format!(
            "nothing was paid this time, since the file `sightings` in {} cannot be used",
            folder.display()
        )
    };
    let sightings = Sightings::open(&folder, &batch, new_since).with_context(no_notes)?;
    let mut payroll = Payroll {
        wallet: &wallet,
        batch: &batch,
        guard: Guard::new(&wallet, &batch, sightings, new_since, code, same_bills.as_deref()),
        former: BTreeSet::new(),
        within,
        statuses: Vec::new(),
        checked_with: wallet.learned(),
    };
    payroll.check(&files).await?;
    payroll.guard.note().with_context(no_notes)?;
    let was_signed = Vec::from_iter(payroll.statuses.iter().map(|it| !matches!(it, Status::Unknown(_))));
    payroll.pay(paying.sending.patience_beyond(within.unwrap_or_default())).await;
    // A wallet from a backup finds an earlier run's payments only while it pays.
    let has_learned = wallet.learned() != payroll.checked_with;
    if has_learned {
        payroll.doubt_what_is_too_old().await;
    }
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
        let mut is_checked = refreshed.as_ref().is_ok_and(|it| !it.unchecked);
        let mut objection = self.object().await?;
        // A refusal is not given on half of the account's history, if the archives can show the rest.
        if objection.is_some() && !is_checked {
            is_checked = wallet.look().await? && !wallet.is_behind();
            if wallet.learned() != self.checked_with {
                objection = self.object().await?;
            }
        }
        let is_sound = !matches!(objection, Some(Objection::File(_)));
        let error = match objection {
            None => return Ok(()),
            Some(Objection::File(faults)) => refusal(&files.batch, faults).into(),
            Some(Objection::Bank(error)) => error,
            Some(Objection::Money(due)) => {
                refreshed?;
                let needed = amounts::readable(currency, due);
                let short = explain(wallet.network(), wallet.shortfall(wallet.balance().spendable));
                short.context(format!("nothing was paid, since the batch needs {needed}"))
            }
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
        } else if is_checked {
            return Err(error);
        } else {
            "too few archives have shown whether an earlier run paid this batch".to_owned()
        };
        Err(error.context(format!("{earlier}, so do not pay it another way. In this run")))
    }

    /// Sets each row's status by what the wallet knows now, and says why the rest cannot all be paid, if they cannot.
    async fn object(&mut self) -> Result<Option<Objection>, Error> {
        let (wallet, batch) = (self.wallet, self.batch);
        self.checked_with = wallet.learned();
        let (balance, mut faults, mut barred, mut due) =
            (wallet.balance(), Faults::default(), Faults::default(), 0);
        self.guard.forget_advice();
        let (known, repeats) = self.foresee(&Vec::from_iter(0..batch.transfers.len())).await?;
        self.statuses.clear();
        for (at, (transfer, known)) in batch.transfers.iter().zip(known).enumerate() {
            let place = || batch.place(transfer);
            let repeat = repeats.get(&at);
            match &known {
                Err(why @ Declined::Barred(_)) => barred.add(format_args!("{}: {why}", place())),
                Err(why) => faults.add(format_args!("{}: {why}", place())),
                Ok(_) => {}
            }
            self.statuses.push(
                match known.unwrap_or_default().filter(|it| repeat.is_none() || it.state.is_open()) {
                    Some(Foreseen { id, state: PaymentState::Confirmed, .. }) => Status::PaidBefore(id),
                    Some(Foreseen { id, .. }) => Status::Pending(id),
                    None => {
                        due += u128::from(transfer.amount.0);
                        Status::Unknown(Error::doubt(None))
                    }
                },
            );
        }
        // An option is offered only beside all that it would excuse, and a row that the wallet declines has not been compared.
        let are_all_compared = faults.clone().check().is_ok() && barred.clone().check().is_ok();
        for (&at, why) in &repeats {
            faults.add_unabridged(format_args!("{}: {why}", batch.place(&batch.transfers[at])));
        }
        self.guard.advice().filter(|_| are_all_compared).for_each(|it| faults.add_unabridged(it));
        let available = u128::from(balance.spendable.0) + u128::from(balance.returning.0);
        Ok(match (faults.check(), barred.check(), wallet.refusal_by_bank()) {
            (Err(faults), ..) => Some(Objection::File(faults)),
            (_, Err(rows), _) => Some(Objection::Bank(anyhow!("some rows cannot be paid for now:\n{rows}"))),
            (.., Some(refusal)) if due > 0 => Some(Objection::Bank(refusal.into())),
            _ => (due > available).then_some(Objection::Money(due)),
        })
    }

    /// A wallet that has learned more while it paid may have taken an old payment for a row's.
    async fn doubt_what_is_too_old(&mut self) {
        let is_dated_and_paid = |&at: &usize| {
            self.batch.transfers[at].not_before > Timestamp::ZERO
                && matches!(self.statuses[at], Status::Paid(_))
        };
        let places = Vec::from_iter((0..self.statuses.len()).filter(is_dated_and_paid));
        let doubts = match self.look_up(&places, |at| self.bill(at).reference).await {
            Ok(known) => self.guard.too_old(with_payments(&places, &known)),
            Err(error) => places.iter().map(|&at| (at, error.to_string())).collect(),
        };
        doubts.into_iter().for_each(|(at, why)| self.statuses[at] = Status::Unknown(why));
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
        let (began, mut is_stuck, mut refused) = (Instant::now(), false, BTreeMap::new());
        loop {
            while started.len() < RUNS_AHEAD
                && !is_stuck
                && let Some(mut places) = runs.pop_front()
            {
                match self.start(&mut places, &mut refused).await {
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
        let stopped = || Status::NotSigned("the batch stopped at an earlier payment".to_owned());
        // A row that may have been paid under another name is not known to be unpaid.
        let refused = refused.into_iter().map(|(at, why)| (at, Status::Unknown(why)));
        let unsigned = Vec::from_iter(runs.into_iter().flatten().map(|at| (at, stopped())).chain(refused));
        for part in unsigned.chunks(MAX_RUN_BILLS) {
            self.conclude(part, began).await;
        }
    }

    /// Every row that the wallet was not given ends here. It gets the status that comes with it only if the archives have shown,
    /// `since` then, that it has no payment.
    async fn conclude(&mut self, unsigned: &[(usize, Status)], since: Instant) {
        let bills = Vec::from_iter(unsigned.iter().map(|&(at, _)| self.bill(at)));
        // If the disk has failed, they stay pending or unknown, as the check left them.
        let standings = self.wallet.standings(&bills, since).await.unwrap_or_default();
        for ((at, if_unpaid), standing) in unsigned.iter().zip(standings) {
            self.statuses[*at] = match standing {
                Ok(BillState::Paid(id)) => Status::Paid(id),
                Ok(BillState::Pending(id)) => Status::Pending(id),
                Ok(BillState::Unknown(rival)) => Status::Unknown(Error::doubt(rival)),
                Ok(BillState::Unpaid) => if_unpaid.clone(),
                Err(declined) => status(self.wallet.network(), declined.into()),
            };
        }
    }

    /// Starts a run. If the wallet has learned more since the file was checked, as one from a backup does, the rows are checked
    /// again. Those that are refused now are moved from `places` to `refused`.
    async fn start(
        &mut self,
        places: &mut Vec<usize>,
        refused: &mut BTreeMap<usize, String>,
    ) -> Result<Vec<Pending>, Error> {
        let learned = self.wallet.learned();
        if learned != self.checked_with {
            refused.extend(self.foresee(places).await?.1);
            places.retain(|at| !refused.contains_key(at));
        }
        let bill = |&at: &usize| Bill { compared_with: Some(learned), ..self.bill(at) };
        Ok(self.wallet.start_all(&Vec::from_iter(places.iter().map(bill))).await)
    }

    /// What the wallet knows of each of these rows, and why the guard refuses some. It signs nothing.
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
        let is_unpaid = |it: &Known| it.as_ref().is_ok_and(|it| it.is_none_or(|it| it.state.is_open()));
        let unpaid =
            Vec::from_iter(places.iter().zip(&known).filter(|(_, it)| is_unpaid(it)).map(|(&at, _)| at));
        let mut refusals = self.guard.refusals(&unpaid).await?;
        refusals.extend(self.guard.too_old(with_payments(places, &known)));
        Ok((known, refusals))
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
        anyhow!("not every payment is final. Running the same batch again pays nothing twice.\n{faults}")
    })
}
