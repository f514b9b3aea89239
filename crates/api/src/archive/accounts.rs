//! One account: its history, and the stream of what it is paid.

use serde::{Deserialize, Serialize};
use tallyline_poll::Coverage;
use tallyline_protocol::{Account, Amount, Offset, PaymentId, Reference, Timestamp};
use utoipa::{IntoParams, ToSchema};

use super::PaymentStatus;
use crate::text::Base64;

/// Which of an account's payments to list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Every valid payment seen from it, in any state, those whose range ends highest first.
    #[default]
    Outgoing,
    /// Every confirmed payment to it, cancels included, newest first.
    Incoming,
}

/// Asks for a page of an account's history.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Outgoing unless told.
    #[param(inline)]
    pub direction: Option<Direction>,
    /// Lists only the outgoing payments whose ranges end above this point, and none of format 1.
    #[param(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub above: Option<Offset>,
    /// The `next` of the page before.
    #[param(pattern = "^([0-9a-f]{1,16}-[0-9a-f]{1,16})?$")]
    pub cursor: Option<String>,
    /// The most payments to give: 50 unless told, and never over 500.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub limit: Option<u32>,
    /// Asks for a page that is `fresh`, which may take 2 s more.
    pub fresh: Option<bool>,
}

/// Asks for a page of the confirmed payments with one `reference`, `label` or `pays_back`.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// All its bytes, in hex.
    #[param(value_type = Option<String>, pattern = "^([0-9a-fA-F]{2}){1,90}$")]
    pub reference: Option<Reference>,
    /// The stem of a request's reference, in hex, whatever its expiry and nonce.
    #[param(value_type = Option<String>, pattern = "^([0-9a-fA-F]{2}){0,90}$")]
    pub label: Option<Reference>,
    /// The id of a payment, to list every payment whose reference is that of one of its pay-backs. It goes with nothing else.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    pub pays_back: Option<PaymentId>,
    /// Lists only what other accounts pay to this one. It needs `amount`.
    #[param(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub payee: Option<Account>,
    /// Lists only payments of exactly this amount. It needs `payee`.
    #[param(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub amount: Option<Amount>,
    /// Lists only this account's cancels. It goes with neither `payee` nor `amount`.
    #[param(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub cancels_of: Option<Account>,
    /// The `next` of the page before.
    #[param(pattern = "^([0-9a-f]{1,16}-[0-9a-f]{1,16})?$")]
    pub cursor: Option<String>,
    /// The most payments to give: 50 unless told, and never over 500.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub limit: Option<u32>,
    /// Asks for a page that is `fresh`, which may take 2 s more.
    pub fresh: Option<bool>,
}

/// A page of an account's history, or of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// The payments. A page may be short, or even empty, without being the last.
    pub payments: Vec<PaymentStatus>,
    /// The cursor of the next page, or null after the last.
    pub next: Option<String>,
    /// See the archive's status. In a search, it is no later than the time from which a pending payment
    /// that belongs on this page can have had a receipt.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// If not null, the archive has lost history, and this may be incomplete. See its status.
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// Whether the validators have shown, since the question came, that this page lacks no payment above the horizon that had a receipt
    /// by then. It is false unless that was asked for.
    #[serde(default)]
    pub fresh: bool,
    /// If present, a payer's list may lack payments that are not confirmed and were issued up to then. Only a validator or an
    /// archive that this one has not heard since its start can have them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub unconfirmed_horizon: Option<Timestamp>,
}

impl History {
    /// The part of history for which this page speaks.
    pub fn coverage(&self) -> Coverage {
        Coverage::new(self.horizon, self.caught_up_to, self.fresh)
    }
}

/// Where to resume a stream of incoming payments. The header `Last-Event-ID` overrides it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CursorQuery {
    /// The id of the last event handled, or `now`. Without it the stream starts at the account's first payment.
    #[param(pattern = "^(now|[0-9a-f]{1,16}(-[0-9a-f]{1,16}){1,2})?$")]
    pub cursor: Option<String>,
}

/// A confirmed payment to an account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Incoming {
    /// Its id.
    #[schema(value_type = String)]
    pub id: PaymentId,
    /// Resumes the stream after this payment. It is the event's id too.
    pub cursor: String,
    /// Its receipt, as a proof file.
    pub proof: Base64,
}
