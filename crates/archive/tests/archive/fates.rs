//! Each way in which a payment's fate is decided.

use std::time::Duration;

use tallyline_api::archive::{
    Accusation, Endorsed, Filed, History, Lookup, PaymentStatus, Positions, Proof, Settled, State, Votes,
};
use tallyline_api::text::Base64;
use tallyline_protocol::wire::{decode, encode};
use tallyline_protocol::{
    Endorsement, Part, Payment, ProofFile, Receipt, ReleaseProof, Signature, Stamp, Timestamp, Verdict,
    VoidVotes,
};
use tallyline_service::{Clock, Problem, SystemClock};

use crate::rig::{Bank, Rig, eventually};

async fn accusations(rig: &Rig, count: usize) -> Vec<(u16, String)> {
    let found = eventually("the evidence is found", async || {
        // While the other archive is away, it does not call its list whole.
        let held = |behind: Problem| serde_json::from_value(behind.extensions.get("held")?.clone()).ok();
        let found = rig.get::<Vec<Accusation>>("/v1/evidence").await.map_or_else(held, Some);
        found.filter(|found| found.len() >= count)
    });
    let verified = |found: Accusation| {
        assert!(
            matches!(rig.verify(&found.proof), Verdict::Convicted(it) if it.validator() == found.validator)
        );
        (found.validator.0, found.kind)
    };
    found.await.into_iter().map(verified).collect()
}

