//! An archive's HTTP API.
//!
//! | Route | Answer |
//! |---|---|
//! | `GET /v1/status` | [`Status`] |
//! | `GET /v1/outage` | [`OutageWord`] |
//! | `GET /v1/payments` | [`SearchQuery`] → [`History`] |
//! | `GET /v1/payments/{id}` | [`StatusQuery`] → [`PaymentStatus`]; 404 `unknown_payment` |
//! | `GET /v1/payments/{id}/receipt`, `…/death` | [`ReceiptQuery`] → [`GivenProof`]; 404 `unknown_payment`, `not_confirmed`, `not_dead` |
//! | `GET /v1/payments/{id}/votes` | [`Votes`] |
//! | `GET /v1/payments/{id}/endorsement` | [`Endorsed`]; 404 `unknown_payment` |
//! | `POST /v1/payments/lookup` | [`WaitQuery`], [`Lookup`] → [`PaymentStatus`] with its proof, even if nobody stamped it |
//! | `POST /v1/receipts` | [`Proof`] → [`PaymentStatus`]; the archive takes the receipt as votes, and answers once they are durable; 409 `too_many_receipts` |
//! | `GET /v1/accounts/{account}/payments` | [`HistoryQuery`] → [`History`] |
//! | `GET /v1/accounts/{account}/settled` | [`SettledQuery`] → [`Settled`] |
//! | `POST /v1/releases` | [`Proof`] → [`Filed`], once it is durable |
//! | `GET /v1/expiry` | [`ExpiryQuery`] → [`RequestState`] |
//! | `POST /v1/expiries` | Many [`Unpaid`] requests → a brief statement, or none, for each |
//! | `GET /v1/accounts/{account}/incoming` | [`CursorQuery`] → server-sent `payment` events, each an [`Incoming`] |
//! | `GET`, `POST /v1/accounts/{account}/receipts`; `POST /v1/banks/{bank}/receipts`, `/v1/parcels` | See [`super::delivery`] |
//! | `GET /v1/banks/{bank}/feed`, `…/exceptions` | [`FeedQuery`] → [`FeedPage`] |
//! | `POST /v1/banks/{bank}/survey` | [`Survey`] → [`Surveyed`] |
//! | `POST /v1/passes` | Passes as text → a [`PassStanding`] for each |
//! | `GET /v1/bundles/{root}` | [`BundleBody`] |
//! | `GET /v1/validators/{index}/log` | [`LogQuery`] → [`LogPage`] |
//! | `GET /v1/amendments`, `…/{topic}`; `POST /v1/amendments` | [`Amended`] topics; one signed amendment; takes one |
//! | `GET /v1/evidence`, `/v1/positions` | [`Accusation`]s, [`Positions`] |
//!
//! Until it has caught up after a start, an archive answers 503 `catching_up` wherever a gap in its knowledge
//! could mislead. Cursors are opaque, and belong to the archive that gave them. One that the archive no longer
//! knows, because its disk was lost or rolled back, resumes from earlier: things may come twice, but never not
//! at all.

mod accounts;
mod expiry;
mod feed;
mod logs;
mod passes;
mod payments;
mod positions;
mod settled;
mod status;
mod survey;
mod undecided;

pub use accounts::{CursorQuery, Direction, History, HistoryQuery, Incoming, SearchQuery};
pub use expiry::{Awaited, ExpiryQuery, MAX_EXPIRIES, RequestState, Unpaid};
pub use feed::{Feed, FeedError, FeedPage, FeedQuery, MAX_FEED_PAGE_BYTES};
pub use logs::{Accusation, BundleBody, LogPage, LogQuery};
pub use passes::{MAX_PASSES, PassStanding};
pub use payments::{
    Endorsed, GivenProof, Lookup, PaymentStatus, Proof, ReceiptQuery, State, StatusQuery, VeiledStatus,
    VoteEntry, Votes, WaitQuery,
};
pub use positions::{Position, Positions};
pub use settled::{Filed, OldReceiptsQuery, Settled, SettledQuery, Settlement};
pub use status::{Gap, OutageWord, Status, ValidatorStatus};
pub use survey::{MAX_SURVEYED, Reached, Survey, Surveyed, SurveyedLine};
pub use tallyline_service::amendments::Amended;
pub use tallyline_service::http::MAX_CURSOR_BYTES;
pub use undecided::{KeyPrefix, MAX_NAMED_ACCOUNTS, NamedAccounts, Undecided};

/// A stream of incoming payments is never silent for longer than this, so that a client can tell a dead connection.
pub const KEEP_ALIVE: std::time::Duration = std::time::Duration::from_secs(5);
