//! Couriers, wallets and tills on real sockets, against servers that lie or refuse.

mod ageing;
mod amendments;
mod balances;
mod disks;
mod forwarding;
mod late;
mod passes;
mod pay_backs;
mod polls;
mod releases;
mod requests;
mod skips;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Query;
use tallyline_api::archive::CursorQuery;
use tallyline_api::bank::AccountState;
use tallyline_api::delivery::Page;
use tallyline_api::text::Base64;
use tallyline_link::Listener;
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::wire::{self, Failure, FromGateway, MAX_FRAME_BYTES, ToGateway};
use tallyline_protocol::{
    Amount, BatchEntry, BatchPlace, Bundle, Certificate, Network, NetworkFile, Parcel, Payment, ProofFile,
    Receipt, ReceiptBatch, Reference, SecretKey, ServiceInfo, Terms,
};
use tallyline_service::Problem;
use tallyline_store::{Log, RealDisk};
use tallyline_wallet::{
    Courier, CourierOptions, Error, Full, Mark, Outcome, Route, Submission, Taking, Till, Wallet,
    WalletOptions,
};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(60);
/// Of six validators.
const QUORUM: u16 = 5;

fn receipt(sample: &Sample, payment: Payment, votes: u16) -> Receipt {
    Receipt(sample.endorsement(&Bundle::new(&sample.network, vec![payment]), 0, 0..votes))
}

fn receipts(sample: &Sample, payment: Payment, votes: u16) -> FromGateway {
    let (id, part) = (payment.id(&sample.network), receipt(sample, payment, votes).0.parts.remove(0));
    let certificates =
        vec![Certificate { bundle: part.place.bundle(&id).unwrap(), votes: part.votes.into() }];
    let entries = vec![BatchEntry { id, places: vec![BatchPlace { certificate: 0, place: part.place }] }];
    FromGateway::Receipts(ReceiptBatch { certificates, entries })
}

async fn gateway(mut answer: impl FnMut(Payment) -> FromGateway + Send + 'static) -> Route {
    gateway_by_frame(move |payments| payments.into_iter().map(&mut answer).collect()).await
}

async fn gateway_by_frame(
    mut answer: impl FnMut(Vec<Payment>) -> Vec<FromGateway> + Send + 'static,
) -> Route {
    let key = SecretKey::generate();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key, MAX_FRAME_BYTES).await.unwrap();
    let address = listener.local_addr().to_string();
    tokio::spawn(async move {
        // On a busy machine a wallet may give a link up, and open another.
        loop {
            let (mut receiver, mut sender) = listener.accept().await.split();
            while let Ok(ToGateway::Submit(_, payments)) = receiver.next().await {
                for answer in answer(payments) {
                    _ = sender.feed(&wire::encode(&answer)).await;
                }
                _ = sender.flush().await;
            }
        }
    });
    Route::Gateway(ServiceInfo { name: String::new(), link_key: key.public(), address, http: String::new() })
}

/// A gateway that answers every payment with so many votes.
async fn voting_gateway(sample: Sample, votes: u16) -> Route {
    gateway(move |payment| receipts(&sample, payment, votes)).await
}

/// The URL of a server with one answer for everything.
async fn serve(body: impl Into<Vec<u8>>) -> String {
    let body = body.into();
    serve_routes(Router::new().fallback(async move || body)).await
}

async fn serve_routes(routes: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, routes).await });
    url
}

fn account_state(sample: &Sample, funded: u64) -> AccountState {
    let (account, allowance) = (sample.account(0), sample.terms(funded, 1, 0, 1).allowance);
    let (limit, signature) = (allowance.limit.0, allowance.signature);
    AccountState {
        account,
        deposited: limit.into(),
        received: 0,
        held: 0,
        released: 0,
        limit,
        floor: 0,
        generation: 0,
        term: Default::default(),
        signer: None,
        signature: Some(signature),
        state: Default::default(),
        balance: Default::default(),
        paid: 0,
        withdrawn: 0,
        daily_limit: None,
        horizon: None,
        horizon_spares_credits: false,
        paid_back_until: None,
        paid_before: None,
        lost_history_before: false,
        unsettled: Vec::new(),
        node_changes: 0,
    }
}

/// A network in which wallet 0's bank hands out the allowance of wallet `funded`.
async fn with_bank(sample: &Sample, funded: u64) -> NetworkFile {
    let (state, mut file) = (account_state(sample, funded), sample.network.file().clone());
    file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
    file
}

