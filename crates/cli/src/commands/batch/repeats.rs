//! Comparing a batch's rows with the wallet's payments: an unpaid row by the rule of [`Repeats`], and a paid one by that of [`Sightings`].

use std::collections::{BTreeMap, BTreeSet};

use tallyline_paperwork::{Batch, Earlier, Likeness, Repeats, Transfer, amounts, dates};
use tallyline_protocol::{MAX_ISSUED_AHEAD, PayBack, PaymentId, Terms, Timestamp};
use tallyline_wallet::{Error, Foreseen, PaymentState, Wallet};

use super::sightings::Sightings;

pub struct Guard<'a> {
    wallet: &'a Wallet,
    batch: &'a Batch,
    /// The value of `--new-since`.
    new_since: Option<Timestamp>,
    sightings: Sightings<'a>,
    /// What `--same-bills` must be for this file, and whether it is.
    code: String,
    are_same_bills: bool,
    /// For each row, the date of the payment that counts for it.
    paid_at: Vec<Option<Timestamp>>,
    /// What the user can do about the rows that were refused as unpaid, and about those that were as paid.
    advice: [Vec<String>; 2],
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
    pub fn new(
        wallet: &'a Wallet,
        batch: &'a Batch,
        sightings: Sightings<'a>,
        new_since: Option<Timestamp>,
        code: String,
        same_bills: Option<&str>,
    ) -> Self {
        Self {
            wallet,
            batch,
            new_since,
            sightings,
            are_same_bills: same_bills == Some(&code),
            code,
            paid_at: vec![None; batch.transfers.len()],
            advice: Default::default(),
            found: None,
            were_open: BTreeSet::new(),
        }
    }

    /// Call it once the file has passed, before anything is signed.
    pub fn note(&mut self) -> std::io::Result<()> {
        self.sightings.note(self.wallet.date(), |at| self.paid_at[at])
    }

    /// The lines that end a refusal of the whole file.
    pub fn advice(&self) -> impl Iterator<Item = &String> {
        self.advice.iter().flatten()
    }

    pub fn forget_advice(&mut self) {
        self.advice = Default::default();
    }

    /// Why each of these rows is refused, if the payment with its payee and reference is not known to be this file's.
    pub fn too_old(&mut self, paid: impl Iterator<Item = (usize, Foreseen)>) -> BTreeMap<usize, String> {
        let mut refusals = BTreeMap::new();
        for (at, Foreseen { id, issued_at, .. }) in paid {
            if self.are_same_bills || self.sightings.is_own(at, issued_at) {
                self.paid_at[at] = Some(issued_at);
                continue;
            }
            let (reference, date) = (self.batch.transfers[at].reference, dates::readable(issued_at));
            let why = format!(
                "\"{reference}\" already names payment {id} of {date}, which seems to be from before this file was made or was due"
            );
            refusals.insert(at, why);
        }
        self.advice[1] = Vec::from_iter((!refusals.is_empty()).then(|| format!(
            "If a row that already names a payment is a new bill, give it a new reference. If each is the bill that was paid then, add --same-bills {}",
            self.code
        )));
        refusals
    }

    /// Why each of these unpaid rows is refused, if it is. Rows are given by their places in the batch.
    pub async fn refusals(&mut self, places: &[usize]) -> Result<BTreeMap<usize, String>, Error> {
        let (wallet, rows) = (self.wallet, &self.batch.transfers);
        if places.is_empty() {
            return Ok(BTreeMap::new());
        }
        // A payment that was dated earlier would not guard this file if it were made again.
        let since = self.new_since.unwrap_or_default();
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
        let counts = |it: &Earlier| kept.contains(&it.id) || open.contains(&it.id);
        let found = repeats.find(places, counts);
        let named = BTreeSet::from_iter(found.values().map(|(_, it)| it.id));
        // A time that is advised for one row excuses the payments to every refused row's payee, once that row is mended.
        let is_advised = found.values().any(|(likeness, _)| *likeness != Likeness::Reference);
        let payees = BTreeSet::from_iter(found.keys().filter(|_| is_advised).map(|&at| rows[at].payee));
        let excused =
            Vec::from_iter(payees.iter().flat_map(|&it| repeats.recent_to(it)).filter(|it| counts(it)));
        let also = |&&Earlier { id, payee, amount, reference, issued_at }: &&Earlier| {
            let (amount, date) =
                (amounts::readable(wallet.network().currency(), amount.0.into()), dates::readable(issued_at));
            format!("{payee} also got {amount} for \"{reference}\", by payment {id} of {date}")
        };
        let way_on = excused.iter().map(|it| it.issued_at.max(since)).max().map(|last| {
            let time = dates::exact(Timestamp(last.0 + 1));
            format!(
                "If no row is the same bill as any of these payments to its payee, add --new-since {time}"
            )
        });
        self.advice[0] =
            excused.iter().filter(|it| !named.contains(&it.id)).map(also).chain(way_on).collect();
        let refusal = |(at, (likeness, earlier)): (usize, (Likeness, &Earlier))| {
            (at, why(&rows[at], likeness, earlier, open.contains(&earlier.id)))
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
                let earlier = Earlier { id: outgoing.id, payee, amount, reference, issued_at };
                found.repeats.handle(earlier, self.sightings.is_carried(payee, &reference));
                self.were_open.extend(outgoing.state.is_open().then_some(outgoing.id));
            }
        }
        found.entries = entries;
        Ok(())
    }
}

fn why(row: &Transfer, likeness: Likeness, earlier: &Earlier, is_open: bool) -> String {
    let Earlier { id, payee, reference, issued_at, .. } = *earlier;
    let (state, date) = (if is_open { "is on its way" } else { "is final" }, dates::readable(issued_at));
    let (alike, mend) = match likeness {
        Likeness::Reference => (
            format!("has the same amount, went to {payee}, which the directory may have had for this IBAN,"),
            "run the file with the directory that it had then. If it is another bill, give it another reference",
        ),
        Likeness::Amount => ("has the same payee and amount".to_owned(), "give it that reference"),
        Likeness::Payee => (
            "has the same payee, as recent payments do for others of these rows,".to_owned(),
            "pay only the difference, by itself",
        ),
    };
    format!(
        "\"{}\" may repeat payment {id} of {date}, for \"{reference}\", which {alike} and {state}. If it is the same bill, remove the row, or {mend}",
        row.reference
    )
}