#[tokio::test]
async fn votes_add_up_over_bundles_and_restarts_and_are_announced_once() {
    let rig = Rig::new().await;
    let (payment, filler) = (rig.payment(0, 1, 0, 70), |number| rig.payment(number, 2, 0, 1));
    // While it is away, a restarted archive cannot rule out a receipt with a hidden vote.
    let _other = rig.start(1).await;
    let mut archive = rig.start(0).await;
    for (voters, other) in [(0..3, 10), (3..4, 11)] {
        rig.stamp(&[filler(other), payment], voters, &[]);
        assert_eq!(rig.state(&payment).await, State::Pending);
        // Enough other traffic to push it out of memory.
        rig.stamp(&(0..100).map(|number| filler(100 * other + number)).collect::<Vec<_>>(), 0..6, &[]);
        rig.catch_up(0).await;
        drop(archive);
        archive = rig.start(0).await;
    }
    rig.stamp(&[payment, filler(12)], 0..4, &[0]);
    assert_eq!(rig.state(&payment).await, State::Pending, "a stamp that leaves it out is no vote");
    rig.stamp(&[payment, filler(12)], [4], &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    let votes: Votes = rig.get(&format!("/v1/payments/{}/votes", rig.id(&payment))).await.unwrap();
    assert_eq!(votes.votes.iter().map(|vote| vote.validator.0).collect::<Vec<_>>(), [0, 1, 2, 3, 4]);

    let mut bank = Bank { index: 1, ..Bank::default() };
    rig.follow_feed(&mut bank, |bank| !bank.confirmed.is_empty()).await;
    let last = rig.payment(0, 1, 70, 5);
    rig.stamp(&[payment, filler(13)], [5], &[]);
    rig.stamp(&[last], 0..5, &[]);
    eventually("only three fillers are open", async || {
        (rig.catch_up(0).await.open_bundles == 3).then_some(())
    })
    .await;
    rig.follow_feed(&mut bank, |bank| bank.confirmed.len() > 1).await;
    assert_eq!(bank.confirmed, [rig.id(&payment), rig.id(&last)]);
    let outgoing: History = rig.get(&format!("/v1/accounts/{}/payments", rig.account(0))).await.unwrap();
    assert_eq!(outgoing.payments.iter().map(|listed| listed.offset).collect::<Vec<_>>(), [70, 0]);
    assert!(accusations(&rig, 0).await.is_empty());
}

#[tokio::test]
async fn a_bundle_that_reaches_a_quorum_late_does_not_announce_again() {
    let rig = Rig::new().await;
    let (payment, _archive) = (rig.payment(0, 1, 0, 70), rig.start(0).await);
    rig.stamp(&[rig.payment(5, 2, 0, 1), payment], [5], &[]);
    rig.catch_up(0).await;
    rig.stamp(&[payment], 0..4, &[]);
    rig.follow_feed(&mut Bank { index: 1, ..Bank::default() }, |bank| !bank.confirmed.is_empty()).await;
    rig.stamp(&[payment], [4], &[]);
    rig.stamp(&[rig.payment(0, 1, 70, 1)], 0..5, &[]);
    rig.follow_feed(&mut Bank { index: 1, ..Bank::default() }, |bank| bank.confirmed.len() > 1).await;
    let positions: Positions = rig.get("/v1/positions").await.unwrap();
    assert_eq!(positions.banks.iter().map(|bank| bank.net).collect::<Vec<_>>(), [-71, 71, 0]);
}

#[tokio::test]
async fn a_payment_dies_when_its_rivals_gain_votes_even_after_a_restart() {
    let rig = Rig::new().await;
    // The cancel starts far below the payment, with many of the payer's payments in between.
    let (payment, cancel) = (rig.payment(0, 1, 5000, 10), rig.payment(0, 0, 0, 5001));
    let archive = rig.start(0).await;
    rig.stamp(&[payment, rig.payment(0, 1, 5010, 1)], [5], &[]);
    rig.stamp(&(0..50).map(|offset| rig.payment(0, 2, offset, 1)).collect::<Vec<_>>(), [5], &[]);
    rig.stamp(&[cancel], [0], &[]);
    assert_eq!(rig.state(&payment).await, State::Pending);
    rig.stamp(&[cancel], 1..4, &[]);
    assert_eq!(rig.state(&payment).await, State::Pending);
    archive.stop();

    let _archive = rig.start(0).await;
    rig.stamp(&[cancel], [4], &[]);
    assert_eq!((rig.state(&payment).await, rig.state(&cancel).await), (State::Dead, State::Confirmed));
    assert_eq!(rig.state(&rig.payment(0, 1, 5010, 1)).await, State::Pending, "it only touches a dead one");
    let mut bank = Bank::default();
    rig.follow_feed(&mut bank, |bank| bank.void.iter().filter(|&&id| id != rig.id(&cancel)).count() == 51)
        .await;
    assert!(bank.void.contains(&rig.id(&payment)));
    assert_eq!(bank.cancels, [rig.id(&cancel)]);

    let unseen = rig.payment(0, 4, 100, 1);
    let found: PaymentStatus =
        rig.post("/v1/payments/lookup", &Lookup { payment: Base64(encode(&unseen)) }).await.unwrap();
    assert!(matches!(rig.verify(&found.proof.unwrap()), Verdict::Dead(it) if it.id() == rig.id(&unseen)));
}

#[tokio::test]
async fn the_votes_of_a_payment_without_a_proof_can_be_verified() {
    let rig = Rig::new().await;
    let (payment, rival, _archive) = (rig.payment(0, 1, 0, 70), rig.payment(0, 2, 0, 70), rig.start(0).await);
    let voters = async |payment: &Payment| {
        let found: Endorsed =
            rig.get(&format!("/v1/payments/{}/endorsement", rig.id(payment))).await.unwrap();
        let endorsement: Endorsement = decode(&found.endorsement.0).unwrap();
        let (id, votes) = endorsement.verify(rig.network()).unwrap();
        assert_eq!(id, rig.id(payment));
        votes.iter().flatten().count()
    };
    rig.stamp(&[payment], 0..3, &[]);
    assert_eq!((rig.state(&payment).await, voters(&payment).await), (State::Pending, 3));
    rig.stamp(&[rig.payment(5, 2, 0, 1), payment], [3], &[]);
    rig.stamp(&[rival], 4..6, &[]);
    assert_eq!((rig.state(&payment).await, voters(&payment).await), (State::Pending, 4));
    assert_eq!((rig.state(&rival).await, voters(&rival).await), (State::Pending, 2));
}

#[tokio::test]
async fn a_forged_copy_is_not_reported_and_does_not_hide_the_real_payment() {
    let rig = Rig::new().await;
    let (payment, _archive) = (rig.payment(0, 1, 0, 70), rig.start(0).await);
    rig.stamp(&[Payment { signature: Signature([9; 64]), ..payment }], [5], &[]);
    rig.catch_up(0).await;
    rig.has_every_log().await;
    let unknown = rig.problem(&format!("/v1/payments/{}", rig.id(&payment))).await;
    assert_eq!(unknown.code, "unknown_payment");
    assert_eq!(accusations(&rig, 1).await, [(5, "invalid_vote".to_owned())]);
    let history: History = rig.get(&format!("/v1/accounts/{}/payments", rig.account(0))).await.unwrap();
    assert!(history.payments.is_empty());

    rig.stamp(&[payment], 0..2, &[]);
    rig.stamp(&[payment, rig.payment(5, 2, 0, 1)], 2..4, &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    rig.follow_feed(&mut Bank { index: 1, ..Bank::default() }, |bank| bank.confirmed == [rig.id(&payment)])
        .await;
}

#[tokio::test]
async fn a_liar_counts_once_and_is_accused() {
    let rig = Rig::new().await;
    let (payment, _archive) = (rig.payment(0, 1, 0, 70), rig.start(0).await);
    rig.stamp(&[payment], [0, 1, 2, 5, 5], &[]);
    rig.stamp(&[payment, payment], [5], &[]);
    rig.stamp(&[rig.payment(0, 2, 69, 70)], [5], &[]);
    assert_eq!(rig.state(&payment).await, State::Pending);
    let mut found = accusations(&rig, 2).await;
    found.sort();
    assert_eq!(found, [(5, "double_vote".to_owned()), (5, "overlapping_votes".to_owned())]);
    assert_eq!(rig.catch_up(0).await.confirmed, 0);
}

#[tokio::test]
async fn a_hidden_vote_is_made_up_for_by_a_resend_or_a_receipt() {
    let rig = Rig::new().await;
    let (payment, archive) = (rig.fresh_payment(0, 1, 0, 70), rig.start(0).await);
    let bundle = rig.committee.bundle(vec![payment]);
    let Endorsement { payment, parts } = rig.committee.sample.endorsement(&bundle, 0, [0, 1, 2, 3, 5]);
    let receipt = Proof {
        proof: Base64(ProofFile::Receipt(Receipt(Endorsement { payment, parts })).encode(rig.network())),
    };

    rig.stamp(&[payment], 0..4, &[]);
    let sent = |validator: usize| rig.committee.logs[validator].lock().submitted.contains(&bundle.root());
    eventually("it is re-sent", async || (sent(4) && sent(5)).then_some(())).await;
    assert!(!(0..4).any(sent));

    assert_eq!(rig.post::<PaymentStatus>("/v1/receipts", &receipt).await.unwrap().state, State::Confirmed);
    drop(archive);
    let _archive = rig.start(0).await;
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    rig.stamp(&[payment], [4], &[]);
    let last = rig.payment(0, 1, 70, 1);
    rig.stamp(&[last], 0..5, &[]);
    let mut bank = Bank { index: 1, ..Bank::default() };
    rig.follow_feed(&mut bank, |bank| bank.confirmed.contains(&rig.id(&last))).await;
    assert_eq!(bank.confirmed.len(), 2);
}

#[tokio::test]
async fn a_fork_whose_sides_went_to_different_archives_is_found() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    rig.committee.seal(5, Vec::new());
    // It is away while the first reads that log, or that one might take the other's side from it.
    rig.start(1).await.stop();
    rig.committee.logs[5].lock().log.clear();
    rig.committee.seal(5, Vec::new());
    let _archives = [rig.start(0).await, rig.start(1).await];
    assert_eq!(accusations(&rig, 1).await, [(5, "fork".to_owned())]);
}

/// A receipt with the logged votes of 0 to 3, and one that validator 5 signed for this place in its log.
fn receipt_with_a_lie(rig: &Rig, payment: Payment, sequence: u64, timestamp: Timestamp) -> Proof {
    let (bundle, sample) = (rig.stamp(&[payment], 0..4, &[]), &rig.committee.sample);
    let logged = (0..4).map(|it| rig.committee.logs[it].lock().log.last().unwrap().vote(0));
    let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
    let votes = logged.chain([sample.vote(5, sequence, timestamp, &stamp)]).collect();
    let receipt = Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] });
    Proof { proof: Base64(ProofFile::Receipt(receipt).encode(rig.network())) }
}

