//! What the journal holds. The books are a function of these.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_api::bank::UPGRADE_DEPOSIT;
use tallyline_protocol::{
    Account, Amount, Confirmation, Format, Generation, Network, Offset, PaymentId, PublicKey, Range,
    Reference, Terms, Timestamp, ValidatorSet, Void,
};

use super::{Rebooking, Standing};

/// Something that the bank has verified, or has been told by its operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are payments")]
pub enum Fact {
    /// A payment has a receipt.
    Confirmed(Entry),
    /// Validators have voted yes in round 0 for a cancel or a dead payment on this range of an account's line.
    Void(Account, Range, ValidatorSet),
    /// The archives have held the proofs that allow this floor for long enough.
    Floor(PublicKey, Offset),
    /// A deposit of this name and amount was made in format 1, and is part of the account's opening.
    DepositedBefore(PublicKey, String, Amount),
    /// This payment of format 1 may have a receipt, so its amount was left out of its payer's opening. The deposit of this name gives it back.
    HeldBack(PublicKey, PaymentId, String),
    /// Every opening order in the file with this hash has been carried out.
    Opened([u8; 32]),
    /// Written only by earlier releases: the operator has given up the history of the bank's own two lines below this point as lost.
    Skipped(Offset),
    /// Written only by earlier releases: the operator has since repeated every order. A payment that was issued by this time is never paid back.
    Complete(Timestamp),
    /// A statement has been given up to this time, so no later fact is booked before it. No balance depends on this.
    BookedUntil(Timestamp),
    /// This payment went back under format 1.
    WentBackBefore(PaymentId),
    /// What the upgrade from format 1 had to do without.
    LostBefore(LostBefore),
    /// A statement that was given from another journal has a line in another period. No balance depends on this.
    Rebooked(Rebooking),
    /// Of the payments of format 1 to and from the accounts that date from then, just these are not counted in their openings.
    LeftOut(Sides),
}

/// Payments, each with its payer's or its payee's account.
pub type Sides = BTreeSet<(PublicKey, PaymentId)>;

/// What the upgrade from format 1 had to do without.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostBefore {
    /// Whether the closing may lack confirmed payments.
    pub history: bool,
    /// How much each account had spent, or may have, of deposits that the bank's records lacked. If those are repeated, that much is only for
    /// the bank to withdraw.
    pub overdrawn: BTreeMap<PublicKey, Amount>,
    /// The [names](Self::name_of) of the accounts that format 1 opened, and that the opening orders lack.
    pub accounts: BTreeSet<u64>,
}

impl LostBefore {
    /// This follows the name of an account's opening deposit, in that of a withdrawal which takes back what it had overdrawn.
    pub const OVERDRAWN: &str = ".overdrawn";

    /// Whether a withdrawal of this name does so. Anything may follow, so that it can be made in parts.
    pub(crate) fn takes_back(name: &[u8]) -> bool {
        let rest = str::from_utf8(name).ok().and_then(|it| it.strip_prefix(UPGRADE_DEPOSIT));
        rest.is_some_and(|it| it.trim_start_matches('+').starts_with(Self::OVERDRAWN))
    }

    /// What stood for an account in format 1's log, when its bank opened it.
    pub fn name_of(account: &PublicKey) -> u64 {
        u64::from_be_bytes(*Sha256::digest(account.0).first_chunk().expect("a hash is longer")) | 1
    }

    /// The highest limit that an account's holder may be given, and that any other withdrawal may reach.
    pub fn highest_limit(&self, account: &PublicKey, standing: &Standing) -> Offset {
        let spent =
            self.overdrawn.get(account).map_or(0, |it| u128::from(it.0).saturating_sub(standing.taken_back));
        Offset(standing.limit().0.saturating_sub(spent as u64))
    }
}

/// As much of a confirmed payment as a bank keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the others are as in its terms")]
pub struct Entry {
    pub id: PaymentId,
    pub format: Format,
    pub issued_at: Timestamp,
    /// The median of the votes in the receipt that the bank verified.
    pub timestamp: Timestamp,
    pub payer: Account,
    pub payee: Account,
    pub range: Range,
    pub reference: Reference,
    pub generation: Generation,
    /// Whether the payer's bank signed it.
    pub by_bank: bool,
    /// The books set this, for the events and the statements.
    pub effect: Effect,
}

/// What the books found when they took a payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// It moves its amount from its payer to its payee.
    #[default]
    Plain,
    /// The payee had this money already, under the same name or id.
    Repeat,
    /// It is a deposit that writes off a payment whose pay-back is lost, or it is that pay-back, which has turned up since.
    WriteOff {
        /// Whether it is a [`Self::Repeat`] too.
        is_repeat: bool,
    },
}

impl Effect {
    /// Whether the payee had this money already.
    pub fn is_repeat(self) -> bool {
        matches!(self, Self::Repeat | Self::WriteOff { is_repeat: true })
    }

    pub(super) fn add_repeat(&mut self) {
        *self =
            if let Self::WriteOff { .. } = self { Self::WriteOff { is_repeat: true } } else { Self::Repeat };
    }
}

impl Entry {
    /// A payment, with what verifying its receipt gave.
    pub fn new(network: &Network, confirmation: &Confirmation, terms: &Terms) -> Self {
        let &Terms { format, issued_at, payer, payee, reference, .. } = terms;
        Self {
            id: confirmation.id(),
            format,
            issued_at,
            timestamp: confirmation.timestamp(),
            payer,
            payee,
            range: terms.range(),
            reference,
            generation: terms.allowance.generation,
            by_bank: terms.is_signed_by_bank(network),
            effect: Effect::Plain,
        }
    }
}

impl From<&Void> for Fact {
    fn from(void: &Void) -> Self {
        Self::Void(void.payer, void.range, void.voters)
    }
}
