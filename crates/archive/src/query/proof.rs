//! Building receipts, proofs of death and evidence from the records in the journal.

use std::sync::Arc;

use tallyline_protocol::{
    Bundle, DeathProof, Endorsement, PackedReceipt, Part, PaymentVote, Place, ProofFile, Receipt, Record,
    Vote, wire,
};
use tallyline_service::api::archive::{State, VoteEntry};
use tallyline_service::api::text::Base64;

use super::{Inquiry, Parcel};
use crate::address::Address;
use crate::disk::Entry;
use crate::dossier::{Cast, Dossier};
use crate::error::{Error, Result};

impl Inquiry<'_> {
    pub fn bundle(&mut self, address: Address) -> Result<Arc<Bundle>> {
        if let Some(bundle) = self.holdings.recent.read().get(address) {
            return Ok(bundle);
        }
        self.bundles.get(address, || {
            let Entry::Bundle(body) = self.holdings.journal.read(address)? else {
                return Err(Error::DamagedIndex);
            };
            Bundle::decode(&self.holdings.network, body).or(Err(Error::DamagedJournal(address.0)))
        })
    }

    /// The proof file of a payment whose state is final.
    pub fn proof(&mut self, dossier: &Dossier, state: State, rivals: &[Dossier]) -> Result<Option<Base64>> {
        match state {
            State::Confirmed => self.receipt(dossier).map(Some),
            State::Dead => self.death(dossier, rivals).map(Some),
            State::Pending | State::Contested => Ok(None),
        }
    }

    /// The receipt of a confirmed payment, with the shortest votes that make a quorum.
    pub fn receipt(&mut self, dossier: &Dossier) -> Result<Base64> {
        let receipt = Receipt(self.endorsement(dossier, self.quorum.size())?);
        Ok(Base64(ProofFile::Receipt(receipt).encode(&self.holdings.network)))
    }

    /// The same in about half the bytes, unless it needs a vote that came in a receipt and has no record here.
    pub fn packed_receipt(&mut self, dossier: &Dossier) -> Result<Base64> {
        let casts = dossier.first_votes(self.quorum).into_iter().flatten().filter(|cast| !cast.is_imported());
        let mut votes: Vec<_> = casts.map(|cast| self.stamp(cast)).collect::<Result<_>>()?;
        if votes.len() < self.quorum.size() {
            return self.receipt(dossier);
        }
        votes.sort_by_key(|(_, record, _)| record.stamps.len());
        let packed = PackedReceipt::new(dossier.payment, &votes[..self.quorum.size()]);
        Ok(Base64(ProofFile::Packed(packed).encode(&self.holdings.network)))
    }

    /// The proof for a dead payment. It has every vote for a rival, because a refund may need them all.
    pub fn death(&mut self, dossier: &Dossier, rivals: &[Dossier]) -> Result<Base64> {
        let rivals = rivals.iter().map(|rival| self.endorsement(rival, usize::MAX)).collect::<Result<_>>()?;
        let proof = DeathProof { payment: dossier.payment, rivals };
        Ok(Base64(ProofFile::Death(proof).encode(&self.holdings.network)))
    }

    pub fn votes(&mut self, dossier: &Dossier) -> Result<Vec<VoteEntry>> {
        let first_votes = dossier.first_votes(self.quorum);
        let entry = |cast: Cast| {
            let bundle = self.part(cast)?.place.bundle(&dossier.id).or(Err(Error::DamagedIndex))?;
            Ok(VoteEntry { validator: cast.ballot.validator, timestamp: cast.ballot.timestamp, bundle })
        };
        first_votes.into_iter().flatten().map(entry).collect()
    }

    /// One vote, as evidence quotes it.
    pub fn payment_vote(&mut self, cast: Cast) -> Result<PaymentVote> {
        let (Part { place, mut votes }, mut payment) = (self.part(cast)?, self.payment(cast.spot)?);
        payment.signature = place.signature;
        Ok(PaymentVote { payment, path: place.path, vote: votes.remove(0) })
    }

    fn endorsement(&mut self, dossier: &Dossier, most_votes: usize) -> Result<Endorsement> {
        let casts = dossier.first_votes(self.quorum).into_iter().flatten();
        let mut singles: Vec<_> = casts.map(|cast| self.part(cast)).collect::<Result<_>>()?;
        // A validator that had fallen behind seals many stamps at once, and so has a long path.
        singles.sort_by_cached_key(|single| wire::encode(&single.votes).len());
        let mut parts: Vec<Part> = Vec::new();
        for single in singles.into_iter().take(most_votes) {
            match parts.iter_mut().find(|part| part.place == single.place) {
                Some(part) => part.votes.extend(single.votes),
                None => parts.push(single),
            }
        }
        Ok(Endorsement { payment: dossier.payment, parts })
    }

    /// One vote and the place that it was cast on.
    fn part(&mut self, cast @ Cast { spot, ballot }: Cast) -> Result<Part> {
        if let Parcel::Imported(imported) = &*self.parcel(spot.address())? {
            let single = |part: &Part| {
                let vote: &Vote = part.votes.iter().find(|vote| vote.validator == ballot.validator)?;
                Some(Part { place: part.place.clone(), votes: vec![vote.clone()] })
            };
            return imported.0.parts.iter().find_map(single).ok_or(Error::DamagedIndex);
        }
        let (place, record, stamp) = self.stamp(cast)?;
        Ok(Part { place, votes: vec![record.vote(stamp)] })
    }

    /// The place that a logged vote was cast on, its record, and which of that record's stamps it is.
    fn stamp(&mut self, Cast { spot, ballot }: Cast) -> Result<(Place, Record, usize)> {
        let (bundle, record) = (self.bundle(spot.address())?, self.holdings.record(ballot.source)?);
        let stamp = (record.stamps.iter())
            .position(|stamp| stamp.bundle == bundle.root() && !stamp.exclusions.contains(spot.index()))
            .ok_or(Error::DamagedIndex)?;
        Ok((bundle.place(spot.index()), record, stamp))
    }
}
