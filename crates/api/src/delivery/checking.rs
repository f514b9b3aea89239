//! Verifying parcels. One bundle pays many accounts, so a process that watches many gets the same votes again and again.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use axum::body::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyline_protocol::{
    KnownCertificates, Network, OpenParcel, ParcelError, VerifiedCertificates, VerifiedParcel,
};
use tallyline_service::amendments::while_learning;
use tokio::sync::OnceCell;

use super::{BATCHED_AT_ONCE, Batches, Threads};

/// Three seconds of bundles at the peak. Decoded votes take about four times as much again. Watches that drift further apart than
/// this each decode their own votes, which adds to each payment's cost just when the process is behind.
const MAX_KEPT_BYTES: usize = 32 << 20;
/// A lone till or bank gets each certificate once, and has no use for that memory. Each further holder adds this much.
const KEPT_BYTES_PER_HOLDER: usize = 256 << 10;
/// Encoded certificates end in a signature, which tells them apart.
const KEY_BYTES: usize = 16;

/// The few votes in so many bytes take about as long to check as to hand to another thread and back.
const FEW_VOTES_BYTES: usize = 1 << 10;

type Verdict = Result<VerifiedCertificates, ParcelError>;

/// Verifies parcels. It keeps the last certificates decoded for those who share it, and checks no signature twice within about a minute.
pub struct Checker {
    /// The network.
    pub network: Arc<Network>,
    kept: Mutex<Kept>,
    known: Arc<KnownCertificates>,
    signatures: Arc<Batches<Bytes, Verdict>>,
}

#[derive(Default)]
struct Kept {
    checks: HashMap<[u8; KEY_BYTES], Arc<Check>>,
    order: VecDeque<[u8; KEY_BYTES]>,
    bytes: usize,
}

struct Check {
    encoded: Bytes,
    verdict: OnceCell<Verdict>,
}

impl Checker {
    /// A checker that remembers nothing yet.
    pub fn new(network: Arc<Network>) -> Self {
        let known = Arc::<KnownCertificates>::default();
        let (shared, own) = (known.clone(), network.clone());
        let signatures =
            Batches::new(Threads::Blocking, move |lists: Vec<Bytes>| shared.verify_each(&own, &lists));
        Self { network, kept: Mutex::default(), known, signatures }
    }

    /// Verifies the parcels that still have a payment. Signatures are checked on blocking threads, unless they are very few.
    pub async fn verify_all(
        self: &Arc<Self>,
        mut parcels: Vec<OpenParcel>,
    ) -> Result<Vec<VerifiedParcel>, ParcelError> {
        parcels.retain(|parcel| parcel.payments().len() > 0);
        if parcels.len() == 1 {
            return Ok(vec![self.verify(parcels.remove(0), true).await?]);
        }
        stream::iter(parcels)
            .map(|parcel| self.verify(parcel, false))
            .buffered(BATCHED_AT_ONCE)
            .try_collect()
            .await
    }

    async fn verify(
        self: &Arc<Self>,
        parcel: OpenParcel,
        is_alone: bool,
    ) -> Result<VerifiedParcel, ParcelError> {
        let encoded = parcel.certificates();
        let room = MAX_KEPT_BYTES.min(KEPT_BYTES_PER_HOLDER.saturating_mul(Arc::strong_count(self) - 1));
        let check = encoded.last_chunk().map(|key| self.kept.lock().find_or_add(*key, encoded, room));
        let once = || async move {
            match is_alone && encoded.len() <= FEW_VOTES_BYTES {
                true => self.known.verify_each(&self.network, std::slice::from_ref(encoded)).remove(0),
                false => self.signatures.run(encoded.clone()).await,
            }
        };
        let run = || while_learning(once, ParcelError::lacks_a_key);
        // The key only finds a candidate. A verdict is shared only if every byte is the same.
        let certificates = match check.filter(|check| check.encoded == encoded) {
            Some(check) => {
                // A key that is not known yet is no verdict to keep.
                let lasting = async || match run().await {
                    verdict if ParcelError::lacks_a_key(&verdict) => Err(verdict),
                    verdict => Ok(verdict),
                };
                check.verdict.get_or_try_init(lasting).await.cloned().unwrap_or_else(|for_now| for_now)
            }
            None => run().await,
        };
        parcel.verify(&self.network, certificates?)
    }
}

impl Kept {
    fn find_or_add(&mut self, key: [u8; KEY_BYTES], encoded: &Bytes, max_bytes: usize) -> Arc<Check> {
        let add = || {
            self.order.push_back(key);
            self.bytes += encoded.len();
            Arc::new(Check { encoded: encoded.clone(), verdict: OnceCell::new() })
        };
        let check = self.checks.entry(key).or_insert_with(add).clone();
        while self.bytes > max_bytes
            && let Some(oldest) = self.order.pop_front().and_then(|key| self.checks.remove(&key))
        {
            self.bytes -= oldest.encoded.len();
        }
        check
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Bundle, Parcel, ValidatorIndex};

    use super::*;

    #[tokio::test]
    async fn a_parcel_that_came_before_its_key_verifies_once_that_is_known() {
        let (mut sample, network) = (Sample::new(1, 6), Sample::new(1, 6).network);
        let (validator, checker) = (ValidatorIndex(0), Arc::new(Checker::new(Arc::new(network.clone()))));
        let (new_key, _) = sample.next_key(validator);
        sample.change_key(validator, Sample::EPOCH);
        let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]);
        let parcels = || vec![Parcel::new(&sample.batch(&bundle), bundle.payments()).open(&network).unwrap()];
        assert!(ParcelError::lacks_a_key(&checker.verify_all(parcels()).await));
        network.clone().amend(&new_key).unwrap();
        assert_eq!(checker.verify_all(parcels()).await.unwrap().len(), 1);
    }

    #[tokio::test]
    async fn in_a_batch_each_certificate_gets_its_own_verdict() {
        let sample = Sample::new(1, 6);
        let (checker, is_false) =
            (Arc::new(Checker::new(Arc::new(sample.network.clone()))), |number| number % 23 == 7);
        let parcel = |number| {
            let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, number, 1)]);
            let Parcel { certificates, payments } = Parcel::new(&sample.batch(&bundle), bundle.payments());
            let mut votes = certificates.to_vec();
            votes[certificates.len() - 9] ^= u8::from(is_false(number));
            Parcel { certificates: votes.into(), payments }.open(&sample.network).unwrap()
        };
        // The second time, some of each batch are known.
        for numbers in [Vec::from_iter((0..200).step_by(2)), Vec::from_iter(0..200)] {
            *checker.kept.lock() = Kept::default();
            let check = async |&number| {
                assert_eq!(checker.verify(parcel(number), false).await.is_err(), is_false(number));
            };
            join_all(numbers.iter().map(check)).await;
        }
    }
}
