//! The index: every way from a question to an address in the journal.
//!
//! Ids and accounts are cut to 64-bit tags. That only narrows a search: whoever follows a row reads the payment
//! and compares it in full, so a collision costs a read and never a wrong answer.

use std::collections::BTreeSet;
use std::path::Path;

use fjall::Database;
use foldhash::HashMap;
use tallyline_protocol::{
    Account, Amount, BankIndex, BundleRoot, Domain, Offset, Payment, PaymentId, Record, SealHeader, Sequence,
    Stamp, ValidatorIndex,
};
use tallyline_store::sync_folders;

use super::table::{Layered, Table};
use super::{Direction, Outcome};
use crate::address::{Address, Spot};
use crate::background;
use crate::error::{Error, Result};
use crate::tally::{Ballot, Tally};

pub(crate) struct Index {
    /// Root → the bundle.
    roots: Table<4, Address>,
    /// Bundle → its stamps so far.
    tallies: Table<1, Tally>,
    /// Validator, sequence number → the record.
    logs: Table<2, Address>,
    /// Id, spot in a bundle.
    ids: Table<2, ()>,
    /// Payer, end of the range, spot in a bundle → the range's length, and the payment's floor.
    pub outgoing: Table<3, (Amount, Offset)>,
    /// Payee, spot in the outcome that confirms the payment.
    pub incoming: Table<2, ()>,
    /// Outcome → the banks whose feeds show it.
    pub outcomes: Table<1, Vec<BankIndex>>,
    /// The bundles that have ever been open when the docket had no room for them.
    pub parked: Table<1, ()>,
}

pub(crate) fn account_tag(account: &Account) -> u64 {
    words(&Domain::Account.hash(account).0)[0]
}

fn words(hash: &[u8; 32]) -> [u64; 4] {
    std::array::from_fn(|word| u64::from_be_bytes(hash.as_chunks().0[word]))
}

impl Index {
    pub fn open(folder: &Path, cache_bytes: u64) -> Result<Self> {
        // With two workers, fjall's first spins on compactions that are queued while the second is busy.
        let open = || {
            background::give_way();
            Database::builder(folder).cache_size(cache_bytes).worker_threads(1).open()
        };
        let database =
            std::thread::scope(|scope| scope.spawn(open).join()).expect("opening does not panic")?;
        let index = Self {
            roots: Table::open(&database, "roots", true)?,
            tallies: Table::open(&database, "tallies", false)?,
            logs: Table::open(&database, "logs", false)?,
            ids: Table::open(&database, "ids", false)?,
            outgoing: Table::open(&database, "outgoing", false)?,
            incoming: Table::open(&database, "incoming", false)?,
            outcomes: Table::open(&database, "outcomes", false)?,
            parked: Table::open(&database, "parked", false)?,
        };
        // fjall does not sync the name of a new keyspace, and opens as empty one that a power cut has taken.
        Ok(sync_folders(folder).map(|()| index)?)
    }

    pub fn bundle(&self, root: &BundleRoot) -> Result<Option<Address>> {
        self.roots.get(words(&root.0))
    }

    pub fn tally<T>(&self, bundle: Address, look: impl FnOnce(&Tally) -> T) -> Result<T> {
        self.tallies.inspect([bundle.0], look)?.ok_or(Error::DamagedIndex)
    }

    /// Every spot that may hold the payment `id`.
    pub fn spots(&self, id: &PaymentId) -> Result<Vec<Spot>> {
        let tag = words(&id.0)[0];
        let rows = self.ids.scan([tag, 0]..=[tag, u64::MAX], Direction::Ascending, usize::MAX)?;
        Ok(rows.into_iter().map(|([_, spot], ())| Spot(spot)).collect())
    }

    /// Up to `limit` consecutive records of a validator.
    pub fn log(&self, validator: ValidatorIndex, from: Sequence, limit: usize) -> Result<Vec<Address>> {
        let validator = u64::from(validator.0);
        let rows =
            self.logs.scan([validator, from.0]..=[validator, u64::MAX], Direction::Ascending, limit)?;
        let consecutive =
            rows.into_iter().zip(from.0..=u64::MAX).take_while(|(([_, held], _), next)| held == next);
        Ok(consecutive.map(|((_, address), _)| address).collect())
    }

    /// How many tallies are held in memory for the next checkpoint. A late stamp brings a whole one back.
    pub fn changed_tallies(&self) -> usize {
        self.tallies.changed()
    }

