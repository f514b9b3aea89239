//! A payment is credited or paid back, and never both, whichever journal the bank wakes up with.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tallyline_bank::ledger::{
    Anchor, AnchorKey, Books, Changes, Credit, Finding, Incoming, Ledger, Marker, Misdirected, News, Order,
    Posting, Proved, Purpose, Refused, Signer,
};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Amount, BankIndex, Bundle, DeathProof, Offset, PayBack, Payment, PaymentId, ProofFile,
    PublicKey, RangeSet, Receipt, Reference, ReleaseProof, Terms, Timestamp, VoidVotes,
};
use tallyline_service::api::archive::Feed;

/// An account at bank 0.
const SHOP: PublicKey = PublicKey([1; 32]);
const NOW: Timestamp = Timestamp(1_000_000_000);
const EVERYONE: std::ops::Range<usize> = 0..6;

/// Six validators, of which five confirm and three kill, and one process of bank 0.
struct World {
    sample: Sample,
    anchor: Account,
    /// What each validator stamped at each offset.
    line: BTreeMap<Offset, [Option<Marker>; 6]>,
    /// The highest floor that each has stamped.
    floors: [Offset; 6],
    disk: Disk,
    signer: Signer,
    random: u64,
}

#[derive(Clone, Default)]
struct Disk {
    journal: Vec<News>,
    books: Changes,
}

impl World {
    fn new() -> Self {
        let sample = Sample::new(1, 6);
        let anchor = AnchorKey::new(BankIndex(0), &sample.banks[0]).account();
        Self {
            sample,
            anchor,
            line: BTreeMap::new(),
            floors: [Offset(0); 6],
            disk: Disk::default(),
            signer: Signer::new(true),
            random: 0,
        }
    }

    fn started() -> Self {
        let mut world = Self::new();
        world.run();
        world
    }

    fn write<T>(&mut self, work: impl FnOnce(&mut Ledger<Changes>, &mut Signer, [u8; 32]) -> T) -> T {
        let mut random = [0; 32];
        self.random += 1;
        random[..8].copy_from_slice(&self.random.to_le_bytes());
        let mut ledger = Ledger::new(&self.sample.network, self.anchor, &self.disk.books);
        let outcome = work(&mut ledger, &mut self.signer, random);
        let (news, changes) = ledger.into_changes();
        self.disk.journal.extend(news);
        self.disk.books.extend(changes);
        outcome
    }

    fn tell(&mut self, news: News) {
        self.write(|ledger, _, _| _ = ledger.handle_news(news));
    }

    fn open(&mut self, account: PublicKey) {
        self.write(|ledger, _, _| ledger.handle_order(&Order::Open(account))).unwrap().unwrap();
    }

    fn hear(&mut self, payee: PublicKey, payment: Misdirected) {
        self.tell(News::Doubtful(payee, payment));
    }

    fn poll(&mut self) -> Option<Marker> {
        self.write(|ledger, signer, random| signer.poll(ledger, random)).unwrap()
    }

    fn stamp(&mut self, marker: Marker, validators: impl IntoIterator<Item = usize>) {
        let stamps = self.line.entry(marker.offset).or_default();
        for validator in validators {
            if marker.offset >= self.floors[validator]
                && *stamps[validator].get_or_insert(marker) == marker
                && marker.purpose == Purpose::Skip
            {
                self.floors[validator] = marker.offset;
            }
        }
    }

    /// What an archive proves of a marker from the votes of these validators. Where it could prove either, it `prefers_death`.
    fn find(
        &self,
        marker: Marker,
        shown: impl IntoIterator<Item = usize>,
        prefers_death: bool,
    ) -> Option<Finding> {
        let stamps = self.line.get(&marker.offset)?;
        let stamps: Vec<_> = shown.into_iter().filter_map(|validator| stamps[validator]).collect();
        let weigh = |marker| match stamps.iter().filter(|it| **it == marker).count() {
            0..3 => (marker, Proved::Signed),
            3..5 => (marker, Proved::Unrivalled),
            _ => (marker, Proved::Confirmed(NOW)),
        };
        let mut rivals: Vec<_> = stamps.iter().copied().filter(|it| *it != marker).collect();
        let is_dead = rivals.len() >= 3;
        rivals.sort_by_key(|it| (it.subject, it.purpose as u8));
        rivals.dedup();
        let death =
            is_dead.then(|| Finding(rivals.into_iter().map(weigh).chain([(marker, Proved::Dead)]).collect()));
        let own = Some(weigh(marker)).filter(|it| it.1 != Proved::Signed).map(|it| Finding(vec![it]));
        if prefers_death { death.or(own) } else { own.or(death) }
    }

