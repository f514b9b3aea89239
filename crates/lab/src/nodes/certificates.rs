//! TLS for a network of the lab's: an authority of its own, and a P-256 certificate from that for the nodes.
//!
//! The authority's key follows from the plan's seed, so machines that each lay the network out alone trust each other's nodes.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::Path;

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tallyline_devnet::{Devnet, Role};
use tallyline_protocol::sample;
use tallyline_service::client::{self, CallError};
use tallyline_service::{write_atomic, write_private};

/// The roles that wallets and tills call over HTTP.
pub const SERVING_CLIENTS: [Role; 4] = [Role::Gateway, Role::Archive, Role::Bank, Role::Delivery];

const AUTHORITY: &str = "keys/authority.pem";
/// The nodes' certificate, with its key.
const NODES: &str = "keys/nodes.pem";
/// The DER that precedes the seed of an Ed25519 key (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The line for `--set` that has a role serve HTTPS.
pub fn setting(role: Role) -> String {
    format!("{}.http.tls = {{ certificate = '../{NODES}', key = '../{NODES}' }}", role.name())
}

/// Writes the files that [`setting`] names, if any node serves HTTPS.
pub fn issue(devnet: &Devnet) -> Result<()> {
    let nodes = devnet.nodes().iter().filter(|node| node.http.starts_with("https:"));
    let hosts = Vec::from_iter(BTreeSet::from_iter(nodes.map(|node| node.host.clone())));
    if hosts.is_empty() {
        return Ok(());
    }
    let seed = devnet.plan().seed.unwrap_or_else(tallyline_protocol::random::value);
    let key = KeyPair::try_from([SEED_PREFIX, &sample::key(seed, "authority", 0).seed()].concat())?;
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "tallyline-lab");
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, key)?;
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = CertificateParams::new(hosts)?.signed_by(&key, &authority)?;
    write_atomic(devnet.dir().join(AUTHORITY), authority.pem())?;
    Ok(write_private(devnet.dir().join(NODES), certificate.pem() + &key.serialize_pem())?)
}

/// The variables with which a program trusts the authority of the network in `dir`, and no other. Without one there are none.
pub fn environment(dir: &Path) -> Vec<(&'static str, OsString)> {
    let file = dir.join(AUTHORITY).canonicalize();
    file.map_or(Vec::new(), |file| vec![("SSL_CERT_FILE", file.into()), ("SSL_CERT_DIR", OsString::new())])
}

/// A client for the lab's own questions to its nodes. It checks no certificate, since the lab started before its authority existed.
pub fn own_client() -> Result<reqwest::Client, CallError> {
    client::build(|| reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true))
}
