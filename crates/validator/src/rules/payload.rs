//! What the log says of each vote that must be remembered, apart from the body. A start reads only this, which is a fifth of the bytes.

use serde::{Deserialize, Serialize};
use tallyline_chain::{Entry, Error, History};
use tallyline_protocol::{BundleRoot, LossNotice, LostBody, PaymentId, SealHeader, wire};

use super::Identity;
use super::ranges::{AccountKey, Kept};

/// One new vote, other than a round-0 no. The id finds a yes when its payment is retried, and names it to readers if its body is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Cast {
    pub id: PaymentId,
    pub account: AccountKey,
    pub vote: Kept,
}

/// An entry's payload.
#[derive(Default, Deserialize)]
pub(super) struct Payload<'a> {
    /// For each stamp, what it adds to the table.
    pub casts: Vec<Vec<Cast>>,
    /// The checkpoint's share.
    pub slices: &'a [u8],
}

impl Cast {
    fn is_yes(&self) -> bool {
        !matches!(&self.vote, Kept::Later(vote) if vote.yes.is_none())
    }
}

impl<'a> Payload<'a> {
    /// `slices` is told how many bytes the rest took.
    pub fn encode(casts: &[Vec<Cast>], slices: impl FnOnce(usize) -> Vec<u8>) -> bytes::Bytes {
        let casts = wire::encode(&casts);
        let slices = slices(casts.len());
        [&casts, &wire::encode(&slices.len()), &slices[..]].concat().into()
    }

    pub fn decode(entry: &'a Entry) -> Result<Self, Error> {
        let payload =
            if entry.payload.is_empty() { Some(Self::default()) } else { wire::decode(&entry.payload).ok() };
        payload.filter(|it| it.casts.len() == entry.head.stamps.len()).ok_or(Error::Foreign(entry.sequence()))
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
    let stamps = entry.head.stamps.iter().zip(Payload::decode(&entry)?.casts);
    let on_bundle: Vec<_> =
        stamps.filter(|(stamp, _)| stamp.bundle == bundle).map(|(_, casts)| casts).collect();
    let mut seen = foldhash::HashSet::default();
    let yeses = on_bundle.iter().flatten().filter(|cast| cast.is_yes() && seen.insert(cast.id));
    let SealHeader { validator, term, timestamp, .. } = entry.head.header;
    let lost =
        LostBody { validator, term, sequence, timestamp, bundle, ids: yeses.map(|cast| cast.id).collect() };
    Ok((!on_bundle.is_empty()).then(|| lost.sign(&identity.network, &identity.key)))
}