    fn learn(&mut self, marker: Marker) {
        self.tell(News::Found(self.find(marker, EVERYONE, true).unwrap()));
    }

    /// Lets the bank work, with every validator up and an honest archive, until it has nothing to do.
    fn run(&mut self) {
        for _ in 0..1000 {
            let Some(marker) = self.poll() else { return };
            self.stamp(marker, EVERYONE);
            self.learn(marker);
        }
        panic!("it never comes to rest");
    }

    fn restart_on(&mut self, disk: &Disk) {
        (self.disk, self.signer) = (disk.clone(), Signer::new(true));
    }

    fn anchor(&self) -> Anchor {
        self.disk.books.pending().unwrap().anchor
    }

    fn posting(&self, payment: Misdirected) -> Option<Posting> {
        self.disk.books.credits.get(&payment.credit).map(|(_, posting)| *posting)
    }

    fn is_open(&self, account: PublicKey) -> bool {
        self.disk.books.totals(&account).unwrap().open
    }
}

fn payment(number: u8) -> Misdirected {
    payment_from(1, number, number)
}

fn payment_from(bank: u16, payer: u8, number: u8) -> Misdirected {
    let payer = Account { bank: BankIndex(bank), key: PublicKey([payer; 32]) };
    Misdirected { payer, credit: (Timestamp(number.into()), PaymentId([number; 32])), amount: Amount(7) }
}

#[test]
fn a_payment_is_paid_back_or_credited_and_never_both() {
    let mut world = World::started();
    world.hear(SHOP, payment(1));
    world.run();
    world.hear(SHOP, payment(2));
    world.open(SHOP);
    world.run();
    (1..=3).for_each(|number| world.hear(SHOP, payment(number)));
    assert_eq!(world.disk.books.totals[&SHOP].limit(), Offset(14));
    assert_eq!(world.disk.books.misdirected, [payment(1)].into());

    let (network, bank) = (&world.sample.network, &world.sample.banks[0]);
    let owed = Misdirected { payer: world.sample.account(1), ..payment(1) };
    let make = || owed.pay_back(network, BankIndex(0), bank, &RangeSet::default(), NOW);
    let pay_back @ Payment { terms, .. } = make();
    assert!(pay_back.verify(network).is_ok() && pay_back == make());
    assert_eq!((terms.payee, terms.amount, terms.allowance.limit), (owed.payer, Amount(7), Offset(7)));
    let named = PayBack { original: owed.credit.1, number: PayBack::AUTOMATIC };
    assert_eq!(PayBack::from_reference(&terms.reference), Some(named));
}

#[test]
fn a_pay_back_waits_for_its_account_and_the_anchor_is_no_customer() {
    let mut world = World::started();
    let (sample, anchor) = (world.sample.clone(), world.anchor);
    let reference = PayBack { original: PaymentId([1; 32]), number: 1 }.reference();
    let pay_back = Terms { reference, ..sample.terms(1, 3, 0, 7) }.sign(&sample.network, &sample.wallet(1));
    let key = AnchorKey::new(BankIndex(0), &sample.banks[0]);
    let own = key.sign(&sample.network, &world.anchor().confirmed.unwrap().0, NOW);
    // A customer's cancel in the form of a marker is only a cancel.
    let reference = Reference::new(&[&[0xfe, 1][..], &[0; 40]].concat()).unwrap();
    let mimic = Terms { reference, ..sample.terms(0, 0, 1, 1) }.sign(&sample.network, &sample.wallet(0));
    let confirm = |payment| {
        let receipt = sample.receipt(&Bundle::new(&sample.network, vec![payment]), 0);
        (receipt.verify(&sample.network).unwrap(), payment)
    };
    let feed = Feed { confirmed: [pay_back, own, mimic].map(confirm).into(), ..Feed::default() };
    world.write(|ledger, _, _| ledger.handle_feed(&feed)).unwrap();
    assert_eq!((world.poll(), world.anchor().next(), world.anchor().is_incomplete), (None, Offset(1), false));
    assert_eq!(world.disk.books.totals[&sample.account(3).key].received, 7);
    assert!(!world.disk.books.totals.contains_key(&anchor.key));
    assert_eq!(
        world.write(|ledger, _, _| ledger.handle_order(&Order::Open(anchor.key))),
        Ok(Err(Refused::NotOpen))
    );
}

