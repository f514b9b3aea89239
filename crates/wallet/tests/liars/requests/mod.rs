//! Payment requests, against archives that are down, lag, hide or lie, and tills whose disks go back.

mod asking;
mod crowds;
mod knowing;
mod lost_secrets;
mod paid_twice;
mod polls;
mod recovery;
mod refunds;
mod twins;

use std::collections::HashMap;

use axum::Json;
use axum::response::IntoResponse;
use axum::routing::get;
use futures_util::StreamExt;
use parking_lot::Mutex;
use tallyline_api::archive::{self, Awaited, History, Proof};
use tallyline_api::delivery::Page;
use tallyline_protocol::{Expiry, PayBack, PaymentRequest, RequestReference, Stamp, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Disposition, Holdup, Paid, RequestState, Requests, SalePayment};

use super::*;

const PRICE: Amount = Amount(5);
const LONG: Duration = Duration::from_secs(600);

/// What one archive says.
#[derive(Default)]
struct Shown {
    is_up: bool,
    receipts: Vec<Receipt>,
    /// Without this, it signs that any request has expired.
    waits_for: Option<Awaited>,
    /// The archive whose key it signs with, if not its own.
    signs_as: Option<usize>,
    /// How long it takes over a statement.
    delay: Duration,
    /// How many receipts it has been asked for.
    fetched: usize,
    /// Whether its lists end before any till started.
    lags: bool,
    /// How far the validators' clocks are behind the till's.
    skew: Duration,
    /// How much older its answers to a search by reference are than those to a search by label.
    references_trail: Duration,
    /// Whether it cannot reach the validators, though its lists look recent by a till's clock.
    is_cut_off: bool,
    /// Up to when it has lost history.
    horizon: Option<Timestamp>,
    /// Whether it has a stream of takings, which then ends at once.
    has_empty_stream: bool,
    /// Whether it has a stream that stays open, and gives each of the receipts.
    streams: bool,
    /// How many pages of searches it has been asked for.
    searches: usize,
    /// If present, it gives the receipts anew for each search.
    source: Option<Arc<dyn Fn() -> Vec<Receipt> + Send + Sync>>,
}

/// Wallet 0's till, with three archives that are down until they are told otherwise.
struct Shop {
    sample: Sample,
    network: Arc<Network>,
    folder: tempfile::TempDir,
    archives: [Arc<Mutex<Shown>>; 3],
    wallet: Wallet,
    _purse: tempfile::TempDir,
}

