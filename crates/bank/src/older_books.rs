//! Adding the rows that books of an older release lack: from the journal, and from elsewhere where that has lost a record.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::try_join_all;
use tallyline_protocol::{Amount, Format, Payment, PaymentId, PublicKey, Reference, wire};
use tallyline_service::Shutdown;
use tallyline_service::api::archive::PaymentStatus;
use tallyline_service::api::client::CallError;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::Result;
use crate::api::lines::{self, Line};
use crate::bank::Bank;
use crate::books::{Books, Fact, Key, Made, Posting, Rows, Table, decode};
use crate::disk::{Database, JournalReader};

const PATIENCE: Duration = Duration::from_secs(3);
/// The pause between two searches doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// Says which rows the books have. It rises whenever a release adds a kind.
const NEWEST_ROWS: [u8; 1] = [2];

type Spelling = (PublicKey, Amount, Reference);

/// Adds, once, what the journal can give. Says whether it came to the end.
pub fn add_newer_rows(
    books: &mut Books<Database>,
    journal: &JournalReader,
    shutdown: &Shutdown,
) -> Result<bool> {
    let (done, put_off) = (Key::note("appearances and old dates"), Key::note("entries without newer rows"));
    let (all, earlier): (_, Vec<u64>) = match books.rows().get(&done)? {
        Some(rows) if rows == NEWEST_ROWS => {
            (0..0, books.rows().get(&put_off)?.map_or(Ok(Vec::new()), |it| decode(&it))?)
        }
        _ => (0..books.rows().place.entries, Vec::new()),
    };
    let mut unread = Vec::new();
    for entries in all.chain(earlier) {
        if shutdown.is_triggered() {
            return Ok(false);
        }
        match journal.read_unless_lost(entries)? {
            // A bank goes on from its books without such a record, and the scrubber raises the alarm. Each start tries it again.
            None => unread.push(entries),
            Some(facts) => books.add_newer_rows(&facts)?,
        }
        books.rows().checkpoint_if_due()?;
    }
    books.rows().set(put_off, Some(&wire::encode(&unread)));
    books.rows().set(done, Some(&NEWEST_ROWS));
    Ok(unread.is_empty() || books.knows_its_unspelled()? || do_without_records(books, journal, shutdown)?)
}

/// The books' own rows give the dates that lost records had, and show which names those had. Says whether it came to the end.
fn do_without_records(
    books: &mut Books<Database>,
    journal: &JournalReader,
    shutdown: &Shutdown,
) -> Result<bool> {
    let (saved, mut names) = (books.rows().snapshot()?, HashMap::<Key, Made>::default());
    for row in saved.rows(Table::Postings).chain(saved.rows(Table::Named)) {
        if shutdown.is_triggered() {
            return Ok(false);
        }
        let (key, value) = row?;
        if key.table == Table::Postings {
            if let posting @ Posting { format: Format::One, .. } = decode(&value)? {
                let (issued_at, id) = key.date_and_id();
                books.note_date(issued_at, &id, &posting);
                books.rows().checkpoint_if_due()?;
            }
        } else if !value.is_empty() {
            names.insert(key, decode(&value)?);
        }
    }
    for entries in 0..books.rows().place.entries {
        if shutdown.is_triggered() {
            return Ok(false);
        }
        let facts = journal.read_unless_lost(entries)?.unwrap_or_default();
        for (account, movement, name, _) in facts.iter().filter_map(|fact| books.movement_in(fact)) {
            names.remove(&Key::named(&account, movement, name.as_bytes()));
        }
    }
    books.handle_unspelled(names);
    Ok(true)
}

/// Seeks the names that only lost records had, in the file of opening orders and at the archives. It runs until the bank stops.
pub async fn spell_names(
    bank: Arc<Bank>,
    http: reqwest::Client,
    orders: Option<PathBuf>,
) -> Result<Infallible> {
    let mut pause = PAUSES[0];
    loop {
        let wanted = BTreeSet::from_iter(bank.with(|writer| Ok(writer.teller.books.unspelled())).await?);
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
            searches.push(async { take(at_archive(&bank, &http, &archive.http, &ids).await) });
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

async fn at_archive(bank: &Bank, http: &reqwest::Client, archive: &str, ids: &[PaymentId]) -> Vec<Spelling> {
    let mut names = Vec::new();
    for id in ids {
        match bank
            .passes
            .call::<PaymentStatus>(http.get(format!("{archive}/v1/payments/{id}")), PATIENCE)
            .await
        {
            Ok(status) => {
                let Ok(Payment { terms, .. }) = wire::decode(&status.payment.0) else { break };
                names.extend([terms.payer, terms.payee].map(|it| (it.key, terms.amount, terms.reference)));
            }
            Err(CallError::Refused(_)) => {}
            Err(_) => break,
        }
    }
    names
}
