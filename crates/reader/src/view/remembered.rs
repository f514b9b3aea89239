//! One bundle in memory, and the state of each of its payments.

use tallyline_protocol::{Fate, Sway, Timestamp};

use super::index::Key;
use super::stamps::Stamps;
use crate::event::Seen;
use crate::footprint::SLOT_BYTES;

const _: () = assert!(size_of::<Slot>() <= SLOT_BYTES);

/// A bundle, its stamps, and what has been reported of its payments.
#[derive(Debug)]
pub(super) struct Remembered {
    pub(super) stamps: Stamps,
    pub(super) slots: Box<[Slot]>,
    /// The positions of the entries that are not confirmed.
    pub(super) open: Vec<u16>,
    /// The positions of later copies.
    pub(super) copies: Vec<u16>,
    /// Whether an entry here has ever learnt anything from a later copy.
    pub(super) is_copied: bool,
    /// Whether no open entry was unlisted when they were last looked at.
    pub(super) is_listed: bool,
    /// The positions of invalid payments, once that is known.
    pub(super) invalid: Option<Vec<u16>>,
    /// Whether it is in line for this turn's counting.
    pub(super) is_changed: bool,
    pub(super) bytes: usize,
}

#[derive(Debug)]
pub(super) enum Slot {
    Entry(Entry),
    CopyOf(Key),
    /// A copy of a payment that was confirmed or dead, and has been forgotten. No vote for it matters.
    Decided,
}

#[derive(Debug)]
pub(super) struct Entry {
    /// As last reported.
    pub(super) fate: Option<Fate>,
    /// Whether some of its votes may have been forgotten.
    pub(super) is_partial: bool,
    /// The past-perfect point when it was first listed.
    pub(super) listed_at: Timestamp,
    /// Whether it was reported as [`crate::Event::Earlier`], and not as confirmed.
    pub(super) is_earlier: bool,
    /// As last reported. Before that, the minimum is `listed_at`, unless it may have votes from before the start.
    pub(super) sway: Sway,
    pub(super) rare: Option<Box<Rare>>,
}

#[derive(Debug, Default)]
pub(super) struct Rare {
    pub(super) copies: Vec<Key>,
    /// A copy known to be valid, if the first was not. The id leaves out the signature.
    pub(super) valid_copy: Option<Seen>,
}

impl Slot {
    fn is_confirmed(&self) -> bool {
        matches!(self, Self::Entry(Entry { fate: Some(Fate::Confirmed), .. }))
    }
}

impl Entry {
    pub(super) fn new(is_partial: bool) -> Self {
        let sway = Sway { min: Timestamp::ZERO, max: None };
        Self { fate: None, is_partial, listed_at: Timestamp::ZERO, is_earlier: false, sway, rare: None }
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.fate.is_some_and(|fate| !fate.is_final())
    }

    pub(super) fn is_decided(&self) -> bool {
        self.fate.is_some_and(Fate::is_final)
    }

    pub(super) fn copies(&self) -> &[Key] {
        self.rare.as_ref().map_or(&[], |rare| &rare.copies)
    }
}

impl Remembered {
    pub(super) fn new(stamps: Stamps, slots: Box<[Slot]>) -> Self {
        let positions =
            |is_it: fn(&Slot) -> bool| (0..).zip(&slots).filter(|it| is_it(it.1)).map(|it| it.0).collect();
        let open = positions(|slot| matches!(slot, Slot::Entry(_)));
        let copies = positions(|slot| matches!(slot, Slot::CopyOf(_)));
        let (is_copied, is_listed, invalid, is_changed, bytes) = Default::default();
        Self { stamps, slots, open, copies, is_copied, is_listed, invalid, is_changed, bytes }
    }

    /// The positions of the entries that are confirmed.
    pub(super) fn confirmed(&self) -> Vec<u16> {
        (0..)
            .zip(&self.slots)
            .filter_map(|(position, slot)| slot.is_confirmed().then_some(position))
            .collect()
    }

    pub(super) fn close_confirmed(&mut self) {
        self.open.retain(|&position| !self.slots[usize::from(position)].is_confirmed());
    }

    pub(super) fn is_valid(&self, position: u16) -> bool {
        self.invalid.as_ref().is_some_and(|invalid| invalid.binary_search(&position).is_err())
    }

    pub(super) fn seen(&self, position: u16) -> Seen {
        Seen { bundle: self.stamps.bundle.clone(), index: usize::from(position) }
    }
}
