//! Drawing the faults of a run.

use super::Fault;
use crate::address::Address;
use crate::dice::{Dice, ms};
use crate::links::Cut;
use crate::setting::{Setting, WARM_UP};
use std::time::Duration;
use tallyline_protocol::ValidatorIndex;

const HOUR_US: i64 = 3_600_000_000;

/// A kind of trouble, which takes one fault or several.
#[derive(Clone, Copy)]
enum Trouble {
    Kill,
    PowerLoss,
    Pause,
    LinksBreak,
    Cut,
    Outage,
    Skew,
    DiskFails,
    DiskFull,
    SlowDisk,
    Twin,
    DiskLost,
}

/// A lost disk has three chances of being drawn. Any change here changes what every seed stands for.
const TROUBLES: [Trouble; 14] = [
    Trouble::Kill,
    Trouble::PowerLoss,
    Trouble::Pause,
    Trouble::LinksBreak,
    Trouble::Cut,
    Trouble::Outage,
    Trouble::Skew,
    Trouble::DiskFails,
    Trouble::DiskFull,
    Trouble::SlowDisk,
    Trouble::Twin,
    Trouble::DiskLost,
    Trouble::DiskLost,
    Trouble::DiskLost,
];

struct Planner<'a> {
    dice: &'a mut Dice,
    setting: &'a Setting,
    faults: Vec<(Duration, Fault)>,
}

/// The faults and their times, in no order. The last heals everything.
pub(crate) fn plan(dice: &mut Dice, setting: &Setting) -> Vec<(Duration, Fault)> {
    let troubles: Vec<_> = TROUBLES.into_iter().filter(|_| dice.percent(60)).collect();
    let mut targets = setting.addresses();
    // Most bugs need several faults in one place.
    let focus = match &setting.only_victims {
        None if dice.percent(50) => Some(vec![dice.pick(&setting.indexes().collect::<Vec<_>>())]),
        victims => victims.clone(),
    };
    if let Some(focus) = focus {
        targets.retain(|address| address.keeper_of().is_some_and(|index| focus.contains(&index)));
    }
    let count =
        if troubles.is_empty() || targets.is_empty() { 0 } else { dice.roll(0..=15 + targets.len() as u64) };
    let mut planner = Planner { dice, setting, faults: Vec::new() };
    for _ in 0..count {
        let (trouble, target) = (planner.dice.pick(&troubles), planner.dice.pick(&targets));
        planner.add(trouble, target);
    }
    planner.faults.retain(|(at, _)| *at < setting.heals_at);
    planner.faults.push((setting.heals_at, Fault::Heal));
    planner.faults
}

/// The archive is away until the network heals, while some validators and their witnesses lose their disks alternately.
pub(crate) fn disks_in_turn(dice: &mut Dice, setting: &Setting) -> Vec<(Duration, Fault)> {
    let leaves_at = WARM_UP + dice.up_to(ms(1500));
    let mut faults = vec![(leaves_at, Fault::Kill(Address::ARCHIVE, setting.heals_at - leaves_at))];
    for index in setting.indexes().filter(|&index| setting.is_honest(index)) {
        let copies = dice.shuffled([Address::Validator(index), Address::Witness(index)]);
        let mut at = leaves_at;
        for target in copies.into_iter().cycle().take(dice.pick(&[0, 2, 8])) {
            let lasts = dice.duration(ms(200));
            at += ms(200) + dice.up_to(ms(1200));
            if at + lasts < setting.heals_at {
                faults.push((at, Fault::EmptyDisk(target, lasts)));
            }
        }
    }
    faults
}

/// What befalls the honest archives, and what leaves the devices' payments to the schemers for a while.
pub(crate) fn around_holders(dice: &mut Dice, setting: &Setting) -> Vec<(Duration, Fault)> {
    let archives: Vec<_> = (0..setting.honest_archives).map(Address::archive).collect();
    let devices: Vec<_> =
        setting.clients.iter().copied().filter(|it| matches!(it, Address::Device(_))).collect();
    let mut planner = Planner { dice, setting, faults: Vec::new() };
    if setting.only_victims.is_some() {
        return planner.faults;
    }
    for _ in 0..planner.dice.pick(&[0, 1, 4]) {
        let (trouble, target) = (planner.dice.pick(&TROUBLES[..5]), planner.dice.pick(&archives));
        planner.add(trouble, target);
    }
    if planner.dice.percent(70) {
        let at = WARM_UP + planner.dice.duration(setting.heals_at - WARM_UP);
        let (until, gateways) = (setting.heals_at, (0..setting.gateways).map(Address::Gateway).collect());
        let cut_off: Vec<_> = devices.into_iter().filter(|_| planner.dice.percent(85)).collect();
        planner.faults.push((at, Fault::Cut(Cut { from: cut_off, to: gateways, until })));
        if planner.dice.percent(80) {
            planner.faults.extend(archives.iter().map(|&archive| (at, Fault::Idle(archive, until - at))));
        }
    }
    planner.faults
}

