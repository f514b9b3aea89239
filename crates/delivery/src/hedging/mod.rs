//! Sending receipts in place of another node that is late with them.
//!
//! A till that takes only ids here names its *lead*, the node that sends it proofs. Every node tells the others which parcels it
//! has sent out. When a lead has not done so a few milliseconds after this node, this node sends that parcel's receipts on those
//! tills' open streams. So a lead that stalls or dies costs its tills no timeout, no request and no new connection.
//!
//! That does not help a till whose two nodes are both slow. So a node that sees the others far ahead of both itself and a till's lead
//! ends that till's stream, and the till takes the next node as its second. No other till moves, and none does if all nodes are slow.
//!
//! Nothing rests on a node's word. If one says that it has sent what it hides, its tills find that out from the ids. Each then
//! fetches here and changes nodes, which takes three connections. Thousands cannot do that within their second. So the first crowd
//! begins an *exodus*: this node hedges for all that lead's tills, and then for ever fewer, which leave it in turn.

mod peers;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tallyline_api::delivery::{Audience, Source, StreamQuery};
use tallyline_link::Backoff;
use tallyline_passes::Passes;
use tallyline_protocol::{Network, SecretKey};
use tallyline_service::client::CallError;
use tokio::time::sleep;

pub(crate) use self::peers::Peers;
use crate::metrics::{Counted, Metrics};
use crate::shelf::{Carries, Shelf};

/// How much later than this node a lead may be, besides the pause between its reports.
const HEAD_START: Duration = Duration::from_millis(12);
/// Or so many times this node's own delay, if that is more. Busy nodes differ by more, and have less time to spare.
const DELAYS_OF_HEAD_START: u32 = 4;
const TICK: Duration = Duration::from_millis(3);

/// The pause between a node's reports to each other node. It keeps them to about a thousand a second in all.
pub(crate) fn report_pause(network: &Network) -> Duration {
    Duration::from_millis(network.file().delivery.len().max(5) as u64)
}

/// Every node but the one with this key.
pub(crate) fn peers(network: &Network, identity: &SecretKey) -> Arc<Mutex<Peers>> {
    let nodes = &network.file().delivery;
    Mutex::new(Peers::new((0..nodes.len()).filter(|&place| nodes[place].link_key != identity.public())))
        .into()
}

/// Follows the other nodes' reports, and hedges for those that are late.
pub(crate) async fn run(
    network: Arc<Network>,
    peers: Arc<Mutex<Peers>>,
    http: reqwest::Client,
    passes: Passes,
    shelf: Arc<Shelf>,
    metrics: Arc<Metrics>,
) {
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
            if peers.lock().is_idle() {
                own.news().await;
            }
            sleep(TICK).await;
            let delay = metrics.usual_check() + metrics.serious_lag();
            let patience = report_pause(&network) + HEAD_START.max(DELAYS_OF_HEAD_START * delay);
            while let (page, Some(heard)) = own.page(None)
                && !page.ids.is_empty()
            {
                peers.lock().handle_own(page.ids, heard, metrics.serious_lag());
            }
            let hedges = peers.lock().poll_hedges(patience, Instant::now());
            hedges.iter().for_each(|(parcel, owed)| shelf.hedge(parcel, owed));
        }
    };
    let reports =
        join_all(peers.lock().places().map(|place| follow(place, &network.file().delivery[place].http)));
    tokio::join!(reports, hedge);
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
        peers.lock().handle_report(place, page.ids, Instant::now());
    }
}
