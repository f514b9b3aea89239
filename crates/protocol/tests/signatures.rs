//! Verdicts on crafted signatures: the same alone as in a batch, and the same as a second library's.

mod crafted;

use crafted::{honest, message};
use curve25519_dalek::Scalar;
use proptest::prelude::*;
use tallyline_protocol::{BatchLibrary, Claim, Digest, Domain, SecretKey};

fn zebra_accepts(claim: &Claim) -> bool {
    ed25519_zebra::VerificationKey::try_from(claim.key.0)
        .and_then(|key| {
            key.verify(&ed25519_zebra::Signature::from_bytes(&claim.signature.0), &message(claim))
        })
        .is_ok()
}

/// The verdict, which must not depend on the claim's company, nor on the library that a CPU prefers.
fn verdict(claim: Claim, company: &[Claim]) -> bool {
    for size in [3, company.len()] {
        let batch = [&company[..size], &[claim]].concat();
        for library in [BatchLibrary::Commonware, BatchLibrary::Zebra] {
            assert_eq!(Claim::all_hold_with(library, &batch), claim.holds(), "{library:?}: {claim:?}");
        }
    }
    claim.holds()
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
            let claim = crafted::claim(key, commitment);
            assert!(zebra_accepts(&claim));
            assert_eq!(verdict(claim, &company), key.0 != 0);
            assert!(!zebra_accepts(&crafted::unreduced(claim)));
            assert!(!verdict(crafted::unreduced(claim), &company));
        }
    }
}

#[test]
fn any_changed_bit_of_a_key_or_signature_is_refused_by_both_libraries() {
    let company: Vec<_> = (0..20).map(honest).collect();
    for bit in 0..8 * 96 {
        let mut claim = honest(99);
        *claim.key.0.iter_mut().chain(&mut claim.signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!verdict(claim, &company) && !zebra_accepts(&claim));
    }
}

#[test]
fn a_signature_holds_in_one_domain_only() {
    assert!(zebra_accepts(&honest(1)));
    assert!(!Claim { domain: Domain::Seal, ..honest(1) }.holds());
}

#[test]
fn both_libraries_frame_every_signed_domain_alike_under_one_key() {
    let key = SecretKey::from_seed([1; 32]);
    let claims = [Domain::Allowance, Domain::Payment, Domain::Seal, Domain::Vote].map(|domain| {
        let digest = Digest([7; 32]);
        Claim { key: key.public(), domain, digest, signature: key.sign(domain, &digest) }
    });
    for (claim, other) in claims.iter().zip(claims.iter().cycle().skip(1)) {
        assert!(verdict(*claim, &claims));
        assert!(!verdict(Claim { domain: other.domain, ..*claim }, &claims));
    }
}

/// Their errors cancel unless a batch gives each its own weight. Large batches take another algorithm.
#[test]
fn two_forgeries_cannot_cancel_out_in_a_batch_of_any_size() {
    for (size, keys) in [(4, 1), (4, 4), (250, 1), (250, 250)] {
        let mut batch: Vec<_> = (0..size).map(|number| honest(number % keys)).collect();
        let libraries = [BatchLibrary::Commonware, BatchLibrary::Zebra];
        assert_eq!(libraries.map(|library| Claim::all_hold_with(library, &batch)), [true; 2]);
        for (claim, error) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = Scalar::from_bytes_mod_order(*claim.signature.0.last_chunk().unwrap());
            claim.signature.0[32..].copy_from_slice((response + error).as_bytes());
        }
        assert_eq!(libraries.map(|library| Claim::all_hold_with(library, &batch)), [false; 2]);
    }
}

proptest! {
    #[test]
    fn failures_are_exactly_the_forgeries(forged in prop::collection::vec(prop::bool::weighted(0.05), 0..70)) {
        let claim = |(number, &forged): (u8, _)| Claim { digest: Digest([number + u8::from(forged); 32]), ..honest(number) };
        let claims: Vec<_> = (0..).zip(&forged).map(claim).collect();
        let expected: Vec<_> = (0..forged.len()).filter(|&position| forged[position]).collect();
        prop_assert_eq!(Claim::failures(&claims), expected);
    }
}
