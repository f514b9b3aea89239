//! Each validator, as the source of its own log.

use parking_lot::Mutex;
use tallyline_protocol::wire::{FromValidator, Greeting, Start, ToValidator};
use tallyline_protocol::{Body, LossNotice, Network, Sequence, ValidatorIndex};

use super::call::{Call, Caller, reuse};
use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

/// The validators of a network, at the addresses in its file.
pub struct Validators<'a> {
    network: &'a Network,
    caller: Caller,
    /// By validator, for bodies. A log has a link of its own, because following never ends.
    calls: Vec<Mutex<Option<Call>>>,
}

impl<'a> Validators<'a> {
    /// Connects to each only when it is needed.
    pub fn new(network: &'a Network, caller: impl Into<Caller>) -> Self {
        Self {
            network,
            caller: caller.into(),
            calls: network.validators().map(|_| Mutex::default()).collect(),
        }
    }

    /// The sequence number that a validator will publish next.
    pub fn end(&self, validator: ValidatorIndex) -> Result<Sequence, Fault> {
        self.greet(validator).map(|(_, next)| next)
    }

    /// Returns a link, and the sequence number that the validator will release next.
    fn greet(&self, validator: ValidatorIndex) -> Result<(Call, Sequence), Fault> {
        let info = self.network.validator(validator).ok_or(Fault::Missing)?;
        let mut call = Call::open(&self.caller, &info.name, &info.address, &info.link_key)?;
        let greeting = Greeting::to_read(self.network.id());
        call.send(&ToValidator::Greeting(Box::new(greeting)))?;
        match call.receive()? {
            FromValidator::Welcome { next, .. } => Ok((call, next)),
            _ => Err(call.unexpected()),
        }
    }

    /// The bodies, and the last notice that came in place of one.
    fn ask(&self, wanted: &[Wanted]) -> Result<(Vec<Option<Body>>, Option<LossNotice>), Fault> {
        let Some(&Wanted { validator, .. }) = wanted.first() else { return Ok((Vec::new(), None)) };
        let request = ToValidator::GetBodies(wanted.iter().map(|one| (one.sequence, one.bundle)).collect());
        let exchange = |call: &mut Call| {
            call.send(&request)?;
            let mut loss = None;
            let bodies = call.receive_bodies(wanted, |call| {
                let mut message = call.receive()?;
                if let FromValidator::Lost(notice) = message {
                    (loss, message) = (Some(*notice), call.receive()?);
                }
                Ok(if let FromValidator::Body(root, body) = message { Some((root, body)) } else { None })
            })?;
            Ok((bodies, loss))
        };
        let slot = self.calls.get(validator.as_usize()).ok_or(Fault::Missing)?;
        reuse(&mut slot.lock(), || self.greet(validator).map(|(call, _)| call), exchange)
    }
}

impl Source for Validators<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let (mut call, next) = self.greet(validator)?;
        if from < next {
            call.send(&ToValidator::Follow(Start::At(from)))?;
        }
        let receive = move |_| match call.receive()? {
            FromValidator::Record(record) => Ok(*record),
            FromValidator::Pruned(_) => Err(Fault::Pruned),
            _ => Err(call.unexpected()),
        };
        Ok(Box::new((from.0..next.0).map(receive)))
    }

    fn is_first_hand(&self) -> bool {
        true
    }

    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        let (mut call, next) = self.greet(validator)?;
        if from >= next {
            return Ok(None);
        }
        call.send(&ToValidator::Follow(Start::At(from)))?;
        match call.receive()? {
            FromValidator::Record(_) => Ok(Some(from)),
            FromValidator::Pruned(oldest) => Ok(Some(oldest)),
            _ => Err(call.unexpected()),
        }
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(self.ask(wanted)?.0)
    }

    fn loss(&self, wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        Ok(self.ask(&[*wanted])?.1)
    }
}
