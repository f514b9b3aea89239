//! Every way in which a payment or a bundle can be invalid.

use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::*;

#[test]
fn each_broken_rule_has_its_own_error() {
    let sample = Sample::new(1, 6);
    let verdict = |change: &dyn Fn(&mut Terms)| {
        let mut terms = sample.terms(1, 2, 100, 10);
        change(&mut terms);
        terms.sign(&sample.network, &sample.wallet(1)).verify(&sample.network).err()
    };
    assert_eq!(verdict(&|terms| terms.known = Offset(0)), None);
    assert_eq!(verdict(&|terms| terms.allowance.floor = Offset(101)), Some(Invalid::FloorAboveOffset));
    assert_eq!(verdict(&|terms| terms.amount = Amount(Sample::LIMIT.0 - 100)), None);
    assert_eq!(verdict(&|terms| terms.amount = Amount(Sample::LIMIT.0 - 99)), Some(Invalid::Unfunded));
    assert_eq!(verdict(&|terms| terms.amount = Amount(0)), Some(Invalid::ZeroAmount));
    assert_eq!(verdict(&|terms| terms.amount = Amount(u64::MAX - 99)), Some(Invalid::Overflow));
    assert_eq!(verdict(&|terms| terms.network[0] ^= 1), Some(Invalid::WrongNetwork));
    assert_eq!(verdict(&|terms| terms.payee.bank = BankIndex(16_384)), Some(Invalid::UnknownBank));
    assert_eq!(verdict(&|terms| terms.payer.key = PublicKey([0; 32])), Some(Invalid::WeakKey));
    assert_eq!(verdict(&|terms| terms.allowance.limit.0 += 1), Some(Invalid::ForgedAllowance));
    assert_eq!(verdict(&|terms| terms.payer.bank = BankIndex(2)), Some(Invalid::ForgedAllowance));
    let borrowed = sample.terms(4, 2, 0, 1).allowance;
    assert_eq!(verdict(&|terms| terms.allowance = borrowed), Some(Invalid::ForgedAllowance));
    assert_eq!(verdict(&|terms| *terms = sample.terms(4, 2, 0, 1)), Some(Invalid::ForgedPayment));
}

#[test]
fn the_longest_payment_fits_its_limit() {
    let mut payment = Sample::new(1, 6).payment(1, 2, u64::MAX, u64::MAX);
    let terms = &mut payment.terms;
    (terms.payer.bank, terms.payee.bank) = (BankIndex(u16::MAX), BankIndex(u16::MAX));
    (terms.allowance.floor, terms.allowance.limit, terms.issued_at) =
        (terms.offset, terms.offset, Timestamp(u64::MAX));
    terms.reference = Reference::new(&[1; Reference::MAX_BYTES]).unwrap();
    (terms.known, terms.deadline, terms.run) = (terms.offset, terms.issued_at, Some(Run([1; 16])));
    let Allowance { signer, generation, term, .. } = &mut terms.allowance;
    (*signer, generation.0, term.0) = (Some(terms.payer.key), u64::MAX, u16::MAX);
    assert_eq!(wire::encode(&payment).len(), MAX_PAYMENT_BYTES);
}

#[test]
fn a_bad_bundle_is_refused_whole_and_spoils_no_other() {
    let sample = Sample::new(1, 6);
    let good: Vec<_> = (0..9).map(|payer| sample.payment(payer, 0, 0, 5)).collect();
    let with = |index: usize, payment| {
        let mut payments = good.clone();
        payments[index] = payment;
        Arc::new(Bundle::new(&sample.network, payments))
    };
    let bundles = vec![
        with(4, sample.payment(4, 0, 0, 0)),
        with(0, good[0]),
        with(7, Payment { signature: good[0].signature, ..good[7] }),
        with(8, good[2]),
    ];
    let errors: Vec<_> = Bundle::verify_each(&sample.network, bundles).into_iter().map(Result::err).collect();
    let invalid = |index, reason| Some(BundleError::Invalid { index, reason });
    let repeated = Some(BundleError::Repeated { index: 8 });
    assert_eq!(errors, [invalid(4, Invalid::ZeroAmount), None, invalid(7, Invalid::ForgedPayment), repeated]);
}

#[test]
fn a_body_must_be_whole_bounded_and_match_its_root() {
    let sample = Sample::new(1, 6);
    let payment = sample.payment(1, 2, 0, 5);
    let bundle = Bundle::new(&sample.network, vec![payment]);
    let decode = |bytes| Bundle::decode_as(&sample.network, bundle.root(), Body(bytes)).err();
    assert_eq!(decode(bundle.body().0.clone()), None);
    for length in 0..bundle.body().0.len() {
        assert_eq!(decode(bundle.body().0.slice(..length)), Some(BundleError::Malformed));
    }
    for count in [0, MAX_BUNDLE_PAYMENTS + 1] {
        assert_eq!(decode(wire::encode(&vec![payment; count])), Some(BundleError::Malformed));
    }
    let resigned = Payment { signature: Signature([1; 64]), ..payment };
    assert_eq!(decode(wire::encode(&vec![resigned])), Some(BundleError::WrongRoot));
}

#[test]
fn a_bundle_with_a_payment_of_format_1_is_valid_and_gets_no_vote() {
    let sample = Sample::new(1, 6);
    let payments = vec![sample.payment(1, 2, 0, 5), sample.old_payment(0, 2, 0, 5)];
    let (bundle, known) = (Arc::new(Bundle::new(&sample.network, payments)), KnownValid::default());
    assert!(bundle.clone().verify(&sample.network).is_ok());
    for _ in 0..2 {
        let verdict = known.verify_each(&sample.network, vec![bundle.clone()]).remove(0);
        assert_eq!(verdict.err(), Some(BundleError::Invalid { index: 1, reason: Invalid::OldFormat }));
    }
}