#[tokio::test]
async fn a_vote_that_its_log_does_not_bear_out_ends_as_evidence_though_the_log_comes_later() {
    let far = Timestamp(u64::MAX / 2);
    for (sequence, timestamp, kind) in [
        (0, None, "unlogged_vote"),
        (0, Some(far), "fork"),
        (2, Some(far), "fork"),
        (1 << 40, None, "time_reversed"),
    ] {
        let rig = Rig::silent().await;
        let (archive, liar) = (rig.spawn(0), &rig.committee.logs[5]);
        eventually("the archive answers", async || rig.request("/v1/status").send().await.ok()).await;
        rig.committee.seal(5, Vec::new());
        let timestamp = timestamp.unwrap_or(liar.lock().time());
        let receipt = receipt_with_a_lie(&rig, rig.payment(0, 1, 0, 70), sequence, timestamp);
        rig.start_heartbeats(0..5);
        rig.catch_up(0).await;
        rig.post::<PaymentStatus>("/v1/receipts", &receipt).await.unwrap();
        drop(archive);
        rig.start_heartbeats(5..6);
        let _archive = rig.start(0).await;
        assert_eq!(accusations(&rig, 1).await, [(5, kind.to_owned())]);
    }
}

#[tokio::test]
async fn a_receipt_is_on_disk_before_it_is_acknowledged() {
    let rig = Rig::new().await;
    let mut archive = rig.start(0).await;
    for offset in 0..5 {
        let payment = rig.payment(0, 1, offset, 1);
        let bundle = rig.stamp(&[payment], 0..4, &[]);
        let receipt = Receipt(rig.committee.sample.endorsement(&bundle, 0, [0, 1, 2, 3, 5]));
        let proof = Base64(ProofFile::Receipt(receipt).encode(rig.network()));
        rig.catch_up(0).await;
        rig.post::<PaymentStatus>("/v1/receipts", &Proof { proof }).await.unwrap();
        drop(archive);
        rig.lose_unsynced(0);
        archive = rig.start(0).await;
        assert_eq!(rig.state(&payment).await, State::Confirmed);
    }
}

