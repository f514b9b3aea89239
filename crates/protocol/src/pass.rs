//! Passes: what opens a closed network's HTTP routes. Whoever holds one can read, and can spend nothing.
//!
//! An account's pass is signed by its bank, which gives one to the present signer and to that signer's terminals. A member
//! signs its own.
//!
//! A node that is removed may have seen any pass, so a removal voids them all. A pass says how many [`Network::removals`] its signer
//! knew by the microseconds that it outlasts a whole minute, which leaves its bytes as every client reads them.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::encoding;
use crate::hash::{Digest, Domain};
use crate::network::Network;
use crate::payment::Terms;
use crate::request::PaymentRequest;
use crate::signature::{PublicKey, SecretKey, Signature, SignatureCheck};
use crate::units::{BankIndex, Generation, Timestamp};

const PREFIX: &str = "tlpass.";
const MICROS_PER_MINUTE: u64 = 60_000_000;
/// A pass counts removals from 1 to 999 µs after the minute. Any other expiry, such as a round one, is from a signer that does not count
/// them, so the first removal voids that pass.
const MOST_REMOVALS: u64 = 998;

/// Whose pass it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Holder {
    /// An account's signer, as of this generation. A higher one voids the pass.
    Account(Account, Generation),
    /// A bank.
    Bank(BankIndex),
    /// The listed node or auditor with this link key.
    Member(PublicKey),
}

/// A claim to be shown payments. It is a secret, so it has no `Display`, and its `Debug` leaves out the signature.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    /// Whose it is.
    pub holder: Holder,
    /// When it stops working.
    pub expires_at: Timestamp,
    signature: Signature,
}

/// Why a pass opens nothing. Another may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum PassError {
    #[error("this needs a pass")]
    Missing,
    #[error("that is not a whole pass")]
    Malformed,
    #[error("the pass is not signed by a member of this network")]
    Forged,
    #[error("the pass has expired")]
    Expired,
    #[error("the account has changed, or a node has been removed, since this pass was given")]
    Revoked,
}

/// Whose payments a client may be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Viewer {
    /// Nobody's, for this reason.
    Stranger(PassError),
    /// Those from and to one account.
    Account(Account),
    /// Those from and to the accounts of a suspended bank. An abandoned draft can add such a bank at any time.
    Bank(BankIndex),
    /// Everyone's. On an open network, every client is this.
    Member,
}

/// What it takes to get an account's passes. It cannot spend.
#[derive(Clone, Debug)]
pub struct Applicant {
    account: Account,
    key: SecretKey,
    warrant: Signature,
}

/// Asks a bank for a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// The key that follows from the account's request secret.
    pub key: PublicKey,
    /// The signer's word that this key may have the account's passes.
    pub warrant: Signature,
    /// When it was made.
    pub time: Timestamp,
    /// By `key`.
    pub signature: Signature,
}

impl Holder {
    /// How long its pass lasts. An account's outlasts any outage of its bank, and a member can sign another at any time.
    pub fn lifetime(&self) -> Duration {
        Duration::from_secs(86_400) * if let Self::Account(..) = self { 28 } else { 2 }
    }

    fn digest(&self, network: &Network, expires_at: Timestamp) -> Digest {
        Domain::Pass.hash(&(network.id(), self, expires_at))
    }
}

impl Pass {
    /// Signs a pass with a member's own link key, or else with the bank's key.
    pub fn issue(network: &Network, key: &SecretKey, holder: Holder, now: Timestamp) -> Self {
        let minute = (now + holder.lifetime()).0 / MICROS_PER_MINUTE;
        let expires_at = Timestamp(minute * MICROS_PER_MINUTE + 1 + network.removals().min(MOST_REMOVALS));
        Self::expiring_at(network, key, holder, expires_at)
    }

    /// The same with exactly this expiry, as a signer that counts no removals makes it.
    pub fn expiring_at(network: &Network, key: &SecretKey, holder: Holder, expires_at: Timestamp) -> Self {
        Self { holder, expires_at, signature: key.sign(Domain::Pass, &holder.digest(network, expires_at)) }
    }

    /// Checks all but its generation, which only the log shows.
    pub fn verify(&self, network: &Network, now: Timestamp) -> Result<Viewer, PassError> {
        self.verify_by(network, now, |check| check.holds())
    }

    /// The same, for a caller that remembers which signatures it has found to hold.
    pub fn verify_by(
        &self,
        network: &Network,
        now: Timestamp,
        mut holds: impl FnMut(&SignatureCheck) -> bool,
    ) -> Result<Viewer, PassError> {
        let keys_of = |bank| {
            let keys = network.keys_of_bank(bank).into_iter().rev();
            Vec::from_iter(
                keys.filter_map(|(term, key)| (now <= network.end_of_bank_key(bank, term)).then_some(key)),
            )
        };
        let (keys, viewer) = match self.holder {
            Holder::Account(account, _) => (keys_of(account.bank), Viewer::Account(account)),
            Holder::Bank(bank) if network.is_suspended(bank) => (keys_of(bank), Viewer::Bank(bank)),
            Holder::Bank(bank) => (keys_of(bank), Viewer::Member),
            Holder::Member(key) => (Vec::from_iter(network.is_member(&key).then_some(key)), Viewer::Member),
        };
        let (digest, signature) = (self.holder.digest(network, self.expires_at), self.signature);
        if !keys
            .into_iter()
            .any(|key| holds(&SignatureCheck { key, domain: Domain::Pass, digest, signature }))
        {
            return Err(PassError::Forged);
        }
        if now > self.expires_at {
            return Err(PassError::Expired);
        }
        if self.compare_removals(network).is_lt() { Err(PassError::Revoked) } else { Ok(viewer) }
    }

