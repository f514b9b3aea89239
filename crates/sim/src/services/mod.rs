//! What archives and banks have on their disks, and what the liars know.
//!
//! Wallets reach these over HTTP. Here a device reads them directly, unless a fault is in the way, and waits for the answer.

mod books;
mod ledger;

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{
    Account, Allowance, Bundle, Choice, Payment, PaymentId, Receipt, Round, Seal, SignedExpiry,
    ValidatorIndex, Vote,
};

pub(crate) use self::books::{Books, allowed_floor};
pub(crate) use self::ledger::{Ledger, Voted};
use crate::Scenario;
use crate::holders::Holder;

pub(crate) struct Services {
    /// The honest archives'. They come first in the network's list.
    pub ledgers: Vec<Ledger>,
    pub inboxes: Vec<Inbox>,
    /// By the numbers of the archive and of the request.
    pub expiries: BTreeMap<(usize, usize), SignedExpiry>,
    /// By the number of an honest archive.
    pub newest_seals: BTreeMap<(usize, ValidatorIndex), Seal>,
    /// The archives that a validator has found out of reach while it was signing.
    pub once_missed: BTreeSet<(usize, ValidatorIndex)>,
    /// The validators that have signed an entry which was bound to excuse any archive that has never run.
    pub had_time_to_excuse: BTreeSet<ValidatorIndex>,
    /// Every payment of a holder and every honest vote on it, from the moment of signing. The lying validators' votes are here
    /// too, both ways in each round, and in no log.
    pub overheard: Ledger,
    pub books: BTreeMap<Account, Books>,
}

/// What wallets have brought an archive since its last turn. It is in its ledger already.
#[derive(Clone, Default)]
pub(crate) struct Inbox {
    pub looked_up: Vec<PaymentId>,
    pub receipts: Vec<Receipt>,
}

impl Services {
    pub fn new(scenario: &Scenario) -> Self {
        let ledger = || Ledger::new(scenario.network.quorum());
        Self {
            ledgers: (0..scenario.setting.honest_archives).map(|_| ledger()).collect(),
            inboxes: vec![Inbox::default(); scenario.setting.honest_archives],
            expiries: BTreeMap::new(),
            newest_seals: BTreeMap::new(),
            once_missed: BTreeSet::new(),
            had_time_to_excuse: BTreeSet::new(),
            overheard: ledger(),
            books: scenario.holders.iter().map(|holder| (holder.account, Books::default())).collect(),
        }
    }

    /// Prints the votes on each payment, as each honest archive has them and then as the liars do.
    pub fn print(&self) {
        for (number, ledger) in self.ledgers.iter().chain([&self.overheard]).enumerate() {
            for Voted { id, payment: Payment { terms, .. }, logged, .. } in ledger.all() {
                let (payer, standing) = (terms.payer.key, ledger.standing(id));
                println!(
                    "ledger {number}: {payer:?} {id:?} {:?} {:?} {standing:?} {logged:?}",
                    terms.reference,
                    terms.claim()
                );
            }
        }
    }

    pub fn books(&mut self, holder: &Holder) -> &mut Books {
        self.books.get_mut(&holder.account).expect("every holder has an account")
    }

    pub fn allowance(&mut self, scenario: &Scenario, holder: &Holder) -> Option<Allowance> {
        let books = self.books.get_mut(&holder.account).expect("every holder has an account");
        books.allowance(scenario, holder, &self.ledgers)
    }

    pub fn overhear_payment(&mut self, scenario: &Scenario, id: PaymentId, payment: Payment) {
        self.overheard.meet(id, payment);
        self.forge_votes(scenario, &id, Round::FIRST);
    }

    pub fn overhear_vote(&mut self, scenario: &Scenario, bundle: &Bundle, vote: &Vote) {
        for (index, id) in bundle.ids().iter().enumerate() {
            if self.overheard.get(id).is_some() {
                self.overheard.add(id, &bundle.place(index), vote, vote.is_logged());
                self.forge_votes(scenario, id, vote.round());
            }
        }
    }

    fn forge_votes(&mut self, scenario: &Scenario, id: &PaymentId, round: Round) {
        let (liars, voted) = (&scenario.setting.liars, &self.overheard[id]);
        if liars.first().is_some_and(|&liar| !voted.all.voters(round, Choice::No).contains(liar)) {
            let bundle = Bundle::new(&scenario.network, vec![voted.payment]);
            for choice in [Choice::Yes, Choice::No] {
                let part = scenario.sample.part(&bundle, 0, round, choice, liars.iter().map(|liar| liar.0));
                part.votes.iter().for_each(|vote| self.overheard.add(id, &part.place, vote, false));
            }
        }
    }
}
