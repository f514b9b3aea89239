//! What a late payment asks of the archives, on a closed network with a delivery node.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::{StatusCode, Uri};
use axum::routing::post;
use parking_lot::Mutex;
use serde_json::json;
use tallyline_protocol::{DeliveryInfo, Holder, Pass, Retry};
use tallyline_service::{Clock, SystemClock};

use super::*;

const ARCHIVES: usize = 3;

#[derive(Default)]
struct Scene {
    /// The requests to all archives, by kind.
    asked: BTreeMap<String, usize>,
    /// The gateway answers only after so many look-ups.
    awaited: usize,
    /// Whether the archives refuse every pass.
    refuses: bool,
}

struct Phone {
    sample: Sample,
    folder: tempfile::TempDir,
    file: NetworkFile,
    gateway: Route,
    scene: Arc<Mutex<Scene>>,
}

impl Phone {
    /// It has had its checkup, and has made five payments that its bank has not counted.
    async fn new() -> Self {
        let (sample, folder) = (Sample::new(1, 6).closed(), tempfile::tempdir().unwrap());
        let (mut file, scene) = (sample.network.file().clone(), Arc::<Mutex<Scene>>::default());
        let holder = Holder::Account(sample.account(0), Default::default());
        let pass = Pass::issue(&sample.network, &sample.banks[0], holder, SystemClock.now());
        let issue = async move || Json(json!({"pass": pass.to_text(), "expires_at": pass.expires_at}));
        let state = account_state(&sample, 0);
        let bank = Router::new().route("/v1/accounts/{account}/pass", post(issue));
        file.banks[0].http = Some(serve_routes(bank.fallback(async move || Json(state))).await);
        for _ in 0..ARCHIVES {
            let scene = scene.clone();
            let answer = async move |uri: Uri| {
                let kind = uri.path().split('/').rfind(|it| it.len() < 64).unwrap().to_owned();
                *scene.lock().asked.entry(kind.clone()).or_default() += 1;
                match &*kind {
                    "amendments" => Ok(Json(json!([]))),
                    "payments" => Ok(Json(json!({
                        "id": uri.path().rsplit('/').next(), "state": "confirmed", "votes": QUORUM, "min": 0, "caught_up_to": 0,
                    }))),
                    "lookup" if scene.lock().refuses => {
                        Err(Problem::new(StatusCode::UNAUTHORIZED, "pass_needed", Retry::No, ""))
                    }
                    _ => std::future::pending().await,
                }
            };
            let archive = archive_at(serve_routes(Router::new().fallback(answer)).await);
            file.archives.push(ServiceInfo { name: format!("archive-{}", file.archives.len()), ..archive });
        }
        let (link_key, http) = (SecretKey::generate().public(), "http://127.0.0.1:1".to_owned());
        file.delivery.push(DeliveryInfo { name: "delivery".to_owned(), link_key, http });
        Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
        let (voters, watched) = (sample.clone(), scene.clone());
        let answer = move |payment| {
            let is_early = |scene: &Scene| *scene.asked.get("lookup").unwrap_or(&0) < scene.awaited;
            tokio::task::block_in_place(|| {
                while is_early(&watched.lock()) {
                    std::thread::sleep(Duration::from_millis(10));
                }
            });
            receipts(&voters, payment, QUORUM)
        };
        let phone = Self { sample, folder, file, gateway: gateway(answer).await, scene };
        for _ in 0..5 {
            phone.pay(0).await;
        }
        phone
    }

    async fn open(&self) -> Wallet {
        let options = WalletOptions { routes: vec![self.gateway.clone()], ..WalletOptions::default() };
        Wallet::open(&self.folder, Arc::new(Network::new(self.file.clone()).unwrap()), options).await.unwrap()
    }

    /// Launches the wallet for a payment that is answered after so many look-ups, and returns what it asked of the archives.
    async fn pay(&self, look_ups: usize) -> BTreeMap<String, usize> {
        self.scene.lock().awaited = look_ups;
        let wallet = self.open().await;
        wallet.pay(self.sample.account(1), Amount(1), Reference::EMPTY).await.unwrap();
        wallet.finish_errands(PATIENCE, PATIENCE).await;
        wallet.close().await;
        let mut scene = self.scene.lock();
        scene.awaited = 0;
        std::mem::take(&mut scene.asked)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_its_gateway_answers_late_begins_no_canvass() {
    let phone = Phone::new().await;
    assert_eq!(Vec::from_iter(phone.pay(ARCHIVES).await.keys()), ["lookup", "payments"]);
    assert_eq!(phone.pay(0).await, [].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_pass_is_replaced_only_after_a_canvass() {
    let phone = Phone::new().await;
    phone.scene.lock().refuses = true;
    assert!(phone.pay(ARCHIVES + 1).await["amendments"] >= ARCHIVES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_debt_to_a_dead_archive_costs_the_others_nothing() {
    let mut phone = Phone::new().await;
    phone.file.archives[0].http = "http://127.0.0.1:1".to_owned();
    let wallet = phone.open().await;
    assert!(!wallet.hand_over_receipts(PATIENCE).await);
    wallet.finish_errands(PATIENCE, PATIENCE).await;
    wallet.close().await;
    phone.scene.lock().asked.clear();
    assert_eq!(phone.pay(0).await, [].into());
}
