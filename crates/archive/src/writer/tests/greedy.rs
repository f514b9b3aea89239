//! One payer tries to decide how much work the archive does. Work is counted, and never timed.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::{
    BankIndex, Bundle, MAX_SEAL_STAMPS, Offset, Payment, Receipt, Signature, Stamp, Tally, Terms,
};

use super::Bank;
use super::incomplete::Stage;
use crate::known_payment::KnownPayment;
use crate::query::QueryContext;
use crate::writer::review::Review;
use crate::writer::searches::Found;

#[test]
fn copies_without_a_vote_cost_nothing() {
    let mut stage = Stage::new();
    let old: Vec<_> = (0..20).map(|offset| stage.sample.payment(0, 1, offset, 1)).collect();
    for offset in 20..220 {
        stage.stamp_but(0..5, &[&old[..], &[stage.sample.payment(0, 1, offset, 1)]].concat(), 0..20);
    }
    assert_eq!(stage.writer.indexer.review_queue.len(), 0);
    stage.stamp(0..5, &old);
    let mut context = QueryContext::new(&stage.writer.store);
    assert!(context.with_votes(old[0]).unwrap().is_confirmed(context.quorum));
    assert!(context.work <= 2, "{}", context.work);
}

#[test]
fn a_long_search_holds_up_neither_a_confirmation_nor_another_accounts_search() {
    let mut stage = Stage::new();
    for (payer, count) in [(0, 1000), (3, 100)] {
        stage.stamp([4], &Vec::from_iter((0..count).map(|offset| stage.sample.payment(payer, 1, offset, 1))));
    }
    let [first, second] =
        [6, 9].map(|other| [stage.sample.payment(2, 0, 0, 1), stage.sample.payment(other, 0, 0, 1)]);
    stage.stamp(0..3, &first);
    stage.stamp(3..5, &second);
    stage.wait();
    assert_eq!(stage.confirmed(), 1);
    assert!(stage.writer.searches.len() > 900);
    let next = || stage.writer.searches.run_next(&stage.writer.store).unwrap().unwrap().bundle;
    assert_ne!(next(), next());
}

#[test]
fn an_accounts_searches_share_one_turn_and_its_results_hold_up_no_other_accounts() {
    let mut stage = Stage::new();
    for (payer, count) in [(0, 3000), (3, 100)] {
        let run = Vec::from_iter((0..count).map(|offset| stage.sample.run_payment(payer, 1, offset, 1)));
        run.chunks(if payer == 0 { 50 } else { 100 }).for_each(|some| stage.stamp(0..2, some));
    }
    stage.wait();
    let (searches, store) = (&stage.writer.searches, &stage.writer.store);
    assert_eq!((0..).take_while(|_| searches.take_turn(store)).count(), 2);
    let sizes = std::iter::from_fn(|| searches.poll_found().unwrap()).map(|found| found.rivals.len());
    assert_eq!(Vec::from_iter(sizes), [&[50, 100][..], &[50; 59]].concat());
}

#[test]
fn searches_that_go_together_read_each_row_once_and_miss_no_rivals_yes() {
    let (mut stage, rng) = (Stage::of(11), &mut StdRng::seed_from_u64(1));
    let mut all = Vec::new();
    for first in (0..2500).step_by(100) {
        let run =
            Vec::from_iter((first..first + 100).map(|offset| stage.sample.run_payment(0, 1, offset, 1)));
        stage.stamp(0..3, &run);
        all.extend(run);
    }
    for validator in 3..11 {
        let stray = stage.sample.payment(0, rng.random_range(0..2) * 2, rng.random_range(0..2500), 70);
        stage.stamp([validator], &[stray]);
        all.push(stray);
    }
    let mut context = QueryContext::new(&stage.writer.store);
    let all = Vec::from_iter(all.into_iter().map(|payment| context.with_votes(payment).unwrap()));
    let found = context.rivals_of_each(&all).unwrap();
    assert!(context.work < 4 * all.len(), "{}", context.work);
    let noes = |is_counted: &dyn Fn(&&KnownPayment) -> bool| {
        let mut noes = Tally::default();
        all.iter().filter(is_counted).for_each(|rival| noes.add_rival(&rival.tally));
        noes
    };
    for (known, rivals) in all.iter().zip(found) {
        assert_eq!(
            noes(&|it| rivals.contains(&it.id)),
            noes(&|it| it.payment.terms.is_rival(&known.payment.terms))
        );
    }
}