/// It lists every receipt for any search, one to a page, so the till must page and must choose for itself.
fn archive_routes(sample: &Sample, index: usize, shown: &Arc<Mutex<Shown>>) -> Router {
    type Parameters = Query<HashMap<String, String>>;
    let up = |shown: &Shown| shown.is_up.then_some(()).ok_or(Problem::unavailable("catching_up", "later"));
    let (own, listed) = (sample.clone(), shown.clone());
    let list = async move |Query(query): Parameters| {
        let (mut shown, at) = (listed.lock(), query.get("cursor").map_or(0, |it| it.parse().unwrap()));
        shown.searches += 1;
        if let Some(source) = shown.source.clone() {
            shown.receipts = source();
        }
        let payments = Vec::from_iter(shown.receipts.get(at).map(|it| disks::status(&own, it.payment())));
        let next = (at + 1 < shown.receipts.len()).then(|| (at + 1).to_string());
        let age = if query.contains_key("reference") { shown.references_trail } else { Duration::ZERO };
        let caught_up_to = if shown.lags { Timestamp(0) } else { SystemClock.now() - age - shown.skew };
        up(&shown).map(|()| {
            Json(History {
                unconfirmed_horizon: None,
                payments,
                next,
                caught_up_to,
                horizon: shown.horizon,
                fresh: !shown.is_cut_off && !shown.lags && query.contains_key("fresh"),
            })
        })
    };
    let (own, listed) = (sample.clone(), shown.clone());
    // Without `above`, the payments of format 1 would fill the page.
    let outgoing = async move |Query(query): Parameters| {
        let shown = listed.lock();
        let all = shown.receipts.iter().map(Receipt::payment);
        let own_line = all.filter(|it| it.terms.payer == own.account(0) && query.contains_key("above"));
        let payments = own_line.map(|it| disks::status(&own, it)).collect();
        up(&shown).map(|()| {
            Json(History {
                unconfirmed_horizon: None,
                payments,
                next: None,
                caught_up_to: if shown.lags { Timestamp(0) } else { SystemClock.now() - shown.skew },
                horizon: shown.horizon,
                fresh: !shown.is_cut_off && !shown.lags && query.contains_key("fresh"),
            })
        })
    };
    let (network, held) = (sample.network.clone(), shown.clone());
    let receipt = async move |axum::extract::Path(id): axum::extract::Path<String>| {
        let mut shown = held.lock();
        shown.fetched += 1;
        let receipt = shown.receipts.iter().find(|it| it.payment().id(&network).to_string() == id);
        Json(Proof { proof: Base64(ProofFile::Receipt(receipt.unwrap().clone()).encode(&network)) })
    };
    let own = shown.clone();
    let status = async move || {
        let (shown, now) = (own.lock(), SystemClock.now());
        up(&shown).map(|()| {
            Json(archive::Status {
                ready: true,
                now,
                caught_up_to: now,
                horizon: shown.horizon,
                past_perfect: now,
                confirmed: 0,
                dead: 0,
                payments_per_second: 0,
                open_bundles: 0,
                validators: Vec::new(),
            })
        })
    };
    let (network, own) = (sample.network.clone(), shown.clone());
    let stream = async move || {
        let (shown, parcel) = (own.clone(), move |it: &Receipt| {
            let batch = ReceiptBatch::of_one(it.payment().id(&network), it.0.parts.clone()).unwrap();
            Parcel::new(&batch, [it.payment()])
        });
        let pages = futures_util::stream::repeat(()).then(|()| tokio::time::sleep(tallyline_wallet::POLL));
        let pages = pages.map(move |()| Page {
            parcels: shown.lock().receipts.iter().map(&parcel).collect(),
            ..Page::default()
        });
        match *own.lock() {
            Shown { streams: true, .. } => Ok(Page::stream(pages)),
            Shown { has_empty_stream: true, .. } => Ok(Page::default().into_response()),
            _ => Err(axum::http::StatusCode::NOT_FOUND),
        }
    };
    let (sample, shown) = (sample.clone(), shown.clone());
    let expiry = async move |Query(query): Parameters| {
        let delay = shown.lock().delay;
        tokio::time::sleep(delay).await;
        let (shown, reference) =
            (shown.lock(), Reference::new(&hex::decode(&query["reference"]).unwrap()).unwrap());
        let request = PaymentRequest::named(sample.account(0), PRICE, reference).unwrap();
        let is_brief = query.contains_key("brief") && shown.streams && shown.receipts.is_empty();
        let heads = (0..if is_brief { 0 } else { QUORUM })
            .map(|validator| sample.record(validator, None, request.expires_at + LONG, Vec::new()).seal);
        let key = sample.archive_key(shown.signs_as.unwrap_or(index) as u64);
        let statement =
            Base64(wire::encode(&Expiry::of(&request, heads.collect()).sign(&sample.network, &key)));
        let open = shown.waits_for.map(|waits_for| archive::RequestState::Open { waits_for });
        up(&shown).map(|()| Json(open.unwrap_or(archive::RequestState::Expired { statement })))
    };
    Router::new()
        .route("/v1/amendments", get(async || "[]"))
        .route("/v1/accounts/{account}/payments", get(outgoing))
        .route("/v1/accounts/{account}/receipts", get(stream))
        .route("/v1/status", get(status))
        .route("/v1/expiry", get(expiry))
        .route("/v1/payments", get(list))
        .route("/v1/payments/{id}/receipt", get(receipt))
}

/// It confirms every payment, with votes of this moment.
async fn punctual_gateway(sample: Sample) -> Route {
    gateway(move |payment| {
        let FromGateway::Receipts(mut batch) = receipts(&sample, payment, QUORUM) else { panic!() };
        let Certificate { bundle, votes } = &mut batch.certificates[0];
        let stamp = Stamp { bundle: *bundle, ballot: Default::default() };
        *votes = Vec::from_iter((0..QUORUM).map(|it| sample.vote(it, 0, SystemClock.now(), &stamp))).into();
        FromGateway::Receipts(batch)
    })
    .await
}

impl Shop {
    async fn new() -> Self {
        let (sample, archives) = (Sample::new(1, 6), <[Arc<Mutex<Shown>>; 3]>::default());
        let (mut file, purse) = (with_bank(&sample, 0).await, tempfile::tempdir().unwrap());
        for (index, shown) in archives.iter().enumerate() {
            let served = archive_at(serve_routes(archive_routes(&sample, index, shown)).await);
            file.archives.push(ServiceInfo { link_key: sample.archive_key(index as u64).public(), ..served });
        }
        Self {
            wallet: wallet(&sample, purse.path(), 0, punctual_gateway(sample.clone()).await).await,
            _purse: purse,
            sample,
            network: Arc::new(Network::new(file).unwrap()),
            folder: tempfile::tempdir().unwrap(),
            archives,
        }
    }

