//! Doing a fault to the world.
//!
//! The promises assume one thing: that a validator and its witness do not both lose their logs. So a copy is
//! lost only if the two have been reconciled since the other was last lost. That is judged from the order of
//! events and never from the disks' contents, which would excuse a seal that was signed too soon.

use super::Fault;
use crate::host::Address;
use crate::world::{Event, World};
use std::time::Duration;
use tallyline_protocol::ValidatorIndex;
use tallyline_store::Snapshot;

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
            Fault::Clone(original, copy) => {
                self.judge.count("devices cloned");
                let contents = self.host(original).disk.snapshot();
                self.replace_disk(copy, &contents, Duration::ZERO);
            }
            Fault::TwinStarts(index) => self.start_twin(index),
            Fault::TwinEnds(index) => self.end_twin(index),
            Fault::Skew(address, skew_us) => self.host(address).skew_us = skew_us,
            Fault::Cut(cut) => self.links.cuts.push(cut),
            Fault::LinksBreak(address) => {
                self.links.of(address).into_iter().for_each(|link| self.break_link(link))
            }
            Fault::Behaves(address, conduct) => self.host(address).conduct = conduct,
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
        let Some(index) = address.keeper_of() else {
            self.judge.count("devices on an old disk");
            self.crash(address, true, lasts);
            return self.host(address).disk.restore(contents);
        };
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
