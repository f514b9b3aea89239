//! Turning checked votes into batches of receipts, or of proofs of death, that carry no vote in vain and fit in a frame.

use std::collections::BTreeMap;

use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{
    BatchEntry, BatchPlace, BundleRoot, Certificate, Choice, PaymentId, Quorum, ReceiptBatch, Vote, VoteProof,
};

use super::positions::Positions;
use super::source::Source;

// Upper bounds on encoded sizes.
const PLACE_BYTES: usize = 500;
const SIGNED_VOTE_BYTES: usize = 360;
const SEALED_VOTE_BYTES: usize = 940;

/// Makes the proofs of some payments of the first source, each of which has a quorum of good votes for one choice.
pub(crate) struct Proofs<'a> {
    quorum: Quorum,
    choice: Choice,
    ids: &'a [PaymentId],
    sources: &'a [Source],
    /// The usual case: one quorum of votes covers them all, and every client's receipts share it.
    common: Option<Certificate>,
}

impl<'a> Proofs<'a> {
    pub(super) fn new(
        quorum: Quorum,
        ids: &'a [PaymentId],
        sources: &'a [Source],
        choice: Choice,
        ended: Positions,
    ) -> Self {
        let (own, mut voters) = (&sources[0], Voters::new(quorum));
        let common = own.good.iter().filter(|held| (ended - held.says(choice)).is_empty());
        let votes: Vec<_> =
            common.map(|held| &held.vote).filter(|vote| voters.count(vote)).cloned().collect();
        let common = (voters.needed == 0).then(|| Certificate { bundle: own.root, votes: votes.into() });
        Self { quorum, choice, ids, sources, common }
    }

    /// The proofs of those that one client awaits.
    pub fn of(&self, positions: &[usize]) -> Vec<ReceiptBatch> {
        if let Some(certificate) = &self.common {
            let own = &self.sources[0];
            let entry = |&position: &usize| BatchEntry {
                id: self.ids[position],
                places: vec![BatchPlace { certificate: 0, place: own.place(position) }],
            };
            let (certificates, entries) = (vec![certificate.clone()], positions.iter().map(entry).collect());
            return vec![ReceiptBatch { certificates, entries }];
        }
        let mut drafts = vec![Draft::default()];
        for &position in positions {
            if drafts.last().is_some_and(|draft| draft.bytes > MAX_FRAME_BYTES / 2) {
                drafts.push(Draft::default());
            }
            drafts.last_mut().expect("there is always a draft").add(self, position);
        }
        drafts.into_iter().map(Draft::finish).collect()
    }
}

#[derive(Default)]
struct Draft {
    entries: Vec<BatchEntry>,
    /// What is to become each certificate.
    votes: Vec<(BundleRoot, Vec<Vote>)>,
    /// For each source in use, its certificate, and which of its good votes that has.
    certificates: BTreeMap<usize, (usize, Vec<bool>)>,
    bytes: usize,
}

impl Draft {
    fn add(&mut self, &Proofs { quorum, choice, ids, sources, .. }: &Proofs, position: usize) {
        let mut voters = Voters::new(quorum);
        let mut places = Vec::new();
        for (number, source) in
            sources.iter().enumerate().filter(|(_, source)| source.holds.contains(position))
        {
            let useful: Vec<_> = (source.good.iter().enumerate())
                .filter(|(_, held)| held.says(choice).contains(position) && voters.count(&held.vote))
                .map(|(index, _)| index)
                .collect();
            if !useful.is_empty() {
                let certificate = self.certify(number, source, &useful);
                places.push(BatchPlace { certificate, place: source.place(position) });
            }
        }
        assert_eq!(voters.needed, 0, "only payments with a quorum get proofs");
        self.bytes += PLACE_BYTES * places.len();
        self.entries.push(BatchEntry { id: ids[position], places });
    }

    fn certify(&mut self, number: usize, source: &Source, useful: &[usize]) -> u16 {
        let (certificate, included) = self.certificates.entry(number).or_insert_with(|| {
            self.votes.push((source.root, Vec::new()));
            (self.votes.len() - 1, vec![false; source.good.len()])
        });
        for &index in useful.iter().filter(|&&index| !std::mem::replace(&mut included[index], true)) {
            let vote = &source.good[index].vote;
            self.bytes += match vote.proof {
                VoteProof::Signed(_) | VoteProof::Unlogged(_) => SIGNED_VOTE_BYTES,
                VoteProof::Sealed { .. } => SEALED_VOTE_BYTES,
            };
            self.votes[*certificate].1.push(vote.clone());
        }
        *certificate as u16
    }

    fn finish(self) -> ReceiptBatch {
        let certificates =
            self.votes.into_iter().map(|(bundle, votes)| Certificate { bundle, votes: votes.into() });
        ReceiptBatch { certificates: certificates.collect(), entries: self.entries }
    }
}

/// Collects one quorum.
struct Voters {
    counted: Vec<bool>,
    needed: usize,
}

impl Voters {
    fn new(quorum: Quorum) -> Self {
        Self { counted: vec![false; quorum.validators()], needed: quorum.size() }
    }

    /// Whether the vote brings the quorum closer.
    fn count(&mut self, vote: &Vote) -> bool {
        let counts =
            self.needed > 0 && !std::mem::replace(&mut self.counted[vote.validator.as_usize()], true);
        self.needed -= usize::from(counts);
        counts
    }
}
