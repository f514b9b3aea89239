//! A terminal's file: all that a till needs to take payments for an account, and nothing with which to spend them.

use std::fmt;
use std::path::Path;

use serde::Deserialize;
use tallyline_protocol::{Account, Applicant, Digest, Pass, Signature};
use tallyline_service::{ConfigError, create_private, read_private};
use tallyline_store::create_folder_durably;

const FILE_NAME: &str = "terminal.toml";

/// What a shop gives each of its terminals.
#[derive(Clone, PartialEq, Eq)]
pub struct Terminal {
    /// The shop's account.
    pub account: Account,
    /// What its requests' nonces are made from. Whoever has it can make a request, at any price, that the shop's tills recognise.
    pub request_secret: [u8; 32],
    /// Those of the account's earlier keys, by which it recognises earlier sales.
    pub former_secrets: Vec<[u8; 32]>,
    /// The signer's word that whoever has that secret may have the account's passes, and so read its payments.
    pub warrant: Signature,
    /// Its first pass to a closed network, so that it can start while the bank is down.
    pub pass: Option<Pass>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TerminalFile {
    account: Account,
    request_secret: Digest,
    #[serde(default)]
    former_secrets: Vec<Digest>,
    warrant: Signature,
    pass: Option<String>,
}

impl Terminal {
    /// What gets its passes.
    pub fn applicant(&self) -> Applicant {
        Applicant::of_terminal(self.account, &self.request_secret, self.warrant)
    }

    /// Reads the terminal's file in `folder`, if there is one.
    pub fn load(folder: &Path) -> Result<Option<Self>, ConfigError> {
        let path = folder.join(FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        // The parser's own error would quote the secret.
        let TerminalFile { account, request_secret, former_secrets, warrant, pass } =
            toml::from_str(&read_private(&path)?).map_err(|_| {
                ConfigError::new(
                    &path,
                    "not a terminal's file: it needs `account`, a `request_secret` of 64 hex digits and a `warrant` of 128",
                )
            })?;
        Ok(Some(Self {
            account,
            request_secret: request_secret.0,
            former_secrets: former_secrets.iter().map(|it| it.0).collect(),
            warrant,
            pass: pass.and_then(|text| text.parse().ok()),
        }))
    }

    /// Writes the file into `folder`. It never overwrites one.
    pub fn save(&self, folder: &Path) -> Result<(), ConfigError> {
        let (path, account, secret) =
            (folder.join(FILE_NAME), self.account, hex::encode(self.request_secret));
        let text = format!(
            "# Secret. It makes payment requests and reads payments, and cannot spend.\naccount = \"{account}\"\nrequest_secret = \"{secret}\"\nwarrant = \"{}\"\n",
            self.warrant
        );
        let text =
            text + &self.pass.map(|pass| format!("pass = \"{}\"\n", pass.to_text())).unwrap_or_default();
        let former = Vec::from_iter(self.former_secrets.iter().map(hex::encode));
        let text = if former.is_empty() { text } else { format!("{text}former_secrets = {former:?}\n") };
        create_folder_durably(folder)
            .and_then(|()| create_private(&path, text))
            .map_err(|error| ConfigError::new(&path, error))
    }
}

impl fmt::Debug for Terminal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Terminal").field("account", &self.account).finish_non_exhaustive()
    }
}
