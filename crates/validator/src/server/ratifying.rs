//! Turning operators' consents into the validators' signatures that put an amendment into effect.
//!
//! Whoever asks for a signature may keep it for later. So a validator that gives one does not leave the rest to the asker: it collects
//! a quorum's itself, unless the amendment takes effect first.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tallyline_link::{Backoff, connect_to_anyone};
use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{
    Amendment, Network, NotAgreed, SignedAmendment, SignedDraft, ValidatorIndex, ValidatorSignature,
};
use tallyline_service::Clock;
use tallyline_service::amendments::Amendments;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::rules::Identity;

/// How long a validator leaves the asker to finish.
const HEAD_START: Duration = Duration::from_secs(2);
/// A connection and a check, at a node on the other side of the world.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Signs the drafts that a quorum of operators agrees to.
#[derive(Clone)]
pub(super) struct Ratifier {
    identity: Identity,
    in_effect: Amendments,
    clock: Arc<dyn Clock>,
    /// What it has signed, and has not yet seen take effect or lapse.
    unfinished: watch::Sender<BTreeMap<Amendment, SignedDraft>>,
}

impl Ratifier {
    pub(super) fn new(identity: Identity, in_effect: Amendments, clock: Arc<dyn Clock>) -> Self {
        Self { identity, in_effect, clock, unfinished: watch::Sender::default() }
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
        self.remember(draft);
        Ok(vec![own])
    }

    /// Puts into effect whatever this validator has signed. The other nodes then learn of it as of any amendment.
    pub(super) async fn finish(self) -> Infallible {
        let mut changes = self.unfinished.subscribe();
        loop {
            changes.wait_for(|all| !all.is_empty()).await.expect("`self` has the sender");
            sleep(HEAD_START).await;
            // A validator that comes back listens for longer than this waits, before it votes. So a suspension normally precedes its votes.
            let mut backoff = Backoff::new();
            while !self.unfinished.borrow().is_empty() {
                self.try_to_finish().await;
                backoff.wait().await;
            }
        }
    }

    async fn try_to_finish(&self) {
        let (network, now) = (self.in_effect.network(), self.clock.now());
        self.unfinished.send_modify(|all| all.retain(|_, it| it.check_agreed(&network, now).is_ok()));
        let drafts = self.unfinished.borrow().clone();
        for mut draft in drafts.into_values() {
            let Ok(signed) = collect_signatures(&network, &mut draft).await else {
                self.remember(draft);
                continue;
            };
            if let Err(error) = self.in_effect.take(signed).await {
                tracing::warn!(%error, "an amendment that a quorum has signed was not taken");
            }
            self.in_effect.visit_all().await;
        }
    }

    fn remember(&self, draft: SignedDraft) {
        self.unfinished.send_modify(|all| {
            all.entry(draft.amendment.clone()).or_insert_with(|| draft.clone()).merge(draft)
        });
    }
}

/// Asks the validators that have not signed a checked `draft` to do so, until it has the signatures that it needs. Otherwise returns why each has not.
pub async fn collect_signatures(
    network: &Network,
    draft: &mut SignedDraft,
) -> Result<SignedAmendment, BTreeMap<ValidatorIndex, String>> {
    let request = &ToValidator::Ratify(Box::new(draft.signed()), draft.consents.clone());
    let (mut answers, mut refusals) = (FuturesUnordered::new(), BTreeMap::new());
    for (index, validator) in
        network.validators().filter(|(index, _)| draft.signatures.iter().all(|it| it.validator != *index))
    {
        answers.push(async move { (index, ask(&validator.address, request).await) });
    }
    while draft.signatures.len() < network.signatures_needed(&draft.amendment) {
        let Some((index, answer)) = answers.next().await else { return Err(refusals) };
        let add = |signature| draft.add_signature(network, signature).map_err(|error| error.to_string());
        if let Err(reason) = answer.and_then(|signatures| signatures.into_iter().try_for_each(add)) {
            refusals.insert(index, reason);
        }
    }
    Ok(draft.signed())
}

async fn ask(address: &str, request: &ToValidator) -> Result<Vec<ValidatorSignature>, String> {
    let exchange = async {
        // A validator may be between two link keys. The request is no secret, and the answer proves itself.
        let (mut receiver, mut sender) = connect_to_anyone(address, MAX_FRAME_BYTES).await?.split();
        sender.send(request).await?;
        receiver.next().await
    };
    timeout(REQUEST_TIMEOUT, exchange).await.map_err(|_| "no answer")?.map_err(|error| error.to_string())?
}
