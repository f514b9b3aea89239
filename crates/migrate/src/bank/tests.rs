//! Histories that the committed sample does not have, among six validators of which five confirm and one may lie.

use serde_json::Value;
use tallyline_audit::Entry;
use tallyline_protocol::{
    Amount, Digest, Fate, Kind, Offset, PaymentId, PublicKey, Quorum, Range, Round, Timestamp, ValidatorIndex,
};

use super::accounts::{Accounts, Why, returner_of};
use super::journal::{Marker, Misdirected, News, Order, Proved, Purpose};
use super::*;

const ANN: Account = Account { bank: BankIndex(0), key: PublicKey([1; 32]) };
const STRANGER: Account = Account { bank: BankIndex(1), key: PublicKey([2; 32]) };
const TIME: Timestamp = Timestamp(1000);

fn bank_key() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

fn quorum() -> Quorum {
    Quorum::most_tolerant(6).unwrap()
}

fn id(number: u8) -> PaymentId {
    PaymentId([number; 32])
}

fn logged(number: u8, [payer, payee]: [Account; 2], range: std::ops::Range<u64>, votes: u16) -> Entry {
    Entry {
        reference: tallyline_protocol::Reference::EMPTY,
        category: tallyline_audit::Category::Payment,
        id: id(number),
        payer,
        payee,
        range: Range { start: Offset(range.start), end: Offset(range.end) },
        kind: Kind::Old,
        state: if votes >= 5 { Fate::Confirmed } else { Fate::Pending },
        round: Round::FIRST,
        votes,
        timestamp: Some(TIME),
        sway: quorum().sway(&[None; 6], &[TIME; 6]),
    }
}

fn pay_back(original: u8, amount: u64, votes: u16) -> Entry {
    let returner = Account { key: returner_of(&bank_key(), id(original)), ..ANN };
    logged(original + 100, [returner, STRANGER], 0..amount, votes)
}

fn open() -> Vec<News> {
    vec![News::Ordered(Order::Open(ANN.key)), News::CarriedOut(1)]
}

fn deposit(name: impl ToString, amount: u64) -> Vec<News> {
    vec![News::Ordered(Order::Deposit(ANN.key, name.to_string(), Amount(amount))), News::CarriedOut(1)]
}

fn paid(number: u8, amount: u64) -> Vec<News> {
    vec![News::Paid {
        issued_at: TIME,
        id: id(number),
        from: STRANGER.bank,
        to: ANN.key,
        amount: Amount(amount),
    }]
}

fn doubtful(number: u8, amount: u64) -> Vec<News> {
    let payment = Misdirected { _payer: STRANGER, issued_at: TIME, id: id(number), amount: Amount(amount) };
    vec![News::Doubtful(ANN.key, payment)]
}

#[derive(Debug)]
struct Outcome {
    orders: Vec<Value>,
    /// What the orders deposit, and what is undecided.
    money: (u128, Vec<(Why, u128)>),
}

fn upgrade(journal: &[Vec<News>], log: &[Entry], not_whole: u16) -> Result<Outcome> {
    let mut accounts = Accounts::default();
    let heard: Vec<_> = journal.concat().into_iter().filter_map(|news| accounts.handle_news(news)).collect();
    accounts.end_journal();
    let closing = Closing {
        statement: 0,
        hash: Digest([0; 32]),
        not_whole: (0..not_whole).map(ValidatorIndex).collect(),
    };
    let count = Count {
        bank: ANN.bank,
        quorum: quorum(),
        closing: &closing,
        lost_votes: [(id(77), 2)].into(),
        anchor: anchor_of(&bank_key()),
    };
    count.payments(&mut accounts, log.iter().copied().map(Ok), heard.iter().copied().map(Ok))?;
    let [(key, account)] =
        <[_; 1]>::try_from(accounts.finish(&bank_key(), heard.into_iter().map(anyhow::Ok))?).unwrap();
    let (orders, undecided) = Opened::default().add(Account { key, ..ANN }, account);
    let deposits = orders.iter().filter(|it| it["deposit"].is_string());
    let balance = deposits.map(|it| it["amount"].as_str().unwrap().parse::<u128>().unwrap()).sum();
    Ok(Outcome { orders, money: (balance, undecided.iter().map(|it| (it.why, it.amount)).collect()) })
}

fn money(journal: &[Vec<News>], log: &[Entry]) -> (u128, Vec<(Why, u128)>) {
    upgrade(journal, log, 0).unwrap().money
}

