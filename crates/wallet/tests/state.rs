//! The wallet's decisions about money.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Allowance, Amount, Bundle, DeathProof, Endorsement, Offset, Payment, PaymentId, ProofFile, Receipt,
    Reference, Timestamp, VoidVotes,
};
use tallyline_wallet::{
    Balance, Declined, Entry, Fate, Grounds, Identity, PaymentState, Refund, Wait, WalletState,
};

const MINUTE: Duration = Duration::from_secs(60);

/// Wallet 0 with 100 to spend, among six validators: five confirm, and three kill.
struct Bench {
    sample: Sample,
    wallet: WalletState,
    now: Timestamp,
}

impl Bench {
    fn new() -> Self {
        let sample = Sample::new(1, 6);
        let mut wallet = empty_state(&sample);
        wallet.handle_history(Vec::new(), true);
        wallet.handle_allowance(Allowance::issue(
            &sample.network,
            &sample.banks[0],
            &sample.account(0),
            Offset(100),
        ));
        Self { sample, wallet, now: Sample::EPOCH }
    }

    fn pay_bill(&mut self, amount: u64, bill: &str) -> Result<PaymentId, Declined> {
        self.now.0 += 1;
        self.wallet.pay(
            self.now,
            self.sample.account(1),
            Amount(amount),
            Reference::new(bill.as_bytes()).unwrap(),
        )
    }

    fn pay(&mut self, amount: u64) -> PaymentId {
        self.pay_bill(amount, "").unwrap()
    }

    fn payment(&self, id: PaymentId) -> Payment {
        self.wallet.outgoing(id).unwrap().payment
    }

    fn range(&self, id: PaymentId) -> Range<u64> {
        let range = self.payment(id).terms.range();
        range.start.0..range.end.0
    }

    fn state(&self, id: PaymentId) -> PaymentState {
        self.wallet.outgoing(id).unwrap().state
    }

    /// A payment by the same key on another device, under the same allowance.
    fn twin(&self, offset: u64, amount: u64) -> Payment {
        let mut terms = self.sample.terms(0, 2, offset, amount);
        terms.allowance = self.wallet.allowance().unwrap();
        terms.sign(&self.sample.network, &self.sample.wallet(0))
    }

    fn votes(&self, payment: Payment, voters: Range<u16>) -> Endorsement {
        self.sample.endorsement(&Bundle::new(&self.sample.network, vec![payment]), 0, voters)
    }

    fn settle(&mut self, id: PaymentId, proof: ProofFile) {
        self.wallet.handle_fate(self.now, Fate::verify(&self.sample.network, id, proof).unwrap());
    }

    fn confirm(&mut self, id: PaymentId) {
        self.settle(id, ProofFile::Receipt(Receipt(self.votes(self.payment(id), 0..5))));
    }

    fn kill(&mut self, id: PaymentId, rival: Payment, voters: Range<u16>) {
        let rivals = vec![self.votes(rival, voters)];
        self.settle(id, ProofFile::Death(DeathProof { payment: self.payment(id), rivals }));
    }

    /// The wallet hears of these validators' votes.
    fn vote(&mut self, id: PaymentId, voters: Range<u16>) {
        self.wallet.handle_votes(self.now, &self.votes(self.payment(id), voters));
    }

    /// A payment with enough votes that the next may be signed, and too few for a receipt.
    fn pay_in_part(&mut self, amount: u64) -> PaymentId {
        let id = self.pay(amount);
        self.vote(id, 0..3);
        id
    }

    fn balance(&self) -> Balance {
        self.wallet.balance(self.now)
    }

    fn sweep(&mut self) -> Vec<Range<u64>> {
        let cancels = self.wallet.sweep(self.now).unwrap();
        cancels.iter().for_each(|&id| self.confirm(id));
        cancels.iter().map(|&id| self.range(id)).collect()
    }

    fn next_floor(&mut self, after: Duration) -> u64 {
        self.now = self.now + after;
        let id = self.pay_in_part(1);
        self.payment(id).terms.allowance.floor.0
    }
}

fn empty_state(sample: &Sample) -> WalletState {
    WalletState::new(
        Arc::new(sample.network.clone()),
        Identity { bank: sample.account(0).bank, key: sample.wallet(0) },
    )
}

fn balance(spendable: u64, in_flight: u64, unclaimed: u64) -> Balance {
    let [spendable, in_flight, unclaimed] = [spendable, in_flight, unclaimed].map(Amount);
    Balance { spendable, in_flight, unclaimed, ..Balance::default() }
}

