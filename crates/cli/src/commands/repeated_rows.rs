//! Rows of a batch that a wallet takes for new bills, though they have a payment under another spelling of their reference.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::LazyLock;

use tallyline_paperwork::{Batch, Transfer, may_have_lost_letters, outline, outlines};
use tallyline_protocol::{PaymentId, Reference};
use tallyline_wallet::{Bill, Declined, Error, PaymentState, Wallet};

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
    let new = Vec::from_iter((0..transfers.len()).filter(|&at| matches!(foreseen[at], Ok(None))));
    let mut paid = respelled(wallet, batch, transfers, &new).await?;
    paid.extend(with_all_letters(wallet, transfers, &new)?);
    // A payment that belongs to another row of the file is not this row's.
    let rows = LazyLock::new(|| {
        batch.transfers.iter().map(|it| (it.payee, it.reference.as_bytes())).collect::<HashSet<_>>()
    });
    let mut repeats = Repeats::new();
    for (at, other) in paid {
        if !rows.contains(&(transfers[at].payee, other.as_bytes())) {
            let text = transfers[at].reference;
            let what = if text.as_bytes().iter().all(u8::is_ascii_digit) { "number" } else { "spelling" };
            repeats.entry(at).or_insert(format!(
                "the reference \"{text}\" is a spreadsheet's {what} for \"{other}\", which has a payment; put that back, or if it is new, add a word"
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
) -> Result<Vec<(usize, Reference)>, Error> {
    /// A number has up to a thousand spellings, and each is held as a bill.
    const ROWS_AT_ONCE: usize = 256;
    let mut paid = Vec::new();
    for new in new.chunks(ROWS_AT_ONCE) {
        let others = |&at: &usize| batch.other_spellings(&transfers[at]).into_iter().map(move |it| (at, it));
        let others = Vec::from_iter(new.iter().flat_map(others));
        let bills = Vec::from_iter(others.iter().map(|&(at, it)| renamed(&transfers[at], it)));
        let answers = others.into_iter().zip(wallet.foresee(&bills).await?);
        paid.extend(answers.filter(|(_, foreseen)| !matches!(foreseen, Ok(None))).map(|(other, _)| other));
    }
    Ok(paid)
}

/// Nothing says which letter a `?` was, so if one of the `new` has that mark, this reads the wallet's whole history.
fn with_all_letters(
    wallet: &Wallet,
    transfers: &[Transfer],
    new: &[usize],
) -> Result<Vec<(usize, Reference)>, Error> {
    let (mut marked, mut paid) = (HashMap::<_, Vec<usize>>::default(), Vec::new());
    for &at in new {
        if let Some(text) = transfers[at].reference.as_text().filter(|it| may_have_lost_letters(it)) {
            marked.entry((transfers[at].payee, outline(text))).or_default().push(at);
        }
    }
    if !marked.is_empty() {
        for earlier in wallet.history() {
            let (state, terms) = earlier.map(|it| (it.state, it.payment.terms))?;
            let text = terms.reference.as_text().filter(|_| state != PaymentState::Dead);
            let rows = text.into_iter().flat_map(outlines).filter_map(|it| marked.get(&(terms.payee, it)));
            let others = rows.flatten().filter(|&&at| transfers[at].reference != terms.reference);
            paid.extend(others.map(|&at| (at, terms.reference)));
        }
    }
    Ok(paid)
}

fn renamed(transfer: &Transfer, reference: Reference) -> Bill {
    Bill::new(transfer.payee, transfer.amount, reference)
}
