//! Getting, keeping and showing passes, on a client's side.
//!
//! A client sends the pass that it has, and gets another when a server answers 401. So on an open network it never has one. It
//! also renews a pass once a quarter of its life has gone, so that it has weeks in hand when its bank is down.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use reqwest::{Client, Request, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Account, Applicant, BankIndex, Holder, Network, Pass, PassError, SecretKey, Timestamp,
};
use tallyline_service::amendments::{Amendments, latest};
use tallyline_service::client::{self, CallError};
use tallyline_service::doors::PASS_NEEDED;
use tallyline_service::{Clock, SystemClock, read_private, write_private};
use tokio::time::{Instant, timeout};
use utoipa::ToSchema;

/// How long a bank gets to give a pass.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long it is left alone after it has given none.
const PAUSE: Duration = Duration::from_millis(250);
/// How long a request waits for the renewal of a pass that still works, and how often that is tried. A command that exits at once
/// would never finish one in the background.
const EARLY_PATIENCE: Duration = Duration::from_millis(400);
const EARLY_PAUSE: Duration = Duration::from_secs(600);
/// How often amendments are asked for because a pass is shown, and because a node is out of reach.
const HOURLY: Duration = Duration::from_secs(3600);
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);

/// One holder's passes. Its clones share them. The default has none, and is a stranger.
#[derive(Clone, Default)]
pub struct Passes(Option<Arc<Shared>>);

struct Shared {
    network: Arc<Network>,
    issuer: Issuer,
    amendments: std::sync::OnceLock<Amendments>,
    /// What it learns by itself, if it is given no `amendments`.
    own_amendments: std::sync::OnceLock<Amendments>,
    /// Where the pass outlasts the process.
    file: Option<PathBuf>,
    held: Mutex<Option<Pass>>,
    is_shut_out: Mutex<bool>,
    /// See [`Passes::handle_checkup`].
    is_checked_up: Mutex<bool>,
    /// When and why the last renewal failed. It is locked for the whole of one, so that many requests share it.
    failure: tokio::sync::Mutex<Option<(Instant, String)>>,
}

enum Issuer {
    Oneself(Holder, Box<SecretKey>),
    Bank(Account, Box<dyn Fn() -> BoxFuture<'static, Result<Applicant, String>> + Send + Sync>),
}

impl Passes {
    /// A stranger's.
    pub const NONE: Self = Self(None);

    /// An account's, which come from its bank, and are kept in `file`.
    pub fn of_account(network: Arc<Network>, applicant: Applicant, file: Option<PathBuf>) -> Self {
        Self::of_account_later(network, applicant.account(), file, move || {
            std::future::ready(Ok(applicant.clone()))
        })
    }

    /// The same, for a caller that comes by its `applicant` only when a new pass is needed.
    pub fn of_account_later<F: Future<Output = Result<Applicant, String>> + Send + 'static>(
        network: Arc<Network>,
        account: Account,
        file: Option<PathBuf>,
        applicant: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        let saved = file.iter().find_map(|file| read_private(file).ok()?.parse().ok());
        let is_own = |pass: &Pass| matches!(pass.holder, Holder::Account(named, _) if named == account);
        let held = saved.filter(is_own);
        Self::new(network, Issuer::Bank(account, Box::new(move || Box::pin(applicant()))), file, held)
    }

    /// A bank's, which it signs with its own key.
    pub fn of_bank(network: Arc<Network>, bank: BankIndex, key: SecretKey) -> Self {
        Self::new(network, Issuer::Oneself(Holder::Bank(bank), key.into()), None, None)
    }

    /// A listed node's or auditor's, which it signs with its link key.
    pub fn of_member(network: Arc<Network>, link_key: SecretKey) -> Self {
        Self::new(network, Issuer::Oneself(Holder::Member(link_key.public()), link_key.into()), None, None)
    }

    /// The same, but a node that these amendments remove is not called any more, and so sees no more passes. An account
    /// asks for new ones in the background when it first shows a node its pass, and at most hourly after that, unless it has had
    /// a [checkup](Self::handle_checkup).
    #[must_use]
    pub fn shunning_removed(self, amendments: Amendments) -> Self {
        if let Some(shared) = &self.0 {
            amendments.note_nodes(&shared.network);
            _ = shared.amendments.set(amendments);
        }
        self
    }

    fn new(network: Arc<Network>, issuer: Issuer, file: Option<PathBuf>, held: Option<Pass>) -> Self {
        Self(Some(Arc::new(Shared {
            own_amendments: Default::default(),
            network,
            issuer,
            amendments: Default::default(),
            file,
            held: held.into(),
            is_shut_out: false.into(),
            is_checked_up: false.into(),
            failure: None.into(),
        })))
    }

