//! A bank's HTTP API.
//!
//! | Route | Who | Answer |
//! |---|---|---|
//! | `GET /v1/accounts/{account}` | anyone | [`AccountQuery`] → [`AccountState`]; 403 `account_frozen`, `account_closed`; 404 `unknown_account`; 503 `catching_up` |
//! | `GET /v1/accounts/{account}/credits/{id}` | anyone | [`CreditQuery`] → [`AccountState`], if that payment is in its balance; 404 `not_credited`, with the same `horizon` |
//! | `POST /v1/accounts/{account}/releases` | anyone | [`Release`] → [`AccountState`], once the votes are counted; 422 `invalid_proof` |
//! | `GET /v1/accounts` | the operator | [`ListQuery`] → [`Accounts`] |
//! | `PUT`, `DELETE /v1/accounts/{account}` | the operator | opens or closes it |
//! | `PUT`, `DELETE /v1/accounts/{account}/frozen` | the operator | freezes or unfreezes it |
//! | `PUT /v1/accounts/{account}/signer` | the operator | [`Signer`] replaces its key |
//! | `PUT`, `DELETE /v1/accounts/{account}/daily-limit` | the operator | [`Sum`] limits what it pays in a day, or lifts that |
//! | `PUT /v1/accounts/{account}/deposits/{name}`, `…/withdrawals/{name}` | the operator | [`Sum`] moves money; `GET` gives the [`Transfer`] |
//! | `PUT /v1/accounts/{account}/returns/{id}` | the operator | [`Sum`] of that payment goes back to its payer |
//! | `POST /v1/orders` | the operator | lines of [`OrderLine`] → lines of [`OrderResult`] |
//! | `GET /v1/events`, `/v1/statement`, `/v1/accounts/{account}/statement` | the operator | See `docs/bank.md`. |
//!
//! The operator sends `Authorization: Bearer <token>`. An order is answered with the [`AccountState`] once it is in effect, and
//! it is safe to repeat it. One that gets 503 may still take effect. An unfreeze, a new key and a daily limit need a [`ChangeQuery`].

use serde::{Deserialize, Serialize};
pub use tallyline_passes::IssuedPass;
use tallyline_protocol::{
    Account, Allowance, Generation, Invalid, MAX_PROOF_BYTES_PER_VOTE, Network, Offset, PaymentId, PublicKey,
    Signature, Term, Timestamp,
};
use utoipa::{IntoParams, ToSchema};

use super::text;

/// The `detail` of the `/ready` of a bank whose allowances are no longer valid.
pub const KEY_REPLACED: &str =
    "its key has been replaced, so no customer can pay; restart it with the new key file";

/// How the `detail` of `unknown_account` begins if the account is at another bank. The index of the one that answers follows.
pub const THIS_IS_BANK: &str = "this is bank";
/// The name of the deposit with which an account begins format 2. Its further parts, and what the operator may add, have names
/// that begin with this.
pub const UPGRADE_DEPOSIT: &str = "format-1";

