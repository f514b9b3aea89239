//! The bundles that a reader remembers, and each payment's votes across them.
//!
//! A payment's [`Entry`] is at its first copy. A later copy points there, and is listed in the entry once it has a vote
//! that counts. So a payment has a few listed copies for each validator at most, however many bundles liars put it in.

use std::ops::{Index as Indexing, IndexMut};
use std::sync::Arc;

use foldhash::HashMap;
use tallyline_protocol::{
    Account, Bundle, BundleRoot, Choice, Claim, Fate, FirstVotes, Kind, PaymentId, Place, Quorum, Range,
    Round, Tally, Terms, Timestamp, ValidatorIndex, ValidatorSet,
};

use super::cast::Cast;
use super::claims::Claims;
use super::index::{BundleKey, Found, Index, Key};
use super::past::{Past, Question, Queue};
use super::remembered::{Entry, Rare, Remembered, Slot};
use super::stamps::Stamps;
use crate::event::Seen;
use crate::footprint::bundle_bytes;

#[derive(Debug)]
pub(super) struct Store {
    pub(super) quorum: Quorum,
    pub(super) claims: Claims,
    pub(super) past: Past,
    bundles: HashMap<BundleKey, Box<Remembered>>,
    by_root: HashMap<BundleRoot, BundleKey>,
    index: Index,
    next: BundleKey,
    bytes: usize,
}

impl Store {
    pub(super) fn new(quorum: Quorum, past: Past) -> Self {
        let (claims, bundles, by_root, index, next) = Default::default();
        Self { quorum, claims, past, bundles, by_root, index, next, bytes: 0 }
    }

    pub(super) fn get(&self, key: BundleKey) -> Option<&Remembered> {
        self.bundles.get(&key).map(|remembered| &**remembered)
    }

    pub(super) fn key_of(&self, root: &BundleRoot) -> Option<BundleKey> {
        self.by_root.get(root).copied()
    }

    /// Where a remembered payment has its entry.
    pub(super) fn search(&self, id: &PaymentId) -> Option<Key> {
        let Found::At(key) = self.index.search(id) else { return None };
        self.bundles.contains_key(&key.bundle).then_some(key)
    }

    /// Whether a payment has been reported as confirmed or dead, however long ago.
    pub(super) fn is_decided(&mut self, Question { id, issued_at }: &Question) -> bool {
        match self.index.find(id, *issued_at, &mut self.past) {
            Found::At(key) => self.get(key.bundle).is_none() || self.entry(key).is_decided(),
            Found::Decided => true,
            Found::Undecided | Found::Nothing => false,
        }
    }

    pub(super) fn push_question(&mut self, queue: Queue, key: Key) {
        self.past.push_question(queue, Question { id: self.id(key), issued_at: self.issued_at(key) });
    }

    /// Remembers a bundle, or the one payment that a receipt shows at `shown_place`.
    pub(super) fn insert(&mut self, bundle: &Arc<Bundle>, shown_place: Option<Place>) -> BundleKey {
        let (key, validators) = (self.next, self.quorum.validators());
        self.next = BundleKey(key.0.wrapping_add(1));
        if shown_place.is_none() {
            self.by_root.insert(bundle.root(), key);
        }
        let places = (0..).map(|position| Key { bundle: key, position }).zip(bundle.ids());
        let slots = places.map(|(at, id)| self.resolve(id, bundle.issued_at(at.index()), at)).collect();
        let stamps = Stamps::new(bundle.clone(), shown_place, validators);
        self.bundles.insert(key, Box::new(Remembered::new(stamps, slots)));
        self.claims.insert(key, bundle);
        let fixed = size_of::<Remembered>() + validators * size_of::<Option<Cast>>();
        self.charge(key, fixed + bundle_bytes(bundle));
        key
    }

