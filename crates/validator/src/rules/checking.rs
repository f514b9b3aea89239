//! The part of judging a bundle or a proposal that needs no state. It is the slow part, and runs on worker threads.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tallyline_chain::Salt;
use tallyline_protocol::wire::{self, FromValidator};
use tallyline_protocol::{
    Amount, Body, Bundle, BundleRoot, KnownValid, MAX_PAYMENT_BYTES, Network, Positions, Proposal,
    ProposalError, Round, Terms, Timestamp, ValidBundle, ValidatorIndex,
};

use super::Client;
use super::voting::{Asked, Facts};

/// Who is answerable for a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    /// A gateway of the network file, by any number that tells them apart.
    Listed(usize),
    /// An archive, by its place in the network file.
    Archive(usize),
    /// Anyone else.
    Stranger(Client),
}

/// A bundle that has not been looked at.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Where the answer goes.
    pub client: Client,
    /// Whose share it counts against.
    pub sender: Sender,
    /// Where it came from, which tells a forger's other links from an honest stranger's.
    pub address: IpAddr,
    /// The root that it is said to have.
    pub root: BundleRoot,
    /// Its payments.
    pub body: Body,
    /// What is asked for it in a later round. Without this it is for round 0.
    pub proposal: Option<Arc<Proposal>>,
}

/// A valid bundle, and what its sender may ask for it.
#[derive(Clone, Debug)]
pub struct Checked {
    pub(super) bundle: ValidBundle,
    pub(super) purpose: Purpose,
    /// For each payment, when its allowance's key goes out of use. It is empty while no bank has a second key.
    key_ends: Vec<Timestamp>,
    /// For each payment to another bank, the limit on its own bank's outflow.
    limits: Vec<Option<Amount>>,
    facts: OnceLock<Vec<Facts>>,
    all_yeses: OnceLock<Bytes>,
}

#[derive(Clone, Debug)]
pub(super) enum Purpose {
    /// `by_bank` are the payments whose signer is the payer's bank.
    FirstRound {
        archive: Option<u16>,
        by_bank: Positions,
    },
    LaterRound {
        archive: u16,
        round: Round,
        asked: Vec<Option<Asked>>,
    },
}

impl Submission {
    /// What it costs to hold and to check, in payments.
    pub fn cost(&self) -> usize {
        let Some(proposal) = &self.proposal else { return self.body.cost() };
        let votes = proposal.certificates.iter().flat_map(|certificate| certificate.votes.iter());
        let paths = proposal.places.iter().map(|(_, shown)| size_of_val(&shown.place.path.siblings[..]));
        let sizes = votes.map(|vote| vote.ballot.bytes()).chain(paths);
        let items = sizes.map(|bytes| 1 + bytes / MAX_PAYMENT_BYTES).sum::<usize>();
        self.body.cost() + proposal.certificates.len() + proposal.others.len() + items
    }

    /// The message that refuses this submission for `error`.
    pub fn rejection(&self, error: ProposalError) -> FromValidator {
        match (&self.proposal, error) {
            (Some(proposal), error) => FromValidator::Declined(self.root, proposal.round, error),
            (None, ProposalError::Bundle(error)) => FromValidator::Rejected(self.root, error),
            (None, _) => unreachable!("only a proposal has a proposal's faults"),
        }
    }

    fn archive(&self) -> Option<u16> {
        let Sender::Archive(index) = self.sender else { return None };
        u16::try_from(index).ok()
    }

