//! What a validator can still say of a bundle whose body it has lost.

use tallyline_chain::{Cast, Entry, Error, History, Payload, precedes_every_vote};
use tallyline_protocol::{BundleRoot, LossNotice, LostBody, PaymentId, SealHeader, wire};

use super::Identity;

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
/// caller answers for the seal having been published.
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
