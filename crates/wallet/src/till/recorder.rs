//! The task that saves what a till hears, from the network and from its inbox, and tells the orders of it.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use tallyline_protocol::{Fit, PROMISED, PaymentId, Terms};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::hearing::Attention;
use super::order_files::is_damage;
use super::store::{Saved, TillStore};
use super::{Inbox, Order, Requests, VoteTimes, held, secrets};
use crate::disk::Proven;
use crate::queue::Source;
use crate::{Confirmed, Cursors, Error, Heard, Paid, Watch};

/// How many arrivals may wait for the next write, and how many takings the orders may be told of again at the next start.
pub(super) const MAX_UNSAVED: usize = 1024;
/// How many earlier takings the orders are told of between two looks for new ones.
const TOLD_TOGETHER: u64 = 64;

/// So many takings are saved by the task itself, if the folder is in memory.
const FEW: usize = 4;

/// What a till hears from the network.
pub(super) enum Arrival {
    /// Verified payments to the account.
    Payments(Vec<Proven>),
    /// An archive's stream resumes here, after all that it has sent so far.
    Cursor { archive: String, cursor: String },
    /// Whether the watch is abreast, with all that it has sent so far.
    Abreast(bool),
}

pub(super) struct Recorder {
    /// Weak, so that dropping the till frees its folder.
    store: Weak<TillStore>,
    inbox: Inbox,
    requests: Requests,
    counted: watch::Sender<u64>,
    /// Whether damaged orders have missed a taking. They may be mended while the till runs, and lack it until the next start.
    has_missed: AtomicBool,
}

/// How far the orders have been told of the takings. They may be new, or an old copy, or the till may have had no secret.
#[derive(Clone, Copy)]
struct Told {
    /// The orders have every taking below this number.
    next: u64,
    /// The same, as the orders have it saved.
    saved: u64,
}

/// Passes on what a watch hears, until the recorder stops.
pub(super) async fn pass_on(mut watch: Watch, arrivals: mpsc::Sender<Arrival>) -> Option<Infallible> {
    let mut abreast = watch.abreast();
    loop {
        let arrival = tokio::select! {
            heard = watch.next() => heard.into(),
            Ok(()) = abreast.changed() => {
                let is_abreast = *abreast.borrow_and_update();
                for _ in 0..watch.waiting() {
                    arrivals.send(watch.next().await.into()).await.ok()?;
                }
                Arrival::Abreast(is_abreast)
            }
        };
        arrivals.send(arrival).await.ok()?;
    }
}

impl From<Heard> for Arrival {
    fn from(heard: Heard) -> Self {
        match heard {
            Heard::Cursor { archive, cursor } => Self::Cursor { archive, cursor },
            Heard::Payments(parcel) => {
                let share =
                    |(entry, &payment)| Confirmed::in_batch(Arc::new(payment), parcel.batch().clone(), entry);
                Self::Payments(parcel.payments().iter().enumerate().map(share).map(Proven::Shared).collect())
            }
        }
    }
}

impl Recorder {
    pub fn new(
        store: Weak<TillStore>,
        inbox: Inbox,
        requests: Requests,
        counted: watch::Sender<u64>,
    ) -> Self {
        requests.hearing.set(Attention::Behind);
        Self { store, inbox, requests, counted, has_missed: AtomicBool::new(false) }
    }

    /// It stops for good at the first failure: the streams have gone past what that lost, so no later cursor may be saved.
    /// `looks` brings the callers who have put a receipt in the inbox, and wait for it to be saved.
    pub async fn run(
        self,
        cursors: Cursors,
        mut arrivals: mpsc::Receiver<Arrival>,
        mut looks: mpsc::Receiver<oneshot::Sender<()>>,
        failed: oneshot::Sender<Error>,
    ) {
        let (recorder, mut waiting) = (Arc::new(self), None);
        let Err(error) = recorder.record(cursors, &mut arrivals, &mut looks, &mut waiting).await;
        let _the_till_has_closed = failed.send(error);
    }

