//! What a bank says about its feeds: in `/ready`, in its metrics, and in each answer.
//!
//! A bank that has stopped crediting is not ready, but it still answers its customers: its books are true as far as they
//! go, and an archive's outage must not stop anyone from spending.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use prometheus_client::metrics::gauge::Gauge;
use tallyline_api::bank::KEY_REPLACED;
use tallyline_protocol::{MAX_ISSUED_AHEAD, Network, PublicKey, ServiceInfo, Timestamp};
use tallyline_service::{Clock, Monitor, SystemClock};
use tokio::sync::watch;

use super::bookmark::Progress;
use super::catch_up::{CatchUp, Kind};
use super::polls::Lack;
use crate::knowledge::Knowledge;
use crate::writer::{self, Status};

/// A bank is not ready once every feed of credits has stood still, or has trailed the validators' time, for this long. A healthy
/// feed ends every two seconds even when idle, validators' clocks may be two more apart, and an archive restarts in a few.
const STALLED_AFTER: Duration = Duration::from_secs(10);

pub struct Health {
    monitor: Monitor,
    /// Whether validators no longer vote on its allowances.
    pub has_ended_key: bool,
    status: watch::Receiver<Status>,
    catch_up: CatchUp,
    /// For each feed of credits, the past-perfect time with which it last ended, and when that last rose.
    credits: BTreeMap<PublicKey, (Timestamp, Instant)>,
    archives: usize,
    /// When the process began.
    began: Instant,
    has_caught_up: bool,
    /// For each kind, when it was last taken whole and to its end at any archive. `None` if there is no archive.
    ended: [(Option<Instant>, Gauge); 2],
    caught_up_to: Gauge,
    horizon: Gauge,
}

impl Health {
    pub fn new(network: &Network, status: watch::Receiver<Status>, monitor: Monitor, began: Instant) -> Self {
        let (archives, now) = (&network.file().archives, Instant::now());
        let ended = ["feed", "exceptions"].map(|name| {
            let help = "How long ago this feed was last taken whole and to its end, at any archive";
            (archives.first().map(|_| now), monitor.gauge(&format!("bank_{name}_lag_seconds"), help))
        });
        let mut health = Self {
            catch_up: CatchUp::new(archives.iter().map(|archive| archive.link_key), now),
            credits: BTreeMap::new(),
            archives: archives.len(),
            began,
            has_caught_up: false,
            has_ended_key: false,
            status,
            ended,
            caught_up_to: monitor
                .gauge("bank_caught_up_to_seconds", "The time up to which a feed has been taken"),
            horizon: monitor
                .gauge("bank_horizon_seconds", "The time up to which credits may be missing, or 0"),
            monitor,
        };
        health.report(now);
        health
    }

    /// From now on these are the archives.
    pub fn handle_listing(&mut self, archives: &[PublicKey], now: Instant) {
        self.archives = archives.len();
        self.catch_up.handle_listing(archives, now);
        self.credits.retain(|archive, _| archives.contains(archive));
    }

    pub fn handle_progress(&mut self, archive: &ServiceInfo, kind: Kind, progress: &Progress, now: Instant) {
        if let Progress::Ended(_) = progress {
            self.ended[kind as usize].0 = Some(now);
        }
        let (feed, before) = ((archive.link_key, kind), self.horizon());
        match *progress {
            Progress::Ended(_) if kind == Kind::Exceptions && self.has_had_all_exceptions(archive) => {}
            Progress::Ended(reach) => {
                let seconds = (reach.caught_up_to.min(SystemClock.now()).0 / 1_000_000) as i64;
                if kind == Kind::Credits {
                    self.caught_up_to.set(self.caught_up_to.get().max(seconds));
                    let (last, rose_at) = self.credits.entry(feed.0).or_insert((reach.caught_up_to, now));
                    if std::mem::replace(last, reach.caught_up_to) < reach.caught_up_to {
                        *rose_at = now;
                    }
                }
                self.catch_up.handle_end(feed, reach, now);
            }
            Progress::Failed | Progress::Flawed { .. } => self.catch_up.handle_failure(feed),
            Progress::More => self.catch_up.handle_answer(feed, now),
            Progress::Stalled | Progress::Refused => {}
        }
        if let (None, Some(horizon)) = (before, self.horizon()) {
            tracing::info!(archive = archive.name, %horizon, "an archive cannot vouch for all payments up to this time, as after a restart or a loss of history");
        }
        self.horizon.set(self.horizon().map_or(0, |horizon| horizon.0.div_ceil(1_000_000) as i64));
        self.report(now);
    }

