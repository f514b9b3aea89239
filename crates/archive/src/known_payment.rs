//! A payment that the archive knows: every bundle in which it has a vote, and what the votes in all of them come to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyline_protocol::{
    CastVote, Choice, DeathProof, Fate, FirstVotes, Network, Payment, PaymentId, Quorum, Receipt, Round,
    Standing, Tally, Timestamp, ValidatorIndex, ValidatorSet,
};

use crate::address::Location;
use crate::tally::{BundleTally, HeldBallot};

/// How many receipts for one payment and round are taken from clients, even if they have no new voter.
const RECEIPTS_OF_ANY_VOTERS: usize = 4;

/// Where a receipt comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Client,
    /// Another archive, or a journal that is being salvaged.
    Archive,
}

/// One copy of a payment.
#[derive(Clone)]
pub(crate) struct PaymentCopy {
    pub location: Location,
    pub tally: Arc<BundleTally>,
}

/// A validator's vote on a payment, and the copy that it voted on.
#[derive(Clone, Copy)]
pub(crate) struct StoredVote<'a> {
    pub location: Location,
    pub ballot: &'a HeldBallot,
    pub choice: Choice,
}

impl StoredVote<'_> {
    /// Whether it came in a receipt, which is both the bundle and the proof.
    pub fn is_imported(&self) -> bool {
        self.ballot.source == self.location.address()
    }
}

impl CastVote for StoredVote<'_> {
    fn validator(&self) -> ValidatorIndex {
        self.ballot.validator
    }

    /// A log is journalled in sequence.
    fn position(&self) -> impl Ord {
        self.ballot.source
    }

    fn timestamp(&self) -> Timestamp {
        self.ballot.date(self.location.index())
    }

    /// A receipt is journalled whenever it comes, so only its time says where in the log its vote belongs.
    fn displaces(&self, held: &Self) -> bool {
        if self.is_imported() || held.is_imported() {
            (self.ballot.timestamp, self.is_imported()) < (held.ballot.timestamp, held.is_imported())
        } else {
            self.position() < held.position()
        }
    }
}

/// A valid payment and the copies of it that have votes.
pub(crate) struct KnownPayment {
    pub id: PaymentId,
    pub payment: Payment,
    pub copies: Vec<PaymentCopy>,
    /// Its own votes, in all of those.
    pub tally: Tally,
}

impl KnownPayment {
    pub fn new(id: PaymentId, payment: Payment, copies: Vec<PaymentCopy>) -> Self {
        Self { id, payment, tally: tally_of(copies.iter(), ValidatorSet::default()), copies }
    }

