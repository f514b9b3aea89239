//! A posted receipt may be at only one archive. The others copy it, and are not ready while they may lack it.

use tallyline_api::archive::{Amended, PaymentStatus, Proof};
use tallyline_api::text::Base64;
use tallyline_archive::Config;
use tallyline_link::Listener;
use tallyline_protocol::wire::{self, FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{
    Amendment, Endorsement, NodeRole, Parcel, Part, Payment, ProofFile, Receipt, ReceiptBatch, SecretKey,
    Stamp, Subject, Timestamp,
};
use tallyline_service::{Clock, NodeKeys, Problem, SystemClock};

use crate::faults::pay;
use crate::recall::has_copied;
use crate::refill::answer;
use crate::rig::{Rig, eventually};

/// Validators 0 to 3 log a yes, and validator 4 gives one that it does not log.
fn with_a_hidden_vote(rig: &Rig, payment: Payment) -> Receipt {
    let (bundle, sample) = (rig.committee.bundle(vec![payment]), &rig.committee.sample);
    let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
    let logged = |voter: u16| {
        rig.committee.seal(voter, vec![stamp.clone()]);
        let log = &rig.committee.logs[usize::from(voter)].lock().log;
        let header = log.iter().rfind(|record| record.stamps.contains(&stamp)).unwrap().seal.header;
        sample.vote(voter, header.sequence.0, header.timestamp, &stamp)
    };
    let mut votes = Vec::from_iter((0..4).map(logged));
    votes.push(sample.vote(4, 1 << 30, SystemClock.now(), &stamp));
    Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] })
}

async fn post(rig: &Rig, receipt: &Receipt) -> Result<PaymentStatus, Problem> {
    let proof = Base64(ProofFile::Receipt(receipt.clone()).encode(rig.network()));
    rig.post("/v1/receipts", &Proof { proof }).await
}

fn last_vote(receipt: &Receipt) -> Option<Timestamp> {
    receipt.0.votes().map(|vote| vote.timestamp).max()
}

async fn receipt_at(rig: &Rig, archive: usize, payment: &Payment, query: &str) -> Option<Receipt> {
    let url = format!("{}/v1/payments/{}/receipt?{query}", rig.committee.url(archive), rig.id(payment));
    let Proof { proof } = rig.http.get(url).send().await.ok()?.json().await.ok()?;
    ProofFile::decode(rig.network(), &proof.0).unwrap().into_receipt(rig.network()).ok()
}

/// Tells one archive that the first has been removed.
async fn remove_the_first(rig: &Rig, told: usize) {
    let subject = Subject::Node { role: NodeRole::Archive, address: None };
    let listing = Amendment::of_key(rig.network(), subject, rig.network().file().archives[0].link_key);
    amend(rig, told, Amendment { suspended: true, ..listing }).await;
}

async fn becomes_ready(rig: &Rig) {
    eventually("it is ready", async || rig.request("/ready").send().await.ok()?.error_for_status().ok())
        .await;
}

async fn is_ready(rig: &Rig) -> bool {
    rig.request("/ready").send().await.unwrap().status().is_success()
}

/// Nothing tells a disk that was only stopped from one that a snapshot has put back.
#[tokio::test]
async fn a_restarted_archive_answers_but_is_not_ready_until_it_has_heard_an_absent_one() {
    let rig = Rig::new().await;
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    pay(&rig, 0);
    has_copied(&rig, 0).await;
    [archive, other].into_iter().for_each(|process| process.stop());
    let archive = rig.start(0).await;
    rig.waits_because(&format!("the receipts of {};", rig.network().file().archives[1].name)).await;
    let payment = rig.payment(78, 1, 0, 1);
    rig.stamp(&[payment], 0..6, &[]);
    eventually("it gives a receipt", async || receipt_at(&rig, 0, &payment, "").await).await;

    archive.stop();
    with_a_hidden_vote(&rig, rig.payment(77, 1, 0, 1));
    let _archive = rig.start(0).await;
    assert!(!is_ready(&rig).await, "it is ready, though the other may have the only receipt");
    let _other = rig.spawn(1);
    becomes_ready(&rig).await;
}