    fn purpose(
        &self,
        network: &Network,
        me: ValidatorIndex,
        bundle: &Bundle,
    ) -> Result<Purpose, ProposalError> {
        let terms = bundle.payments().iter().map(|payment| &payment.terms);
        let Some(proposal) = &self.proposal else {
            let mut by_bank = Positions::default();
            for (index, terms) in terms.enumerate() {
                if terms.is_signed_by_bank(network) {
                    by_bank.insert(index);
                }
            }
            return Ok(Purpose::FirstRound { archive: self.archive(), by_bank });
        };
        let (archive, round) = (self.archive().ok_or(ProposalError::NotAnArchive)?, proposal.round);
        let asked = proposal.verify(network, bundle, me)?.into_iter().zip(terms).map(|(motion, terms)| {
            let (motion, wait) = (motion?, network.wait_for_turn(archive.into(), &terms.payer, round));
            let not_before = if wait.is_zero() { Timestamp::ZERO } else { motion.waiting_since() + wait };
            Some(Asked { choice: motion.choice(), own_yes: motion.own_yes(), not_before })
        });
        Ok(Purpose::LaterRound { archive, round, asked: asked.collect() })
    }
}

impl Checked {
    fn new(bundle: ValidBundle, purpose: Purpose) -> Self {
        Self {
            bundle,
            purpose,
            key_ends: Vec::new(),
            limits: Vec::new(),
            facts: OnceLock::new(),
            all_yeses: OnceLock::new(),
        }
    }

    /// Does on this thread the part of voting that needs no state, which the stamper would otherwise do.
    pub(crate) fn prepare(&self, salt: &Salt) {
        self.all_yeses(salt);
    }

    /// The limit that the payment at `index` counts against, if any.
    pub(super) fn limit(&self, index: usize) -> Option<Amount> {
        *self.limits.get(index)?
    }

    /// What the log gets if every payment has a yes in round 0, as nearly always.
    pub(super) fn all_yeses(&self, salt: &Salt) -> &Bytes {
        let casts = self.facts(salt).iter().zip(self.bundle.ids()).map(|(facts, &id)| facts.cast(id));
        self.all_yeses.get_or_init(|| wire::encode(&casts.collect::<Vec<_>>()))
    }

    pub(super) fn facts(&self, salt: &Salt) -> &[Facts] {
        self.facts.get_or_init(|| {
            let terms = || self.bundle.payments().iter().map(|payment| &payment.terms);
            let mut all = Vec::from_iter(terms().zip(salt.keys(terms().map(|it| &it.payer))).map(Facts::new));
            all.iter_mut().zip(&self.key_ends).for_each(|(facts, &end)| *facts = facts.ending_by(end));
            all
        })
    }
}

/// A gateway's bundle, with no payment that a bank has signed.
impl From<ValidBundle> for Checked {
    fn from(bundle: ValidBundle) -> Self {
        Self::new(bundle, Purpose::FirstRound { archive: None, by_bank: Positions::default() })
    }
}

/// Decodes a batch and checks all its signatures, for the validator `me`.
///
/// The banks' keys in `network` are reasons for noes, so both disks must hold those amendments.
pub fn check_batch(
    network: &Network,
    me: ValidatorIndex,
    known: &KnownValid,
    batch: &[Submission],
) -> Vec<Result<Checked, ProposalError>> {
    let decode = |sent: &Submission| Bundle::decode_as(network, sent.root, sent.body.clone()).map(Arc::new);
    let decoded: Vec<_> = batch.iter().map(decode).collect();
    let mut verdicts = known.verify_each(network, decoded.iter().flatten().cloned().collect()).into_iter();
    let has_key_ends = network.later_bank_keys() > 0;
    let check = |(sent, bundle): (&Submission, Result<_, _>)| {
        let bundle = bundle.and_then(|_| verdicts.next().expect("one for each bundle"));
        let bundle = bundle.map_err(ProposalError::Bundle)?;
        let purpose = sent.purpose(network, me, &bundle)?;
        let terms = bundle.payments().iter().map(|it| &it.terms).take_while(|_| has_key_ends);
        let key_ends = terms.map(|it| network.end_of_bank_key(it.payer.bank, it.allowance.term)).collect();
        let limit = |Terms { payer, payee, .. }: &Terms| {
            network.outflow_limit(payer.bank).filter(|_| payer.bank != payee.bank)
        };
        let limits = bundle.payments().iter().map(|it| limit(&it.terms)).collect();
        Ok(Checked { key_ends, limits, ..Checked::new(bundle, purpose) })
    };
    batch.iter().zip(decoded).map(check).collect()
}
