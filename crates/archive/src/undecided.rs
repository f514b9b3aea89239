//! The payments that may be final, and that no feed lists yet.
//!
//! A roll call leaves out the logs that are slow or out of reach, and a liar may keep a vote out of its log. A receipt may have such
//! votes. So a fresh feed says whether the bank, and each account that it names, has a payment that they could complete.
//!
//! The writer notes every open bundle that an honest validator has stamped, or that shares a payment with other bundles which one has.
//! So liars alone can add nothing here. A question first files the transfers of the bundles that have changed, under their banks and
//! accounts, and then reads only its own. So the writer reads no payment, each is filed once however many banks ask, and what one
//! customer leaves open costs the questions about others nothing.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use tallyline_api::archive::{KeyPrefix, NamedAccounts, Undecided};
use tallyline_protocol::{Account, BankIndex, Choice, Kind, Payment, Sequence, Tally, ValidatorSet, random};

use crate::address::{Address, Bitmap, Location, without};
use crate::error::Result;
use crate::query::QueryContext;
use crate::store::Store;
use crate::tally::confirms;

/// A question looks up the votes of so many payments for its bank, and of as many for its accounts together, but of some for each.
/// Any beyond those count as undecided.
const LOOKUPS: usize = 512;
const LOOKUPS_FOR_EACH: usize = 8;

/// A whole bank, or one of its accounts.
type Subject = (BankIndex, Option<KeyPrefix>);

/// The writer takes a payment out only once a feed shows it, and moves `next` only once it has put in what those records stamp.
#[derive(Default)]
pub(crate) struct OpenPayments {
    /// How far each log has been taken into account.
    pub next: Vec<Sequence>,
    bundles: BTreeMap<Address, Noted>,
    /// The bundles of which the [`Register`] has yet to hear the latest.
    changed: BTreeSet<Address>,
}

#[derive(Default)]
struct Noted {
    open: Bitmap,
    /// If so, it is kept until the register has heard that it is closed.
    is_registered: bool,
}

/// The open transfers, by bank and by account. Only questions use it.
pub(crate) struct Register {
    /// An archive that is restored gives its payments other places.
    run: u64,
    /// The changes that have been taken from the writer, and not made yet.
    due: BTreeMap<Address, Bitmap>,
    filed: BTreeMap<Address, Filed>,
    rows: HashMap<Subject, BTreeSet<Location>>,
}

#[derive(Default)]
struct Filed {
    open: Bitmap,
    /// The position of each transfer among those, with its payer and its payee.
    transfers: Vec<(usize, [(BankIndex, KeyPrefix); 2])>,
}

impl OpenPayments {
    pub fn holds(&self, bundle: Address) -> bool {
        self.bundles.get(&bundle).is_some_and(|it| !it.open.is_empty())
    }

    pub fn set(&mut self, bundle: Address, open: Bitmap) {
        let noted = self.bundles.entry(bundle).or_default();
        if open.is_empty() && !noted.is_registered {
            self.bundles.remove(&bundle);
            self.changed.remove(&bundle);
        } else if noted.open != open {
            noted.open = open;
            self.changed.insert(bundle);
        }
    }

    fn take_changes(&mut self) -> Vec<(Address, Bitmap)> {
        let take = |bundle| {
            let noted = self.bundles.get_mut(&bundle).expect("a bundle is kept while it has a change");
            noted.is_registered = true;
            let open = noted.open.clone();
            if open.is_empty() {
                self.bundles.remove(&bundle);
            }
            (bundle, open)
        };
        std::mem::take(&mut self.changed).into_iter().map(take).collect()
    }
}

impl Register {
    pub fn new() -> Self {
        let run = u64::from_be_bytes(random::value());
        Self { run, due: BTreeMap::new(), filed: BTreeMap::new(), rows: HashMap::default() }
    }

    /// Makes every change that the writer has noted. After an error, the next call goes on from there.
    fn catch_up(&mut self, store: &Store) -> Result<()> {
        let changes = store.open_payments.lock().take_changes();
        self.due.extend(changes);
        while let Some((bundle, open)) = self.due.first_key_value().map(|(&at, open)| (at, open.clone())) {
            let new = self.filed.get(&bundle).map_or_else(|| open.clone(), |it| without(&open, &it.open));
            if !new.is_empty() {
                self.file(bundle, &new, store.contents(bundle)?.payments());
            }
            self.keep_only(bundle, open);
            self.due.pop_first();
        }
        Ok(())
    }