/// Stops both archives and plays the second, which has page after page until it is told to end. If it has no `end` to name, it hangs
/// up on that question, as an earlier release does.
async fn play_a_busy_archive(rig: &Rig, end: Option<&'static str>) -> tokio::sync::watch::Sender<bool> {
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    becomes_ready(rig).await;
    [archive, other].into_iter().for_each(|process| process.stop());
    let config: Config = tallyline_service::config::load(&rig.committee.configs[1]).unwrap();
    let key = NodeKeys::load(&config.keys).unwrap().link;
    let listener = Listener::bind(config.listen, &key, MAX_FRAME_BYTES).await.unwrap();
    let (last_page, has_ended) = tokio::sync::watch::channel(false);
    tokio::spawn(async move {
        loop {
            let ((mut questions, mut answers), has_ended) =
                (listener.accept().await.split(), has_ended.clone());
            tokio::spawn(async move {
                for page in 1_u64.. {
                    let answer = match questions.next().await {
                        Ok(ToArchive::Heads) => FromArchive::Heads(Vec::new()),
                        Ok(ToArchive::End) if let Some(end) = end => FromArchive::End(end.to_owned()),
                        Ok(ToArchive::Imported(from)) => {
                            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                            let cursor = if *has_ended.borrow() { from } else { format!("1-{page:x}") };
                            let (receipts, awaited, evidence, proofs) = Default::default();
                            FromArchive::Imported { receipts, awaited, evidence, proofs, cursor }
                        }
                        _ => break,
                    };
                    _ = answers.send(&answer).await;
                }
            });
        }
    });
    last_page
}

#[tokio::test]
async fn a_restarted_archive_becomes_ready_though_another_keeps_getting_receipts() {
    let rig = Rig::new().await;
    let _never_ends = play_a_busy_archive(&rig, Some("1-8")).await;
    let _archive = rig.spawn(0);
    becomes_ready(&rig).await;
    has_copied(&rig, 0).await;
}

#[tokio::test]
async fn a_restarted_archive_is_not_ready_before_the_end_that_another_has_named() {
    let rig = Rig::new().await;
    let _never_ends = play_a_busy_archive(&rig, Some("1-ffffff")).await;
    let _archive = rig.start(0).await;
    assert!(!is_ready(&rig).await, "it is ready in the middle of the other's receipts");
}

#[tokio::test]
async fn a_restarted_archive_is_not_ready_while_it_is_copying_anothers_receipts() {
    let rig = Rig::new().await;
    let last_page = play_a_busy_archive(&rig, None).await;
    let _archive = rig.spawn(0);
    rig.answers(0).await;
    assert!(!is_ready(&rig).await, "it is ready in the middle of the other's receipts");
    last_page.send_replace(true);
    becomes_ready(&rig).await;
}

