//! Markers: what a bank has the validators remember for it, in case its disks go back in time.
//!
//! A marker is a cancel of one unit from the bank's *anchor*, an account whose key follows from the bank's own. It moves no
//! money. Validators confirm at most one for each offset, so a bank that has forgotten some cannot add another.
//!
//! A marker whose deadline passes is signed again with a later date. Votes for any of those *copies* are votes for the marker.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Amount, BankIndex, Endorsement, Grant, Network, Offset, Payment, PaymentId, ProofFile, Range,
    Reference, SecretKey, Terms, Timestamp, ValidatorSet,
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

/// All that a marker's bytes follow from, but for its date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// Its point on the anchor's line.
    pub offset: Offset,
    /// What it says.
    pub purpose: Purpose,
    /// For [`Purpose::Back`], the payment's id. Otherwise random, so that no other process has signed the same marker,
    /// but for the [names](Marker::names) in one for [`Purpose::Orders`].
    pub subject: [u8; 32],
    /// For [`Purpose::Back`], the payment's. Otherwise the time of the last receipt. No copy has an earlier date.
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

/// Markers at one offset with as many yeses between them as make support. So no other can ever be confirmed there.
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

    /// The copy of `marker` that has this date.
    pub fn sign(&self, network: &Network, marker: &Marker, date: Timestamp) -> Payment {
        let (anchor, Marker { offset, purpose, subject, issued_at }) = (self.account(), *marker);
        let reference =
            Reference::new(&[&[TAG, purpose as u8][..], &subject, &issued_at.0.to_be_bytes()].concat());
        let floor =
            Offset(offset.0.saturating_sub(if purpose == Purpose::Skip { 0 } else { FLOOR_DISTANCE }));
        let allowance = Grant { floor, ..Grant::up_to(marker.end()) }.sign(network, &self.bank_key, &anchor);
        let range = Range { start: offset, end: marker.end() };
        let terms = Terms {
            reference: reference.expect("42 bytes fit in a reference"),
            ..Terms::new(network, anchor, anchor, range, date, allowance)
        };
        terms.sign(network, &self.key)
    }
}

impl Marker {
    /// The marker that these terms have the form of. Whose anchor signed it is for the caller to check.
    pub fn of(terms: &Terms) -> Option<Self> {
        let (&[TAG, purpose], rest) = terms.reference.as_bytes().split_first_chunk()? else { return None };
        let purpose =
            *[Purpose::Start, Purpose::Orders, Purpose::Back, Purpose::Skip].get(usize::from(purpose))?;
        let (&subject, time) = rest.split_first_chunk()?;
        let (offset, issued_at) = (terms.offset, Timestamp(u64::from_be_bytes(time.try_into().ok()?)));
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
    /// What the yeses in a receipt, a proof of death or a release show of this `marker` of `anchor`.
    pub fn from_proof(network: &Network, anchor: Account, marker: Marker, proof: ProofFile) -> Option<Self> {
        let yeses = match proof {
            ProofFile::Death(proof) => proof.rivals,
            ProofFile::Release(proof) => proof.voids.into_iter().map(|void| void.endorsement).collect(),
            receipt => vec![receipt.into_receipt(network).ok()?.0],
        };
        Self::from_votes(network, anchor, marker, &yeses)
    }

    /// What these yeses show of `marker`, if those at its offset hold, and are enough to kill it or to rule out any other.
    pub fn from_votes(
        network: &Network,
        anchor: Account,
        marker: Marker,
        yeses: &[Endorsement],
    ) -> Option<Self> {
        let (quorum, mut weighed) =
            (network.quorum(), Vec::<(Marker, ValidatorSet, Option<Timestamp>)>::new());
        let is_here =
            |it: &&Endorsement| (it.payment.terms.payer, it.payment.terms.offset) == (anchor, marker.offset);
        for copy in yeses.iter().filter(is_here).take(quorum.validators()) {
            let (found, (_, times)) = (Marker::of(&copy.payment.terms)?, copy.verify(network).ok()?);
            let (voters, time) =
                (copy.votes().map(|vote| vote.validator).collect(), quorum.confirmed(&times));
            match weighed.iter_mut().find(|(other, ..)| *other == found) {
                Some((_, all, confirmed)) => (*all, *confirmed) = (*all | voters, confirmed.or(time)),
                None => weighed.push((found, voters, time)),
            }
        }
        let proved =
            |&(marker, voters, confirmed): &(Marker, ValidatorSet, Option<Timestamp>)| match confirmed {
                Some(time) => (marker, Proved::Confirmed(time)),
                None if voters.len() >= quorum.support() => (marker, Proved::Unrivalled),
                None => (marker, Proved::Signed),
            };
        let (own, rivals): (Vec<_>, Vec<_>) = weighed.into_iter().partition(|(other, ..)| *other == marker);
        if rivals.iter().fold(ValidatorSet::default(), |all, (_, voters, _)| all | *voters).len()
            >= quorum.support()
        {
            return Some(Self(rivals.iter().map(proved).chain([(marker, Proved::Dead)]).collect()));
        }
        own.first().map(proved).filter(|own| own.1 != Proved::Signed).map(|own| Self(vec![own]))
    }

    /// Whether asking again could bring more.
    pub fn is_final(&self) -> bool {
        self.0.iter().any(|(_, proved)| matches!(proved, Proved::Confirmed(_) | Proved::Dead))
    }
}