#[test]
fn payments_count_once_whether_or_not_the_bank_heard_of_them() {
    let log = [
        logged(1, [STRANGER, ANN], 0..20, 5),
        logged(2, [STRANGER, ANN], 20..23, 6),
        logged(3, [ANN, STRANGER], 0..50, 5),
        logged(4, [ANN, ANN], 50..70, 5),
        Entry { kind: Kind::Transfer, ..logged(5, [STRANGER, ANN], 0..1000, 5) },
    ];
    let outcome = upgrade(&[open(), deposit("a", 100), paid(1, 20)], &log, 0).unwrap();
    assert_eq!(outcome.money, (73, vec![]));
    assert_eq!(outcome.orders[0]["paid_before"], "50");
}

#[test]
fn orders_take_effect_as_they_did_or_would_have() {
    let saved = vec![News::Ordered(Order::Deposit(ANN.key, "waits".into(), Amount(5)))];
    let journal =
        [deposit("early", 1000), open(), deposit("a", 100), deposit("a", 7), deposit("b", u64::MAX), saved];
    assert_eq!(money(&journal, &[]), (105, vec![]));
}

#[test]
fn a_payment_is_held_back_only_if_unseen_votes_can_confirm_it() {
    let journal = [open(), deposit("a", 100)];
    for (number, votes, not_whole, is_held) in
        [(1, 3, 0, false), (1, 4, 0, true), (1, 3, 1, true), (1, 2, 1, false), (77, 2, 0, true)]
    {
        let outcome = upgrade(&journal, &[logged(number, [ANN, STRANGER], 0..30, votes)], not_whole).unwrap();
        assert_eq!(outcome.money, if is_held { (70, vec![(Why::HeldBack, 30)]) } else { (100, vec![]) });
    }
    let dead = Entry { state: Fate::Dead, ..logged(1, [ANN, STRANGER], 0..30, 3) };
    assert_eq!(upgrade(&journal, &[dead], 1).unwrap().money, (100, vec![]));
    assert_eq!(money(&journal, &[logged(1, [STRANGER, ANN], 0..30, 4)]), (100, vec![(Why::MayBePaid, 30)]));
}

#[test]
fn rivals_are_held_back_once() {
    let log = [logged(1, [ANN, STRANGER], 0..80, 2), logged(2, [ANN, STRANGER], 0..90, 2)];
    let outcome = upgrade(&[open(), deposit("a", 100)], &log, 2).unwrap();
    assert_eq!(outcome.money, (10, vec![(Why::HeldBack, 90)]));
    assert_eq!(outcome.orders.iter().filter(|it| it["name"] == "format-1.held.0").count(), 2);
}

#[test]
fn a_hold_is_whole_however_little_the_journal_gives_its_account() {
    let log = [
        logged(1, [ANN, STRANGER], 0..10, 5),
        logged(2, [ANN, STRANGER], 10..40, 4),
        logged(3, [ANN, STRANGER], 40..45, 4),
    ];
    for (journal, short) in [(vec![open()], 45), (vec![open(), deposit("a", 25)], 20)] {
        assert_eq!(
            money(&journal, &log),
            (0, vec![(Why::Overdrawn, short), (Why::HeldBack, 30), (Why::HeldBack, 5)])
        );
    }
}

#[test]
fn an_account_that_only_a_marker_opens_keeps_what_it_received() {
    let anchor = Account { key: anchor_of(&bank_key()), ..ANN };
    let opens = |key| {
        let subject =
            [&[0xfe, Purpose::Orders as u8][..], &[7; 8], &LostBefore::name_of(key).to_be_bytes()].concat();
        Entry {
            reference: tallyline_protocol::Reference::new(&subject).unwrap(),
            ..logged(9, [anchor; 2], 0..1, 5)
        }
    };
    let sale = logged(1, [STRANGER, ANN], 0..11, 5);
    assert_eq!(money(&[], &[sale, opens(&ANN.key)]), (11, vec![]));
    assert_eq!(money(&[], &[sale, opens(&ANN.key), pay_back(1, 11, 5)]), (0, vec![]));
    assert_eq!(money(&[], &[sale, opens(&STRANGER.key)]), (0, vec![(Why::NotOpen, 11)]));
}

