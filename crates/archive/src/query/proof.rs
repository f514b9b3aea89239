//! Building receipts, proofs of death and evidence from the records in the journal.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashSet;
use tallyline_protocol::{
    Bundle, DeathProof, Endorsement, Fate, PackedReceipt, Part, Payment, PaymentVote, Place, ProofFile,
    Receipt, Record, ValidatorSet, VoidVotes, Vote, wire,
};
use tallyline_service::api::archive::VoteEntry;
use tallyline_service::api::text::Base64;

use super::{Contents, Judgement, QueryContext};
use crate::address::Address;
use crate::disk::Entry;
use crate::error::{Error, Result};
use crate::known_payment::{KnownPayment, StoredVote};

impl QueryContext<'_> {
    pub fn bundle(&mut self, address: Address) -> Result<Arc<Bundle>> {
        if let Some(bundle) = self.store.recent.read().get(address) {
            return Ok(bundle);
        }
        self.bundles.get(address, || {
            let Entry::Bundle(body) = self.store.journal.read(address)? else {
                return Err(Error::DamagedIndex);
            };
            Bundle::decode(&self.store.network, body).or(Err(Error::DamagedJournal(address.0)))
        })
    }

    /// The proof file of a payment whose state is final.
    pub fn proof(&mut self, known: &KnownPayment, judgement: &Judgement) -> Result<Option<Base64>> {
        match judgement.fate {
            Fate::Confirmed => self.receipt(known).map(Some),
            Fate::Dead => self.death(known, &judgement.rivals).map(Some),
            Fate::Pending | Fate::Contested => Ok(None),
        }
    }

    /// The receipt of a confirmed payment, packed if that makes it smaller.
    pub fn receipt(&mut self, known: &KnownPayment) -> Result<Base64> {
        self.receipt_as(known, None)
    }

    /// The receipt as it is before any packing.
    pub fn plain_receipt(&mut self, known: &KnownPayment) -> Result<Receipt> {
        Ok(Receipt(self.endorsement(known.payment, known.counted(self.quorum), self.quorum.size())?))
    }

    /// The receipt, with the shortest votes that make a quorum. `packed` overrides the choice of form.
    pub fn receipt_as(&mut self, known: &KnownPayment, packed: Option<bool>) -> Result<Base64> {
        let packing = if packed == Some(false) { None } else { self.packed_receipt(known)? };
        let file = match packing.filter(|packing| packed.unwrap_or_else(|| packing.is_smaller())) {
            Some(packing) => ProofFile::Packed(packing),
            None => ProofFile::Receipt(self.plain_receipt(known)?),
        };
        Ok(Base64(file.encode(&self.store.network)))
    }

    /// There is none if it needs a vote that came in a receipt, and has no record here.
    fn packed_receipt(&mut self, known: &KnownPayment) -> Result<Option<PackedReceipt>> {
        let stored_votes = known.counted(self.quorum).into_iter().filter(|stored| !stored.is_imported());
        let mut votes: Vec<_> = stored_votes.map(|stored| self.stamp(stored)).collect::<Result<_>>()?;
        votes.sort_by_key(|(_, record, _)| record.stamps.len());
        Ok(votes.get(..self.quorum.size()).map(|votes| PackedReceipt::new(known.payment, votes)))
    }

    pub fn death(&mut self, known: &KnownPayment, rivals: &[KnownPayment]) -> Result<Base64> {
        let proof =
            DeathProof { payment: known.payment, rivals: self.one_vote_each(rivals)?, noes: Vec::new() };
        Ok(Base64(ProofFile::Death(proof).encode(&self.store.network)))
    }

    /// The first vote of each validator that has voted for a payment.
    pub fn all_votes(&mut self, known: &KnownPayment) -> Result<Endorsement> {
        self.endorsement(known.payment, known.counted(self.quorum), usize::MAX)
    }

    /// Every vote for a cancel, or for a payment that these rivals have killed.
    pub fn void_votes(&mut self, known: &KnownPayment, rivals: &[KnownPayment]) -> Result<Base64> {
        let endorsement = self.all_votes(known)?;
        Ok(Base64(wire::encode(&VoidVotes {
            endorsement,
            rivals: self.one_vote_each(rivals)?,
            noes: Vec::new(),
        })))
    }

    /// What [`DeathProof::new`] would keep, without reading the rest.
    fn one_vote_each(&mut self, rivals: &[KnownPayment]) -> Result<Vec<Endorsement>> {
        let (mut rivals, mut counted, mut endorsements) =
            (Vec::from_iter(rivals), ValidatorSet::default(), Vec::new());
        rivals.sort_by_cached_key(|rival| Reverse(rival.voters().len()));
        for rival in rivals {
            let mut stored_votes = rival.counted(self.quorum);
            stored_votes.retain(|stored| counted.insert(stored.ballot.validator));
            if !stored_votes.is_empty() {
                endorsements.push(self.endorsement(rival.payment, stored_votes, usize::MAX)?);
            }
        }
        Ok(endorsements)
    }

    pub fn votes(&mut self, known: &KnownPayment) -> Result<Vec<VoteEntry>> {
        let first_votes = known.counted(self.quorum);
        let entry = |stored: StoredVote| {
            let bundle = self.part(stored)?.place.bundle(&known.id).or(Err(Error::DamagedIndex))?;
            Ok(VoteEntry { validator: stored.ballot.validator, timestamp: stored.ballot.timestamp, bundle })
        };
        first_votes.into_iter().map(entry).collect()
    }

    /// Whether a verified receipt would confirm its payment, or has a vote that should be compared with its log.
    pub fn adds_anything(&mut self, receipt: &Receipt) -> Result<bool> {
        let known = self.with_votes(*receipt.payment())?;
        Ok(!known.is_confirmed(self.quorum) || !self.unlogged(&known, receipt)?.parts.is_empty())
    }

    /// The votes of a verified receipt that no log has shown, and that are not yet kept to be compared with one.
    pub fn unlogged(&self, known: &KnownPayment, receipt: &Receipt) -> Result<Endorsement> {
        let (index, mut parts) = (&self.store.index, Vec::new());
        let logged = known.votes().filter(|stored| !stored.is_imported());
        let logged: HashSet<_> = logged
            .map(|StoredVote { location, ballot }| (location.address(), ballot.validator, ballot.timestamp))
            .collect();
        for Part { place, votes } in &receipt.0.parts {
            let root = place.bundle(&known.id).expect("the receipt was verified");
            let (bundle, mut unlogged) = (index.bundle(&root)?, Vec::new());
            for vote in votes {
                let is_logged =
                    bundle.is_some_and(|it| logged.contains(&(it, vote.validator, vote.timestamp)));
                if !is_logged && !index.is_awaited(&(root, vote.clone()))? {
                    unlogged.push(vote.clone());
                }
            }
            parts.extend((!unlogged.is_empty()).then(|| Part { place: place.clone(), votes: unlogged }));
        }
        Ok(Endorsement { payment: *receipt.payment(), parts })
    }

    /// One vote, as evidence quotes it.
    pub fn payment_vote(&mut self, stored: StoredVote) -> Result<PaymentVote> {
        let (Part { place, mut votes }, payment) = (self.part(stored)?, self.payment(stored.location)?);
        Ok(PaymentVote { payment, place, vote: votes.remove(0) })
    }

    fn endorsement(
        &mut self,
        payment: Payment,
        stored_votes: Vec<StoredVote>,
        most_votes: usize,
    ) -> Result<Endorsement> {
        let mut singles: Vec<_> =
            stored_votes.into_iter().map(|stored| self.part(stored)).collect::<Result<_>>()?;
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
    fn part(&mut self, stored @ StoredVote { location, ballot }: StoredVote) -> Result<Part> {
        if let Contents::Imported(imported) = &*self.contents(location.address())? {
            let single = |part: &Part| {
                let vote: &Vote = part.votes.iter().find(|vote| vote.validator == ballot.validator)?;
                Some(Part { place: part.place.clone(), votes: vec![vote.clone()] })
            };
            return imported.0.parts.iter().find_map(single).ok_or(Error::DamagedIndex);
        }
        let (place, record, stamp) = self.stamp(stored)?;
        Ok(Part { place, votes: vec![record.vote(stamp)] })
    }

    /// The place that a logged vote was cast on, its record, and which of that record's stamps it is.
    fn stamp(&mut self, StoredVote { location, ballot }: StoredVote) -> Result<(Place, Record, usize)> {
        let (bundle, record) = (self.bundle(location.address())?, self.store.record(ballot.source)?);
        let stamp = (record.stamps.iter())
            .position(|stamp| {
                stamp.bundle == bundle.root() && !stamp.ballot.exclusions().contains(location.index())
            })
            .ok_or(Error::DamagedIndex)?;
        Ok((bundle.place(location.index()), record, stamp))
    }
}