#[test]
fn a_restored_bank_pays_nothing_back_until_its_accounts_are_complete() {
    let mut world = World::started();
    let snapshot = world.disk.clone();
    world.open(SHOP);
    world.run();
    for disk in [snapshot, Disk::default()] {
        world.restart_on(&disk);
        world.hear(SHOP, payment(1));
        // No marker names this account, so only the wait for the operator keeps its payment.
        world.hear(PublicKey([2; 32]), payment(2));
        world.run();
        // Nor after another start, when the markers are no longer news.
        world.restart_on(&world.disk.clone());
        world.run();
        assert!(world.anchor().is_incomplete);
        assert!([1, 2].iter().all(|it| matches!(world.posting(payment(*it)), Some(Posting::Waiting(_)))));
    }
    world.open(SHOP);
    world.tell(News::Complete);
    world.run();
    assert_eq!([1, 2].map(|it| world.posting(payment(it)).unwrap()), [Posting::Credited, Posting::PaidBack]);
}

#[test]
fn an_account_that_the_operator_leaves_out_has_nothing_paid_back_and_holds_up_no_other_pay_back() {
    let mut world = World::started();
    let accounts: Vec<_> = (1..=8).map(|key| PublicKey([key; 32])).collect();
    accounts.iter().for_each(|account| world.open(*account));
    world.run();
    assert!(accounts.iter().all(|account| world.is_open(*account)));

    world.restart_on(&Disk::default());
    (1..=8).for_each(|number| world.hear(PublicKey([number; 32]), payment_from(1, 1, number)));
    let stray = payment_from(1, 1, 99);
    world.hear(PublicKey([99; 32]), stray);
    world.run();
    world.tell(News::Complete);
    (0..9).for_each(|_| world.run());
    assert_eq!(world.disk.books.misdirected, [stray].into());
    assert_eq!(world.disk.books.pending().unwrap().missing_accounts, 8);

    // They have their names already, so one marker covers them all.
    let before = world.anchor().next();
    accounts.iter().for_each(|account| world.open(*account));
    world.run();
    assert!(accounts.iter().all(|account| world.disk.books.totals[account].received == 7));
    let missing = world.disk.books.pending().unwrap().missing_accounts;
    assert_eq!((world.anchor().next().0, missing), (before.0 + 1, 0));
}

#[test]
fn a_payment_to_a_key_that_begins_like_an_open_accounts_is_paid_back() {
    let (mut world, mut lookalike) = (World::started(), SHOP);
    lookalike.0[31] ^= 1;
    world.open(SHOP);
    world.hear(lookalike, payment(1));
    (0..2).for_each(|_| world.run());
    assert_eq!(world.disk.books.misdirected, [payment(1)].into());
}

#[test]
fn a_process_is_not_up_to_date_until_every_order_that_it_found_is_carried_out() {
    let mut world = World::new();
    (1..=8).for_each(|key| world.open(PublicKey([key; 32])));
    while let Some(marker) = world.poll() {
        assert!(!world.signer.is_up_to_date());
        world.stamp(marker, EVERYONE);
        world.learn(marker);
    }
    assert!(world.signer.is_up_to_date() && world.is_open(PublicKey([8; 32])));
}

#[test]
fn a_bank_that_has_skipped_the_names_of_its_accounts_pays_back_only_later_payments() {
    let mut world = World::started();
    world.open(SHOP);
    world.run();
    world.restart_on(&Disk::default());
    assert_eq!(world.write(|ledger, signer, random| signer.skip(ledger, random)), Ok(true));
    world.run();
    let later = Misdirected { credit: (Timestamp(2 * NOW.0), PaymentId([2; 32])), ..payment(2) };
    [payment(1), later].into_iter().for_each(|payment| world.hear(SHOP, payment));
    world.tell(News::Complete);
    world.run();
    assert_eq!(world.disk.books.misdirected, [later].into());
}

#[test]
fn a_bank_that_has_missed_no_orders_needs_no_operator() {
    let mut world = World::started();
    world.open(SHOP);
    world.run();
    let snapshot = world.disk.clone();
    world.hear(PublicKey([2; 32]), payment(1));
    world.run();
    world.restart_on(&snapshot);
    world.hear(PublicKey([2; 32]), payment(2));
    world.run();
    world.hear(PublicKey([2; 32]), payment(1));
    assert_eq!(world.disk.books.misdirected, [payment(1), payment(2)].into());
}

#[test]
fn a_receipt_for_a_marker_that_a_snapshot_had_in_flight_opens_no_account() {
    let mut world = World::started();
    world.hear(SHOP, payment(1));
    world.open(SHOP);
    let in_flight = world.poll().unwrap();
    let snapshot = world.disk.clone();
    world.stamp(in_flight, EVERYONE);

    // The opening was never acknowledged, so the operator of a bank with no disks leaves it out.
    world.restart_on(&Disk::default());
    world.hear(SHOP, payment(1));
    world.run();
    world.tell(News::Complete);
    world.run();
    assert!(matches!(world.posting(payment(1)), Some(Posting::Waiting(_))));

    world.restart_on(&snapshot);
    assert_eq!(world.poll(), Some(in_flight));
    world.learn(in_flight);
    assert!(world.poll().is_some() && !world.is_open(SHOP));
    world.run();
    assert_eq!((world.is_open(SHOP), world.posting(payment(1))), (true, Some(Posting::Credited)));
}

