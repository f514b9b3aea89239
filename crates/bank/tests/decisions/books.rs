//! The books against races, partial overlaps, cancels, liars, repeats and crashes.

use std::cell::Cell;
use std::ops::RangeInclusive;

use proptest::prelude::*;
use tallyline_api::archive::Feed;
use tallyline_bank::Result;
use tallyline_bank::books::{Entry, Fact, Key, Memory, Rows};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    BankIndex, Bundle, Endorsement, Offset, Payment, REVOKING_FROM, Range, Receipt, Round, Timestamp,
    ValidatorIndex, VoidVotes,
};

use crate::world::entry;

type Books = tallyline_bank::books::Books<Counting>;

/// Wallets 0 and 3 are at bank 0.
const PAYER: u64 = 0;
const PAYEE: u64 = 3;
const POINTS: u64 = 12;

/// Payments of one account, and who stamped each.
struct Race {
    sample: Sample,
    payments: Vec<(Payment, Vec<u16>)>,
}

impl Race {
    /// Six validators, of which five are a quorum. Each row is payee, offset, amount and voters.
    fn of(rows: &[(u64, u64, u64, &[u16])]) -> Self {
        let sample = Sample::new(1, 6);
        let row = |&(payee, offset, amount, voters): &(_, _, _, &[u16])| {
            (sample.run_payment(PAYER, payee, offset, amount), voters.to_vec())
        };
        Self { payments: rows.iter().map(row).collect(), sample }
    }

    fn endorsement(&self, (payment, voters): &(Payment, Vec<u16>)) -> Endorsement {
        self.sample.endorsement(&Bundle::new(&self.sample.network, vec![*payment]), 0, voters.iter().copied())
    }

    /// What an archive would tell of the payment at `index`. A later round has killed each that has too few yeses for a receipt.
    fn feed(&self, index: usize) -> Feed {
        let (network, payment, mut feed) = (&self.sample.network, self.payments[index].0, Feed::default());
        let receipt = Receipt(self.endorsement(&self.payments[index]));
        if let Ok(confirmation) = receipt.verify(network) {
            feed.confirmed.push((confirmation, payment));
        }
        let is_dead = feed.confirmed.is_empty() && !payment.terms.is_self_payment();
        let death = is_dead.then(|| self.sample.death(&Bundle::new(network, vec![payment]), 0, Round(1)));
        let (rivals, noes) = (Vec::new(), death.map_or(Vec::new(), |death| death.noes));
        let mut endorsement = receipt.0;
        endorsement.parts.retain(|part| !part.votes.is_empty());
        feed.void.extend(VoidVotes { endorsement, rivals, noes }.verify(network));
        feed
    }

    /// Returns how many facts were new.
    fn write(&self, books: &mut Books, feeds: &[&Feed]) -> usize {
        let mut replayed = books.clone();
        for feed in feeds {
            let confirmed =
                feed.confirmed.iter().map(|(proved, it)| Entry::new(&self.sample.network, proved, &it.terms));
            let facts = confirmed.map(Fact::Confirmed).chain(feed.void.iter().map(Fact::from));
            facts.for_each(|fact| _ = books.handle_fact(fact).unwrap());
        }
        let facts = books.poll_unsaved();
        facts.iter().for_each(|fact| assert!(replayed.handle_fact(fact.clone()).unwrap()));
        replayed.poll_unsaved();
        [&mut *books, &mut replayed].into_iter().for_each(|books| books.handle_saved(|_, _| {}));
        assert_eq!(replayed.rows().0, books.rows().0, "the journal must rebuild the same books");
        facts.len()
    }

    /// What the payee received and the payer was released.
    fn sums(&self, books: &Books) -> (u128, u128) {
        let [payer, payee] =
            [PAYER, PAYEE].map(|wallet| books.standing(&self.sample.account(wallet).key).unwrap());
        assert_eq!((payer.received, payee.released), (100, 0));
        (payee.received, payer.released)
    }

    /// The sums after every feed has been taken twice.
    fn outcome(&self) -> (u128, u128) {
        let mut books = funded(&self.sample, 100);
        (0..2 * self.payments.len())
            .for_each(|turn| _ = self.write(&mut books, &[&self.feed(turn % self.payments.len())]));
        self.sums(&books)
    }
}

/// Books in which the payer has so much.
fn funded(sample: &Sample, amount: u64) -> Books {
    let mut books = Books::open(Counting::default(), sample.network.quorum(), BankIndex(0)).unwrap();
    take(sample, &mut books, [paid(sample, u64::MAX, amount)]);
    books
}

fn void(sample: &Sample, points: std::ops::Range<u64>, voters: impl IntoIterator<Item = u16>) -> Fact {
    let range = Range { start: Offset(points.start), end: Offset(points.end) };
    Fact::Void(sample.account(PAYER), range, voters.into_iter().map(ValidatorIndex).collect())
}

