//! Merchants' tills with a stopwatch. Each follows its account on streams of its own, with the code of the product's till.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use parking_lot::Mutex;
use tallyline_protocol::{Fit, PaymentRequest, RequestReference};
use tallyline_wallet::Watch;

use super::onward::{Onward, Takings};
use crate::clock::{self, second_of};
use crate::report::{Heard, Timed, TimedSale};
use crate::workload::Kind;

/// A merchant spends its takings after one in so many of the payments that tills hear of.
const SPEND_ONE_IN: u64 = 100;
const PROBE_EVERY: Duration = Duration::from_millis(10);

/// Counts and times the fleet's honest payments to one merchant, for ever. Several tills share `heard`.
pub async fn serve(
    mut watch: Watch,
    first_node: Option<usize>,
    takings: Takings,
    onward: Arc<Onward>,
    heard: Arc<Mutex<Heard>>,
) {
    let (account, secret) = (takings.account, PaymentRequest::secret(&takings.key));
    let takings = Arc::new(tokio::sync::Mutex::new(takings));
    let (mut seen, mut received) = (HashSet::default(), 0u64);
    loop {
        let parcel = watch.next_payments().await;
        let (now, mut heard) = (clock::now(), heard.lock());
        for (confirmation, payment) in parcel.iter().filter(|(it, _)| seen.insert(it.id())) {
            let terms = &payment.terms;
            if !Kind::of(&terms.reference).is_some_and(Kind::is_honest) {
                continue;
            }
            let is_right = Fit::of(&secret, &account, terms) == Fit::Right;
            if !is_right && RequestReference::parse(&terms.reference).is_some() {
                // A real till would not say paid, so it counts as a payment that was never heard of.
                continue;
            }
            heard.requests_paid += u64::from(is_right);
            heard.payments.insert(confirmation.id());
            heard.waits.entry(second_of(terms.issued_at)).or_default().record(now.since(terms.issued_at));
            heard.after_votes.record(now.since(confirmation.timestamp()));
            let timed = Timed::of(confirmation.id(), now);
            heard.timed.extend(timed.map(|it| TimedSale(it, confirmation.timestamp(), first_node)));
            received += terms.amount.0;
            if heard.payments.count % SPEND_ONE_IN == 1
                && let Ok(takings) = takings.clone().try_lock_owned()
            {
                onward.spend(takings, received, terms.issued_at);
            }
        }
    }
}

/// Tells `record`, again and again, how late this runtime's threads wake a task.
pub async fn probe(record: impl Fn(Duration)) {
    loop {
        let due = Instant::now() + PROBE_EVERY;
        tokio::time::sleep_until(due.into()).await;
        record(due.elapsed());
    }
}