#[test]
fn a_receipt_opens_nothing_once_a_higher_marker_is_known_or_for_orders_that_came_after_its_marker() {
    let mut world = World::started();
    world.open(SHOP);
    let first = world.poll().unwrap();
    let higher = Marker { offset: Offset(first.offset.0 + 2), purpose: Purpose::Start, ..first };
    [first, higher].into_iter().for_each(|marker| world.stamp(marker, EVERYONE));
    [higher, first].into_iter().for_each(|marker| world.learn(marker));
    assert!(world.poll().is_some() && !world.is_open(SHOP));
    world.run();

    world.open(PublicKey([2; 32]));
    let marker = world.poll().unwrap();
    world.open(PublicKey([3; 32]));
    world.stamp(marker, EVERYONE);
    world.learn(marker);
    assert_eq!(world.poll().unwrap().purpose, Purpose::Orders);
    assert_eq!([1, 2, 3].map(|key| world.is_open(PublicKey([key; 32]))), [true, true, false]);
}

#[test]
fn a_receipt_opens_nothing_below_a_marker_that_may_yet_be_confirmed() {
    let mut world = World::started();
    world.open(SHOP);
    let first = world.poll().unwrap();
    let higher = Marker { offset: Offset(first.offset.0 + 1), purpose: Purpose::Start, ..first };
    world.stamp(first, EVERYONE);
    world.stamp(higher, 0..4);
    [first, higher].into_iter().for_each(|marker| world.learn(marker));
    assert!(world.poll().is_some() && !world.is_open(SHOP));
    world.run();
    assert!(world.is_open(SHOP));
}

#[test]
fn orders_that_wait_are_not_passed_over_after_a_restart() {
    let mut world = World::started();
    world.open(SHOP);
    let marker = world.poll().unwrap();
    world.stamp(marker, EVERYONE);
    world.learn(marker);
    let snapshot = world.disk.clone();
    world.hear(SHOP, payment(1));
    world.run();
    assert_eq!(world.posting(payment(1)), Some(Posting::Credited));

    world.restart_on(&snapshot);
    world.hear(SHOP, payment(1));
    world.run();
    assert_eq!((world.posting(payment(1)), world.anchor().is_incomplete), (Some(Posting::Credited), false));
}

#[test]
fn an_archive_that_shows_only_some_votes_of_a_confirmed_marker_gets_nothing_credited() {
    let mut world = World::started();
    let snapshot = world.disk.clone();
    world.hear(SHOP, payment(1));
    world.run();

    world.restart_on(&snapshot);
    world.open(SHOP);
    let rival = world.poll().unwrap();
    world.tell(News::Found(world.find(rival, 0..3, true).unwrap()));
    world.run();
    world.hear(SHOP, payment(1));
    assert_eq!((world.is_open(SHOP), world.posting(payment(1))), (true, Some(Posting::PaidBack)));
}

#[test]
fn a_split_marker_under_a_confirmed_opening_is_not_repeated() {
    let mut world = World::started();
    let snapshot = world.disk.clone();
    world.hear(SHOP, payment(1));
    let back = world.poll().unwrap();
    world.stamp(back, 0..3);

    // Each of the two is dead, and each has enough votes to kill.
    world.restart_on(&snapshot);
    world.open(SHOP);
    let rival = world.poll().unwrap();
    world.stamp(rival, EVERYONE);
    world.tell(News::Found(world.find(rival, EVERYONE, false).unwrap()));
    world.run();
    world.hear(SHOP, payment(1));
    assert_eq!(world.posting(payment(1)), Some(Posting::Credited));

    let opening = world.anchor().confirmed.unwrap().0;
    world.restart_on(&snapshot);
    world.hear(SHOP, payment(1));
    world.open(SHOP);
    let probe = world.poll().unwrap();
    world.tell(News::Found(world.find(probe, 0..3, true).unwrap()));
    world.run();
    assert!(world.anchor().next() > opening.offset);
    assert!(matches!(world.posting(payment(1)), Some(Posting::Waiting(_))), "it has seen no proof of death");
    world.learn(back);
    world.run();
    assert_eq!(world.posting(payment(1)), Some(Posting::Credited));
}

