//! Payments and allowances. Validity needs no state, so everyone agrees on it for ever.
//!
//! That is why it leaves out the allowance's signature if the bank was added by an amendment, which a verifier may
//! not have. Validators check that before they stamp, in [`Payment::bank_refusals`], so a quorum vouches for it.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::account::Account;
use crate::amendment::BankRefusal;
use crate::hash::{Digest, Domain, PaymentId};
use crate::network::{MAX_BANKS, Network};
use crate::range::Range;
use crate::signature::{SecretKey, Signature, SignatureCheck};
use crate::units::{Amount, Offset, Timestamp};

/// No encoded payment is longer than this.
pub const MAX_PAYMENT_BYTES: usize = 289;

/// An honest validator stamps no payment issued further ahead of the seal's timestamp than this.
pub const MAX_ISSUED_AHEAD: Duration = Duration::from_secs(30);

/// A bank's word that an account may spend up to `limit` in total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// The end of the part of the line that is funded.
    pub limit: Offset,
    /// The bank's signature.
    pub signature: Signature,
}

/// A few bytes for the payee, such as an invoice number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    length: u8,
    bytes: [u8; Self::MAX_BYTES],
}

/// What a payer signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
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
    /// The payer's word that every point below this was spent, released or contested over an hour ago.
    pub floor: Offset,
    /// When the payer made it.
    pub issued_at: Timestamp,
    /// For the payee.
    pub reference: Reference,
    /// The payer's bank's word that the range is funded.
    pub allowance: Allowance,
}

/// Terms and the payer's signature. It may be invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// What was signed.
    pub terms: Terms,
    /// The payer's signature over the id.
    pub signature: Signature,
}

/// Why a payment is invalid. The same bytes are invalid for ever, so retrying cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Invalid {
    #[error("the payment was made for another network")]
    WrongNetwork,
    #[error("the payment names a bank that is not in the network")]
    UnknownBank,
    #[error("the payment names a key that anyone can sign for")]
    WeakKey,
    #[error("the amount is zero")]
    ZeroAmount,
    #[error("offset plus amount overflows")]
    Overflow,
    #[error("the floor is above the offset")]
    FloorAboveOffset,
    #[error("the payment reaches beyond its allowance")]
    Unfunded,
    #[error("the payer's signature does not hold")]
    ForgedPayment,
    #[error("the bank's signature on the allowance does not hold")]
    ForgedAllowance,
}

impl Invalid {
    /// What it means that one of a payment's [signatures](Payment::signature_checks) does not hold.
    pub(crate) fn forged(check: &SignatureCheck) -> Self {
        if check.domain == Domain::Payment { Self::ForgedPayment } else { Self::ForgedAllowance }
    }
}

impl Allowance {
    /// Signs an allowance with the key of `account`'s bank.
    pub fn issue(network: &Network, bank: &SecretKey, account: &Account, limit: Offset) -> Self {
        Self { limit, signature: bank.sign(Domain::Allowance, &Self::digest(network, account, limit)) }
    }

    /// The signature to check for `account`.
    pub fn signature_check(&self, network: &Network, account: &Account) -> Result<SignatureCheck, Invalid> {
        let key = network.bank(account.bank).ok_or(Invalid::UnknownBank)?.key;
        let digest = Self::digest(network, account, self.limit);
        Ok(SignatureCheck { key, domain: Domain::Allowance, digest, signature: self.signature })
    }

    fn digest(network: &Network, account: &Account, limit: Offset) -> Digest {
        Domain::Allowance.hash(&(network.id(), account, limit))
    }
}

impl Terms {
    /// The payment's id.
    pub fn id(&self, network: &Network) -> PaymentId {
        PaymentId(Domain::Payment.hash(&(network.id(), self)).0)
    }

    /// Signs the terms as they are, valid or not.
    pub fn sign(self, network: &Network, payer: &SecretKey) -> Payment {
        Payment { signature: payer.sign(Domain::Payment, &Digest(self.id(network).0)), terms: self }
    }

    /// As [`Self::sign`], with another signature for each salt. The id is the same, but a vote is for one signature.
    pub fn sign_salted(self, network: &Network, payer: &SecretKey, salt: &[u8; 32]) -> Payment {
        Payment {
            signature: payer.sign_salted(Domain::Payment, &Digest(self.id(network).0), salt),
            terms: self,
        }
    }

    /// The range claimed. It is cut short if it overflows, which makes the payment invalid anyway.
    pub fn range(&self) -> Range {
        Range { start: self.offset, end: Offset(self.offset.0.saturating_add(self.amount.0)) }
    }

