//! The retry rule of a wallet, for one payment or one run: which server is called next, and when. No I/O. `docs/protocol.md` states it.
//!
//! In its first second an errand hurries past servers that fail or are silent, to four gateways and five archives at most. After that it makes one
//! call at a time, and each wait is about as long as all the earlier ones together. They grow more slowly in an outage through which no gateway holds it.
//! Sending the same bytes twice never pays twice, so the rule can cost only time.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tallyline_link::Call;
use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF, LONGEST_RETRY_AFTER};
use tallyline_protocol::{PROMISED, Timestamp};
use tallyline_relay::{OUTAGE, ROUND};

use crate::retry::{COPIES_IN_TIME, FIRST_DEADLINE, SILENCE, before_deadline};

/// The most archives that are called in the first second, or in one move.
const MAX_ARCHIVES: usize = 5;
/// Two moves go to gateways, and then one to an archive.
const MOVES_BETWEEN_ARCHIVES: usize = 2;
/// Nobody tells a stranded errand when an outage ends, so its waits grow only with this part of its age.
const STRANDED_DIVISOR: u32 = 8;
const HEDGES: u32 = COPIES_IN_TIME as u32 - 1;

/// Whom an errand calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    /// By its place in the list.
    Gateway(usize),
    /// The same, but counting round and round the list.
    Archive(usize),
    /// All of them, with no gateway.
    Validators,
}

/// What an errand's owner is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Connect to a gateway, and then call [`Errand::handle_connected`].
    Dial(usize, Call),
    /// Send a copy.
    Send(Server, Attempt),
    /// End the connection to a gateway, or the attempt to make it.
    HangUp(usize),
    /// Look the payment up at the archives. It comes once at most.
    LookUp,
}

/// How a call has ended without a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// No connection could be made, or it broke.
    Unreachable,
    /// The server cannot help, though another may: it has no quorum, or it lies.
    Unable,
    /// The server has no room at the moment.
    Busy,
    /// It has refused the call before the handshake, has no seat, or expects to have no room for seconds.
    Overloaded,
    /// It has refused the payment for a reason of the payment's own.
    Refused,
}

/// What an errand is told at its start.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    /// How many gateways there are.
    pub gateways: usize,
    /// The gateway to begin with.
    pub first: usize,
    /// How many archives take copies.
    pub archives: usize,
    /// Whether copies may go straight to the validators.
    pub may_go_straight: bool,
    /// Whether it is one payment, so that a refusal is the last word on its connection.
    pub is_single: bool,
    /// How long a new connection takes.
    pub handshake: Duration,
    /// For how long its bill has been under way.
    pub age: Duration,
    /// Whether it was signed a while ago, and so may have ended.
    pub is_old: bool,
    /// Its deadline, by the errand's clock.
    pub expires: Timestamp,
    /// Decides all that is random.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It may still be in time, and has passed so many of the hedges' times.
    Hurrying { hedges: u32 },
    /// Its next move is due `until`, and so many go to gateways before one goes to an archive.
    Waiting { until: Timestamp, before_archive: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Dialling,
    /// The same, and so slowly that another server has been called.
    Overtaken,
    /// The server has a copy.
    Open,
    /// The dial has failed. The gateway may yet be reached in another way.
    Unreached,
    Ended,
}

#[derive(Clone, Copy, Debug)]
struct Try {
    server: Server,
    began: Timestamp,
    progress: Progress,
}

/// The calls of the first second, or of one move.
#[derive(Clone, Copy, Debug, Default)]
struct Round {
    gateways: usize,
    unreached_gateways: usize,
    archives: usize,
    unreachable_archives: usize,
    has_gone_straight: bool,
    has_met_busy: bool,
}

/// Whether there is a reason, other than lateness, to ask the archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doubt {
    None,
    Raised,
    LookedUp,
}

