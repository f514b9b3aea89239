//! Sending receipts in place of another node that is late with them.
//!
//! A till that takes only ids here names its *lead*, the node that sends it proofs. Every node tells the others which parcels it
//! has sent out. When a lead has not done so a few milliseconds after this node, this node sends that parcel's receipts on those
//! tills' open streams. So a lead that stalls or dies costs its tills no timeout, no request and no new connection.
//!
//! Nothing rests on a node's word. If one says that it has sent what it hides, its tills find that out from the ids.

mod peers;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tallyline_link::Backoff;
use tallyline_protocol::{Network, SecretKey};
use tallyline_service::Passes;
use tallyline_service::amendments::Amendments;
use tallyline_service::api::client::CallError;
use tallyline_service::api::delivery::{Audience, Source, StreamQuery};
use tokio::time::sleep;

use self::peers::Peers;
use crate::metrics::{Counted, Metrics};
use crate::shelf::{Carries, Shelf};

/// How much later than this node a lead may be, besides the pause between its reports.
const HEAD_START: Duration = Duration::from_millis(8);
/// It also gets so many times this node's own delay. Busy nodes differ by more, and have less time to spare.
const DELAYS_OF_HEAD_START: u32 = 3;
const TICK: Duration = Duration::from_millis(3);

/// The pause between a node's reports to each other node. It keeps them to about a thousand a second in all.
pub(crate) fn report_pause(network: &Network) -> Duration {
    Duration::from_millis(network.file().delivery.len().max(5) as u64)
}

/// Follows the other nodes' reports, and hedges for those that are late.
pub(crate) async fn run(
    amendments: Amendments,
    identity: SecretKey,
    http: reqwest::Client,
    shelf: Arc<Shelf>,
    metrics: Arc<Metrics>,
) {
    let network = amendments.network();
    let nodes = network.file().delivery.iter().enumerate();
    let others = Vec::from_iter(nodes.filter(|(_, node)| node.link_key != identity.public()));
    let peers = Mutex::new(Peers::new(others.iter().map(|(place, _)| *place)));
    let passes = Passes::of_member(network.clone(), identity).shunning_removed(amendments);
    let follow = async |place, url| {
        let (source, mut backoff) =
            (Source { http: &http, passes: &passes, url, audience: Audience::Nodes }, Backoff::new());
        loop {
            let Err(error) = hear_reports(source, place, &peers, &metrics).await;
            tracing::debug!(url, %error, "cannot follow another delivery node");
            backoff.wait().await;
        }
    };
    let hedge = async {
        let mut own = shelf.read(Audience::Nodes, None, Carries::Ids { lead: None }, Instant::now());
        loop {
            own.news().await;
            sleep(TICK).await;
            let patience = report_pause(&network)
                + HEAD_START
                + DELAYS_OF_HEAD_START * (metrics.usual_check() + metrics.serious_lag());
            let (now, mut more) = (Instant::now(), true);
            while more {
                let (page, _) = own.page(now.checked_sub(patience));
                for parcel in &page.ids {
                    let late = peers.lock().handle_due(parcel);
                    shelf.hedge(parcel, &late);
                }
                more = page.more;
            }
        }
    };
    tokio::join!(join_all(others.iter().map(|(place, node)| follow(*place, &node.http))), hedge);
}

async fn hear_reports(
    source: Source<'_>,
    place: usize,
    peers: &Mutex<Peers>,
    metrics: &Metrics,
) -> Result<Infallible, CallError> {
    let mut pages = source.open(&StreamQuery::default()).await?;
    let _heard = Counted::new(&metrics.peers);
    loop {
        let page = pages.next().await?;
        peers.lock().handle_report(place, page.ids);
    }
}
