//! What wallets and readers are told, against what the honest validators signed.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::{Confirmation, Evidence, Gap, PaymentId, Round, Sway, Timestamp, ValidatorIndex};
use tallyline_reader::{Event, Seen, Timing};

use super::{Judge, Promise};
use crate::address::{Address, Process};

/// A claim that can be judged only once every vote is in.
#[derive(Debug)]
pub(super) enum Report {
    Timed(Timestamp, Sway),
    Ranged(Sway),
    Dead,
    /// It is said to have had an honest vote by this start.
    Earlier(Option<Timestamp>),
    /// The payment was still unseen when this reader reported this past-perfect point.
    /// It is of no account if the payment had an honest vote by the reader's start, which comes second.
    Unseen(Timestamp, Option<Timestamp>),
}

/// What one reader has said so far.
#[derive(Default)]
pub(super) struct Reporter {
    pub past_perfect: Timestamp,
    /// It answers for the payments that are first stamped after this.
    start: Option<Timestamp>,
    horizon: Option<Timestamp>,
    /// The past-perfect point at which each payment was first seen.
    seen: BTreeMap<PaymentId, Timestamp>,
    /// The same for payments that a loss notice named first.
    lost: BTreeMap<PaymentId, Timestamp>,
    /// With the range that it gave last.
    confirmed: BTreeMap<PaymentId, Sway>,
}

impl Reporter {
    pub fn has_confirmed(&self, id: &PaymentId) -> bool {
        self.confirmed.contains_key(id)
    }

    pub fn start(&self) -> Option<Timestamp> {
        self.start
    }
}

impl Judge {
    pub fn reader_started(&mut self, reader: Process) {
        if let Some(position) = self.readers.iter().position(|(earlier, _)| earlier.address == reader.address)
        {
            let (_, ended) = self.readers.remove(position);
            self.note_unseen(reader.address, &ended);
        }
        self.readers.push((reader, Reporter::default()));
    }

    pub fn receipt(&mut self, confirmation: Confirmation, now: Duration) {
        let id = confirmation.id();
        self.called_confirmed(Address::Wallet, confirmation);
        if !self.has_receipt(&id) {
            self.count("receipts");
            self.receipts.insert(id, now);
        }
    }

    pub fn called_confirmed(&mut self, by: Address, confirmation: Confirmation) {
        self.timed(by, confirmation.id(), confirmation.timestamp(), confirmation.sway());
        self.money.prompt.extend((confirmation.round() == Round::FIRST).then_some(confirmation.id()));
    }

    pub fn ranged(&mut self, by: Address, id: PaymentId, sway: Sway) {
        self.reports.push((by, id, Report::Ranged(sway)));
    }

    pub fn reported(&mut self, by: Process, event: Event) {
        if let Some(seen) = event.seen() {
            // A stranger cannot check a payment, but none that it confirms may be invalid: see `timed`.
            let is_stranger = self.scenario.is_stranger(by.address);
            assert_eq!(seen.shown().is_none(), is_stranger);
            let is_valid = is_stranger || self.votes.is_valid(&seen.id(), seen.payment());
            if is_stranger && matches!(event, Event::Confirmed(..)) {
                self.count("veiled confirmations");
            }
            self.require(is_valid, Promise::P8, || format!("{by:?} reports invalid {seen:?}"));
        }
        match event {
            Event::Start(start) => {
                let before = self.reader(by).start.replace(start);
                self.require(before.is_none(), Promise::P3, || format!("{by:?} moves its start to {start}"));
            }
            Event::Pending { seen, historical } => self.pending(by, &seen, historical),
            Event::Lost(id, _) => {
                self.count("payments listed from a loss notice");
                let reader = self.reader(by);
                reader.lost.entry(id).or_insert(reader.past_perfect);
            }
            Event::Confirmed(seen, timing) => {
                self.count(if timing.historical { "historical confirmations" } else { "confirmations" });
                let reader = self.reader(by);
                let again = reader.has_confirmed(&seen.id());
                let is_news = !again && reader.seen.contains_key(&seen.id());
                let detail = || format!("{by:?} confirms {seen:?} twice, or without having listed it");
                self.require(is_news, Promise::P3, detail);
                self.narrowed(by, seen.id(), timing);
            }
            Event::Earlier(seen, Timing { timestamp, sway, .. }) => {
                let reader = self.reader(by);
                let (start, before) = (reader.start, reader.confirmed.insert(seen.id(), sway));
                self.require(before.is_none(), Promise::P1, || format!("{by:?} takes back {seen:?}"));
                self.reports.push((by.address, seen.id(), Report::Earlier(start)));
                self.timed(by.address, seen.id(), timestamp, sway);
            }
            Event::Narrowed(seen, timing) => self.narrowed(by, seen.id(), timing),
            Event::Dead(seen, _) if seen.shown().is_none() => {
                self.count("veiled deaths");
                self.called_dead(by.address, seen.id());
            }
            Event::Dead(seen, death) => {
                let proof = death.proof();
                self.count("deaths");
                let proved = proof.verify(&self.scenario.network).map(|death| death.id());
                self.require(proved == Ok(seen.id()), Promise::P8, || {
                    format!("{by:?} proves {proved:?} dead")
                });
                self.archived.deaths.extend((by.address == Address::ARCHIVE).then_some((seen.id(), death)));
                self.called_dead(by.address, seen.id());
            }
            Event::PastPerfect(point) => {
                let before = std::mem::replace(&mut self.reader(by).past_perfect, point);
                self.require(before <= point, Promise::P3, || {
                    format!("{by:?} goes back from {before} to {point}")
                });
            }
            Event::Horizon(horizon) => self.reader(by).horizon = Some(horizon),
            Event::Evidence(evidence) => self.accused(by.address, &evidence),
            Event::Contested(_) => self.count("contested payments"),
            Event::Gap(index, gap) => self.shown_gap(by.address, index, gap),
        }
    }

