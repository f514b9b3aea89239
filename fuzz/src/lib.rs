//! One small history that the fuzz targets share.
//!
//! A fuzzer cannot forge a signature, so it can only rearrange what this history signed. That lets a target
//! check more than "no panic": whatever verifies must be true of the history. `examples/seeds.rs` writes it
//! out in every format, as the corpus to start from.

pub mod export;
pub mod nodes;

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use tallyline_archive::fuzzing::Fixture;
use tallyline_audit::{Fault, Records, Source, Wanted};
use tallyline_chain::Chain;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::*;
use tallyline_store::{FaultyDisk, Options};
use tallyline_validator::rules::{Identity, Pace};

/// The one validator that breaks the rules.
pub const LIAR: u16 = 5;

/// What was signed.
pub struct History {
    /// Six validators, so five votes confirm.
    pub sample: Sample,
    /// Payments 0 and 1 are confirmed. Payment 2 is one vote short. Payment 3 is a confirmed cancel.
    pub bundle: Bundle,
    /// A rival of payment 0, and a forgery. Only the liar stamped them.
    pub rejected: Bundle,
    /// For each validator, a seal that stamps `bundle` and then a heartbeat.
    pub logs: Vec<[Record; 2]>,
    /// The liar's other first seal, which stamps both bundles.
    pub fork: Record,
    /// Two payments that are in no log. In rounds 1 and 2, the first has a yes from every honest validator, and the second a no.
    pub ended: Bundle,
}

pub static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let sample = Sample::new(1, 6);
    let network = &sample.network;
    let bundle = Bundle::new(network, (0..4).map(|payer| sample.payment(payer, 3, 0, 10)).collect());
    let forgery = Payment { signature: Signature([1; 64]), ..sample.payment(7, 3, 0, 1) };
    let rejected = Bundle::new(network, vec![sample.payment(0, 4, 5, 10), forgery]);
    let stamp = |bundle: &Bundle, left_out: Option<usize>| Stamp {
        bundle: bundle.root(),
        ballot: left_out.into_iter().collect(),
    };
    let log = |validator: u16| {
        let stamps = vec![stamp(&bundle, (validator < 2).then_some(2))];
        let first = sample.record(validator, None, Timestamp(100 + u64::from(validator)), stamps);
        [first.clone(), sample.record(validator, Some(&first), Timestamp(200), Vec::new())]
    };
    let logs = (0..6).map(log).collect();
    let fork = sample.record(LIAR, None, Timestamp(300), vec![stamp(&bundle, None), stamp(&rejected, None)]);
    let ended = Bundle::new(network, [8, 9].map(|payer| sample.payment(payer, 3, 0, 10)).into());
    History { sample, bundle, rejected, logs, fork, ended }
});

/// An archive's files, and a folder to damage them in. It is much quicker with `TMPDIR` in memory.
pub static ARCHIVE: LazyLock<(Fixture, PathBuf)> = LazyLock::new(|| {
    let folder = std::env::temp_dir().join(format!("tallyline-archive-fixture-{}", std::process::id()));
    (Fixture::new(&folder), folder)
});

/// The history's network.
pub fn network() -> &'static Network {
    &HISTORY.sample.network
}

/// Panics unless the history really confirms this payment, at a time that honest validators gave.
pub fn assert_confirmed(confirmation: &Confirmation) {
    let logged = [0, 1, 3].map(|index| HISTORY.bundle.ids()[index]);
    assert!(logged.contains(&confirmation.id()) || confirmation.id() == HISTORY.ended.ids()[0]);
    assert!((100..105).contains(&confirmation.timestamp().0));
}

/// Panics unless the history really kills this payment.
pub fn assert_dead(death: &Death) {
    assert!([HISTORY.rejected.ids()[0], HISTORY.ended.ids()[1]].contains(&death.id()));
}

/// Every validator's vote on [`History::ended`] in round 1 or 2. The liar says the opposite of the others.
pub fn votes_on_ended(round: Round) -> Vec<Vote> {
    let vote = |validator: u16| {
        let (mut ballot, first) = (Ballot::new(round), Timestamp(100 + u64::from(validator)));
        ballot.say_no(usize::from(validator != LIAR));
        ballot.date_yes(0, first);
        // After the heartbeat, so that no log contradicts it.
        HISTORY.sample.vote(
            validator,
            2 + u64::from(round.0),
            Timestamp(200),
            &Stamp { bundle: HISTORY.ended.root(), ballot },
        )
    };
    (0..6).map(vote).collect()
}

/// Decodes a message, and checks that it survives being encoded and decoded again.
pub fn decode<T>(bytes: &[u8]) -> Option<T>
where
    T: serde::Serialize + serde::de::DeserializeOwned + PartialEq + std::fmt::Debug,
{
    let value = wire::decode(bytes).ok()?;
    assert_eq!(wire::decode::<T>(&wire::encode(&value)).as_ref(), Ok(&value));
    Some(value)
}

/// Adds to the corpus that a target starts from.
pub fn write(target: &str, seeds: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&folder).unwrap();
    for (number, seed) in seeds.into_iter().enumerate() {
        std::fs::write(folder.join(format!("seed-{number}")), seed).unwrap();
    }
}

/// A new copy of validator 0's log.
pub fn chain() -> Chain {
    let (disk, options) = (Arc::new(FaultyDisk::new()), Options { segment_bytes: 200 });
    let mut chain = Chain::open(disk, options, Arc::new(network().clone()), ValidatorIndex(0)).unwrap();
    chain.create().unwrap();
    chain
}

/// Validator 0.
pub fn identity() -> Identity {
    let key = HISTORY.sample.validators[0].clone();
    Identity::new(Arc::new(network().clone()), ValidatorIndex(0), key)
}

/// Small, and with a checkpoint in every entry.
pub fn pace() -> Pace {
    Pace { recent_payments: 64, checkpoint_cycle_bytes: 1, shard_bits: 1, ..Pace::default() }
}

impl Source for History {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        Ok(Box::new(self.logs[validator.as_usize()].iter().skip(from.0 as usize).cloned().map(Ok)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(vec![Some(self.bundle.body().clone()); wanted.len()])
    }
}