    /// [`client::call`], with a pass if the server wants one.
    pub async fn call<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        patience: Duration,
    ) -> Result<T, CallError> {
        client::read(self.open(request.timeout(patience)).await?, client::MAX_ANSWER_BYTES).await
    }

    /// [`client::open`], with a pass if the server wants one.
    pub async fn open(&self, request: RequestBuilder) -> Result<Response, CallError> {
        let Some(shared) = &self.0 else { return client::open(request).await };
        let (http, request) = request.build_split();
        let request = request?;
        if shared.known().is_removed(request.url()) {
            return Err(CallError::Silent);
        }
        let send = |pass: Option<Pass>| {
            pass.inspect(|_| shared.canvass_unless_checked_up(request.url(), HOURLY));
            shared.send(&http, request.try_clone().expect("no body is a stream"), pass)
        };
        let mut pass = *shared.held.lock();
        if pass.is_some_and(|pass| pass.is_due(SystemClock.now())) {
            pass = Box::pin(shared.renew(&http, pass, (EARLY_PATIENCE, EARLY_PAUSE))).await.ok().or(pass);
        }
        // The bank would only ask for one. A node is asked all the same, which opens the connection meanwhile.
        let is_to_bank = matches!(shared.issuer, Issuer::Bank(..)) && shared.known().is_bank(request.url());
        if pass.is_none() && is_to_bank && shared.network.is_closed() {
            pass = Some(Box::pin(shared.renew(&http, None, (PATIENCE, PAUSE))).await?);
        }
        match send(pass).await {
            Err(CallError::Refused(problem)) if problem.code == PASS_NEEDED => {
                // A removed node must not get a fresh pass by refusing the old one.
                let to_canvass = pass.and(shared.to_canvass(request.url())).inspect(|it| it.canvass(HOURLY));
                let renewed = Box::pin(shared.renew(&http, pass, (PATIENCE, PAUSE))).await?;
                if let Some(amendments) = to_canvass {
                    amendments.canvassed().await;
                }
                // An order about the account, or a removal, may have voided the new pass too.
                send(Some(renewed)).await.map_err(|error| match error {
                    CallError::Refused(mut problem) if problem.code == PASS_NEEDED => {
                        problem.retry |= matches!(shared.issuer, Issuer::Bank(..))
                            || problem.extensions.get("reason").is_some_and(|it| it == "revoked");
                        CallError::Refused(problem)
                    }
                    error => error,
                })
            }
            // On an open network, which needs no passes, nothing else makes a short command learn of new nodes in time for its caller.
            Err(error) if is_gone(&error) => {
                shared.to_canvass(request.url()).inspect(|amendments| amendments.canvass(AFTER_A_FAILURE));
                Err(error)
            }
            answer => answer,
        }
    }

    /// The account's bank has lately known of no change of nodes that is unknown here, and will be asked again. From now on only a
    /// refused pass, or a failure of [`Self::open`], has the archives asked for amendments.
    pub fn handle_checkup(&self) {
        self.0.as_ref().inspect(|shared| *shared.is_checked_up.lock() = true);
    }

    /// Call it when a request has failed that [`Self::open`] did not see to its end. If the node is gone, an account asks whether an
    /// amendment has replaced it.
    pub fn handle_failure(&self, node: &str, error: &CallError) {
        let is_gone = is_gone(error) || matches!(error, CallError::Silent);
        if let (Some(shared), Ok(url), true) = (&self.0, Url::parse(&format!("{node}/")), is_gone) {
            shared.canvass_unless_checked_up(&url, AFTER_A_FAILURE);
        }
    }

    /// Call it before showing a node anything else that a closed network hides, such as a receipt. It refuses a removed node, and
    /// asks for amendments as showing a pass does.
    pub fn vet(&self, node: &str) -> Result<(), CallError> {
        let Some(shared) = self.0.as_ref().filter(|shared| shared.network.is_closed()) else { return Ok(()) };
        let url = Url::parse(&format!("{node}/")).ok().filter(|url| !shared.known().is_removed(url));
        shared.canvass_unless_checked_up(&url.ok_or(CallError::Silent)?, HOURLY);
        Ok(())
    }

    /// Whether the bank, when it was last asked for a pass, said that this key is not the account's.
    pub fn is_shut_out(&self) -> bool {
        self.0.as_ref().is_some_and(|shared| *shared.is_shut_out.lock())
    }

    /// Starts from a pass that was handed over, unless it has a newer one.
    pub fn adopt(&self, pass: Pass) {
        if let Some(mut held) = self.0.as_ref().map(|shared| shared.held.lock()) {
            // Passes of one minute may expire together.
            let rank = |it: &Pass| match it.holder {
                Holder::Account(_, generation) => (it.expires_at, Some(generation)),
                _ => (it.expires_at, None),
            };
            *held = held.filter(|held| rank(held) >= rank(&pass)).or(Some(pass));
        }
    }

    /// A new pass, for a person to give to the explorer or to another program.
    pub async fn issue(&self, http: &Client) -> Result<Option<Pass>, CallError> {
        let Some(shared) = &self.0 else { return Ok(None) };
        let pass = shared.obtain(http).await?;
        shared.known().learn_removals(&pass).await;
        Ok(Some(pass))
    }
}

fn is_gone(error: &CallError) -> bool {
    matches!(error, CallError::Unreachable(_) | CallError::Intercepted(_))
}

