//! What one attacker does to one node, for each kind of flood.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tallyline_api::gateway::Submission;
use tallyline_devnet::{Devnet, Node, Role};
use tallyline_link::{Receiver, Sender, connect};
use tallyline_protocol::wire::{
    self, Attempt, FromArchive, FromValidator, Greeting, MAX_BODY_REQUESTS, MAX_FRAME_BYTES, Start,
    ToArchive, ToGateway, ToValidator,
};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Network, Payment, PublicKey, SecretKey, Sequence, ValidatorIndex,
};

use super::{Forgeries, Kind};

/// HTTP is limited by address, so attackers on the fleet's machine do not use the fleet's.
const HTTP_SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));
const FORGERIES_A_FRAME: usize = 256;
const FORGERIES_A_LINK: usize = 16;
/// A reader asks for these bodies over and over.
const KNOWN_BODIES: usize = 64;

pub(super) struct Attacker {
    network: Arc<Network>,
    node: Node,
    link_key: PublicKey,
    stolen_key: SecretKey,
    http: reqwest::Client,
    forgeries: Arc<Forgeries>,
    count: Arc<AtomicU64>,
}

impl Attacker {
    pub(super) fn new(
        devnet: &Devnet,
        node: &Node,
        forgeries: Arc<Forgeries>,
        count: Arc<AtomicU64>,
    ) -> Result<Self> {
        let source = node.listen.ip().is_loopback().then_some(HTTP_SOURCE);
        Ok(Self {
            network: devnet.network().clone(),
            node: node.clone(),
            link_key: devnet.keys(node.id)?.link.public(),
            stolen_key: devnet.keys(Role::Gateway.node(0))?.link,
            http: reqwest::Client::builder().no_proxy().local_address(source).build()?,
            forgeries,
            count,
        })
    }

    /// Makes one request, or uses one link for as long as it lasts.
    pub(super) async fn strike(&self, kind: Kind) -> Result<()> {
        let submit = |count| wire::encode(&ToGateway::Submit(Attempt::First, self.forgeries.take(count)));
        match kind {
            Kind::ForgedLinks => {
                self.pour(self.connect(None).await?, FORGERIES_A_FRAME, || submit(FORGERIES_A_FRAME)).await
            }
            Kind::Replays => {
                ensure!(!self.forgeries.replays(1).is_empty(), "nothing has been paid yet");
                let replay = || {
                    wire::encode(&ToGateway::Submit(
                        Attempt::First,
                        self.forgeries.replays(FORGERIES_A_FRAME),
                    ))
                };
                self.pour(self.connect(None).await?, FORGERIES_A_FRAME, replay).await
            }
            Kind::UnknownBank => {
                let payments = || self.forgeries.of_unknown_bank(&self.network, FORGERIES_A_FRAME);
                let submit = || wire::encode(&ToGateway::Submit(Attempt::First, payments()));
                self.pour(self.connect(None).await?, FORGERIES_A_FRAME, submit).await
            }
            Kind::Repeats => {
                let copies = self.forgeries.of_unknown_bank(&self.network, 1).repeat(FORGERIES_A_FRAME);
                let frame = wire::encode(&ToGateway::Submit(Attempt::First, copies));
                self.pour(self.connect(None).await?, FORGERIES_A_FRAME, || frame.clone()).await
            }
            Kind::ForgedChurn => {
                let (mut receiver, mut sender) = self.connect(None).await?;
                sender.feed(&submit(FORGERIES_A_LINK)).await?;
                sender.flush().await?;
                self.did(FORGERIES_A_LINK);
                Ok(receiver.frame().await.map(drop)?)
            }
            Kind::ForgedHttp => self.post(self.forgeries.take(1).pop()).await,
            Kind::ReplaysHttp => self.post(self.forgeries.replays(1).pop()).await,
            Kind::ForgedBundles | Kind::ForgedListed => {
                let link = self.greet((kind == Kind::ForgedListed).then_some(&self.stolen_key)).await?;
                let bundle = Bundle::new(&self.network, self.forgeries.take(FORGERIES_A_FRAME));
                let frame = wire::encode(&ToValidator::Submit(bundle.root(), bundle.body().clone()));
                self.pour(link, FORGERIES_A_FRAME, || frame.clone()).await
            }
            Kind::UnknownBankHttp => self.post(self.forgeries.of_unknown_bank(&self.network, 1).pop()).await,
            Kind::UnknownBankBundles => {
                let submit = || {
                    let bundle = Bundle::new(
                        &self.network,
                        self.forgeries.of_unknown_bank(&self.network, FORGERIES_A_FRAME),
                    );
                    wire::encode(&ToValidator::Submit(bundle.root(), bundle.body().clone()))
                };
                self.pour(self.greet(None).await?, FORGERIES_A_FRAME, submit).await
            }
            Kind::Scraps => self.repeat(&ToValidator::Submit(BundleRoot([0; 32]), Body(Bytes::new()))).await,
            Kind::Rewinds => self.repeat(&ToValidator::Follow(Start::At(Sequence(0)))).await,
            Kind::Status => {
                let id = hex::encode(tallyline_protocol::random::value::<[u8; 32]>());
                let path = if tallyline_protocol::random::value() {
                    "status".to_owned()
                } else {
                    format!("payments/{id}")
                };
                self.request(self.http.get(format!("{}/v1/{path}", self.node.http))).await
            }
            Kind::Deaf => self.ask_without_reading(|| submit(FORGERIES_A_FRAME)).await,
            Kind::OldBodies => self.read_old_bodies().await,
            Kind::Handshakes => self.connect(None).await.map(|_| self.did(1)),
            Kind::Idle => {
                let is_validator = self.node.id.role == Role::Validator;
                let mut link =
                    if is_validator { self.greet(None).await? } else { self.connect(None).await? };
                self.did(1);
                Ok(link.0.frame().await.map(drop)?)
            }
        }
    }

