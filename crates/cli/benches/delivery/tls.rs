//! HTTPS between the delivery nodes and their clients, with a certificate that only this run trusts.

use std::path::Path;
use std::process::Command;

const CERTIFICATE: &str = "certificate.pem";
const KEY: &str = "key.pem";

/// Makes a certificate, and runs the benchmark again in an environment that trusts it.
pub fn run_trusting() {
    let folder = tempfile::tempdir().unwrap();
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let issued = rcgen::CertificateParams::new(Vec::from_iter((0..64).map(crate::loopback)))
        .unwrap()
        .self_signed(&key)
        .unwrap();
    std::fs::write(folder.path().join(CERTIFICATE), issued.pem()).unwrap();
    tallyline_service::write_private(folder.path().join(KEY), key.serialize_pem()).unwrap();
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(std::env::args().skip(1)).arg("--tls-files").arg(folder.path());
    assert!(again.env("SSL_CERT_FILE", folder.path().join(CERTIFICATE)).status().unwrap().success());
}

/// A node's `http.tls`.
pub fn setting(folder: &Path) -> toml::Value {
    let [certificate, key] = [CERTIFICATE, KEY].map(|name| folder.join(name).display().to_string());
    toml::Table::from_iter([("certificate".into(), certificate.into()), ("key".into(), key.into())]).into()
}