#[test]
fn a_death_that_took_a_long_search_is_served_without_one() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(0, 1, 0, 1000);
    stage.stamp_but(
        [5],
        &Vec::from_iter((0..999).map(|offset| stage.sample.payment(0, 2, offset, 1))),
        0..999,
    );
    stage.stamp([5], &[payment]);
    stage.stamp(0..5, &[stage.sample.payment(0, 2, 999, 1)]);
    stage.wait();
    let found = stage.writer.searches.run_next(&stage.writer.store).unwrap().unwrap();
    stage.writer.handle_found(found).unwrap();
    let mut context = QueryContext::new(&stage.writer.store);
    let known = context.with_votes(payment).unwrap();
    assert!(context.judge(&known).unwrap().is_recorded);
    assert_eq!(context.exceptions(BankIndex(0), Default::default()).unwrap().0.void.len(), 1);
    assert!(context.work < 20, "{}", context.work);
}

#[test]
fn a_payment_with_each_vote_in_another_bundle_is_credited_apart_from_the_rest() {
    let mut stage = Stage::of(11);
    let payment = stage.sample.payment(1, 0, 0, 1);
    (0..9).for_each(|it| stage.stamp([it], &[payment, stage.sample.payment(10 + u64::from(it), 1, 0, 1)]));
    stage.wait();
    assert!(
        !QueryContext::new(&stage.writer.store)
            .feed(BankIndex(0), Default::default(), Default::default())
            .unwrap()
            .1
    );
    let mut bank = Bank::default();
    bank.read(&stage.writer);
    assert_eq!(bank.confirmed, [payment.id(&stage.sample.network)]);
}

#[test]
fn a_receipt_for_a_bundle_that_has_no_vote_yet_is_announced_once() {
    let mut stage = Stage::new();
    let payments = [stage.sample.payment(1, 0, 0, 1)];
    stage.stamp_but([5], &payments, 0..1);
    let bundle = Bundle::new(&stage.sample.network, payments.to_vec());
    stage.writer.import(&Receipt(stage.sample.endorsement(&bundle, 0, 0..5))).unwrap();
    stage.stamp(0..5, &payments);
    assert_eq!(stage.confirmed(), 1);
}

#[test]
fn anyones_copies_of_an_accounts_payments_do_not_lengthen_its_history() {
    let mut stage = Stage::new();
    let own: Vec<_> = (0..20).map(|offset| stage.sample.payment(0, 1, offset, 1)).collect();
    stage.stamp(0..5, &own);
    for offset in 0..50 {
        stage.stamp_but(0..5, &[&own[..], &[stage.sample.payment(2, 1, offset, 1)]].concat(), 0..20);
    }
    let page = QueryContext::new(&stage.writer.store)
        .outgoing(&own[0].terms.payer, None, Default::default(), 20)
        .unwrap();
    assert_eq!((page.payments.len(), page.next), (20, None));
}

#[test]
fn a_liars_forgeries_leave_a_history_at_their_review_and_take_no_true_payment_with_them() {
    let mut stage = Stage::new();
    let [confirmed, lone] = [0, 1].map(|offset| stage.sample.payment(0, 1, offset, 1));
    let forge = |offset| Payment { signature: Signature([9; 64]), ..stage.sample.payment(0, 1, offset, 1) };
    let [voted, unvoted] = [0..1000, 1000..1100].map(|offsets| Vec::from_iter(offsets.map(forge)));
    stage.stamp(0..5, &[confirmed]);
    stage.stamp([4], &[lone]);
    stage.stamp([5], &voted);
    stage.stamp_but([5], &unvoted, 0..100);
    stage.wait();
    let page = QueryContext::new(&stage.writer.store)
        .outgoing(&lone.terms.payer, None, Default::default(), 2)
        .unwrap();
    assert_eq!((page.payments.len(), page.next), (2, None));
}

/// The bytes of each page of a feed of 40 payments, when validator 0 pads its records and so many others vote.
fn pages_beside_a_padder(others: u16) -> Vec<usize> {
    let mut stage = Stage::new();
    for offset in 0..40 {
        let bundle =
            Arc::new(Bundle::new(&stage.sample.network, vec![stage.sample.payment(1, 0, offset, 1)]));
        let stamp = |excluded| Stamp { bundle: bundle.root(), ballot: (0..excluded).collect() };
        stage.seal(0, &bundle, [vec![stamp(0)], vec![stamp(1024); MAX_SEAL_STAMPS - 1]].concat());
        stage.stamp(1..=others, bundle.payments());
    }
    let (mut cursor, mut confirmed, mut sizes) = (Default::default(), 0, Vec::new());
    while confirmed < 40 {
        let (page, _) =
            QueryContext::new(&stage.writer.store).feed(BankIndex(0), cursor, Default::default()).unwrap();
        confirmed += page.verify(&stage.sample.network).unwrap().confirmed.len();
        sizes.push(page.extract.0.len());
        cursor = page.cursor.parse().unwrap();
    }
    sizes
}

