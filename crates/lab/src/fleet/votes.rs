//! The votes whose signatures the fleet has checked, so that its wallets check a bundle's votes once between them.
//!
//! A real wallet checks its whole receipt on its own processor. That takes a millisecond at 150 validators, so the peak
//! would need 120 cores here. Each wallet still compares its payment, follows its own path to its bundle, and compares every byte
//! of its votes with checked ones. It decodes and counts them only if no earlier wallet had the very same list.

use std::hash::Hash;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::{BundleRoot, Network, Payment, ProofFile, Receipt, Round, Vote, wire};

use super::news::Finality;

/// The bundles in each of two generations. A receipt comes within moments of the others from its bundle.
const GENERATION: usize = 512;

/// Lists of votes are told apart by so many of their last bytes, which hold a signature.
const ENDING_BYTES: usize = 96;

/// The newer generation, and the older. The wallets that wait for a value's lock would otherwise all do the same work.
struct Recent<K, V>(Mutex<[HashMap<K, Shared<V>>; 2]>);
type Shared<V> = Arc<tokio::sync::Mutex<V>>;

#[derive(Default)]
pub struct CheckedVotes {
    /// Each bundle's, by validator.
    votes: Recent<BundleRoot, Vec<Option<Vote>>>,
    lists: Recent<[u8; ENDING_BYTES], Option<Arc<List>>>,
}

/// The votes of a verified receipt of round 0 that had one part.
struct List {
    /// As they end its file.
    encoded: Bytes,
    votes: Vec<Vote>,
    bundle: BundleRoot,
    finality: Finality,
}

impl CheckedVotes {
    /// [`Self::verify`] for a receipt's file.
    pub async fn verify_file(&self, network: &Network, payment: &Payment, file: &[u8]) -> Result<Finality> {
        let shared = self.lists.of(*file.last_chunk().context("the answer is too short")?);
        let mut first = Some(shared.lock().await);
        let known = first.take_if(|list| list.is_some()).and_then(|list| list.clone());
        if let Some(finality) = known.and_then(|list| list.confirms(network, payment, file)) {
            return Ok(finality);
        }
        let receipt = ProofFile::decode(network, file)?.into_receipt(network)?;
        let finality = self.verify(network, payment, &receipt).await?;
        if let (Some(mut list), Ok([part]), None) =
            (first, <[_; 1]>::try_from(receipt.0.parts), finality.later)
        {
            let (encoded, bundle) = (wire::encode(&part.votes), part.place.bundle(&payment.id(network))?);
            *list = Some(Arc::new(List { encoded, votes: part.votes, bundle, finality }));
        }
        Ok(finality)
    }

    /// Gives the verdict of [`Receipt::verify`], for a receipt that should be of `payment`, which is known to be valid.
    async fn verify(&self, network: &Network, payment: &Payment, receipt: &Receipt) -> Result<Finality> {
        ensure!(receipt.payment() == payment, "the receipt is for another payment");
        if receipt.0.votes().any(|vote| vote.round() != Round::FIRST) {
            return Ok(Finality::of(receipt.verify(network)?, || receipt.clone()));
        }
        let (id, quorum) = (payment.id(network), network.quorum());
        let mut timestamps = vec![None; quorum.validators()];
        for part in &receipt.0.parts {
            ensure!(!part.votes.is_empty(), "a bundle is listed with no votes");
            for vote in &part.votes {
                let slot = timestamps.get_mut(vote.validator.as_usize()).context("no such validator")?;
                ensure!(slot.replace(vote.timestamp).is_none(), "a validator is counted twice");
                ensure!(vote.covers(part.place.index()), "a vote leaves the payment out");
            }
            let bundle = part.place.bundle(&id)?;
            let checked = self.votes.of(bundle);
            let mut checked = checked.lock().await;
            checked.resize(quorum.validators(), None);
            let is_new = |vote: &&Vote| checked[vote.validator.as_usize()].as_ref() != Some(vote);
            let new: Vec<_> = part.votes.iter().filter(is_new).collect();
            if !new.is_empty() {
                Vote::verify_all(network, new.iter().map(|&vote| (bundle, vote)))?;
                new.into_iter().for_each(|vote| checked[vote.validator.as_usize()] = Some(vote.clone()));
            }
        }
        let timestamp = quorum.confirmed(&timestamps).context("too few votes")?;
        Ok(Finality { timestamp, sway: quorum.sway_of_votes_alone(&timestamps), later: None })
    }
}

impl List {
    fn confirms(&self, network: &Network, payment: &Payment, file: &[u8]) -> Option<Finality> {
        let with_no_votes = [file.strip_suffix(&self.encoded[..])?, &wire::encode::<[Vote]>(&[])].concat();
        let ProofFile::Receipt(receipt) = ProofFile::decode(network, &with_no_votes).ok()? else {
            return None;
        };
        let [part] = &receipt.0.parts[..] else { return None };
        let is_placed = part.votes.is_empty() && part.place.bundle(&payment.id(network)) == Ok(self.bundle);
        let is_covered = self.votes.iter().all(|vote| vote.covers(part.place.index()));
        (receipt.payment() == payment && is_placed && is_covered).then_some(self.finality)
    }
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Copy + Eq + Hash, V: Default> Recent<K, V> {
    fn of(&self, key: K) -> Shared<V> {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() == GENERATION {
            *older = std::mem::take(newer);
        }
        newer.entry(key).or_insert_with(|| older.remove(&key).unwrap_or_default()).clone()
    }
}
