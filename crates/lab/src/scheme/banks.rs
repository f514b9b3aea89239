//! Calls to the real banks, as their operators and their customers make them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::Client;
use serde::Deserialize;
use tallyline_api::bank::{AccountState, Accounts};
use tallyline_devnet::Devnet;
use tallyline_passes::Passes;
use tallyline_protocol::{Account, Allowance, BankIndex, Network};
use tallyline_service::client;

use crate::books::Balances;
use crate::nodes::certificates::own_client;

const PATIENCE: Duration = Duration::from_secs(60);
/// A bank that was frozen in the middle of an answer is asked again after this long.
const ALLOWANCE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(250);
const ATTEMPTS: usize = 240;
const MAX_ANSWER_BYTES: usize = 64 << 20;
const PAGE: usize = 10_000;

/// The banks of a network that run their service.
pub struct Banks {
    network: Arc<Network>,
    client: Client,
    /// Each one's URL and its operator's token, by index.
    doors: Vec<(String, String)>,
}

/// The part of an order's answer that matters here.
#[derive(Deserialize)]
struct Answer {
    status: u16,
}

impl Banks {
    pub fn of(devnet: &Devnet) -> Result<Self> {
        let network = devnet.network().clone();
        let urls = network.banks().map_while(|(_, bank)| bank.http.clone());
        let doors = urls.enumerate().map(|(index, url)| Ok((url, devnet.operator_token(index)?)));
        Ok(Self { doors: doors.collect::<Result<_>>()?, network, client: own_client()? })
    }

    pub fn indexes(&self) -> impl ExactSizeIterator<Item = BankIndex> + use<> {
        (0..self.doors.len() as u16).map(BankIndex)
    }

    /// Has a bank carry out orders, given as JSON lines. Orders are idempotent, so a try that fails is simply repeated.
    pub async fn order(&self, bank: BankIndex, orders: String) -> Result<()> {
        let (url, token) = &self.doors[bank.as_usize()];
        let post = || async {
            let request = self.client.post(format!("{url}/v1/orders")).bearer_auth(token);
            let response = client::open(request.body(orders.clone()).timeout(PATIENCE)).await?;
            let answers = String::from_utf8(client::body(response, MAX_ANSWER_BYTES).await?)?;
            ensure!(answers.lines().count() == orders.lines().count(), "some orders got no answer");
            for (order, answer) in orders.lines().zip(answers.lines()) {
                match serde_json::from_str::<Answer>(answer)?.status {
                    200 => {}
                    500.. => bail!("{order} got {answer}"),
                    _ => return Ok(Err(anyhow::anyhow!("{order} got {answer}"))),
                }
            }
            Ok(Ok(()))
        };
        persist(post).await.flatten().with_context(|| format!("bank {bank} did not carry out its orders"))
    }

    /// Asks once for an account's allowance, and checks it. Without the holder's `passes`, the operator asks.
    pub async fn allowance(&self, account: &Account, passes: Option<&Passes>) -> Result<Allowance> {
        let (url, token) = &self.doors[account.bank.as_usize()];
        let request = self.client.get(format!("{url}/v1/accounts/{account}?fresh=false"));
        let state: AccountState = match passes {
            Some(passes) => passes.call(request, ALLOWANCE_PATIENCE).await?,
            None => client::call(request.bearer_auth(token), ALLOWANCE_PATIENCE).await?,
        };
        Ok(state.allowance(&self.network, account)?)
    }

    /// The balances of all of a bank's accounts but those in `others`.
    pub async fn balances(&self, bank: BankIndex, others: &[Account]) -> Result<Balances> {
        let (url, token) = &self.doors[bank.as_usize()];
        let (mut balances, mut after) = (Balances::default(), String::new());
        loop {
            let request =
                self.client.get(format!("{url}/v1/accounts?limit={PAGE}{after}")).bearer_auth(token);
            let Accounts { accounts, next, .. } = client::call(request, PATIENCE).await?;
            for state in accounts.iter().filter(|state| !others.contains(&state.account)) {
                balances.add(&state.account, state.balance.context("the bank gives no balance")?.try_into()?);
            }
            let Some(next) = next else { return Ok(balances) };
            after = format!("&after={next}");
        }
    }
}

/// Tries until it succeeds, for a minute or more.
pub async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..ATTEMPTS {
        if let Ok(value) = attempt().await {
            return Ok(value);
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
    attempt().await
}
