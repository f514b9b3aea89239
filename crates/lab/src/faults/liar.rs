//! A lying validator: an honest one, behind a relay that holds its keys and tells [lies](super::lies).
//!
//! So the product has no code for lying, and a liar is as quick and as well informed as anyone.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tallyline_devnet::{Devnet, NodeId, Role};
use tallyline_link::{Link, Listener, Receiver, Sender, connect};
use tallyline_protocol::wire::{self, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Network, PublicKey, SecretKey};
use tallyline_service::NodeKeys;

use super::lies::Face;
use super::schedule::Schedule;

/// How often to see whether what is held back may go.
const POLL: Duration = Duration::from_millis(50);

pub struct Liar {
    network: Arc<Network>,
    keys: NodeKeys,
    /// The link keys of gateways and archives, so that the validator inside serves them as it would have.
    clients: BTreeMap<PublicKey, SecretKey>,
    validator: SocketAddr,
    schedule: Arc<Schedule>,
}

impl Liar {
    /// Listens on `address` in the name of validator `id`, which is really at `validator`.
    pub async fn start(
        devnet: &Devnet,
        id: NodeId,
        address: SocketAddr,
        validator: SocketAddr,
        schedule: Arc<Schedule>,
    ) -> Result<SocketAddr> {
        let known =
            devnet.nodes().iter().filter(|node| matches!(node.id.role, Role::Gateway | Role::Archive));
        let clients = known.map(|node| devnet.keys(node.id).map(|keys| (keys.link.public(), keys.link)));
        let (clients, keys) = (clients.collect::<Result<_, _>>()?, devnet.keys(id)?);
        let listener = Listener::bind(address, &keys.link, MAX_FRAME_BYTES).await?;
        let address = listener.local_addr();
        let liar = Arc::new(Self { network: devnet.network().clone(), keys, clients, validator, schedule });
        tokio::spawn(async move {
            for number in 1.. {
                tokio::spawn(liar.clone().serve(listener.accept().await, number));
            }
        });
        Ok(address)
    }

    async fn serve(self: Arc<Self>, client: Link, number: u64) -> Result<()> {
        let identity = client.peer().and_then(|key| self.clients.get(&key));
        let inside =
            connect(&self.validator.to_string(), &self.keys.link.public(), identity, MAX_FRAME_BYTES).await?;
        let ((from_client, to_client), (from_inside, to_inside)) = (client.split(), inside.split());
        tokio::select! {
            ended = pass_requests(from_client, to_inside) => ended,
            ended = self.tell(from_inside, to_client, number) => ended,
        }
    }

    async fn tell(&self, mut inside: Receiver, mut client: Sender, number: u64) -> Result<()> {
        let mut face = Face::new(self.network.clone(), self.keys.signing.clone(), number);
        loop {
            if let Ok(message) = tokio::time::timeout(POLL, inside.next()).await {
                ensure!(face.handle(self.schedule.now(), message?), "too much is held back");
            }
            while let Some(message) = face.poll(self.schedule.now()) {
                client.feed(&wire::encode(&message)).await?;
            }
            client.flush().await?;
        }
    }
}

async fn pass_requests(mut client: Receiver, mut inside: Sender) -> Result<()> {
    loop {
        let request = match client.next().await? {
            // Shown one of the lies that were signed in its name, the validator inside would stop for good.
            ToValidator::Greeting(greeting) => ToValidator::Greeting(Box::new(Greeting {
                newest_seal: None,
                newest_vote: None,
                ..*greeting
            })),
            request => request,
        };
        inside.send(&request).await?;
    }
}
