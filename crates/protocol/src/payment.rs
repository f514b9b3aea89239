//! Payments. Validity needs no state, so everyone agrees on it for ever.
//!
//! That is why it leaves out the allowance's signature if the bank's key came by an amendment, which a verifier may
//! not have. Validators check that before they stamp, in [`Payment::bank_refusals`], so a quorum vouches for it.

use std::time::Duration;

use serde::de::{Error as _, SeqAccess};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::account::Account;
use crate::allowance::{Allowance, Grant};
use crate::amendment::BankRefusal;
use crate::clearance::Clearance;
use crate::encoding::{Fields, field, fields};
use crate::fixed::fixed_bytes;
use crate::hash::{Digest, Domain, PaymentId};
use crate::invalid::Invalid;
use crate::network::{MAX_BANKS, Network};
use crate::range::Range;
use crate::reference::Reference;
use crate::rivals::{Claim, Kind, Run};
use crate::signature::{PublicKey, SecretKey, Signature, SignatureCheck};
use crate::units::{Amount, Offset, Timestamp};

/// No encoded payment is longer than this.
pub const MAX_PAYMENT_BYTES: usize = 442;

/// An honest validator stamps no payment issued further ahead of the seal's timestamp than this.
pub const MAX_ISSUED_AHEAD: Duration = Duration::from_secs(30);

/// Format 1's references had fewer bytes than this. Format 2 announces itself by adding this to its reference's length.
const FORMAT_2_LENGTHS: u8 = 37;

fixed_bytes! {
    /// Random bytes in a payment's terms, so that nobody can find the terms by guessing at their hash.
    Salt[16]
}
fixed_bytes! {
    /// What stands for a payer's signature in a bundle's tree: its hash, and then zeros. A signature would give away its key.
    /// For a payment of format 1 it is the signature itself.
    SignatureHash[64]
}

/// Which format a payment was made in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// It has no deadline, run or salt, its allowance has only a limit, and `known` holds the floor that its payer set.
    /// Its receipt still verifies, but it gets no more votes.
    One,
    /// The present one.
    Two,
}

/// What a payer signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Terms {
    /// How it is encoded and hashed.
    pub format: Format,
    /// See [`Network::tag`].
    pub network: [u8; 4],
    /// Who pays.
    pub payer: Account,
    /// Who is paid.
    pub payee: Account,
    /// Where on the payer's line the payment starts.
    pub offset: Offset,
    /// How much of the line it claims.
    pub amount: Amount,
    /// The signer has verified a receipt or a release for every point below this.
    pub known: Offset,
    /// When the payer made it.
    pub issued_at: Timestamp,
    /// No seal after this time gives it a yes in round 0.
    pub deadline: Timestamp,
    /// For the payee.
    pub reference: Reference,
    /// The payments that it was signed with. With none, it is a run of its own.
    pub run: Option<Run>,
    /// Hides the other terms behind their hash.
    pub salt: Salt,
    /// The payer's bank's word that the range is funded.
    pub allowance: Allowance,
}

/// Terms and the payer's signature. It may be invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// What was signed.
    pub terms: Terms,
    /// The [signer](Terms::signer)'s signature over the id.
    pub signature: Signature,
}

impl Salt {
    /// For a payment that has nothing to hide, or that must be the same each time that it is made.
    pub const ZERO: Self = Self([0; 16]);

    /// A new one.
    pub fn random() -> Self {
        Self(crate::random::value())
    }
}

impl From<Digest> for SignatureHash {
    #[inline]
    fn from(hash: Digest) -> Self {
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&hash.0);
        Self(bytes)
    }
}

impl PaymentId {
    /// The id of the payment with this date and [hash of its terms](Terms::hash). So its date can be shown with nothing else.
    #[inline]
    pub fn of(issued_at: Timestamp, terms: &Digest) -> Self {
        Self(Domain::Payment.hash(&(issued_at, terms)).0)
    }
}

