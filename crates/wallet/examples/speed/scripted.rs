//! A gateway, a bank and an archive on real sockets. They confirm whatever they are sent, with 120 real signatures for each
//! bundle, and check and save nothing.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tallyline_api::delivery::Page;
use tallyline_link::{Link, Listener};
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::wire::{self, FromGateway, MAX_FRAME_BYTES, ToGateway};
use tallyline_protocol::{
    Bundle, Network, Parcel, Payment, PaymentRequest, ProofFile, ReceiptBatch, SecretKey, ServiceInfo, Stamp,
    Terms,
};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_blocking;

pub struct Scripted {
    pub sample: Sample,
    pub network: Arc<Network>,
    /// Stands for the way to the validators and back.
    delay: Duration,
    parcels: (mpsc::UnboundedSender<Parcel>, Mutex<mpsc::UnboundedReceiver<Parcel>>),
}

type Shared = State<Arc<Scripted>>;

impl Scripted {
    pub async fn start(delay: Duration) -> crate::Result<Arc<Self>> {
        let (sample, key) = (Sample::new(1, 150), SecretKey::generate());
        let links = Listener::bind(([127, 0, 0, 1], 0).into(), &key, 2 * MAX_FRAME_BYTES).await?;
        let web = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let (http, address) = (format!("http://{}", web.local_addr()?), links.local_addr().to_string());
        let mut file = sample.network.file().clone();
        file.banks[0].http = Some(http.clone());
        file.archives =
            vec![ServiceInfo { link_key: sample.archive_key(0).public(), ..archive_at(http.clone()) }];
        file.gateways =
            vec![ServiceInfo { name: "gateway".to_owned(), link_key: key.public(), address, http }];
        let (network, (sender, parcels)) = (Arc::new(Network::new(file)?), mpsc::unbounded_channel());
        let world = Arc::new(Self { sample, network, delay, parcels: (sender, parcels.into()) });

        let web = axum::serve::ListenerExt::tap_io(web, |socket| _ = socket.set_nodelay(true));
        tokio::spawn(axum::serve(web, world.routes()).into_future());
        let gateway = world.clone();
        tokio::spawn(async move {
            loop {
                tokio::spawn(gateway.clone().serve_link(links.accept().await));
            }
        });
        Ok(world)
    }

    /// Customers pay these requests in one bundle, which the archive then streams.
    pub async fn pay_requests(self: Arc<Self>, requests: Vec<PaymentRequest>) {
        let (terms, key) = (self.sample.terms(0, 1, 0, 1).dated(SystemClock.now()), self.sample.wallet(0));
        let pay = |PaymentRequest { amount, reference, expires_at: deadline, .. }| {
            Terms { amount, reference, deadline, ..terms }.sign(&self.network, &key)
        };
        let payments = Vec::from_iter(requests.into_iter().map(pay));
        _ = self.parcels.0.send(Parcel::new(&self.clone().confirm(payments.clone()).await, &payments));
    }

    async fn confirm(self: Arc<Self>, payments: Vec<Payment>) -> ReceiptBatch {
        let delay = tokio::time::sleep(self.delay);
        let vote = move || {
            let (bundle, now) = (Bundle::new(&self.network, payments), SystemClock.now());
            let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
            Sample::batch_of(&bundle, (0..120).map(|voter| self.sample.vote(voter, 0, now, &stamp)).collect())
        };
        tokio::join!(spawn_blocking(vote), delay).0.expect("voting does not panic")
    }

    async fn serve_link(self: Arc<Self>, link: Link) {
        let (receiver, mut sender) = link.split();
        let submissions = stream::unfold(receiver, async |mut receiver| {
            let ToGateway::Submit(_, payments) = receiver.next().await.ok()?;
            Some((payments, receiver))
        });
        let mut batches =
            Box::pin(submissions.map(|payments| self.clone().confirm(payments)).buffer_unordered(64));
        while let Some(batch) = batches.next().await {
            _ = sender.feed(&wire::encode(&FromGateway::Receipts(batch))).await;
            _ = sender.flush().await;
        }
    }

    fn routes(self: &Arc<Self>) -> Router {
        let (account, allowance) = (self.sample.account(0), self.sample.terms(0, 1, 0, 1).allowance);
        let says = |answer: Value| get(async move || Json(answer));
        let one = async |State(world): Shared, body: Bytes| {
            let payment = wire::decode(&body).expect("it is a payment");
            let batch = world.clone().confirm(vec![payment]).await;
            ProofFile::Receipt(batch.receipt(world.network.quorum(), &batch.entries[0], payment))
                .encode(&world.network)
        };
        let many = async |State(world): Shared, body: Bytes| {
            wire::encode(&vec![wire::encode(
                &world.confirm(wire::decode(&body).expect("they are payments")).await,
            )])
        };
        let pages = async |State(world): Shared| {
            let next = async |world: Arc<Self>| {
                let mut parcels = Vec::new();
                world.parcels.1.lock().await.recv_many(&mut parcels, 8).await;
                Some((Page { parcels, ..Page::default() }, world))
            };
            Page::stream(stream::iter([Page::default()]).chain(stream::unfold(world, next)))
        };
        let limit = allowance.limit.0.to_string();
        let at_the_bank = json!({
            "account": account, "deposited": limit, "received": "0", "released": "0", "limit": limit, "floor": "0",
            "generation": "0", "term": 0, "signature": allowance.signature,
        });
        let confirmed = json!({
            "id": "00".repeat(32), "state": "confirmed", "payment": "", "payer": account, "payee": account, "offset": "0",
            "amount": "1", "votes": 120, "noes": 0, "round": 0, "min": 0, "caught_up_to": 0,
        });
        let nothing = json!({"payments": [], "caught_up_to": 0, "proofs": [], "to": "0", "more": false});
        Router::new()
            .route("/v1/payments", says(nothing.clone()).post(one))
            .route("/v1/payments/batch", post(many))
            .route("/v1/payments/{id}", says(confirmed))
            .route("/v1/accounts/{account}", says(at_the_bank))
            .route("/v1/accounts/{account}/receipts", get(pages))
            .fallback_service(Router::new().route("/{*rest}", says(nothing)).with_state(self.clone()))
            .with_state(self.clone())
    }
}
