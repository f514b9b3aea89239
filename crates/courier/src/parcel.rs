//! A payment in a courier's care, and what proofs and refusals make of it, whichever rule sends it.
//!
//! No server is believed: a proof is verified before it gets here, "invalid" is checked, and "overlaps" and "split" are passed on as the hints that they are.

use std::sync::Arc;

use tallyline_protocol::wire::Failure;
use tallyline_protocol::{
    BatchEntry, Death, DeathProof, Network, Payment, PaymentId, Timestamp, VerifiedBatch,
};

use crate::delivery::{Confirmed, CourierOptions, Dead, Delivery, Noes, Outcome, Submission, VerifiedDeaths};

#[derive(Debug)]
pub(crate) struct Parcel {
    pub payment: Arc<Payment>,
    pub tag: u64,
    /// The tags of further submissions of the same payment.
    more_tags: Vec<u64>,
    /// A route that has said "overlaps". One gateway's word is not enough while there is another to ask.
    overlaps_on: Option<usize>,
}

/// Who has refused a payment.
#[derive(Clone, Copy)]
pub(crate) struct Refuser {
    pub route: usize,
    pub was_awaited: bool,
    pub is_only_route: bool,
}

impl Parcel {
    pub fn new(submission: &Submission) -> Self {
        Self {
            payment: submission.payment.into(),
            tag: submission.tag,
            more_tags: Vec::new(),
            overlaps_on: None,
        }
    }

    pub fn submissions(&self) -> usize {
        1 + self.more_tags.len()
    }

    /// What the payment's owner is to be told of a refusal, which may be final.
    pub fn judge(
        &mut self,
        network: &Network,
        options: &CourierOptions,
        by: Refuser,
        failure: Failure,
    ) -> Option<Outcome> {
        match failure {
            Failure::Invalid(_) => self.payment.verify(network).err().map(Outcome::Invalid),
            Failure::Overlaps | Failure::Split => {
                let earlier = self.overlaps_on.replace(by.route);
                if options.stop_on_overlaps {
                    (by.is_only_route || earlier.is_some_and(|it| it != by.route))
                        .then_some(Outcome::Overlaps)
                } else {
                    // A liar can repeat it at any rate, and each report sends the wallet to the archives.
                    (earlier.is_none() || by.was_awaited).then_some(Outcome::Contested)
                }
            }
            Failure::TooManyHoles(holes) => Some(Outcome::Holes { route: by.route, holes }),
            Failure::Bank(reason) => {
                (options.tells_overdue && by.was_awaited).then_some(Outcome::Barred(reason))
            }
            Failure::Busy { .. } | Failure::NoQuorum | Failure::Early => None,
        }
    }
}

/// Whatever keeps parcels, and decides when they are sent.
pub(crate) trait Carrier {
    fn network(&self) -> &Arc<Network>;

    fn parcel(&mut self, id: PaymentId) -> Option<&mut Parcel>;

    /// Forgets a payment that has no proof.
    fn take(&mut self, id: PaymentId) -> Option<Parcel>;

    /// Forgets the payments that `route` has proved, and returns them by their places among `ids`.
    fn take_proved(
        &mut self,
        now: Timestamp,
        route: usize,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Vec<(usize, Parcel)>;

    fn tell(&mut self, delivery: Delivery);

    /// Says whether a submission is of a payment that is not yet carried. Otherwise it will get that one's outcome, or has been refused.
    fn is_new(&mut self, id: PaymentId, &Submission { payment, tag, .. }: &Submission) -> bool {
        let Some(carried) = self.parcel(id).map(|it| it.payment.clone()) else { return true };
        // The id leaves out the signature, so one of the two may be a forgery of the other.
        if carried.signature != payment.signature {
            if let Err(reason) = payment.verify(self.network()) {
                self.tell(Delivery { tag, id, outcome: Outcome::Invalid(reason) });
                return false;
            }
            if let Err(reason) = carried.verify(self.network()) {
                self.report(id, Outcome::Invalid(reason));
                return true;
            }
        }
        self.parcel(id).expect("it is carried").more_tags.push(tag);
        false
    }

    /// Tells of a payment that is carried, and forgets it if that is final.
    fn report(&mut self, id: PaymentId, outcome: Outcome) {
        if outcome.is_final() {
            let parcel = self.take(id).expect("it is carried");
            return self.finish(id, parcel, outcome);
        }
        let tag = self.parcel(id).expect("it is carried").tag;
        self.tell(Delivery { tag, id, outcome });
    }

    fn take_receipts(&mut self, now: Timestamp, route: usize, batch: &Arc<VerifiedBatch>) {
        let network = self.network().clone();
        let is_forged = |entry: &BatchEntry| {
            self.parcel(entry.id)
                .is_some_and(|it| batch.check_retirements(&network, entry, &it.payment).is_err())
        };
        if network.has_retirements() && batch.entries.iter().any(is_forged) {
            return;
        }
        for (entry, parcel) in self.take_proved(now, route, batch.entries.iter().map(|entry| entry.id)) {
            let confirmed = Confirmed { payment: parcel.payment.clone(), batch: batch.clone(), entry };
            self.finish_by(&batch.entries[entry], parcel, Outcome::Confirmed(confirmed));
        }
    }

    fn take_deaths(&mut self, now: Timestamp, route: usize, deaths: &Arc<VerifiedDeaths>) {
        let entries = &deaths.batch.0.entries;
        for (entry, parcel) in self.take_proved(now, route, entries.iter().map(|entry| entry.id)) {
            let noes = Noes::InBatch { batch: deaths.clone(), entry };
            let dead = Dead { payment: parcel.payment.clone(), death: deaths.deaths[entry], noes };
            self.finish_by(&entries[entry], parcel, Outcome::Dead(dead));
        }
    }

    fn take_death(&mut self, now: Timestamp, route: usize, death: Death, proof: DeathProof) {
        let Some((_, parcel)) = self.take_proved(now, route, [death.id()].into_iter()).pop() else { return };
        let dead = Dead { payment: parcel.payment.clone(), death, noes: Noes::Alone(Arc::new(proof)) };
        self.finish(death.id(), parcel, Outcome::Dead(dead));
    }

    /// The id leaves out the signature, so ours may be a forged copy of the payment that has ended.
    fn finish_by(&mut self, entry: &BatchEntry, parcel: Parcel, outcome: Outcome) {
        let ours = parcel.payment.signature_hash();
        let is_in_doubt = entry.places.iter().any(|placed| placed.place.signature_hash != ours);
        let forged = is_in_doubt.then(|| parcel.payment.verify(self.network()).err()).flatten();
        self.finish(entry.id, parcel, forged.map_or(outcome, Outcome::Invalid));
    }

    fn finish(&mut self, id: PaymentId, parcel: Parcel, outcome: Outcome) {
        for tag in parcel.more_tags {
            self.tell(Delivery { tag, id, outcome: outcome.clone() });
        }
        self.tell(Delivery { tag: parcel.tag, id, outcome });
    }
}
