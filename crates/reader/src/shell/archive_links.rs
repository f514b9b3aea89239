//! One link to each archive. Each is read, and its bodies hashed, on a thread of its own.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tallyline_link::{Error, Outbox, connect, outbox};
use tallyline_protocol::wire::{self, FromArchive, MAX_FRAME_BYTES};
use tallyline_protocol::{Bundle, Network, SecretKey, ServiceInfo, Timestamp};
use tokio::sync::{oneshot, watch};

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
    /// Whom each link leads to. A follower knows an archive only by its seat.
    seats: watch::Sender<Vec<Option<ServiceInfo>>>,
    /// The network as amended, if the caller follows that.
    pub(super) listing: Option<watch::Receiver<Arc<Network>>>,
    identity: Option<SecretKey>,
    arrivals: Arc<Arrivals>,
    dialing: Vec<oneshot::Sender<()>>,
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
    seats: watch::Receiver<Vec<Option<ServiceInfo>>>,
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
        let mut links = Self {
            archives: Vec::new(),
            seats: watch::Sender::new(network.file().archives.iter().cloned().map(Some).collect()),
            listing: None,
            identity: identity.cloned(),
            arrivals: arrivals.clone(),
            dialing: Vec::new(),
        };
        links.dial_new_seats(network);
        links
    }

    fn dial_new_seats(&mut self, network: &Arc<Network>) {
        let new = self.archives.len()..self.seats.borrow().len();
        for archive in new {
            let (news, inbox) = inbox(QUEUED_ANSWERS, ANSWER_FRAMES);
            let (network, identity, arrivals) =
                (network.clone(), self.identity.clone(), self.arrivals.clone());
            self.archives.push((inbox, None));
            let dialer = Dialer { network, archive, seats: self.seats.subscribe(), identity, news, arrivals };
            self.dialing.push(spawn("reader-archive", || {}, vec![dialer.run()]));
        }
    }

    pub(super) fn deliver(&mut self, follower: &mut Follower, now: Timestamp) {
        if let Some(listing) = self.listing.as_mut().filter(|it| it.has_changed().unwrap_or(false)) {
            let network = listing.borrow_and_update().clone();
            self.seats.send_modify(|seats| reseat(seats, &network.file().archives));
            self.dial_new_seats(&network);
            follower.seat_archives(self.archives.len());
        }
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

    pub(super) fn taken_seats(&self) -> BTreeSet<usize> {
        (0..).zip(&*self.seats.borrow()).filter_map(|(seat, it)| it.as_ref().and(Some(seat))).collect()
    }

    pub(super) fn flush(&mut self, follower: &mut Follower) {
        while let Some((archive, question)) = follower.poll_archive_transmit() {
            // An archive that does not read its questions falls silent, and gets a new link.
            _ = self.archives[archive].1.as_ref().map(|outbox| outbox.try_push(wire::encode(&question)));
        }
    }
}

/// A removed archive's seat stays empty, so that nothing which it has said counts as another's.
fn reseat(seats: &mut Vec<Option<ServiceInfo>>, listed: &[ServiceInfo]) {
    seats.iter_mut().for_each(|seat| _ = seat.take_if(|it| !listed.contains(it)));
    for archive in listed.iter().cloned().map(Some) {
        if !seats.contains(&archive) {
            seats.push(archive);
        }
    }
}

impl Dialer {
    async fn run(self) {
        let session = || async {
            let mut seats = self.seats.clone();
            let seated = seats.borrow()[self.archive].clone();
            let other = seated
                .as_ref()
                .filter(|it| Some(it.link_key) != self.identity.as_ref().map(SecretKey::public));
            let call = async { Some(self.session(other?).await) };
            let ended = tokio::select! {
                Some(ended) = call => ended,
                _ = seats.wait_for(|seats| seats[self.archive] != seated) => Err(Error::Closed),
            };
            self.tell_link(None).await;
            ended
        };
        redial(Peer::Archive(self.archive), session).await;
    }

    async fn session(&self, info: &ServiceInfo) -> tallyline_link::Result<()> {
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

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;
    use tokio::net::TcpListener;

    use super::*;
    use crate::{Links, Options};

    #[tokio::test]
    async fn an_added_archive_is_called_in_place_of_a_removed_one() {
        add_an_archive(0).await;
    }

    #[tokio::test]
    async fn an_added_archive_is_called_beside_the_first() {
        add_an_archive(1).await;
    }

    async fn add_an_archive(kept: usize) {
        let (old, added) =
            tokio::try_join!(TcpListener::bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0")).unwrap();
        let mut file = Sample::new(1, 6).with_archives(1).network.file().clone();
        let addresses =
            file.validators.iter_mut().map(|it| &mut it.address).chain([&mut file.archives[0].address]);
        addresses.for_each(|address| *address = old.local_addr().unwrap().to_string());
        let network = Arc::new(Network::new(file.clone()).unwrap());
        let (mut links, listing) =
            (Links::start(&network, &Options::default()), watch::Sender::new(network.clone()));
        let mut follower = Follower::new(network, &Options::default(), links.now());
        links.follow_listing(listing.subscribe());

        file.archives.resize(kept + 1, file.archives[0].clone());
        file.archives[kept].address = added.local_addr().unwrap().to_string();
        file.archives[kept].link_key = SecretKey::generate().public();
        listing.send_replace(Network::new(file).unwrap().into());
        links.turn(&mut follower).await;
        let call = tokio::time::timeout(std::time::Duration::from_secs(60), added.accept()).await;
        assert!(call.is_ok(), "the added archive is not called");
        follower.set_archive_link(kept, true);
    }
}
