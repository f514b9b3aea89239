//! What a wallet's handles and its driver share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_payer::{Now, Payer, Settlement, Ticket};
use tallyline_poll::Basis;
use tallyline_protocol::{
    Account, Amount, BankRefusal, Network, Offset, Payment, PaymentId, ProofFile, Receipt, Timestamp,
};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{Notify, watch};

use super::handing_in::HandingIn;
use super::progress::Reporter;
use super::standing::Glance;
use super::storage::{Storage, Wanted};
use crate::history::LineReader;
use crate::old_line::OldLineReader;
use crate::{Error, Inquirer, OutgoingPayment, PaymentState};

pub(super) struct Shared {
    pub network: Arc<Network>,
    pub account: Account,
    pub folder: PathBuf,
    pub inquirer: Arc<Inquirer>,
    pub storage: Storage,
    pub state: Mutex<State>,
    /// Wakes the driver.
    pub changed: Notify,
    pub glance: tokio::sync::Mutex<Option<Glance>>,
    pub started: Instant,
    pub handing_in: HandingIn,
    /// How many entries are durable. It is closed once the driver has stopped.
    pub saved: watch::Receiver<u64>,
    /// Whether the payer has a question out with the bank.
    pub is_asking_bank: watch::Sender<bool>,
    /// How many entries the last checkpoint had that was filed, or could not be. It is dropped after the storage.
    pub filed: watch::Sender<u64>,
}

pub(super) struct State {
    pub payer: Payer,
    /// Absent once the driver has stopped, which closes every channel.
    pub callers: Option<Callers>,
    /// Why the bank's last answer was of no use. The payer needs to know only that it was.
    pub bank_failure: Option<Error>,
    /// The account's daily limit, if by the bank's last answer that keeps some of its money from being spent.
    pub daily_limit: Option<Amount>,
    /// Why the archives' last lists were of no use.
    pub list_failure: Option<Error>,
    /// When a caller last began to look.
    pub looked_at: Option<Instant>,
    /// When it last asked for fresh lists that a majority of the archives then gave.
    pub checked: Option<(Instant, Basis)>,
    /// Why validators refuse some open payments, as a gateway last said. It is only for telling the user.
    pub barred: HashMap<PaymentId, BankRefusal>,
}

#[derive(Default)]
pub(super) struct Callers {
    pub tasks: HashMap<Ticket, Reporter>,
    /// Each is closed when its payment has ended.
    pub ends: HashMap<PaymentId, watch::Sender<()>>,
}

impl State {
    /// Has the lists asked for fresh until they have been given, and returns the time for [`Self::basis_since`].
    pub fn begin_look(&mut self) -> Instant {
        *self.looked_at.insert(Instant::now())
    }

    /// Given if a majority of the archives have listed all that the account had paid by `time`.
    pub fn basis_since(&self, time: Instant) -> Option<Basis> {
        self.checked.and_then(|(asked_at, basis)| (asked_at >= time).then_some(basis))
    }

    pub fn new(payer: Payer) -> Self {
        Self {
            payer,
            callers: Some(Callers::default()),
            bank_failure: None,
            daily_limit: None,
            list_failure: None,
            looked_at: None,
            checked: None,
            barred: HashMap::default(),
        }
    }
}

impl Shared {
    pub fn now(&self) -> Now {
        Now { wall: SystemClock.now(), steady: Timestamp::ZERO + self.started.elapsed() }
    }

    /// Gives the payer an input, and has the driver carry out what follows.
    pub fn tell<T>(&self, input: impl FnOnce(&mut State, Now) -> T) -> T {
        let output = input(&mut self.state.lock(), self.now());
        self.changed.notify_one();
        output
    }

    /// Has the payer remember some payments that it may have forgotten, for as long as `read` takes.
    pub fn recalling<T>(&self, wanted: Wanted, read: impl FnOnce(&mut State, Now) -> T) -> Result<T, Error> {
        loop {
            let (searched, payments) = self.storage.recall(wanted)?;
            let mut state = self.state.lock();
            if state.payer.handle_recalled(searched, payments).is_ok() {
                return Ok(read(&mut state, self.now()));
            }
        }
    }

    /// A payment of any age.
    pub fn payment(&self, id: PaymentId) -> Result<Option<OutgoingPayment>, Error> {
        self.recalling(Wanted::Payment(id), |state, _| state.payer.outgoing(id).copied())
    }
}

impl LineReader for Shared {
    fn known(&self) -> Offset {
        self.state.lock().payer.known()
    }

    fn take(&self, settlement: Settlement) {
        self.tell(|state, now| state.payer.handle_settlement(now, settlement));
    }
}

impl OldLineReader for Shared {
    fn unjudged(&self) -> Vec<(PaymentId, Payment)> {
        self.state.lock().payer.unjudged()
    }

    fn take_lapsed(&self, id: PaymentId) {
        self.tell(|state, _| state.payer.handle_lapsed(id));
    }

    fn wants_old(&self) -> (bool, Vec<PaymentId>) {
        let payer = &self.state.lock().payer;
        (payer.wants_old_receipts(), payer.unsettled())
    }

    fn take_old(&self, payment: Payment, receipt: Option<Receipt>) -> bool {
        let id = payment.id(&self.network);
        // Each archive gives the same receipts, and one check is enough.
        if self.payment(id).is_ok_and(|known| known.is_some_and(|it| it.state.is_settled())) {
            return true;
        }
        let (holds, state) = match &receipt {
            Some(receipt) => (receipt.verify(&self.network).is_ok(), PaymentState::Confirmed),
            None => (payment.verify(&self.network).is_ok(), PaymentState::Pending),
        };
        let take =
            |it: &mut State, _| it.payer.handle_inherited(payment, state, receipt.map(ProofFile::Receipt));
        holds && self.recalling(Wanted::Payment(id), take).inspect(|()| self.changed.notify_one()).is_ok()
    }
}
