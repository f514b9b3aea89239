use proptest::prelude::*;

use super::*;
use crate::sample::Sample;
use crate::{Amount, Bundle, Offset, Payment, PaymentRequest, Reference, Timestamp};

/// A payment with this reference, and with other fields that `variety` chooses. Its signatures do not matter here.
fn payment(sample: &Sample, variety: u8, reference: &[u8]) -> Payment {
    let (mut payment, bit) =
        (sample.run_payment(u64::from(variety & 1), 7, 5, 1), |bit: u8| variety >> bit & 1 == 1);
    let terms = &mut payment.terms;
    terms.payee = sample.account(u64::from(variety >> 1 & 1));
    terms.run = terms.run.filter(|_| bit(2));
    terms.known = Offset(if bit(3) { 5 } else { 300 });
    terms.deadline = if bit(4) { terms.deadline } else { Timestamp(1_900_000_000_000_000) };
    terms.allowance.floor = Offset(200 * u64::from(bit(5)));
    terms.allowance.signer = bit(6).then_some(terms.payee.key);
    terms.reference = Reference::new(reference).unwrap();
    payment
}

proptest! {
    #[test]
    fn every_body_that_decodes_comes_back_byte_for_byte(
        bodies in prop::collection::vec(
            (
                prop::collection::vec(
                    (any::<u8>(), r"([a-z.]{0,9}\.(1900000000000000|[0-9+]{1,21})\.[0-9]{1,11}\.[a-z1-7]{19,21})|[ -~]{0,90}|"),
                    1..6,
                ),
                prop::collection::vec(any::<prop::sample::Index>(), 0..200),
            ),
            1..4,
        )
    ) {
        let (sample, [mut near, mut far]) = (Sample::new(1, 1), [(); 2].map(|()| Shorthand::default()));
        for (payments, places) in bodies {
            let payments: Vec<_> = payments.iter().map(|(variety, text)| payment(&sample, *variety, text.as_bytes())).collect();
            let mut body = Bundle::new(&sample.network, payments.clone()).body().clone();
            // A sender may spell any number in more bytes than it needs.
            for place in places {
                let (mut longer, at) = (body.0.to_vec(), place.index(body.0.len()));
                longer.splice(at..=at, [longer[at] | 0x80, 0]);
                body = Some(Body(longer.into())).filter(|it| it.payments().is_ok()).unwrap_or(body);
            }
            for body in [body, sample.plain_bundle(&payments).body().clone()] {
                prop_assert_eq!(far.expand(&near.shorten(&body).unwrap()), Some(body));
            }
        }
    }

    #[test]
    fn no_bytes_make_either_end_panic(count in 0..3u8, bytes in prop::collection::vec(any::<u8>(), 0..600)) {
        let body = Body([&[TAG, count][..], &bytes].concat().into());
        let _ = (Shorthand::default().shorten(&body), Shorthand::default().expand(&body));
    }
}

#[test]
fn a_payment_for_a_request_of_a_known_shop_loses_sixty_bytes() {
    let (sample, mut link) = (Sample::new(1, 1), Shorthand::default());
    let sale = |number: u64| {
        let (mut payment, shop) = (sample.payment(number, 0, 0, 1), sample.account(100 + number % 2));
        let (label, deadline) =
            (format!("order-{number}"), Timestamp(1_900_000_000_000_000 + 7_000_000 * number));
        let request = PaymentRequest::new(&[0; 32], shop, Amount(1), &label, deadline, 900).unwrap();
        (payment.terms.payee, payment.terms.deadline, payment.terms.reference) =
            (shop, deadline, request.reference);
        payment
    };
    let body = Bundle::new(&sample.network, (0..100).map(sale).collect()).body().clone();
    link.shorten(&body);
    assert!(body.0.len() - link.shorten(&body).unwrap().0.len() >= 100 * 60);
}