#[test]
fn a_marker_that_is_held_back_keeps_its_payment_from_being_credited_until_it_is_dead() {
    for (votes, outcome) in [(2, Posting::Credited), (4, Posting::PaidBack)] {
        let mut world = World::started();
        let snapshot = world.disk.clone();
        world.hear(SHOP, payment(1));
        let back = world.poll().unwrap();
        world.stamp(back, 0..votes);
        world.restart_on(&snapshot);
        world.hear(SHOP, payment(1));
        world.open(SHOP);
        world.run();
        assert_eq!(world.posting(payment(1)), Some(outcome));
    }
}

#[test]
fn after_markers_are_skipped_older_payments_are_held_and_later_ones_credited() {
    let mut world = World::started();
    assert_eq!(world.write(|ledger, signer, random| signer.skip(ledger, random)), Ok(false));
    world.hear(SHOP, payment(1));
    world.run();

    world.restart_on(&Disk::default());
    world.open(SHOP);
    world.poll().unwrap();
    assert_eq!(world.write(|ledger, signer, random| signer.skip(ledger, random)), Ok(true));
    world.run();
    let later = Misdirected { credit: (Timestamp(2 * NOW.0), PaymentId([2; 32])), ..payment(2) };
    [payment(1), later].into_iter().for_each(|payment| world.hear(SHOP, payment));
    assert_eq!(
        [payment(1), later].map(|it| world.posting(it).unwrap()),
        [Posting::Held(Amount(7)), Posting::Credited]
    );
    assert!(world.anchor().is_incomplete && world.disk.books.totals[&SHOP].held == 7);
}

#[test]
fn a_payment_and_a_deposit_under_its_id_count_once_on_whichever_disks_and_in_either_order() {
    let make_good = |world: &mut World, payment: Misdirected| {
        let order = Order::Deposit(SHOP, payment.credit.1.to_string(), payment.amount);
        let answer = world.write(|ledger, _, _| ledger.handle_order(&order)).unwrap();
        world.run();
        answer.map(|_| world.disk.books.totals[&SHOP].limit().0)
    };
    let mut world = World::started();
    world.hear(SHOP, payment(9));
    world.run();
    world.open(SHOP);
    world.run();
    world.hear(SHOP, payment(1));
    let backup = world.disk.clone();
    world.hear(SHOP, payment(2));

    // The archives have lost all three. The backup has credited the first, and paid back the last.
    world.restart_on(&backup);
    assert_eq!(world.write(|ledger, signer, random| signer.skip(ledger, random)), Ok(true));
    world.run();
    let limits = [1, 2, 9].map(|number| make_good(&mut world, payment(number)));
    assert_eq!(limits, [Ok(7), Ok(14), Err(Refused::PaidBack)]);

    // Somebody posts the receipt of one that is never held, as a pay-back is not.
    let Misdirected { payer, credit, amount } = payment(2);
    world.tell(News::Paid(Incoming { credit, from: payer.bank, to: SHOP, amount }));
    assert_eq!(world.disk.books.totals[&SHOP].limit(), Offset(14));

    for disk in [backup, Disk::default()] {
        world.restart_on(&disk);
        world.write(|ledger, signer, random| signer.skip(ledger, random)).unwrap();
        world.open(SHOP);
        world.run();
        assert_eq!([1, 2].map(|number| make_good(&mut world, payment(number))), [Ok(7), Ok(14)]);
    }
}

#[test]
fn a_payment_that_a_deposit_makes_good_is_not_shown_as_held_whichever_comes_first() {
    let mut world = World::new();
    world.open(SHOP);
    assert_eq!(world.write(|ledger, signer, random| signer.skip(ledger, random)), Ok(true));
    world.run();
    [1, 2].into_iter().for_each(|number| world.hear(SHOP, payment(number)));
    for number in [1, 3, 1] {
        let order = Order::Deposit(SHOP, payment(number).credit.1.to_string(), Amount(7));
        world.write(|ledger, _, _| ledger.handle_order(&order)).unwrap().unwrap();
        world.run();
    }
    (1..=3).for_each(|number| world.hear(SHOP, payment(number)));
    let totals = &world.disk.books.totals[&SHOP];
    assert_eq!((totals.limit(), totals.held), (Offset(14), 7));
}

