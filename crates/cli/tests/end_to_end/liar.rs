//! A scripted validator that takes a real one's place, and shows one log to the archives and another to strangers.

use std::sync::Arc;

use tallyline_devnet::Role;
use tallyline_link::{Link, Listener};
use tallyline_protocol::wire::{FromValidator, MAX_FRAME_BYTES, Start, ToValidator};
use tallyline_protocol::{
    Bundle, Network, Record, SealHash, SealHeader, SecretKey, Sequence, Stamp, Timestamp, ValidatorIndex,
    Vote,
};
use tallyline_service::{Clock, SystemClock};
use tokio::runtime::Runtime;

use crate::rig::Rig;

pub const LIAR: ValidatorIndex = ValidatorIndex(5);

/// It lies until it is dropped.
pub struct Liar {
    network: Arc<Network>,
    key: SecretKey,
    runtime: Runtime,
}

/// A log with one seal for each bundle, and then a heartbeat.
struct Face {
    records: Vec<Record>,
    bundles: Vec<Bundle>,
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
        let faces = [to_strangers, to_archives].map(|bundles| Arc::new(liar.face(bundles)));
        let listener =
            liar.runtime.block_on(Listener::bind(rig.node(id).listen, &keys.link, MAX_FRAME_BYTES));
        let listener = listener.unwrap();
        liar.runtime.spawn(async move {
            loop {
                let link = listener.accept().await;
                tokio::spawn(faces[usize::from(link.peer().is_some())].clone().show(link));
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

    fn face(&self, bundles: &[Bundle]) -> Face {
        let (mut previous, mut records) = (SealHash::GENESIS, Vec::new());
        for (sequence, stamps) in (0..).zip(bundles.iter().map(|it| vec![stamp(it)]).chain([Vec::new()])) {
            let header = SealHeader {
                validator: LIAR,
                sequence: Sequence(sequence),
                timestamp: Timestamp(sequence),
                previous,
                stamps: SealHeader::stamps_root(&stamps),
                gap: None,
            };
            previous = header.hash(&self.network);
            records.push(Record { seal: header.sign(&self.network, &self.key), stamps });
        }
        Face { records, bundles: bundles.to_vec() }
    }
}

impl Face {
    async fn show(self: Arc<Self>, link: Link) -> tallyline_link::Result<()> {
        let (mut requests, mut answers) = link.split();
        loop {
            for answer in self.answer(requests.next().await?) {
                answers.send(&answer).await?;
            }
        }
    }

    fn answer(&self, request: ToValidator) -> Vec<FromValidator> {
        let body = |root| self.bundles.iter().find(|it| it.root() == root).map(|it| it.body().clone());
        match request {
            ToValidator::Greeting(_) => {
                vec![FromValidator::Welcome { first: Sequence(0), next: Sequence(self.records.len() as u64) }]
            }
            ToValidator::Follow(Start::At(from)) => self
                .records
                .iter()
                .skip(from.0 as usize)
                .map(|it| FromValidator::Record(it.clone().into()))
                .collect(),
            ToValidator::GetBodies(wanted) => {
                wanted.into_iter().map(|(_, root)| FromValidator::Body(root, body(root))).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn stamp(bundle: &Bundle) -> Stamp {
    Stamp { bundle: bundle.root(), exclusions: Default::default() }
}