/// Writes facts in one batch, and returns the payer's limit and how many stretches were read.
fn take(sample: &Sample, books: &mut Books, facts: impl IntoIterator<Item = Fact>) -> (u64, usize) {
    facts.into_iter().for_each(|fact| _ = books.handle_fact(fact).unwrap());
    books.poll_unsaved();
    books.handle_saved(|_, _| {});
    (books.standing(&sample.account(PAYER).key).unwrap().limit().0, books.rows().1.take())
}

#[derive(Clone, Default)]
struct Counting(Memory, Cell<usize>);

impl Rows for Counting {
    fn get(&self, key: &Key) -> Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn first(&self, keys: RangeInclusive<Key>) -> Result<Option<(Key, Vec<u8>)>> {
        self.1.update(|reads| reads + 1);
        self.0.first(keys)
    }

    fn set(&mut self, key: Key, value: Option<&[u8]>) {
        self.0.set(key, value);
    }
}

fn paid(sample: &Sample, number: u64, amount: u64) -> Fact {
    Fact::Confirmed(entry(sample, &sample.terms(1, PAYER, 0, amount).dated(Timestamp(number))))
}

#[test]
fn points_beyond_the_limit_are_released_only_when_it_reaches_them() {
    let sample = Sample::new(1, 6);
    let mut books = funded(&sample, 100);
    assert_eq!(take(&sample, &mut books, [void(&sample, 1000..2000, 0..5)]).0, 100);
    assert_eq!(take(&sample, &mut books, [paid(&sample, 0, 899)]).0, 999);
    assert_eq!(take(&sample, &mut books, [paid(&sample, 1, 1)]).0, 2000);
}

#[test]
fn no_number_of_void_payments_withholds_a_release() {
    let sample = Sample::new(1, 150);
    let units = |voters: std::ops::Range<u16>| {
        Vec::from_iter((0..1000).map(|at| void(&sample, at..at + 1, voters.clone())))
    };
    let news = [vec![void(&sample, 0..1000, [149])], units(0..60), units(60..119)].concat();
    assert_eq!(take(&sample, &mut funded(&sample, 1000), news).0, 2000);
}

#[test]
fn wide_payments_over_many_cancels_cost_no_more_than_their_number() {
    let sample = Sample::new(1, 150);
    let mut books = funded(&sample, 10_000);
    let cancels = (0..2048).map(|at| void(&sample, 2 * at..2 * at + 1, 0..120));
    assert_eq!(take(&sample, &mut books, cancels).0, 12_048);
    // Only validators that lie stamp more than one of these.
    let (limit, reads) = take(&sample, &mut books, (0..3000).map(|at| void(&sample, 0..5000 + at, 121..150)));
    assert!(limit == 12_048 && reads < 4096 + 3000 * 70, "{reads}");
}

const QUORUM: &[u16] = &[0, 1, 2, 3, 4];

#[test]
fn a_confirmed_cancel_is_released_once_and_earns_no_credit() {
    assert_eq!(Race::of(&[(PAYER, 0, 10, QUORUM), (PAYEE, 0, 10, &[5])]).outcome(), (0, 10));
}

#[test]
fn a_dead_payment_is_not_released_where_its_rival_spent_or_nobody_stamped() {
    assert_eq!(Race::of(&[(PAYEE, 0, 1, QUORUM), (PAYEE, 0, 100, &[5])]).outcome(), (1, 0));
}

#[test]
fn a_split_is_released_by_points_across_separate_proofs() {
    let race = Race::of(&[
        (PAYEE, 0, 10, &[0, 1, 2]),
        (PAYEE, 5, 10, &[3, 4, 5]),
        (PAYER, 0, 5, &[3, 4]),
        (PAYER, 10, 5, &[0, 1]),
    ]);
    assert_eq!(race.outcome(), (0, 15));
    assert_eq!(Race { payments: race.payments[..2].into(), ..race }.outcome(), (0, 5));
}

#[test]
fn a_payment_that_bridges_two_releases_repeats_neither() {
    let race = Race::of(&[
        (PAYER, 0, 5, QUORUM),
        (PAYER, 10, 5, QUORUM),
        (PAYER, 0, 15, &[5]),
        (PAYER, 5, 5, QUORUM),
    ]);
    assert_eq!(race.outcome(), (0, 15));
}

#[test]
fn another_banks_news_changes_nothing() {
    let race = Race::of(&[(PAYER, 0, 10, QUORUM), (PAYEE, 10, 10, QUORUM)]);
    let mut books = Books::open(Counting::default(), race.sample.network.quorum(), BankIndex(1)).unwrap();
    assert_eq!(race.write(&mut books, &[&race.feed(0), &race.feed(1)]), 0);
}

#[test]
fn a_payment_or_cancel_of_format_1_changes_nothing() {
    let mut race = Race::of(&[]);
    race.payments
        .extend([PAYER, PAYEE].map(|payee| (race.sample.old_payment(PAYER, payee, payee, 1), QUORUM.into())));
    assert_eq!(race.outcome(), (0, 0));
}

