//! A bank and a till that have read one journal go on in another, which has other votes in another order.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, Endorsement, Part, Payment, PaymentId, Receipt, Record, Stamp};
use tallyline_reader::Followed;
use tallyline_store::FaultyDisk;
use tempfile::TempDir;

use super::{Bank, open};
use crate::address::Bitmap;
use crate::cursor::Cursor;
use crate::disk::{Entry, Outcome};
use crate::fuzzing::script::review;
use crate::query::QueryContext;
use crate::writer::Writer;

const SECONDS: usize = 60;
const PAYEE: u64 = 999;

/// Six logs with a record for each second, and the bundles that each record stamps.
struct History {
    sample: Sample,
    stamped: [[Vec<Arc<Bundle>>; SECONDS]; 6],
}

struct Archive {
    writer: Writer,
    heads: [Option<Record>; 6],
    _index: TempDir,
}

#[derive(Clone, Default)]
struct Clients {
    bank: Bank,
    till: (Cursor, Vec<PaymentId>),
}

impl History {
    /// A payment a second, which validator `v` stamps `delay(second, v)` seconds late, if ever.
    fn new(mut delay: impl FnMut(usize, usize) -> usize) -> Self {
        let stamped = std::array::from_fn(|_| std::array::from_fn(|_| Vec::new()));
        let mut history = Self { sample: Sample::new(1, 6), stamped };
        for second in 0..SECONDS {
            let bundle = history.bundle(vec![history.payment(second as u64)]);
            for (validator, log) in history.stamped.iter_mut().enumerate() {
                log.get_mut(second + delay(second, validator))
                    .into_iter()
                    .for_each(|it| it.push(bundle.clone()));
            }
        }
        history
    }

    fn payment(&self, number: u64) -> Payment {
        self.sample.payment(3 * number, PAYEE, 0, 1)
    }

    fn bundle(&self, payments: Vec<Payment>) -> Arc<Bundle> {
        Arc::new(Bundle::new(&self.sample.network, payments))
    }

    fn archive(&self) -> Archive {
        let index = tempfile::tempdir().unwrap();
        let writer = open(&self.sample, &FaultyDisk::new(), index.path()).unwrap();
        Archive { writer, heads: Default::default(), _index: index }
    }

    /// Has an archive take, second by second, each log's records before `until(validator)`.
    fn play(&self, archive: &mut Archive, until: impl Fn(usize) -> usize) {
        for second in 0..SECONDS {
            let (now, mut batch) = (Duration::from_secs(second as u64), Vec::new());
            for (validator, head) in archive.heads.iter_mut().enumerate() {
                let next = head.as_ref().map_or(0, |head| head.seal.header.sequence.0 as usize + 1);
                if next == second && second < until(validator) {
                    let bundles = &self.stamped[validator][second];
                    let stamps = bundles.iter().map(|bundle| Stamp::all(bundle.root())).collect();
                    let record =
                        self.sample.record(validator as u16, head.as_ref(), Sample::EPOCH + now, stamps);
                    let record = head.insert(record).clone().verify(&self.sample.network).unwrap();
                    batch.extend(bundles.iter().cloned().map(Followed::Bundle));
                    batch.push(Followed::Record(Arc::new(record)));
                }
            }
            let now = now.max(archive.writer.now);
            archive.writer.take(&batch, now).unwrap();
            review(&mut archive.writer, now, 100).unwrap();
            archive.writer.vouch().unwrap();
        }
    }

    fn filled(&self, seconds: usize) -> Archive {
        let mut archive = self.archive();
        self.play(&mut archive, |_| seconds);
        archive
    }

    /// The receipt of a payment that no log shows.
    fn receipt(&self, number: u64, second: u64) -> Receipt {
        let (payment, time) = (self.payment(number), Sample::EPOCH + Duration::from_secs(second));
        let bundle = self.bundle(vec![payment]);
        let votes =
            (0..5).map(|it| self.sample.vote(it, 1 << 20, time, &Stamp::all(bundle.root()))).collect();
        Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] })
    }
}

impl Clients {
    fn read(&mut self, history: &History, archive: &Archive) {
        self.bank.read(&archive.writer);
        let page =
            QueryContext::new(&archive.writer.store).takings(&history.sample.account(PAYEE), self.till.0);
        let page = page.unwrap();
        self.till.0 = page.cursor.parse().unwrap();
        self.till.1.extend(page.ids);
    }

    /// Goes on in `new`, and must then have all that it lists. Returns how many payments the bank and the till have got again.
    fn change_to(mut self, history: &History, new: &Archive) -> [usize; 2] {
        let mut newcomers = Self::default();
        newcomers.read(history, new);
        self.read(history, new);
        [self.bank.confirmed, self.till.1].map(|got| {
            let distinct = BTreeSet::from_iter(&got);
            assert!(newcomers.till.1.iter().all(|id| distinct.contains(id)), "a payment is missed");
            got.len() - distinct.len()
        })
    }