impl Terms {
    /// The terms of a lone payment whose signer knows all below it, with the longest deadline, and no reference or salt.
    pub fn new(
        network: &Network,
        payer: Account,
        payee: Account,
        range: Range,
        issued_at: Timestamp,
        allowance: Allowance,
    ) -> Self {
        Self {
            format: Format::Two,
            network: network.tag(),
            payer,
            payee,
            offset: range.start,
            amount: range.amount(),
            known: range.start,
            issued_at,
            deadline: issued_at + network.longest_deadline(),
            reference: Reference::EMPTY,
            run: None,
            salt: Salt::ZERO,
            allowance,
        }
    }

    /// The same terms with another date, and a deadline that is as long after it.
    #[must_use]
    pub fn dated(self, issued_at: Timestamp) -> Self {
        Self { issued_at, deadline: issued_at + self.deadline.since(self.issued_at), ..self }
    }

    /// The hash that an id of format 2 is made from.
    pub fn hash(&self, network: &Network) -> Digest {
        Domain::Terms.hash(&(network.id(), self))
    }

    /// The payment's id.
    pub fn id(&self, network: &Network) -> PaymentId {
        match self.format {
            Format::One => PaymentId(Domain::Payment.hash(&(network.id(), self)).0),
            Format::Two => PaymentId::of(self.issued_at, &self.hash(network)),
        }
    }

    /// The key that must sign it.
    pub fn signer(&self) -> PublicKey {
        self.allowance.signer.filter(|_| self.format == Format::Two).unwrap_or(self.payer.key)
    }

    /// Whether the signer is the payer's own bank.
    pub fn is_signed_by_bank(&self, network: &Network) -> bool {
        network.bank_key(self.payer.bank, self.allowance.term) == Ok(self.signer())
    }

    /// Whether its allowance names a key that is part of the network id. Only then does validity cover the bank's signature.
    #[inline]
    pub fn has_founding_allowance(&self, network: &Network) -> bool {
        network.is_founder(self.payer.bank) && self.allowance.term.is_first()
    }

    /// The bank's signature on its allowance.
    pub fn allowance_check(&self, network: &Network) -> Result<SignatureCheck, Invalid> {
        match self.format {
            Format::One => self.allowance.old_signature_check(network, &self.payer),
            Format::Two => self.allowance.signature_check(network, &self.payer),
        }
    }

    /// Whether its allowance holds, under a key that its bank still uses.
    pub fn is_allowed_at(&self, network: &Network, now: Timestamp) -> bool {
        now <= network.end_of_bank_key(self.payer.bank, self.allowance.term)
            && self.allowance_check(network).is_ok_and(|check| check.holds())
    }

    /// Signs the terms as they are, valid or not.
    pub fn sign(self, network: &Network, payer: &SecretKey) -> Payment {
        Payment { signature: payer.sign(Domain::Payment, &Digest(self.id(network).0)), terms: self }
    }

    /// The range claimed. It is cut short if it overflows, which makes the payment invalid anyway.
    pub fn range(&self) -> Range {
        Range { start: self.offset, end: Offset(self.offset.0.saturating_add(self.amount.0)) }
    }

