//! P7: an audit of what the archive was shown, liars' logs included, comes to the truth.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_audit::{Cut, Fault, Log, Progress, PublicLog, Records, Source, Wanted};
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{
    Body, BundleRoot, Fate, LossNotice, PaymentId, Receipt, Seal, SealHash, Sequence, ValidatorIndex,
    VerifiedRecord,
};
use tallyline_reader::{Death, Followed};

use super::reports::Report;
use super::{Judge, Promise};
use crate::address::Address;

/// Each log as far as it is one chain, and the bodies.
#[derive(Default)]
pub(super) struct Archived {
    logs: BTreeMap<ValidatorIndex, Vec<Arc<VerifiedRecord>>>,
    bodies: BTreeMap<BundleRoot, Body>,
    receipts: BTreeMap<PaymentId, Receipt>,
    pub deaths: BTreeMap<PaymentId, Death>,
    losses: Vec<LossNotice>,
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
            Followed::Lost(notice) => {
                self.count("stamps passed without their bodies");
                self.archived.losses.push(LossNotice::clone(notice));
            }
            Followed::Record(record) => {
                let log = self.archived.logs.entry(record.header().validator).or_default();
                if record.header().previous == log.last().map_or(SealHash::GENESIS, |last| last.hash()) {
                    log.push(record.clone());
                }
            }
            _ => {}
        }
    }

    pub fn archived_receipt(&mut self, id: PaymentId, receipt: Receipt) {
        self.archived.receipts.insert(id, receipt);
    }

    /// What the archive answers a reader.
    pub fn ask_archive(&mut self, question: ToArchive) -> Vec<FromArchive> {
        let Archived { logs, bodies, receipts, deaths, losses } = &self.archived;
        let log = |validator| logs.get(&validator).map_or(&[][..], Vec::as_slice);
        let page = |validator, from| {
            let records = log(validator).iter().skip(from).take(64);
            vec![FromArchive::Records(
                records.map(|record| VerifiedRecord::clone(record).into_record()).collect(),
            )]
        };
        let (what, answers) = match question {
            ToArchive::Records(validator, from) => {
                ("logs read from the archive", page(validator, from.0 as usize))
            }
            ToArchive::RecordsSince(validator, time) => {
                let later = log(validator).partition_point(|record| record.header().timestamp < time);
                ("logs opened from the archive", page(validator, later.saturating_sub(1)))
            }
            ToArchive::Bodies(roots) => {
                let answer = |root| {
                    let body = bodies.get(&root).cloned();
                    let is_lost = |notice: &&LossNotice| body.is_none() && notice.lost.bundle == root;
                    let notices = losses.iter().filter(is_lost).cloned().map(Box::new).map(FromArchive::Lost);
                    notices.chain([FromArchive::Body(root, body.clone())]).collect::<Vec<_>>()
                };
                ("bodies asked of the archive", roots.into_iter().flat_map(answer).collect())
            }
            ToArchive::Receipts(ids) => {
                let found = ids.iter().find_map(|id| Some((id, receipts.get(id)?)));
                let roots = found
                    .iter()
                    .flat_map(|(id, it)| it.0.parts.iter().flat_map(|part| part.place.bundle(id)));
                let bodies = roots.filter_map(|root| bodies.get(&root).cloned()).collect();
                let what = if found.is_some() { "receipts from the archive" } else { "receipts denied" };
                (
                    what,
                    vec![FromArchive::Receipts(
                        found.map(|(_, it)| it.clone()).into_iter().collect(),
                        bodies,
                    )],
                )
            }
            ToArchive::Deaths(ids) => {
                let found = ids.iter().find_map(|id| deaths.get(id)).map(Death::proof);
                let what = if found.is_some() { "deaths from the archive" } else { "deaths denied" };
                (what, vec![FromArchive::Deaths(Default::default(), found.into_iter().collect())])
            }
            // Only another archive asks these.
            ToArchive::Imported(_)
            | ToArchive::Branches(..)
            | ToArchive::End
            | ToArchive::FirstHeld(_)
            | ToArchive::Confirmed { .. }
            | ToArchive::Parcels(_) => return Vec::new(),
            ToArchive::Heads | ToArchive::NewestSeal(_) => {
                return vec![FromArchive::Heads(self.archived_heads())];
            }
        };
        self.count(what);
        answers
    }

    pub fn archived_heads(&self) -> Vec<Option<Seal>> {
        self.scenario
            .setting
            .indexes()
            .map(|index| Some(self.archived.logs.get(&index)?.last()?.seal))
            .collect()
    }

    pub(super) fn check_audit(&mut self) {
        let scenario = self.scenario.clone();
        let mut cut = Cut::new(&scenario.network, self.archived_heads());
        let is_lost = |LossNotice { lost, .. }: &&LossNotice| {
            self.archived.holds(lost.validator, lost.sequence)
                && !self.archived.bodies.contains_key(&lost.bundle)
        };
        cut.add_losses(self.archived.losses.iter().filter(is_lost).cloned());
        let log = match Log::at(&scenario.network, &cut, &self.archived, &Progress::default()) {
            Ok(log) => log,
            Err(error) => return self.require(false, Promise::P7, || format!("the audit failed: {error}")),
        };
        if scenario.has_stranger {
            let veiled = |(root, body): (&BundleRoot, &Body)| Some((*root, body.veiled(&scenario.network)?));
            let (logs, bodies) =
                (self.archived.logs.clone(), self.archived.bodies.iter().filter_map(veiled).collect());
            let source = Archived { logs, bodies, ..Archived::default() };
            let public = PublicLog::at(&scenario.network, &cut, &source, &Progress::default());
            let digests = [public.map(|it| it.digest()), log.public_digest(&scenario.network, &cut)];
            let agree = matches!(&digests, [Ok(strangers), Ok(auditors)] if strangers == auditors);
            self.require(agree, Promise::P7, || format!("a stranger and an auditor get {digests:?}"));
        }
        log.evidence().iter().for_each(|evidence| self.accused(Address::Auditor, evidence));
        log.gaps().iter().for_each(|&(index, gap)| self.shown_gap(Address::Auditor, index, gap));
        for id in self.votes.payments().map(|(id, _)| id).collect::<Vec<_>>() {
            let Some(entry) = log.entry(&id).expect("so small a log is in memory") else {
                if !cut.losses.iter().any(|notice| notice.lost.ids.contains(&id)) {
                    self.reports.push((Address::Auditor, id, Report::Unseen(log.past_perfect(), None)));
                }
                continue;
            };
            let is_complete = entry.state == Fate::Confirmed || !self.votes.has_honest_quorum(&id);
            self.require(is_complete, Promise::P7, || format!("the audit has {entry:?}"));
            match entry.timestamp {
                Some(timestamp) => self.timed(Address::Auditor, id, timestamp, entry.sway),
                None if entry.state == Fate::Dead => self.called_dead(Address::Auditor, id),
                None => {}
            }
        }
    }
}
