//! The lists that a search by reference can ask for.
//!
//! Anyone may use any reference. So each payment is in two lists: that of its reference, and a narrow one that a till can
//! read without meeting what strangers have paid to other accounts, or in other amounts.

use serde::Serialize;
use tallyline_protocol::{Account, Amount, Reference, Terms};

/// One list of payments.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub(crate) enum Search {
    /// All with a reference.
    All(Reference),
    /// Those that pay an account this amount from another account.
    Paying(Reference, Account, Amount),
    /// An account's own cancels.
    Cancels(Reference, Account),
}

impl Search {
    /// The lists that a payment is in. One with no reference is in none.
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
}