    pub fn add_root(&self, root: &BundleRoot, bundle: Address) {
        self.roots.insert([(words(&root.0), bundle)]);
    }

    /// The tally goes in first, so that whoever finds a payment finds its tally.
    pub fn add_payments(&self, bundle: Address, payments: &[Payment], ids: &[PaymentId], tally: Tally) {
        self.tallies.insert([([bundle.0], tally)]);
        let spots = || (0..).map(|index| bundle.spot(index).0);
        self.ids.scatter(ids.iter().zip(spots()).map(|(id, spot)| ([words(&id.0)[0], spot], ())));
        let row = |(Payment { terms, .. }, spot): (&Payment, _)| {
            ([account_tag(&terms.payer), terms.range().end.0, spot], (terms.amount, terms.floor))
        };
        // The hashing is done before the table is locked.
        self.outgoing.scatter(payments.iter().zip(spots()).map(row).collect::<Vec<_>>());
    }

    /// A bundle gets many stamps at a time, so they are gathered by bundle first. Returns those bundles.
    pub fn add_records(&self, records: &[(Address, &Record)]) -> Result<Vec<Address>> {
        let mut gathered = HashMap::<&BundleRoot, Vec<Ballot>>::default();
        for &(source, Record { seal, stamps }) in records {
            let SealHeader { validator, timestamp, .. } = seal.header;
            for Stamp { bundle, exclusions } in stamps {
                let ballot = Ballot { validator, source, timestamp, exclusions: exclusions.clone() };
                gathered
                    .entry(bundle)
                    .or_insert_with(|| Vec::with_capacity(records.len().min(32)))
                    .push(ballot);
            }
        }
        let add = |(root, ballots): (_, Vec<_>)| {
            let bundle = self.bundle(root)?.ok_or(Error::DamagedIndex)?;
            self.tallies
                .update([bundle.0], |tally| ballots.into_iter().for_each(|ballot| tally.add(ballot)))?;
            Ok(bundle)
        };
        let bundles = gathered.into_iter().map(add).collect::<Result<_>>()?;
        let key = |seal: &SealHeader| [u64::from(seal.validator.0), seal.sequence.0];
        self.logs.insert(records.iter().map(|&(address, record)| (key(&record.seal.header), address)));
        Ok(bundles)
    }

    /// `payments` are those of the outcome's bundle. Returns the tags of the accounts that were paid.
    pub fn add_outcome(&self, address: Address, outcome: &Outcome, payments: &[Payment]) -> Result<Vec<u64>> {
        self.tallies.update([outcome.bundle.0], |tally| {
            tally.announced.unite(&outcome.confirmed);
            tally.announced.unite(&outcome.dead);
            tally.invalid.unite(&outcome.invalid);
        })?;
        for copy in &outcome.copies {
            self.tallies.update([copy.address().0], |tally| tally.announced.insert(copy.index()))?;
        }
        let payees = || outcome.confirmed.iter().map(|index| payments[index].terms.payee);
        let tags: Vec<_> = payees().map(|payee| account_tag(&payee)).collect();
        let rows =
            outcome.confirmed.iter().zip(&tags).map(|(index, &tag)| ([tag, address.spot(index).0], ()));
        self.incoming.scatter(rows);
        let payers = outcome.dead.iter().map(|index| payments[index].terms.payer);
        let banks: BTreeSet<_> = payees().chain(payers).map(|account| account.bank).collect();
        self.outcomes.insert((!banks.is_empty()).then(|| ([address.0], banks.into_iter().collect())));
        Ok(tags)
    }

    /// See [`Layered::freeze`].
    pub fn freeze(&self) {
        self.tables().into_iter().for_each(Layered::freeze);
    }

    /// See [`Layered::ingest`]. Returns each table's last key.
    pub fn ingest(&self) -> Result<Vec<Vec<u8>>> {
        self.tables().into_iter().map(|table| table.ingest().and_then(|()| table.last_key())).collect()
    }

    /// Whether no table has been lost since [`Self::ingest`] gave these. fjall opens a lost one as empty.
    pub fn has_keys(&self, last_keys: &[Vec<u8>]) -> Result<bool> {
        self.tables()
            .into_iter()
            .zip(last_keys)
            .try_fold(true, |all, (table, key)| Ok(all && table.has_key(key)?))
    }

    fn tables(&self) -> [&dyn Layered; 8] {
        [
            &self.tallies,
            &self.roots,
            &self.logs,
            &self.ids,
            &self.outgoing,
            &self.incoming,
            &self.outcomes,
            &self.parked,
        ]
    }
}
