//! A certificate and a key for HTTPS are taken or refused, and no refusal quotes them: either file may hold the key.
#![no_main]

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use tallyline_fuzz::nodes::RUNTIME;
use tallyline_service::http::{Server, TlsFiles};
use tallyline_service::{HttpConfig, write_private};

/// Longer than any of our sentences, and shorter than one with a key in it.
const MAX_REASON_BYTES: usize = 120;

static FILES: LazyLock<TlsFiles> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap().keep();
    let files = TlsFiles { certificate: folder.join("certificate.pem"), key: folder.join("key.pem") };
    write_private(&files.key, "").map(|()| files).unwrap()
});

fn armour(label: &str, bytes: &[u8]) -> Vec<u8> {
    format!("-----BEGIN {label}-----\n{}\n-----END {label}-----\n", BASE64_STANDARD.encode(bytes)).into()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((form, input)) = input.split_first() else { return };
    let split = input.windows(4).position(|bytes| bytes == [0xee; 4]);
    let (certificate, key) = split.map_or((input, input), |at| (&input[..at], &input[at + 4..]));
    // Changes to base64 seldom get as far as what it encodes, so most forms are given that instead.
    let (certificate, key) =
        match [None, Some("PRIVATE KEY"), Some("RSA PRIVATE KEY"), Some("EC PRIVATE KEY")]
            [usize::from(form % 4)]
        {
            Some(label) => (armour("CERTIFICATE", certificate), armour(label, key)),
            None => (certificate.to_vec(), key.to_vec()),
        };
    std::fs::write(&FILES.certificate, certificate).and_then(|()| std::fs::write(&FILES.key, key)).unwrap();
    let config = HttpConfig { tls: Some(FILES.clone()), ..HttpConfig::new(([127, 0, 0, 1], 0).into()) };
    if let Err(refusal) = RUNTIME.block_on(Server::bind(config)) {
        let refusal = refusal.to_string();
        let (_file, reason) = refusal.split_once(".pem").expect("a refusal names its file");
        assert!(reason.len() <= MAX_REASON_BYTES, "{reason}");
    }
});
