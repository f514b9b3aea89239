//! The payments that may be final, and that no feed lists yet.
//!
//! A roll call leaves out the logs that are slow or out of reach, and a receipt may have votes in those. So a fresh feed names each
//! payment that they could complete, and only the answers about its two accounts need wait for it.
//!
//! The writer notes every open bundle that an honest validator has stamped, or that shares a payment with other bundles which one has.
//! So liars alone can add nothing here.

use std::collections::BTreeMap;

use tallyline_api::archive::{MAX_UNDECIDED, Undecided};
use tallyline_protocol::{BankIndex, Choice, Kind, Sequence, ValidatorSet};

use crate::address::{Address, Bitmap};
use crate::error::Result;
use crate::query::QueryContext;
use crate::tally::confirms;

/// A search gives up after so many bundles, which take about a tenth of a second. Only an outage leaves so many open.
const MAX_BUNDLES: usize = 2048;

/// The writer takes a payment out only once a feed shows it, and moves `next` only once it has put in what those records stamp.
#[derive(Default)]
pub(crate) struct OpenPayments {
    /// How far each log has been taken into account.
    pub next: Vec<Sequence>,
    bundles: BTreeMap<Address, Bitmap>,
}

impl OpenPayments {
    pub fn holds(&self, bundle: Address) -> bool {
        self.bundles.contains_key(&bundle)
    }

    pub fn set(&mut self, bundle: Address, open: Bitmap) {
        _ = if open.is_empty() { self.bundles.remove(&bundle) } else { self.bundles.insert(bundle, open) };
    }
}

impl QueryContext<'_> {
    /// The payments of a bank's accounts that votes in the `unheld` logs could confirm, or `None` if there are too many to tell.
    /// A feed that is read afterwards lists every other one that has its quorum in the logs.
    pub fn undecided(&mut self, bank: BankIndex, unheld: ValidatorSet) -> Result<Option<Vec<Undecided>>> {
        let open = self.store.open_payments.lock();
        if open.bundles.len() > MAX_BUNDLES {
            return Ok(None);
        }
        let (bundles, mut found) = (open.bundles.clone(), Vec::new());
        drop(open);
        for location in bundles.iter().flat_map(|(bundle, open)| open.iter().map(|it| bundle.location(it))) {
            let terms = self.payment(location)?.terms;
            let accounts = [terms.payer, terms.payee].into_iter().filter(|it| it.bank == bank);
            // A cancel moves no money, and a payment of format 1 gets no more votes. Either may stay open for good.
            if terms.kind() == Kind::Transfer
                && accounts.clone().next().is_some()
                && let Some(known) = self.find_at(location)?
                && known.tally.counts().any(|count| {
                    let [yes, no] = [Choice::Yes, Choice::No].map(|it| known.tally.voters(count.round, it));
                    confirms(self.quorum, (yes | (unheld - no)).len())
                })
            {
                found.extend(accounts.map(|account| Undecided {
                    id: known.id,
                    account,
                    issued_at: terms.issued_at,
                }));
            }
            if found.len() > MAX_UNDECIDED {
                return Ok(None);
            }
        }
        Ok(Some(found))
    }
}
