//! Lists whose items take far more memory than bytes are refused beyond what an honest sender can have.

use bytes::Bytes;
use tallyline_protocol::wire::{self, Answer, FromArchive, Refusal};
use tallyline_protocol::{Body, BundleRoot, Offset, Range};

#[test]
fn an_answer_has_no_more_refusals_than_a_bundle_has_payments_and_few_holes_in_each() {
    let decodes = |refusals, holes| {
        let refusal = Refusal::TooManyHoles(vec![Range { start: Offset(0), end: Offset(1) }; holes]);
        let refusals = vec![(0, refusal); refusals];
        let answer = Answer { bundle: BundleRoot([0; 32]), vote: None, earlier: Vec::new(), refusals };
        wire::decode::<Answer>(&wire::encode(&answer)).is_ok()
    };
    assert_eq!([decodes(1024, 16), decodes(1025, 0), decodes(1, 17)], [true, false, false]);
}

#[test]
fn an_archive_cannot_fill_a_frame_with_empty_heads_or_bodies() {
    let decodes = |answer| wire::decode::<FromArchive>(&wire::encode(&answer)).is_ok();
    assert!(decodes(FromArchive::Heads(vec![None; 1024])) && !decodes(FromArchive::Heads(vec![None; 1025])));
    assert!(!decodes(FromArchive::Receipts(Vec::new(), vec![Body(Bytes::new()); 10_000])));
}
