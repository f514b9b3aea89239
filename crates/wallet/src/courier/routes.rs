//! Which route a payment takes, judged only by how each has answered so far.
//!
//! The danger is to mistake an overloaded network for a bad gateway, and stampede onto whichever one answered
//! last. So a route that is merely slow or busy is avoided only while at least half of them are prompt, which
//! at worst doubles the load on those. A silent route is avoided whenever any other is answering.

use std::time::Duration;

use tallyline_protocol::{PaymentId, Timestamp};

use super::CourierOptions;

/// How long a route is left alone after it says that it is busy.
const REST: Duration = Duration::from_millis(20);
/// How many payments in a row take one route, so that they share a frame.
const RUN: u64 = 64;
/// The bounds on how many retries may be unanswered on one route.
const WINDOW: std::ops::RangeInclusive<usize> = 64..=8192;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Prompt,
    Slow,
    Silent,
    Down,
}

#[derive(Clone, Debug)]
struct Health {
    standing: Standing,
    rests_until: Timestamp,
    last_receipt_at: Timestamp,
    /// When the newest payment that it has brought a receipt for was sent.
    answered_up_to: Timestamp,
    retries: usize,
    window: usize,
    probe: Option<(PaymentId, Timestamp)>,
}

impl Health {
    fn new(standing: Standing) -> Self {
        let never = Timestamp::ZERO;
        let (rests_until, last_receipt_at, answered_up_to) = (never, never, never);
        let window = *WINDOW.end();
        Self { standing, rests_until, last_receipt_at, answered_up_to, retries: 0, window, probe: None }
    }

    fn standing(&self, now: Timestamp) -> Standing {
        if now < self.rests_until { self.standing.max(Standing::Slow) } else { self.standing }
    }
}

#[derive(Debug)]
pub(super) struct Routes {
    health: Vec<Health>,
    prefer: Vec<usize>,
    hedge_after: Duration,
    unnamed: u64,
    turn: usize,
}

impl Routes {
    pub fn new(routes: usize, options: &CourierOptions) -> Self {
        let mut prefer: Vec<_> = options.prefer.iter().copied().filter(|&route| route < routes).collect();
        if prefer.is_empty() {
            prefer.extend(0..routes);
        }
        Self {
            health: vec![Health::new(Standing::Down); routes],
            prefer,
            hedge_after: options.hedge_after,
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

    pub fn note_connected(&mut self, route: usize) {
        self.health[route].standing = Standing::Prompt;
    }

    pub fn note_disconnected(&mut self, route: usize) {
        self.health[route] = Health { retries: self.health[route].retries, ..Health::new(Standing::Down) };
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
        health.standing = if prompt { Standing::Prompt } else { health.standing.min(Standing::Slow) };
        health.last_receipt_at = now;
        health.answered_up_to = health.answered_up_to.max(sent);
        health.window = (health.window + 1).min(*WINDOW.end());
        prompt
    }

    /// A payment is overdue. That counts against its route only if nothing sent later has been answered,
    /// since one contested payment is no fault of a gateway's.
    pub fn note_overdue(&mut self, route: usize, sent: Timestamp) {
        let health = &mut self.health[route];
        if health.answered_up_to < sent {
            let standing = if health.last_receipt_at < sent { Standing::Silent } else { Standing::Slow };
            health.standing = health.standing.max(standing);
        }
    }

    pub fn note_busy(&mut self, now: Timestamp, route: usize) {
        let health = &mut self.health[route];
        if now >= health.rests_until {
            health.rests_until = now + REST;
            health.window = (health.window / 2).max(*WINDOW.start());
        }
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
        let standing = self.health[wanted].standing(now);
        if standing == Standing::Prompt {
            return Some(wanted);
        }
        let tolerated = self.tolerated(now);
        if standing <= tolerated {
            return Some(wanted);
        }
        self.next(|_, health| health.standing(now) <= tolerated)
    }

    /// A prompt route other than `first`. In an overload there is none.
    pub fn for_hedge(&mut self, now: Timestamp, first: usize) -> Option<usize> {
        self.next(|route, health| route != first && health.standing(now) == Standing::Prompt)
    }

    /// A route with room for a retry. It is not the one that `failed` unless no other is connected, because
    /// a gateway can be prompt for everyone else and still drop this payment.
    pub fn for_retry(&mut self, now: Timestamp, failed: Option<usize>) -> Option<usize> {
        let tolerated = self.tolerated(now);
        let has_room = |health: &Health| now >= health.rests_until && health.retries < health.window;
        let other = |route| Some(route) != failed;
        let any_other = (self.health.iter().enumerate())
            .any(|(route, health)| other(route) && health.standing(now) <= tolerated);
        let tolerated = if any_other { tolerated } else { Standing::Silent };
        let alone = self.connected() == 1;
        self.next(|route, health| (alone || other(route)) && health.standing <= tolerated && has_room(health))
    }

    /// An avoided route that is due a copy of `id`, as its chance to show that it has recovered.
    pub fn for_probe(&mut self, now: Timestamp, id: PaymentId, taken: usize) -> Option<usize> {
        let due = |(route, health): &(usize, &mut Health)| {
            matches!(health.standing, Standing::Slow | Standing::Silent)
                && *route != taken
                && health.probe.is_none_or(|(_, sent)| now.since(sent) >= 2 * self.hedge_after)
        };
        let (route, health) = self.health.iter_mut().enumerate().find(due)?;
        health.probe = Some((id, now));
        Some(route)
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

    fn next(&mut self, suits: impl Fn(usize, &Health) -> bool) -> Option<usize> {
        let routes = self.health.len();
        self.turn = (1..=routes)
            .map(|step| (self.turn + step) % routes)
            .find(|&route| suits(route, &self.health[route]))?;
        Some(self.turn)
    }
}
