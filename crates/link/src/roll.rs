//! The keys that a listener has places for, which can change while it runs.

use std::collections::HashMap;
use std::time::Duration;

use tallyline_protocol::PublicKey;

use crate::slots::{Evictor, Slot, Slots};

/// An honest node opens two at most, but the links of its earlier runs may not have been found dead yet.
const LINKS_A_LISTED_KEY: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Roll {
    listed: HashMap<PublicKey, Slots>,
    /// The open links whose clients have shown a key, listed or not.
    links: Vec<(PublicKey, Evictor)>,
}

impl Roll {
    pub(crate) fn slots_of(&self, key: &PublicKey) -> Option<&Slots> {
        self.listed.get(key)
    }

    pub(crate) fn handle_link(&mut self, key: PublicKey, slot: &Slot) {
        self.links.retain(|(_, link)| link.is_held());
        self.links.push((key, slot.evictor()));
    }

    pub(crate) fn relist(&mut self, keys: Vec<PublicKey>) {
        let before = std::mem::take(&mut self.listed);
        let new_slots = || Slots::idle_after(LINKS_A_LISTED_KEY, Duration::ZERO);
        self.listed
            .extend(keys.into_iter().map(|key| (key, before.get(&key).cloned().unwrap_or_else(new_slots))));
        self.hang_up_on(|key| before.contains_key(key) != self.listed.contains_key(key));
    }

    pub(crate) fn hang_up_on(&self, is_unwanted: impl Fn(&PublicKey) -> bool) {
        self.links.iter().filter(|(key, _)| is_unwanted(key)).for_each(|(_, link)| link.evict());
    }
}
