//! The books after damage to their latest writes.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount, BankIndex, NetworkId, PaymentId, PublicKey, Timestamp};
use tallyline_store::drill::{Snapshot, scratch};

use super::{Database, Position, Rota};
use crate::Error;
use crate::ledger::{Books, Changes, Credit, Ledger, Misdirected, News, Posting, Totals};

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

#[test]
fn pay_backs_that_never_finish_keep_no_other_from_its_turn() {
    let scratch = scratch();
    let books = Database::open(&scratch.path().join("books"), OWNER).unwrap();
    let owed = |(payer, number): (u8, u8)| Misdirected {
        payer: Account { bank: BankIndex(1), key: PublicKey([payer; 32]) },
        credit: credit(number),
        amount: Amount(1),
    };
    let misdirected = [(1, 1), (1, 2), (1, 3), (1, 4), (1, 5), (2, 6)].map(owed).into();
    books
        .write(&Changes { misdirected, ..Changes::default() }, Position { journal: None, feed: None })
        .unwrap();
    let mut rota = Rota::default();
    let rounds: Vec<Vec<_>> = (0..7)
        .map(|_| books.misdirected(&mut rota, 2).unwrap().iter().map(|it| it.credit.0.0).collect())
        .collect();
    assert_eq!(rounds, [&[1, 2][..], &[6], &[3, 4], &[6], &[5, 6], &[], &[1, 2]]);
}

#[test]
fn the_end_of_a_pay_back_is_news_for_the_journal() {
    let (scratch, sample) = (scratch(), Sample::new(1, 6));
    let books = Database::open(&scratch.path().join("books"), OWNER).unwrap();
    let write = |changes: &Changes| books.write(changes, Position { journal: None, feed: None }).unwrap();
    let [done, owed] =
        [1, 2].map(|it| Misdirected { payer: sample.account(1), credit: credit(it), amount: Amount(1) });
    let mut ledger = Ledger::new(&sample.network, sample.account(0), &books);
    ledger.handle_news(News::PaidBack(done)).unwrap();
    let (news, changes) = ledger.into_changes();
    assert_eq!(news, [News::PaidBack(done)]);
    // A rebuild may come to a debt and to its end in one write.
    write(&Changes { misdirected: [done, owed].into(), ..changes });
    assert_eq!(books.misdirected(&mut Rota::default(), 64).unwrap(), [owed]);
}
