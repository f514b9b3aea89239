//! Markers: what a bank has the validators remember for it, in case its disks go back in time.
//!
//! A marker is a cancel of one unit from the bank's *anchor*, an account whose key follows from the bank's own. It moves no
//! money. Validators confirm at most one for each offset, so a bank that has forgotten some cannot add another.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Amount, BankIndex, Endorsement, Grant, Network, Offset, Payment, PaymentId, ProofFile, Range,
    Reference, SecretKey, Terms, Timestamp,
};

use super::totals::Credit;

const KEY_LABEL: &[u8] = b"tl/anchor-key";
/// Begins a marker's reference. No UTF-8 text has this byte, and a pay-back's begins with another.
const TAG: u8 = 0xfe;
/// A validator that has missed some markers forgets those holes once so many more have followed.
const FLOOR_DISTANCE: u64 = 1000;

/// What a marker says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The bank has started, and knows every earlier marker.
    Start,
    /// The same, and it is about to open accounts or take deposits.
    Orders,
    /// A payment goes back to its payer, and is never to be credited.
    Back,
    /// The operator has given up on earlier markers, which no archive has.
    Skip,
}

/// All that a marker's bytes follow from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// Its point on the anchor's line.
    pub offset: Offset,
    /// What it says.
    pub purpose: Purpose,
    /// For [`Purpose::Back`], the payment's id. Otherwise random, so that no other process has signed the same marker,
    /// but for the [names](Marker::names) in one for [`Purpose::Orders`].
    pub subject: [u8; 32],
    /// For [`Purpose::Back`], the payment's. Otherwise the time of the last receipt, since the bank's clock may be wrong.
    pub issued_at: Timestamp,
}

/// What is proved of a marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proved {
    /// Only that it was signed.
    Signed,
    /// It has so many votes that no other can be confirmed at its offset. It may never have a receipt.
    Unrivalled,
    /// It has a receipt with this timestamp.
    Confirmed(Timestamp),
    /// It never will.
    Dead,
}

/// Markers at one offset with a fatal number of votes between them. So no other can ever be confirmed there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding(pub Vec<(Marker, Proved)>);

/// Signs a bank's markers.
#[derive(Clone)]
pub struct AnchorKey {
    bank: BankIndex,
    bank_key: SecretKey,
    key: SecretKey,
}

impl AnchorKey {
    /// The one that follows from a bank's key.
    pub fn new(bank: BankIndex, bank_key: &SecretKey) -> Self {
        let key = SecretKey::from_seed(Sha256::digest([KEY_LABEL, &bank_key.seed()].concat()).into());
        Self { bank, bank_key: bank_key.clone(), key }
    }

    /// The anchor.
    pub fn account(&self) -> Account {
        Account { bank: self.bank, key: self.key.public() }
    }

    /// The same bytes, whenever they are made.
    pub fn sign(&self, network: &Network, marker: &Marker) -> Payment {
        let (anchor, Marker { offset, purpose, subject, issued_at }) = (self.account(), *marker);
        let reference = Reference::new(&[&[TAG, purpose as u8][..], &subject].concat());
        let floor =
            Offset(offset.0.saturating_sub(if purpose == Purpose::Skip { 0 } else { FLOOR_DISTANCE }));
        let allowance = Grant { floor, ..Grant::up_to(marker.end()) }.sign(network, &self.bank_key, &anchor);
        let range = Range { start: offset, end: marker.end() };
        let terms = Terms {
            reference: reference.expect("34 bytes fit in a reference"),
            ..Terms::new(network, anchor, anchor, range, issued_at, allowance)
        };
        terms.sign(network, &self.key)
    }
}

impl Marker {
    /// The marker that these terms have the form of. Whose anchor signed it is for the caller to check.
    pub fn of(terms: &Terms) -> Option<Self> {
        let (&[TAG, purpose], subject) = terms.reference.as_bytes().split_first_chunk()? else { return None };
        let purpose =
            *[Purpose::Start, Purpose::Orders, Purpose::Back, Purpose::Skip].get(usize::from(purpose))?;
        let (offset, subject, issued_at) = (terms.offset, subject.try_into().ok()?, terms.issued_at);
        (terms.is_self_payment() && terms.amount == Amount(1)).then_some(Self {
            offset,
            purpose,
            subject,
            issued_at,
        })
    }

    /// The payment that it sends back, if that is its purpose.
    pub fn sends_back(&self) -> Option<Credit> {
        (self.purpose == Purpose::Back).then_some((self.issued_at, PaymentId(self.subject)))
    }

    pub(super) fn end(&self) -> Offset {
        Offset(self.offset.0.saturating_add(1))
    }
}

impl Finding {
    /// What a receipt or a proof of death shows, if it holds and is about this very `marker`.
    pub fn from_proof(network: &Network, marker: &Payment, proof: ProofFile) -> Option<Self> {
        let ProofFile::Death(proof) = proof else {
            return Self::from_votes(network, marker, &proof.into_receipt(network).ok()?.0);
        };
        if proof.verify(network).ok()?.id() != marker.id(network) {
            return None;
        }
        let rivals = proof.rivals.iter().map(|rival| weigh(network, rival));
        rivals
            .chain([Marker::of(&marker.terms).map(|it| (it, Proved::Dead))])
            .collect::<Option<_>>()
            .map(Self)
    }

    /// What this very `marker`'s own votes show, if they hold and are enough.
    pub fn from_votes(network: &Network, marker: &Payment, votes: &Endorsement) -> Option<Self> {
        let weighed = (votes.payment.terms == marker.terms).then(|| weigh(network, votes))??;
        (weighed.1 != Proved::Signed).then(|| Self(vec![weighed]))
    }

    /// Whether asking again could bring more.
    pub fn is_final(&self) -> bool {
        self.0.iter().any(|(_, proved)| matches!(proved, Proved::Confirmed(_) | Proved::Dead))
    }
}

fn weigh(network: &Network, endorsement: &Endorsement) -> Option<(Marker, Proved)> {
    let (quorum, (_, votes)) = (network.quorum(), endorsement.verify(network).ok()?);
    let proved = match quorum.confirmed(&votes) {
        Some(time) => Proved::Confirmed(time),
        None if votes.iter().flatten().count() >= quorum.fatal() => Proved::Unrivalled,
        None => Proved::Signed,
    };
    Some((Marker::of(&endorsement.payment.terms)?, proved))
}
