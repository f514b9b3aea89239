//! Timing the stages that end on other threads, without waking the relay's for it.

use std::sync::mpsc::{Receiver, Sender, channel};

use bytes::Bytes;
use tokio::time::Instant;

use crate::{Measure, Stage};

/// Runs until it is dropped.
#[derive(Debug)]
pub(super) struct Stopwatch {
    stage: Stage,
    started: Instant,
    stopped: Sender<Measure>,
}

#[derive(Clone, Debug)]
pub(super) struct Stopwatches(Sender<Measure>);

struct TimedFrame {
    frame: Bytes,
    _stopwatch: Stopwatch,
}

impl Stopwatches {
    /// With where their times arrive.
    pub fn new() -> (Self, Receiver<Measure>) {
        let (stop, stopped) = channel();
        (Self(stop), stopped)
    }

    pub fn start(&self, stage: Stage) -> Stopwatch {
        Stopwatch { stage, started: Instant::now(), stopped: self.0.clone() }
    }

    /// The same frame, timed until its last clone is dropped.
    pub fn sending(&self, frame: Bytes) -> Bytes {
        Bytes::from_owner(TimedFrame { frame, _stopwatch: self.start(Stage::Send) })
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        let _relay_has_stopped = self.stopped.send(Measure::Took(self.stage, self.started.elapsed()));
    }
}

impl AsRef<[u8]> for TimedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}
