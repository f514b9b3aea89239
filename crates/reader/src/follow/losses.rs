//! Validators' notices that they have lost a body, held until their records are taken.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tallyline_protocol::{BundleRoot, LossNotice, LostBody, Sequence, Timestamp, ValidatorIndex};

use crate::timing::REQUEST_TIMEOUT;

/// The most ids in one validator's notices. An honest record has fewer payments, and later ones' are asked for again.
const MAX_IDS: usize = 1 << 15;

type Key = (ValidatorIndex, Sequence, BundleRoot);

/// Each notice is for a body that is wanted, so there are no more than a log's lookahead allows.
#[derive(Debug, Default)]
pub(super) struct Losses(BTreeMap<Key, (Arc<LossNotice>, Timestamp)>);

fn up_to(validator: ValidatorIndex, last: Sequence) -> RangeInclusive<Key> {
    (validator, Sequence(0), BundleRoot([0; 32]))..=(validator, last, BundleRoot([u8::MAX; 32]))
}

impl Losses {
    pub(super) fn insert(&mut self, notice: LossNotice, now: Timestamp) {
        let LostBody { validator, sequence, bundle, .. } = notice.lost;
        self.0.insert((validator, sequence, bundle), (Arc::new(notice), now));
        let mut ids = 0;
        let is_too_many = |_: &Key, (notice, _): &mut (Arc<LossNotice>, Timestamp)| {
            ids += notice.lost.ids.len();
            ids > MAX_IDS
        };
        self.0.extract_if(up_to(validator, Sequence(u64::MAX)), is_too_many).for_each(drop);
    }

    pub(super) fn contains(
        &self,
        (validator, sequence): (ValidatorIndex, Sequence),
        root: BundleRoot,
    ) -> bool {
        self.0.contains_key(&(validator, sequence, root))
    }

    /// Whether there is a notice, and the body has been looked for elsewhere for long enough. Nearly every body that
    /// one validator loses is held by others, or by an archive.
    pub(super) fn has_timed_out(
        &self,
        (validator, sequence): (ValidatorIndex, Sequence),
        root: BundleRoot,
        now: Timestamp,
    ) -> bool {
        self.0
            .get(&(validator, sequence, root))
            .is_some_and(|&(_, came_at)| now.since(came_at) >= REQUEST_TIMEOUT)
    }

    /// Removes a validator's notices about the seals up to and including `last`.
    pub(super) fn remove(&mut self, validator: ValidatorIndex, last: Sequence) -> Vec<Arc<LossNotice>> {
        self.0.extract_if(up_to(validator, last), |_, _| true).map(|(_, (notice, _))| notice).collect()
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::{PaymentId, Signature};

    use super::*;

    #[test]
    fn a_liars_notices_are_bounded_and_push_out_neither_its_earliest_nor_anothers() {
        let (mut losses, bundle, now) = (Losses::default(), BundleRoot([1; 32]), Timestamp::ZERO);
        let (honest, liar) = (ValidatorIndex(0), ValidatorIndex(1));
        for (validator, sequence) in [(honest, 9)].into_iter().chain((0..8).rev().map(|it| (liar, it))) {
            let (sequence, ids) = (Sequence(sequence), vec![PaymentId([2; 32]); MAX_IDS / 2]);
            let lost = LostBody {
                validator,
                term: tallyline_protocol::Term::FIRST,
                sequence,
                timestamp: now,
                bundle,
                ids,
            };
            losses.insert(LossNotice { lost, signature: Signature([0; 64]) }, now);
        }
        let held = [honest, liar].map(|validator| {
            Vec::from_iter(losses.remove(validator, Sequence(9)).iter().map(|it| it.lost.sequence.0))
        });
        assert_eq!(held, [vec![9], vec![0, 1]]);
    }
}