#[tokio::test]
async fn a_payment_dies_and_reaches_its_bank_though_thousands_of_weak_rivals_hide_the_strong_one() {
    let rig = Rig::new().await;
    let (payment, _archive) = (rig.payment(0, 1, 0, 6000), rig.start(0).await);
    let weak: Vec<_> = (0..5000).map(|offset| rig.payment(0, 2, offset, 1)).collect();
    weak.chunks(1000).for_each(|weak| _ = rig.stamp(weak, [4], &[]));
    rig.stamp(&[payment], [5], &[]);
    rig.stamp(&[rig.payment(0, 2, 5999, 1)], 0..4, &[]);
    assert_eq!(rig.state(&payment).await, State::Dead);
    rig.follow_feed(&mut Bank::default(), |bank| bank.void == [rig.id(&payment)].into()).await;
}

#[tokio::test]
async fn a_release_that_is_handed_in_outlives_a_power_cut_and_then_the_archives_disk() {
    let rig = Rig::new().await;
    let [archive, _other] = [rig.start(0).await, rig.start(1).await];
    let cancel = rig.stamp(&[rig.payment(0, 0, 0, 7)], 0..4, &[]);
    let votes = VoidVotes::of_cancel(rig.committee.sample.endorsement(&cancel, 0, [0, 1, 2, 3, 5]));
    let proof = Base64(ProofFile::Release(ReleaseProof { voids: vec![votes] }).encode(rig.network()));
    let path = format!("/v1/accounts/{}/settled", rig.account(0));
    assert_eq!(rig.get::<Settled>(&path).await.unwrap().to, 0);
    rig.post::<Filed>("/v1/releases", &Proof { proof: proof.clone() }).await.unwrap();
    drop(archive);
    rig.lose_unsynced(0);

    let (archive, whole) = (rig.start(0).await, Settled { proofs: vec![proof], to: 7, more: false });
    let comes_to_hold = async |archive| {
        let url = format!("{}{path}", rig.committee.url(archive));
        eventually("it holds the release", async || {
            rig.http.get(&url).send().await.ok()?.json::<Settled>().await.ok().filter(|page| *page == whole)
        })
        .await
    };
    comes_to_hold(1).await;
    let _archive = rig.replace_disk(0, archive).await;
    comes_to_hold(0).await;
}

