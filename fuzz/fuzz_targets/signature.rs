//! A key, a signature and a digest get one verdict: alone, in a batch, and from a second library.
#![no_main]

use tallyline_protocol::{BatchLibrary, Digest, Domain, PublicKey, Signature, SignatureCheck, wire};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((key, signature, digest)) = wire::decode::<(PublicKey, Signature, Digest)>(bytes) else { return };
    let check = SignatureCheck { key, domain: Domain::Seal, digest, signature };
    let label = check.domain.label();
    let message = [&[label.len() as u8], label, &digest.0].concat();
    let second_opinion = ed25519_zebra::VerificationKey::try_from(key.0)
        .and_then(|key| key.verify(&ed25519_zebra::Signature::from_bytes(&signature.0), &message));
    assert_eq!(check.holds(), second_opinion.is_ok() && !key.has_small_order());
    for library in [BatchLibrary::Commonware, BatchLibrary::Zebra] {
        assert_eq!(SignatureCheck::all_hold_with(library, &[check; 4]), check.holds());
    }
});
