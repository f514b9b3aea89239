//! Judging passes on a closed network. A node stores nothing, so it asks the archives whether one has been revoked.
//!
//! It never asks the account's bank, whose process may have been superseded without knowing it.
//!
//! A pass is accepted only on an answer to a question that was sent after it was shown, so one that has just been voided opens
//! nothing. Only refusals are kept, for the holder who did not wait for them.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::Query;
use axum::http::Method;
use axum::http::request::Parts;
use tallyline_api::archive::{MAX_PASSES, PassStanding};
use tallyline_api::delivery::{Page, StreamQuery};
use tallyline_poll::{Answer, Coverage, Need, Poll};
use tallyline_protocol::{Network, Pass, PassError, Viewer};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::doors::{Keeper, Visitor};

use crate::batching::{Batches, Caller, Topic};
use crate::metrics::Metrics;

pub(crate) struct AskingArchives {
    amendments: Amendments,
    metrics: Arc<Metrics>,
    standings: Arc<Batches<Standings>>,
}

struct Standings;

impl Topic for Standings {
    const PATH: &str = "/v1/passes";
    const MOST: usize = MAX_PASSES;
    const WORD_BYTES: usize = 16;
    const NO_WORD: PassStanding = PassStanding::Unknown;

    type Question = String;
    type Word = PassStanding;
    type Answer = PassStanding;

    /// A pass holds if a majority of the archives know of nothing that voids it. Otherwise one archive's word is enough to call it
    /// revoked, which only sends its holder for another.
    fn decide(words: &[Option<PassStanding>]) -> Option<PassStanding> {
        let mut poll: Poll = Poll::of_word(words.len(), Need::ANY);
        for (rank, word) in words.iter().enumerate().filter(|(_, word)| word.is_some()) {
            let holds = *word == Some(PassStanding::Holds);
            poll.handle_answer(rank, holds.then_some(Answer::Nothing(Coverage::ALL)).ok_or(()));
        }
        poll.is_decided().then(|| match poll.end().absent() {
            Some(_) => PassStanding::Holds,
            None if words.contains(&Some(PassStanding::Revoked)) => PassStanding::Revoked,
            None => PassStanding::Unknown,
        })
    }

    fn keeps(standing: &PassStanding, _: bool) -> bool {
        *standing != PassStanding::Holds
    }
}

impl AskingArchives {
    pub fn start(caller: Caller) -> Self {
        let Caller { amendments, metrics, .. } = caller.clone();
        Self { amendments, metrics, standings: Batches::start(caller) }
    }

    fn unjudged(&self) -> Problem {
        self.metrics.passes_unjudged.inc();
        Problem::unavailable("not_ready", "too few archives say that this pass still holds")
            .with("waits_for", "archives")
    }
}