#[tokio::test]
async fn asking_about_a_payment_that_is_in_no_log_sends_it_to_the_validators_only_after_its_deadline() {
    let rig = Rig::new().await;
    let (_archive, sample) = (rig.start(0).await, &rig.committee.sample);
    let (now, hour) = (SystemClock.now(), Duration::from_secs(3600));
    let [live, expired] = [(0, now + hour), (2, now - hour)]
        .map(|(payer, at)| sample.terms(payer, 1, 0, 1).dated(at).sign(rig.network(), &sample.wallet(payer)));
    let submitted = eventually("the validators are asked for their noes", async || {
        for payment in [live, expired] {
            _ = rig
                .post::<PaymentStatus>("/v1/payments/lookup", &Lookup { payment: Base64(encode(&payment)) })
                .await;
        }
        rig.committee.logs[0].lock().submitted.first().copied()
    });
    assert_eq!(submitted.await, rig.committee.bundle(vec![expired]).root());
}

/// An open bug. A stranger's reader therefore leaves pending a payment that only a rival's votes have killed.
#[test]
#[should_panic(expected = "a stranger is told nothing")]
fn a_stranger_is_shown_something_of_a_proof_of_death() {
    let sample = tallyline_protocol::sample::Sample::new(1, 6).closed();
    let rival = tallyline_protocol::Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 71)]);
    let (payment, rivals) = (sample.payment(0, 1, 0, 70), vec![sample.endorsement(&rival, 0, 0..5)]);
    let proof = tallyline_protocol::DeathProof { payment, rivals, noes: Vec::new() };
    proof.verify(&sample.network).unwrap();
    let answer = tallyline_protocol::wire::FromArchive::Deaths(Default::default(), vec![proof]);
    assert!(answer.veiled(&sample.network).is_some(), "a stranger is told nothing");
}

#[tokio::test]
async fn a_late_vote_does_not_take_the_place_of_an_earlier_one_that_no_log_has() {
    let rig = Rig::new().await;
    let (payment, _archive) = (rig.fresh_payment(0, 1, 0, 70), rig.start(0).await);
    let (sample, bundle) = (&rig.committee.sample, rig.stamp(&[payment], 0..4, &[]));
    let stamp = tallyline_protocol::Stamp { bundle: bundle.root(), ballot: Default::default() };
    let mut votes = sample.endorsement(&bundle, 0, 0..4);
    votes.parts[0].votes.push(sample.vote(5, 0, payment.terms.issued_at, &stamp));
    let proof = Base64(ProofFile::Receipt(Receipt(votes)).encode(rig.network()));
    rig.post::<PaymentStatus>("/v1/receipts", &Proof { proof }).await.unwrap();
    rig.stamp(&[payment], [4], &[]);
    rig.catch_up(0).await;
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    let Proof { proof } =
        rig.get(&format!("/v1/payments/{}/receipt?packed=true", rig.id(&payment))).await.unwrap();
    let Ok(ProofFile::Receipt(receipt)) = ProofFile::decode(rig.network(), &proof.0) else {
        panic!("it has only logged votes")
    };
    assert!(receipt.0.votes().any(|vote| vote.validator.0 == 5));
}

#[tokio::test]
async fn a_held_question_is_seldom_judged_again_while_its_payment_gains_no_vote() {
    let rig = Rig::new().await;
    let _archives = (rig.start(1).await, rig.start(0).await);
    let payment = rig.fresh_payment(0, 1, 0, 70);
    rig.stamp(&[payment], 0..2, &[]);
    assert_eq!(rig.state(&payment).await, State::Pending);
    let judgements = async || -> u64 {
        let metrics = rig.request("/metrics").send().await.unwrap().text().await.unwrap();
        let count =
            metrics.lines().find_map(|line| line.strip_prefix("tallyline_archive_query_seconds_count "));
        count.unwrap().parse().unwrap()
    };
    let held = async |ms: u32| {
        rig.get::<PaymentStatus>(&format!("/v1/payments/{}?wait_ms={ms}", rig.id(&payment))).await
    };
    let before = judgements().await;
    assert!(!held(2000).await.is_ok_and(|status| status.state.is_final()));
    let made = judgements().await - before;
    assert!((1..=8).contains(&made), "it was judged {made} times");
    let confirm = async {
        eventually("the question is held", async || (judgements().await > before + made).then_some(())).await;
        rig.stamp(&[payment], 2..5, &[]);
    };
    assert_eq!(tokio::join!(held(30_000), confirm).0.unwrap().state, State::Confirmed);
}