    fn requests(&self) -> Requests {
        let (requests, wallet) =
            (Requests::new(&self.folder, self.network.clone(), self.sample.account(0)), self.wallet.clone());
        requests.use_wallet(move || std::future::ready(Ok(wallet.clone())));
        requests
    }

    fn till(&self) -> Till {
        let (mut till, wallet) = (
            Till::open(&self.folder, self.network.clone(), self.sample.account(0), Mark::START).unwrap(),
            self.wallet.clone(),
        );
        till.pay_back_with(move || std::future::ready(Ok(wallet.clone())));
        till
    }

    /// Runs the till until it has taken these receipts and owes nothing.
    async fn take(&self, payments: &[&Paid]) {
        let mut till = self.till();
        for paid in payments {
            till.accept(&self.file(paid)).await.unwrap();
        }
        timeout(PATIENCE, till.paid_back()).await.unwrap();
        till.close().await;
    }

    /// The result puts it back, as often as it is called.
    fn snapshot(&self) -> impl Fn() {
        let snapshot = tempfile::tempdir().unwrap();
        copy(self.folder.path(), snapshot.path());
        move || copy(snapshot.path(), self.folder.path())
    }

    /// The same for a disk that is rolled back, where no till can tell that its files are old.
    fn snapshot_of_orders(&self) -> impl Fn() {
        let is_of_orders = |path: &std::path::PathBuf| path.parent().is_some_and(|it| it.ends_with("orders"));
        let paths = files(self.folder.path()).into_iter().filter(is_of_orders);
        let saved = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
        move || saved.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap())
    }

    async fn disposition(&self, paid: &Paid) -> Disposition {
        self.requests().disposition(paid).await.unwrap()
    }

    async fn open(&self, expires_in: Duration) -> PaymentRequest {
        self.requests().open(PRICE, "tea", expires_in).await.unwrap()
    }

    async fn state(&self, request: &PaymentRequest) -> RequestState {
        self.requests().state(request.reference).await.unwrap()
    }

    async fn is_paid_by(&self, request: &PaymentRequest, paid: &Paid) -> bool {
        self.state(request).await == RequestState::Paid && is_paid_by(&self.requests(), request, paid).await
    }

    async fn assert_unvouched(&self, request: &PaymentRequest) {
        let standing = self.requests().standing(request.reference).await.unwrap();
        assert_eq!((standing.state, standing.returned), (RequestState::Paid, None));
    }

    /// A payment that is right, unless `change` makes it otherwise.
    fn pay(&self, payer: u64, request: &PaymentRequest, change: impl FnOnce(&mut Terms)) -> Paid {
        let issued_at = RequestReference::parse(&request.reference).unwrap().opens_at();
        let mut terms = Terms {
            reference: request.reference,
            issued_at,
            deadline: request.expires_at,
            ..self.sample.terms(payer, 0, 0, PRICE.0)
        };
        change(&mut terms);
        let receipt = receipt(&self.sample, terms.sign(&self.network, &self.sample.wallet(payer)), QUORUM);
        Paid { confirmation: receipt.verify(&self.network).unwrap(), receipt }
    }

    /// The same payment, with votes of this moment.
    fn just_confirmed(&self, paid: Paid) -> Paid {
        self.confirmed_at(paid, |_| SystemClock.now())
    }

    /// The same payment, with each validator's vote at the time of its `clock`.
    fn confirmed_at(&self, Paid { mut receipt, .. }: Paid, clock: impl Fn(u16) -> Timestamp) -> Paid {
        let id = receipt.payment().id(&self.network);
        let part = &mut receipt.0.parts[0];
        let stamp = Stamp { bundle: part.place.bundle(&id).unwrap(), ballot: Default::default() };
        for vote in &mut part.votes {
            *vote = self.sample.vote(vote.validator.0, 0, clock(vote.validator.0), &stamp);
        }
        Paid { confirmation: receipt.verify(&self.network).unwrap(), receipt }
    }

    /// These archives are up, and have these payments and all that the wallet has paid back.
    fn show(&self, archives: std::ops::Range<usize>, payments: &[&Paid]) {
        let own =
            self.wallet.payments().unwrap().into_iter().map(|it| receipt(&self.sample, it.payment, QUORUM));
        let receipts = Vec::from_iter(payments.iter().map(|it| it.receipt.clone()).chain(own));
        for archive in &self.archives[archives] {
            *archive.lock() = Shown { is_up: true, receipts: receipts.clone(), ..Shown::default() };
        }
    }

    #[track_caller]
    fn assert_paid_back(&self, payments: &[&Paid]) {
        let original =
            |terms: Terms| (PayBack::from_reference(&terms.reference).unwrap().original, terms.amount);
        let signed = self.wallet.payments().unwrap().into_iter().map(|it| it.payment.terms);
        let gives_up = |it: &Terms| it.is_self_payment() && it.reference.as_bytes().starts_with(&[0xfc]);
        let mut made = Vec::from_iter(signed.filter(|it| !gives_up(it)).map(original));
        let mut wanted = Vec::from_iter(
            payments.iter().map(|it| (it.confirmation.id(), it.receipt.payment().terms.amount)),
        );
        made.sort();
        wanted.sort();
        assert_eq!(made, wanted);
    }

    fn file(&self, paid: &Paid) -> Vec<u8> {
        ProofFile::Receipt(paid.receipt.clone()).encode(&self.network).to_vec()
    }
}

