//! A bundle whose votes count for a flight: its own, or an earlier one that holds some of the same payments.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::{Bundle, BundleRoot, Choice, Place, Vote};

use super::positions::Positions;

/// An honest validator stamps a bundle again only for payments that it had refused, which is rare.
const MAX_VOTES_OF_ONE_VALIDATOR: u8 = 8;

/// A vote of round 0, and what it says of the payments of the flight's own bundle.
#[derive(Debug)]
pub(crate) struct HeldVote {
    pub vote: Vote,
    yeses: Positions,
    noes: Option<Box<Positions>>,
}

impl HeldVote {
    pub(super) fn says(&self, choice: Choice) -> Positions {
        match choice {
            Choice::Yes => self.yeses,
            Choice::No => self.noes.as_deref().copied().unwrap_or_default(),
        }
    }

    /// Whether it says anything of any of these payments.
    pub(super) fn concerns(&self, payments: Positions) -> bool {
        !((self.yeses | self.says(Choice::No)) & payments).is_empty()
    }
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
    pub unchecked: Vec<HeldVote>,
    /// Whether a check is queued or running. One at a time is enough.
    pub checking: bool,
    pub good: Vec<HeldVote>,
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

    /// Keeps a vote for checking if it concerns any of `wanted`.
    ///
    /// Noes count only on the flight's own bundle. A validator repeats them whenever it is asked, so older ones add nothing.
    pub fn take(&mut self, vote: Vote, wanted: Positions) -> Option<&HeldVote> {
        let left_out: Positions = match &self.layout {
            _ if !vote.is_logged() => self.holds,
            _ if vote.ballot.exclusions().is_empty() => Positions::default(),
            Layout::Own(_) => vote.ballot.exclusions().iter().collect(),
            Layout::Placed(places) => places
                .iter()
                .filter(|(_, place)| !vote.covers(place.index()))
                .map(|(&ours, _)| ours)
                .collect(),
        };
        let has_noes = matches!(self.layout, Layout::Own(_)) && !vote.ballot.noes().is_empty();
        let noes = has_noes.then(|| Box::new(self.holds & vote.ballot.noes().iter().collect()));
        let taken = &mut self.votes_taken[vote.validator.as_usize()];
        let held = HeldVote { vote, yeses: self.holds - left_out, noes };
        if !held.concerns(wanted) || *taken == MAX_VOTES_OF_ONE_VALIDATOR {
            return None;
        }
        *taken += 1;
        self.unchecked.push(held);
        self.unchecked.last()
    }

    /// Where one of the payments that it [holds](Self::holds) sits in this bundle.
    pub fn place(&self, position: usize) -> Place {
        match &self.layout {
            Layout::Own(bundle) => bundle.place(position),
            Layout::Placed(places) => places[&position].clone(),
        }
    }
}
