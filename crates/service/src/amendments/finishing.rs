//! Collecting the validators' signatures on a draft. Archives do it for any that someone has begun, so that nobody can keep those
//! signatures for later.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tallyline_link::connect_to_anyone;
use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{
    Consent, Network, SignedAmendment, SignedDraft, ValidatorIndex, ValidatorSignature,
};
use tokio::time::{sleep, timeout};

use super::Amendments;
use super::asking::INTERVAL;
use crate::{Clock, SystemClock};

/// A connection and a check, at a node on the other side of the world.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Each validator is asked at least this often, which is well within the ten minutes that its signature adds to the consents.
const LONGEST_ROUND: Duration = Duration::from_secs(120);

impl Amendments {
    /// Asks the validators in turn, for ever, for a draft that they have signed, and puts it into effect. None can hold up another's turn.
    pub async fn finish_drafts(&self) -> Infallible {
        let network = &self.network();
        let count = network.quorum().validators() as u32;
        let round = LONGEST_ROUND.min(INTERVAL * count);
        join_all((1..).zip(network.validators()).map(|(turn, (index, _))| async move {
            sleep(round * turn / count).await;
            loop {
                let validator = network.validator(index).expect("it is listed");
                tokio::join!(self.finish_draft_of(&validator.address), sleep(round));
            }
        }))
        .await;
        std::future::pending().await
    }

    async fn finish_draft_of(&self, address: &str) -> Option<()> {
        let answer = ask::<Option<(SignedAmendment, Vec<Consent>)>>(address, &ToValidator::GetUnfinished);
        let ((signed, consents), network) = (answer.await.ok()??, self.network());
        let mut draft = SignedDraft { consents, ..signed.into() };
        draft.check_agreed(&network, SystemClock.now()).ok()?;
        draft.check(&network).ok()?;
        let taken = self.take(collect_signatures(&network, &mut draft).await.ok()?).await;
        taken
            .inspect_err(
                |error| tracing::warn!(%error, "an amendment that a quorum has signed was not taken"),
            )
            .ok()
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
        answers.push(async move {
            (
                index,
                ask::<Result<Vec<ValidatorSignature>, String>>(&validator.address, request)
                    .await
                    .and_then(|it| it),
            )
        });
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

async fn ask<T: DeserializeOwned>(address: &str, request: &ToValidator) -> Result<T, String> {
    let exchange = async {
        // A validator may be between two link keys. The request is no secret, and the answer proves itself.
        let (mut receiver, mut sender) = connect_to_anyone(address, MAX_FRAME_BYTES).await?.split();
        sender.send(request).await?;
        receiver.next().await
    };
    timeout(REQUEST_TIMEOUT, exchange).await.map_err(|_| "no answer")?.map_err(|error| error.to_string())
}
