//! How long a validator that was started again takes to vote.

use std::sync::Weak;
use std::time::{Duration, Instant};

use tallyline_devnet::Node;
use tallyline_service::client;

use super::Site;
use crate::report::Restart;

const POLL: Duration = Duration::from_millis(50);
/// A validator counts a payment as it signs the vote for it.
const VOTED: &str = "tallyline_validator_payments_total ";

/// Notes that the validator has just been started, and then when this process of it first votes.
pub(super) async fn time_first_vote(site: Weak<Site>, node: Node) -> Option<()> {
    let (started, client) = (Instant::now(), client::new().ok()?);
    let pid = || site.upgrade()?.control(|processes| processes.pid(node.id))?;
    let process = pid()?;
    let position = site.upgrade()?.state.lock().as_mut().map(|state| {
        state.restarts.push(Restart { validator: node.id.index, first_vote_ms: None });
        state.restarts.len() - 1
    })?;
    let metrics = async || client.get(format!("{}/metrics", node.http)).send().await?.text().await;
    let shows_a_vote = |line: &str| line.strip_prefix(VOTED).is_some_and(|count| count != "0");
    while !metrics().await.is_ok_and(|text| text.lines().any(shows_a_vote)) {
        tokio::time::sleep(POLL).await;
        pid().filter(|&pid| pid == process)?;
    }
    let first_vote_ms = Some(started.elapsed().as_millis() as u64);
    site.upgrade()?.state.lock().as_mut()?.restarts[position].first_vote_ms = first_vote_ms;
    Some(())
}
