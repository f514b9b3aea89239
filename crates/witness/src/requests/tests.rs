use tallyline_chain::{Entry, Head, MAX_FRAME_BYTES, MAX_UNSIGNED, ToWitness};
use tallyline_link::{Listener, connect};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{SealHash, SealHeader, SecretKey, Sequence, Timestamp, ValidatorIndex, wire};

use super::Requests;

fn append(sequences: std::ops::Range<u64>) -> ToWitness {
    let entry = |sequence| {
        let header = SealHeader {
            validator: ValidatorIndex(0),
            term: tallyline_protocol::Term::FIRST,
            sequence: Sequence(sequence),
            timestamp: Timestamp::ZERO,
            previous: SealHash([0; 32]),
            stamps: SealHeader::stamps_root(&[]),
            gap: None,
        };
        let head = Head { header, stamps: Vec::new(), payments: 0, replay_from: Sequence(0) };
        Entry { head, payload: Default::default(), bodies: Vec::new() }
    };
    ToWitness::Append(sequences.map(entry).collect())
}

#[tokio::test]
async fn waiting_entries_are_joined_but_never_across_another_request_or_beyond_the_bound() {
    let key = SecretKey::from_seed([7; 32]);
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key, MAX_FRAME_BYTES).await.unwrap();
    let (address, public) = (listener.local_addr().to_string(), key.public());
    let (dialled, accepted) =
        tokio::join!(connect(&address, &public, None, MAX_FRAME_BYTES), listener.accept());
    let ((_replies, mut sender), (receiver, _sender)) = (dialled.unwrap().split(), accepted.split());

    // These fit in one TLS record, so they arrive together.
    let prune = || ToWitness::Prune(Sequence(1));
    let bound = 3 + MAX_UNSIGNED;
    let later = (3..bound + 2).map(|sequence| append(sequence..sequence + 1));
    for request in [append(1..2), append(2..3), prune()].into_iter().chain(later) {
        sender.feed(&wire::encode(&request)).await.unwrap();
    }
    sender.close().await.unwrap();

    let mut receiver = receiver;
    let mut requests =
        Requests::after(receiver.next().await.unwrap(), receiver, Sample::new(1, 1).network.into());
    for expected in [append(1..3), prune(), append(3..bound), append(bound..bound + 2)] {
        assert_eq!(wire::encode(&requests.next().await.unwrap()), wire::encode(&expected));
    }
    assert!(requests.next().await.is_err());
}
