//! Signatures on the edges of Ed25519, where libraries disagree.

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use sha2::{Digest as _, Sha512};
use tallyline_protocol::{Digest, Domain, PublicKey, SecretKey, Signature, SignatureCheck};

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
pub fn check((secret, key): (u64, [u8; 32]), (nonce, commitment): (u64, [u8; 32])) -> SignatureCheck {
    let mut check = SignatureCheck { key: PublicKey(key), ..honest(0) };
    let challenge = Sha512::new().chain_update(commitment).chain_update(key).chain_update(message(&check));
    let challenge = Scalar::from_bytes_mod_order_wide(&challenge.finalize().into());
    let response = Scalar::from(nonce) + challenge * Scalar::from(secret);
    check.signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
    check
}

/// The same signature with the group's order added to its scalar.
pub fn unreduced(mut check: SignatureCheck) -> SignatureCheck {
    let mut carry = 1;
    for (byte, order_less_one) in check.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    check
}

pub fn honest(number: u8) -> SignatureCheck {
    let (key, digest) = (SecretKey::from_seed([number; 32]), Digest([number; 32]));
    SignatureCheck {
        key: key.public(),
        domain: Domain::Vote,
        digest,
        signature: key.sign(Domain::Vote, &digest),
    }
}

pub fn message(check: &SignatureCheck) -> Vec<u8> {
    let label = check.domain.label();
    [&[label.len() as u8], label, &check.digest.0].concat()
}
