//! Which archives the bank takes whole pages from. One is enough, and the others need only name their payments.
//!
//! An archive becomes a *prover* when payments that it has named do not come from elsewhere, and stays one until it is not needed.
//! No archive can end another's turn except by proving the same payments first, so a liar can only make the others wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tallyline_protocol::PaymentId;

/// How many archives are provers.
#[derive(Clone, Default)]
pub struct Provers(Arc<AtomicUsize>);

/// One archive's turn as a prover.
pub struct Prover {
    /// What it had named, and the bank lacked.
    pub owed: Vec<PaymentId>,
    provers: Provers,
}

impl Provers {
    pub fn exist(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    pub fn join(&self, owed: Vec<PaymentId>) -> Prover {
        self.0.fetch_add(1, Relaxed);
        Prover { owed, provers: self.clone() }
    }

    /// A turn, if no archive has one.
    pub fn join_first(&self) -> Option<Prover> {
        self.0.compare_exchange(0, 1, Relaxed, Relaxed).ok()?;
        Some(Prover { owed: Vec::new(), provers: self.clone() })
    }
}

impl Prover {
    /// Whether it can leave the work to another, given that so many of its last page's payments were new.
    pub fn is_spare(&self, new: usize, payments: usize) -> bool {
        self.provers.0.load(Relaxed) > 1 && self.owed.is_empty() && 2 * new <= payments
    }
}

impl Drop for Prover {
    fn drop(&mut self) {
        self.provers.0.fetch_sub(1, Relaxed);
    }
}
