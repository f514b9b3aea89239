//! What the log says of each stamped payment apart from its body. A start reads only this, which is a quarter of the bytes.

use serde::{Deserialize, Serialize};
use tallyline_chain::{Entry, Error, History};
use tallyline_protocol::{
    Amount, BundleRoot, LossNotice, LostBody, Offset, PaymentId, Range, SealHeader, Terms, wire,
};

use super::Identity;
use super::ranges::AccountKey;

/// One stamped payment. The range keeps its money from being stamped again. The id finds its vote when it is retried,
/// and names it to readers if its body is lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    pub id: PaymentId,
    pub account: AccountKey,
    pub floor: Offset,
    /// Where the range starts. It is given from the floor, which takes fewer bytes.
    above_floor: Amount,
    amount: Amount,
}

/// An entry's payload.
#[derive(Default, Deserialize)]
pub(super) struct Payload<'a> {
    /// For each stamp, the payments that it does not leave out.
    pub claims: Vec<Vec<Claim>>,
    /// The checkpoint's share.
    pub slices: &'a [u8],
}

impl Claim {
    /// The claim of a valid payment.
    pub fn new(id: PaymentId, account: AccountKey, &Terms { allowance, offset, amount, .. }: &Terms) -> Self {
        let floor = allowance.floor;
        Self { id, account, floor, above_floor: Amount(offset.0 - floor.0), amount }
    }

    pub fn range(&self) -> Range {
        let start = self.floor.0.saturating_add(self.above_floor.0);
        Range { start: Offset(start), end: Offset(start.saturating_add(self.amount.0)) }
    }
}

impl<'a> Payload<'a> {
    /// `slices` is told how many bytes the rest took.
    pub fn encode(claims: &[Vec<Claim>], slices: impl FnOnce(usize) -> Vec<u8>) -> bytes::Bytes {
        let claims = wire::encode(&claims);
        let slices = slices(claims.len());
        [&claims, &wire::encode(&slices.len()), &slices[..]].concat().into()
    }

    pub fn decode(entry: &'a Entry) -> Result<Self, Error> {
        let payload =
            if entry.payload.is_empty() { Some(Self::default()) } else { wire::decode(&entry.payload).ok() };
        payload
            .filter(|it| it.claims.len() == entry.head.stamps.len())
            .ok_or(Error::Foreign(entry.sequence()))
    }
}

/// Signs what the validator knows of a bundle that seal `sequence` stamps, for when the body has rotted on both disks. The
/// caller answers for the seal having been released.
pub fn loss_notice(
    identity: &Identity,
    history: &History,
    sequence: tallyline_protocol::Sequence,
    bundle: BundleRoot,
) -> Result<Option<LossNotice>, Error> {
    let entry = history.entry(sequence)?;
    let stamps = entry.head.stamps.iter().zip(Payload::decode(&entry)?.claims);
    let claims = stamps.filter(|(stamp, _)| stamp.bundle == bundle).flat_map(|(_, claims)| claims);
    let ids: Vec<_> = claims.map(|claim| claim.id).collect();
    let SealHeader { validator, timestamp, .. } = entry.head.header;
    let lost = (!ids.is_empty()).then_some(LostBody {
        validator,
        term: tallyline_protocol::Term::FIRST,
        sequence,
        timestamp,
        bundle,
        ids,
    });
    Ok(lost.map(|lost| lost.sign(&identity.network, &identity.key)))
}
