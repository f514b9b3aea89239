//! A holder's device: the real wallet's decisions, its log on a disk, and a courier.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, FromGateway, ToGateway};
use tallyline_protocol::{Allowance, DeathProof, Endorsement, PaymentId, ProofFile, Receipt};
use tallyline_store::{FaultyDisk, Log, Options};
use tallyline_wallet::{
    CourierOptions, Declined, Dispatcher, Entry, Fate, Identity, Outcome, Paid, PaymentState, Wait,
    WalletState,
};

use super::dialer::{Dialer, News};
use super::{Exit, Input, Node, decode};
use crate::context::Context;
use crate::dice::ms;
use crate::host::Address;

const INQUIRY_INTERVAL: Duration = ms(250);

pub(super) struct Device {
    number: usize,
    wallet: WalletState,
    log: Log,
    courier: Dispatcher,
    /// The gateways, and then the archive.
    peers: Dialer,
    with_courier: BTreeSet<PaymentId>,
    /// The bills that it has yet to call paid, by when it is asked for each.
    unpaid: BTreeSet<(Duration, usize)>,
    inquires_at: Duration,
}

fn open_log(disk: &FaultyDisk) -> Result<Log, tallyline_store::Error> {
    Log::open(Arc::new(disk.clone()), Options { segment_bytes: 1 << 20 })
}

impl Device {
    /// The log of a wallet whose key has never paid.
    pub fn create(disk: &FaultyDisk) -> Result<(), tallyline_store::Error> {
        let mut log = open_log(disk)?;
        log.append(&wire::encode(&Entry::Complete(true)), &[])?;
        log.sync()
    }

    pub fn start(context: &mut Context, number: usize) -> Result<Self, Exit> {
        let scenario = context.scenario.clone();
        let (holder, routes) = (scenario.holder_of(number), scenario.setting.gateways);
        let identity = Identity { bank: holder.account.bank, key: scenario.sample.wallet(holder.wallet) };
        let (mut wallet, log) =
            (WalletState::new(scenario.network.clone(), identity), open_log(context.disk())?);
        for entry in 0..log.next() {
            wallet.replay(&decode(&log.reader().head(entry)?)).expect("it saved that entry");
        }
        wallet.handle_opened();
        context.judge().device_started(number);
        let asks =
            holder.bills.iter().enumerate().flat_map(|(bill, it)| it.asks.iter().map(move |ask| (ask, bill)));
        let options = CourierOptions { seed: number as u64, stop_on_overlaps: false, ..Default::default() };
        Ok(Self {
            number,
            wallet,
            log,
            courier: Dispatcher::new(scenario.network.clone(), routes, options),
            peers: Dialer::new(context, (0..routes).map(Address::Gateway).chain([Address::ARCHIVE])),
            with_courier: BTreeSet::new(),
            unpaid: asks.filter(|(ask, _)| ask.0 == number).map(|(ask, bill)| (ask.1, bill)).collect(),
            inquires_at: context.now,
        })
    }

    /// The bank and the archive answer at once, and no fault touches their answers.
    fn inquire(&mut self, context: &mut Context) {
        let (scenario, now) = (context.scenario.clone(), context.wall());
        let (holder, network) = (scenario.holder_of(self.number), &scenario.network);
        let (limit, released) = context.judge().ask_bank(holder);
        let bank = scenario.sample.bank_key(holder.account.bank);
        self.wallet.handle_allowance(Allowance::issue(network, &bank, &holder.account, limit));
        self.wallet.handle_released_by_bank(now, released.0.into());

        let listed = context.judge().archived_payments(&holder.account);
        if matches!(self.wallet.wait(now), Some(Wait::History | Wait::Proofs(_))) {
            self.wallet.handle_history(listed.values().map(|votes| votes.payment).collect(), true);
        }
        for outgoing in self.wallet.payments() {
            let (id, terms) = (outgoing.id, outgoing.payment.terms);
            if outgoing.state.is_open() {
                let is_rival =
                    |it: &&Endorsement| it.payment.terms != terms && it.payment.terms.overlaps(&terms);
                let death =
                    DeathProof::new(outgoing.payment, listed.values().filter(is_rival).cloned().collect());
                let receipt = listed.get(&id).cloned().map(Receipt).map(ProofFile::Receipt);
                let mut proofs = receipt.into_iter().chain([ProofFile::Death(death)]);
                if let Some(fate) = proofs.find_map(|proof| Fate::verify(network, id, proof)) {
                    self.wallet.handle_fate(now, fate);
                }
            }
            if let Some(votes) = listed.get(&id).filter(|_| outgoing.state != PaymentState::Confirmed) {
                self.wallet.handle_votes(now, votes);
            }
        }
    }

