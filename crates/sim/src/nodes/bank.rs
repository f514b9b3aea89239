//! A process of the real bank: its decisions, its journal on a disk, a courier, a feed, and an operator who gives it orders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tallyline_bank::books::{Books, Entry, Fact, Memory};
use tallyline_bank::teller::{Action, Phase, Teller, Ticket};
use tallyline_payer::Now;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, ToGateway};
use tallyline_protocol::{Network, PaymentId, ValidatorIndex, ValidatorSet};
use tallyline_store::{Log, Options};
use tallyline_wallet::{CourierOptions, Dispatcher};

use super::dialer::Dialer;
use super::{Exit, Input, Node, decode, wallet};
use crate::address::Address;
use crate::banking::Banking;
use crate::context::Context;
use crate::dice::ms;
use crate::services::{Ledger, allowed_floor};

const CHORES_INTERVAL: Duration = ms(50);

pub(super) struct Bank {
    teller: Teller<Memory>,
    journal: Log,
    courier: Dispatcher,
    gateways: Dialer,
    /// The numbers of the orders that it has been given, and has yet to answer.
    orders: BTreeMap<Ticket, usize>,
    /// What its feed has brought: each receipt, and each void payment with its voters.
    heard: BTreeSet<(PaymentId, Option<Vec<ValidatorIndex>>)>,
    /// Until the network heals, how much of what is new each reading of the feed brings.
    feed_percent: u64,
    does_chores_at: Duration,
}

fn now(context: &Context) -> Now {
    Now { wall: context.wall(), steady: context.steady() }
}

fn confirmed(network: &Network, ledger: &Ledger, id: &PaymentId) -> Option<Fact> {
    let receipt = ledger.proof(id)?.into_receipt(network).ok()?;
    Some(Fact::Confirmed(Entry::new(network, &receipt.verify(network).ok()?, &receipt.payment().terms)))
}

impl From<tallyline_bank::Error> for Exit {
    fn from(error: tallyline_bank::Error) -> Self {
        Self::Stuck(error.to_string())
    }
}

impl Bank {
    /// Nothing tells it if its disk is an old one.
    pub fn start(context: &mut Context) -> Result<Self, Exit> {
        let scenario = context.scenario.clone();
        let (network, bank, routes) =
            (&scenario.network, scenario.banking().holder.bank, scenario.setting.gateways);
        let journal = Log::open(Arc::new(context.disk().clone()), Options { segment_bytes: 1 << 20 })?;
        let mut books = Books::open(Memory::default(), network.quorum(), bank)?;
        for number in 0..journal.next() {
            books.handle_fact(decode(&journal.reader().head(number)?))?;
        }
        books.poll_unsaved();
        let options =
            CourierOptions { seed: context.dice().seed(), stop_on_overlaps: false, ..Default::default() };
        Ok(Self {
            teller: {
                let mut teller = Teller::new(network.clone(), scenario.sample.bank_key(bank), books, true);
                teller.handle_opened();
                teller
            },
            journal,
            courier: Dispatcher::new(network.clone(), routes, options),
            gateways: Dialer::new(context, (0..routes).map(Address::Gateway)),
            orders: BTreeMap::new(),
            heard: BTreeSet::new(),
            feed_percent: context.dice().pick(&[3, 30, 100]),
            does_chores_at: context.now,
        })
    }

    fn do_chores(&mut self, context: &mut Context, banking: &Banking) -> Result<(), Exit> {
        let scenario = context.scenario.clone();
        let mut facts = self.read_feed(context, banking);
        let (services, holder) = (context.services(), &scenario.holders[0]);
        for account in banking.accounts().into_iter().filter(|_| holder.has_floors) {
            facts.push(Fact::Floor(account.key, allowed_floor(&account, &services.ledgers)));
        }
        let (handed_in, everyone) =
            (&services.books(holder).released, ValidatorSet::all(scenario.network.quorum()));
        facts.extend(handed_in.ranges().iter().map(|&range| Fact::Void(holder.account, range, everyone)));
        for mut fact in facts {
            if let Fact::Confirmed(entry @ Entry { by_bank: false, .. }) = &mut fact {
                context.judge().dated_by_bank(entry.id, entry.timestamp);
                entry.timestamp = banking.time_of_day(entry.timestamp);
            }
            self.teller.handle_fact(now(context), fact)?;
        }
        // The limit is not lifted to free a line that it has locked.
        let standing = self.teller.books.standing(&banking.holder.key)?;
        let is_locked = (standing.grant(self.teller.calendar().date(now(context))))
            .is_some_and(|grant| grant.limit.0 + 1 < standing.top().min(standing.ceiling()).0);
        let withheld = banking.controls.as_ref().filter(|_| is_locked).map(|it| it.lifting);
        if is_locked {
            self.teller.clear_line(banking.holder.key);
        }
        let time = context.now;
        for (number, order) in banking.orders.iter().enumerate().filter(|(_, order)| order.due <= time) {
            if withheld != Some(number)
                && !self.orders.values().any(|&given| given == number)
                && let Some(request) = context.judge().give_order(number)
            {
                context.trace(&(number, &request));
                self.orders
                    .insert(self.teller.handle_request(now(context), order.account.key, request)?, number);
            }
        }
        Ok(())
    }

