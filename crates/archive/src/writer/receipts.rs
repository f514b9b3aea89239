//! Receipts and releases that clients post: counting their votes, and holding each validator to its log.
//!
//! A vote names a seal by number and time. Once the log has passed either, it bears the vote out or contradicts it. A
//! vote that is still ahead of its log is journalled, and compared when the log gets there.
//!
//! A liar's log need never get there. So only a validator's first such vote for a payment and round is kept. Another either says the
//! same, or is evidence at once.

use std::borrow::Cow;

use tallyline_protocol::{
    BundleRoot, Endorsement, Evidence, Part, Payment, PaymentId, PaymentVote, Place, Receipt, Release,
    ReleaseProof, SealOrVote, Vote,
};

use super::Writer;
use super::reviewing::Due;
use crate::address::Address;
use crate::disk::Entry;
use crate::error::{Error, Result};
use crate::known_payment::Origin;
use crate::query::QueryContext;

/// Each vote, with the bundle that it was cast on. `None` if a path is impossible.
pub(crate) fn with_bundles(votes: &Endorsement, id: &PaymentId) -> Option<Vec<(BundleRoot, Vote)>> {
    let mut all = Vec::new();
    for Part { place, votes } in &votes.parts {
        let root = place.bundle(id).ok()?;
        all.extend(votes.iter().map(|vote| (root, vote.clone())));
    }
    Some(all)
}

fn quote(payment: Payment, place: &Place, vote: &Vote) -> PaymentVote {
    PaymentVote { payment, place: place.clone(), vote: vote.clone() }
}

impl Writer {
    /// Takes a verified receipt as votes. It waits for no bundle, since one may never come.
    pub fn import(&mut self, receipt: &Receipt) -> Result<()> {
        self.import_from(Origin::Client, receipt)
    }

    /// The same for one that an archive has taken before.
    pub fn import_copy(&mut self, receipt: &Receipt) -> Result<()> {
        self.import_from(Origin::Archive, receipt)
    }

    fn import_from(&mut self, origin: Origin, receipt: &Receipt) -> Result<()> {
        let store = self.store.clone();
        let mut context = QueryContext::new(&store);
        let known = context.with_votes(*receipt.payment())?;
        let unlogged = context.unlogged(&known, receipt)?;
        if !known.is_advanced_by(&store.network, receipt, origin) {
            return self.compare_or_keep(&unlogged);
        }
        // The receipt goes first, since other archives are given awaited votes only for a confirmed payment.
        let address = self.appender.end();
        self.commit(&[Entry::Receipt(Cow::Borrowed(receipt))])?;
        self.compare_or_keep(&unlogged)?;
        self.review(Due::whole(address)).map(drop)
    }

    /// Keeps a proof that gives this `release`.
    pub fn import_release(&mut self, proof: &ReleaseProof, release: &Release) -> Result<()> {
        self.commit(&[Entry::Release(Cow::Borrowed(proof), release.points().ranges().to_vec())])
    }

    /// Takes verified votes.
    pub(super) fn compare_or_keep(&mut self, Endorsement { payment, parts }: &Endorsement) -> Result<()> {
        let id = payment.id(&self.store.network);
        let (kept, mut ahead) = (self.awaited_for(&id)?, Vec::new());
        for Part { place, votes } in parts {
            let (root, mut new) = (place.bundle(&id).expect("the votes were verified"), Vec::new());
            for vote in votes {
                if self.compare(&(root, vote.clone()))?
                    || self.store.index.is_awaited(&(root, vote.clone()))?
                {
                    continue;
                }
                let says = |vote: &Vote| (vote.sequence, vote.timestamp, vote.ballot.clone());
                match kept
                    .iter()
                    .find(|(_, first)| (first.validator, first.round()) == (vote.validator, vote.round()))
                {
                    None => new.push(vote.clone()),
                    Some((at, first)) if at == place && says(first) == says(vote) => {}
                    Some((at, first)) => {
                        let pair = (quote(*payment, at, first), quote(*payment, place, vote));
                        Evidence::between(pair.0, pair.1, &self.store.network)
                            .map_or(Ok(()), |it| self.accuse(&it))?;
                    }
                }
            }
            ahead.extend((!new.is_empty()).then(|| Part { place: place.clone(), votes: new }));
        }
        if ahead.is_empty() {
            return Ok(());
        }
        self.commit(&[Entry::Awaited(Box::new(Endorsement { payment: *payment, parts: ahead }))])
    }

    /// The votes that are kept for a payment, each with its place.
    fn awaited_for(&self, id: &PaymentId) -> Result<Vec<(Place, Vote)>> {
        let mut kept = Vec::new();
        for address in self.store.index.awaited_for(id) {
            let Endorsement { payment, parts } = self.awaited(address?)?;
            for Part { place, votes } in parts.into_iter().filter(|_| payment.id(&self.store.network) == *id)
            {
                kept.extend(votes.into_iter().map(|vote| (place.clone(), vote)));
            }
        }
        Ok(kept)
    }

    fn awaited(&self, address: Address) -> Result<Endorsement> {
        let Entry::Awaited(votes) = self.store.journal.read(address)? else {
            return Err(Error::DamagedIndex);
        };
        Ok(*votes)
    }

    /// Compares the kept votes that the logs have passed since the last call.
    pub(super) fn compare_awaited(&mut self) -> Result<()> {
        let (store, mut moved) = (self.store.clone(), Vec::new());
        for ((validator, _), log) in store.network.validators().zip(&mut store.summary.write().validators) {
            let to = (log.next(), log.time());
            let from = std::mem::replace(&mut log.compared, to);
            moved.extend((log.awaited >= Some(from.0) && from != to).then_some((validator, from, to)));
        }
        for (validator, from, to) in moved {
            for address in store.index.awaited(validator, from, to)? {
                let awaited = self.awaited(address)?;
                let votes = with_bundles(&awaited, &awaited.payment.id(&store.network));
                let votes = votes.ok_or(Error::DamagedJournal(address.0))?;
                for stored in votes.iter().filter(|(_, vote)| vote.validator == validator) {
                    self.compare(stored)?;
                }
            }
        }
        Ok(())
    }

    /// Accuses the validator if its log contradicts the vote. Returns false if it is too soon to tell.
    fn compare(&mut self, (bundle, vote): &(BundleRoot, Vote)) -> Result<bool> {
        let Some(head) = self.store.summary.read().head(vote.validator) else { return Ok(false) };
        let said = SealOrVote::Vote(*bundle, vote.clone());
        let evidence = if vote.sequence > head.header.sequence {
            if vote.timestamp >= head.header.timestamp {
                return Ok(false);
            }
            Evidence::TimeReversed(SealOrVote::Seal(head), said)
        } else {
            // The record is missing only if that part of the log was skipped.
            let Some(record) = self.store.records(vote.validator, vote.sequence, 1)?.pop() else {
                return Ok(true);
            };
            if record.seal.header.timestamp != vote.timestamp {
                Evidence::Fork(SealOrVote::Seal(record.seal), said)
            } else if record.stamps.iter().any(|it| it.bundle == *bundle && it.ballot == vote.ballot) {
                return Ok(true);
            } else {
                Evidence::UnloggedVote(record, *bundle, vote.clone())
            }
        };
        self.accuse(&evidence).map(|()| true)
    }
}
