//! An honest gateway. Its jobs finish late and out of order, as they do on real threads.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Forwarded, FromGateway, FromValidator, ToGateway};
use tallyline_protocol::{BundleRoot, ValidatorIndex, Vote};
use tallyline_relay::{Client, Dispatcher, Job, Origin, Output, SLACK, bundlers_of};

use super::dialer::{Dialer, News};
use super::{Exit, Input, Node, decode};
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::links::LinkId;
use crate::load::Costs;

pub(super) struct Gateway {
    relay: Dispatcher,
    validators: Dialer,
    /// The links to its bundlers, and their places in the network file.
    bundlers: (Dialer, Vec<usize>),
    newest_votes: BTreeMap<usize, (BundleRoot, Vote)>,
    jobs: Vec<(Duration, Job)>,
    /// When each link that has had no word since a submission gets a sign of life.
    signs_of_life: BTreeMap<LinkId, Duration>,
}

impl Gateway {
    pub fn start(context: &mut Context, place: usize) -> Self {
        let bundlers = bundlers_of(place);
        let scale = context.scenario.load.as_ref().map_or(1, |load| load.scale as usize);
        Self {
            relay: Dispatcher::at(context.scenario.network.clone(), place).scaled(scale),
            bundlers: (Dialer::new(context, bundlers.iter().copied().map(Address::Gateway)), bundlers),
            validators: Dialer::to_validators(context),
            newest_votes: BTreeMap::new(),
            jobs: Vec::new(),
            signs_of_life: BTreeMap::new(),
        }
    }

    fn handle_gateway(&mut self, context: &mut Context, other: usize, input: Input) {
        let now = context.steady();
        match self.bundlers.0.handle(context, input) {
            News::Up(_) => self.relay.handle_bundler_link(now, other, true),
            News::Down(_) => self.relay.handle_bundler_link(now, other, false),
            News::From(_, bytes) => self.relay.handle_bundler(now, other, decode(&bytes)),
            News::Other(link, bytes) => {
                let payments: Vec<Forwarded> = decode(&bytes);
                if payments.is_empty() {
                    return context.send(link, &FromGateway::Alive);
                }
                self.relay.handle_forwarded(now, other, link.0, payments);
            }
            News::Nothing => {}
        }
    }

    fn handle_validator(&mut self, context: &Context, peer: usize, message: FromValidator) {
        match &message {
            FromValidator::Welcome { .. } => {
                return self.relay.handle_connected(context.steady(), ValidatorIndex(peer as u16));
            }
            FromValidator::Answer(answer) => {
                self.newest_votes.extend(answer.vote.clone().map(|vote| (peer, (answer.bundle, vote))));
            }
            _ => {}
        }
        self.relay.handle_message(context.steady(), ValidatorIndex(peer as u16), message);
    }
}

/// Work for so many payments, which holds up the jobs.
fn charge(context: &mut Context, payments: usize, cost: fn(&Costs) -> Duration) {
    if let Some(load) = &context.scenario.load {
        context.compute(cost(&load.costs) * load.scale * payments as u32);
    }
}

fn done_at(context: &mut Context, job: &Job) -> Duration {
    let Some(load) = &context.scenario.load else { return context.now + context.dice().duration(ms(10)) };
    let (payments, votes) = job.size();
    let (costs, scale) = (load.costs, load.scale);
    context.compute(costs.payment * scale * payments as u32 + costs.vote * votes as u32) + costs.job
}

impl Node for Gateway {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        let (Input::Opened(link, _) | Input::Message(link, _) | Input::Closed(link)) = input;
        if let Address::Gateway(other) = context.peer(link) {
            self.handle_gateway(context, other, input);
            return Ok(());
        }
        match self.validators.handle(context, input) {
            News::Up(peer) => self.validators.greet(context, peer, self.newest_votes.get(&peer).cloned()),
            News::Down(peer) => self.relay.handle_disconnected(context.steady(), ValidatorIndex(peer as u16)),
            News::From(peer, bytes) => self.handle_validator(context, peer, decode(&bytes)),
            News::Other(link, bytes) => {
                let ToGateway::Submit(attempt, payments) = decode(&bytes);
                charge(context, payments.len(), |costs| costs.request);
                self.signs_of_life.entry(link).or_insert(context.now + SLACK);
                self.relay.handle_submit(
                    context.steady(),
                    Client { session: link.0, origin: Origin(link.0) },
                    attempt,
                    payments,
                );
            }
            News::Nothing => {}
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        let now = context.steady();
        for (_, job) in self.jobs.extract_if(.., |(due, _)| *due <= context.now) {
            self.relay.handle_done(now, job.run(context.amended()));
        }
        self.relay.handle_timeout(now);
        while let Some(job) = self.relay.poll_job(now) {
            self.jobs.push((done_at(context, &job), job));
        }
        while let Some(output) = self.relay.poll_output() {
            match output {
                Output::Send(validator, bytes) => {
                    if let Some(link) = self.validators.link(validator.as_usize()) {
                        context.send_payments(link, bytes.clone(), bytes.len());
                    }
                }
                Output::Forward(bundler, payments) => {
                    let (dialer, places) = &self.bundlers;
                    if let Some(link) =
                        places.iter().position(|&it| it == bundler).and_then(|it| dialer.link(it))
                    {
                        let bytes = wire::encode(&payments);
                        context.send_payments(link, bytes.clone(), bytes.len());
                    }
                }
                Output::Reply(session, reply) => {
                    if let FromGateway::Receipts(batch) = &reply
                        && !matches!(context.peer(LinkId(session)), Address::Gateway(_))
                    {
                        charge(context, batch.entries.len(), |costs| costs.receipt);
                    }
                    self.signs_of_life.remove(&LinkId(session));
                    context.send(LinkId(session), &reply);
                }
                Output::Measure(measure) if context.is_under_load() => context.meter().measures.push(measure),
                Output::Measure(_) | Output::Certified(_) => {}
            }
        }
        let due = self.signs_of_life.extract_if(.., |_, at| *at <= context.now).collect::<Vec<_>>();
        due.into_iter().for_each(|(link, _)| context.send(link, &FromGateway::Alive));
        let timeout = self.relay.poll_timeout().map(|at| at.since(Sample::EPOCH));
        Ok(self
            .jobs
            .iter()
            .map(|(due, _)| *due)
            .chain(self.signs_of_life.values().copied())
            .chain(timeout)
            .min())
    }
}
