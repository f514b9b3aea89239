//! The holders of accounts that have real wallets on several devices, the bills that they want paid, and a shop's requests.

use std::ops::Range;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount, PaymentRequest, Reference, Timestamp};

use crate::dice::{Dice, ms};
use crate::setting::{RECOVERY, Setting, WARM_UP};

const FIRST_WALLET: u64 = 30;
const SHOP: u64 = 40;
/// A payee that never spends.
pub(crate) const LANDLORD: u64 = 41;
pub(crate) const REQUEST_LIFETIME: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(crate) struct Holder {
    /// The number of its key in the sample.
    pub wallet: u64,
    pub account: Account,
    pub deposit: Amount,
    pub devices: Range<usize>,
    pub bills: Vec<Bill>,
    /// Whether it also lends its key to the schemers, until the network heals.
    pub cheats: bool,
    /// Whether its bank raises its floor.
    pub has_floors: bool,
    /// Whether its bank revokes its allowances now and then.
    pub is_revoked: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Bill {
    pub wanted: tallyline_payer::Bill,
    /// The devices that are asked to pay it, and from when. If it has a reference, each is asked again after a restart.
    pub asks: Vec<(usize, Duration)>,
}

impl Holder {
    fn new(sample: &Sample, wallet: u64, devices: Range<usize>) -> Self {
        let (deposit, bills, cheats, has_floors, is_revoked) = Default::default();
        Self {
            wallet,
            account: sample.account(wallet),
            deposit,
            devices,
            bills,
            cheats,
            has_floors,
            is_revoked,
        }
    }

    /// The shop's devices are tills.
    pub fn is_shop(&self) -> bool {
        self.wallet == SHOP
    }
}

impl Bill {
    pub fn has_reference(&self) -> bool {
        self.wanted.reference != Reference::EMPTY
    }

    pub fn has_deadline(&self) -> bool {
        self.wanted.within.is_some() || self.wanted.expires_at.is_some()
    }
}

struct Planner<'a> {
    dice: &'a mut Dice,
    sample: &'a Sample,
    setting: &'a Setting,
    /// Of all bills.
    requests_percent: u64,
    requests: Vec<PaymentRequest>,
    devices: usize,
}

pub(crate) fn plan(
    dice: &mut Dice,
    sample: &Sample,
    setting: &Setting,
) -> (Vec<Holder>, Vec<PaymentRequest>) {
    let (count, requests_percent) = (dice.pick(&[1, 1, 2]), dice.pick(&[0, 0, 20, 60]));
    let mut planner = Planner { dice, sample, setting, requests_percent, requests: Vec::new(), devices: 0 };
    let neighbour = |number| if count > 1 { FIRST_WALLET + (number + 1) % count } else { LANDLORD };
    let mut holders: Vec<_> =
        (0..count).map(|it| planner.customer(FIRST_WALLET + it, neighbour(it))).collect();
    if !planner.requests.is_empty() {
        holders.push(planner.holder(SHOP, &[1, 2, 2]));
    }
    (holders, planner.requests)
}

/// The shop's request with this number.
pub(crate) fn request(
    sample: &Sample,
    number: usize,
    amount: Amount,
    expires_at: Timestamp,
) -> PaymentRequest {
    let (secret, label) = (PaymentRequest::secret(&sample.wallet(SHOP)), format!("order {number}"));
    let lifetime_s = REQUEST_LIFETIME.as_secs() as u32;
    // Those that can be given up are for `crate::shops`.
    let expires_at = Timestamp(expires_at.0 - u64::from(expires_at.0 % 1000 == 999));
    PaymentRequest::new(&secret, sample.account(SHOP), amount, &label, expires_at, lifetime_s)
        .expect("its label is short")
}

pub(crate) fn shop(sample: &Sample, devices: Range<usize>) -> Holder {
    Holder::new(sample, SHOP, devices)
}

impl Planner<'_> {
    fn holder(&mut self, wallet: u64, devices: &[usize]) -> Holder {
        let devices = self.devices..self.devices + self.dice.pick(devices);
        self.devices = devices.end;
        let (has_floors, is_revoked) = (self.dice.percent(60), self.dice.percent(15));
        Holder { has_floors, is_revoked, ..Holder::new(self.sample, wallet, devices) }
    }

    fn customer(&mut self, wallet: u64, neighbour: u64) -> Holder {
        let mut holder = Holder { cheats: self.dice.percent(35), ..self.holder(wallet, &[1, 2, 2, 3]) };
        let unnamed_percent = self.dice.pick(&[0, 0, 40]);
        for asks in self.asks(holder.devices.clone()) {
            let payee = self.sample.account(self.dice.pick(&[LANDLORD, LANDLORD, neighbour]));
            let reference =
                Reference::new(format!("bill {}", holder.bills.len()).as_bytes()).expect("it is short");
            let mut wanted =
                tallyline_payer::Bill::new(payee, Amount(self.dice.pick(&[1, 1, 2, 3, 9])), reference);
            if self.dice.percent(self.requests_percent) {
                wanted = (&self.request(&holder, wanted.amount, asks[0].1)).into();
            } else if self.dice.percent(unnamed_percent) {
                wanted.reference = Reference::EMPTY;
            } else if self.dice.percent(20) {
                wanted.within = Some(ms(5100) + self.dice.duration(ms(2000)));
            }
            holder.bills.push(Bill { wanted, asks });
        }
        // Nobody can know beforehand what a cheat will spend, or how many copies of a device will make a payment with no reference.
        let is_open_ended = holder.cheats || unnamed_percent > 0;
        let spare = if is_open_ended { 10_000 } else { self.dice.pick(&[0, 3, 100]) };
        holder.deposit = Amount(holder.bills.iter().map(|bill| bill.wanted.amount.0).sum::<u64>() + spare);
        holder
    }

    /// A new request, or one that another holder pays too.
    fn request(&mut self, holder: &Holder, amount: Amount, asked_at: Duration) -> PaymentRequest {
        let expires_at = Sample::EPOCH + asked_at + ms(5100) + self.dice.duration(ms(4000));
        let is_anothers = |request: &&PaymentRequest| {
            holder.bills.iter().all(|it| it.wanted.reference != request.reference)
        };
        if let Some(request) = self.requests.iter().rfind(is_anothers).filter(|_| self.dice.percent(70)) {
            return *request;
        }
        self.requests.push(request(self.sample, self.requests.len(), amount, expires_at));
        self.requests[self.requests.len() - 1]
    }

    /// Devices take turns, race with different bills, or race with the same ones. Each has one more once all is well again.
    fn asks(&mut self, devices: Range<usize>) -> Vec<Vec<(usize, Duration)>> {
        let (dice, heals_at, mut bills) = (&mut *self.dice, self.setting.heals_at, Vec::new());
        for _ in 0..dice.roll(1..=5) {
            let (start, spread) = (WARM_UP + dice.up_to(heals_at - WARM_UP), dice.pick(&[ms(0), ms(20)]));
            let (mut racers, shared_percent) = (dice.shuffled(devices.clone()), dice.pick(&[0, 30, 100]));
            racers.truncate(dice.pick(&[1, 2, 3]));
            for _ in 0..dice.pick(&[1, 1, 2, 3]) {
                let asks: Vec<_> =
                    racers.iter().map(|&device| (device, start + dice.duration(spread))).collect();
                if dice.percent(shared_percent) {
                    bills.push(asks);
                } else {
                    bills.extend(asks.into_iter().map(|ask| vec![ask]));
                }
            }
        }
        bills.extend(devices.map(|device| vec![(device, heals_at + dice.up_to(RECOVERY))]));
        bills
    }
}
