//! One bundle and each validator's first stamp on it. Taking a stamp costs the same whatever the bundle's
//! size, which is how 18 million votes a second become 280,000 pieces of work.

use std::sync::{Arc, Mutex, Weak};

use tallyline_protocol::{
    Body, Bundle, BundleRoot, Exclusions, Network, Timestamp, ValidatorIndex, VerifiedRecord, Vote,
};

use super::memory::EntryKey;

#[derive(Debug)]
pub(super) struct Tally {
    pub(super) root: BundleRoot,
    pub(super) body: Body,
    /// Held until it is packed (see `packing`). After that it is decoded on demand, and shared for as long as
    /// any event holds it.
    unpacked: Option<Arc<Bundle>>,
    lent: Mutex<Weak<Bundle>>,
    pub(super) was_spared: bool,
    /// By validator.
    casts: Box<[Option<Cast>]>,
    pub(super) stampers: usize,
    /// One bit for each validator that has a cast.
    stamped: Vec<u64>,
    /// By position, a row like `stamped` of the casts that leave it out. Empty while none leaves out any.
    left_out_by: Vec<u64>,
    /// How many bits each of those rows has.
    left_out: Vec<u16>,
    /// By position, the entry of each payment that is at home here: this is where it was first seen.
    pub(super) residents: Vec<Option<EntryKey>>,
    /// The residents that are neither confirmed nor dead, give or take the last turn.
    pub(super) open: Vec<EntryKey>,
    /// Whether all of those were listed when they were last looked at.
    pub(super) all_listed: bool,
    /// The residents that have ever had a copy in another bundle.
    pub(super) copied: Vec<EntryKey>,
    /// The payments that are at home elsewhere and have a copy here, with their positions.
    pub(super) guests: Vec<(u16, EntryKey)>,
    /// The positions whose votes must be looked at one by one: residents that have ballots, and payments that
    /// are neither residents nor guests. A guest that was decided and then forgotten needs no more votes.
    pub(super) watched: Vec<u16>,
    /// The positions of invalid payments, once that is known.
    pub(super) invalid: Option<Vec<u16>>,
    /// The network's clock when the bundle was first stamped.
    pub(super) stamped_at: Option<Timestamp>,
    /// The latest `issued_at` of its payments.
    pub(super) issued_at: Timestamp,
    /// The memory put down to this bundle.
    pub(super) bytes: usize,
    pub(super) changed: bool,
    pub(super) in_review: bool,
    pub(super) was_reviewed: bool,
    pub(super) awaits_narrowing: bool,
    /// Whether any resident has ever had a rival.
    pub(super) has_rivals: bool,
    /// Which of the growing waits its payments are in, if they are to be re-sent.
    pub(super) resends: Option<u32>,
}

/// One stamp of a record.
#[derive(Clone, Debug)]
pub(super) struct Cast {
    pub(super) record: Arc<VerifiedRecord>,
    /// These two are copies, so that the common case never follows the pointer.
    pub(super) timestamp: Timestamp,
    pub(super) whole: bool,
    stamp: u16,
}

impl Cast {
    pub(super) fn new(record: &Arc<VerifiedRecord>, stamp: usize) -> Self {
        let (timestamp, whole) = (record.header().timestamp, record.stamps[stamp].exclusions.is_empty());
        Self { record: record.clone(), timestamp, whole, stamp: stamp as u16 }
    }

    pub(super) fn validator(&self) -> ValidatorIndex {
        self.record.header().validator
    }

    pub(super) fn covers(&self, position: usize) -> bool {
        self.whole || !self.exclusions().contains(position)
    }

    pub(super) fn vote(&self) -> Vote {
        self.record.vote(usize::from(self.stamp))
    }

    pub(super) fn exclusions(&self) -> &Exclusions {
        &self.record.stamps[usize::from(self.stamp)].exclusions
    }
}

impl Tally {
    pub(super) fn new(bundle: Arc<Bundle>, validators: usize) -> Self {
        Self {
            root: bundle.root(),
            body: bundle.body().clone(),
            lent: Mutex::new(Arc::downgrade(&bundle)),
            casts: vec![None; validators].into(),
            was_spared: false,
            stampers: 0,
            stamped: vec![0; validators.div_ceil(64)],
            left_out_by: Vec::new(),
            left_out: Vec::new(),
            residents: vec![None; bundle.ids().len()],
            open: Vec::with_capacity(bundle.ids().len()),
            all_listed: false,
            copied: Vec::new(),
            guests: Vec::new(),
            watched: Vec::new(),
            invalid: None,
            stamped_at: None,
            issued_at: bundle
                .payments()
                .iter()
                .map(|payment| payment.terms.issued_at)
                .max()
                .unwrap_or_default(),
            bytes: 0,
            changed: false,
            in_review: false,
            was_reviewed: false,
            awaits_narrowing: false,
            has_rivals: false,
            resends: None,
            unpacked: Some(bundle),
        }
    }

    pub(super) fn bundle(&self, network: &Network) -> Arc<Bundle> {
        self.unpacked.clone().unwrap_or_else(|| {
            let mut lent = self.lent.lock().expect("nothing panics under this lock");
            let decode = || Arc::new(Bundle::decode(network, self.body.clone()).expect("it decoded before"));
            let bundle = lent.upgrade().unwrap_or_else(decode);
            *lent = Arc::downgrade(&bundle);
            bundle
        })
    }

    pub(super) fn pack(&mut self) {
        self.unpacked = None;
    }

    /// Keeps a validator's first stamp.
    pub(super) fn insert(&mut self, validator: ValidatorIndex, cast: Cast) {
        let (words, word, bit) = (self.stamped.len(), validator.as_usize() / 64, 1 << (validator.0 % 64));
        self.stamped[word] |= bit;
        if !cast.whole {
            let count = self.residents.len();
            self.left_out.resize(count, 0);
            self.left_out_by.resize(count * words, 0);
            for position in cast.exclusions().iter().take_while(|&position| position < count) {
                self.left_out[position] += 1;
                self.left_out_by[position * words + word] |= bit;
            }
        }
        self.stampers += 1;
        let earlier = self.casts[validator.as_usize()].replace(cast);
        assert!(earlier.is_none(), "later stamps are kept by payment");
    }

    pub(super) fn cast(&self, validator: ValidatorIndex) -> Option<&Cast> {
        self.casts[validator.as_usize()].as_ref()
    }

    pub(super) fn casts(&self) -> &[Option<Cast>] {
        &self.casts
    }

    /// How many stamps are votes for the payment at `position`.
    pub(super) fn votes_for(&self, position: usize) -> usize {
        self.stampers - self.left_out.get(position).map_or(0, |&count| usize::from(count))
    }

    /// Whose those stamps are, one bit for each validator.
    pub(super) fn voters(&self, position: usize) -> impl Iterator<Item = u64> {
        let row = position * self.stamped.len();
        (row..).zip(&self.stamped).map(|(at, stamped)| stamped & !self.left_out_by.get(at).unwrap_or(&0))
    }

    pub(super) fn is_known_valid(&self, position: usize) -> bool {
        self.invalid.as_ref().is_some_and(|invalid| invalid.binary_search(&(position as u16)).is_err())
    }

    pub(super) fn watch(&mut self, position: u16) {
        if let Err(at) = self.watched.binary_search(&position) {
            self.watched.insert(at, position);
        }
    }
}
