//! The task behind a wallet. It decides nothing: it saves what the payer has decided, and carries out its actions.
//!
//! Whatever is decided during one write goes into the next, so many payments share one fsync. A long write has a thread of its own,
//! so a run is signed while the receipts of the last are being saved.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::FutureExt;
use tallyline_payer::{
    Action, BankAnswer, Checkpoint, Inquiry, ListQuestion, Listing, News, Opening, Payer, Record,
};
use tallyline_protocol::{Amount, MAX_BUNDLE_PAYMENTS, PaymentId, Retry, Terms, random};
use tallyline_service::client::CallError;
use tallyline_store::Log;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::handing_in::Spending;
use super::shared::{Callers, Shared, State};
use super::storage::MAX_UNFILED;
use crate::disk::Proven;
use crate::history::Return;
use crate::{Courier, Deliveries, Delivery, Error, Fate, Outcome, Submission};

/// A wallet that has nothing to do files a checkpoint after so many entries.
pub(super) const MAX_UNFILED_AT_REST: u64 = 512;

/// Writing so many records takes longer than a sync does. Fewer are written by the thread that decides.
const LONG_WRITE: usize = 256;

/// So many tasks and outcomes are decided and saved in some tens of microseconds, if the disk is memory.
const FEW_TASKS: usize = 4;

/// Records, with what must wait until they are durable.
struct Write {
    log: Log,
    records: Vec<Record>,
    receipts: HashMap<PaymentId, Proven>,
    /// Whether the archives are owed one of the proofs.
    is_surprised: bool,
    /// The checkpoint to file afterwards, if one is due, and whether the payer was idle.
    checkpoint: Option<(Checkpoint, bool)>,
    /// Declared after the log so that it is dropped later, since the wallet counts as closed once this is gone.
    shared: Arc<Shared>,
}