#[test]
fn no_release_takes_a_limit_into_the_banks_part_of_the_line() {
    let sample = Sample::new(1, 6);
    assert_eq!(
        take(&sample, &mut funded(&sample, 1), [void(&sample, 0..u64::MAX, 0..5)]).0,
        REVOKING_FROM.0 - 2
    );
}

#[test]
fn a_floor_never_falls_and_never_passes_the_limit() {
    let sample = Sample::new(1, 6);
    let (key, mut books) = (sample.account(PAYER).key, funded(&sample, 100));
    take(&sample, &mut books, [40, 30, 101].map(|floor| Fact::Floor(key, Offset(floor))));
    assert_eq!(books.standing(&key).unwrap().floor, Offset(40));
}

/// Validator 0 stamps whatever reaches it. The others keep the rule, each in its own order of arrival.
fn race(claims: Vec<(bool, u64, u64)>, arrivals: Vec<Vec<usize>>) -> Race {
    let claims: std::collections::BTreeSet<_> = claims.into_iter().collect();
    let row = |&(cancel, offset, amount)| (if cancel { PAYER } else { PAYEE }, offset, amount, &[][..]);
    let mut race = Race::of(&claims.iter().map(row).collect::<Vec<_>>());
    for (validator, arrivals) in (0..).zip(arrivals) {
        for index in arrivals.into_iter().map(|index| index % claims.len()) {
            let arrived = race.payments[index].0;
            let blocks = |(other, voters): &(Payment, Vec<u16>)| {
                voters.contains(&validator)
                    && (*other == arrived || validator > 0 && other.terms.overlaps(&arrived.terms))
            };
            if !race.payments.iter().any(blocks) {
                race.payments[index].1.push(validator);
            }
        }
    }
    race
}

proptest! {
    #[test]
    fn an_account_can_spend_exactly_what_it_was_given(
        pages in prop::collection::vec(prop::collection::vec((0..30u64, 1..12u64, 0..64u8, 0..3u64), 1..5), 1..10),
    ) {
        let (sample, mut stamps, mut given) = (Sample::new(1, 6), [0u8; 200], 0);
        let (mut books, mut numbers) = (funded(&sample, 0), 0..);
        for page in pages {
            let mut news = Vec::new();
            for (start, length, voters, credit) in page {
                stamps[start as usize..][..length as usize].iter_mut().for_each(|all| *all |= voters);
                news.push(void(&sample, start..start + length, (0..6).filter(|voter| voters >> voter & 1 == 1)));
                news.push(paid(&sample, numbers.next().unwrap(), credit));
                given += credit as usize;
            }
            // The limit is at the first point that it could spend and has not been given.
            let mut free = (0..).zip(stamps).filter(|(_, voters)| voters.count_ones() < 5).map(|(point, _)| point);
            prop_assert_eq!(Some(take(&sample, &mut books, news).0), free.nth(given));
        }
    }

    #[test]
    fn no_money_is_minted_whatever_the_order_of_the_news(
        claims in prop::collection::vec((any::<bool>(), 0..POINTS / 2, 1..=POINTS / 2), 1..6),
        arrivals in prop::collection::vec(prop::collection::vec(0..60usize, 2..10), 6),
        pages in prop::collection::vec(prop::collection::vec(0..60usize, 1..4), 0..8),
    ) {
        let race = race(claims, arrivals);
        let feeds: Vec<_> = (0..race.payments.len()).map(|index| race.feed(index)).collect();
        let mut books = funded(&race.sample, 100);
        for page in pages {
            race.write(&mut books, &page.iter().map(|index| &feeds[index % feeds.len()]).collect::<Vec<_>>());
        }
        race.write(&mut books, &feeds.iter().rev().collect::<Vec<_>>());
        let (received, released) = race.sums(&books);
        prop_assert_eq!((received, released), race.outcome());

        // The rule as the protocol states it, point by point, with full knowledge.
        let (mut paid, mut cancelled, mut releasable) = (0, 0, 0);
        for point in (0..POINTS).map(Offset) {
            let mut covering: Vec<_> = race.payments.iter().zip(&feeds).collect();
            covering.retain(|((payment, _), _)| (payment.terms.offset..payment.terms.range().end).contains(&point));
            let stampers = (0..6).filter(|voter| covering.iter().any(|((_, voters), _)| voters.contains(voter)));
            let void = covering.iter().all(|((payment, _), feed)| payment.terms.is_self_payment() || !feed.void.is_empty());
            paid += covering.iter().filter(|(_, feed)| feed.confirmed.iter().any(|(_, it)| !it.terms.is_self_payment())).count() as u128;
            cancelled += covering.iter().filter(|(_, feed)| feed.confirmed.iter().any(|(_, it)| it.terms.is_self_payment())).count() as u128;
            releasable += u128::from(stampers.count() >= 5 && void);
        }
        prop_assert_eq!(received, paid);
        prop_assert!((cancelled..=releasable).contains(&released), "{cancelled} ≤ {released} ≤ {releasable}");
    }
}