    /// Whether both claim some of the same money.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.payer == other.payer && self.range().overlaps(&other.range())
    }

    /// Whether this is a cancel, which earns no credit.
    pub fn is_self_payment(&self) -> bool {
        self.payer == self.payee
    }

    /// Every rule of validity but the two signatures.
    pub fn check(&self, network: &Network) -> Result<(), Invalid> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        require(self.network == network.tag(), Invalid::WrongNetwork)?;
        for account in [&self.payer, &self.payee] {
            require(account.bank.as_usize() < MAX_BANKS, Invalid::UnknownBank)?;
            require(!account.key.has_small_order(), Invalid::WeakKey)?;
        }
        require(self.amount.0 > 0, Invalid::ZeroAmount)?;
        let end = self.offset.0.checked_add(self.amount.0).ok_or(Invalid::Overflow)?;
        require(self.floor <= self.offset, Invalid::FloorAboveOffset)?;
        require(end <= self.ceiling().0, Invalid::Unfunded)
    }

    /// How far its range may reach. A cancel moves no money, and may take the first point above the limit, so that an account
    /// with nothing can sign a keep. Once that point is released it lies below the limit, so nobody gains by it.
    pub fn ceiling(&self) -> Offset {
        Offset(self.allowance.limit.0.saturating_add(self.is_self_payment().into()))
    }
}

impl Payment {
    /// The payment's id.
    pub fn id(&self, network: &Network) -> PaymentId {
        self.terms.id(network)
    }

    /// Checks the terms, and returns the payer's signature and then a founding bank's, for checking in a batch.
    /// `id` must be this payment's.
    pub fn signature_checks(
        &self,
        network: &Network,
        id: PaymentId,
    ) -> Result<impl Iterator<Item = SignatureCheck> + use<>, Invalid> {
        let Terms { payer, allowance, .. } = &self.terms;
        self.terms.check(network)?;
        let own = SignatureCheck {
            key: payer.key,
            domain: Domain::Payment,
            digest: Digest(id.0),
            signature: self.signature,
        };
        let banks =
            network.is_founder(payer.bank).then(|| allowance.signature_check(network, payer)).transpose()?;
        Ok([own].into_iter().chain(banks))
    }

    /// Which of these payments a validator that knows `network` refuses because of their banks, by position.
    pub fn bank_refusals(network: &Network, payments: &[Self]) -> Vec<(usize, BankRefusal)> {
        let (mut refusals, mut checks, mut owners) = (Vec::new(), Vec::new(), Vec::new());
        for (position, Self { terms, .. }) in payments.iter().enumerate() {
            if let Err(refusal) = network.clears(terms.payer.bank, terms.payee.bank) {
                refusals.push((position, refusal));
            } else if !network.is_founder(terms.payer.bank) {
                checks
                    .push(terms.allowance.signature_check(network, &terms.payer).expect("the bank is known"));
                owners.push(position);
            }
        }
        let forged = SignatureCheck::failures(&checks).into_iter().map(|failed| owners[failed]);
        refusals.extend(forged.map(|position| (position, BankRefusal::ForgedAllowance)));
        refusals.sort_unstable_by_key(|&(position, _)| position);
        refusals
    }

    /// Checks every rule of validity.
    pub fn verify(&self, network: &Network) -> Result<PaymentId, Invalid> {
        Self::verify_each(network, std::slice::from_ref(self)).remove(0)
    }

    /// [`Self::verify`] for many payments, with the signatures checked in one batch.
    pub fn verify_each(network: &Network, payments: &[Self]) -> Vec<Result<PaymentId, Invalid>> {
        let (mut checks, mut owners) = (Vec::with_capacity(2 * payments.len()), Vec::new());
        let mut verdicts = Vec::with_capacity(payments.len());
        for (position, payment) in payments.iter().enumerate() {
            let id = payment.id(network);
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

impl Reference {
    /// Room for a UUID in text, or an ISO 20022 end-to-end id.
    pub const MAX_BYTES: usize = 36;
    /// No reference.
    pub const EMPTY: Self = Self { length: 0, bytes: [0; Self::MAX_BYTES] };

    /// `None` if `content` is longer than [`Self::MAX_BYTES`].
    pub fn new(content: &[u8]) -> Option<Self> {
        let mut bytes = [0; Self::MAX_BYTES];
        bytes.get_mut(..content.len())?.copy_from_slice(content);
        Some(Self { length: content.len() as u8, bytes })
    }

    /// The content.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            out.serialize_str(&hex::encode(self.as_bytes()))
        } else {
            out.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let reference = if input.is_human_readable() {
            hex::decode(String::deserialize(input)?).ok().and_then(|bytes| Self::new(&bytes))
        } else {
            Self::new(<&[u8]>::deserialize(input)?)
        };
        reference.ok_or_else(|| serde::de::Error::custom("a reference has at most 36 bytes"))
    }
}
