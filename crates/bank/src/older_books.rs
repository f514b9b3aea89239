//! Adding the rows that books of an older release lack, from the journal. Where that has lost a record, the names and refunds
//! in it are [sought elsewhere](crate::lost_references).

use foldhash::HashMap;
use tallyline_protocol::{Format, PaymentId, wire};
use tallyline_service::Shutdown;

use crate::books::{Books, Fact, Key, Made, Posting, Rows, Table, Unread, decode};
use crate::disk::{Database, JournalReader};
use crate::{Error, Result};

/// Says which rows the books have. It rises whenever a release adds a kind.
const NEWEST_ROWS: [u8; 1] = [2];
const MINUTE_MICROS: u64 = 60_000_000;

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
    if unread.is_empty() {
        return Ok(true);
    }
    Ok((books.knows_its_unspelled()? || do_without_records(books, journal, shutdown)?)
        && (books.unread()?.is_some() || find_unread(books, journal, shutdown)?))
}

/// Finds the payments between customers that are in the books, and in no record that can be read. Says whether it came to the end.
///
/// The ids of all payments would not fit in memory. So it first counts those of each minute, and then reads the minutes that lack any.
fn find_unread(books: &mut Books<Database>, journal: &JournalReader, shutdown: &Shutdown) -> Result<bool> {
    let (saved, entries) = (books.rows().snapshot()?, books.rows().place.entries);
    let may_be_a_refund = |it: &Posting| {
        it.format == Format::Two
            && it.payer != it.payee
            && !it.payer.is_the_banks()
            && !it.payee.is_the_banks()
    };
    // Each is given the minute of its date, and whether it is from the books. Those come first.
    let each_payment = |take: &mut dyn FnMut(u64, PaymentId, Posting, bool)| {
        for row in saved.rows(Table::Postings).take_while(|_| !shutdown.is_triggered()) {
            let (key, value) = row?;
            let ((issued_at, id), posting) = (key.date_and_id(), decode(&value)?);
            if may_be_a_refund(&posting) {
                take(issued_at.0 / MINUTE_MICROS, id, posting, true);
            }
        }
        for number in (0..entries).take_while(|_| !shutdown.is_triggered()) {
            for fact in journal.read_unless_lost(number)?.unwrap_or_default() {
                if let Fact::Confirmed(entry) = &fact
                    && may_be_a_refund(&entry.into())
                {
                    take(entry.issued_at.0 / MINUTE_MICROS, entry.id, entry.into(), false);
                }
            }
        }
        Ok::<_, Error>(())
    };
    let (mut lacking, mut unread) = (HashMap::<u64, i64>::default(), Unread::new());
    each_payment(&mut |minute, _, _, is_booked| {
        *lacking.entry(minute).or_default() += if is_booked { 1 } else { -1 };
    })?;
    each_payment(&mut |minute, id, posting, is_booked| {
        if !is_booked {
            unread.remove(&id);
        } else if lacking.get(&minute) != Some(&0) {
            unread.insert(id, (posting.payer, posting.payee));
        }
    })?;
    if shutdown.is_triggered() {
        return Ok(false);
    }
    books.handle_unread(&unread);
    Ok(true)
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
