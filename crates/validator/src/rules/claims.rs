//! What the log says of each stamped payment, which is all that the witness gets of it: a quarter of its bytes.
//!
//! A gateway sends its bundles to every validator, so the witnesses take [turns](turn) to keep their bodies. Anyone else may have
//! sent a bundle to this validator alone. Those are few, and the witness gets them all.

use serde::{Deserialize, Serialize};
use tallyline_chain::{Entry, Error, History};
use tallyline_protocol::{
    Amount, Body, BundleRoot, LossNotice, LostBody, Offset, PaymentId, Range, SealHeader, Terms,
    ValidatorIndex, wire,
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
    /// The bodies that the witness gets.
    pub bodies: Vec<(BundleRoot, Body)>,
    /// The checkpoint's share.
    pub slices: &'a [u8],
}

impl Claim {
    /// The claim of a valid payment.
    pub fn new(id: PaymentId, account: AccountKey, &Terms { floor, offset, amount, .. }: &Terms) -> Self {
        Self { id, account, floor, above_floor: Amount(offset.0 - floor.0), amount }
    }

    pub fn range(&self) -> Range {
        let start = self.floor.0.saturating_add(self.above_floor.0);
        Range { start: Offset(start), end: Offset(start.saturating_add(self.amount.0)) }
    }
}

impl<'a> Payload<'a> {
    /// `slices` is told how many bytes the rest took.
    pub fn encode(
        claims: &[Vec<Claim>],
        bodies: &[(BundleRoot, Body)],
        slices: impl FnOnce(usize) -> Vec<u8>,
    ) -> bytes::Bytes {
        let claims = wire::encode(&(claims, bodies));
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

/// A number below `turns`, which differs from bundle to bundle. Steps of the golden ratio spread any run of validators evenly,
/// so a bundle's lowest turns go to validators that are far apart, and one of n has a turn in the first 2 / n.
pub(super) fn turn(bundle: BundleRoot, validator: ValidatorIndex, turns: usize) -> usize {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let start = u64::from_le_bytes(std::array::from_fn(|at| bundle.0[at]));
    let fraction = start.wrapping_add(GOLDEN_RATIO.wrapping_mul(validator.0.into()));
    ((u128::from(fraction) * turns as u128) >> 64) as usize
}

/// The bodies that the validator still has of an entry's stamps, and whether that is all of them.
pub fn held_bodies(
    history: &History,
    sequence: tallyline_protocol::Sequence,
) -> Result<(Vec<(BundleRoot, Body)>, bool), Error> {
    let (stamps, own) = (history.head(sequence)?.stamps, history.bodies(sequence)?);
    if own.len() == stamps.len() {
        return Ok((stamps.iter().map(|stamp| stamp.bundle).zip(own).collect(), true));
    }
    Ok((Payload::decode(&history.entry(sequence)?)?.bodies, false))
}

/// Signs what the validator knows of a bundle that seal `sequence` stamps, for when it does not have the body. The caller
/// answers for the seal having been released.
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
    let lost = (!ids.is_empty()).then_some(LostBody { validator, sequence, timestamp, bundle, ids });
    Ok(lost.map(|lost| lost.sign(&identity.network, &identity.key)))
}
