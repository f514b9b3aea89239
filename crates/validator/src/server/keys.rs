//! Which of its keys a validator signs with, and how it comes by the next.
//!
//! A new key waits beside the key file, with `.next` added to the name. Whichever of the two the network has as the newest is used. So a
//! restart is right at any moment of a change, and the operator ends the change by moving the one file over the other.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::Salt;
use tallyline_link::{Backoff, Listener};
use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Amendment, MAX_ISSUED_AHEAD, Network, PROMISED, SecretKey, SignedAmendment, Timestamp, Topic,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::{ConfigError, Monitor, NodeKeys};
use tokio::task::JoinSet;

use super::amendments::{SigningError, Witnessed, lacking, record};
use crate::config::Config;
use crate::rules::Identity;

impl Config {
    /// Where its next keys are kept.
    pub fn next_keys(&self) -> PathBuf {
        self.keys.with_added_extension("next")
    }

    /// Who the validator is on this network, and its link key. Its seat may have passed to another.
    pub fn identify(&self, network: Arc<Network>) -> Result<(Identity, SecretKey), ConfigError> {
        let mut reason = "no validator in the network file has these keys; if they are new, run `tallyline amendment fetch`";
        for NodeKeys { signing: key, link, salt } in self.all_keys()? {
            let Some((index, tenure)) = network.tenure_of(&key.public()) else {
                continue;
            };
            let (newest, first_term, is_first_key) =
                (tenure.newest, tenure.first_term, tenure.first.key == key.public());
            if newest.key != key.public() {
                reason = "these keys are retired; put the validator's newest key file here";
            } else if newest.link_key != link.public() {
                reason =
                    "no validator in the network file has these keys: it gives this one another link key";
            } else if salt.is_none() && is_first_key && !first_term.is_first() {
                reason = "these keys have been given a seat; copy its last holder's data folder, and run the validator once with --take-over";
            } else if salt.is_none() != (is_first_key && first_term.is_first()) {
                // With the wrong salt, the validator would find none of the ranges in its log, and would vote for their rivals.
                reason = "a validator's later keys need the `salt` that they were made with, and its first keys have none";
            } else {
                let first = Identity::new(network.clone(), index, key);
                return Ok((Identity { salt: salt.map_or(first.salt, Salt), ..first }, link));
            }
        }
        Err(ConfigError::new(&self.keys, reason))
    }

    fn all_keys(&self) -> Result<Vec<NodeKeys>, ConfigError> {
        let next = Some(self.next_keys()).filter(|path| path.exists());
        [self.keys.clone()].into_iter().chain(next).map(NodeKeys::load).collect()
    }
}

/// Makes the validator's next keys, unless it has them already, and signs the draft that brings them into use.
pub async fn propose_key(config: &Config, network: &Network) -> Result<SignedAmendment, SigningError> {
    let network = Amendments::open(network, &config.data).network();
    let ((Identity { index: validator, key, salt, .. }, _), path) =
        (config.identify(network.clone())?, config.next_keys());
    if !path.exists() {
        NodeKeys { salt: Some(salt.0), ..NodeKeys::generate() }.save(&path)?;
    }
    let next = NodeKeys::load(&path)?;
    if next.signing.public() == key.public() {
        let reason =
            format!("these keys are in use already; first move this file over {}", config.keys.display());
        return Err(ConfigError::new(&path, reason).into());
    }
    let keys = [next.signing.public(), next.link.public()];
    sign_as_holder(config, &network, Amendment::of_next_keys(&network, validator, keys, None)).await
}

/// Records the draft for the validator's next term, and signs it. That signature never lapses.
pub(super) async fn sign_as_holder(
    config: &Config,
    network: &Network,
    amendment: Amendment,
) -> Result<SignedAmendment, SigningError> {
    let draft = SignedAmendment { amendment, signatures: Vec::new() };
    let Identity { index, key, .. } = record(config, network, &draft.clone().into()).await?;
    Ok(SignedAmendment { signatures: vec![draft.amendment.sign(network, index, &key)], ..draft })
}

/// [`Config::identify`] at a start. The disk may be too old to know of a later key that the validator has. It then asks its
/// witness and the archives until one knows that key, or the witness takes the earlier one.
pub(super) async fn identify_anew(
    config: &Config,
    amendments: &Amendments,
    monitor: &Monitor,
) -> Result<(Identity, SecretKey), ConfigError> {
    let newest = config.all_keys()?.pop().expect("there is a key file");
    let is_known = || {
        let network = amendments.network();
        newest.salt.is_none() || network.tenure_of(&newest.signing.public()).is_some()
    };
    let witness_takes = async |link: SecretKey| {
        let witnessed = Witnessed::new(amendments.clone(), config, link);
        tokio::time::timeout(PROMISED, witnessed.exchange()).await.unwrap_or(false)
    };
    let mut backoff = Backoff::new();
    while !is_known() {
        tokio::join!(amendments.catch_up(), witness_takes(newest.link.clone()));
        match config.identify(amendments.network()) {
            _ if is_known() => break,
            Ok((_, link)) if witness_takes(link.clone()).await => break,
            _ => monitor.set_not_ready(format!(
                "waiting for the witness at {} or an archive to say whether its new key is in effect; \
                 if they are up, check that the key's amendment was published",
                config.witness.address
            )),
        }
        backoff.wait().await;
    }
    config.identify(amendments.network())
}

/// Waits until a key that the validator has now, beside the one that it has chosen, is in effect. Whoever it has asked so far may have
/// missed that amendment too.
pub(super) fn other_key_in_effect(
    config: &Config,
    amendments: &Amendments,
    identity: &Identity,
) -> Result<impl Future<Output = ()> + use<>, ConfigError> {
    let (mut changes, index) = (amendments.watch(), identity.index);
    let other =
        config.all_keys()?.pop().map(|it| it.signing.public()).filter(|&it| it != identity.key.public());
    Ok(async move {
        let is_in_effect = |network: &Arc<Network>| network.validator(index).map(|it| it.key) == other;
        changes.wait_for(is_in_effect).await.expect("the validator has the amendments");
    })
}

/// Answers only `GetAmendments`, while the validator waits for its witness. A witness on an empty disk admits no later link key until
/// someone has told it of that, and there may be nobody else.
pub(super) async fn tell_of_later_keys(listener: &Listener, amendments: &Amendments) -> Infallible {
    let mut askers = JoinSet::new();
    loop {
        let ((mut receiver, mut sender), network) = (listener.accept().await.split(), amendments.network());
        while askers.try_join_next().is_some() {}
        askers.spawn(tokio::time::timeout(PROMISED, async move {
            let ToValidator::GetAmendments(known) = receiver.next().await? else { return Ok(()) };
            sender.send(&lacking(&network, known)).await
        }));
    }
}

/// Tells the archives from when the earlier keys have been out of use, unless that is known. They signed no seal after `newest`.
pub(super) async fn retire_earlier_keys(identity: &Identity, amendments: &Amendments, newest: Timestamp) {
    let Identity { network, index, key, .. } = identity;
    if !identity.term().is_first()
        && amendments.network().amendment(Topic::Retirement(*index, identity.term())).is_none()
    {
        let from = newest + MAX_ISSUED_AHEAD + Duration::from_micros(1);
        // An error is ignored: the retirement is true whether or not it is saved, and the next comparison with the witness saves
        // it again.
        let _unsaved = amendments.take(SignedAmendment::retirement(network, *index, key, from)).await;
        amendments.visit_all().await;
    }
}
