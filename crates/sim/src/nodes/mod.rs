//! The processes. Each honest one drives production state machines in the order that its real shell does.

mod archive;
mod asking;
mod bank;
mod conduct;
mod device;
mod dialer;
mod fleet;
mod gateway;
mod liar;
mod reader;
mod rogue;
mod schemer;
mod validator;
mod wallet;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tallyline_chain::Chain;
use tallyline_protocol::wire;
pub use tallyline_stand_in::Conduct;
use tallyline_store::{FaultyDisk, Options};
use tallyline_validator::rules::{ReconcileError, Stamper};

pub(crate) use self::device::Memory;
use crate::Scenario;
use crate::address::Address;
use crate::context::Context;
use crate::links::LinkId;

#[derive(Debug)]
pub(crate) enum Input {
    /// A link that this process dialled is up. The other end learns of it from its first message.
    Opened(LinkId, Address),
    Message(LinkId, Bytes),
    Closed(LinkId),
}

/// Why a process stopped by itself.
#[derive(Debug)]
pub(crate) enum Exit {
    DiskFailed,
    /// It found that another copy of it has signed.
    Fenced,
    /// A later process of its bank has started.
    Superseded,
    /// Something that would need an operator.
    Stuck(String),
}

pub(crate) trait Node {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit>;
    /// Does what is due, and says when to be woken. It is called after every input too.
    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit>;
    /// See [`crate::host::Host::stamper`].
    fn into_stamper(self: Box<Self>) -> Option<Stamper> {
        None
    }
    /// A copy of a device's memory.
    fn memory(&self) -> Option<Memory> {
        None
    }
}

pub(crate) fn start(context: &mut Context) -> Result<Box<dyn Node>, Exit> {
    Ok(match context.me.address {
        Address::Validator(index) if context.scenario.setting.liars.contains(&index) => {
            Box::new(liar::Liar::start(context, index))
        }
        Address::Validator(index) | Address::Twin(index) => {
            Box::new(validator::Validator::start(context, index)?)
        }
        Address::Witness(_) => Box::new(witness::Witness::start(context)?),
        Address::Gateway(number) => Box::new(gateway::Gateway::start(context, number)),
        Address::Auditor => unreachable!("the judge runs the audit"),
        Address::Rogue => Box::new(rogue::Rogue::start(context)),
        Address::Archive(number) if number < context.scenario.setting.honest_archives => {
            Box::new(archive::Archive::start(context, number))
        }
        Address::Archive(_) | Address::Schemer => Box::new(schemer::Schemer::start(context)),
        Address::Bank(_) => Box::new(bank::Bank::start(context)?),
        Address::Wallet => Box::new(wallet::Wallet::start(context)),
        Address::Device(number) => Box::new(device::Device::start(context, number)?),
        Address::Fleet(number) => Box::new(fleet::Fleet::start(context, number)),
        Address::Reader(_) => Box::new(reader::Reader::start(context)),
    })
}

pub(crate) fn create_log(scenario: &Scenario, address: Address, disk: &FaultyDisk) {
    if address.keeper_of().is_some() {
        open_chain(scenario, address, disk).and_then(|mut chain| chain.create()).expect("a new disk works");
    }
}

fn open_chain(
    scenario: &Scenario,
    address: Address,
    disk: &FaultyDisk,
) -> Result<Chain, tallyline_chain::Error> {
    let options = Options { segment_bytes: scenario.setting.segment_bytes };
    let index = address.keeper_of().expect("only keepers open a log");
    Chain::open(Arc::new(disk.clone()), options, scenario.network.clone(), index)
}

/// Malformed frames are the fuzzers' business; here even liars encode properly.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    wire::decode(bytes).expect("every simulated message is well formed")
}

impl From<tallyline_store::Error> for Exit {
    fn from(error: tallyline_store::Error) -> Self {
        match error {
            tallyline_store::Error::Io(_) | tallyline_store::Error::Full => Self::DiskFailed,
            error => Self::Stuck(error.to_string()),
        }
    }
}

impl From<tallyline_chain::Error> for Exit {
    fn from(error: tallyline_chain::Error) -> Self {
        match error {
            tallyline_chain::Error::Store(error) => error.into(),
            error => Self::Stuck(error.to_string()),
        }
    }
}

impl From<ReconcileError> for Exit {
    fn from(error: ReconcileError) -> Self {
        match error {
            ReconcileError::Log(error) => error.into(),
            ReconcileError::Fenced(_) => Self::Fenced,
            error => Self::Stuck(error.to_string()),
        }
    }
}
