//! Asking the archives about a payment that round 0 cannot end, or no longer can.
//!
//! Validators forget old payments, and then refuse a retry just as they refuse a double spend. An archive can
//! tell which it was, and has the proofs of later rounds. Archives may lie, so only a proof that holds, for this very payment, is passed on.

use std::net::IpAddr;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tallyline_api::archive::{Lookup, PaymentStatus};
use tallyline_api::text::Base64;
use tallyline_link::Slots;
use tallyline_protocol::wire::{self, MAX_FRAME_BYTES};
use tallyline_protocol::{PROMISED, Payment, ProofFile, Verdict};
use tallyline_service::amendments::Amendments;
use tallyline_service::client::{self, CallError};

/// Anyone can replay old payments, and each costs the archives a lookup and us a quorum of signatures.
pub(crate) const MAX_INQUIRIES: usize = 32;
const MAX_ANSWER_BYTES: usize = 4 * MAX_FRAME_BYTES;

pub(crate) struct Archives {
    amendments: Amendments,
    client: reqwest::Client,
    inquiries: Slots,
}

/// Too many inquiries are under way.
pub(crate) struct Busy;

impl Archives {
    pub fn new(amendments: Amendments) -> Result<Self, CallError> {
        Ok(Self { amendments, client: client::new()?, inquiries: Slots::for_requests(MAX_INQUIRIES) })
    }

    /// The first receipt or proof of death that any archive gives for `payment`.
    pub async fn proof(&self, client: IpAddr, payment: &Payment) -> Result<Option<ProofFile>, Busy> {
        self.inquiries.within(client, self.ask_all(payment)).await.ok_or(Busy)
    }

    async fn ask_all(&self, payment: &Payment) -> Option<ProofFile> {
        let network = self.amendments.network();
        let mut answers: FuturesUnordered<_> =
            network.file().archives.iter().map(|archive| self.ask(&archive.http, payment)).collect();
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    async fn ask(&self, archive: &str, payment: &Payment) -> Option<ProofFile> {
        let request = self.client.post(format!("{archive}/v1/payments/lookup"));
        let request = request.json(&Lookup { payment: Base64(wire::encode(payment)) }).timeout(PROMISED);
        let body = client::body(request.send().await.ok()?, MAX_ANSWER_BYTES).await.ok()?;
        let (network, id) = (self.amendments.network().clone(), payment.id(&self.amendments.network()));
        let check = move || {
            let status: PaymentStatus = serde_json::from_slice(&body).ok()?;
            let proof = ProofFile::decode(&network, &status.proof?.0).ok()?;
            match proof.verify(&network).ok()? {
                Verdict::Confirmed(confirmation) if confirmation.id() == id => Some(proof),
                Verdict::Dead(death) if death.id() == id => Some(proof),
                _ => None,
            }
        };
        tokio::task::spawn_blocking(check).await.ok()?
    }
}
