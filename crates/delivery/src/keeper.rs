//! Judging passes on a closed network. A node stores nothing, so it asks the archives whether one has been revoked.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tallyline_protocol::{Network, PROMISED, Pass, PassError, Viewer};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::api::client::CallError;
use tallyline_service::doors::Keeper;
use tokio::time::{Instant, timeout_at};

/// How long a majority of the archives has to itself, before the rest are asked as well.
const HEAD_START: Duration = Duration::from_millis(100);
/// How long after the first answer a majority is waited for.
pub(crate) const SECOND_OPINION: Duration = Duration::from_millis(500);
/// A bank tells these only to a pass that holds.
const PAST_THE_DOOR: [&str; 3] = ["account_frozen", "account_closed", "unknown_account"];

pub(crate) struct AskingArchives {
    pub amendments: Amendments,
    pub http: reqwest::Client,
    pub second_opinion: Duration,
}

impl Keeper for AskingArchives {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    /// Goes by a majority of the archives, since one may be stale or lie. If too few answer, it goes by most of those, and a tie
    /// refuses the pass.
    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        let Viewer::Account(account) = viewer else { return Ok(viewer) };
        let unchecked = || Problem::unavailable("not_ready", "no archive says whether this pass still holds");
        if !self.amendments.learn_removals(pass).await {
            return Err(unchecked());
        }
        let network = self.network();
        let archives = &network.file().archives;
        let majority = archives.len() / 2 + 1;
        let ask = |rank: usize| {
            let url = &archives[(usize::from(account.key.0[0]) + rank) % archives.len()].http;
            let request = self.http.get(format!("{url}/v1/pass")).timeout(PROMISED);
            async move {
                tokio::time::sleep(HEAD_START * u32::from(rank >= majority)).await;
                self.holds(pass, request).await
            }
        };
        let mut answers = FuturesUnordered::from_iter((0..archives.len()).map(ask));
        let (mut holds, mut revoked, mut deadline) = (0_usize, 0, Instant::now() + HEAD_START + PROMISED);
        while holds.max(revoked) < majority
            && let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await
        {
            match answer {
                Some(true) => holds += 1,
                Some(false) => revoked += 1,
                None => continue,
            }
            deadline = deadline.min(Instant::now() + self.second_opinion);
        }
        if holds + revoked == 0 {
            return Err(unchecked());
        }
        Ok(if holds > revoked { viewer } else { Viewer::Stranger(PassError::Revoked) })
    }

    /// Asks the account's bank. With no archive, its process cannot know whether another has taken over and voided the pass.
    async fn last_resort(&self, pass: &Pass, viewer: Viewer) -> Option<bool> {
        let (Viewer::Account(account), network) = (viewer, self.network()) else { return None };
        self.amendments.learn_removals(pass).await.then_some(())?;
        let url = network.bank(account.bank)?.http.as_ref()?;
        self.holds(pass, self.http.get(format!("{url}/v1/accounts/{account}")).timeout(PROMISED)).await
    }
}

impl AskingArchives {
    /// What a server says of a pass that is shown with this request, if anything.
    async fn holds(&self, pass: &Pass, request: reqwest::RequestBuilder) -> Option<bool> {
        match self.amendments.show(pass, request).await {
            Ok(_) => Some(true),
            Err(CallError::Refused(problem)) if PAST_THE_DOOR.contains(&&*problem.code) => Some(true),
            Err(CallError::Refused(problem)) => {
                (problem.extensions.get("reason")? == "revoked").then_some(false)
            }
            Err(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Generation, Holder};
    use tallyline_service::api::client;
    use tallyline_service::doors::Visitor;

    use super::*;

    /// Whether a pass is accepted, when each archive says whether it holds.
    async fn accepts(answers: &[bool]) -> bool {
        let sample = Sample::new(1, 6).with_archives(answers.len() as u64);
        let mut file = sample.network.file().clone();
        for (archive, &holds) in file.archives.iter_mut().zip(answers) {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            archive.http = format!("http://{}", listener.local_addr().unwrap());
            let answer = async move || {
                Visitor(Viewer::Stranger(PassError::Revoked)).require(holds).map(|()| StatusCode::NO_CONTENT)
            };
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        }
        let (account, amendments) =
            (sample.account(0), Amendments::new(Arc::new(Network::new(file).unwrap())));
        let holder = Holder::Account(account, Generation::default());
        let pass = Pass::issue(&sample.network, &sample.bank_key(account.bank), holder, Sample::EPOCH);
        let keeper =
            AskingArchives { amendments, http: client::new().unwrap(), second_opinion: 2 * PROMISED };
        keeper.judge(&pass, Viewer::Account(account)).await.unwrap() == Viewer::Account(account)
    }

    #[tokio::test]
    async fn one_archive_of_three_neither_admits_a_voided_pass_nor_bars_a_good_one() {
        for odd in 0..3 {
            assert!(!accepts(&[0, 1, 2].map(|it| it == odd)).await);
            assert!(accepts(&[0, 1, 2].map(|it| it != odd)).await);
        }
        assert!(!accepts(&[true, false]).await);
    }

    #[tokio::test]
    async fn a_pass_from_after_an_unknown_removal_goes_to_no_archive() {
        let sample = Sample::new(1, 6).with_archives(1);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut file = sample.network.file().clone();
        file.archives[0].http = format!("http://{}", listener.local_addr().unwrap());
        let (show, shown) = std::sync::mpsc::channel();
        let note = axum::routing::get(async move || show.send(()).unwrap());
        tokio::spawn(axum::serve(listener, axum::Router::new().route("/v1/pass", note)).into_future());
        let (account, mut network) = (sample.account(0), Network::new(file).unwrap());
        let amendments = Amendments::new(Arc::new(network.clone()));
        network.amend(&sample.relisting(0, 1, None)).unwrap();
        let holder = Holder::Account(account, Generation::default());
        let pass = Pass::issue(&network, &sample.bank_key(account.bank), holder, Sample::EPOCH);
        let keeper = AskingArchives { amendments, http: client::new().unwrap(), second_opinion: PROMISED };
        let verdict = keeper.judge(&pass, Viewer::Account(account)).await;
        assert_eq!(shown.try_iter().count(), 0);
        assert_eq!(verdict.unwrap_err().code, "not_ready");
    }
}
