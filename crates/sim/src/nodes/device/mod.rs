//! A holder's device: the real wallet's decisions, its log on a disk, a courier, and a caller who wants bills paid.

mod questions;
mod till;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tallyline_payer::{Action, Bill, Declined, Entry, Fate, Now, Paid, Payer, Settlement, Task, Ticket};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, ToGateway};
use tallyline_protocol::{Amount, Payment, PaymentId, ProofFile, Reference, Retry};
use tallyline_store::{Log, Options};
use tallyline_wallet::{CourierOptions, Delivery, Dispatcher, Outcome, Submission};

use self::questions::{Asker, Reply};
use self::till::Till;
use super::dialer::Dialer;
use super::{Exit, Input, Node, decode, wallet};
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::holders::{Holder, LANDLORD};
use crate::judge::Promise;
use crate::plots::Plot;

const CHORES_INTERVAL: Duration = ms(250);
/// So many bills of one cent come before the one that empties the account.
const SMALL_BILLS: usize = 4;

pub(super) struct Device {
    number: usize,
    memory: Memory,
    log: Log,
    courier: Dispatcher,
    gateways: Dialer,
    does_chores_at: Duration,
}

/// All that a copy of the running process has, apart from its disk and its links.
#[derive(Clone)]
pub(crate) struct Memory {
    payer: Payer,
    /// The bills that the caller is going to ask for, by when.
    due: BTreeSet<(Duration, usize)>,
    errands: BTreeMap<Ticket, Errand>,
    with_courier: BTreeMap<PaymentId, Payment>,
    /// With when each arrives.
    replies: Vec<(Duration, Reply)>,
    /// For each honest archive, the next entry of the log whose proof it is to be handed.
    handed_in: Vec<u64>,
    /// How many bills it has paid to empty the account.
    last_bills: usize,
    till: Till,
}

/// Why the caller gave the wallet a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Errand {
    Bill(usize),
    PayBack(PaymentId),
    Emptying,
}

fn now(context: &Context) -> Now {
    Now { wall: context.wall(), steady: context.steady() }
}

/// An entry, its proof, and whether it was saved after a surprise.
fn read(log: &Log, number: u64) -> Result<(Entry, Option<ProofFile>, bool), Exit> {
    Ok(decode(&log.reader().head(number)?))
}

/// When a device is asked for which of its holder's bills.
fn asks(holder: &Holder, device: usize) -> impl Iterator<Item = (Duration, usize)> {
    let all = holder
        .bills
        .iter()
        .enumerate()
        .flat_map(|(number, bill)| bill.asks.iter().map(move |ask| (number, ask)));
    all.filter_map(move |(number, &(asked, at))| (asked == device).then_some((at, number)))
}

impl Memory {
    /// Nothing tells the wallet if its disk is an old one. A caller cannot ask again for a payment that has no reference.
    fn replay(context: &mut Context, holder: &Holder, device: usize, log: &Log) -> Result<Self, Exit> {
        let scenario = context.scenario.clone();
        let mut payer =
            Payer::new(scenario.network.clone(), holder.account, scenario.sample.wallet(holder.wallet));
        for number in 0..log.next() {
            payer.replay(&read(log, number)?.0).expect("it saved that entry");
        }
        if context.dice().percent(50) {
            payer.handle_resume(now(context));
        }
        let is_due = |&(at, bill): &(_, usize)| holder.bills[bill].has_reference() || at > context.now;
        let due = asks(holder, device).filter(is_due).collect();
        let (errands, with_courier, replies, last_bills, till) = Default::default();
        let handed_in = vec![0; scenario.setting.honest_archives];
        Ok(Self { payer, due, errands, with_courier, replies, handed_in, last_bills, till })
    }

    fn unanswered(&self) -> BTreeSet<usize> {
        let asked = self
            .errands
            .values()
            .filter_map(|it| if let Errand::Bill(number) = it { Some(*number) } else { None });
        self.due.iter().map(|&(_, number)| number).chain(asked).collect()
    }

    fn begin(&mut self, context: &Context, errand: Errand, task: Task) {
        context.trace(&errand);
        self.errands.insert(self.payer.handle_task(now(context), task), errand);
    }
}

impl Device {
    pub fn start(context: &mut Context, number: usize) -> Result<Self, Exit> {
        let scenario = context.scenario.clone();
        let (holder, routes) = (scenario.holder_of(number), scenario.setting.gateways);
        let log = Log::open(Arc::new(context.disk().clone()), Options { segment_bytes: 1 << 20 })?;
        let mut memory =
            context.take_memory().map_or_else(|| Memory::replay(context, holder, number, &log), Ok)?;
        // A copy of another device goes on with that one's caller, unless it has its own.
        if scenario.plot == Some(Plot::Clone) {
            memory.due.retain(|&(at, _)| at <= context.now);
            memory.due.extend(asks(holder, number).filter(|&(at, _)| at > context.now));
        }
        context.judge().device_started(number, memory.unanswered());
        if holder.is_shop() {
            context.judge().till_started(number);
        }
        let options = CourierOptions {
            seed: number as u64,
            stop_on_overlaps: false,
            tells_overdue: true,
            ..Default::default()
        };
        let mut courier = Dispatcher::new(scenario.network.clone(), routes, options);
        for (&id, &payment) in &memory.with_courier {
            courier.handle_submission(context.steady(), id, payment.into());
        }
        let gateways = Dialer::new(context, (0..routes).map(Address::Gateway));
        Ok(Self { number, memory, log, courier, gateways, does_chores_at: context.now })
    }

