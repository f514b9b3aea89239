//! Finding a payment of any age, with all its votes.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::{Bundle, Fate, Network, Payment, PaymentId, Quorum, Receipt, Timestamp, wire};
use tallyline_service::api::archive::{PaymentStatus, State};
use tallyline_service::api::text::Base64;

use crate::address::{Address, Spot};
use crate::disk::{Entry, Outcome};
use crate::dossier::{Dossier, Sighting};
use crate::error::{Error, Result};
use crate::holdings::Holdings;
use crate::tally::Tally;

/// A payment can have its votes in as many bundles as there are validators. These are 75 MB if all are full.
const MAX_CACHED: usize = 256;
/// What reading a bundle from the journal counts as, against a row of the index.
const ROWS_PER_BUNDLE: usize = 32;

/// One question, and what has been read for it.
pub(crate) struct Inquiry<'a> {
    pub holdings: &'a Holdings,
    pub quorum: Quorum,
    /// Read before any tally, so that a vote found missing cannot lie below its validator's head.
    pub(super) heads: Vec<Timestamp>,
    /// For each log that has a hole, the time of the first record after the last.
    pub(super) whole_since: Vec<Option<Timestamp>>,
    pub caught_up_to: Timestamp,
    pub horizon: Option<Timestamp>,
    /// The longest search for rivals that may be made here.
    pub max_rows: usize,
    /// How much has been read so far, in rows. Whoever has many payments to go through stops early by this.
    pub work: usize,
    parcels: Cache<Parcel>,
    tallies: Cache<Tally>,
    pub(super) bundles: Cache<Bundle>,
}

/// A bundle's payments, or an imported receipt's one.
pub(crate) enum Parcel {
    Recent(Arc<Bundle>),
    Read(Vec<Payment>),
    Imported(Box<Receipt>),
}

impl Parcel {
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

impl Holdings {
    pub fn parcel(&self, address: Address) -> Result<Parcel> {
        if let Some(bundle) = self.recent.read().get(address) {
            return Ok(Parcel::Recent(bundle));
        }
        match self.journal.read(address)? {
            Entry::Bundle(body) => {
                body.payments().map(Parcel::Read).or(Err(Error::DamagedJournal(address.0)))
            }
            Entry::Receipt(receipt) => Ok(Parcel::Imported(Box::new(receipt.into_owned()))),
            _ => Err(Error::DamagedIndex),
        }
    }

    pub fn outcome(&self, address: Address) -> Result<Outcome> {
        let Entry::Outcome(outcome) = self.journal.read(address)? else { return Err(Error::DamagedIndex) };
        Ok(outcome.into_owned())
    }
}

impl<'a> Inquiry<'a> {
    pub fn new(holdings: &'a Holdings) -> Self {
        let (quorum, summary) = (holdings.network.quorum(), holdings.summary.read());
        Self {
            holdings,
            quorum,
            heads: summary.head_times(),
            whole_since: summary.validators.iter().map(|standing| standing.whole_since).collect(),
            caught_up_to: summary.caught_up_to(quorum),
            horizon: summary.horizon(quorum),
            max_rows: usize::MAX,
            work: 0,
            parcels: Cache(BTreeMap::new()),
            tallies: Cache(BTreeMap::new()),
            bundles: Cache(BTreeMap::new()),
        }
    }

    pub fn parcel(&mut self, address: Address) -> Result<Arc<Parcel>> {
        self.parcels.get(address, || {
            let parcel = self.holdings.parcel(address)?;
            self.work += if matches!(parcel, Parcel::Recent(_)) { 1 } else { ROWS_PER_BUNDLE };
            Ok(parcel)
        })
    }

    pub fn tally(&mut self, address: Address) -> Result<Arc<Tally>> {
        let size = self.parcel(address)?.payments().len();
        self.tallies.get(address, || {
            let tally = self.holdings.index.tally(address, Tally::clone)?;
            tally.fits(size, self.quorum).then_some(tally).ok_or(Error::DamagedIndex)
        })
    }

    pub fn payment(&mut self, spot: Spot) -> Result<Payment> {
        self.parcel(spot.address())?.payments().get(spot.index()).copied().ok_or(Error::DamagedIndex)
    }

    /// `None` unless a valid payment with this id has been seen. Liars can log invalid ones.
    pub fn dossier(&mut self, id: PaymentId) -> Result<Option<Dossier>> {
        let sightings = self.sightings(id)?;
        let voted: Vec<_> = sightings.iter().map(|sighting| Ok(sighting.spot)).collect();
        for spot in voted.into_iter().chain(self.holdings.index.unvoted(&id)) {
            let (spot, network) = (spot?, &self.holdings.network);
            let (payment, tally) = (self.payment(spot)?, self.tally(spot.address())?);
            if payment.id(network) == id
                && !tally.verdicts.invalid.contains(spot.index())
                && (tally.is_vouched_for(self.quorum) || payment.verify(network).is_ok())
            {
                return Ok(Some(Dossier { id, payment, sightings }));
            }
        }
        Ok(None)
    }

    /// The earliest spot of a payment, with or without a vote.
    pub fn first_copy(&mut self, dossier: &Dossier) -> Result<Option<Spot>> {
        let voted = dossier.sightings.first().map(|sighting| sighting.spot);
        for spot in self.holdings.index.unvoted(&dossier.id) {
            let spot = spot?;
            if self.payment(spot)?.id(&self.holdings.network) == dossier.id {
                return Ok(voted.into_iter().chain([spot]).min());
            }
        }
        Ok(voted)
    }

    /// The dossier of a payment that is known to be valid, whether or not it has been seen.
    pub fn dossier_of(&mut self, payment: Payment) -> Result<Dossier> {
        let id = payment.id(&self.holdings.network);
        Ok(Dossier { id, payment, sightings: self.sightings(id)? })
    }

    pub fn status(&self, dossier: &Dossier, fate: Fate) -> PaymentStatus {
        let (terms, votes) = (&dossier.payment.terms, dossier.first_votes(self.quorum).timestamps());
        let (whole, logs) = (self.whole_logs(terms), self.holdings.network.validators().zip(&self.heads));
        let mut heads: Vec<_> = logs
            .map(|((validator, _), &head)| if whole.contains(validator) { head } else { Timestamp::ZERO })
            .collect();
        if self.holdings.index.losses.lower_heads(&dossier.id, &mut heads).is_err() {
            heads.fill(Timestamp::ZERO);
        }
        let sway = self.quorum.sway(&votes, &heads);
        PaymentStatus {
            id: dossier.id,
            state: match fate {
                Fate::Confirmed => State::Confirmed,
                Fate::Pending => State::Pending,
                Fate::Contested => State::Contested,
                Fate::Dead => State::Dead,
            },
            payment: Base64(wire::encode(&dossier.payment)),
            payer: terms.payer,
            payee: terms.payee,
            offset: terms.offset.0,
            amount: terms.amount.0,
            votes: votes.iter().flatten().count(),
            timestamp: self.quorum.confirmed(&votes),
            min: sway.min,
            max: sway.max,
            caught_up_to: self.caught_up_to,
            horizon: self.horizon,
            proof: None,
        }
    }

    fn sightings(&mut self, id: PaymentId) -> Result<Vec<Sighting>> {
        let mut sightings = Vec::new();
        for spot in self.holdings.index.voted(&id) {
            let spot = spot?;
            self.work += 1;
            if self.payment(spot)?.id(&self.holdings.network) == id {
                sightings.push(Sighting { spot, tally: self.tally(spot.address())? });
            }
        }
        Ok(sightings)
    }
}
