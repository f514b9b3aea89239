//! Building receipts, proofs of death and evidence from the records in the journal.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashSet;
use tallyline_protocol::{
    Bundle, BundleRoot, DeathProof, Endorsement, Fate, PackedReceipt, Part, Payment, PaymentVote, Place,
    ProofFile, Receipt, Record, ValidatorSet, VoidVotes, Vote, wire,
};
use tallyline_service::api::archive::VoteEntry;
use tallyline_service::api::text::Base64;

use super::{Inquiry, Judgement, Parcel};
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
    pub fn proof(&mut self, dossier: &Dossier, judgement: &Judgement) -> Result<Option<Base64>> {
        match judgement.fate {
            Fate::Confirmed => self.receipt(dossier).map(Some),
            Fate::Dead => self.death(dossier, &judgement.rivals).map(Some),
            Fate::Pending | Fate::Contested => Ok(None),
        }
    }

    /// The receipt of a confirmed payment, with the shortest votes that make a quorum.
    pub fn receipt(&mut self, dossier: &Dossier) -> Result<Base64> {
        Ok(Base64(ProofFile::Receipt(self.plain_receipt(dossier)?).encode(&self.holdings.network)))
    }

    /// The same, before it is made a file.
    pub fn plain_receipt(&mut self, dossier: &Dossier) -> Result<Receipt> {
        Ok(Receipt(self.endorsement(dossier.payment, dossier.counted(self.quorum), self.quorum.size())?))
    }

    /// The same in about half the bytes, unless it needs a vote that came in a receipt and has no record here.
    pub fn packed_receipt(&mut self, dossier: &Dossier) -> Result<Base64> {
        let casts = dossier.counted(self.quorum).into_iter().filter(|cast| !cast.is_imported());
        let mut votes: Vec<_> = casts.map(|cast| self.stamp(cast)).collect::<Result<_>>()?;
        if votes.len() < self.quorum.size() {
            return self.receipt(dossier);
        }
        votes.sort_by_key(|(_, record, _)| record.stamps.len());
        let packed = PackedReceipt::new(dossier.payment, &votes[..self.quorum.size()]);
        Ok(Base64(ProofFile::Packed(packed).encode(&self.holdings.network)))
    }

    pub fn death(&mut self, dossier: &Dossier, rivals: &[Dossier]) -> Result<Base64> {
        let proof = DeathProof { payment: dossier.payment, rivals: self.one_vote_each(rivals)? };
        Ok(Base64(ProofFile::Death(proof).encode(&self.holdings.network)))
    }

    /// Every vote for a cancel, or for a payment that these rivals have killed.
    pub fn void_votes(&mut self, dossier: &Dossier, rivals: &[Dossier]) -> Result<Base64> {
        let endorsement = self.endorsement(dossier.payment, dossier.counted(self.quorum), usize::MAX)?;
        Ok(Base64(wire::encode(&VoidVotes { endorsement, rivals: self.one_vote_each(rivals)? })))
    }

    /// What [`DeathProof::new`] would keep, without reading the rest.
    fn one_vote_each(&mut self, rivals: &[Dossier]) -> Result<Vec<Endorsement>> {
        let (mut rivals, mut counted, mut endorsements) =
            (Vec::from_iter(rivals), ValidatorSet::default(), Vec::new());
        rivals.sort_by_cached_key(|rival| Reverse(rival.voters().len()));
        for rival in rivals {
            let mut casts = rival.counted(self.quorum);
            casts.retain(|cast| counted.insert(cast.ballot.validator));
            if !casts.is_empty() {
                endorsements.push(self.endorsement(rival.payment, casts, usize::MAX)?);
            }
        }
        Ok(endorsements)
    }

    pub fn votes(&mut self, dossier: &Dossier) -> Result<Vec<VoteEntry>> {
        let first_votes = dossier.counted(self.quorum);
        let entry = |cast: Cast| {
            let bundle = self.part(cast)?.place.bundle(&dossier.id).or(Err(Error::DamagedIndex))?;
            Ok(VoteEntry { validator: cast.ballot.validator, timestamp: cast.ballot.timestamp, bundle })
        };
        first_votes.into_iter().map(entry).collect()
    }

    /// Whether a verified receipt would confirm its payment, or has a vote that should be compared with its log.
    pub fn adds_anything(&mut self, receipt: &Receipt) -> Result<bool> {
        let dossier = self.dossier_of(*receipt.payment())?;
        Ok(!dossier.is_confirmed(self.quorum) || !self.unlogged(&dossier, receipt)?.is_empty())
    }

    /// The votes of a verified receipt that no log has shown, and that are not yet kept to be compared with one.
    pub fn unlogged(&self, dossier: &Dossier, receipt: &Receipt) -> Result<Vec<(BundleRoot, Vote)>> {
        let (index, mut unlogged) = (&self.holdings.index, Vec::new());
        let logged = dossier.casts().filter(|cast| !cast.is_imported());
        let logged: HashSet<_> = logged
            .map(|Cast { spot, ballot }| (spot.address(), ballot.validator, ballot.timestamp))
            .collect();
        for Part { place, votes } in &receipt.0.parts {
            let root = place.bundle(&dossier.id).expect("the receipt was verified");
            let bundle = index.bundle(&root)?;
            for vote in votes {
                let is_logged =
                    bundle.is_some_and(|it| logged.contains(&(it, vote.validator, vote.timestamp)));
                if !is_logged
                    && let cast = (root, vote.clone())
                    && !index.is_awaited(&cast)?
                {
                    unlogged.push(cast);
                }
            }
        }
        Ok(unlogged)
    }

    /// One vote, as evidence quotes it.
    pub fn payment_vote(&mut self, cast: Cast) -> Result<PaymentVote> {
        let (Part { place, mut votes }, mut payment) = (self.part(cast)?, self.payment(cast.spot)?);
        payment.signature = place.signature;
        Ok(PaymentVote { payment, path: place.path, vote: votes.remove(0) })
    }

    fn endorsement(&mut self, payment: Payment, casts: Vec<Cast>, most_votes: usize) -> Result<Endorsement> {
        let mut singles: Vec<_> = casts.into_iter().map(|cast| self.part(cast)).collect::<Result<_>>()?;
        // A validator that had fallen behind seals many stamps at once, and so has a long path.
        singles.sort_by_cached_key(|single| wire::encode(&single.votes).len());
        let mut parts: Vec<Part> = Vec::new();
        for single in singles.into_iter().take(most_votes) {
            match parts.iter_mut().find(|part| part.place == single.place) {
                Some(part) => part.votes.extend(single.votes),
                None => parts.push(single),
            }
        }
        Ok(Endorsement { payment, parts })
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
