//! Taking bundles, records and receipts, and filing each vote where its payment will find it.
//!
//! Votes are filed at once, even from a bundle whose signatures nobody has checked yet. The record moves a
//! head, and that head must not stand in for a vote that the record holds.

use std::sync::Arc;

use tallyline_protocol::{
    Bundle, Confirmation, ProofError, Receipt, Timestamp, Utterance, ValidatorIndex, VerifiedRecord,
};

use super::View;
use super::entry::{Ballot, Origin, Phase};
use super::memory::{EntryKey, TallyKey};
use super::tally::Cast;
use crate::Seen;

impl View {
    /// Counts a receipt's votes, if it holds. They move no head. Events follow at the next turn.
    pub fn handle_receipt(&mut self, receipt: &Receipt) -> Result<Confirmation, ProofError> {
        let confirmation = receipt.verify(&self.network)?;
        let id = confirmation.id();
        let alone = Arc::new(Bundle::new(&self.network, vec![*receipt.payment()]));
        let entry = self.memory.entry_of(&id).unwrap_or_else(|| {
            let home = self.take_bundle(alone.clone());
            self.memory
                .entry_of(&id)
                .unwrap_or_else(|| self.memory.house(home, 0, id, &receipt.payment().terms))
        });
        self.validate(entry, None, Seen { bundle: alone, index: 0 });
        for part in &receipt.0.parts {
            let (root, place) = (part.place.bundle(&id)?, Arc::new(part.place.clone()));
            for vote in &part.votes {
                let origin = Origin::Receipt(Box::new(vote.clone()));
                self.take_ballot(entry, Ballot { validator: vote.validator, place: place.clone(), origin });
                self.crosscheck.handle_utterance(Utterance::Vote(root, vote.clone()), &mut self.report);
            }
        }
        Ok(confirmation)
    }

    pub(super) fn take_bundle(&mut self, bundle: Arc<Bundle>) -> TallyKey {
        self.memory.tally_of(&bundle.root()).unwrap_or_else(|| {
            let key = self.memory.insert(&bundle);
            self.forgetting.arrived.push(key);
            self.mark_changed(key);
            key
        })
    }

    pub(super) fn take_record(&mut self, record: &Arc<VerifiedRecord>, now: Timestamp) {
        let header = record.header();
        // The whole record stays for as long as any of its stamps does, so one of them pays for it.
        let mut bytes = size_of::<VerifiedRecord>() + size_of_val(&record.stamps[..]);
        for (index, stamp) in record.stamps.iter().enumerate() {
            if let Some(key) = self.memory.tally_of(&stamp.bundle) {
                self.memory.charge(key, std::mem::take(&mut bytes));
                self.take_stamp(key, header.validator, Cast::new(record, index), now);
            }
        }
        self.heads.handle_seal(header, &mut self.report);
        self.recall.handle_seal(header);
        self.resending.haste.handle_record(record, now);
        self.crosscheck.handle_record(record, &mut self.report);
        self.report.handle_gap(header.validator, header.gap, !record.stamps.is_empty());
    }

    fn take_stamp(&mut self, key: TallyKey, validator: ValidatorIndex, cast: Cast, now: Timestamp) {
        self.accuse_if_invalid(key, &cast);
        let tally = &self.memory[key];
        if let Some(first) = tally.cast(validator) {
            // An honest validator may come back for payments that it left out the first time.
            if !(first.whole && self.report.has_convicted(validator, "double_vote")) {
                let covered = (0..tally.residents.len()).filter(|&index| cast.covers(index));
                self.file_by_payment(key, covered.collect(), &cast);
            }
            return;
        }
        // A first stamp is a guest's vote as it stands, and a resident's unless the validator has a ballot.
        let has_voted = |resident: EntryKey| self.memory[resident].rare().find_ballot(validator).is_ok();
        let watched = tally.watched.iter().map(|&position| usize::from(position));
        let apart: Vec<_> = watched
            .filter(|&index| cast.covers(index) && tally.residents[index].is_none_or(has_voted))
            .collect();
        self.memory[key].insert(validator, cast.clone());
        self.file_by_payment(key, apart, &cast);
        self.weigh_stampers(key, now);
        self.mark_changed(key);
    }

    fn file_by_payment(&mut self, key: TallyKey, indexes: Vec<usize>, cast: &Cast) {
        if indexes.is_empty() {
            return;
        }
        let bundle = self.memory.bundle(key);
        for index in indexes {
            let id = bundle.ids()[index];
            let entry = match self.memory.entry_of(&id) {
                Some(entry) => entry,
                // Its first home is forgotten, so this bundle becomes its home.
                None if self.memory[key].votes_for(index) <= 1 => {
                    self.memory.house(key, index as u16, id, &bundle.payments()[index].terms)
                }
                // Then it has been reported, and counting the same stamps again could report it twice.
                None => continue,
            };
            if self.memory[key].is_known_valid(index) {
                self.validate(entry, Some(key), Seen { bundle: bundle.clone(), index });
            }
            let (place, origin) = (Arc::new(bundle.place(index)), Origin::Log(cast.clone()));
            self.take_ballot(entry, Ballot { validator: cast.validator(), place, origin });
        }
    }

    /// Notes that `copy`, which sits in the bundle `found_in` if that is remembered, is a valid payment.
    pub(super) fn validate(&mut self, key: EntryKey, found_in: Option<TallyKey>, copy: Seen) {
        let entry = &self.memory[key];
        if entry.phase != Phase::Doubtful {
            return;
        }
        let (home, is_at_home) = (entry.home, found_in == Some(entry.home) && copy.index == entry.index());
        self.memory.validate(key);
        if !is_at_home {
            self.memory[key].rare_mut().valid_copy = Some(copy);
        }
        self.mark_changed(home);
    }
}
