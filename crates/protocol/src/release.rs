//! Releases: the points of an account's line that can never reach anyone else.
//!
//! Call a payment *void* if it moves no money: it is dead, or it pays the payer. A point is releasable once
//! a fatal number of validators have stamped void payments that cover it. Any other payment that covers the
//! point, known or not, has all of those stamps against it, so it is dead too. The rule therefore needs no
//! claim that a list of payments is complete, and further votes never take a release back.
//!
//! It judges points because a dead payment's range may be partly spent by a confirmed rival, and partly
//! still free for a payment that nobody has made yet. Releasing either part would mint money.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::bounds::Quorum;
use crate::death::DeathProof;
use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::Terms;
use crate::proof_error::ProofError;
use crate::range::{Range, RangeSet};
use crate::receipt::Endorsement;
use crate::units::ValidatorIndex;
use crate::validator_set::ValidatorSet;

/// The most payments that are worth giving to [`releasable`] at once, since its time is quadratic in their number.
pub const MAX_RELEASE_PAYMENTS: usize = 256;

/// A valid payment and validators that stamped it: all that the rule needs, small enough to keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamped {
    /// The payment.
    pub id: PaymentId,
    /// Whose line it is on.
    pub payer: Account,
    /// The points that it covers.
    pub range: Range,
    /// Whether it pays the payer.
    pub to_self: bool,
    /// Who stamped it.
    pub voters: BTreeSet<ValidatorIndex>,
}

/// The votes for one payment, with what shows it to be void: at most 2n votes in all. A bank adds these up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidVotes {
    /// The payment and its votes.
    pub endorsement: Endorsement,
    /// The rivals of its proof of death. A cancel needs none.
    pub rivals: Vec<Endorsement>,
}

/// Validators that have stamped a payment which moves no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Void {
    /// The payment.
    pub id: PaymentId,
    /// Whose line it is on.
    pub payer: Account,
    /// The points that it covers.
    pub range: Range,
    /// Who stamped it.
    pub voters: ValidatorSet,
}

/// Votes for payments of one account that between them show some of its points to be releasable. One point needs at most
/// n votes that cover it, and n against each of those payments, so no proof has more than n(n + 1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseProof {
    /// The void payments, and the rivals that killed them.
    pub payments: Vec<Endorsement>,
}

/// The knowledge that some points will never be paid to anyone else. Only verification makes one.
/// Several proofs can name one point, so a bank records the points that it has released.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    account: Account,
    points: RangeSet,
}

/// The points of `account` that these stamps show to be releasable. Other accounts' payments are ignored,
/// and a payment may be listed more than once.
pub fn releasable(quorum: Quorum, account: &Account, stamped: &[Stamped]) -> RangeSet {
    let own = || stamped.iter().filter(|payment| payment.payer == *account);
    let void: Vec<_> = own().filter(|payment| payment.to_self || payment.is_dead(quorum, own())).collect();
    // Between two neighbouring edges, every point is covered by the same payments.
    let edges: BTreeSet<_> =
        void.iter().flat_map(|payment| [payment.range.start, payment.range.end]).collect();
    let pieces = edges.iter().zip(edges.iter().skip(1)).map(|(&start, &end)| Range { start, end });
    let covering = |piece: Range| void.iter().copied().filter(move |payment| payment.range.overlaps(&piece));
    pieces.filter(|&piece| is_fatal(quorum, covering(piece))).collect::<Vec<_>>().into()
}

fn is_fatal<'a>(quorum: Quorum, payments: impl Iterator<Item = &'a Stamped>) -> bool {
    let mut voted = vec![false; quorum.validators()];
    let first_of_validator = |voter: &&ValidatorIndex| {
        voted.get_mut(voter.as_usize()).is_some_and(|voted| !std::mem::replace(voted, true))
    };
    let voters = payments.flat_map(|payment| &payment.voters).filter(first_of_validator);
    voters.take(quorum.fatal()).count() == quorum.fatal()
}

impl Stamped {
    /// For a caller that has itself checked the payment and the votes of `voters`.
    pub fn new(id: PaymentId, terms: &Terms, voters: impl IntoIterator<Item = ValidatorIndex>) -> Self {
        let voters = voters.into_iter().collect();
        Self { id, payer: terms.payer, range: terms.range(), to_self: terms.is_self_payment(), voters }
    }

