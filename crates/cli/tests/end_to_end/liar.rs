//! A scripted validator that takes a real one's place, and shows one log to the archives and another to strangers.

use std::sync::Arc;

use tallyline_devnet::Role;
use tallyline_link::Listener;
use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{
    Bundle, BundleRoot, LostBody, PaymentId, Sequence, Stamp, Timestamp, ValidatorIndex, Vote,
};
use tallyline_service::{Clock, SystemClock};
use tallyline_stand_in::{Bodies, Served, Signer};
use tokio::runtime::Runtime;

use crate::rig::Rig;

pub const LIAR: ValidatorIndex = ValidatorIndex(5);

/// It lies until it is dropped.
pub struct Liar {
    signer: Signer,
    /// What strangers are shown, and what the archives are.
    logs: [Arc<Served>; 2],
    bodies: Bodies,
    _runtime: Runtime,
}

impl Liar {
    /// The archives start again from nothing, so that they have seen none of the real validator's log.
    pub fn start(rig: &mut Rig, to_archives: &[Bundle], to_strangers: &[Bundle]) -> Self {
        let id = Role::Validator.node(LIAR.as_usize());
        rig.processes.kill(id).unwrap();
        rig.kill(Role::Archive, 0..3);
        rig.wipe(Role::Archive, 0..3);
        let (keys, network) = (rig.devnet.keys(id).unwrap(), rig.devnet.network().clone());
        let signer = Signer { network, index: LIAR, key: keys.signing };
        let (bodies, runtime) = (Bodies::default(), Runtime::new().unwrap());
        let logs = [to_strangers, to_archives].map(|bundles| log(&signer, &bodies, bundles));
        let listener =
            runtime.block_on(Listener::bind(rig.node(id).listen, &keys.link, MAX_FRAME_BYTES)).unwrap();
        let auditor = rig.devnet.network().file().auditors.first().map(|it| it.link_key);
        let served = logs.clone();
        runtime.spawn(async move {
            loop {
                let link = listener.accept().await;
                tokio::spawn(
                    served[usize::from(link.peer().is_some_and(|key| Some(key) != auditor))]
                        .clone()
                        .serve(link),
                );
            }
        });
        rig.restart(Role::Archive, 0..3);
        rig.wait_ready();
        Self { signer, logs, bodies, _runtime: runtime }
    }

    pub fn strangers_log(&self) -> &Served {
        &self.logs[0]
    }

    /// A vote that is in neither log.
    pub fn hidden_vote(&self, bundle: &Bundle) -> Vote {
        Vote::sign(
            &self.signer.network,
            &self.signer.key,
            (LIAR, Sequence(1000), SystemClock.now()),
            &stamp(bundle),
        )
    }

    /// From now on gateways get such a vote for each bundle. It takes no part in later rounds.
    pub fn vote_in_secret(&self) {
        self.logs.iter().for_each(|log| log.vote_in_secret(self.signer.clone()));
    }

    /// Stamps these roots under one new seal in both logs, and says that it has lost each, which held these ids at this time.
    pub fn lose(&self, losses: &[(BundleRoot, Vec<PaymentId>, Timestamp)]) {
        let now = SystemClock.now();
        for log in &self.logs {
            let sequence = Sequence(log.lock().next());
            for (bundle, ids, timestamp) in losses.iter().cloned() {
                log.lock().lose(LostBody {
                    validator: LIAR,
                    term: tallyline_protocol::Term::FIRST,
                    sequence,
                    timestamp,
                    bundle,
                    ids,
                });
            }
            let stamps = losses.iter().map(|&(bundle, ..)| Stamp { bundle, ballot: Default::default() });
            log.seal(now, stamps.collect());
        }
    }

    /// Gives this body from now on, and no notice for it.
    pub fn find(&self, bundle: &Bundle) {
        self.bodies.add(bundle);
        self.logs.iter().for_each(|log| log.lock().losses.retain(|it| it.lost.bundle != bundle.root()));
    }
}

/// One seal for each bundle, and then a heartbeat, all at the dawn of time.
fn log(signer: &Signer, bodies: &Bodies, bundles: &[Bundle]) -> Arc<Served> {
    let log = Served::new(signer.clone(), bodies);
    for bundle in bundles {
        bodies.add(bundle);
        log.seal(Timestamp::ZERO, vec![stamp(bundle)]);
    }
    log.seal(Timestamp::ZERO, Vec::new());
    log
}

fn stamp(bundle: &Bundle) -> Stamp {
    Stamp { bundle: bundle.root(), ballot: Default::default() }
}