#[test]
fn payments_take_consecutive_ranges_up_to_the_allowance() {
    let mut bench = Bench::new();
    let (first, second) = (bench.pay_in_part(30), bench.pay_in_part(70));
    assert_eq!((bench.range(first), bench.range(second)), (0..30, 30..100));
    assert_eq!(bench.payment(second).verify(&bench.sample.network), Ok(second));
    for amount in [1, u64::MAX] {
        assert_eq!(bench.pay_bill(amount, ""), Err(Declined::Insufficient { spendable: Amount(0) }));
    }
    bench.confirm(second);
    assert_eq!(bench.balance(), balance(0, 30, 0));
}

#[test]
fn a_bill_is_paid_again_only_once_its_payment_is_proved_dead() {
    let mut bench = Bench::new();
    let first = bench.pay_bill(10, "rent").unwrap();
    bench.wallet.handle_contested(first, true);
    assert_eq!(bench.pay_bill(10, "rent"), Ok(first));
    assert_eq!(bench.pay_bill(11, "rent"), Err(Declined::ReferenceTaken(first)));

    let cancel = bench.wallet.cancel(bench.now, first).unwrap()[0];
    assert_eq!(bench.pay_bill(10, "rent"), Ok(first));
    bench.confirm(cancel);
    let second = bench.pay_bill(10, "rent").unwrap();
    assert_eq!(bench.range(second), 10..20);
    bench.confirm(second);
    assert_eq!(bench.pay_bill(10, "rent"), Ok(second));
}

#[test]
fn a_wallet_that_is_behind_refuses_no_bill_for_a_payment_that_may_be_dead() {
    let mut bench = Bench::new();
    let wrong = bench.pay_bill(90, "rent").unwrap();
    let cancel = bench.wallet.cancel(bench.now, wrong).unwrap()[0];
    assert_eq!(bench.pay_bill(9, "rent"), Err(Declined::Waiting(Wait::Payment(wrong))));
    bench.wallet.handle_restored();
    assert_eq!(bench.pay_bill(9, "rent"), Err(Declined::Waiting(Wait::History)));
    bench.wallet.handle_history(Vec::new(), true);
    assert!(matches!(bench.pay_bill(9, "rent"), Err(Declined::Waiting(_))));
    bench.confirm(cancel);
    bench.sweep();
    bench.pay_bill(9, "rent").unwrap();
}

#[test]
fn a_cancel_stops_the_sending_and_its_receipt_proves_the_death() {
    let mut bench = Bench::new();
    let id = bench.pay(10);
    let cancels = bench.wallet.cancel(bench.now, id).unwrap();
    assert_eq!(
        bench.wallet.cancel(bench.now + MINUTE, id).as_ref(),
        Ok(&cancels),
        "a second would split the vote"
    );
    assert!(bench.wallet.to_send(id).is_none() && bench.wallet.to_send(cancels[0]).is_some());

    bench.confirm(cancels[0]);
    let Some((_, Some(Grounds::Fate(Fate::Dead(proof))))) = bench.wallet.poll_unsaved().pop() else {
        panic!("no proof")
    };
    assert_eq!(proof.verify(&bench.sample.network).unwrap().id(), id);
    assert_eq!(bench.balance(), balance(90, 0, 0));
}

#[test]
fn a_cancel_that_comes_too_late_dies() {
    let mut bench = Bench::new();
    let id = bench.pay(10);
    let cancel = bench.wallet.cancel(bench.now, id).unwrap()[0];
    bench.confirm(id);
    assert_eq!((bench.state(id), bench.state(cancel)), (PaymentState::Confirmed, PaymentState::Dead));
    assert_eq!(bench.wallet.cancel(bench.now, id), Err(Declined::AlreadyPaid(id)));
}

#[test]
fn an_unknown_rival_makes_the_wallet_sweep_all_that_no_live_payment_covers() {
    let mut bench = Bench::new();
    let id = bench.pay(30);
    bench.kill(id, bench.twin(10, 5), 0..5);
    assert_eq!(bench.pay_bill(1, ""), Err(Declined::Waiting(Wait::History)));

    let later = bench.twin(40, 20);
    bench.wallet.handle_history(vec![later, bench.twin(10, 5)], true);
    assert_eq!(bench.balance(), balance(0, 20, 75));
    assert_eq!(bench.sweep(), [0..10, 15..30, 30..40, 60..100]);
    let later = later.id(&bench.sample.network);
    assert_eq!(bench.pay_bill(1, ""), Err(Declined::Waiting(Wait::Payment(later))));
    bench.confirm(later);
    bench.wallet.handle_released_by_bank(bench.now, 0);
    assert_eq!(bench.pay_bill(75, ""), Err(Declined::Waiting(Wait::Release)));
    assert_eq!(bench.pay_bill(76, ""), Err(Declined::Insufficient { spendable: Amount(0) }));
}

