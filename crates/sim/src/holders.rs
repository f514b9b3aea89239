//! The honest holders of accounts, who have real wallets on several devices, and the bills that they want paid.

use std::ops::Range;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount, Reference};

use crate::dice::{Dice, ms};
use crate::scenario::{RECOVERY, Setting, WARM_UP};

const FIRST_WALLET: u64 = 30;
const SHOP: u64 = 40;

#[derive(Debug)]
pub(crate) struct Holder {
    /// The number of its key in the sample.
    pub wallet: u64,
    pub account: Account,
    pub deposit: Amount,
    pub devices: Range<usize>,
    /// The last is for all that should be left, so it goes unpaid if any money is stuck.
    pub bills: Vec<Bill>,
}

#[derive(Clone, Debug)]
pub(crate) struct Bill {
    pub payee: Account,
    pub amount: Amount,
    pub reference: Reference,
    /// The devices that are asked to pay it, and from when. Each is asked again after a restart.
    pub asks: Vec<(usize, Duration)>,
}

pub(crate) fn plan(dice: &mut Dice, sample: &Sample, setting: &Setting) -> Vec<Holder> {
    let (count, mut next_device) = (dice.pick(&[1, 1, 2]), 0);
    let holder = |number: u64| {
        let devices = next_device..next_device + dice.pick(&[1, 2, 2, 3]);
        next_device = devices.end;
        let neighbour = if count > 1 { FIRST_WALLET + (number + 1) % count } else { SHOP };
        let mut bills = Vec::new();
        for asks in asks(dice, setting, devices.clone()) {
            bills.push(Bill {
                payee: sample.account(dice.pick(&[SHOP, SHOP, neighbour])),
                amount: Amount(dice.roll(1..=9)),
                reference: Reference::new(format!("bill {}", bills.len()).as_bytes()).expect("it is short"),
                asks,
            });
        }
        let (wallet, total) = (FIRST_WALLET + number, bills.iter().map(|bill| bill.amount.0).sum::<u64>());
        let deposit = Amount(total + dice.pick(&[1, 3, 100]));
        Holder { wallet, account: sample.account(wallet), deposit, devices, bills }
    };
    let mut holders: Vec<_> = (0..count).map(holder).collect();
    let bills: Vec<_> = holders.iter().flat_map(|holder| holder.bills.clone()).collect();
    for holder in &mut holders {
        let received: u64 = bills.iter().filter(|it| it.payee == holder.account).map(|it| it.amount.0).sum();
        let paid: u64 = holder.bills.iter().map(|it| it.amount.0).sum();
        holder.bills.push(Bill {
            payee: sample.account(SHOP),
            amount: Amount(holder.deposit.0 + received - paid),
            reference: Reference::new(b"the rest").expect("it is short"),
            asks: vec![(dice.shuffled(holder.devices.clone())[0], setting.heals_at + RECOVERY)],
        });
    }
    holders
}

/// Devices take turns, race with different bills, or race with the same one. Each has one more once all is well again.
fn asks(dice: &mut Dice, setting: &Setting, devices: Range<usize>) -> Vec<Vec<(usize, Duration)>> {
    let mut bills = Vec::new();
    for _ in 0..dice.roll(1..=5) {
        let start = WARM_UP + dice.up_to(setting.heals_at - WARM_UP);
        let mut racers = dice.shuffled(devices.clone());
        racers.truncate(dice.pick(&[1, 2, 3]));
        for _ in 0..dice.pick(&[1, 1, 2, 3]) {
            let asks: Vec<_> = racers.iter().map(|&device| (device, start + dice.duration(ms(20)))).collect();
            if dice.percent(30) {
                bills.push(asks);
            } else {
                bills.extend(asks.into_iter().map(|ask| vec![ask]));
            }
        }
    }
    bills.extend(devices.map(|device| vec![(device, setting.heals_at + dice.up_to(RECOVERY))]));
    bills
}
