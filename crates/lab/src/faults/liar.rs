//! A lying validator: an honest one, behind a relay that holds its keys and shows each client a [`Liar`].
//!
//! So a liar is as quick and as well informed as anyone.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tallyline_devnet::{Devnet, NodeId, Role};
use tallyline_link::{Link, Listener, Receiver, Sender, connect};
use tallyline_protocol::wire::{self, FromValidator, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{PublicKey, SecretKey, ValidatorIndex};
use tallyline_stand_in::{Conduct, Liar, Signer};
use tokio::sync::mpsc;

use super::schedule::{Conditions, Schedule};

/// How often to see whether what is held back may go.
const POLL: Duration = Duration::from_millis(50);
/// The most that is held back from one client. After that its link is dropped.
const MAX_WITHHELD: usize = 1 << 16;

pub struct Front {
    signer: Signer,
    link_key: PublicKey,
    /// The link keys of gateways and archives, so that the validator inside serves them as it would have.
    clients: BTreeMap<PublicKey, SecretKey>,
    validator: SocketAddr,
    schedule: Arc<Schedule>,
}

impl Front {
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
        let (network, index) = (devnet.network().clone(), ValidatorIndex(id.index as u16));
        let (signer, link_key) = (Signer { network, index, key: keys.signing }, keys.link.public());
        let liar = Arc::new(Self { signer, link_key, clients, validator, schedule });
        tokio::spawn(async move {
            for number in 1.. {
                tokio::spawn(liar.clone().serve(listener.accept().await, number));
            }
        });
        Ok(address)
    }

    async fn serve(self: Arc<Self>, client: Link, number: u64) -> Result<()> {
        let identity = client.peer().and_then(|key| self.clients.get(&key));
        let inside = connect(&self.validator.to_string(), &self.link_key, identity, MAX_FRAME_BYTES).await?;
        let ((from_client, to_client), (from_inside, to_inside)) = (client.split(), inside.split());
        let (invent, invented) = mpsc::channel(MAX_WITHHELD);
        tokio::select! {
            ended = self.pass_requests(from_client, to_inside, invent) => ended,
            ended = self.tell(from_inside, invented, to_client, number) => ended,
        }
    }

    async fn pass_requests(
        &self,
        mut client: Receiver,
        mut inside: Sender,
        invent: mpsc::Sender<FromValidator>,
    ) -> Result<()> {
        let liar = Liar::new(self.signer.clone());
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
            let conduct = if self.schedule.now().denies { Conduct::Denies } else { Conduct::Honest };
            match liar.intercept(&conduct, &request, crate::clock::now()) {
                Some(lies) => lies
                    .into_iter()
                    .try_for_each(|lie| invent.try_send(lie).ok())
                    .context("too much is held back")?,
                None => inside.send(&request).await?,
            }
        }
    }

    async fn tell(
        &self,
        mut inside: Receiver,
        mut invented: mpsc::Receiver<FromValidator>,
        mut client: Sender,
        number: u64,
    ) -> Result<()> {
        let mut face = Face::new(self.signer.clone(), number);
        loop {
            let next = async {
                tokio::select! { message = inside.next() => message, Some(lie) = invented.recv() => Ok(lie) }
            };
            if let Ok(message) = tokio::time::timeout(POLL, next).await {
                ensure!(face.handle(self.schedule.now(), message?), "too much is held back");
            }
            while let Some(message) = face.poll(self.schedule.now()) {
                client.feed(&wire::encode(&message)).await?;
            }
            client.flush().await?;
        }
    }
}

/// What one client is told, and when. Clients are numbered from one as they connect.
pub struct Face {
    liar: Liar,
    client: u64,
    unsent: VecDeque<FromValidator>,
}

impl Face {
    pub fn new(signer: Signer, client: u64) -> Self {
        Self { liar: Liar::new(signer), client, unsent: VecDeque::new() }
    }

    /// Takes the honest validator's next message. Returns false if too much is being held back.
    pub fn handle(&mut self, conditions: Conditions, message: FromValidator) -> bool {
        let conduct = match message {
            FromValidator::Body(..) if conditions.withholds => Conduct::WithholdsBodies,
            _ if conditions.equivocates => Conduct::Equivocates(conditions.shift_us + self.client as i64),
            _ => Conduct::Shifts(conditions.shift_us),
        };
        self.unsent.extend(self.liar.tell(&conduct, message));
        self.unsent.len() <= MAX_WITHHELD
    }

    /// The next message for the client.
    pub fn poll(&mut self, conditions: Conditions) -> Option<FromValidator> {
        self.unsent.pop_front_if(|_| !conditions.withholds || self.client.is_multiple_of(2))
    }
}