#[test]
fn an_even_split_kills_both_sides_and_leaves_nothing_to_reclaim() {
    let mut bench = Bench::new();
    let (id, twin) = (bench.pay(10), bench.twin(0, 10));
    bench.kill(id, twin, 0..3);
    assert_eq!(bench.balance(), balance(0, 10, 90));
    bench.kill(twin.id(&bench.sample.network), bench.payment(id), 3..6);
    assert_eq!((bench.balance(), bench.sweep().pop()), (balance(0, 0, 90), Some(10..100)));
}

#[test]
fn a_cancel_that_wins_without_a_quorum_is_settled_and_kills_its_payment() {
    let mut bench = Bench::new();
    let id = bench.pay(40);
    let cancel = bench.wallet.cancel(bench.now, id).unwrap()[0];
    bench.vote(cancel, 2..6);
    bench.wallet.handle_released_by_bank(bench.now, 0);
    assert!(bench.wallet.to_send(cancel).is_some(), "the bank may not have seen those votes");
    bench.wallet.handle_released_by_bank(bench.now, 40);
    assert_eq!((bench.state(id), bench.state(cancel)), (PaymentState::Dead, PaymentState::Released));
    assert_eq!((bench.balance(), bench.wallet.open()), (balance(60, 0, 0), Vec::new()));
}

/// The bank has lost both its disks, and the archives the cancel's votes. Only the wallet still has them.
#[test]
fn a_cancel_with_no_receipt_is_made_good_when_the_bank_forgets_its_release() {
    let mut bench = Bench::new();
    let id = bench.pay(40);
    let cancel = bench.wallet.cancel(bench.now, id).unwrap()[0];
    bench.vote(id, 0..2);
    bench.vote(cancel, 2..6);
    bench.wallet.handle_released_by_bank(bench.now, 40);
    assert_eq!((bench.state(cancel), bench.balance().returning), (PaymentState::Released, Amount(0)));

    bench.wallet.handle_released_by_bank(bench.now, 0);
    assert_eq!(bench.pay_bill(100, ""), Err(Declined::Waiting(Wait::Release)));
    let log = bench.wallet.poll_unsaved();
    let mut reopened = empty_state(&bench.sample);
    log.iter().for_each(|(entry, _)| reopened.replay(entry).unwrap());
    reopened.handle_released_by_bank(bench.now, 0);
    let saved = reopened.poll_votes_for_bank()[0];
    let Some(Grounds::Votes(endorsement)) = log[saved.votes as usize].1.clone() else { panic!("no votes") };
    let void = VoidVotes { endorsement, rivals: Vec::new() }.verify(&bench.sample.network).unwrap();
    assert_eq!((void.range.amount(), void.voters.len()), (Amount(40), 4));
}

#[test]
fn a_bank_that_stays_short_gets_every_cancels_votes_in_turn_and_one_that_is_not_gets_none() {
    let mut bench = Bench::new();
    for _ in 0..40 {
        let id = bench.pay(1);
        let cancel = bench.wallet.cancel(bench.now, id).unwrap()[0];
        bench.confirm(cancel);
    }
    let mut after_word = |total| {
        assert_eq!(bench.wallet.poll_votes_for_bank(), []);
        bench.wallet.handle_released_by_bank(bench.now, total);
        bench.wallet.poll_votes_for_bank()
    };
    let [newest, oldest, again, none, afresh] = [39, 39, 39, 40, 0].map(&mut after_word);
    assert!([&newest[..], &oldest].concat().is_sorted_by(|a, b| a.votes > b.votes));
    assert_eq!((newest.len() + oldest.len(), &again, none.len(), &afresh), (40, &newest, 0, &newest));
}

/// One of three votes may be a liar's that the bank was handed. A restored wallet would find two, and could get no more below a floor.
#[test]
fn the_floor_does_not_pass_a_release_that_may_rest_on_a_hidden_vote() {
    for (voters, floor) in [(0..3, 0), (0..4, 40)] {
        let mut bench = Bench::new();
        let id = bench.pay(40);
        let cancel = bench.wallet.cancel(bench.now, id).unwrap()[0];
        bench.vote(cancel, voters);
        bench.wallet.handle_released_by_bank(bench.now, 40);
        assert_eq!((bench.state(cancel), bench.next_floor(600 * MINUTE)), (PaymentState::Released, floor));
    }
}

