//! Which of a wallet's payments have gone back, for a caller that would otherwise report them as paid.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use tallyline_poll::Basis;
use tallyline_protocol::{MAX_LIFETIME, PaymentId, Timestamp};

use super::Wallet;
use crate::Error;
use crate::history::Return;

const ASKED_AT_ONCE: usize = 8;

impl Wallet {
    /// Those of its confirmed payments `ids` that verified receipts show to have been paid back in full. Without a [`Basis`],
    /// some may be missing.
    pub async fn returned(
        &self,
        ids: &BTreeSet<PaymentId>,
    ) -> Result<(BTreeSet<PaymentId>, Option<Basis>), Error> {
        let inquirer = &self.shared.inquirer;
        if let basis @ Some(_) = Basis::without_archives(&inquirer.archives()) {
            return Ok((BTreeSet::new(), basis));
        }
        // A question for each of a million payments would take hours, so the account's incoming list says which are worth one.
        let (listed, mut basis) =
            inquirer.listed_incoming(self.account(), self.earliest_pay_back(ids).await?, usize::MAX).await;
        let originals = listed.into_iter().filter_map(|it| it.pays_back).filter(|id| ids.contains(id));
        let ask = async |id| Ok::<_, Error>((id, inquirer.returned(&self.payment(id)?.payment.terms).await));
        let mut answers = stream::iter(BTreeSet::from_iter(originals)).map(ask).buffered(ASKED_AT_ONCE);
        let mut returned = BTreeSet::new();
        while let Some((id, answer)) = answers.next().await.transpose()? {
            match answer {
                Some(Return::Whole) => _ = returned.insert(id),
                Some(Return::NotWhole(_)) => {}
                None => basis = None,
            }
        }
        Ok((returned, basis))
    }

    /// No pay-back of these payments is dated earlier, even by a slow clock.
    async fn earliest_pay_back(&self, ids: &BTreeSet<PaymentId>) -> Result<Timestamp, Error> {
        let newest_first = self.history_in(0..self.all_saved().await?).rev();
        let mut earliest = None;
        for outgoing in
            newest_first.filter(|it| !it.as_ref().is_ok_and(|it| !ids.contains(&it.id))).take(ids.len())
        {
            let issued_at = outgoing?.payment.terms.issued_at;
            earliest = Some(issued_at.min(earliest.unwrap_or(issued_at)));
        }
        Ok(Timestamp(earliest.unwrap_or_default().0.saturating_sub(2 * MAX_LIFETIME.as_micros() as u64)))
    }
}
