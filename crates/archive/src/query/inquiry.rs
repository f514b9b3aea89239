//! Finding a payment of any age, with all its votes and all its rivals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyline_protocol::{Bundle, Payment, PaymentId, Quorum, Receipt, Terms, Timestamp, wire};
use tallyline_service::api::archive::{PaymentStatus, State};
use tallyline_service::api::text::Base64;

use crate::address::{Address, Spot};
use crate::disk::{Direction, Entry, Outcome, account_tag};
use crate::dossier::{Dossier, Sighting};
use crate::error::{Error, Result};
use crate::holdings::Holdings;
use crate::tally::Tally;

const MAX_CACHED: usize = 64;
const SCAN_ROWS: usize = 4096;
/// A payer can make more rivals than this only by splitting its own vote, and harms only itself.
const MAX_RIVALS: usize = 2048;

/// One question, and what has been read for it.
pub(crate) struct Inquiry<'a> {
    pub holdings: &'a Holdings,
    pub quorum: Quorum,
    /// Read before any tally, so that a vote found missing cannot lie below its validator's head.
    pub heads: Vec<Timestamp>,
    pub caught_up_to: Timestamp,
    parcels: Cache<Parcel>,
    tallies: Cache<Tally>,
    pub(super) bundles: Cache<Bundle>,
}

/// A bundle's payments, or an imported receipt's one.
pub(crate) struct Parcel {
    pub payments: Vec<Payment>,
    pub receipt: Option<Receipt>,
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
        let damaged = Error::DamagedJournal(address.0);
        match self.journal.read(address)? {
            Entry::Bundle(body) => Ok(Parcel { payments: body.payments().or(Err(damaged))?, receipt: None }),
            Entry::Receipt(receipt) => {
                Ok(Parcel { payments: vec![*receipt.payment()], receipt: Some(receipt.into_owned()) })
            }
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
            caught_up_to: summary.caught_up_to(quorum),
            parcels: Cache(BTreeMap::new()),
            tallies: Cache(BTreeMap::new()),
            bundles: Cache(BTreeMap::new()),
        }
    }

    pub fn parcel(&mut self, address: Address) -> Result<Arc<Parcel>> {
        self.parcels.get(address, || self.holdings.parcel(address))
    }

    pub fn tally(&mut self, address: Address) -> Result<Arc<Tally>> {
        self.tallies.get(address, || self.holdings.index.tally(address, Tally::clone))
    }

    pub fn payment(&mut self, spot: Spot) -> Result<Payment> {
        self.parcel(spot.address())?.payments.get(spot.index()).copied().ok_or(Error::DamagedIndex)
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

    /// Where a payment stands, and its rivals if they matter.
    pub fn judge(&mut self, dossier: &Dossier) -> Result<(State, Vec<Dossier>)> {
        let rivals = if dossier.is_confirmed(self.quorum) { Vec::new() } else { self.rivals(dossier)? };
        Ok((dossier.state(&rivals, self.quorum), rivals))
    }

    pub fn status(&self, dossier: &Dossier, state: State) -> PaymentStatus {
        let (terms, votes) = (&dossier.payment.terms, dossier.timestamps(self.quorum));
        let sway = self.quorum.sway(&votes, &self.heads);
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
            proof: None,
        }
    }

    /// Every other valid payment that overlaps this one and has a vote.
    pub fn rivals(&mut self, dossier: &Dossier) -> Result<Vec<Dossier>> {
        let (mut seen, mut rivals) = (BTreeSet::from([dossier.id]), Vec::new());
        for spot in self.overlapping(&dossier.payment.terms)? {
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
    fn overlapping(&self, terms: &Terms) -> Result<Vec<Spot>> {
        let (payer, range, mut spots) = (account_tag(&terms.payer), terms.range(), Vec::new());
        let mut from = [payer, range.start.0 + 1, 0];
        loop {
            let rest = from..=[payer, u64::MAX, u64::MAX];
            let rows = self.holdings.index.outgoing.scan(rest, Direction::Ascending, SCAN_ROWS)?;
            let overlapping = rows.iter().filter(|([_, end, _], amount)| end - amount.0 < range.end.0);
            spots.extend(overlapping.map(|&([_, _, spot], _)| Spot(spot)));
            match rows.get(SCAN_ROWS - 1) {
                Some(&([_, end, spot], _)) => from = [payer, end, spot + 1],
                None => return Ok(spots),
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
