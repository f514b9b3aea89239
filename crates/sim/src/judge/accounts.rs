//! What the archive and the banks answer a wallet, worked out from the logs that the archive has read.

use std::collections::BTreeMap;

use tallyline_protocol::{
    Account, Amount, Endorsement, Offset, Part, PaymentId, Stamped, ValidatorSet, releasable,
};

use super::Judge;
use crate::holders::Holder;

impl Judge {
    /// Each payment of an account that has a vote, with one vote from each of its voters.
    pub fn archived_payments(&self, account: &Account) -> BTreeMap<PaymentId, Endorsement> {
        let mut found = BTreeMap::<_, (ValidatorSet, Endorsement)>::new();
        for (bundle, votes) in
            self.archived.stamped().filter_map(|(root, it)| Some((self.bundles.get(root)?, it)))
        {
            for (index, (&payment, &id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
                if payment.terms.payer == *account {
                    let blank = (ValidatorSet::default(), Endorsement { payment, parts: Vec::new() });
                    let (voters, endorsement) = found.entry(id).or_insert(blank);
                    let new = votes
                        .iter()
                        .filter(|it| !it.ballot.exclusions().contains(index) && voters.insert(it.validator));
                    let part = Part { place: bundle.place(index), votes: new.cloned().collect() };
                    endorsement.parts.extend((!part.votes.is_empty()).then_some(part));
                }
            }
        }
        found
            .into_iter()
            .filter(|(_, (voters, _))| !voters.is_empty())
            .map(|(id, (_, it))| (id, it))
            .collect()
    }

    /// The holder's limit, and how much of it is released money.
    pub fn ask_bank(&self, holder: &Holder) -> (Offset, Amount) {
        let quorum = self.scenario.network.quorum();
        let released = releasable(quorum, &holder.account, &self.stamped_of(&holder.account)).amount();
        let received = self.votes.payments().filter(|(id, terms)| {
            terms.payee == holder.account && !terms.is_self_payment() && self.archive().has_confirmed(id)
        });
        (Offset(holder.deposit.0 + received.map(|(_, it)| it.amount.0).sum::<u64>() + released.0), released)
    }

    /// The payments to others that the archive can prove neither confirmed nor dead.
    pub(super) fn archived_open(&self, account: &Account) -> Vec<PaymentId> {
        let (quorum, all) = (self.scenario.network.quorum(), self.stamped_of(account));
        let is_open =
            |it: &&Stamped| !it.to_self && !self.archive().has_confirmed(&it.id) && !it.is_dead(quorum, &all);
        all.iter().filter(is_open).map(|it| it.id).collect()
    }

    fn stamped_of(&self, account: &Account) -> Vec<Stamped> {
        let summary = |(id, it): (_, Endorsement)| {
            Stamped::new(id, &it.payment.terms, it.votes().map(|it| it.validator))
        };
        self.archived_payments(account).into_iter().map(summary).collect()
    }
}
