//! Comparing a batch's unpaid rows with the wallet's recent payments, by the rule of [`Repeats`].

use std::collections::{BTreeMap, BTreeSet};

use tallyline_paperwork::{Batch, Earlier, REPEAT_WINDOW, Repeats, Transfer, dates};
use tallyline_protocol::{MAX_ISSUED_AHEAD, PayBack, PaymentId, Terms, Timestamp};
use tallyline_wallet::{Error, PaymentState, Wallet};

pub struct Guard<'a> {
    wallet: &'a Wallet,
    batch: &'a Batch,
    /// The value of `--new-since`.
    new_since: Option<Timestamp>,
    /// What it has found so far, and how many of the wallet's entries it has read for that.
    found: Option<(Repeats<'a>, u64)>,
    /// The payments that had not ended when it read them.
    were_open: BTreeSet<PaymentId>,
}

impl<'a> Guard<'a> {
    pub fn new(wallet: &'a Wallet, batch: &'a Batch, new_since: Option<Timestamp>) -> Self {
        Self { wallet, batch, new_since, found: None, were_open: BTreeSet::new() }
    }

    /// Why each of these rows is refused, if it is. Rows are given by their places in the batch.
    pub async fn refusals(&mut self, places: &[usize]) -> Result<BTreeMap<usize, String>, Error> {
        if places.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (wallet, rows) = (self.wallet, &self.batch.transfers);
        // A payment that was dated before `--new-since` would not guard this file if it were made again.
        while let Some(since) = self.new_since.filter(|&since| wallet.date() < since) {
            let early_by = since.since(wallet.date());
            if early_by > MAX_ISSUED_AHEAD {
                let (since, now) = (dates::readable(since), dates::readable(wallet.date()));
                let why = format!(
                    "--new-since {since} is still to come, since it is {now}; give a time that has passed"
                );
                return Ok(places.iter().map(|&at| (at, why.clone())).collect());
            }
            tokio::time::sleep(early_by).await;
        }
        self.read_history().await?;
        let repeats = &self.found.as_ref().expect("it has been read").0;
        // Rows of one payee and amount share their payments, and are told from others by the first of those.
        let distinct = BTreeMap::from_iter(places.iter().filter_map(|&at| {
            let earlier = repeats.of(&rows[at]);
            Some((earlier.first()?.id, earlier))
        }));
        let (mut confirmed, mut open) = (BTreeSet::new(), BTreeSet::new());
        for &Earlier { id, .. } in distinct.values().copied().flatten() {
            match if self.were_open.contains(&id) {
                wallet.payment(id)?.state
            } else {
                PaymentState::Confirmed
            } {
                PaymentState::Confirmed => _ = confirmed.insert(id),
                PaymentState::Pending => _ = open.insert(id),
                PaymentState::Dead | PaymentState::Released => {}
            }
        }
        // A payment counts unless receipts show that all of it has gone back, so silent archives can only refuse a row.
        let kept = &confirmed - &wallet.returned(&confirmed).await?.0;
        let counts = |it: &&Earlier| kept.contains(&it.id) || open.contains(&it.id);
        let latest = BTreeMap::from_iter(distinct.iter().filter_map(|(&first, earlier)| {
            Some((first, earlier.iter().filter(counts).max_by_key(|it| it.issued_at)?))
        }));
        let Some(last) = latest.values().map(|it| it.issued_at).max() else { return Ok(BTreeMap::new()) };
        let way_on = dates::exact(Timestamp(last.0 + 1));
        let refusal = |&at: &usize| {
            let earlier = latest.get(&repeats.of(&rows[at]).first()?.id)?;
            Some((at, why(&rows[at], earlier, open.contains(&earlier.id), &way_on)))
        };
        Ok(places.iter().filter_map(refusal).collect())
    }

    async fn read_history(&mut self) -> Result<(), Error> {
        let by_default = || Timestamp(self.wallet.date().0.saturating_sub(REPEAT_WINDOW.as_micros() as u64));
        let since = self.new_since.unwrap_or_else(by_default);
        // The wallet's date goes back when it learns that the machine's clock is fast.
        self.found.take_if(|(repeats, _)| since < repeats.since());
        let (repeats, read) = self.found.get_or_insert_with(|| (Repeats::new(self.batch, since), 0));
        let entries = self.wallet.all_saved().await?;
        for outgoing in self.wallet.history_in(*read..entries) {
            let outgoing = outgoing?;
            let Terms { payee, amount, reference, issued_at, .. } = outgoing.payment.terms;
            if outgoing.state != PaymentState::Dead && PayBack::from_reference(&reference).is_none() {
                repeats.handle(Earlier { id: outgoing.id, payee, amount, reference, issued_at });
                self.were_open.extend(outgoing.state.is_open().then_some(outgoing.id));
            }
        }
        *read = entries;
        Ok(())
    }
}

fn why(row: &Transfer, earlier: &Earlier, is_open: bool, way_on: &str) -> String {
    let (state, date) =
        (if is_open { "is on its way" } else { "is final" }, dates::readable(earlier.issued_at));
    format!(
        "\"{}\" may repeat payment {} of {date}, for \"{}\", which has the same payee and amount and {state}. If it is the same bill, remove the row, or give it that reference. If every row like this is a new bill, add --new-since {way_on}",
        row.reference, earlier.id, earlier.reference
    )
}
