//! What a bank asks gateways and archives about its own payments. The answers are yet to be verified.

use std::time::Duration;

use reqwest::Client;
use tallyline_protocol::{Account, Endorsement, Offset, Payment, PaymentId, ServiceInfo, wire};
use tallyline_service::api::archive::{Endorsed, Lookup, PaymentStatus, Proof, Settled, State};
use tallyline_service::api::client::{CallError, call};
use tallyline_service::api::gateway::{Confirmed, Submission};
use tallyline_service::api::text::Base64;

/// Three times what a payment may take.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Peers(pub Client);

impl Peers {
    /// Returns a receipt or a proof of death.
    pub async fn submit(
        &self,
        gateway: &ServiceInfo,
        payment: &Payment,
        patience: Duration,
    ) -> Option<Base64> {
        let request = self.0.post(format!("{}/v1/payments", gateway.http)).json(&Submission::from(payment));
        match call(request, patience).await {
            Ok(Confirmed { receipt, .. }) => Some(receipt),
            Err(CallError::Refused(problem)) => {
                serde::Deserialize::deserialize(problem.extensions.get("proof")?).ok()
            }
            Err(_) => None,
        }
    }

    /// Returns a receipt or a proof of death.
    pub async fn look_up(&self, archive: &ServiceInfo, payment: &Payment) -> Option<Base64> {
        let lookup = Lookup { payment: Base64(wire::encode(payment)) };
        let request = self.0.post(format!("{}/v1/payments/lookup", archive.http)).json(&lookup);
        call::<PaymentStatus>(request, REQUEST_TIMEOUT).await.ok()?.proof
    }

    /// A payment's yeses of round 0.
    pub async fn yeses(&self, archive: &ServiceInfo, id: PaymentId) -> Option<Endorsement> {
        let request = self.0.get(format!("{}/v1/payments/{id}/endorsement", archive.http));
        let Endorsed { endorsement } = call(request, REQUEST_TIMEOUT).await.ok()?;
        wire::decode(&endorsement.0).ok()
    }

    /// The receipts and releases of an account's points from `from` on. A `brief` page has only the receipts that a floor rests on.
    pub async fn settled(
        &self,
        archive: &ServiceInfo,
        account: Account,
        from: Offset,
        brief: bool,
    ) -> Option<Settled> {
        let url = format!("{}/v1/accounts/{account}/settled?from={from}&brief={brief}", archive.http);
        call(self.0.get(url), REQUEST_TIMEOUT).await.ok()
    }

    /// Says whether the archive has taken the receipt.
    pub async fn hand_in(&self, archive: &ServiceInfo, receipt: &Base64) -> bool {
        let request =
            self.0.post(format!("{}/v1/receipts", archive.http)).json(&Proof { proof: receipt.clone() });
        call::<PaymentStatus>(request, REQUEST_TIMEOUT)
            .await
            .is_ok_and(|status| status.state == State::Confirmed)
    }
}
