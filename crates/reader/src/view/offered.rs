//! Receipts that a reader is offered, whole or veiled.

use tallyline_protocol::{Bundle, Network, Part, PaymentId, Receipt, VeiledReceipt};

/// A receipt that may be forged.
pub(super) trait Offered {
    fn id(&self, network: &Network) -> PaymentId;
    fn holds(&self, network: &Network) -> bool;
    fn parts(&self) -> &[Part];
    /// A bundle of only its payment.
    fn alone(&self, network: &Network) -> Bundle;
}

impl Offered for Receipt {
    fn id(&self, network: &Network) -> PaymentId {
        self.payment().id(network)
    }

    fn holds(&self, network: &Network) -> bool {
        self.verify(network).is_ok()
    }

    fn parts(&self) -> &[Part] {
        &self.0.parts
    }

    fn alone(&self, network: &Network) -> Bundle {
        Bundle::new(network, vec![*self.payment()])
    }
}

impl Offered for VeiledReceipt {
    fn id(&self, _: &Network) -> PaymentId {
        self.veil.id()
    }

    fn holds(&self, network: &Network) -> bool {
        self.verify(network).is_ok()
    }

    fn parts(&self) -> &[Part] {
        &self.parts
    }

    fn alone(&self, _: &Network) -> Bundle {
        Bundle::veiled(vec![self.veil])
    }
}