    fn file(&mut self, bundle: Address, new: &Bitmap, payments: &[Payment]) {
        let filed = self.filed.entry(bundle).or_default();
        // A cancel moves no money, and a payment of format 1 gets no more votes. Either may stay open for good.
        for index in new.iter().filter(|&index| payments[index].terms.kind() == Kind::Transfer) {
            let terms = &payments[index].terms;
            let sides = [terms.payer, terms.payee].map(|Account { bank, key }| (bank, KeyPrefix::from(&key)));
            for subject in subjects(sides) {
                self.rows.entry(subject).or_default().insert(bundle.location(index));
            }
            filed.transfers.push((index, sides));
        }
    }

    fn keep_only(&mut self, bundle: Address, open: Bitmap) {
        let Some(mut filed) = self.filed.remove(&bundle) else { return };
        for (index, sides) in filed.transfers.extract_if(.., |(index, _)| !open.contains(*index)) {
            for subject in subjects(sides) {
                if let Entry::Occupied(mut places) = self.rows.entry(subject) {
                    places.get_mut().remove(&bundle.location(index));
                    if places.get().is_empty() {
                        places.remove();
                    }
                }
            }
        }
        if !open.is_empty() {
            self.filed.insert(bundle, Filed { open, ..filed });
        }
    }

    /// Up to `most` of a subject's oldest open transfers, and its newest.
    fn open(&self, subject: Subject, most: usize) -> Option<(Vec<Location>, Location)> {
        let places = self.rows.get(&subject)?;
        Some((places.iter().copied().take(most).collect(), *places.last()?))
    }
}

fn subjects(sides: [(BankIndex, KeyPrefix); 2]) -> impl Iterator<Item = Subject> {
    sides.into_iter().flat_map(|(bank, prefix)| [(bank, None), (bank, Some(prefix))])
}

impl QueryContext<'_> {
    /// An item for the bank and for each named account, if it has a payment that votes which the archive lacks could confirm. A feed that
    /// is read afterwards lists every other one that has a receipt.
    pub fn undecided(
        &mut self,
        bank: BankIndex,
        named: &NamedAccounts,
        unheld: ValidatorSet,
    ) -> Result<Vec<Undecided>> {
        // If the bank has none, nor has any of its accounts.
        let Some(of_bank) = self.undecided_of((bank, None), LOOKUPS, unheld)? else { return Ok(Vec::new()) };
        let (share, mut items) = (LOOKUPS_FOR_EACH.max(LOOKUPS / named.0.len().max(1)), vec![of_bank]);
        for &prefix in &named.0 {
            items.extend(self.undecided_of((bank, Some(prefix)), share, unheld)?);
        }
        Ok(items)
    }

    /// The same for one account alone.
    pub fn undecided_of_account(
        &mut self,
        account: Account,
        unheld: ValidatorSet,
    ) -> Result<Option<Undecided>> {
        self.undecided_of((account.bank, Some(KeyPrefix::from(&account.key))), LOOKUPS, unheld)
    }

    fn undecided_of(
        &mut self,
        subject: Subject,
        lookups: usize,
        unheld: ValidatorSet,
    ) -> Result<Option<Undecided>> {
        let mut register = self.store.register.lock();
        register.catch_up(self.store)?;
        let (run, open) = (Some(register.run), register.open(subject, lookups + 1));
        drop(register);
        let Some((oldest, newest)) = open else { return Ok(None) };
        for (looked_up, location) in oldest.into_iter().enumerate() {
            if looked_up == lookups || self.may_be_final(location, unheld)? {
                return Ok(Some(Undecided { prefix: subject.1, run, oldest: location.0, newest: newest.0 }));
            }
        }
        Ok(None)
    }

    /// Whether some round has a quorum, with a yes from each `unheld` log that shows no no, and a hidden one from each liar.
    ///
    /// Hidden votes are left out for a payment that the horizon covers, since the page says already that it may lack that one. Its
    /// missing votes may have been skipped, and it would then hold up every read of its accounts for good.
    fn may_be_final(&mut self, location: Location, unheld: ValidatorSet) -> Result<bool> {
        let Some(known) = self.find_at(location)? else { return Ok(false) };
        let is_covered = Some(known.payment.terms.issued_at) <= self.horizon;
        let hidden = if is_covered { 0 } else { self.quorum.byzantine() };
        Ok(most_yeses(&known.tally, unheld).is_some_and(|it| confirms(self.quorum, it + hidden)))
    }
}

/// The most yeses that any of its rounds may have in the logs, if the `unheld` ones are not known.
pub(crate) fn most_yeses(tally: &Tally, unheld: ValidatorSet) -> Option<usize> {
    let in_round =
        |round| (tally.voters(round, Choice::Yes) | (unheld - tally.voters(round, Choice::No))).len();
    tally.counts().map(|count| in_round(count.round)).max()
}
