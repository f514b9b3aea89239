//! Turning operators' consents into the validators' signatures that put an amendment into effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tallyline_link::connect_to_anyone;
use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{
    Network, NotAgreed, SignedAmendment, SignedDraft, ValidatorIndex, ValidatorSignature,
};
use tallyline_service::Clock;
use tallyline_service::amendments::Amendments;
use tokio::time::timeout;

use crate::rules::Identity;

/// A connection and a check, at a node on the other side of the world.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Signs the drafts that a quorum of operators agrees to.
#[derive(Clone)]
pub(super) struct Ratifier {
    identity: Identity,
    in_effect: Amendments,
    clock: Arc<dyn Clock>,
}

impl Ratifier {
    pub(super) fn new(identity: Identity, in_effect: Amendments, clock: Arc<dyn Clock>) -> Self {
        Self { identity, in_effect, clock }
    }

    /// Returns this validator's signature, or a quorum's if the amendment is in effect.
    pub(super) fn sign(&self, draft: SignedDraft) -> Result<Vec<ValidatorSignature>, NotAgreed> {
        let network = self.in_effect.network();
        draft.check(&network)?;
        if let Some(signed) = network.in_effect(&draft.amendment) {
            return Ok(signed.signatures.clone());
        }
        draft.check_agreed(&network, self.clock.now())?;
        Ok(vec![draft.amendment.sign(&network, self.identity.index, &self.identity.key)])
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