#[test]
fn a_payment_and_a_cancel_with_a_wrong_date_give_way_to_a_fresh_cancel() {
    let (mut bench, year) = (Bench::new(), 365 * 24 * 60 * MINUTE);
    bench.now = Sample::EPOCH + year;
    let id = bench.pay_bill(40, "rent").unwrap();
    let postdated = bench.wallet.cancel(bench.now, id).unwrap();
    bench.now = Sample::EPOCH;
    let fresh = bench.wallet.cancel(bench.now, id).unwrap();
    assert!(fresh.len() == 1 && fresh != postdated);
    bench.confirm(fresh[0]);
    assert_ne!(bench.pay_bill(40, "rent").unwrap(), id);
}

#[test]
fn a_postdated_payment_gets_no_rival_until_its_payer_cancels_it() {
    for bill in ["rent", ""] {
        let mut bench = Bench::new();
        bench.now = Sample::EPOCH + 24 * 60 * MINUTE;
        let id = bench.pay_bill(40, bill).unwrap();
        bench.now = Sample::EPOCH;
        assert_eq!(bench.pay_bill(1, "next"), Err(Declined::Waiting(Wait::Postdated(id))));
        if !bill.is_empty() {
            assert_eq!(bench.pay_bill(40, bill), Ok(id), "asking for the same bill again signs nothing new");
        }
        assert_eq!((bench.wallet.sweep(bench.now), bench.wallet.open()), (Ok(Vec::new()), vec![id]));

        let [cancel] = bench.wallet.cancel(bench.now, id).unwrap()[..] else { panic!("one is enough") };
        bench.confirm(cancel);
        assert_eq!((bench.state(id), bench.wallet.wait(bench.now)), (PaymentState::Dead, None));
    }
}

#[test]
fn a_refund_with_no_number_is_not_made_again_once_something_else_has_finished_it() {
    let mut bench = Bench::new();
    let sale = bench.sample.terms(1, 0, 0, 50);
    let part = |number| Refund { amount: Some(Amount(20)), number };
    let first = bench.wallet.pay_back(bench.now, &sale, part(None)).unwrap();
    assert_eq!(bench.wallet.pay_back(bench.now, &sale, part(None)), Ok(first));
    bench.confirm(first);
    let mut ask = |number| bench.wallet.pay_back(bench.now, &sale, part(number));
    assert_eq!(ask(None), Err(Declined::Repeated { number: 1, next: 2 }));
    assert_eq!(ask(Some(1)), Ok(first));
    assert_ne!(ask(Some(2)).unwrap(), first);
}

#[test]
fn a_refund_that_is_being_cancelled_does_not_take_its_number_for_good() {
    let mut bench = Bench::new();
    let sale = bench.sample.terms(1, 0, 0, 50);
    let part = |amount| Refund { amount: Some(Amount(amount)), number: Some(1) };
    let wrong = bench.wallet.pay_back(bench.now, &sale, part(40)).unwrap();
    assert_eq!(bench.wallet.pay_back(bench.now, &sale, part(4)), Err(Declined::ReferenceTaken(wrong)));
    let cancel = bench.wallet.cancel(bench.now, wrong).unwrap()[0];
    assert_eq!(
        bench.wallet.pay_back(bench.now, &sale, part(4)),
        Err(Declined::Waiting(Wait::Payment(wrong)))
    );
    bench.confirm(cancel);
    bench.wallet.pay_back(bench.now, &sale, part(4)).unwrap();
}

#[test]
fn no_refund_of_a_part_passes_for_the_tills_pay_back() {
    let mut bench = Bench::new();
    let (sale, part) =
        (bench.sample.terms(1, 0, 0, 50), Refund { amount: Some(Amount(20)), number: Some(0) });
    assert_eq!(bench.wallet.pay_back(bench.now, &sale, part), Err(Declined::ReservedNumber));
}

#[test]
fn the_floor_waits_an_hour_and_never_passes_live_money() {
    let mut bench = Bench::new();
    let [first, stuck, third] = [10, 10, 10].map(|amount| bench.pay_in_part(amount));
    bench.confirm(first);
    bench.confirm(third);
    assert_eq!(bench.next_floor(60 * MINUTE - Duration::from_secs(1)), 0);
    assert_eq!(bench.next_floor(2 * MINUTE), 10);
    assert_eq!(bench.next_floor(600 * MINUTE), 10);

    bench.wallet.handle_contested(stuck, true);
    assert_eq!(
        [bench.next_floor(MINUTE), bench.next_floor(600 * MINUTE)],
        [10, 10],
        "nothing proves that word"
    );
    bench.confirm(stuck);
    assert_eq!(bench.next_floor(59 * MINUTE), 10);
    assert_eq!(bench.next_floor(3 * MINUTE), 30);
}

