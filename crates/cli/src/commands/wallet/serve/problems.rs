//! A wallet's errors as HTTP problems, and amounts as callers send them.

use axum::http::StatusCode;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use tallyline_protocol::{Amount, Retry};
use tallyline_service::Problem;
use tallyline_service::client::CallError;
use tallyline_wallet::{Declined, Error};
use utoipa::ToSchema;

use super::Shop;
use crate::commands::paying::explain;

/// Minor units, in decimal digits. A request may also give a JSON integer.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = String, example = "1250")]
pub struct Minor(pub Amount);

impl Serialize for Minor {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(&self.0.0)
    }
}

impl<'de> Deserialize<'de> for Minor {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = match Value::deserialize(input)? {
            Value::String(text) => text,
            other => other.to_string(),
        };
        crate::typed::amount(&text).map(|minor| Self(Amount(minor))).map_err(serde::de::Error::custom)
    }
}

impl Shop {
    pub(super) fn problem(&self, error: Error) -> Problem {
        let (status, code) = match &error {
            Error::Declined(declined) => match declined {
                Declined::Insufficient { .. } => (StatusCode::CONFLICT, "insufficient"),
                Declined::ReferenceTaken(_) => (StatusCode::CONFLICT, "reference_taken"),
                Declined::LookAlike { .. } => (StatusCode::CONFLICT, "look_alike"),
                Declined::Returned(_) => (StatusCode::CONFLICT, "returned"),
                Declined::HistoryLost => (StatusCode::CONFLICT, "history_lost"),
                Declined::Expired => (StatusCode::CONFLICT, "expired"),
                Declined::TooMuch { .. } => (StatusCode::CONFLICT, "too_much"),
                Declined::NotRefundable => (StatusCode::CONFLICT, "not_refundable"),
                Declined::HeldBack(_) => (StatusCode::CONFLICT, "held_back"),
                Declined::Frozen => (StatusCode::FORBIDDEN, "account_frozen"),
                Declined::Closed => (StatusCode::FORBIDDEN, "account_closed"),
                Declined::OtherKey => (StatusCode::FORBIDDEN, "other_key"),
                Declined::Unknown(_) => (StatusCode::NOT_FOUND, "unknown_payment"),
                _ if declined.retry() == Retry::Later => (StatusCode::SERVICE_UNAVAILABLE, "not_signed"),
                _ => (StatusCode::BAD_REQUEST, "malformed"),
            },
            Error::Bank(CallError::Refused(it)) if it.code == "account_frozen" => {
                (StatusCode::FORBIDDEN, "account_frozen")
            }
            Error::Bank(CallError::Refused(it)) if it.code == "account_closed" => {
                (StatusCode::FORBIDDEN, "account_closed")
            }
            Error::Bank(CallError::Refused(it)) if it.code == "not_the_signer" => {
                (StatusCode::FORBIDDEN, "other_key")
            }
            Error::Unknown { .. } | Error::Stopped => (StatusCode::SERVICE_UNAVAILABLE, "unknown"),
            Error::ShutOut => (StatusCode::FORBIDDEN, "unknown"),
            Error::Dead(_) => (StatusCode::CONFLICT, "dead"),
            Error::DailyLimit { .. } => (StatusCode::CONFLICT, "daily_limit"),
            Error::RequestTaken(_) => (StatusCode::CONFLICT, "reference_taken"),
            Error::DoubtfulPayment(_) => (StatusCode::CONFLICT, "doubtful_payment"),
            Error::BankRefused(_) => (StatusCode::CONFLICT, "bank_refused"),
            Error::NotRevocable => (StatusCode::CONFLICT, "cannot_give_up"),
            Error::PaidTwice(_) => (StatusCode::CONFLICT, "paid_twice"),
            Error::Unpaid => (StatusCode::CONFLICT, "unpaid"),
            Error::NotOpened => (StatusCode::CONFLICT, "unknown_account"),
            Error::OtherTill(_) => (StatusCode::CONFLICT, "other_till"),
            Error::UnknownRequest => (StatusCode::NOT_FOUND, "unknown_sale"),
            Error::NoReceipt(_) => (StatusCode::NOT_FOUND, "unknown_payment"),
            Error::Request(_) | Error::LifetimeTooShort(_) => (StatusCode::BAD_REQUEST, "malformed"),
            _ if error.retry() == Retry::Later => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            _ => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
        };
        Problem::new(status, code, error.retry(), explain(&self.network, error))
    }
}
