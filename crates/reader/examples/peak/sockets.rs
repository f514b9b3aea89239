//! A whole reader in real time, with the model's frames carried over TLS on the loopback interface.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyline_link::{Listener, Outbox, outbox};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{Network, Timestamp, ValidatorIndex};
use tallyline_reader::{Options, Reader};
use tokio::runtime::{Builder, Runtime};

use crate::figures::Figures;
use crate::network::{Frame, MARGIN, Model, START};
use crate::scenario::{PAUSE, Scenario, Trouble};

/// How much of a log may wait for its socket.
const QUEUED_LOG_BYTES: usize = 128 << 10;
const STAND_IN: &str = "stand-in";
/// The one worker of the reader's runtime, which makes its decisions.
const SERIAL: &str = "serial";

/// A message from the reader, and the way back on its connection.
type Request = (ValidatorIndex, ToValidator, Outbox);

/// The model's time, running in real time from [`Sample::EPOCH`].
#[derive(Clone, Copy)]
struct Clock(Instant);

impl Clock {
    fn now(self) -> Timestamp {
        Sample::EPOCH + self.0.elapsed()
    }
}

pub fn run(scenario: Scenario, length: Duration) -> Figures {
    tallyline_service::raise_descriptor_limit();
    let (stand_ins, readers) = (runtime(STAND_IN, 3), runtime(SERIAL, 1));
    let (requests, requested) = mpsc::channel();
    let sample = stand_ins.block_on(listen(scenario, requests));
    let network = Arc::new(sample.network.clone());
    let model = Model::new(sample, scenario, length);
    let clock = Clock(Instant::now());
    // The model is handed back, so that its memory is not freed before the reader's is measured.
    let _served = stand_ins.spawn_blocking(move || serve(model, &requested, clock, START + length + MARGIN));
    readers.block_on(measure(network, scenario, clock, Figures::new(length)))
}

fn runtime(name: &str, workers: usize) -> Runtime {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(workers)
        .enable_all()
        .build()
        .expect("threads")
}

async fn measure(network: Arc<Network>, scenario: Scenario, clock: Clock, mut figures: Figures) -> Figures {
    let cpu_before = cpu_time(|name| name != STAND_IN);
    let mut reader = Reader::start(network, Options::default());
    let mut ticks = tokio::time::interval(Duration::from_millis(10));
    let mut pause_at = scenario.has(Trouble::Paused).then_some(figures.load.start + PAUSE.start);
    while clock.now() < figures.load.end + MARGIN {
        tokio::select! {
            Ok(events) = reader.next() => {
                let now = clock.now();
                events.iter().for_each(|event| figures.count(event, now));
            }
            _ = ticks.tick() => figures.sample_lag(clock.now()),
        }
        if pause_at.take_if(|at| *at <= clock.now()).is_some() {
            reader.ask(|_| std::thread::sleep(PAUSE.end - PAUSE.start)).await;
        }
    }
    figures.cpu = cpu_time(|name| name != STAND_IN).saturating_sub(cpu_before);
    (figures.serial_cpu, figures.bytes) = (cpu_time(|name| name == SERIAL), reader.bytes_received());
    figures.finish()
}

/// The CPU time of the living threads with these names.
fn cpu_time(counts: impl Fn(&str) -> bool) -> Duration {
    let time = |thread: std::fs::DirEntry| {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|name| counts(name.trim()))?;
        read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    std::fs::read_dir("/proc/self/task").expect("this is Linux").flatten().filter_map(time).sum()
}

/// A sample network whose validators' addresses are listened on.
async fn listen(scenario: Scenario, requests: mpsc::Sender<Request>) -> Sample {
    let (sample, listeners) = tallyline_stand_in::listen(1, scenario.validators.into()).await;
    for (index, listener) in (0..).zip(listeners) {
        tokio::spawn(accept(ValidatorIndex(index), listener, requests.clone()));
    }
    sample
}

async fn accept(validator: ValidatorIndex, listener: Listener, requests: mpsc::Sender<Request>) {
    loop {
        let (mut incoming, outgoing) = listener.accept().await.split();
        let ((back, drain), requests) = (outbox(64 << 20), requests.clone());
        tokio::spawn(drain.run(outgoing));
        tokio::spawn(async move {
            while let Ok(message) = incoming.next().await {
                _ = requests.send((validator, message, back.clone()));
            }
        });
    }
}

fn serve(mut model: Model, requested: &mpsc::Receiver<Request>, clock: Clock, until: Timestamp) -> Model {
    // By validator: the connection for bodies, and the log's.
    let mut links: Vec<[Option<Outbox>; 2]> = vec![[None, None]; model.validators()];
    let mut greeted: Vec<Vec<Outbox>> = vec![Vec::new(); model.validators()];
    while clock.now() < until {
        std::thread::sleep(Duration::from_micros(200));
        let now = clock.now();
        for (validator, message, back) in requested.try_iter() {
            let [bodies, log] = &mut links[validator.as_usize()];
            match message {
                ToValidator::Follow(_) => *log = Some(back),
                ToValidator::GetBodies(_) => *bodies = Some(back),
                // Either greeting may come first, so each is welcomed on its own connection.
                ToValidator::Greeting(_) => greeted[validator.as_usize()].push(back),
                _ => {}
            }
            model.handle(validator, message, now);
        }
        for Frame { validator, is_welcome, bytes } in model.advance(now) {
            let at = validator.as_usize();
            let link = if is_welcome { greeted[at].pop() } else { links[at][0].clone() };
            _ = link.map(|link| link.try_push(bytes));
        }
        for (validator, [_, log]) in (0..).map(ValidatorIndex).zip(&links) {
            let Some(log) = log else { continue };
            let push =
                |bytes: &Bytes| log.queued_bytes() < QUEUED_LOG_BYTES && log.try_push(bytes.clone()).is_ok();
            model.stream(validator, now, push);
        }
    }
    model
}
