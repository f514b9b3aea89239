//! The votes whose signatures the fleet has checked, so that its wallets check a bundle's votes once between them.
//!
//! A real wallet checks its whole receipt on its own processor. That takes a millisecond at 150 validators, so the peak
//! would need 120 cores here. Only the signature checks are shared: each wallet still follows its own path to its bundle,
//! compares every vote with a checked one, and counts its own quorum.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::{BundleRoot, Network, Payment, Receipt, Round, Vote};

use super::news::Finality;

/// The bundles in each of two generations. A receipt comes within moments of the others from its bundle.
const GENERATION: usize = 512;

/// A bundle's checked votes, by validator. The wallets that wait for the lock would otherwise all check the same ones.
type Checked = Arc<tokio::sync::Mutex<Vec<Option<Vote>>>>;

#[derive(Default)]
pub struct CheckedVotes {
    /// The newer generation, and the older.
    generations: Mutex<[HashMap<BundleRoot, Checked>; 2]>,
}

impl CheckedVotes {
    /// Gives the verdict of [`Receipt::verify`], for a receipt that should be of `payment`, which is known to be valid.
    pub async fn verify(&self, network: &Network, payment: &Payment, receipt: &Receipt) -> Result<Finality> {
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
            let checked = self.of(bundle);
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

    fn of(&self, bundle: BundleRoot) -> Checked {
        let [newer, older] = &mut *self.generations.lock();
        if newer.len() == GENERATION {
            *older = std::mem::take(newer);
        }
        newer.entry(bundle).or_insert_with(|| older.remove(&bundle).unwrap_or_default()).clone()
    }
}
