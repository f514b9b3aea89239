//! Counting, for each point of an account's line, the validators that have given it to a void payment in round 0.
//!
//! A count is kept as stretches of points that have the same value. So that no validator is counted twice, each has a
//! count of its own beside the account's, which says where it has been counted already. Nothing is ever forgotten, and
//! the order of the news does not matter.
//!
//! A piece of news makes at most a few stretches for each validator in it. A stretch is read again only to be raised or
//! joined to another, or beside one that is, and it can be raised only until it is a quorum. So whatever a payer and the
//! validators that lie do, the work is proportional to the news.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{PublicKey, Range, ValidatorIndex};

/// Names a count: an account's, or one validator's for that account.
pub(super) type Count = (PublicKey, Option<ValidatorIndex>);

/// Points that have the same count, which is above zero. Those on either side have another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stretch {
    /// The points.
    pub range: Range,
    /// How many validators have stamped each. Counting stops once they are a quorum.
    pub voters: usize,
}

/// What comes of raising a count over a range.
pub(super) struct Raised {
    /// To take the place of the stretches that overlap or touch the range.
    pub stretches: Vec<Stretch>,
    /// The points that have only now reached the most.
    pub filled: Vec<Range>,
}

/// Adds `by` to the count of each point of `range`, up to `most`. `old` are the stretches that overlap or touch it.
pub(super) fn raise(old: &[Stretch], range: Range, (by, most): (usize, usize)) -> Raised {
    let ranges = old.iter().map(|stretch| stretch.range).chain([range]);
    let edges: BTreeSet<_> = ranges.flat_map(|range| [range.start, range.end]).collect();
    let (mut stretches, mut filled) = (Vec::<Stretch>::new(), Vec::new());
    for piece in edges.iter().zip(edges.iter().skip(1)).map(|(&start, &end)| Range { start, end }) {
        let held = old.get(old.partition_point(|stretch| stretch.range.end <= piece.start));
        let before =
            held.filter(|stretch| stretch.range.overlaps(&piece)).map_or(0, |stretch| stretch.voters);
        let voters = if range.overlaps(&piece) { most.min(before + by) } else { before };
        filled.extend((before < most && voters == most).then_some(piece));
        match stretches.last_mut() {
            Some(last) if last.voters == voters => last.range.end = piece.end,
            _ => stretches.push(Stretch { range: piece, voters }),
        }
    }
    Raised { stretches, filled }
}
