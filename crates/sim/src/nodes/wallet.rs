//! Every scripted payer, behind one courier. After a restart it sends again whatever has no receipt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{FromGateway, ToGateway};
use tallyline_protocol::{Choice, Confirmation, PaymentId, ProofError, Range, Round, Terms};
use tallyline_wallet::{
    Confirmed, CourierOptions, Delivery, Dispatcher, Outcome, Submission, VerifiedDeaths, retry,
};

use super::dialer::{Dialer, News};
use super::{Exit, Input, Node, decode};
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::judge::Promise;
use crate::scenario::READERS;
use crate::traffic::{BUSY_PAYER, Kind};

pub(super) struct Wallet {
    courier: Dispatcher,
    /// The routes, and then the readers, who are shown some receipts.
    peers: Dialer,
    routes: usize,
    /// Indexes into the scenario's payments, by when to submit them.
    due: BTreeSet<(Duration, usize)>,
    resends_from: Duration,
}

/// Verifies a gateway's reply, and gives it to a courier.
pub(super) fn take_reply(
    context: &Context,
    courier: &mut Dispatcher,
    route: usize,
    reply: FromGateway,
) -> Result<(), ProofError> {
    let (network, now) = (&context.scenario.network, context.steady());
    match reply {
        FromGateway::Failed(failures) => courier.handle_failures(now, route, failures),
        FromGateway::Alive | FromGateway::Outage(_) => courier.handle_alive(route),
        FromGateway::Receipts(batch) => {
            courier.handle_receipts(now, route, &Arc::new(batch.verify(network)?))
        }
        FromGateway::Deaths(batch) => {
            courier.handle_deaths(now, route, &Arc::new(VerifiedDeaths::new(network, batch)?))
        }
    }
    Ok(())
}

/// Gives a courier what happens on its links to the honest gateways.
pub(super) fn hear_gateways(
    context: &mut Context,
    gateways: &mut Dialer,
    courier: &mut Dispatcher,
    input: Input,
) {
    match gateways.handle(context, input) {
        News::Up(route) => courier.handle_connected(context.steady(), route),
        News::Down(route) => courier.handle_disconnected(context.steady(), route),
        News::From(route, bytes) => {
            let taken = take_reply(context, courier, route, decode(&bytes));
            context.judge().require(taken.is_ok(), Promise::P1, || format!("gateway {route} sent {taken:?}"));
        }
        News::Other(..) | News::Nothing => {}
    }
}

/// Gateways bring only the receipts of round 0, and a payer asks an archive for the others.
fn later_receipt(context: &mut Context, id: &PaymentId) -> Option<Confirmation> {
    let scenario = context.scenario.clone();
    let (network, ledger) = (&scenario.network, &context.services().ledgers[0]);
    let votes = &ledger.get(id)?.all;
    let later = || votes.counts().map(|count| count.round).filter(|&round| round > Round::FIRST);
    // The archive may also have one of round 0, with a yes that a liar denies to gateways. A payer may need that only if an
    // honest validator's first yes came in a later round, since that bars its yes in round 0.
    let first = votes.voters(Round::FIRST, Choice::Yes);
    let is_barred = |voter| !first.contains(voter) && !scenario.setting.liars.contains(&voter);
    let needs_first = later().any(|round| votes.voters(round, Choice::Yes).iter().any(is_barred));
    later().chain(needs_first.then_some(Round::FIRST)).find_map(|round| {
        ledger.attempt(id, round, Choice::Yes).into_receipt(network).ok()?.verify(network).ok()
    })
}

impl Wallet {
    pub fn start(context: &mut Context) -> Self {
        let scenario = context.scenario.clone();
        let mut peers: Vec<_> = (0..scenario.setting.gateways).map(Address::Gateway).collect();
        if scenario.setting.only_victims.is_none() && context.dice().percent(40) {
            peers.push(Address::Rogue);
        }
        let routes = peers.len();
        peers.extend((0..READERS).map(Address::Reader));
        let due = (scenario.payments.iter().enumerate())
            .filter(|(_, planned)| !planned.by_rogue && !context.judge().has_receipt(&planned.id))
            .map(|(index, planned)| (planned.due, index))
            .collect();
        let options = CourierOptions { seed: context.dice().roll(0..=9), ..CourierOptions::default() };
        let courier = Dispatcher::new(scenario.network.clone(), routes, options);
        Self { courier, peers: Dialer::new(context, peers), routes, due, resends_from: Duration::ZERO }
    }

