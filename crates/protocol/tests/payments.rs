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
    assert_eq!(verdict(&|terms| terms.floor = Offset(100)), None);
    assert_eq!(verdict(&|terms| terms.floor = Offset(101)), Some(Invalid::FloorAboveOffset));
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
    assert!(wire::encode(&payment).len() <= MAX_PAYMENT_BYTES);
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

/// Two signatures with one commitment would give the key away, and so would a nonce that needs no secret.
#[test]
fn each_salt_gives_a_valid_signature_whose_nonce_no_other_salt_payment_or_key_shares() {
    let (sample, mut commitments) = (Sample::new(1, 6), std::collections::BTreeSet::new());
    for terms in [0, 1].map(|offset| sample.terms(0, 1, offset, 5)) {
        for wallet in 0..2 {
            let salted = |salt| terms.sign_salted(&sample.network, &sample.wallet(wallet), &[salt; 32]);
            assert_eq!(salted(0), salted(0));
            for payment in [terms.sign(&sample.network, &sample.wallet(wallet)), salted(0), salted(1)] {
                assert_eq!(payment.verify(&sample.network).is_ok(), wallet == 0);
                assert!(commitments.insert(payment.signature.0[..32].to_vec()));
            }
        }
    }
}
