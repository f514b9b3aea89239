//! A bundle whose votes count for a flight: its own, or an earlier one that holds some of the same payments.

use std::sync::Arc;

use tallyline_protocol::{Bundle, Place, Vote};

use super::positions::Positions;

/// An honest validator stamps a bundle again only for payments that it had refused, which is rare.
const MAX_VOTES_OF_ONE_VALIDATOR: u8 = 8;

/// A vote, and the payments of the flight's own bundle that it is for.
#[derive(Debug)]
pub(crate) struct Ballot {
    pub vote: Vote,
    pub(super) covers: Positions,
}

#[derive(Debug)]
pub(super) struct Source {
    pub bundle: Arc<Bundle>,
    /// The flight's payments that are in it.
    pub holds: Positions,
    /// For each of those, ascending, its position in the flight and here. `None` for the flight's own bundle.
    translation: Option<Vec<(u16, u16)>>,
    votes_taken: Vec<u8>,
    pub unchecked: Vec<Ballot>,
    /// Whether a check is queued or running. One at a time is enough: the first nearly always ends the matter.
    pub checking: bool,
    pub good: Vec<Ballot>,
}

impl Source {
    pub fn own(bundle: Arc<Bundle>, validators: usize) -> Self {
        Self {
            holds: Positions::all(bundle.ids().len()),
            bundle,
            translation: None,
            votes_taken: vec![0; validators],
            unchecked: Vec::new(),
            checking: false,
            good: Vec::new(),
        }
    }

    pub fn earlier(bundle: Arc<Bundle>, validators: usize, mut translation: Vec<(u16, u16)>) -> Self {
        translation.sort_unstable();
        translation.dedup_by_key(|(ours, _)| *ours);
        let holds = translation.iter().map(|&(ours, _)| usize::from(ours)).collect();
        Self { holds, translation: Some(translation), ..Self::own(bundle, validators) }
    }

    /// Keeps a vote for checking if it covers any of `wanted`, and returns those.
    pub fn take(&mut self, vote: Vote, wanted: Positions) -> Option<Positions> {
        let left_out: Positions = match &self.translation {
            None => vote.exclusions.iter().collect(),
            Some(_) if vote.exclusions.is_empty() => Positions::default(),
            Some(pairs) => (pairs.iter().filter(|&&(_, here)| !vote.covers(usize::from(here))))
                .map(|&(ours, _)| usize::from(ours))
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
        self.bundle.place(self.translation.as_ref().map_or(position, |pairs| {
            usize::from(pairs[pairs.partition_point(|&(ours, _)| usize::from(ours) < position)].1)
        }))
    }
}
