//! Extracts: whole records from the validators' logs, and payments that have a quorum among their stamps.
//!
//! A seal covers many bundles. For payments that are scattered over all of them, as one bank's are, sending
//! each record once is much smaller than a sealed vote for each bundle, and has fewer signatures to check.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::bundle::{MAX_BUNDLE_PAYMENTS, Place};
use crate::hash::BundleRoot;
use crate::network::Network;
use crate::payment::{Payment, Terms};
use crate::proof_error::ProofError;
use crate::receipt::Confirmation;
use crate::seal::{Record, SealHeader};
use crate::stamp::Exclusions;

/// Payments that are each said to have a quorum in some records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extract {
    /// Records of any validators, in any order.
    pub records: Vec<Record>,
    /// Each payment's terms, and its place in each bundle where it has votes.
    pub payments: Vec<(Terms, Vec<Place>)>,
}

impl Extract {
    /// Checks every record and every payment's quorum. The payments' own signatures need no check, because
    /// a quorum includes honest validators, who vote only for valid payments.
    pub fn verify(self, network: &Network) -> Result<Vec<(Confirmation, Payment)>, ProofError> {
        self.verify_each(network).into_iter().collect()
    }

    /// A verdict on each payment by the records that hold, after an error for each record that does not.
    ///
    /// A place counts only the first time that it is named, and a confirmed payment that comes again is not checked again. So
    /// each stamp is looked at once at most for each payment of its bundle, however much is repeated.
    pub fn verify_each(self, network: &Network) -> Vec<Result<(Confirmation, Payment), ProofError>> {
        let (mut records, mut verdicts) = (Vec::new(), Vec::new());
        for record in Record::verify_each(network, self.records) {
            match record {
                Ok(record) => records.push(record),
                Err(error) => verdicts.push(Err(error)),
            }
        }
        let mut stamps: HashMap<BundleRoot, Vec<(&SealHeader, &Exclusions)>> = HashMap::default();
        for record in &records {
            for stamp in &record.stamps {
                stamps.entry(stamp.bundle).or_default().push((record.header(), &stamp.exclusions));
            }
        }
        let (mut named, mut confirmed) = (HashSet::default(), HashMap::default());
        let confirm = |(terms, places): (Terms, Vec<Place>)| {
            let id = terms.id(network);
            if let Some(&verdict) = confirmed.get(&id) {
                return Ok(verdict);
            }
            let mut timestamps = vec![None; network.quorum().validators()];
            for place in &places {
                let bundle = place.bundle(&id)?;
                let stamps = stamps.get(&bundle).ok_or(ProofError::NoVotes)?;
                if place.index() >= MAX_BUNDLE_PAYMENTS || !named.insert((bundle, place.index())) {
                    continue;
                }
                for (seal, exclusions) in stamps {
                    if !exclusions.contains(place.index()) {
                        timestamps[seal.validator.as_usize()].get_or_insert(seal.timestamp);
                    }
                }
            }
            let confirmation = Confirmation::from_checked_votes(network.quorum(), id, &timestamps)?;
            Ok(*confirmed.entry(id).or_insert((confirmation, valid_copy(network, terms, &places)?)))
        };
        verdicts.extend(self.payments.into_iter().map(confirm));
        verdicts
    }
}

/// The id leaves out the signature, so a bundle that only liars stamped may hold a forged copy. Where all copies
/// are the same, the quorum vouches for it.
fn valid_copy(network: &Network, terms: Terms, places: &[Place]) -> Result<Payment, ProofError> {
    let all_same = places.windows(2).all(|pair| pair[0].signature == pair[1].signature);
    let mut copies = places.iter().map(|place| Payment { terms, signature: place.signature });
    copies.find(|copy| all_same || copy.verify(network).is_ok()).ok_or(ProofError::NoVotes)
}
