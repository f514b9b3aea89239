//! The payers who try one gateway first, behind one courier. Their payments are due whatever the answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Failure, FromGateway, ToGateway};
use tallyline_protocol::{Payment, PaymentId, SecretKey, Terms};
use tallyline_relay::ROUND;
use tallyline_wallet::{CourierOptions, Dispatcher, Outcome, Submission};

use super::dialer::{Dialer, News};
use super::{Exit, Input, Node, decode};
use crate::address::Address;
use crate::context::Context;
use crate::judge::Promise;
use crate::load::START;

/// Each fleet's ordinary payers.
const PAYERS: u64 = 256;

pub(super) struct Fleet {
    number: usize,
    courier: Dispatcher,
    gateways: Dialer,
    /// When each payment that is still to be made is due, and whether it goes by two gateways.
    due: VecDeque<(Duration, bool)>,
    /// Each payer's next payment.
    payers: BTreeMap<u64, (Terms, SecretKey)>,
    open: BTreeSet<u64>,
    /// Those whose votes validators have forgotten. Their payers keep asking an archive, which has a receipt once a quorum has voted.
    at_archives: Vec<(PaymentId, u64)>,
    /// The routes that have unread replies, next in turn first.
    replies: VecDeque<(usize, VecDeque<FromGateway>)>,
    /// The reply whose votes are being checked, with when that is done and its route.
    checking: Option<(Duration, usize, FromGateway)>,
}

impl Fleet {
    pub fn start(context: &mut Context, number: usize) -> Self {
        let scenario = context.scenario.clone();
        let (load, routes) = (scenario.load(), scenario.setting.gateways);
        let weights: u32 = load.gateways.iter().map(|gateway| gateway.weight).sum();
        let share = f64::from(load.gateways[number].weight) / f64::from(weights * load.scale);
        let lag = number as f64 / routes as f64;
        let (mut due, mut start) = (Vec::new(), START);
        for phase in &load.phases {
            let count = (f64::from(phase.payments_per_s) * phase.lasts.as_secs_f64() * share).round() as u32;
            for place in 0..count {
                let dice = context.dice();
                let after = if load.is_even {
                    phase.lasts.mul_f64((f64::from(place) + lag) / f64::from(count))
                } else {
                    dice.up_to(phase.lasts)
                };
                due.push((start + after, dice.percent(phase.twice_percent)));
            }
            start += phase.lasts;
        }
        due.sort_unstable();
        let options = CourierOptions {
            prefer: vec![number],
            seed: number as u64,
            compares_routes: !load.wallets_are_alone,
            // Only a load generator waits for a second gateway to say "overlaps". A wallet asks the archives on the first one's word.
            stop_on_overlaps: !load.wallets_are_alone,
            ..Default::default()
        };
        Self {
            number,
            courier: Dispatcher::new(scenario.network.clone(), routes, options),
            gateways: Dialer::new(context, (0..routes).map(Address::Gateway)),
            due: due.into(),
            payers: BTreeMap::new(),
            open: BTreeSet::new(),
            at_archives: Vec::new(),
            replies: VecDeque::new(),
            checking: None,
        }
    }

    /// The busy payer has a stretch of its line for each fleet.
    fn sign(&mut self, context: &mut Context) -> Payment {
        let scenario = context.scenario.clone();
        let (sample, number) = (&scenario.sample, self.number as u64);
        let (payer, offset) = match context.dice().percent(scenario.load().busy_payer_percent) {
            true => (1, number << 20),
            false => ((1 + number) * PAYERS + context.dice().roll(0..=PAYERS - 1), 0),
        };
        let (terms, key) = self
            .payers
            .entry(payer)
            .or_insert_with(|| (sample.run_payment(payer, 0, offset, 1).terms, sample.wallet(payer)));
        let payment = terms.sign(&sample.network, key);
        terms.offset.0 += 1;
        payment
    }

    fn pay(&mut self, context: &mut Context, due: Duration, twice: bool) {
        let payment = self.sign(context);
        let id = payment.id(&context.scenario.network);
        let tag = context.meter().due(self.number, due) as u64;
        self.open.insert(tag);
        self.courier.handle_submission(context.steady(), id, Submission { tag, ..payment.into() });
        if twice {
            let routes = context.scenario.setting.gateways;
            let via = Some((self.number + 1 + context.dice().index(routes - 1)) % routes);
            self.courier.handle_submission(context.steady(), id, Submission { tag, via, ..payment.into() });
        }
    }