pub(super) struct Driver {
    /// Absent while it is being written. It comes first, since a wallet counts as closed once `shared` is dropped.
    log: Option<Log>,
    writing: JoinSet<Result<Write, Error>>,
    shared: Arc<Shared>,
    courier: Courier,
    deliveries: Deliveries,
    /// How many entries are durable.
    saved: watch::Sender<u64>,
    /// The receipts that the courier has brought since the last write.
    receipts: HashMap<PaymentId, Proven>,
    errands: JoinSet<()>,
    /// The checkpoint that is being filed, if any.
    filing: JoinSet<()>,
    /// How many entries there were at the last checkpoint.
    filed: u64,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        (courier, deliveries): (Courier, Deliveries),
        saved: watch::Sender<u64>,
    ) -> Self {
        let (log, writing, receipts, errands, filing) = Default::default();
        Self { log, writing, shared, courier, deliveries, saved, receipts, errands, filing, filed: 0 }
    }

    pub async fn run(self, log: Log) {
        let Err(error) = self.drive(log).await;
        tracing::error!(%error, "the wallet has stopped");
    }

    async fn drive(mut self, log: Log) -> Result<Infallible, Error> {
        (self.log, self.filed) = (Some(log), *self.shared.filed.borrow());
        let (mut news, mut written) = (Vec::new(), None);
        let is_in_memory = tallyline_store::RealDisk::is_in_memory(&self.shared.folder);
        loop {
            // A sync, or a step of a long run, takes milliseconds. On one of the runtime's threads, it would keep the courier from
            // checking receipts meanwhile. Any other step takes less time than handing it to another thread does.
            if is_in_memory && news.len() + self.shared.state.lock().payer.tasks() <= FEW_TASKS {
                self.step(news, written)?;
            } else {
                self = match spawn_blocking(move || self.step(news, written).map(|()| self)).await {
                    Err(error) if error.is_cancelled() => return std::future::pending().await,
                    stepped => stepped.map_err(|_| Error::Stopped)??,
                };
            }
            (news, written) = self.wait().await?;
        }
    }

    /// Decides, saves, and does what rests only on saved records. It blocks.
    fn step(&mut self, news: Vec<Delivery>, written: Option<Write>) -> Result<(), Error> {
        if let Some(written) = written {
            let receipts = self.end_write(written);
            let next = self.write()?;
            self.act(&receipts);
            next.into_iter().for_each(|write| self.finish(write));
        }
        self.take_news(news);
        if self.receipts.len() >= LONG_WRITE {
            self.write()?.into_iter().for_each(|write| self.finish(write));
        }
        self.shared.state.lock().payer.advance(self.shared.now(), random::value());
        match self.write()? {
            Some(write) => self.finish(write),
            None => self.act(&HashMap::default()),
        }
        Ok(())
    }

    /// Saves all that has been decided, unless a write is under way. It returns a short write, and leaves a long one to its thread.
    fn write(&mut self) -> Result<Option<Write>, Error> {
        let Some(log) = self.log.take() else { return Ok(None) };
        let write = {
            let payer = &mut self.shared.state.lock().payer;
            let checkpoint = self.is_checkpoint_due(payer).then(|| (payer.checkpoint(), payer.is_idle()));
            Write {
                log,
                records: payer.poll_unsaved(),
                receipts: std::mem::take(&mut self.receipts),
                is_surprised: payer.poll_surprise(),
                checkpoint,
                shared: self.shared.clone(),
            }
        };
        if write.records.len() < LONG_WRITE {
            return write.save().map(Some);
        }
        self.writing.spawn_blocking(move || write.save());
        Ok(None)
    }

    fn finish(&mut self, written: Write) {
        let receipts = self.end_write(written);
        self.act(&receipts);
    }

    /// Tells everyone that a write is durable, and returns its receipts.
    fn end_write(&mut self, written: Write) -> HashMap<PaymentId, Proven> {
        let Write { log, receipts, is_surprised, checkpoint, .. } = written;
        self.shared.state.lock().payer.handle_saved(log.next());
        self.saved.send_if_modified(|saved| std::mem::replace(saved, log.next()) != log.next());
        self.shared.handle_saved(log.next(), is_surprised);
        self.log = Some(log);
        if let Some((checkpoint, is_idle)) = checkpoint {
            let shared = self.shared.clone();
            self.filed = checkpoint.snapshot.entries;
            self.filing.spawn_blocking(move || file(&shared, &checkpoint, is_idle));
        }
        receipts
    }

    fn is_checkpoint_due(&self, payer: &Payer) -> bool {
        let most = if payer.is_idle() { MAX_UNFILED_AT_REST } else { MAX_UNFILED };
        self.filing.is_empty() && payer.entries() - self.filed >= most
    }

    /// The courier comes before the callers, so that the network works while they are told.
    fn act(&mut self, receipts: &HashMap<PaymentId, Proven>) {
        let (mut state, mut for_courier, mut answers) = (self.shared.state.lock(), Vec::new(), Vec::new());
        let State { payer, barred, callers: Some(Callers { tasks, ends }), .. } = &mut *state else { return };
        while let Some(action) = payer.poll_action() {
            let shared = || self.shared.clone();
            match action {
                // The courier has brought its receipt, and so has done with it.
                Action::Withdraw(id) if receipts.contains_key(&id) => {}
                Action::Send { .. } | Action::Withdraw(_) | Action::Fill { .. } => for_courier.push(action),
                Action::Inquire(inquiry) => _ = self.errands.spawn(inquire(shared(), *inquiry)),
                Action::List(question) => _ = self.errands.spawn(list(shared(), question)),
                Action::AskBank { fresh } => {
                    self.shared.is_asking_bank.send_replace(true);
                    self.errands.spawn(ask_bank(shared(), fresh));
                }
                Action::AskNews => _ = self.errands.spawn(ask_news(shared())),
                Action::AskReturned(terms) => {
                    _ = self.errands.spawn(ask_returned(shared(), *terms).map(drop))
                }
                Action::HandToBank(entries) => _ = self.errands.spawn(hand_to_bank(shared(), entries)),
                Action::Signed(ticket, id) => _ = tasks.get(&ticket).inspect(|task| task.signed(id)),
                Action::Answered(ticket, answer) => {
                    answers.extend(tasks.remove(&ticket).map(|task| (task, answer)))
                }
                Action::Ended(id) => _ = (ends.remove(&id), barred.remove(&id)),
            }
        }
        drop(state);
        self.tell_courier(for_courier);
        for (task, answer) in answers {
            let paid = answer.as_ref().ok().and_then(|id| receipts.get(id.as_ref()?)).cloned();
            task.end((answer, paid));
        }
    }

    fn tell_courier(&self, actions: Vec<Action>) {
        let mut sends = Vec::new();
        let submit = |sends: &mut Vec<(PaymentId, Submission)>| {
            if !sends.is_empty() {
                self.courier
                    .submit_identified(sends.drain(..))
                    .expect("a wallet's courier has no limit of its own");
            }
        };
        for action in actions {
            // The network works on the first bundle of a run while the rest is handed over.
            if sends.len() == MAX_BUNDLE_PAYMENTS || matches!(action, Action::Withdraw(_)) {
                submit(&mut sends);
            }
            match action {
                Action::Send { id, payment, age } => {
                    sends.push((id, Submission { age, ..(*payment).into() }))
                }
                Action::Withdraw(id) => self.courier.withdraw(id),
                Action::Fill { route, cancels } => self.courier.resend(route, cancels),
                other => unreachable!("{other:?} is not for the courier"),
            }
        }
        submit(&mut sends);
    }

    /// Waits until there is something to do, and returns the courier's news, and the write that has ended, if any.
    async fn wait(&mut self) -> Result<(Vec<Delivery>, Option<Write>), Error> {
        let (mut all, mut written) = (Vec::new(), None);
        let due = self.shared.state.lock().payer.poll_timeout();
        tokio::select! {
            () = self.shared.changed.notified() => {}
            () = tokio::time::sleep(due.map_or(Duration::MAX, |due| due.since(self.shared.now().steady))) => {}
            Some(news) = self.deliveries.next() => all = news,
            ended @ Some(_) = self.writing.join_next() => written = ended,
            Some(_) = self.filing.join_next() => {}
        }
        while let Some(Some(news)) = self.deliveries.next().now_or_never() {
            all.extend(news);
        }
        while self.errands.try_join_next().is_some() {}
        let written = written.or_else(|| self.writing.try_join_next());
        Ok((all, written.map(|ended| ended.map_err(|_| Error::Stopped)?).transpose()?))
    }

    fn take_news(&mut self, news: Vec<Delivery>) {
        let (State { payer, barred, .. }, network, now) =
            (&mut *self.shared.state.lock(), &self.shared.network, self.shared.now());
        for Delivery { id, outcome, .. } in news {
            match outcome {
                // An archive may have been first, with other votes.
                _ if payer.outgoing(id).is_some_and(|it| it.state.is_settled()) => {}
                Outcome::Confirmed(confirmed) => {
                    let proven = Proven::Shared(confirmed);
                    match payer.needs_receipt(id) {
                        true => payer.handle_fate(now, Fate::Paid(proven.paid(network))),
                        false => payer.handle_confirmation(proven.confirmation(), None),
                    }
                    self.receipts.insert(id, proven);
                }
                Outcome::Dead(dead) => payer.handle_fate(now, Fate::Dead(dead.proof(network))),
                Outcome::Contested | Outcome::Overlaps => payer.handle_refusal(now, id),
                Outcome::Overdue => payer.handle_overdue(now, id),
                Outcome::Barred(reason) => _ = barred.insert(id, reason),
                Outcome::Holes { route, holes } => payer.handle_holes(now, route, &holes),
                Outcome::Invalid(reason) => {
                    tracing::error!(%id, %reason, "the wallet's log holds an invalid payment");
                    payer.handle_overdue(now, id);
                }
            }
        }
    }
}

