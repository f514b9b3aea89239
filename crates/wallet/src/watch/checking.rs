//! Verifying parcels. One bundle pays many accounts, so a process that watches many gets the same votes again and again.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::{Network, OpenParcel, ParcelError, VerifiedCertificates, VerifiedParcel};

/// A quarter of a second of bundles at the peak. Decoded votes take about four times as much again.
const MAX_KEPT_BYTES: usize = 4 << 20;
/// Encoded certificates end in a signature, which tells them apart.
const KEY_BYTES: usize = 16;

pub(super) struct Checker {
    pub network: Arc<Network>,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    checks: HashMap<[u8; KEY_BYTES], Arc<Check>>,
    order: VecDeque<[u8; KEY_BYTES]>,
    bytes: usize,
}

struct Check {
    encoded: Bytes,
    verdict: OnceLock<Result<VerifiedCertificates, ParcelError>>,
}

impl Checker {
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, kept: Mutex::default() }
    }

    pub fn verify(&self, parcel: OpenParcel) -> Result<VerifiedParcel, ParcelError> {
        let encoded = parcel.certificates();
        let verify = || VerifiedCertificates::verify(&self.network, encoded);
        let check = encoded.last_chunk().map(|key| self.kept.lock().find_or_add(*key, encoded));
        // The key only finds a candidate. A verdict is shared only if every byte is the same.
        let certificates = match check.filter(|check| check.encoded == encoded) {
            Some(check) => check.verdict.get_or_init(verify).clone(),
            None => verify(),
        };
        parcel.verify(&self.network, certificates?)
    }
}

impl Kept {
    fn find_or_add(&mut self, key: [u8; KEY_BYTES], encoded: &Bytes) -> Arc<Check> {
        let add = || {
            self.order.push_back(key);
            self.bytes += encoded.len();
            Arc::new(Check { encoded: encoded.clone(), verdict: OnceLock::new() })
        };
        let check = self.checks.entry(key).or_insert_with(add).clone();
        while self.bytes > MAX_KEPT_BYTES
            && let Some(oldest) = self.order.pop_front().and_then(|key| self.checks.remove(&key))
        {
            self.bytes -= oldest.encoded.len();
        }
        check
    }
}
