//! What the log says of each vote that must be remembered, apart from the body. A start reads only this, which is a fifth of the bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyline_chain::{Entry, Error, History};
use tallyline_protocol::{BundleRoot, LossNotice, LostBody, PaymentId, SealHeader, wire};

use super::Identity;
use super::ranges::{AccountKey, Kept};

/// How a payload begins. One of format 1 began with its number of stamps, and these bytes would be too many.
const MARK: [u8; 2] = [0xff, 0x7f];

/// One new vote, other than a round-0 no. The id finds a yes when its payment is retried, and names it to readers if its body is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Cast {
    pub id: PaymentId,
    pub account: AccountKey,
    pub vote: Kept,
}

/// An entry's payload.
#[derive(Deserialize)]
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
    /// `casts` has each stamp's, encoded. `slices` is told how many bytes those took.
    pub fn encode(casts: &[Bytes], slices: impl FnOnce(usize) -> Vec<u8>) -> Bytes {
        let count = wire::encode(&casts.len());
        let slices = slices(count.len() + casts.iter().map(Bytes::len).sum::<usize>());
        let length = wire::encode(&slices.len());
        let parts = [&MARK[..], &count].into_iter().chain(casts.iter().map(|casts| &casts[..]));
        parts.chain([&length[..], &slices]).collect::<Vec<_>>().concat().into()
    }

    /// The lines of format 1 are closed, so its entries add nothing to the table.
    pub fn decode(entry: &'a Entry) -> Result<Self, Error> {
        let payload = match entry.payload.strip_prefix(&MARK) {
            Some(payload) => wire::decode(payload).ok(),
            None => Some(Self { casts: vec![Vec::new(); entry.head.stamps.len()], slices: &[] }),
        };
        payload.filter(|it| it.casts.len() == entry.head.stamps.len()).ok_or(Error::Foreign(entry.sequence()))
    }
}

/// Whether the table was still empty after this entry, because it is the first of its log or is of format 1.
pub(super) fn precedes_every_vote(entry: &Entry) -> bool {
    !entry.payload.starts_with(&MARK)
}

/// For each stamp, the payments that it gave a new yes.
fn yeses(entry: &Entry) -> Result<Vec<Vec<PaymentId>>, Error> {
    if precedes_every_vote(entry) && !entry.head.stamps.is_empty() {
        /// An id, an account, a floor and a range.
        type OldClaim = (PaymentId, [u8; 16], [u64; 3]);
        let (claims, _slices): (Vec<Vec<OldClaim>>, &[u8]) =
            wire::decode(&entry.payload).map_err(|_| Error::Foreign(entry.sequence()))?;
        return Ok(claims.iter().map(|claims| claims.iter().map(|claim| claim.0).collect()).collect());
    }
    let ids = |casts: &Vec<Cast>| casts.iter().filter(|cast| cast.is_yes()).map(|cast| cast.id).collect();
    Ok(Payload::decode(entry)?.casts.iter().map(ids).collect())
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
    let stamps = entry.head.stamps.iter().zip(yeses(&entry)?);
    let on_bundle: Vec<_> = stamps.filter(|(stamp, _)| stamp.bundle == bundle).map(|(_, ids)| ids).collect();
    let mut seen = foldhash::HashSet::default();
    let ids = on_bundle.iter().flatten().copied().filter(|&id| seen.insert(id)).collect();
    let SealHeader { validator, term, timestamp, .. } = entry.head.header;
    let lost = LostBody { validator, term, sequence, timestamp, bundle, ids };
    Ok((!on_bundle.is_empty()).then(|| lost.sign(&identity.network, &identity.key)))
}
