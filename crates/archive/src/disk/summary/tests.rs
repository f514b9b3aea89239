//! The gaps that an archive shows.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BundleRoot, Gap, Record, Stamp, Timestamp};

use super::Summary;

#[derive(Clone, Copy)]
enum Kind {
    Idle,
    /// The first seal after an absence, which both declares it and stamps.
    Returning,
    Stamping,
}

/// The gaps shown for a log whose seals are made at these times.
fn shown(seals: &[(u64, Kind)]) -> Vec<(u64, u64)> {
    let sample = Sample::new(1, 6);
    let mut summary = Summary::new(&sample.network);
    let mut last: Record = sample.record(0, None, Timestamp::ZERO, Vec::new());
    summary.add_seal(&last.seal);
    for &(time, kind) in seals {
        let stamp = Stamp { bundle: BundleRoot([1; 32]), ballot: Default::default() };
        let stamps = if matches!(kind, Kind::Idle) { Vec::new() } else { vec![stamp] };
        let gap = Gap { from: last.seal.header.timestamp, to: Timestamp(time) };
        last = sample.record(0, Some(&last), Timestamp(time), stamps);
        last.seal.header.gap = (!matches!(kind, Kind::Stamping)).then_some(gap);
        summary.add_seal(&last.seal);
    }
    let log = &summary.validators[0];
    assert_eq!(log.gap_count, log.gaps.len() as u64);
    log.gaps.iter().map(|gap| (gap.from.0, gap.to.0)).collect()
}

#[test]
fn adjacent_gaps_are_joined() {
    assert_eq!(shown(&[(10, Kind::Idle), (20, Kind::Idle), (30, Kind::Returning)]), [(0, 30)]);
}

#[test]
fn gaps_are_not_joined_across_a_stamp() {
    assert_eq!(shown(&[(10, Kind::Returning), (20, Kind::Idle), (30, Kind::Idle)]), [(0, 10), (10, 30)]);
    // A clock that stands still puts the stamp at the very end of the first gap.
    assert_eq!(shown(&[(10, Kind::Idle), (10, Kind::Stamping), (20, Kind::Idle)]), [(0, 10), (10, 20)]);
}