    /// Whether both claim some of the same money.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.payer == other.payer && self.format == other.format && self.range().overlaps(&other.range())
    }

    /// Whether this is a cancel, which earns no credit.
    pub fn is_self_payment(&self) -> bool {
        self.payer == self.payee
    }

    /// Which rules of voting it is under.
    #[inline]
    pub fn kind(&self) -> Kind {
        match self.format {
            Format::One => Kind::Old,
            Format::Two if self.is_self_payment() => Kind::Cancel,
            Format::Two => Kind::Transfer,
        }
    }

    /// What it claims.
    #[inline]
    pub fn claim(&self) -> Claim {
        Claim { range: self.range(), known: self.known, run: self.run, kind: self.kind() }
    }

    /// Whether they differ, and at most one of them may be confirmed.
    pub fn is_rival(&self, other: &Self) -> bool {
        self.payer == other.payer && self.claim().is_rival(&other.claim()) && self != other
    }

    /// Whether it may still be voted on. A payment of format 1 stays valid, so that its receipt does.
    pub fn check_current(&self) -> Result<(), Invalid> {
        if self.format == Format::Two { Ok(()) } else { Err(Invalid::OldFormat) }
    }

    /// Every rule of validity but the two signatures.
    pub fn check(&self, network: &Network) -> Result<(), Invalid> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        require(self.network == network.tag(), Invalid::WrongNetwork)?;
        for account in [&self.payer, &self.payee] {
            require(account.bank.as_usize() < MAX_BANKS, Invalid::UnknownBank)?;
            require(!account.key.has_small_order(), Invalid::WeakKey)?;
        }
        require(!self.allowance.signer.is_some_and(|key| key.has_small_order()), Invalid::WeakKey)?;
        require(self.amount.0 > 0, Invalid::ZeroAmount)?;
        let end = self.offset.0.checked_add(self.amount.0).ok_or(Invalid::Overflow)?;
        let floor = if self.format == Format::One { self.known } else { self.allowance.floor };
        require(floor <= self.offset, Invalid::FloorAboveOffset)?;
        require(end <= self.ceiling().0, Invalid::Unfunded)?;
        match self.kind() {
            Kind::Old => return Ok(()),
            Kind::Cancel => {}
            Kind::Transfer => require((floor..=self.offset).contains(&self.known), Invalid::KnownOutOfRange)?,
        }
        require(
            (self.issued_at..=self.issued_at + network.longest_deadline()).contains(&self.deadline),
            Invalid::BadDeadline,
        )
    }

    /// How far its range may reach. A cancel moves no money, and may take the first point above the limit, so that an account
    /// with nothing can sign one. Once that point is released it lies below the limit, so nobody gains by it.
    pub fn ceiling(&self) -> Offset {
        Offset(self.allowance.limit.0.saturating_add(self.is_self_payment().into()))
    }
}

impl Payment {
    /// The payment's id.
    pub fn id(&self, network: &Network) -> PaymentId {
        self.terms.id(network)
    }

    /// What stands for its signature in a bundle's tree.
    #[inline]
    pub fn signature_hash(&self) -> SignatureHash {
        if self.terms.format == Format::One {
            return SignatureHash(self.signature.0);
        }
        Domain::Signature.hash_bytes(&[&self.signature.0]).into()
    }

    /// [`Self::id`] of each payment, in less time.
    pub fn ids(network: &Network, payments: &[Self]) -> Vec<PaymentId> {
        let terms = || payments.iter().map(|payment| &payment.terms);
        let hashes = Domain::Terms.hash_each(terms().map(|terms| (network.id(), terms)));
        let ids = Domain::Payment.hash_each(terms().map(|terms| terms.issued_at).zip(&hashes));
        let id = |(terms, id): (&Terms, Digest)| match terms.format {
            Format::One => terms.id(network),
            Format::Two => PaymentId(id.0),
        };
        terms().zip(ids).map(id).collect()
    }

    /// The same for [`Self::signature_hash`].
    pub(crate) fn signature_hashes(payments: &[Self]) -> impl ExactSizeIterator<Item = SignatureHash> {
        let hashes = Domain::Signature.hash_each(payments.iter().map(|payment| &payment.signature));
        payments.iter().zip(hashes).map(|(payment, hash)| match payment.terms.format {
            Format::One => payment.signature_hash(),
            Format::Two => hash.into(),
        })
    }

    /// Checks the terms, and returns the payer's signature and then a founding bank's, for checking in a batch.
    /// `id` must be this payment's.
    pub fn signature_checks(
        &self,
        network: &Network,
        id: PaymentId,
    ) -> Result<impl Iterator<Item = SignatureCheck> + use<>, Invalid> {
        let (own, terms) = (self.own_check(network, id)?, &self.terms);
        let banks =
            terms.has_founding_allowance(network).then(|| terms.allowance_check(network)).transpose()?;
        Ok([own].into_iter().chain(banks))
    }

