//! P7: an audit of what the archive was shown, liars' logs included, comes to the truth.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_audit::{Cut, Fault, Log, Progress, Records, Source, Wanted};
use tallyline_protocol::{Body, BundleRoot, Fate, SealHash, Sequence, ValidatorIndex, VerifiedRecord};
use tallyline_reader::Followed;

use super::reports::Report;
use super::{Judge, Promise};
use crate::host::Address;

/// Each log as far as it is one chain, and the bodies.
#[derive(Default)]
pub(super) struct Archived {
    logs: BTreeMap<ValidatorIndex, Vec<Arc<VerifiedRecord>>>,
    bodies: BTreeMap<BundleRoot, Body>,
}

impl Archived {
    pub fn holds(&self, validator: ValidatorIndex, sequence: Sequence) -> bool {
        self.logs.get(&validator).is_some_and(|log| sequence.0 < log.len() as u64)
    }
}

impl Source for Archived {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let log = self.logs.get(&validator).into_iter().flatten();
        Ok(Box::new(log.skip(from.0 as usize).map(|record| Ok(VerifiedRecord::clone(record).into_record()))))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(wanted.iter().map(|wanted| self.bodies.get(&wanted.bundle).cloned()).collect())
    }
}

impl Judge {
    pub fn archived(&mut self, followed: &Followed) {
        match followed {
            Followed::Bundle(bundle) => _ = self.archived.bodies.insert(bundle.root(), bundle.body().clone()),
            Followed::Record(record) => {
                let log = self.archived.logs.entry(record.header().validator).or_default();
                if record.header().previous == log.last().map_or(SealHash::GENESIS, |last| last.hash()) {
                    log.push(record.clone());
                }
            }
            _ => {}
        }
    }

    pub(super) fn check_audit(&mut self) {
        let scenario = self.scenario.clone();
        let head = |index| Some(self.archived.logs.get(&index)?.last()?.seal);
        let cut =
            Cut { network: scenario.network.id(), heads: scenario.setting.indexes().map(head).collect() };
        let log = match Log::at(&scenario.network, &cut, &self.archived, &Progress::default()) {
            Ok(log) => log,
            Err(error) => return self.require(false, Promise::P7, || format!("the audit failed: {error}")),
        };
        log.evidence().iter().for_each(|evidence| self.accused(Address::Auditor, evidence));
        log.gaps().iter().for_each(|&(index, gap)| self.shown_gap(Address::Auditor, index, gap));
        for id in scenario.payments.iter().map(|planned| planned.id) {
            let Some(entry) = log.entry(&id).expect("so small a log is in memory") else {
                self.reports.push((Address::Auditor, id, Report::Unseen(log.past_perfect())));
                continue;
            };
            let is_complete = entry.state == Fate::Confirmed || !self.votes.is_honest_quorum(&id);
            self.require(is_complete, Promise::P7, || format!("the audit has {entry:?}"));
            match entry.timestamp {
                Some(timestamp) => self.timed(Address::Auditor, id, timestamp, entry.sway),
                None if entry.state == Fate::Dead => self.reports.push((Address::Auditor, id, Report::Dead)),
                None => {}
            }
        }
    }
}
