//! Allowances: a bank's word on how far an account's line is funded, and on who may spend it.

use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::hash::{Digest, Domain};
use crate::invalid::Invalid;
use crate::network::Network;
use crate::range::RangeSet;
use crate::rivals::{Claim, Kind, Run};
use crate::signature::{PublicKey, SecretKey, Signature, SignatureCheck};
use crate::units::{Amount, Generation, Offset, Term};

/// No holder's limit reaches this point. The line above it is for the cancels by which a bank revokes a generation.
pub const REVOKING_FROM: Offset = Offset(1 << 63);

/// A bank's word that an account may spend up to `limit` in total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// The end of the part of the line that is funded.
    pub limit: Offset,
    /// Every point below this was spent or released long ago, so validators may forget them.
    pub floor: Offset,
    /// The key that must sign a payment, if it is not the account's own.
    pub signer: Option<PublicKey>,
    /// A validator that has voted yes under this generation votes no under a lower one.
    pub generation: Generation,
    /// Which of the bank's keys signed.
    pub term: Term,
    /// The bank's signature.
    pub signature: Signature,
}

/// An allowance before it is signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "they are as in an allowance")]
pub struct Grant {
    pub limit: Offset,
    pub floor: Offset,
    pub signer: Option<PublicKey>,
    pub generation: Generation,
    pub term: Term,
}

impl Grant {
    /// For the account's own key, with no floor, in the first generation.
    pub fn up_to(limit: Offset) -> Self {
        Self { limit, ..Self::default() }
    }

    /// Signs it with the key of `account`'s bank.
    pub fn sign(self, network: &Network, bank: &SecretKey, account: &Account) -> Allowance {
        self.with_signature(bank.sign(Domain::Allowance, &self.digest(network, account)))
    }

    /// The allowance that has this signature, which may be false.
    pub fn with_signature(self, signature: Signature) -> Allowance {
        let Self { limit, floor, signer, generation, term } = self;
        Allowance { limit, floor, signer, generation, term, signature }
    }

    fn digest(&self, network: &Network, account: &Account) -> Digest {
        Domain::Allowance.hash(&(network.id(), account, self))
    }
}

impl Allowance {
    /// Signs [`Grant::up_to`] with the key of `account`'s bank.
    pub fn issue(network: &Network, bank: &SecretKey, account: &Account, limit: Offset) -> Self {
        Grant::up_to(limit).sign(network, bank, account)
    }

    /// What was signed.
    pub fn grant(&self) -> Grant {
        let &Self { limit, floor, signer, generation, term, .. } = self;
        Grant { limit, floor, signer, generation, term }
    }

    /// The signature to check for `account`.
    pub fn signature_check(&self, network: &Network, account: &Account) -> Result<SignatureCheck, Invalid> {
        self.check_on(network, account, self.grant().digest(network, account))
    }

    /// [`Self::signature_check`] for a payment of format 1. The digests differ, so an old allowance funds no new payment.
    pub(crate) fn old_signature_check(
        &self,
        network: &Network,
        account: &Account,
    ) -> Result<SignatureCheck, Invalid> {
        self.check_on(network, account, Domain::Allowance.hash(&(network.id(), account, self.limit)))
    }

    fn check_on(
        &self,
        network: &Network,
        account: &Account,
        digest: Digest,
    ) -> Result<SignatureCheck, Invalid> {
        let key = network.bank_key(account.bank, self.term)?;
        Ok(SignatureCheck { key, domain: Domain::Allowance, digest, signature: self.signature })
    }
}

/// An account's limit: what it has been paid, plus one for each released point below the limit or at it. A release
/// above that, such as a revoking cancel's, makes no money.
pub fn limit(paid_in: Amount, released: &RangeSet) -> Offset {
    released.ranges().iter().fold(Offset(paid_in.0), |limit, range| {
        if range.start <= limit { Offset(limit.0.saturating_add(range.amount().0)) } else { limit }
    })
}

/// The highest floor that a bank may set, given some `confirmed` payments of the account, once the archives have held a receipt
/// or a release for every point below `filed` for [`Network::floor_age`].
///
/// It is no higher than the `known` of two of them that are of different runs. A payment with a lower `known` can get no
/// more yeses, but it is then the rival of one of the two, or starts below `filed`. Either way it has ended.
pub fn highest_floor(confirmed: impl IntoIterator<Item = Claim>, filed: Offset) -> Offset {
    let counts = |claim: &Claim| claim.kind == Kind::Transfer && claim.range.end <= filed;
    let confirmed: Vec<_> = confirmed.into_iter().filter(counts).collect();
    let Some(last) = confirmed.iter().max_by_key(|claim| claim.known) else { return Offset(0) };
    let others =
        confirmed.iter().filter(|claim| claim.range != last.range && !Run::same(claim.run, last.run));
    others.map(|claim| claim.known).max().unwrap_or_default()
}