impl Keeper for AskingArchives {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        let Viewer::Account(_) = viewer else { return Ok(viewer) };
        // The pass must not be shown to an archive that its signer knew to be removed.
        if !self.amendments.learn_removals(pass).await {
            return Err(self.unjudged());
        }
        match self.standings.ask(pass.to_text()).await {
            PassStanding::Holds => Ok(viewer),
            PassStanding::Revoked => Ok(Viewer::Stranger(PassError::Revoked)),
            PassStanding::Unknown => Err(self.unjudged()),
        }
    }

    /// A till that has waited on its stream in vain is told why the next time. It then gets another pass, or reads the archives
    /// that are left.
    fn meanwhile(&self, pass: &Pass, request: &Parts) -> Result<Option<Bytes>, Problem> {
        let is_for_a_stream = request.method == Method::GET && request.uri.path().ends_with("/receipts");
        let query = Query::<StreamQuery>::try_from_uri(&request.uri).ok().filter(|_| is_for_a_stream);
        match (self.standings.kept(&pass.to_text()), query) {
            (Some(PassStanding::Revoked), _) => Err(Visitor(Viewer::Stranger(PassError::Revoked)).refusal()),
            (_, None) => Ok(None),
            (Some(_), Some(_)) => Err(self.unjudged()),
            (None, Some(Query(StreamQuery { cursor, .. }))) => {
                self.metrics.streams_held.inc();
                Ok(Some(Page { cursor: cursor.unwrap_or_default(), more: true, ..Page::default() }.encode()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::Json;
    use futures_util::future::join_all;
    use parking_lot::Mutex;
    use tallyline_passes::Passes;
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Generation, Holder};
    use tallyline_service::client;

    use super::PassStanding::{Holds, Revoked, Unknown};
    use super::*;

    /// What an archive says about a pass. `None` is an archive that hangs.
    type Says = Option<Arc<dyn Fn(Pass) -> PassStanding + Send + Sync>>;

    struct Scene {
        sample: Sample,
        keeper: AskingArchives,
        /// The length of each request that an archive has got.
        requests: Arc<Mutex<Vec<usize>>>,
    }

    impl Scene {
        async fn new(archives: &[Says]) -> Self {
            let sample = Sample::new(1, 6).with_archives(archives.len() as u64);
            let (mut file, requests) = (sample.network.file().clone(), Arc::<Mutex<Vec<_>>>::default());
            for (archive, says) in file.archives.iter_mut().zip(archives.to_vec()) {
                let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
                archive.http = format!("http://{}", listener.local_addr().unwrap());
                let requests = requests.clone();
                let answer = axum::routing::post(async move |Json(passes): Json<Vec<String>>| {
                    requests.lock().push(passes.len());
                    let Some(says) = says else { return std::future::pending().await };
                    Json(Vec::from_iter(passes.iter().map(|it| says(it.parse().unwrap()))))
                });
                tokio::spawn(
                    axum::serve(listener, axum::Router::new().route("/v1/passes", answer)).into_future(),
                );
            }
            let amendments = Amendments::new(Arc::new(Network::new(file).unwrap()));
            Self {
                sample,
                keeper: AskingArchives::start(Caller {
                    amendments,
                    http: client::new().unwrap(),
                    passes: Passes::NONE,
                    metrics: Metrics::new().into(),
                }),
                requests,
            }
        }

        fn pass(&self, network: &Network, generation: u64) -> Pass {
            let account = self.sample.account(0);
            let holder = Holder::Account(account, Generation(generation));
            Pass::issue(network, &self.sample.bank_key(account.bank), holder, Sample::EPOCH)
        }

        /// Whether a pass that was signed under this network is accepted. `None` is no verdict.
        async fn accepts(&self, network: &Network, generation: u64) -> Option<bool> {
            let (account, pass) = (self.sample.account(0), self.pass(network, generation));
            Some(self.keeper.judge(&pass, Viewer::Account(account)).await.ok()? == Viewer::Account(account))
        }
    }

    async fn accepts(answers: &[PassStanding]) -> Option<bool> {
        let says = |&standing: &PassStanding| -> Says { Some(Arc::new(move |_| standing)) };
        let scene = Scene::new(&Vec::from_iter(answers.iter().map(says))).await;
        scene.accepts(&scene.sample.network, 0).await
    }

    #[tokio::test]
    async fn one_archive_of_three_neither_admits_a_voided_pass_nor_bars_a_good_one() {
        for odd in 0..3 {
            let with = |one, others| [0, 1, 2].map(|it| if it == odd { one } else { others });
            assert_eq!(accepts(&with(Holds, Revoked)).await, Some(false));
            assert_eq!(accepts(&with(Revoked, Holds)).await, Some(true));
            assert_eq!(accepts(&with(Unknown, Holds)).await, Some(true));
            assert_eq!(accepts(&with(Holds, Unknown)).await, None);
        }
        assert_eq!(accepts(&[Holds, Revoked]).await, Some(false));
    }

    #[tokio::test]
    async fn a_crowd_shares_its_requests_and_each_pass_gets_its_own_verdict_while_an_archive_hangs() {
        let says: Says = Some(Arc::new(|pass| match pass.holder {
            Holder::Account(_, Generation(generation)) if generation % 3 == 0 => Revoked,
            _ => Holds,
        }));
        let scene = Scene::new(&[None, says.clone(), says]).await;
        let verdicts =
            join_all((0..30).map(|generation| scene.accepts(&scene.sample.network, generation))).await;
        assert_eq!(verdicts, Vec::from_iter((0..30).map(|generation| Some(generation % 3 != 0))));
        assert!(scene.requests.lock().iter().all(|&passes| passes == 30));
    }

    #[tokio::test]
    async fn a_till_waits_on_its_stream_unless_its_pass_was_last_refused() {
        let standing = Arc::new(Mutex::new(Holds));
        let says = standing.clone();
        let scene = Scene::new(&[Some(Arc::new(move |_| *says.lock()))]).await;
        let network = &scene.sample.network;
        let meanwhile = |path| {
            let request = axum::http::Request::get(path).body(()).unwrap().into_parts().0;
            scene.keeper.meanwhile(&scene.pass(network, 0), &request).map_err(|it| it.status)
        };
        let waiting = Ok(Some(Page { cursor: "1-2".into(), more: true, ..Page::default() }.encode()));
        for (said, verdict, stream, other) in [
            (Holds, Some(true), waiting.clone(), Ok(None)),
            (Revoked, Some(false), Err(401), Err(401)),
            (Unknown, None, Err(503), Ok(None)),
            (Holds, Some(true), waiting.clone(), Ok(None)),
        ] {
            *standing.lock() = said;
            assert_eq!(scene.accepts(network, 0).await, verdict);
            assert_eq!((meanwhile("/receipts?cursor=1-2"), meanwhile("/expiry")), (stream, other));
        }
    }

    #[tokio::test]
    async fn a_pass_from_after_an_unknown_removal_goes_to_no_archive() {
        let scene = Scene::new(&[Some(Arc::new(|_| Holds))]).await;
        let mut network = Network::new(scene.keeper.network().file().clone()).unwrap();
        network.amend(&scene.sample.relisting(0, 1, None)).unwrap();
        assert_eq!(scene.accepts(&network, 0).await, None);
        assert_eq!(scene.requests.lock().len(), 0);
    }
}