#[test]
fn a_payment_that_came_before_its_account_is_credited_unless_it_may_have_gone_back() {
    let (early, payment) = ([doubtful(1, 11), open()], logged(1, [STRANGER, ANN], 0..11, 5));
    assert_eq!(money(&early, &[payment]), (11, vec![]));
    assert_eq!(money(&early, &[payment, pay_back(1, 11, 3)]), (11, vec![]));
    assert_eq!(money(&early, &[payment, pay_back(1, 11, 4)]), (0, vec![(Why::MayHaveGoneBack, 11)]));
    assert_eq!(money(&early[..1], &[payment]), (0, vec![(Why::NotOpen, 11)]));
    // A journal that was put back may not know of the payment at all.
    for journal in [&early[..], &early[1..]] {
        let outcome = upgrade(journal, &[payment, pay_back(1, 11, 5)], 0).unwrap();
        assert_eq!(outcome.money, (0, vec![]));
        assert!(outcome.orders[0]["paid_back_until"].as_u64().unwrap() >= TIME.0);
    }
}

#[test]
fn a_credit_that_is_no_later_than_one_that_went_back_is_named_to_the_bank() {
    let [first, second, third] = [1, 2, 3].map(|number| logged(number, [STRANGER, ANN], 0..11, 5));
    let journal = [doubtful(1, 11), doubtful(2, 11), open(), paid(3, 11)];
    let outcome = upgrade(&journal, &[first, second, third, pay_back(1, 11, 5)], 0).unwrap();
    assert_eq!(outcome.money, (22, vec![]));
    let named = outcome.orders.iter().filter(|it| it["deposited_before"].is_string());
    assert_eq!(Vec::from_iter(named.map(|it| it["name"].clone())), [2, 3].map(|it| id(it).to_string()));
}

#[test]
fn after_a_skip_only_a_deposit_makes_an_older_payment_good() {
    let marker = Marker { offset: Offset(0), purpose: Purpose::Skip, _rest: ([0; 32], TIME) };
    let (skip, log) =
        (vec![News::Found(vec![(marker, Proved::Confirmed(TIME))])], [logged(1, [STRANGER, ANN], 0..11, 5)]);
    assert_eq!(money(&[doubtful(1, 11), open(), skip.clone()], &log), (11, vec![]));
    let journal = [skip, open(), doubtful(1, 11), deposit(id(1), 10)];
    assert_eq!(money(&journal[..3], &log), (0, vec![(Why::MayHaveGoneBack, 11)]));
    assert_eq!(money(&journal, &log), (10, vec![]));
}

#[test]
fn of_a_payment_and_a_deposit_under_its_id_the_first_counts() {
    let log = [logged(1, [STRANGER, ANN], 0..11, 5)];
    assert_eq!(money(&[open(), paid(1, 11), deposit(id(1), 10)], &log).0, 11);
    assert_eq!(money(&[open(), deposit(id(1), 10), paid(1, 11)], &log).0, 10);
    assert_eq!(money(&[open(), deposit(id(1), 10)], &log).0, 10);
}

#[test]
fn a_closing_that_rules_out_a_credit_is_refused() {
    let journal = [open(), paid(2, 11)];
    for log in [&[][..], &[logged(2, [STRANGER, ANN], 0..11, 3)], &[logged(3, [STRANGER, ANN], 0..1, 5)]] {
        assert!(upgrade(&journal, log, 0).unwrap_err().to_string().contains("rules out"));
    }
    assert_eq!(money(&journal, &[logged(2, [STRANGER, ANN], 0..11, 4)]), (11, vec![]));
    assert_eq!(upgrade(&journal, &[], 6).unwrap().money, (11, vec![]));
}

#[test]
fn odd_books_lose_no_money_and_make_none() {
    assert_eq!(
        money(&[open(), deposit("a", 5)], &[logged(1, [ANN, STRANGER], 0..8, 5)]),
        (0, vec![(Why::Overdrawn, 3)])
    );
    assert_eq!(money(&[open(), deposit("a", (1 << 49) + 1)], &[]), ((1 << 49) + 1, vec![]));
    let (balance, rest) = money(&[open()], &[logged(1, [STRANGER, ANN], 0..u64::MAX, 5)]);
    assert_eq!(rest, [(Why::TooLarge, u128::from(u64::MAX) - balance)]);
    let outcome = upgrade(&[open(), deposit("format-1", 5)], &[], 0).unwrap();
    assert_eq!(
        outcome.orders.iter().map(|it| it["name"].as_str()).collect::<Vec<_>>(),
        [None, Some("format-1"), Some("format-1+")]
    );
}

#[test]
fn a_credit_that_the_log_has_lost_is_named_so_that_a_deposit_for_it_adds_nothing() {
    let Outcome { orders, money } = upgrade(&[open(), paid(1, 20)], &[], 6).unwrap();
    let named = orders.iter().filter(|it| it["deposited_before"].is_string()).map(|it| it["name"].clone());
    assert_eq!((money.0, Vec::from_iter(named)), (20, vec![id(1).to_string().into()]));
}