#[test]
fn padded_records_are_left_out_of_a_feed_or_else_spread_over_small_pages() {
    assert!(matches!(pages_beside_a_padder(5)[..], [bytes] if bytes < 100_000));
    assert!(pages_beside_a_padder(4).iter().all(|&bytes| bytes < 4 << 20));
}

#[test]
fn forgeries_without_a_vote_never_enter_a_history() {
    let mut stage = Stage::new();
    let own = stage.sample.payment(0, 1, 0, 1);
    stage.stamp(0..5, &[own]);
    let forge = |offset| Payment { terms: Terms { offset: Offset(offset), ..own.terms }, ..own };
    Vec::from_iter((1..=5000).map(forge))
        .chunks(1000)
        .for_each(|forged| stage.stamp_but([5], forged, 0..1000));
    let page = QueryContext::new(&stage.writer.store)
        .outgoing(&own.terms.payer, None, Default::default(), 1)
        .unwrap();
    assert_eq!((page.payments.len(), page.next), (1, None));
}

#[test]
fn a_double_voters_copies_are_not_gathered_for_each_other_and_its_vote_still_counts() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(0, 1, 0, 1);
    for filler in 0..100 {
        stage.stamp_but([5], &[stage.sample.payment(2, 1, filler, 1), payment], 0..1);
    }
    // One review sets aside every copy but that with the first vote, which goes on being sent.
    assert!(stage.writer.review_next(Duration::from_secs(1)).unwrap());
    assert_eq!(copies_read(&stage, payment), 1);
    assert_eq!(stage.wait()[0].0.payments(), [payment]);
    assert_eq!(stage.writer.indexer.review_queue.len(), 1);
    stage.stamp(0..4, &[payment]);
    stage.wait();
    assert_eq!(stage.confirmed(), 1);
}

fn copies_read(stage: &Stage, payment: Payment) -> usize {
    let found = QueryContext::new(&stage.writer.store).find(payment.id(&stage.sample.network));
    found.unwrap().expect("the payment is forgotten").copies.len()
}

#[test]
fn a_copy_that_was_set_aside_counts_again_with_a_new_vote_and_not_with_a_repeated_stamp() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(1, 0, 0, 1);
    let copies = [0, 1, 2].map(|filler| [stage.sample.payment(2, 1, filler, 1), payment]);
    copies.iter().for_each(|copy| stage.stamp_but([5], copy, 0..1));
    stage = stage.restart();
    stage.wait();
    stage = stage.restart();
    stage.stamp_but([5], &copies[1], 0..1);
    assert_eq!(copies_read(&stage, payment), 1);
    stage.stamp_but(0..4, &copies[2], 0..1);
    stage.stamp_but([4], &copies[1], 0..1);
    stage.wait();
    let mut bank = Bank::default();
    bank.read(&stage.writer);
    assert_eq!((bank.confirmed, copies_read(&stage, payment)), (vec![payment.id(&stage.sample.network)], 3));
}

#[test]
fn forged_copies_are_set_aside_too_but_never_the_only_valid_one() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(0, 1, 0, 1);
    let forged = |byte| Payment { signature: Signature([byte; 64]), ..payment };
    (1..10).for_each(|byte| stage.stamp([5], &[forged(byte)]));
    stage.stamp([5], &[forged(10), payment, payment]);
    stage.wait();
    (11..20).for_each(|byte| stage.stamp([5], &[forged(byte)]));
    assert_eq!(stage.wait()[0].0.payments(), [payment]);
    assert_eq!(copies_read(&stage, payment), 2);
}

