//! Receipts that no archive can find in the logs.

use std::collections::BTreeSet;

use axum::Json;
use axum::routing::get;
use parking_lot::Mutex;
use tallyline_api::archive::Proof;
use tallyline_protocol::{DeliveryInfo, Grant, Offset};
use tallyline_wallet::{Bill, HAND_OVER};

use super::*;

/// An archive that knows only the receipts that it has taken, by their offsets, and takes none at the offsets `refused`.
#[derive(Default)]
struct Blind {
    taken: BTreeSet<u64>,
    refused: BTreeSet<u64>,
    offers: usize,
    /// Of any other kind.
    questions: usize,
}

async fn blind_archive(sample: &Sample, refused: &[u64]) -> (ServiceInfo, Arc<Mutex<Blind>>) {
    let blind =
        Arc::new(Mutex::new(Blind { refused: refused.iter().copied().collect(), ..Blind::default() }));
    let (sample, state) = (sample.clone(), blind.clone());
    let import = async move |Json(offered): Json<Proof>| {
        let Ok(ProofFile::Receipt(receipt)) = ProofFile::decode(&sample.network, &offered.proof.0) else {
            panic!()
        };
        let (mut blind, offset) = (state.lock(), receipt.payment().terms.offset.0);
        blind.offers += 1;
        if blind.refused.contains(&offset) {
            return Err(Problem::unavailable("catching_up", "later"));
        }
        blind.taken.insert(offset);
        Ok(Json(disks::status(&sample, receipt.payment())))
    };
    let state = blind.clone();
    let other = async move || {
        state.lock().questions += 1;
        axum::http::StatusCode::NOT_FOUND
    };
    let routes = Router::new().route("/v1/receipts", axum::routing::post(import)).fallback(other);
    (archive_at(serve_routes(routes).await), blind)
}

async fn until_taken(archive: &Mutex<Blind>, offsets: impl IntoIterator<Item = u64>) {
    let wanted: BTreeSet<_> = offsets.into_iter().collect();
    let taken = async {
        while archive.lock().taken != wanted {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, taken).await.unwrap();
}

fn file(sample: &Sample, payment: Payment, votes: u16) -> Vec<u8> {
    ProofFile::Receipt(receipt(sample, payment, votes)).encode(&sample.network).to_vec()
}

fn open(sample: &Sample, folder: &Path, archives: &[ServiceInfo]) -> Till {
    let file = NetworkFile { archives: archives.to_vec(), ..sample.network.file().clone() };
    Till::open(folder, Arc::new(Network::new(file).unwrap()), sample.account(1), Mark::START).unwrap()
}

#[tokio::test]
async fn a_till_accepts_only_receipts_for_itself_and_counts_each_once() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let mut till = open(&sample, folder.path(), &[archive_at("http://127.0.0.1:1".to_owned())]);
    let [first, second] = [0, 1].map(|offset| sample.payment(0, 1, offset, 1));
    let (anothers, cancel) = (sample.payment(0, 2, 5, 1), sample.payment(1, 1, 0, 1));
    for (payment, votes) in [(first, QUORUM - 1), (anothers, QUORUM), (cancel, QUORUM)] {
        assert!(matches!(till.accept(&file(&sample, payment, votes)).await, Err(Error::NotPaid(_))));
    }
    for payment in [first, first, second] {
        till.accept(&file(&sample, payment, QUORUM)).await.unwrap();
    }
    for payment in [first, second] {
        assert_eq!(*till.next().await.unwrap().paid.receipt.payment(), payment);
    }
}

#[tokio::test]
async fn a_receipt_that_an_archive_refuses_is_offered_again_and_holds_up_no_other() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (info, archive) = blind_archive(&sample, &Vec::from_iter(0..40)).await;
    let mut till = open(&sample, folder.path(), std::slice::from_ref(&info));
    for offset in 0..42 {
        till.accept(&file(&sample, sample.payment(0, 1, offset, 1), QUORUM)).await.unwrap();
    }
    until_taken(&archive, 40..42).await;
    till.close().await;

    archive.lock().refused.clear();
    let till = open(&sample, folder.path(), std::slice::from_ref(&info));
    timeout(PATIENCE, till.forwarded()).await.unwrap();
    assert_eq!(archive.lock().taken.len(), 42);
    till.close().await;

    let offers = archive.lock().offers;
    timeout(PATIENCE, open(&sample, folder.path(), &[info]).forwarded()).await.unwrap();
    assert_eq!(archive.lock().offers, offers, "it remembers what the archive has");
}

