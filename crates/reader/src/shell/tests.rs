use tallyline_protocol::Timestamp;
use tallyline_protocol::sample::Sample;

use super::checking::verify_each;

#[test]
fn verdicts_keep_the_order_of_their_records() {
    let sample = Sample::new(1, 1);
    let times = || (0..401).map(Timestamp);
    let records = times().map(|time| sample.record(0, None, time, Vec::new())).collect();
    let verdicts = verify_each(&sample.network, records);
    assert!(verdicts.into_iter().map(|verdict| verdict.unwrap().header().timestamp).eq(times()));
}