    /// Checks the terms, and returns the payer's signature.
    #[inline]
    pub(crate) fn own_check(&self, network: &Network, id: PaymentId) -> Result<SignatureCheck, Invalid> {
        self.terms.check(network)?;
        let (key, signature) = (self.terms.signer(), self.signature);
        Ok(SignatureCheck { key, domain: Domain::Payment, digest: Digest(id.0), signature })
    }

    /// Which of these payments a validator that knows `network` refuses because of their banks, by position.
    pub fn bank_refusals(network: &Network, payments: &[Self]) -> Vec<(usize, BankRefusal)> {
        Clearance::of(network, payments, |_| false).refusals(false)
    }

    /// Checks every rule of validity.
    pub fn verify(&self, network: &Network) -> Result<PaymentId, Invalid> {
        Self::verify_each(network, std::slice::from_ref(self)).remove(0)
    }

    /// [`Self::verify`] for many payments, with the signatures checked in one batch.
    pub fn verify_each(network: &Network, payments: &[Self]) -> Vec<Result<PaymentId, Invalid>> {
        let (mut checks, mut owners) = (Vec::with_capacity(2 * payments.len()), Vec::new());
        let mut verdicts = Vec::with_capacity(payments.len());
        for (position, (payment, id)) in payments.iter().zip(Self::ids(network, payments)).enumerate() {
            verdicts.push(payment.signature_checks(network, id).map(|own| {
                checks.extend(own);
                owners.resize(checks.len(), position);
                id
            }));
        }
        // In reverse, so that where both signatures fail the payer's is the one reported.
        for failed in SignatureCheck::failures(&checks).into_iter().rev() {
            verdicts[owners[failed]] = Err(Invalid::forged(&checks[failed]));
        }
        verdicts
    }
}

impl Serialize for Terms {
    #[inline]
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return Self::serialize(self, out);
        }
        let Self { network, payer, payee, offset, amount, known, issued_at, reference, allowance, .. } = self;
        let common = (network, payer, payee, offset, amount, known, issued_at);
        if self.format == Format::One {
            return (common, reference, allowance.limit, &allowance.signature).serialize(out);
        }
        let mut out = out.serialize_tuple(2 + reference.as_bytes().len())?;
        out.serialize_element(&(common, FORMAT_2_LENGTHS + reference.length))?;
        reference.as_bytes().iter().try_for_each(|byte| out.serialize_element(byte))?;
        out.serialize_element(&(self.deadline, &self.run, &self.salt, allowance))?;
        out.end()
    }
}

impl<'de> Deserialize<'de> for Terms {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { fields(input) }
    }
}

impl<'de> Fields<'de> for Terms {
    #[inline]
    fn read<A: SeqAccess<'de>>(input: &mut A) -> Result<Self, A::Error> {
        let (network, payer, payee, offset, amount, known, issued_at) = field(input)?;
        let (format, length) = match field(input)? {
            length @ ..FORMAT_2_LENGTHS => (Format::One, length),
            marked @ FORMAT_2_LENGTHS..0x80 => (Format::Two, marked - FORMAT_2_LENGTHS),
            _ => return Err(A::Error::custom("the payment is of no known format")),
        };
        let mut reference = Reference { length, ..Reference::EMPTY };
        for byte in &mut reference.bytes[..usize::from(length)] {
            *byte = field(input)?;
        }
        let (deadline, run, salt, allowance) = match format {
            Format::Two => field(input)?,
            Format::One => {
                let (limit, signature) = field(input)?;
                (Timestamp(u64::MAX), None, Salt::ZERO, Grant::up_to(limit).with_signature(signature))
            }
        };
        Ok(Self {
            format,
            network,
            payer,
            payee,
            offset,
            amount,
            known,
            issued_at,
            deadline,
            reference,
            run,
            salt,
            allowance,
        })
    }
}
