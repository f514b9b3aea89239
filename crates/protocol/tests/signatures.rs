//! Verdicts on crafted signatures: the same alone as in a batch, and the same as a second library's.

use proptest::prelude::*;
use tallyline_protocol::{Claim, Digest, Domain, PublicKey, SecretKey, Signature};

/// The y coordinates of the points of small order, and the two that can be written unreduced.
const SMALL_ORDER: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

mod crafted {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
    use sha2::{Digest as _, Sha512};

    use super::*;

    pub fn small_order_encodings() -> Vec<[u8; 32]> {
        let with_sign = |y: &str, sign: u8| {
            let mut bytes = y.parse::<PublicKey>().unwrap().0;
            bytes[31] |= sign;
            bytes
        };
        SMALL_ORDER.iter().flat_map(|y| [with_sign(y, 0), with_sign(y, 0x80)]).collect()
    }

    /// `multiple` times the base point, plus a point of small order. Zero keeps that point's own encoding.
    pub fn point(multiple: u64, torsion: [u8; 32]) -> [u8; 32] {
        let shifted =
            EdwardsPoint::mul_base(&multiple.into()) + CompressedEdwardsY(torsion).decompress().unwrap();
        if multiple == 0 { torsion } else { shifted.compress().0 }
    }

    /// A signature that holds once the cofactor is cleared.
    pub fn claim((secret, key): (u64, [u8; 32]), (nonce, commitment): (u64, [u8; 32])) -> Claim {
        let mut claim = Claim { key: PublicKey(key), ..honest(0) };
        let challenge =
            Sha512::new().chain_update(commitment).chain_update(key).chain_update(message(&claim));
        let challenge = Scalar::from_bytes_mod_order_wide(&challenge.finalize().into());
        let response = Scalar::from(nonce) + challenge * Scalar::from(secret);
        claim.signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
        claim
    }

    /// The same signature with the group's order added to its scalar.
    pub fn unreduced(mut claim: Claim) -> Claim {
        let mut carry = 1;
        for (byte, order_less_one) in claim.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        claim
    }
}

fn honest(number: u8) -> Claim {
    let (key, digest) = (SecretKey::from_seed([number; 32]), Digest([number; 32]));
    Claim { key: key.public(), domain: Domain::Vote, digest, signature: key.sign(Domain::Vote, &digest) }
}

fn message(claim: &Claim) -> Vec<u8> {
    let label = claim.domain.label();
    [&[label.len() as u8], label, &claim.digest.0].concat()
}

fn zebra_accepts(claim: &Claim) -> bool {
    ed25519_zebra::VerificationKey::try_from(claim.key.0)
        .and_then(|key| {
            key.verify(&ed25519_zebra::Signature::from_bytes(&claim.signature.0), &message(claim))
        })
        .is_ok()
}

/// The verdict, which must not depend on the claim's company.
fn verdict(claim: Claim, company: &[Claim]) -> bool {
    for size in [3, company.len()] {
        assert_eq!(Claim::all_hold(&[&company[..size], &[claim]].concat()), claim.holds(), "{claim:?}");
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
