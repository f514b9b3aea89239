//! Finding a payment of any age, with all its votes and all its rivals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tallyline_protocol::{
    Bundle, MAX_ISSUED_AHEAD, Payment, PaymentId, Quorum, Receipt, Terms, Timestamp, ValidatorIndex, wire,
};
use tallyline_service::api::archive::{PaymentStatus, State};
use tallyline_service::api::text::Base64;

use crate::address::{Address, Spot};
use crate::disk::{Direction, Entry, Outcome, account_tag};
use crate::dossier::{Dossier, Opposition, Sighting};
use crate::error::{Error, Result};
use crate::holdings::Holdings;
use crate::tally::Tally;

const MAX_CACHED: usize = 64;
const SCAN_ROWS: usize = 4096;
/// A payer can make more rivals than this only by splitting its own vote, and harms only itself.
const MAX_RIVALS: usize = 2048;
/// A validator that is up has stamped one of a payer's latest few payments, and so their floor.
const MAX_FLOORS: usize = 16;

/// One question, and what has been read for it.
pub(crate) struct Inquiry<'a> {
    pub holdings: &'a Holdings,
    pub quorum: Quorum,
    /// Read before any tally, so that a vote found missing cannot lie below its validator's head.
    heads: Vec<Timestamp>,
    /// For each log that has a hole, the time of the first record after the last.
    whole_since: Vec<Option<Timestamp>>,
    pub caught_up_to: Timestamp,
    pub horizon: Option<Timestamp>,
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
}

/// Copies of the payer's payments that bear on one of them.
#[derive(Default)]
struct Neighbours {
    overlapping: Vec<Spot>,
    /// The highest few whose floor lies above its start.
    above_floor: VecDeque<Spot>,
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
            parcels: Cache(BTreeMap::new()),
            tallies: Cache(BTreeMap::new()),
            bundles: Cache(BTreeMap::new()),
        }
    }

    pub fn parcel(&mut self, address: Address) -> Result<Arc<Parcel>> {
        self.parcels.get(address, || self.holdings.parcel(address))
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
        let (sightings, copies) = self.sightings(id)?;
        let valid = sightings.iter().zip(copies).find(|(Sighting { spot, tally }, copy)| {
            !tally.invalid.contains(spot.index())
                && (tally.is_vouched_for(self.quorum) || copy.verify(&self.holdings.network).is_ok())
        });
        let payment = valid.map(|(_, payment)| payment);
        Ok(payment.map(|payment| Dossier { id, payment, sightings }))
    }

    /// The dossier of a payment that is known to be valid, whether or not it has been seen.
    pub fn dossier_of(&mut self, payment: Payment) -> Result<Dossier> {
        let id = payment.id(&self.holdings.network);
        Ok(Dossier { id, payment, sightings: self.sightings(id)?.0 })
    }

    /// Where a payment stands, and what is against it if that matters.
    pub fn judge(&mut self, dossier: &Dossier) -> Result<(State, Opposition)> {
        if dossier.is_confirmed(self.quorum) {
            return Ok((State::Confirmed, Opposition::default()));
        }
        let Neighbours { overlapping, above_floor } = self.neighbours(&dossier.payment.terms)?;
        let opposition = Opposition {
            rivals: self.rivals_among(dossier, overlapping)?,
            floored: self.floored(&dossier.payment.terms, above_floor)?,
        };
        Ok((dossier.state(&opposition, self.quorum), opposition))
    }

    pub fn status(&self, dossier: &Dossier, state: State) -> PaymentStatus {
        let (terms, votes) = (&dossier.payment.terms, dossier.timestamps(self.quorum));
        let head = |(validator, &head)| if self.saw_all(validator, terms) { head } else { Timestamp::ZERO };
        let heads: Vec<_> = (0..).map(ValidatorIndex).zip(&self.heads).map(head).collect();
        let sway = self.quorum.sway(&votes, &heads);
        PaymentStatus {
            id: dossier.id,
            state,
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

    /// Every other valid payment that overlaps this one and has a vote.
    pub fn rivals(&mut self, dossier: &Dossier) -> Result<Vec<Dossier>> {
        self.rivals_among(dossier, self.neighbours(&dossier.payment.terms)?.overlapping)
    }

    /// Whether a vote of this validator for these terms cannot lie in a hole of its log.
    pub fn saw_all(&self, validator: ValidatorIndex, terms: &Terms) -> bool {
        self.whole_since[validator.as_usize()].is_none_or(|since| since + MAX_ISSUED_AHEAD < terms.issued_at)
    }

    /// The validators whose logs show a vote for any of the payments at `spots`.
    fn floored(&mut self, terms: &Terms, spots: VecDeque<Spot>) -> Result<BTreeSet<ValidatorIndex>> {
        let mut floored = BTreeSet::new();
        for spot in spots {
            let later = self.payment(spot)?.terms;
            let dossier =
                self.dossier(later.id(&self.holdings.network))?.filter(|_| later.payer == terms.payer);
            // An imported vote may be ahead of its log, in which a vote for `terms` can still come first.
            let logged = dossier.iter().flat_map(Dossier::casts).filter(|cast| !cast.is_imported());
            floored.extend(logged.map(|cast| cast.ballot.validator).filter(|&it| self.saw_all(it, terms)));
        }
        Ok(floored)
    }

    fn rivals_among(&mut self, dossier: &Dossier, spots: Vec<Spot>) -> Result<Vec<Dossier>> {
        let (mut seen, mut rivals) = (BTreeSet::from([dossier.id]), Vec::new());
        for spot in spots {
            let terms = self.payment(spot)?.terms;
            let id = terms.id(&self.holdings.network);
            if terms.overlaps(&dossier.payment.terms) && seen.insert(id) {
                rivals.extend(self.dossier(id)?.filter(|rival| rival.casts().next().is_some()));
            }
            if rivals.len() == MAX_RIVALS {
                break;
            }
        }
        Ok(rivals)
    }

    /// A range that starts low may end anywhere, so this reads the keys of all the payer's payments that end
    /// above the start of this one. That is a handful, unless the payment is old and its payer busy.
    fn neighbours(&self, terms: &Terms) -> Result<Neighbours> {
        let (payer, range, mut found) = (account_tag(&terms.payer), terms.range(), Neighbours::default());
        let mut from = [payer, range.start.0.saturating_add(1), 0];
        loop {
            let rest = from..=[payer, u64::MAX, u64::MAX];
            let rows = self.holdings.index.outgoing.scan(rest, Direction::Ascending, SCAN_ROWS)?;
            for &([_, end, spot], (amount, floor)) in &rows {
                found.overlapping.extend((end.saturating_sub(amount.0) < range.end.0).then_some(Spot(spot)));
                found.above_floor.extend((floor > range.start).then_some(Spot(spot)));
            }
            found.above_floor.drain(..found.above_floor.len().saturating_sub(MAX_FLOORS));
            match rows.get(SCAN_ROWS - 1) {
                Some(&([_, end, spot], _)) => from = [payer, end, spot.saturating_add(1)],
                None => return Ok(found),
            }
        }
    }

    fn sightings(&mut self, id: PaymentId) -> Result<(Vec<Sighting>, Vec<Payment>)> {
        let (mut sightings, mut copies) = (Vec::new(), Vec::new());
        for spot in self.holdings.index.spots(&id)? {
            let copy = self.payment(spot)?;
            if copy.id(&self.holdings.network) == id {
                sightings.push(Sighting { spot, tally: self.tally(spot.address())? });
                copies.push(copy);
            }
        }
        Ok((sightings, copies))
    }
}
