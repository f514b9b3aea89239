//! When a wallet hands its proofs to the archives. A liar's vote in a receipt may be in no log.
//!
//! Gateways give every receipt to the delivery nodes, which hand it in. If a gateway does not, the archives get the missing votes
//! from other validators. So a wallet leaves an ordinary receipt alone, and offers its proofs only in these cases:
//!
//! - There is no delivery node, or the wallet pays past the gateways.
//! - The payer [has been surprised](tallyline_payer::Payer::poll_surprise), or its owner doubts that a payment has arrived.
//! - At the daily *checkup*, its bank has counted less than the receipts show.
//!
//! The checkup asks the bank and not the archives. Most phones pay about once a day, so even a daily question comes with most payments.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_api::bank::AccountState;
use tallyline_payer::Payer;
use tallyline_protocol::{ProofFile, Timestamp};
use tallyline_service::{Clock, SystemClock, write_atomic};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::shared::Shared;
use crate::disk::Stored;
use crate::queue::{Forwarding, Owed, Source, WorkQueue};
use crate::{Declined, Error};

const FILE: &str = "checkup";
const BETWEEN_CHECKUPS: Duration = Duration::from_secs(24 * 3600);

/// What outlasts the process. Losing it costs only requests.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    checked_at: Timestamp,
    /// The bank has counted the transfers of so many entries, so the archives are not asked about those.
    counted: u64,
    /// Some archive may not have been offered the proofs of so many entries. Later payments add nothing to that debt.
    owed: u64,
}

/// How much a wallet had spent when it had so many entries.
#[derive(Clone, Copy)]
pub(super) struct Spending {
    entries: u64,
    spent: u128,
}

pub(super) struct HandingIn {
    path: PathBuf,
    /// It is locked while its file is written.
    note: Mutex<Note>,
    /// The spending at the opening, or at the bank's last answer. The bank may not have heard of later payments yet.
    earlier: Mutex<Spending>,
    bypasses_gateways: bool,
    /// The archives are owed the proofs of so many entries.
    owed: watch::Sender<u64>,
    /// Whether this launch has added to that debt, or began with its checkup due.
    is_pressing: AtomicBool,
    /// Started when something is first owed.
    forwarding: OnceLock<Forwarding>,
}

impl Note {
    fn is_checkup_due(&self) -> bool {
        SystemClock.now().0.abs_diff(self.checked_at.0) >= BETWEEN_CHECKUPS.as_micros() as u64
    }
}

impl Spending {
    pub fn of(payer: &Payer) -> Self {
        Self { entries: payer.entries(), spent: payer.spent().into() }
    }
}

impl HandingIn {
    pub fn open(folder: &Path, payer: &Payer, bypasses_gateways: bool) -> Self {
        let path = folder.join(FILE);
        let saved = std::fs::read(&path).ok().and_then(|json| serde_json::from_slice::<Note>(&json).ok());
        // A note that is ahead of the log comes from another copy of the wallet.
        let note = saved.filter(|note| note.counted <= payer.entries());
        // A crash may have cost the log the entries that a debt was noted for.
        let note = note.map(|note| Note { owed: note.owed.min(payer.entries()), ..note });
        let owed = if payer.known().0 > 0 { payer.entries() } else { 0 };
        let note = note.unwrap_or(Note { owed, ..Note::default() });
        Self {
            path,
            is_pressing: note.is_checkup_due().into(),
            note: Mutex::new(note),
            earlier: Mutex::new(Spending::of(payer)),
            bypasses_gateways,
            owed: watch::Sender::new(0),
            forwarding: OnceLock::new(),
        }
    }

    /// Whether the bank should be asked, though the wallet needs nothing of it.
    pub fn is_checkup_due(&self) -> bool {
        self.note.lock().is_checkup_due()
    }

    /// Whether an exit should wait for a second archive. A debt of an earlier launch is offered in the background, and waited for only
    /// once a day, or one archive that hangs would slow every launch.
    pub fn is_pressing(&self) -> bool {
        self.is_pressing.load(Relaxed)
    }

    /// Notes that the archives are owed the proofs of so many entries. Call it before saving those, so that no crash comes between. It blocks.
    pub fn note_debt(&self, entries: u64) {
        self.change(|note| note.owed = note.owed.max(entries));
    }

    /// Notes that every archive has the proofs of so many entries. It blocks.
    pub fn note_paid(&self, entries: u64) {
        self.change(|note| note.owed = if note.owed > entries { note.owed } else { 0 });
    }

    /// How many entries' proofs are owed, and the queues that offer them, unless nothing has been owed since the opening.
    pub fn queues(&self) -> Option<(u64, Arc<[WorkQueue]>)> {
        Some((*self.owed.borrow(), self.forwarding.get()?.queues()))
    }

