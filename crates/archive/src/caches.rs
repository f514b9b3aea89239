//! The bounded caches that all queries share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use tallyline_protocol::{BankIndex, PaymentId, Timestamp};

use crate::address::{Address, Bitmap, Location};
use crate::tally::BundleTally;

/// Two seconds at the peak, in 14 MB.
const MAX_CACHED_PAYMENTS: usize = 1 << 18;

/// A confirmed payment, as an outcome announces it.
#[derive(Clone, Copy)]
pub(crate) struct Announced {
    pub id: PaymentId,
    pub issued_at: Timestamp,
    /// The payer's and the payee's.
    pub banks: [BankIndex; 2],
    /// Whether it reaches those as an exception.
    pub is_scattered: bool,
    pub location: Location,
}

/// What the newest outcomes announce.
#[derive(Default)]
pub(crate) struct Announcements {
    pub outcomes: BTreeMap<Address, Arc<[Announced]>>,
    payments: usize,
}

impl Announcements {
    pub fn insert(&mut self, address: Address, all: Arc<[Announced]>) {
        self.payments += all.len();
        self.payments -= self.outcomes.insert(address, all).map_or(0, |same| same.len());
        while self.payments > MAX_CACHED_PAYMENTS
            && let Some((_, oldest)) = self.outcomes.pop_first()
        {
            self.payments -= oldest.len();
        }
    }
}

/// How many certificates are kept. They take about 15 MB with 150 validators.
const MAX_KEPT: usize = 512;

/// A bundle's votes of round 0.
pub(crate) struct Certified {
    /// As [`tallyline_protocol::Parcel::certificates`].
    pub certificates: Bytes,
    /// The payments that have a quorum among them.
    pub confirmed: Bitmap,
    /// How many ballots the bundle had when this was made.
    pub ballots: usize,
    /// All of those lie before this.
    pub read_up_to: Address,
}

/// The certificates that were made last, by bundle.
#[derive(Default)]
pub(crate) struct Certificates {
    pub made: HashMap<Address, Arc<Certified>>,
    order: VecDeque<Address>,
}

impl Certificates {
    pub fn insert(&mut self, bundle: Address, certified: Arc<Certified>) {
        self.order.extend(self.made.insert(bundle, certified).is_none().then_some(bundle));
        if self.order.len() > MAX_KEPT
            && let Some(oldest) = self.order.pop_front()
        {
            self.made.remove(&oldest);
        }
    }
}

/// How many bundles each half of [`KnownConfirmed`] holds. That is over an hour's at the peak, and takes 38 MB.
const BUNDLES_A_HALF: usize = 7 << 19;

/// Which payments were confirmed, in the bundles that surveys have lately met. A confirmation is never taken back.
#[derive(Default)]
pub(crate) struct KnownConfirmed {
    /// The newer is first.
    halves: [Half; 2],
}

#[derive(Default)]
struct Half {
    bundles: HashSet<Address>,
    /// The payments of those bundles that were not confirmed.
    except: HashSet<Location>,
}

impl KnownConfirmed {
    pub fn get(&self, copy: Location) -> Option<bool> {
        let half = self.halves.iter().find(|it| it.bundles.contains(&copy.address()))?;
        Some(!half.except.contains(&copy))
    }

    pub fn insert(&mut self, bundle: Address, tally: &BundleTally) {
        let [newer, older] = &mut self.halves;
        if newer.bundles.len() + newer.except.len() >= BUNDLES_A_HALF {
            *older = std::mem::take(newer);
        }
        newer.bundles.insert(bundle);
        newer.except.extend(tally.unconfirmed().map(|index| bundle.location(index)));
    }
}