    /// Routes take turns, as their tasks do.
    fn check_replies(&mut self, context: &mut Context) {
        loop {
            if let Some((_, route, reply)) = self.checking.take_if(|(done_at, ..)| *done_at <= context.now) {
                self.handle_reply(context, route, reply);
            }
            let None = self.checking else { return };
            let Some((route, mut replies)) = self.replies.pop_front() else { return };
            let reply = replies.pop_front().expect("no route waits with nothing");
            self.replies.extend((!replies.is_empty()).then_some((route, replies)));
            let votes = match &reply {
                FromGateway::Receipts(batch) if !self.courier.awaits(batch) => {
                    self.courier.handle_alive(route);
                    continue;
                }
                FromGateway::Receipts(batch) => {
                    batch.certificates.iter().map(|it| it.votes.len() as u32).sum()
                }
                _ => 0,
            };
            self.checking = Some((context.compute(context.scenario.load().costs.vote * votes), route, reply));
        }
    }

    fn handle_reply(&mut self, context: &mut Context, route: usize, reply: FromGateway) {
        let now = context.now;
        match reply {
            FromGateway::Failed(failures) => {
                let busy = failures.iter().filter(|(_, failure)| matches!(failure, Failure::Busy { .. }));
                context.meter().work(now).busy += busy.count() as u64;
                self.courier.handle_failures(context.steady(), route, failures)
            }
            FromGateway::Alive | FromGateway::Outage(_) | FromGateway::Deaths(_) => {
                self.courier.handle_alive(route)
            }
            FromGateway::Receipts(batch) => match batch.clone().verify(&context.scenario.network) {
                Ok(batch) => self.courier.handle_receipts(context.steady(), route, &Arc::new(batch)),
                // An edge passes on a forger's receipts until it has found that out. A courier then ends its link to the edge.
                Err(_) if context.scenario.load().has_forging_gateway() => {
                    self.gateways.hang_up(context, route);
                    self.replies.retain(|(its, _)| *its != route);
                    self.courier.handle_disconnected(context.steady(), route);
                }
                Err(error) => context.judge().require(false, Promise::P1, || format!("bad receipt: {error}")),
            },
        }
    }
}

impl Node for Fleet {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        match self.gateways.handle(context, input) {
            News::Up(route) => self.courier.handle_connected(context.steady(), route),
            News::Down(route) => self.courier.handle_disconnected(context.steady(), route),
            News::From(route, bytes) => match self.replies.iter_mut().find(|(its, _)| *its == route) {
                Some((_, replies)) => replies.push_back(decode(&bytes)),
                None => self.replies.push_back((route, [decode(&bytes)].into())),
            },
            News::Other(..) | News::Nothing => {}
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        let now = context.now;
        self.check_replies(context);
        while let Some((due, twice)) = self.due.pop_front_if(|(due, _)| *due <= now) {
            self.pay(context, due, twice);
        }
        self.courier.handle_timeout(context.steady());
        while let Some((route, attempt, payments)) = self.courier.poll_send() {
            let (work, count) = (context.meter().work(now), payments.len() as u64);
            work.sent += count;
            work.sent_elsewhere += if route == self.number { 0 } else { count };
            if context.scenario.load().wallets_are_alone {
                // HTTP has no signs of life, so no route is ever found silent.
                self.courier.handle_alive(route);
            }
            self.gateways.send(context, route, &ToGateway::Submit(attempt, payments));
        }
        for delivery in self.courier.poll_deliveries() {
            match delivery.outcome {
                Outcome::Overlaps | Outcome::Contested => self.at_archives.push((delivery.id, delivery.tag)),
                outcome if outcome.is_final() && self.open.remove(&delivery.tag) => context.meter().ended(
                    delivery.tag as usize,
                    matches!(outcome, Outcome::Confirmed(_)),
                    now,
                ),
                _ => {}
            }
        }
        let meter = context.meter();
        for (id, tag) in Vec::from_iter(self.at_archives.extract_if(.., |(id, _)| meter.has_quorum(id))) {
            if self.open.remove(&tag) {
                self.courier.handle_withdrawal(id);
                meter.work(now).from_archives += 1;
                meter.ended(tag as usize, true, now);
            }
        }
        let inquiry = self.at_archives.first().map(|_| now + ROUND);
        let timeout = self.courier.poll_timeout().map(|at| at.since(Sample::EPOCH));
        let queued = [self.due.front().map(|due| due.0), self.checking.as_ref().map(|reply| reply.0)];
        Ok(queued.into_iter().flatten().chain(timeout).chain(inquiry).min())
    }
}
