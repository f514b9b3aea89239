//! Asking the archives whether a payment was paid back in a time that the journal does not cover.
//!
//! Only the bank can sign a pay-back, so an archive that shows one is believed. Any archive can hide one, so "no" takes all
//! of them, however long that is. The question names the pay-back's account, and gives away no signature.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::Client;
use tallyline_link::Backoff;
use tallyline_protocol::{Payment, ServiceInfo, Timestamp, wire};
use tallyline_service::api::archive::History;
use tallyline_service::api::client::call;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether any validator had stamped this pay-back by the time `until`.
pub async fn was_sent(http: &Client, archives: &[ServiceInfo], pay_back: &Payment, until: Timestamp) -> bool {
    let answers: FuturesUnordered<_> = archives.iter().map(|it| shows(http, it, pay_back, until)).collect();
    answers.any(async |is_shown| is_shown).await
}

async fn shows(http: &Client, archive: &ServiceInfo, pay_back: &Payment, until: Timestamp) -> bool {
    let url = format!("{}/v1/accounts/{}/payments?direction=outgoing", archive.http, pay_back.terms.payer);
    let (signed, mut backoff, mut has_warned) = (wire::encode(pay_back), Backoff::new(), false);
    let mut cursor = None;
    loop {
        let page = call::<History>(http.get(&url).query(&[("cursor", &cursor)]), REQUEST_TIMEOUT).await.ok();
        if page.iter().flat_map(|page| &page.payments).any(|listed| listed.payment.0 == signed) {
            return true;
        }
        match page.filter(|page| page.caught_up_to >= until).map(|page| page.next) {
            Some(None) => return false,
            // A liar's forgeries in the account's name leave pages empty.
            Some(next) => cursor = next,
            None => backoff.wait().await,
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(archive = archive.name, "credits wait for this archive to say what was paid back");
        }
    }
}
