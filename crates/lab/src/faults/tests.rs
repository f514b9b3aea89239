use std::net::Ipv4Addr;
use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Answer, FromValidator};
use tallyline_protocol::{BundleRoot, Record, Stamp, Timestamp};
use tallyline_stand_in::Signer;
use tallyline_store::{Disk, FaultyDisk, RealDisk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::liar::Face;
use super::schedule::{Conditions, Schedule};
use super::*;
use crate::clock;

const VICTIM: NodeId = NodeId { role: Role::Validator, index: 1 };

fn fault(fields: &str) -> Result<Faults, String> {
    Faults::parse(&format!(r#"[{{"at_s": 1, "for_s": 0.5, "validators": [1], {fields}}}]"#))
}

fn face(sample: &Sample, client: u64) -> Face {
    Face::new(Signer::all(sample).nth(1).unwrap(), client)
}

/// Three records of an honest log, as `face` shows them.
fn shown(sample: &Sample, mut face: Face, conditions: Conditions) -> Vec<Record> {
    let next = |last: &Record| Some(sample.record(1, Some(last), Sample::EPOCH, Vec::new()));
    for record in std::iter::successors(Some(sample.record(1, None, Sample::EPOCH, Vec::new())), next).take(3)
    {
        assert!(face.handle(conditions, FromValidator::Record(Box::new(record))));
    }
    let record = |message| if let FromValidator::Record(record) = message { *record } else { panic!() };
    std::iter::from_fn(|| face.poll(conditions)).map(record).collect()
}

#[test]
fn unknown_fields_are_ignored_and_other_mistakes_are_not() {
    assert!(fault(r#""kind": "kill", "delay_ms": 5, "note": {"by": "me"}"#).is_ok());
    for fields in [
        r#""kind": "explode""#,
        r#""kind": "slow""#,
        r#""kind": "slow", "delay_ms": -1"#,
        r#""kind": "old_disk", "snapshot_at_s": 2"#,
        r#""kind": "cut", "witnesses": [0]"#,
    ] {
        assert!(fault(fields).is_err(), "{fields}");
    }
    let faults = fault(r#""kind": "kill", "entry_points": [2]"#).unwrap();
    assert!(faults.check_targets(&Plan { gateways: 2, ..Plan::default() }).is_err());
    assert!(faults.check_targets(&Plan { gateways: 3, ..Plan::default() }).is_ok());
}

#[test]
fn the_quorum_returns_when_the_last_outage_of_more_than_f_ends() {
    let returns = |more: &str| {
        let first = r#"{"at_s": 1, "for_s": 4, "kind": "pause", "validators": [0], "entry_points": [1]}"#;
        let faults = Faults::parse(&format!("[{first}, {more}]")).unwrap();
        faults.quorum_returns(Quorum::most_tolerant(6).unwrap()).map(|time| time.as_secs())
    };
    assert_eq!(returns(r#"{"at_s": 2, "for_s": 1, "kind": "kill", "witnesses": [1]}"#), Some(3));
    assert_eq!(returns(r#"{"at_s": 2, "kind": "cut", "validators": [1]}"#), Some(5));
    assert_eq!(returns(r#"{"at_s": 2, "for_s": 1, "kind": "kill", "witnesses": [0]}"#), None);
    assert_eq!(returns(r#"{"at_s": 5, "for_s": 1, "kind": "kill", "validators": [1]}"#), None);
    assert_eq!(returns(r#"{"at_s": 2, "for_s": 1, "kind": "slow", "delay_ms": 5, "validators": [1]}"#), None);
    assert_eq!(returns(r#"{"at_s": 2, "kind": "kill", "validators": [1, 2]}"#), None);
}

#[test]
fn conditions_hold_for_the_named_validator_for_just_so_long() {
    let faults = fault(r#""kind": "skew", "offset_ms": -2000"#).unwrap();
    let skew = |node, us| Schedule::new(&faults, node, Some(Timestamp::ZERO)).at(Timestamp(us)).skew_us;
    assert_eq!(
        [999_999, 1_000_000, 1_499_999, 1_500_000].map(|us| skew(VICTIM, us)),
        [0, -2_000_000, -2_000_000, 0]
    );
    assert_eq!(skew(Role::Validator.node(0), 1_000_000), 0);
}

#[test]
fn a_backdated_log_is_well_signed_and_well_chained() {
    let sample = Sample::new(1, 6);
    let records = shown(&sample, face(&sample, 1), Conditions { shift_us: -5, ..Conditions::default() });
    for pair in records.windows(2) {
        assert_eq!(pair[0].seal.verify(&sample.network), Ok(pair[1].seal.header.previous));
        assert_eq!(pair[1].seal.header.timestamp.0, Sample::EPOCH.0 - 5);
    }
}

#[test]
fn an_equivocator_forks_and_votes_for_what_it_had_refused() {
    let (sample, conditions) = (Sample::new(1, 6), Conditions { equivocates: true, ..Conditions::default() });
    let [one, other] = [1, 2].map(|client| shown(&sample, face(&sample, client), conditions)[2].seal);
    assert_ne!(one.verify(&sample.network).unwrap(), other.verify(&sample.network).unwrap());

    let (mut face, bundle) = (face(&sample, 1), BundleRoot([7; 32]));
    let vote = Some(sample.vote(1, 4, Sample::EPOCH, &Stamp { bundle, ballot: [0].into_iter().collect() }));
    face.handle(
        conditions,
        FromValidator::Answer(Box::new(Answer { bundle, vote, earlier: vec![], refusals: vec![] })),
    );
    let Some(FromValidator::Answer(answer)) = face.poll(conditions) else { panic!() };
    assert!(answer.vote.is_some_and(|vote| vote.covers(0) && vote.verify(&sample.network, &bundle).is_ok()));
}

#[test]
fn a_withholder_tells_only_some_clients() {
    let (sample, conditions) = (Sample::new(1, 6), Conditions { withholds: true, ..Conditions::default() });
    assert_eq!([1, 2].map(|client| shown(&sample, face(&sample, client), conditions).len()), [0, 3]);
}

#[test]
fn losing_power_keeps_what_was_synced_and_no_more() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FaultyDisk::over(RealDisk::open(&folder).unwrap(), || ()).unwrap();
    let file = disk.create("log").unwrap();
    file.write_at(0, b"synced bytes").and_then(|()| file.sync()).and_then(|()| disk.sync()).unwrap();
    file.write_at(7, b"and then some").and_then(|()| file.write_at(4096, b"far")).unwrap();
    file.truncate(3).unwrap();
    disk.create("nameless").and_then(|file| file.sync()).unwrap();

    disk.lose_power(tallyline_protocol::random::value()).unwrap();
    assert_eq!(std::fs::read(folder.path().join("log")).unwrap(), b"synced bytes");
    assert_eq!(disk.list().unwrap(), ["log"]);
    assert!(!folder.path().join("nameless").exists() && disk.create("late").is_err());
    assert!(file.sync().is_err() && file.write_at(0, b"late").is_err());
}

#[tokio::test]
async fn the_proxy_holds_bytes_for_as_long_as_its_faults_say_and_loses_none() {
    for (fields, least) in [(r#""kind": "cut""#, 1000), (r#""kind": "slow", "delay_ms": 300"#, 300)] {
        let bind = async || TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (front, back, start) = (bind().await, bind().await, clock::now());
        let for_s = if least == 1000 { "1" } else { "null" };
        let faults =
            Faults::parse(&format!(r#"[{{"at_s": 0, "for_s": {for_s}, "validators": [1], {fields}}}]"#));
        let mut client = TcpStream::connect(front.local_addr().unwrap()).await.unwrap();
        let schedule = Arc::new(Schedule::new(&faults.unwrap(), VICTIM, Some(start)));
        tokio::spawn(proxy::serve(front, back.local_addr().unwrap(), schedule));
        back.accept().await.unwrap().0.write_all(b"a vote").await.unwrap();

        let mut received = String::new();
        client.read_to_string(&mut received).await.unwrap();
        assert_eq!(received, "a vote");
        assert!(clock::now().since(start) >= Duration::from_millis(least), "{fields}");
    }
}
