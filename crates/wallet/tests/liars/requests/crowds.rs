//! What one till costs the archives when servers are late. Tens of thousands do the same at once.

use futures_util::future::join_all;
use tallyline_protocol::DeliveryInfo;
use tokio::sync::watch;

use super::*;

/// How many requests each path has had, by its last part.
type Counts = watch::Sender<HashMap<String, usize>>;

/// A server that gives the same answer to everything.
async fn counting<F: Future<Output: IntoResponse> + Send + 'static>(
    counts: &Counts,
    answer: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> ServiceInfo {
    let counts = counts.clone();
    let count = move |uri: axum::http::Uri| {
        counts.send_modify(|it| *it.entry(uri.path().rsplit('/').next().unwrap().into()).or_default() += 1);
        answer()
    };
    archive_at(serve_routes(Router::new().fallback(count)).await)
}

fn count(counts: &Counts, path: &str) -> usize {
    counts.borrow().get(path).copied().unwrap_or(0)
}

async fn until_asked(counts: &Counts, path: &str, times: usize) {
    let mut counts = counts.subscribe();
    timeout(PATIENCE, counts.wait_for(|it| it.get(path) >= Some(&times))).await.unwrap().unwrap();
}

#[tokio::test]
async fn an_archive_that_does_not_answer_gets_a_few_questions_however_many_requests_are_open() {
    let (sample, folder, asked) = (Sample::new(1, 6), tempfile::tempdir().unwrap(), Counts::default());
    let mut file = with_bank(&sample, 0).await;
    file.archives.push(counting(&asked, std::future::pending::<()>).await);
    let requests = Requests::new(&folder, Arc::new(Network::new(file).unwrap()), sample.account(0));
    requests.use_secret([7; 32]).unwrap();
    let request = requests.open(PRICE, "tea", LONG).await.unwrap();
    let began = tokio::time::Instant::now();
    for standing in join_all((0..100).map(|_| requests.standing(request.reference))).await {
        assert_eq!(
            standing.map(|it| (it.state, it.holdup)).unwrap(),
            (RequestState::Open, Some(Holdup::Archives))
        );
    }
    until_asked(&asked, "payments", 1).await;
    let searches = count(&asked, "payments");
    assert!(searches <= 8 + began.elapsed().as_secs() as usize / 10, "{searches} searches");
}

#[tokio::test]
async fn nodes_that_wait_for_the_archives_keep_their_tills() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (mut file, [at_nodes, at_archive]) = (with_bank(&sample, 0).await, <[Counts; 2]>::default());
    file.archives.push(counting(&at_archive, async || Page::default()).await);
    for number in 0..2 {
        let refuse = async || {
            let mut problem = Problem::unavailable("not_ready", "later");
            problem.extensions.insert("waits_for".into(), "archives".into());
            problem
        };
        let (name, link_key) = (format!("node-{number}"), sample.archive_key(10 + number).public());
        file.delivery.push(DeliveryInfo { name, link_key, http: counting(&at_nodes, refuse).await.http });
    }
    let (network, began) = (Arc::new(Network::new(file).unwrap()), tokio::time::Instant::now());
    let _till = Till::open(&folder, network, sample.account(0), Mark::START).unwrap();
    until_asked(&at_archive, "receipts", 1).await;
    until_asked(&at_nodes, "receipts", 8).await;
    // The till's own moment, at which it stops waiting, is at least a second after its start.
    let readings = count(&at_archive, "receipts");
    assert!(readings == 1 || began.elapsed() >= tallyline_protocol::PROMISED, "{readings} readings");
}
