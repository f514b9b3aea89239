//! Which route a payment takes, judged only by how each has answered so far.
//!
//! The danger is to mistake an overloaded network for a bad gateway, and stampede onto whichever one answered
//! last. So a route that is merely slow or busy is avoided only while at least half of them are prompt, which
//! at worst doubles the load on those. A silent route is avoided whenever any other is answering.
//!
//! A stalled quorum looks just like a frozen gateway, and an idle route looks well whatever has happened since it
//! was used. So traffic moves only to a route that has answered something sent since the trouble began. A few
//! hedges go ahead as scouts to find one. When scouts lose their races, `caution` holds the rest back for longer.
//!
//! Traffic that moves stays together. A bundle's votes cost the same however few of its payments are ours, so
//! spreading over many gateways would multiply the work just when there is none to spare.

use std::time::Duration;

use tallyline_protocol::{PaymentId, Timestamp};

use super::CourierOptions;
use super::caution::Caution;
use super::crowding::Prospect;
use super::health::{Health, Standing};
use super::usual::Usual;

/// How many payments in a row take one route, so that they share a frame.
const RUN: u64 = 64;
/// The least time between two copies that are sent with no sign that they will help.
const SCOUT_INTERVAL: Duration = Duration::from_millis(25);
/// The first payments to be late cannot wait for a scout's return, so this much of the traffic goes with it.
const VANGUARD: Duration = Duration::from_millis(30);
/// A route that has brought no receipt for this long has stopped.
const STOPPED: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Routes {
    health: Vec<Health>,
    prefer: Vec<usize>,
    hedge_after: Duration,
    usual: Usual,
    caution: Caution,
    /// When the newest payment that any route has answered promptly was sent.
    prompt_up_to: Timestamp,
    next_scout: Timestamp,
    unnamed: u64,
    turn: usize,
}

impl Routes {
    pub fn new(routes: usize, gateways: usize, options: &CourierOptions) -> Self {
        let wait = |gateways| tallyline_relay::Options::default().longest_wait(gateways);
        // Where gateways are many and small, payments wait longer for their bundles, and that is nobody's fault.
        let bundling = wait(gateways) - wait(1);
        let hedge_after = options.hedge_after + bundling;
        let mut prefer: Vec<_> = options.prefer.iter().copied().filter(|&route| route < routes).collect();
        if prefer.is_empty() {
            prefer.extend(0..routes);
        }
        Self {
            health: vec![Health::down(); routes],
            prefer,
            hedge_after,
            usual: Usual::new(hedge_after, bundling),
            caution: Caution::default(),
            prompt_up_to: Timestamp::ZERO,
            next_scout: Timestamp::ZERO,
            unnamed: options.seed.wrapping_mul(RUN),
            turn: options.seed as usize % routes.max(1),
        }
    }

    pub fn connected(&self) -> usize {
        self.health.iter().filter(|health| health.standing != Standing::Down).count()
    }

    pub fn is_connected(&self, route: usize) -> bool {
        self.health.get(route).is_some_and(|health| health.standing != Standing::Down)
    }

    /// How long a payment may go unanswered before it is overdue.
    pub fn overdue_after(&self) -> Duration {
        self.usual.overdue_after()
    }

    pub fn note_connected(&mut self, route: usize) {
        self.health[route].standing = Standing::Prompt;
    }

    pub fn note_disconnected(&mut self, route: usize) {
        self.health[route].note_disconnected();
    }

    /// A verified receipt came by `route`. Returns whether it came in good time.
    pub fn note_receipt(
        &mut self,
        now: Timestamp,
        route: usize,
        id: &PaymentId,
        sent: Option<Timestamp>,
    ) -> bool {
        let health = &mut self.health[route];
        let probed = health.probe.take_if(|(probe, _)| probe == id).map(|(_, sent)| sent);
        // Anyone can replay old receipts, so only one that we were waiting for counts.
        let Some(sent) = sent.or(probed).filter(|_| health.standing != Standing::Down) else { return false };
        let prompt = now.since(sent) < self.hedge_after;
        health.note_receipt(now, sent, prompt);
        if prompt {
            self.prompt_up_to = self.prompt_up_to.max(sent);
        }
        self.usual.note_receipt(now, sent);
        prompt
    }