async fn wallet(sample: &Sample, folder: &Path, funded: u64, route: Route) -> Wallet {
    let file = with_bank(sample, funded).await;
    Wallet::create(folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let options = WalletOptions { routes: vec![route], ..WalletOptions::default() };
    Wallet::open(folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap()
}

/// An archive whose stream is these payments, each with so many votes, from the start every time.
async fn archive(sample: &Sample, events: &[(Payment, u16)]) -> ServiceInfo {
    archive_at(serve(stream(sample, events)).await)
}

fn stream(sample: &Sample, events: &[(Payment, u16)]) -> Vec<u8> {
    events.iter().flat_map(|&event| page(sample, event).encode()).collect()
}

fn page(sample: &Sample, (payment, votes): (Payment, u16)) -> Page {
    let batch = ReceiptBatch::of_one(payment.id(&sample.network), receipt(sample, payment, votes).0.parts);
    Page {
        parcels: vec![Parcel::new(&batch.unwrap(), [&payment])],
        cursor: "here".to_owned(),
        ..Page::default()
    }
}

#[tokio::test]
async fn a_receipt_one_vote_short_sends_the_payment_elsewhere() {
    let sample = Sample::new(1, 6);
    let routes =
        vec![voting_gateway(sample.clone(), QUORUM - 1).await, voting_gateway(sample.clone(), QUORUM).await];
    let options = CourierOptions { max_in_flight: 1, ..CourierOptions::default() };
    let (courier, mut deliveries) = Courier::start(Arc::new(sample.network.clone()), routes, options);
    courier.wait_connected(2).await;
    let submission = Submission { tag: 7, via: Some(0), ..sample.payment(0, 1, 0, 5).into() };
    courier.submit([submission]).unwrap();
    assert_eq!(courier.submit([submission]), Err(Full));

    let delivery = timeout(PATIENCE, deliveries.next()).await.unwrap().unwrap().remove(0);
    let Outcome::Confirmed(confirmed) = delivery.outcome else { panic!("{delivery:?}") };
    confirmed.receipt(&sample.network).verify(&sample.network).unwrap();
    assert_eq!((delivery.tag, courier.submit([submission])), (7, Ok(())));
}

#[tokio::test]
async fn a_till_takes_each_real_payment_once_and_nothing_else() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let [first, second, last, unconfirmed] = [0, 1, 2, 3].map(|offset| sample.payment(0, 1, offset, 1));
    let (cancel, anothers) = (sample.payment(1, 1, 0, 9), sample.payment(0, 2, 4, 9));
    let open = async |streams: &[&[(Payment, u16)]], from| {
        let mut file = sample.network.file().clone();
        for events in streams {
            file.archives.push(archive(&sample, events).await);
        }
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(1), from).unwrap()
    };
    let next = async |till: &mut Till| {
        let taking = timeout(PATIENCE, till.next()).await.unwrap().unwrap();
        (taking.number, *taking.paid.receipt.payment())
    };

    let honest = [first, first, cancel, second, last].map(|payment| (payment, QUORUM));
    let lies: [&[_]; 2] = [&[(first, QUORUM), (unconfirmed, QUORUM - 1)], &[(anothers, QUORUM)]];
    let mut till = open(&[lies[0], lies[1], &honest[..4]], Mark::START).await;
    let mark =
        timeout(PATIENCE, till.takings().after(Mark::START).unwrap().next()).await.unwrap().unwrap().mark;
    assert_eq!([next(&mut till).await, next(&mut till).await], [(0, first), (1, second)]);
    assert!(timeout(Duration::from_millis(300), till.next()).await.is_err());
    till.close().await;

    let mut till = open(&[&honest], mark).await;
    assert_eq!([next(&mut till).await, next(&mut till).await], [(1, second), (2, last)]);
}

#[tokio::test]
async fn a_till_starts_again_when_its_cursor_is_refused() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let events = [0, 1].map(|offset| (sample.payment(0, 1, offset, 1), QUORUM));
    let streams = [stream(&sample, &events[..1]), stream(&sample, &events)];
    let starts = Arc::new(AtomicUsize::new(0));
    let answer = async move |Query(query): Query<CursorQuery>| match query.cursor {
        Some(_) => Err(Problem::bad_request("malformed", "that is no cursor")),
        None => Ok(streams[starts.fetch_add(1, Ordering::Relaxed).min(1)].clone()),
    };
    let mut file = sample.network.file().clone();
    file.archives.push(archive_at(serve_routes(Router::new().fallback(answer)).await));
    let mut till =
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(1), Mark::START).unwrap();
    for (payment, _) in events {
        let taking = timeout(PATIENCE, till.next()).await.unwrap().unwrap();
        assert_eq!(*taking.paid.receipt.payment(), payment);
    }
}

