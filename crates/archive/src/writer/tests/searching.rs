//! A stranger tries to make a till's search long with payments that move no money. Work is counted, and never timed.

use tallyline_protocol::{Payment, Reference, Signature, Terms, ValidatorIndex};

use super::incomplete::Stage;
use crate::disk::Search;
use crate::query::QueryContext;

fn reference() -> Reference {
    Reference::new(b"17").unwrap()
}

/// Payments with one `offset` and different `amount`s are rivals.
fn pay(stage: &Stage, offset: u64, amount: u64) -> Payment {
    let terms = Terms { reference: reference(), ..stage.sample.terms(0, 1, offset, amount) };
    terms.sign(&stage.sample.network, &stage.sample.wallet(0))
}

/// How many payments the search lists, whether any holds it back, and its work.
fn search(stage: &Stage) -> (usize, bool, usize) {
    let mut context = QueryContext::new(&stage.writer.store);
    let (page, _) = context.with_reference(Search::All(reference()), Default::default(), 10).unwrap();
    assert_eq!(page.next, None);
    (page.payments.len(), page.caught_up_to < context.caught_up_to, context.work)
}

fn review(stage: &mut Stage) {
    stage.wait();
    while let Some(found) = stage.writer.searches.run_next(&stage.writer.store).unwrap() {
        stage.writer.handle_found(found).unwrap();
    }
}

fn cancel(stage: &Stage) -> Payment {
    let terms = Terms { reference: reference(), ..stage.sample.terms(0, 0, 0, 1) };
    terms.sign(&stage.sample.network, &stage.sample.wallet(0))
}

#[test]
fn a_payment_costs_a_search_nothing_until_it_has_a_vote() {
    let mut stage = Stage::new();
    let payments: Vec<_> = (0..100).map(|offset| pay(&stage, offset, 1)).collect();
    stage.stamp_but(0..6, &payments, 0..100);
    review(&mut stage);
    assert_eq!(search(&stage), (0, false, 0));

    stage.stamp_but(0..4, &payments, 1..100);
    review(&mut stage);
    assert!(matches!(search(&stage), (0, true, _)));
    stage.stamp_but(4..5, &payments, 1..100);
    assert!(matches!(search(&stage), (1, false, _)));
}

#[test]
fn dead_payments_cost_a_search_nothing_whatever_a_liar_votes_for_afterwards() {
    let mut stage = Stage::new();
    let dead: Vec<_> = (1..50).map(|amount| pay(&stage, 0, amount)).collect();
    stage.stamp([5], &dead);
    stage = stage.restart();
    stage.stamp(0..5, &[stage.sample.payment(0, 0, 0, 1)]);
    review(&mut stage);
    assert_eq!(search(&stage), (0, false, 0));

    let forged = dead.iter().map(|&payment| Payment { signature: Signature([1; 64]), ..payment });
    for copies in [dead.clone(), dead[1..].to_vec(), forged.collect()] {
        stage.stamp([5], &copies);
        review(&mut stage);
        assert_eq!(search(&stage), (0, false, 0));
    }
    assert_eq!(search(&stage.restart()), (0, false, 0));
}

#[test]
fn forged_copies_of_payments_without_a_vote_cost_a_search_nothing() {
    let mut stage = Stage::new();
    let payments: Vec<_> = (0..50).map(|offset| pay(&stage, offset, 1)).collect();
    stage.stamp_but(0..6, &payments, 0..50);
    let forged = payments.iter().map(|&payment| Payment { signature: Signature([1; 64]), ..payment });
    stage.stamp([5], &Vec::from_iter(forged));
    review(&mut stage);
    assert_eq!(search(&stage), (0, false, 0));
}

/// The last two cases take more liars than the network allows.
#[test]
fn a_payment_that_was_ruled_out_is_listed_once_it_is_confirmed_after_all() {
    for (opposed, is_same_bundle) in [(4..6, true), (4..6, false), (3..6, true), (3..6, false)] {
        let mut stage = Stage::new();
        let (payment, other) = (cancel(&stage), stage.sample.payment(2, 1, 0, 1));
        stage.stamp(0..opposed.start, &[payment]);
        stage.stamp(opposed.clone(), &[stage.sample.payment(0, 0, 0, 1)]);
        review(&mut stage);
        assert_eq!(search(&stage), (0, false, 0));

        stage = stage.restart();
        stage.stamp(opposed.start..5, &[payment, other][..if is_same_bundle { 1 } else { 2 }]);
        review(&mut stage);
        assert!(matches!(search(&stage), (1, false, _)));
    }
}

#[test]
fn a_search_never_reads_the_long_history_above_a_dead_payment() {
    let mut stage = Stage::new();
    stage.stamp(0..1, &[pay(&stage, 0, 1)]);
    for thousand in 0..3 {
        let offsets = (1..1001).map(|offset| 1000 * thousand + offset);
        let padding: Vec<_> = offsets.map(|offset| stage.sample.payment(0, 2, offset, 1)).collect();
        stage.stamp_but(0..2, &padding, 1..1000);
    }
    stage.stamp(1..6, &[stage.sample.run_payment(0, 2, 5000, 1)]);
    stage.wait();
    let (listed, _, work) = search(&stage);
    assert!(listed == 0 && (1..1500).contains(&work), "{work}");
    review(&mut stage);
    assert_eq!(search(&stage), (0, false, 0));
}

fn forge(payment: Payment) -> Payment {
    Payment { signature: Signature([1; 64]), ..payment }
}

/// Votes are for a payment's id, which leaves out its signature.
#[test]
fn a_contested_cancel_is_listed_at_once_whatever_copy_a_known_forger_votes_for() {
    for (voters, is_forged) in [(4, true), (4, false), (3, true), (3, false)] {
        let mut stage = Stage::new();
        stage.stamp([5], &[forge(stage.sample.payment(2, 1, 0, 1))]);
        let payment = cancel(&stage);
        stage.stamp(0..voters, &[payment]);
        stage.stamp(4..6, &[stage.sample.payment(0, 0, 0, 1)]);
        review(&mut stage);
        assert_eq!(search(&stage), (0, false, 0));

        stage = stage.restart();
        stage.stamp([5], &[if is_forged { forge(payment) } else { payment }]);
        for reviews in 0..3 {
            let (listed, _, work) = search(&stage);
            assert!(listed == usize::from(voters == 4) && (work > 0 || reviews > 0), "{voters} {is_forged}");
            review(&mut stage);
            stage = stage.restart();
        }
        assert_eq!(stage.writer.store.summary.read().confirmed, u64::from(voters == 4));
    }
}

#[test]
fn a_second_liar_that_votes_for_a_forgery_is_accused_and_leaves_no_dead_payment_listed() {
    let mut stage = Stage::of(11);
    let dead = pay(&stage, 0, 2);
    stage.stamp([8], &[dead]);
    stage.stamp((0..8).chain([9]), &[stage.sample.payment(0, 0, 0, 1)]);
    review(&mut stage);
    for liar in [9, 10] {
        stage.stamp([liar], &[forge(dead)]);
        review(&mut stage);
        assert_eq!(search(&stage), (0, false, 0));
        assert!(stage.writer.store.summary.read().has_evidence(ValidatorIndex(liar), "invalid_vote"));
    }
}