    /// A payment's first copy, which was `sent` then, has brought its receipt before its hedge did.
    pub fn note_needless_hedge(&mut self, now: Timestamp, sent: Timestamp) {
        self.caution.note_needless(now, now.since(sent));
    }

    /// A batch of receipts came by `route`, and the newest of its payments was `sent` then.
    pub fn note_batch(&mut self, now: Timestamp, route: usize, sent: Timestamp) {
        let passed = self.health[route].crowding.note_batch(now, now.since(sent));
        let relief = self.health[route].crowding.is_crowded().then(|| self.relief(now, route)).flatten();
        let crowding = &mut self.health[route].crowding;
        crowding.relief = relief.map(|(relief, _)| relief).or(crowding.relief);
        crowding.adjust(passed, relief.map(|(_, prospect)| prospect));
    }

    pub fn note_overdue(&mut self, route: usize, sent: Timestamp) {
        self.health[route].note_overdue(sent);
    }

    pub fn note_busy(&mut self, now: Timestamp, route: usize) {
        self.health[route].note_busy(now);
    }

    pub fn note_retry_sent(&mut self, route: usize) {
        self.health[route].retries += 1;
    }

    pub fn note_retry_ended(&mut self, route: usize) {
        self.health[route].retries -= 1;
    }

    /// The route for a new payment, unless none is connected.
    pub fn for_new(&mut self, now: Timestamp, via: Option<usize>) -> Option<usize> {
        let wanted = via.filter(|&route| route < self.health.len()).or_else(|| {
            self.unnamed = self.unnamed.wrapping_add(1);
            self.prefer.get((self.unnamed / RUN) as usize % self.prefer.len().max(1)).copied()
        })?;
        if self.health[wanted].standing(now) == Standing::Prompt {
            self.health[wanted].stand_in = None;
            let relief = self.health[wanted].crowding.divert();
            return relief
                .filter(|&route| self.health[route].standing(now) == Standing::Prompt)
                .or(Some(wanted));
        }
        let tolerated = self.tolerated(now);
        let suits = |health: &Health| health.standing(now) <= tolerated;
        let stand_in = self.health[wanted].stand_in.filter(|&route| self.is_connected(route));
        if let Some(route) = [wanted].into_iter().chain(stand_in).find(|&route| suits(&self.health[route])) {
            return Some(route);
        }
        let current = stand_in.unwrap_or(wanted);
        let since = self.health[current].troubled_since;
        let proven = self.next(|_, health| suits(health) && health.answered_up_to >= since);
        self.health[wanted].stand_in = proven.or(stand_in);
        proven.or(Some(current)).filter(|&route| self.is_connected(route))
    }

    /// A prompt route for a copy of `id`, which has been on `first` since `sent`. In a stall or an overload
    /// there is none, except for scouts.
    pub fn for_hedge(
        &mut self,
        now: Timestamp,
        id: PaymentId,
        first: usize,
        sent: Timestamp,
    ) -> Option<usize> {
        let is_prompt = |route, health: &Health| route != first && health.standing(now) == Standing::Prompt;
        let troubled_since = Some(self.health[first].troubled_since).filter(|&since| since > Timestamp::ZERO);
        let since = troubled_since.unwrap_or(sent).min(sent);
        let is_unusual = now.since(sent) >= self.caution.delay(now);
        if is_unusual
            && self.is_alone_in_trouble(now, first, sent)
            && let Some(proven) =
                self.next(|route, health| is_prompt(route, health) && health.answered_up_to >= since)
        {
            return Some(proven);
        }
        let in_vanguard =
            is_unusual && troubled_since.is_some_and(|since| (since..since + VANGUARD).contains(&sent));
        if !in_vanguard && now < self.next_scout {
            return None;
        }
        if !in_vanguard {
            // Each scout tries another route.
            self.turn += 1;
        }
        let route = self.next(is_prompt)?;
        self.next_scout = now + SCOUT_INTERVAL;
        if self.health[route].takes_probe(now, 2 * self.hedge_after) {
            self.health[route].probe = Some((id, now));
        }
        Some(route)
    }

