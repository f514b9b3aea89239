//! Real banks among the scripted validators. A gateway of their own confirms whatever they sign, so that they start.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::routing::{get, post};
use tallyline_devnet::{Devnet, Node, Probe, Role};
use tallyline_protocol::{
    Bundle, Endorsement, Network, Part, Payment, ProofFile, Receipt, Sequence, Stamp, Vote, wire,
};
use tallyline_service::{Clock, NodeConfig, SystemClock};

/// Serves that gateway, and gives these banks a network file that lists no other.
pub async fn prepare(devnet: &Devnet, banks: &[&Node]) {
    let network = devnet.network().clone();
    let signer = |(index, _): (tallyline_protocol::ValidatorIndex, _)| {
        (index, devnet.keys(Role::Validator.node(index.as_usize())).unwrap().signing)
    };
    let signers = Arc::new(Vec::from_iter(network.validators().take(network.quorum().size()).map(signer)));
    let (mut file, listener) =
        (network.file().clone(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    file.gateways.truncate(1);
    (file.gateways[0].address, file.gateways[0].http) =
        (String::new(), format!("http://{}", listener.local_addr().unwrap()));
    let confirm = async move |payment: Bytes| {
        let payment: Payment = wire::decode(&payment).unwrap();
        let bundle = Bundle::new(&network, vec![payment]);
        let (stamp, now) = (Stamp { bundle: bundle.root(), ballot: Default::default() }, SystemClock.now());
        let votes =
            signers.iter().map(|(index, key)| Vote::sign(&network, key, (*index, Sequence(0), now), &stamp));
        let parts = vec![Part { place: bundle.place(0), votes: votes.collect() }];
        ProofFile::Receipt(Receipt(Endorsement { payment, parts })).encode(&network)
    };
    let routes = axum::Router::new().route("/v1/payments", post(confirm)).route("/v1/network", get(""));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let path = devnet.dir().join("banks.toml");
    std::fs::write(&path, Network::new(file).unwrap().to_toml()).unwrap();
    for bank in banks {
        let config = tallyline_bank::Config::load(&bank.config).unwrap();
        // No shop's account is opened.
        let config = tallyline_bank::Config { network: path.clone(), pay_back: false, ..config };
        std::fs::write(&bank.config, toml::to_string(&config).unwrap()).unwrap();
    }
}

/// What a real bank has credited, once that has stood still for a second. Its delays run from the payments' dates.
pub async fn credits_of(url: &str) -> String {
    let read = async || {
        let metrics = Probe::new().metrics(url).await.unwrap_or_default();
        let of_bank = metrics.lines().filter_map(|it| it.strip_prefix("tallyline_bank_")?.split_once(' '));
        Vec::from_iter(of_bank.map(|(name, value)| (name.to_owned(), value.parse::<f64>().unwrap())))
    };
    let of = |metrics: &[(String, f64)], name| metrics.iter().find(|it| it.0 == name).map_or(0.0, |it| it.1);
    let (mut metrics, mut count) = (read().await, -1.0);
    while std::mem::replace(&mut count, of(&metrics, "credit_seconds_count")) != count {
        tokio::time::sleep(Duration::from_secs(1)).await;
        metrics = read().await;
    }
    let buckets = metrics.iter().filter(|(_, below)| *below >= 0.99 * count);
    let p99 =
        buckets.filter_map(|it| it.0.strip_prefix("credit_seconds_bucket{le=\"")?.strip_suffix("\"}")).next();
    format!(
        "{count} credits, after {:.3} s on average, p99 under {} s; {} proofs from archives, {} changes of node",
        of(&metrics, "credit_seconds_sum") / count,
        p99.unwrap_or("?"),
        of(&metrics, "archive_proofs_total"),
        of(&metrics, "node_changes_total"),
    )
}
