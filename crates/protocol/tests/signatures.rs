//! Verdicts on crafted signatures: the same alone as in a batch, and the same as a second library's.

mod crafted;

use crafted::{honest, message};
use proptest::prelude::*;
use tallyline_protocol::{BatchLibrary, Claim, Digest, Domain};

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

proptest! {
    #[test]
    fn failures_are_exactly_the_forgeries(forged in prop::collection::vec(prop::bool::weighted(0.05), 0..70)) {
        let claim = |(number, &forged): (u8, _)| Claim { digest: Digest([number + u8::from(forged); 32]), ..honest(number) };
        let claims: Vec<_> = (0..).zip(&forged).map(claim).collect();
        let expected: Vec<_> = (0..forged.len()).filter(|&position| forged[position]).collect();
        prop_assert_eq!(Claim::failures(&claims), expected);
    }
}
