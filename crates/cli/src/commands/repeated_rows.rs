//! Rows of a batch that a wallet takes for new bills, though they have a payment under another spelling of their reference.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use tallyline_paperwork::{Batch, Earlier, Likeness, Precedents, Transfer};
use tallyline_protocol::{PaymentId, Reference, Terms};
use tallyline_wallet::{Bill, Declined, Error, PaymentState, Wallet};
use tokio::sync::Mutex;

type Foreseen = Result<Option<(PaymentId, PaymentState)>, Declined>;
/// Why each such row is refused, by its place among those that were asked about.
type Repeats = BTreeMap<usize, String>;

/// The file in a wallet's folder that holds [`whole_rows_from`].
const WHOLE_ROWS_FROM: &str = "whole-rows-from";
/// A number has up to a thousand spellings, and each is held as a bill.
const ROWS_AT_ONCE: usize = 256;

/// How many entries the wallet had when it was first used by a release that pays no row which is cut short. The first call notes that.
pub fn whole_rows_from(folder: &Path, wallet: &Wallet) -> u64 {
    let (note, entries) = (folder.join(WHOLE_ROWS_FROM), wallet.saved_entries());
    fs::read_to_string(&note).ok().and_then(|it| it.strip_suffix('\n')?.parse().ok()).unwrap_or_else(|| {
        let _or_more_payments_are_doubted = fs::write(&note, format!("{entries}\n"));
        entries
    })
}

pub struct RepeatedRows<'a> {
    wallet: &'a Wallet,
    batch: &'a Batch,
    whole_rows_from: u64,
    /// With how many of the wallet's entries they have been shown.
    precedents: Mutex<(Precedents<'a>, u64)>,
}

impl<'a> RepeatedRows<'a> {
    pub fn new(folder: &Path, wallet: &'a Wallet, batch: &'a Batch) -> Self {
        let precedents = Mutex::new((Precedents::new(batch), 0));
        Self { wallet, batch, whole_rows_from: whole_rows_from(folder, wallet), precedents }
    }

    /// [`Wallet::foresee`] for some of the batch's transfers, and which of those that it calls new are not.
    pub async fn foresee(&self, transfers: &[Transfer]) -> Result<(Vec<Foreseen>, Repeats), Error> {
        let foreseen = self
            .wallet
            .foresee(&Vec::from_iter(transfers.iter().map(|it| renamed(it, it.reference))))
            .await?;
        let new = Vec::from_iter((0..transfers.len()).filter(|&at| matches!(foreseen[at], Ok(None))));
        let mut repeats = Repeats::new();
        for new in new.chunks(ROWS_AT_ONCE) {
            let others = self.other_references(transfers, new).await?;
            let bills = Vec::from_iter(others.iter().map(|&(at, other, _)| renamed(&transfers[at], other)));
            for ((at, other, likeness), answer) in others.into_iter().zip(self.wallet.foresee(&bills).await?)
            {
                // The wallet would pay the row as it stands, so any other answer comes from an earlier payment.
                let is_paid = match answer {
                    Ok(None) => false,
                    Err(Declined::LookAlike { .. }) => likeness != Likeness::Swapped,
                    _ => true,
                };
                // A payment that belongs to another row of the file is this row's only if the two are twins.
                if is_paid && !self.precedents.lock().await.0.has_row(transfers[at].payee, &other) {
                    repeats.entry(at).or_insert_with(|| why(transfers[at].reference, other, likeness));
                }
            }
        }
        let (precedents, _) = &*self.precedents.lock().await;
        for at in new {
            if let Some(twin) = precedents.twin(&transfers[at]) {
                repeats.entry(at).or_insert_with(|| why_twin(&transfers[at], twin, self.batch));
            }
        }
        Ok((foreseen, repeats))
    }

    async fn other_references(
        &self,
        transfers: &[Transfer],
        places: &[usize],
    ) -> Result<Vec<(usize, Reference, Likeness)>, Error> {
        let (precedents, shown) = &mut *self.precedents.lock().await;
        let entries = self.wallet.all_saved().await?;
        for outgoing in self.wallet.history_in(*shown..entries) {
            let outgoing = outgoing?;
            let Terms { payee, amount, reference, issued_at, .. } = outgoing.payment.terms;
            if !outgoing.payment.terms.is_self_payment() && outgoing.state != PaymentState::Dead {
                let may_be_cut = outgoing.is_adopted || outgoing.entry < self.whole_rows_from;
                precedents.handle(Earlier { payee, amount, reference, issued_at, may_be_cut });
            }
        }
        *shown = entries;
        let mut others = Vec::new();
        for &at in places {
            let (row, spellings) = (&transfers[at], self.batch.other_spellings(&transfers[at]));
            others.extend(spellings.into_iter().map(|it| (at, it, Likeness::of(&row.reference, &it))));
            others.extend(precedents.of(row).map(|(other, likeness)| (at, other, likeness)));
        }
        Ok(others)
    }
}

fn why(text: Reference, other: Reference, likeness: Likeness) -> String {
    if likeness == Likeness::Cut {
        return format!(
            "the reference \"{text}\" has a payment as \"{other}\", if that came from a copy of this file that was cut short; put that back, or if it is new, put a word before it"
        );
    }
    if likeness == Likeness::Alike {
        return format!(
            "the reference \"{text}\" may be another spelling of \"{other}\", which has a payment of this amount; put that back, or if it is new, put a word before it"
        );
    }
    let what = if text.as_bytes().iter().all(u8::is_ascii_digit) { "number" } else { "spelling" };
    format!(
        "the reference \"{text}\" is a spreadsheet's {what} for \"{other}\", which has a payment; put that back, or if it is new, add a word"
    )
}

fn why_twin(row: &Transfer, twin: &Transfer, batch: &Batch) -> String {
    let (text, other, place) = (row.reference, twin.reference, batch.place(twin));
    format!(
        "the reference \"{text}\" may be another spelling of \"{other}\" in {place}, which has the same payee and amount; remove one, or if it is another bill, put a word before it"
    )
}

fn renamed(transfer: &Transfer, reference: Reference) -> Bill {
    Bill::new(transfer.payee, transfer.amount, reference)
}
