//! Plots: coincidences that chance almost never brings about. Each is laid over a run with wallets, whose faults go on around it.

use std::time::Duration;

use tallyline_bank::books::Movement;
use tallyline_bank::teller::{Change, Request, State};
use tallyline_payer::Bill as Wanted;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, Reference};

use crate::Scenario;
use crate::address::Address;
use crate::banking::{Banking, Order};
use crate::dice::ms;
use crate::fault::Fault;
use crate::holders::{self, Bill, LANDLORD};
use crate::links::Cut;
use crate::setting::WARM_UP;

/// The wallets whose bank signs whatever floor and generation the schemers like.
const CROOKS: [u64; 4] = [50, 51, 52, 53];
/// A wallet of an honest bank that signs everything as one run.
pub(crate) const RUNNER: u64 = 54;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Plot {
    /// A lying archive plays on a few short lines, whose floors pass open payments and cut through them.
    CrookedBank,
    /// A device is cloned while a payment is open, and then each copy is asked for the same bills in another order.
    Clone,
    /// A payment dies far above the wallet's line, with yeses that it has no reason to look for. On another line, a run
    /// goes on with a payment that knows less than its last, and the bank's floor arrives before that has ended.
    FarAhead,
    /// Two validators reach their limit of holes in the settled part of a line.
    Holes,
    /// Requests are paid twice, or so late that the payment ends after the expiry.
    Brink,
    /// A bank with one process freezes an account and takes money from it.
    Seizure,
}

/// What a schemer does at a set time. All but the first three use the first holder's key.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Move {
    Crook(u64),
    BeginRun,
    ExtendRun,
    FarAhead,
    Holes,
    Revoke,
    /// Pays the request with this number, and shows the payment to all or to one fewer than a quorum.
    PayRequest(usize, bool),
}

impl Scenario {
    /// Like [`Self::with_wallets`], with one of several coincidences arranged.
    pub fn with_a_plot(seed: u64, validators: Option<u16>) -> Self {
        let plots = [Plot::CrookedBank, Plot::Clone, Plot::FarAhead, Plot::Holes, Plot::Brink, Plot::Seizure];
        let plot = plots[(seed % plots.len() as u64) as usize];
        let mut scenario =
            Self::wallets_for_longer(seed, validators, ms(if plot == Plot::Seizure { 5000 } else { 2000 }));
        scenario.plot = Some(plot);
        scenario.holders[0].deposit.0 += 10_000;
        let late = scenario.setting.heals_at - ms(300);
        match plot {
            Plot::CrookedBank => scenario.crook(),
            Plot::Clone => scenario.clone_a_busy_device(),
            Plot::FarAhead => {
                let moves = [(WARM_UP, Move::BeginRun), (late, Move::FarAhead), (late, Move::ExtendRun)];
                scenario.moves.extend(moves.map(|(at, step)| (at, Address::Schemer, step)));
            }
            Plot::Holes => {
                (scenario.holders[0].has_floors, scenario.holders[0].cheats) = (false, false);
                scenario.moves.push((late, Address::Schemer, Move::Holes));
                scenario.moves.push((late + ms(200), Address::Schemer, Move::Revoke));
            }
            Plot::Brink => scenario.pay_at_the_brink(),
            Plot::Seizure => scenario.seize(),
        }
        scenario.moves.sort_by_key(|&(at, ..)| at);
        scenario
    }

    fn crook(&mut self) {
        let (setting, liar) = (&mut self.setting, Address::Archive(2));
        (setting.honest_archives, setting.lying_archive) = (2, Some(2));
        if !setting.clients.contains(&liar) {
            setting.clients.push(liar);
        }
        for crook in CROOKS {
            self.crooks.push(self.sample.account(crook));
            let start = WARM_UP + self.dice.up_to(setting.heals_at - WARM_UP - ms(1000));
            self.moves.extend((0..70).map(|_| (start + self.dice.up_to(ms(1000)), liar, Move::Crook(crook))));
        }
    }

    fn clone_a_busy_device(&mut self) {
        let Self { dice, sample, setting, holders, faults, .. } = self;
        let (holder, at) = (&mut holders[0], WARM_UP + dice.up_to(setting.heals_at - WARM_UP - ms(600)));
        let [first, last] = [holder.devices.start, holder.devices.end - 1];
        let from = holder.devices.clone().map(Address::Device).collect();
        let to = (0..setting.gateways).map(Address::Gateway).collect();
        faults.push((at, Fault::Cut(Cut { from, to, until: at + ms(600) })));
        faults.extend(
            (first != last)
                .then_some((at + ms(300), Fault::Clone(Address::Device(first), Address::Device(last)))),
        );
        let mut sometime = |device| (device, at + ms(310) + dice.up_to(ms(20)));
        let mut asks = vec![vec![(first, at)], vec![sometime(last)]];
        asks.extend((0..2).map(|_| Vec::from_iter(holder.devices.clone().map(&mut sometime))));
        for (asks, amount) in asks.into_iter().zip([1, 9, 1, 2]) {
            let reference =
                Reference::new(format!("bill {}", holder.bills.len()).as_bytes()).expect("it is short");
            let wanted = Wanted::new(sample.account(LANDLORD), Amount(amount), reference);
            holder.bills.push(Bill { wanted, asks });
        }
    }

    fn pay_at_the_brink(&mut self) {
        let Self { dice, sample, setting, holders, requests, moves, .. } = self;
        if requests.is_empty() {
            let first = holders.last().expect("there is a holder").devices.end;
            holders.push(holders::shop(sample, first..first + 2));
            setting.clients.extend((first..first + 2).map(Address::Device));
        }
        for _ in 0..3 {
            let (number, expires_at) = (requests.len(), ms(1500) + dice.up_to(setting.heals_at - ms(1500)));
            requests.push(holders::request(sample, number, Amount(1), Sample::EPOCH + expires_at));
            let (times, to_all) = match dice.percent(50) {
                true => (vec![expires_at - ms(700); 2], true),
                false => (vec![expires_at - dice.up_to(ms(100))], false),
            };
            moves
                .extend(times.into_iter().map(|at| (at, Address::Schemer, Move::PayRequest(number, to_all))));
        }
    }

    fn seize(&mut self) {
        let Self { dice, sample, setting, holders, .. } = self;
        holders[0].cheats = true;
        let mut banking = Banking::plan(dice, sample, setting, &mut holders[0]);
        let (account, due) = (banking.holder, ms(2000) + dice.up_to(setting.heals_at - ms(4000)));
        banking.orders.truncate(Banking::FIRST_ORDERS);
        banking.second = Duration::ZERO..Duration::ZERO;
        let change = |state| Request::Change(Change::State(state), None);
        let withdrawal = Request::Move(Movement::Withdrawal, "seized".to_owned(), Amount(2));
        let mut after = Some(Banking::FIRST_DEPOSIT);
        for (wait, request) in [(0, change(State::Frozen)), (1000, withdrawal), (1500, change(State::Open))] {
            banking.orders.push(Order { due: due + ms(wait), after, account, request });
            after = Some(banking.orders.len() - 1);
        }
        setting.clients.push(Address::Bank(0));
        self.banking = Some(banking);
    }
}
