//! Adding the rows that books of an older release lack, from the journal. Where that has lost a record, the names in it are
//! [sought elsewhere](crate::lost_names).

use foldhash::HashMap;
use tallyline_protocol::{Format, wire};
use tallyline_service::Shutdown;

use crate::Result;
use crate::books::{Books, Key, Made, Posting, Rows, Table, decode};
use crate::disk::{Database, JournalReader};

/// Says which rows the books have. It rises whenever a release adds a kind.
const NEWEST_ROWS: [u8; 1] = [2];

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
