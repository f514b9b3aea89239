//! The two steps of an ordinary sale. `tallyline wallet serve` takes them, and so does the lab, which thereby measures what a shop asks.

use std::time::Duration;

use tallyline_protocol::{Amount, PaymentRequest};
use tokio::time::timeout;

use super::{RequestState, Requests, Standing};
use crate::Error;

impl Requests {
    /// [Opens a request](Self::open_revocable), and says how it stands.
    pub async fn open_sale(
        &self,
        amount: Amount,
        label: &str,
        expires_in: Duration,
    ) -> Result<(PaymentRequest, Standing), Error> {
        let request = self.open_revocable(amount, label, expires_in).await?;
        // Another till, or this one before it lost its orders, may have been paid for the same label.
        Ok((request, self.standing_once_opened(request.reference).await?))
    }

    /// The request with this label, and how it stands once it is no longer open, or after `patience`.
    pub async fn await_sale(
        &self,
        label: &str,
        patience: Duration,
    ) -> Result<(PaymentRequest, Standing), Error> {
        let request = self.find(label).await?;
        let reference = request.reference;
        let waits = !patience.is_zero() && self.known_state(reference).await? == RequestState::Open;
        let standing = if waits && let Ok(outcome) = timeout(patience, self.outcome(reference)).await {
            self.standing_after(reference, outcome?).await?
        } else {
            self.standing(reference).await?
        };
        Ok((request, standing))
    }
}