    fn change(&self, change: impl FnOnce(&mut Note)) {
        let mut note = self.note.lock();
        let before = *note;
        change(&mut note);
        if *note != before
            && let Err(error) =
                write_atomic(&self.path, serde_json::to_vec(&*note).expect("it is plain data"))
        {
            tracing::warn!(%error, "the wallet cannot note its checkup, and will repeat it");
        }
    }
}

impl Shared {
    /// Begins to offer what an earlier launch still owed.
    pub(super) fn resume_handing_in(self: &Arc<Self>, saved: u64) {
        let owed = self.handing_in.note.lock().owed;
        self.handle_saved(saved, false);
        if owed > 0 {
            self.offer(owed);
        }
    }

    /// So many entries are durable. Their proofs are offered if they include a surprise, or if nobody else hands receipts in.
    pub(super) fn handle_saved(self: &Arc<Self>, saved: u64, is_surprised: bool) {
        let this = &self.handing_in;
        if is_surprised || this.bypasses_gateways || self.inquirer.amended().file().delivery.is_empty() {
            this.is_pressing.store(true, Relaxed);
            self.offer(saved);
        }
    }

    fn offer(self: &Arc<Self>, entries: u64) {
        let this = &self.handing_in;
        this.owed.send_if_modified(|owed| entries > std::mem::replace(owed, entries.max(*owed)));
        this.forwarding.get_or_init(|| {
            let (own, seal) = (Arc::downgrade(self), |done: u64| Some(done.to_string()));
            let read = move |number| owed(&own, number);
            WorkQueue::forwarding(&self.folder, &self.inquirer, None, &this.owed.subscribe(), seal, read)
        });
    }

    /// Offers the archives the saved proofs, but for the receipts that the bank has counted.
    pub(super) async fn hand_in(self: &Arc<Self>) {
        let saved = *self.saved.borrow();
        self.handle_saved(saved, true);
        self.blocking(move |this| this.note_debt(saved)).await;
    }

    /// Offers them every proof again, since they may have lost some.
    pub(super) async fn hand_in_again(self: &Arc<Self>) {
        self.blocking(|this| this.change(|note| note.counted = 0)).await;
        self.hand_in().await;
        self.handing_in.queues().inspect(|(_, queues)| queues.iter().for_each(WorkQueue::start_over));
    }

    /// Any answer of the bank serves as a checkup. `asked_at` is the spending when the question left.
    pub(super) async fn check_up(self: &Arc<Self>, asked_at: Spending, said: &AccountState) {
        let (this, counted) = (&self.handing_in, said.paid.saturating_add(said.withdrawn));
        let earlier = std::mem::replace(&mut *this.earlier.lock(), asked_at);
        let agreed = [asked_at, earlier].into_iter().find(|it| it.spent <= counted);
        let is_due = this.is_checkup_due();
        if agreed.is_none() && is_due {
            self.hand_in().await;
        }
        let is_current = self.inquirer.amendments.compare_node_changes(said.node_changes);
        if let Some(agreed) = agreed {
            let (saved, mut note) = (*self.saved.borrow(), this.note.lock());
            note.counted = note.counted.max(agreed.entries.min(saved));
        }
        // The note is written only at a checkup, so that an answer which a payment waits for seldom costs a sync.
        if is_due && is_current {
            self.inquirer.passes.handle_checkup();
            self.blocking(|this| this.change(|note| note.checked_at = SystemClock.now())).await;
        }
    }

    pub(super) async fn blocking(self: &Arc<Self>, work: impl FnOnce(&HandingIn) + Send + 'static) {
        let shared = self.clone();
        let _or_the_runtime_is_ending = spawn_blocking(move || work(&shared.handing_in)).await;
    }
}

fn owed(own: &Weak<Shared>, number: u64) -> Result<Owed, Error> {
    let (shared, own) = (own.upgrade().ok_or(Error::Stopped)?, own.clone());
    let payment = move |_, id| {
        let outgoing = own.upgrade().ok_or(Error::Stopped)?.payment(id)?;
        Ok(outgoing.ok_or(Declined::Unknown(id))?.payment)
    };
    let is_counted = number < shared.handing_in.note.lock().counted;
    let proof = match shared.storage.proofs.stored(number)? {
        Stored::Batch(_) if is_counted => Stored::Nothing,
        Stored::File(ProofFile::Receipt(it)) if is_counted && !it.payment().terms.is_self_payment() => {
            Stored::Nothing
        }
        proof => proof,
    };
    Ok(Owed { proof, source: Source::Network, payment: Box::new(payment) })
}
