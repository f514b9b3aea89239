//! The stream and the statements, from real books and a real journal.

use std::ops::Range as Period;
use std::path::Path;

use proptest::prelude::*;
use tallyline_paperwork::statement::Line;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, BankIndex, Format, Generation, Offset, PayBack, PaymentId, PublicKey, Range, Reference,
    Timestamp,
};
use tallyline_service::Shutdown;
use tempfile::TempDir;

use super::{Coverage, Daybook};
use crate::Journal;
use crate::books::{Books, Entry, Fact, Memory, Order, Rebooking};
use crate::events::{Event, Mark, Page};

const BANK: BankIndex = BankIndex(0);
const SECOND: u64 = 1_000_000;
const ANN: Account = Account { bank: BANK, key: PublicKey([1; 32]) };
const BEN: Account = Account { bank: BANK, key: PublicKey([2; 32]) };
const ELSEWHERE: Account = Account { bank: BankIndex(1), key: ANN.key };

struct Rig {
    books: Books<Memory>,
    journal: Journal,
    folder: TempDir,
    /// The end of each statement.
    boundaries: Vec<Order>,
}

fn journal_in(folder: &Path) -> Journal {
    Journal::open(["one", "other"].map(|it| folder.join(it)), (Sample::new(1, 6).network.id(), BANK)).unwrap()
}

fn payment(number: u8, payer: Account, payee: Account, amount: u64, seconds: u64, reference: &str) -> Entry {
    let (start, timestamp) = (u64::from(number) * 1000, Timestamp(seconds * SECOND));
    Entry {
        id: PaymentId([number; 32]),
        format: Format::Two,
        issued_at: timestamp,
        timestamp,
        payer,
        payee,
        range: Range { start: Offset(start), end: Offset(start + amount) },
        reference: Reference::new(reference.as_bytes()).unwrap(),
        generation: Generation(1),
        by_bank: payer.is_treasury() || payee.is_treasury(),
        effect: Default::default(),
    }
}

fn seconds(period: Period<u64>) -> Period<Timestamp> {
    Timestamp(period.start * SECOND)..Timestamp(period.end * SECOND)
}