#[tokio::test]
async fn a_till_gives_the_other_archives_what_only_one_has_shown() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (blind, taken) = blind_archive(&sample, &[]).await;
    let shows = archive(&sample, &[(sample.payment(0, 1, 7, 1), QUORUM)]).await;
    let _till = open(&sample, folder.path(), &[shows, blind]);
    until_taken(&taken, [7]).await;
}

#[tokio::test]
async fn a_payer_can_wait_until_its_receipts_are_handed_over_and_learns_of_a_refusal() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (blind, archive) = blind_archive(&sample, &[5]).await;
    let mut file = with_bank(&sample, 0).await;
    file.archives.push(blind);
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let routes = vec![voting_gateway(sample.clone(), QUORUM).await];
    let options = WalletOptions { routes, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    for is_taken in [true, false] {
        wallet.pay(sample.account(1), Amount(5), Reference::EMPTY).await.unwrap();
        assert_eq!(wallet.hand_over_receipts(PATIENCE).await, is_taken);
        assert_eq!(archive.lock().taken, [0].into());
    }
}

#[tokio::test]
async fn a_payer_gives_the_archives_its_receipts_once_they_are_back() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let wallet = wallet(&sample, folder.path(), 0, voting_gateway(sample.clone(), QUORUM).await).await;
    wallet.pay(sample.account(1), Amount(5), Reference::EMPTY).await.unwrap();
    drop(wallet);
    let (blind, taken) = blind_archive(&sample, &[]).await;
    let file = NetworkFile { archives: vec![blind], ..sample.network.file().clone() };
    let _wallet =
        Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), Default::default()).await.unwrap();
    until_taken(&taken, [0]).await;
}

/// That is how `tallyline refund` opens its wallet.
#[tokio::test]
async fn a_wallet_that_resumes_nothing_still_hands_over_its_receipts() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (info, archive) = blind_archive(&sample, &[]).await;
    let network = Network::new(NetworkFile { archives: vec![info], ..with_bank(&sample, 0).await }).unwrap();
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let routes = vec![voting_gateway(sample.clone(), QUORUM).await];
    let options = WalletOptions { routes, resume: false, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(network), options).await.unwrap();
    wallet.pay(sample.account(1), Amount(5), Reference::EMPTY).await.unwrap();
    while !wallet.hand_over_receipts(PATIENCE).await {}
    assert_eq!(archive.lock().taken, [0].into());
}

#[tokio::test]
async fn a_wallet_hands_in_its_receipts_again_if_its_bank_counts_a_daily_limit_without_them() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let state = AccountState { daily_limit: Some(10), ..account_state(&sample, 0) };
    let ((archive, blind), mut file) = (blind_archive(&sample, &[]).await, sample.network.file().clone());
    file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
    file.archives.push(archive);
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let routes = vec![voting_gateway(sample.clone(), QUORUM).await];
    let options = WalletOptions { routes, patience: PATIENCE, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    wallet.pay(sample.account(1), Amount(7), Reference::EMPTY).await.unwrap();
    assert!(wallet.hand_over_receipts(PATIENCE).await);
    assert_eq!(std::mem::take(&mut blind.lock().taken), [0].into());

    let too_much = async {
        wallet.pay(sample.account(1), Amount(state.limit), Reference::EMPTY).await.unwrap_err();
        std::future::pending().await
    };
    tokio::select! {
        () = too_much => {}
        () = until_taken(&blind, [0]) => {}
    }
}

/// A phone on a network with a delivery node that is given nothing, an archive that has no votes, and a bank that says what the test sets.
struct Phone {
    sample: Sample,
    folder: tempfile::TempDir,
    network: Arc<Network>,
    gateway: Route,
    archive: Arc<Mutex<Blind>>,
    /// What the bank says, and how often it has been asked.
    bank: Arc<Mutex<(AccountState, usize)>>,
}

