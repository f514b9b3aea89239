//! Asking the archives for amendments, and giving them those that they lack.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use reqwest::{RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tallyline_poll::is_majority;
use tallyline_protocol::{ServiceInfo, random};
use tokio::task::spawn_blocking;

use super::patience::{Wait, gather};
use super::{Amended, Amendments};
use crate::client::{self, CallError};

/// One archive is asked this often, and gets this long to answer if it is near. It is how late a node learns what it missed.
pub(super) const INTERVAL: Duration = Duration::from_secs(1);
/// Room for 1,024 signatures, or for a version of every bank and as many other topics.
const MAX_ANSWER_BYTES: usize = 2 << 20;
/// So many amendments are fetched in one round trip.
const AT_ONCE: usize = 16;
/// So many gateways, and as many validators, are asked in place of the archives, since one may be down or behind.
const SUBSTITUTES: usize = 3;
/// A follower asks a validator once in so many turns, whatever the archives say. Those that it knows may all have been removed, and hide it.
const TURNS_PER_VALIDATOR: usize = 4;

impl Amendments {
    /// Asks every archive at once, some validators unless most archives answer, and some gateways if none does. Returns whether any
    /// archive gave all that it has, and did not say that it may lack some.
    pub async fn catch_up(&self) -> bool {
        self.count_whole_answers().await > 0
    }

    /// [`Self::catch_up`], with the number of those archives. They are of the newest list, so it asks again if that has changed.
    pub(super) async fn count_whole_answers(&self) -> usize {
        loop {
            let (asked, answers) = (self.network(), self.ask_all(INTERVAL).await);
            let whole = answers.iter().filter(|answer| matches!(answer, Ok((true, _)))).count();
            if !is_majority(whole, answers.len()) {
                let are_silent = !answers.is_empty() && answers.iter().all(Result::is_err);
                let gateways = self.ask_gateways(if are_silent { SUBSTITUTES } else { 0 });
                tokio::join!(gateways, self.ask_validators(SUBSTITUTES));
            }
            if self.network().file().archives == asked.file().archives {
                return whole;
            }
        }
    }

    /// Asks up to `count` gateways at once, from a random place in the list. Returns whether any gave all that it has.
    pub async fn ask_gateways(&self, count: usize) -> bool {
        let network = self.network();
        let gateways = &network.file().gateways;
        let first = usize::from(random::value::<u16>()) % gateways.len().max(1);
        let chosen = gateways[first..].iter().chain(&gateways[..first]).take(count);
        join_all(chosen.map(|gateway| self.ask(&gateway.http, INTERVAL)))
            .await
            .iter()
            .any(|it| matches!(it, Ok((true, _))))
    }

    /// Asks only the archives, with this much `patience` for each answer, and is content with an archive that may lack some. One says that for
    /// as long as another is away.
    pub async fn catch_up_with(&self, patience: Duration) -> bool {
        self.ask_all(patience).await.iter().any(Result::is_ok)
    }

    async fn ask_all(&self, patience: Duration) -> Vec<Result<(bool, Vec<Amended>), CallError>> {
        let network = self.network();
        let archives = &network.file().archives;
        let questions = Vec::from_iter(archives.iter().map(|archive| self.ask(&archive.http, patience)));
        let mut answers = gather(questions, |it| matches!(it, Ok((true, _))), patience).await;
        // An archive may have been cut off just as its amendment took effect.
        if answers.len() < archives.len()
            && let Err(error) = self.blocking(Self::save).await
        {
            tracing::warn!(%error, "an amendment was not saved, and will be fetched again");
        }
        answers.resize_with(archives.len(), || Err(CallError::Silent));
        answers
    }

    /// Asks one archive after another, for ever, and gives each what it lacks. It asks validators too: now and then, and at every turn unless most archives answer.
    pub async fn follow(&self) -> Infallible {
        let (mut turn, mut failing) = (0, BTreeSet::new());
        loop {
            let network = self.network();
            let archives = &network.file().archives;
            if let Some(archive) = archives.get(turn % archives.len().max(1)) {
                match self.visit(archive).await {
                    true => failing.remove(&archive.link_key),
                    false => failing.insert(archive.link_key),
                };
            }
            let whole = archives.iter().filter(|it| !failing.contains(&it.link_key)).count();
            let is_due = turn % TURNS_PER_VALIDATOR == 0 || !is_majority(whole, archives.len());
            tokio::join!(self.ask_validators(is_due.into()), tokio::time::sleep(INTERVAL));
            turn += 1;
        }
    }

    /// Exchanges amendments once with every archive, all at the same time.
    pub async fn visit_all(&self) {
        join_all(self.network().file().archives.iter().map(|archive| self.visit(archive))).await;
    }

