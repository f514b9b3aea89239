//! The signatures of votes that have lately been found to hold, for a process that stands in for many wallets.
//!
//! A check is remembered whole, with its key, its hash and its signature, so a remembered verdict is the one that checking would give.

use std::collections::HashSet;
use std::sync::{OnceLock, RwLock};

use crate::hash::Digest;
use crate::signature::{Signature, SignatureCheck};
use crate::{PublicKey, Vote};

/// Each of the two sets holds this many, which is some seconds of 150 validators' seals.
const REMEMBERED: usize = 1 << 16;

/// The newer set and the older. It is absent unless [`Vote::share_checks`] has been called.
static HELD: OnceLock<RwLock<[HashSet<Key>; 2]>> = OnceLock::new();

type Key = (PublicKey, &'static [u8], Digest, Signature);

impl Vote {
    /// From now on, this process checks a vote's signature only once within some seconds, whichever wallet or till is shown it.
    // Gain: with 150 validators, a load generator saves the 120 signature checks of nearly every receipt. Off because a lone wallet
    // sees no vote twice. Turn it on in a process that plays many. See journal/testing/real-clients.md.
    pub fn share_checks() {
        HELD.get_or_init(RwLock::default);
    }
}

/// [`SignatureCheck::all_hold`], for votes.
pub(crate) fn all_hold(checks: &[SignatureCheck]) -> bool {
    let Some(held) = HELD.get() else { return SignatureCheck::all_hold(checks) };
    let key = |it: &SignatureCheck| (it.key, it.domain.label(), it.digest, it.signature);
    let new = {
        let sets = held.read().expect("nothing panics under this lock");
        Vec::from_iter(checks.iter().copied().filter(|it| !sets.iter().any(|set| set.contains(&key(it)))))
    };
    let all_hold = SignatureCheck::all_hold(&new);
    if all_hold && !new.is_empty() {
        let [newer, older] = &mut *held.write().expect("nothing panics under this lock");
        if newer.len() >= REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.extend(new.iter().map(key));
    }
    all_hold
}

/// [`SignatureCheck::failures`], for votes.
pub(crate) fn failures(checks: &[SignatureCheck]) -> Vec<usize> {
    if HELD.get().is_some() && all_hold(checks) { Vec::new() } else { SignatureCheck::failures(checks) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::Domain;
    use crate::sample;

    #[test]
    fn a_shared_check_vouches_for_no_other() {
        Vote::share_checks();
        let ([key, other], digest) = ([0, 1].map(|it| sample::key(1, "shared", it)), Digest([1; 32]));
        let signature = key.sign(Domain::Vote, &digest);
        let good = SignatureCheck { key: key.public(), domain: Domain::Vote, digest, signature };
        let bad = [
            SignatureCheck { key: other.public(), ..good },
            SignatureCheck { domain: Domain::Allowance, ..good },
            SignatureCheck { digest: Digest([2; 32]), ..good },
            SignatureCheck { signature: other.sign(Domain::Vote, &digest), ..good },
        ];
        for _again in 0..2 {
            assert!(all_hold(&[good]));
            bad.into_iter().for_each(|bad| assert_eq!(failures(&[good, bad]), [1]));
        }
    }
}
