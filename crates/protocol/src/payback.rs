//! Pay-backs: ordinary payments whose reference names the payment that they return.
//!
//! Validators know nothing of them. Whoever signs one keeps the rules: it goes to the original's payer, those of one
//! original together never exceed it, and a pay-back is never itself paid back.

use crate::hash::PaymentId;
use crate::payment::{Reference, Terms};
use crate::request::NONCE;

/// No UTF-8 text has this byte, so no reference that a person types is taken for a pay-back's.
const TAG: u8 = 0xff;
const KEEP_TAG: u8 = 0xfd;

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

/// What the reference of a *keep* says. That is a cancel of one unit, by which a till has the validators record how a request
/// ends. It holds the request's nonce, and as much of the sale's id as fits, or zeros if there was no sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Keep {
    request: [u8; NONCE],
    sale: [u8; Reference::MAX_BYTES - NONCE - 1],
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

impl Terms {
    /// Whether a payment on these terms may be paid back: it is neither a cancel nor a pay-back.
    pub fn can_be_paid_back(&self) -> bool {
        !self.is_self_payment() && PayBack::from_reference(&self.reference).is_none()
    }
}