/// One payment, or one run, on its way. Times are from any clock that does not go back.
#[derive(Debug)]
pub struct Errand {
    plan: Plan,
    stage: Stage,
    round: Round,
    tries: Vec<Try>,
    doubt: Doubt,
    /// When its age was, or will be, zero.
    born: Timestamp,
    /// When it last had a proof for a part of it.
    advanced_at: Option<Timestamp>,
    /// When a gateway was last sent a copy.
    copied_at: Option<Timestamp>,
    moves: usize,
    gateways_called: usize,
    next_archive: usize,
    /// How many gateways are skipped after the first.
    leap: usize,
    /// For how long after the payment's date the newest notice shows an outage.
    noticed: Option<Duration>,
    /// Whether every copy so far was lost with its connection.
    is_as_new: bool,
    /// Whether a gateway has shown that it works.
    is_heard: bool,
    /// Whether a server has said why the payment must wait.
    is_explained: bool,
    /// Whether the last gateway to answer gave what may be an outage's answer, and did not hold it: `no_quorum`, or `busy` to a run.
    is_stranded: bool,
    dice: SmallRng,
    steps: VecDeque<Step>,
}

impl From<&Failure> for Setback {
    fn from(failure: &Failure) -> Self {
        match *failure {
            Failure::Busy { retry_after_ms } if u128::from(retry_after_ms) < LONGEST_BACKOFF.as_millis() => {
                Self::Busy
            }
            Failure::Busy { .. } => Self::Overloaded,
            Failure::NoQuorum | Failure::Invalid(_) => Self::Unable,
            _ => Self::Refused,
        }
    }
}

impl Plan {
    /// By how much the round trip to a gateway exceeds the one that the rule allows for.
    fn distance(&self) -> Duration {
        (self.handshake / 2).saturating_sub(ROUND)
    }
}

impl Try {
    fn is_live_at_a_gateway(&self) -> bool {
        matches!(self.server, Server::Gateway(_))
            && !matches!(self.progress, Progress::Unreached | Progress::Ended)
    }
}

impl Errand {
    /// Begins, by calling the first gateway.
    pub fn start(now: Timestamp, plan: Plan) -> Self {
        // Waits grow with the age, and should do so only for the calls that are made from here.
        let is_late = plan.age >= PROMISED;
        let born = if is_late {
            now - plan.age.min(LONGEST_BACKOFF)
        } else {
            now + plan.handshake + plan.distance()
        };
        let mut dice = SmallRng::seed_from_u64(plan.seed);
        let mut errand = Self {
            plan,
            stage: Stage::Hurrying { hedges: 0 },
            round: Round::default(),
            tries: Vec::new(),
            // With nobody else to send a copy to, a look-up is the only way past the gateways.
            doubt: if plan.is_old || plan.archives == 0 && !plan.may_go_straight {
                Doubt::Raised
            } else {
                Doubt::None
            },
            born,
            advanced_at: None,
            copied_at: None,
            moves: 0,
            gateways_called: 0,
            next_archive: dice.random_range(0..plan.archives.max(1)),
            leap: 0,
            noticed: None,
            is_as_new: true,
            is_heard: false,
            is_explained: false,
            is_stranded: false,
            dice,
            steps: VecDeque::new(),
        };
        errand.call_next(now);
        if is_late {
            errand.stop_hurrying(now, now);
        }
        errand
    }

    /// A gateway can take a copy.
    pub fn handle_connected(&mut self, now: Timestamp, gateway: usize) {
        let server = Server::Gateway(gateway);
        let is_held = self.tries.iter().any(|it| it.is_live_at_a_gateway() && it.progress == Progress::Open);
        let Some(own) = self.tries.iter_mut().find(|it| it.server == server) else { return };
        match own.progress {
            Progress::Dialling | Progress::Overtaken => own.progress = Progress::Open,
            Progress::Unreached if !is_held => own.progress = Progress::Open,
            _ => return,
        }
        let is_first_copy = self.copied_at.replace(now).is_none();
        // Handshakes and distance are no gateway's fault.
        if is_first_copy && self.is_hurrying() {
            self.born = now + self.plan.distance();
            self.stage = Stage::Hurrying { hedges: 0 };
        }
        if is_first_copy || self.moves > 0 {
            self.hang_up_but_on(gateway);
        }
        let attempt = self.attempt(now, self.is_as_new && !is_held);
        self.steps.push_back(Step::Send(server, attempt));
    }

