//! Which votes a proposal shows, and how proposals are cut to fit in frames.

use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{Bundle, Choice, Proposal, ProposalBuilder, Quorum, Round, ValidatorSet};

use super::{Open, Selection, Votes};

/// A proposal takes no other payment once its votes come to this. With the largest body, that leaves room for one payment's.
const SHOWN_BYTES: usize = MAX_FRAME_BYTES / 4;

/// What is proposed for one payment.
pub(super) struct Ask<'a> {
    pub open: &'a Open,
    pub choice: Choice,
    pub support: Vec<Selection>,
}

impl Ask<'_> {
    /// All the votes that its proposal needs.
    pub fn shown(&self) -> impl Iterator<Item = Selection> {
        self.support.iter().copied().chain(first_yeses(self.open).filter(|_| self.choice == Choice::Yes))
    }
}

/// The votes of round `before` that are shown for `choice`. Each costs every validator a signature check, so they are few.
pub(super) fn support(
    quorum: Quorum,
    open: &Open,
    before: Round,
    choice: Choice,
    votes: &impl Votes,
) -> Vec<Selection> {
    let mut own = Selection { id: open.id, round: before, choice, voters: open.tally.voters(before, choice) };
    if (before, choice) == (Round::FIRST, Choice::Yes) {
        // A proposal shows every yes of round 0 anyway, as `first_yeses`, so choosing fewer would save nothing.
        return vec![own];
    }
    let mut all = Vec::new();
    for rival in open.known_rivals().iter().filter(|_| choice == Choice::No) {
        let voters = rival.tally.voters(before, Choice::Yes) & own.voters;
        all.push(Selection { id: rival.id, round: before, choice: Choice::Yes, voters });
        own.voters = own.voters - voters;
    }
    all.push(own);
    let voters = open.tally.voters(before, choice);
    let bulky = all.iter().fold(ValidatorSet::default(), |bulky, &selection| bulky | votes.bulky(selection));
    let chosen: ValidatorSet = (voters - bulky).iter().chain(bulky.iter()).take(quorum.support()).collect();
    all.iter_mut().for_each(|selection| selection.voters = selection.voters & chosen);
    all.retain(|selection| !selection.voters.is_empty());
    all
}

/// One vote of round `before` of each validator that has none in the `support`, by which it can count the wait on its own clock.
pub(super) fn others(
    open: &Open,
    before: Round,
    support: &[Selection],
    votes: &impl Votes,
) -> Vec<Selection> {
    let mut shown = support.iter().fold(ValidatorSet::default(), |shown, it| shown | it.voters);
    let rivals = open.known_rivals().iter().map(|rival| (rival.id, &rival.tally, Choice::Yes));
    // Its own noes come last, since its tally counts the rivals' yeses among them.
    let own = [Choice::Yes, Choice::No].map(|choice| (open.id, &open.tally, choice));
    let all = rivals.chain(own).map(|(id, tally, choice)| {
        let new = Selection { id, round: before, choice, voters: tally.voters(before, choice) - shown };
        shown |= new.voters;
        Selection { voters: new.voters - votes.bulky(new), ..new }
    });
    all.filter(|selection| !selection.voters.is_empty()).collect()
}

/// Each validator's yes of round 0 on the payment's range. Without it, one whose range is taken cannot date a later yes.
fn first_yeses(open: &Open) -> impl Iterator<Item = Selection> {
    let overlapping = open.known_rivals().iter().filter(|rival| rival.terms.overlaps(&open.payment.terms));
    let mut shown = ValidatorSet::default();
    [(open.id, &open.tally)].into_iter().chain(overlapping.map(|rival| (rival.id, &rival.tally))).filter_map(
        move |(id, tally)| {
            let voters = tally.voters(Round::FIRST, Choice::Yes) - shown;
            shown |= voters;
            (!voters.is_empty()).then_some(Selection { id, round: Round::FIRST, choice: Choice::Yes, voters })
        },
    )
}

/// Proposals that between them ask all this of payments of `bundle`, each given with its position.
pub(super) fn build<'a, V: Votes>(
    round: Round,
    bundle: &Bundle,
    asks: impl Iterator<Item = (usize, &'a Ask<'a>)>,
    votes: &mut V,
) -> Result<Vec<Proposal>, V::Error> {
    let (mut asks, mut proposals) = (asks.peekable(), Vec::new());
    while asks.peek().is_some() {
        let mut builder = ProposalBuilder::new(round, bundle);
        let full = builder.bytes() + SHOWN_BYTES;
        votes.begin_proposal();
        while let Some((index, ask)) = asks.next_if(|_| builder.bytes() < full) {
            builder.ask(index, ask.choice);
            ask.shown().try_for_each(|shown| votes.show(shown, &mut builder))?;
        }
        // A validator would hang up on a proposal that does not fit in a frame.
        proposals.extend((builder.bytes() <= MAX_FRAME_BYTES).then(|| builder.finish()));
    }
    Ok(proposals)
}
