//! What a pass says about removals.

use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BankIndex, DraftError, Drafts, Holder, Network, Pass, SignedAmendment};

const URL: Option<&str> = Some("http://archive.example");

fn issue(sample: &Sample, network: &Network) -> Pass {
    let now = Sample::EPOCH + Duration::from_micros(1_234_567_890);
    Pass::issue(network, &sample.banks[0], Holder::Bank(BankIndex(0)), now)
}

/// Whether a pass that was given between these amendments holds after them.
fn survives(sample: &Sample, before: &[SignedAmendment], after: &[SignedAmendment]) -> bool {
    let mut network = Network::clone(&sample.network);
    before.iter().for_each(|it| assert!(network.amend(it).unwrap()));
    let pass = issue(sample, &network);
    after.iter().for_each(|it| assert!(network.amend(it).unwrap()));
    pass.verify(&network, Sample::EPOCH).is_ok()
}

#[test]
fn adding_or_moving_an_archive_voids_no_pass() {
    let sample = Sample::new(1, 6).with_archives(3);
    assert!(survives(&sample, &[], &[sample.relisting(3, 2, URL), sample.relisting(0, 3, URL)]));
}

#[test]
fn nor_does_it_after_a_removal() {
    let sample = Sample::new(1, 6).with_archives(3);
    let after = [sample.relisting(3, 2, URL), sample.relisting(0, 3, URL), sample.relisting(1, 16, URL)];
    assert!(survives(&sample, &[sample.relisting(1, 1, None)], &after));
}

#[test]
fn a_voided_pass_stays_void_when_the_node_returns() {
    let sample = Sample::new(1, 6).with_archives(3);
    let (removal, comeback) = (sample.relisting(0, 1, None), sample.relisting(0, 16, URL));
    assert!(!survives(&sample, &[], &[removal.clone(), comeback.clone()]));
    assert!(!survives(&sample, &[removal], &[comeback, sample.relisting(1, 1, None)]));
}

#[test]
fn a_validator_signs_no_draft_that_would_revive_a_pass() {
    let sample = Sample::new(1, 6).with_archives(3);
    for (removed_at, lowest) in [(1, 16), (14, 16), (16, 32)] {
        let mut network = Network::clone(&sample.network);
        network.amend(&sample.relisting(0, removed_at, None)).unwrap();
        let sign =
            |version, http| Drafts::default().record(&network, &sample.relisting(0, version, http).amendment);
        assert_eq!(sign(lowest - 1, URL), Err(DraftError::RevivesPasses(lowest)));
        assert_eq!(sign(lowest, URL), Ok(()));
        assert_eq!(sign(removed_at + 1, None), Ok(()));
    }
}

#[test]
fn nor_if_it_has_signed_the_removal_and_that_is_not_published_yet() {
    let sample = Sample::new(1, 6).with_archives(3);
    for (removed_at, lowest) in [(1, 16), (14, 16), (16, 32)] {
        let mut drafts = Drafts::default();
        let mut sign =
            |version, http| drafts.record(&sample.network, &sample.relisting(0, version, http).amendment);
        assert_eq!(sign(removed_at, None), Ok(()));
        assert_eq!(sign(removed_at + 1, URL), Err(DraftError::RevivesPasses(lowest)));
        assert_eq!(sign(lowest, URL), Ok(()));
    }
}

/// An open bug: a node's sixteenth version looks like its return.
#[test]
#[should_panic = "the move voids it"]
fn the_sixteenth_move_of_one_node_voids_no_pass() {
    let sample = Sample::new(1, 6).with_archives(3);
    let (before, after) = (sample.relisting(0, 15, URL), sample.relisting(0, 16, URL));
    assert!(survives(&sample, &[before], &[after]), "the move voids it");
}

#[test]
fn a_pass_that_counts_no_removals_holds_until_the_first() {
    let sample = Sample::new(1, 6).with_archives(3);
    let (mut pass, mut network) = (issue(&sample, &sample.network), Network::clone(&sample.network));
    network.amend(&sample.relisting(0, 1, None)).unwrap();
    for micros in (1..60).map(|second| second * 1_000_000 + 500).chain([0, 1000, 1_000_000]) {
        pass.expires_at = Sample::EPOCH + Duration::from_micros(micros);
        assert!(pass.compare_removals(&sample.network).is_eq(), "{micros}");
        assert!(pass.compare_removals(&network).is_lt(), "{micros}");
    }
}

#[test]
fn removals_that_are_signed_together_leave_an_archive() {
    let sample = Sample::new(1, 6).with_archives(3);
    let mut drafts = Drafts::default();
    let mut sign = |archive, version, http| {
        drafts.record(&sample.network, &sample.relisting(archive, version, http).amendment)
    };
    assert_eq!(
        [0, 1, 2].map(|archive| sign(archive, 1, None)),
        [Ok(()), Ok(()), Err(DraftError::LastArchive)]
    );
    // A later draft takes one of the removals back.
    assert_eq!([sign(0, 16, URL), sign(2, 1, None)], [Ok(()), Ok(())]);
}