    fn handle_reply(&mut self, context: &mut Context, route: usize, reply: FromGateway) {
        if let Err(error) = take_reply(context, &mut self.courier, route, reply) {
            let is_rogue = route == context.scenario.setting.gateways;
            let detail = || format!("honest gateway {route} sent a bad proof: {error}");
            context.judge().require(is_rogue, Promise::P1, detail);
            self.peers.hang_up(context, route);
            self.courier.handle_disconnected(context.steady(), route);
        }
    }

    fn submit(&mut self, context: &mut Context, index: usize) {
        let planned = context.scenario.payments[index];
        // Some go by two routes at once.
        for _ in 0..context.dice().pick(&[1, 1, 1, 2]) {
            let via = Some(context.dice().index(self.routes));
            let submission =
                Submission { payment: planned.payment, tag: index as u64, via, age: Duration::ZERO };
            self.courier.handle_submission(context.steady(), planned.id, submission);
        }
    }

    fn handle_delivery(&mut self, context: &mut Context, Delivery { tag, id, outcome }: Delivery) {
        let (kind, now) = (context.scenario.payments[tag as usize].kind, context.now);
        match outcome {
            Outcome::Confirmed(confirmed) => self.handle_confirmed(context, &confirmed),
            Outcome::Invalid(reason) => {
                let detail = || format!("valid {id:?} was given up because {reason}");
                context.judge().require(kind == Kind::Invalid, Promise::Liveness, detail);
            }
            // An overlap is only a hint, so ask the archive.
            Outcome::Overlaps if kind.must_confirm() && !context.judge().is_settled(&id) => {
                self.due.retain(|&(_, index)| index != tag as usize);
                match later_receipt(context, &id) {
                    Some(confirmation) => context.judge().receipt(confirmation, now),
                    None => _ = self.due.insert((now + ms(500), tag as usize)),
                }
            }
            Outcome::Overlaps | Outcome::Contested | Outcome::Overdue | Outcome::Barred(_) => {}
            Outcome::Dead(_) => context.judge().called_dead(Address::Wallet, id),
            Outcome::Holes { route, holes } => self.fill_holes(context, route, &holes),
        }
    }

    /// Only one payer ever has so many holes, though a liar may say so of any. It cancels those that it has spent.
    fn fill_holes(&mut self, context: &mut Context, route: usize, holes: &[Range]) {
        context.judge().count("refusals for holes");
        if context.now < self.resends_from {
            return;
        }
        self.resends_from = context.now + retry::SILENCE;
        let (scenario, mut cancels) = (context.scenario.clone(), Vec::new());
        for planned in scenario.payments.iter().filter(|it| it.kind == Kind::Riddled) {
            let terms = planned.payment.terms;
            if context.judge().is_settled(&planned.id)
                && holes.iter().any(|hole| hole.overlaps(&terms.range()))
            {
                let cancel = Terms { payee: terms.payer, ..terms };
                cancels.push(cancel.sign(&scenario.network, &scenario.sample.wallet(BUSY_PAYER)));
            }
        }
        cancels.iter().for_each(|&cancel| _ = context.signed(cancel));
        self.courier.handle_resend(route, cancels);
    }

    fn handle_confirmed(&mut self, context: &mut Context, confirmed: &Confirmed) {
        let (network, now) = (context.scenario.network.clone(), context.now);
        context.judge().receipt(confirmed.confirmation(), now);
        if context.dice().percent(25) {
            let receipt = confirmed.receipt(&network);
            match receipt.verify(&network) {
                Ok(confirmation) => context.judge().receipt(confirmation, now),
                Err(error) => context.judge().require(false, Promise::P1, || format!("bad receipt: {error}")),
            }
            let reader = self.routes + context.dice().index(READERS);
            self.peers.send(context, reader, &receipt);
        }
    }
}

impl Node for Wallet {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        match self.peers.handle(context, input) {
            News::Up(route) if route < self.routes => self.courier.handle_connected(context.steady(), route),
            News::Down(route) if route < self.routes => {
                self.courier.handle_disconnected(context.steady(), route)
            }
            News::From(route, bytes) => self.handle_reply(context, route, decode(&bytes)),
            _ => {}
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        while let Some(&(_, index)) = self.due.first().filter(|(due, _)| *due <= context.now) {
            self.due.pop_first();
            self.submit(context, index);
        }
        self.courier.handle_timeout(context.steady());
        while let Some((route, attempt, payments)) = self.courier.poll_send() {
            self.peers.send(context, route, &ToGateway::Submit(attempt, payments));
        }
        self.courier
            .poll_deliveries()
            .into_iter()
            .for_each(|delivery| self.handle_delivery(context, delivery));
        let timeout = self.courier.poll_timeout().map(|at| at.since(Sample::EPOCH));
        Ok(self.due.first().map(|(due, _)| *due).into_iter().chain(timeout).min())
    }
}
