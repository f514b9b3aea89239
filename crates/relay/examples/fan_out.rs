//! What one relay costs and adds, apart from the validators: `cargo run --release --example fan_out -- --help`.
//!
//! One machine cannot run 150 real validators at a gateway's full rate. So a child process stands in for them
//! over real TLS links: it signs each bundle unread, after a round trip of 20, 40 or 80 ms.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use tallyline_link::{Link, Listener, outbox};
use tallyline_protocol::sample::{self, Sample};
use tallyline_protocol::wire::{self, Answer, FromGateway, FromValidator, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Network, Payment, Sequence, Stamp};
use tallyline_relay::{Options, Pacing, Relay};
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEED: u64 = 1;
/// A courier with a sixteenth of the peak sends this many payments in a row to one gateway, so far apart.
const RUN: (u32, Duration) = (64, Duration::from_micros(133));

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 150)]
    validators: usize,
    /// How many of the nearest validators stop reading once the load begins.
    #[arg(long, default_value_t = 0)]
    frozen: usize,
    /// Payments a second.
    #[arg(long, default_value_t = 7500)]
    rate: u32,
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    /// The relay's runtime threads.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Cuts bundles at this fixed interval instead of adapting.
    #[arg(long)]
    fixed_ms: Option<u64>,
    /// How many gateways the network file lists.
    #[arg(long, default_value_t = 0)]
    gateways: u64,
    /// Payments come in a courier's runs, and one in a hundred alone between them.
    #[arg(long)]
    runs: bool,
    /// Validators stall at random, as on busy machines, though all keep up.
    #[arg(long)]
    jitter: bool,
    #[arg(long, hide = true)]
    stand_in: bool,
}

fn main() {
    let args = Args::parse();
    let sample = Arc::new(Sample::new(SEED, args.validators).with_gateways(args.gateways));
    let threads = if args.stand_in { 8 } else { args.threads };
    let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap();
    if args.stand_in {
        runtime.block_on(stand_in(&args, &sample));
        std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
        return;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(std::env::args().skip(1)).arg("--stand-in").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut file = sample.network.file().clone();
    for (validator, address) in
        file.validators.iter_mut().zip(BufReader::new(child.stdout.take().unwrap()).lines())
    {
        validator.address = address.unwrap();
    }
    let payments = (0..u64::from(args.rate * args.seconds)).map(|payer| sample.payment(payer + 1, 0, 0, 1));
    runtime.block_on(measure(&args, Arc::new(Network::new(file).unwrap()), payments.collect()));
    child.wait().unwrap();
}

async fn measure(args: &Args, network: Arc<Network>, payments: Vec<Payment>) {
    let fixed = |ms| Options { pacing: Pacing::Fixed, longest_interval_ms: ms, ..Options::default() };
    let relay = Relay::start(network.clone(), None, args.fixed_ms.map(fixed).unwrap_or_default());
    relay.watch_connected().wait_for(|&connected| connected == args.validators).await.unwrap();
    let numbers: HashMap<_, _> = payments.iter().map(|payment| payment.id(&network)).zip(0_usize..).collect();
    let (due, cpu_before) = (Arc::new(schedule(args, Instant::now())), cpu_seconds());

    let (submitter, mut replies) = relay.session();
    let times = due.clone();
    tokio::spawn(async move {
        let mut sent = 0;
        while sent < payments.len() {
            sleep_until(times[sent]).await;
            let reached = times.partition_point(|&due| due <= Instant::now());
            submitter.submit(payments[sent..reached].to_vec()).await;
            sent = reached;
        }
    });
    let (mut latencies, mut failed, mut batches) = (Vec::new(), 0, 0);
    while latencies.len() + failed < numbers.len() {
        match replies.next().await.unwrap() {
            FromGateway::Failed(failures) => failed += failures.len(),
            FromGateway::Receipts(batch) => {
                // A gateway would have to.
                std::hint::black_box(wire::encode(&batch));
                latencies.extend(batch.entries.iter().map(|entry| due[numbers[&entry.id]].elapsed()));
                batches += 1;
            }
        }
    }
    let cores = (cpu_seconds() - cpu_before) / f64::from(args.seconds);
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let (rate, bundles) = (args.rate, f64::from(batches) / f64::from(args.seconds));
    println!(
        "{rate}/s: {failed} failed, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, {bundles:.1} bundles/s, {cores:.3} cores"
    );
}

/// When each payment is due, in order.
fn schedule(args: &Args, start: Instant) -> Vec<Instant> {
    let evenly = |number: u32| start + Duration::from_secs(number.into()) / args.rate;
    let (count, (run, apart)) = (args.rate * args.seconds, RUN);
    if !args.runs {
        return (0..count).map(evenly).collect();
    }
    let (alone, in_runs) = (count / 100, count - count / 100);
    let of_a_run = |number: u32| evenly(number / run * run * 100 / 99) + apart * (number % run);
    let mut due: Vec<_> = (0..in_runs).map(of_a_run).collect();
    due.extend((0..alone).map(|_| evenly(rand::random_range(0..count))));
    due.sort();
    due
}

/// This process's user and system time, which Linux gives in hundredths of a second.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

async fn stand_in(args: &Args, sample: &Arc<Sample>) {
    for index in 0..args.validators {
        let key = sample::key(SEED, "validator-link", index as u64);
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key, MAX_FRAME_BYTES).await.unwrap();
        println!("{}", listener.local_addr());
        let (sample, frozen) = (sample.clone(), index < args.frozen);
        let round_trip = Duration::from_millis([20, 40, 80][3 * index / args.validators]);
        let delay = Delay::new(round_trip, args.jitter, index);
        tokio::spawn(
            async move { answer(listener.accept().await, sample, index as u16, delay, frozen).await },
        );
    }
}

