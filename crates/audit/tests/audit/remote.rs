//! What it costs to ask an archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tallyline_audit::{Archive, Source};
use tallyline_link::Listener;
use tallyline_protocol::sample::{Sample, archive_at, key};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Sequence, ServiceInfo, ValidatorIndex};

/// An hour's hole has hundreds of thousands of records, and a liar's can have no end.
#[test]
fn the_far_side_of_a_hole_is_found_in_one_question_however_long_the_hole_is() {
    const FAR_SIDE: Sequence = Sequence(500);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let mut head = Sample::new(1, 6).record(0, None, Sample::EPOCH, Vec::new());
    head.seal.header.sequence = FAR_SIDE;

    let questions = Arc::new(AtomicUsize::new(0));
    let asked = questions.clone();
    runtime.spawn(async move {
        let (mut requests, mut answers) = listener.accept().await.split();
        while let Ok(request) = requests.next().await {
            asked.fetch_add(usize::from(request != ToArchive::Heads), Relaxed);
            let answer = match request {
                ToArchive::Heads => FromArchive::Heads(vec![Some(head.seal)]),
                ToArchive::FirstHeld(_) => FromArchive::FirstHeld(vec![Some(FAR_SIDE)]),
                ToArchive::Records(_, FAR_SIDE) => FromArchive::Records(vec![head.clone()]),
                _ => FromArchive::Records(Vec::new()),
            };
            answers.send(&answer).await.unwrap();
        }
    });
    let found = Archive::new(&info, runtime.handle().clone()).first_held(ValidatorIndex(0), Sequence(3));
    assert_eq!((found, questions.load(Relaxed)), (Ok(Some(FAR_SIDE)), 1));
}
