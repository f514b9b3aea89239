//! What an account's round-0 yeses leave behind, besides the points that they take.

use serde::{Deserialize, Serialize};
use tallyline_chain::Yes;
use tallyline_protocol::{Claim, Generation, Kind, Offset, Run};

/// The bounds that yeses have set on one account's line. None of the numbers ever falls, so a reason for a no lasts for ever.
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
