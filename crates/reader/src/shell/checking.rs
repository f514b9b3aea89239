//! Checking records on threads of their own, while the follower gets on with those already checked.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::thread;

use tallyline_protocol::{Network, Timestamp};

use super::dialer::Arrivals;
use crate::Follower;
use crate::follow::{Checks, Verdicts};

/// One is less than half busy at peak. The other is for catching up, and for processors without IFMA.
const THREADS: usize = 2;
/// About 3 ms of work. Larger batches are hardly cheaper.
const BATCH: usize = 256;

/// The threads end when this is dropped. Their queues are bounded by the room that the follower has for records.
#[derive(Debug)]
pub(super) struct Checkers {
    threads: Vec<(mpsc::Sender<Checks>, mpsc::Receiver<Verdicts>)>,
    /// The thread that has each batch, oldest first.
    busy: VecDeque<usize>,
}

impl Checkers {
    pub(super) fn start(network: &Arc<Network>, arrivals: &Arc<Arrivals>) -> Self {
        let start = |_| {
            let ((give, given), (answer, answers)) = (mpsc::channel::<Checks>(), mpsc::channel());
            let (network, arrivals) = (network.clone(), arrivals.clone());
            let work = move || {
                for checks in given {
                    _ = answer.send(checks.run(&network));
                    arrivals.signal.notify_one();
                }
            };
            thread::Builder::new().name("reader-checks".into()).spawn(work).expect("a thread can be started");
            (give, answers)
        };
        Self { threads: (0..THREADS).map(start).collect(), busy: VecDeque::new() }
    }

    /// Gives `follower` the verdicts that are ready, in order, and takes the records that it has received.
    pub(super) fn exchange(&mut self, follower: &mut Follower, now: Timestamp) {
        while let Some(verdicts) = self.busy.front().and_then(|&at| self.threads[at].1.try_recv().ok()) {
            self.busy.pop_front();
            follower.handle_verdicts(verdicts, now);
        }
        follower.take_pages(now);
        while let Some(checks) = follower.poll_checks(BATCH) {
            let thread = self.busy.back().map_or(0, |last| (last + 1) % THREADS);
            self.threads[thread].0.send(checks).expect("checking never panics");
            self.busy.push_back(thread);
        }
    }
}
