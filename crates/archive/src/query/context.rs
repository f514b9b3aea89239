//! Finding a payment of any age, with all its votes.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_api::archive::{PaymentStatus, State};
use tallyline_api::text::Base64;
use tallyline_protocol::{
    Bundle, Choice, Fate, Kind, Network, Payment, PaymentId, Quorum, Receipt, Record, Terms, Timestamp,
    ValidatorIndex, wire,
};

use super::payer_rows::Rows;
use crate::address::{Address, Location};
use crate::disk::{Entry, Outcome, id_tag};
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment, PaymentCopy};
use crate::store::Store;
use crate::tally::BundleTally;
use crate::unheard::{Recall, Unheard};

/// A payment can have its votes in as many bundles as there are validators. These are 75 MB if all are full.
const MAX_CACHED: usize = 256;
/// What reading a bundle from the journal counts as, against a row of the index.
const ROWS_PER_BUNDLE: usize = 32;

/// One query, and what has been read for it.
pub(crate) struct QueryContext<'a> {
    pub store: &'a Store,
    pub quorum: Quorum,
    /// Read before any tally, so that a vote found missing cannot lie below its validator's head.
    pub(super) heads: Vec<Timestamp>,
    /// For each log that has a hole, the time of the first record after the last.
    pub(super) whole_since: Vec<Option<Timestamp>>,
    pub caught_up_to: Timestamp,
    /// The same for a list of announced payments.
    pub(super) announced_up_to: Timestamp,
    pub horizon: Option<Timestamp>,
    /// Also read before any tally.
    pub unheard: Unheard,
    /// Every vote that has been read lies before this.
    pub read_up_to: Address,
    /// The longest search for rivals that may be made here.
    pub max_rows: usize,
    /// [`Self::find`] fails with [`Error::ManyCopies`], and the location of one, for a payment that has this many.
    pub max_copies: usize,
    /// How much has been read so far, in rows. Whoever has many payments to go through stops early by this.
    pub work: usize,
    contents: Cache<Contents>,
    tallies: Cache<BundleTally>,
    pub(super) bundles: Cache<Bundle>,
    pub(super) records: Cache<Record>,
    /// What the last search for rivals read.
    pub(super) rows: Rows,
}

/// A bundle's payments, or an imported receipt's one.
pub(crate) enum Contents {
    Recent(Arc<Bundle>),
    Read(Vec<Payment>),
    Imported(Box<Receipt>),
}

impl Contents {
    pub fn payments(&self) -> &[Payment] {
        match self {
            Self::Recent(bundle) => bundle.payments(),
            Self::Read(payments) => payments,
            Self::Imported(receipt) => std::slice::from_ref(receipt.payment()),
        }
    }

    /// The id of the payment at a position that exists.
    pub fn id(&self, index: usize, network: &Network) -> PaymentId {
        match self {
            Self::Recent(bundle) => bundle.ids()[index],
            _ => self.payments()[index].id(network),
        }
    }
}

pub(super) struct Cache<T>(BTreeMap<Address, Arc<T>>);

impl<T> Cache<T> {
    pub fn get(&mut self, address: Address, read: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        if !self.0.contains_key(&address) {
            if self.0.len() == MAX_CACHED {
                self.0.clear();
            }
            self.0.insert(address, Arc::new(read()?));
        }
        Ok(self.0[&address].clone())
    }
}

impl Store {
    pub fn contents(&self, address: Address) -> Result<Contents> {
        if let Some(bundle) = self.recent.read().get(address) {
            return Ok(Contents::Recent(bundle));
        }
        match self.journal.read(address)? {
            Entry::Bundle(body) => {
                body.payments().map(Contents::Read).or(Err(Error::DamagedJournal(address.0)))
            }
            Entry::Receipt(receipt) => Ok(Contents::Imported(Box::new(receipt.into_owned()))),
            _ => Err(Error::DamagedIndex),
        }
    }

