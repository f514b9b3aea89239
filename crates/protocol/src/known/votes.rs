//! Who checks the signatures of votes. A process that stands in for many wallets may put a checker of its own in the library's place.

use std::sync::OnceLock;

use crate::Vote;
use crate::signature::SignatureCheck;

type AllHold = dyn Fn(&[Vec<SignatureCheck>]) -> bool + Send + Sync;

/// It is absent unless [`Vote::share_checks`] has been called.
static SHARED: OnceLock<Box<AllHold>> = OnceLock::new();

impl Vote {
    /// From now on, `all_hold` says for this process whether all signatures of some proofs' votes hold. It gets one list for each proof,
    /// and must give the verdict of [`SignatureCheck::all_hold`]. Only the first call counts.
    // Gain: with 150 validators, a load generator checks a receipt in 0.5 ms, where its phone and its till would each take 1.2. Off because
    // a lone wallet sees no vote twice. Turn it on in a process that plays many. See journal/wallets/clients-cpu.md.
    pub fn share_checks(all_hold: impl Fn(&[Vec<SignatureCheck>]) -> bool + Send + Sync + 'static) {
        SHARED.get_or_init(|| Box::new(all_hold));
    }
}

/// [`SignatureCheck::all_hold`], for the votes of several proofs.
pub(crate) fn all_hold(proofs: &[Vec<SignatureCheck>]) -> bool {
    SHARED.get().map_or_else(|| SignatureCheck::all_hold(&proofs.concat()), |all_hold| all_hold(proofs))
}

/// [`SignatureCheck::failures`], for the votes of one proof.
pub(crate) fn failures(checks: Vec<SignatureCheck>) -> Vec<usize> {
    let proofs = [checks];
    match SHARED.get() {
        Some(all_hold) if all_hold(&proofs) => Vec::new(),
        _ => SignatureCheck::failures(&proofs[0]),
    }
}