#[test]
fn a_deposit_under_a_payments_id_waits_while_a_marker_may_send_that_back() {
    // With three votes of six it is dead. With five it was confirmed, and an archive shows only three.
    for (votes, is_heard) in [(3, true), (3, false), (5, true), (5, false)] {
        let mut world = World::started();
        let snapshot = world.disk.clone();
        world.hear(SHOP, payment(1));
        let back = world.poll().unwrap();
        world.stamp(back, 0..votes);

        // A second run goes on above it, and a third meets it undecided below that run's opening.
        world.restart_on(&snapshot);
        world.open(SHOP);
        let rival = world.poll().unwrap();
        world.stamp(rival, EVERYONE);
        let opening = Marker { offset: Offset(rival.offset.0 + 1), ..rival };
        world.stamp(opening, EVERYONE);
        world.tell(News::Found(world.find(rival, 0..3, true).unwrap()));
        world.learn(opening);
        world.run();
        if is_heard {
            world.hear(SHOP, payment(1));
        }
        assert!(world.is_open(SHOP) && world.anchor().may_send_back(&payment(1).credit));

        let order = Order::Deposit(SHOP, payment(1).credit.1.to_string(), Amount(7));
        let deposit = |world: &mut World| {
            let answer = world.write(|ledger, _, _| ledger.handle_order(&order)).unwrap();
            world.run();
            answer.err()
        };
        let first = deposit(&mut world);
        world.learn(back);
        world.hear(SHOP, payment(1));
        let second = deposit(&mut world);
        let (limit, went_back) =
            (world.disk.books.totals[&SHOP].limit().0, world.disk.books.misdirected.len());
        assert_eq!((limit, went_back), if votes == 5 { (0, 1) } else { (7, 0) });
        assert_eq!((first, second), (Some(Refused::Undecided), (votes == 5).then_some(Refused::PaidBack)));
    }
}

/// How many go back before `victim`, while the bank hears of `more` for each that does.
fn turn_of(victim: Misdirected, before: Vec<Misdirected>, more: impl Fn(u8) -> Vec<Misdirected>) -> u8 {
    let mut world = World::started();
    before.into_iter().for_each(|payment| world.hear(SHOP, payment));
    for turn in 0..50 {
        let marker = world.poll().unwrap();
        if marker.sends_back() == Some(victim.credit) {
            return turn;
        }
        more(turn).into_iter().chain([victim]).for_each(|payment| world.hear(SHOP, payment));
        world.stamp(marker, EVERYONE);
        world.learn(marker);
    }
    panic!("it never goes back");
}

#[test]
fn no_bank_and_no_payer_keeps_another_from_being_paid_back() {
    let (victim, none) = (payment_from(1, 1, 255), |_| Vec::new());
    assert!(turn_of(victim, (2..99).map(|number| payment_from(1, 2, number)).collect(), none) <= 2);
    assert!(turn_of(victim, (2..99).map(|number| payment_from(0, number, number)).collect(), none) <= 2);
    let ahead = |turn| (0..3).map(|more| payment(10 + 3 * turn + more)).collect();
    assert!(turn_of(victim, vec![payment(2), payment(3)], ahead) <= 2);
}

#[test]
fn only_enough_true_votes_at_the_markers_offset_are_a_finding() {
    let (sample, marker) = (Sample::new(1, 6), World::new().poll().unwrap());
    let (network, key) = (&sample.network, AnchorKey::new(BankIndex(0), &sample.banks[0]));
    let rival = Marker { purpose: Purpose::Back, ..marker };
    let [own, other] = [marker, rival].map(|marker| key.sign(network, &marker, NOW));
    assert_eq!(
        [own, other].map(|it| Marker::of(&it.terms).filter(|_| it.verify(network).is_ok())),
        [Some(marker), Some(rival)]
    );
    let votes = |payment, voters| sample.endorsement(&Bundle::new(network, vec![payment]), 0, 0..voters);
    let found = |proof| Finding::from_proof(network, key.account(), marker, proof).map(|finding| finding.0);
    let death = |payment, rival| found(ProofFile::Death(DeathProof::new(payment, vec![rival])));

    assert_eq!(found(ProofFile::Receipt(Receipt(votes(other, 5)))).unwrap()[1..], [(marker, Proved::Dead)]);
    assert_eq!(found(ProofFile::Receipt(Receipt(votes(own, 2)))), None);
    assert_eq!(found(ProofFile::Receipt(Receipt(votes(own, 4)))).unwrap(), [(marker, Proved::Unrivalled)]);
    let mut forged = votes(other, 5);
    forged.parts[0].votes[4].timestamp.0 += 1;
    assert_eq!([death(own, votes(other, 2)), death(own, forged)], [None, None]);
    assert_eq!(death(own, votes(other, 3)).unwrap(), [(rival, Proved::Unrivalled), (marker, Proved::Dead)]);
    let strangers = AnchorKey::new(BankIndex(1), &sample.banks[1]).sign(network, &rival, NOW);
    assert_eq!(death(own, votes(strangers, 5)), None);

    // A copy with another date is a rival to the validators, and the same marker to the bank.
    let copy = key.sign(network, &marker, Timestamp::ZERO);
    assert!(
        matches!(death(own, votes(copy, 5)).unwrap()[..], [(found, Proved::Confirmed(_))] if found == marker)
    );
    let split = |payments: [Payment; 3]| {
        let two_each = (0..)
            .zip(payments)
            .map(|(at, it)| sample.endorsement(&Bundle::new(network, vec![it]), 0, 2 * at..2 * at + 2));
        found(ProofFile::Release(ReleaseProof { voids: two_each.map(VoidVotes::of_cancel).collect() }))
            .unwrap()
    };
    assert_eq!(split([own, copy, other]), [(marker, Proved::Unrivalled)]);
    assert_eq!(split([own, other, other]), [(rival, Proved::Unrivalled), (marker, Proved::Dead)]);
}

