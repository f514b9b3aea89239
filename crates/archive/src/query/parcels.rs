//! Receipts by the bundle. A bundle's votes are read from 120 records, so its certificate is made once and kept for a while.

use std::sync::Arc;

use foldhash::HashMap;
use tallyline_api::delivery::FULL_PAGE_BYTES;
use tallyline_protocol::{
    BatchPlace, Certificate, Parcel, Payment, PaymentId, ReceiptBatch, Round, Terms, ValidatorSet, Vote, wire,
};

use super::{Contents, QueryContext};
use crate::address::{Address, Location};
use crate::caches::Certified;
use crate::disk::id_tag;
use crate::error::{Error, Result};
use crate::tally::BundleTally;

impl QueryContext<'_> {
    /// The receipts of those of these payments that are confirmed and wanted, until a page is full. Also returns how many
    /// of the ids it got through.
    pub fn parcels(
        &mut self,
        ids: &[PaymentId],
        is_wanted: impl Fn(&Terms) -> bool,
    ) -> Result<(Vec<Parcel>, usize)> {
        let (mut parcels, mut by_bundle, mut bytes) = (Vec::new(), HashMap::default(), 0);
        for (count, &id) in ids.iter().enumerate() {
            if bytes >= FULL_PAGE_BYTES {
                return Ok((parcels, count));
            }
            if let Some((payment, copy, certified)) = self.certified_copy(id, &is_wanted)? {
                let parcel = *by_bundle.entry((copy.address(), certified.ballots)).or_insert_with(|| {
                    bytes += certified.certificates.len();
                    parcels
                        .push(Parcel { certificates: certified.certificates.clone(), payments: Vec::new() });
                    parcels.len() - 1
                });
                let place =
                    BatchPlace { certificate: 0, place: self.bundle(copy.address())?.place(copy.index()) };
                bytes += parcels[parcel].push(&payment, &[place]);
            } else if let Some(known) = self.find(id)?
                && known.is_confirmed(self.quorum)
                && is_wanted(&known.payment.terms)
            {
                let batch = ReceiptBatch::of_one(id, self.plain_receipt(&known)?.0.parts)
                    .or(Err(Error::DamagedIndex))?;
                let parcel = Parcel::new(&batch, [&known.payment]);
                bytes += parcel.bytes();
                parcels.push(parcel);
            }
        }
        Ok((parcels, ids.len()))
    }

    /// A copy of the payment that has a quorum of round 0 in its bundle alone, as nearly every payment has.
    fn certified_copy(
        &mut self,
        id: PaymentId,
        is_wanted: impl Fn(&Terms) -> bool,
    ) -> Result<Option<(Payment, Location, Arc<Certified>)>> {
        for copy in self.store.index.voted(id_tag(&id)) {
            let copy = copy?;
            let (contents, payment) = (self.contents(copy.address())?, self.payment(copy)?);
            if matches!(*contents, Contents::Imported(_))
                || contents.id(copy.index(), &self.store.network) != id
                || !is_wanted(&payment.terms)
            {
                continue;
            }
            if let Some(certified) = self.certified(copy)? {
                self.read_up_to = self.read_up_to.max(certified.read_up_to);
                return Ok(Some((payment, copy, certified)));
            }
        }
        Ok(None)
    }

    fn certified(&mut self, copy: Location) -> Result<Option<Arc<Certified>>> {
        let (bundle, confirms) = (copy.address(), |it: &Arc<Certified>| it.confirmed.contains(copy.index()));
        let kept = self.store.certificates.lock().made.get(&bundle).cloned();
        if kept.as_ref().is_some_and(confirms) {
            return Ok(kept);
        }
        let tally = self.tally(bundle)?;
        let yeses = tally.ballots().iter().filter(|ballot| ballot.is_first_round_yes(copy.index()));
        if yeses.count() < self.quorum.size() || kept.is_some_and(|it| it.ballots >= tally.ballots().len()) {
            return Ok(None);
        }
        let made = Arc::new(self.certify(bundle, &tally)?);
        self.store.certificates.lock().insert(bundle, made.clone());
        Ok(Some(made).filter(confirms))
    }

    /// Takes a quorum of the shortest votes that leave nothing out. Failing that, it takes each validator's first.
    fn certify(&mut self, address: Address, tally: &BundleTally) -> Result<Certified> {
        let (bundle, needed, mut voters) =
            (self.bundle(address)?, self.quorum.size(), ValidatorSet::default());
        let first_round = tally.ballots().iter().filter(|ballot| ballot.round() == Round::FIRST);
        let mut ballots = Vec::from_iter(first_round.filter(|ballot| voters.insert(ballot.validator)));
        ballots.sort_by_key(|ballot| (!ballot.exclusions().is_empty(), ballot.weight));
        if ballots.get(needed - 1).is_some_and(|ballot| ballot.exclusions().is_empty()) {
            ballots.truncate(needed);
        }
        let mut votes = Vec::<Vote>::new();
        for ballot in ballots {
            let record = self.records.get(ballot.source, || self.store.record(ballot.source))?;
            let stamp = record
                .stamps
                .iter()
                .position(|it| (it.bundle, it.ballot.round()) == (bundle.root(), Round::FIRST));
            votes.push(record.vote(stamp.ok_or(Error::DamagedIndex)?));
        }
        let has_quorum = |&index: &usize| votes.iter().filter(|vote| vote.covers(index)).count() >= needed;
        Ok(Certified {
            confirmed: (0..bundle.ids().len()).filter(has_quorum).collect(),
            certificates: wire::encode(&[Certificate { bundle: bundle.root(), votes: votes.into() }][..]),
            ballots: tally.ballots().len(),
            read_up_to: self.read_up_to,
        })
    }
}
