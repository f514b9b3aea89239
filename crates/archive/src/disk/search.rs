//! The lists that a search by reference can ask for.
//!
//! Anyone may use any reference. So each payment is in two lists: that of its reference, and a narrow one that a till can
//! read without meeting what strangers have paid to other accounts, or in other amounts. The references of one order's
//! requests share a list, and so do those of one payment's pay-backs.

use serde::Serialize;
use tallyline_protocol::{Account, Amount, PayBack, PaymentId, Reference, RequestReference, Terms};

/// Some payments.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub(crate) enum Search {
    /// All with a reference.
    All(Reference),
    /// Those that pay an account this amount from another account.
    Paying(Reference, Account, Amount),
    /// An account's own cancels.
    Cancels(Reference, Account),
    /// Like `Paying`, with the reference of any request that has this stem.
    Order(Reference, Account, Amount),
    /// Those that say that they pay this one back.
    PayingBack(PaymentId),
    /// Like `All`, with the reference of any request that has this stem.
    Labelled(Reference),
}

impl Search {
    /// The searches for its very reference that find a payment. One with no reference is in none.
    pub fn of(terms: &Terms) -> impl Iterator<Item = Self> + use<> {
        let narrow = if terms.is_self_payment() {
            Self::Cancels(terms.reference, terms.payee)
        } else {
            Self::Paying(terms.reference, terms.payee, terms.amount)
        };
        (terms.reference != Reference::EMPTY)
            .then_some([Self::All(terms.reference), narrow])
            .into_iter()
            .flatten()
    }

    pub fn finds(self, terms: &Terms) -> bool {
        Self::of(terms).any(|search| search == self || search.list() == self)
    }

    /// The list that has these payments, and perhaps others.
    pub fn list(self) -> Self {
        match self {
            Self::All(reference) if let Some(pay_back) = PayBack::from_reference(&reference) => {
                Self::PayingBack(pay_back.original)
            }
            Self::All(reference) if let Some(stem) = stem(&reference) => Self::Labelled(stem),
            Self::Paying(reference, payee, amount) if let Some(stem) = stem(&reference) => {
                Self::Order(stem, payee, amount)
            }
            other => other,
        }
    }
}

fn stem(reference: &Reference) -> Option<Reference> {
    Reference::new(RequestReference::parse(reference)?.stem.as_bytes())
}
