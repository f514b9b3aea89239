//! Validators that say what no real one would. The product has no code for lying, and does not depend on this.
//!
//! A [`Validator`] has a log that holds exactly what it is told to. A [`Liar`] stands in front of a validator, real or
//! scripted, and changes what it hears and says. Neither does any I/O, so tests in virtual time and the simulator drive
//! them directly. [`Served`] puts a scripted validator on real links.

mod liar;
mod scripted;
mod served;

use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Network, SecretKey, ValidatorIndex};

pub use liar::{Conduct, Liar};
pub use scripted::{Cursor, Validator};
pub use served::{Bodies, Served, listen};

/// What it takes to speak in a validator's name.
#[derive(Clone, Debug)]
pub struct Signer {
    /// The network.
    pub network: Arc<Network>,
    /// The validator.
    pub index: ValidatorIndex,
    /// Its signing key.
    pub key: SecretKey,
}

impl Signer {
    /// One for each of a sample's validators.
    pub fn all(sample: &Sample) -> impl Iterator<Item = Self> {
        let network = Arc::new(sample.network.clone());
        let signer = move |(index, key)| Self { network: network.clone(), index: ValidatorIndex(index), key };
        (0..).zip(sample.validators.iter().cloned()).map(signer)
    }
}
