//! What goes wrong, and when.
//!
//! The promises assume one thing: that a validator and its witness do not both lose their logs. So a copy is
//! lost only if the two have been reconciled since the other was last lost. That is judged from the order of
//! events and never from the disks' contents, which would excuse a seal that was signed too soon.

use std::time::Duration;

use tallyline_protocol::ValidatorIndex;
use tallyline_store::Snapshot;

use crate::dice::{Dice, ms};
use crate::host::Address;
use crate::links::Cut;
use crate::scenario::{Setting, WARM_UP};
use crate::world::{Event, World};

const HOUR_US: i64 = 3_600_000_000;

/// Each `Duration` is how long the fault lasts.
#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Kill(Address, Duration),
    PowerLoss(Address, Duration),
    Pause(Address, Duration),
    /// The disk fails after this many more changes, which stops the process between two of its steps.
    DiskFails(Address, u64),
    DiskFull(Address),
    SlowDisk(Address),
    DiskMended(Address),
    Backup(Address),
    OldDisk(Address, Duration),
    EmptyDisk(Address, Duration),
    TwinStarts(ValidatorIndex),
    TwinEnds(ValidatorIndex),
    Skew(Address, i64),
    Cut(Cut),
    LinksBreak(Address),
    /// Every fault ends, and the rogue leaves. Liars go on lying.
    Heal,
}

struct Planner<'a> {
    dice: &'a mut Dice,
    setting: &'a Setting,
    faults: Vec<(Duration, Fault)>,
}

pub(crate) fn plan(dice: &mut Dice, setting: &Setting) -> Vec<(Duration, Fault)> {
    let kinds: Vec<_> = (0..Planner::KINDS).filter(|_| dice.percent(60)).collect();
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
        if kinds.is_empty() || targets.is_empty() { 0 } else { dice.roll(0..=15 + targets.len() as u64) };
    let mut planner = Planner { dice, setting, faults: Vec::new() };
    for _ in 0..count {
        let (kind, target) = (planner.dice.pick(&kinds), planner.dice.pick(&targets));
        planner.add(kind, target);
    }
    planner.faults.retain(|(at, _)| *at < setting.heals_at);
    planner.faults.push((setting.heals_at, Fault::Heal));
    planner.faults
}

impl Planner<'_> {
    const KINDS: u8 = 14;

    fn add(&mut self, kind: u8, target: Address) {
        let at = WARM_UP + self.dice.up_to(self.setting.heals_at - WARM_UP);
        let lasts = self.dice.spell(ms(2500)).min(self.setting.heals_at - at);
        let anywhere = self.setting.only_victims.is_none();
        let fault = match (kind, target.keeper_of()) {
            (0, _) => Fault::Kill(target, lasts),
            (1, _) => Fault::PowerLoss(target, lasts),
            (2, _) => Fault::Pause(target, lasts),
            (3, _) => Fault::LinksBreak(target),
            (4, _) => return self.cut(at, target, at + lasts),
            (5, _) if anywhere => return self.outage(at, lasts),
            (6, Some(index)) => self.skew(target, index),
            (7, Some(_)) => Fault::DiskFails(target, self.dice.roll(0..=12)),
            (8, Some(_)) => self.undone(at + lasts, Fault::DiskMended(target), Fault::DiskFull(target)),
            (9, Some(_)) => self.undone(at + lasts, Fault::DiskMended(target), Fault::SlowDisk(target)),
            (10, Some(index)) => self.undone(at + lasts, Fault::TwinEnds(index), Fault::TwinStarts(index)),
            (11.., Some(index)) => return self.lose_disk(at, target, index, lasts),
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
        self.faults.push((at - self.dice.spell(at), Fault::Backup(target)));
        self.faults.push((at, Fault::OldDisk(target, lasts)));
    }
}

