//! Extracts: whole records from the validators' logs, and payments that have a quorum among their stamps.
//!
//! A seal covers many bundles. For payments that are scattered over all of them, as one bank's are, sending
//! each record once is much smaller than a sealed vote for each bundle, and has fewer signatures to check.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::bundle::{MAX_BUNDLE_PAYMENTS, Place};
use crate::by_round::quorum_of_one_round;
use crate::hash::BundleRoot;
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::receipt::Confirmation;
use crate::seal::{Record, SealHeader};
use crate::stamp::{Ballot, Choice};

/// Payments that are each said to have a quorum of yeses of one round in some records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extract {
    /// Records of any validators, in any order.
    pub records: Vec<Record>,
    /// Each payment, and its place in each bundle where it has votes.
    pub payments: Vec<(Payment, Vec<Place>)>,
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
        let mut stamps: HashMap<BundleRoot, Vec<(&SealHeader, &Ballot)>> = HashMap::default();
        for record in &records {
            for stamp in &record.stamps {
                stamps.entry(stamp.bundle).or_default().push((record.header(), &stamp.ballot));
            }
        }
        let (mut named, mut confirmed) = (HashSet::default(), HashMap::default());
        let confirm = |(payment, places): (Payment, Vec<Place>)| {
            let id = payment.id(network);
            if let Some(&verdict) = confirmed.get(&id) {
                return Ok(verdict);
            }
            let mut stamped = Vec::with_capacity(places.len());
            for place in &places {
                let bundle = place.bundle(&id)?;
                let stamps = stamps.get(&bundle).ok_or(ProofError::NoVotes)?;
                if place.index() < MAX_BUNDLE_PAYMENTS && named.insert((bundle, place.index())) {
                    stamped.push((place.index(), stamps));
                }
            }
            let yeses = stamped.iter().flat_map(|&(index, stamps)| {
                let yeses =
                    stamps.iter().filter(move |(_, ballot)| ballot.choice(index) == Some(Choice::Yes));
                yeses.map(move |&(seal, ballot)| (index, seal, ballot))
            });
            let signers = yeses.clone().map(|(_, seal, _)| (seal.validator, seal.term));
            network.check_retirements(payment.terms.issued_at, signers)?;
            let yeses = yeses.map(|(index, seal, ballot)| {
                (ballot.round(), seal.validator, ballot.first_yes(index, seal.timestamp))
            });
            let (round, timestamps) = quorum_of_one_round(network.quorum(), yeses)?;
            let confirmation = Confirmation::from_checked_votes(network.quorum(), id, round, &timestamps)?;
            check_copy(network, &payment, &places)?;
            Ok(*confirmed.entry(id).or_insert((confirmation, payment)))
        };
        verdicts.extend(self.payments.into_iter().map(confirm));
        verdicts
    }
}

/// The id leaves out the signature, so a bundle that only liars stamped may hold a forged copy. Where all copies
/// are the same, the quorum vouches for it.
pub(crate) fn check_copy<'a>(
    network: &Network,
    payment: &Payment,
    places: impl IntoIterator<Item = &'a Place>,
) -> Result<(), ProofError> {
    let own = payment.signature_hash();
    if places.into_iter().any(|place| place.signature_hash != own) {
        payment.verify(network)?;
    }
    Ok(())
}
