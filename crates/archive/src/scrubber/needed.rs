//! Keeping validators from pruning what is damaged here, since theirs may be the last whole copies.
//!
//! An archive's word is one number for each log, and it stops before the first record that is damaged or stamps a damaged
//! bundle. A record that its validator has pruned already is passed over: stopping there would save nothing, and fill the
//! validator's disk. A validator that lies about that harms only its own log.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tallyline_link::connect;
use tallyline_protocol::wire::{FromValidator, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{NetworkId, Sequence, ValidatorInfo};
use tokio::time::timeout;

use super::{POLL, Scrubber};
use crate::address::Address;
use crate::error::Result;
use crate::store::{Needed, Store};

const WELCOME_TIMEOUT: Duration = Duration::from_secs(3);
const BETWEEN_QUESTIONS: Duration = Duration::from_secs(5);

impl Store {
    /// Given how far each log has been written, how far it may be pruned. While it is not known what some damage has hit, that is not at all.
    pub fn lower_to_undamaged(&self, written: Vec<Sequence>) -> Vec<Sequence> {
        let stretches = self.journal.damage.lock().stretches();
        let needed = self.needed.lock();
        if stretches.is_empty() {
            written
        } else if stretches == needed.stretches {
            written
                .iter()
                .zip(&needed.from)
                .map(|(&next, from)| from.map_or(next, |it| it.min(next)))
                .collect()
        } else {
            vec![Sequence(0); written.len()]
        }
    }
}

impl Scrubber<'_> {
    pub(super) async fn keep_finding_needed(&self) -> Result<()> {
        let network = &self.store.network;
        let mut retained = vec![Sequence(0); network.quorum().validators()];
        loop {
            if self.damage().is_empty() {
                self.rest(POLL).await;
                continue;
            }
            let asking = network.validators().map(|(_, info)| first_retained(network.id(), info));
            for (answer, retained) in join_all(asking).await.into_iter().zip(&mut retained) {
                *retained = answer.unwrap_or(*retained);
            }
            if let Err(error) = self.find_needed(&retained).await {
                tracing::error!(%error, "cannot tell what is damaged, so validators are told to keep everything");
                *self.store.needed.lock() = Needed::default();
            }
            self.rest(BETWEEN_QUESTIONS).await;
        }
    }

    /// `retained` is the first record that each validator still has.
    pub(super) async fn find_needed(&self, retained: &[Sequence]) -> Result<()> {
        let (store, stretches) = (self.store, self.damage().stretches());
        let (mut oldest, mut hit) = (Vec::new(), vec![BTreeSet::new(); retained.len()]);
        for ((validator, _), &retained) in store.network.validators().zip(retained) {
            oldest.push(store.first_at(validator, retained, Address(0))?.map(|(_, at)| at));
            for &(from, to) in &stretches {
                let first = store.first_at(validator, retained, from)?.map(|(_, at)| at);
                hit[validator.as_usize()].extend(first.filter(|&at| at < to));
                self.pace().await;
            }
        }
        for &(from, to) in &stretches {
            for tally in store.index.tallies_in(from..to) {
                let (bundle, tally) = tally?;
                // A receipt is its own source, and no validator has it.
                for ballot in tally.ballots().iter().filter(|ballot| ballot.source != bundle) {
                    let log = ballot.validator.as_usize();
                    if oldest[log].is_some_and(|oldest| oldest <= ballot.source) {
                        hit[log].insert(ballot.source);
                    }
                }
                self.pace().await;
            }
        }
        let mut from = Vec::new();
        for (((validator, _), &retained), hit) in store.network.validators().zip(retained).zip(hit) {
            let first = hit.first().map(|&at| store.first_at(validator, retained, at)).transpose()?;
            from.push(first.flatten().map(|(sequence, _)| sequence));
        }
        *store.needed.lock() = Needed { stretches, from };
        Ok(())
    }
}

/// A validator says this only as a link begins. The link has no identity, so that it does not take the follower's place.
async fn first_retained(network: NetworkId, info: &ValidatorInfo) -> Option<Sequence> {
    let ask = async {
        let link = connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES).await.ok()?;
        let (mut answers, mut questions) = link.split();
        questions.send(&ToValidator::Greeting(Box::new(Greeting::to_read(network)))).await.ok()?;
        let FromValidator::Welcome { first, .. } = answers.next().await.ok()? else { return None };
        Some(first)
    };
    timeout(WELCOME_TIMEOUT, ask).await.ok()?
}
