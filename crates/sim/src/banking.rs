//! The orders that the operator of the real bank gives, and when a second process of that bank runs.

use std::ops::Range;
use std::time::Duration;

use tallyline_bank::books::Movement;
use tallyline_bank::teller::{Change, Request, State};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount};

use crate::dice::Dice;
use crate::holders::{Holder, LANDLORD};
use crate::setting::{Setting, WARM_UP};

/// Accounts at the real bank that spend nothing. The first is opened at some time, and the second never.
const STRAYS: [u64; 2] = [33, 36];

/// The first holder's bank runs the product's decisions. The other banks stay thin.
#[derive(Debug)]
pub(crate) struct Banking {
    pub holder: Account,
    pub strays: [Account; 2],
    pub orders: Vec<Order>,
    /// When the second process runs.
    pub second: Range<Duration>,
}

#[derive(Debug)]
pub(crate) struct Order {
    /// It is given to every process from this time, until one says that it is in effect.
    pub due: Duration,
    /// The number of an order that must be in effect first.
    pub after: Option<usize>,
    pub account: Account,
    pub request: Request,
}

impl Banking {
    /// Every plan begins by opening the holder's account, funding it, and opening a stray one.
    pub const FIRST_ORDERS: usize = 3;
    pub const FIRST_DEPOSIT: usize = 1;

    /// The holder's money comes by deposits, and some of its bills go to accounts that are not open.
    pub fn plan(dice: &mut Dice, sample: &Sample, setting: &Setting, holder: &mut Holder) -> Self {
        let (account, strays) = (holder.account, STRAYS.map(|wallet| sample.account(wallet)));
        let stray_percent = dice.pick(&[0, 50]);
        for bill in holder.bills.iter_mut().filter(|it| it.wanted.payee == sample.account(LANDLORD)) {
            if dice.percent(stray_percent) {
                bill.wanted.payee = dice.pick(&strays);
            }
        }
        holder.is_revoked = false;
        let sometime = |dice: &mut Dice| WARM_UP + dice.up_to(setting.heals_at - WARM_UP);
        let mut orders = Vec::new();
        let mut add = |due, after, account, request| {
            orders.push(Order { due, after, account, request });
            Some(orders.len() - 1)
        };
        let opening = add(Duration::ZERO, None, account, Request::OPEN);
        let first = Request::Move(Movement::Deposit, "first".to_owned(), std::mem::take(&mut holder.deposit));
        let mut last = add(Duration::ZERO, opening, account, first);
        add(sometime(dice), None, strays[0], Request::OPEN);
        for number in 0..dice.pick(&[0, 2, 5]) {
            let request = |movement| Request::Move(movement, number.to_string(), Amount(number + 1));
            let deposit = add(sometime(dice), opening, account, request(Movement::Deposit));
            add(sometime(dice), deposit, account, request(Movement::Withdrawal));
        }
        let freeze = [State::Frozen, State::Open].map(Change::State);
        let new_key = [strays[0].key, account.key].map(Change::Signer);
        let mut times: Vec<_> = (0..dice.pick(&[0, 2, 4, 8])).map(|_| sometime(dice)).collect();
        times.sort();
        for (number, &[from, until]) in times.as_chunks().0.iter().enumerate() {
            let [stop, resume] = dice.pick(&[freeze, new_key]).map(|change| Request::Change(change, None));
            last = add(from, last, account, stop);
            for movement in [Movement::Deposit, Movement::Withdrawal].into_iter().take(dice.pick(&[0, 0, 2]))
            {
                last =
                    add(from, last, account, Request::Move(movement, format!("seized {number}"), Amount(2)));
            }
            last = add(until, last, account, resume);
        }
        let [from, until] = [(); 2].map(|()| sometime(dice));
        Self { holder: account, strays, orders, second: from..dice.pick(&[until, setting.heals_at]) }
    }

    /// The accounts whose payments the bank's feed has. The scripted payers of the same bank sign their own allowances.
    pub fn accounts(&self) -> [Account; 4] {
        [Account::treasury(self.holder.bank), self.holder, self.strays[0], self.strays[1]]
    }
}

impl Order {
    /// Whether the holder's key may pay nothing once this is in effect.
    pub fn stops_the_holder(&self) -> bool {
        let resumes = [Change::State(State::Open), Change::Signer(self.account.key)];
        matches!(self.request, Request::Change(change, _) if !resumes.contains(&change))
    }
}
