//! What the log says of each vote that must be remembered.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Claim, Generation, Kind, Offset, PaymentId, Range, Round, Run, Terms, Timestamp};

use crate::AccountKey;

/// One new vote, other than a round-0 no. The id finds a yes when its payment is retried, and names it to readers if its body is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Cast {
    pub id: PaymentId,
    pub account: AccountKey,
    pub vote: Kept,
}

/// A vote that the table has to keep. A round-0 no is not one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub enum Kept {
    Yes(Yes),
    Later(Box<LaterVote>),
}

/// A round-0 yes, as far as it changes what the validator keeps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
#[allow(missing_docs, reason = "the types say it")]
pub struct Yes {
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

/// A vote of a later round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct LaterVote {
    pub id: PaymentId,
    pub end: Offset,
    pub round: Round,
    /// Whose proposal it answered, and so whose quota it uses.
    pub archive: u16,
    /// For a yes, what the payment claims and when it first had one.
    pub yes: Option<(Claim, Timestamp)>,
}

impl Cast {
    /// Whether it is a yes, of any round.
    pub fn is_yes(&self) -> bool {
        !matches!(&self.vote, Kept::Later(vote) if vote.yes.is_none())
    }
}

impl Yes {
    /// The yes for these terms.
    #[inline]
    pub fn new(terms: &Terms) -> Self {
        Self { claim: terms.claim(), floor: terms.allowance.floor, generation: terms.allowance.generation }
    }

    /// The points that it takes. Those below the floor are among them, which closes the holes there.
    #[inline]
    pub fn points(&self) -> [Range; 2] {
        [Range::below(self.floor), self.claim.range]
    }
}

impl From<Yes> for Packed {
    #[inline]
    fn from(Yes { claim: Claim { range, known, run, kind }, floor, generation }: Yes) -> Self {
        // The subtraction may wrap, since a cancel's `known` may be anything.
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
    #[inline]
    fn from(Packed { start, amount, above_known, above_floor, run, kind, generation }: Packed) -> Self {
        let [known, floor] = [above_known, above_floor].map(|above| Offset(start.wrapping_sub(above)));
        let range = Range { start: Offset(start), end: Offset(start.saturating_add(amount)) };
        Self { claim: Claim { range, known, run, kind }, floor, generation }
    }
}
