//! Turning checked votes into receipt batches that carry no vote in vain and fit in a frame.

use std::collections::BTreeMap;

use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{BatchEntry, BatchPlace, Certificate, Quorum, ReceiptBatch, Vote, VoteProof};

use super::positions::Positions;
use super::source::Source;

// Upper bounds on encoded sizes.
const PLACE_BYTES: usize = 500;
const SIGNED_VOTE_BYTES: usize = 220;
const SEALED_VOTE_BYTES: usize = 800;

/// Receipts for `confirmed` payments of the first source, each of which has a quorum of good votes.
pub(super) fn assemble(quorum: Quorum, sources: &[Source], confirmed: Positions) -> Vec<ReceiptBatch> {
    if let Some(batch) = with_common_votes(quorum, &sources[0], confirmed) {
        return vec![batch];
    }
    let mut drafts = vec![Draft::default()];
    for position in confirmed.iter() {
        if drafts.last().is_some_and(|draft| draft.bytes > MAX_FRAME_BYTES / 2) {
            drafts.push(Draft::default());
        }
        drafts.last_mut().expect("there is always a draft").add(quorum, sources, position);
    }
    drafts.into_iter().map(|draft| draft.batch).collect()
}

/// The usual case: one quorum of votes covers them all, and no payment needs votes chosen for it.
fn with_common_votes(quorum: Quorum, own: &Source, confirmed: Positions) -> Option<ReceiptBatch> {
    let mut voters = Voters::new(quorum);
    let common = own.good.iter().filter(|ballot| (confirmed - ballot.covers).is_empty());
    let votes = common.map(|ballot| &ballot.vote).filter(|vote| voters.count(vote)).cloned().collect();
    let entry = |position| BatchEntry {
        id: own.bundle.ids()[position],
        places: vec![BatchPlace { certificate: 0, place: own.place(position) }],
    };
    (voters.needed == 0).then(|| ReceiptBatch {
        certificates: vec![Certificate { bundle: own.bundle.root(), votes }],
        entries: confirmed.iter().map(entry).collect(),
    })
}

#[derive(Default)]
struct Draft {
    batch: ReceiptBatch,
    /// For each source in use, its certificate, and which of its good votes that has.
    certificates: BTreeMap<usize, (usize, Vec<bool>)>,
    bytes: usize,
}

impl Draft {
    fn add(&mut self, quorum: Quorum, sources: &[Source], position: usize) {
        let mut voters = Voters::new(quorum);
        let mut places = Vec::new();
        for (number, source) in
            sources.iter().enumerate().filter(|(_, source)| source.holds.contains(position))
        {
            let useful: Vec<_> = (source.good.iter().enumerate())
                .filter(|(_, ballot)| ballot.covers.contains(position) && voters.count(&ballot.vote))
                .map(|(index, _)| index)
                .collect();
            if !useful.is_empty() {
                let certificate = self.certify(number, source, &useful);
                places.push(BatchPlace { certificate, place: source.place(position) });
            }
        }
        assert_eq!(voters.needed, 0, "only payments with a quorum get receipts");
        self.bytes += PLACE_BYTES * places.len();
        self.batch.entries.push(BatchEntry { id: sources[0].bundle.ids()[position], places });
    }

    fn certify(&mut self, number: usize, source: &Source, useful: &[usize]) -> u16 {
        let (certificate, included) = self.certificates.entry(number).or_insert_with(|| {
            self.batch.certificates.push(Certificate { bundle: source.bundle.root(), votes: Vec::new() });
            (self.batch.certificates.len() - 1, vec![false; source.good.len()])
        });
        for &index in useful.iter().filter(|&&index| !std::mem::replace(&mut included[index], true)) {
            let vote = &source.good[index].vote;
            self.bytes += match vote.proof {
                VoteProof::Signed(_) => SIGNED_VOTE_BYTES,
                VoteProof::Sealed { .. } => SEALED_VOTE_BYTES,
            };
            self.batch.certificates[*certificate].votes.push(vote.clone());
        }
        *certificate as u16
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
