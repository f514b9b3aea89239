//! The books' rows across checkpoints, and after damage.

use proptest::prelude::*;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Amount, BankIndex, Format, NetworkId, Offset, PaymentId, Range, Reference, wire,
};
use tallyline_service::Shutdown;
use tallyline_store::drill::{Snapshot, scratch};

use super::Database;
use crate::Result;
use crate::books::{Books, Entry, Fact, Key, Memory, Movement, OPENING, Rows, Standing, Table};
use crate::writer::replay;

fn open(folder: &std::path::Path) -> Result<Database> {
    Database::open(folder, (NetworkId([3; 32]), BankIndex(0)), Default::default(), &Default::default())
}

fn key(number: u8) -> Key {
    [Table::Postings, Table::Edges][usize::from(number / 16)].key(&[&[number]])
}

#[test]
fn damaged_books_are_refused_or_show_every_row() {
    let scratch = scratch();
    let (folder, numbers) = (scratch.path().join("books"), [1, 2, 20, 21]);
    let read = |books: Database| numbers.iter().map(|&it| books.get(&key(it))).collect::<Result<Vec<_>>>();
    let mut books = open(&folder).unwrap();
    for number in numbers {
        books.set(key(number), Some(&[number]));
        books.checkpoint().unwrap();
    }
    let (truth, files) = (read(books).unwrap(), Snapshot::take(&folder));
    for damage in [files.flips(|_| true), files.losses()].concat() {
        files.restore(&[damage]);
        assert!(open(&folder).and_then(read).ok().is_none_or(|shown| shown == truth), "{damage:?}");
    }
    files.restore(&[]);
    assert_eq!(open(&folder).and_then(read).unwrap(), truth);
}

