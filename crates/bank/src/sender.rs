//! Signing the bank's own payments, sending them by a wallet's [`Courier`], and telling the writer how they end.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use tallyline_courier::{Courier, CourierOptions, Outcome, Route, Submission};
use tallyline_protocol::{Network, SecretKey, Terms, random};
use tokio::time::timeout;

use crate::bank::Bank;
use crate::last_run::LastRun;
use crate::teller::{Action, Phase};
use crate::writer::Status;
use crate::{Error, Result};

/// A long run leaves in parts of this many payments, so that validators check one while the next is signed.
const PART: usize = 512;

/// A process that takes longer to start sends its predecessor's [`LastRun`] again.
const USUAL_START: Duration = Duration::from_secs(3);

/// Runs until the writer stops.
pub async fn run(bank: Arc<Bank>, actions: Receiver<Vec<Action>>, last_run: LastRun) -> Result<Infallible> {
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
    let (signers_courier, earlier) = (Arc::new(courier), last_run.read(&key));
    // The courier must end with the signer, which is how the bank learns that its writer has stopped.
    let courier = Arc::downgrade(&signers_courier);
    let (status, mut unresolved) = (bank.status.subscribe(), earlier.clone());
    std::thread::Builder::new().name("signer".into()).spawn(move || {
        for actions in actions {
            if status.borrow().phase != Phase::Starting {
                unresolved.clear();
            }
            let run = Vec::from_iter(
                to_send(&actions).filter(|it| it.payer.is_treasury() && !it.is_self_payment()).copied(),
            );
            if !run.is_empty() {
                last_run.save(&key, &[&unresolved[..], &run].concat());
            }
            send(&network, &key, &signers_courier, &actions);
        }
    })?;
    let ids = BTreeSet::from_iter(earlier.iter().map(|it| it.id(&bank.network)));
    let resolve = async {
        let mut status = bank.status.subscribe();
        let has_started = |it: &Status| it.phase != Phase::Starting;
        if timeout(USUAL_START, status.wait_for(has_started)).await.is_err() {
            courier.upgrade().inspect(|it| submit(&bank.network, &bank.key, it, earlier.iter()));
            _ = status.wait_for(has_started).await;
            courier.upgrade().inspect(|it| ids.iter().for_each(|&id| it.withdraw(id)));
        }
        std::future::pending().await
    };
    let report = async {
        while let Some(mut news) = deliveries.next().await {
            news.retain(|it| matches!(it.outcome, Outcome::Confirmed(_)) || !ids.contains(&it.id));
            bank.tell(|writer| {
                let now = writer.now();
                news.into_iter().try_for_each(|delivery| writer.teller.handle_delivery(now, delivery))
            })?;
        }
        Err(Error::Stopping)
    };
    tokio::select! {
        stopped = report => stopped,
        never = resolve => never,
    }
}

fn send(network: &Network, key: &SecretKey, courier: &Courier, actions: &[Action]) {
    for part in actions.chunks(PART) {
        submit(network, key, courier, to_send(part));
        for action in part {
            if let Action::Withdraw(id) = action {
                courier.withdraw(*id);
            }
        }
    }
}

fn to_send(actions: &[Action]) -> impl Iterator<Item = &Terms> {
    actions.iter().filter_map(|action| if let Action::Send(terms) = action { Some(&**terms) } else { None })
}

fn submit<'a>(network: &Network, key: &SecretKey, courier: &Courier, all: impl Iterator<Item = &'a Terms>) {
    let signed = all.map(|terms| Submission::from(terms.sign(network, key)));
    courier.submit(signed).expect("the courier has no limit of its own");
}