    fn handle_delivery(&mut self, context: &mut Context, Delivery { id, outcome, .. }: Delivery) {
        let (network, payer) = (context.scenario.network.clone(), &mut self.memory.payer);
        let fate = match outcome {
            Outcome::Confirmed(it) => {
                Fate::Paid(Paid { receipt: it.receipt(&network), confirmation: it.confirmation() })
            }
            Outcome::Dead(dead) => Fate::Dead(dead.proof(&network)),
            Outcome::Barred(_) => return,
            Outcome::Overdue => return payer.handle_overdue(now(context), id),
            Outcome::Contested | Outcome::Overlaps => return payer.handle_refusal(now(context), id),
            Outcome::Holes { route, holes } => {
                context.judge().count("devices refused for holes");
                return payer.handle_holes(now(context), route, &holes);
            }
            Outcome::Invalid(reason) => panic!("a wallet has signed {id:?}, and {reason}"),
        };
        self.memory.with_courier.remove(&id);
        questions::show_judge(context, &fate);
        payer.handle_fate(now(context), fate);
    }

    fn do_chores(&mut self, context: &mut Context, holder: &Holder) {
        if holder.is_shop() {
            for (original, task) in self.memory.till.look(context, self.number, holder) {
                // A real till first gets an allowance that includes the payment.
                let scenario = context.scenario.clone();
                if let Some(allowance) = context.services().allowance(&scenario, holder) {
                    self.memory.payer.handle_allowance(allowance);
                }
                self.memory.begin(context, Errand::PayBack(original), task);
            }
        }
        // A dishonest gateway answers with whatever proof it can make.
        if context.is_in_reach(Address::Schemer) {
            for id in self.memory.with_courier.keys() {
                if let Some(fate) =
                    context.dice().percent(40).then(|| Asker { context, holder }.liars_proof(*id)).flatten()
                {
                    self.memory.payer.handle_fate(now(context), fate);
                }
            }
        }
        self.empty_account(context, holder);
    }

    fn empty_account(&mut self, context: &mut Context, holder: &Holder) {
        if self.number == holder.devices.start
            && !self.memory.errands.values().any(|errand| *errand == Errand::Emptying)
            && let Some(left) = context.judge().left_to_empty(holder)
        {
            let amount = if self.memory.last_bills < SMALL_BILLS { Amount(1) } else { left };
            let reference =
                Reference::new(format!("last {}", self.memory.last_bills).as_bytes()).expect("it is short");
            let bill = Bill::new(context.scenario.sample.account(LANDLORD), amount, reference);
            self.memory.begin(context, Errand::Emptying, Task::Pay(bill));
        }
    }

    /// Says whether the wallet did anything.
    fn decide(&mut self, context: &mut Context, holder: &Holder) -> Result<bool, Exit> {
        self.memory.payer.advance(now(context), context.dice().bytes());
        let (records, is_surprised) = (self.memory.payer.poll_unsaved(), self.memory.payer.poll_surprise());
        for record in &records {
            context.trace(&record.entry);
            self.log.append(&wire::encode(&(&record.entry, &record.proof, is_surprised)), &[])?;
        }
        let mut has_acted = !records.is_empty();
        if has_acted {
            self.log.sync()?;
            self.memory.payer.handle_saved(self.log.next());
        }
        while let Some(action) = self.memory.payer.poll_action() {
            has_acted = true;
            self.perform(context, holder, action)?;
        }
        Ok(has_acted)
    }

    fn perform(&mut self, context: &mut Context, holder: &Holder, action: Action) -> Result<(), Exit> {
        context.trace(&action);
        let arrival = context.now + context.scenario.setting.latency + context.dice().duration(ms(100));
        let mut asker = Asker { context, holder };
        match action {
            Action::Send { payment, age, .. } => {
                let (id, payment) = (context.signed(*payment), *payment);
                self.memory.with_courier.insert(id, payment);
                self.courier.handle_submission(context.steady(), id, Submission { age, ..payment.into() });
            }
            Action::Withdraw(id) => {
                self.memory.with_courier.remove(&id);
                self.courier.handle_withdrawal(id);
            }
            Action::Fill { route, cancels } => {
                cancels.iter().for_each(|&cancel| _ = context.signed(cancel));
                self.courier.handle_resend(route, cancels);
            }
            Action::Inquire(inquiry) => self.memory.replies.push((arrival, asker.inquire(*inquiry))),
            Action::List(question) => self.memory.replies.push((arrival, asker.list(question))),
            Action::AskBank { .. } => self.memory.replies.push((arrival, asker.ask_bank())),
            Action::AskNews => self.memory.replies.push((arrival, asker.ask_news())),
            // No simulated bill is corrected after a pay-back.
            Action::AskReturned(terms) => {
                self.memory.payer.handle_returned(terms.id(&context.scenario.network), Some(false))
            }
            Action::HandToBank(numbers) => {
                for number in numbers {
                    read(&self.log, number)?.1.into_iter().for_each(|proof| asker.hand_to_bank(proof));
                }
            }
            Action::Answered(ticket, answer) => self.handle_answer(context, holder, ticket, answer),
            Action::Signed(..) | Action::Ended(_) => {}
        }
        Ok(())
    }

