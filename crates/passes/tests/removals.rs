//! A removed node is shown no pass from after its removal.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use axum::http::HeaderMap;
use axum::routing::get;
use axum::{Json, Router};
use tallyline_passes::Passes;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Applicant, Generation, Holder, Network, Pass, SignedAmendment};
use tallyline_service::amendments::{Amended, Amendments};
use tallyline_service::{Clock, SystemClock, client};

struct Server {
    url: String,
    had_a_pass: Receiver<bool>,
}

impl Server {
    async fn knowing(amendment: Option<SignedAmendment>) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, (note, had_a_pass)) = (format!("http://{}", listener.local_addr().unwrap()), channel());
        let routes = Router::new()
            .route("/v1/amendments", get(Json(Vec::from_iter(amendment.iter().map(Amended::from)))))
            .route("/v1/amendments/{topic}", get(Json(amendment)))
            .fallback(async move |headers: HeaderMap| {
                note.send(headers.contains_key("authorization")).unwrap()
            });
        tokio::spawn(axum::serve(listener, routes).into_future());
        Self { url, had_a_pass }
    }

    async fn is_shown(&self, passes: &Passes) -> bool {
        _ = passes.open(client::new().unwrap().get(format!("{}/v1/pass", self.url))).await;
        self.had_a_pass.try_iter().any(|it| it)
    }
}

fn network_of(sample: &Sample, bank: &Server, archives: &[&Server]) -> Arc<Network> {
    let mut file = sample.network.file().clone();
    file.banks[sample.account(0).bank.as_usize()].http = Some(bank.url.clone());
    file.archives.iter_mut().zip(archives).for_each(|(listed, server)| listed.http = server.url.clone());
    Arc::new(Network::new(file).unwrap())
}

/// An account's passes, of which it was handed one from after the `removal`.
fn handed_a_pass(sample: &Sample, network: &Arc<Network>, removal: &SignedAmendment) -> Passes {
    let (account, mut later) = (sample.account(0), Network::clone(network));
    later.amend(removal).unwrap();
    let passes = Passes::of_account(network.clone(), Applicant::of_signer(account, &sample.wallet(0)), None);
    let holder = Holder::Account(account, Generation::default());
    passes.adopt(Pass::issue(&later, &sample.bank_key(account.bank), holder, SystemClock.now()));
    passes
}

#[tokio::test]
async fn a_pass_that_was_handed_over_goes_to_nodes_only_once_its_removals_are_known() {
    let sample = Sample::new(1, 6).with_archives(2);
    let removal = sample.relisting(0, 1, None);
    for is_told in [true, false] {
        let (bank, removed) = (Server::knowing(None).await, Server::knowing(None).await);
        let other = Server::knowing(is_told.then(|| removal.clone())).await;
        let network = network_of(&sample, &bank, &[&removed, &other]);
        let handed = || handed_a_pass(&sample, &network, &removal);
        for passes in [handed().shunning_removed(Amendments::new(network.clone())), handed()] {
            assert!(!removed.is_shown(&passes).await);
            assert_eq!(other.is_shown(&passes).await, is_told);
            assert!(bank.is_shown(&passes).await);
        }
    }
}

#[tokio::test]
async fn a_node_that_was_added_and_removed_since_the_start_is_shown_no_pass() {
    let sample = Sample::new(1, 6);
    let (bank, archive) = (Server::knowing(None).await, Server::knowing(None).await);
    let (network, removal) = (network_of(&sample, &bank, &[]), sample.relisting(0, 2, None));
    let known = Amendments::new(network.clone());
    let passes = handed_a_pass(&sample, &network, &removal).shunning_removed(known.clone());
    known.take(sample.relisting(0, 1, Some(&archive.url))).await.unwrap();
    known.take(removal).await.unwrap();
    assert!(!archive.is_shown(&passes).await);
}