    /// From one archive, or from the liars, whose proofs may have votes that are in no log.
    fn read_feed(&mut self, context: &mut Context, banking: &Banking) -> Vec<Fact> {
        let (scenario, mut dice) = (context.scenario.clone(), crate::dice::Dice::new(context.dice().seed()));
        let liars = context.is_in_reach(Address::Schemer).then_some(None);
        let sources = context.archives_in_reach().into_iter().map(Some).chain(liars);
        let Some(source) = dice.shuffled(sources).pop() else { return Vec::new() };
        let percent = if context.now < scenario.setting.heals_at { self.feed_percent } else { 100 };
        let (services, mut facts) = (context.services(), Vec::new());
        let ledger = source.map_or(&services.overheard, |archive| &services.ledgers[archive]);
        for account in banking.accounts() {
            for voted in
                ledger.all().filter(|it| [it.payment.terms.payer, it.payment.terms.payee].contains(&account))
            {
                if !self.heard.contains(&(voted.id, None))
                    && dice.percent(percent)
                    && let Some(fact) = confirmed(&scenario.network, ledger, &voted.id)
                {
                    self.heard.insert((voted.id, None));
                    facts.push(fact);
                }
            }
            for (id, votes) in ledger.voids(&account).map(|voted| (voted.id, ledger.void_votes(voted))) {
                if dice.percent(percent)
                    && self
                        .heard
                        .insert((id, Some(votes.endorsement.votes().map(|it| it.validator).collect())))
                {
                    facts.extend(votes.verify(&scenario.network).iter().map(Fact::from));
                }
            }
        }
        dice.shuffled(facts)
    }

    fn decide(&mut self, context: &mut Context, banking: &Banking) -> Result<(), Exit> {
        let scenario = context.scenario.clone();
        self.teller.advance(now(context), context.dice().bytes())?;
        let facts = self.teller.books.poll_unsaved();
        for fact in &facts {
            context.trace(fact);
            self.journal.append(&wire::encode(fact), &[])?;
        }
        if !facts.is_empty() {
            self.journal.sync()?;
        }
        self.teller.books.handle_saved(|_, _| {});
        while let Some(action) = self.teller.poll_action() {
            match action {
                Action::Send(terms) => {
                    let payment = terms.sign(&scenario.network, &scenario.sample.bank_key(terms.payer.bank));
                    self.courier.handle_submission(context.steady(), context.signed(payment), payment.into());
                }
                Action::Withdraw(id) => _ = self.courier.handle_withdrawal(id),
                Action::Answer(ticket, answer) => {
                    let number = self.orders.remove(&ticket).expect("an order is answered once");
                    context.trace(&(number, answer));
                    let mut standing = self.teller.books.standing(&banking.orders[number].account.key)?;
                    standing.generation = answer.ok().flatten().unwrap_or(standing.generation);
                    context.judge().answered_order(number, answer.map(drop), standing);
                }
            }
        }
        match self.teller.phase() {
            Phase::Starting => {}
            Phase::Superseded => return Err(Exit::Superseded),
            Phase::Started => {
                let standing = self.teller.books.standing(&banking.holder.key)?;
                let (now, read_until) = (now(context), context.judge().archived_until());
                let today = self.teller.calendar().today(now, &scenario.network, read_until);
                let books = context.services().books(&scenario.holders[0]);
                (books.shown, books.today) = (Some(standing), banking.time_of_day(today));
            }
        }
        Ok(())
    }
}

impl Node for Bank {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        wallet::hear_gateways(context, &mut self.gateways, &mut self.courier, input);
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        let scenario = context.scenario.clone();
        let banking = scenario.banking();
        if context.me.address != Address::Bank(0) && !banking.second.contains(&context.now) {
            return Ok(Some(banking.second.start).filter(|&start| start > context.now));
        }
        for delivery in self.courier.poll_deliveries() {
            self.teller.handle_delivery(now(context), delivery)?;
        }
        if self.does_chores_at <= context.now {
            self.does_chores_at = context.now + CHORES_INTERVAL;
            self.do_chores(context, banking)?;
        }
        self.decide(context, banking)?;
        self.courier.handle_timeout(context.steady());
        while let Some((route, attempt, payments)) = self.courier.poll_send() {
            self.gateways.send(context, route, &ToGateway::Submit(attempt, payments));
        }
        let timeouts = [self.courier.poll_timeout(), self.teller.poll_timeout()];
        Ok(timeouts
            .into_iter()
            .flatten()
            .map(|at| at.since(Sample::EPOCH))
            .chain([self.does_chores_at])
            .min())
    }
}