    fn of(history: &History, archive: &Archive) -> Self {
        let mut clients = Self::default();
        clients.read(history, archive);
        clients
    }
}

#[test]
fn only_the_last_seconds_are_read_again_even_while_the_new_journal_is_being_filled() {
    let history = History::new(|_, _| 0);
    let (mut clients, mut new) = (Clients::of(&history, &history.filled(50)), history.archive());
    for seconds in [0, 10, 40] {
        history.play(&mut new, |_| seconds);
        clients.read(&history, &new);
    }
    history.play(&mut new, |_| SECONDS);
    assert_eq!(clients.change_to(&history, &new), [1, 1]);
}

#[test]
fn no_payment_is_missed_whichever_votes_are_late_and_whichever_logs_the_old_journal_lacked() {
    let mut skipped = 0;
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let history = History::new(|_, _| if rng.random_ratio(1, 8) { rng.random_range(0..20) } else { 0 });
        let (mut old, mut new, mut clients) = (history.archive(), history.archive(), Clients::default());
        if seed % 3 == 0 {
            old.writer.indexer.review_queue.room = 0;
        }
        history.play(&mut new, |_| SECONDS);
        let ends: [usize; 6] = std::array::from_fn(|_| rng.random_range(10..2 * SECONDS));
        for second in (0..SECONDS).step_by(3) {
            history.play(&mut old, |validator| second.min(ends[validator]));
            clients.read(&history, &old);
            skipped += clients.till.1.len() - clients.clone().change_to(&history, &new)[1];
        }
    }
    assert!(skipped > 1000, "only {skipped} were skipped, which tests too little");
}

#[test]
fn a_receipt_that_only_the_new_journal_has_is_listed_wherever_it_was_imported() {
    let history = History::new(|_, _| 0);
    let clients = Clients::of(&history, &history.filled(50));
    let mut new = history.filled(10);
    let receipt = history.receipt(100, 55);
    assert!(new.writer.store.is_too_early_for(&receipt));
    assert!(!new.writer.store.is_too_early_for(&history.receipt(100, 20)));
    new.writer.import(&receipt).unwrap();
    history.play(&mut new, |_| SECONDS);
    assert_eq!(clients.change_to(&history, &new), [40, 40]);
}

/// Four logs show the payment, and the fifth vote is in a receipt that has yet to be handed in.
#[test]
fn a_payment_that_waits_for_a_hidden_vote_holds_the_date_back() {
    let history = History::new(|second, validator| if second == 20 && validator >= 4 { SECONDS } else { 0 });
    let (clients, mut new) = (Clients::of(&history, &history.filled(50)), history.filled(21));
    new.writer.import(&history.receipt(20, 20)).unwrap();
    history.play(&mut new, |_| SECONDS);
    assert_eq!(clients.change_to(&history, &new), [30, 30]);
}

/// The old journal lists the payment among the exceptions. The new one has it in the feed.
#[test]
fn a_bank_that_is_behind_with_its_exceptions_misses_none_that_the_new_journal_has_in_its_feed() {
    let (history, mut plain) = (History::new(|_, _| 0), History::new(|_, _| 0));
    let (id, whole) = (plain.payment(100).id(&plain.sample.network), plain.bundle(vec![plain.payment(100)]));
    plain.stamped.iter_mut().for_each(|log| log[5].push(whole.clone()));
    let (mut old, first) = (history.filled(6), Bitmap::from_iter([0]));
    let receipt = old.writer.appender.end();
    let outcome = Outcome { confirmed: first.clone(), scattered: first.clone(), ..Outcome::of(receipt) };
    old.writer.commit(&[Entry::Receipt(Cow::Owned(history.receipt(100, 5)))]).unwrap();
    old.writer.commit(&[Entry::Outcome(Cow::Owned(outcome)), Entry::Logged(receipt, first)]).unwrap();
    history.play(&mut old, |_| 50);
    let (new, mut bank) = (plain.filled(SECONDS), Bank::default());
    let mut abreast = Clients::of(&history, &old);
    abreast.read(&history, &old);
    assert_eq!(abreast.change_to(&plain, &new), [1, 1]);
    bank.read_feed(&old.writer);
    assert!(!bank.confirmed.contains(&id));
    bank.read(&new.writer);
    assert!(bank.confirmed.contains(&id));
}

#[test]
fn cursors_of_earlier_releases_and_dates_that_no_log_has_reached_start_from_the_beginning() {
    let history = History::new(|_, _| 0);
    let new = history.filled(10);
    new.writer.store.recall.write().has_quorum = true;
    for cursor in ["1f-40000", "1f-40000-ffffffffff"] {
        let mut clients = Clients { till: (cursor.parse().unwrap(), Vec::new()), ..Clients::default() };
        clients.read(&history, &new);
        assert_eq!(clients.till.1.len(), 10);
    }
    assert_eq!(new.writer.store.newest_cursor().to_string().split('-').count(), 2, "older archives parse it");
}
