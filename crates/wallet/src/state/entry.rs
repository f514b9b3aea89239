//! What a wallet saves, and what it shows.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Account, Allowance, Amount, Confirmation, DeathProof, Endorsement, Network, Offset, Payment, PaymentId,
    ProofFile, Receipt, Timestamp, ValidatorSet,
};

/// One change to a wallet. Its state is nothing but its entries, replayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// False once the wallet has any sign that its key has made payments which it does not know, until it has caught up.
    Complete(bool),
    /// The bank has raised the limit.
    Allowed(Allowance),
    /// A payment that was signed here.
    Added(Box<Payment>),
    /// A payment that another copy of the wallet signed.
    Adopted(Box<Payment>),
    /// Whether the archives say that the payment can be neither confirmed nor proved dead. It is only ever shown.
    Contested(PaymentId, bool),
    /// These validators' votes for the payment were verified. The votes are saved with it, since the bank may need them.
    Voted(PaymentId, Timestamp, Box<ValidatorSet>),
    /// The payment's receipt was verified.
    Confirmed(PaymentId, Timestamp),
    /// The payment's proof of death was verified.
    Dead(PaymentId, Timestamp),
    /// The cancel has no receipt, but its whole range is released.
    Released(PaymentId, Timestamp),
    /// From now on the wallet may sign many payments with no reference at once, up to this point of the line.
    Busy(Offset),
    /// That has ended, and the wallet has saved all that it signed.
    Quiet,
    /// No bill is to be signed below this point, except by a batch's plan, since the key may have been used there.
    Skipped(Offset),
}

/// A payment that is final, and the proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paid {
    /// Convinces anyone who has the network file.
    pub receipt: Receipt,
    /// What verifying it gave.
    pub confirmation: Confirmation,
}

/// How a payment ended, with a proof that has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is final.
    Paid(Paid),
    /// It never will be.
    Dead(DeathProof),
}

/// What an entry rests on, and is saved with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grounds {
    /// Of [`Entry::Confirmed`] and [`Entry::Dead`].
    Fate(Fate),
    /// Of [`Entry::Voted`].
    Votes(Endorsement),
}

impl Paid {
    /// Checks that a proof file is the receipt of a payment to `payee` from someone else.
    pub fn to(payee: &Account, network: &Network, file: &[u8]) -> Result<Self, String> {
        let proof = ProofFile::decode(network, &tallyline_protocol::pasted::proof(file))
            .map_err(|error| error.to_string())?;
        let receipt = proof.into_receipt(network).map_err(|error| error.to_string())?;
        let confirmation = receipt.verify(network).map_err(|error| error.to_string())?;
        match receipt.payment().terms {
            terms if terms.payee != *payee => Err(format!("it pays {}", terms.payee)),
            terms if terms.is_self_payment() => Err("it is a cancel".to_owned()),
            _ => Ok(Self { receipt, confirmation }),
        }
    }
}

impl Fate {
    /// The proof, as a file.
    pub fn proof(&self) -> ProofFile {
        match self {
            Self::Paid(paid) => ProofFile::Receipt(paid.receipt.clone()),
            Self::Dead(proof) => ProofFile::Death(proof.clone()),
        }
    }

    /// Checks a receipt or a proof of death for the payment `id`.
    pub fn verify(network: &Network, id: PaymentId, proof: ProofFile) -> Option<Self> {
        match proof {
            ProofFile::Death(proof) => (proof.verify(network).ok()?.id() == id).then_some(Self::Dead(proof)),
            proof => {
                let receipt = proof.into_receipt(network).ok()?;
                let confirmation = receipt.verify(network).ok().filter(|proved| proved.id() == id)?;
                Some(Self::Paid(Paid { receipt, confirmation }))
            }
        }
    }
}

/// Where a payment stands. Its `Display` says so in plain words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    /// It is saved, and has no receipt yet.
    Pending,
    /// It is said to have split the vote with a rival.
    Contested,
    /// It has a receipt.
    Confirmed,
    /// It has a proof of death.
    Dead,
    /// It is a cancel that has no receipt, but has had its effect: the bank gives its amount back.
    Released,
}

impl PaymentState {
    /// Whether the state can never change.
    pub fn is_settled(self) -> bool {
        !self.is_open()
    }

    /// Whether the wallet is still working to settle the payment.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Pending | Self::Contested)
    }
}

impl fmt::Display for PaymentState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pending => "on its way; it may still go through, so do not pay the bill again",
            Self::Contested => "stuck behind another payment for the same money; do not pay the bill again",
            Self::Confirmed => "paid, and final",
            Self::Dead => "not paid, and never will be; the bill can be paid again",
            Self::Released => "a cancel that has done its work; the bank gives the money back",
        })
    }
}

/// A payment that a wallet remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutgoingPayment {
    /// Its id.
    pub id: PaymentId,
    /// The payment.
    pub payment: Payment,
    /// Where it stands.
    pub state: PaymentState,
    /// The number of the entry that added it or, once it is settled, of the one that has its proof.
    pub(crate) entry: u64,
    /// Whether another copy of the wallet signed it.
    pub(crate) is_adopted: bool,
}

/// Where an account's money is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    /// What can be paid now.
    pub spendable: Amount,
    /// What pending and contested payments claim.
    pub in_flight: Amount,
    /// The part of `in_flight` that is said to be stuck behind a split vote.
    pub contested: Amount,
    /// What dead or lost payments left behind, or the wallet has skipped. It cancels that before its next bill.
    pub unclaimed: Amount,
    /// What has been cancelled, and by the bank's last word is not yet back in the limit.
    pub returning: Amount,
    /// If present, the account may own more than this shows: by its last word, the bank may lack money that came by this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub horizon: Option<Timestamp>,
    /// The account may own less than this shows: no archive said what other copies of the wallet have paid.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
}