/// The work of listing an account's ten payments, when a liar has voted for each in so many copies.
fn work_of_a_history(copies: u64) -> usize {
    let mut stage = Stage::new();
    let own: Vec<_> = (0..10).map(|offset| stage.sample.payment(0, 1, offset, 1)).collect();
    stage.stamp(0..5, &own);
    for filler in 0..copies {
        stage.stamp([5], &[&own[..], &[stage.sample.payment(2, 1, filler, 1)]].concat());
    }
    stage.wait();
    stage.writer.indexer.start_checkpoint().and_then(|()| stage.writer.indexer.finish_checkpoint()).unwrap();
    let mut context = QueryContext::new(&stage.writer.store);
    assert_eq!(
        context.outgoing(&own[0].terms.payer, None, Default::default(), 10).unwrap().payments.len(),
        10
    );
    context.work
}

#[test]
fn the_work_of_a_history_does_not_grow_with_a_liars_copies() {
    let (few, many) = (work_of_a_history(20), work_of_a_history(200));
    assert!(many <= 2 * few, "every copy is read: {many} rows for 200 copies, and {few} for 20");
}

/// The rivals use up the review before it can set the copies aside, and the valid copy is the last that a walk meets.
#[test]
fn a_bundle_of_forged_copies_costs_one_walk_and_not_one_for_each() {
    let mut stage = Stage::new();
    let own = stage.sample.payment(0, 1, 0, 1);
    stage.stamp_but([5], &[stage.sample.payment(2, 1, 0, 1), own], 1..2);
    let rivals = (1..=500).map(|amount| stage.sample.payment(3, 1, 0, amount));
    let forged = (0..200).map(|byte| Payment { signature: Signature([byte; 64]), ..own });
    stage.stamp([5], &Vec::from_iter(rivals.chain(forged)));
    stage.wait();
    let walked = crate::disk::COPIES_WALKED.get();
    assert!((1..=400).contains(&walked), "{walked}");
}

/// Two of eleven validators lie, and each stays well within what its budget lets it send at once.
#[test]
fn liars_fresh_forgeries_do_not_lengthen_a_history() {
    let mut stage = Stage::of(11);
    let own = stage.sample.payment(0, 1, 0, 1);
    stage.stamp(0..9, &[own]);
    let forge = |offset| Payment { terms: Terms { offset: Offset(offset), ..own.terms }, ..own };
    for (forged, liar) in Vec::from_iter((1..=6000).map(forge)).chunks(1000).zip([9, 10].repeat(3)) {
        stage.stamp_but([liar], forged, 0..1000);
    }
    let (mut cursor, mut empty) = (Default::default(), 0);
    loop {
        let page =
            QueryContext::new(&stage.writer.store).outgoing(&own.terms.payer, None, cursor, 500).unwrap();
        if !page.payments.is_empty() {
            break;
        }
        (cursor, empty) = (page.next.unwrap().parse().unwrap(), empty + 1);
    }
    assert!(empty == 0, "{empty} pages of forgeries come first");
}

#[test]
fn a_known_forgers_vote_lists_a_payment_only_once_it_is_checked_and_still_counts() {
    let mut stage = Stage::new();
    let [own, rival] = [1, 2].map(|amount| stage.sample.payment(0, 1, 0, amount));
    let forge = |offset| Payment { terms: Terms { offset: Offset(offset), ..own.terms }, ..own };
    let history = |stage: &Stage, limit| {
        let mut context = QueryContext::new(&stage.writer.store);
        let page = context.outgoing(&own.terms.payer, None, Default::default(), limit).unwrap();
        assert_eq!(page.next, None, "forgeries are listed");
        Vec::from_iter(page.payments.iter().map(|listed| (listed.amount, listed.noes)))
    };
    stage.stamp([0], &[own]);
    // Its first forgeries are listed, and even saved, until their review convicts it.
    stage.stamp([5], &Vec::from_iter((1..100).map(forge)));
    stage = stage.restart();
    stage.wait();
    stage.stamp([5], &Vec::from_iter((100..200).map(forge).chain([rival])));
    assert_eq!(history(&stage, 1), [(1, 0)]);
    stage.stamp(1..3, &[own]);
    stage.stamp([3], &[stage.sample.payment(0, 1, 0, 3)]);
    stage.wait();
    for _ in 0..2 {
        assert_eq!(history(&stage, 3).len(), 3);
        assert!(history(&stage, 3).contains(&(1, 2)));
        stage = stage.restart();
    }
}

