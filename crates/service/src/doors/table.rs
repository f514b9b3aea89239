//! Who may use each HTTP route of a closed network. A route that is not here is refused to everyone but a bank's own operator.

use Access::{Account, Anyone, Bank, ByPayment, Members};

/// Who may use a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It shows no terms but those that the client has sent.
    Anyone,
    /// Whoever may see the `{account}` of its path.
    Account,
    /// Whoever may see the `{bank}` of its path.
    Bank,
    /// Members and auditors.
    Members,
    /// The path does not say whose payments are asked for, so the handler decides, by its [`Visitor`](super::Visitor).
    ByPayment,
}

/// A server's routes, each as its method and its path.
pub type Table = &'static [(&'static str, &'static str, Access)];

/// What every server has beside its own.
pub const COMMON: Table =
    &[("GET", "/ready", Anyone), ("GET", "/metrics", ByPayment), ("GET", "/openapi.json", Anyone)];

/// A gateway has no pass, so archives give it no proof that shows a rival.
pub const GATEWAY: Table = &[
    ("POST", "/v1/payments", Anyone),
    ("POST", "/v1/payments/batch", Anyone),
    ("GET", "/v1/network", Anyone),
    ("GET", "/v1/amendments", Anyone),
    ("GET", "/v1/amendments/{topic}", Anyone),
];

/// A delivery node's.
pub const DELIVERY: Table = &[
    ("GET", "/v1/accounts/{account}/receipts", Account),
    ("POST", "/v1/accounts/{account}/receipts", Account),
    ("GET", "/v1/accounts/{account}/expiry", Account),
    ("GET", "/v1/banks/{bank}/receipts", Bank),
    ("POST", "/v1/banks/{bank}/receipts", Bank),
    ("GET", "/v1/parcels", Members),
];

/// An archive's.
pub const ARCHIVE: Table = &[
    ("GET", "/", Anyone),
    ("GET", "/v1/status", Anyone),
    ("GET", "/v1/outage", Anyone),
    ("GET", "/v1/network", Anyone),
    ("GET", "/v1/amendments", Anyone),
    ("POST", "/v1/amendments", Anyone),
    ("GET", "/v1/amendments/{topic}", Anyone),
    ("GET", "/v1/validators/{index}/log", Anyone),
    ("POST", "/v1/payments", Anyone),
    ("POST", "/v1/payments/batch", Anyone),
    ("POST", "/v1/receipts", Anyone),
    ("POST", "/v1/releases", Anyone),
    ("GET", "/v1/pass", ByPayment),
    ("GET", "/v1/bundles/{root}", ByPayment),
    ("GET", "/v1/expiry", ByPayment),
    ("GET", "/v1/payments", ByPayment),
    ("POST", "/v1/payments/lookup", ByPayment),
    ("GET", "/v1/payments/{id}", ByPayment),
    ("GET", "/v1/payments/{id}/votes", ByPayment),
    ("GET", "/v1/payments/{id}/receipt", ByPayment),
    ("GET", "/v1/payments/{id}/death", ByPayment),
    ("GET", "/v1/payments/{id}/endorsement", ByPayment),
    ("GET", "/v1/accounts/{account}/payments", Account),
    ("GET", "/v1/accounts/{account}/incoming", Account),
    ("GET", "/v1/accounts/{account}/receipts", Account),
    ("POST", "/v1/accounts/{account}/receipts", Account),
    ("GET", "/v1/accounts/{account}/settled", Account),
    ("GET", "/v1/accounts/{account}/old-receipts", Account),
    ("GET", "/v1/banks/{bank}/feed", Bank),
    ("GET", "/v1/banks/{bank}/exceptions", Bank),
    ("POST", "/v1/banks/{bank}/survey", Bank),
    ("POST", "/v1/banks/{bank}/receipts", Bank),
    ("POST", "/v1/parcels", Members),
    ("POST", "/v1/passes", Members),
    ("POST", "/v1/expiries", Members),
    ("GET", "/v1/positions", Members),
    ("GET", "/v1/evidence", Members),
];

/// A bank's. Its books are shown to the account's holder and to its operator, and to no other member.
pub const BANK: Table = &[
    ("GET", "/v1/banks/{bank}", Anyone),
    ("POST", "/v1/accounts/{account}/pass", Anyone),
    ("GET", "/v1/accounts/{account}", Account),
    ("GET", "/v1/accounts/{account}/credits/{id}", Account),
    ("POST", "/v1/accounts/{account}/releases", Account),
];
