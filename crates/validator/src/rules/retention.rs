//! How much of the log may be dropped.

use std::time::Duration;

use tallyline_chain::{Error, History};
use tallyline_protocol::Sequence;

/// The entries before the result are behind the checkpoint, past the `retention` time, and below `archived`,
/// which is the least that any archive waited for has said it holds.
pub fn prunable(
    history: &History,
    released: Sequence,
    retention: Duration,
    archived: Option<Sequence>,
) -> Result<Sequence, Error> {
    // An unsigned entry may yet be dropped, so only a released one's checkpoint can be relied on.
    let newest = history.head(Sequence(released.0 - 1))?;
    let expired = history.last_before(newest.header.timestamp - retention, released)?;
    Ok(newest.replay_from.min(expired).min(archived.unwrap_or(released)))
}
