//! Releases: the points of an account's line that can never reach anyone else.
//!
//! Call a payment *void* if it moves no money: it is dead, or it is a cancel. A point is released once a quorum's yeses of
//! round 0 on it are for void payments. Any other payment that covers the point, known or not, has all of those votes against
//! it, so it is dead too. The rule therefore needs no claim that a list of payments is complete, and further votes never take
//! a release back.
//!
//! It judges points because a dead payment's range may be partly spent by a confirmed rival, and partly
//! still free for a payment that nobody has made yet. Releasing either part would mint money.

use std::collections::BTreeSet;

use serde::de::SeqAccess;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::account::Account;
use crate::bounds::Quorum;
use crate::death::{Death, DeathProof, read_noes};
use crate::encoding::{Fields, field, fields};
use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::{Format, Payment};
use crate::proof_error::ProofError;
use crate::range::{Range, RangeSet};
use crate::receipt::{Endorsement, Part};
use crate::units::Round;
use crate::validator_set::ValidatorSet;

/// The most payments in a [`ReleaseProof`], unless the network has more validators than this. One point needs at most n.
pub const MAX_RELEASE_PAYMENTS: usize = 256;

/// The yeses of round 0 for one payment, with what shows it to be void: at most 2n votes in all. A bank adds these up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VoidVotes {
    /// The payment and its yeses.
    pub endorsement: Endorsement,
    /// The rivals of its proof of death. A cancel needs none.
    pub rivals: Vec<Endorsement>,
    /// The noes of its proof of death. A cancel needs none.
    pub noes: Vec<Part>,
}

/// Validators that have given some points to a payment which moves no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Void {
    /// The payment.
    pub id: PaymentId,
    /// Whose line it is on.
    pub payer: Account,
    /// The points that it covers.
    pub range: Range,
    /// Who voted yes for it in round 0.
    pub voters: ValidatorSet,
}

/// Void payments of one account that between them release some of its points.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseProof {
    /// The payments.
    pub voids: Vec<VoidVotes>,
}

/// The knowledge that some points will never be paid to anyone else. Only verification makes one.
/// Several proofs can name one point, so a bank records the points that it has released.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    account: Account,
    points: RangeSet,
}

/// The points that are released by these void payments of one account, each given as its range and its yeses of round 0.
/// A payment may be listed more than once.
pub fn released(quorum: Quorum, voids: impl IntoIterator<Item = (Range, ValidatorSet)>) -> RangeSet {
    let mut voids: Vec<_> = voids.into_iter().collect();
    voids.sort_unstable_by_key(|(range, _)| range.start);
    // Between two neighbouring edges, every point is covered by the same payments.
    let edges: BTreeSet<_> = voids.iter().flat_map(|(range, _)| [range.start, range.end]).collect();
    let (mut ahead, mut covering, mut points) = (voids.iter().peekable(), Vec::new(), RangeSet::default());
    for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
        covering.extend(std::iter::from_fn(|| ahead.next_if(|(range, _)| range.start <= start)));
        covering.retain(|(range, _)| range.end > start);
        let voters = covering.iter().fold(ValidatorSet::default(), |all, (_, voters)| all | *voters);
        if voters.len() >= quorum.size() {
            points.insert(Range { start, end });
        }
    }
    points
}

impl VoidVotes {
    /// For a cancel.
    pub fn of_cancel(endorsement: Endorsement) -> Self {
        Self { endorsement, rivals: Vec::new(), noes: Vec::new() }
    }

    /// For the payment that `proof` shows to be dead.
    pub fn of_dead(endorsement: Endorsement, proof: DeathProof) -> Self {
        Self { endorsement, rivals: proof.rivals, noes: proof.noes }
    }

    /// Checks every vote, and that the payment is a cancel or dead.
    pub fn verify(&self, network: &Network) -> Result<Void, ProofError> {
        let Self { endorsement, rivals, noes } = self;
        let ((id, _), terms) = (endorsement.verify(network)?, &endorsement.payment.terms);
        if terms.format == Format::One {
            return Err(ProofError::OldFormat);
        }
        // Only yeses of round 0 count. A later yes takes no point, so it does not keep its validator from giving that point to
        // another payment.
        if endorsement.round() != Round::FIRST {
            return Err(ProofError::WrongRound);
        }
        if !(terms.is_self_payment() && rivals.is_empty() && noes.is_empty()) {
            Death::verify(network, &endorsement.payment, noes, rivals)?;
        }
        let voters = endorsement.votes().map(|vote| vote.validator).collect();
        Ok(Void { id, payer: terms.payer, range: terms.range(), voters })
    }
}

impl ReleaseProof {
    /// Checks every vote, and works out which points they release.
    pub fn verify(&self, network: &Network) -> Result<Release, ProofError> {
        let account = self.voids.first().ok_or(ProofError::NoVotes)?.endorsement.payment.terms.payer;
        if self.voids.len() > MAX_RELEASE_PAYMENTS.max(network.quorum().validators()) {
            return Err(ProofError::TooManyVotes);
        }
        let verify = |votes: &VoidVotes| {
            if votes.endorsement.parts.is_empty() {
                return Err(ProofError::NoVotes);
            }
            let void = votes.verify(network)?;
            if void.payer == account { Ok((void.range, void.voters)) } else { Err(ProofError::NotARival) }
        };
        let points =
            released(network.quorum(), self.voids.iter().map(verify).collect::<Result<Vec<_>, _>>()?);
        if points.ranges().is_empty() {
            Err(ProofError::NothingToRelease)
        } else {
            Ok(Release { account, points })
        }
    }

    /// The proof of death for `payment` that these votes hold, if any. They must have been verified. Every transfer that has a
    /// released point has one, and once a floor has passed it, validators give no votes for another.
    pub fn death_of(&self, quorum: Quorum, payment: Payment) -> Option<DeathProof> {
        let own = self.voids.iter().filter(|void| void.endorsement.payment.terms == payment.terms);
        let own =
            own.map(|void| DeathProof { payment, rivals: void.rivals.clone(), noes: void.noes.clone() });
        let yeses = self.voids.iter().map(|void| &void.endorsement);
        let rivals = yeses.filter(|it| it.payment.terms.is_rival(&payment.terms)).cloned().collect();
        own.chain([DeathProof::new(payment, rivals)]).find(|death| death.votes().count() >= quorum.size())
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

impl Serialize for VoidVotes {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() || self.endorsement.payment.terms.format == Format::Two {
            Self::serialize(self, out)
        } else {
            (&self.endorsement, &self.rivals).serialize(out)
        }
    }
}

impl<'de> Deserialize<'de> for VoidVotes {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { fields(input) }
    }
}

impl<'de> Fields<'de> for VoidVotes {
    fn read<A: SeqAccess<'de>>(input: &mut A) -> Result<Self, A::Error> {
        let (endorsement, rivals): (Endorsement, _) = field(input)?;
        Ok(Self { noes: read_noes(&endorsement.payment, input)?, endorsement, rivals })
    }
}
