//! Judging passes on a closed network. A node stores nothing, so it asks the archives whether one has been revoked.
//!
//! It never asks the account's bank, whose process may have been superseded without knowing it.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tallyline_poll::{Coverage, Need, majority};
use tallyline_protocol::{Network, PROMISED, Pass, PassError, Viewer};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::api::client::CallError;
use tallyline_service::archives::ask_word;
use tallyline_service::doors::Keeper;

/// How long a majority of the archives has to itself, before the rest are asked as well.
const HEAD_START: Duration = Duration::from_millis(100);

pub(crate) struct AskingArchives {
    pub amendments: Amendments,
    pub http: reqwest::Client,
}

impl Keeper for AskingArchives {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    /// A pass holds if a majority of the archives know of nothing that voids it. Otherwise one archive's word is enough to call it
    /// revoked, which only sends its holder for another.
    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        let Viewer::Account(account) = viewer else { return Ok(viewer) };
        let unchecked =
            || Problem::unavailable("not_ready", "too few archives say that this pass still holds");
        if !self.amendments.learn_removals(pass).await {
            return Err(unchecked());
        }
        let (network, is_revoked) = (self.network(), &AtomicBool::new(false));
        let archives = &network.file().archives;
        let visit = |rank: usize| {
            let url = &archives[(usize::from(account.key.0[0]) + rank) % archives.len()].http;
            let request = self.http.get(format!("{url}/v1/pass")).timeout(PROMISED);
            async move {
                tokio::time::sleep(HEAD_START * u32::from(rank >= majority(archives.len()))).await;
                let answer = self.amendments.show(pass, request).await;
                is_revoked.fetch_or(answer.as_ref().is_err_and(says_revoked), Relaxed);
                answer.map(|_| Coverage::ALL)
            }
        };
        match ask_word(Need::ANY, (0..archives.len()).map(visit), pending::<()>()).await.absent() {
            Some(_) => Ok(viewer),
            None if is_revoked.load(Relaxed) => Ok(Viewer::Stranger(PassError::Revoked)),
            None => Err(unchecked()),
        }
    }
}

fn says_revoked(error: &CallError) -> bool {
    matches!(error, CallError::Refused(problem) if problem.extensions.get("reason").is_some_and(|it| it == "revoked"))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Generation, Holder};
    use tallyline_service::api::client;
    use tallyline_service::doors::Visitor;

    use super::*;

    /// Whether a pass is accepted, when each archive says whether it holds. `None` is an archive that cannot tell, or no verdict.
    async fn accepts(answers: &[Option<bool>]) -> Option<bool> {
        let sample = Sample::new(1, 6).with_archives(answers.len() as u64);
        let mut file = sample.network.file().clone();
        for (archive, &holds) in file.archives.iter_mut().zip(answers) {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            archive.http = format!("http://{}", listener.local_addr().unwrap());
            let answer = async move || {
                let holds = holds.ok_or_else(|| Problem::unavailable("catching_up", "it is behind"))?;
                Visitor(Viewer::Stranger(PassError::Revoked)).require(holds).map(|()| StatusCode::NO_CONTENT)
            };
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        }
        let (account, amendments) =
            (sample.account(0), Amendments::new(Arc::new(Network::new(file).unwrap())));
        let holder = Holder::Account(account, Generation::default());
        let pass = Pass::issue(&sample.network, &sample.bank_key(account.bank), holder, Sample::EPOCH);
        let keeper = AskingArchives { amendments, http: client::new().unwrap() };
        Some(keeper.judge(&pass, Viewer::Account(account)).await.ok()? == Viewer::Account(account))
    }

    #[tokio::test]
    async fn one_archive_of_three_neither_admits_a_voided_pass_nor_bars_a_good_one() {
        for odd in 0..3 {
            assert_eq!(accepts(&[0, 1, 2].map(|it| Some(it == odd))).await, Some(false));
            assert_eq!(accepts(&[0, 1, 2].map(|it| Some(it != odd))).await, Some(true));
            assert_eq!(accepts(&[0, 1, 2].map(|it| (it != odd).then_some(true))).await, Some(true));
            assert_eq!(accepts(&[0, 1, 2].map(|it| (it == odd).then_some(true))).await, None);
        }
        assert_eq!(accepts(&[Some(true), Some(false)]).await, Some(false));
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
        let keeper = AskingArchives { amendments, http: client::new().unwrap() };
        let verdict = keeper.judge(&pass, Viewer::Account(account)).await;
        assert_eq!(shown.try_iter().count(), 0);
        assert_eq!(verdict.unwrap_err().code, "not_ready");
    }
}
