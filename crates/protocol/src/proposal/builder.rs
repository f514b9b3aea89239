//! Puts a proposal together from the votes on single payments. Payments of one bundle share its votes.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use serde::Serialize;

use super::Proposal;
use crate::batch::{BatchPlace, Certificate};
use crate::bundle::{Bundle, MAX_BUNDLE_PAYMENTS};
use crate::encoding;
use crate::hash::{BundleRoot, PaymentId};
use crate::network::Network;
use crate::payment::Terms;
use crate::receipt::Part;
use crate::stamp::Choice;
use crate::units::{Round, ValidatorIndex};
use crate::vote::Vote;

/// Room for the two bitmaps, the lengths of the lists and the message's tag.
const FRAMING_BYTES: usize = 2 * MAX_BUNDLE_PAYMENTS / 8 + 16;
/// A certificate's root, and the length of its list.
const CERTIFICATE_BYTES: usize = 35;

/// A [`Proposal`] in the making. Its maker stops before [`Self::bytes`] outgrows a frame.
#[derive(Clone, Debug)]
pub struct ProposalBuilder {
    proposal: Proposal,
    payments: HashMap<PaymentId, u16>,
    certificates: HashMap<BundleRoot, u16>,
    votes: Vec<(BundleRoot, BTreeMap<ValidatorIndex, Vec<Vote>>)>,
    placed: HashSet<(u16, usize)>,
    bytes: usize,
}

impl ProposalBuilder {
    /// For payments of `bundle`.
    pub fn new(round: Round, bundle: &Bundle) -> Self {
        let proposal = Proposal::new(round, bundle);
        Self {
            bytes: size(&proposal) + FRAMING_BYTES,
            proposal,
            payments: bundle.ids().iter().copied().zip(0..).collect(),
            certificates: HashMap::default(),
            votes: Vec::new(),
            placed: HashSet::default(),
        }
    }

    /// Asks for `choice` on the payment at `index`.
    pub fn ask(&mut self, index: usize, choice: Choice) {
        self.proposal.ask(index, choice);
    }

    /// Shows votes on a payment of the bundle, or on a rival of one. What has been shown before is left out, so a
    /// part whose votes were shown for another payment needs only its place.
    pub fn show(&mut self, network: &Network, terms: &Terms, parts: &[Part]) {
        let id = terms.id(network);
        for part in parts {
            let Ok(bundle) = part.place.bundle(&id) else { continue };
            let certificate = self.certificate(bundle, &part.votes);
            if bundle != self.proposal.bundle && self.placed.insert((certificate, part.place.index())) {
                let placed = (self.number(id, terms), BatchPlace { certificate, place: part.place.clone() });
                self.bytes += size(&placed);
                self.proposal.places.push(placed);
            }
        }
    }

    /// At most how long the message is so far.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The proposal.
    pub fn finish(self) -> Proposal {
        let certificates = self.votes.into_iter().map(|(bundle, votes)| Certificate {
            bundle,
            votes: votes.into_values().flatten().collect::<Vec<_>>().into(),
        });
        Proposal { certificates: certificates.collect(), ..self.proposal }
    }

    fn certificate(&mut self, bundle: BundleRoot, votes: &[Vote]) -> u16 {
        let certificate = *self.certificates.entry(bundle).or_insert_with(|| {
            self.bytes += CERTIFICATE_BYTES;
            self.votes.push((bundle, BTreeMap::new()));
            u16::try_from(self.votes.len() - 1).expect("a frame holds fewer")
        });
        for vote in votes {
            let held = self.votes[usize::from(certificate)].1.entry(vote.validator).or_default();
            if !held.contains(vote) {
                self.bytes += size(vote);
                held.push(vote.clone());
            }
        }
        certificate
    }

    fn number(&mut self, id: PaymentId, terms: &Terms) -> u16 {
        let next = self.proposal.body.claimed_count() + self.proposal.others.len();
        *self.payments.entry(id).or_insert_with(|| {
            self.bytes += size(terms);
            self.proposal.others.push(*terms);
            u16::try_from(next).expect("a frame holds fewer")
        })
    }
}

fn size(value: &impl Serialize) -> usize {
    encoding::encode(value).len()
}
