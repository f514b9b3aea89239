//! The machines and the timing of a scenario, from which its traffic and its faults are planned.

use std::collections::BTreeSet;
use std::time::Duration;

use tallyline_protocol::ValidatorIndex;
use tallyline_validator::rules::Pace;

use crate::address::Address;
use crate::dice::ms;

/// Links are up by now, and traffic and faults begin.
pub(crate) const WARM_UP: Duration = ms(500);

/// How long after healing the network has to be prompt again.
pub(crate) const RECOVERY: Duration = ms(5000);

#[derive(Debug)]
pub(crate) struct Setting {
    pub validators: u16,
    /// These run no production code.
    pub liars: BTreeSet<ValidatorIndex>,
    /// These may lose both disks at once, which makes them count among the β.
    pub amnesiacs: BTreeSet<ValidatorIndex>,
    /// If set, faults hit these validators alone. With the liars they are at most β, so P4 holds throughout.
    pub only_victims: Option<Vec<ValidatorIndex>>,
    pub gateways: usize,
    /// So many archives at the start of the network's list are honest. Any other lies, or is down for good.
    pub honest_archives: usize,
    pub lying_archive: Option<usize>,
    /// The payers, the readers, the archives and the dishonest gateways.
    pub clients: Vec<Address>,
    /// Whether one payer meets the limit on holes.
    pub has_busy_payer: bool,
    pub heals_at: Duration,
    pub latency: Duration,
    pub loss_percent: u64,
    pub sync_time: Duration,
    pub pace: Pace,
    pub segment_bytes: u64,
    /// If set, validators soon prune their logs and forget their votes, so a slow payer needs the archive.
    pub retention: Option<Duration>,
}

impl Setting {
    pub fn indexes(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.validators).map(ValidatorIndex)
    }

    pub fn is_honest(&self, validator: ValidatorIndex) -> bool {
        !self.liars.contains(&validator) && !self.amnesiacs.contains(&validator)
    }

    /// Every machine that is up at the start.
    pub fn addresses(&self) -> Vec<Address> {
        let witnesses = self.indexes().filter(|index| !self.liars.contains(index)).map(Address::Witness);
        (self.indexes().map(Address::Validator).chain(witnesses))
            .chain((0..self.gateways).map(Address::Gateway))
            .chain(self.clients.iter().copied())
            .collect()
    }
}
