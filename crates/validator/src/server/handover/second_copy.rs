//! The validator's end of [`ToWitness::Handover`], which keeps the bequest on both disks for as long as the log has inherited entries.

use std::path::PathBuf;

use tallyline_chain::{History, MAX_FRAME_BYTES, ToWitness};
use tallyline_link::connect;
use tallyline_protocol::{Digest, SecretKey};
use tallyline_service::HandoverFile;

use super::{Bequest, needs_bequest};
use crate::config::WitnessAddress;
use crate::rules::Identity;
use crate::server::{PEER_TIMEOUT, blocking};

/// Why the two disks may not both have the bequest.
#[derive(Debug, thiserror::Error)]
pub(in crate::server) enum NotCopied {
    #[error("cannot compare the file `handover`, which needs a witness of this release: {0}")]
    Link(#[from] tallyline_link::Error),
    #[error("the witness cannot write the file `handover`: {0}")]
    WitnessDisk(String),
    #[error("cannot write the file `handover`: {0}")]
    Disk(#[from] std::io::Error),
    #[error("cannot read the log: {0}")]
    Log(#[from] tallyline_chain::Error),
}

/// What it takes to make either copy from the other.
#[derive(Clone)]
pub(in crate::server) struct SecondCopy {
    pub data: PathBuf,
    pub identity: Identity,
    pub history: History,
}

impl SecondCopy {
    /// Call it once the two logs are equal. Afterwards both disks have the bequest, or neither has, or the log needs none.
    pub async fn make_equal(&self, witness: &WitnessAddress, link_key: &SecretKey) -> Result<(), NotCopied> {
        let this = self.clone();
        if !blocking(move || needs_bequest(&this.identity, &this.history)).await? {
            return Ok(());
        }
        let (data, heir) = (self.data.clone(), self.identity.seated_in());
        let is_ours = move |file: &HandoverFile| Bequest::decode(file).is_some_and(|it| it.heir == heir);
        let ours = blocking(move || HandoverFile::load(&data).filter(is_ours)).await;
        let checksum = ours.as_ref().map(HandoverFile::checksum);

        let link = connect(&witness.address, &witness.link_key, Some(link_key), MAX_FRAME_BYTES).await?;
        let (stranded, (mut receiver, mut sender)) = (link.stranded(), link.split());
        let exchange = async {
            sender.send(&ToWitness::Handover).await?;
            sender.send(&checksum).await?;
            if receiver.next_unless_silent::<Option<Digest>>(PEER_TIMEOUT).await? == checksum {
                return Ok(());
            }
            if let Some(ours) = ours {
                ours.give(&mut sender).await?;
                let saved: Result<(), String> = receiver.next_unless_silent(PEER_TIMEOUT).await?;
                return saved.map_err(NotCopied::WitnessDisk);
            }
            let (theirs, data) = (HandoverFile::take(&mut receiver, PEER_TIMEOUT).await?, self.data.clone());
            tracing::warn!("took the file `handover` from the witness");
            Ok(blocking(move || theirs.save(&data)).await?)
        };
        tokio::select! {
            outcome = exchange => outcome,
            error = stranded => Err(error.into()),
        }
    }
}
