//! Whether the archive holds all that has happened, up to a moment ago. `/ready` and every [`Finding`] go by this.
//!
//! It is worked out when it is asked, so an archive that is cut off, paused or overloaded need not notice in order to be right.
//! No two clocks are compared, since any of them may be wrong. Each log's signed time is measured against the time that has
//! passed here since its validator said where the log ended.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_protocol::{HEARTBEAT, PROMISED, Quorum, SealHeader, Sequence, Timestamp};
use tallyline_service::{Monitor, Problem};

/// A log is *current* if it is held up to this long ago. Validators seal a hundred times in that time.
const MAX_LAG: Duration = Duration::from_secs(10);
/// The journal is synced every second, even when nothing arrives.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// A validator's clock may run slower than this one by one part in so many.
const DRIFT: u32 = 100;
/// A validator whose clock has been set back dates each seal just after the last, by less than this.
const CREEP: Duration = Duration::from_micros(10);

pub(crate) struct Completeness {
    quorum: Quorum,
    monitor: Monitor,
    state: Mutex<State>,
}

struct State {
    /// What it still waits for, to be sure that it holds all that it did before the start.
    start: Result<(), String>,
    is_removed: bool,
    was_complete: bool,
    synced_at: Instant,
    logs: Vec<HeldLog>,
}

#[derive(Clone, Default)]
struct HeldLog {
    head: Option<SealHeader>,
    /// The moment at which its validator sealed that head, or had nothing later.
    until: Option<Instant>,
    told: Option<Told>,
}

/// A validator's word on where its log ended.
#[derive(Clone, Copy)]
struct Told {
    end: Sequence,
    at: Instant,
    /// Whether the log is held that far.
    is_used: bool,
}

/// How one log stands.
#[derive(Clone, Copy)]
pub(crate) struct LogReport {
    /// The last seal that queries can see.
    pub head: Option<SealHeader>,
    /// Where its validator said that it ended, on a link that is still up.
    pub end: Option<Sequence>,
}

/// What a read found, and whether the archive was complete before it began. Its user has to say what the value is good for.
#[must_use]
pub(crate) struct Finding<T> {
    value: T,
    completeness: Result<(), Problem>,
}

/// So many logs include an honest voter's of every confirmed payment.
pub(crate) fn logs_that_see_all(quorum: Quorum) -> usize {
    quorum.validators() - quorum.size() + quorum.byzantine() + 1
}

impl Completeness {
    pub fn new(quorum: Quorum, monitor: Monitor, now: Instant) -> Self {
        let logs = vec![HeldLog::default(); quorum.validators()];
        let state = State {
            start: Err("starting".to_owned()),
            is_removed: false,
            was_complete: false,
            synced_at: now,
            logs,
        };
        Self { quorum, monitor, state: Mutex::new(state) }
    }

    pub fn handle_start(&self, start: Result<(), String>) {
        self.state.lock().start = start;
    }

    pub fn handle_listing(&self, is_removed: bool) {
        self.state.lock().is_removed = is_removed;
    }

    pub fn handle_synced(&self, at: Instant) {
        self.state.lock().synced_at = at;
    }

    pub fn handle_logs(&self, reports: &[LogReport], now: Instant) {
        self.state.lock().logs.iter_mut().zip(reports).for_each(|(log, &report)| log.handle(report, now));
    }

    /// Brings `/ready` up to date. An archive that is no whole copy answers questions, but its operator must not rely on it.
    pub fn publish(&self, why_not_whole: Option<&str>, now: Instant) {
        let mut state = self.state.lock();
        let checked = state.check(self.quorum.size(), now);
        state.was_complete = checked.is_ok();
        match checked {
            Ok(()) if let Some(reason) = why_not_whole => self.monitor.set_not_ready(reason),
            Ok(()) => self.monitor.set_ready(),
            Err(reason) => self.monitor.set_not_ready(reason),
        }
    }

