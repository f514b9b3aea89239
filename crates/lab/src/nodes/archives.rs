//! Whether the archives kept up. One that lags during the load looks cheap, so the report says how long each needed.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tallyline_api::archive::Status;
use tallyline_devnet::{Node, Role};

use super::Site;
use crate::clock;
use crate::report::{Archived, Paid};

const POLL: Duration = Duration::from_millis(100);
/// An archive that has confirmed nothing more for this long is not going to.
const STUCK_AFTER: Duration = Duration::from_secs(15);

/// The most payments that any archive has confirmed so far.
pub async fn confirmed(site: &Site) -> Result<u64> {
    let client = client()?;
    Ok(join_all(running(site).map(|archive| count(&client, archive))).await.into_iter().max().unwrap_or(0))
}

/// Waits until each running archive has as many confirmed payments as the fleet has receipts, beyond those `before` the load.
/// If some votes may be out of its reach, a double spend's may rest on them, and only the honest payments are asked for.
pub async fn catch_up(site: &Site, paid: &Paid, before: u64, may_lack_votes: bool) -> Result<Vec<Archived>> {
    let rivals_due = if may_lack_votes { 0 } else { paid.tally.double_spends_confirmed };
    let client = client()?;
    Ok(join_all(running(site).map(|archive| follow(&client, archive, paid, (before, rivals_due)))).await)
}

/// A client for [`wait_for`].
pub fn client() -> Result<reqwest::Client> {
    Ok(super::certificates::own_client()?)
}

fn running(site: &Site) -> impl Iterator<Item = &Node> {
    site.nodes.iter().filter(|node| node.id.role == Role::Archive && site.is_running(node.id))
}

/// What an archive says of itself.
pub async fn status(client: &reqwest::Client, archive: &Node) -> reqwest::Result<Status> {
    client.get(format!("{}/v1/status", archive.http)).timeout(STUCK_AFTER).send().await?.json().await
}

async fn count(client: &reqwest::Client, archive: &Node) -> u64 {
    status(client, archive).await.map_or(0, |status| status.confirmed)
}

async fn follow(
    client: &reqwest::Client,
    archive: &Node,
    paid: &Paid,
    (before, rivals_due): (u64, u64),
) -> Archived {
    let confirmed = wait_for(client, archive, before, paid.tally.honest_confirmed + rivals_due).await;
    let after_load_ms = clock::now().since(paid.end).as_millis() as u64;
    Archived { index: archive.id.index, confirmed, rivals_due, after_load_ms }
}

/// Waits until an archive has confirmed `payments` beyond those `before`, or is stuck. Returns how many it has.
pub async fn wait_for(client: &reqwest::Client, archive: &Node, before: u64, payments: u64) -> u64 {
    let (mut confirmed, mut give_up_at) = (0, clock::now() + STUCK_AFTER);
    loop {
        let now = count(client, archive).await.saturating_sub(before);
        if now > confirmed {
            (confirmed, give_up_at) = (now, clock::now() + STUCK_AFTER);
        }
        if confirmed >= payments || clock::now() > give_up_at {
            return confirmed;
        }
        tokio::time::sleep(POLL).await;
    }
}
