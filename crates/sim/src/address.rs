//! The names of machines, and of the processes that run on them.

use tallyline_protocol::ValidatorIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Address {
    Validator(ValidatorIndex),
    /// A second copy of a validator, with the same keys and the same witness.
    Twin(ValidatorIndex),
    Witness(ValidatorIndex),
    Gateway(usize),
    /// A dishonest gateway.
    Rogue,
    /// A dishonest gateway that works against the holders.
    Schemer,
    Wallet,
    /// One of a holder's devices. They are numbered across all holders.
    Device(usize),
    /// One of the two machines of the real bank.
    Bank(usize),
    /// Under load, the payers who try this gateway first.
    Fleet(usize),
    Reader(usize),
    /// Any archive but the first, by its place in the network's list.
    Archive(usize),
    /// Works offline, once the run is over.
    Auditor,
}

impl Address {
    /// The first archive, which is always honest and is a reader too.
    pub const ARCHIVE: Self = Self::Reader(0);

    pub fn archive(number: usize) -> Self {
        if number == 0 { Self::ARCHIVE } else { Self::Archive(number) }
    }

    /// Its place in the network's list, if it is an archive.
    pub fn as_archive(self) -> Option<usize> {
        match self {
            Self::ARCHIVE => Some(0),
            Self::Archive(number) => Some(number),
            _ => None,
        }
    }

    pub fn validator(number: usize) -> Self {
        Self::Validator(ValidatorIndex(number as u16))
    }

    pub fn witness(number: usize) -> Self {
        Self::Witness(ValidatorIndex(number as u16))
    }

    /// The validator whose log this machine keeps.
    pub fn keeper_of(self) -> Option<ValidatorIndex> {
        match self {
            Self::Validator(index) | Self::Twin(index) | Self::Witness(index) => Some(index),
            _ => None,
        }
    }
}

/// One life of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Process {
    pub address: Address,
    pub life: u64,
}
