//! The books after damage to their latest writes.

use tallyline_protocol::{BankIndex, NetworkId, PaymentId, PublicKey, Timestamp};
use tallyline_store::drill::{Snapshot, scratch};

use super::{Database, Position};
use crate::Error;
use crate::ledger::{Books, Changes, Credit, Posting, Totals};

const ACCOUNT: PublicKey = PublicKey([1; 32]);
const OWNER: (NetworkId, BankIndex) = (NetworkId([3; 32]), BankIndex(0));
const FEED: &str = "feed";
const CREDITS: u8 = 4;

fn credit(number: u8) -> Credit {
    (Timestamp(number.into()), PaymentId([number; 32]))
}

/// The sum, how many credits are named, and the cursor.
fn read(books: &Database) -> Result<(u128, usize, Option<String>), Error> {
    let named: Vec<_> = (1..=CREDITS).map(|it| books.posting(&credit(it))).collect::<Result<_, _>>()?;
    let named = named.into_iter().flatten().count();
    Ok((books.totals(&ACCOUNT)?.received, named, books.cursor(FEED)?))
}

#[test]
fn damaged_books_are_refused_or_show_every_credit_once() {
    let scratch = scratch();
    let folder = scratch.path().join("books");
    let books = Database::open(&folder, OWNER).unwrap();
    for number in 1..=CREDITS {
        let mut changes = Changes::default();
        changes.credits.insert(credit(number), (ACCOUNT, Posting::Credited));
        changes.totals.insert(ACCOUNT, Totals { received: number.into(), ..Totals::default() });
        books.write(&changes, Position { journal: None, feed: Some((FEED, &number.to_string())) }).unwrap();
    }
    let truth = read(&books).unwrap();
    drop(books);

    let files = Snapshot::take(&folder);
    let damage = [files.flips(|_| true), files.losses()].concat();
    let shown = damage.iter().filter_map(|&damage| {
        files.restore(&[damage]);
        Some((damage, Database::open(&folder, OWNER).and_then(|books| read(&books)).ok()?))
    });
    let wrong: Vec<_> = shown.filter(|(_, shown)| *shown != truth).collect();
    assert!(wrong.is_empty(), "{} of {}: {wrong:?}", wrong.len(), damage.len());
    files.restore(&[]);
    assert_eq!(read(&Database::open(&folder, OWNER).unwrap()).unwrap(), truth);
}
