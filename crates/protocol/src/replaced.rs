//! Rules of format 1 that other crates still call. Nothing new may use them.

use std::collections::BTreeSet;

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256, Sha512};

use crate::*;

const NONCE: usize = 13;
const STEM: usize = 22;
const KEEP_TAG: u8 = 0xfd;
const BASE32: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz234567";

/// The former name of [`Positions`].
pub type Exclusions = Positions;

impl Quorum {
    /// The former name of [`Self::support`].
    pub fn fatal(&self) -> usize {
        self.support()
    }
}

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

/// Why an honest validator that has stamped one payment will not go on to stamp another of the same account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The two overlap. It has not stamped the other before, either.
    Rival,
    /// The other starts below this one's floor. It may have stamped the other before, so this proves no death.
    Floor,
}

/// The validators that have stamped an obstacle to one payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opposition {
    /// Those that stamped a rival.
    pub rivals: ValidatorSet,
    /// Those that stamped a floor above its start. Add a validator only if any earlier vote of its for the payment
    /// would be known: not from a receipt, which may be ahead of the log, nor from a log with a part missing.
    pub floors: ValidatorSet,
}

impl Fate {
    /// The fate of a payment that `voters` have voted for.
    pub fn of(quorum: Quorum, voters: ValidatorSet, opposition: &Opposition) -> Self {
        if voters.len() >= quorum.size() {
            Self::Confirmed
        } else if opposition.is_fatal(quorum) {
            Self::Dead
        } else if opposition.ruled_out(voters).len() > quorum.validators() - quorum.size() {
            Self::Contested
        } else {
            Self::Pending
        }
    }
}

impl Obstacle {
    /// What a different valid payment of the same account, with the range `other` and this `floor`, is to a payment of
    /// `range`.
    pub fn to(range: Range, other: Range, floor: Offset) -> Option<Self> {
        if range.overlaps(&other) { Some(Self::Rival) } else { (range.start < floor).then_some(Self::Floor) }
    }
}

impl Opposition {
    /// Counts the validators that stamped an obstacle.
    pub fn add(&mut self, obstacle: Obstacle, voters: ValidatorSet) {
        match obstacle {
            Obstacle::Rival => self.rivals |= voters,
            Obstacle::Floor => self.floors |= voters,
        }
    }

    /// Whether so many stamped rivals that the honest among them deny the payment a quorum.
    pub fn is_fatal(&self, quorum: Quorum) -> bool {
        self.rivals.len() >= quorum.fatal()
    }

    /// The validators that have not voted for the payment, and will not if they are honest.
    pub fn ruled_out(&self, voters: ValidatorSet) -> ValidatorSet {
        (self.rivals | self.floors) - voters
    }

    /// The validators that have neither voted for the payment nor ruled it out: those worth sending it to again.
    pub fn undecided(&self, quorum: Quorum, voters: ValidatorSet) -> ValidatorSet {
        ValidatorSet::all(quorum) - voters - self.rivals - self.floors
    }
}

/// What the reference of a *keep* says. That is a cancel of one unit, by which a till has the validators record how a request
/// ends. It holds the request's nonce, and as much of the sale's id as fits, or zeros if there was no sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Keep {
    request: [u8; NONCE],
    sale: [u8; 36 - NONCE - 1],
}

impl Keep {
    /// The keep which says that the request with this reference is paid by `sale`, or has expired. There is none if the
    /// reference is too short to be a request's.
    pub fn of(sale: Option<PaymentId>, reference: &Reference) -> Option<Self> {
        let sale = sale.map_or([0; _], |id| id.0);
        Some(Self { request: *reference.as_bytes().last_chunk()?, sale: *sale.first_chunk()? })
    }

    /// Whether it says that its request is paid by `sale`, or, given none, that it has expired.
    pub fn names(self, sale: Option<PaymentId>) -> bool {
        sale.map_or([0; _], |id| id.0).starts_with(&self.sale)
    }

    /// The keep that a payment on these terms is, if any.
    pub fn from_terms(terms: &Terms) -> Option<Self> {
        let (request, sale) = terms.reference.as_bytes().strip_prefix(&[KEEP_TAG])?.split_first_chunk()?;
        terms.is_self_payment().then_some(Self { request: *request, sale: sale.try_into().ok()? })
    }

