//! Turning operators' consents into the validators' signatures that put an amendment into effect.
//!
//! Whoever asks for a signature may keep it for later. So a validator shows what it has signed to the archives, which finish it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::{Amendment, NotAgreed, SignedDraft, ValidatorSignature, random};
use tallyline_service::Clock;
use tallyline_service::amendments::Amendments;

use crate::rules::Identity;

/// Signs the drafts that a quorum of operators agrees to.
#[derive(Clone)]
pub(super) struct Ratifier {
    identity: Identity,
    in_effect: Amendments,
    clock: Arc<dyn Clock>,
    /// What it has signed. Each needs a quorum of operators, which bounds their number.
    signed: Arc<Mutex<BTreeMap<Amendment, SignedDraft>>>,
}

impl Ratifier {
    pub(super) fn new(identity: Identity, in_effect: Amendments, clock: Arc<dyn Clock>) -> Self {
        Self { identity, in_effect, clock, signed: Arc::default() }
    }

    /// Returns this validator's signature, or a quorum's if the amendment is in effect.
    pub(super) fn sign(&self, mut draft: SignedDraft) -> Result<Vec<ValidatorSignature>, NotAgreed> {
        let network = self.in_effect.network();
        draft.check(&network)?;
        if let Some(signed) = network.in_effect(&draft.amendment) {
            return Ok(signed.signatures.clone());
        }
        draft.check_agreed(&network, self.clock.now())?;
        let own = draft.amendment.sign(&network, self.identity.index, &self.identity.key);
        draft.add_signature(&network, own)?;
        self.signed.lock().entry(draft.amendment.clone()).or_insert_with(|| draft.clone()).merge(draft);
        Ok(vec![own])
    }

    /// Any one draft that it has signed, and that has neither taken effect nor lapsed.
    pub(super) fn unfinished(&self) -> Option<SignedDraft> {
        let (network, now, mut signed) = (self.in_effect.network(), self.clock.now(), self.signed.lock());
        signed.retain(|_, draft| draft.check_agreed(&network, now).is_ok());
        signed.values().nth(random::within(0..signed.len().max(1))).cloned()
    }
}
