//! Judging passes on a closed network. A node stores nothing, so it asks the archives whether one has been revoked.
//!
//! It never asks the account's bank, whose process may have been superseded without knowing it.
//!
//! Every open stream's pass is judged three times a minute, so passes are asked about in batches. Each batch goes to every archive at
//! once, and a dead one costs no time.

use std::sync::Arc;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyline_api::archive::{MAX_PASSES, PassStanding};
use tallyline_passes::Passes;
use tallyline_poll::{Answer, Coverage, Need, Poll};
use tallyline_protocol::{Network, PROMISED, Pass, PassError, Viewer};
use tallyline_service::amendments::Amendments;
use tallyline_service::doors::Keeper;
use tallyline_service::{Problem, client};
use tokio::sync::{mpsc, oneshot};

use crate::batching;

/// A pass, and who waits for the archives' word on it.
type Question = (Pass, oneshot::Sender<PassStanding>);

pub(crate) struct AskingArchives {
    amendments: Amendments,
    questions: mpsc::UnboundedSender<Question>,
}

/// What the archives have said so far about one pass.
struct Hearing {
    poll: Poll,
    /// What to answer unless a majority say that it holds.
    otherwise: PassStanding,
    reply: oneshot::Sender<PassStanding>,
}

impl AskingArchives {
    /// `own` are the node's own passes.
    pub fn start(amendments: Amendments, http: reqwest::Client, own: Passes) -> Self {
        let listing = amendments.clone();
        let questions = batching::start(MAX_PASSES, move |batch| {
            ask(listing.network(), http.clone(), own.clone(), batch)
        });
        Self { amendments, questions }
    }

    async fn standing(&self, pass: &Pass) -> Option<PassStanding> {
        // The pass must not be shown to an archive that its signer knew to be removed.
        self.amendments.learn_removals(pass).await.then_some(())?;
        let (reply, standing) = oneshot::channel();
        self.questions.send((*pass, reply)).ok()?;
        standing.await.ok()
    }
}

impl Keeper for AskingArchives {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        let Viewer::Account(_) = viewer else { return Ok(viewer) };
        match self.standing(pass).await.unwrap_or(PassStanding::Unknown) {
            PassStanding::Holds => Ok(viewer),
            PassStanding::Revoked => Ok(Viewer::Stranger(PassError::Revoked)),
            PassStanding::Unknown => {
                Err(Problem::unavailable("not_ready", "too few archives say that this pass still holds"))
            }
        }
    }
}

/// A pass holds if a majority of the archives know of nothing that voids it. Otherwise one archive's word is enough to call it
/// revoked, which only sends its holder for another.
///
/// The slowest archive's answer is read too, since a request that is dropped loses its connection.
async fn ask(network: Arc<Network>, http: reqwest::Client, own: Passes, batch: Vec<Question>) {
    let (archives, texts) = (&network.file().archives, Vec::from_iter(batch.iter().map(|it| it.0.to_text())));
    let hearing = |(_, reply)| {
        Some(Hearing {
            poll: Poll::of_word(archives.len(), Need::ANY),
            otherwise: PassStanding::Unknown,
            reply,
        })
    };
    let mut hearings = Vec::from_iter(batch.into_iter().map(hearing));
    let mut answers = FuturesUnordered::new();
    for (rank, archive) in archives.iter().enumerate() {
        let request = http.post(format!("{}/v1/passes", archive.http)).json(&texts);
        let answer = async {
            client::read::<Vec<PassStanding>>(own.open(request.timeout(PROMISED)).await?, 16 * MAX_PASSES)
                .await
        };
        answers.push(async move { (rank, answer.await.unwrap_or_default()) });
    }
    while let Some((rank, standings)) = answers.next().await {
        for (index, hearing) in hearings.iter_mut().enumerate() {
            let standing = standings.get(index).copied().unwrap_or(PassStanding::Unknown);
            if let Some(decided) = hearing.take_if(|it| it.handle_word(rank, standing)) {
                let holds = decided.poll.end().absent().is_some();
                _ = decided.reply.send(if holds { PassStanding::Holds } else { decided.otherwise });
            }
        }
    }
}

impl Hearing {
    /// Returns whether that decides it.
    fn handle_word(&mut self, rank: usize, standing: PassStanding) -> bool {
        if standing == PassStanding::Revoked {
            self.otherwise = standing;
        }
        let word = (standing == PassStanding::Holds).then_some(Answer::Nothing(Coverage::ALL));
        self.poll.handle_answer(rank, word.ok_or(()));
        self.poll.is_decided()
    }
}

#[cfg(test)]
mod tests {
    use axum::Json;
    use futures_util::future::join_all;
    use parking_lot::Mutex;
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Generation, Holder};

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
                keeper: AskingArchives::start(amendments, client::new().unwrap(), Passes::NONE),
                requests,
            }
        }

        /// Whether a pass that was signed under this network is accepted. `None` is no verdict.
        async fn accepts(&self, network: &Network, generation: u64) -> Option<bool> {
            let account = self.sample.account(0);
            let holder = Holder::Account(account, Generation(generation));
            let pass = Pass::issue(network, &self.sample.bank_key(account.bank), holder, Sample::EPOCH);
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
    async fn a_pass_from_after_an_unknown_removal_goes_to_no_archive() {
        let scene = Scene::new(&[Some(Arc::new(|_| Holds))]).await;
        let mut network = Network::new(scene.keeper.network().file().clone()).unwrap();
        network.amend(&scene.sample.relisting(0, 1, None)).unwrap();
        assert_eq!(scene.accepts(&network, 0).await, None);
        assert_eq!(scene.requests.lock().len(), 0);
    }
}
