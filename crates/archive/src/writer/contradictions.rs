//! Pairs of one validator's votes that should not both exist.

use tallyline_protocol::{CastVote, Choice, Quorum, Round};

use crate::known_payment::{KnownPayment, StoredVote};

/// The kind of evidence that two votes should make, and the votes.
pub(super) type Contradiction<'a> = (&'static str, StoredVote<'a>, StoredVote<'a>);

/// Those among the votes on one payment.
pub(super) fn within(quorum: Quorum, known: &KnownPayment) -> Vec<Contradiction<'_>> {
    let mut found = in_one_round("yes_and_no", known, known, Choice::No);
    let first = known.first_yeses(quorum);
    for later in known.votes().filter(|stored| stored.choice == Choice::Yes) {
        let Some(earlier) = first.by_validator()[later.validator().as_usize()] else { continue };
        if earlier.ballot.round().max(later.ballot.round()) > Round::FIRST {
            found.extend((earlier.timestamp() != later.timestamp()).then_some((
                "two_first_yeses",
                earlier,
                later,
            )));
        } else if earlier.location != later.location && !earlier.is_imported() && !later.is_imported() {
            // An imported receipt shows the same votes that the logs do.
            found.push(("double_vote", earlier, later));
        }
    }
    found
}

/// Those between the yeses for two rivals.
pub(super) fn between<'a>(known: &'a KnownPayment, rival: &'a KnownPayment) -> Vec<Contradiction<'a>> {
    in_one_round("overlapping_votes", known, rival, Choice::Yes)
}

/// Each yes for `first` whose validator gave `second` this `choice` in the same round.
fn in_one_round<'a>(
    kind: &'static str,
    first: &'a KnownPayment,
    second: &'a KnownPayment,
    choice: Choice,
) -> Vec<Contradiction<'a>> {
    let mut found = Vec::new();
    for round in first.tally.counts().map(|count| count.round) {
        for validator in (first.tally.voters(round, Choice::Yes) & second.tally.voters(round, choice)).iter()
        {
            let vote = |known: &'a KnownPayment, choice| {
                known.votes_in(round, choice).find(|it| it.validator() == validator)
            };
            found.extend(
                vote(first, Choice::Yes).zip(vote(second, choice)).map(|(yes, other)| (kind, yes, other)),
            );
        }
    }
    found
}
