//! Telling a validator of a bank's addition, resumption or key that it has missed. Whoever brings it the payment may be all that it can hear from.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_link::{Backoff, Error, connect};
use tallyline_protocol::wire::{Answer, MAX_FRAME_BYTES, Refusal, ToValidator};
use tallyline_protocol::{BankRefusal, Network, SignedAmendment, ValidatorIndex};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Lasts as long as one connection. A liar can make it dial only one link at a time, for amendments that it has not acknowledged.
pub(super) struct Telling {
    is_needed: Arc<Notify>,
    _task: JoinSet<()>,
}

impl Telling {
    pub fn start(amended: watch::Receiver<Arc<Network>>, validator: ValidatorIndex) -> Self {
        let (is_needed, mut task) = (Arc::new(Notify::new()), JoinSet::new());
        let need = is_needed.clone();
        task.spawn(async move {
            let mut told = BTreeSet::new();
            loop {
                need.notified().await;
                let network = amended.borrow().clone();
                // The newest is the likeliest to be missing. If it rests on another that is, it is taken the next time.
                for signed in network.amendments().iter().chain(&network.key_amendments_of_others()).rev() {
                    let version = (signed.amendment.topic(), signed.amendment.version);
                    if !told.contains(&version) {
                        match timeout(Backoff::LONGEST * 10, tell(&network, validator, signed)).await {
                            Ok(Ok(is_taken)) => told.extend(is_taken.then_some(version)),
                            _ => break,
                        }
                    }
                }
                sleep(Backoff::LONGEST).await;
            }
        });
        Self { is_needed, _task: task }
    }

    pub fn handle_answer(&self, answer: &Answer) {
        use BankRefusal::{Suspended, UnknownBank, UnknownKey};
        if answer
            .refusals
            .iter()
            .any(|(_, why)| matches!(why, Refusal::Bank(UnknownBank | Suspended | UnknownKey)))
        {
            self.is_needed.notify_one();
        }
    }
}

/// Returns whether the validator now has the amendment.
async fn tell(network: &Network, validator: ValidatorIndex, signed: &SignedAmendment) -> Result<bool, Error> {
    let info = network.validator(validator).expect("links are made for the network's validators");
    let (mut receiver, mut sender) =
        connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES).await?.split();
    sender.send(&ToValidator::Amend(Box::new(signed.clone()))).await?;
    Ok(receiver.next::<Result<u32, String>>().await?.is_ok())
}