fn right(_: &mut Terms) {}

fn late(terms: &mut Terms) {
    terms.deadline.0 += 1;
}

fn short(terms: &mut Terms) {
    terms.amount.0 -= 1;
}

/// Whether the sale is paid, by this payment, and any other has gone back.
async fn is_paid_by(requests: &Requests, request: &PaymentRequest, paid: &Paid) -> bool {
    let standing = requests.standing(request.reference).await.unwrap();
    let (own, others): (Vec<&SalePayment>, _) =
        standing.payments.iter().partition(|it| it.id == paid.confirmation.id());
    let is_kept = own.first().is_some_and(|it| it.returned == standing.returned);
    standing.is_sale_paid() && is_kept && others.iter().all(|it| it.returned == Some(PRICE))
}

/// A till gives the archives only a second, which a busy machine can miss.
async fn until(holds: impl AsyncFn() -> bool) {
    timeout(PATIENCE, async { while !holds().await {} }).await.unwrap();
}

/// Leaves `to` with the files that `from` has, as in a snapshot of a disk.
fn copy(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_request_expires_only_once_most_archives_have_each_signed_so() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    assert_eq!(shop.state(&request).await, RequestState::Open);
    shop.show(0..1, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Open);
    shop.show(1..3, &[]);
    shop.archives[1].lock().signs_as = Some(0);
    shop.archives[2].lock().waits_for = Some(Awaited::History);
    assert_eq!(shop.state(&request).await, RequestState::Open);
    shop.show(1..2, &[]);
    assert_eq!(shop.requests().outcome(request.reference).await.unwrap(), RequestState::Expired);
    shop.archives.iter().for_each(|it| it.lock().is_up = false);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
}

#[tokio::test]
async fn a_request_that_cannot_end_says_why_and_holds_up_no_other() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(Duration::ZERO).await);
    let says = async |holdup| {
        assert_eq!(requests.state(request.reference).await.unwrap(), RequestState::Open);
        requests.holdup(request.reference) == Some(holdup)
    };
    assert!(says(Holdup::Archives).await);
    shop.show(0..1, &[]);
    shop.archives[0].lock().waits_for = Some(Awaited::Validators);
    assert!(says(Holdup::Archives).await, "one archive may lie");
    shop.show(0..3, &[]);
    for (awaited, holdup) in [(Awaited::Validators, Holdup::Validators), (Awaited::Payment, Holdup::Payment)]
    {
        shop.archives[1..].iter().for_each(|it| it.lock().waits_for = Some(awaited));
        until(async || says(holdup).await).await;
    }

    let other = requests.open(PRICE, "cake", LONG).await.unwrap();
    assert_eq!(shop.disposition(&shop.pay(1, &other, right)).await, Disposition::Paid);
    shop.show(0..3, &[]);
    assert_eq!(requests.outcome(request.reference).await.unwrap(), RequestState::Expired);
    assert_eq!(requests.holdup(request.reference), None);
}