#[test]
fn while_an_archive_catches_up_any_stamp_lists_a_payment_until_it_is_found_to_be_forged() {
    let mut stage = Stage::new();
    stage.writer.store.recall.write().may_answer = false;
    let own = stage.sample.payment(0, 1, 0, 1);
    let forge = |offset| Payment {
        terms: Terms { offset: Offset(offset), ..own.terms },
        signature: Signature([9; 64]),
    };
    for count in [10, 11] {
        stage.stamp_but([5], &Vec::from_iter((0..count).map(forge)), 0..11);
    }
    stage.stamp_but([5], &[own], 0..1);
    let history = |stage: &Stage, limit| {
        let page = QueryContext::new(&stage.writer.store).outgoing(
            &own.terms.payer,
            None,
            Default::default(),
            limit,
        );
        page.map(|page| (page.payments.len(), page.next)).unwrap()
    };
    while stage.writer.indexer.review_queue.len() > 0 {
        assert_eq!(history(&stage, 11), (1, None));
        assert!(stage.writer.review_next(Duration::from_secs(1)).unwrap());
    }
    assert_eq!(history(&stage, 1), (1, None));
}

#[test]
fn a_liar_cannot_lengthen_a_review_by_putting_a_payment_in_many_bundles() {
    let reviewed_at_once = |bundles: u64| {
        let mut stage = Stage::new();
        let payment = stage.sample.payment(0, 1, 0, 1);
        for filler in 0..bundles {
            stage.stamp_but([5], &[stage.sample.payment(2, 1, filler, 1), payment], 0..1);
        }
        let before = copies_read(&stage, payment);
        assert!(stage.writer.review_next(Duration::from_secs(1)).unwrap());
        before - copies_read(&stage, payment)
    };
    let (few, many) = (reviewed_at_once(500), reviewed_at_once(2000));
    assert!(many <= 2 * few, "one review takes {many} of 2,000 copies, and {few} of 500");
}

#[test]
fn a_liar_cannot_lengthen_a_review_by_putting_a_rival_in_many_bundles() {
    let work = |bundles: u64| {
        let mut stage = Stage::new();
        let [own, rival] = [1, 2].map(|payee| stage.sample.payment(0, payee, 0, 1));
        stage.stamp([0], &[own]);
        for filler in 0..bundles {
            stage.stamp_but([5], &[stage.sample.payment(2, 1, filler, 1), rival], 0..1);
        }
        let (writer, root) = (&stage.writer, Bundle::new(&stage.sample.network, vec![own]).root());
        let bundle = writer.store.index.bundle(&root).unwrap().unwrap();
        let review = Review::new(&writer.store, &writer.indexer.splits, &writer.searches, bundle);
        review.run(None, &Default::default()).unwrap().1.context.work
    };
    let (few, many) = (work(500), work(2000));
    assert!(many <= 2 * few, "a rival's review reads {many} rows for 2,000 copies, and {few} for 500");
}

#[test]
fn a_payments_own_reviews_end_it_though_its_rival_is_in_many_bundles() {
    let mut stage = Stage::new();
    let [own, rival] = [1, 2].map(|payee| stage.sample.payment(0, payee, 0, 1));
    stage.stamp([0], &[own]);
    for filler in 0..1000 {
        stage.stamp_but([5], &[stage.sample.payment(2, 1, filler, 1), rival], 0..1);
    }
    stage.stamp(1..5, &[rival]);
    let root = Bundle::new(&stage.sample.network, vec![own]).root();
    let bundle = stage.writer.store.index.bundle(&root).unwrap().unwrap();
    for _ in 0..5 {
        let found = Found::search(&stage.writer.store, &[bundle.location(0)]).unwrap().remove(0);
        stage.writer.handle_found(found).unwrap();
    }
    assert_eq!(stage.writer.store.summary.read().dead, 1);
    stage.wait();
    let summary = stage.writer.store.summary.read();
    assert_eq!((summary.confirmed, summary.dead), (1, 1));
}

/// An open bug: nothing is ever pruned, so a liar fills the disk at the rate at which its log is read.
#[test]
#[should_panic(expected = "the forgeries are kept")]
fn a_proven_forgers_bundles_take_no_lasting_room() {
    let mut stage = Stage::new();
    let own = stage.sample.payment(0, 1, 0, 1);
    let forge = |offset| Payment { terms: Terms { offset: Offset(offset), ..own.terms }, ..own };
    let mut lengths = Vec::new();
    for forged in Vec::from_iter((1..=3000).map(forge)).chunks(500) {
        stage.stamp([5], forged);
        stage.wait();
        lengths.push(stage.writer.store.journal.length().unwrap());
    }
    assert!(lengths[5] < 2 * lengths[0], "the forgeries are kept: {lengths:?}");
}
