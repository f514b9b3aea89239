use super::*;
use crate::sample::Sample;
use crate::{Domain, Invalid, Payment};

fn verdict(known: &KnownValid, network: &Network, payments: &[Payment]) -> Option<BundleError> {
    let bundle = Arc::new(Bundle::new(network, payments.to_vec()));
    let alone = bundle.clone().verify(network).err();
    assert_eq!(known.verify_each(network, vec![bundle]).remove(0).err(), alone);
    alone
}

#[test]
fn knowing_a_payment_changes_no_verdict() {
    let (sample, known) = (Sample::new(1, 1), KnownValid::default());
    let [first, second, third] = [1, 2, 3].map(|payer| sample.payment(payer, 0, 0, 1));
    let check = |payments: &[Payment]| verdict(&known, &sample.network, payments);
    let invalid = |index, reason| Some(BundleError::Invalid { index, reason });
    assert_eq!(check(&[first, second]), None);

    let same_id = Payment { signature: third.signature, ..second };
    let mut unfunded = second.terms;
    unfunded.allowance.limit.0 += 1;
    let unfunded = unfunded.sign(&sample.network, &sample.wallet(2));
    // Twice, since a bundle that was refused must leave nothing behind.
    for _ in 0..2 {
        assert_eq!(check(&[first, third, same_id]), invalid(2, Invalid::ForgedPayment));
        assert_eq!(check(&[first, unfunded]), invalid(1, Invalid::ForgedAllowance));
        assert_eq!(check(&[first, first]), Some(BundleError::Repeated { index: 1 }));
    }
    assert_eq!(verdict(&known, &Sample::new(2, 1).network, &[first]), invalid(0, Invalid::WrongNetwork));
    assert_eq!(check(&[second, first]), None);
}

#[test]
fn a_valid_payment_is_known_in_any_bundle() {
    let (sample, known) = (Sample::new(1, 1), KnownValid::default());
    let [first, second] = [1, 2].map(|payer| sample.payment(payer, 0, 0, 1));
    verdict(&known, &sample.network, &[first]);
    let both = Bundle::new(&sample.network, vec![second, first]);
    assert_eq!(both.leaves().iter().map(|leaf| known.lock().has(leaf)).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn the_ring_forgets_the_oldest_and_trusts_no_hint() {
    let leaf = |number: u32| Domain::PaymentLeaf.hash(&number);
    let (mut ring, count) = (Ring::default(), LEAST_LEAVES as u32 + 1000);
    (0..count).for_each(|number| ring.add(&leaf(number)));
    assert_eq!(ring.leaves.len(), LEAST_LEAVES);
    assert!(!(0..1000).any(|number| ring.has(&leaf(number))));

    let mut newest = leaf(count - 1);
    assert!(ring.has(&newest));
    newest.0[31] ^= 1;
    assert!(!ring.has(&newest));
}

#[test]
fn a_ring_that_grows_keeps_what_it_knew_and_then_holds_more() {
    let (known, leaf) = (KnownValid::default(), |number: usize| Domain::PaymentLeaf.hash(&number));
    let count =
        |numbers: std::ops::Range<usize>| numbers.filter(|&number| known.lock().has(&leaf(number))).count();
    (0..300_000).for_each(|number| known.lock().add(&leaf(number)));
    let before = count(0..300_000);
    known.make_room_for(2_000_000);
    assert!(count(0..300_000) >= before);
    (300_000..1_000_000).for_each(|number| known.lock().add(&leaf(number)));
    assert!(count(200_000..300_000) > 80_000);
}