/// Each statement takes longer than the first attempt lasts.
#[tokio::test]
async fn neither_late_payments_nor_slow_archives_keep_a_request_open() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let payments = Vec::from_iter((1..=20).map(|payer| shop.pay(payer, &request, late)));
    shop.show(0..2, &Vec::from_iter(&payments));
    shop.archives.iter().for_each(|it| it.lock().delay = Duration::from_millis(3200));
    let outcome = timeout(PATIENCE, shop.requests().outcome(request.reference)).await;
    assert_eq!(outcome.unwrap().unwrap(), RequestState::Expired);
    assert!(shop.archives.iter().all(|it| it.lock().fetched == 0));
}

#[tokio::test]
async fn no_archive_ends_a_request_before_its_expiry_or_pays_it_with_too_few_votes() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let mut forged = shop.pay(1, &request, right);
    forged.receipt.0.parts[0].votes.pop();
    shop.show(0..3, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Open);
    shop.show(0..3, &[&forged]);
    assert_eq!(shop.state(&request).await, RequestState::Open);
}

#[tokio::test]
async fn a_terminal_judges_by_the_receipt_alone_and_nothing_is_signed() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let (request, terminal) = (
        shop.open(Duration::ZERO).await,
        Requests::new(&folder, shop.network.clone(), shop.sample.account(0)),
    );
    terminal.use_secret(shop.requests().terminal().await.unwrap().request_secret).unwrap();
    let judged =
        async |change: fn(&mut Terms)| terminal.disposition(&shop.pay(1, &request, change)).await.unwrap();
    assert_eq!(judged(late).await, Disposition::Late);
    assert_eq!(judged(|terms| terms.issued_at.0 -= 1).await, Disposition::Late);
    assert_eq!(judged(short).await, Disposition::WrongAmount);
    assert_eq!(shop.disposition(&shop.pay(1, &request, short)).await, Disposition::WrongAmount);
    let sale = shop.just_confirmed(shop.pay(1, &request, right));
    assert_eq!(terminal.disposition(&sale).await.unwrap(), Disposition::Paid);
    shop.assert_paid_back(&[]);
}

#[tokio::test]
async fn a_refunded_sale_is_shown_with_what_has_gone_back_and_a_second_payment_then_stays() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(LONG).await);
    let [first, second] = [1, 2].map(|payer| shop.pay(payer, &request, right));
    shop.wallet.receipt(shop.wallet.begin_refund(&first, Default::default()).await.unwrap()).await.unwrap();
    let reference = PayBack { original: second.confirmation.id(), number: 0 }.reference();
    shop.show(0..3, &[&first, &shop.pay(3, &request, |terms| terms.reference = reference)]);
    until(async || {
        shop.is_paid_by(&request, &first).await
            && requests.standing(request.reference).await.unwrap().returned == Some(PRICE)
    })
    .await;

    shop.take(&[&first, &second]).await;
    shop.assert_paid_back(&[&first]);
    assert!(shop.is_paid_by(&request, &second).await);
    // A stranger cannot pay back.
    until(async || requests.standing(request.reference).await.unwrap().returned == Some(Amount(0))).await;
}

#[tokio::test]
async fn a_sale_does_not_expire_when_a_snapshot_and_one_archive_hide_it() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let (put_back, sale) = (shop.snapshot(), shop.pay(1, &request, right));
    shop.take(&[&sale]).await;
    shop.assert_unvouched(&request).await;
    put_back();
    shop.show(0..1, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Open);
    shop.show(1..2, &[&shop.pay(2, &request, late), &sale]);
    shop.archives[1].lock().waits_for = Some(Awaited::Payment);
    assert_eq!(shop.requests().outcome(request.reference).await.unwrap(), RequestState::Paid);
    assert!(!shop.requests().turns_down(&sale).await.unwrap());
}

