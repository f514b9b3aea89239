//! One link to each archive. They are read, and their bodies hashed, on a thread of their own.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tallyline_link::{Error, Outbox, connect, outbox};
use tallyline_protocol::wire::{self, FromArchive, MAX_FRAME_BYTES};
use tallyline_protocol::{Bundle, Network, SecretKey, Timestamp};
use tokio::sync::oneshot;

use super::dialer::{Arrivals, OUTBOX_BYTES, redial, spawn};
use super::inbox::{self, Inbox, inbox};
use crate::follow::{Follower, Peer};
use crate::timing::IDLE_TIMEOUT;

/// From each archive. A turn takes as many.
const QUEUED_ANSWERS: usize = 256;
/// The most that those may come to, in frames of the largest size.
const ANSWER_FRAMES: usize = 16;

/// Links that reconnect by themselves until this is dropped.
#[derive(Debug)]
pub(super) struct ArchiveLinks {
    archives: Vec<(Inbox<News>, Option<Outbox>)>,
    _dialing: oneshot::Sender<()>,
}

#[derive(Debug)]
enum News {
    Link(Option<Outbox>),
    /// A body that has the root that it was sent under.
    Bundle(Arc<Bundle>),
    Other(FromArchive),
}

struct Dialer {
    network: Arc<Network>,
    archive: usize,
    identity: Option<SecretKey>,
    news: inbox::Sender<News>,
    arrivals: Arc<Arrivals>,
}

impl ArchiveLinks {
    /// Starts connecting to every archive but the one whose link key is `identity`.
    pub(super) fn start(
        network: &Arc<Network>,
        identity: Option<&SecretKey>,
        arrivals: &Arc<Arrivals>,
    ) -> Self {
        let (mut archives, mut dialers) = (Vec::new(), Vec::new());
        for (archive, info) in network.file().archives.iter().enumerate() {
            let (news, inbox) = inbox(QUEUED_ANSWERS, ANSWER_FRAMES);
            archives.push((inbox, None));
            if Some(info.link_key) != identity.map(SecretKey::public) {
                let (network, identity, arrivals) = (network.clone(), identity.cloned(), arrivals.clone());
                dialers.push(Dialer { network, archive, identity, news, arrivals }.run());
            }
        }
        Self { archives, _dialing: spawn("reader-archives", || {}, dialers) }
    }

    pub(super) fn deliver(&mut self, follower: &mut Follower, now: Timestamp) {
        for (archive, (inbox, outbox)) in self.archives.iter_mut().enumerate() {
            for news in std::iter::from_fn(|| inbox.poll()).take(QUEUED_ANSWERS) {
                match news {
                    News::Link(link) => {
                        follower.set_archive_link(archive, link.is_some());
                        *outbox = link;
                    }
                    News::Bundle(bundle) => follower.handle_bundle(Peer::Archive(archive), bundle, now),
                    News::Other(answer) => follower.handle_archive_message(archive, answer, now),
                }
            }
        }
    }

    pub(super) fn flush(&mut self, follower: &mut Follower) {
        while let Some((archive, question)) = follower.poll_archive_transmit() {
            // An archive that does not read its questions falls silent, and gets a new link.
            _ = self.archives[archive].1.as_ref().map(|outbox| outbox.try_push(wire::encode(&question)));
        }
    }
}

impl Dialer {
    async fn run(self) {
        let session = || async {
            let ended = self.session().await;
            self.tell_link(None).await;
            ended
        };
        redial(Peer::Archive(self.archive), session).await;
    }

    async fn session(&self) -> tallyline_link::Result<()> {
        let info = &self.network.file().archives[self.archive];
        let link = connect(&info.address, &info.link_key, self.identity.as_ref(), MAX_FRAME_BYTES).await?;
        let ((mut answers, questions), (outbox, drain)) = (link.split(), outbox(OUTBOX_BYTES));
        self.tell_link(Some(outbox)).await;
        let receive = async {
            loop {
                let frame = answers.frame_unless_silent(IDLE_TIMEOUT).await?;
                self.arrivals.bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
                let decoded =
                    self.news.send(frame.len(), || wire::decode(&frame).map(|answer| self.unpack(answer)));
                decoded.await.map_err(|error| Error::Malformed(error.to_string()))?;
                self.arrivals.signal.notify_one();
            }
        };
        tokio::select! {
            ended = receive => ended,
            ended = drain.run(questions) => ended,
        }
    }

    async fn tell_link(&self, outbox: Option<Outbox>) {
        let Ok(_) = self.news.send(0, || Ok::<_, Infallible>(News::Link(outbox))).await;
    }

    fn unpack(&self, answer: FromArchive) -> News {
        let FromArchive::Body(root, Some(body)) = answer else { return News::Other(answer) };
        let sight = self.network.sight_of(self.identity.as_ref().map(SecretKey::public));
        let bundle = sight.decode_as(&self.network, root, body);
        bundle.map_or(News::Other(FromArchive::Body(root, None)), |bundle| News::Bundle(Arc::new(bundle)))
    }
}
