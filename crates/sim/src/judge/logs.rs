//! What honest validators sign: one chain each, with every absence declared, and no money stamped twice.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::Answer;
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Choice, Gap, MAX_ISSUED_AHEAD, Record, SealHash, SealHeader, Sequence, Stamp,
    Timestamp, ValidatorIndex,
};

use super::votes::{HonestVote, Position};
use super::{Judge, Promise};
use crate::address::Process;
use crate::dice::ms;

/// A validator that has made no seal for this long was away.
const ABSENCE: Duration = ms(1000);
/// The last heartbeats of a process may hide this much of a silence, so the next process declares them too.
const UNDECLARED_SILENCE: Duration = ms(1500);
/// Clocks are skewed by up to two seconds or by an hour, and the hour must never be believed.
const MAX_LEAD: Duration = ms(10_000);

#[derive(Default)]
pub(super) struct SignedLog {
    seals: BTreeMap<Sequence, (SealHeader, SealHash)>,
    /// What seals and votes say of each sequence number, whichever was signed first.
    timestamps: BTreeMap<Sequence, Timestamp>,
    /// Every entry made, signed or not.
    entries: BTreeMap<SealHash, SealHeader>,
    /// When each process last made an entry, and whether an absence was still undeclared after it.
    makers: HashMap<Process, (Duration, bool)>,
}

impl SignedLog {
    pub fn head(&self) -> Timestamp {
        self.timestamps.last_key_value().map_or(Timestamp::ZERO, |(_, timestamp)| *timestamp)
    }
}

impl Judge {
    pub fn submitted(&mut self, root: BundleRoot, body: &Body) {
        let decode =
            || Bundle::decode_as(&self.scenario.network, root, body.clone()).expect("nobody mislabels");
        self.bundles.entry(root).or_insert_with(|| Arc::new(decode()));
    }

    /// An entry has been made. It declares a gap if its validator has been away, once time has moved on. One that learns late
    /// of a jump of its witness's clock may begin the gap at the entry that was its newest `before_jumps`. Entries before `first` are
    /// pruned.
    pub fn made(
        &mut self,
        header: &SealHeader,
        by: Process,
        now: Duration,
        first: Sequence,
        before_jumps: &[Timestamp],
    ) {
        let log = &mut self.logs[header.validator.as_usize()];
        let before = |it: &&SealHeader| log.entries.get(&it.previous);
        let last = before(&header).map(|it| it.timestamp).unwrap_or_default();
        let stops_a_gap = |it: &&SealHeader| {
            it.gap.is_some() || it.stamps != SealHeader::stamps_root(&[]) || it.sequence <= first
        };
        let has_restarted = !log.makers.contains_key(&by);
        let mut reach = std::iter::successors(
            before(&header).filter(|_| has_restarted || !before_jumps.is_empty()),
            before,
        );
        let earliest = reach.find(stops_a_gap).map_or(Timestamp::ZERO, |it| it.timestamp);
        let from = if has_restarted { earliest.max(last - UNDECLARED_SILENCE) } else { last };
        let was_away = log.makers.get(&by).is_none_or(|&(at, undeclared)| undeclared || now - at > ABSENCE);
        log.entries.insert(header.hash(&self.scenario.network), *header);
        log.makers.insert(by, (now, was_away && header.gap.is_none()));
        let holds = match header.gap {
            Some(gap) => {
                let slept_from = before_jumps.iter().filter(|_| !has_restarted).map(|&it| it.max(earliest));
                slept_from.chain([from]).any(|from| gap == Gap { from, to: header.timestamp })
            }
            None => !was_away || header.timestamp == from,
        };
        self.require(holds, Promise::P6, || format!("wrong gap after {from} in {header:?}"));
    }

