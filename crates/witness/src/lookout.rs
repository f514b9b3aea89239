//! Finding out that the validator has gone on with another witness.
//!
//! To a witness, that looks like a validator that is down. If it went on calling itself current, it would vouch for a backup of the
//! validator that is put back together with the old settings. So while its log stands still, it asks the archives where the log ends.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use prometheus_client::metrics::gauge::Gauge;
use tallyline_link::connect;
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Network, Sequence, ServiceInfo, ValidatorIndex};
use tallyline_service::amendments::Amendments;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const ASK_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

/// Keeps in `signed` the highest number that the archives have shown. `held` is where the witness's own log ends.
pub(crate) async fn watch_archives(
    amendments: Amendments,
    validator: ValidatorIndex,
    held: Gauge,
    signed: watch::Sender<Option<Sequence>>,
) -> Infallible {
    let keep_asking = async |archive: &ServiceInfo| {
        loop {
            let before = held.get();
            sleep(ASK_EVERY).await;
            if held.get() == before
                && let Ok(Some(shown)) =
                    timeout(PATIENCE, newest_seal(&amendments.network(), archive, validator)).await
            {
                signed.send_modify(|highest| *highest = Some(shown).max(*highest));
            }
        }
    };
    let mut networks = amendments.watch();
    loop {
        let network = networks.borrow_and_update().clone();
        tokio::select! {
            _ = join_all(network.file().archives.iter().map(&keep_asking)), if !network.file().archives.is_empty() => {}
            _ = networks.changed() => {}
        }
    }
}

async fn newest_seal(
    network: &Network,
    archive: &ServiceInfo,
    validator: ValidatorIndex,
) -> Option<Sequence> {
    let link = connect(&archive.address, &archive.link_key, None, MAX_FRAME_BYTES).await.ok()?;
    let (mut answers, mut questions) = link.split();
    questions.send(&ToArchive::NewestSeal(validator)).await.ok()?;
    let FromArchive::NewestSeal(Some(seal)) = answers.next().await.ok()? else { return None };
    // A retired key may have leaked.
    let is_own = seal.header.validator == validator
        && Some(seal.header.term) == network.term_of(validator, &network.validator(validator)?.key);
    (is_own && seal.verify(network).is_ok()).then_some(seal.header.sequence)
}
