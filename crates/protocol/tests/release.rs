//! The release rule, at 11 validators: a quorum is 9, and 5 stamps for rivals are fatal.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, Endorsement, ProofError, ReleaseProof, VoidVotes};

const PAYER: u64 = 0;

/// The payee, the points claimed, and the voters.
type Claim = (u64, std::ops::Range<u64>, std::ops::Range<u16>);

fn endorsement(sample: &Sample, payer: u64, (payee, points, voters): Claim) -> Endorsement {
    let payment = sample.payment(payer, payee, points.start, points.end - points.start);
    sample.endorsement(&Bundle::new(&sample.network, vec![payment]), 0, voters)
}

fn released<const N: usize>(claims: [Claim; N]) -> Vec<(u64, u64)> {
    let sample = Sample::new(1, 11);
    let proof = ReleaseProof { payments: claims.map(|claim| endorsement(&sample, PAYER, claim)).into() };
    match proof.verify(&sample.network) {
        Ok(release) => release.points().ranges().iter().map(|range| (range.start.0, range.end.0)).collect(),
        Err(ProofError::NothingToRelease) => Vec::new(),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_cancel_needs_a_fatal_number_of_stamps() {
    assert_eq!(released([(PAYER, 0..10, 0..5)]), [(0, 10)]);
    assert_eq!(released([(PAYER, 0..10, 0..4)]), []);
}

#[test]
fn a_validator_counts_once() {
    assert_eq!(released([(PAYER, 0..10, 0..4), (PAYER, 0..9, 0..4), (PAYER, 0..10, 0..4)]), []);
}

#[test]
fn a_payment_is_not_its_own_rival() {
    assert_eq!(released([(1, 0..10, 0..11), (1, 0..10, 0..11)]), []);
}

#[test]
fn rivals_that_kill_each_other_are_released() {
    assert_eq!(released([(1, 0..10, 0..5), (2, 5..20, 5..10)]), [(0, 20)]);
}

#[test]
fn nothing_is_released_while_a_payment_lives() {
    assert_eq!(released([(1, 0..10, 0..4), (2, 0..10, 4..11)]), []);
}

#[test]
fn what_a_confirmed_rival_leaves_is_released_only_after_a_cancel() {
    let (dead, confirmed) = ((1, 0..10, 0..2), (2, 0..4, 2..11));
    assert_eq!(released([dead.clone(), confirmed.clone()]), []);
    assert_eq!(released([dead, confirmed, (PAYER, 4..10, 2..5)]), [(4, 10)]);
}

#[test]
fn a_malformed_proof_is_refused() {
    let sample = Sample::new(1, 11);
    let verify = |payments| ReleaseProof { payments }.verify(&sample.network).unwrap_err();
    let cancel = |payer| endorsement(&sample, payer, (payer, 0..10, 0..5));
    assert_eq!(verify(Vec::new()), ProofError::NoVotes);
    assert_eq!(verify(vec![cancel(0), cancel(1)]), ProofError::NotARival);
    assert_eq!(verify(vec![cancel(0); 11 * 12 / 5 + 1]), ProofError::TooManyVotes);
    let mut forged = cancel(0);
    forged.parts[0].votes[2].timestamp.0 += 1;
    assert!(matches!(verify(vec![forged]), ProofError::BadSignature(_)));
}

#[test]
fn any_number_of_rivals_gives_a_proof_of_bounded_size() {
    let sample = Sample::new(1, 11);
    let weak = (0..300).map(|point| (2, point..point + 1, 5..10));
    let claims = weak.chain([(1, 0..300, 0..5)]).map(|claim| endorsement(&sample, PAYER, claim));
    let proof = ReleaseProof::new(&sample.network, claims.collect());
    assert_eq!(proof.verify(&sample.network).unwrap().points().amount().0, 300);
}

#[test]
fn votes_are_void_only_for_a_cancel_or_with_a_proof_of_death() {
    let sample = Sample::new(1, 11);
    let voters = |payee, rivals: &[Claim]| {
        let rivals = rivals.iter().map(|claim| endorsement(&sample, PAYER, claim.clone())).collect();
        let endorsement = endorsement(&sample, PAYER, (payee, 0..10, 0..3));
        VoidVotes { endorsement, rivals }.verify(&sample.network).ok().map(|void| void.voters.len())
    };
    assert_eq!([voters(PAYER, &[]), voters(1, &[(2, 9..10, 3..8)])], [Some(3); 2]);
    assert_eq!([voters(1, &[]), voters(1, &[(2, 9..10, 3..7)]), voters(1, &[(2, 10..11, 3..8)])], [None; 3]);
}