/// All that an account has ever been given, and the bank's signed word for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountState {
    /// The account.
    #[schema(value_type = String)]
    pub account: Account,
    /// Whether its holder may pay.
    #[serde(default)]
    pub state: State,
    /// What it owns: `deposited` and `received`, less `paid` and `withdrawn`. Payments that the bank has yet to hear of are left out.
    ///
    /// It is absent only if an earlier release of the bank skipped lost history, since payments out of the account may then be lost.
    #[serde(default, with = "text::optional", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub balance: Option<u128>,
    /// The sum of its confirmed payments to others.
    #[serde(default, with = "text")]
    #[schema(value_type = String)]
    pub paid: u128,
    /// The sum of its withdrawals.
    #[serde(default, with = "text")]
    #[schema(value_type = String)]
    pub withdrawn: u128,
    /// The most that its holder may pay in one day, from midnight UTC. While there is one, `limit` is no higher than that allows.
    #[serde(default, with = "text::optional", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub daily_limit: Option<u64>,
    /// The sum of its deposits.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub deposited: u128,
    /// The sum of the confirmed payments to it from others, but for those that are `held`.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub received: u128,
    /// The part of `balance` that cannot be spent, because `limit` has reached the end of the line, at 2⁶³ − 2. If an earlier release
    /// skipped lost history, it also has the payments that may have gone back. Those count in `limit`, but not in `balance` or `received`.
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
    /// A higher generation revokes the allowances of lower ones. In the answer to an order that begins a generation, this is the one
    /// that it began. If a later order has begun another since, that answer has no `signature`.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub generation: u64,
    /// Which of the bank's keys signed.
    #[schema(value_type = u16)]
    pub term: Term,
    /// The allowance's signature, in hex. An account that is frozen or closed has none, and is shown only to the operator.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signature: Option<Signature>,
    /// If present, credits and releases for payments that were issued at or before this time may be missing. What the bank has once
    /// counted stays.
    ///
    /// It is absent only if the bank has read a majority of the archives to their ends since the request came, and each of those had
    /// lost no history and had just shown itself level with the validators.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// Whether the `horizon` comes only from the archives' exceptions, as it may for as long as one validator is away. The
    /// bank then has every incoming payment, and may lack only the release of a dead one, which its wallet can post.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub horizon_spares_credits: bool,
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
    /// Whether format 1 lost history, so that it may have paid more than `paid_before`. Receipts that add up to that sum may then
    /// be the wrong ones, so a wallet first reads those of most archives.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost_history_before: bool,
    /// Its other payments of format 1 that may have a receipt. They are not in `paid_before`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsettled: Vec<Unsettled>,
    /// The sum of the versions of the bank's newest amendments about nodes. A client whose own sum is lower has missed one.
    #[serde(default)]
    pub node_changes: u64,
}

/// A payment of format 1 that the last statement of that format lacks, and of which somebody may have a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unsettled {
    /// Its id.
    #[schema(value_type = String)]
    pub payment: PaymentId,
    /// Whether the bank still holds its amount back. Until it has given that back, the payment does not count as dead.
    pub held: bool,
}

/// Asks for an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// The bank first polls the archives, for at most 2 s, unless this is false. It then answers at once, and with a `horizon`, which
    /// suits a client that wants only the allowance or the `generation`. It still polls before it answers `unknown_account`,
    /// `account_frozen` or `not_credited`.
    pub fresh: Option<bool>,
}

/// The rest of a payment's name, beside its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CreditQuery {
    /// The payment's `issued_at`.
    #[param(value_type = u64, maximum = 18446744073709551615u64)]
    pub issued_at: Timestamp,
}

/// A deposit, a withdrawal or a daily limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sum {
    /// How much, in minor units.
    #[serde(with = "text")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]{0,18}$")]
    pub amount: u64,
}

/// Whether an account's holder may pay. Money comes in whichever it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = AccountStatus)]
pub enum State {
    /// It may.
    #[default]
    Open,
    /// Not until the operator unfreezes it.
    Frozen,
    /// Never again.
    Closed,
}

/// The key that is to sign an account's payments. Its address stays the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    /// The public key, in hex.
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub key: PublicKey,
}

/// Makes an order that changes who may pay depend on what its sender last saw, so that a late copy undoes no newer order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ChangeQuery {
    /// The order is carried out only while this is the account's `generation`. Otherwise it gets 409 `stale_generation`.
    /// An unfreeze, a new key and a daily limit get 400 `replaces_required` without it. A freeze or a closing may leave it out.
    /// A freeze of a frozen account may name an older generation, and begins a new one all the same.
    #[param(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub replaces: Option<Generation>,
}

/// A deposit or a withdrawal that is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    /// How much.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub amount: u64,
    /// The id of the payment that made it, whose receipt any archive gives. It is null for a deposit of format 1.
    #[schema(value_type = Option<String>)]
    pub payment: Option<PaymentId>,
    /// That payment's timestamp.
    #[schema(value_type = Option<u64>)]
    pub timestamp: Option<Timestamp>,
}

/// Asks for a page of the accounts that have been opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    /// The `next` of the page before.
    #[param(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub after: Option<Account>,
    /// The most accounts to give: 100 unless told, and from 1 to 10,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub limit: Option<u32>,
}

