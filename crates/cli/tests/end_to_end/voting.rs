//! One validator, as its clients see it on their links: who may have a no logged or propose, and when it declares a gap.

use std::time::Duration;

use tallyline_devnet::Role::{Archive, Gateway, Validator};
use tallyline_protocol::wire::{self, FromValidator, Greeting, Start, ToValidator};
use tallyline_protocol::{
    Bundle, Choice, Part, Proposal, ProposalBuilder, ProposalError, Round, SealHeader, SecretKey,
};
use tallyline_service::{Clock, SystemClock};

use crate::program::PATIENCE;
use crate::rig::Rig;

/// Sends validator 0 a message, and reads until `take` has what it wants. It does not say that it relays payments.
fn ask<T>(
    rig: &Rig,
    key: Option<&SecretKey>,
    message: ToValidator,
    mut take: impl FnMut(FromValidator) -> Option<T>,
) -> T {
    let (network, info) = (rig.devnet.network().id(), &rig.devnet.network().file().validators[0]);
    let converse = async {
        let link = tallyline_link::connect(&info.address, &info.link_key, key, wire::MAX_FRAME_BYTES);
        let (mut receiver, mut sender) = link.await.unwrap().split();
        sender.send(&ToValidator::Greeting(Box::new(Greeting::to_read(network)))).await.unwrap();
        assert!(matches!(receiver.next().await.unwrap(), FromValidator::Welcome { .. }));
        sender.send(&message).await.unwrap();
        loop {
            if let Some(wanted) = take(receiver.next().await.unwrap()) {
                return wanted;
            }
        }
    };
    rig.runtime.block_on(async { tokio::time::timeout(PATIENCE, converse).await.unwrap() })
}

#[test]
fn only_an_archive_has_noes_logged_or_proposes_and_a_later_vote_outlasts_the_disk() {
    let mut rig = Rig::without_banks();
    rig.kill(Archive, 0..3);
    let [payment, rival] = [rig.payment(0, 10), rig.payment(0, 5)];
    let network = rig.devnet.network().clone();
    let owner = Archive.node(network.turn(&payment.terms.payer, Round(1)));
    let [archive, gateway] = [owner, Gateway.node(0)].map(|node| rig.devnet.keys(node).unwrap().link);
    rig.stamp_at(0..3, rival);
    let vote = |key, validator| rig.offer_as(key, validator, &[payment]).unwrap().vote.unwrap();
    assert_eq!(
        [None, Some(&gateway), Some(&archive)].map(|key| vote(key, 0).is_logged()),
        [false, false, true]
    );

    // Three noes and three yeses are support for either choice.
    let bundle = Bundle::new(&network, vec![payment]);
    let votes =
        [Part { place: bundle.place(0), votes: (0..6).map(|validator| vote(None, validator)).collect() }];
    let [yes, no] = [Choice::Yes, Choice::No].map(|choice| {
        let mut builder = ProposalBuilder::new(Round(1), &bundle);
        builder.ask(0, choice);
        builder.show(&network, &payment.terms, &votes);
        builder.finish()
    });
    let propose = |rig: &Rig, key, proposal: &Proposal| match ask(
        rig,
        key,
        ToValidator::Propose(proposal.clone().into()),
        Some,
    ) {
        FromValidator::Voted(Round(1), answer) => Ok(*answer),
        FromValidator::Declined(_, Round(1), error) => Err(error),
        other => panic!("unexpected {other:?}"),
    };
    for key in [None, Some(&gateway)] {
        assert_eq!(propose(&rig, key, &no), Err(ProposalError::NotAnArchive));
    }
    let first = propose(&rig, Some(&archive), &yes).unwrap().vote.unwrap();
    assert_eq!(first.choice(0), Some(Choice::Yes));

    rig.kill(Validator, 0..1);
    rig.wipe(Validator, 0..1);
    rig.restart(Validator, 0..1);
    rig.wait_ready();
    assert_eq!(propose(&rig, Some(&archive), &no).unwrap().earlier, [(bundle.root(), first)]);
}

#[test]
fn an_idle_gateway_leaves_no_gap_and_a_frozen_one_does_though_its_link_stays_open() {
    let mut rig = Rig::bare();
    // Follows the log until it has 3 s of seals on end that all declare a gap, or of which none does.
    let await_stretch = |rig: &Rig, of_gaps: bool| {
        let mut since = SystemClock.now();
        ask(rig, None, ToValidator::Follow(Start::Newest), |message| {
            let FromValidator::Record(record) = message else { panic!("unexpected {message:?}") };
            let SealHeader { timestamp, gap, .. } = record.seal.header;
            if gap.is_some() != of_gaps {
                since = timestamp;
            }
            (timestamp.since(since) > Duration::from_secs(3)).then_some(())
        })
    };
    await_stretch(&rig, false);
    (0..2).for_each(|gateway| rig.processes.pause(Gateway.node(gateway)).unwrap());
    await_stretch(&rig, true);
    rig.processes.resume(Gateway.node(0)).unwrap();
    await_stretch(&rig, false);
}