    pub fn outcome(&self, address: Address) -> Result<Outcome> {
        let Entry::Outcome(outcome) = self.journal.read(address)? else { return Err(Error::DamagedIndex) };
        Ok(outcome.into_owned())
    }
}

impl<'a> QueryContext<'a> {
    pub fn new(store: &'a Store) -> Self {
        let Recall { unheard, in_doubt, .. } = *store.recall.read();
        let announced_up_to = *store.announced_up_to.lock();
        let (quorum, summary) = (store.network.quorum(), store.summary.read());
        Self {
            store,
            quorum,
            heads: summary.head_times(),
            whole_since: summary.validators.iter().map(|log| log.whole_since).collect(),
            caught_up_to: summary.caught_up_to(quorum),
            announced_up_to,
            horizon: summary.horizon(quorum).max(in_doubt),
            unheard,
            read_up_to: Address(0),
            max_rows: usize::MAX,
            max_copies: usize::MAX,
            work: 0,
            contents: Cache(BTreeMap::new()),
            tallies: Cache(BTreeMap::new()),
            bundles: Cache(BTreeMap::new()),
            records: Cache(BTreeMap::new()),
            rows: Rows::default(),
        }
    }

    pub fn contents(&mut self, address: Address) -> Result<Arc<Contents>> {
        self.contents.get(address, || {
            let contents = self.store.contents(address)?;
            self.work += if matches!(contents, Contents::Recent(_)) { 1 } else { ROWS_PER_BUNDLE };
            Ok(contents)
        })
    }

    pub fn tally(&mut self, address: Address) -> Result<Arc<BundleTally>> {
        let size = self.contents(address)?.payments().len();
        self.tallies.get(address, || {
            let tally = self.store.index.tally(address, BundleTally::clone)?;
            let newest = tally.ballots().iter().map(|ballot| ballot.source).fold(address, Address::max);
            self.read_up_to = self.read_up_to.max(Address(newest.0.saturating_add(1)));
            tally.fits(size, self.quorum).then_some(tally).ok_or(Error::DamagedIndex)
        })
    }

    pub fn payment(&mut self, location: Location) -> Result<Payment> {
        self.contents(location.address())?
            .payments()
            .get(location.index())
            .copied()
            .ok_or(Error::DamagedIndex)
    }

    /// `None` unless a valid payment with this id has been seen. Liars can log invalid ones.
    pub fn find(&mut self, id: PaymentId) -> Result<Option<KnownPayment>> {
        let network = &self.store.network;
        let copies = self.copies(id, self.max_copies, |terms| terms.id(network) == id)?;
        if copies.len() == self.max_copies {
            return Err(Error::ManyCopies(copies[0].location.0));
        }
        let voted: Vec<_> = copies.iter().map(|copy| Ok(copy.location)).collect();
        for location in voted.into_iter().chain(self.store.index.unvoted(&id)) {
            let location = location?;
            let payment = self.payment(location)?;
            if payment.id(&self.store.network) == id && self.is_valid(location)? {
                return Ok(Some(KnownPayment::new(id, payment, copies)));
            }
        }
        Ok(None)
    }

    /// The same for the terms at `copy`, which may be a liar's, with a wrong signature.
    pub fn find_at(&mut self, copy: Location) -> Result<Option<KnownPayment>> {
        let id = self.payment(copy)?.id(&self.store.network);
        self.find(id)
    }

    pub fn is_valid(&mut self, copy: Location) -> Result<bool> {
        let (payment, tally) = (self.payment(copy)?, self.tally(copy.address())?);
        Ok(match tally.forged() {
            Some(forged) => !forged.contains(copy.index()),
            None => tally.is_vouched_for(self.quorum) || payment.verify(&self.store.network).is_ok(),
        })
    }

    /// Gathers the votes of a valid payment, whether or not it has been seen.
    pub fn with_votes(&mut self, payment: Payment) -> Result<KnownPayment> {
        self.with_first_copies(payment, usize::MAX)
    }

