//! Asking the other archives what they can still give of the logs that are stuck.
//!
//! A record is of use only with its bundles, and each of them may be whole at a different archive, this one included. So no
//! archive can say by itself that a record is lost. It is passed over only once every other archive has said that it lacks the
//! record, or that it lacks one and the same bundle. A failure or a silence is never taken for that.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{BundleRoot, Record, SealHeader, SecretKey, Sequence, ServiceInfo, ValidatorIndex};

use crate::peer::{self, Peer, wrong_answer};
use crate::store::Store;

const NOWHERE: Sequence = Sequence(u64::MAX);

pub(super) struct Offers {
    /// For each record that was asked about, the lowest of its log from there on that can be had with its bundles.
    pub logs: BTreeMap<(ValidatorIndex, Sequence), Sequence>,
    /// The bundles that no archive has, and for lack of which a record would be passed over. A validator may still have them.
    pub lacking: BTreeSet<BundleRoot>,
}

/// The error is the name of an archive that must be waited for.
type Result<T> = std::result::Result<T, String>;

struct Others<'a> {
    store: &'a Store,
    peers: Vec<(&'a ServiceInfo, Peer)>,
    lacking: BTreeSet<BundleRoot>,
}

/// `wanted` are the bundles that records in this archive's damaged journal wait for, which nobody else need offer.
pub(super) async fn offers(
    store: &Store,
    identity: &SecretKey,
    stuck: Vec<(ValidatorIndex, Sequence)>,
    wanted: Vec<(SealHeader, BundleRoot)>,
) -> Result<Offers> {
    let listed = peer::others(store, identity);
    let mut others = Others { store, peers: Vec::new(), lacking: BTreeSet::new() };
    for info in &listed {
        others.peers.push((info, Peer::connect(info, identity).await.map_err(waits_for(info))?));
    }
    for (stamper, root) in wanted {
        if matches!(store.index.bundle(&root), Ok(Some(_))) {
            continue;
        }
        // If another archive holds the body, wait for the follower to fetch it. Skipping before it came would leave its record
        // out.
        if let Some(holder) = others.holder(root, &stamper, false).await? {
            return Err(holder.name.clone());
        }
        others.lacking.insert(root);
    }
    let mut logs = BTreeMap::new();
    for (validator, from) in stuck {
        logs.insert((validator, from), others.offer(validator, from).await?);
    }
    Ok(Offers { logs, lacking: others.lacking })
}

impl<'a> Others<'a> {
    /// An archive that gives the bundle or, if that will do, a notice in its place.
    async fn holder(
        &mut self,
        root: BundleRoot,
        stamper: &SealHeader,
        takes_notice: bool,
    ) -> Result<Option<&'a ServiceInfo>> {
        for (info, peer) in &mut self.peers {
            let (body, has_notice) = peer.body(root, stamper).await.map_err(waits_for(info))?;
            let has_body = body.is_some();
            if has_body || (takes_notice && has_notice) {
                return Ok(Some(info));
            }
        }
        Ok(None)
    }

    async fn offer(&mut self, validator: ValidatorIndex, mut from: Sequence) -> Result<Sequence> {
        loop {
            let mut firsts = Vec::new();
            for (info, peer) in &mut self.peers {
                firsts.push(first_held(peer, validator, from).await.map_err(waits_for(info))?);
            }
            let Some(lowest) = firsts.iter().copied().min().filter(|&it| it != NOWHERE) else {
                return Ok(NOWHERE);
            };
            // A liar's record must not speak for another archive's with the same number.
            for holder in (0..firsts.len()).filter(|&holder| firsts[holder] == lowest) {
                let (info, peer) = &mut self.peers[holder];
                let record = record(peer, validator, lowest).await.map_err(waits_for(info))?;
                // Do not skip a record that is offered but not given. The other archive has yet to salvage it.
                match record.filter(|it| it.clone().verify(&self.store.network).is_ok()) {
                    Some(record) if self.has_lost_a_bundle(&record).await? => {}
                    _ => return Ok(lowest),
                }
            }
            from = lowest.next();
        }
    }

    async fn has_lost_a_bundle(&mut self, record: &Record) -> Result<bool> {
        // An index that cannot be read allows no skip.
        for root in self.store.missing_bodies(record).unwrap_or_default() {
            if self.holder(root, &record.seal.header, true).await?.is_none() {
                self.lacking.insert(root);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

async fn first_held(
    peer: &mut Peer,
    validator: ValidatorIndex,
    from: Sequence,
) -> tallyline_link::Result<Sequence> {
    let mut each = vec![NOWHERE; validator.as_usize()];
    each.push(from);
    let FromArchive::FirstHeld(held) = peer.ask(&ToArchive::FirstHeld(each)).await? else {
        return Err(wrong_answer());
    };
    Ok(held.get(validator.as_usize()).ok_or_else(wrong_answer)?.unwrap_or(NOWHERE).max(from))
}

async fn record(
    peer: &mut Peer,
    validator: ValidatorIndex,
    sequence: Sequence,
) -> tallyline_link::Result<Option<Record>> {
    let FromArchive::Records(records) = peer.ask(&ToArchive::Records(validator, sequence)).await? else {
        return Err(wrong_answer());
    };
    let is_it = |it: &Record| (it.seal.header.validator, it.seal.header.sequence) == (validator, sequence);
    Ok(records.into_iter().next().filter(is_it))
}

fn waits_for(info: &ServiceInfo) -> impl FnOnce(tallyline_link::Error) -> String {
    |error| {
        tracing::warn!(archive = info.name, %error, "nothing is skipped until this archive says what it holds");
        info.name.clone()
    }
}