    pub fn sealed(&mut self, record: &Record, now: Duration) {
        let header = record.seal.header;
        let SealHeader { validator, sequence, timestamp, .. } = header;
        if !self.scenario.setting.is_honest(validator) {
            return;
        }
        let seals = &mut self.logs[validator.as_usize()].seals;
        if let Some(&(signed, _)) = seals.get(&sequence) {
            return self.require(signed.is_same_seal(&header), Promise::P5, || {
                format!("a fork: {signed:?} and {header:?}")
            });
        }
        let hash = header.hash(&self.scenario.network);
        seals.insert(sequence, (header, hash));
        let before = sequence.0.checked_sub(1).and_then(|before| seals.get(&Sequence(before)));
        let links = before.is_none_or(|(_, before)| *before == header.previous)
            && seals.get(&sequence.next()).is_none_or(|(after, _)| after.previous == hash);
        self.require(links, Promise::P5, || format!("a broken link at {header:?}"));
        self.require(timestamp < Sample::EPOCH + now + MAX_LEAD, Promise::P5, || {
            format!("a leap: {header:?}")
        });
        self.count("seals");
        self.dated((validator, sequence, timestamp));
        record
            .stamps
            .iter()
            .for_each(|stamp| self.stamped((validator, sequence, timestamp), stamp, true, now));
    }

    /// A validator would sign a loss notice. No simulated disk rots, so an honest one never has cause.
    pub fn lost(&mut self, validator: ValidatorIndex, sequence: Sequence) {
        self.require(!self.scenario.setting.is_honest(validator), Promise::P7, || {
            format!("validator {validator} has lost the bodies of seal {sequence}")
        });
    }

    pub fn answered(&mut self, answer: &Answer, now: Duration) {
        let fresh = answer.vote.iter().map(|vote| (answer.bundle, vote));
        for (bundle, vote) in fresh.chain(answer.earlier.iter().map(|(bundle, vote)| (*bundle, vote))) {
            if self.scenario.setting.is_honest(vote.validator) {
                let position = (vote.validator, vote.sequence, vote.timestamp);
                if vote.is_logged() {
                    self.dated(position)
                } else {
                    self.count("unlogged noes")
                }
                self.stamped(position, &Stamp { bundle, ballot: vote.ballot.clone() }, vote.is_logged(), now);
            }
        }
        self.check_refusals(answer);
        if !answer.earlier.is_empty() {
            self.count("duplicates answered with their first vote");
        }
    }

    fn dated(&mut self, position @ (validator, sequence, timestamp): Position) {
        let timestamps = &mut self.logs[validator.as_usize()].timestamps;
        let in_order =
            timestamps.range(..=sequence).next_back().is_none_or(|(_, &before)| before <= timestamp)
                && timestamps.range(sequence..).next().is_none_or(|(_, &after)| timestamp <= after);
        timestamps.insert(sequence, timestamp);
        self.require(in_order, Promise::P5, || format!("time goes back at {position:?}"));
    }

    fn stamped(
        &mut self,
        position @ (_, _, timestamp): Position,
        stamp: &Stamp,
        is_logged: bool,
        now: Duration,
    ) {
        let (bundle, round) = (self.bundle(&stamp.bundle), stamp.ballot.round());
        for (index, (payment, &id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
            let is_valid = self.is_valid(&bundle, index);
            self.require(is_valid, Promise::P8, || format!("{position:?} logs invalid {id:?}"));
            let Some(choice) = stamp.ballot.choice(index).filter(|_| is_valid) else { continue };
            let first_yes = stamp.ballot.first_yes(index, timestamp);
            if choice == Choice::Yes {
                let is_covered =
                    payment.terms.issued_at <= first_yes + MAX_ISSUED_AHEAD && first_yes <= timestamp;
                self.require(is_covered, Promise::P3, || format!("{position:?} dates {id:?} {first_yes}"));
                (payment.terms.allowance.floor.0 > 0).then(|| self.count("yeses above a floor"));
            }
            let what = || format!("{position:?} says {choice:?} to {id:?} in {round:?}");
            self.require(self.votes.supports(&id, round, choice), Promise::OneEnd, || {
                format!("{} with no support", what())
            });
            let vote = HonestVote { position, bundle: stamp.bundle, is_logged, round, choice, first_yes };
            if let Err(offence) = self.votes.add(id, vote, now) {
                self.require(false, Promise::P5, || format!("{}, but {offence}", what()));
            }
        }
    }
}
