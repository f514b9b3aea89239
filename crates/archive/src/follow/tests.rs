//! The follower's driver, on a clock that the test sets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{Sequence, Timestamp};
use tallyline_reader::Followed;
use tallyline_store::FaultyDisk;
use tempfile::TempDir;

use super::Following;
use crate::completeness::LogReport;
use crate::metrics::Metrics;
use crate::writer::Writer;

/// It holds one record of each log. Nothing is awaited, so no link is ever dialled.
fn following() -> (TempDir, Following) {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let network = Arc::new(sample.network.clone());
    let mut writer = Writer::open(network.clone(), Arc::new(FaultyDisk::new()), folder.path(), 24).unwrap();
    let records = (0..6).map(|validator| sample.record(validator, None, Sample::EPOCH, Vec::new()));
    let records = records.map(|record| Followed::Record(Arc::new(record.verify(&network).unwrap())));
    writer.take(&Vec::from_iter(records), Duration::ZERO).unwrap();

    let (store, metrics) = (writer.store.clone(), Arc::new(Metrics::new(&network)));
    let channels = (std::sync::mpsc::sync_channel(1).0, tokio::sync::mpsc::channel(1).1);
    let mut following = Following::start(store, metrics, &key(1, "archive", 0), None, Vec::new(), channels);
    following.follower.handle_timeout(Sample::EPOCH);
    (folder, following)
}

#[tokio::test]
async fn an_archive_that_started_on_a_fast_clock_is_level_once_the_clock_is_corrected() {
    let (_folder, mut following) = following();
    let store = following.store.clone();
    following.level_at.fill(Some((Sequence(1), Sample::EPOCH)));
    following.note_level_logs(Sample::EPOCH + Duration::from_secs(86_400)).unwrap();
    assert!(!store.recall.read().has_quorum);
    following.note_level_logs(Sample::EPOCH).unwrap();
    assert!(store.recall.read().has_quorum);
}

#[tokio::test]
async fn an_archive_whose_syncs_do_not_finish_is_not_ready() {
    let (_folder, mut following) = following();
    let (store, metrics) = (following.store.clone(), following.metrics.clone());
    store.recall.write().may_answer = true;
    let level =
        LogReport { head: store.summary.read().heads()[0].map(|it| it.header), end: Some(Sequence(1)) };
    metrics.completeness.handle_logs(&[level; 6], Instant::now() + Duration::from_secs(3600));
    metrics.monitor.set_ready();

    metrics.completeness.handle_synced(Instant::now() - Duration::from_secs(20));
    assert!(metrics.keep_sampling(&store).now_or_never().is_none());
    following.report();
    assert!(metrics.monitor.readiness().unwrap_err().contains("its disk hangs"));
    while !metrics.is_ready() {
        tokio::task::yield_now().await;
        following.acknowledge().await.unwrap();
        following.report();
    }
}

#[tokio::test]
async fn a_slow_clock_makes_no_log_of_an_old_disk_level_even_with_a_liars_help() {
    let (_folder, mut following) = following();
    let (slow, later) = (Sample::EPOCH - Duration::from_secs(600), Sample::EPOCH + Duration::from_secs(600));
    let mut has_quorum_with = |times: &[Timestamp]| {
        following.level_at.fill(None);
        following
            .level_at
            .iter_mut()
            .zip(times)
            .for_each(|(level, &time)| *level = Some((Sequence(1), time)));
        following.note_level_logs(slow).unwrap();
        following.store.recall.read().has_quorum
    };
    assert!(!has_quorum_with(&[]));
    // The first is a liar's, and the second of a validator that stopped sealing long ago.
    let times = [slow, slow, later, later, later];
    assert!((1..=4).all(|reached| !has_quorum_with(&times[..reached])));
    // Even if the validators agree with the clock, the times of the other two logs prove nothing.
    assert!(!has_quorum_with(&[slow; 4]));
    assert!(has_quorum_with(&times));
    assert!(following.store.recall.read().unheard.issued_by > later);
}
