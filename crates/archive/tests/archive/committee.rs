//! Scripted validators on real links. They stamp exactly what they are told to, so any split or lie can be staged.

use std::collections::{HashMap, VecDeque};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tallyline_archive::{Config, Tuning};
use tallyline_link::{Link, Listener, Result, Sender};
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::wire::{self, FromValidator, MAX_FRAME_BYTES, Start, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Gap, Network, Payment, Record, SealHeader, Sequence, ServiceInfo, Stamp,
    Timestamp,
};
use tallyline_service::{Clock, HttpConfig, NodeKeys, SystemClock};
use tokio::sync::watch;

const SEED: u64 = 7;
const MAX_BODIES: usize = 100_000;

pub struct Committee {
    pub sample: Sample,
    pub logs: Vec<Log>,
    /// The archives' config files.
    pub configs: Vec<PathBuf>,
    bodies: RwLock<(HashMap<BundleRoot, Body>, VecDeque<BundleRoot>)>,
}

#[derive(Default)]
pub struct Log {
    pub state: Mutex<LogState>,
    grown: watch::Sender<()>,
}

#[derive(Default)]
pub struct LogState {
    first: u64,
    frames: VecDeque<Bytes>,
    pub last: Option<Record>,
    /// The highest acknowledgement from any archive.
    pub archived: u64,
    pub submitted: Vec<BundleRoot>,
    /// Whether it hangs up on new clients.
    pub away: bool,
}

impl LogState {
    pub fn next(&self) -> u64 {
        self.first + self.frames.len() as u64
    }

    /// Drops what has been acknowledged.
    pub fn prune(&mut self) {
        self.frames.drain(..(self.archived - self.first) as usize);
        self.first = self.archived;
    }
}

impl Committee {
    /// Starts the validators, and writes the network file and each archive's keys and config into `folder`.
    pub async fn start(folder: &Path, validators: usize, archives: usize, tuning: Tuning) -> Arc<Self> {
        let mut sample = Sample::new(SEED, validators);
        let (mut file, mut listeners) = (sample.network.file().clone(), Vec::new());
        for (index, info) in (0..).zip(&mut file.validators) {
            let (any, link) = (([127, 0, 0, 1], 0).into(), key(SEED, "validator-link", index));
            let listener = Listener::bind(any, &link, MAX_FRAME_BYTES).await.unwrap();
            info.address = listener.local_addr().to_string();
            listeners.push(listener);
        }
        let (configs, infos) = (0..archives).map(|index| configure(folder, index, tuning)).unzip();
        file.archives = infos;
        sample.network = Network::new(file).unwrap();
        std::fs::write(folder.join("network.toml"), sample.network.to_toml()).unwrap();

        let logs = (0..validators).map(|_| Log::default()).collect();
        let committee = Arc::new(Self { sample, logs, configs, bodies: RwLock::default() });
        for (validator, listener) in listeners.into_iter().enumerate() {
            let committee = committee.clone();
            tokio::spawn(async move {
                loop {
                    tokio::spawn(committee.clone().serve(validator, listener.accept().await));
                }
            });
        }
        committee
    }

    pub fn url(&self, archive: usize) -> &str {
        &self.sample.network.file().archives[archive].http
    }

    /// Makes a bundle that every validator can serve.
    pub fn bundle(&self, payments: Vec<Payment>) -> Bundle {
        let bundle = Bundle::new(&self.sample.network, payments);
        let (bodies, order) = &mut *self.bodies.write();
        bodies.insert(bundle.root(), bundle.body().clone());
        order.push_back(bundle.root());
        if order.len() > MAX_BODIES {
            bodies.remove(&order.pop_front().unwrap());
        }
        bundle
    }

    #[allow(dead_code, reason = "the benchmark shares this file, and has no use for it")]
    pub fn forget_bodies(&self) {
        self.bodies.write().0.clear();
    }

    pub fn seal(&self, validator: u16, stamps: Vec<Stamp>) {
        self.append(validator, stamps, false);
    }

    /// Seals a heartbeat that declares all the time since the last seal a gap.
    #[allow(dead_code, reason = "the benchmark shares this file, and has no use for it")]
    pub fn declare_gap(&self, validator: u16) -> Gap {
        self.append(validator, Vec::new(), true).expect("it was asked for")
    }

