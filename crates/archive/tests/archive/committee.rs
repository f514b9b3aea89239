//! Scripted validators on real links. They stamp exactly what they are told to, so any split or lie can be staged.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, LazyLock};

use tallyline_archive::Config;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, Gap, Network, NetworkFile, Payment, ServiceInfo, Stamp};
use tallyline_service::{Clock, HttpConfig, NodeKeys, SystemClock};
use tallyline_stand_in::{Bodies, Served, Signer, Validator};

const SEED: u64 = 7;

pub struct Committee {
    pub sample: Sample,
    pub logs: Vec<Arc<Served>>,
    /// The archives' config files.
    pub configs: Vec<PathBuf>,
    bodies: Bodies,
}

impl Committee {
    /// Starts the validators, and writes the network file and each archive's keys and config into `folder`.
    pub async fn start(folder: &Path, validators: usize, archives: usize, checkpoint_kib: u64) -> Arc<Self> {
        let (mut sample, listeners) = tallyline_stand_in::listen(SEED, validators).await;
        let (configs, infos) = (0..archives).map(|index| configure(folder, index, checkpoint_kib)).unzip();
        let file = NetworkFile { archives: infos, ..sample.network.file().clone() };
        sample.network = Network::new(file).unwrap();
        std::fs::write(folder.join("network.toml"), sample.network.to_toml()).unwrap();

        let (bodies, mut logs) = (Bodies::default(), Vec::new());
        for (signer, listener) in Signer::all(&sample).zip(listeners) {
            let log = Served::new(signer, &bodies);
            logs.push(log.clone());
            tokio::spawn(async move {
                loop {
                    tokio::spawn(log.clone().serve(listener.accept().await));
                }
            });
        }
        Arc::new(Self { sample, logs, configs, bodies })
    }

    pub fn url(&self, archive: usize) -> &str {
        &self.sample.network.file().archives[archive].http
    }

    /// Makes a bundle that every validator can serve.
    pub fn bundle(&self, payments: Vec<Payment>) -> Bundle {
        let bundle = Bundle::new(&self.sample.network, payments);
        self.bodies.add(&bundle);
        bundle
    }

    #[allow(dead_code, reason = "the benchmark shares this file, and has no use for it")]
    pub fn forget_bodies(&self) {
        self.bodies.forget();
    }

    pub fn seal(&self, validator: u16, stamps: Vec<Stamp>) {
        self.logs[usize::from(validator)].seal(SystemClock.now(), stamps);
    }

    /// Seals a heartbeat that declares all the time since the last seal a gap.
    #[allow(dead_code, reason = "the benchmark shares this file, and has no use for it")]
    pub fn declare_gap(&self, validator: u16) -> Gap {
        self.logs[usize::from(validator)].append(SystemClock.now(), Validator::wake)
    }
}

fn configure(folder: &Path, index: usize, checkpoint_kib: u64) -> (PathBuf, ServiceInfo) {
    let (name, keys) = (format!("archive-{index}"), NodeKeys::generate());
    let config = Config {
        network: folder.join("network.toml"),
        keys: folder.join(format!("{name}.key")),
        data: folder.join(&name),
        listen: free_port(),
        http: HttpConfig { requests_per_second: 0, ..HttpConfig::new(free_port()) },
        skip_lost_history: Default::default(),
        checkpoint_kib,
        period_kib: tallyline_archive::DEFAULT_PERIOD_KIB,
        cold: None,
        local_periods_mib: tallyline_archive::DEFAULT_LOCAL_PERIODS_MIB,
    };
    keys.save(&config.keys).unwrap();
    let path = folder.join(format!("{name}.toml"));
    std::fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    let (address, http) = (config.listen.to_string(), format!("http://{}", config.http.listen));
    (path, ServiceInfo { name, link_key: keys.link.public(), address, http })
}

/// Below the range from which the system picks, so that nothing takes it while its archive is down, and on a loopback
/// address of this process's own, so that no two tests share one.
pub fn free_port() -> SocketAddr {
    static NEXT: LazyLock<AtomicU16> =
        LazyLock::new(|| AtomicU16::new(tallyline_protocol::random::within(10_000..30_000)));
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let ports = std::iter::repeat_with(|| {
        SocketAddr::from(([127, 128 + high, middle, low], NEXT.fetch_add(1, Ordering::Relaxed)))
    });
    ports.take(1000).find(|address| TcpListener::bind(address).is_ok()).unwrap()
}
