//! A bank's HTTP API.
//!
//! | Route | Who | Answer |
//! |---|---|---|
//! | `GET /v1/accounts/{account}` | anyone | [`AccountState`]; 404 `unknown_account`; 503 `catching_up` |
//! | `GET /v1/accounts/{account}/credits/{id}` | anyone | [`CreditQuery`] → [`AccountState`], if that payment is in its limit; 404 `not_credited`, with the same `horizon` |
//! | `POST /v1/accounts/{account}/releases` | anyone | [`Release`] → [`AccountState`], once the votes are counted; 422 `invalid_proof` |
//! | `PUT /v1/accounts/{account}` | the operator | opens it → [`AccountState`] |
//! | `PUT /v1/accounts/{account}/deposits/{name}` | the operator | [`Deposit`] → [`AccountState`]; 409 `deposit_conflict`, `deposit_too_large` |
//! | `GET /v1/recovery` | the operator | [`Recovery`] |
//! | `POST /v1/recovery/complete` | the operator | [`CompleteQuery`] says that no account or deposit is missing → [`Recovery`]; 409 `other_restore` |
//! | `POST /v1/recovery/skip` | the operator | starts it without the markers that no archive has → [`Recovery`]; 409 `already_started` |
//!
//! The operator sends `Authorization: Bearer <token>`. Repeating a `PUT` changes nothing. One that gets 503 may be saved, and
//! take effect later.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Account, Allowance, Generation, Invalid, MAX_PROOF_BYTES_PER_VOTE, Network, Offset, PaymentId, PublicKey,
    Signature, Term, Timestamp,
};
use utoipa::{IntoParams, ToSchema};

use super::text;

/// The `detail` of the 503 with which a restored bank answers for an account that it lacks, while it serves others.
pub const PARTLY_RESTORED: &str =
    "it was restored, and its operator has not yet said that its accounts are complete";
/// How the `detail` of `unknown_account` begins if the account is at another bank. The index of the one that answers follows.
pub const THIS_IS_BANK: &str = "this is bank";

/// All that an account has ever been given, and the bank's signed word for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountState {
    /// The account.
    #[schema(value_type = String)]
    pub account: Account,
    /// The sum of its deposits.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub deposited: u128,
    /// The sum of the confirmed payments to it from others that have been credited.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub received: u128,
    /// The sum of the confirmed payments to it that were too large for what is left of its line, or that are older than markers
    /// which the bank had to skip. They are not in `received` or the limit, and the operator has to make them good. A deposit under
    /// a payment's id takes it out of this sum.
    #[serde(default, with = "text")]
    #[schema(value_type = String)]
    pub held: u128,
    /// The points of its line that were claimed but can never reach anyone else.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub released: u128,
    /// The allowance's limit: the sum of `deposited`, `received` and `released`, or the end of the line. It is not a
    /// balance, because spending does not lower it.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub limit: u64,
    /// Validators may forget the points below this.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub floor: u64,
    /// The key that must sign the account's payments. It is absent while that is the account's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signer: Option<PublicKey>,
    /// A higher generation revokes the allowances of lower ones.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub generation: u64,
    /// Which of the bank's keys signed.
    #[schema(value_type = u16)]
    pub term: Term,
    /// The allowance's signature, in hex.
    #[schema(value_type = String)]
    pub signature: Signature,
    /// If present, some archive says that it may lack history. Credits and releases for payments
    /// issued at or before this time may be missing, if the bank never heard of them. What it has once counted stays.
    ///
    /// It is also present while some archive has not been read to its end since the bank started, and while a restored bank
    /// waits for its operator to repeat its deposits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// Only a payment whose `issued_at` is at most this can have been paid back for coming before the account was opened. If
    /// it is absent, none can. One answer holds for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub paid_back_until: Option<Timestamp>,
    /// If the account dates from format 1: the sum of its confirmed payments to others on that line. A wallet signs no bill until
    /// it has receipts for as much.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "text::optional")]
    #[schema(value_type = Option<String>)]
    pub paid_before: Option<u128>,
    /// Its other payments of format 1 that may have a receipt. They are not in `paid_before`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsettled: Vec<Unsettled>,
}

/// A payment of format 1 that the last statement of that format lacks, and of which somebody may have a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unsettled {
    /// Its id.
    #[schema(value_type = String)]
    pub payment: PaymentId,
    /// Whether the bank still holds its amount back. Once the bank has given that back, the payment counts as dead.
    pub held: bool,
}

/// The rest of a payment's name, beside its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CreditQuery {
    /// The payment's `issued_at`.
    #[param(value_type = u64, maximum = 18446744073709551615u64)]
    pub issued_at: Timestamp,
}

/// Money that the bank has taken in for an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Deposit {
    /// How much, in minor units.
    #[serde(with = "text")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]{0,18}$")]
    pub amount: u64,
}

/// Votes that the bank may not have seen, for one of the account's payments that moves no money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Release {
    /// The wire encoding of [`tallyline_protocol::VoidVotes`].
    pub votes: text::Base64,
}

impl Release {
    /// No valid one is longer in JSON, among so many validators.
    pub fn max_bytes(validators: usize) -> usize {
        (1_000 + 2 * MAX_PROOF_BYTES_PER_VOTE * validators) * 4 / 3
    }
}

/// Which restore the operator has finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct CompleteQuery {
    /// The `restore` that the bank showed before the orders were repeated.
    #[param(maximum = 18446744073709551615u64)]
    pub restore: Option<u64>,
}

/// How a restore stands. It shows only what is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// Names the restore, while the bank waits for its operator to repeat its orders.
    pub restore: Option<u64>,
    /// How many accounts the bank's markers name that are not open. What is paid to them waits.
    pub missing_accounts: u64,
    /// How many openings and deposits are saved, and have yet to take effect.
    pub waiting_orders: usize,
}

impl AccountState {
    /// The allowance, if `account`'s bank signed it for `account`.
    pub fn allowance(&self, network: &Network, account: &Account) -> Result<Allowance, Invalid> {
        let allowance = Allowance {
            limit: Offset(self.limit),
            floor: Offset(self.floor),
            signer: self.signer,
            generation: Generation(self.generation),
            term: self.term,
            signature: self.signature,
        };
        allowance
            .signature_check(network, account)?
            .holds()
            .then_some(allowance)
            .ok_or(Invalid::ForgedAllowance)
    }
}
