//! What a full reader costs at peak: 150 validators, 120,000 payments and 18 million votes a second.
//!
//! ```sh
//! cargo run --release -p tallyline-reader --example peak -- [SECONDS] [SCENARIO]
//! ```
//!
//! The reader's core is the real one, fed encoded frames, and only its CPU time is counted. The network is a
//! model in virtual time, so sockets and TLS are left out, and latencies are what the core's decisions would
//! give on a machine that takes no time to make them.

mod network;

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Timestamp, wire};
use tallyline_reader::{Core, Event, Options};

use crate::network::{Lie, Model, PAYMENTS_PER_S, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TURN: Duration = Duration::from_millis(2);
const SCENARIOS: [Scenario; 4] = [
    Scenario { name: "ordinary", bundle_payments: 48, lie: None },
    // 800 payments a second each, bundled for 25 ms.
    Scenario { name: "150-gateways", bundle_payments: 20, lie: None },
    Scenario { name: "29-excluding", bundle_payments: 48, lie: Some(Lie::Exclude) },
    Scenario { name: "29-withholding", bundle_payments: 48, lie: Some(Lie::Withhold) },
];

#[derive(Default)]
struct Figures {
    cpu: Duration,
    slowest_turn: Duration,
    bytes: usize,
    latencies: Vec<Duration>,
    lags: Vec<Duration>,
}

fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is positive")
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let seconds = arguments.next().map_or(30, |text| text.parse().expect("SECONDS is a number"));
    let only = arguments.next();
    println!("scenario        cores  MB/s  p99 ms  max ms  lag p99 ms  slowest turn ms  peak RSS MiB");
    for scenario in SCENARIOS.into_iter().filter(|each| only.as_ref().is_none_or(|name| name == each.name)) {
        run(scenario, Duration::from_secs(seconds)).print(scenario.name, seconds as f64);
    }
}

fn run(scenario: Scenario, length: Duration) -> Figures {
    let sample = Sample::new(1, 150);
    let (mut now, end) = (Sample::EPOCH, Sample::EPOCH + Duration::from_secs(1) + length);
    let mut core = Core::new(Arc::new(sample.network.clone()), &Options::default(), now);
    sample.network.validators().for_each(|(validator, _)| core.follower.handle_connected(validator, now));
    let mut model = Model::new(sample, scenario, end - length..end);
    let mut figures = Figures::default();
    while now < end + Duration::from_secs(1) {
        now = now + TURN;
        let frames = model.advance(now);
        let started = cpu_time();
        for (validator, frame) in frames {
            figures.bytes += frame.len() + 4;
            core.follower.handle_message(validator, wire::decode(&frame).expect("we encoded it"), now);
        }
        core.handle_timeout(now);
        std::iter::from_fn(|| core.view.poll_event()).for_each(|event| figures.count(&event, now));
        let took = cpu_time() - started;
        (figures.cpu, figures.slowest_turn) = (figures.cpu + took, figures.slowest_turn.max(took));
        if model.is_loaded(now) {
            figures.lags.push(now.since(core.view.past_perfect()));
        }
        while let Some((validator, message)) = core.follower.poll_transmit() {
            model.handle(validator, message, now);
        }
    }
    assert_eq!(
        figures.latencies.len() as u64,
        PAYMENTS_PER_S * length.as_secs(),
        "every payment is confirmed"
    );
    figures
}

impl Figures {
    fn count(&mut self, event: &Event, now: Timestamp) {
        if let Event::Confirmed(seen, timing) = event {
            assert!(!timing.historical, "the horizon stays behind the traffic");
            self.latencies.push(now.since(seen.payment().terms.issued_at));
        }
    }

    fn print(mut self, name: &str, seconds: f64) {
        self.latencies.sort_unstable();
        self.lags.sort_unstable();
        let at = |sorted: &[Duration], percent: usize| sorted[(sorted.len() - 1) * percent / 100].as_millis();
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
        println!(
            "{name:<15} {:>5.2} {:>5.1} {:>7} {:>7} {:>11} {:>16} {:>13}",
            self.cpu.as_secs_f64() / seconds,
            self.bytes as f64 / 1e6 / seconds,
            at(&self.latencies, 99),
            at(&self.latencies, 100),
            at(&self.lags, 99),
            self.slowest_turn.as_millis(),
            peak.and_then(|kib| kib.parse::<u64>().ok()).unwrap_or_default() / 1024,
        );
    }
}
