//! A courier and gateways that can send only so much, in virtual time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    BatchEntry, BatchPlace, Bundle, Certificate, Payment, ReceiptBatch, Timestamp, VerifiedBatch,
};
use tallyline_wallet::{CourierOptions, Dispatcher, Submission};

const GATEWAYS: usize = 16;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const LOAD_MS: u64 = 12_000;

struct Load {
    /// Payments a millisecond that name gateway 0, and that name gateway 1.
    per_ms: [usize; 2],
    /// What a payment takes of gateway 0's link. The others' are ample.
    cost_us: u64,
    /// How much slower all validators are after the first second.
    slowdown_ms: u64,
    /// How often payments are submitted, and how often gateways cut a bundle.
    burst_ms: u64,
    bundle_ms: u64,
}

#[derive(Debug)]
struct Figures {
    p99_ms: u64,
    hedges: u64,
    /// The percentage of what named gateway 0 that it was sent.
    kept_percent: usize,
}

#[derive(Default)]
struct Gateway {
    waiting: Vec<Payment>,
    free_at: Timestamp,
    flying: VecDeque<(Timestamp, Vec<Payment>)>,
    taken: usize,
}

impl Load {
    fn new(per_ms: [usize; 2], cost_us: u64) -> Self {
        Self { per_ms, cost_us, slowdown_ms: 0, burst_ms: 1, bundle_ms: 8 }
    }

    fn run(&self) -> Figures {
        let sample = Sample::new(1, 6);
        let mut courier =
            Dispatcher::new(Arc::new(sample.network.clone()), GATEWAYS, CourierOptions::default());
        (0..GATEWAYS).for_each(|route| courier.handle_connected(Sample::EPOCH, route));
        let mut gateways: Vec<Gateway> = (0..GATEWAYS).map(|_| Gateway::default()).collect();
        let (mut payment, mut took_ms) = (sample.payment(0, 1, 0, 1), Vec::new());
        for ms in 0..LOAD_MS + 2000 {
            let now = Sample::EPOCH + Duration::from_millis(ms);
            let burst = if ms < LOAD_MS && ms % self.burst_ms == 0 { self.burst_ms as usize } else { 0 };
            for via in (0..2).flat_map(|via| vec![Some(via); burst * self.per_ms[via]]) {
                payment.terms.offset.0 += 1;
                courier.handle_submission(
                    now,
                    payment.id(&sample.network),
                    Submission { payment, tag: ms, via },
                );
            }
            courier.handle_timeout(now);
            while let Some((route, payments)) = courier.poll_send() {
                gateways[route].waiting.extend(payments);
            }
            for (route, gateway) in gateways.iter_mut().enumerate() {
                if ms % self.bundle_ms == 0 && !gateway.waiting.is_empty() {
                    let slowdown = Duration::from_millis(if ms > 1000 { self.slowdown_ms } else { 0 });
                    gateway.send(now, if route == 0 { self.cost_us } else { 0 }, ROUND_TRIP + slowdown);
                }
                while let Some((_, payments)) = gateway.flying.pop_front_if(|(at, _)| *at <= now) {
                    courier.handle_receipts(now, route, &receipts(&sample, payments));
                }
            }
            took_ms.extend(courier.poll_deliveries().iter().map(|delivery| ms - delivery.tag));
        }
        assert_eq!(courier.counts().in_flight, 0);
        took_ms.sort_unstable();
        Figures {
            p99_ms: took_ms[took_ms.len() * 99 / 100],
            hedges: courier.counts().hedges,
            kept_percent: 100 * gateways[0].taken / (self.per_ms[0] * LOAD_MS as usize),
        }
    }
}

impl Gateway {
    fn send(&mut self, now: Timestamp, cost_us: u64, round_trip: Duration) {
        self.taken += self.waiting.len();
        self.free_at = self.free_at.max(now) + Duration::from_micros(cost_us * self.waiting.len() as u64);
        self.flying.push_back((self.free_at + round_trip, std::mem::take(&mut self.waiting)));
    }
}

fn receipts(sample: &Sample, payments: Vec<Payment>) -> Arc<VerifiedBatch> {
    let bundle = Bundle::new(&sample.network, payments);
    let votes = sample.receipt(&bundle, 0).0.parts.remove(0).votes;
    let entry = |(index, &id)| BatchEntry {
        id,
        places: vec![BatchPlace { certificate: 0, place: bundle.place(index) }],
    };
    let batch = ReceiptBatch {
        certificates: vec![Certificate { bundle: bundle.root(), votes }],
        entries: bundle.ids().iter().enumerate().map(entry).collect(),
    };
    Arc::new(batch.verify(&sample.network).unwrap())
}

#[test]
fn a_gateway_that_keeps_up_keeps_all_its_payments() {
    let figures = Load::new([1, 5], 900).run();
    assert_eq!((figures.kept_percent, figures.hedges), (100, 0));
}

#[test]
fn a_crowded_gateway_is_eased_before_anything_needs_a_hedge() {
    // It is the courier's only gateway in the second case, so there is nothing yet to compare it with.
    for (per_ms, cost_us, limit_ms) in [([1, 5], 1200, 160), ([2, 0], 600, 220)] {
        let figures = Load::new(per_ms, cost_us).run();
        assert!(
            figures.p99_ms <= limit_ms && figures.hedges == 0 && figures.kept_percent >= 50,
            "{figures:?}"
        );
    }
}

#[test]
fn a_gateway_with_four_times_what_it_can_send_delays_few() {
    let figures = Load::new([1, 5], 4000).run();
    assert!(figures.p99_ms <= 200 && figures.hedges < 720, "{figures:?}");
}

#[test]
fn waiting_for_a_small_gateways_bundle_is_not_crowding() {
    let figures = Load { burst_ms: 80, bundle_ms: 75, ..Load::new([1, 0], 0) }.run();
    assert_eq!((figures.kept_percent, figures.hedges), (100, 0));
}

#[test]
fn slow_validators_do_not_drive_traffic_from_its_gateway() {
    let figures = Load { slowdown_ms: 100, ..Load::new([2, 0], 0) }.run();
    assert!(figures.kept_percent >= 90, "{figures:?}");
}