    /// Returns whether the archive gave all that it has, and did not say that it may lack some.
    async fn visit(&self, archive: &ServiceInfo) -> bool {
        let visit = async {
            let (is_whole, listed) = self.ask(&archive.http, INTERVAL).await?;
            self.give(&archive.http, &listed).await.map(|()| is_whole)
        };
        let note = |error: &CallError| tracing::debug!(archive = archive.name, %error, "amendments were not compared");
        visit.await.inspect_err(note).unwrap_or(false)
    }

    /// Gives an archive an amendment that it has not `listed`. Only one, so that a liar wastes little.
    async fn give(&self, archive: &str, listed: &[Amended]) -> Result<(), CallError> {
        let (network, listed) = (self.network(), listed.iter().map(|it| (it.topic, it.version)).collect());
        let Some(signed) = network.amendments_beyond(listed).next() else { return Ok(()) };
        let request = self.http().await?.post(format!("{archive}/v1/amendments")).json(signed);
        Self::send(request, INTERVAL).await.map(drop)
    }

    /// Takes the amendments that an archive or a gateway holds. Returns whether the server says that it has them all, and its
    /// list.
    pub(super) async fn ask(
        &self,
        server: &str,
        patience: Duration,
    ) -> Result<(bool, Vec<Amended>), CallError> {
        let (is_whole, listed) =
            self.get::<Vec<Amended>>(format!("{server}/v1/amendments"), patience).await?;
        let is_new = |it: &Amended| it.version > self.network().version_of(it.topic);
        let new = Vec::from_iter(listed.iter().copied().filter(is_new));
        for group in new.chunks(AT_ONCE) {
            // Another server may have given some meanwhile.
            let group = Vec::from_iter(group.iter().copied().filter(is_new));
            let fetch = |it: &Amended| self.get(format!("{server}/v1/amendments/{}", it.topic), patience);
            for (wanted, signed) in group.iter().zip(join_all(group.iter().map(fetch)).await) {
                if let Err(error) = self.take(signed?.1).await {
                    tracing::warn!(server, %error, "a server's amendment was not taken");
                }
                // Stop at the first amendment that fails, so that a liar costs only one check each time it is asked.
                if is_new(wanted) {
                    return Err(CallError::Malformed("it lists an amendment that it does not give".into()));
                }
            }
        }
        self.0.heard.lock().insert(server.to_owned());
        Ok((is_whole, listed))
    }

    /// Returns whether the server says that there is nothing more or newer, and what it holds.
    async fn get<T: DeserializeOwned>(
        &self,
        url: String,
        patience: Duration,
    ) -> Result<(bool, T), CallError> {
        match Self::send(self.http().await?.get(url), patience).await {
            // An archive that is catching up may wait for this very node, and what it holds proves itself.
            Err(CallError::Refused(ref problem)) if let Some(held) = problem.extensions.get("held") => {
                Ok((false, T::deserialize(held).map_err(|error| CallError::Malformed(error.to_string()))?))
            }
            answer => Ok((true, client::read(answer?, MAX_ANSWER_BYTES).await?)),
        }
    }

    /// A successful answer with its whole body, unless the server [stalls](Wait).
    async fn send(request: RequestBuilder, patience: Duration) -> Result<Response, CallError> {
        let (http, request) = request.build_split();
        let (request, wait) = (request?, Wait::new(patience));
        let url = request.url();
        let address = format!(
            "{}:{}",
            url.host_str().unwrap_or_default(),
            url.port_or_known_default().unwrap_or_default()
        );
        let read = async {
            let mut answer = http.execute(request).await?;
            let mut whole = axum::http::Response::new(Vec::new());
            (*whole.status_mut(), *whole.headers_mut()) = (answer.status(), answer.headers().clone());
            while let Some(chunk) = answer.chunk().await? {
                wait.handle_bytes(chunk.len());
                whole.body_mut().extend_from_slice(&chunk);
                if whole.body().len() > MAX_ANSWER_BYTES {
                    return Err(CallError::Malformed(format!("it is longer than {MAX_ANSWER_BYTES} bytes")));
                }
            }
            client::successful(whole.into()).await
        };
        wait.on(&address, read).await.unwrap_or(Err(CallError::Silent))
    }

    async fn http(&self) -> Result<&reqwest::Client, CallError> {
        // Making a client reads the system's certificates.
        let make = async || {
            spawn_blocking(client::new).await.map_err(|error| CallError::Malformed(error.to_string()))?
        };
        self.0.http.get_or_try_init(make).await
    }
}
