//! Finding the references that [older books](crate::older_books) lack, and whose records the journal has lost: the names of deposits and
//! withdrawals, and which payments were refunds.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tallyline_api::archive::PaymentStatus;
use tallyline_protocol::{Amount, Payment, PaymentId, PublicKey, Reference, Terms, wire};
use tallyline_service::client::CallError;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::Result;
use crate::bank::Bank;
use crate::books::Fact;
use crate::lines::{self, Line};
use crate::writer::Writer;

const PATIENCE: Duration = Duration::from_secs(3);
/// The pause between two searches doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

type Spelling = (PublicKey, Amount, Reference);

/// Seeks what only lost records had, in the file of opening orders and at the archives. It runs until the bank stops.
pub async fn seek(bank: Arc<Bank>, http: reqwest::Client, orders: Option<PathBuf>) -> Result<Infallible> {
    let mut pause = PAUSES[0];
    loop {
        let lacking = |writer: &mut Writer| {
            let books = &writer.teller.books;
            let unread = books.unread()?.unwrap_or_default().into_keys().map(Some);
            Ok(BTreeSet::from_iter(unread.chain(books.unspelled())))
        };
        let wanted = bank.with(lacking).await?;
        if wanted.is_empty() {
            return std::future::pending().await;
        }
        let take = |names: Vec<Spelling>| {
            bank.tell(move |writer| {
                writer.teller.books.handle_spellings(&names);
                Ok(())
            })
        };
        if let Some(file) = orders.as_ref().filter(|_| wanted.contains(&None)) {
            take(in_opening_orders(&bank, file).await)?;
        }
        let (network, ids) = (bank.amendments.network(), Vec::from_iter(wanted.into_iter().flatten()));
        let mut searches = Vec::new();
        for archive in &network.file().archives {
            searches.push(async {
                let (found, network) = (at_archive(&bank, &http, &archive.http, &ids).await, network.clone());
                let names = |terms: &Terms| {
                    [terms.payer, terms.payee].map(|it| (it.key, terms.amount, terms.reference))
                };
                take(found.iter().flat_map(names).collect())?;
                bank.tell(move |writer| writer.teller.books.handle_found(&network, &found))
            });
        }
        try_join_all(searches).await?;
        tokio::time::sleep(pause).await;
        pause = PAUSES[1].min(2 * pause);
    }
}

async fn in_opening_orders(bank: &Bank, file: &Path) -> Vec<Spelling> {
    let Ok(file) = tokio::fs::File::open(file).await else { return Vec::new() };
    let (mut texts, mut names) = (BufReader::with_capacity(1 << 20, file).split(b'\n'), Vec::new());
    while let Ok(Some(text)) = texts.next_segment().await {
        if let Some(Ok(Line::Carried(fact))) = lines::parse(bank.index, &text)
            && let Fact::DepositedBefore(account, name, amount) = *fact
        {
            names.extend(Reference::new(name.as_bytes()).map(|name| (account, amount, name)));
        }
    }
    names
}

async fn at_archive(bank: &Bank, http: &reqwest::Client, archive: &str, ids: &[PaymentId]) -> Vec<Terms> {
    let mut found = Vec::new();
    for id in ids {
        match bank
            .passes
            .call::<PaymentStatus>(http.get(format!("{archive}/v1/payments/{id}")), PATIENCE)
            .await
        {
            Ok(status) => {
                let Ok(Payment { terms, .. }) = wire::decode(&status.payment.0) else { break };
                found.push(terms);
            }
            Err(CallError::Refused(_)) => {}
            Err(_) => break,
        }
    }
    found
}
