//! A node's secret keys on disk. No error or `Debug` output from here ever holds a secret.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde::Deserialize;
use tallyline_protocol::SecretKey;

use crate::{ConfigError, create_private, write_private};

/// A node's two keys. They are separate so that nothing signed in a TLS handshake can pass for a seal.
#[derive(Clone)]
pub struct NodeKeys {
    /// Signs seals or allowances.
    pub signing: SecretKey,
    /// Authenticates the node's links.
    pub link: SecretKey,
    /// With a validator's later key: the secret by which its log names accounts, which came from its first.
    pub salt: Option<[u8; 16]>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    signing: String,
    link: String,
    salt: Option<String>,
}

impl NodeKeys {
    /// Fresh keys from the operating system's randomness.
    pub fn generate() -> Self {
        Self { signing: SecretKey::generate(), link: SecretKey::generate(), salt: None }
    }

    /// Writes a new key file that only its owner may read. Never overwrites one.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ConfigError> {
        create_private(&path, self.text()).map_err(|error| ConfigError::new(&path, error))
    }

    /// Gives the keys in a file their salt, and keeps any symbolic link to that file.
    pub fn add_salt(path: impl AsRef<Path>, salt: [u8; 16]) -> Result<(), ConfigError> {
        let text = Self { salt: Some(salt), ..Self::load(&path)? }.text();
        let written = path.as_ref().canonicalize().and_then(|file| write_private(file, text));
        written.map_err(|error| ConfigError::new(&path, error))
    }

    fn text(&self) -> String {
        let (signing, link) = (hex::encode(self.signing.seed()), hex::encode(self.link.seed()));
        let text = format!("# Secret. Never share this file.\nsigning = \"{signing}\"\nlink = \"{link}\"\n");
        let salt = self.salt.map(|salt| format!("salt = \"{}\"\n", hex::encode(salt)));
        text + &salt.unwrap_or_default()
    }

    /// Reads a key file, refusing one that others could read.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        // The parser's own error would quote the offending line.
        Self::parse(&read_private(&path)?).ok_or_else(|| {
            ConfigError::new(&path, "not a key file: it needs `signing` and `link`, each 64 hex digits")
        })
    }

    fn parse(text: &str) -> Option<Self> {
        let file: KeyFile = toml::from_str(text).ok()?;
        let key = |seed: &str| Some(SecretKey::from_seed(hex::decode(seed).ok()?.try_into().ok()?));
        let salt = match file.salt {
            Some(salt) => Some(hex::decode(salt).ok()?.try_into().ok()?),
            None => None,
        };
        Some(Self { signing: key(&file.signing)?, link: key(&file.link)?, salt })
    }
}

impl fmt::Debug for NodeKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (signing, link) = (self.signing.public(), self.link.public());
        f.debug_struct("NodeKeys").field("signing", &signing).field("link", &link).finish()
    }
}

/// Reads a file that holds a secret, refusing one that its group or the world has any access to.
pub fn read_private(path: impl AsRef<Path>) -> Result<String, ConfigError> {
    let blame = |error| ConfigError::new(&path, error);
    let file = File::open(&path).map_err(blame)?;
    let mode = file.metadata().map_err(blame)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        let reason = format!("holds a secret but is open to others (mode {mode:o}); run `chmod 600` on it");
        return Err(ConfigError::new(&path, reason));
    }
    crate::config::read_text(path.as_ref(), file)
}