#[derive(Clone, Debug)]
enum Event {
    Open(u8),
    Hear(u8),
    /// The bank's marker reaches the first set of validators, and an archive shows it the votes of the second.
    Work(u8, u8, bool),
    /// A marker that was held back reaches these validators.
    Late(usize, u8),
    /// A feed brings a marker, if that is confirmed.
    Feed(usize),
    Snapshot,
    Restore(usize),
    /// The operator says that the accounts are complete. Only after a skip need that be true.
    Complete,
}

fn event() -> impl Strategy<Value = Event> {
    let set = || prop_oneof![Just(63), Just(63), 0..64u8];
    prop_oneof![
        2 => (0..3u8).prop_map(Event::Open),
        4 => (1..7u8).prop_map(Event::Hear),
        16 => (set(), set(), any::<bool>()).prop_map(|(reached, shown, death)| Event::Work(reached, shown, death)),
        1 => (0..99usize, set()).prop_map(|(marker, reached)| Event::Late(marker, reached)),
        2 => (0..99usize).prop_map(Event::Feed),
        2 => Just(Event::Snapshot),
        2 => (0..99usize).prop_map(Event::Restore),
        2 => Just(Event::Complete),
    ]
}

fn members(set: u8) -> impl Iterator<Item = usize> {
    EVERYONE.filter(move |validator| set >> validator & 1 == 1)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn no_payment_is_both_credited_and_paid_back_whatever_is_restored(events in prop::collection::vec(event(), 0..150)) {
        let (mut world, mut disks, mut signed) = (World::new(), vec![Disk::default()], Vec::new());
        let (account, mut ordered) = (|number: u8| PublicKey([number % 3 + 1; 32]), BTreeSet::new());
        let mut outcomes = BTreeMap::<Credit, Posting>::new();
        let mut check = |world: &World| {
            for (credit, (_, posting)) in &world.disk.books.credits {
                let posting = if *posting == Posting::Marked { Posting::PaidBack } else { *posting };
                if !matches!(posting, Posting::Waiting(_)) {
                    assert_eq!(*outcomes.entry(*credit).or_insert(posting), posting);
                }
            }
        };
        for event in events {
            match event {
                Event::Open(number) => {
                    ordered.insert(account(number));
                    world.open(account(number));
                }
                Event::Hear(number) => world.hear(account(number), payment(number)),
                Event::Work(reached, shown, prefers_death) => if let Some(marker) = world.poll() {
                    signed.push(marker);
                    world.stamp(marker, members(reached));
                    world.find(marker, members(shown), prefers_death).into_iter().for_each(|it| world.tell(News::Found(it)));
                },
                Event::Late(..) | Event::Feed(_) if signed.is_empty() => {}
                Event::Late(marker, reached) => world.stamp(signed[marker % signed.len()], members(reached)),
                Event::Feed(marker) => {
                    let found = world.find(signed[marker % signed.len()], EVERYONE, false);
                    found.filter(|it| it.0.len() == 1 && it.is_final()).into_iter().for_each(|it| world.tell(News::Found(it)));
                }
                Event::Snapshot => disks.push(world.disk.clone()),
                Event::Restore(disk) => {
                    disks.push(world.disk.clone());
                    world.restart_on(&disks[disk % disks.len()]);
                }
                Event::Complete if world.signer.has_started() => world.tell(News::Complete),
                Event::Complete => {}
            }
            check(&world);
        }

        // Once the faults end and every order is repeated, every payment has an outcome.
        world.run();
        check(&world);
        ordered.iter().for_each(|account| world.open(*account));
        world.tell(News::Complete);
        (1..7).for_each(|number| world.hear(account(number), payment(number)));
        world.run();
        for (marker, _) in world.anchor().undecided {
            world.stamp(marker, EVERYONE);
            world.learn(marker);
        }
        check(&world);
        for number in 1..7 {
            prop_assert!(matches!(world.posting(payment(number)), Some(Posting::Credited | Posting::PaidBack)), "{number}");
        }

        let empty = Changes::default();
        let mut replayed = Ledger::new(&world.sample.network, world.anchor, &empty);
        world.disk.journal.iter().for_each(|news| assert_eq!(replayed.handle_news(news.clone()), Ok(true)));
        prop_assert_eq!(replayed.into_changes().1, world.disk.books);
    }
}

