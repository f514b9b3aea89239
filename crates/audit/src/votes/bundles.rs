//! The second pass: every payment in a stamped bundle, with its signatures checked. This is most of the work.
//!
//! A forged copy shares its id with the true payment. As in receipts, readers and archives, a payment is valid once any
//! copy of it is, even one that every stamp leaves out, and then the votes on all its copies count.

use tallyline_protocol::{Network, Payment, PaymentId, Sight, Terms};

use super::stamped::Stamped;
use super::stamps::Stamps;
use crate::error::{Error, Flaw};
use crate::progress::Progress;
use crate::source::Source;

/// Bundles are checked together until they have this many payments, so that small ones still make a cheap
/// batch of signatures.
const BATCH_PAYMENTS: usize = 1024;
/// The most stamps that are checked together, which bounds the memory where bundles are tiny.
const BATCH_STAMPS: usize = 65_536;

/// A payment at one place in one bundle.
pub(crate) struct Checked<'a> {
    pub index: u16,
    pub id: PaymentId,
    pub terms: &'a Terms,
    /// Whether this copy is valid.
    pub valid: bool,
    /// Whether any stamp says yes to it.
    pub is_voted: bool,
}

#[derive(Default)]
struct Batch {
    /// Each with the number of its payments that follow.
    bundles: Vec<(Stamped, usize)>,
    places: Vec<(u16, PaymentId, bool)>,
    payments: Vec<Payment>,
    stamps: usize,
}

/// Gives each stamped bundle's payments to `visit`, on all cores and in no particular order.
pub(crate) fn open_each(
    network: &Network,
    stamps: Stamps,
    source: &dyn Source,
    progress: &Progress,
    visit: impl Fn(&Stamped, &[Checked]) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    progress.stamps.add(stamps.count());
    let flaws = stamps.map_shards(|mut shard| {
        let (mut batch, mut flaw) = (Batch::default(), None);
        while let Some(stamped) = Stamped::next(&mut shard)? {
            flaw = earliest(flaw.into_iter().chain(batch.add(network, stamped, source).err()));
            if batch.payments.len() >= BATCH_PAYMENTS
                || batch.stamps >= BATCH_STAMPS
                || shard.peek().is_none()
            {
                progress.stamps_checked.add(batch.stamps as u64);
                batch.check(network, &visit)?;
            }
        }
        Ok(flaw)
    })?;
    earliest(flaws.into_iter().flatten()).map_or(Ok(()), |flaw| Err(flaw.into()))
}

pub(crate) fn earliest(flaws: impl Iterator<Item = Flaw>) -> Option<Flaw> {
    flaws.min_by_key(|flaw| (flaw.validator, flaw.sequence))
}

impl Batch {
    fn add(&mut self, network: &Network, stamped: Stamped, source: &dyn Source) -> Result<(), Flaw> {
        let (bundle, before) =
            (stamped.wanted(&stamped.casts[0]).read(network, Sight::Whole, source)?, self.places.len());
        for (index, (payment, &id)) in (0..).zip(bundle.payments().iter().zip(bundle.ids())) {
            self.places.push((index, id, stamped.casts.iter().any(|cast| cast.covers(index))));
            self.payments.push(*payment);
        }
        self.stamps += stamped.casts.len();
        self.bundles.push((stamped, self.places.len() - before));
        Ok(())
    }

    /// Leaves the batch empty.
    fn check(
        &mut self,
        network: &Network,
        visit: impl Fn(&Stamped, &[Checked]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let verdicts = Payment::verify_each(network, &self.payments);
        let mut checked = (self.places.drain(..).zip(&self.payments).zip(verdicts)).map(
            |(((index, id, is_voted), payment), verdict)| Checked {
                index,
                id,
                terms: &payment.terms,
                valid: verdict.is_ok(),
                is_voted,
            },
        );
        for (stamped, count) in self.bundles.drain(..) {
            visit(&stamped, &checked.by_ref().take(count).collect::<Vec<_>>())?;
        }
        self.payments.clear();
        self.stamps = 0;
        Ok(())
    }
}