    fn resolve(&mut self, id: &PaymentId, issued_at: Timestamp, key: Key) -> Slot {
        match self.index.find_or_insert(id, issued_at, key, &mut self.past) {
            Found::At(first) if first.bundle == key.bundle || self.bundles.contains_key(&first.bundle) => {
                Slot::CopyOf(first)
            }
            Found::At(_) | Found::Decided => Slot::Decided,
            Found::Undecided => Slot::Entry(Entry::new(true)),
            Found::Nothing => Slot::Entry(Entry::new(Some(issued_at) <= self.index.horizon())),
        }
    }

    pub(super) fn charge(&mut self, key: BundleKey, bytes: usize) {
        self[key].bytes += bytes;
        self.bytes += bytes;
    }

    /// Forgets a bundle. The index keeps each payment that had votes, unless it is unconfirmed and issued after `far_ahead`.
    pub(super) fn remove(&mut self, key: BundleKey, far_ahead: Timestamp) {
        for position in std::mem::take(&mut self[key].copies) {
            let copy = Key { bundle: key, position };
            if let Some(first) =
                self.first_copy(copy).filter(|first| self.entry(*first).copies().contains(&copy))
            {
                let entry = self.entry_mut(first);
                // An unlisted payment has only liars' votes, on forged copies.
                entry.is_partial |= entry.fate.is_some();
                entry.rare.get_or_insert_default().copies.retain(|&other| other != copy);
            }
        }
        let remembered = self.bundles.remove(&key).expect("it is remembered");
        let bundle = &remembered.stamps.bundle;
        for (index, (slot, id)) in remembered.slots.iter().zip(bundle.ids()).enumerate() {
            let (Slot::Entry(entry), issued_at) = (slot, bundle.issued_at(index)) else { continue };
            // A payment that was never listed has no votes, or only liars' on forged copies.
            let is_far = issued_at > far_ahead && entry.fate != Some(Fate::Confirmed);
            if is_far || (entry.fate.is_none() && !entry.is_partial) {
                self.index.remove(id, issued_at);
            } else if entry.is_decided() {
                self.index.forget_decided(issued_at);
            } else {
                self.index.forget_undecided(id, issued_at);
            }
        }
        if self.key_of(&bundle.root()) == Some(key) {
            self.by_root.remove(&bundle.root());
        }
        self.claims.remove(key);
        self.bytes -= remembered.bytes;
    }

    /// See [`Index::trim`].
    pub(super) fn trim_index(&mut self, expiry: Timestamp, far_ahead: Timestamp, bytes: usize) {
        self.index.trim(expiry, far_ahead, bytes, |key| self.bundles.contains_key(&key), &mut self.past);
    }

    pub(super) fn index(&self) -> &Index {
        &self.index
    }

    /// The memory that the bundles take.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Looks again at each copy in a bundle whose first copy has been forgotten. It may get an entry of its own.
    pub(super) fn resolve_copies(&mut self, key: BundleKey) {
        let (mut copies, bundle) = (std::mem::take(&mut self[key].copies), self[key].stamps.bundle.clone());
        copies.retain(|&position| {
            let (copy, index) = (Key { bundle: key, position }, usize::from(position));
            if self.first_copy(copy).is_some() {
                return true;
            }
            let slot = self.resolve(&bundle.ids()[index], bundle.issued_at(index), copy);
            let remembered = &mut self[key];
            if matches!(slot, Slot::Entry(_)) {
                remembered.open.push(position);
                remembered.is_listed = false;
            }
            remembered.slots[index] = slot;
            matches!(remembered.slots[index], Slot::CopyOf(_))
        });
        self[key].copies = copies;
    }

    /// Where the payment at `key` has its entry, if it has one.
    pub(super) fn first_copy(&self, key: Key) -> Option<Key> {
        match self[key.bundle].slots[key.index()] {
            Slot::Entry(_) => Some(key),
            Slot::CopyOf(first) => self.bundles.contains_key(&first.bundle).then_some(first),
            Slot::Decided => None,
        }
    }

