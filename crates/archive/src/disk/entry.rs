//! What the journal is made of. Variants are only ever added at the end.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Body, Evidence, Network, NetworkId, Payment, Receipt, Record};

use crate::address::{Address, Bitmap, Spot};

/// One thing that the archive learnt. It was checked before it was written.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry<'a> {
    /// The archive started, and drew this number to tell its cursors from those of any other run.
    Opened {
        network: NetworkId,
        run: u64,
    },
    /// A bundle. It comes before the first record that stamps it.
    Bundle(Body),
    /// The next record of a validator's log.
    Record(Cow<'a, Record>),
    /// A receipt with votes that the logs had not shown. It is treated as a bundle of one payment.
    Receipt(Cow<'a, Receipt>),
    Outcome(Cow<'a, Outcome>),
    Evidence(Box<Evidence>),
}

/// The fate of some of a bundle's payments. Outcomes are what feeds and streams announce, in journal order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub bundle: Address,
    pub confirmed: Bitmap,
    pub dead: Bitmap,
    pub invalid: Bitmap,
    /// Copies, in any bundle, of payments that this outcome or an earlier one announces.
    pub copies: Vec<Spot>,
}

impl Outcome {
    pub fn of(bundle: Address) -> Self {
        Self { bundle, ..Self::default() }
    }

    /// Whether all that it announces is among its bundle's `payments`, and between banks of the network.
    pub fn fits(&self, payments: &[Payment], network: &Network) -> bool {
        let is_known = |payment: &Payment| {
            [payment.terms.payer, payment.terms.payee]
                .iter()
                .all(|account| network.bank(account.bank).is_some())
        };
        self.confirmed.iter().chain(self.dead.iter()).all(|index| payments.get(index).is_some_and(is_known))
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::of(self.bundle)
    }
}