impl Rig {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let books = Books::open(Memory::default(), Sample::new(1, 6).network.quorum(), BANK).unwrap();
        Self { books, journal: journal_in(folder.path()), folder, boundaries: Vec::new() }
    }

    fn take(&mut self, entries: impl IntoIterator<Item = Entry>) {
        entries.into_iter().for_each(|entry| _ = self.books.handle_fact(Fact::Confirmed(entry)).unwrap());
        self.journal.append(&self.books.poll_unsaved()).unwrap();
    }

    fn take_boundaries_of(&mut self, old: &Self) {
        self.take((200..).zip(&old.boundaries).map(|(number, order)| Entry {
            reference: order.reference(),
            ..payment(number, Account::treasury(BANK), Account::orders(BANK), 1, 300, "")
        }));
    }

    /// The opening balance, the lines and the closing balance.
    fn statement(&mut self, account: Option<Account>, period: Period<u64>) -> (i128, Vec<Line>, i128) {
        let period = seconds(period);
        let journal = self.journal.reader();
        let mut daybook =
            Daybook::open(&self.folder.path().join("daybook"), BANK, &journal, &Shutdown::new()).unwrap();
        let mut needs = vec![Fact::BookedUntil(period.end)];
        while !needs.is_empty() {
            self.journal.append(&needs).unwrap();
            let is_old = |key: &_, id| {
                *key == ANN.key && self.books.left_out().is_none_or(|it| !it.contains(&(*key, id)))
            };
            daybook.catch_up(&self.journal.reader(), is_old, &Shutdown::new()).unwrap();
            needs = daybook.needs(period.end).unwrap();
        }
        self.boundaries
            .push(Order::Boundary { time: period.end, checksum: daybook.checksum(period.end).unwrap() });
        let mut extract = daybook.extract(account.map(|it| it.key), &period).unwrap();
        let lines = std::iter::repeat_with(|| extract.read(3).unwrap()).take_while(|it| !it.is_empty());
        let lines = lines.flatten().collect();
        (extract.opening, lines, extract.closing)
    }

    fn changes(&mut self, account: Account, period: Period<u64>) -> (i128, Vec<i128>, i128) {
        let (opening, lines, closing) = self.statement(Some(account), period);
        (opening, lines.iter().map(Line::change).collect(), closing)
    }

    fn events(&self, mut after: Mark, page: usize) -> Option<Vec<(Mark, Event)>> {
        let mut all = Vec::new();
        loop {
            let Page { events, next, more } =
                Page::read(&self.journal.reader(), BANK, after, page).unwrap()?;
            all.extend(events);
            after = next.to_string().parse().unwrap();
            if !more {
                return Some(all);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Payments come in any order and more than once, some deposits stand for payments, and statements are asked for meanwhile.
    #[test]
    fn events_and_statements_add_up_to_the_books_and_never_change(
        drawn in prop::collection::vec((0..4usize, 0..4usize, 1..999u64, 0..200u64, 0..40u8), 1..40),
        rounds in prop::collection::vec((prop::collection::vec(0..40usize, 0..25), 1..70u64), 1..5),
    ) {
        let parties = [ANN, BEN, ELSEWHERE, Account::treasury(BANK)];
        let entries: Vec<_> = (0..).zip(drawn).map(|(number, (payer, payee, amount, time, name))| {
            payment(number, parties[payer], parties[payee], amount, time, &PaymentId([name; 32]).to_string())
        }).collect();
        let (mut rig, mut from, mut given) = (Rig::new(), 0, Vec::new());
        for (arrivals, length) in rounds.into_iter().chain([(Vec::new(), 300)]) {
            rig.take(arrivals.iter().map(|at| entries[at % entries.len()]));
            let period = from..from + length;
            from = period.end;
            given.push((period.clone(), [Some(ANN), Some(BEN), None].map(|it| rig.statement(it, period.clone()))));
        }
        let events = rig.events(Mark::default(), 2).unwrap();
        prop_assert_eq!(&events, &rig.events(Mark::default(), 1000).unwrap());
        let mut balances = [0; 3];
        std::fs::remove_dir_all(rig.folder.path().join("daybook")).unwrap();
        for (period, statements) in given {
            for (at, account) in [Some(ANN), Some(BEN), None].into_iter().enumerate() {
                let (opening, lines, closing) = &statements[at];
                prop_assert_eq!(*opening, balances[at]);
                prop_assert_eq!(opening + lines.iter().map(Line::change).sum::<i128>(), *closing);
                prop_assert!(lines.iter().all(|it| seconds(period.clone()).contains(&it.booked_at)));
                prop_assert_eq!(&rig.statement(account, period.clone()), &statements[at]);
                balances[at] = *closing;
            }
        }
        prop_assert_eq!(balances[0] + balances[1], balances[2]);
        for (account, balance) in [ANN, BEN].into_iter().zip(balances) {
            let it = rig.books.standing(&account.key).unwrap();
            prop_assert_eq!((it.deposited + it.received) as i128 - (it.paid + it.withdrawn) as i128, balance);
            let change = |(_, it): &(_, Event)| {
                let (credit, debit) = (it.credits() && it.payment.payee == account, it.debits() && it.payment.payer == account);
                i128::from(it.payment.amount.0) * (i128::from(credit) - i128::from(debit))
            };
            prop_assert_eq!(events.iter().map(change).sum::<i128>(), balance);
        }
    }
}

#[test]
fn a_payment_that_ends_after_its_period_has_a_statement_is_booked_in_the_next() {
    let mut rig = Rig::new();
    rig.take([payment(1, ELSEWHERE, BEN, 5, 10, "")]);
    assert_eq!(rig.changes(BEN, 0..100), (0, vec![5], 5));
    rig.take([payment(2, ELSEWHERE, BEN, 7, 99, "")]);
    assert_eq!(rig.changes(BEN, 0..100), (0, vec![5], 5));
    assert_eq!(rig.changes(BEN, 100..200), (5, vec![7], 12));
}

#[test]
fn a_bank_that_has_lost_its_journal_books_each_line_in_its_old_period_whatever_its_new_timestamp() {
    let payments = |shift: fn(u8) -> u64| {
        (0..150).map(move |it: u8| {
            payment(
                it,
                [ELSEWHERE, ANN][usize::from(it % 2)],
                BEN,
                1 + u64::from(it),
                u64::from(it) + shift(it),
                "",
            )
        })
    };
    let statements = |rig: &mut Rig| {
        [0..60, 60..63, 63..120, 120..300].map(|period| {
            let (opening, changes, closing) = rig.changes(BEN, period);
            (opening, std::collections::BTreeSet::from_iter(changes), closing)
        })
    };
    let (mut old, mut restored) = (Rig::new(), Rig::new());
    old.take(payments(|_| 5));
    let given = statements(&mut old);
    restored.take(payments(|it| u64::from(it) * 7 % 11));
    restored.take_boundaries_of(&old);
    for _ in 0..2 {
        assert_eq!(statements(&mut restored), given);
        assert_eq!(std::mem::take(&mut restored.boundaries), old.boundaries);
        std::fs::remove_dir_all(restored.folder.path().join("daybook")).unwrap();
    }
}

/// Whether a statement is given again if 20 lines beside its end have changed sides, and so many that lie beyond 500 others.
fn is_given_again_after_a_rush(strays: u8) -> bool {
    let payments = |near, far| {
        let rush = (0..500u64).map(|number| {
            let mut entry = payment(0, ELSEWHERE, BEN, 1, 58, "");
            entry.id.0[..8].copy_from_slice(&number.to_be_bytes());
            entry
        });
        rush.chain(
            (1..=20 + strays)
                .map(move |it| payment(it, ELSEWHERE, BEN, 5, if it > 20 { far } else { near }, "")),
        )
    };
    let (mut old, mut restored) = (Rig::new(), Rig::new());
    old.take(payments(60, 60));
    let given = old.statement(None, 0..60);
    restored.take(payments(59, 57));
    restored.take_boundaries_of(&old);
    restored.statement(None, 0..60) == given && restored.boundaries == old.boundaries
}

#[test]
fn a_restored_bank_places_two_payments_that_were_stuck_in_a_rush() {
    assert_eq!([0, 1, 2].map(is_given_again_after_a_rush), [true; 3]);
}

/// Expected to fail: a checksum can place only two lines that are not among those nearest to its boundary.
#[test]
#[should_panic = "the boundary is refused"]
fn a_restored_bank_gives_a_statement_again_that_ended_in_a_rush() {
    assert!(is_given_again_after_a_rush(3), "the boundary is refused");
}

#[test]
fn a_move_that_is_journaled_twice_is_made_once() {
    let (mut rig, entry) = (Rig::new(), payment(1, ELSEWHERE, BEN, 5, 59, ""));
    rig.take([entry]);
    let moved = Rebooking::across(Timestamp(60 * SECOND), rig.statement(None, 0..120).1[0]);
    for copies in [2, 1] {
        rig.journal.append(&vec![Fact::Rebooked(moved); copies]).unwrap();
        assert_eq!([0..60, 60..120].map(|it| rig.changes(BEN, it)), [(0, vec![], 0), (0, vec![5], 5)]);
    }
}

#[test]
fn a_restored_bank_takes_a_payment_for_the_deposit_that_stood_for_it_only_if_the_figures_agree() {
    // With another amount both count, so the payment is booked after the statements that lacked it.
    for (account, amount, agrees, balance) in
        [(BEN, 300, true, 300), (BEN, 301, true, 601), (ANN, 300, false, 300)]
    {
        let paid = payment(1, ELSEWHERE, BEN, 300, 10, "");
        let deposit = payment(2, Account::treasury(BANK), account, amount, 70, &paid.id.to_string());
        let statements = |rig: &mut Rig| [0..60, 60..120].map(|period| rig.changes(BEN, period));
        let (mut old, mut restored) = (Rig::new(), Rig::new());
        old.take([deposit]);
        let given = statements(&mut old);
        restored.take([paid].into_iter().chain((account == BEN).then_some(deposit)));
        restored.take_boundaries_of(&old);
        assert_eq!(statements(&mut restored) == given, agrees);
        assert_eq!(restored.boundaries == old.boundaries, agrees);
        assert_eq!(restored.changes(BEN, 120..180).2, balance);
    }
}

/// A bank after a skip, where Ben has 1,000. Then a payment of 400 to him, its pay-back, and the deposit that stands for both.
fn with_a_lost_pay_back() -> (Rig, [Entry; 3]) {
    let (treasury, paid) = (Account::treasury(BANK), payment(1, ELSEWHERE, BEN, 400, 10, ""));
    let reference = PayBack { original: paid.id, number: PayBack::AUTOMATIC }.reference();
    let pay_back = Entry { reference, by_bank: true, ..payment(2, BEN, ELSEWHERE, 400, 11, "") };
    let reference = Order::Check { paid_back_until: Some(Timestamp(50 * SECOND)) }.reference();
    let check = Entry { reference, ..payment(3, treasury, Account::orders(BANK), 1, 20, "") };
    let deposit = payment(4, treasury, BEN, 400, 60, &format!("went-back:{}", paid.id));
    let mut rig = Rig::new();
    rig.books.handle_fact(Fact::Skipped(Offset(1))).unwrap();
    rig.take([check, payment(5, treasury, BEN, 1000, 30, "first")]);
    (rig, [paid, pay_back, deposit])
}

fn sum_of_events(rig: &mut Rig) -> i64 {
    let events = rig.events(Mark::default(), 9).unwrap().into_iter().map(|(_, it)| it);
    events.map(|it| it.payment.amount.0 as i64 * (i64::from(it.credits()) - i64::from(it.debits()))).sum()
}

#[test]
fn a_payment_that_went_back_in_lost_history_is_in_no_balance_whatever_turns_up_and_when() {
    for steps in ["d", "dp", "db", "pd", "bd", "dpb", "dbp", "pdb", "pbd", "bdp", "bpd"] {
        let (mut rig, entries) = with_a_lost_pay_back();
        let mut given = Vec::new();
        for (step, end) in steps.chars().zip([100, 200, 300]) {
            rig.take([entries["pbd".find(step).unwrap()]]);
            given.push((end, rig.changes(BEN, 0..end)));
        }
        assert_eq!(rig.books.standing(&BEN.key).unwrap().balance(), 1000, "{steps}");
        assert_eq!(rig.changes(BEN, 300..400), (1000, vec![], 1000), "{steps}");
        std::fs::remove_dir_all(rig.folder.path().join("daybook")).unwrap();
        assert!(given.into_iter().all(|(end, it)| rig.changes(BEN, 0..end) == it), "{steps}");
        // No event takes back a credit, since the core system may have booked the pay-back before it was lost.
        assert_eq!(sum_of_events(&mut rig), if steps.starts_with("pd") { 1400 } else { 1000 }, "{steps}");
    }
}

#[test]
fn balances_from_before_the_upgrade_are_worked_back_from_its_deposit() {
    let (mut rig, treasury) = (Rig::new(), Account::treasury(BANK));
    let old = |entry| Entry { format: Format::One, ..entry };
    rig.take([
        payment(1, treasury, ANN, 900, 100, "format-1+"),
        payment(2, treasury, ANN, 30, 100, "format-1+.2"),
        payment(3, treasury, ANN, 4, 110, "format-1+.held.7"),
        payment(4, treasury, BEN, 8, 110, "format-1"),
        old(payment(5, ANN, ELSEWHERE, 100, 10, "")),
        old(payment(6, ELSEWHERE, ANN, 30, 20, "")),
    ]);
    assert_eq!(rig.changes(ANN, 0..200), (1000, vec![-100, 30, 4], 934));
    assert_eq!(rig.changes(ANN, 15..105), (900, vec![30], 930));
    assert_eq!(rig.changes(BEN, 0..200), (0, vec![8], 8), "it was opened afterwards");
}

/// A payment of format 1 is confirmed after the first statement. Returns that bank, and one that has lost its disks since.
fn confirmed_late(payer: Account, payee: Account, is_named: bool) -> [Rig; 2] {
    let old = |entry| Entry { format: Format::One, ..entry };
    let (treasury, late) = (Account::treasury(BANK), old(payment(1, payer, payee, 400, 20, "")));
    let first = [old(payment(2, ELSEWHERE, ANN, 1, 10, "")), payment(3, treasury, ANN, 1, 30, "format-1")];
    let deposit = (payee == ANN).then(|| payment(4, treasury, ANN, 400, 70, &late.id.to_string()));
    let [mut bank, mut restored] = [(); 2].map(|()| {
        let mut rig = Rig::new();
        if is_named {
            rig.books.handle_fact(Fact::LeftOut([(ANN.key, late.id)].into())).unwrap();
        }
        rig.take(first);
        rig
    });
    assert_eq!(bank.changes(ANN, 0..60), (0, vec![1], 1));
    [&mut bank, &mut restored].into_iter().for_each(|rig| rig.take([late].into_iter().chain(deposit)));
    restored.take_boundaries_of(&bank);
    [bank, restored]
}

#[test]
fn a_payment_that_the_opening_left_out_has_no_line_whenever_it_turns_up() {
    for (payer, payee, next) in [(ELSEWHERE, ANN, (1, vec![400], 401)), (ANN, ELSEWHERE, (1, vec![], 1))] {
        for mut rig in confirmed_late(payer, payee, true) {
            assert_eq!([0..60, 60..120].map(|it| rig.changes(ANN, it)), [(0, vec![1], 1), next.clone()]);
        }
    }
}

#[test]
fn a_restored_bank_that_cannot_tell_what_its_opening_left_out_refuses_the_boundary() {
    for (payer, payee) in [(ELSEWHERE, ANN), (ANN, ELSEWHERE)] {
        let [bank, mut restored] = confirmed_late(payer, payee, false);
        restored.statement(None, 0..60);
        assert_ne!(restored.boundaries, bank.boundaries);
    }
}

#[test]
fn a_mark_holds_in_every_journal_that_has_all_before_it_and_in_no_other() {
    let mut rig = Rig::new();
    let [first, second, third] = [1, 2, 3].map(|number| payment(number, ELSEWHERE, ANN, 5, 10, ""));
    rig.take([first]);
    let mut restored = Rig::new();
    let folder = restored.folder.path().join("backup");
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .args([rig.folder.path(), &folder])
            .status()
            .unwrap()
            .success()
    );
    restored.journal = journal_in(&folder);
    rig.take([second, third]);
    let marks: Vec<_> = rig.events(Mark::default(), 9).unwrap().into_iter().map(|it| it.0).collect();
    assert_eq!(restored.events(marks[1], 9), None);
    restored.take([third, second]);
    assert_eq!(restored.events(marks[1], 9), None, "the same place now holds another payment");
    let ids: Vec<_> = restored.events(marks[0], 9).unwrap().iter().map(|it| it.1.payment.id).collect();
    assert_eq!(ids, [third.id, second.id]);
}

#[test]
fn a_period_is_complete_only_on_the_word_of_both_feeds_of_most_archives() {
    let archives = [1, 2, 3].map(|number| PublicKey([number; 32]));
    let (mut coverage, late) = (Coverage::new(archives.into_iter()), Timestamp(500 * SECOND));
    coverage.handle_credits(archives[0], Timestamp(u64::MAX), None);
    coverage.handle_exceptions(archives[0], Timestamp(u64::MAX));
    coverage.handle_credits(archives[1], late, None);
    assert!(coverage.check(&seconds(0..100)).is_err());
    coverage.handle_exceptions(archives[1], late);
    assert_eq!(coverage.check(&seconds(0..100)), Ok(()));
    assert!(coverage.check(&seconds(0..500)).is_err());
    coverage.handle_credits(archives[1], late, Some(Timestamp(50 * SECOND)));
    assert!(coverage.check(&seconds(0..100)).is_err());
    assert_eq!(coverage.check(&seconds(51..100)), Ok(()));
}
