//! Payment requests: what a till shows a payer, as a URI or its QR code. The network never sees one.

use std::str::FromStr;
use std::time::Duration;

use sha2::{Digest as _, Sha256};

use crate::SecretKey;
use crate::account::{Account, AddressError};
use crate::hash::Domain;
use crate::network::Network;
use crate::payment::Terms;
use crate::reference::Reference;
use crate::rivals::Kind;
use crate::timing::MAX_LIFETIME;
use crate::units::{Amount, Timestamp};

const SCHEME: &str = "tallyline:";
pub(crate) const BASE32: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz234567";
/// How many unguessable characters end a request's reference. They are 100 bits.
pub(crate) const NONCE: usize = 20;
/// So many of them cover the amount. The rest do not, so a till recognises a wrong amount for a request that it has never held.
const PRICED: usize = 13;
/// The longest label that a reference holds as it is.
const STEM: usize = 40;
/// The lengths of the nonce and of the stem in format 1.
const OLD_NONCE: usize = 13;
const OLD_STEM: usize = 22;

/// A till's offer to take one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentRequest {
    /// Who is to be paid.
    pub payee: Account,
    /// How much.
    pub amount: Amount,
    /// The reference by which a payment names this request. It is text, and not empty.
    pub reference: Reference,
    /// A payment for it has no later deadline than this.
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

/// What the reference of a request says: a label's stem, an expiry, a lifetime and a nonce, with dots between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestReference<'a> {
    /// The merchant's label, or its hash if it is long.
    pub stem: &'a str,
    /// The latest deadline that a right payment has.
    pub expires_at: Timestamp,
    /// For how many seconds before that it may have been issued.
    pub lifetime_s: u32,
    nonce: &'a str,
}

/// How a payment stands to the requests that one secret makes. It depends on nothing that a till has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fit {
    /// Its payee, nonce and dates fit, so its receipt pays the order of its label and amount.
    Right,
    /// Its payee and nonce fit, and its dates do not. It goes back.
    WrongDates,
    /// It names a request of this payee's, for another amount. It goes back.
    WrongAmount,
    /// Anything else.
    Unrelated,
}

/// One of the two cancels by which a shop gives up a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GiveUpStep {
    /// It may decide so until this cancel's deadline.
    Notice = 0,
    /// It has.
    Decision = 1,
}

impl GiveUpStep {
    /// The cancel's reference, given the request's.
    pub fn mark(self, request: &Reference) -> Reference {
        Reference::new(&[&[0xfc, self as u8][..], &Sha256::digest(request.as_bytes())].concat())
            .expect("it has 34 bytes")
    }
}

impl<'a> RequestReference<'a> {
    /// What `reference` says, if it has the form of a request's. The nonce is not checked.
    pub fn parse(reference: &'a Reference) -> Option<Self> {
        fn number<T: FromStr>(text: &str) -> Option<T> {
            text.parse().ok().filter(|_| text == "0" || !text.starts_with(['0', '+']))
        }
        let mut parts = str::from_utf8(reference.as_bytes()).ok()?.rsplitn(4, '.');
        let nonce =
            parts.next().filter(|it| it.len() == NONCE && it.bytes().all(|byte| BASE32.contains(&byte)))?;
        let lifetime_s = number(parts.next()?).filter(|&seconds| seconds > 0)?;
        let expires_at = Timestamp(number(parts.next()?)?);
        let stem = parts.next().filter(|stem| (1..=STEM).contains(&stem.len()))?;
        Some(Self { stem, expires_at, lifetime_s, nonce })
    }

    /// What stands for `label` in a reference.
    pub fn stem_of(label: &str) -> String {
        if label.len() <= STEM { label.to_owned() } else { letters(&Sha256::digest(label)) }
    }

    /// What stood for `label` in a request of format 1, whose reference was that, a dot and a shorter nonce.
    pub fn old_stem_of(label: &str) -> String {
        if label.len() <= OLD_STEM { label.to_owned() } else { letters(&Sha256::digest(label)[..OLD_STEM]) }
    }

    /// The same for a long label of which only today's `stem` is known.
    pub fn old_stem_of_hash(stem: &str) -> Option<&str> {
        stem.get(..OLD_STEM).filter(|_| stem.len() == Sha256::output_size())
    }

    /// The reference that a till of format 1 gave an order.
    pub fn old(secret: &[u8; 32], amount: Amount, label: &str) -> Reference {
        let hash = Sha256::digest([secret, &amount.0.to_be_bytes()[..], label.as_bytes()].concat());
        let text = format!("{}.{}", Self::old_stem_of(label), letters(&hash[..OLD_NONCE]));
        Reference::new(text.as_bytes()).expect("it has at most 36 bytes")
    }

    /// The reference of the cancel by which such a till ended that request with no sale.
    pub fn old_expiry_mark(old: &Reference) -> Reference {
        let nonce = old.as_bytes().last_chunk::<OLD_NONCE>().expect("it ends in a nonce");
        Reference::new(&[&[0xfd][..], nonce, &[0; 22]].concat()).expect("it has 36 bytes")
    }