impl std::fmt::Debug for Passes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Passes").finish_non_exhaustive()
    }
}

impl Shared {
    fn known(&self) -> &Amendments {
        let own = || self.own_amendments.get_or_init(|| Amendments::new(self.network.clone()));
        self.amendments.get().unwrap_or_else(own)
    }

    async fn send(&self, http: &Client, request: Request, pass: Option<Pass>) -> Result<Response, CallError> {
        let request = RequestBuilder::from_parts(http.clone(), request);
        let Some(pass) = pass else { return client::open(request).await };
        let answer = self.known().show(&pass, request).await;
        if let Err(CallError::NoPass(_)) = answer {
            // An earlier release's pass can seem to count removals by chance. The next one will not.
            _ = Box::pin(self.renew(http, Some(pass), (PATIENCE, PAUSE))).await;
        }
        answer
    }

    /// The amendments to canvass when a pass goes to this URL. A member follows them anyway, and an account's bank is never removed.
    fn to_canvass(&self, url: &Url) -> Option<&Amendments> {
        self.amendments.get().filter(|known| matches!(self.issuer, Issuer::Bank(..)) && known.is_node(url))
    }

    fn canvass_unless_checked_up(&self, url: &Url, within: Duration) {
        if !*self.is_checked_up.lock() {
            self.to_canvass(url).inspect(|amendments| amendments.canvass(within));
        }
    }

    /// Replaces `old`, unless another request has done that already.
    async fn renew(
        &self,
        http: &Client,
        old: Option<Pass>,
        (patience, pause): (Duration, Duration),
    ) -> Result<Pass, CallError> {
        let mut failure = self.failure.lock().await;
        if let Some(newer) = self.held.lock().filter(|held| Some(*held) != old) {
            return Ok(newer);
        }
        if let Some((_, why)) = failure.as_ref().filter(|(at, _)| at.elapsed() < pause) {
            return Err(CallError::NoPass(why.clone()));
        }
        let pass = match timeout(patience, self.obtain(http)).await.unwrap_or(Err(CallError::Silent)) {
            Ok(pass) => pass,
            Err(error @ CallError::NoPass(_)) => return Err(error),
            Err(CallError::Refused(problem)) if problem.status == StatusCode::FORBIDDEN => {
                return Err(CallError::Refused(problem));
            }
            Err(error) => {
                return Err(CallError::NoPass(failure.insert((Instant::now(), error.to_string())).1.clone()));
            }
        };
        *self.held.lock() = Some(pass);
        if let Some(file) = self.file.clone() {
            let save = move || {
                file.parent().map(std::fs::create_dir_all).transpose()?;
                write_private(&file, pass.to_text() + "\n")
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
                tracing::warn!(%error, "cannot save the pass, so the next start needs the bank");
            }
        }
        Ok(pass)
    }

    async fn obtain(&self, http: &Client) -> Result<Pass, CallError> {
        let (network, now) = (&self.network, SystemClock.now());
        let (account, applicant) = match &self.issuer {
            Issuer::Oneself(holder, key) => {
                if self.amendments.get().is_none() {
                    self.known().catch_up().await;
                }
                return Ok(Pass::issue(&self.known().network(), key, *holder, now));
            }
            Issuer::Bank(account, applicant) => (*account, applicant().await.map_err(CallError::NoPass)?),
        };
        let bank = network.bank(account.bank).and_then(|bank| bank.http.as_ref());
        let bank =
            bank.ok_or_else(|| CallError::Malformed("the network file gives no URL for it".to_owned()))?;
        let apply = |time| {
            let request = http.post(format!("{bank}/v1/accounts/{account}/pass"));
            client::call::<IssuedPass>(request.json(&applicant.apply(network, time)), PATIENCE)
        };
        let issued = match apply(now).await {
            Err(CallError::Refused(problem))
                if let Some(time) = problem.extensions.get("now").and_then(|it| it.as_u64()) =>
            {
                apply(Timestamp(time)).await
            }
            answer => answer,
        };
        *self.is_shut_out.lock() =
            matches!(&issued, Err(CallError::Refused(it)) if it.code == "not_the_signer" && !it.retry);
        // This machine's clock has no say in when a pass expires.
        let holds = |pass: &Pass| {
            matches!(pass.holder, Holder::Account(named, _) if named == account)
                && matches!(pass.verify(network, Timestamp::ZERO), Ok(_) | Err(PassError::Revoked))
        };
        let pass = issued?.pass.parse().ok();
        if pass.is_some_and(|pass| !holds(&pass)) {
            // The bank may have a new key.
            latest(network.clone()).await;
        }
        let flaw = "its pass does not hold under any key that the bank is known to have";
        pass.filter(holds).ok_or_else(|| CallError::Malformed(flaw.to_owned()))
    }
}

/// A pass for one account. It has no `Debug`, since it is a secret.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedPass {
    /// Send it as `Authorization: Bearer …`, or as `?pass=…`.
    pub pass: String,
    /// When it stops working.
    #[schema(value_type = u64)]
    pub expires_at: Timestamp,
}
