//! Giving passes, and judging those that are shown here.

use std::sync::Arc;

use axum::extract::{Json, Path, State};
use axum::http::{HeaderMap, StatusCode};
use tallyline_api::bank::IssuedPass;
use tallyline_protocol::{
    Account, Application, Generation, Holder, Network, Pass, PassError, PublicKey, Retry, Viewer,
};
use tallyline_service::doors::Keeper;
use tallyline_service::{Clock, Problem, SystemClock};

use super::{Address, Api};
use crate::books::OPENING;
use crate::feed::About;
use crate::knowledge::Knowledge;

/// A pass for the account's present signer, or for one of its terminals.
///
/// An account that is frozen, closed or was never opened gets one too, so the answer tells nobody else whether it exists.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/pass",
    params(Address),
    request_body(description = "An application: `key`, `warrant` and `signature` in hex, and `time`.", content = Object),
    responses(
        (status = 200, description = "The pass", body = IssuedPass),
        (status = "default", description = "`malformed`, `unknown_account` (it is another bank's), `not_the_signer`, `stale_application` (with the bank's time as `now`), `history_lost` or `catching_up`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn issue(
    State(api): State<Arc<Api>>,
    Path(account): Path<String>,
    Json(application): Json<Application>,
) -> Result<Json<IssuedPass>, Problem> {
    let (bank, now) = (&api.bank, SystemClock.now());
    let account = Account { bank: bank.index, key: api.key_of(&account)? };
    if !application.is_fresh(now) {
        let detail = "the application's time is over an hour from the bank's; sign it again with `now`";
        return Err(Problem::bad_request("stale_application", detail).with("now", now));
    }
    api.check_caught_up()?;
    let accepted = || {
        let (signer, generation) = api.signer_of(&account.key);
        application.is_from(&bank.network, &account, signer).then_some(generation)
    };
    let generation = match accepted() {
        Some(generation) => generation,
        None => {
            let knowledge = api.knowledge(About::Orders).await?;
            accepted().ok_or_else(|| not_the_signer(knowledge))?
        }
    };
    if bank.directory.standing(&account.key).is_none() {
        // Its opening, and an order that replaced this key, may be in history that was skipped.
        api.check_never_skipped()?;
    }
    let pass = Pass::issue(&bank.amendments.network(), &bank.key, Holder::Account(account, generation), now);
    Ok(Json(IssuedPass { pass: pass.to_text(), expires_at: pass.expires_at }))
}

fn not_the_signer(knowledge: Knowledge) -> Problem {
    let detail =
        "this key is not the one that the bank has for the account, so it gets no pass; ask the bank";
    let mut refusal =
        knowledge.deny(Problem::new(StatusCode::FORBIDDEN, "not_the_signer", Retry::No, detail));
    // Strangers get the same bytes for every account. A horizon is about payments, and moves with the clock.
    refusal.extensions.remove("horizon");
    refusal
}

impl Api {
    /// The account's signer and generation. An unopened account counts as of generation `OPENING`, so that opening it voids no
    /// pass.
    fn signer_of(&self, key: &PublicKey) -> (PublicKey, Generation) {
        let standing = self.bank.directory.standing(key).unwrap_or_default();
        (standing.control.signer.unwrap_or(*key), standing.signing_generation().max(OPENING))
    }
}

pub(super) struct Books(pub Arc<Api>);

impl Keeper for Books {
    fn network(&self) -> Arc<Network> {
        self.0.bank.amendments.network()
    }

    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Result<Viewer, Problem> {
        let Holder::Account(account, generation) = pass.holder else {
            return Ok(Viewer::Stranger(PassError::Missing));
        };
        let is_revoked = account.bank == self.0.bank.index && generation < self.0.signer_of(&account.key).1;
        Ok(if is_revoked { Viewer::Stranger(PassError::Revoked) } else { viewer })
    }

    fn is_operator(&self, headers: &HeaderMap) -> bool {
        self.0.tokens.is_in(headers)
    }
}
