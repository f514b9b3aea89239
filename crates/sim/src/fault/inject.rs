//! Doing a fault to the world.
//!
//! The promises assume one thing: that a validator and its witness do not both lose their logs. So a copy is
//! lost only if the two have been reconciled since the other was last lost. That is judged from the order of
//! events and never from the disks' contents, which would excuse a seal that was signed too soon.

use super::Fault;
use crate::address::Address;
use crate::host::Image;
use crate::world::{Event, World};
use std::time::Duration;
use tallyline_protocol::ValidatorIndex;

impl World {
    pub fn inject(&mut self, fault: Fault) {
        match fault {
            Fault::Kill(address, lasts) | Fault::PowerLoss(address, lasts)
                if address.as_archive().is_some() =>
            {
                // What an archive has read is on its disk.
                self.inject(Fault::LinksBreak(address));
                self.inject(Fault::Pause(address, lasts));
                self.host(address).is_restarted = true;
            }
            Fault::Idle(address, lasts) => self.host(address).idle_until = self.now + lasts,
            Fault::Kill(address, lasts) => self.crash(address, false, lasts),
            Fault::PowerLoss(address, lasts) => self.crash(address, true, lasts),
            Fault::Pause(address, lasts) => self.host(address).paused_until = self.now + lasts,
            Fault::DiskFails(address, changes) => self.host(address).disk.fail_after(changes),
            Fault::DiskFull(address) => self.host(address).disk.set_capacity(Some(0)),
            Fault::SlowDisk(address) => self.host(address).slow_disk = true,
            Fault::DiskMended(address) => self.mend_disk(address),
            Fault::Backup(address) => {
                let image = self.image(address);
                self.host(address).backups.push(image);
            }
            Fault::OldDisk(address, lasts) => {
                let backup = self.any_backup(address);
                self.replace_disk(address, &backup, lasts);
            }
            Fault::EmptyDisk(address, lasts) => self.replace_disk(address, &Image::default(), lasts),
            Fault::Clone(original, copy) => {
                self.judge.count("devices cloned");
                let image = self.image(original);
                self.replace_disk(copy, &image, Duration::ZERO);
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

    fn image(&mut self, address: Address) -> Image {
        let memory = self.host(address).node.as_ref().and_then(|node| node.memory());
        Image { disk: self.host(address).disk.snapshot(), memory: memory.filter(|_| self.dice.percent(60)) }
    }

    fn any_backup(&mut self, address: Address) -> Image {
        let backups = &self.hosts[&address].backups;
        if backups.is_empty() { Image::default() } else { self.dice.pick(backups) }
    }

    fn replace_disk(&mut self, address: Address, image: &Image, lasts: Duration) {
        let Some(index) = address.keeper_of() else {
            self.judge.count(if image.memory.is_some() {
                "devices with an old memory"
            } else {
                "devices on an old disk"
            });
            self.crash(address, true, lasts);
            self.host(address).memory = image.memory.clone();
            return self.host(address).disk.restore(&image.disk);
        };
        let other_is_lost = self.lost_copies.get(&index).is_some_and(|&(lost, _)| lost != address);
        let is_safe = !other_is_lost && !self.twins.contains(&index);
        if is_safe || self.scenario.setting.amnesiacs.contains(&index) {
            self.judge.count(if is_safe { "disks lost" } else { "both disks lost" });
            self.crash(address, true, lasts);
            self.host(address).disk.restore(&image.disk);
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
            self.any_backup(original).disk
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
        self.stop(Address::Schemer, false);
        self.schedule(self.now, Event::Review);
    }
}
