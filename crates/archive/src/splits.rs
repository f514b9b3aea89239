//! Payments that have lately come in several bundles, as a hedge or a retry does.
//!
//! When validators are slow, nearly every bundle has one, and looking each up in the index would put the review queue far
//! behind. So their votes are added up here as they come. That tells the writer which payment to review at once, and
//! which need no lookup. Whatever is forgotten here, the review queue still gets to, and only a review announces.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::{PaymentId, Quorum, ValidatorSet};

use crate::address::{Address, Bitmap, Location};
use crate::tally::{HeldBallot, confirms};

/// Ids are kept in two tables, each for a span of time. A span lasts this long, which
/// outlasts a hedge's delay, within these bounds on its size.
const SPAN: Duration = Duration::from_secs(1);
const SPAN_PAYMENTS: RangeInclusive<usize> = 110_000..=450_000;
/// Five seconds, with a tenth of the peak hedged.
const MAX_COPIES: usize = 1 << 17;
/// Later copies of one payment are counted, but not listed.
const MAX_LISTED: usize = 8;

#[derive(Default)]
pub(crate) struct Splits {
    /// Where each id was last seen. The newer span is first.
    seen: [HashMap<PaymentId, Location>; 2],
    span_ends: Duration,
    now: Duration,
    copies: BTreeMap<Location, Share>,
    /// By their oldest copy, with which they are forgotten.
    splits: HashMap<Location, Split>,
    /// The copies whose votes completed a quorum, and that wait to be reviewed.
    complete: BTreeSet<Location>,
}

/// One copy's part in a split.
struct Share {
    split: Location,
    /// How many of its bundle's ballots have been counted.
    counted: usize,
}

/// A payment's votes, over its known copies.
#[derive(Default)]
pub(crate) struct Split {
    pub copies: Vec<Location>,
    voters: Bitmap,
    votes: usize,
    /// Whether it has a double vote, a no or a later round. Then only a lookup will do.
    is_irregular: bool,
}

impl Splits {
    /// Takes the time on any steady clock.
    pub fn handle_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    /// Returns the earlier bundles that share a payment with this one. Their ballots are now to be counted.
    pub fn handle_bundle(&mut self, bundle: Address, ids: &[PaymentId]) -> Vec<Address> {
        let most = if self.now < self.span_ends { SPAN_PAYMENTS.end() } else { SPAN_PAYMENTS.start() };
        if self.seen[0].len() >= *most {
            self.span_ends = self.now + SPAN;
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
        let mut sharing = Vec::new();
        for (index, id) in ids.iter().enumerate() {
            let location = bundle.location(index);
            if let Some(earlier) =
                self.seen[0].insert(*id, location).or_else(|| self.seen[1].get(id).copied())
            {
                self.join(earlier, location);
                sharing.push(earlier.address());
            }
        }
        while self.copies.len() > MAX_COPIES
            && let Some((oldest, _)) = self.copies.pop_first()
        {
            self.splits.remove(&oldest);
            self.complete.remove(&oldest);
        }
        sharing
    }

    /// Counts what is new among all the `ballots` of a bundle.
    pub fn handle_ballots(&mut self, bundle: Address, ballots: &[HeldBallot], quorum: Quorum) {
        let from = self.copies.range_mut(bundle.location(0)..);
        for (&location, share) in from.take_while(|(location, _)| location.address() == bundle) {
            let Some(split) = self.splits.get_mut(&share.split) else { continue };
            let (before, new) = (split.votes, ballots.iter().skip(share.counted));
            new.for_each(|ballot| split.count(ballot, location.index()));
            share.counted = ballots.len();
            if !confirms(quorum, before) && confirms(quorum, split.votes) {
                self.complete.insert(location);
            }
        }
    }

    /// The oldest bundle with payments whose copies have a quorum between them, and their positions.
    pub fn poll_complete(&mut self) -> Option<(Address, Bitmap)> {
        let (bundle, mut positions) = (self.complete.first()?.address(), Bitmap::default());
        while let Some(location) =
            self.complete.first().copied().filter(|location| location.address() == bundle)
        {
            self.complete.pop_first();
            positions.insert(location.index());
        }
        Some((bundle, positions))
    }

    /// What is known of the payment at `location`, if all its votes are single yeses of round 0.
    pub fn plain(&self, location: Location) -> Option<&Split> {
        self.splits.get(&self.copies.get(&location)?.split).filter(|split| !split.is_irregular)
    }

    /// Whether some payment of a bundle has, over all its copies, more yeses than liars can give.
    pub fn has_honest_yes(&self, bundle: Address, quorum: Quorum) -> bool {
        let shares = self.copies.range(bundle.location(0)..).take_while(|(it, _)| it.address() == bundle);
        shares.filter_map(|(_, share)| self.splits.get(&share.split)).any(|it| it.votes > quorum.byzantine())
    }

    fn join(&mut self, earlier: Location, location: Location) {
        let known = self.copies.get(&earlier).map(|share| share.split);
        let split = known.filter(|split| self.splits.contains_key(split)).unwrap_or_else(|| {
            self.add(earlier, earlier);
            earlier
        });
        self.add(split, location);
    }

    fn add(&mut self, split: Location, location: Location) {
        self.copies.insert(location, Share { split, counted: 0 });
        let listed = &mut self.splits.entry(split).or_default().copies;
        listed.extend((listed.len() < MAX_LISTED).then_some(location));
    }
}

impl Split {
    /// Whether two bundles, and no more, have a quorum between them. If neither is marked, it has not been announced.
    ///
    /// A quorum in other bundles would leave these at most n − α + β voters. A receipt that was imported before
    /// both may have had β more in each, and n − α + 3β is still below α. For three bundles that does not hold.
    pub fn is_quorum_of_two(&self, quorum: Quorum) -> bool {
        confirms(quorum, self.votes)
            && matches!(self.copies[..], [one, other] if one.address() != other.address())
    }

    /// Whether the logs have a quorum without the `forkers`.
    pub fn is_logged(&self, quorum: Quorum, forkers: ValidatorSet) -> bool {
        let forked = forkers.iter().filter(|forker| self.voters.contains(forker.as_usize()));
        confirms(quorum, self.votes - forked.count())
    }

    fn count(&mut self, ballot: &HeldBallot, index: usize) {
        if !ballot.is_first_round_yes(index) {
            self.is_irregular |= ballot.choice(index).is_some();
        } else if self.voters.contains(ballot.validator.as_usize()) {
            self.is_irregular = true;
        } else {
            self.voters.insert(ballot.validator.as_usize());
            self.votes += 1;
        }
    }
}