    /// Whether the bank has read an archive's exceptions whole since it started. If that archive restarts, it may lack some of those
    /// and say so, but the bank has them. A credit that may be missing raises the horizon of the other feed too.
    pub fn has_had_all_exceptions(&self, archive: &ServiceInfo) -> bool {
        self.catch_up.is_whole((archive.link_key, Kind::Exceptions), self.started())
    }

    pub fn knowledge(&self, lack: Lack, read_until: Timestamp) -> Result<Knowledge, &'static str> {
        self.check_caught_up()?;
        let skipped_until = self.status.borrow().skipped_until;
        let horizon = match lack {
            Lack::Nothing => None,
            Lack::ReleasesUntil(time) | Lack::PaymentsUntil(time) => Some(time),
            Lack::Undecided | Lack::Anything => self.present(),
        };
        Ok(Knowledge {
            horizon: horizon.max(skipped_until),
            horizon_spares_credits: matches!(lack, Lack::ReleasesUntil(_)) && skipped_until.is_none(),
            read_until,
            is_current: lack != Lack::Anything,
            has_undecided: lack == Lack::Undecided,
        })
    }

    /// Every payment so far was issued by this time. It is unknown until validators have voted on one of the bank's.
    pub fn present(&self) -> Option<Timestamp> {
        let calendar = self.status.borrow().calendar;
        calendar.is_set().then(|| calendar.latest(writer::now(self.began)) + MAX_ISSUED_AHEAD)
    }

    /// Up to when some archive says that it may lack history.
    fn horizon(&self) -> Option<Timestamp> {
        self.catch_up.horizon()
    }

    /// When the process started, by the validators' clocks. No feed has passed that until it is known.
    fn started(&self) -> Timestamp {
        self.status.borrow().started_at.unwrap_or(Timestamp(u64::MAX))
    }

    /// Fails, with the reason, until the bank has started and has first read the archives that it can reach.
    pub fn check_caught_up(&self) -> Result<(), &'static str> {
        self.status.borrow().check_started()?;
        match self.horizon() {
            _ if self.has_caught_up => Ok(()),
            Some(_) => Err(
                "the archives that it has read cannot vouch for all earlier payments, as after a restart, so it is waiting for the others",
            ),
            None => Err("it has not reached the end of the archives' feeds yet"),
        }
    }

    /// Brings `/ready` and the metrics up to date.
    pub fn report(&mut self, now: Instant) {
        self.has_caught_up |= self.catch_up.is_done(now);
        for (ended, gauge) in &self.ended {
            gauge.set(ended.map_or(Duration::ZERO, |ended| now - ended).as_secs() as i64);
        }
        let date = self.status.borrow().calendar.date(writer::now(self.began));
        // The bank's clock may have stopped, so both the date and the steady clock are asked.
        let is_stalled =
            |&(last, rose_at): &(Timestamp, Instant)| date.since(last).max(now - rose_at) >= STALLED_AFTER;
        let has_no_feed = self.archives > 0 && self.credits.values().all(is_stalled);
        match self.check_caught_up() {
            _ if self.has_ended_key => self.monitor.set_not_ready(KEY_REPLACED),
            Err(reason) => self.monitor.set_not_ready(reason),
            Ok(()) if has_no_feed => self.monitor.set_not_ready(
                "it is not crediting every incoming payment: no archive has lately served its whole feed",
            ),
            Ok(()) => self.monitor.set_ready(),
        }
    }
}