    fn handle_answer(
        &mut self,
        context: &mut Context,
        holder: &Holder,
        ticket: Ticket,
        answer: Result<Option<PaymentId>, Declined>,
    ) {
        let errand = self.memory.errands.remove(&ticket).expect("a task is answered once");
        if let Ok(Some(id)) = answer {
            let (me, now) = (context.me.address, context.now);
            context.judge().finished_task(me, now, id);
        }
        match (errand, answer) {
            (Errand::Bill(number), Ok(Some(id))) => {
                context.judge().answered_bill(self.number, number, Some(id))
            }
            (Errand::Bill(number), Err(Declined::Expired | Declined::TooLate | Declined::Dead(..))) => {
                context.judge().answered_bill(self.number, number, None)
            }
            (Errand::Bill(number), Err(refusal)) if refusal.retry() != Retry::No => {
                self.memory.due.insert((context.now + CHORES_INTERVAL, number));
            }
            (Errand::PayBack(_), Ok(_)) => {}
            (Errand::PayBack(original), Err(_)) => self.memory.till.handle_declined(original),
            (Errand::Emptying, Ok(_)) => {
                self.memory.last_bills += 1;
                self.empty_account(context, holder);
            }
            (Errand::Emptying, Err(refusal)) if refusal.retry() != Retry::No => {}
            (errand, answer) => context
                .judge()
                .require(false, Promise::BillPaidOnce, || format!("{errand:?} ends in {answer:?}")),
        }
    }

    /// It hands in less than a real wallet: only what surprised it, and nothing at a checkup. No delivery node does the rest, so every
    /// scenario is one in which the gateways hide all bundles from those.
    fn hand_in(&mut self, context: &mut Context, holder: &Holder) -> Result<(), Exit> {
        let (network, mut verified) = (context.scenario.network.clone(), BTreeMap::new());
        for (archive, next) in self.memory.handed_in.iter_mut().enumerate() {
            while *next < self.log.next() && context.is_in_reach(Address::archive(archive)) {
                if let (_, Some(proof), true) = read(&self.log, *next)? {
                    match verified
                        .entry(*next)
                        .or_insert_with(|| Settlement::verify(&network, &holder.account, proof))
                    {
                        Some(Settlement::Spent(paid)) => context.hand_in_receipt(archive, &paid.receipt),
                        Some(Settlement::Released(release, proof)) => {
                            context.services().ledgers[archive].add_release(release.clone(), proof)
                        }
                        None => {}
                    }
                }
                *next += 1;
            }
        }
        Ok(())
    }
}

impl Node for Device {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        wallet::hear_gateways(context, &mut self.gateways, &mut self.courier, input);
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        let scenario = context.scenario.clone();
        let holder = scenario.holder_of(self.number);
        self.courier
            .poll_deliveries()
            .into_iter()
            .for_each(|delivery| self.handle_delivery(context, delivery));
        for (_, reply) in self.memory.replies.extract_if(.., |(arrival, _)| *arrival <= context.now) {
            context.trace(&reply);
            reply.deliver(&mut self.memory.payer, now(context));
        }
        for (_, number) in
            self.memory.due.extract_if(..=(context.now, usize::MAX), |_| true).collect::<Vec<_>>()
        {
            self.memory.begin(context, Errand::Bill(number), Task::Pay(holder.bills[number].wanted));
        }
        if self.does_chores_at <= context.now {
            self.does_chores_at = context.now + CHORES_INTERVAL;
            self.hand_in(context, holder)?;
            self.do_chores(context, holder);
        }
        while self.decide(context, holder)? {}
        self.courier.handle_timeout(context.steady());
        while let Some((route, attempt, payments)) = self.courier.poll_send() {
            self.gateways.send(context, route, &ToGateway::Submit(attempt, payments));
        }
        let timeouts = [self.courier.poll_timeout(), self.memory.payer.poll_timeout()];
        let timeouts = timeouts.into_iter().flatten().map(|at| at.since(Sample::EPOCH));
        let arrivals =
            self.memory.replies.iter().map(|(at, _)| *at).chain(self.memory.due.first().map(|(at, _)| *at));
        Ok(timeouts.chain(arrivals).chain([self.does_chores_at]).min())
    }

    fn memory(&self) -> Option<Memory> {
        Some(self.memory.clone())
    }
}
