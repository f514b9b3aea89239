//! Building receipts, proofs of death and evidence from the records in the journal.

use std::sync::Arc;

use foldhash::HashSet;
use tallyline_api::archive::VoteEntry;
use tallyline_api::text::Base64;
use tallyline_protocol::{
    Bundle, CastVote, Choice, DeathProof, Endorsement, Fate, Kind, PackedReceipt, Part, Payment, PaymentVote,
    Place, ProofFile, Receipt, Record, Round, ValidatorSet, VoidVotes, Vote, wire,
};

use super::{Contents, QueryContext};
use crate::address::Address;
use crate::disk::Entry;
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment, Origin, StoredVote};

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
            Fate::Dead => self.death(known, judgement).map(Some),
            Fate::Pending | Fate::Contested => Ok(None),
        }
    }

    /// The receipt of a confirmed payment, packed if that makes it smaller.
    pub fn receipt(&mut self, known: &KnownPayment) -> Result<Base64> {
        self.receipt_as(known, None)
    }

    /// The receipt as it is before any packing.
    pub fn plain_receipt(&mut self, known: &KnownPayment) -> Result<Receipt> {
        Ok(Receipt(self.endorsement(known.payment, known.confirming(self.quorum), self.quorum.size())?))
    }

    /// The receipt whose last vote is the earliest.
    pub fn earliest_receipt_held(&mut self, known: &KnownPayment) -> Result<Receipt> {
        Ok(Receipt(self.endorsement(
            known.payment,
            known.earliest_quorum(self.quorum),
            self.quorum.size(),
        )?))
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
        let stored_votes = known.confirming(self.quorum).into_iter().filter(|stored| !stored.is_imported());
        let owned = |(place, record, stamp)| (place, Arc::<Record>::unwrap_or_clone(record), stamp);
        let mut votes: Vec<_> =
            stored_votes.map(|stored| self.stamp(stored).map(owned)).collect::<Result<_>>()?;
        votes.sort_by_key(|(_, record, _)| record.stamps.len());
        Ok(votes.get(..self.quorum.size()).map(|votes| PackedReceipt::new(known.payment, votes)))
    }

    pub fn death(&mut self, known: &KnownPayment, judged: &Judgement) -> Result<Base64> {
        Ok(Base64(ProofFile::Death(self.death_proof(known, judged)?).encode(&self.store.network)))
    }

    /// One vote of each validator that is against a dead payment in the round that ended it.
    pub fn death_proof(&mut self, known: &KnownPayment, judged: &Judgement) -> Result<DeathProof> {
        if let Some(proof) = &judged.handed_in {
            return Ok(DeathProof::clone(proof));
        }
        let (mut counted, mut rivals) = (ValidatorSet::default(), Vec::new());
        // Rivals come first, since they tell a wallet that part of its line is taken.
        for rival in &judged.rivals {
            let mut yeses = rival.counted(self.quorum, judged.round, Choice::Yes);
            yeses.retain(|stored| counted.insert(stored.ballot.validator));
            if !yeses.is_empty() {
                rivals.push(self.endorsement(rival.payment, yeses, usize::MAX)?);
            }
        }
        let mut noes = known.counted(self.quorum, judged.round, Choice::No);
        noes.retain(|stored| counted.insert(stored.ballot.validator));
        Ok(DeathProof { payment: known.payment, rivals, noes: self.parts(noes, usize::MAX)? })
    }

    /// A payment's yeses of round 0, which are the votes that take its range.
    pub fn first_round(&mut self, known: &KnownPayment) -> Result<Endorsement> {
        self.endorsement(known.payment, known.counted(self.quorum, Round::FIRST, Choice::Yes), usize::MAX)
    }

    /// For a cancel, or for a payment that is judged to be dead.
    pub fn void_votes(&mut self, known: &KnownPayment, judged: &Judgement) -> Result<VoidVotes> {
        let endorsement = self.first_round(known)?;
        Ok(if known.payment.terms.kind() == Kind::Cancel {
            VoidVotes::of_cancel(endorsement)
        } else {
            VoidVotes::of_dead(endorsement, self.death_proof(known, judged)?)
        })
    }

    pub fn votes(&mut self, known: &KnownPayment) -> Result<Vec<VoteEntry>> {
        let first = known.first_yeses(self.quorum);
        let entry = |&stored: &StoredVote| {
            let bundle = self.part(stored)?.place.bundle(&known.id).or(Err(Error::DamagedIndex))?;
            Ok(VoteEntry { validator: stored.validator(), timestamp: stored.timestamp(), bundle })
        };
        first.by_validator().iter().flatten().map(entry).collect()
    }

    /// Whether a verified receipt would confirm its payment, or do so earlier, or has a vote that should be compared with its log.
    pub fn adds_anything(&mut self, receipt: &Receipt) -> Result<bool> {
        let known = self.with_votes(*receipt.payment())?;
        Ok(known.is_advanced_by(&self.store.network, receipt, Origin::Client)
            || !self.unlogged(&known, receipt)?.parts.is_empty())
    }

    /// The votes of a verified receipt that no log has shown, and that are not yet kept to be compared with one.
    pub fn unlogged(&self, known: &KnownPayment, receipt: &Receipt) -> Result<Endorsement> {
        let (index, mut parts) = (&self.store.index, Vec::new());
        let logged = known.votes().filter(|stored| !stored.is_imported());
        let logged: HashSet<_> = logged
            .map(|StoredVote { location, ballot, .. }| {
                (location.address(), ballot.validator, ballot.timestamp)
            })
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
        Ok(Endorsement { payment, parts: self.parts(stored_votes, most_votes)? })
    }

    fn parts(&mut self, stored_votes: Vec<StoredVote>, most_votes: usize) -> Result<Vec<Part>> {
        let mut singles: Vec<_> =
            stored_votes.into_iter().map(|stored| self.part(stored)).collect::<Result<_>>()?;
        // Take the shortest votes. A validator that had fallen behind seals many stamps at once, so its vote has a long path.
        singles.sort_by_cached_key(|single| wire::encode(&single.votes).len());
        let mut parts: Vec<Part> = Vec::new();
        for single in singles.into_iter().take(most_votes) {
            match parts.iter_mut().find(|part| part.place == single.place) {
                Some(part) => part.votes.extend(single.votes),
                None => parts.push(single),
            }
        }
        Ok(parts)
    }

    /// One vote and the place that it was cast on.
    pub fn part(&mut self, stored @ StoredVote { location, ballot, .. }: StoredVote) -> Result<Part> {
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
    fn stamp(
        &mut self,
        StoredVote { location, ballot, choice }: StoredVote,
    ) -> Result<(Place, Arc<Record>, usize)> {
        let bundle = self.bundle(location.address())?;
        let record = self.records.get(ballot.source, || self.store.record(ballot.source))?;
        let wanted = (bundle.root(), ballot.round(), Some(choice));
        let stamp = (record.stamps.iter())
            .position(|it| (it.bundle, it.ballot.round(), it.ballot.choice(location.index())) == wanted)
            .ok_or(Error::DamagedIndex)?;
        Ok((bundle.place(location.index()), record, stamp))
    }
}
