//! A scripted validator that takes a real one's place, and shows one log to the archives and another to strangers.

use std::sync::Arc;

use tallyline_devnet::Role;
use tallyline_link::Listener;
use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{Bundle, Network, SecretKey, Sequence, Stamp, Timestamp, ValidatorIndex, Vote};
use tallyline_service::{Clock, SystemClock};
use tokio::runtime::Runtime;

use crate::rig::Rig;
use crate::scripted::{Bodies, Log};

pub const LIAR: ValidatorIndex = ValidatorIndex(5);

/// It lies until it is dropped.
pub struct Liar {
    network: Arc<Network>,
    key: SecretKey,
    runtime: Runtime,
}

impl Liar {
    /// The archives start again from nothing, so that they have seen none of the real validator's log.
    pub fn start(rig: &mut Rig, to_archives: &[Bundle], to_strangers: &[Bundle]) -> Self {
        let id = Role::Validator.node(LIAR.as_usize());
        rig.processes.kill(id).unwrap();
        rig.kill(Role::Archive, 0..2);
        rig.wipe(Role::Archive, 0..2);
        let (keys, network) = (rig.devnet.keys(id).unwrap(), rig.devnet.network().clone());
        let liar = Self { network, key: keys.signing, runtime: Runtime::new().unwrap() };
        let logs = [to_strangers, to_archives].map(|bundles| liar.log(bundles));
        let listener =
            liar.runtime.block_on(Listener::bind(rig.node(id).listen, &keys.link, MAX_FRAME_BYTES));
        let listener = listener.unwrap();
        liar.runtime.spawn(async move {
            loop {
                let link = listener.accept().await;
                tokio::spawn(logs[usize::from(link.peer().is_some())].clone().serve(link));
            }
        });
        rig.restart(Role::Archive, 0..2);
        rig.wait_ready();
        liar
    }

    /// A vote that is in neither log.
    pub fn hidden_vote(&self, bundle: &Bundle) -> Vote {
        Vote::sign(&self.network, &self.key, (LIAR, Sequence(1000), SystemClock.now()), &stamp(bundle))
    }

    /// One seal for each bundle, and then a heartbeat, all at the dawn of time.
    fn log(&self, bundles: &[Bundle]) -> Arc<Log> {
        let bodies = Bodies::default();
        let log = Log::new(&self.network, LIAR, &self.key, &bodies);
        for bundle in bundles {
            bodies.add(bundle);
            log.append(Timestamp::ZERO, vec![stamp(bundle)], false);
        }
        log.append(Timestamp::ZERO, Vec::new(), false);
        log
    }
}

fn stamp(bundle: &Bundle) -> Stamp {
    Stamp { bundle: bundle.root(), exclusions: Default::default() }
}