    async fn ask_without_reading(&self, submit: impl Fn() -> Bytes) -> Result<()> {
        let ((_unread, mut sender), request) = match self.node.id.role {
            Role::Gateway => (self.connect(None).await?, submit()),
            _ => self.request_for_bodies().await?,
        };
        loop {
            sender.feed(&request).await?;
            self.did(1);
        }
    }

    async fn read_old_bodies(&self) -> Result<()> {
        let ((mut receiver, mut sender), request) = self.request_for_bodies().await?;
        loop {
            sender.feed(&request).await?;
            sender.flush().await?;
            for _ in 0..MAX_BODY_REQUESTS {
                receiver.frame().await?;
                self.did(1);
            }
        }
    }

    /// A link, and the longest request for the oldest bodies.
    async fn request_for_bodies(&self) -> Result<((Receiver, Sender), Bytes)> {
        let is_archive = self.node.id.role == Role::Archive;
        let mut link = if is_archive { self.connect(None).await? } else { self.greet(None).await? };
        let (mut known, mut next) = (Vec::new(), Sequence(0));
        if !is_archive {
            link.1.send(&ToValidator::Follow(Start::At(next))).await?;
        }
        while known.len() < KNOWN_BODIES {
            let records = if is_archive {
                link.1.send(&ToArchive::Records(ValidatorIndex(0), next)).await?;
                let FromArchive::Records(records) = link.0.next().await? else { bail!("not records") };
                records
            } else {
                let FromValidator::Record(record) = link.0.next().await? else { bail!("not a record") };
                vec![*record]
            };
            for record in records {
                let sequence = record.seal.header.sequence;
                known.extend(record.stamps.first().map(|stamp| (sequence, stamp.bundle)));
                next = sequence.next();
            }
        }
        let wanted = known.into_iter().cycle().take(MAX_BODY_REQUESTS);
        let request = if is_archive {
            wire::encode(&ToArchive::Bodies(wanted.map(|(_, root)| root).collect()))
        } else {
            wire::encode(&ToValidator::GetBodies(wanted.collect()))
        };
        Ok((link, request))
    }

    async fn repeat(&self, message: &ToValidator) -> Result<()> {
        let frame = wire::encode(message);
        self.pour(self.greet(None).await?, 1, || frame.clone()).await
    }

    /// Sends frames as fast as they are taken, and throws the answers away.
    async fn pour(&self, link: (Receiver, Sender), worth: usize, frame: impl Fn() -> Bytes) -> Result<()> {
        let (mut receiver, mut sender) = link;
        let write = async {
            while sender.feed(&frame()).await.is_ok() {
                self.did(worth);
                tokio::task::consume_budget().await;
            }
        };
        tokio::join!(write, async { while receiver.frame().await.is_ok() {} });
        bail!("the node hung up")
    }

    async fn post(&self, payment: Option<Payment>) -> Result<()> {
        let Some(payment) = payment else { bail!("there is nothing to send yet") };
        let request = self.http.post(format!("{}/v1/payments", self.node.http));
        self.request(request.json(&Submission::from(&payment))).await
    }

    async fn request(&self, request: reqwest::RequestBuilder) -> Result<()> {
        request.send().await?.bytes().await?;
        self.did(1);
        Ok(())
    }

    async fn connect(&self, identity: Option<&SecretKey>) -> Result<(Receiver, Sender)> {
        Ok(connect(&self.node.address, &self.link_key, identity, MAX_FRAME_BYTES).await?.split())
    }

    async fn greet(&self, identity: Option<&SecretKey>) -> Result<(Receiver, Sender)> {
        let (mut receiver, mut sender) = self.connect(identity).await?;
        let greeting = Greeting::to_read(self.network.id());
        sender.send(&ToValidator::Greeting(Box::new(greeting))).await?;
        receiver.frame().await?;
        Ok((receiver, sender))
    }

    fn did(&self, count: usize) {
        self.count.fetch_add(count as u64, Relaxed);
    }
}
