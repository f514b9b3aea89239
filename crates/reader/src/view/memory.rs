//! The bundles and payments that a reader remembers.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use foldhash::HashMap;
use tallyline_protocol::{Bundle, BundleRoot, Network, PaymentId, Terms};

use super::claims::Claims;
use super::entry::{Entry, Phase, Rare};
use super::lookup::Lookup;
use super::pages::Pages;
use super::tally::{Cast, Tally};
use crate::Seen;

/// An entry, and its places in two hash tables that are on average half full.
const ENTRY_BYTES: usize = size_of::<Entry>() + 56;
/// What a payment's copy in another bundle adds to both.
const COPY_BYTES: usize = size_of::<Rare>() + 48;
/// Every copy is looked at whenever a payment's votes are. Its votes in yet more bundles become ballots, so a
/// gateway that puts one payment in every bundle cannot make the work quadratic.
const MAX_COPIES: usize = 7;
/// No honest payer makes rivals by the dozen, and each costs a pass over the votes at every review.
pub(super) const MAX_RIVALS: usize = 32;

/// Keys are reused, so none may be kept after its target is forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TallyKey(u32);
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntryKey(u32);

impl TallyKey {
    pub(super) fn number(self) -> u64 {
        self.0.into()
    }
}

impl EntryKey {
    pub(super) fn of(self, entries: &Pages<Entry>) -> &Entry {
        &entries[self.0]
    }
}

#[derive(Debug)]
pub(super) struct Memory {
    pub(super) network: Arc<Network>,
    tallies: Pages<Tally>,
    by_root: HashMap<BundleRoot, TallyKey>,
    entries: Pages<Entry>,
    by_id: Lookup<EntryKey>,
    claims: Claims,
    bytes: usize,
}

impl Memory {
    pub(super) fn new(network: Arc<Network>) -> Self {
        let (by_root, by_id, claims) = Default::default();
        Self {
            network,
            tallies: Pages::default(),
            by_root,
            entries: Pages::default(),
            by_id,
            claims,
            bytes: 0,
        }
    }

    pub(super) fn tally_of(&self, root: &BundleRoot) -> Option<TallyKey> {
        self.by_root.get(root).copied()
    }

    pub(super) fn entry_of(&self, id: &PaymentId) -> Option<EntryKey> {
        self.by_id.find(id, |key| self[key].id == *id)
    }

    pub(super) fn claims(&self) -> &Claims {
        &self.claims
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn charge(&mut self, key: TallyKey, bytes: usize) {
        self[key].bytes += bytes;
        self.bytes += bytes;
    }

    /// Remembers a new bundle, which becomes the home of every payment that has none.
    pub(super) fn insert(&mut self, bundle: &Arc<Bundle>) -> TallyKey {
        let validators = self.network.quorum().validators();
        let key = TallyKey(self.tallies.insert(Tally::new(bundle.clone(), validators)));
        self.by_root.insert(bundle.root(), key);
        self.charge(key, size_of::<Tally>() + bundle.body().0.len() + validators * size_of::<Option<Cast>>());
        self.by_id.warm(bundle.ids().iter());
        for (position, (id, payment)) in (0..).zip(bundle.ids().iter().zip(bundle.payments())) {
            match self.entry_of(id) {
                None => _ = self.house(key, position, *id, &payment.terms),
                Some(guest) if self[guest].rare().copies.len() < MAX_COPIES => {
                    let home = self[guest].home;
                    if self[guest].rare().copies.is_empty() && !self[home].copied.contains(&guest) {
                        self[home].copied.push(guest);
                    }
                    self[guest].rare_mut().copies.push((key, position));
                    self[key].guests.push((position, guest));
                    self.charge(home, COPY_BYTES);
                }
                Some(_) => self[key].watched.push(position),
            }
        }
        key
    }

    /// Makes an entry for a payment that has none.
    pub(super) fn house(&mut self, home: TallyKey, position: u16, id: PaymentId, terms: &Terms) -> EntryKey {
        let key = EntryKey(self.entries.insert(Entry::new(id, terms, home, position)));
        self.by_id.insert(&id, key);
        self[home].residents[usize::from(position)] = Some(key);
        self[home].open.push(key);
        self[home].all_listed = false;
        self.charge(home, ENTRY_BYTES);
        key
    }

    /// Notes that a doubtful payment is valid. Only then can it be anyone's rival.
    pub(super) fn validate(&mut self, key: EntryKey) {
        self[key].phase = Phase::Unlisted;
        for rival in self.claims.insert(key, &self.entries) {
            if self[rival].rare().rivals.len() < MAX_RIVALS {
                self[rival].rare_mut().rivals.push(key);
                self[key].rare_mut().rivals.push(rival);
                for home in [self[key].home, self[rival].home] {
                    self[home].has_rivals = true;
                }
            }
        }
    }

    pub(super) fn awaits_votes(&self, key: TallyKey) -> bool {
        self[key].open.iter().any(|&resident| !self[resident].phase.is_decided())
    }

    /// To be called before a bundle's residents are validated.
    pub(super) fn warm_claims(&self, key: TallyKey) {
        self.claims.warm(self[key].residents.iter().flatten().map(|&resident| self[resident].payer));
    }

    pub(super) fn remove_residents(&mut self, key: TallyKey) {
        self.warm_claims(key);
        self.by_id.warm(self[key].residents.iter().flatten().map(|&resident| self[resident].id));
        std::mem::take(&mut self[key].residents)
            .into_iter()
            .flatten()
            .for_each(|resident| self.remove_entry(resident));
    }

    fn remove_entry(&mut self, key: EntryKey) {
        let entry = self.entries.remove(key.0);
        self.by_id.remove(&entry.id, key);
        self.claims.remove(key, &entry);
        for &(tally, position) in &entry.rare().copies {
            self[tally].guests.retain(|&(other, _)| other != position);
            if !entry.phase.is_decided() {
                self[tally].watch(position);
            }
        }
        for &rival in &entry.rare().rivals {
            self[rival].rare_mut().rivals.retain(|&other| other != key);
        }
    }

    /// Its residents and guests must be gone already.
    pub(super) fn remove_tally(&mut self, key: TallyKey) {
        let tally = self.tallies.remove(key.0);
        self.by_root.remove(&tally.root);
        self.bytes -= tally.bytes;
    }

    pub(super) fn bundle(&self, key: TallyKey) -> Arc<Bundle> {
        self[key].bundle(&self.network)
    }

    /// A valid copy of a payment that is not doubtful.
    pub(super) fn seen(&self, key: EntryKey) -> Seen {
        let entry = &self[key];
        let at_home = || Seen { bundle: self.bundle(entry.home), index: entry.index() };
        entry.rare().valid_copy.clone().unwrap_or_else(at_home)
    }
}

macro_rules! keyed {
    ($key:ty => $field:ident: $value:ty) => {
        impl Index<$key> for Memory {
            type Output = $value;
            fn index(&self, key: $key) -> &$value {
                &self.$field[key.0]
            }
        }

        impl IndexMut<$key> for Memory {
            fn index_mut(&mut self, key: $key) -> &mut $value {
                &mut self.$field[key.0]
            }
        }
    };
}
keyed!(TallyKey => tallies: Tally);
keyed!(EntryKey => entries: Entry);
