//! The bundles that a reader remembers, and each payment's votes across them.
//!
//! A payment's [`Entry`] is at its first copy. A later copy points there, and is listed in the entry once it has a vote
//! that counts. So a payment has at most one listed copy for each validator, however many bundles carry it.

use std::hash::BuildHasher;
use std::ops::{Index as Indexing, IndexMut};
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use tallyline_protocol::{
    Account, Bundle, BundleRoot, CastVote, Fate, FirstVotes, Offset, Payment, PaymentId, Place, Quorum,
    Range, Sway, Terms, Timestamp, ValidatorSet,
};

use super::index::{BundleKey, Found, Index, Key};
use super::ranking::{Bounds, Ranking};
use super::tally::{Cast, Tally};
use crate::event::Seen;

/// What a payment takes beside its encoded form: decoded, its id, its share of the Merkle tree, and its row in the index.
const PAYMENT_BYTES: usize = size_of::<Payment>() + 3 * 32 + size_of::<Slot>() + size_of::<Claim>() + 40;

#[derive(Debug)]
pub(super) struct Store {
    quorum: Quorum,
    bundles: HashMap<BundleKey, Box<Remembered>>,
    by_root: HashMap<BundleRoot, BundleKey>,
    index: Index,
    next: BundleKey,
    payer_seed: RandomState,
    bytes: usize,
}

/// A bundle, its stamps, and what has been reported of its payments.
#[derive(Debug)]
pub(super) struct Remembered {
    pub(super) tally: Tally,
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
    /// By position, and apart from the payments, so that a search of all memory is quick.
    payers: Box<[u32]>,
    claims: Box<[Claim]>,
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
    /// As last reported. Before that, the minimum is the past-perfect point when it was listed.
    pub(super) sway: Sway,
    rare: Option<Box<Rare>>,
}

#[derive(Debug, Default)]
struct Rare {
    copies: Vec<Key>,
    /// A copy known to be valid, if the first was not. The id leaves out the signature.
    valid_copy: Option<Seen>,
}

/// What a payment says about its payer's line.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub(super) range: Range,
    pub(super) floor: Offset,
}

impl Slot {
    fn is_confirmed(&self) -> bool {
        matches!(self, Self::Entry(Entry { fate: Some(Fate::Confirmed), .. }))
    }
}

impl Entry {
    pub(super) fn is_waiting(&self) -> bool {
        self.fate.is_some_and(|fate| !fate.is_final())
    }

    pub(super) fn is_decided(&self) -> bool {
        self.fate.is_some_and(Fate::is_final)
    }

    fn copies(&self) -> &[Key] {
        self.rare.as_ref().map_or(&[], |rare| &rare.copies)
    }
}

impl Remembered {
    fn is_valid(&self, position: u16) -> bool {
        self.invalid.as_ref().is_some_and(|invalid| invalid.binary_search(&position).is_err())
    }

    fn seen(&self, position: u16) -> Seen {
        Seen { bundle: self.tally.bundle.clone(), index: usize::from(position) }
    }
}

