//! The allowances that a quorum has voted on, for the trial in [`tallyline_protocol::brief`]. A mistake here costs
//! only a second sending, so short fingerprints will do.

use bytes::Bytes;
use foldhash::HashSet;
use tallyline_protocol::brief::SENT_ONCE;
use tallyline_protocol::wire::{self, ToValidator};
use tallyline_protocol::{Bundle, Network, Terms};

const CAPACITY: usize = 14_000_000;

#[derive(Debug, Default)]
pub(super) struct Introduced(HashSet<[u8; 8]>);

fn fingerprint(terms: &Terms) -> [u8; 8] {
    *terms.allowance.signature.0.first_chunk().expect("64 bytes hold 8")
}

impl Introduced {
    pub fn note(&mut self, terms: &Terms) {
        if self.0.len() == CAPACITY {
            self.0.clear();
        }
        self.0.extend(SENT_ONCE.then(|| fingerprint(terms)));
    }

    pub fn brief_frame(&self, network: &Network, bundle: &Bundle) -> Option<Bytes> {
        let body = SENT_ONCE.then(|| bundle.brief(network, |terms| self.0.contains(&fingerprint(terms))))?;
        Some(wire::encode(&ToValidator::Submit(bundle.root(), body)))
    }
}