    /// Every vote. A validator may repeat one, and an imported receipt repeats the logs'.
    pub fn votes(&self) -> impl Iterator<Item = StoredVote<'_>> {
        self.copies.iter().flat_map(|&PaymentCopy { location, ref tally }| {
            tally.votes(location.index()).map(move |(ballot, choice)| StoredVote { location, ballot, choice })
        })
    }

    pub fn votes_in(&self, round: Round, choice: Choice) -> impl Iterator<Item = StoredVote<'_>> {
        self.votes().filter(move |stored| (stored.ballot.round(), stored.choice) == (round, choice))
    }

    /// Each validator's first yes, of any round.
    pub fn first_yeses(&self, quorum: Quorum) -> FirstVotes<StoredVote<'_>> {
        first_of(quorum, self.votes().filter(|stored| stored.choice == Choice::Yes))
    }

    /// Each validator's first vote for `choice` in `round`.
    pub fn first_votes(&self, quorum: Quorum, round: Round, choice: Choice) -> FirstVotes<StoredVote<'_>> {
        first_of(quorum, self.votes_in(round, choice))
    }

    /// The same, as a list.
    pub fn counted(&self, quorum: Quorum, round: Round, choice: Choice) -> Vec<StoredVote<'_>> {
        self.first_votes(quorum, round, choice).by_validator().iter().flatten().copied().collect()
    }

    /// The yeses of the round that confirms it. If no log shows one of them, only the earliest quorum: a statement up to a cut-off
    /// then goes by the receipt, which a late vote must not make later.
    pub fn confirming(&self, quorum: Quorum) -> Vec<StoredVote<'_>> {
        let yeses = self.counted(quorum, self.standing(quorum).round, Choice::Yes);
        if yeses.iter().any(StoredVote::is_imported) { earliest_of(quorum, yeses) } else { yeses }
    }

    /// The quorum of yeses that was complete first, in whichever round. It is empty if there is none.
    pub fn earliest_quorum(&self, quorum: Quorum) -> Vec<StoredVote<'_>> {
        let rounds = self.tally.counts().filter(|count| count.yes >= quorum.size());
        let quorums = rounds.map(|count| earliest_of(quorum, self.counted(quorum, count.round, Choice::Yes)));
        quorums.min_by_key(|yeses| last_of(yeses)).unwrap_or_default()
    }

    /// Whether a receipt would confirm it, or show that it had a quorum earlier.
    ///
    /// A liar could fill the journal by dating its vote ever earlier, so beyond the first few, a client's receipt needs a voter whom no
    /// imported one has. But each archive may have been given another first, and they must come to agree. So a copy needs only
    /// to be within the number that all of them together could have taken.
    pub fn is_advanced_by(&self, network: &Network, receipt: &Receipt, origin: Origin) -> bool {
        let quorum = network.quorum();
        if !self.is_confirmed(quorum) {
            return true;
        }
        let imported = self.votes_in(receipt.0.round(), Choice::Yes).filter(StoredVote::is_imported);
        let imported = Vec::from_iter(imported.map(|yes| yes.ballot));
        let voters: ValidatorSet = imported.iter().map(|ballot| ballot.validator).collect();
        let most_receipts = match origin {
            // With those that bring a new voter, that makes at most one for each validator.
            Origin::Client => RECEIPTS_OF_ANY_VOTERS.min(quorum.size()),
            Origin::Archive => network.file().archives.len() * network.validators().count(),
        };
        let has_room = receipt.0.votes().any(|vote| !voters.contains(vote.validator))
            || imported.len() < most_receipts * quorum.size();
        has_room && !self.is_final_as_early_as(quorum, receipt)
    }

    /// Whether the votes that are held make a quorum no later than a receipt's do, so that no cut-off needs that receipt.
    pub fn is_final_as_early_as(&self, quorum: Quorum, receipt: &Receipt) -> bool {
        last_of(&self.earliest_quorum(quorum))
            .is_some_and(|held| receipt.0.votes().any(|vote| vote.timestamp >= held))
    }

    /// The votes that logs show, but for those of some validators.
    pub fn logged(&self, except: ValidatorSet) -> Tally {
        if except.is_empty() && !self.copies.iter().any(PaymentCopy::is_imported) {
            return self.tally.clone();
        }
        tally_of(self.copies.iter().filter(|copy| !copy.is_imported()), except)
    }

    /// Takes out the copies whose votes only repeat what their validators had logged before.
    pub fn take_repeats(&mut self) -> Vec<PaymentCopy> {
        if self.copies.len() < 2 {
            return Vec::new();
        }
        let mut logged: Vec<_> = self.votes().filter(|stored| !stored.is_imported()).collect();
        logged.sort_by_key(|stored| stored.ballot.source);
        let (mut cast, mut needed) = (BTreeMap::<_, ValidatorSet>::new(), BTreeSet::new());
        for StoredVote { location, ballot, choice } in logged {
            if cast.entry((ballot.round(), choice)).or_default().insert(ballot.validator) {
                needed.insert(location);
            }
        }
        self.copies.extract_if(.., |copy| !copy.is_imported() && !needed.contains(&copy.location)).collect()
    }

    /// Where it stands by its own votes. Its rivals' can only make it dead, or contested.
    pub fn standing(&self, quorum: Quorum) -> Standing {
        self.tally.standing(quorum, self.payment.terms.kind())
    }

    pub fn is_confirmed(&self, quorum: Quorum) -> bool {
        self.standing(quorum).fate == Fate::Confirmed
    }

    /// Whether an outcome has said that it is confirmed.
    pub fn is_announced(&self) -> bool {
        self.copies.iter().any(PaymentCopy::is_announced)
    }
}

impl PaymentCopy {
    pub fn is_announced(&self) -> bool {
        self.tally.verdicts.confirmed.contains(self.location.index())
    }

    fn is_imported(&self) -> bool {
        self.tally.ballots().first().is_some_and(|ballot| ballot.source == self.location.address())
    }
}

fn tally_of<'a>(copies: impl Iterator<Item = &'a PaymentCopy>, except: ValidatorSet) -> Tally {
    let mut tally = Tally::default();
    copies.for_each(|copy| copy.tally.count_into(&mut tally, copy.location.index(), except));
    tally
}

/// The earliest quorum among these, by validator.
fn earliest_of(quorum: Quorum, mut yeses: Vec<StoredVote>) -> Vec<StoredVote> {
    yeses.sort_by_key(|yes| yes.ballot.timestamp);
    yeses.truncate(quorum.size());
    yeses.sort_by_key(|yes| yes.ballot.validator);
    yeses
}

fn last_of(votes: &[StoredVote]) -> Option<Timestamp> {
    votes.iter().map(|vote| vote.ballot.timestamp).max()
}

fn first_of<'a>(quorum: Quorum, votes: impl Iterator<Item = StoredVote<'a>>) -> FirstVotes<StoredVote<'a>> {
    let mut first = FirstVotes::new(quorum);
    votes.for_each(|stored| _ = first.add(stored));
    first
}

/// Where a payment stands, and why.
pub(crate) struct Judgement {
    pub fate: Fate,
    /// The round that ends it, or else the highest with a vote.
    pub round: Round,
    /// Its votes, with its rivals' yeses as noes.
    pub tally: Tally,
    /// The rivals that count. Each has a yes that none before it has.
    pub rivals: Vec<Arc<KnownPayment>>,
    /// Whether the journal says that the payment is dead.
    pub is_recorded: bool,
    /// Its proof of death, if only a release that was handed in has the votes for one.
    pub handed_in: Option<Box<DeathProof>>,
}