#[tokio::test]
async fn a_timely_receipt_outlives_each_disk_in_turn_after_its_liar_has_logged_a_late_vote() {
    let rig = Rig::new().await;
    let (archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    let posted = with_a_hidden_vote(&rig, payment);
    post(&rig, &posted).await.unwrap();
    rig.stamp(&[payment], [4], &[]);
    let _other = rig.start(1).await;
    has_copied(&rig, 1).await;
    let _archive = rig.replace_disk(0, archive).await;
    has_copied(&rig, 0).await;
    assert_eq!(last_vote(&receipt_at(&rig, 0, &payment, "").await.unwrap()), last_vote(&posted));
}

#[tokio::test]
async fn a_timely_receipt_is_copied_by_an_archive_that_has_a_late_one_of_the_same_voters() {
    let rig = Rig::new().await;
    let (archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    let timely = with_a_hidden_vote(&rig, payment);
    post(&rig, &timely).await.unwrap();
    archive.stop();

    let (_other, mut late) = (rig.start(1).await, timely.clone());
    let stamp = Stamp { bundle: rig.committee.bundle(vec![payment]).root(), ballot: Default::default() };
    late.0.parts[0].votes[4] = rig.committee.sample.vote(4, 1 << 31, SystemClock.now(), &stamp);
    let proof = Base64(ProofFile::Receipt(late).encode(rig.network()));
    let request = rig.http.post(format!("{}/v1/receipts", rig.committee.url(1))).json(&Proof { proof });
    request.send().await.unwrap().error_for_status().unwrap();
    let _archive = rig.start(0).await;
    has_copied(&rig, 1).await;
    assert_eq!(last_vote(&receipt_at(&rig, 1, &payment, "").await.unwrap()), last_vote(&timely));
}

#[tokio::test]
async fn an_earlier_receipt_of_the_same_voters_is_acknowledged_just_if_it_is_kept() {
    let rig = Rig::new().await;
    let (_archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    let (mut receipt, now) = (with_a_hidden_vote(&rig, payment), SystemClock.now());
    let stamp = Stamp { bundle: rig.committee.bundle(vec![payment]).root(), ballot: Default::default() };
    let mut answers = Vec::new();
    for step in (1..=5).rev() {
        let date = now + std::time::Duration::from_secs(step);
        receipt.0.parts[0].votes[4] = rig.committee.sample.vote(4, (1 << 30) + step, date, &stamp);
        let answer = post(&rig, &receipt).await.map(drop).map_err(|problem| problem.status);
        let held = receipt_at(&rig, 0, &payment, &format!("before={}", now.0)).await.unwrap();
        assert_eq!(answer.is_ok(), last_vote(&held) == Some(date));
        answers.push(answer);
    }
    assert_eq!(answers, [Ok(()), Ok(()), Ok(()), Ok(()), Err(409)]);
}

#[tokio::test]
async fn a_receipt_for_a_cut_off_has_the_earliest_quorum() {
    let rig = Rig::new().await;
    let (_archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    rig.stamp(&[payment], 1..6, &[]);
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let cut_off = SystemClock.now();
    rig.stamp(&[payment], [0], &[]);
    rig.catch_up(0).await;
    let given = receipt_at(&rig, 0, &payment, &format!("before={}", cut_off.0)).await.unwrap();
    assert!(given.verify(rig.network()).is_ok() && last_vote(&given) < Some(cut_off));
}

#[tokio::test]
async fn a_removed_archive_is_still_copied_and_acknowledges_nothing_once_it_knows() {
    let rig = Rig::new().await;
    let _other = rig.start(1).await;
    // The first hears nothing from the other, and so not of its own removal.
    rig.write_off(1);
    let _archive = rig.start(0).await;
    remove_the_first(&rig, 1).await;
    // Time enough to stop copying. On a slow machine this shows less, and does not fail.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let [early, late] = [0, 2].map(|payer| with_a_hidden_vote(&rig, rig.payment(payer, 1, 0, 70)));
    post(&rig, &early).await.unwrap();
    eventually("the other has it", async || receipt_at(&rig, 1, early.payment(), "").await).await;

    remove_the_first(&rig, 0).await;
    rig.waits_because("removed").await;
    assert_eq!(post(&rig, &late).await.map_err(|problem| problem.status), Err(503));
    assert_eq!(answer(&rig, "/ready").await.0, 503);
}

#[tokio::test]
async fn a_removed_archive_acknowledges_nothing_after_a_restart() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    remove_the_first(&rig, 0).await;
    archive.stop();
    let _archive = rig.spawn(0);
    rig.waits_because("removed").await;
    let receipt = with_a_hidden_vote(&rig, rig.payment(0, 1, 0, 70));
    assert_eq!(post(&rig, &receipt).await.map_err(|problem| problem.status), Err(503));
}

/// Tells one archive of a further one, which never starts.
async fn add_a_dead_archive(rig: &Rig, told: usize) {
    let nowhere = crate::committee::free_port();
    let subject = Subject::Node { role: NodeRole::Archive, address: Some(nowhere.to_string()) };
    let listing = Amendment::of_key(rig.network(), subject, SecretKey::generate().public());
    let listing = Amendment { name: "east".into(), http: Some(format!("http://{nowhere}")), ..listing };
    amend(rig, told, listing).await;
}

async fn amend(rig: &Rig, told: usize, amendment: Amendment) {
    let request = rig.http.post(format!("{}/v1/amendments", rig.committee.url(told)));
    let answer = request.json(&rig.committee.sample.signed(amendment)).send().await.unwrap();
    answer.json::<Amended>().await.unwrap();
}

/// Starts the first of the `founders` on a disk from before a dead archive was added, while the others run.
async fn start_from_before_an_addition(founders: usize) -> (Rig, Vec<impl Sized>) {
    let rig = Rig::silent_with_archives(founders).await;
    rig.start_heartbeats(0..6);
    let mut archives = Vec::from_iter((0..founders).map(|it| rig.spawn(it)));
    pay(&rig, 0);
    for archive in 0..founders {
        rig.catch_up(archive).await;
    }
    archives.remove(0).stop();
    add_a_dead_archive(&rig, 1).await;
    archives.push(rig.start(0).await);
    lacks_archives(&rig, 1).await;
    (rig, archives)
}

#[tokio::test]
async fn an_archive_that_missed_the_addition_of_a_dead_third_becomes_ready() {
    let (rig, _archives) = start_from_before_an_addition(2).await;
    becomes_ready(&rig).await;
}

#[tokio::test]
async fn an_archive_that_missed_the_addition_of_a_dead_fourth_becomes_ready() {
    let (rig, _archives) = start_from_before_an_addition(3).await;
    becomes_ready(&rig).await;
}

/// Starts the first archive while the second is down, and only then tells it of a third, which stays down.
async fn waits_for_an_archive_that_it_hears_of_late(has_lost_its_disk: bool) {
    let rig = Rig::new().await;
    let archives = [rig.start(0).await, rig.start(1).await];
    pay(&rig, 0);
    rig.catch_up(0).await;
    archives.into_iter().for_each(|process| process.stop());
    if has_lost_its_disk {
        std::fs::remove_dir_all(rig.data(0)).unwrap();
    }
    let _archive = rig.start(0).await;
    add_a_dead_archive(&rig, 0).await;
    lacks_archives(&rig, 2).await;
    assert!(!is_ready(&rig).await, "it is ready, though it has copied no majority");
    let _other = rig.start(1).await;
    lacks_archives(&rig, 1).await;
    if has_lost_its_disk {
        assert!(!is_ready(&rig).await, "it is ready, though the added archive may have the only receipt");
    } else {
        becomes_ready(&rig).await;
    }
}

async fn lacks_archives(rig: &Rig, count: usize) {
    let line = format!("archive_peers_not_copied {count}\n");
    eventually("it lacks so many archives", async || {
        rig.request("/metrics").send().await.ok()?.text().await.ok()?.contains(&line).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_restarted_archive_waits_for_a_majority_that_counts_one_that_it_hears_of_late() {
    waits_for_an_archive_that_it_hears_of_late(false).await;
}

#[tokio::test]
async fn an_archive_on_an_empty_disk_waits_for_one_that_it_hears_of_late() {
    waits_for_an_archive_that_it_hears_of_late(true).await;
}

#[tokio::test]
async fn an_archive_is_not_ready_until_validators_have_said_which_archives_there_are() {
    let rig = Rig::new().await;
    rig.write_off(1);
    let hide = |hides| rig.committee.logs.iter().for_each(|log| log.hide_amendments(hides));
    hide(true);
    let _archive = rig.start(0).await;
    rig.waits_because("which archives there are").await;
    hide(false);
    becomes_ready(&rig).await;
}

#[tokio::test]
async fn an_archive_on_a_backup_waits_for_a_dead_one_that_it_would_excuse_after_a_restart() {
    waits_on_a_backup(|_| {}).await;
}

#[tokio::test]
async fn an_archive_on_an_earlier_releases_backup_waits_for_a_dead_one_too() {
    waits_on_a_backup(|backup| std::fs::remove_file(backup.join("journal/origin")).unwrap()).await;
}

async fn waits_on_a_backup(change: fn(&std::path::Path)) {
    let rig = Rig::silent_with_archives(3).await;
    rig.start_heartbeats(0..6);
    let [archive, _other, third] = [rig.start(0).await, rig.start(1).await, rig.start(2).await];
    pay(&rig, 0);
    rig.catch_up(0).await;
    has_copied(&rig, 0).await;
    becomes_ready(&rig).await;
    [archive, third].into_iter().for_each(|process| process.stop());
    let archive = rig.start(0).await;
    becomes_ready(&rig).await;
    archive.stop();

    let backup = rig.data(0).with_file_name("backup");
    crate::faults::copy(&rig.data(0), &backup);
    change(&backup);
    crate::faults::copy(&backup, &rig.data(0));
    let _archive = rig.start(0).await;
    lacks_archives(&rig, 1).await;
    rig.waits_because("refilling").await;
    assert_eq!(rig.problem("/v1/evidence").await.status, 503);
    let _third = rig.spawn(2);
    becomes_ready(&rig).await;
}

/// The first archive stands for one that is down, and has the only copy. The second may have had it before a snapshot.
#[tokio::test]
async fn an_archive_on_a_snapshot_waits_for_an_earlier_receipt() {
    let rig = Rig::new().await;
    let ([archive, other], payment) = ([rig.start(0).await, rig.start(1).await], rig.payment(0, 1, 0, 70));
    has_copied(&rig, 1).await;
    other.stop();
    let timely = with_a_hidden_vote(&rig, payment);
    post(&rig, &timely).await.unwrap();
    archive.stop();
    rig.stamp(&[payment], [5], &[]);
    let _other = rig.start(1).await;
    let ask = async || rig.http.get(format!("{}/ready", rig.committee.url(1))).send().await.unwrap();
    for _ in 0..600 {
        assert!(!ask().await.status().is_success(), "it is ready without the earlier receipt");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    let _archive = rig.spawn(0);
    eventually("it is ready", async || ask().await.error_for_status().ok()).await;
    assert_eq!(last_vote(&receipt_at(&rig, 1, &payment, "").await.unwrap()), last_vote(&timely));
}

#[tokio::test]
async fn a_parcel_is_taken_only_if_it_holds_and_the_archive_is_level_with_the_logs() {
    let rig = Rig::silent_with_archives(1).await;
    let (heartbeats, _archive) = (rig.start_heartbeats(0..6), rig.start(0).await);
    let hand_in = async |Receipt(Endorsement { payment, parts })| {
        let parcel = Parcel::new(&ReceiptBatch::of_one(rig.id(&payment), parts).unwrap(), [&payment]);
        let post = rig.http.post(format!("{}/v1/parcels", rig.committee.url(0)));
        post.body(wire::encode(&parcel)).send().await.unwrap().status().as_u16()
    };
    let taken_up = async |receipt: &Receipt| {
        eventually("it is level", async || Some(hand_in(receipt.clone()).await).filter(|&it| it != 503)).await
    };
    let [first, second] = [77, 78].map(|payer| with_a_hidden_vote(&rig, rig.payment(payer, 1, 0, 1)));
    let mut forged = first.clone();
    forged.0.parts[0].votes[4].timestamp.0 += 1;
    assert_eq!(taken_up(&forged).await, 422);
    assert!(receipt_at(&rig, 0, first.payment(), "").await.is_none());
    assert_eq!(taken_up(&first).await, 204);
    assert!(receipt_at(&rig, 0, first.payment(), "").await.is_some());
    assert_eq!(taken_up(&forged).await, 204, "the votes of a payment that it has are not looked at");

    heartbeats.abort();
    eventually("it is behind", async || (hand_in(first.clone()).await == 503).then_some(())).await;
    assert_eq!(hand_in(second.clone()).await, 503);
    assert!(receipt_at(&rig, 0, second.payment(), "").await.is_none());
}
