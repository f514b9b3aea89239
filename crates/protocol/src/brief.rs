//! A trial of sending an allowance to a validator only once, chosen for a whole network by
//! `TALLYLINE_ALLOWANCES=once`. See `journal/allowances.md`.
//!
//! A gateway leaves out the allowances that a quorum has already voted on. A validator puts them back from its own
//! table, since ids, roots and the log still cover them. If it lacks one, it asks for the whole bundle.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{
    Account, Allowance, Amount, Body, Bundle, BundleError, MAX_BUNDLE_PAYMENTS, Network, Offset, Payment,
    Reference, Signature, Terms, Timestamp, wire,
};

/// Whether the trial is on.
pub static SENT_ONCE: LazyLock<bool> =
    LazyLock::new(|| std::env::var("TALLYLINE_ALLOWANCES").is_ok_and(|design| design == "once"));

#[derive(Serialize, Deserialize)]
struct Brief {
    payer: Account,
    payee: Account,
    offset: Offset,
    amount: Amount,
    floor: Offset,
    issued_at: Timestamp,
    reference: Reference,
    allowance: Option<Allowance>,
    signature: Signature,
}

/// Stands where a whole body has its first payment's network tag.
fn mark(network: &Network) -> [u8; 4] {
    network.tag().map(|byte| !byte)
}

impl Bundle {
    /// The body without the allowances that validators are thought to know.
    pub fn brief(&self, network: &Network, is_known: impl Fn(&Terms) -> bool) -> Body {
        let brief = |&Payment { terms, signature }: &Payment| {
            let Terms { payer, payee, offset, amount, floor, issued_at, reference, allowance, .. } = terms;
            let allowance = (!is_known(&terms)).then_some(allowance);
            Brief { payer, payee, offset, amount, floor, issued_at, reference, allowance, signature }
        };
        let briefs: Vec<_> = self.payments().iter().map(brief).collect();
        Body(wire::encode(&(briefs.len(), mark(network), briefs)))
    }

    /// Decodes a body that may be brief.
    pub fn expand(
        network: &Network,
        body: &Body,
        recall: impl Fn(&Account) -> Option<Allowance>,
    ) -> Result<Self, BundleError> {
        let start = postcard::take_from_bytes::<(u16, [u8; 4])>(&body.0).ok();
        let Some((_, rest)) = start.filter(|((_, tag), _)| *tag == mark(network)) else {
            return Self::decode(network, body.clone());
        };
        let briefs: Vec<Brief> = wire::decode(rest).map_err(|_| BundleError::Malformed)?;
        if !(1..=MAX_BUNDLE_PAYMENTS).contains(&briefs.len()) {
            return Err(BundleError::Malformed);
        }
        let mut payments = Vec::with_capacity(briefs.len());
        for Brief { payer, payee, offset, amount, floor, issued_at, reference, allowance, signature } in
            briefs
        {
            let allowance = allowance.or_else(|| recall(&payer)).ok_or(BundleError::UnknownAllowance)?;
            let network = network.tag();
            let terms =
                Terms { network, payer, payee, offset, amount, floor, issued_at, reference, allowance };
            payments.push(Payment { terms, signature });
        }
        Ok(Self::new(network, payments))
    }
}
