//! What a bank says about its feeds: in `/ready`, in its metrics, and in each answer.
//!
//! A bank that has stopped crediting is not ready, but it still answers its customers: its books are true as far as they
//! go, and an archive's outage must not stop anyone from spending.

use std::time::{Duration, Instant};

use prometheus_client::metrics::gauge::Gauge;
use tallyline_protocol::{MAX_ISSUED_AHEAD, Network, PublicKey, ServiceInfo, Timestamp};
use tallyline_service::api::bank::KEY_REPLACED;
use tallyline_service::{Clock, Monitor, SystemClock};
use tokio::sync::watch;

use super::bookmark::Progress;
use super::catch_up::{CatchUp, Kind};
use super::knowledge::{Freshness, Knowledge};
use crate::writer::{self, Status};

pub struct Health {
    monitor: Monitor,
    /// Whether validators no longer vote on its allowances.
    pub has_ended_key: bool,
    status: watch::Receiver<Status>,
    catch_up: CatchUp,
    freshness: Freshness,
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
            freshness: Freshness::default(),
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
        self.freshness.handle_listing(archives);
    }

    pub fn handle_progress(&mut self, archive: &ServiceInfo, kind: Kind, progress: &Progress, now: Instant) {
        if let Progress::Ended(reach) = progress {
            self.freshness.handle_end((archive.link_key, kind), reach.caught_up_to, now);
            self.ended[kind as usize].0 = Some(now);
        }
        let (feed, before) = ((archive.link_key, kind), self.horizon());
        match *progress {
            // An archive that has restarted may lack what it once reported, but this bank has read that. A credit that may be
            // missing raises the horizon of the other feed too.
            Progress::Ended(_)
                if kind == Kind::Exceptions && self.catch_up.is_whole(feed, self.started()) => {}
            Progress::Ended(reach) => {
                let seconds = (reach.caught_up_to.min(SystemClock.now()).0 / 1_000_000) as i64;
                if kind == Kind::Credits {
                    self.caught_up_to.set(self.caught_up_to.get().max(seconds));
                }
                self.catch_up.handle_end(feed, reach, now);
            }
            Progress::Failed | Progress::Flawed { .. } => self.catch_up.handle_failure(feed),
            Progress::More | Progress::Stalled | Progress::Refused => self.catch_up.handle_answer(feed, now),
        }
        if let (None, Some(horizon)) = (before, self.horizon()) {
            tracing::warn!(archive = archive.name, %horizon, "an archive may lack some history, so credits may be missing");
        }
        self.horizon.set(self.horizon().map_or(0, |horizon| horizon.0.div_ceil(1_000_000) as i64));
        self.report(now);
    }

    pub fn knowledge(&self, read_until: Timestamp, now: Instant) -> Result<Knowledge, &'static str> {
        self.check_caught_up()?;
        let (status, clocks) = (*self.status.borrow(), writer::now(self.began));
        let fresh =
            self.freshness.archives(&[Kind::Credits, Kind::Exceptions], status.calendar.date(clocks), now);
        let (restored, is_current) =
            (status.check_complete(), self.archives == 0 || 2 * fresh > self.archives);
        // The books may be an old copy, and an archive that has not been read since the start may be the only honest one.
        let may_lack_any = !is_current || restored.is_err() || self.catch_up.awaits_any(self.started());
        Ok(Knowledge {
            horizon: self.horizon().max(self.present().filter(|_| may_lack_any)),
            horizon_spares_credits: !may_lack_any && self.catch_up.lacks_only_exceptions(),
            read_until,
            restored,
            is_current,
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

    fn check_caught_up(&self) -> Result<(), &'static str> {
        self.status.borrow().check_started()?;
        match self.horizon() {
            _ if self.has_caught_up => Ok(()),
            Some(_) => Err("an archive has lost history, so it is waiting for another's feed"),
            None => Err("it has not reached the end of the archives' feeds yet"),
        }
    }

    /// Brings `/ready` and the metrics up to date.
    pub fn report(&mut self, now: Instant) {
        self.has_caught_up |= self.catch_up.is_done(now);
        for (ended, gauge) in &self.ended {
            gauge.set(ended.map_or(Duration::ZERO, |ended| now - ended).as_secs() as i64);
        }
        // A restored bank that has some accounts stays ready, so that their owners' requests still reach it.
        let status = *self.status.borrow();
        let date = status.calendar.date(writer::now(self.began));
        let has_no_feed = self.archives > 0 && self.freshness.archives(&[Kind::Credits], date, now) == 0;
        match self.check_caught_up().and(if status.has_accounts { Ok(()) } else { status.check_complete() }) {
            _ if self.has_ended_key => self.monitor.set_not_ready(KEY_REPLACED),
            Err(reason) => self.monitor.set_not_ready(reason),
            Ok(()) if has_no_feed => self.monitor.set_not_ready(
                "it is not crediting every incoming payment: no archive has lately served its whole feed",
            ),
            Ok(()) => self.monitor.set_ready(),
        }
    }
}
