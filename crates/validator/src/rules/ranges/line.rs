//! What an account's round-0 yeses leave behind, besides the points that they take.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Claim, Generation, Kind, Offset, Range, Run};

/// A round-0 yes, as far as it changes what the validator keeps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub(in crate::rules) struct Yes {
    pub claim: Claim,
    pub floor: Offset,
    pub generation: Generation,
}

/// A [`Yes`] in the log. Distances from the start take fewer bytes than points.
#[derive(Serialize, Deserialize)]
struct Packed {
    start: u64,
    amount: u64,
    above_known: u64,
    above_floor: u64,
    run: Option<Run>,
    kind: Kind,
    generation: Generation,
}

/// One account's marks on its line. None of the numbers ever falls, so a reason for a no lasts for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::rules) struct Line {
    pub floor: Offset,
    pub generation: Generation,
    /// The highest end of a transfer that got a yes.
    top: Offset,
    /// The last such transfer's run, and the fence: what `top` was when that run began. A lone payment needs neither.
    run: Option<(Run, Offset)>,
}

impl Line {
    /// Whether the signer knew of every transfer of another run that has had a yes. A cancel need not.
    pub fn is_known_to(&self, claim: &Claim) -> bool {
        claim.kind == Kind::Cancel || claim.known >= self.fence_for(claim)
    }

    pub(super) fn after_yes(mut self, Yes { claim, floor, generation }: &Yes) -> Self {
        if claim.kind != Kind::Cancel {
            self.run = claim.run.map(|run| (run, self.fence_for(claim)));
            self.top = self.top.max(claim.range.end);
        }
        Self { floor: self.floor.max(*floor), generation: self.generation.max(*generation), ..self }
    }

    fn fence_for(&self, claim: &Claim) -> Offset {
        self.run.filter(|&(run, _)| claim.run == Some(run)).map_or(self.top, |(_, fence)| fence)
    }
}

impl Yes {
    /// The points that it takes. Those below the floor are among them, which closes the holes there.
    pub(super) fn points(&self) -> [Range; 2] {
        [Range::below(self.floor), self.claim.range]
    }
}

impl From<Yes> for Packed {
    fn from(Yes { claim: Claim { range, known, run, kind }, floor, generation }: Yes) -> Self {
        // A cancel's `known` may be anything.
        let [above_known, above_floor] = [known, floor].map(|point| range.start.0.wrapping_sub(point.0));
        Self {
            start: range.start.0,
            amount: range.amount().0,
            above_known,
            above_floor,
            run,
            kind,
            generation,
        }
    }
}

impl From<Packed> for Yes {
    fn from(Packed { start, amount, above_known, above_floor, run, kind, generation }: Packed) -> Self {
        let [known, floor] = [above_known, above_floor].map(|above| Offset(start.wrapping_sub(above)));
        let range = Range { start: Offset(start), end: Offset(start.saturating_add(amount)) };
        Self { claim: Claim { range, known, run, kind }, floor, generation }
    }
}