    /// The reference that says this.
    pub fn reference(self) -> Reference {
        Reference::new(&[&[KEEP_TAG][..], &self.request, &self.sale].concat()).expect("it just fits")
    }

    /// Whether both are for one request.
    pub fn shares_request(self, other: Self) -> bool {
        self.request == other.request
    }
}

impl SecretKey {
    /// Another signature of the same hash for each salt. It is RFC 8032's signing, with the salt hashed into the nonce between the
    /// secret prefix and the message, which neither library offers. So the nonce is still secret, and no two messages share one.
    pub fn sign_salted(&self, domain: Domain, digest: &Digest, salt: &[u8; 32]) -> Signature {
        let hash =
            |parts: &[&[u8]]| Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into());
        let expanded = Sha512::digest(self.seed());
        let (secret, prefix) = expanded.split_first_chunk().expect("SHA-512 gives 64 bytes");
        let message = [&[domain.label().len() as u8], domain.label(), &digest.0].concat();
        let nonce = hash(&[prefix, salt, &message]);
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let challenge = hash(&[&commitment, &self.public().0, &message]);
        let response = nonce + challenge * Scalar::from_bytes_mod_order(clamp_integer(*secret));
        Signature([commitment, response.to_bytes()].concat().try_into().expect("signatures have 64 bytes"))
    }
}

impl Terms {
    /// As [`Self::sign`], with another signature for each salt. The id is the same, but a vote is for one signature.
    pub fn sign_salted(self, network: &Network, payer: &SecretKey, salt: &[u8; 32]) -> Payment {
        Payment {
            signature: payer.sign_salted(Domain::Payment, &Digest(self.id(network).0), salt),
            terms: self,
        }
    }
}

/// How a receipt stands to a request's expiry. No payment has both a timely receipt and a late one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Timeliness {
    /// At least α − β of its votes precede the expiry. Any other receipt has more than β of the honest ones among them.
    Timely,
    /// Neither, so another receipt of the same payment may be either.
    Straddling,
    /// At most β do.
    Late,
}

impl Timeliness {
    /// Of a receipt whose votes have these timestamps.
    pub fn of(quorum: Quorum, votes: impl Iterator<Item = Timestamp>, expires_at: Timestamp) -> Self {
        match votes.filter(|&vote| vote < expires_at).count() {
            before if before >= quorum.size() - quorum.byzantine() => Self::Timely,
            before if before > quorum.byzantine() => Self::Straddling,
            _ => Self::Late,
        }
    }
}

impl Receipt {
    /// How it stands to an expiry. Verify it first.
    pub fn timeliness(&self, quorum: Quorum, expires_at: Timestamp) -> Timeliness {
        Timeliness::of(quorum, self.0.votes().map(|vote| vote.timestamp), expires_at)
    }
}

impl PaymentRequest {
    /// No payer can guess it, and a till that has lost a request makes the same one again.
    pub fn nonce(secret: &[u8; 32], amount: Amount, label: &str) -> [u8; NONCE] {
        let hash =
            Sha256::new().chain_update(secret).chain_update(amount.0.to_be_bytes()).chain_update(label);
        *hash.finalize().first_chunk().expect("a hash is longer")
    }

    /// The reference of a new request: the merchant's label, or its hash if it is long, then a dot and a nonce.
    pub fn reference_for(label: &str, nonce: [u8; NONCE]) -> Result<Reference, RequestError> {
        if label.is_empty() || label.contains(char::REPLACEMENT_CHARACTER) {
            return Err(RequestError::Malformed("reference"));
        }
        let letters =
            |bytes: &[u8]| bytes.iter().map(|byte| BASE32[usize::from(byte % 32)]).collect::<Vec<_>>();
        let stem = if label.len() <= STEM { label.into() } else { letters(&Sha256::digest(label)[..STEM]) };
        Ok(Reference::new(&[stem, vec![b'.'], letters(&nonce)].concat()).expect("it fits"))
    }

    /// What comes before the dot, if [`Self::reference_for`] could have made the reference.
    pub fn stem(reference: &Reference) -> Option<&[u8]> {
        reference.as_bytes().split_last_chunk::<NONCE>()?.0.strip_suffix(b".")
    }
}