impl Phone {
    async fn new() -> Self {
        let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
        let ((info, archive), mut file) = (blind_archive(&sample, &[]).await, sample.network.file().clone());
        let bank = Arc::new(Mutex::new((account_state(&sample, 0), 0)));
        let asked = bank.clone();
        let answer = async move || {
            let (state, questions) = &mut *asked.lock();
            *questions += 1;
            Json(state.clone())
        };
        file.banks[0].http = Some(serve_routes(Router::new().fallback(get(answer))).await);
        file.archives.push(info);
        let (link_key, http) = (SecretKey::generate().public(), "http://127.0.0.1:1".to_owned());
        file.delivery.push(DeliveryInfo { name: "delivery".to_owned(), link_key, http });
        Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
        let gateway = voting_gateway(sample.clone(), QUORUM).await;
        Self { sample, folder, network: Arc::new(Network::new(file).unwrap()), gateway, archive, bank }
    }

    async fn open(&self) -> Wallet {
        let options = WalletOptions { routes: vec![self.gateway.clone()], ..WalletOptions::default() };
        Wallet::open(&self.folder, self.network.clone(), options).await.unwrap()
    }

    /// Launches the wallet for one payment, and returns how often that asked the bank and the archive.
    async fn pay(&self, amount: u64) -> (usize, usize) {
        let wallet = self.open().await;
        wallet.pay(self.sample.account(1), Amount(amount), Reference::EMPTY).await.unwrap();
        assert!(wallet.finish_errands(PATIENCE, PATIENCE).await);
        wallet.close().await;
        (std::mem::take(&mut self.bank.lock().1), std::mem::take(&mut self.archive.lock().questions))
    }

    fn sleep_for_a_day(&self) {
        let path = self.folder.path().join("checkup");
        let mut note: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        note["checked_at"] = (note["checked_at"].as_u64().unwrap() - 86_400_000_000).into();
        std::fs::write(path, note.to_string()).unwrap();
    }
}

#[tokio::test]
async fn a_relaunched_wallet_asks_only_its_bank_and_only_once_a_day() {
    let phone = Phone::new().await;
    assert_eq!([phone.pay(1).await, phone.pay(1).await, phone.pay(1).await], [(1, 0), (0, 0), (0, 0)]);
    phone.bank.lock().0.paid = 3;
    phone.sleep_for_a_day();
    assert_eq!([phone.pay(1).await, phone.pay(1).await], [(1, 0), (0, 0)]);
    assert_eq!(phone.archive.lock().offers, 0);
}

#[tokio::test]
async fn a_checkup_hands_in_the_receipts_that_the_bank_has_not_counted() {
    let phone = Phone::new().await;
    phone.pay(2).await;
    phone.bank.lock().0.paid = 2;
    for _day in 0..2 {
        phone.sleep_for_a_day();
        phone.pay(3).await;
    }
    let taken = phone.archive.lock().taken.clone();
    assert!(taken.contains(&2) && !taken.contains(&0), "{taken:?}");
}

#[tokio::test]
async fn a_checkup_asks_for_amendments_until_it_has_as_many_as_the_bank() {
    let phone = Phone::new().await;
    phone.bank.lock().0.node_changes = 1;
    assert_eq!([phone.pay(1).await.1.min(1), phone.pay(1).await.0], [1, 1]);
}

#[tokio::test]
async fn a_repeated_bill_hands_its_receipt_in_at_once() {
    let phone = Phone::new().await;
    let bill = Bill::new(phone.sample.account(1), Amount(5), Reference::new(b"rent").unwrap());
    let wallet = phone.open().await;
    wallet.start(bill).await.paid().await.unwrap();
    let repeat = async {
        _ = wallet.start(bill).await.paid().await;
        std::future::pending().await
    };
    tokio::select! {
        () = repeat => {}
        () = until_taken(&phone.archive, [0]) => {}
    }
}

