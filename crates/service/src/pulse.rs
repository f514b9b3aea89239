//! Noticing that the process has stood still. To itself, a machine that is put back from a snapshot of its memory has only done that.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::Timestamp;

use crate::{Clock, SystemClock};

/// Two readings of the wall clock that are further apart than this show an interruption. A false alarm costs nothing while every
/// archive is up.
const INTERRUPTION: Duration = Duration::from_secs(2);

/// The last reading, and whether there has been an interruption that was not yet reported.
#[derive(Debug)]
pub struct Pulse(Arc<Mutex<(Timestamp, bool)>>);

impl Pulse {
    /// Reads the clock until this is dropped, on a thread that no disk can hold up.
    pub fn start() -> std::io::Result<Self> {
        let state = Arc::new(Mutex::new((SystemClock.now(), false)));
        let shared = Arc::downgrade(&state);
        std::thread::Builder::new().name("pulse".into()).spawn(move || {
            while shared.upgrade().map(|state| beat(&mut state.lock())).is_some() {
                std::thread::sleep(INTERRUPTION / 20);
            }
        })?;
        Ok(Self(state))
    }

    /// The time, and whether there has been an interruption between the last call and that time.
    pub fn take(&self) -> (Timestamp, bool) {
        let mut state = self.0.lock();
        beat(&mut state);
        (state.0, std::mem::take(&mut state.1))
    }
}

fn beat((last, was_interrupted): &mut (Timestamp, bool)) {
    let now = SystemClock.now();
    *was_interrupted |= now.since(*last) > INTERRUPTION;
    *last = now;
}
