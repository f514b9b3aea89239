//! The task that owns the dispatcher: it feeds it events and carries out what it says.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use tallyline_link::Outbox;
use tallyline_protocol::wire::{self, PlacesWanted, ToValidator};
use tallyline_protocol::{BundleRoot, Network, Timestamp, ValidatorIndex};
use tokio::sync::{broadcast, mpsc, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use super::Listed;
use super::bundler_link::{self, BundlerLink};
use super::keepalives::Keepalives;
use super::session::{Sessions, Submission};
use super::stopwatch::Stopwatches;
use super::validator_link::{Event, ValidatorLink};
use crate::timing::{INTERVAL, PROBE};
use crate::{Certified, Dispatcher, Done, Job, Measure, Output, Stage};

const QUEUED_EVENTS: usize = 512;
/// How many events or submissions are taken before the others get a look.
const TURN: usize = 64;
/// Where the dispatcher's clock starts. It takes zero for long ago.
const START: Timestamp = Timestamp(1 << 32);
/// Jobs may take one part in so many of this thread's time. The rest go to other threads.
const PARTS_OF_TIME: u32 = 3;

pub(super) struct Driver {
    network: watch::Receiver<Arc<Network>>,
    dispatcher: Dispatcher,
    sessions: Sessions,
    certified: broadcast::Sender<Arc<Certified>>,
    connected: watch::Sender<usize>,
    answering: watch::Sender<usize>,
    keepalives: Keepalives,
    pub stopwatches: Stopwatches,
    stopped: std::sync::mpsc::Receiver<Measure>,
    measured: Box<dyn FnMut(Measure) + Send>,
    /// By validator. Dropping one ends its link.
    outboxes: Vec<Option<Outbox>>,
    /// The same for bundlers, by their places in the network file.
    bundlers: BTreeMap<usize, Outbox>,
    jobs: JoinSet<Done>,
    /// When the jobs that ran here will have been paid for. A wallet's relay has no thread to spend.
    paid_until: Option<Instant>,
    epoch: Instant,
}

impl Driver {
    pub fn new(
        network: watch::Receiver<Arc<Network>>,
        dispatcher: Dispatcher,
        sessions: Sessions,
        certified: broadcast::Sender<Arc<Certified>>,
        connected: watch::Sender<usize>,
        answering: watch::Sender<usize>,
        measured: Box<dyn FnMut(Measure) + Send>,
    ) -> Self {
        let (quorum, (stopwatches, stopped)) = (network.borrow().quorum(), Stopwatches::new());
        Self {
            keepalives: Keepalives::new(quorum, dispatcher.is_edge()),
            network,
            dispatcher,
            sessions,
            certified,
            connected,
            answering,
            stopwatches,
            stopped,
            measured,
            outboxes: vec![None; quorum.validators()],
            bundlers: BTreeMap::new(),
            jobs: JoinSet::new(),
            paid_until: None,
            epoch: Instant::now(),
        }
    }

    pub async fn run(
        mut self,
        gateway: Option<Listed>,
        is_standing_by: bool,
        bundlers: Vec<usize>,
        mut submitted: mpsc::Receiver<Submission>,
        mut echoed: mpsc::Receiver<Submission>,
    ) {
        let (report, mut reported) = mpsc::channel(QUEUED_EVENTS);
        let mut links = JoinSet::new();
        let network = self.network.borrow().clone();
        let (identity, writers) = gateway.map_or((None, None), |it| (Some(it.identity), it.writers));
        self.paid_until = identity.is_some().then_some(self.epoch);
        for (validator, _) in network.validators() {
            let mut link =
                ValidatorLink::new(self.network.clone(), validator, identity.clone(), report.clone());
            (link.writers, link.reassures) = (writers.clone(), !self.dispatcher.is_edge());
            link.submits = !is_standing_by;
            links.spawn(link.run(self.connected.subscribe()));
        }
        let (tell, mut heard) = mpsc::channel(QUEUED_EVENTS);
        for (gateway, identity) in bundlers.into_iter().filter_map(|it| Some((it, identity.clone()?))) {
            let info = network.file().gateways[gateway].clone();
            links.spawn(
                BundlerLink { gateway, info, identity, events: tell.clone() }.run(self.network.clone()),
            );
        }
        let (mut events, mut submissions, mut echoes) = (Vec::new(), Vec::new(), Vec::new());
        let mut timer = pin!(sleep_until(self.epoch));
        let mut keepalives = interval(PROBE);
        keepalives.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let timeout = self.dispatcher.poll_timeout().map(|at| self.epoch + at.since(START));
            if let Some(at) = timeout.filter(|&at| at != timer.deadline()) {
                timer.as_mut().reset(at);
            }
            tokio::select! {
                Some(done) = self.jobs.join_next() => match done {
                    Ok(done) => self.dispatcher.handle_done(self.now(), done),
                    Err(error) if error.is_cancelled() => return,
                    Err(error) => std::panic::resume_unwind(error.into_panic()),
                },
                _ = reported.recv_many(&mut events, TURN) => {
                    events.drain(..).for_each(|(validator, event)| self.take(validator, event));
                }
                Some((bundler, event)) = heard.recv() => self.take_from_bundler(bundler, event),
                count = submitted.recv_many(&mut submissions, TURN / 8) => if count == 0 {
                    return;
                },
                1.. = echoed.recv_many(&mut echoes, TURN / 8) => {}
                () = &mut timer, if timeout.is_some() => self.dispatcher.handle_timeout(self.now()),
                // A wallet's idle link must stay idle, so that a validator can give its place to another.
                _ = keepalives.tick(), if identity.is_some() => self.send_keepalives(),
            }
            // Take more submissions if these are small. Lone wallets submit one payment each, and their turn should be worth as
            // much as that of a few links.
            let room = (2 * TURN).saturating_sub(submissions.iter().map(Submission::cost).sum());
            if submissions.len() == TURN / 8 {
                submissions.extend(more_within(room, &mut submitted));
            }
            let is_behind =
                submissions.len() >= TURN / 8 && !submitted.is_empty() || echoes.len() == TURN / 8;
            submissions.drain(..).chain(echoes.drain(..)).for_each(|submission| self.submit(submission));
            self.carry_out();
            // The validators' links share this thread, and a queue that never empties would keep it from them.
            if is_behind {
                yield_now().await;
            }
        }
    }

    fn submit(&mut self, submission: Submission) {
        let now = self.now();
        self.dispatcher.handle_clock(now, Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default());
        match submission {
            Submission::Copies { session, copies, is_echo, since } => {
                (self.measured)(Measure::Took(Stage::Queue, since.elapsed()));
                is_echo.store(self.dispatcher.handle_copies(now, session, copies) == 0, Relaxed);
            }
            Submission::Forwarded { session, copies } => {
                self.dispatcher.handle_edge_copies(now, session, copies)
            }
            Submission::Withdrawal(client, payment) => self.dispatcher.handle_withdrawal(client, &payment),
        }
    }

    fn take_from_bundler(&mut self, bundler: usize, event: bundler_link::Event) {
        match event {
            bundler_link::Event::Message(reply) => {
                return self.dispatcher.handle_bundler(self.now(), bundler, reply);
            }
            bundler_link::Event::Up(outbox) => self.bundlers.insert(bundler, outbox),
            bundler_link::Event::Down => self.bundlers.remove(&bundler),
        };
        self.dispatcher.handle_bundler_link(self.now(), bundler, self.bundlers.contains_key(&bundler));
    }

    fn take(&mut self, validator: ValidatorIndex, event: Event) {
        if self.keepalives.handle_heard(validator) {
            self.note_unheard();
        }
        match event {
            Event::Message(message) => return self.dispatcher.handle_message(self.now(), validator, message),
            Event::Up(outbox) => {
                self.outboxes[validator.as_usize()] = Some(outbox);
                self.dispatcher.handle_connected(self.now(), validator);
            }
            Event::Down => {
                self.outboxes[validator.as_usize()] = None;
                self.dispatcher.handle_disconnected(self.now(), validator);
            }
        }
        self.connected.send_replace(self.dispatcher.connected());
        self.note_unheard();
    }

    /// The keepalive asks for no places, which a validator answers without its disk, and only while it can sign.
    fn send_keepalives(&mut self) {
        let nothing = PlacesWanted { bundle: BundleRoot([0; 32]), ids: Vec::new(), stamps: Vec::new() };
        let keepalive = wire::encode(&ToValidator::GetPlaces(Box::new(nothing)));
        for validator in self.keepalives.handle_interval() {
            self.send(validator, keepalive.clone());
        }
        self.note_unheard();
    }

    fn note_unheard(&mut self) {
        let unheard = self.validators().filter(|&it| self.keepalives.is_silent(it));
        self.dispatcher.handle_unheard(unheard.collect());
        self.count_answering();
    }

    fn count_answering(&self) {
        let now = self.now();
        let answering = self.validators().filter(|&it| !self.dispatcher.is_silent(now, it)).count();
        self.answering.send_if_modified(|told| std::mem::replace(told, answering) != answering);
    }

    fn validators(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.outboxes.len() as u16).map(ValidatorIndex)
    }

    fn carry_out(&mut self) {
        while let Some(job) = self.dispatcher.poll_job(self.now()) {
            self.pass_on_outputs();
            self.start(job);
        }
        self.pass_on_outputs();
        self.stopped.try_iter().for_each(&mut self.measured);
    }

    /// Waking another thread and being woken again can take longer than a job, so it runs here while this one has time to spare.
    fn start(&mut self, job: Job) {
        let (network, began) = (self.network.borrow().clone(), Instant::now());
        let has_time = self.jobs.is_empty() && self.paid_until.is_some_and(|until| until < began + INTERVAL);
        if job.is_quick() || has_time && job.is_urgent() {
            let done = job.run(&network);
            self.paid_until = self.paid_until.map(|until| until.max(began) + began.elapsed() * PARTS_OF_TIME);
            self.dispatcher.handle_done(self.now(), done);
        } else {
            self.jobs.spawn_blocking(move || job.run(&network));
        }
    }

    fn pass_on_outputs(&mut self) {
        // A validator falls silent with no event. Count before replying, so that whoever is refused for that can see why.
        self.count_answering();
        let (mut sends, mut replying) = (Vec::new(), None);
        while let Some(output) = self.dispatcher.poll_output() {
            match output {
                Output::Send(validator, frame) => sends.push((validator, frame)),
                Output::Forward(bundler, payments) => {
                    if self
                        .bundlers
                        .get(&bundler)
                        .is_some_and(|it| it.try_push(wire::encode(&payments)).is_err())
                    {
                        self.take_from_bundler(bundler, bundler_link::Event::Down);
                    }
                }
                Output::Reply(session, reply) => {
                    let stopwatch =
                        replying.get_or_insert_with(|| Arc::new(self.stopwatches.start(Stage::Reply)));
                    self.sessions.reply(session, (reply, stopwatch.clone()));
                }
                Output::Certified(certified) => _ = self.certified.send(certified),
                Output::Measure(measure) => {
                    if let Measure::Distrusted(validator) = measure {
                        tracing::warn!(%validator, "a validator sent a false vote or body, and is ignored for now");
                    } else if let Measure::DistrustedBundler(gateway) = measure {
                        tracing::warn!(
                            gateway,
                            "a bundler sent a false proof, and is not used again until this gateway restarts"
                        );
                    }
                    (self.measured)(measure);
                }
            }
        }
        for same in sends.chunk_by(|(_, one), (_, next)| std::ptr::eq(&one[..], &next[..])) {
            // Time the sending of new bundles, which are the only frames that go to several validators at once.
            let frame = same[0].1.clone();
            let frame = if same.len() > 1 { self.stopwatches.sending(frame) } else { frame };
            same.iter().for_each(|&(validator, _)| self.send(validator, frame.clone()));
        }
    }

    fn send(&mut self, validator: ValidatorIndex, frame: Bytes) {
        let outbox = &self.outboxes[validator.as_usize()];
        if outbox.as_ref().is_some_and(|outbox| outbox.try_push(frame).is_err()) {
            self.take(validator, Event::Down);
        }
    }

    fn now(&self) -> Timestamp {
        START + self.epoch.elapsed()
    }
}

/// The submissions that are waiting, until they fill `room`.
fn more_within(
    mut room: usize,
    submitted: &mut mpsc::Receiver<Submission>,
) -> impl Iterator<Item = Submission> {
    std::iter::from_fn(move || {
        let next = (room > 0).then(|| submitted.try_recv().ok())??;
        room = room.saturating_sub(next.cost());
        Some(next)
    })
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.sessions.close_all();
    }
}
