//! A gateway's HTTP API.
//!
//! | Route | Answer |
//! |---|---|
//! | `POST /v1/payments` | [`Submission`] → [`Confirmed`]. With [`super::BINARY`] as `Content-Type` it takes the bare payment, and as `Accept` it gives the bare proof file. |
//! | `GET /v1/network` | [`NetworkDescription`] |
//!
//! | Status | Code | Retry | Meaning |
//! |---|---|---|---|
//! | 400 | `malformed_payment` | no | The bytes are not a payment. |
//! | 422 | `invalid_payment` | no | The member `reason` names the rule that it breaks. |
//! | 409 | `dead` | no | The member `proof` is its proof of death. |
//! | 409 | `split` | yes | Round 0 can end it neither way. The archives will: ask one, or ask again. |
//! | 409 | `overlaps` | yes | Its range is taken, but nothing proves by what. It may be confirmed: ask again, or ask an archive. |
//! | 409 | `too_many_holes` | yes | First cancel the ranges in the member `holes`, each a [`Hole`]. |
//! | 503 | `busy`, `no_quorum`, `early` | yes | Send the same bytes again. `busy` has the member `retry_after_ms`, and `no_quorum` may. `busy` has `outage` if that was [asked for](HoldQuery). |
//! | 503 | `bank_refused` | yes | The member `reason` is `unknown_bank`, `suspended`, `forged_allowance`, `unknown_key`, `over_quota` or `over_limit`. |

use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{
    Network, NetworkFile, NetworkId, Offset, OutageNotice, Payment, PaymentId, Range, wire,
};
use tallyline_service::Problem;
use utoipa::{IntoParams, ToSchema};

use super::text::{self, Base64};

/// A payment to confirm. Submitting it again is harmless.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The signed payment, in its wire encoding.
    pub payment: Base64,
}

/// How a submission is to be queued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SubmitQuery {
    /// `retry` if the payment was first sent less than a second ago, and `backlog` if longer ago than that. A gateway that
    /// is short of room serves those after first attempts, so that copies cannot feed an overload.
    #[serde(default)]
    #[param(value_type = Option<String>, pattern = "^(first|retry|backlog)$")]
    pub attempt: Attempt,
}

/// Whether a payment may be kept waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HoldQuery {
    /// If the network has no room or no quorum, keep the request open until it has, in place of answering within 3 s. Close the request to
    /// give up. A `retry` is never kept, and an archive keeps nothing.
    #[serde(default)]
    pub hold: bool,
    /// With `hold`: once so many ms have passed, answer `busy` if the archives have signed that there is an outage, with their notice as the
    /// member `outage`. Unless this is 0, the notice is newer than the request.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub notice_after_ms: Option<u32>,
}

/// A payment that the gateway says is final.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Confirmed {
    /// Its id.
    #[schema(value_type = String)]
    pub id: PaymentId,
    /// Its receipt, as a proof file. Verify it: a gateway may lie.
    pub receipt: Base64,
}

/// A part of an account's line whose payments some validators have missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hole {
    /// The first point.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub start: u64,
    /// The point after the last.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub end: u64,
}

/// The network that a server says it serves. Compare its id with one that you have from someone you trust.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NetworkDescription {
    /// The network id.
    #[schema(value_type = String)]
    pub id: NetworkId,
    /// How many votes confirm a payment.
    pub quorum: usize,
    /// The network file, with the same keys as in TOML.
    #[schema(value_type = Object)]
    pub file: NetworkFile,
}

impl From<&Payment> for Submission {
    fn from(payment: &Payment) -> Self {
        Self { payment: Base64(wire::encode(payment)) }
    }
}

impl From<&Network> for NetworkDescription {
    fn from(network: &Network) -> Self {
        Self { id: network.id(), quorum: network.quorum().size(), file: network.file().clone() }
    }
}

/// How a gateway reports a failure over HTTP.
pub fn problem(failure: &Failure) -> Problem {
    let problem = |status, code| Problem::new(status, code, failure.retry(), failure);
    match failure {
        Failure::Invalid(reason) => {
            problem(StatusCode::UNPROCESSABLE_ENTITY, "invalid_payment").with("reason", reason)
        }
        Failure::Busy { retry_after_ms } => {
            problem(StatusCode::SERVICE_UNAVAILABLE, "busy").with("retry_after_ms", retry_after_ms)
        }
        Failure::NoQuorum => problem(StatusCode::SERVICE_UNAVAILABLE, "no_quorum"),
        Failure::Early => problem(StatusCode::SERVICE_UNAVAILABLE, "early"),
        Failure::Bank(reason) => {
            problem(StatusCode::SERVICE_UNAVAILABLE, "bank_refused").with("reason", reason)
        }
        Failure::Split => problem(StatusCode::CONFLICT, "split"),
        Failure::Overlaps => problem(StatusCode::CONFLICT, "overlaps"),
        Failure::TooManyHoles(holes) => {
            let holes: Vec<_> =
                holes.iter().map(|hole| Hole { start: hole.start.0, end: hole.end.0 }).collect();
            problem(StatusCode::CONFLICT, "too_many_holes").with("holes", holes)
        }
    }
}

/// The inverse of [`problem`], or `None` for any other problem.
pub fn failure(problem: &Problem) -> Option<Failure> {
    Some(match problem.code.as_str() {
        "invalid_payment" => Failure::Invalid(member(problem, "reason")?),
        "busy" => Failure::Busy { retry_after_ms: member(problem, "retry_after_ms")? },
        "no_quorum" => Failure::NoQuorum,
        "early" => Failure::Early,
        "bank_refused" => Failure::Bank(member(problem, "reason")?),
        "split" => Failure::Split,
        "overlaps" => Failure::Overlaps,
        "too_many_holes" => {
            let range = |hole: Hole| Range { start: Offset(hole.start), end: Offset(hole.end) };
            Failure::TooManyHoles(member::<Vec<Hole>>(problem, "holes")?.into_iter().map(range).collect())
        }
        _ => return None,
    })
}

/// The proof file in a `dead` problem.
pub fn proof_of_death(problem: &Problem) -> Option<Base64> {
    member(problem, "proof").filter(|_| problem.code == "dead")
}

/// How a gateway passes on a notice over HTTP.
pub fn problem_of_outage(notice: &OutageNotice) -> Problem {
    problem(&Failure::BUSY).with("outage", Base64(wire::encode(notice)))
}

/// The inverse of [`problem_of_outage`].
pub fn outage_notice(problem: &Problem) -> Option<OutageNotice> {
    wire::decode(&member::<Base64>(problem, "outage")?.0).ok()
}

fn member<T: DeserializeOwned>(problem: &Problem, name: &str) -> Option<T> {
    T::deserialize(problem.extensions.get(name)?).ok()
}
