//! Giving an archive the receipts that it has not named. Liars can hide their votes from the logs, and a payment that needs such
//! a vote is then known only to those who have its receipt.
//!
//! A node has one request open at each archive, and offers the oldest first. So an archive that is merely behind, and says so, is
//! asked once a second, and whatever it names meanwhile is passed over.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use reqwest::header::CONTENT_TYPE;
use tallyline_api::BINARY;
use tallyline_api::delivery::PATIENCE;
use tallyline_protocol::{PROMISED, ServiceInfo, wire};
use tallyline_service::client::CallError;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::intake::Intake;

/// How long an archive has to name a payment that this node holds. By then it has also sent the payment to the validators whose
/// votes it lacks, which is all that an honest payment needs.
const OVERDUE: Duration = PROMISED.saturating_mul(2);

/// `listed` is the last moment at which the archive had nothing more to name. So nothing is handed in while the archive is out of
/// reach, or this node is behind with its lists.
pub(crate) async fn run(
    Intake { shelf, metrics, http, passes, .. }: &Intake,
    archive: &ServiceInfo,
    rank: u32,
    mut listed: watch::Receiver<Instant>,
) -> Infallible {
    let mut next = 0;
    loop {
        let heard_by = listed.borrow_and_update().checked_sub(OVERDUE);
        let Some((parcel, after)) = heard_by.and_then(|it| shelf.unnamed(rank, &mut next, it)) else {
            listed.changed().await.expect("the follower outlives this");
            continue;
        };
        let request = http.post(format!("{}/v1/parcels", archive.http)).header(CONTENT_TYPE, BINARY);
        match passes.open(request.body(wire::encode(&parcel)).timeout(3 * PATIENCE)).await {
            Ok(_) => {
                metrics.handed_in.inc_by(parcel.payments.len() as u64);
                next = after;
            }
            Err(error) => {
                tracing::debug!(archive.name, %error, "an archive has not taken a parcel");
                // A parcel that will never be taken must not hold up the later ones.
                if matches!(error, CallError::Refused(problem) if !problem.retry) {
                    next = after;
                }
                sleep(PROMISED).await;
            }
        }
    }
}