/// What the first validator, which lies, and the operator add to those events.
#[derive(Clone, Debug)]
enum Harsher {
    Event(Event),
    /// The liar's vote at a marker's offset is now for that marker, whatever it was before.
    Equivocate(usize),
    /// The bank asks again about a marker that the line has passed.
    Watch(usize, u8, bool),
    Skip,
}

fn harsher() -> impl Strategy<Value = Harsher> {
    prop_oneof![
        40 => event().prop_map(Harsher::Event),
        8 => (0..4usize).prop_map(Harsher::Equivocate),
        3 => (0..9usize, 0..64u8, any::<bool>()).prop_map(|(at, shown, death)| Harsher::Watch(at, shown, death)),
        1 => Just(Harsher::Skip),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn nor_is_one_both_with_a_validator_that_votes_twice_and_an_operator_who_skips(events in prop::collection::vec(harsher(), 0..250)) {
        let (mut world, mut disks, mut signed) = (World::new(), vec![Disk::default()], Vec::<Marker>::new());
        let (account, mut opened) = (|number: u8| PublicKey([number % 3 + 1; 32]), BTreeSet::new());
        let (mut credited, mut returned, mut has_skipped) = (BTreeSet::new(), BTreeSet::new(), false);
        let mut told = BTreeSet::new();
        for event in events {
            let found = match event {
                Harsher::Event(Event::Open(number)) => { world.open(account(number)); None }
                Harsher::Event(Event::Hear(number)) => { world.hear(account(number), payment(number)); None }
                Harsher::Event(Event::Work(reached, shown, death)) => world.poll().and_then(|marker| {
                    signed.push(marker);
                    world.stamp(marker, members(reached));
                    world.find(marker, members(shown), death)
                }),
                Harsher::Event(Event::Late(..) | Event::Feed(_)) | Harsher::Equivocate(_) if signed.is_empty() => None,
                Harsher::Event(Event::Late(at, reached)) => { world.stamp(signed[at % signed.len()], members(reached)); None }
                Harsher::Event(Event::Feed(at)) => world.find(signed[at % signed.len()], EVERYONE, false).filter(|it| it.0.len() == 1 && it.is_final()),
                Harsher::Event(Event::Snapshot) => { disks.push(world.disk.clone()); None }
                Harsher::Event(Event::Restore(disk)) => {
                    disks.push(world.disk.clone());
                    world.restart_on(&disks[disk % disks.len()]);
                    None
                }
                Harsher::Event(Event::Complete) => {
                    if world.signer.has_started() {
                        opened.iter().filter(|_| has_skipped).for_each(|account| world.open(*account));
                        world.tell(News::Complete);
                    }
                    None
                }
                Harsher::Equivocate(back) => {
                    let marker = signed[signed.len() - 1 - back % signed.len()];
                    world.line.entry(marker.offset).or_default()[0] = Some(marker);
                    None
                }
                Harsher::Watch(at, shown, death) => {
                    let undecided = world.anchor().undecided;
                    undecided.get(at % undecided.len().max(1)).and_then(|it| world.find(it.0, members(shown), death))
                }
                Harsher::Skip => { has_skipped |= world.write(|ledger, signer, random| signer.skip(ledger, random)).unwrap(); None }
            };
            found.into_iter().for_each(|it| world.tell(News::Found(it)));
            opened.extend(world.disk.books.totals.iter().filter(|(_, it)| it.open).map(|(key, _)| *key));
            for (credit, (_, posting)) in &world.disk.books.credits {
                credited.extend((*posting == Posting::Credited).then_some(*credit));
                returned.extend(matches!(posting, Posting::PaidBack | Posting::Marked).then_some(*credit));
            }
            prop_assert!(credited.is_disjoint(&returned));
            // Whatever a till was ever told, by any disk, covers all that ever goes back.
            told.extend(world.disk.books.totals.iter().filter(|(_, it)| it.open).map(|(key, it)| (*key, it.paid_back_until)));
            for number in (1..7).filter(|number| returned.contains(&payment(*number).credit)) {
                let issued_at = Some(payment(number).credit.0);
                prop_assert!(told.iter().all(|(key, until)| *key != account(number) || issued_at <= *until));
            }
        }
    }
}