    /// What [`Self::check`] said when `/ready` was last brought up to date.
    pub fn was_complete(&self) -> bool {
        self.state.lock().was_complete
    }

    /// Whether it may say that something is missing, what a total is, or that a list has ended.
    pub fn check(&self, now: Instant) -> Result<(), Problem> {
        self.check_with(self.quorum.size(), now)
    }

    /// Whether nothing is wrong with it, except perhaps that the logs do not come.
    pub fn check_sound(&self, now: Instant) -> Result<(), Problem> {
        self.check_with(0, now)
    }

    /// Whether it has seen every confirmed payment, if not all its votes.
    pub fn check_seen(&self, now: Instant) -> Result<(), Problem> {
        self.check_with(logs_that_see_all(self.quorum), now)
    }

    /// Whether it has seen every payment that was confirmed longer ago than a confirmation is promised to take.
    pub fn is_abreast(&self, now: Instant) -> bool {
        self.state.lock().held_up_to(PROMISED, now) >= logs_that_see_all(self.quorum)
    }

    /// Whether too few validators are connected for it to see every payment.
    pub fn lacks_validators(&self) -> bool {
        self.state.lock().logs.iter().filter(|log| log.told.is_some()).count()
            < logs_that_see_all(self.quorum)
    }

    /// Whether it is still one of the network's archives.
    pub fn check_listed(&self) -> Result<(), Problem> {
        self.state.lock().check_listed().map_err(|reason| Problem::unavailable("catching_up", reason))
    }

    /// Runs a read. The check comes first, or an archive that caught up meanwhile would vouch for what it found before.
    pub fn find<T, E>(&self, read: impl FnOnce() -> Result<T, E>) -> Result<Finding<T>, E> {
        let completeness = self.check(Instant::now());
        Ok(Finding { value: read()?, completeness })
    }

    fn check_with(&self, logs: usize, now: Instant) -> Result<(), Problem> {
        self.state.lock().check(logs, now).map_err(|reason| Problem::unavailable("catching_up", reason))
    }
}

impl State {
    /// How many logs are held up to so long ago.
    fn held_up_to(&self, lag: Duration, now: Instant) -> usize {
        self.logs.iter().filter(|log| log.until.is_some_and(|until| now.duration_since(until) < lag)).count()
    }

    fn check_listed(&self) -> Result<(), String> {
        if self.is_removed {
            return Err("an amendment has removed this archive from the network".to_owned());
        }
        Ok(())
    }

    fn check(&self, needed: usize, now: Instant) -> Result<(), String> {
        self.check_listed()?;
        if now.duration_since(self.synced_at) >= STUCK_AFTER {
            return Err("it has stored nothing lately; its disk hangs, or is far too slow".to_owned());
        }
        self.start.clone()?;
        match self.held_up_to(MAX_LAG, now) {
            current if current >= needed => Ok(()),
            current => Err(format!(
                "catching up: only {current} logs are held up to the last {} s, and {needed} are needed; validators are \
                 down, or this archive is cut off or overloaded",
                MAX_LAG.as_secs()
            )),
        }
    }
}

impl HeldLog {
    fn handle(&mut self, LogReport { head, end }: LogReport, now: Instant) {
        self.told = end.map(|end| {
            self.told.filter(|told| told.end == end).unwrap_or(Told { end, at: now, is_used: false })
        });
        let Some(head) = head else { return };
        let (next, time) = self
            .head
            .replace(head)
            .map_or((Sequence(0), Timestamp::ZERO), |it| (it.sequence.next(), it.timestamp));
        let seals = u32::try_from(head.sequence.next().0.saturating_sub(next.0)).unwrap_or(u32::MAX);
        if let Some(told) =
            self.told.as_mut().filter(|told| !told.is_used && told.end <= head.sequence.next())
            && (seals > 0 || self.until.is_none())
        {
            (self.until, told.is_used) = (self.until.max(Some(told.at)), true);
        }
        let signed = head.timestamp.since(time);
        let creeps = self.told.is_some_and(|told| told.is_used) && signed < CREEP * seals;
        let gained = if creeps { 2 * HEARTBEAT * seals } else { signed + signed / DRIFT };
        self.until = self.until.map(|until| until + gained.min(now.duration_since(until)));
    }
}