    /// A gateway has given a sign of life.
    pub fn handle_alive(&mut self) {
        self.is_heard = true;
    }

    /// A server has brought proofs for a part of a run, so the rest starts afresh with short waits, and stays with that kind of server.
    pub fn handle_progress(&mut self, now: Timestamp, server: Server) {
        let is_by_gateway = matches!(server, Server::Gateway(_));
        self.advanced_at = Some(now);
        self.is_heard |= is_by_gateway;
        self.is_explained |= is_by_gateway;
        if let Stage::Waiting { before_archive, .. } = &mut self.stage {
            *before_archive = if is_by_gateway { MOVES_BETWEEN_ARCHIVES } else { 0 };
        }
    }

    /// The gateway that has the payment shows the archives' word that an outage has `lasted` for so long after the payment's date.
    ///
    /// It keeps the payment for as long again. But the archives may be cut off, so moves still come at ages that grow fourfold.
    pub fn handle_notice(&mut self, now: Timestamp, gateway: usize, lasted: Duration) {
        if !self.awaits(Server::Gateway(gateway)) || Some(lasted) <= self.noticed {
            return;
        }
        self.noticed = Some(lasted);
        self.is_heard = true;
        self.is_explained = true;
        let latest = LONGEST_RETRY_AFTER.max(4 * self.copied_at.unwrap_or(now).since(self.born));
        let age = (2 * lasted.min(now.since(self.born)) + LONGEST_BACKOFF).min(latest);
        let mut until = self.after(now, (self.born + age).since(now));
        if let Stage::Waiting { until: planned, .. } = self.stage {
            until = until.max(planned);
        }
        self.stage = Stage::Waiting { until, before_archive: MOVES_BETWEEN_ARCHIVES };
        self.hang_up_but_on(gateway);
    }

    /// A call has ended without a proof. Only the first such word on each call counts.
    pub fn handle_setback(&mut self, now: Timestamp, server: Server, setback: Setback) {
        let is_awaited = |it: &&mut Try| {
            it.server == server && !matches!(it.progress, Progress::Unreached | Progress::Ended)
        };
        let Some(own) = self.tries.iter_mut().find(is_awaited) else { return };
        let ended = *own;
        let had_copy = ended.progress == Progress::Open;
        own.progress =
            if !had_copy && setback == Setback::Unreachable { Progress::Unreached } else { Progress::Ended };
        self.is_explained |= matches!(setback, Setback::Busy | Setback::Overloaded | Setback::Refused);
        if setback == Setback::Refused {
            self.raise_doubt();
        }
        // A server that fails later than this has many wallets, which must not all call the next at once.
        let is_prompt = now.since(ended.began) < PROMISED + self.plan.handshake;
        let is_replaced = match server {
            Server::Gateway(gateway) => {
                self.round.unreached_gateways += usize::from(!had_copy && setback == Setback::Unreachable);
                if setback != Setback::Unreachable {
                    self.is_stranded = setback == Setback::Unable || had_copy && !self.plan.is_single;
                }
                self.is_as_new &= !had_copy || setback == Setback::Unreachable;
                // A sign of life counts only while some gateway still has the payment.
                if had_copy && setback == Setback::Unreachable && !self.round.has_met_busy {
                    self.is_heard &= self.tries.iter().any(Try::is_live_at_a_gateway);
                }
                let is_replaced = self.handle_gateway_s_setback(now, gateway, setback);
                is_replaced && is_prompt && (ended.progress == Progress::Overtaken || self.call_next(now))
            }
            _ => {
                self.tries.retain(|it| it.server != server);
                self.round.unreachable_archives += usize::from(setback == Setback::Unreachable);
                let is_replaced =
                    setback == Setback::Unreachable || setback == Setback::Unable && self.moves == 0;
                is_replaced && is_prompt && self.call_past_gateways(now)
            }
        };
        // Neither of these comes of a lack of room, so calling again soon feeds no overload.
        if !is_replaced && matches!(setback, Setback::Unreachable | Setback::Refused) {
            self.move_within(now, now.since(self.born).clamp(PROMISED, LONGEST_BACKOFF));
        } else if self.is_stranded {
            self.move_within(now, LONGEST_BACKOFF.max(now.since(self.born) / STRANDED_DIVISOR));
        }
    }