impl Write {
    /// A crash here loses only payments that nobody has seen, and proofs that can be had again.
    fn save(mut self) -> Result<Self, Error> {
        let records = std::mem::take(&mut self.records);
        if self.is_surprised {
            self.shared.handing_in.note_debt(self.log.next() + records.len() as u64);
        }
        if !records.is_empty() {
            self.shared.inquirer.amendments.keep_keys();
            self.shared.storage.save(&mut self.log, &self.shared.folder, &records, &self.receipts)?;
        }
        Ok(self)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.state.lock().callers = None;
    }
}

/// A failure only leaves the payments in memory, and the next checkpoint has them again.
fn file(shared: &Shared, checkpoint: &Checkpoint, is_idle: bool) {
    let filed = shared.storage.file(checkpoint).and_then(|()| {
        // With no name, it would be freed while the lock is held.
        let forgotten = shared.state.lock().payer.handle_filed(checkpoint);
        drop(forgotten);
        // An idle wallet waits for the merges here. The program may be about to end, and its runtime waits for this thread but
        // not for a merge's.
        if is_idle { shared.storage.finish_merges() } else { Ok(()) }
    });
    if let Err(error) = filed {
        tracing::warn!(%error, "the wallet cannot add to its index, and will be slower to open");
    }
    shared.filed.send_replace(checkpoint.snapshot.entries);
}

async fn inquire(shared: Arc<Shared>, inquiry: Inquiry) {
    let fate = shared.inquirer.inquire(inquiry).await;
    shared.tell(|state, now| state.payer.handle_finding(now, inquiry.id, fate));
}

async fn list(shared: Arc<Shared>, question: ListQuestion) {
    let (asked_at, wants_fresh) = {
        let state = shared.state.lock();
        (Instant::now(), state.looked_at.is_some_and(|it| state.basis_since(it).is_none()))
    };
    let lists = shared.inquirer.read_line(shared.account, &*shared, question.is_repeat, wants_fresh).await;
    if lists.may_be_lost {
        look_for_a_hole(&shared).await;
    }
    let listing = Listing { payments: lists.payments, is_whole: lists.failure.is_none() };
    shared.tell(|state, now| {
        if lists.failure.is_some() && shared.inquirer.passes.is_shut_out() {
            state.payer.handle_shut_out();
        }
        state.list_failure = lists.failure;
        state.checked = lists.basis.filter(|_| wants_fresh).map(|it| (asked_at, it)).or(state.checked);
        state.payer.handle_listing(now, question, listing);
    });
}

