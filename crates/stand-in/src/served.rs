//! Scripted validators on real links.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard, RwLock};
use tallyline_link::{Link, Listener, Result};
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::wire::{self, Answer, FromValidator, MAX_FRAME_BYTES, Start, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Network, Sequence, SignedAmendment, Stamp, Timestamp, Vote,
};
use tokio::sync::watch;

use crate::{Signer, Validator};

const MAX_BODIES: usize = 100_000;

/// The sample network of this seed and size, with each validator's address listened on.
pub async fn listen(seed: u64, validators: usize) -> (Sample, Vec<Listener>) {
    let mut sample = Sample::new(seed, validators);
    let (mut file, mut listeners) = (sample.network.file().clone(), Vec::new());
    for (index, info) in (0..).zip(&mut file.validators) {
        let (any, link) = (([127, 0, 0, 1], 0).into(), key(seed, "validator-link", index));
        let listener = Listener::bind(any, &link, MAX_FRAME_BYTES).await.expect("a port is free");
        info.address = listener.local_addr().to_string();
        listeners.push(listener);
    }
    sample.network = Network::new(file).expect("only addresses changed");
    (sample, listeners)
}

/// The newest bundles, which several validators may share.
#[derive(Clone, Default)]
pub struct Bodies(Arc<RwLock<Held>>);

type Held = (HashMap<BundleRoot, Body>, VecDeque<BundleRoot>);

impl Bodies {
    /// Lets it be served.
    pub fn add(&self, bundle: &Bundle) {
        let (bodies, order) = &mut *self.0.write();
        bodies.insert(bundle.root(), bundle.body().clone());
        order.push_back(bundle.root());
        if order.len() > MAX_BODIES {
            order.pop_front().map(|oldest| bodies.remove(&oldest));
        }
    }

    /// Drops them all.
    pub fn forget(&self) {
        self.0.write().0.clear();
    }
}

/// A scripted validator that any number of clients may follow.
pub struct Served {
    validator: Mutex<Validator>,
    bodies: Bodies,
    is_away: AtomicBool,
    hides_amendments: AtomicBool,
    /// Signs the votes that it hides, if it does.
    hider: OnceLock<Signer>,
    grown: watch::Sender<()>,
}

impl Served {
    /// One with an empty log.
    pub fn new(signer: Signer, bodies: &Bodies) -> Arc<Self> {
        let (validator, (is_away, hides_amendments, hider, grown)) =
            (Validator::new(signer).into(), Default::default());
        Arc::new(Self { validator, bodies: bodies.clone(), is_away, hides_amendments, hider, grown })
    }

    /// The validator. Followers do not notice changes until the next seal.
    pub fn lock(&self) -> MutexGuard<'_, Validator> {
        self.validator.lock()
    }

    /// Seals `stamps` at `time`, or just after the last seal.
    pub fn seal(&self, time: Timestamp, stamps: Vec<Stamp>) {
        self.append(time, |validator, time| validator.seal(time, stamps));
    }

    /// Lets `seal` add a record at `time`, or just after the last seal, and tells the followers.
    pub fn append<T>(&self, time: Timestamp, seal: impl FnOnce(&mut Validator, Timestamp) -> T) -> T {
        let mut validator = self.lock();
        let time = time.max(Timestamp(validator.time().0 + 1));
        self.grown.send_replace(());
        seal(&mut validator, time)
    }

    /// Hangs up on new clients from now on.
    pub fn go_away(&self) {
        self.is_away.store(true, SeqCst);
    }

    /// Whether it hangs up on whoever asks for amendments, as it seems to over a slow line.
    pub fn hide_amendments(&self, hides: bool) {
        self.hides_amendments.store(hides, SeqCst);
    }

    /// Takes new clients again.
    pub fn come_back(&self) {
        self.is_away.store(false, SeqCst);
    }

    /// From now on it gives whoever submits a bundle a yes that its log will never show.
    pub fn vote_in_secret(&self, signer: Signer) {
        _ = self.hider.set(signer);
    }

    /// Serves one client until it leaves.
    pub async fn serve(self: Arc<Self>, link: Link) -> Result<()> {
        let (mut requests, mut answers) = link.split();
        if self.is_away.load(SeqCst) {
            return Ok(());
        }
        let (mut grown, mut cursor) = (self.grown.subscribe(), None);
        loop {
            let replies = tokio::select! {
                request = requests.next() => match request? {
                    // An archive that does not name the record it needs gets none.
                    ToValidator::Follow(Start::Before(_)) => continue,
                    ToValidator::GetAmendments(_) if self.hides_amendments.load(SeqCst) => return Ok(()),
                    ToValidator::GetAmendments(_) => return answers.send(&Vec::<SignedAmendment>::new()).await,
                    ToValidator::Submit(bundle, _) if let Some(Signer { network, index, key }) = self.hider.get() => {
                        let seal = (*index, Sequence(u32::MAX.into()), self.lock().time());
                        let vote = Some(Vote::sign(network, key, seal, &Stamp { bundle, ballot: Default::default() }));
                        vec![FromValidator::Answer(Answer { bundle, vote, earlier: Vec::new(), refusals: Vec::new() }.into())]
                    }
                    request => self.lock().answer(request, &mut cursor, |root| self.bodies.0.read().0.get(root).cloned()),
                },
                _ = grown.changed(), if cursor.is_some() => Vec::new(),
            };
            let mut replies = replies.into_iter();
            while let Some(reply) = replies.next().or_else(|| self.lock().poll(&mut cursor)) {
                answers.feed(&wire::encode(&reply)).await?;
            }
            answers.flush().await?;
        }
    }
}