    /// The checks of all votes together, which hold even of a run that has not finished its work.
    pub fn check_safety(&mut self) {
        self.check_single_ends();
        self.check_generations();
        self.check_money();
        self.check_orders();
        self.check_sales();
    }

    /// The checks that need the whole run.
    pub fn check_reports(&mut self) {
        for (reader, reporter) in std::mem::take(&mut self.readers) {
            self.note_unseen(reader.address, &reporter);
        }
        self.check_audit();
        self.check_reasons();
        for (by, id, report) in std::mem::take(&mut self.reports) {
            let Some(reach @ (earliest, latest)) = self.votes.reach(&id) else { continue };
            let (holds, promise) = match report {
                Report::Timed(timestamp, sway) => {
                    let is_within = (earliest..=latest).contains(&timestamp);
                    (is_within && sway.contains(earliest) && sway.contains(latest), Promise::P1)
                }
                Report::Ranged(sway) => (sway.contains(earliest) && sway.contains(latest), Promise::P1),
                Report::Dead => (false, Promise::OneEnd),
                Report::Earlier(start) => (self.votes.first(&id) <= start, Promise::P1),
                Report::Unseen(past_perfect, start) => {
                    (past_perfect <= earliest || self.votes.first(&id) <= start, Promise::P3)
                }
            };
            self.require(holds, promise, || {
                format!("{by:?} has {id:?} as {report:?}, but it can be confirmed in {reach:?}")
            });
        }
        self.check_amendments();
        self.check_latency();
        self.check_ending_times();
        self.check_emptying();
    }

    pub(super) fn archive(&self) -> &Reporter {
        let is_archive = |(reader, _): &&(Process, _)| reader.address == Address::ARCHIVE;
        &self.readers.iter().find(is_archive).expect("the archive is always there").1
    }

    fn reader(&mut self, reader: Process) -> &mut Reporter {
        &mut self.readers.iter_mut().find(|(process, _)| *process == reader).expect("it has started").1
    }

    /// Only an unconfirmed payment is listed again, as historical. It is historical the first time only below the horizon.
    fn pending(&mut self, by: Process, seen: &Seen, historical: bool) {
        let reader = self.reader(by);
        let is_again = reader.seen.contains_key(&seen.id());
        let is_old = Some(seen.issued_at()) <= reader.horizon;
        let point = reader.lost.get(&seen.id()).copied().unwrap_or(reader.past_perfect);
        reader.seen.entry(seen.id()).or_insert(point);
        let is_confirmed = reader.has_confirmed(&seen.id());
        self.require(!is_confirmed, Promise::P1, || format!("{by:?} lists {seen:?} after confirming it"));
        let is_marked_rightly = if is_again { historical } else { !historical || is_old };
        self.require(is_marked_rightly, Promise::P3, || {
            format!("{by:?} lists {seen:?}, historical: {historical}")
        });
    }

    fn note_unseen(&mut self, by: Address, reader: &Reporter) {
        self.reports.extend(self.votes.payments().map(|(id, _)| {
            let point = reader.seen.get(&id).or(reader.lost.get(&id));
            let point = point.copied().unwrap_or(reader.past_perfect);
            (by, id, Report::Unseen(point, reader.start))
        }));
    }

    fn narrowed(&mut self, by: Process, id: PaymentId, Timing { timestamp, sway, historical }: Timing) {
        let reader = self.reader(by);
        let (before, point) = (reader.confirmed.insert(id, sway), reader.seen.get(&id).copied());
        let narrows = before.is_none_or(|before| sway.narrowed_by(&before) == sway);
        self.require(narrows, Promise::P1, || format!("{by:?} widens {id:?} from {before:?} to {sway:?}"));
        let is_above = point <= Some(if historical { timestamp } else { sway.min });
        self.require(is_above, Promise::P3, || {
            format!("{by:?} puts {id:?} in {sway:?}, first seen at {point:?}")
        });
        self.timed(by.address, id, timestamp, sway);
    }

    pub(super) fn timed(&mut self, by: Address, id: PaymentId, timestamp: Timestamp, sway: Sway) {
        let honest = self.votes.honest(&id);
        let detail = || format!("{by:?} confirms {id:?}, which has {honest} honest votes");
        self.require(self.votes.is_confirmable(&id), Promise::P1, detail);
        self.reports.push((by, id, Report::Timed(timestamp, sway)));
    }

    pub(super) fn shown_gap(&mut self, by: Address, index: ValidatorIndex, gap: Gap) {
        let is_empty =
            !self.votes.seals().any(|(voter, _, at)| voter == index && gap.from < at && at < gap.to);
        self.require(is_empty, Promise::P6, || {
            format!("{by:?} shows {gap:?} of {index}, with a stamp in it")
        });
    }

    pub(super) fn accused(&mut self, by: Address, evidence: &Evidence) {
        self.count(evidence.kind());
        let convicted = evidence.verify(&self.scenario.network).map(|conviction| conviction.validator());
        let is_just = convicted.is_ok_and(|validator| !self.scenario.setting.is_honest(validator));
        self.require(is_just, Promise::P5, || {
            format!("{by:?} has {} evidence: {convicted:?}", evidence.kind())
        });
    }
}