#[tokio::test]
async fn a_snapshot_gives_up_no_sale_that_was_paid() {
    let shop = Shop::new().await;
    let request = shop.requests().open_revocable(PRICE, "tea", LONG).await.unwrap();
    let (put_back, sale) = (shop.snapshot_of_orders(), shop.just_confirmed(shop.pay(1, &request, right)));
    shop.show(0..3, &[&sale]);
    shop.take(&[&sale]).await;
    shop.archives.iter().for_each(|it| it.lock().is_up = false);
    // The last of the till's tasks closes the database.
    while files(shop.folder.path()).iter().any(|it| it.ends_with("orders.sqlite-wal")) {
        tokio::time::sleep(tallyline_wallet::POLL).await;
    }
    put_back();
    let requests = shop.requests();
    let unpaid = requests.open_revocable(PRICE, "cake", LONG).await.unwrap();
    let give_up = async |it: &PaymentRequest| requests.give_up(it.reference).await;
    let both_fail = async || give_up(&request).await.is_err() && give_up(&unpaid).await.is_err();
    shop.show(0..1, &[]);
    assert!(matches!(give_up(&request).await, Err(Error::NotRevocable)));
    assert_eq!(give_up(&unpaid).await.unwrap_err().retry(), tallyline_protocol::Retry::Later);
    shop.show(1..2, &[]);
    shop.archives[1].lock().lags = true;
    assert!(both_fail().await);
    shop.show(1..3, &[]);
    shop.archives[1..].iter().for_each(|it| it.lock().horizon = Some(request.expires_at));
    assert!(both_fail().await);
    shop.show(1..2, &[&sale]);
    until(async || give_up(&request).await.ok() == Some(RequestState::Paid)).await;
    until(async || give_up(&unpaid).await.ok() == Some(RequestState::GivenUp)).await;
    shop.take(&[&sale]).await;
    shop.assert_paid_back(&[]);
    shop.archives.iter().for_each(|it| it.lock().is_up = false);
    assert_eq!(give_up(&unpaid).await.unwrap(), RequestState::GivenUp);
}

/// The second run has the very files of the first, as on a snapshot of the whole disk.
#[tokio::test]
async fn no_other_run_gives_up_a_code_that_its_opener_would_call_paid() {
    let shop = Shop::new().await;
    let first = shop.requests();
    let request = first.open_revocable(PRICE, "tea", LONG).await.unwrap();
    shop.show(0..3, &[]);
    assert!(matches!(shop.requests().give_up(request.reference).await, Err(Error::NotRevocable)));
    assert!(shop.wallet.payments().unwrap().is_empty());
}

/// A till makes its searches side by side, so an archive may have come further when it answers one than another.
#[tokio::test]
async fn a_sale_is_given_up_at_the_first_try_though_one_search_trails_the_other() {
    let shop = Shop::new().await;
    let requests = shop.requests();
    let request = requests.open_revocable(PRICE, "tea", LONG).await.unwrap();
    shop.show(0..3, &[]);
    shop.archives.iter().for_each(|it| it.lock().references_trail = Duration::from_millis(500));
    assert_eq!(requests.give_up(request.reference).await.unwrap(), RequestState::GivenUp);
}

#[tokio::test]
async fn a_sale_that_has_expired_stays_so_when_it_is_given_up() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(Duration::ZERO).await);
    shop.show(0..3, &[]);
    assert_eq!(requests.outcome(request.reference).await.unwrap(), RequestState::Expired);
    assert_eq!(requests.give_up(request.reference).await.unwrap(), RequestState::Expired);
}

/// The second request gets no payment of its own. One that ends before the first does is not paid by it, but its sale is.
#[tokio::test]
async fn a_paid_order_that_a_backup_lacks_is_paid_when_it_is_opened_again() {
    let shop = Shop::new().await;
    let (put_back, request) = (shop.snapshot(), shop.open(LONG).await);
    let sale = shop.just_confirmed(shop.pay(1, &request, right));
    put_back();
    shop.show(0..1, &[]);
    shop.show(1..2, &[&sale]);
    let again = shop.requests().open(PRICE, " tea\r\n", LONG).await.unwrap();
    assert_eq!(shop.requests().outcome(again.reference).await.unwrap(), RequestState::Paid);
    put_back();
    let (requests, brief) = (shop.requests(), shop.open(Duration::ZERO).await);
    let state = requests.outcome(brief.reference).await.unwrap();
    let standing = requests.standing_after(brief.reference, state).await.unwrap();
    assert_eq!((standing.state, standing.sale), (RequestState::Expired, RequestState::Paid));
    put_back();
    assert_eq!(shop.requests().open_until(PRICE, "tea", request.expires_at, LONG).await.unwrap(), request);
    let early = shop.requests().open_until(PRICE, "tea", request.expires_at, PATIENCE).await;
    assert!(matches!(early, Err(Error::LifetimeTooShort(_))));
}

#[tokio::test]
async fn what_has_gone_back_is_neither_a_sale_nor_a_gift_to_a_till_that_has_lost_its_request() {
    let shop = Shop::new().await;
    let (put_back, request) = (shop.snapshot(), shop.open(LONG).await);
    let (too_late, too_little) = (shop.pay(1, &request, late), shop.pay(2, &request, short));
    shop.take(&[&too_late, &too_little]).await;
    shop.assert_paid_back(&[&too_late, &too_little]);
    put_back();
    assert_eq!(shop.disposition(&too_late).await, Disposition::Late);
    shop.show(0..3, &[&too_late, &too_little]);
    until(async || shop.disposition(&too_little).await == Disposition::WrongAmount).await;
    assert_eq!(shop.state(&shop.open(LONG).await).await, RequestState::Open);
    let mut till = shop.till();
    till.accept(&shop.file(&too_little)).await.unwrap();
    assert_eq!(till.next().await.unwrap().returned, Some(Amount(4)));
}