impl<T> Finding<T> {
    /// For an answer that says that something is missing, what a total is, or that a list has ended.
    pub fn whole(self) -> Result<T, Problem> {
        self.completeness.map(|()| self.value)
    }

    /// The same, unless the value holds whatever else may have happened.
    pub fn whole_unless(self, proves_itself: impl FnOnce(&T) -> bool) -> Result<T, Problem> {
        if proves_itself(&self.value) { Ok(self.value) } else { self.whole() }
    }

    /// For an answer that has its own way to say that there may be more.
    pub fn partial(self) -> (T, Result<(), Problem>) {
        (self.value, self.completeness)
    }

    /// For signed matter, whose receiver takes no silence as proof.
    pub fn held(self) -> T {
        self.value
    }

    /// Adds another reason why the value may be incomplete. That too must have been checked before the read.
    pub fn and(self, completeness: Result<(), Problem>) -> Self {
        Self { value: self.value, completeness: self.completeness.and(completeness) }
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Finding<U> {
        Finding { value: change(self.value), completeness: self.completeness }
    }
}

impl<T> Finding<Option<T>> {
    pub fn transpose(self) -> Option<Finding<T>> {
        Some(Finding { value: self.value?, completeness: self.completeness })
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    /// Six logs that all move alike.
    struct Stage {
        completeness: Completeness,
        head: SealHeader,
        now: Instant,
    }

    impl Stage {
        fn level() -> Self {
            let (sample, now) = (Sample::new(1, 6), Instant::now());
            let completeness = Completeness::new(sample.network.quorum(), Monitor::new(), now);
            completeness.handle_start(Ok(()));
            let head = sample.record(0, None, Sample::EPOCH, Vec::new()).seal.header;
            let mut stage = Self { completeness, head, now };
            assert!(!stage.run(1, 100 * HEARTBEAT, false), "no validator has said where its log ends");
            assert!(stage.run(1, HEARTBEAT, true));
            stage
        }

        /// Takes a seal every heartbeat, each dated `step` after the last. Returns whether the archive is then complete.
        fn run(&mut self, seconds: u32, step: Duration, connected: bool) -> bool {
            for _ in 0..10 * seconds {
                self.now += HEARTBEAT;
                (self.head.sequence, self.head.timestamp) =
                    (self.head.sequence.next(), self.head.timestamp + step);
                let report = LogReport { head: Some(self.head), end: connected.then_some(Sequence(1)) };
                self.completeness.handle_logs(&[report; 6], self.now);
            }
            self.completeness.handle_synced(self.now);
            self.completeness.check(self.now).is_ok()
        }
    }

    #[test]
    fn after_a_pause_it_is_behind_until_it_has_read_the_backlog() {
        let mut stage = Stage::level();
        stage.now += Duration::from_secs(60);
        assert!(!stage.run(0, HEARTBEAT, true));
        assert!(!stage.run(4, 10 * HEARTBEAT, true));
        assert!(stage.run(2, 10 * HEARTBEAT, true));
    }

    #[test]
    fn logs_that_arrive_too_slowly_leave_it_behind() {
        assert!(!Stage::level().run(30, HEARTBEAT / 2, true));
    }

    #[test]
    fn clocks_that_drift_or_are_set_back_do_not_leave_it_behind() {
        let mut stage = Stage::level();
        assert!(stage.run(20_000, HEARTBEAT - HEARTBEAT / 1000, true));
        assert!(stage.run(60, Duration::from_micros(1), true));
        // The validators restart, with clocks that have stood still meanwhile.
        assert!(!stage.run(60, Duration::ZERO, false));
        assert!(stage.run(1, HEARTBEAT, true));
    }
}