#[test]
fn the_floor_does_not_pass_what_a_dead_payment_left_behind() {
    let mut bench = Bench::new();
    let id = bench.pay(10);
    bench.wallet.handle_contested(id, true);
    bench.now = bench.now + 5 * MINUTE;
    bench.kill(id, bench.twin(0, 4), 0..5);
    let cancels = bench.wallet.sweep(bench.now + 600 * MINUTE).unwrap();
    assert!(cancels.iter().map(|&id| bench.payment(id).terms.allowance.floor.0).eq([4, 4]));
}

#[test]
fn a_pay_back_of_all_that_is_left_waits_for_an_unfinished_refund() {
    let mut bench = Bench::new();
    let (sale, all) = (bench.sample.terms(1, 0, 0, 50), Refund { number: Some(0), ..Refund::default() });
    let refund = Refund { amount: Some(Amount(20)), ..Refund::default() };
    let refund = bench.wallet.pay_back(bench.now, &sale, refund).unwrap();
    let cancel = bench.wallet.cancel(bench.now, refund).unwrap()[0];
    bench.vote(refund, 0..2);
    bench.vote(cancel, 2..4);
    assert_eq!(bench.wallet.pay_back(bench.now, &sale, all), Err(Declined::Waiting(Wait::Payment(refund))));
    bench.vote(cancel, 2..6);
    let pay_back = bench.wallet.pay_back(bench.now, &sale, all).unwrap();
    assert_eq!(bench.range(pay_back), 20..70);
}

#[test]
fn a_crash_after_any_entry_never_frees_a_range_that_was_saved() {
    let mut bench = Bench::new();
    let paid = bench.pay(10);
    bench.confirm(paid);
    let cancelled = bench.pay(20);
    let cancel = bench.wallet.cancel(bench.now, cancelled).unwrap()[0];
    bench.confirm(cancel);
    let beaten = bench.pay(30);
    bench.kill(beaten, bench.twin(40, 30), 0..5);
    bench.wallet.handle_history(Vec::new(), true);
    let entries: Vec<_> = bench.wallet.poll_unsaved().into_iter().map(|(entry, _)| entry).collect();

    for kept in 0..=entries.len() {
        let mut wallet = empty_state(&bench.sample);
        entries[..kept].iter().for_each(|entry| wallet.replay(entry).unwrap());
        if kept == entries.len() {
            assert_eq!(
                (wallet.payments(), wallet.balance(bench.now)),
                (bench.wallet.payments(), balance(0, 0, 40))
            );
        }
        let Ok(id) = wallet.pay(bench.now + MINUTE, bench.sample.account(1), Amount(1), Reference::EMPTY)
        else {
            continue;
        };
        let terms = wallet.outgoing(id).unwrap().payment.terms;
        let clashes = |entry: &Entry| matches!(entry, Entry::Added(saved) | Entry::Adopted(saved) if saved.terms.overlaps(&terms));
        assert!(!entries[..kept].iter().any(clashes), "after {kept} entries");
    }
}

#[test]
fn an_entry_that_cannot_follow_the_others_is_refused() {
    let sample = Sample::new(1, 6);
    let (own, foreign) = (sample.payment(0, 1, 0, 10), sample.payment(1, 2, 0, 10));
    let mut unfunded = sample.payment(0, 1, 10, 10);
    unfunded.terms.allowance.limit = Offset(19);
    let confirmed = Entry::Confirmed(own.id(&sample.network), Sample::EPOCH);
    let mut wallet = empty_state(&sample);
    assert!(wallet.replay(&confirmed).is_err());
    assert!(wallet.replay(&Entry::Added(foreign.into())).is_err());
    assert!(wallet.replay(&Entry::Added(unfunded.into())).is_err());
    for entry in [Entry::Added(own.into()), confirmed] {
        assert!(wallet.replay(&entry).is_ok());
        assert!(wallet.replay(&entry).is_err());
    }
}

#[test]
fn a_bill_is_remembered_after_any_number_of_other_payments() {
    let mut bench = Bench::new();
    let rent = bench.pay_bill(1, "rent").unwrap();
    bench.confirm(rent);
    let mut later = bench.payment(rent);
    (later.terms.reference, later.terms.allowance.limit) = (Reference::EMPTY, Offset(1_000_000));
    for offset in 1..150_000 {
        later.terms.offset = Offset(offset);
        bench.wallet.replay(&Entry::Added(later.into())).unwrap();
        bench.wallet.replay(&Entry::Confirmed(later.id(&bench.sample.network), bench.now)).unwrap();
    }
    assert_eq!(bench.pay_bill(1, "rent"), Ok(rent));
}