async fn answer(link: Link, sample: Arc<Sample>, index: u16, mut delay: Delay, frozen: bool) {
    let (mut receiver, mut sender) = link.split();
    sender.send(&FromValidator::Welcome { first: Sequence(0), next: Sequence(0) }).await.unwrap();
    let (outbox, drain) = outbox(MAX_FRAME_BYTES);
    tokio::spawn(drain.run(sender));
    if frozen {
        return std::future::pending().await;
    }
    while let Ok(message) = receiver.next().await {
        let ToValidator::Submit(bundle, _) = message else { continue };
        let (outbox, elapsed) = (outbox.clone(), sleep_until(delay.answer_at()));
        let vote =
            Some(sample.vote(index, 0, Sample::EPOCH, &Stamp { bundle, exclusions: Default::default() }));
        let answer = Answer { bundle, vote, earlier: Vec::new(), refusals: Vec::new() };
        tokio::spawn(async move {
            elapsed.await;
            outbox.try_push(wire::encode(&FromValidator::Answer(Box::new(answer))))
        });
    }
}

/// How long one stand-in takes to answer.
struct Delay {
    round_trip: Duration,
    /// The most time between the starts of two stalls, and the longest stall, in milliseconds.
    stalls_ms: Option<(u64, u64)>,
    next_stall: Instant,
    free_at: Instant,
}

impl Delay {
    /// With jitter, every seventh is on a starved machine.
    fn new(round_trip: Duration, jitter: bool, index: usize) -> Self {
        let stalls_ms = jitter.then_some(if index.is_multiple_of(7) { (200, 350) } else { (100, 100) });
        let work = Duration::from_millis(if jitter { 18 } else { 0 });
        Self { round_trip: round_trip + work, stalls_ms, next_stall: Instant::now(), free_at: Instant::now() }
    }

    fn answer_at(&mut self) -> Instant {
        let (now, up_to) = (Instant::now(), |most| Duration::from_millis(rand::random_range(1..=most)));
        while let Some((apart, longest)) = self.stalls_ms.filter(|_| self.next_stall <= now) {
            self.free_at = self.free_at.max(self.next_stall + up_to(longest));
            self.next_stall += up_to(apart);
        }
        self.free_at.max(now) + self.round_trip
    }
}
