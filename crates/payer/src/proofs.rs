//! Proofs that have been verified. A payer believes nothing else about its payments.

use tallyline_protocol::{
    Account, Confirmation, DeathProof, Network, PaymentId, ProofFile, Receipt, Release, ReleaseProof,
};

/// A payment that is final, and the proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paid {
    /// Convinces anyone who has the network file.
    pub receipt: Receipt,
    /// What verifying it gave.
    pub confirmation: Confirmation,
}

/// How a payment ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is final.
    Paid(Paid),
    /// It never will be.
    Dead(DeathProof),
}

/// What became of some points of an account's line.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly all are receipts")]
pub enum Settlement {
    /// A payment or a cancel is confirmed on them.
    Spent(Paid),
    /// They can reach nobody.
    Released(Release, ReleaseProof),
}

impl Paid {
    /// Checks that a proof file is the receipt of a payment to `payee` from someone else.
    pub fn to(payee: &Account, network: &Network, file: &[u8]) -> Result<Self, String> {
        let proof = ProofFile::decode(network, file).map_err(|error| error.to_string())?;
        let paid = Self::verify(network, proof)?;
        match paid.receipt.payment().terms {
            terms if terms.payee != *payee => Err(format!("it pays {}", terms.payee)),
            terms if terms.is_self_payment() => Err("it is a cancel".to_owned()),
            _ => Ok(paid),
        }
    }

    fn verify(network: &Network, proof: ProofFile) -> Result<Self, String> {
        let receipt = proof.into_receipt(network).map_err(|error| error.to_string())?;
        Ok(Self { confirmation: receipt.verify(network).map_err(|error| error.to_string())?, receipt })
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
                Paid::verify(network, proof).ok().filter(|it| it.confirmation.id() == id).map(Self::Paid)
            }
        }
    }
}

impl Settlement {
    /// Checks a receipt or a release on the line of `account`.
    pub fn verify(network: &Network, account: &Account, proof: ProofFile) -> Option<Self> {
        match proof {
            ProofFile::Release(proof) => {
                let release = proof.verify(network).ok().filter(|it| it.account() == *account)?;
                Some(Self::Released(release, proof))
            }
            proof => {
                let paid = Paid::verify(network, proof).ok()?;
                let terms = &paid.receipt.payment().terms;
                (terms.payer == *account && terms.check_current().is_ok()).then_some(Self::Spent(paid))
            }
        }
    }
}