/// A page of accounts, in the order of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Accounts {
    /// The accounts, without their allowances' signatures.
    pub accounts: Vec<AccountState>,
    /// Where the next page starts, or null after the last.
    #[schema(value_type = Option<String>)]
    pub next: Option<Account>,
    /// As in each account. If it is present, the list may lack accounts too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
}

/// One of many orders. It has exactly one of the first eight fields, which is the account's address, and what that order needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderLine {
    /// Opens the account.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub open: Option<String>,
    /// Deposits `amount` under `name`.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub deposit: Option<String>,
    /// Withdraws `amount` under `name`.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub withdraw: Option<String>,
    /// Freezes it.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub freeze: Option<String>,
    /// Unfreezes it.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub unfreeze: Option<String>,
    /// Closes it for good.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub close: Option<String>,
    /// Replaces its key with `key`.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub signer: Option<String>,
    /// Sets its daily limit to `amount`, or lifts it if there is none.
    #[schema(value_type = Option<String>, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub daily_limit: Option<String>,
    /// The operator's own name for a deposit or a withdrawal.
    pub name: Option<String>,
    /// In minor units.
    #[serde(default, with = "text::optional")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub amount: Option<u64>,
    /// A public key, in hex.
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    pub key: Option<PublicKey>,
    /// The generation that a change must find. `unfreeze`, `signer` and `daily_limit` need it, and each change begins a new one.
    #[serde(default, with = "text::optional")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub replaces: Option<u64>,
    /// For an opening after an upgrade: what the account paid in all in format 1.
    #[serde(default, with = "text::optional")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub paid_before: Option<u64>,
    /// For an opening after an upgrade: the account's `paid_back_until` in format 1.
    #[schema(value_type = Option<u64>)]
    pub paid_back_until: Option<Timestamp>,
    /// Only in a file of opening orders: the deposit `name` of `amount` was made in format 1, so repeating it pays nothing.
    #[schema(ignore)]
    pub deposited_before: Option<String>,
    /// Only in such a file: the account's `payment` of format 1 may have a receipt, and the deposit `name` gives its amount back.
    #[schema(ignore)]
    pub held_back: Option<String>,
    /// Only in such a file: this payment went back under format 1, so no deposit may stand for it.
    #[schema(ignore, value_type = Option<String>)]
    pub went_back: Option<PaymentId>,
    /// Only in such a file: whether the closing may lack confirmed payments.
    #[schema(ignore)]
    pub lost_history: Option<bool>,
    /// With that: how much more each account had paid than the bank's records gave it.
    #[schema(ignore, value_type = Option<Object>)]
    pub overdrawn: Option<Vec<(Account, tallyline_protocol::Amount)>>,
    /// And the names that format 1's log has for the accounts which the file lacks.
    #[schema(ignore)]
    pub lost_accounts: Option<Vec<u64>>,
    /// Only in such a file, once: every payment of format 1 to or from an account that it opens, which is not counted in that opening.
    #[schema(ignore, value_type = Option<Object>)]
    pub left_out: Option<Vec<(Account, PaymentId)>>,
    /// A payment's id.
    #[schema(ignore, value_type = Option<String>)]
    pub payment: Option<PaymentId>,
}

/// What came of one line of many orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderResult {
    /// The status that the order's own route would have answered with.
    pub status: u16,
    /// Unless that is 200, the problem's code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    /// And its detail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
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

impl AccountState {
    /// Whether `limit` is lower than the account's money would allow, as a daily limit may make it.
    pub fn withholds_money(&self) -> bool {
        u128::from(self.limit) < self.deposited.saturating_add(self.received).saturating_add(self.released)
    }

    /// The allowance, if `account`'s bank signed it for `account`.
    pub fn allowance(&self, network: &Network, account: &Account) -> Result<Allowance, Invalid> {
        let allowance = Allowance {
            limit: Offset(self.limit),
            floor: Offset(self.floor),
            signer: self.signer,
            generation: Generation(self.generation),
            term: self.term,
            signature: self.signature.ok_or(Invalid::ForgedAllowance)?,
        };
        allowance
            .signature_check(network, account)?
            .holds()
            .then_some(allowance)
            .ok_or(Invalid::ForgedAllowance)
    }
}
