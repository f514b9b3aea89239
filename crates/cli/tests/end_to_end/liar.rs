//! A scripted validator that takes a real one's place, and shows one log to the archives and another to strangers.

use std::sync::Arc;

use tallyline_devnet::Role;
use tallyline_link::Listener;
use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{
    Bundle, BundleRoot, LostBody, Network, PaymentId, SecretKey, Sequence, Stamp, Timestamp, ValidatorIndex,
    Vote,
};
use tallyline_service::{Clock, SystemClock};
use tokio::runtime::Runtime;

use crate::rig::Rig;
use crate::scripted::{Bodies, Log};

pub const LIAR: ValidatorIndex = ValidatorIndex(5);

/// It lies until it is dropped.
pub struct Liar {
    network: Arc<Network>,
    key: SecretKey,
    /// What strangers are shown, and what the archives are.
    logs: [Arc<Log>; 2],
    bodies: Bodies,
    _runtime: Runtime,
}

impl Liar {
    /// The archives start again from nothing, so that they have seen none of the real validator's log.
    pub fn start(rig: &mut Rig, to_archives: &[Bundle], to_strangers: &[Bundle]) -> Self {
        let id = Role::Validator.node(LIAR.as_usize());
        rig.processes.kill(id).unwrap();
        rig.kill(Role::Archive, 0..2);
        rig.wipe(Role::Archive, 0..2);
        let (keys, network) = (rig.devnet.keys(id).unwrap(), rig.devnet.network().clone());
        let (key, bodies, runtime) = (keys.signing, Bodies::default(), Runtime::new().unwrap());
        let logs = [to_strangers, to_archives].map(|bundles| log(&network, &key, &bodies, bundles));
        let listener =
            runtime.block_on(Listener::bind(rig.node(id).listen, &keys.link, MAX_FRAME_BYTES)).unwrap();
        let served = logs.clone();
        runtime.spawn(async move {
            loop {
                let link = listener.accept().await;
                tokio::spawn(served[usize::from(link.peer().is_some())].clone().serve(link));
            }
        });
        rig.restart(Role::Archive, 0..2);
        rig.wait_ready();
        Self { network, key, logs, bodies, _runtime: runtime }
    }

    /// A vote that is in neither log.
    pub fn hidden_vote(&self, bundle: &Bundle) -> Vote {
        Vote::sign(&self.network, &self.key, (LIAR, Sequence(1000), SystemClock.now()), &stamp(bundle))
    }

    /// Stamps these roots under one new seal in both logs, and says that it has lost each, which held these ids at this time.
    pub fn lose(&self, losses: &[(BundleRoot, Vec<PaymentId>, Timestamp)]) {
        let now = SystemClock.now();
        for log in &self.logs {
            let sequence = Sequence(log.state.lock().next());
            for (bundle, ids, timestamp) in losses.iter().cloned() {
                let lost = LostBody { validator: LIAR, sequence, timestamp, bundle, ids };
                log.state.lock().losses.push(lost.sign(&self.network, &self.key));
            }
            let stamps = losses.iter().map(|&(bundle, ..)| Stamp { bundle, exclusions: Default::default() });
            log.append(now, stamps.collect(), false);
        }
    }

    /// Gives this body from now on, and no notice for it.
    pub fn find(&self, bundle: &Bundle) {
        self.bodies.add(bundle);
        self.logs.iter().for_each(|log| log.state.lock().losses.retain(|it| it.lost.bundle != bundle.root()));
    }
}

/// One seal for each bundle, and then a heartbeat, all at the dawn of time.
fn log(network: &Network, key: &SecretKey, bodies: &Bodies, bundles: &[Bundle]) -> Arc<Log> {
    let log = Log::new(network, LIAR, key, bodies);
    for bundle in bundles {
        bodies.add(bundle);
        log.append(Timestamp::ZERO, vec![stamp(bundle)], false);
    }
    log.append(Timestamp::ZERO, Vec::new(), false);
    log
}

fn stamp(bundle: &Bundle) -> Stamp {
    Stamp { bundle: bundle.root(), exclusions: Default::default() }
}
