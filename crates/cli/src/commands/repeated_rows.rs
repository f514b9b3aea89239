//! Rows of a batch that a wallet takes for new bills, though they have a payment under another reference: one that a spreadsheet
//! has respelled, or one at which a copy of the file was cut short.

use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;

use tallyline_paperwork::{Batch, Transfer};
use tallyline_protocol::{PaymentId, Reference};
use tallyline_wallet::{Bill, Declined, Error, PaymentState, Wallet};

/// A copy is cut in one place, so only so many rows are searched for that.
const MOST_CUTS: usize = 16;

type Foreseen = Result<Option<(PaymentId, PaymentState)>, Declined>;
/// Why each such row is refused, by its place among those that were asked about.
type Repeats = BTreeMap<usize, String>;

/// [`Wallet::foresee`] for some of a batch's transfers, and which of those that it calls new are not.
pub async fn foresee(
    wallet: &Wallet,
    batch: &Batch,
    transfers: &[Transfer],
) -> Result<(Vec<Foreseen>, Repeats), Error> {
    let foreseen =
        wallet.foresee(&Vec::from_iter(transfers.iter().map(|it| renamed(it, it.reference)))).await?;
    let is_new = |at: usize| matches!(foreseen[at], Ok(None));
    let new = Vec::from_iter((0..transfers.len()).filter(|&at| is_new(at)));
    let mut repeats = respelled(wallet, batch, transfers, &new).await?;
    // A file and its short copy share every row before the cut.
    let after_known =
        Vec::from_iter(new.into_iter().filter(|&at| at == 0 || !is_new(at - 1)).take(MOST_CUTS));
    for at in after_known {
        let (transfer, own) = (&transfers[at], transfers[at].reference);
        let paid = match paid_shorter(wallet, batch, transfer)? {
            None => paid_longer(wallet, batch, transfer)?,
            shorter => shorter,
        };
        if let Some(other) = paid {
            repeats.entry(at).or_insert(format!(
                "the reference \"{own}\" starts like \"{other}\", which has a payment of this amount, so one of the two files may have been cut short; write that instead, or if it is new, put a word in front"
            ));
        }
    }
    Ok((foreseen, repeats))
}

/// The wallet would pay each of the `new` as it stands, so any other answer for a spelling comes from an earlier payment.
async fn respelled(
    wallet: &Wallet,
    batch: &Batch,
    transfers: &[Transfer],
    new: &[usize],
) -> Result<Repeats, Error> {
    /// A number has up to a thousand spellings, and each is held as a bill.
    const ROWS_AT_ONCE: usize = 256;
    // A payment that belongs to another row of the file is not this row's.
    let rows = LazyLock::new(|| {
        batch.transfers.iter().map(|it| (it.payee, it.reference.as_bytes())).collect::<HashSet<_>>()
    });
    let mut repeats = Repeats::new();
    for new in new.chunks(ROWS_AT_ONCE) {
        let others = |&at: &usize| {
            batch.other_spellings(&transfers[at]).into_iter().map(move |it| (at, renamed(&transfers[at], it)))
        };
        let (places, bills): (Vec<_>, Vec<_>) = new.iter().flat_map(others).unzip();
        for ((at, bill), foreseen) in places.into_iter().zip(&bills).zip(wallet.foresee(&bills).await?) {
            if !matches!(foreseen, Ok(None)) && !rows.contains(&(bill.payee, bill.reference.as_bytes())) {
                let (text, other) = (transfers[at].reference, bill.reference);
                let what = if text.as_bytes().iter().all(u8::is_ascii_digit) { "number" } else { "spelling" };
                repeats.entry(at).or_insert(format!(
                    "the reference \"{text}\" is a spreadsheet's {what} for \"{other}\", which has a payment; put that back, or if it is new, add a word"
                ));
            }
        }
    }
    Ok(repeats)
}

/// The reference under which a copy that was cut short has paid this transfer.
fn paid_shorter(wallet: &Wallet, batch: &Batch, transfer: &Transfer) -> Result<Option<Reference>, Error> {
    if !batch.can_be_cut() {
        return Ok(None);
    }
    let whole = transfer.reference.as_bytes();
    for start in (1..whole.len()).filter_map(|end| Reference::new(&whole[..end])) {
        let paid = |reference| wallet.payments_for(transfer.payee, reference);
        // `inv-1` is no stump of `inv-10` if `inv-2` was paid too.
        if paid(start)?.iter().any(|it| it.payment.terms.amount == transfer.amount)
            && next_in_series(start).map_or(Ok(Vec::new()), paid)?.is_empty()
            && !has_row(batch, transfer, start)
        {
            return Ok(Some(start));
        }
    }
    Ok(None)
}

/// The reference under which the whole file has paid this transfer. No index finds that, so it reads the wallet's whole history.
fn paid_longer(wallet: &Wallet, batch: &Batch, transfer: &Transfer) -> Result<Option<Reference>, Error> {
    if batch.perhaps_cut() != Some(transfer) {
        return Ok(None);
    }
    for earlier in wallet.history() {
        let (state, terms) = earlier.map(|it| (it.state, it.payment.terms))?;
        if state != PaymentState::Dead
            && (terms.payee, terms.amount) == (transfer.payee, transfer.amount)
            && terms.reference.as_bytes().starts_with(transfer.reference.as_bytes())
            && !has_row(batch, transfer, terms.reference)
        {
            return Ok(Some(terms.reference));
        }
    }
    Ok(None)
}

/// Such as `inv-08` for `inv-07`.
fn next_in_series(reference: Reference) -> Option<Reference> {
    let text = reference.as_text()?;
    let (stem, digits) = text.split_at(text.trim_end_matches(|it: char| it.is_ascii_digit()).len());
    let next = digits.parse::<u128>().ok()?.checked_add(1)?;
    Reference::new(format!("{stem}{next:0width$}", width = digits.len()).as_bytes())
}

fn has_row(batch: &Batch, like: &Transfer, reference: Reference) -> bool {
    batch.transfers.iter().any(|it| (it.payee, it.reference) == (like.payee, reference))
}

fn renamed(transfer: &Transfer, reference: Reference) -> Bill {
    Bill::new(transfer.payee, transfer.amount, reference)
}
