//! Pay-backs: ordinary payments whose reference names the payment that they return.
//!
//! Validators know nothing of them. Whoever signs one keeps the rules: it goes to the original's payer, those of one
//! original together never exceed it, and a pay-back is never itself paid back.

use crate::hash::PaymentId;
use crate::payment::Terms;
use crate::reference::Reference;

/// No UTF-8 text has this byte, so no reference that a person types is taken for a pay-back's.
const TAG: u8 = 0xff;

/// What a pay-back's reference says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayBack {
    /// The payment that is returned, whole or in part.
    pub original: PaymentId,
    /// Tells apart the pay-backs of one payment, so that asking for the same one again pays nothing more.
    pub number: u16,
}

impl PayBack {
    /// The number of the pay-back that a till or a bank makes unasked. A merchant's refunds count from 1.
    pub const AUTOMATIC: u16 = 0;

    /// The reference that says this.
    pub fn reference(self) -> Reference {
        Reference::new(&[&[TAG][..], &self.original.0, &self.number.to_be_bytes()].concat())
            .expect("35 bytes fit in a reference")
    }

    /// What `reference` says, if it is a pay-back's.
    pub fn from_reference(reference: &Reference) -> Option<Self> {
        let (original, number) = reference.as_bytes().strip_prefix(&[TAG])?.split_first_chunk()?;
        Some(Self { original: PaymentId(*original), number: u16::from_be_bytes(number.try_into().ok()?) })
    }
}

impl Terms {
    /// Whether a payment on these terms may be paid back: it is no cancel, pay-back or deposit. A deposit's would go to the
    /// treasury and stay there, since nothing returns a pay-back.
    pub fn can_be_paid_back(&self) -> bool {
        !self.is_self_payment()
            && !self.payer.is_treasury()
            && PayBack::from_reference(&self.reference).is_none()
    }
}
