//! A start at which the shorter copy of the log has no room for the entries that it lacks.
//!
//! Room comes only from pruning, and pruning needs the archives to have read the log. So the validator serves what both copies hold, votes
//! on nothing, and prunes. Once the dialer has made the copies equal, the validator starts again.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use tokio::sync::mpsc;

use super::event::Event;
use super::metrics::Metrics;
use super::node::HOUSEKEEPING;
use super::pruning::Pruning;
use super::served_log::ServedLog;
use super::{Clocks, Error, blocking};

/// Prunes as far as the archives allow, again and again, and drops whatever clients submit.
pub(super) async fn make_room(
    pruning: &Arc<Pruning>,
    served_log: &ServedLog,
    inbox: &mut mpsc::Receiver<Event>,
    metrics: &Metrics,
    clocks: &Clocks,
) -> Result<Infallible, Error> {
    let mut housekeeping = tokio::time::interval(HOUSEKEEPING);
    // A link is served only for as long as answers can be sent on it.
    let mut clients = HashMap::new();
    loop {
        tokio::select! {
            Some(event) = inbox.recv() => match event {
                Event::Joined { client, answers, .. } => drop(clients.insert(client, answers)),
                Event::Left(client, _) => drop(clients.remove(&client)),
                Event::Submitted(..) | Event::StillHere => {}
                Event::Failed(failure) => return Err(failure),
            },
            _ = housekeeping.tick() => {
                let (pruning, published, uptime) = (pruning.clone(), served_log.published(), clocks.uptime());
                metrics.show_pruned(&blocking(move || pruning.run(published, uptime, true)).await?, served_log.first());
            }
        }
    }
}
