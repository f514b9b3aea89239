//! The network's side: gateways that make bundles, validators that stamp them, and the truth about each.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, BundleRoot, Offset, Payment, PaymentId, PublicKey, Reference,
    Stamp, Terms, Timestamp,
};

use crate::committee::Committee;

pub const VALIDATORS: u16 = 150;
pub static BUNDLE_PAYMENTS: LazyLock<u64> = LazyLock::new(|| crate::setting("BUNDLE_PAYMENTS", 50));
pub static BANKS: LazyLock<u64> = LazyLock::new(|| crate::setting("BANKS", 3));
/// The merchants whose tills listen. Each is paid about once a second at peak.
pub const TILLS: Range<u64> = 30_000..30_050;
const WALLETS: u64 = 14_000_000;
const MERCHANTS: u64 = 60_000;
/// Each is a thread that signs its own payments. Eight could not sign the peak on a CPU without IFMA.
const GATEWAYS: u64 = 16;
const SEALERS: u16 = 2;

pub struct Load {
    pub committee: Arc<Committee>,
    /// Every bundle so far.
    pub offers: RwLock<Vec<Arc<Offer>>>,
    /// The payments to tills that have not been heard yet.
    pub unheard: Mutex<HashMap<PaymentId, Arc<Offer>>>,
    splits: bool,
    /// The payments of an outage, until they are retried.
    stranded: Mutex<Vec<Payment>>,
}

/// A bundle, and how far the validators have got with it.
pub struct Offer {
    root: BundleRoot,
    /// One of its payments, drawn at random.
    pub payment: Payment,
    /// A bundle of some of its payments, which every other validator stamps first, and their positions here.
    hedge: Option<(BundleRoot, Vec<usize>)>,
    /// If only the even or only the odd validators stamp it: those that were up in an outage, or those that were not.
    half: Option<u16>,
    stamps: AtomicUsize,
    last_stamp: AtomicU64,
    /// When the stamp that made its quorum was about to be sealed.
    pub final_at: OnceLock<Instant>,
}

impl Offer {
    /// Whether a reader that holds a quorum of the logs up to `time` must hold a quorum of votes for it.
    pub fn is_final_by(&self, time: Timestamp) -> bool {
        self.half.is_none()
            && self.stamps.load(SeqCst) == usize::from(VALIDATORS)
            && self.last_stamp.load(SeqCst) < time.0
    }

    fn stamps_of(&self, validator: u16) -> impl Iterator<Item = Stamp> {
        let hedge = self.hedge.as_ref().filter(|_| validator % 2 == 1);
        let exclusions = hedge.into_iter().flat_map(|(_, positions)| positions).copied().collect();
        let first = hedge.map(|&(bundle, _)| Stamp { bundle, ballot: Default::default() });
        let is_stamped = self.half.is_none_or(|half| validator % 2 == half);
        first.into_iter().chain(
            is_stamped.then_some(Stamp {
                bundle: self.root,
                ballot: tallyline_protocol::Positions::into(exclusions),
            }),
        )
    }
}

impl Load {
    /// Starts the validators' sealing.
    pub fn start(committee: Arc<Committee>, seal_interval: Duration, splits: bool) -> Arc<Self> {
        let (offers, unheard, stranded) = Default::default();
        let load = Arc::new(Self { committee, offers, unheard, splits, stranded });
        for sealer in 0..SEALERS {
            let load = load.clone();
            std::thread::spawn(move || {
                load.keep_sealing((sealer..VALIDATORS).step_by(SEALERS.into()).collect(), seal_interval)
            });
        }
        load
    }

    /// The first `stranded` payments get half the votes. They are then retried in new bundles, at half the rate.
    pub fn start_paying(self: &Arc<Self>, rate: u64, total: u64, stranded: u64) {
        let load = self.clone();
        std::thread::spawn(move || load.retry(rate / 2, stranded as usize));
        let merchants: Arc<Vec<_>> =
            Arc::new((0..MERCHANTS).map(|number| merchant(&self.committee.sample, number)).collect());
        let (began, made) = (Instant::now(), Arc::new(AtomicU64::new(0)));
        for _ in 0..GATEWAYS {
            let (load, merchants, made) = (self.clone(), merchants.clone(), made.clone());
            std::thread::spawn(move || {
                let sample = &load.committee.sample;
                let (template, tills) =
                    (sample.terms(0, 1, 0, 1), &merchants[TILLS.start as usize..TILLS.end as usize]);
                for first in std::iter::repeat_with(|| made.fetch_add(*BUNDLE_PAYMENTS, Relaxed))
                    .take_while(|&it| it < total)
                {
                    let pay = |number| payment(sample, template, &merchants, number);
                    let payments: Vec<_> = (first..first + *BUNDLE_PAYMENTS).map(pay).collect();
                    let half = (first < stranded).then(|| load.stranded.lock().extend(&payments)).map(|()| 0);
                    let offer = load.offer(payments, tills, half);
                    let due = began + Duration::from_secs_f64(first as f64 / rate as f64);
                    std::thread::sleep(due.saturating_duration_since(Instant::now()));
                    load.offers.write().push(offer);
                }
            });
        }
    }

