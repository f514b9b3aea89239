//! What a wallet's handles and its driver share.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tallyline_payer::{Now, Payer, Settlement, Ticket};
use tallyline_protocol::{Account, Network, Offset, PaymentId, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tallyline_store::LogReader;
use tokio::sync::{Notify, watch};

use super::pending::Progress;
use crate::history::LineReader;
use crate::{Error, Inquirer};

pub(super) struct Shared {
    pub network: Arc<Network>,
    pub account: Account,
    pub folder: PathBuf,
    pub inquirer: Arc<Inquirer>,
    pub log: LogReader,
    pub state: Mutex<State>,
    /// Wakes the driver.
    pub changed: Notify,
    pub started: Instant,
}

pub(super) struct State {
    pub payer: Payer,
    /// Absent once the driver has stopped, which closes every channel.
    pub callers: Option<Callers>,
    /// Why the bank's last answer was of no use. The payer needs to know only that it was.
    pub bank_failure: Option<Error>,
    /// The same for the archives' last lists.
    pub list_failure: Option<Error>,
    /// Whether a majority of the archives gave them.
    pub is_checked: bool,
}

#[derive(Default)]
pub(super) struct Callers {
    pub tasks: HashMap<Ticket, watch::Sender<Progress>>,
    /// Each is closed when its payment has ended.
    pub ends: HashMap<PaymentId, watch::Sender<()>>,
}

impl State {
    pub fn new(payer: Payer) -> Self {
        Self {
            payer,
            callers: Some(Callers::default()),
            bank_failure: None,
            list_failure: None,
            is_checked: false,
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
}

impl LineReader for Shared {
    fn known(&self) -> Offset {
        self.state.lock().payer.known()
    }

    fn take(&self, settlement: Settlement) {
        self.tell(|state, now| state.payer.handle_settlement(now, settlement));
    }
}
