//! How much memory a bundle takes. The follower, the view and the shell all budget by this one estimate.

use tallyline_protocol::{Bundle, Claim, Payment};

/// What the view keeps for each payment of a bundle. The view checks, as it is compiled, that it keeps no more.
pub(crate) const SLOT_BYTES: usize = 48;
/// What a payment takes beside its encoded form: decoded, its id, its share of the Merkle tree, and its row in the index.
const PAYMENT_BYTES: usize = size_of::<Payment>() + 3 * 32 + SLOT_BYTES + size_of::<Claim>() + 40;

/// About what a bundle takes in memory, without its votes.
pub(crate) fn bundle_bytes(bundle: &Bundle) -> usize {
    bundle.body().0.len() + bundle.ids().len() * PAYMENT_BYTES
}
