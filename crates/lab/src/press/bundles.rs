//! A whole load, signed and bundled before it starts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use tallyline_protocol::wire::{self, ToValidator};
use tallyline_protocol::{Bundle, BundleRoot, Network};

use crate::clock;
use crate::workload::{Order, Signer, Workload};

/// The bundles of a load, by due time.
#[derive(Clone)]
pub struct Bundles(pub(super) Arc<[Ready]>);

/// A bundle as a gateway would send it.
pub(super) struct Ready {
    pub root: BundleRoot,
    pub frame: Bytes,
    pub payments: usize,
    /// When its last payment is due, from the start of the load.
    pub due: Duration,
}

impl Bundles {
    /// Signs on every core. The payments are dated just before now, so validators take them for an hour.
    pub fn sign(network: &Network, mut workload: Workload, signer: &Signer, bundle_payments: usize) -> Self {
        let start = clock::now() - workload.duration;
        let signers: Vec<_> = (0..rayon::current_num_threads()).map(|_| Mutex::new(signer.clone())).collect();
        let sign = |orders: Vec<Order>| {
            let mut signer = signers[rayon::current_thread_index().unwrap_or(0)].lock();
            let mut signed = Vec::with_capacity(orders.len());
            orders.iter().for_each(|order| signer.sign(order, start, &mut signed));
            let bundle = Bundle::new(network, signed.iter().map(|signed| signed.payment).collect());
            let frame = wire::encode(&ToValidator::Submit(bundle.root(), bundle.body().clone()));
            let due = signed[signed.len() - 1].due().since(start);
            Ready { root: bundle.root(), frame, payments: signed.len(), due }
        };
        let mut honest = workload.orders.by_ref().filter(|order| order.row.kind.is_honest());
        let chunks = std::iter::repeat_with(|| honest.by_ref().take(bundle_payments).collect::<Vec<_>>());
        let mut bundles: Vec<_> =
            chunks.take_while(|orders| !orders.is_empty()).par_bridge().map(sign).collect();
        bundles.sort_by_key(|bundle| bundle.due);
        Self(bundles.into())
    }

    /// How many payments are in the bundles that are due from this long after the start.
    pub fn payments_from(&self, due: Duration) -> u64 {
        self.0.iter().filter(|bundle| bundle.due >= due).map(|bundle| bundle.payments as u64).sum()
    }
}