    /// The same for at `most` so many of its copies. If it gets that many, it may lack votes.
    pub fn with_first_copies(&mut self, payment: Payment, most: usize) -> Result<KnownPayment> {
        let id = payment.id(&self.store.network);
        Ok(KnownPayment::new(id, payment, self.copies(id, most, |terms| *terms == payment.terms)?))
    }

    /// The time before which nobody can have held the payment's receipt.
    pub fn earliest_receipt(&self, known: &KnownPayment) -> Timestamp {
        self.quorum.earliest_receipt(&known.first_yeses(self.quorum).timestamps(), &self.heads_for(known))
    }

    /// How far each log is known to lack a vote for the payment, if it does.
    fn heads_for(&self, known: &KnownPayment) -> Vec<Timestamp> {
        let terms = &known.payment.terms;
        let (whole, logs) = (self.whole_logs(terms), self.store.network.validators().zip(&self.heads));
        let mut heads: Vec<_> = logs
            .map(|((validator, _), &head)| if whole.contains(validator) { head } else { Timestamp::ZERO })
            .collect();
        if self.store.index.losses.lower_heads(&known.id, &mut heads).is_err() {
            heads.fill(Timestamp::ZERO);
        }
        heads
    }

    /// Where a payment stands by its own votes, which is all that a confirmed one needs.
    pub fn own_status(&self, known: &KnownPayment) -> PaymentStatus {
        self.status(known, &Judgement::of(self, known, Vec::new()))
    }

    pub fn status(
        &self,
        known: &KnownPayment,
        &Judgement { fate, round, ref tally, .. }: &Judgement,
    ) -> PaymentStatus {
        let (terms, votes) = (&known.payment.terms, known.first_yeses(self.quorum).timestamps());
        let (heads, yeses) = (self.heads_for(known), votes.iter().flatten().count());
        let sway = self.quorum.sway(&votes, &heads);
        // A log is whole up to the upgrade if it is level, and so was read from its validator since, and if its head for this
        // payment has not been lowered for a vote that may be lost.
        let is_whole = |&(validator, _): &(ValidatorIndex, _)| {
            !self.unheard.logs.contains(validator)
                && heads[validator.as_usize()] == self.heads[validator.as_usize()]
        };
        let not_whole = || self.store.network.validators().filter(|it| !is_whole(it)).count();
        let has_lapsed = terms.kind() == Kind::Old && self.quorum.has_lapsed(yeses, not_whole());
        PaymentStatus {
            id: known.id,
            state: match fate {
                Fate::Confirmed => State::Confirmed,
                Fate::Pending | Fate::Contested if has_lapsed => State::Lapsed,
                Fate::Pending => State::Pending,
                Fate::Contested => State::Contested,
                Fate::Dead => State::Dead,
            },
            payment: Base64(wire::encode(&known.payment)),
            payer: terms.payer,
            payee: terms.payee,
            offset: terms.offset.0,
            amount: terms.amount.0,
            votes: yeses,
            round: round.0,
            noes: if fate == Fate::Confirmed { 0 } else { tally.voters(round, Choice::No).len() },
            timestamp: self
                .quorum
                .confirmed(&known.first_votes(self.quorum, round, Choice::Yes).timestamps()),
            min: sway.min,
            max: sway.max,
            caught_up_to: self.caught_up_to,
            horizon: self.horizon,
            proof: None,
        }
    }

    fn copies(
        &mut self,
        id: PaymentId,
        most: usize,
        has_it: impl Fn(&Terms) -> bool,
    ) -> Result<Vec<PaymentCopy>> {
        let mut copies = Vec::new();
        for location in self.store.index.voted(id_tag(&id)) {
            let location = location?;
            self.work += 1;
            if has_it(&self.payment(location)?.terms) {
                copies.push(PaymentCopy { location, tally: self.tally(location.address())? });
            }
            if copies.len() == most {
                break;
            }
        }
        Ok(copies)
    }
}
