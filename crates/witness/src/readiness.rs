//! When a witness is ready: once it has all that its validator has, and the validator all that it has.
//!
//! The log comes over one link, and the amendments and drafts over another. An operator who sees both nodes ready may replace
//! a disk, so both links count. It stays ready when the validator stops: nothing is signed without it, so its copy stays whole.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tallyline_service::Monitor;

use crate::witness::Session;

/// A disk that takes this long over one request is taken to hang.
const HUNG_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Readiness {
    monitor: Monitor,
    /// It does not bear on readiness, since neither disk is then worth more than the other.
    pub drafts_lost: Gauge,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The newest link about the log.
    session: Option<Session>,
    has_log: bool,
    is_checked: bool,
    has_amendments: bool,
    /// When the disk was given the request that it has yet to finish.
    busy_since: Option<Instant>,
}

impl State {
    fn is_hung(&self) -> bool {
        self.busy_since.is_some_and(|since| since.elapsed() >= HUNG_AFTER)
    }
}

impl Readiness {
    pub fn new(monitor: Monitor) -> Self {
        let drafts_lost =
            monitor.gauge("witness_drafts_lost", "1 while no copy of the signed drafts is whole");
        Self { monitor, drafts_lost, state: Arc::default() }
    }

    pub fn session(&self) -> Option<Session> {
        self.state.lock().session
    }

    /// The disk is busy from now until [`Self::handle_log`].
    pub fn handle_request(&self) {
        self.state.lock().busy_since = Some(Instant::now());
    }

    /// Notices a disk that hangs. It must run on another thread than the one that waits for the disk.
    pub async fn watch_disk(self) -> Infallible {
        loop {
            tokio::time::sleep(HUNG_AFTER / 10).await;
            if self.state.lock().is_hung() {
                self.change(|_| {});
            }
        }
    }

    /// The validator has answered on this link, and the two logs are equal or not. That compares only their ends, so the rest
    /// must have been checked too.
    pub fn handle_log(&self, session: Session, is_in_step: bool, is_checked: bool) {
        self.change(|state| {
            // The validator may have come back on another disk.
            state.has_amendments &= state.session.replace(session) == Some(session);
            (state.has_log, state.is_checked, state.busy_since) = (is_in_step, is_checked, None);
        });
    }

    /// Both disks hold the same amendments and drafts or not, by a comparison that began during this session.
    pub fn handle_amendments(&self, session: Option<Session>, are_equal: bool) {
        if session.is_some() {
            self.change(|state| {
                if state.session == session {
                    state.has_amendments = are_equal;
                }
            });
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        self.monitor.set_not_ready(match *state {
            _ if state.is_hung() => "it has stored nothing lately; its disk hangs, or is far too slow",
            State { has_log: false, .. } => "comparing logs with the validator, and copying what either lacks",
            State { is_checked: false, .. } => "checking its log, and copying what is damaged or missing from the validator",
            State { has_amendments: false, .. } => {
                "comparing amendments with the validator, which needs a second connection, and that both can read and write their `amendments` folders; the validator's log says what fails"
            }
            _ => return self.monitor.set_ready(),
        });
    }
}