    /// Tells the entry at `first` what a later copy shows, and says whether that may be news.
    pub(super) fn merge_copy(&mut self, first: Key, copy: Key) -> bool {
        let proves_valid = self[copy.bundle].is_valid(copy.position) && !self.is_valid(first);
        if proves_valid {
            self[first.bundle].is_copied = true;
            self.entry_mut(first).rare.get_or_insert_default().valid_copy =
                Some(self[copy.bundle].seen(copy.position));
        }
        let stamps = &self[copy.bundle].stamps;
        if stamps.votes_for(copy.index()) == 0 && !stamps.is_disputed(copy.index()) {
            return proves_valid;
        }
        if !self.entry(first).copies().contains(&copy) {
            if !self.has_a_vote_that_counts(first, copy) {
                return proves_valid;
            }
            self.entry_mut(first).rare.get_or_insert_default().copies.push(copy);
            self[first.bundle].is_copied = true;
            self.charge(first.bundle, size_of::<Rare>());
        }
        true
    }

    fn has_a_vote_that_counts(&self, first: Key, copy: Key) -> bool {
        let stamps = &self[copy.bundle].stamps;
        let comes_first = |cast: &Cast| {
            let held = |place: Key| self[place.bundle].stamps.cast(place.index(), cast.validator);
            self.places(first).filter_map(held).all(|held| cast.precedes(held))
        };
        // Noes and later votes may honestly be repeated, so liars can make any number of copies that have some.
        let has_room = stamps.stampers() > self.quorum.byzantine()
            || stamps.has_receipt_votes()
            || self.entry(first).copies().len() < self.quorum.validators();
        let has_a_first_yes = || {
            let voters = self.voters(first);
            stamps.yeses(copy.index()).any(|yes| !voters.contains(yes.0.validator))
        };
        stamps.casts(copy.index()).any(comes_first)
            || (stamps.is_disputed(copy.index()) && (has_room || has_a_first_yes()))
    }

    pub(super) fn entry(&self, key: Key) -> &Entry {
        let Slot::Entry(entry) = &self[key.bundle].slots[key.index()] else { panic!("{key:?} has no entry") };
        entry
    }

    pub(super) fn entry_mut(&mut self, key: Key) -> &mut Entry {
        let Slot::Entry(entry) = &mut self[key.bundle].slots[key.index()] else {
            panic!("{key:?} has no entry")
        };
        entry
    }

    pub(super) fn keys(&self, bundle: BundleKey) -> impl Iterator<Item = Key> {
        (0..self[bundle].slots.len() as u16).map(move |position| Key { bundle, position })
    }

    /// The entries of a bundle that are not confirmed.
    pub(super) fn open(&self, bundle: BundleKey) -> impl Iterator<Item = Key> {
        self[bundle].open.iter().map(move |&position| Key { bundle, position })
    }

    /// Those of them that may yet die, or that have a yes which may convict its voter.
    pub(super) fn disputable(&self, bundle: BundleKey) -> impl Iterator<Item = Key> {
        self.open(bundle).filter(|&key| !self.entry(key).is_decided() || self.votes_at_most(key) > 0)
    }

    /// The entries of a bundle that are listed and have no verdict.
    pub(super) fn waiting(&self, bundle: BundleKey) -> impl Iterator<Item = Key> {
        self.open(bundle).filter(|&key| self.entry(key).is_waiting())
    }

    /// The same for all bundles, in no order.
    pub(super) fn all_waiting(&self) -> impl Iterator<Item = Key> {
        self.bundles.keys().flat_map(|&bundle| self.waiting(bundle))
    }

    /// The entries of the payments that a bundle carries, or carries copies of, and that have no verdict.
    pub(super) fn undecided(&self, bundle: BundleKey) -> impl Iterator<Item = Key> {
        let copies =
            self[bundle].copies.iter().filter_map(move |&position| self.first_copy(Key { bundle, position }));
        self.open(bundle).chain(copies).filter(|&key| !self.entry(key).is_decided())
    }

    /// Whether one of those is listed.
    pub(super) fn is_waiting(&self, bundle: BundleKey) -> bool {
        self.undecided(bundle).any(|key| self.entry(key).is_waiting())
    }

    pub(super) fn id(&self, key: Key) -> PaymentId {
        self[key.bundle].stamps.bundle.ids()[key.index()]
    }

