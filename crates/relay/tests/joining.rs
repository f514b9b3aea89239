//! A payment that comes again while the relay has it in hand.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::ValidatorIndex;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::Attempt;
use tallyline_relay::{Client, Dispatcher, Origin, Output};

/// The validators say nothing, so the window closes. Then a payment comes as each of these attempts, 50 ms apart. Returns when it
/// is refused, in ms from the first.
fn refused_at_ms(attempts: &[Attempt]) -> Vec<u64> {
    let sample = Sample::new(1, 6);
    let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
    (0..6).for_each(|validator| relay.handle_connected(Sample::EPOCH, ValidatorIndex(validator)));
    let client = Client { session: 1, origin: Origin(1) };
    relay.handle_submit(Sample::EPOCH, client, Attempt::First, vec![sample.payment(0, 1, 0, 1)]);
    let job = relay.poll_job(Sample::EPOCH).unwrap();
    relay.handle_done(Sample::EPOCH, job.run(&sample.network));

    let (mut attempts, mut refused_at_ms) = (attempts.iter(), Vec::new());
    for at_ms in (0..1000).step_by(10) {
        let now = Sample::EPOCH + Duration::from_millis(2000 + at_ms);
        if at_ms % 50 == 0
            && let Some(&attempt) = attempts.next()
        {
            relay.handle_submit(now, client, attempt, vec![sample.payment(0, 1, 1, 1)]);
        }
        relay.handle_timeout(now);
        assert!(relay.poll_job(now).is_none());
        let outputs = std::iter::from_fn(|| relay.poll_output());
        refused_at_ms.extend(outputs.filter(|output| matches!(output, Output::Reply(..))).map(|_| at_ms));
    }
    refused_at_ms
}

#[test]
fn a_first_attempt_is_not_shed_with_the_copy_that_it_has_joined() {
    use Attempt::{Backlog, First, Retry};
    assert_eq!(refused_at_ms(&[Retry, Retry]), [130]);
    assert_eq!(refused_at_ms(&[First, First]), [330]);
    assert_eq!(refused_at_ms(&[Retry, First]), [460]);
    assert_eq!(refused_at_ms(&[Backlog, First, Retry, First, First]), [460]);
}
