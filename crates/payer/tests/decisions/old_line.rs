//! The bank's word on format 1, against the receipts that a payer has.

use tallyline_payer::{Opening, Payer, PaymentState};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amount, Payment, PaymentId};

/// An account that has paid 10, has 20 held back, and has signed 5 that reached nobody. The payer knows only the last.
fn upgraded() -> (Payer, Opening, [(PaymentId, Payment); 3]) {
    let sample = Sample::new(1, 6);
    let payments =
        [(0, 10), (10, 20), (30, 5)].map(|(offset, amount)| sample.old_payment(0, 1, offset, amount));
    let payments = payments.map(|payment| (payment.id(&sample.network), payment));
    let mut payer = Payer::new(sample.network.clone().into(), sample.account(0), sample.wallet(0));
    let opening = Opening { paid: 10, unsettled: vec![(payments[1].0, true)], is_waived: false };
    payer.handle_inherited(payments[2].1, PaymentState::Pending, None);
    payer.handle_opening(opening.clone(), &[]);
    (payer, opening, payments)
}

#[test]
fn the_receipt_of_an_unsettled_payment_does_not_stand_in_for_one_that_is_missing() {
    let (mut payer, opening, [(_, paid), (_, held), (unsent, _)]) = upgraded();
    payer.handle_inherited(held, PaymentState::Confirmed, None);
    assert!(payer.is_behind());
    payer.handle_opening(opening, &[]);
    assert!(payer.is_behind() && payer.unsettled().is_empty());
    payer.handle_lapsed(unsent);
    assert_eq!(payer.outgoing(unsent).unwrap().state, PaymentState::Pending);
    payer.handle_inherited(paid, PaymentState::Confirmed, None);
    assert!(!payer.is_behind());
    payer.handle_lapsed(unsent);
    assert_eq!(payer.outgoing(unsent).unwrap().state, PaymentState::Dead);
}

#[test]
fn neither_a_sum_nor_a_deposit_ends_a_payment() {
    let (mut payer, opening, [(_, paid), (held, payment), (unsent, _)]) = upgraded();
    payer.handle_inherited(payment, PaymentState::Pending, None);
    payer.handle_inherited(paid, PaymentState::Confirmed, None);
    payer.handle_opening(Opening { unsettled: vec![(held, false)], ..opening }, &[]);
    assert_eq!([held, unsent].map(|id| payer.outgoing(id).unwrap().state), [PaymentState::Pending; 2]);
}

#[test]
fn a_payer_must_know_what_is_held_back() {
    let (mut payer, _, [(_, paid), (_, held), _]) = upgraded();
    payer.handle_inherited(paid, PaymentState::Confirmed, None);
    assert!(payer.is_behind());
    payer.handle_inherited(held, PaymentState::Pending, None);
    assert_eq!((payer.is_behind(), payer.balance().in_flight), (false, Amount(20)));
}

#[test]
fn receipts_that_were_given_up_with_an_earlier_release_are_not_awaited_again_and_end_no_payment() {
    let (mut payer, opening, [.., (unsent, _)]) = upgraded();
    payer.handle_opening(Opening { is_waived: true, ..opening.clone() }, &[]);
    payer.handle_opening(opening, &[]);
    assert!(!payer.is_behind());
    assert_eq!(payer.outgoing(unsent).unwrap().state, PaymentState::Pending);
}