    /// Whether to take a long-unanswered payment for lost. If no later one has fared better, it is more likely
    /// waiting for a quorum like the rest, and only scouts go again.
    pub fn presume_lost(&mut self, now: Timestamp, sent: Timestamp) -> bool {
        if self.prompt_up_to >= sent {
            return true;
        }
        let is_scout = now >= self.next_scout;
        if is_scout {
            self.next_scout = now + SCOUT_INTERVAL;
        }
        is_scout
    }

    /// A route with room for a retry. It is not the one that `failed` unless no other is connected, because
    /// a gateway can be prompt for everyone else and still drop this payment.
    pub fn for_retry(
        &mut self,
        now: Timestamp,
        failed: Option<usize>,
        may_have_votes: bool,
    ) -> Option<usize> {
        let tolerated = self.tolerated(now);
        let other = |route| Some(route) != failed;
        let any_other = (self.health.iter().enumerate())
            .any(|(route, health)| other(route) && health.standing(now) <= tolerated);
        let tolerated = if any_other { tolerated } else { Standing::Silent };
        let alone = self.connected() == 1;
        self.next(|route, health| {
            (alone || other(route)) && health.standing <= tolerated && health.has_room(now, may_have_votes)
        })
    }

    /// An avoided route that is due a copy of `id`, as its chance to show that it has recovered.
    pub fn for_probe(&mut self, now: Timestamp, id: PaymentId, taken: usize) -> Option<usize> {
        let due = |(route, health): &(usize, &mut Health)| {
            matches!(health.standing, Standing::Slow | Standing::Silent)
                && *route != taken
                && health.takes_probe(now, 2 * self.hedge_after)
        };
        let (route, health) = self.health.iter_mut().enumerate().find(due)?;
        health.probe = Some((id, now));
        Some(route)
    }

    /// Whether a route has stopped, or is very late while nearly all others are prompt. If it is only working through
    /// the same backlog as they are, copies would lengthen that.
    fn is_alone_in_trouble(&self, now: Timestamp, route: usize, sent: Timestamp) -> bool {
        let others = || self.health.iter().enumerate().filter(|&(other, _)| other != route);
        let count = |standing| others().filter(|(_, health)| health.standing(now) == standing).count();
        now.since(self.health[route].last_receipt_at) >= STOPPED
            || now.since(sent) >= self.hedge_after && count(Standing::Prompt) > 3 * count(Standing::Slow)
    }

    /// The most promising route to ease a `crowded` one. Among equals, it is the one that does so already.
    fn relief(&self, now: Timestamp, crowded: usize) -> Option<(usize, Prospect)> {
        let (crowding, routes) = (&self.health[crowded].crowding, self.health.len());
        let first = crowding.relief.unwrap_or(self.turn);
        let others = (first..first + routes)
            .map(|route| route % routes)
            .filter(|&route| route != crowded && self.health[route].standing(now) == Standing::Prompt);
        others
            .map(|route| (route, crowding.prospect(now, &self.health[route].crowding)))
            .min_by_key(|&(_, prospect)| prospect)
    }

    /// The worst standing that still gets traffic.
    fn tolerated(&self, now: Timestamp) -> Standing {
        let count = |worst| self.health.iter().filter(|health| health.standing(now) <= worst).count();
        match count(Standing::Slow) {
            0 => Standing::Silent,
            answering if 2 * count(Standing::Prompt) >= answering => Standing::Prompt,
            _ => Standing::Slow,
        }
    }

    /// The route that was last chosen if it still suits, and otherwise the next that does.
    fn next(&mut self, suits: impl Fn(usize, &Health) -> bool) -> Option<usize> {
        let routes = self.health.len();
        self.turn = (0..routes)
            .map(|step| (self.turn + step) % routes)
            .find(|&route| suits(route, &self.health[route]))?;
        Some(self.turn)
    }
}