    fn pay_bills(&mut self, context: &mut Context) {
        let (scenario, now) = (context.scenario.clone(), context.wall());
        for (due, number) in
            self.unpaid.clone().into_iter().filter(|(due, _)| *due <= context.now).collect::<Vec<_>>()
        {
            let bill = &scenario.holder_of(self.number).bills[number];
            match self.wallet.pay(now, bill.payee, bill.amount, bill.reference) {
                Ok(id) if self.wallet.outgoing(id).is_some_and(|it| it.state == PaymentState::Confirmed) => {
                    self.unpaid.remove(&(due, number));
                    context.judge().told_paid(self.number, number, id);
                }
                Ok(_) | Err(Declined::Waiting(_) | Declined::Insufficient { .. }) => {}
                Err(refusal) => panic!("the wallet refuses an honest bill: {refusal}"),
            }
        }
        if self.wallet.wait(now) == Some(Wait::Sweep) {
            let _it_may_lack_an_allowance = self.wallet.sweep(now);
        }
    }

    fn save_and_send(&mut self, context: &mut Context) -> Result<(), Exit> {
        for (entry, _) in self.wallet.poll_unsaved() {
            context.trace(&entry);
            self.log.append(&wire::encode(&entry), &[])?;
            self.log.sync()?;
        }
        let open = self.wallet.open();
        for id in self.with_courier.extract_if(.., |id| !open.contains(id)) {
            self.courier.handle_withdrawal(id);
        }
        for (id, payment) in open.into_iter().filter_map(|id| Some((id, self.wallet.to_send(id)?))) {
            if self.with_courier.insert(id) {
                context.judge().signed(payment);
                self.courier.handle_submission(context.steady(), id, payment.into());
            }
        }
        Ok(())
    }
}

impl Node for Device {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        let (now, routes) = (context.steady(), context.scenario.setting.gateways);
        match self.peers.handle(context, input) {
            News::Up(route) if route < routes => self.courier.handle_connected(now, route),
            News::Down(route) if route < routes => self.courier.handle_disconnected(now, route),
            News::From(route, bytes) => match decode(&bytes) {
                FromGateway::Failed(failures) => self.courier.handle_failures(now, route, failures),
                FromGateway::Alive | FromGateway::Deaths(_) => self.courier.handle_alive(route),
                FromGateway::Receipts(batch) => {
                    let batch = batch.verify(&context.scenario.network).expect("its gateways are honest");
                    self.courier.handle_receipts(now, route, &Arc::new(batch));
                }
            },
            _ => {}
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        for delivery in self.courier.poll_deliveries() {
            if let Outcome::Confirmed(confirmed) = delivery.outcome {
                let (receipt, confirmation) =
                    (confirmed.receipt(&context.scenario.network), confirmed.confirmation());
                self.peers.send(context, context.scenario.setting.gateways, &receipt);
                self.wallet.handle_fate(context.wall(), Fate::Paid(Paid { receipt, confirmation }));
            }
        }
        if self.inquires_at <= context.now {
            self.inquires_at = context.now + INQUIRY_INTERVAL;
            self.inquire(context);
        }
        self.pay_bills(context);
        self.save_and_send(context)?;
        self.courier.handle_timeout(context.steady());
        while let Some((route, attempt, payments)) = self.courier.poll_send() {
            self.peers.send(context, route, &ToGateway::Submit(attempt, payments));
        }
        let next_bill = self.unpaid.iter().map(|(due, _)| *due).find(|due| *due > context.now);
        let timeout = self.courier.poll_timeout().map(|at| at.since(Sample::EPOCH));
        Ok([Some(self.inquires_at), next_bill, timeout].into_iter().flatten().min())
    }
}