/// With no archive to ask, only the wallet stands between the second run and returning both.
#[tokio::test]
async fn of_two_right_payments_one_stays_though_a_snapshot_hears_them_in_the_other_order() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let (put_back, [sale, other]) = (shop.snapshot(), [1, 2].map(|payer| shop.pay(payer, &request, right)));
    shop.take(&[&sale, &other]).await;
    shop.assert_paid_back(&[&other]);
    put_back();
    let (mut till, wrong) = (shop.till(), shop.pay(3, &request, short));
    for paid in [&other, &sale, &wrong] {
        till.accept(&shop.file(paid)).await.unwrap();
    }
    // Pay-backs are tried in order, so by then the sale's has been.
    while !shop
        .wallet
        .payments()
        .unwrap()
        .iter()
        .any(|it| it.payment.terms.amount < PRICE && it.state.is_settled())
    {
        tokio::time::sleep(tallyline_wallet::POLL).await;
    }
    shop.show(0..3, &[]);
    timeout(PATIENCE, till.paid_back()).await.unwrap();
    shop.assert_paid_back(&[&other, &wrong]);
    assert!(shop.is_paid_by(&request, &sale).await);
}

#[tokio::test]
async fn a_snapshot_with_no_archive_does_not_call_a_returned_payment_the_sale() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let (put_back, [sale, other]) = (shop.snapshot(), [1, 2].map(|payer| shop.pay(payer, &request, right)));
    shop.take(&[&sale, &other]).await;
    shop.assert_paid_back(&[&other]);
    put_back();
    let mut till =
        Till::open(&shop.folder, shop.network.clone(), shop.sample.account(0), Mark::START).unwrap();
    till.accept(&shop.file(&other)).await.unwrap();
    shop.assert_unvouched(&request).await;
    // Nor does one archive that lacks the pay-back change that, or a majority that is cut off.
    for up in [1, 3] {
        let behind = || Shown { is_up: true, is_cut_off: true, ..Shown::default() };
        shop.archives[..up].iter().for_each(|it| *it.lock() = behind());
        shop.assert_unvouched(&request).await;
    }
}

#[tokio::test]
async fn a_payment_that_was_saved_pays_its_request_however_late_that_is_asked_and_is_not_fetched_again() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let paid = shop.pay(1, &request, right);
    shop.take(&[&paid]).await;
    for listed in [&[][..], &[&paid]] {
        shop.show(0..3, listed);
        assert!(shop.is_paid_by(&request, &paid).await);
        assert!(shop.archives.iter().all(|it| it.lock().fetched == 0));
    }
}

#[tokio::test]
async fn a_till_that_cannot_write_an_order_takes_no_payment_for_it_and_stops() {
    let shop = Shop::new().await;
    let (mut till, request) = (shop.till(), shop.open(Duration::ZERO).await);
    let orders = files(shop.folder.path()).into_iter().find(|it| it.ends_with("orders.sqlite")).unwrap();
    let orders = rusqlite::Connection::open(orders).unwrap();
    orders
        .execute_batch("CREATE TRIGGER fails BEFORE UPDATE ON orders BEGIN SELECT RAISE(ABORT, 'no'); END")
        .unwrap();
    // The second time, the till has stopped already.
    for _ in 0..2 {
        let file = shop.file(&shop.pay(1, &request, right));
        assert!(timeout(PATIENCE, till.accept(&file)).await.unwrap().is_err());
    }
    assert!(matches!(till.next().await, Err(Error::TillStopped)));
    orders.execute_batch("DROP TRIGGER fails").unwrap();
    assert_eq!(shop.state(&request).await, RequestState::Open);
}

#[tokio::test]
async fn a_wrong_amount_goes_back_though_the_till_has_forgotten_its_request() {
    let shop = Shop::new().await;
    let (put_back, request) = (shop.snapshot(), shop.open(LONG).await);
    let wrong = shop.pay(1, &request, short);
    let made_up = shop.pay(2, &request, |terms| {
        terms.reference = Reference::new(b"tea.1800000000000000.600.aaaaaaaaaaaaaaaaaaaa").unwrap()
    });
    put_back();
    shop.take(&[&wrong, &made_up]).await;
    shop.assert_paid_back(&[&wrong]);
}

