//! Ways to misbehave under load. The process runs the production code, and what it hears or says is tampered with.

use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::wire::{self, FromGateway};
use tallyline_stand_in::{Conduct, Liar};

use super::{Input, decode};
use crate::address::Address;
use crate::context::Context;

impl Context<'_> {
    /// Deals with an input, if the production code is not to see it.
    pub fn intercepts(&mut self, conduct: &Conduct, input: &Input) -> bool {
        let Input::Message(link, bytes) = input else { return false };
        match (self.me.address, self.peer(*link)) {
            (Address::Validator(index), Address::Gateway(_)) => {
                let answers = Liar::new(self.signer(index)).intercept(conduct, &decode(bytes), self.wall());
                answers.map(|answers| answers.iter().for_each(|answer| self.send(*link, answer))).is_some()
            }
            (Address::Gateway(_), Address::Fleet(_) | Address::Gateway(_)) => *conduct == Conduct::Silent,
            _ => false,
        }
    }

    /// What is sent in place of a message, and how much later.
    pub fn distort(&self, conduct: &Conduct, to: Address, bytes: Bytes) -> Option<(Bytes, Duration)> {
        let bytes = match (self.me.address, to, conduct) {
            (Address::Validator(index), Address::Gateway(_), _) => {
                wire::encode(&Liar::new(self.signer(index)).tell(conduct, decode(&bytes))?)
            }
            (Address::Gateway(_), Address::Fleet(_) | Address::Gateway(_), _) => match conduct {
                Conduct::Withholds => wire::encode(&FromGateway::Alive),
                Conduct::FalseSignatures => wire::encode(&forged(decode(&bytes))),
                _ => bytes,
            },
            _ => return Some((bytes, Duration::ZERO)),
        };
        Some((bytes, if let Conduct::Late(delay) = *conduct { delay } else { Duration::ZERO }))
    }
}

fn forged(mut reply: FromGateway) -> FromGateway {
    if let FromGateway::Receipts(batch) = &mut reply {
        let mut votes = batch.certificates[0].votes.to_vec();
        votes[0].timestamp.0 += 1;
        batch.certificates[0].votes = votes.into();
    }
    reply
}