    fn append(&self, validator: u16, stamps: Vec<Stamp>, was_away: bool) -> Option<Gap> {
        let log = &self.logs[usize::from(validator)];
        let mut state = log.state.lock();
        let not_before = state.last.as_ref().map(|last| last.seal.header.timestamp).unwrap_or_default();
        let now = SystemClock.now().max(Timestamp(not_before.0 + 1));
        let mut record = self.sample.record(validator, state.last.as_ref(), now, stamps);
        let gap = was_away.then_some(Gap { from: not_before, to: now });
        if was_away {
            let key = &self.sample.validators[usize::from(validator)];
            record.seal = SealHeader { gap, ..record.seal.header }.sign(&self.sample.network, key);
        }
        state.frames.push_back(wire::encode(&FromValidator::Record(Box::new(record.clone()))));
        state.last = Some(record);
        log.grown.send_replace(());
        gap
    }

    async fn serve(self: Arc<Self>, validator: usize, link: Link) -> Result<()> {
        let (log, (mut requests, mut answers)) = (&self.logs[validator], link.split());
        if log.state.lock().away {
            return Ok(());
        }
        let (mut grown, mut following) = (log.grown.subscribe(), None);
        loop {
            tokio::select! {
                request = requests.next() => match request? {
                    ToValidator::Follow(Start::At(from)) => following = Some(from.0),
                    other => self.answer(log, other, &mut answers).await?,
                },
                _ = grown.changed(), if following.is_some() => {}
            }
            while let Some(next) = following {
                let frame = {
                    let state = log.state.lock();
                    next.checked_sub(state.first)
                        .map(|at| state.frames.get(at as usize).cloned())
                        .ok_or(state.first)
                };
                match frame {
                    Ok(Some(frame)) => answers.feed(&frame).await?,
                    Ok(None) => break,
                    Err(first) => answers.send(&FromValidator::Pruned(Sequence(first))).await?,
                }
                following = following.filter(|_| next >= log.state.lock().first).map(|next| next + 1);
            }
            answers.flush().await?;
        }
    }

    async fn answer(&self, log: &Log, request: ToValidator, answers: &mut Sender) -> Result<()> {
        let mut messages = Vec::new();
        match (request, &mut *log.state.lock()) {
            (ToValidator::Greeting(_), state) => {
                messages.push(FromValidator::Welcome {
                    first: Sequence(state.first),
                    next: Sequence(state.next()),
                });
            }
            (ToValidator::GetBodies(wanted), _) => {
                let bodies = &self.bodies.read().0;
                messages.extend(
                    wanted.iter().map(|(_, root)| FromValidator::Body(*root, bodies.get(root).cloned())),
                );
            }
            (ToValidator::Archived(next), state) => state.archived = state.archived.max(next.0),
            (ToValidator::Submit(root, _), state) => state.submitted.push(root),
            (ToValidator::Follow(_), _) => panic!("an archive names the record that it needs"),
        }
        for message in messages {
            answers.feed(&wire::encode(&message)).await?;
        }
        Ok(())
    }
}

fn configure(folder: &Path, index: usize, tuning: Tuning) -> (PathBuf, ServiceInfo) {
    let (name, keys) = (format!("archive-{index}"), NodeKeys::generate());
    let config = Config {
        network: folder.join("network.toml"),
        keys: folder.join(format!("{name}.key")),
        data: folder.join(&name),
        listen: free_port(),
        http: HttpConfig { requests_per_second: 0, ..HttpConfig::new(free_port()) },
        skip_lost_history: false,
        tuning,
    };
    keys.save(&config.keys).unwrap();
    let path = folder.join(format!("{name}.toml"));
    std::fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    let (address, http) = (config.listen.to_string(), format!("http://{}", config.http.listen));
    (path, ServiceInfo { name, link_key: keys.link.public(), address, http })
}

/// Below the range from which the system picks, so that nothing takes it while its archive is down, and in turn,
/// so that no two tests share one.
fn free_port() -> SocketAddr {
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| AtomicU16::new(rand::random_range(10_000..30_000)));
    let ports =
        std::iter::repeat_with(|| SocketAddr::from(([127, 0, 0, 1], NEXT.fetch_add(1, Ordering::Relaxed))));
    ports.take(1000).find(|address| TcpListener::bind(address).is_ok()).unwrap()
}
