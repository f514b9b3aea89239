//! A random history whose fates are known from a plain count of votes, and how to play it to a writer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Bundle, Payment, PaymentId, Record, Sequence, Stamp, Timestamp, ValidatorIndex, Void,
};
use tallyline_reader::Followed;

use crate::error::Result;
use crate::writer::Writer;

pub const VALIDATORS: u16 = 6;

/// What honest validators log when each payer races two payments, and gateways bundle and deliver at random.
pub struct Script {
    pub steps: Vec<(Arc<Bundle>, Record)>,
    pub confirmed: BTreeSet<PaymentId>,
    pub dead: BTreeSet<PaymentId>,
    /// Every vote for a dead payment, which is what its bank must learn.
    pub void: BTreeSet<(PaymentId, ValidatorIndex)>,
}

pub fn script(sample: &Sample, rng: &mut StdRng, payers: u64) -> Script {
    let (network, quorum) = (&sample.network, sample.network.quorum());
    let pairs: Vec<[Payment; 2]> =
        (0..payers).map(|payer| [1, 2].map(|amount| sample.payment(3 * payer, 999, 0, amount))).collect();
    let (mut steps, mut seen, mut chosen) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    let mut last: Vec<Option<Record>> = vec![None; VALIDATORS.into()];
    for time in 0..payers * 3 / 2 {
        let payments: Vec<_> = pairs.sample(rng, 4).collect();
        let payments = payments.into_iter().map(|pair| pair[usize::from(rng.random_ratio(1, 4))]).collect();
        let bundle = Arc::new(Bundle::new(network, payments));
        for validator in (0..VALIDATORS).filter(|_| rng.random_ratio(3, 5)) {
            let mut stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
            for (index, (payment, id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
                seen.insert((payment.terms.payer, *id));
                if chosen.contains_key(&(payment.terms.payer, validator)) {
                    stamp.ballot.abstain(index);
                }
                chosen.entry((payment.terms.payer, validator)).or_insert(*id);
            }
            let last = &mut last[usize::from(validator)];
            let record = sample.record(validator, last.as_ref(), Timestamp(time), vec![stamp]);
            steps.push((bundle.clone(), last.insert(record).clone()));
        }
    }
    let with = |needed, in_favour| {
        let votes = |payer, id| {
            chosen.range((payer, 0)..(payer, VALIDATORS)).filter(|vote| (*vote.1 == id) == in_favour).count()
        };
        seen.iter().filter(|&&(payer, id)| votes(payer, id) >= needed).map(|&(_, id)| id).collect()
    };
    let dead: BTreeSet<_> = with(quorum.size(), false);
    let votes = chosen.iter().map(|(&(_, validator), &id)| (id, ValidatorIndex(validator)));
    Script {
        steps,
        confirmed: with(quorum.size(), true),
        void: votes.filter(|(id, _)| dead.contains(id)).collect(),
        dead,
    }
}

/// Gives the writer up to `most` of the records that it lacks, with a second between each.
pub fn feed(writer: &mut Writer, script: &Script, most: usize) -> Result<()> {
    let next: Vec<Sequence> = writer.store.summary.read().validators.iter().map(|it| it.next()).collect();
    let lacks = |(_, Record { seal, .. }): &&(_, Record)| {
        seal.header.sequence >= next[seal.header.validator.as_usize()]
    };
    for (second, (bundle, record)) in (0..).zip(script.steps.iter().filter(lacks).take(most)) {
        let record = Arc::new(record.clone().verify(&writer.store.network).unwrap());
        let now = Duration::from_secs(second);
        writer.take(&[Followed::Bundle(bundle.clone()), Followed::Record(record)], now)?;
        // In every other run the review queue falls behind, so that stamps overtake reviews.
        review(writer, now, if most.is_multiple_of(2) { usize::MAX } else { 1 })?;
        writer.checkpoint_if_due()?;
    }
    Ok(())
}

pub fn review(writer: &mut Writer, now: Duration, most: usize) -> Result<()> {
    for _ in 0..most {
        if !writer.review_next(now)? {
            break;
        }
        while let Some(found) = writer.searches.run_next(&writer.store)? {
            writer.handle_found(found)?;
        }
    }
    Ok(())
}

/// In the form of [`Script::void`].
pub fn void_votes(void: &[Void]) -> impl Iterator<Item = (PaymentId, ValidatorIndex)> {
    void.iter().flat_map(|void| void.voters.iter().map(|voter| (void.id, voter)))
}