#[tokio::test]
async fn an_archive_cannot_stop_a_till_with_cursors_too_long_to_save() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let events = [(sample.payment(0, 1, 0, 1), QUORUM)];
    let honest = stream(&sample, &events);
    let lie = [
        Page { cursor: "x".repeat(3 << 20), ..page(&sample, events[0]) }.encode().repeat(24),
        honest.clone(),
    ]
    .concat();
    let (asked, mut requests) = tokio::sync::watch::channel(0);
    let answer = async move || {
        asked.send_modify(|requests| *requests += 1);
        if *asked.borrow() == 1 { lie } else { honest }
    };
    let mut file = sample.network.file().clone();
    file.archives.push(archive_at(serve_routes(Router::new().fallback(answer)).await));
    let mut till =
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(1), Mark::START).unwrap();
    timeout(PATIENCE, requests.wait_for(|&requests| requests > 1)).await.unwrap().unwrap();
    let taking = timeout(PATIENCE, till.next()).await.unwrap().unwrap();
    assert_eq!(*taking.paid.receipt.payment(), events[0].0);
}

#[tokio::test]
async fn a_damaged_wallet_does_not_have_its_owner_delete_the_key() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let mut log =
        Log::open(Arc::new(RealDisk::open(folder.path().join("log")).unwrap()), Default::default()).unwrap();
    log.append(b"\xff is no entry", &[]).and_then(|_| log.sync()).unwrap();
    drop(log);
    let opened = Wallet::open(&folder, Arc::new(sample.network.clone()), Default::default()).await;
    let refusal = opened.err().unwrap().to_string();
    assert!(refusal.contains("copy key.toml") && !refusal.contains("empty this"), "{refusal}");
}

#[tokio::test]
async fn a_till_that_has_lost_its_takings_does_not_take_its_payments_again() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let mut file = sample.network.file().clone();
    file.archives.push(archive(&sample, &[(sample.payment(0, 1, 0, 1), QUORUM)]).await);
    let network = Arc::new(Network::new(file).unwrap());
    let mut till = Till::open(&folder, network.clone(), sample.account(1), Mark::START).unwrap();
    let mark = timeout(PATIENCE, till.next()).await.unwrap().unwrap().mark;
    till.close().await;

    let store = std::fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    let mut files = std::fs::read_dir(store.join("takings/log")).unwrap().map(|file| file.unwrap().path());
    std::fs::remove_file(files.find(|file| file.extension().is_some_and(|it| it == "log")).unwrap()).unwrap();
    let refusal = Till::open(&folder, network, sample.account(1), mark).err().unwrap();
    assert!(matches!(refusal, Error::OtherTill(_)), "{refusal}");
}

#[tokio::test]
async fn a_wallet_fills_the_holes_it_is_told_of_and_outlasts_a_false_overlap() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (own, mut seen) = (sample.clone(), Vec::<Payment>::new());
    let route = gateway(move |payment| {
        seen.push(payment);
        let times = |wanted| seen.iter().filter(|&&seen| seen == wanted).count();
        let hole = seen[0].terms.range();
        let fills = |it: &Payment| it.terms.is_self_payment() && it.terms.range() == hole;
        let failure = match payment {
            _ if payment.terms.is_self_payment() => return FromGateway::Alive,
            _ if times(payment) == 1 => Failure::Overlaps,
            _ if payment != seen[0] && !seen.iter().any(fills) => Failure::TooManyHoles(vec![hole]),
            _ => return receipts(&own, payment, QUORUM),
        };
        FromGateway::Failed(vec![(payment.id(&own.network), failure)])
    });
    let wallet = wallet(&sample, folder.path(), 0, route.await).await;
    for _ in 0..2 {
        timeout(PATIENCE, wallet.pay(sample.account(1), Amount(5), Reference::EMPTY)).await.unwrap().unwrap();
    }
    assert_eq!(wallet.payments().unwrap().len(), 2);
}

#[tokio::test]
async fn a_wallet_refuses_anothers_allowance_and_a_second_opener() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let wallet = wallet(&sample, folder.path(), 3, voting_gateway(sample.clone(), QUORUM).await).await;
    assert!(matches!(wallet.refresh().await, Err(Error::Bank(_))));
    assert!(matches!(
        Wallet::open(&folder, Arc::new(sample.network), Default::default()).await,
        Err(Error::InUse(_))
    ));
}