    async fn record(
        self: &Arc<Self>,
        mut cursors: Cursors,
        arrivals: &mut mpsc::Receiver<Arrival>,
        looks: &mut mpsc::Receiver<oneshot::Sender<()>>,
        waiting: &mut Option<oneshot::Sender<()>>,
    ) -> Result<Infallible, Error> {
        let (mut arrived, mut told, mut is_abreast, mut must_look) = (Vec::new(), None, false, true);
        // Another process that puts a receipt in the inbox, or saves the first secret, cannot wake this one.
        let mut ticks = interval(PROMISED / 2);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let mut payments = Vec::new();
            for arrival in arrived.drain(..) {
                match arrival {
                    Arrival::Payments(heard) => payments
                        .extend(heard.into_iter().map(|proven| Saved { proven, source: Source::Network })),
                    Arrival::Cursor { archive, cursor } => _ = cursors.insert(archive, cursor),
                    Arrival::Abreast(is_now) => is_abreast = is_now,
                }
            }
            let has_told_all = |told: Option<Told>| told.is_some_and(|it| it.next == *self.counted.borrow());
            if must_look || !payments.is_empty() || (!has_told_all(told) && self.requests.files.has_secrets())
            {
                let (recorder, cursors) = (self.clone(), cursors.clone());
                let hearing = &self.requests.hearing;
                if !payments.is_empty() && !hearing.is(Attention::Abreast) {
                    hearing.first_live.store(*self.counted.borrow() + payments.len() as u64, Relaxed);
                }
                let is_small = !must_look && has_told_all(told) && payments.len() <= FEW;
                let save = move || recorder.save(payments, &cursors, must_look, told);
                told = match is_small && self.requests.files.orders.is_in_memory() {
                    true => save()?,
                    false => self.await_disk(spawn_blocking(save)).await?,
                };
            }
            let hearing = &self.requests.hearing;
            hearing.set(if is_abreast && has_told_all(told) && !self.has_missed.load(Relaxed) {
                Attention::Abreast
            } else {
                Attention::Behind
            });
            waiting.take().map(|caller| caller.send(()));
            must_look = tokio::select! {
                1.. = arrivals.recv_many(&mut arrived, MAX_UNSAVED) => false,
                Some(caller) = looks.recv() => waiting.replace(caller).is_none(),
                _ = ticks.tick() => self.inbox.has_any(),
                () = async {}, if told.is_some() && !has_told_all(told) => false,
            };
        }
    }

    /// The orders lack what is being saved, so a till whose disk hangs does not vouch for them.
    async fn await_disk<T>(&self, mut saving: JoinHandle<Result<T, Error>>) -> Result<T, Error> {
        let saved = match timeout(2 * PROMISED, &mut saving).await {
            Ok(saved) => saved,
            Err(_) => {
                tracing::warn!("the till's disk is slow, and payments wait to be saved");
                self.requests.hearing.set(Attention::Behind);
                saving.await
            }
        };
        saved.map_err(|_| Error::TillStopped)?
    }

    /// Saves these payments, and those in the inbox if it `must_look`. Returns how far the orders have then been told. It blocks.
    fn save(
        &self,
        payments: Vec<Saved>,
        cursors: &Cursors,
        must_look: bool,
        told: Option<Told>,
    ) -> Result<Option<Told>, Error> {
        let (store, secrets) = (held(&self.store)?, self.requests.files.secrets());
        let before = store.count();
        let save = |handed: Vec<Paid>| {
            let handed = handed.into_iter().map(|paid| Saved { proven: paid.into(), source: Source::Payer });
            let payments = handed.chain(payments).filter(|it| !it.proven.payment().terms.is_self_payment());
            self.requests.inquirer.amendments.keep_keys();
            let mut news = Vec::new();
            // The orders hear first, so that none stays open beside a saved taking that pays it.
            let added = store.save(payments.collect(), cursors, |saved| {
                news.extend(saved.iter().map(|it| it.proven.clone()));
                self.tell(&secrets, news.iter().map(|it| (it.id(), it.payment().terms, || Ok(it.clone()))))
            })?;
            self.counted.send_if_modified(|count| std::mem::replace(count, *count + added) != *count);
            for proven in &news {
                if let Some(key) = Order::key_of(&proven.payment().terms.reference) {
                    self.requests.hearing.ring(&key, Some(proven.confirmation()));
                }
            }
            Ok(())
        };
        // A crash before the inbox is emptied only offers the same receipts again.
        if must_look { self.inbox.take(save) } else { save(Vec::new()) }?;
        if secrets.is_empty() {
            return Ok(None);
        }
        let orders = &self.requests.files.orders;
        let saved = || orders.taken().filter(|it| store.mark(it.next).is_ok_and(|own| own == Some(*it)));
        let Told { mut next, mut saved } = told.unwrap_or_else(|| {
            let next = saved().map_or(0, |it| it.next);
            Told { next, saved: next }
        });
        if next < before {
            let (numbers, store) = (next..before.min(next + TOLD_TOGETHER), &store);
            next = numbers.end;
            let read = |at| store.head(at).map(|it| (it.id, it.payment.terms, move || store.taking(at)));
            self.tell(&secrets, numbers.map(read).collect::<Result<Vec<_>, _>>()?)?;
        }
        next = if next >= before { store.count() } else { next };
        if next >= saved + MAX_UNSAVED as u64 && !self.has_missed.load(Relaxed) {
            orders.set_taken(store.mark(next)?.expect("it has so many takings"));
            saved = next;
        }
        Ok(Some(Told { next, saved }))
    }

    /// Adds the right payments to their orders, and those that fit no secret. A receipt is read only if its order lacks it. An order
    /// that is damaged says so when it is used, and not here.
    fn tell(
        &self,
        secrets: &[[u8; 32]],
        payments: impl IntoIterator<Item = (PaymentId, Terms, impl FnOnce() -> Result<Proven, Error>)>,
    ) -> Result<(), Error> {
        let (Requests { account, files, inquirer, run, .. }, mut changes) = (&self.requests, Vec::new());
        for (id, terms, receipt) in payments.into_iter().filter(|_| !secrets.is_empty()) {
            let fit = secrets::fit(secrets, account, &terms);
            if matches!(fit, Fit::Right | Fit::Unrelated)
                && let Some(key) = Order::key_of(&terms.reference)
            {
                changes.push((key.into_owned(), move |order: &mut Order| {
                    if order.lacks(id, &terms, fit) {
                        let votes = VoteTimes::of(inquirer.network(), &receipt()?.paid(inquirer.network()));
                        order.handle_payment(id, &terms, fit, votes, *run);
                    }
                    Ok(())
                }));
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        let orders = files.orders.update_all(changes).unwrap_or_else(|error| vec![Err(error)]);
        self.has_missed.fetch_or(orders.iter().any(Result::is_err), Relaxed);
        orders.into_iter().filter_map(Result::err).find(|error| !is_damage(error)).map_or(Ok(()), Err)
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.requests.hearing.set(Attention::Absent);
    }
}