#[test]
fn every_account_is_found_again_whether_or_not_it_was_opened() {
    let scratch = scratch();
    let (folder, mut rows) = (scratch.path().join("books"), Vec::new());
    for (first, rest, was_opened) in
        (0..=u8::MAX).flat_map(|it| [(it, 0, true), (it, 7, false), (it, 0xff, true)])
    {
        let mut standing = Standing::default();
        (standing.was_opened, standing.paid) = (was_opened, first.into());
        rows.push((Table::Accounts.key(&[&[first], &[rest; 31]]), wire::encode(&standing).to_vec()));
    }
    let mut books = open(&folder).unwrap();
    rows.iter().for_each(|(key, row)| books.set(*key, Some(row)));
    assert_eq!(books.get(&rows[1].0).unwrap().as_ref(), Some(&rows[1].1));
    books.checkpoint().unwrap();
    drop(books);
    let books = open(&folder).unwrap();
    assert!(rows.iter().all(|(key, row)| books.get(key).unwrap().as_ref() == Some(row)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn rows_read_the_same_whichever_checkpoints_have_them(steps in prop::collection::vec((0..32u8, 0..12u8), 0..80)) {
        let scratch = scratch();
        let (mut books, mut model) = (open(&scratch.path().join("books")).unwrap(), Memory::default());
        for (number, step) in steps {
            let (value, table) = ([step], key(number).table);
            books.set(key(number), (step % 2 == 0).then_some(&value));
            model.set(key(number), (step % 2 == 0).then_some(&value));
            if step < 2 {
                books.checkpoint().unwrap();
            }
            for from in (0..32).map(key).filter(|key| key.table == table) {
                let keys = from..=*table.keys(&[]).end();
                prop_assert_eq!(books.get(&from).unwrap(), model.get(&from).unwrap());
                prop_assert_eq!(books.first(keys.clone()).unwrap(), model.first(keys).unwrap());
            }
        }
    }
}

#[test]
fn a_journal_whose_oldest_file_is_empty_is_still_refused_to_another_bank() {
    let folder = tempfile::tempdir().unwrap();
    let open = |names: [&str; 2], bank| {
        super::Journal::open(
            names.map(|name| folder.path().join(name)),
            (NetworkId([3; 32]), BankIndex(bank)),
        )
    };
    open(["data", "mirror"], 0).unwrap();
    open(["other data", "other mirror"], 1).unwrap();
    let files = std::fs::read_dir(folder.path().join("mirror")).unwrap().map(|entry| entry.unwrap().path());
    std::fs::write(files.filter(|path| path.extension().is_some_and(|it| it == "log")).min().unwrap(), "")
        .unwrap();
    assert!(open(["other data", "mirror"], 1).is_err_and(|error| error.to_string().contains("another bank")));
    open(["data", "mirror"], 0).unwrap();
}

#[test]
fn books_of_an_older_release_learn_from_the_journal_how_their_names_look() {
    let (scratch, sample) = (scratch(), Sample::new(1, 6));
    let (customer, treasury) = (sample.account(0), Account::treasury(BankIndex(0)));
    let moved = |payer, payee, name: &str| {
        Fact::Confirmed(Entry {
            id: PaymentId([1; 32]),
            format: Format::Two,
            issued_at: Sample::EPOCH,
            timestamp: Sample::EPOCH,
            payer,
            payee,
            range: Range::below(Offset(5)),
            reference: Reference::new(name.as_bytes()).unwrap(),
            generation: OPENING,
            by_bank: true,
            effect: Default::default(),
        })
    };
    let copies = ["data", "mirror"].map(|name| scratch.path().join(name));
    let mut journal = super::Journal::open(copies, (NetworkId([3; 32]), BankIndex(0))).unwrap();
    let oldest = Fact::DepositedBefore(customer.key, "Cash".to_owned(), Amount(5));
    journal.append(&[oldest, moved(treasury, customer, "Wire-1"), moved(customer, treasury, "007")]).unwrap();
    let mut rows = open(&scratch.path().join("books")).unwrap();
    rows.place = journal.read(rows.place).unwrap().1;
    let mut books = Books::open(rows, sample.network.quorum(), BankIndex(0)).unwrap();
    assert!(replay(&mut books, &journal, &Default::default(), &Shutdown::new()).unwrap());
    let known = |movement| {
        ["cash", "WIRE-1", "7"].map(|name| books.has_look_alike(&customer.key, movement, name).unwrap())
    };
    assert_eq!(
        [Movement::Deposit, Movement::Withdrawal].map(known),
        [[true, true, false], [false, false, true]]
    );
}

#[test]
fn books_of_an_older_release_learn_later_from_a_record_that_did_not_read_back() {
    let (scratch, sample) = (scratch(), Sample::new(1, 6));
    let (customer, copies) =
        (sample.account(0).key, ["data", "mirror"].map(|name| scratch.path().join(name)));
    let mut journal = super::Journal::open(copies.clone(), (NetworkId([3; 32]), BankIndex(0))).unwrap();
    let mut rows = open(&scratch.path().join("books")).unwrap();
    for name in ["Cash", "Wire"] {
        rows.place =
            journal.append(&[Fact::DepositedBefore(customer, name.to_owned(), Amount(5))]).unwrap().unwrap();
    }
    let mut books = Books::open(rows, sample.network.quorum(), BankIndex(0)).unwrap();
    for is_whole in [false, true] {
        for file in copies.iter().map(|copy| copy.join("000000-00000000000000000000.log")) {
            let mut bytes = std::fs::read(&file).unwrap();
            let at = bytes.windows(4).position(|it| it.eq_ignore_ascii_case(b"cash")).unwrap();
            bytes[at] ^= b'c' ^ b'C';
            std::fs::write(file, bytes).unwrap();
        }
        assert!(replay(&mut books, &journal, &Default::default(), &Shutdown::new()).unwrap());
        let known =
            ["cash", "wire"].map(|it| books.has_look_alike(&customer, Movement::Deposit, it).unwrap());
        assert_eq!(known, [is_whole, true]);
    }
}
