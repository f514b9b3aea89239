//! Looking through all that the validators retain for bundles that no archive has.
//!
//! A validator gives a bundle only to somebody who names the seal that stamps it. The follower may never come to that seal, since
//! it takes a log in order and any log may stand at something else that is lost. So each log is read here on a link of its own,
//! and nothing but the bundles is kept. A bundle proves itself by its root, so no record need be checked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tallyline_link::{Error, Receiver, Result, connect};
use tallyline_protocol::wire::{FromValidator, Greeting, MAX_FRAME_BYTES, Start, ToValidator};
use tallyline_protocol::{Bundle, BundleRoot, Network, SecretKey, Sequence, ValidatorIndex, ValidatorSet};
use tokio::time::timeout;

use crate::store::Store;

/// A longer log takes several turns. The time only decides when the operator is told whom the archive waits for.
const TURN: Duration = Duration::from_secs(10);
/// A validator that is named as gone may be a liar whose log has no end.
const TURNS_FOR_THE_GONE: u32 = 60;

#[derive(Default)]
pub(super) struct Hunt {
    /// The bundles that have not been found.
    roots: BTreeSet<BundleRoot>,
    /// Where to go on, in each log that has not been read to its end.
    unread: BTreeMap<ValidatorIndex, Sequence>,
    /// These are asked like the rest, but are waited for only while they keep giving records.
    gone: ValidatorSet,
    turns: u32,
}

impl Hunt {
    /// The archive has the bundles of every record that it has taken, so each log is read from there on.
    pub fn new(store: &Store, roots: BTreeSet<BundleRoot>, gone: ValidatorSet) -> Self {
        let summary = store.summary.read();
        let logs = store.network.validators().zip(&summary.validators);
        let unread = logs.map(|((validator, _), log)| (validator, log.next()));
        Self { roots, unread: unread.collect(), gone, turns: 0 }
    }

    /// Whether it has looked for each of these from the beginning, and found none.
    pub fn covers(&self, roots: &BTreeSet<BundleRoot>) -> bool {
        roots.is_subset(&self.roots)
    }

    /// A validator that may yet give one of the bundles.
    pub fn awaited(&self) -> Option<ValidatorIndex> {
        self.unread.keys().next().copied()
    }

    /// Takes a turn at every log that is not read yet, and returns what that has brought.
    pub async fn read_on(&mut self, network: &Network, identity: &SecretKey) -> Vec<Bundle> {
        self.turns = self.turns.saturating_add(1);
        let (roots, gone, is_patient) = (&self.roots, self.gone, self.turns < TURNS_FOR_THE_GONE);
        let turns = self.unread.iter_mut().map(async |(&validator, from)| {
            let began = *from;
            let mut log = Log { validator, from, roots: roots.clone(), found: Vec::new() };
            let outcome = timeout(TURN, log.read(network, identity)).await.unwrap_or(Err(Error::TimedOut));
            let outcome =
                outcome.inspect_err(|error| tracing::debug!(%validator, %error, "a log is not read"));
            let is_given_up = gone.contains(validator) && !(is_patient && *log.from > began);
            (validator, outcome.is_ok() || is_given_up, log.found)
        });
        let mut bundles = Vec::new();
        for (validator, is_read, found) in join_all(Vec::from_iter(turns)).await {
            if is_read {
                self.unread.remove(&validator);
            }
            bundles.extend(found.into_iter().filter(|bundle| self.roots.remove(&bundle.root())));
        }
        bundles
    }
}

/// One turn at one log. It may be cut short at any moment, so `from` passes only records that have nothing more to give.
struct Log<'a> {
    validator: ValidatorIndex,
    from: &'a mut Sequence,
    roots: BTreeSet<BundleRoot>,
    found: Vec<Bundle>,
}

impl Log<'_> {
    async fn read(&mut self, network: &Network, identity: &SecretKey) -> Result<()> {
        let info = network.validator(self.validator).expect("it was taken from this network");
        let (mut answers, mut questions) =
            connect(&info.address, &info.link_key, Some(identity), MAX_FRAME_BYTES).await?.split();
        let greeting =
            Greeting { network: network.id(), newest_seal: None, newest_vote: None, submits: false };
        questions.send(&ToValidator::Greeting(Box::new(greeting))).await?;
        let FromValidator::Welcome { first, next } = answers.next().await? else { return Err(withheld()) };
        *self.from = first.max(*self.from);
        while *self.from < next {
            questions.send(&ToValidator::Follow(Start::At(*self.from))).await?;
            // The stream has no end, and what comes of it while a body is awaited is dropped.
            let mut is_in_step = true;
            while is_in_step && *self.from < next {
                let record = match answers.next().await? {
                    FromValidator::Record(record) if record.seal.header.sequence == *self.from => record,
                    FromValidator::Pruned(first) if first > *self.from => {
                        *self.from = first;
                        break;
                    }
                    _ => continue,
                };
                for root in record.stamps.iter().map(|stamp| stamp.bundle) {
                    if self.roots.contains(&root) {
                        questions.send(&ToValidator::GetBodies(vec![(*self.from, root)])).await?;
                        if let Some(bundle) = bundle(&mut answers, network, root).await? {
                            self.roots.remove(&root);
                            self.found.push(bundle);
                        }
                        is_in_step = false;
                    }
                }
                *self.from = self.from.next();
            }
        }
        Ok(())
    }
}

/// The answer to a request for one body. Only a notice of its loss will do in its place.
async fn bundle(answers: &mut Receiver, network: &Network, root: BundleRoot) -> Result<Option<Bundle>> {
    let mut is_lost = false;
    loop {
        match answers.next().await? {
            FromValidator::Lost(_) => is_lost = true,
            FromValidator::Body(_, Some(body)) => {
                return Bundle::decode_as(network, root, body).map(Some).or(Err(withheld()));
            }
            FromValidator::Body(_, None) => return is_lost.then_some(None).ok_or_else(withheld),
            _ => {}
        }
    }
}

fn withheld() -> Error {
    Error::Malformed("the validator does not give what it says it has".to_owned())
}