/// Tells the payer what the archives still have of its line, if they have lost history for good.
async fn look_for_a_hole(shared: &Shared) {
    if let Some((settled, listed)) = shared.inquirer.read_past_a_hole(shared.account, shared).await {
        shared.tell(|state, _| state.payer.handle_hole(settled, &listed));
    }
}

/// What the bank says of the account.
pub(super) async fn account(shared: &Arc<Shared>, fresh: bool) -> Result<BankAnswer, Error> {
    let spending = Spending::of(&shared.state.lock().payer);
    let (mut allowance, mut said) = shared.inquirer.ask_bank(&shared.account, fresh).await?;
    // An allowance for another key is a reason to refuse.
    if !fresh && !shared.state.lock().payer.is_signer_of(&allowance) {
        (allowance, said) = shared.inquirer.ask_bank(&shared.account, true).await?;
    }
    if let Some(paid) = said.paid_before {
        if shared.state.lock().payer.doubts_old_total(paid, said.lost_history_before) {
            shared.inquirer.read_most_old_receipts(shared.account, &**shared).await?;
        }
        let filed = said.unsettled.iter().filter_map(|it| shared.payment(it.payment).transpose());
        let filed = filed.collect::<Result<Vec<_>, _>>()?;
        let unsettled = said.unsettled.iter().map(|it| (it.payment, it.held)).collect();
        shared.tell(|state, _| {
            state.payer.handle_opening(Opening { paid, unsettled, is_waived: false }, &filed)
        });
    }
    shared.state.lock().daily_limit = said.daily_limit.filter(|_| said.withholds_money()).map(Amount);
    let counted = said.paid.saturating_add(said.withdrawn);
    if fresh && said.daily_limit.is_some() && shared.state.lock().payer.handle_counted(counted) {
        shared.hand_in_again().await;
    } else {
        shared.check_up(spending, &said).await;
    }
    // A wallet gets its own dead payments released, so only a lack of credits can make its balance too low.
    let horizon = said.horizon.filter(|_| !said.horizon_spares_credits);
    Ok(BankAnswer::Account { allowance, released: said.released, horizon })
}

async fn ask_bank(shared: Arc<Shared>, fresh: bool) {
    let (answer, failure) = match account(&shared, fresh).await {
        Ok(answer) => (answer, None),
        Err(Error::Bank(CallError::Refused(problem))) if problem.code == "account_frozen" => {
            (BankAnswer::Frozen, None)
        }
        Err(Error::Bank(CallError::Refused(problem))) if problem.code == "account_closed" => {
            (BankAnswer::Closed, None)
        }
        Err(error) if error.retry() == Retry::No => (BankAnswer::Refused, Some(error)),
        Err(error) => (BankAnswer::Silent, Some(error)),
    };
    // A bank that is only silent is asked again at the next payment. Its customers would otherwise all turn to the archives at once.
    if !matches!(answer, BankAnswer::Account { .. } | BankAnswer::Silent)
        && shared.handing_in.is_checkup_due()
    {
        shared.hand_in().await;
    }
    shared.tell(|state, now| {
        state.bank_failure = failure;
        state.payer.handle_bank(now, answer);
        shared.is_asking_bank.send_replace(false);
    });
}

async fn ask_news(shared: Arc<Shared>) {
    let (_, time) = tokio::join!(shared.inquirer.learn_amendments(), shared.inquirer.time());
    shared.tell(|state, now| state.payer.handle_news(now, News { network: shared.inquirer.amended(), time }));
    // A payment gets no votes on points that are spent, and never ends if the receipt of that spending is lost.
    look_for_a_hole(&shared).await;
}

/// Tells the payer whether a payment has been paid back in full, and returns the same.
pub(super) async fn ask_returned(shared: Arc<Shared>, terms: Terms) -> Option<Return> {
    let answer = shared.inquirer.returned(&terms).await;
    let is_returned = answer.map(|it| it == Return::Whole);
    shared.tell(|state, _| state.payer.handle_returned(terms.id(&shared.network), is_returned));
    answer
}

/// Gives the bank the void votes that were saved with these entries, and stops if it cannot answer. Whoever waits for the money
/// asks the bank again, which starts another try.
async fn hand_to_bank(shared: Arc<Shared>, entries: Vec<u64>) {
    for entry in entries {
        let hand = async {
            for votes in shared.storage.void_votes(entry)? {
                shared.inquirer.hand_to_bank(&votes).await?;
            }
            Ok::<_, Error>(())
        };
        match hand.await {
            Ok(()) => {}
            Err(error) if error.retry() == Retry::No => {
                tracing::warn!(%error, "the bank cannot count a saved release")
            }
            Err(_) => return,
        }
    }
}