impl Store {
    pub(super) fn new(quorum: Quorum) -> Self {
        let (bundles, by_root, index, next, payer_seed) = Default::default();
        Self { quorum, bundles, by_root, index, next, payer_seed, bytes: 0 }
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

    /// Remembers a bundle, or the one payment that a receipt shows at `shown_place`.
    pub(super) fn insert(&mut self, bundle: &Arc<Bundle>, shown_place: Option<Place>) -> BundleKey {
        let (key, validators) = (self.next, self.quorum.validators());
        self.next = BundleKey(key.0.wrapping_add(1));
        if shown_place.is_none() {
            self.by_root.insert(bundle.root(), key);
        }
        let (mut slots, mut open, mut copies) =
            (Vec::with_capacity(bundle.ids().len()), Vec::new(), Vec::new());
        for (position, (id, payment)) in (0..).zip(bundle.ids().iter().zip(bundle.payments())) {
            match slots.push_mut(self.resolve(id, &payment.terms, Key { bundle: key, position })) {
                Slot::Entry(_) => open.push(position),
                Slot::CopyOf(_) => copies.push(position),
                Slot::Decided => {}
            }
        }
        let terms = || bundle.payments().iter().map(|payment| &payment.terms);
        let remembered = Remembered {
            tally: Tally::new(bundle.clone(), shown_place, validators),
            slots: slots.into(),
            open,
            copies,
            is_copied: false,
            is_listed: false,
            invalid: None,
            is_changed: false,
            bytes: 0,
            payers: terms().map(|terms| self.payer_seed.hash_one(terms.payer) as u32).collect(),
            claims: terms().map(|terms| Claim { range: terms.range(), floor: terms.floor }).collect(),
        };
        self.bundles.insert(key, Box::new(remembered));
        let fixed = size_of::<Remembered>() + validators * size_of::<Option<Cast>>();
        self.charge(key, fixed + bundle.body().0.len() + bundle.ids().len() * PAYMENT_BYTES);
        key
    }

    fn resolve(&mut self, id: &PaymentId, terms: &Terms, key: Key) -> Slot {
        let is_partial = match self.index.find_or_insert(id, terms.issued_at, key) {
            Found::At(first) if first.bundle == key.bundle || self.bundles.contains_key(&first.bundle) => {
                return Slot::CopyOf(first);
            }
            Found::At(_) => return Slot::Decided,
            Found::Undecided => true,
            Found::Nothing => Some(terms.issued_at) <= self.index.horizon(),
        };
        Slot::Entry(Entry {
            fate: None,
            is_partial,
            sway: Sway { min: Timestamp::ZERO, max: None },
            rare: None,
        })
    }

    pub(super) fn charge(&mut self, key: BundleKey, bytes: usize) {
        self[key].bytes += bytes;
        self.bytes += bytes;
    }

    /// Forgets a bundle. The index keeps each payment that had votes, unless it was issued after `far_ahead`.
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
        let bundle = &remembered.tally.bundle;
        for ((slot, id), payment) in remembered.slots.iter().zip(bundle.ids()).zip(bundle.payments()) {
            let (Slot::Entry(entry), issued_at) = (slot, payment.terms.issued_at) else { continue };
            // A payment that was never listed has no votes, or only liars' on forged copies.
            if issued_at > far_ahead || (entry.fate.is_none() && !entry.is_partial) {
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
        self.bytes -= remembered.bytes;
    }

    /// See [`Index::trim`].
    pub(super) fn trim_index(&mut self, expiry: Timestamp, far_ahead: Timestamp, bytes: usize) {
        self.index.trim(expiry, far_ahead, bytes, |key| self.bundles.contains_key(&key));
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
        let (mut copies, bundle) = (std::mem::take(&mut self[key].copies), self[key].tally.bundle.clone());
        copies.retain(|&position| {
            let (copy, index) = (Key { bundle: key, position }, usize::from(position));
            if self.first_copy(copy).is_some() {
                return true;
            }
            let slot = self.resolve(&bundle.ids()[index], &bundle.payments()[index].terms, copy);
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
        let tally = &self[copy.bundle].tally;
        if tally.votes_for(copy.index()) == 0 {
            return proves_valid;
        }
        if !self.entry(first).copies().contains(&copy) {
            let comes_first = |cast: &Cast| {
                let held = |place: Key| self[place.bundle].tally.cast(place.index(), cast.validator());
                self.places(first).filter_map(held).all(|held| cast.displaces(&held))
            };
            if !tally.casts(copy.index()).any(comes_first) {
                return proves_valid;
            }
            self.entry_mut(first).rare.get_or_insert_default().copies.push(copy);
            self[first.bundle].is_copied = true;
            self.charge(first.bundle, size_of::<Rare>());
        }
        true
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

    /// The entries of a bundle that are not confirmed.
    pub(super) fn open(&self, bundle: BundleKey) -> impl Iterator<Item = Key> {
        self[bundle].open.iter().map(move |&position| Key { bundle, position })
    }

    /// The positions of a bundle's entries that are confirmed.
    pub(super) fn confirmed(&self, bundle: BundleKey) -> Vec<u16> {
        (0..)
            .zip(&self[bundle].slots)
            .filter_map(|(position, slot)| slot.is_confirmed().then_some(position))
            .collect()
    }

    pub(super) fn close_confirmed(&mut self, bundle: BundleKey) {
        let Remembered { open, slots, .. } = &mut self[bundle];
        open.retain(|&position| !slots[usize::from(position)].is_confirmed());
    }

    /// Whether a bundle carries a payment that is listed and has no verdict.
    pub(super) fn is_waiting(&self, bundle: BundleKey) -> bool {
        let copies =
            self[bundle].copies.iter().filter_map(|&position| self.first_copy(Key { bundle, position }));
        self.open(bundle).chain(copies).any(|key| self.entry(key).is_waiting())
    }

    pub(super) fn id(&self, key: Key) -> PaymentId {
        self[key.bundle].tally.bundle.ids()[key.index()]
    }

    pub(super) fn terms(&self, key: Key) -> &Terms {
        &self[key.bundle].tally.bundle.payments()[key.index()].terms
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

    /// At least the number of validators that voted for the payment, and zero only if none did.
    pub(super) fn votes_at_most(&self, key: Key) -> usize {
        self.places(key).map(|place| self[place.bundle].tally.votes_for(place.index())).sum()
    }

    pub(super) fn voters(&self, key: Key) -> ValidatorSet {
        let voters = self.places(key).map(|place| self[place.bundle].tally.voters(place.index()));
        voters.fold(ValidatorSet::default(), |all, more| all | more)
    }

    /// The time of each validator's first vote for the payment.
    pub(super) fn votes(&self, key: Key) -> Vec<Option<Timestamp>> {
        let mut votes = FirstVotes::new(self.quorum);
        for place in self.places(key) {
            self[place.bundle].tally.casts(place.index()).for_each(|cast| _ = votes.add(cast));
        }
        votes.timestamps()
    }

    /// What the votes and `heads` say of some entries of one bundle.
    pub(super) fn bounds(&self, bundle: BundleKey, positions: &[u16], heads: &[Timestamp]) -> Vec<Bounds> {
        let (remembered, mut ranking) = (&self[bundle], None);
        // Neighbours mostly have the same votes, even when they were sent again, so the last answer often serves.
        let (mut last, mut pattern, mut last_pattern) = (None, Vec::new(), Vec::new());
        let bounds = |&position: &u16| {
            let key = Key { bundle, position };
            let is_copied = remembered.is_copied && !self.entry(key).copies().is_empty();
            if !is_copied && remembered.tally.later_votes() == 0 {
                let ranking =
                    ranking.get_or_insert_with(|| Ranking::new(self.quorum, &remembered.tally, heads));
                return ranking.bounds(key.index());
            }
            pattern.clear();
            for place in self.places(key) {
                let tally = &self[place.bundle].tally;
                // Where votes came later, two payments may have the same voters and different times.
                let own = if tally.later_votes() > 0 { u64::from(place.position) + 1 } else { 0 };
                pattern.extend(
                    [own << 32 | u64::from(place.bundle.0)]
                        .into_iter()
                        .chain(tally.voter_words(place.index())),
                );
            }
            let bounds = last.filter(|_| pattern == last_pattern).unwrap_or_else(|| {
                let votes = self.votes(key);
                (self.quorum.confirmed(&votes), self.quorum.sway(&votes, heads))
            });
            std::mem::swap(&mut pattern, &mut last_pattern);
            *last.insert(bounds)
        };
        positions.iter().map(bounds).collect()
    }

    /// For each of `searches`, in order of arrival, the valid payments of its account that overlap its range or have a
    /// floor above its start. An account may be named once.
    ///
    /// This goes through all of memory, at about a nanosecond a payment. An index by payer would cost a hundred times
    /// that for every payment, and hardly any is ever looked for.
    pub(super) fn claims_on(&self, searches: &[(Account, Range)]) -> Vec<Vec<(Key, Claim)>> {
        const FILTER_BITS: usize = 1 << 18;
        let (mut filter, mut wanted) = (vec![0u64; FILTER_BITS / 64], HashMap::<u32, Vec<usize>>::default());
        let bit = |payer: u32| (payer as usize % FILTER_BITS / 64, 1u64 << (payer % 64));
        for (search, (account, _)) in searches.iter().enumerate() {
            let payer = self.payer_seed.hash_one(account) as u32;
            filter[bit(payer).0] |= bit(payer).1;
            wanted.entry(payer).or_default().push(search);
        }
        let mut found = vec![Vec::new(); searches.len()];
        for (&bundle, remembered) in self.bundles.iter().filter(|_| !searches.is_empty()) {
            let payers = remembered.payers.iter().enumerate();
            for (index, payer) in payers.filter(|&(_, &payer)| filter[bit(payer).0] & bit(payer).1 != 0) {
                for &search in wanted.get(payer).into_iter().flatten() {
                    let ((account, range), claim) = (searches[search], remembered.claims[index]);
                    let key = Key { bundle, position: index as u16 };
                    if (claim.range.overlaps(&range) || claim.floor > range.start)
                        && matches!(remembered.slots[index], Slot::Entry(_))
                        && self.terms(key).payer == account
                        && self.is_valid(key)
                    {
                        found[search].push((key, claim));
                    }
                }
            }
        }
        found
            .iter_mut()
            .for_each(|claims| claims.sort_unstable_by_key(|(key, _)| (key.bundle, key.position)));
        found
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
