//! Outcomes on their way to the tracker. Each is timed where it is verified, so a wait for the tracker is no latency.

use crate::clock;
use crate::history::{Event, LaterRound};
use crate::workload::Kind;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::mpsc::{Sender, SyncSender};
use tallyline_protocol::{
    Confirmation, Death, Network, PaymentId, ProofFile, Range, Receipt, Sway, Timestamp,
};
use tallyline_wallet::{Deliveries, Fate, Outcome};

/// Bounds the receipts of double spends that are kept.
const MAX_KEPT_VOTES: usize = 500_000;

/// A payment that was refused, the route that said so, and the holes that validators want filled first.
pub(super) type Holes = (PaymentId, usize, Vec<Range>);

/// What a verified receipt says of its payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finality {
    pub timestamp: Timestamp,
    pub sway: Sway,
    pub later: Option<LaterRound>,
}

impl Finality {
    /// The receipt is needed only if it is of a later round.
    pub fn of(confirmation: Confirmation, receipt: impl FnOnce() -> Receipt) -> Self {
        let round = confirmation.round().0;
        let later = (round > 0).then(|| {
            let parts = receipt().0.parts;
            let yeses = parts
                .iter()
                .flat_map(|part| part.votes.iter().map(|vote| vote.first_yes(part.place.index()).0));
            LaterRound { round, first_yes: yeses.min().expect("a receipt has votes") }
        });
        Self { timestamp: confirmation.timestamp(), sway: confirmation.sway(), later }
    }
}

/// The outcome of one submission, stamped with the time as soon as it was verified.
#[derive(Clone, Copy, Debug)]
pub struct News {
    pub id: PaymentId,
    pub at: Timestamp,
    pub confirmation: Option<Finality>,
    pub death: Option<Death>,
    /// When a stand-alone wallet made its first request that no gateway refused.
    pub admitted_at: Option<Timestamp>,
    /// The size of its stand-alone receipt, if that was measured.
    pub receipt_bytes: Option<usize>,
    /// Whether it is what the archives said.
    pub from_archives: bool,
}

impl News {
    /// What a gateway said.
    pub fn new(id: PaymentId, at: Timestamp, confirmation: Option<Finality>) -> Self {
        Self {
            id,
            at,
            confirmation,
            death: None,
            admitted_at: None,
            receipt_bytes: None,
            from_archives: false,
        }
    }

    /// A proof that has just been verified.
    pub fn of(network: &Network, id: PaymentId, fate: &Fate) -> Self {
        let nothing = Self::new(id, clock::now(), None);
        match fate {
            Fate::Paid(paid) => Self {
                confirmation: Some(Finality::of(paid.confirmation, || paid.receipt.clone())),
                ..nothing
            },
            Fate::Dead(proof) => Self { death: proof.verify(network).ok(), ..nothing },
        }
    }

    /// Its proof, as a line of the history.
    pub fn event(&self) -> Option<Event> {
        let &Self { id, at: at_us, confirmation, death, .. } = self;
        let receipt =
            |Finality { timestamp, sway, later }| Event::Receipt { id, timestamp, sway, at_us, later };
        let death =
            death.map(|it| Event::Death { id, round: it.round().0, timestamp: it.timestamp(), at_us });
        confirmation.map(receipt).or(death)
    }

    pub fn has_proof(&self) -> bool {
        self.confirmation.is_some() || self.death.is_some()
    }
}

/// The receipts of double spends. A liar's vote may be in one of these and in no log.
pub(super) type Rivals = Arc<Mutex<Vec<Receipt>>>;

pub(super) async fn stamp_deliveries(
    network: Arc<Network>,
    mut deliveries: Deliveries,
    (sender, complaints): (Sender<Vec<News>>, SyncSender<Holes>),
    rivals: Rivals,
) {
    let mut measured = false;
    while let Some(batch) = deliveries.next().await {
        let at = clock::now();
        for delivery in &batch {
            if let Outcome::Holes { route, holes } = &delivery.outcome {
                let _told_again_if_full = complaints.try_send((delivery.id, *route, holes.clone()));
            }
        }
        let news = batch.into_iter().filter(|delivery| delivery.outcome.is_final()).map(|delivery| {
            let nothing = News::new(delivery.id, at, None);
            let confirmed = match delivery.outcome {
                Outcome::Confirmed(confirmed) => confirmed,
                Outcome::Dead(dead) => return News { death: Some(dead.death()), ..nothing },
                _ => return nothing,
            };
            if Kind::of(&confirmed.payment().terms.reference) == Some(Kind::DoubleSpend) {
                let mut rivals = rivals.lock();
                let has_room = rivals.len() * network.quorum().size() < MAX_KEPT_VOTES;
                rivals.extend(has_room.then(|| confirmed.receipt(&network)));
            }
            let size = || ProofFile::Receipt(confirmed.receipt(&network)).encode(&network).len();
            let receipt_bytes = (!std::mem::replace(&mut measured, true)).then(size);
            let confirmation = Some(Finality::of(confirmed.confirmation(), || confirmed.receipt(&network)));
            News { confirmation, receipt_bytes, ..nothing }
        });
        if sender.send(news.collect()).is_err() {
            return;
        }
    }
}
