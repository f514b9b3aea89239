//! Payment requests: what a till shows a payer, as a URI or its QR code. The network never sees one.

use sha2::{Digest as _, Sha256};

use crate::SecretKey;
use crate::account::{Account, AddressError};
use crate::bounds::Quorum;
use crate::network::Network;
use crate::payment::Reference;
use crate::receipt::Receipt;
use crate::units::{Amount, Timestamp};

const SCHEME: &str = "tallyline:";
const BASE32: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz234567";
/// How many unguessable characters end a request's reference. They are 65 bits.
pub(crate) const NONCE: usize = 13;
/// What a reference has left for the label, beside those and a dot.
const STEM: usize = Reference::MAX_BYTES - NONCE - 1;

/// A till's offer to take one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentRequest {
    /// Who is to be paid.
    pub payee: Account,
    /// How much.
    pub amount: Amount,
    /// The reference by which a payment names this request. It is text, and not empty.
    pub reference: Reference,
    /// From this time on, a wallet refuses it, and the till pays back what still comes.
    pub expires_at: Timestamp,
}

/// Why a payment request cannot be paid. Only its maker can correct it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RequestError {
    #[error("this is not a payment request: its {0} is missing, repeated or malformed")]
    Malformed(&'static str),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("the request is for another network")]
    WrongNetwork,
    #[error("the request is in another currency")]
    WrongCurrency,
    #[error(
        "the request was changed to capital letters, which alters its reference; turn off Caps Lock and scan it again"
    )]
    CaseChanged,
}

/// How a receipt stands to a request's expiry. No payment has both a timely receipt and a late one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Timeliness {
    /// At least α − β of its votes precede the expiry. Any other receipt has more than β of the honest ones among them.
    Timely,
    /// Neither, so another receipt of the same payment may be either.
    Straddling,
    /// At most β do.
    Late,
}

impl Timeliness {
    /// Of a receipt whose votes have these timestamps.
    pub fn of(quorum: Quorum, votes: impl Iterator<Item = Timestamp>, expires_at: Timestamp) -> Self {
        match votes.filter(|&vote| vote < expires_at).count() {
            before if before >= quorum.size() - quorum.byzantine() => Self::Timely,
            before if before > quorum.byzantine() => Self::Straddling,
            _ => Self::Late,
        }
    }
}

impl Receipt {
    /// How it stands to an expiry. Verify it first.
    pub fn timeliness(&self, quorum: Quorum, expires_at: Timestamp) -> Timeliness {
        Timeliness::of(quorum, self.0.votes().map(|vote| vote.timestamp), expires_at)
    }
}

impl PaymentRequest {
    /// What an account's nonces are made from. It cannot spend.
    pub fn secret(key: &SecretKey) -> [u8; 32] {
        Sha256::new().chain_update(b"\x0atl/request").chain_update(key.seed()).finalize().into()
    }

    /// No payer can guess it, and a till that has lost a request makes the same one again.
    pub fn nonce(secret: &[u8; 32], amount: Amount, label: &str) -> [u8; NONCE] {
        let hash =
            Sha256::new().chain_update(secret).chain_update(amount.0.to_be_bytes()).chain_update(label);
        *hash.finalize().first_chunk().expect("a hash is longer")
    }

    /// The reference of a new request: the merchant's label, or its hash if it is long, then a dot and a nonce.
    pub fn reference_for(label: &str, nonce: [u8; NONCE]) -> Result<Reference, RequestError> {
        if label.is_empty() || label.contains(char::REPLACEMENT_CHARACTER) {
            return Err(RequestError::Malformed("reference"));
        }
        let letters =
            |bytes: &[u8]| bytes.iter().map(|byte| BASE32[usize::from(byte % 32)]).collect::<Vec<_>>();
        let stem = if label.len() <= STEM { label.into() } else { letters(&Sha256::digest(label)[..STEM]) };
        Ok(Reference::new(&[stem, vec![b'.'], letters(&nonce)].concat()).expect("it fits"))
    }

    /// What comes before the dot, if [`Self::reference_for`] could have made the reference.
    pub fn stem(reference: &Reference) -> Option<&[u8]> {
        reference.as_bytes().split_last_chunk::<NONCE>()?.0.strip_suffix(b".")
    }

    /// The URI that stands for the request.
    pub fn to_uri(&self, network: &Network) -> String {
        let query = form_urlencoded::Serializer::new(String::new())
            .append_pair("amount", &self.amount.to_string())
            .append_pair("currency", &network.currency().code)
            .append_pair("reference", &String::from_utf8_lossy(self.reference.as_bytes()))
            .append_pair("expires_at", &self.expires_at.0.to_string())
            .append_pair("network", &hex::encode(network.tag()))
            .finish();
        format!("{SCHEME}{}?{query}", self.payee)
    }

    /// Reads a request's URI, whether or not it has expired. Parameters that it does not know are ignored.
    pub fn from_uri(network: &Network, uri: &str) -> Result<Self, RequestError> {
        let uri = crate::pasted::trim(uri).replace(['\t', '\n', '\r'], "");
        let rest =
            uri.split_at_checked(SCHEME.len()).filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME));
        let parts = rest.and_then(|(_, rest)| rest.split_once('?'));
        let (address, query) = parts.ok_or(RequestError::Malformed("scheme"))?;
        if query.split('&').any(|pair| pair.starts_with("REFERENCE=")) {
            return Err(RequestError::CaseChanged);
        }
        let text = |name| {
            let mut values = form_urlencoded::parse(query.as_bytes()).filter(|(key, _)| key == name);
            let only = values.next().filter(|_| values.next().is_none());
            only.map(|(_, value)| value).ok_or(RequestError::Malformed(name))
        };
        let number = |name| {
            let digits = Some(text(name)?).filter(|text| text.bytes().all(|it| it.is_ascii_digit()));
            digits.and_then(|digits| digits.parse().ok()).ok_or(RequestError::Malformed(name))
        };
        let payee = address.parse()?;
        if !text("network")?.eq_ignore_ascii_case(&hex::encode(network.tag())) {
            return Err(RequestError::WrongNetwork);
        }
        if !text("currency")?.eq_ignore_ascii_case(&network.currency().code) {
            return Err(RequestError::WrongCurrency);
        }
        let reference =
            Reference::new(text("reference")?.as_bytes()).ok_or(RequestError::Malformed("reference"))?;
        Self {
            payee,
            amount: Amount(number("amount")?),
            reference,
            expires_at: Timestamp(number("expires_at")?),
        }
        .checked()
    }

    /// Itself, if it asks for something and its reference is text.
    pub fn checked(self) -> Result<Self, RequestError> {
        // A decoder puts this character in place of bytes that are not text.
        let is_text = |text: &str| !text.is_empty() && !text.contains(char::REPLACEMENT_CHARACTER);
        if !str::from_utf8(self.reference.as_bytes()).is_ok_and(is_text) {
            return Err(RequestError::Malformed("reference"));
        }
        if self.amount.0 == 0 { Err(RequestError::Malformed("amount")) } else { Ok(self) }
    }
}
