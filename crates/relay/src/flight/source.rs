//! A bundle whose votes count for a flight: its own, or an earlier one that holds some of the same payments.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::{Bundle, BundleRoot, Place, Vote};

use super::positions::Positions;

/// An honest validator stamps a bundle again only for payments that it had refused, which is rare.
const MAX_VOTES_OF_ONE_VALIDATOR: u8 = 8;

/// A vote, and the payments of the flight's own bundle that it is for.
#[derive(Debug)]
pub(crate) struct Ballot {
    pub vote: Vote,
    pub(super) covers: Positions,
}

/// Where the flight's payments sit in a source.
#[derive(Debug)]
enum Layout {
    Own(Arc<Bundle>),
    /// By position in the flight. The rest of the bundle may be a thousand times as large, and is not kept.
    Placed(BTreeMap<usize, Place>),
}

#[derive(Debug)]
pub(super) struct Source {
    pub root: BundleRoot,
    /// The flight's payments that are in it.
    pub holds: Positions,
    layout: Layout,
    votes_taken: Vec<u8>,
    pub unchecked: Vec<Ballot>,
    /// Whether a check is queued or running. One at a time is enough: the first nearly always ends the matter.
    pub checking: bool,
    pub good: Vec<Ballot>,
}

impl Source {
    pub fn own(bundle: Arc<Bundle>, validators: usize) -> Self {
        Self::new(bundle.root(), Positions::all(bundle.ids().len()), Layout::Own(bundle), validators)
    }

    fn new(root: BundleRoot, holds: Positions, layout: Layout, validators: usize) -> Self {
        Self {
            root,
            holds,
            layout,
            votes_taken: vec![0; validators],
            unchecked: Vec::new(),
            checking: false,
            good: Vec::new(),
        }
    }

    /// A bundle of which nothing is known until it is [shown](Self::show).
    pub fn unseen(root: BundleRoot, validators: usize) -> Self {
        Self::new(root, Positions::default(), Layout::Placed(BTreeMap::new()), validators)
    }

    /// Takes places that lead to its root. A payment keeps its first, since votes may have been counted by that.
    pub fn show(&mut self, shown: Vec<(usize, Place)>) {
        if let Layout::Placed(places) = &mut self.layout {
            shown.into_iter().for_each(|(position, place)| _ = places.entry(position).or_insert(place));
            self.holds = places.keys().copied().collect();
        }
    }

    /// Keeps a vote for checking if it covers any of `wanted`, and returns those.
    pub fn take(&mut self, vote: Vote, wanted: Positions) -> Option<Positions> {
        let left_out: Positions = match &self.layout {
            _ if vote.ballot.exclusions().is_empty() => Positions::default(),
            Layout::Own(_) => vote.ballot.exclusions().iter().collect(),
            Layout::Placed(places) => places
                .iter()
                .filter(|(_, place)| !vote.covers(place.index()))
                .map(|(&ours, _)| ours)
                .collect(),
        };
        let covers = self.holds - left_out;
        let taken = &mut self.votes_taken[vote.validator.as_usize()];
        if (covers & wanted).is_empty() || *taken == MAX_VOTES_OF_ONE_VALIDATOR {
            return None;
        }
        *taken += 1;
        self.unchecked.push(Ballot { vote, covers });
        Some(covers)
    }

    /// Where one of the payments that it [holds](Self::holds) sits in this bundle.
    pub fn place(&self, position: usize) -> Place {
        match &self.layout {
            Layout::Own(bundle) => bundle.place(position),
            Layout::Placed(places) => places[&position].clone(),
        }
    }
}
