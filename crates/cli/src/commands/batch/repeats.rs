//! Comparing a batch's rows with the wallet's payments: an unpaid row by the rule of [`Repeats`], and a paid one by its dates.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_paperwork::{Batch, Earlier, Likeness, Repeats, Transfer, dates};
use tallyline_protocol::{MAX_ISSUED_AHEAD, PayBack, PaymentId, Terms, Timestamp};
use tallyline_wallet::{Error, Foreseen, PaymentState, Wallet};

pub struct Guard<'a> {
    wallet: &'a Wallet,
    batch: &'a Batch,
    /// The value of `--new-since`.
    new_since: Option<Timestamp>,
    found: Option<Found<'a>>,
    /// The payments that had not ended when it read them.
    were_open: BTreeSet<PaymentId>,
}

struct Found<'a> {
    repeats: Repeats<'a>,
    /// The wallet's date, from which it counted back.
    date: Timestamp,
    /// How many of the wallet's entries it has read.
    entries: u64,
}

impl<'a> Guard<'a> {
    pub fn new(wallet: &'a Wallet, batch: &'a Batch, new_since: Option<Timestamp>) -> Self {
        Self { wallet, batch, new_since, found: None, were_open: BTreeSet::new() }
    }

    /// The earliest date of a payment for this row. `--new-since` says when a file that has been made again was first made.
    fn not_before(&self, row: &Transfer) -> Timestamp {
        self.new_since.map_or(row.not_before, |since| since.min(row.not_before))
    }

    /// Why each of these rows is refused, if the payment with its payee and reference is older than the row can be.
    pub fn too_old(&self, paid: impl Iterator<Item = (usize, Foreseen)>) -> BTreeMap<usize, String> {
        let rows = &self.batch.transfers;
        let older = Vec::from_iter(paid.filter(|(at, it)| it.issued_at < self.not_before(&rows[*at])));
        let way_on = dates::exact(older.iter().map(|(_, it)| it.issued_at).min().unwrap_or_default());
        let why = |&(at, Foreseen { id, issued_at, .. }): &(usize, Foreseen)| {
            let (reference, date) = (rows[at].reference, dates::readable(issued_at));
            (
                at,
                format!(
                    "\"{reference}\" already names payment {id} of {date}, from before this file was made or was due. If it is a new bill, give it a new reference. If every row like this is the same bill, add --new-since {way_on}"
                ),
            )
        };
        older.iter().map(why).collect()
    }

    /// Why each of these unpaid rows is refused, if it is. Rows are given by their places in the batch.
    pub async fn refusals(&mut self, places: &[usize]) -> Result<BTreeMap<usize, String>, Error> {
        let (wallet, rows) = (self.wallet, &self.batch.transfers);
        // A payment that was dated earlier would neither guard this file if it were made again, nor count as its row's.
        let Some(since) = places.iter().map(|&at| self.new_since.unwrap_or(rows[at].not_before)).max() else {
            return Ok(BTreeMap::new());
        };
        while wallet.date() < since {
            let early_by = since.since(wallet.date());
            if early_by > MAX_ISSUED_AHEAD {
                let (since, now) = (dates::readable(since), dates::readable(wallet.date()));
                let why = format!(
                    "the file is new since {since}, which is still to come, since it is {now}; wait, or give --new-since a time that has passed"
                );
                return Ok(places.iter().map(|&at| (at, why.clone())).collect());
            }
            tokio::time::sleep(early_by).await;
        }
        self.read_history().await?;
        let repeats = &self.found.as_ref().expect("it has been read").repeats;
        if repeats.find(places, |_| true).is_empty() {
            return Ok(BTreeMap::new());
        }
        let (mut confirmed, mut open) = (BTreeSet::new(), BTreeSet::new());
        for &Earlier { id, .. } in repeats.strays() {
            let was_open = self.were_open.contains(&id);
            match if was_open { wallet.payment(id)?.state } else { PaymentState::Confirmed } {
                PaymentState::Confirmed => _ = confirmed.insert(id),
                PaymentState::Pending => _ = open.insert(id),
                PaymentState::Dead | PaymentState::Released => {}
            }
        }
        // A payment counts unless receipts show that all of it has gone back, so silent archives can only refuse a row.
        let kept = &confirmed - &wallet.returned(&confirmed).await?.0;
        let found = repeats.find(places, |it| kept.contains(&it.id) || open.contains(&it.id));
        let last = found.values().map(|(_, it)| it.issued_at).max().unwrap_or_default();
        let way_on = dates::exact(Timestamp(last.0 + 1));
        let refusal = |(at, (likeness, earlier)): (usize, (Likeness, &Earlier))| {
            (at, why(&rows[at], likeness, earlier, open.contains(&earlier.id), &way_on))
        };
        Ok(found.into_iter().map(refusal).collect())
    }

    async fn read_history(&mut self) -> Result<(), Error> {
        let date = self.wallet.date();
        // The wallet's date goes back when it learns that the machine's clock is fast.
        self.found.take_if(|found| date < found.date);
        let begin = || Found { repeats: Repeats::new(self.batch, date, self.new_since), date, entries: 0 };
        let (found, entries) = (self.found.get_or_insert_with(begin), self.wallet.all_saved().await?);
        for outgoing in self.wallet.history_in(found.entries..entries) {
            let outgoing = outgoing?;
            let Terms { payee, amount, reference, issued_at, .. } = outgoing.payment.terms;
            if outgoing.state != PaymentState::Dead && PayBack::from_reference(&reference).is_none() {
                found.repeats.handle(Earlier { id: outgoing.id, payee, amount, reference, issued_at });
                self.were_open.extend(outgoing.state.is_open().then_some(outgoing.id));
            }
        }
        found.entries = entries;
        Ok(())
    }
}

fn why(row: &Transfer, likeness: Likeness, earlier: &Earlier, is_open: bool, way_on: &str) -> String {
    let Earlier { id, payee, reference, issued_at, .. } = *earlier;
    let (state, date) = (if is_open { "is on its way" } else { "is final" }, dates::readable(issued_at));
    let (alike, mend) = match likeness {
        Likeness::Reference => (
            format!("has the same amount, went to {payee}, which the directory may have had for this IBAN,"),
            "run the file with the directory that it had then",
        ),
        Likeness::Amount => ("has the same payee and amount".to_owned(), "give it that reference"),
        Likeness::Payee => (
            "has the same payee, as recent payments do for others of these rows,".to_owned(),
            "pay only the difference, by itself",
        ),
    };
    format!(
        "\"{}\" may repeat payment {id} of {date}, for \"{reference}\", which {alike} and {state}. If it is the same bill, remove the row, or {mend}. If every row like this is a new bill, add --new-since {way_on}",
        row.reference
    )
}