impl World {
    pub fn inject(&mut self, fault: Fault) {
        match fault {
            Fault::Kill(Address::ARCHIVE, lasts) | Fault::PowerLoss(Address::ARCHIVE, lasts) => {
                self.inject(Fault::LinksBreak(Address::ARCHIVE));
                self.inject(Fault::Pause(Address::ARCHIVE, lasts));
            }
            Fault::Kill(address, lasts) => self.crash(address, false, lasts),
            Fault::PowerLoss(address, lasts) => self.crash(address, true, lasts),
            Fault::Pause(address, lasts) => self.host(address).paused_until = self.now + lasts,
            Fault::DiskFails(address, changes) => self.host(address).disk.fail_after(changes),
            Fault::DiskFull(address) => self.host(address).disk.set_capacity(Some(0)),
            Fault::SlowDisk(address) => self.host(address).slow_disk = true,
            Fault::DiskMended(address) => self.mend_disk(address),
            Fault::Backup(address) => {
                let host = self.host(address);
                host.backups.push(host.disk.snapshot());
            }
            Fault::OldDisk(address, lasts) => {
                let backup = self.any_backup(address);
                self.replace_disk(address, &backup, lasts);
            }
            Fault::EmptyDisk(address, lasts) => self.replace_disk(address, &Snapshot::new(), lasts),
            Fault::TwinStarts(index) => self.start_twin(index),
            Fault::TwinEnds(index) => self.end_twin(index),
            Fault::Skew(address, skew_us) => self.host(address).skew_us = skew_us,
            Fault::Cut(cut) => self.links.cuts.push(cut),
            Fault::LinksBreak(address) => {
                self.links.of(address).into_iter().for_each(|link| self.break_link(link))
            }
            Fault::Heal => self.heal(),
        }
    }

    fn mend_disk(&mut self, address: Address) {
        let host = self.host(address);
        host.slow_disk = false;
        host.disk.set_capacity(None);
    }

    fn any_backup(&mut self, address: Address) -> Snapshot {
        let backups = &self.hosts[&address].backups;
        if backups.is_empty() { Snapshot::new() } else { self.dice.pick(backups) }
    }

    fn replace_disk(&mut self, address: Address, contents: &Snapshot, lasts: Duration) {
        let index = address.keeper_of().expect("only keepers of a log lose their disks");
        let other_is_lost = self.lost_copies.get(&index).is_some_and(|&(lost, _)| lost != address);
        let is_safe = !other_is_lost && !self.twins.contains(&index);
        if is_safe || self.scenario.setting.amnesiacs.contains(&index) {
            self.judge.count(if is_safe { "disks lost" } else { "both disks lost" });
            self.crash(address, true, lasts);
            self.host(address).disk.restore(contents);
            self.lost_copies.insert(index, (address, self.now));
        }
    }

    fn start_twin(&mut self, index: ValidatorIndex) {
        let original = Address::Validator(index);
        let witness_is_lost = self.lost_copies.get(&index).is_some_and(|&(lost, _)| lost != original);
        if witness_is_lost || self.scenario.setting.liars.contains(&index) || !self.twins.insert(index) {
            return;
        }
        self.judge.count("twins");
        let contents = if self.dice.percent(70) {
            self.host(original).disk.snapshot()
        } else {
            self.any_backup(original)
        };
        self.host(Address::Twin(index)).disk.restore(&contents);
        self.start(Address::Twin(index));
    }

    /// The twin takes its disk with it, which leaves the original's as good as an old one.
    fn end_twin(&mut self, index: ValidatorIndex) {
        if self.twins.remove(&index) {
            self.stop(Address::Twin(index), false);
            self.lost_copies.insert(index, (Address::Validator(index), self.now));
        }
    }

    fn heal(&mut self) {
        self.twins.clone().into_iter().for_each(|index| self.end_twin(index));
        self.links.loss_percent = 0;
        for address in self.scenario.setting.addresses() {
            self.mend_disk(address);
            let host = self.host(address);
            host.skew_us = 0;
            host.disk.fail_after(u64::MAX);
        }
        self.stop(Address::Rogue, false);
        self.schedule(self.now, Event::Review);
    }
}