/// What befalls one holder's devices.
pub(crate) fn of_devices(
    dice: &mut Dice,
    setting: &Setting,
    devices: impl Iterator<Item = Address>,
) -> Vec<(Duration, Fault)> {
    let devices: Vec<_> = devices.collect();
    let mut planner = Planner { dice, setting, faults: Vec::new() };
    for _ in 0..planner.dice.pick(&[0, 1, 3, 8]) {
        let (target, other) = (planner.dice.pick(&devices), planner.dice.pick(&devices));
        let (at, lasts) = planner.period();
        match planner.dice.roll(0..=10) {
            0..=2 if other != target => planner.faults.push((at, Fault::Clone(other, target))),
            0..=4 => {
                planner.faults.push((at - planner.dice.duration(at), Fault::Backup(target)));
                planner.faults.push((at, Fault::OldDisk(target, lasts)));
            }
            5 => planner.faults.push((at, Fault::EmptyDisk(target, lasts))),
            6 => planner.faults.push((at, Fault::DiskFails(target, planner.dice.roll(0..=4)))),
            7 => {
                let size = planner.dice.pick(&[2_000_000, 4_900_000, 8_000_000, 33_000_000, 2 * HOUR_US]);
                planner.faults.push((at, Fault::Skew(target, planner.dice.pick(&[size, -size, -size]))));
            }
            _ => {
                let trouble = planner.dice.pick(&TROUBLES[..5]);
                planner.add(trouble, target);
            }
        }
    }
    planner.faults
}

impl Planner<'_> {
    /// When a fault begins, and how long it lasts.
    fn period(&mut self) -> (Duration, Duration) {
        let at = WARM_UP + self.dice.up_to(self.setting.heals_at - WARM_UP);
        (at, self.dice.duration(ms(2500)).min(self.setting.heals_at - at))
    }

    /// A trouble that does not apply to its target becomes a pause.
    fn add(&mut self, trouble: Trouble, target: Address) {
        let (at, lasts) = self.period();
        let anywhere = self.setting.only_victims.is_none();
        let fault = match (trouble, target.keeper_of()) {
            (Trouble::Kill, _) => Fault::Kill(target, lasts),
            (Trouble::PowerLoss, _) => Fault::PowerLoss(target, lasts),
            (Trouble::Pause, _) => Fault::Pause(target, lasts),
            (Trouble::LinksBreak, _) => Fault::LinksBreak(target),
            (Trouble::Cut, _) => return self.cut(at, target, at + lasts),
            (Trouble::Outage, _) if anywhere => return self.outage(at, lasts),
            (Trouble::Skew, Some(index)) => self.skew(target, index),
            (Trouble::DiskFails, Some(_)) => Fault::DiskFails(target, self.dice.roll(0..=12)),
            (Trouble::DiskFull, Some(_)) => {
                self.undone(at + lasts, Fault::DiskMended(target), Fault::DiskFull(target))
            }
            (Trouble::SlowDisk, Some(_)) => {
                self.undone(at + lasts, Fault::DiskMended(target), Fault::SlowDisk(target))
            }
            (Trouble::Twin, Some(index)) => {
                self.undone(at + lasts, Fault::TwinEnds(index), Fault::TwinStarts(index))
            }
            (Trouble::DiskLost, Some(index)) => return self.lose_disk(at, target, index, lasts),
            _ => Fault::Pause(target, lasts),
        };
        self.faults.push((at, fault));
    }

    fn undone(&mut self, at: Duration, undo: Fault, fault: Fault) -> Fault {
        self.faults.push((at, undo));
        fault
    }

    fn cut(&mut self, at: Duration, target: Address, until: Duration) {
        let (here, share) = (vec![target], self.dice.pick(&[30, 100]));
        let there: Vec<_> =
            self.setting.addresses().into_iter().filter(|_| self.dice.percent(share)).collect();
        let ways = [(here.clone(), there.clone()), (there, here)];
        for (from, to) in self.dice.shuffled(ways).into_iter().take(1 + self.dice.index(2)) {
            self.faults.push((at, Fault::Cut(Cut { from, to, until })));
        }
    }

    /// Many machines lose power at once, or all do.
    fn outage(&mut self, at: Duration, lasts: Duration) {
        let share = self.dice.pick(&[40, 100]);
        for address in self.setting.addresses() {
            if self.dice.percent(share) {
                self.faults.push((at, Fault::PowerLoss(address, lasts)));
            }
        }
    }

    /// A leap that both clocks make is believed, so only one of each pair ever leaps.
    fn skew(&mut self, target: Address, index: ValidatorIndex) -> Fault {
        let may_leap = (target == Address::Validator(index)) == index.0.is_multiple_of(2);
        let size =
            if may_leap && self.dice.percent(30) { HOUR_US } else { self.dice.roll(0..=2_000_000) as i64 };
        Fault::Skew(target, self.dice.pick(&[size, -size]))
    }

    /// Often the other copy loses power at the same moment, so that only what it had synced is left.
    fn lose_disk(&mut self, at: Duration, target: Address, index: ValidatorIndex, lasts: Duration) {
        if self.dice.percent(50) {
            let other = if let Address::Witness(_) = target { Address::Validator } else { Address::Witness };
            self.faults.push((at, Fault::PowerLoss(other(index), self.dice.up_to(lasts))));
        }
        if self.dice.percent(50) {
            return self.faults.push((at, Fault::EmptyDisk(target, lasts)));
        }
        self.faults.push((at - self.dice.duration(at), Fault::Backup(target)));
        self.faults.push((at, Fault::OldDisk(target, lasts)));
    }
}
