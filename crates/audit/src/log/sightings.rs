//! The second pass: every payment in a stamped bundle, with its signatures checked. This is most of the work.
//!
//! A verdict belongs to a sighting and never to an id, which a forged copy shares with the true payment.

use rayon::prelude::*;
use tallyline_protocol::{Account, Network, Offset, Payment, PaymentId, Range};

use super::concatenate;
use super::stamps::Cast;
use crate::error::Flaw;
use crate::progress::Progress;
use crate::source::Source;

/// Bundles are checked this many at a time, so that small ones still make a cheap batch of signatures.
const BATCH_BUNDLES: usize = 32;
/// Beyond this a batch only falls out of the cache.
const BATCH_PAYMENTS: usize = 2048;

/// One payment at one place in one bundle.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sighting {
    pub payer: Account,
    pub range: Range,
    pub id: PaymentId,
    /// The bundle's rank among all the stamped ones.
    pub bundle: usize,
    pub index: u16,
    pub payee: Account,
    pub floor: Offset,
    pub valid: bool,
}

/// The payments that have a vote, by payer, then along the payer's line. Copies of one payment are adjacent.
pub(super) fn read(
    network: &Network,
    bundles: &[&[Cast]],
    source: &dyn Source,
    progress: &Progress,
) -> Result<Vec<Sighting>, Flaw> {
    progress.bundles.add(bundles.len() as u64);
    let read_batch = |(number, batch): (usize, &[&[Cast]])| {
        let sightings = read_batch(network, number * BATCH_BUNDLES, batch, source);
        progress.bundles_checked.add(batch.len() as u64);
        sightings
    };
    let batches: Vec<_> = bundles.par_chunks(BATCH_BUNDLES).enumerate().map(read_batch).collect();
    let flaws = batches.iter().filter_map(|batch| batch.as_ref().err());
    if let Some(flaw) = flaws.min_by_key(|flaw| (flaw.validator, flaw.sequence)) {
        return Err(flaw.clone());
    }

    let mut sightings = concatenate(batches.into_iter().flatten().collect());
    sightings.par_sort_unstable_by(|a, b| {
        (&a.payer, a.range, &a.id, a.bundle, a.index).cmp(&(&b.payer, b.range, &b.id, b.bundle, b.index))
    });
    Ok(sightings)
}

fn read_batch(
    network: &Network,
    first: usize,
    bundles: &[&[Cast]],
    source: &dyn Source,
) -> Result<Vec<Sighting>, Flaw> {
    let (mut sightings, mut payments) = (Vec::new(), Vec::new());
    for (rank, casts) in (first..).zip(bundles) {
        let bundle = casts[0].wanted().read(network, source)?;
        for (index, (payment, &id)) in (0..).zip(bundle.payments().iter().zip(bundle.ids())) {
            if casts.iter().any(|cast| cast.covers(index)) {
                let terms = &payment.terms;
                let (payer, payee, range, floor) = (terms.payer, terms.payee, terms.range(), terms.floor);
                sightings.push(Sighting {
                    payer,
                    range,
                    id,
                    bundle: rank,
                    index,
                    payee,
                    floor,
                    valid: false,
                });
                payments.push(*payment);
            }
        }
    }
    let verdicts = payments.chunks(BATCH_PAYMENTS).flat_map(|batch| Payment::verify_each(network, batch));
    sightings.iter_mut().zip(verdicts).for_each(|(sighting, verdict)| sighting.valid = verdict.is_ok());
    Ok(sightings)
}