#[tokio::test]
async fn the_next_allowance_is_fetched_beside_a_payment_that_leaves_less_than_it_takes() {
    let phone = Phone::new().await;
    let (whole, sample) = (phone.bank.lock().0.clone(), &phone.sample);
    let grant = Grant::up_to(Offset(10));
    let signature = Some(grant.sign(&sample.network, &sample.banks[0], &sample.account(0)).signature);
    phone.bank.lock().0 = AccountState { limit: 10, signature, ..whole.clone() };
    assert_eq!([phone.pay(3).await, phone.pay(3).await], [(1, 0), (0, 0)]);
    phone.bank.lock().0 = whole;
    assert_eq!([phone.pay(3).await, phone.pay(30).await], [(1, 0), (0, 0)]);
}

/// Earlier releases wrote no such note, and may have left any receipt unoffered.
#[tokio::test]
async fn a_wallet_with_no_note_of_a_checkup_hands_in_what_it_has() {
    let phone = Phone::new().await;
    phone.pay(2).await;
    std::fs::remove_file(phone.folder.path().join("checkup")).unwrap();
    let _wallet = phone.open().await;
    until_taken(&phone.archive, [0]).await;
}

#[tokio::test]
async fn a_wallet_refuses_another_network_by_its_allowance_or_by_its_payments() {
    let (phone, other) = (Phone::new().await, Arc::new(Sample::new(2, 6).network));
    let is_refused = async || {
        let opened = Wallet::open(&phone.folder, other.clone(), WalletOptions::default()).await;
        matches!(opened, Err(Error::WrongNetwork))
    };
    let wallet = phone.open().await;
    wallet.ask_bank().await.and(wallet.all_saved().await).unwrap();
    wallet.close().await;
    assert!(is_refused().await);
    phone.pay(2).await;
    assert!(is_refused().await);
}

#[tokio::test]
async fn a_debt_that_an_archive_refuses_does_not_grow_with_later_payments() {
    let phone = Phone::new().await;
    phone.pay(2).await;
    phone.archive.lock().refused.insert(0);
    for launch in 0..3 {
        let wallet = phone.open().await;
        match launch {
            0 => assert!(!wallet.hand_over_receipts(PATIENCE).await),
            _ => drop(wallet.pay(phone.sample.account(1), Amount(1), Reference::EMPTY).await.unwrap()),
        }
        assert!(!wallet.finish_errands(PATIENCE, PATIENCE).await);
        wallet.close().await;
    }
    assert_eq!(phone.archive.lock().taken, [].into());
    phone.archive.lock().refused.clear();
    phone.pay(1).await;
    assert_eq!(phone.archive.lock().taken, [0].into());
}

#[tokio::test]
async fn an_archive_that_hangs_holds_up_the_launch_that_comes_to_owe_it_a_receipt_and_then_one_a_day() {
    let (mut phone, hung) = (Phone::new().await, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    phone.pay(2).await;
    let mut file = phone.network.file().clone();
    file.archives.push(archive_at(format!("http://{}", hung.local_addr().unwrap())));
    phone.network = Arc::new(Network::new(file).unwrap());
    let wallet = phone.open().await;
    assert!(!wallet.hand_over_receipts(Duration::ZERO).await);
    // The sound archive is known to have the receipt once its queue has saved a note.
    let note = format!("forwarded-{:.16}", phone.network.file().archives[0].link_key);
    let noted = async {
        while !phone.folder.path().join(&note).exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, noted).await.unwrap();
    wallet.close().await;
    let waits = async |owes_anew| {
        let wallet = phone.open().await;
        tokio::time::pause();
        let began = tokio::time::Instant::now();
        match owes_anew {
            true => assert!(!wallet.hand_over_receipts(HAND_OVER).await),
            false => assert!(!wallet.finish_errands(HAND_OVER, HAND_OVER).await),
        }
        let took = began.elapsed();
        tokio::time::resume();
        wallet.close().await;
        took >= HAND_OVER
    };
    assert_eq!([waits(true).await, waits(false).await], [true, false]);
    phone.sleep_for_a_day();
    assert!(waits(false).await);
}
