//! The orders that the operator of the real bank gives, and when a second process of that bank runs.

use std::ops::Range;
use std::time::Duration;

use tallyline_bank::books::Movement;
use tallyline_bank::teller::{Change, Request, State};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount, Timestamp};

use crate::dice::Dice;
use crate::holders::{Holder, LANDLORD};
use crate::setting::{Setting, WARM_UP};

const DAY_MICROS: u64 = 86_400_000_000;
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
    pub controls: Option<Controls>,
}

/// The holder has a daily limit across a midnight, and an unfreeze is overtaken by a second freeze. Orders go by their numbers.
#[derive(Debug)]
pub(crate) struct Controls {
    pub limit: Amount,
    pub midnight: Timestamp,
    pub limiting: usize,
    /// It is written before the order that it comes after, and so must be refused.
    pub late: usize,
    pub lifting: usize,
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
        Self {
            holder: account,
            strays,
            orders,
            second: from..dice.pick(&[until, setting.heals_at]),
            controls: None,
        }
    }

    /// Puts [`Controls`] in place of the freezes and new keys.
    pub fn add_controls(&mut self, dice: &mut Dice, midnight: Duration, heals_at: Duration) {
        let (account, orders, limit) = (self.holder, &mut self.orders, Amount(dice.pick(&[1, 2, 3])));
        let first_change = orders.iter().position(|it| matches!(it.request, Request::Change(..)));
        orders.truncate(first_change.unwrap_or(orders.len()));
        let ([freeze, unfreeze], mut last) =
            ([State::Frozen, State::Open].map(Change::State), Self::FIRST_DEPOSIT);
        let (limited_at, frozen_at) = (dice.up_to(midnight), dice.pick(&[Duration::ZERO, heals_at]));
        let [limiting, _, _, late, _, lifting] = [
            (limited_at, Change::DailyLimit(Some(limit))),
            (frozen_at, freeze),
            (frozen_at, freeze),
            (frozen_at, unfreeze),
            (frozen_at, unfreeze),
            (heals_at, Change::DailyLimit(None)),
        ]
        .map(|(due, change)| {
            orders.push(Order { due, after: Some(last), account, request: Request::Change(change, None) });
            last = orders.len() - 1;
            last
        });
        self.controls = Some(Controls { limit, midnight: Sample::EPOCH + midnight, limiting, late, lifting });
    }

    /// A time as the holder's daily limit sees it. Every run begins at the same hour, so the day is moved instead.
    pub fn time_of_day(&self, time: Timestamp) -> Timestamp {
        time - Duration::from_micros(self.controls.as_ref().map_or(0, |it| it.midnight.0 % DAY_MICROS))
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
        matches!(self.request, Request::Change(change, _) if !resumes.contains(&change) && !matches!(change, Change::DailyLimit(_)))
    }
}