    /// Whether its signer knew fewer removals than `network`, so that it is void, or more, so that `network` may list a node which must not see it.
    pub fn compare_removals(&self, network: &Network) -> Ordering {
        let known = (self.expires_at.0 % MICROS_PER_MINUTE).checked_sub(1).filter(|&it| it <= MOST_REMOVALS);
        known.unwrap_or(0).cmp(&network.removals().min(MOST_REMOVALS))
    }

    /// The start of the minute in which it was issued.
    pub fn issued_from(&self) -> Timestamp {
        Timestamp(self.expires_at.0 / MICROS_PER_MINUTE * MICROS_PER_MINUTE) - self.holder.lifetime()
    }

    /// Whether a quarter of its life has gone, so that its holder should get another.
    pub fn is_due(&self, now: Timestamp) -> bool {
        self.expires_at.since(now) < self.holder.lifetime() * 3 / 4
    }

    /// The secret itself, as it is sent and saved.
    pub fn to_text(&self) -> String {
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(encoding::encode(self)))
    }
}

impl FromStr for Pass {
    type Err = PassError;

    /// White space is ignored, wherever a mail or a terminal has put it.
    fn from_str(text: &str) -> Result<Self, PassError> {
        let text = text.replace(|it: char| it.is_whitespace() || it == '\u{feff}', "");
        let bytes = text.strip_prefix(PREFIX).and_then(|rest| URL_SAFE_NO_PAD.decode(rest).ok());
        bytes.and_then(|bytes| encoding::decode(&bytes).ok()).ok_or(PassError::Malformed)
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pass").field("expires_at", &self.expires_at).finish_non_exhaustive()
    }
}

impl Viewer {
    /// Whether it may be shown all that concerns a bank's accounts.
    pub fn sees_bank(&self, bank: BankIndex) -> bool {
        [Self::Member, Self::Bank(bank)].contains(self)
    }

    /// Whether it may be shown all that concerns an account.
    pub fn sees_account(&self, account: &Account) -> bool {
        self.sees_bank(account.bank) || *self == Self::Account(*account)
    }

    /// Whether it may be shown a payment.
    pub fn sees(&self, terms: &Terms) -> bool {
        self.sees_account(&terms.payer) || self.sees_account(&terms.payee)
    }
}

impl Applicant {
    /// For whoever holds the account's signing key.
    pub fn of_signer(account: Account, signer: &SecretKey) -> Self {
        Self::appointed(account, signer, &PaymentRequest::secret(signer))
    }

    /// The same for any request secret, such as one that a shop has kept from an earlier key.
    pub fn appointed(account: Account, signer: &SecretKey, request_secret: &[u8; 32]) -> Self {
        let key = Self::key(request_secret);
        let warrant = signer.sign(Domain::Warrant, &Domain::Warrant.hash(&(account, key.public())));
        Self { account, key, warrant }
    }

    /// Whether the key that the account began with gave its warrant.
    pub fn is_of_the_first_key(&self) -> bool {
        let (domain, key) = (Domain::Warrant, self.account.key);
        let digest = domain.hash(&(self.account, self.key.public()));
        SignatureCheck { key, domain, digest, signature: self.warrant }.holds()
    }

    /// For a terminal, which was given the request secret and the [warrant](Self::warrant).
    pub fn of_terminal(account: Account, request_secret: &[u8; 32], warrant: Signature) -> Self {
        Self { account, key: Self::key(request_secret), warrant }
    }

    /// Whose passes it gets.
    pub fn account(&self) -> Account {
        self.account
    }

    /// The signer's word that the holders of its request secret may have passes. The bank cannot tell that from the secret.
    pub fn warrant(&self) -> Signature {
        self.warrant
    }

    /// An application that is good for about an hour either side of `time`.
    pub fn apply(&self, network: &Network, time: Timestamp) -> Application {
        let digest = Domain::Application.hash(&(network.id(), self.account, time));
        let signature = self.key.sign(Domain::Application, &digest);
        Application { key: self.key.public(), warrant: self.warrant, time, signature }
    }

    fn key(request_secret: &[u8; 32]) -> SecretKey {
        SecretKey::from_seed(Domain::Application.hash_bytes(&[request_secret]).0)
    }
}

impl Application {
    /// Whether it was made within an hour of `now`, so that one which is overheard is soon of no use.
    pub fn is_fresh(&self, now: Timestamp) -> bool {
        now.since(self.time).max(self.time.since(now)) <= Duration::from_secs(3600)
    }

    /// Whether it comes from `signer`, or from one of that key's terminals.
    pub fn is_from(&self, network: &Network, account: &Account, signer: PublicKey) -> bool {
        let holds =
            |key, domain, digest, signature| SignatureCheck { key, domain, digest, signature }.holds();
        let digest = Domain::Application.hash(&(network.id(), account, self.time));
        holds(signer, Domain::Warrant, Domain::Warrant.hash(&(account, self.key)), self.warrant)
            && holds(self.key, Domain::Application, digest, self.signature)
    }
}
