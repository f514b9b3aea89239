//! Verdicts on crafted signatures: the same alone as in a batch, and the same as a second library's.

mod crafted;

use crafted::{honest, message};
use curve25519_dalek::Scalar;
use proptest::prelude::*;
use tallyline_protocol::{BatchLibrary, Digest, Domain, SecretKey, SignatureCheck};

fn zebra_accepts(check: &SignatureCheck) -> bool {
    ed25519_zebra::VerificationKey::try_from(check.key.0)
        .and_then(|key| {
            key.verify(&ed25519_zebra::Signature::from_bytes(&check.signature.0), &message(check))
        })
        .is_ok()
}

/// The verdict, which must not depend on the claim's company, nor on the library that a CPU prefers.
fn verdict(check: SignatureCheck, company: &[SignatureCheck]) -> bool {
    for size in [3, company.len()] {
        let batch = [&company[..size], &[check]].concat();
        for library in [BatchLibrary::Commonware, BatchLibrary::Zebra] {
            assert_eq!(
                SignatureCheck::all_hold_with(library, &batch),
                check.holds(),
                "{library:?}: {check:?}"
            );
        }
    }
    check.holds()
}

#[test]
fn edge_cases_get_zip_215_verdicts_but_small_order_keys_are_refused() {
    let company: Vec<_> = (0..20).map(honest).collect();
    let points = |multiple| {
        let of = move |torsion| [0, multiple].map(|multiple| (multiple, crafted::point(multiple, torsion)));
        crafted::small_order_encodings().into_iter().flat_map(of)
    };
    for key in points(7) {
        for commitment in points(11) {
            let check = crafted::check(key, commitment);
            assert!(zebra_accepts(&check));
            assert_eq!(verdict(check, &company), key.0 != 0);
            assert!(!zebra_accepts(&crafted::unreduced(check)));
            assert!(!verdict(crafted::unreduced(check), &company));
        }
    }
}

#[test]
fn any_changed_bit_of_a_key_or_signature_is_refused_by_both_libraries() {
    let company: Vec<_> = (0..20).map(honest).collect();
    for bit in 0..8 * 96 {
        let mut check = honest(99);
        *check.key.0.iter_mut().chain(&mut check.signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!verdict(check, &company) && !zebra_accepts(&check));
    }
}

#[test]
fn a_signature_holds_in_one_domain_only() {
    assert!(zebra_accepts(&honest(1)));
    assert!(!SignatureCheck { domain: Domain::Seal, ..honest(1) }.holds());
}

#[test]
fn both_libraries_frame_every_signed_domain_alike_under_one_key() {
    let key = SecretKey::from_seed([1; 32]);
    let checks = [Domain::Allowance, Domain::Payment, Domain::Seal, Domain::Vote].map(|domain| {
        let digest = Digest([7; 32]);
        SignatureCheck { key: key.public(), domain, digest, signature: key.sign(domain, &digest) }
    });
    for (check, other) in checks.iter().zip(checks.iter().cycle().skip(1)) {
        assert!(verdict(*check, &checks));
        assert!(!verdict(SignatureCheck { domain: other.domain, ..*check }, &checks));
    }
}

/// Their errors cancel unless a batch gives each its own weight. Large batches take another algorithm.
#[test]
fn two_forgeries_cannot_cancel_out_in_a_batch_of_any_size() {
    for (size, keys) in [(4, 1), (4, 4), (250, 1), (250, 250)] {
        let mut batch: Vec<_> = (0..size).map(|number| honest(number % keys)).collect();
        let libraries = [BatchLibrary::Commonware, BatchLibrary::Zebra];
        assert_eq!(libraries.map(|library| SignatureCheck::all_hold_with(library, &batch)), [true; 2]);
        for (check, error) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = Scalar::from_bytes_mod_order(*check.signature.0.last_chunk().unwrap());
            check.signature.0[32..].copy_from_slice((response + error).as_bytes());
        }
        assert_eq!(libraries.map(|library| SignatureCheck::all_hold_with(library, &batch)), [false; 2]);
    }
}

proptest! {
    #[test]
    fn failures_are_exactly_the_forgeries(forged in prop::collection::vec(prop::bool::weighted(0.05), 0..70)) {
        let check = |(number, &forged): (u8, _)| SignatureCheck { digest: Digest([number + u8::from(forged); 32]), ..honest(number) };
        let checks: Vec<_> = (0..).zip(&forged).map(check).collect();
        let expected: Vec<_> = (0..forged.len()).filter(|&position| forged[position]).collect();
        prop_assert_eq!(SignatureCheck::failures(&checks), expected);
    }
}