    /// Says whether another server is to be called in its place.
    fn handle_gateway_s_setback(&mut self, now: Timestamp, gateway: usize, setback: Setback) -> bool {
        match setback {
            Setback::Unreachable => return true,
            Setback::Unable => {
                self.raise_doubt();
                return true;
            }
            Setback::Busy | Setback::Overloaded | Setback::Refused => self.is_heard = true,
        }
        // One gateway may lie. But if a second cannot serve the payment either, further calls would only add to the load.
        let is_second = self.round.has_met_busy || self.tries.iter().any(Try::is_live_at_a_gateway);
        self.round.has_met_busy |= setback != Setback::Refused;
        if setback == Setback::Overloaded && self.plan.is_single {
            self.hang_up(|it| it.server == Server::Gateway(gateway));
        }
        if setback == Setback::Overloaded && is_second && self.is_hurrying() {
            self.stop_hurrying(now, self.born);
        }
        self.is_hurrying() && !is_second && (self.round.gateways == 1 || setback == Setback::Overloaded)
    }

    /// Makes the calls that are due.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self.look_up_at().is_some_and(|at| at <= now) {
            self.doubt = Doubt::LookedUp;
            self.steps.push_back(Step::LookUp);
        }
        match self.stage {
            Stage::Hurrying { hedges } if hedge_age(hedges) <= now.since(self.born) => {
                self.hedge(now, hedges + 1)
            }
            Stage::Hurrying { .. } if self.handshake_overdue_at().is_some_and(|at| at <= now) => {
                self.overtake();
                self.call_next(now);
            }
            Stage::Waiting { until, before_archive } if until <= now => self.make_move(now, before_archive),
            _ => {}
        }
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Timestamp {
        let due = match self.stage {
            Stage::Hurrying { hedges } => self.born + hedge_age(hedges),
            Stage::Waiting { until, .. } => until,
        };
        [self.handshake_overdue_at(), self.look_up_at()].into_iter().flatten().fold(due, Ord::min)
    }

    /// What is to be done next.
    pub fn poll_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    fn is_hurrying(&self) -> bool {
        matches!(self.stage, Stage::Hurrying { .. })
    }

    /// Whether this server has a copy, and has not refused it.
    pub fn awaits(&self, server: Server) -> bool {
        self.tries.iter().any(|it| it.server == server && it.progress == Progress::Open)
    }

    /// When its age was zero.
    pub fn born(&self) -> Timestamp {
        self.born
    }

    /// Its deadline.
    pub fn expires(&self) -> Timestamp {
        self.plan.expires
    }

    /// Makes the hedge with this `number`, from one on.
    fn hedge(&mut self, now: Timestamp, number: u32) {
        let has_untried = self.has_untried_gateway();
        if self.round.gateways < COPIES_IN_TIME || has_untried {
            self.overtake();
            self.call_gateway(now);
        }
        if !self.is_heard && (number > 1 || !has_untried) {
            // Any of the archives may be the only one that is up.
            while self.call_past_gateways(now) && number == HEDGES {}
        }
        self.stage = Stage::Hurrying { hedges: number };
        if number == HEDGES {
            self.stop_hurrying(now, self.born);
        }
    }

    /// The first move comes as long after `from` as a stall may last, or a little sooner.
    fn stop_hurrying(&mut self, now: Timestamp, from: Timestamp) {
        let at = from + OUTAGE - self.random_up_to(OUTAGE - PROMISED - FIRST_DEADLINE);
        let has_hope = self.has_untried_gateway() || self.is_heard && self.advanced_at.is_some();
        let before_archive = if has_hope { MOVES_BETWEEN_ARCHIVES } else { 0 };
        // A process that has stood still has only just made its calls.
        self.stage =
            Stage::Waiting { until: self.after(now, at.since(now).max(FIRST_DEADLINE)), before_archive };
    }

    fn make_move(&mut self, now: Timestamp, before_archive: usize) {
        self.moves += 1;
        self.round = Round::default();
        self.hang_up(|it| !it.is_live_at_a_gateway());
        let is_to_archive = before_archive == 0 && self.call_archive(now);
        // The archive may hang, so it does not take the place of a gateway that may have its quorum back.
        if !is_to_archive || self.is_stranded && !self.tries.iter().any(Try::is_live_at_a_gateway) {
            self.call_next(now);
        }
        if self.moves > 1 {
            self.go_straight(now);
        }
        let longest = now.since(self.advanced_at.unwrap_or(self.born)) + LONGEST_BACKOFF;
        let wait = longest - self.random_up_to(longest / 2);
        let before_archive = before_archive.checked_sub(1).unwrap_or(MOVES_BETWEEN_ARCHIVES);
        self.stage = Stage::Waiting { until: self.after(now, wait), before_archive };
    }

    fn move_within(&mut self, now: Timestamp, longest: Duration) {
        let soon = now + longest - self.random_up_to(longest / 2);
        let is_left_alone = !self.tries.iter().any(Try::is_live_at_a_gateway);
        if let (Stage::Waiting { until, .. }, true) = (&mut self.stage, is_left_alone) {
            *until = soon.min(*until);
        }
    }

    /// Calls a gateway that this round has not, or else what comes after the gateways. Says whether it has called anyone.
    fn call_next(&mut self, now: Timestamp) -> bool {
        if self.has_untried_gateway() {
            return self.call_gateway(now);
        }
        if self.round.has_met_busy || self.is_heard && self.moves == 0 {
            return false;
        }
        if self.tries.iter().all(|it| it.progress == Progress::Unreached) {
            // The gateways may have moved, and what they once said no longer holds.
            self.raise_doubt();
            self.is_explained = false;
            self.born = self.tries.iter().fold(self.born, |born, it| born.min(it.began));
        }
        // Until the first hedge, a gateway whose link is out of reach may yet be reached over HTTP.
        self.stage != (Stage::Hurrying { hedges: 0 }) && self.call_past_gateways(now)
    }

    fn call_past_gateways(&mut self, now: Timestamp) -> bool {
        let called = self.call_archive(now);
        if !called && self.round.unreachable_archives >= self.round.archives {
            self.go_straight(now);
        }
        called
    }

    /// A call that reaches nobody costs no gateway anything, so a few of those do not count.
    fn has_untried_gateway(&self) -> bool {
        self.round.gateways
            < (COPIES_IN_TIME + self.round.unreached_gateways.min(COPIES_IN_TIME)).min(self.plan.gateways)
    }

    /// Gateways take turns in the list's order, so that payments which have shared a bundle stay together. Those that the first gateway
    /// never saw share none, and scatter, or its neighbour would get them all.
    fn call_gateway(&mut self, now: Timestamp) -> bool {
        if self.plan.gateways == 0 {
            return false;
        }
        if self.gateways_called == 1 && !self.tries.iter().any(|it| it.progress == Progress::Open) {
            self.leap = self.dice.random_range(0..self.plan.gateways.max(2) - 1);
        }
        let mut gateway = self.next_gateway();
        // A move is away from the gateway that has kept the payment.
        if self.round.gateways == 0 && self.awaits(Server::Gateway(gateway)) {
            gateway = self.next_gateway();
        }
        let server = Server::Gateway(gateway);
        self.round.gateways += 1;
        let is_live = |it: &Try| it.server == server && it.is_live_at_a_gateway();
        if self.tries.iter().any(is_live) && (self.moves == 0 || !self.awaits(server)) {
            return false;
        }
        // A connection that has been silent for a whole wait may be dead.
        if self.awaits(server) {
            self.steps.push_back(Step::HangUp(gateway));
        }
        self.tries.retain(|it| it.server != server);
        self.tries.push(Try { server, began: now, progress: Progress::Dialling });
        let call = if now.since(self.born) < PROMISED { Call::New } else { Call::Returning };
        self.steps.push_back(Step::Dial(gateway, call));
        true
    }

    fn next_gateway(&mut self) -> usize {
        let Plan { gateways, first, .. } = self.plan;
        let other = (self.gateways_called % gateways).checked_sub(1);
        self.gateways_called += 1;
        (first + other.map_or(0, |other| 1 + (self.leap + other) % (gateways - 1))) % gateways
    }

    fn call_archive(&mut self, now: Timestamp) -> bool {
        if self.round.archives == self.plan.archives.min(MAX_ARCHIVES) {
            return false;
        }
        let server = Server::Archive(self.next_archive);
        self.next_archive += 1;
        self.round.archives += 1;
        self.tries.push(Try { server, began: now, progress: Progress::Open });
        self.steps.push_back(Step::Send(server, self.attempt(now, true)));
        true
    }

    /// That takes a link to every validator, so it is never done while a server says why the payment waits.
    fn go_straight(&mut self, now: Timestamp) {
        if self.plan.may_go_straight && !self.is_explained && !self.round.has_gone_straight {
            self.round.has_gone_straight = true;
            self.steps.push_back(Step::Send(Server::Validators, self.attempt(now, true)));
        }
    }

    fn overtake(&mut self) {
        for slow in self.tries.iter_mut().filter(|it| it.progress == Progress::Dialling) {
            slow.progress = Progress::Overtaken;
        }
    }

    fn hang_up_but_on(&mut self, gateway: usize) {
        self.hang_up(|it| matches!(it.server, Server::Gateway(other) if other != gateway));
    }

    fn hang_up(&mut self, is_over: impl Fn(&Try) -> bool) {
        for over in self.tries.extract_if(.., |it| is_over(it)) {
            if let Server::Gateway(gateway) = over.server {
                self.steps.push_back(Step::HangUp(gateway));
            }
        }
    }

    /// Until a gateway has a copy, one whose handshake is slow counts as hung.
    fn handshake_overdue_at(&self) -> Option<Timestamp> {
        let dial = self.tries.iter().find(|it| it.progress == Progress::Dialling)?;
        let overdue_at = dial.began + self.plan.handshake + self.plan.distance() + SILENCE;
        (self.is_hurrying() && self.copied_at.is_none()).then_some(overdue_at)
    }

    fn raise_doubt(&mut self) {
        if self.doubt == Doubt::None {
            self.doubt = Doubt::Raised;
        }
    }

    fn look_up_at(&self) -> Option<Timestamp> {
        (self.doubt == Doubt::Raised).then(|| self.born + PROMISED)
    }

    fn attempt(&self, now: Timestamp, is_as_new: bool) -> Attempt {
        crate::retry::attempt(now.since(self.born), is_as_new)
    }

    fn after(&self, now: Timestamp, wait: Duration) -> Timestamp {
        now + before_deadline(wait, self.plan.expires.since(now))
    }

    fn random_up_to(&mut self, most: Duration) -> Duration {
        self.dice.random_range(Duration::ZERO..=most)
    }
}

/// The age at which the next hedge leaves, after so many.
fn hedge_age(hedges: u32) -> Duration {
    FIRST_DEADLINE + hedges * ROUND
}