    /// The stem of a reference that has that form.
    pub fn parse_old(reference: &'a Reference) -> Option<&'a str> {
        let (stem, nonce) = str::from_utf8(reference.as_bytes()).ok()?.rsplit_once('.')?;
        (nonce.len() == OLD_NONCE && nonce.bytes().all(|byte| BASE32.contains(&byte))).then_some(stem)
    }

    /// Whether its shop may give it up. The last three digits of its expiry say so.
    pub fn is_revocable(&self) -> bool {
        self.expires_at.0 % 1000 == 999
    }

    /// An expiry that says so or not, at most a millisecond before `time`.
    pub fn expiry_near(time: Timestamp, is_revocable: bool) -> Timestamp {
        Timestamp((time.0 - time.0 % 1000).saturating_sub(is_revocable.into()))
    }

    /// The earliest date of a right payment.
    pub fn opens_at(&self) -> Timestamp {
        self.expires_at - Duration::from_secs(self.lifetime_s.into())
    }

    /// Whether a payment was issued within the lifetime, with a deadline no later than the expiry.
    pub fn dates_fit(&self, terms: &Terms) -> bool {
        self.opens_at() <= terms.issued_at && terms.issued_at.max(terms.deadline) <= self.expires_at
    }

    /// The nonce of this request. No payer can make one, and any till that has the secret can check one.
    fn nonce_for(&self, secret: &[u8; 32], payee: &Account, amount: Amount) -> String {
        let hash = |amount| {
            Domain::Nonce.hash(&(secret, payee, amount, self.stem, self.expires_at, self.lifetime_s))
        };
        letters(&[&hash(amount).0[..PRICED], &hash(Amount(0)).0[PRICED..NONCE]].concat())
    }
}

fn letters(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| char::from(BASE32[usize::from(byte % 32)])).collect()
}

impl Fit {
    /// Of a payment on these terms, at a till of `payee`.
    pub fn of(secret: &[u8; 32], payee: &Account, terms: &Terms) -> Self {
        let is_to_payee = terms.kind() == Kind::Transfer && terms.payee == *payee;
        let Some(named) = RequestReference::parse(&terms.reference).filter(|_| is_to_payee) else {
            return Self::Unrelated;
        };
        match named.nonce_for(secret, payee, terms.amount) {
            nonce if nonce[PRICED..] != named.nonce[PRICED..] => Self::Unrelated,
            nonce if nonce != named.nonce => Self::WrongAmount,
            _ if named.dates_fit(terms) => Self::Right,
            _ => Self::WrongDates,
        }
    }
}

impl PaymentRequest {
    /// What an account's nonces are made from. It cannot spend.
    pub fn secret(key: &SecretKey) -> [u8; 32] {
        Sha256::new().chain_update(b"\x0atl/request").chain_update(key.seed()).finalize().into()
    }

    /// The request for an order. The same arguments give the same request, at any till of the account.
    pub fn new(
        secret: &[u8; 32],
        payee: Account,
        amount: Amount,
        label: &str,
        expires_at: Timestamp,
        lifetime_s: u32,
    ) -> Result<Self, RequestError> {
        if label.is_empty() || label.contains(char::REPLACEMENT_CHARACTER) {
            return Err(RequestError::Malformed("reference"));
        }
        let stem = &RequestReference::stem_of(label);
        let nonce =
            RequestReference { stem, expires_at, lifetime_s, nonce: "" }.nonce_for(secret, &payee, amount);
        let reference = Reference::new(format!("{stem}.{expires_at}.{lifetime_s}.{nonce}").as_bytes());
        let reference = reference.filter(|_| lifetime_s > 0).ok_or(RequestError::Malformed("expires_at"))?;
        Self { payee, amount, reference, expires_at }.checked()
    }

    /// The request that `reference` names, if it has the form of a request's.
    pub fn named(payee: Account, amount: Amount, reference: Reference) -> Option<Self> {
        Some(Self { payee, amount, reference, expires_at: RequestReference::parse(&reference)?.expires_at })
    }

    /// The date and the latest deadline for a payer whose clock shows `now`. The date is never before the lifetime, so a slow
    /// clock makes no wrong payment. Once the request has expired, the deadline is before the date.
    pub fn dates(&self, now: Timestamp) -> (Timestamp, Timestamp) {
        let issued_at =
            RequestReference::parse(&self.reference).map_or(now, |named| now.max(named.opens_at()));
        (issued_at, self.expires_at.min(issued_at + MAX_LIFETIME))
    }

    /// Whether a payment on these terms is right for this request.
    pub fn is_paid_by(&self, terms: &Terms) -> bool {
        terms.kind() == Kind::Transfer
            && (terms.payee, terms.amount, terms.reference) == (self.payee, self.amount, self.reference)
            && RequestReference::parse(&self.reference).is_some_and(|named| named.dates_fit(terms))
    }

    /// Whether it is right for this request, or for another of the same sale with a deadline no later than this one's expiry. A till
    /// takes either as paying this request, if the nonce fits.
    pub fn may_be_paid_by(&self, terms: &Terms) -> bool {
        let stem = |reference| RequestReference::parse(reference).map(|it| it.stem);
        terms.deadline <= self.expires_at
            && stem(&terms.reference) == stem(&self.reference)
            && Self { reference: terms.reference, ..*self }.is_paid_by(terms)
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

    /// Returns the request if it asks for something, and its reference is text that names no other expiry.
    pub fn checked(self) -> Result<Self, RequestError> {
        // A decoder puts this character in place of bytes that are not text.
        let is_text = |text: &str| !text.is_empty() && !text.contains(char::REPLACEMENT_CHARACTER);
        if !str::from_utf8(self.reference.as_bytes()).is_ok_and(is_text) {
            return Err(RequestError::Malformed("reference"));
        }
        if RequestReference::parse(&self.reference).is_some_and(|named| named.expires_at != self.expires_at) {
            return Err(RequestError::Malformed("expires_at"));
        }
        if self.amount.0 == 0 { Err(RequestError::Malformed("amount")) } else { Ok(self) }
    }
}
