//! Every question that a link takes.

use tallyline_devnet::Devnet;
use tallyline_protocol::wire::{
    self, FromArchive, FromValidator, Greeting, PlacesWanted, Start, ToArchive, ToValidator,
};
use tallyline_protocol::{SecretKey, Sequence, Timestamp, ValidatorIndex};
use tallyline_service::NodeKeys;
use tokio::time::timeout;

use super::Scene;
use crate::client::dial;
use crate::program::PATIENCE;

/// Whether a message has a variant with this number. Some run of zeros will do for its fields.
fn has_variant<T: serde::de::DeserializeOwned>(number: u8) -> bool {
    (0..200).any(|zeros| wire::decode::<T>(&[vec![number], vec![0; zeros]].concat()).is_ok())
}

impl Scene {
    fn auditor(&self) -> SecretKey {
        NodeKeys::load(Devnet::auditor_file(self.rig.devnet.dir())).unwrap().link
    }

    /// An archive's answer, unless it hangs up.
    fn ask_archive(&self, key: Option<&SecretKey>, question: &ToArchive) -> Option<Vec<u8>> {
        let info = &self.rig.devnet.network().file().archives[0];
        self.rig.runtime.block_on(async {
            let (mut receiver, mut sender) = dial(&info.address, &info.link_key, key).await;
            sender.send(question).await.unwrap();
            timeout(PATIENCE, receiver.frame()).await.unwrap().ok().map(|frame| frame.to_vec())
        })
    }

    /// All that a voter for the payment says to someone who follows its log that far, and asks for the bundle and the place.
    async fn read_validator(&self, key: Option<&SecretKey>, voter: usize) -> Vec<u8> {
        let (network, mut heard) = (self.rig.devnet.network(), Vec::new());
        let info = &network.file().validators[voter];
        let (mut receiver, mut sender) = dial(&info.address, &info.link_key, key).await;
        let greeting = ToValidator::Greeting(Box::new(Greeting::to_read(network.id())));
        for message in [greeting, ToValidator::Follow(Start::At(Sequence(0)))] {
            sender.send(&message).await.unwrap();
        }
        loop {
            let frame = timeout(PATIENCE, receiver.frame()).await.unwrap().unwrap();
            heard.extend_from_slice(&frame);
            match wire::decode(&frame).unwrap() {
                FromValidator::Record(ref record)
                    if let Some(stamp) = record.stamps.iter().find(|it| it.bundle == self.bundle) =>
                {
                    let (sequence, bundle) = (record.seal.header.sequence, self.bundle);
                    let places =
                        PlacesWanted { bundle, ids: vec![self.id], stamps: vec![(sequence, stamp.clone())] };
                    sender.send(&ToValidator::GetBodies(vec![(sequence, bundle)])).await.unwrap();
                    sender.send(&ToValidator::GetPlaces(Box::new(places))).await.unwrap();
                }
                FromValidator::Body(_, body) => assert!(body.is_some()),
                FromValidator::Places(..) => return heard,
                _ => {}
            }
        }
    }
}

#[test]
fn no_link_shows_a_payment_to_an_unlisted_key() {
    let scene = Scene::new();
    let (ids, first, unlisted) = (vec![scene.id], ValidatorIndex(0), SecretKey::generate());
    let questions = [
        ToArchive::NewestSeal(first),
        ToArchive::Heads,
        ToArchive::Records(first, Sequence(0)),
        ToArchive::Bodies(vec![scene.bundle]),
        ToArchive::RecordsSince(first, Timestamp::ZERO),
        ToArchive::Receipts(ids.clone()),
        ToArchive::Imported(String::new()),
        ToArchive::FirstHeld(vec![Sequence(0)]),
        ToArchive::Deaths(ids.clone()),
        ToArchive::Confirmed { cursor: String::new(), since: Timestamp::ZERO },
        ToArchive::Parcels(ids),
        ToArchive::Branches(first, String::new()),
        ToArchive::End,
    ];
    let variants = Vec::from_iter((0..100).filter(|&number| has_variant::<ToArchive>(number)));
    assert_eq!(
        variants,
        questions.each_ref().map(|it| wire::encode(it)[0]),
        "this test must ask every question"
    );
    for (question, key) in questions.iter().flat_map(|it| [(it, None), (it, Some(&unlisted))]) {
        let answer = scene.ask_archive(key, question);
        let is_for_members = matches!(
            question,
            ToArchive::Imported(_)
                | ToArchive::Deaths(_)
                | ToArchive::Confirmed { .. }
                | ToArchive::Parcels(_)
                | ToArchive::End
        );
        assert_eq!(
            (answer.is_none(), answer.and_then(|it| scene.leak_in(&it))),
            (is_for_members, None),
            "{question:?}"
        );
    }
    for question in [&questions[3], &questions[5]] {
        assert!(scene.leak_in(&scene.ask_archive(Some(&scene.auditor()), question).unwrap()).is_some());
    }
    let answer = wire::decode(&scene.ask_archive(None, &questions[5]).unwrap()).unwrap();
    let FromArchive::VeiledReceipts(receipts, _) = answer else { panic!("{answer:?}") };
    assert_eq!(receipts[0].verify(scene.rig.devnet.network()).unwrap().id(), scene.id);

    let part =
        receipts[0].parts.iter().find(|part| part.place.bundle(&scene.id) == Ok(scene.bundle)).unwrap();
    let voter = part.votes[0].validator.as_usize();
    let leak = |key| scene.leak_in(&scene.rig.runtime.block_on(scene.read_validator(key, voter)));
    assert_eq!(
        [leak(None), leak(Some(&unlisted)), leak(Some(&scene.auditor()))],
        [None, None, Some("the payer")]
    );
}
