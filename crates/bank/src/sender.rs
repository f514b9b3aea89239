//! Signing the bank's own payments, sending them by a wallet's [`Courier`], and telling the writer how they end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use tallyline_protocol::{Network, SecretKey, random};
use tallyline_wallet::{Courier, CourierOptions, Route, Submission};

use crate::bank::Bank;
use crate::teller::Action;
use crate::{Error, Result};

/// A long run leaves in parts of this many payments, so that validators check one while the next is signed.
const PART: usize = 512;

/// Runs until the writer stops.
pub async fn run(bank: Arc<Bank>, actions: Receiver<Vec<Action>>) -> Result<Infallible> {
    // The teller bounds the payments in flight.
    let (seed, max_in_flight) = (random::value(), usize::MAX);
    let options = CourierOptions {
        seed,
        max_in_flight,
        stop_on_overlaps: false,
        last_resort: true,
        ..Default::default()
    };
    let (network, key) = (bank.network.clone(), bank.key.clone());
    let (courier, mut deliveries) = Courier::start(network.clone(), Route::gateways(&network), options);
    courier.shun_removed(bank.amendments.clone());
    std::thread::Builder::new()
        .name("signer".into())
        .spawn(move || send(&network, &key, &courier, actions))?;
    while let Some(news) = deliveries.next().await {
        bank.tell(|writer| {
            let now = writer.now();
            news.into_iter().try_for_each(|delivery| writer.teller.handle_delivery(now, delivery))
        })?;
    }
    Err(Error::Stopping)
}

fn send(network: &Network, key: &SecretKey, courier: &Courier, actions: Receiver<Vec<Action>>) {
    for actions in actions {
        for part in actions.chunks(PART) {
            let sign = |action: &Action| match action {
                Action::Send(terms) => Some(Submission::from(terms.sign(network, key))),
                _ => None,
            };
            courier.submit(part.iter().filter_map(sign)).expect("the courier has no limit of its own");
            for action in part {
                if let Action::Withdraw(id) = action {
                    courier.withdraw(*id);
                }
            }
        }
    }
}