    /// When the last stamp so far was made.
    pub fn last_stamp(&self) -> Timestamp {
        Timestamp(self.offers.read().iter().map(|offer| offer.last_stamp.load(SeqCst)).max().unwrap_or(0))
    }

    fn retry(&self, rate: u64, count: usize) {
        while self.stranded.lock().len() < count {
            std::thread::sleep(Duration::from_millis(10));
        }
        let (mut payments, began) = (std::mem::take(&mut *self.stranded.lock()), Instant::now());
        payments.shuffle(&mut tallyline_protocol::random::generator());
        for (number, payments) in (0..).zip(payments.chunks(*BUNDLE_PAYMENTS as usize)) {
            let due = began + Duration::from_secs_f64((number * *BUNDLE_PAYMENTS) as f64 / rate as f64);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let offer = self.offer(payments.to_vec(), &[], Some(1));
            self.offers.write().push(offer);
        }
    }

    fn offer(&self, payments: Vec<Payment>, tills: &[Account], half: Option<u16>) -> Arc<Offer> {
        let heard: Vec<_> =
            (0..payments.len()).filter(|&at| tills.contains(&payments[at].terms.payee)).collect();
        let hedge = (self.splits && half.is_none() && !heard.is_empty()).then(|| {
            (self.committee.bundle(heard.iter().map(|&at| payments[at]).collect()).root(), heard.clone())
        });
        let (payment, bundle) = (
            payments[if *SIGNS_ALL { tallyline_protocol::random::within(0..payments.len()) } else { 0 }],
            self.committee.bundle(payments),
        );
        let (stamps, last_stamp, final_at) = Default::default();
        let offer =
            Arc::new(Offer { root: bundle.root(), payment, hedge, half, stamps, last_stamp, final_at });
        self.unheard.lock().extend(heard.iter().map(|&at| (bundle.ids()[at], offer.clone())));
        offer
    }

    /// Each validator stamps every bundle, and seals at its own phase of the interval.
    fn keep_sealing(&self, validators: Vec<u16>, interval: Duration) {
        let (mut stamped, mut due) = (vec![0; validators.len()], Instant::now());
        let quorum = self.committee.sample.network.quorum().size();
        for (turn, &validator) in validators.iter().enumerate().cycle() {
            due += interval / validators.len() as u32;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let offers: Vec<_> = self.offers.read()[stamped[turn]..].iter().take(512).cloned().collect();
            stamped[turn] += offers.len();
            for offer in offers.iter().filter(|offer| offer.stamps.load(SeqCst) + 2 >= quorum) {
                // The other sealer may have one stamp under way, so this is early by at most one.
                offer.final_at.get_or_init(Instant::now);
            }
            self.committee
                .seal(validator, offers.iter().flat_map(|offer| offer.stamps_of(validator)).collect());
            let mut log = self.committee.logs[usize::from(validator)].lock();
            log.prune();
            for offer in offers {
                offer.last_stamp.fetch_max(log.time().0, SeqCst);
                offer.stamps.fetch_add(1, SeqCst);
            }
        }
    }
}

static SIGNS_ALL: LazyLock<bool> = LazyLock::new(|| crate::setting("SIGN_ALL", 1) == 1);
static HAS_REFERENCES: LazyLock<bool> = LazyLock::new(|| crate::setting("REFERENCES", 0) == 1);

pub fn merchant(sample: &Sample, number: u64) -> Account {
    Account { bank: BankIndex((number % *BANKS) as u16), ..sample.account(number) }
}

/// Wallets pay in turn, and a few merchants are far busier than the rest.
fn payment(sample: &Sample, template: Terms, merchants: &[Account], number: u64) -> Payment {
    let merchant = (tallyline_protocol::random::value::<f64>().powi(3) * MERCHANTS as f64) as u64;
    let mut terms = Terms {
        payer: Account {
            bank: BankIndex((number % *BANKS) as u16),
            key: PublicKey(tallyline_protocol::random::value()),
        },
        payee: merchants[merchant as usize],
        offset: Offset(20_000 * (1 + number / WALLETS)),
        amount: Amount(tallyline_protocol::random::within(100..20_000)),
        reference: if *HAS_REFERENCES {
            Reference::new(&number.to_be_bytes()).unwrap()
        } else {
            Reference::EMPTY
        },
        ..template
    };
    if !(*SIGNS_ALL || number.is_multiple_of(*BUNDLE_PAYMENTS) || TILLS.contains(&merchant)) {
        return Payment { terms, signature: template.allowance.signature };
    }
    let key = sample.wallet(MERCHANTS + number % WALLETS);
    terms.payer.key = key.public();
    let added = || Cow::Owned(sample.bank_key(terms.payer.bank));
    let bank = &sample.banks.get(terms.payer.bank.as_usize()).map_or_else(added, Cow::Borrowed);
    terms.allowance = Allowance::issue(&sample.network, bank, &terms.payer, Sample::LIMIT);
    terms.sign(&sample.network, &key)
}
