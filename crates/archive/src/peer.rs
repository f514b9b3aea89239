//! A link to another archive, for one question at a time. It may lie, or never answer.

use std::time::Duration;

use tallyline_link::{Error, Receiver, Result, Sender, connect};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Body, BundleRoot, SealHeader, SecretKey, ServiceInfo};
use tokio::time::timeout;

use crate::store::Store;

/// Longer than a question may wait for the other's disk.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Peer(Receiver, Sender);

/// The archives that are listed now, but for the one with this link key.
pub(crate) fn others(store: &Store, identity: &SecretKey) -> Vec<ServiceInfo> {
    store
        .listing
        .borrow()
        .file()
        .archives
        .iter()
        .filter(|info| info.link_key != identity.public())
        .cloned()
        .collect()
}

/// For an answer that an honest archive would not give.
pub(crate) fn wrong_answer() -> Error {
    Error::Malformed("the archive's answer does not fit the question".to_owned())
}

impl Peer {
    pub async fn connect(info: &ServiceInfo, identity: &SecretKey) -> Result<Self> {
        let (answers, questions) =
            connect(&info.address, &info.link_key, Some(identity), MAX_FRAME_BYTES).await?.split();
        Ok(Self(answers, questions))
    }

    pub async fn ask(&mut self, question: &ToArchive) -> Result<FromArchive> {
        self.ask_until(question, Some).await
    }

    /// Gives each frame of the answer to `take`, until that returns something. Any after it are left on the link.
    pub async fn ask_until<T>(
        &mut self,
        question: &ToArchive,
        mut take: impl FnMut(FromArchive) -> Option<T>,
    ) -> Result<T> {
        let exchange = async {
            self.1.send(question).await?;
            loop {
                if let Some(taken) = take(self.0.next().await?) {
                    return Ok(taken);
                }
            }
        };
        timeout(ANSWER_TIMEOUT, exchange).await.map_err(|_| Error::TimedOut)?
    }

    /// The unchecked body of a bundle that the record with this header stamps, and whether it gives that record's notice of its loss.
    pub async fn body(&mut self, root: BundleRoot, stamper: &SealHeader) -> Result<(Option<Body>, bool)> {
        let exchange = async {
            self.1.send(&ToArchive::Bodies(vec![root])).await?;
            let mut has_notice = false;
            loop {
                match self.0.next().await? {
                    FromArchive::Lost(notice) => {
                        has_notice |= (notice.lost.validator, notice.lost.sequence)
                            == (stamper.validator, stamper.sequence);
                    }
                    FromArchive::Body(_, body) => return Ok((body, has_notice)),
                    _ => return Err(wrong_answer()),
                }
            }
        };
        timeout(ANSWER_TIMEOUT, exchange).await.map_err(|_| Error::TimedOut)?
    }
}
