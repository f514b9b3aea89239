//! Verifying parcels. One bundle pays many accounts, so a process that watches many gets the same votes again and again.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use axum::body::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyline_protocol::{
    KnownCertificates, Network, OpenParcel, ParcelError, VerifiedCertificates, VerifiedParcel,
};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

/// A quarter of a second of bundles at the peak. Decoded votes take about four times as much again.
const MAX_KEPT_BYTES: usize = 4 << 20;
/// Encoded certificates end in a signature, which tells them apart.
const KEY_BYTES: usize = 16;
/// How many certificates of one page are checked at once.
const CHECKING_THREADS: usize = 4;

/// Verifies parcels. It keeps the last few hundred certificates decoded, and checks no signature twice within about a minute.
pub struct Checker {
    /// The network.
    pub network: Arc<Network>,
    kept: Mutex<Kept>,
    known: Arc<KnownCertificates>,
}

#[derive(Default)]
struct Kept {
    checks: HashMap<[u8; KEY_BYTES], Arc<Check>>,
    order: VecDeque<[u8; KEY_BYTES]>,
    bytes: usize,
}

struct Check {
    encoded: Bytes,
    verdict: OnceCell<Result<VerifiedCertificates, ParcelError>>,
}

impl Checker {
    /// One that remembers nothing yet.
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, kept: Mutex::default(), known: Arc::default() }
    }

    /// Verifies the parcels that still have a payment. Signatures are checked on blocking threads.
    pub async fn verify_all(&self, mut parcels: Vec<OpenParcel>) -> Result<Vec<VerifiedParcel>, ParcelError> {
        parcels.retain(|parcel| parcel.payments().len() > 0);
        stream::iter(parcels).map(|parcel| self.verify(parcel)).buffered(CHECKING_THREADS).try_collect().await
    }

    async fn verify(&self, parcel: OpenParcel) -> Result<VerifiedParcel, ParcelError> {
        let encoded = parcel.certificates();
        let check = encoded.last_chunk().map(|key| self.kept.lock().find_or_add(*key, encoded));
        // The key only finds a candidate. A verdict is shared only if every byte is the same.
        let certificates = match check.filter(|check| check.encoded == encoded) {
            Some(check) => check.verdict.get_or_init(|| self.check_signatures(encoded)).await.clone(),
            None => self.check_signatures(encoded).await,
        };
        parcel.verify(&self.network, certificates?)
    }

    async fn check_signatures(&self, encoded: &Bytes) -> Result<VerifiedCertificates, ParcelError> {
        let (known, network, encoded) = (self.known.clone(), self.network.clone(), encoded.clone());
        match spawn_blocking(move || known.verify(&network, &encoded)).await {
            Ok(verdict) => verdict,
            // The runtime is stopping.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        }
    }
}

impl Kept {
    fn find_or_add(&mut self, key: [u8; KEY_BYTES], encoded: &Bytes) -> Arc<Check> {
        let add = || {
            self.order.push_back(key);
            self.bytes += encoded.len();
            Arc::new(Check { encoded: encoded.clone(), verdict: OnceCell::new() })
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
