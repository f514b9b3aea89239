//! The witness's end of [`ToWitness::Handover`](tallyline_chain::ToWitness::Handover).

use std::path::PathBuf;

use tallyline_link::{Receiver, Sender};
use tallyline_protocol::Digest;
use tallyline_service::HandoverFile;
use tokio::task::spawn_blocking;

use crate::acceptor::PATIENCE;

/// Takes the validator's file if that differs from the one in `data`, and gives this one if the validator has none.
pub(crate) async fn serve(data: PathBuf, mut receiver: Receiver, mut sender: Sender) -> Option<()> {
    let folder = data.clone();
    let ours = spawn_blocking(move || HandoverFile::load(&folder)).await.ok()?;
    let checksum = ours.as_ref().map(HandoverFile::checksum);
    sender.send(&checksum).await.ok()?;
    match receiver.next_unless_silent::<Option<Digest>>(PATIENCE).await.ok()? {
        theirs if theirs == checksum => Some(()),
        None => ours?.give(&mut sender).await.ok(),
        Some(_) => {
            let theirs = HandoverFile::take(&mut receiver, PATIENCE).await.ok()?;
            let saved = spawn_blocking(move || theirs.save(&data)).await.ok()?;
            sender.send(&saved.map_err(|error| error.to_string())).await.ok()
        }
    }
}