    pub(super) fn issued_at(&self, key: Key) -> Timestamp {
        self[key.bundle].stamps.bundle.issued_at(key.index())
    }

    /// A store has the terms of all its payments, or of none.
    pub(super) fn terms(&self, key: Key) -> Option<&Terms> {
        Some(&self[key.bundle].stamps.bundle.shown()?[key.index()].terms)
    }

    /// A veiled cancel passes for a transfer. The same votes end both, so it is only never called contested.
    pub(super) fn kind(&self, key: Key) -> Kind {
        self.terms(key).map_or(Kind::Transfer, Terms::kind)
    }

    pub(super) fn is_valid(&self, key: Key) -> bool {
        self[key.bundle].is_valid(key.position) || self.valid_copy(key).is_some()
    }

    /// A valid copy of a payment that has one.
    pub(super) fn seen(&self, key: Key) -> Seen {
        self.valid_copy(key).cloned().unwrap_or_else(|| self[key.bundle].seen(key.position))
    }

    fn valid_copy(&self, key: Key) -> Option<&Seen> {
        self.entry(key).rare.as_ref()?.valid_copy.as_ref()
    }

    /// The copies of a payment that have its votes.
    pub(super) fn places(&self, key: Key) -> impl Iterator<Item = Key> {
        std::iter::once(key).chain(self.entry(key).copies().iter().copied())
    }

    /// At least the number of validators that voted yes for the payment, and zero only if none did.
    pub(super) fn votes_at_most(&self, key: Key) -> usize {
        let at = |place: Key| {
            let stamps = &self[place.bundle].stamps;
            stamps.votes_for(place.index()) + stamps.later_backers_at_most(place.index())
        };
        self.places(key).map(at).sum()
    }

    /// The payment's own votes, without the yeses for its rivals.
    pub(super) fn tally(&self, key: Key) -> Tally {
        self.tally_of(self.places(key))
    }

    pub(super) fn tally_of(&self, copies: impl Iterator<Item = Key>) -> Tally {
        let mut tally = Tally::default();
        copies.for_each(|copy| self[copy.bundle].stamps.count(copy.index(), &mut tally));
        tally
    }

    /// The validators that have voted yes for the payment, in any round.
    pub(super) fn voters(&self, key: Key) -> ValidatorSet {
        let tally = self.tally(key);
        tally
            .counts()
            .fold(ValidatorSet::default(), |all, count| all | tally.voters(count.round, Choice::Yes))
    }

    /// One of `copies` on which `validator` has voted so, and the stamp.
    pub(super) fn find(
        &self,
        mut copies: impl Iterator<Item = Key>,
        validator: ValidatorIndex,
        (round, choice): (Round, Choice),
    ) -> Option<(Key, &Cast)> {
        copies.find_map(|it| Some((it, self[it.bundle].stamps.find(it.index(), validator, round, choice)?)))
    }

    /// The time of each validator's first yes for the payment.
    pub(super) fn votes(&self, key: Key) -> Vec<Option<Timestamp>> {
        let mut votes = FirstVotes::new(self.quorum);
        for place in self.places(key) {
            self[place.bundle].stamps.yeses(place.index()).for_each(|yes| _ = votes.add(yes));
        }
        votes.timestamps()
    }

    /// The valid payments that [`Claims::search`] finds.
    pub(super) fn claims_on(&self, searches: &[(Account, Range)]) -> Vec<Vec<(Key, Claim)>> {
        self.claims.search(searches, |key, account| {
            self.first_copy(key) == Some(key)
                && self.terms(key).is_some_and(|it| it.payer == account)
                && self.is_valid(key)
        })
    }
}

impl Indexing<BundleKey> for Store {
    type Output = Remembered;

    fn index(&self, key: BundleKey) -> &Remembered {
        &self.bundles[&key]
    }
}

impl IndexMut<BundleKey> for Store {
    fn index_mut(&mut self, key: BundleKey) -> &mut Remembered {
        self.bundles.get_mut(&key).expect("it is remembered")
    }
}