#[tokio::test]
async fn a_snapshot_that_reaches_no_archive_calls_no_earlier_payment_the_sale() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let (put_back, [sale, other]) = (shop.snapshot(), [1, 2].map(|payer| shop.pay(payer, &request, right)));
    shop.take(&[&sale, &other]).await;
    put_back();
    let mut till = shop.till();
    for paid in [&other, &sale] {
        till.accept(&shop.file(paid)).await.unwrap();
    }
    assert_eq!(shop.disposition(&other).await, Disposition::Doubtful);
    assert!(timeout(Duration::from_millis(1500), till.next()).await.is_err());
    shop.show(0..1, &[]);
    assert_eq!(timeout(PATIENCE, till.next()).await.unwrap().unwrap().disposition, Disposition::Duplicate);
    shop.assert_unvouched(&request).await;
    shop.show(0..2, &[]);
    assert!(shop.is_paid_by(&request, &sale).await);
}

/// The first has gone back as another till's duplicate, or by the merchant's refund.
#[tokio::test]
async fn a_payment_is_no_duplicate_of_one_that_has_gone_back() {
    for number in [PayBack::AUTOMATIC, 1] {
        let shop = Shop::new().await;
        let (requests, request) = (shop.requests(), shop.open(LONG).await);
        let [first, second] = [1, 2].map(|payer| shop.just_confirmed(shop.pay(payer, &request, right)));
        assert_eq!(requests.disposition(&first).await.unwrap(), Disposition::Paid);
        let refund = tallyline_wallet::Refund { amount: None, number: Some(number) };
        let pending = match number {
            PayBack::AUTOMATIC => shop.wallet.turn_down(&first, None, Vec::new()).await,
            _ => shop.wallet.start_pay_back(&first, refund, Vec::new()).await,
        };
        pending.unwrap().paid().await.unwrap();
        assert_eq!(requests.disposition(&second).await.unwrap(), Disposition::Doubtful);
        shop.show(0..3, &[&first, &second]);
        until(async || requests.disposition(&second).await.unwrap() != Disposition::Doubtful).await;
        assert_eq!(requests.disposition(&second).await.unwrap(), Disposition::Paid);
        shop.take(&[&first, &second]).await;
        shop.assert_paid_back(&[&first]);
    }
}

#[tokio::test]
async fn only_its_owner_can_read_a_file_that_holds_the_request_secret() {
    use std::os::unix::fs::PermissionsExt;
    let shop = Shop::new().await;
    let terminal = shop.requests().terminal().await.unwrap();
    terminal.save(shop.folder.path()).unwrap();
    let secret = hex::encode(terminal.request_secret);
    let holds_it = |bytes: Vec<u8>| {
        hex::encode(&bytes).contains(&secret) || String::from_utf8_lossy(&bytes).contains(&secret)
    };
    let holders = files(shop.folder.path()).into_iter().filter(|it| holds_it(std::fs::read(it).unwrap()));
    assert_eq!(
        Vec::from_iter(holders.map(|it| it.metadata().unwrap().permissions().mode() & 0o777)),
        [0o600; 2]
    );
}

fn files(path: &Path) -> Vec<std::path::PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|it| files(&it.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[tokio::test]
async fn an_archive_that_repeats_a_receipt_adds_nothing_to_a_tills_folder() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let terms = Terms { reference: Reference::new(b"gift").unwrap(), ..sample.terms(0, 1, 0, 1) };
    let events = [
        vec![(terms.sign(&sample.network, &sample.wallet(0)), QUORUM); 300],
        vec![(sample.payment(0, 1, 1, 1), QUORUM)],
    ];
    let mut file = sample.network.file().clone();
    file.archives.push(archive(&sample, &events.concat()).await);
    let mut till =
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(1), Mark::START).unwrap();
    for _ in 0..2 {
        timeout(PATIENCE, till.next()).await.unwrap().unwrap();
    }
    till.close().await;
    fn bytes(path: &Path) -> u64 {
        match std::fs::read_dir(path) {
            Ok(_) if path.ends_with("takings") => 0,
            Ok(entries) => entries.map(|it| bytes(&it.unwrap().path())).sum(),
            Err(_) => path.metadata().map_or(0, |it| it.len()),
        }
    }
    assert!(bytes(folder.path()) < 200);
}