    /// Checks the payment and its votes, which may come from a receipt or from a proof of death.
    pub fn verify(network: &Network, endorsement: &Endorsement) -> Result<Self, ProofError> {
        let (id, _) = endorsement.verify(network)?;
        Ok(Self::new(id, &endorsement.payment.terms, endorsement.votes().map(|vote| vote.validator)))
    }

    /// Whether a fatal number of validators stamped rivals of this payment that are among `others`.
    pub fn is_dead<'a>(&self, quorum: Quorum, others: impl IntoIterator<Item = &'a Self>) -> bool {
        is_fatal(quorum, others.into_iter().filter(|other| other.is_rival(self)))
    }

    fn is_rival(&self, other: &Self) -> bool {
        other.id != self.id && other.payer == self.payer && other.range.overlaps(&self.range)
    }
}

impl VoidVotes {
    /// Checks every vote, and that the payment is a cancel or dead.
    pub fn verify(self, network: &Network) -> Result<Void, ProofError> {
        let Self { endorsement, rivals } = self;
        let ((id, _), terms) = (endorsement.verify(network)?, &endorsement.payment.terms);
        if !(terms.is_self_payment() && rivals.is_empty()) {
            DeathProof { payment: endorsement.payment, rivals }.verify(network)?;
        }
        let voters = endorsement.votes().map(|vote| vote.validator).collect();
        Ok(Void { id, payer: terms.payer, range: terms.range(), voters })
    }
}

impl ReleaseProof {
    /// The proof made of these checked endorsements of one payer. If they are too many for one, it keeps what the lowest
    /// releasable point needs.
    pub fn new(network: &Network, payments: Vec<Endorsement>) -> Self {
        let (quorum, all) = (network.quorum(), Self { payments });
        if all.fits(quorum) {
            return all;
        }
        let summary = |it: &Endorsement| {
            Stamped::new(it.payment.id(network), &it.payment.terms, it.votes().map(|vote| vote.validator))
        };
        let stamped: Vec<_> = all.payments.iter().map(summary).collect();
        let Some(&lowest) = releasable(quorum, &stamped[0].payer, &stamped).ranges().first() else {
            return all;
        };
        let covers = |it: &Stamped| it.range.start <= lowest.start && lowest.start < it.range.end;
        let (mut payments, mut counted) = (Vec::new(), ValidatorSet::default());
        let each = || stamped.iter().zip(&all.payments);
        for (void, endorsement) in
            each().filter(|(it, _)| covers(it) && (it.to_self || it.is_dead(quorum, &stamped)))
        {
            let mut endorsement = endorsement.clone();
            endorsement.retain(|vote| counted.insert(vote.validator));
            if !endorsement.parts.is_empty() {
                let rivals = each().filter(|(other, _)| other.is_rival(void)).map(|(_, it)| it.clone());
                payments.extend(DeathProof::new(endorsement.payment, rivals.collect()).rivals);
                payments.push(endorsement);
            }
        }
        Self { payments }
    }

    fn fits(&self, quorum: Quorum) -> bool {
        self.payments.iter().flat_map(Endorsement::votes).count()
            <= quorum.validators() * (quorum.validators() + 1)
    }

    /// Checks every vote, and works out which points they show to be releasable.
    pub fn verify(&self, network: &Network) -> Result<Release, ProofError> {
        let account = self.payments.first().ok_or(ProofError::NoVotes)?.payment.terms.payer;
        if !self.fits(network.quorum()) {
            return Err(ProofError::TooManyVotes);
        }
        let verify = |endorsement: &Endorsement| {
            if endorsement.parts.is_empty() {
                return Err(ProofError::NoVotes);
            }
            let stamped = Stamped::verify(network, endorsement)?;
            if stamped.payer == account { Ok(stamped) } else { Err(ProofError::NotARival) }
        };
        let stamped = self.payments.iter().map(verify).collect::<Result<Vec<_>, _>>()?;
        let points = releasable(network.quorum(), &account, &stamped);
        if points.ranges().is_empty() {
            Err(ProofError::NothingToRelease)
        } else {
            Ok(Release { account, points })
        }
    }
}

impl Release {
    /// Whose line the points are on.
    pub fn account(&self) -> Account {
        self.account
    }

    /// The points. There is at least one.
    pub fn points(&self) -> &RangeSet {
        &self.points
    }
}
