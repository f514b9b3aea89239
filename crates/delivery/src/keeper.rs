//! Judging passes on a closed network. A node stores nothing, so it asks the archives whether one has been revoked.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tallyline_protocol::{Network, PROMISED, Pass, PassError, Viewer};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::api::client::{self, CallError};
use tallyline_service::doors::Keeper;

/// How long one archive has to itself, before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(100);

pub(crate) struct AskingArchives {
    pub amendments: Amendments,
    pub http: reqwest::Client,
}

impl Keeper for AskingArchives {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    /// Accepts a pass on one archive's word. An archive that lied about it could as well show the payments itself.
    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        let Viewer::Account(account) = viewer else { return Ok(viewer) };
        let unchecked = || Problem::unavailable("not_ready", "no archive says whether this pass still holds");
        let network = self.network();
        let archives = &network.file().archives;
        let ask = |rank: usize| {
            let url = &archives[(usize::from(account.key.0[0]) + rank) % archives.len()].http;
            let request =
                self.http.get(format!("{url}/v1/pass")).bearer_auth(pass.to_text()).timeout(PROMISED);
            async move {
                tokio::time::sleep(HEAD_START * rank as u32).await;
                client::open(request).await
            }
        };
        let (mut answers, mut verdict) =
            (FuturesUnordered::from_iter((0..archives.len()).map(ask)), Err(unchecked()));
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(_) => return Ok(viewer),
                Err(CallError::Refused(problem))
                    if problem.extensions.get("reason").is_some_and(|it| it == "revoked") =>
                {
                    verdict = Ok(Viewer::Stranger(PassError::Revoked));
                }
                Err(_) => {}
            }
        }
        verdict
    }
}
