//! The certificate that a server shows, which follows its files as they are renewed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, RootCertStore};
use tokio::task::spawn_blocking;
use tokio_rustls::TlsAcceptor;

use super::TlsFiles;
use crate::{ConfigError, read_private};

/// How often the files are read. A renewal needs no signal, since many tools that replace the files can send none.
const REREAD: Duration = Duration::from_secs(1);

pub(super) struct Certificate {
    files: TlsFiles,
    served: Mutex<Served>,
}

/// When the certificate that is being served expires. Requests for `/ready` and `/metrics` carry it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Expiry(pub UnixTime);

struct Served {
    acceptor: TlsAcceptor,
    valid_from: Option<UnixTime>,
    expiry: Expiry,
}

/// What the two files hold.
#[derive(PartialEq, Eq)]
struct Pair {
    chain: Vec<u8>,
    key: String,
}

impl TlsFiles {
    /// Reads both files as a server does at its start.
    pub fn check(&self) -> Result<(), ConfigError> {
        Certificate::load(self.clone()).map(drop)
    }
}

impl Certificate {
    pub fn load(files: TlsFiles) -> Result<Self, ConfigError> {
        Ok(Self { served: Pair::read(&files)?.parse(&files)?.into(), files })
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.served.lock().acceptor.clone()
    }

    pub fn expiry(&self) -> Expiry {
        self.served.lock().expiry
    }

    /// Serves each new pair of files. One that cannot be used, as when only the first of the two has been written, changes nothing.
    /// It is tried again at each reading, since a certificate that is not valid yet will become so.
    pub async fn follow_renewals(&self) -> Infallible {
        let (mut in_use, mut last_error) = (None, None);
        loop {
            tokio::time::sleep(REREAD).await;
            let files = self.files.clone();
            let Ok(seen) = spawn_blocking(move || Pair::read(&files).map_err(|it| it.to_string())).await
            else {
                continue;
            };
            let renewed = seen.and_then(|pair| {
                if in_use.as_ref() != Some(&pair) {
                    self.renew(&pair)?;
                    in_use = Some(pair);
                }
                Ok(())
            });
            if let Err(error) = &renewed
                && last_error.as_ref() != Some(error)
            {
                tracing::warn!(
                    error,
                    "the certificate's files cannot be used, so the earlier one is still served"
                );
            }
            last_error = renewed.err();
        }
    }

    fn renew(&self, pair: &Pair) -> Result<(), String> {
        let new = pair.parse(&self.files).map_err(|error| error.to_string())?;
        if Some(UnixTime::now()) < new.valid_from {
            return Err(ConfigError::new(&self.files.certificate, "it is not valid yet").to_string());
        }
        let mut served = self.served.lock();
        if new.expiry.has_passed() && !served.expiry.has_passed() {
            return Err(ConfigError::new(&self.files.certificate, "it has expired").to_string());
        }
        tracing::info!(expires_at_s = new.expiry.0.as_secs(), "serving the certificate");
        *served = new;
        Ok(())
    }
}

impl Expiry {
    pub fn has_passed(self) -> bool {
        UnixTime::now() > self.0
    }
}

/// Asks the verifier that clients use to judge the certificate at `time`. If it is not valid then, the refusal gives the nearest
/// time at which it is.
fn valid_nearest(certificate: &CertificateDer, time: Duration) -> Result<UnixTime, rustls::Error> {
    let (parsed, time) = (ParsedCertificate::try_from(certificate)?, UnixTime::since_unix_epoch(time));
    match verify_server_cert_signed_by_trust_anchor(&parsed, &RootCertStore::empty(), &[], time, &[]) {
        Err(rustls::Error::InvalidCertificate(refusal)) => match refusal {
            CertificateError::ExpiredContext { not_after, .. } => Ok(not_after),
            CertificateError::NotValidYetContext { not_before, .. } => Ok(not_before),
            refusal => Err(refusal.into()),
        },
        verdict => verdict.map(|()| time),
    }
}

impl Pair {
    fn read(files: &TlsFiles) -> Result<Self, ConfigError> {
        let chain =
            std::fs::read(&files.certificate).map_err(|error| ConfigError::new(&files.certificate, error))?;
        Ok(Self { chain, key: read_private(&files.key)? })
    }

    fn parse(&self, files: &TlsFiles) -> Result<Served, ConfigError> {
        // The parser's own error would quote the offending line, and this file may hold the key too.
        let chain = (CertificateDer::pem_slice_iter(&self.chain).collect::<Result<Vec<_>, _>>().ok())
            .filter(|chain| !chain.is_empty())
            .ok_or_else(|| ConfigError::new(&files.certificate, "not a PEM certificate chain"))?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())
            .map_err(|_| ConfigError::new(&files.key, "not a PEM private key"))?;
        let unusable = |error| ConfigError::new(&files.certificate, error);
        let expiry = Expiry(valid_nearest(&chain[0], Duration::MAX).map_err(unusable)?);
        // A certificate that is valid from the start of time is refused for another reason: no issuer is trusted here.
        let valid_from = valid_nearest(&chain[0], Duration::ZERO).ok();
        // Most processors have instructions for SHA-256, and few for the SHA-384 that goes with AES-256. It is a tenth of a handshake.
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.cipher_suites.sort_by_key(|it| it.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let mut config = rustls::ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(unusable)?;
        config.ignore_client_order = true;
        // The cache holds a few hundred sessions, so a busy server could resume none. Tickets would only cost each client a packet.
        config.send_tls13_tickets = 0;
        Ok(Served { acceptor: Arc::new(config).into(), valid_from, expiry })
    }
}
