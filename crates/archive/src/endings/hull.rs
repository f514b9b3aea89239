//! Passing over many of a payer's claims at once, so that one account's splits do not cost the square of their number.

use tallyline_protocol::{Claim, Kind, Range};

/// So many consecutive claims share a hull.
pub(crate) const BLOCK: usize = 64;

#[cfg(test)]
thread_local! {
    /// How many claims have had to be looked at one by one.
    pub(crate) static CLAIMS_COMPARED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// A claim that is a rival of every rival of some others.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hull(Claim);

impl Hull {
    pub fn of(claim: Claim) -> Self {
        Self(claim)
    }

    pub fn widen(&mut self, other: &Claim) {
        let Claim { range, known, run, kind } = self.0;
        self.0 = Claim {
            range: Range { start: range.start.min(other.range.start), end: range.end.max(other.range.end) },
            known: known.min(other.known),
            run: run.filter(|_| run == other.run),
            kind: if kind == other.kind { kind } else { Kind::Transfer },
        };
    }

    pub fn may_overlap(&self, claim: &Claim) -> bool {
        self.0.range.overlaps(&claim.range)
    }

    pub fn may_rival(&self, claim: &Claim) -> bool {
        self.may_overlap(claim) || self.0.is_rival(claim)
    }
}

/// [`Claim::is_rival`], which tests count.
pub(crate) fn are_rivals(one: &Claim, other: &Claim) -> bool {
    #[cfg(test)]
    CLAIMS_COMPARED.set(CLAIMS_COMPARED.get() + 1);
    one.is_rival(other)
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::{Offset, Run};

    use super::*;

    #[test]
    fn a_hull_hides_no_rival() {
        let mut claims = Vec::new();
        for (start, end) in [(0, 1), (0, 2), (1, 2), (1, 4), (2, 3), (3, 4)] {
            let range = Range { start: Offset(start), end: Offset(end) };
            for known in (0..=start).map(Offset) {
                for run in [None, Some(Run([1; 16])), Some(Run([2; 16]))] {
                    let kinds = [Kind::Transfer, Kind::Cancel, Kind::Old];
                    claims.extend(kinds.map(|kind| Claim { range, known, run, kind }));
                }
            }
        }
        for (one, other) in claims.iter().flat_map(|one| claims.iter().map(move |other| (one, other))) {
            let mut hull = Hull::of(*one);
            hull.widen(other);
            for claim in &claims {
                assert!(hull.may_rival(claim) || !(one.is_rival(claim) || other.is_rival(claim)));
                assert!(
                    hull.may_overlap(claim) || ![one, other].iter().any(|it| it.range.overlaps(&claim.range))
                );
            }
        }
    }
}
