//! Giving a request up, so that every till finds that before it calls the request paid.
//!
//! The till puts a notice in the log, and then looks for payments. If there is none, it puts its decision there, by the notice's
//! deadline. Any other till has a payment first, and then looks for notices. So at least one of the two sees the other.

use std::time::Duration;

use tallyline_protocol::{GiveUpStep, PaymentRequest, Reference, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tokio::time::timeout;

use super::requests::key;
use super::{Order, RequestState, Requests, VoteTimes};
use crate::Error;

/// How long a notice lasts. A payment that overtakes the decision waits so long at every till.
const NOTICE: Duration = Duration::from_secs(10);

impl Requests {
    /// Gives up a request at every till of the account, and returns [`RequestState::GivenUp`]. If it has ended otherwise, it
    /// returns how. If another request has paid its sale, it returns that as paid. The label's other requests can still be paid.
    ///
    /// It must have been [opened for that](Self::open_revocable) by this value or a clone of it, or this fails with [`Error::NotRevocable`].
    /// After [`Error::MayBePaid`] it may end either way, so ask again.
    pub async fn give_up(&self, reference: Reference) -> Result<RequestState, Error> {
        let (request, order) = self.read(reference).await?;
        if order.state(&request) != RequestState::Open {
            return self.known_state(reference).await;
        }
        let before = self.learn(request, true, Timestamp::ZERO, NOTICE).await?;
        if before.verdict.state != RequestState::Open {
            return Ok(before.verdict.state);
        }
        if before.verdict.sale != RequestState::Open {
            return Ok(before.verdict.sale);
        }
        if !order.is_revocable_by(&reference, self.run) {
            let may_end = before.verdict.is_claimed || order.was_being_decided(&reference);
            return Err(if may_end { Error::MayBePaid } else { Error::NotRevocable });
        }
        if !before.allows_giving_up(Timestamp::ZERO) {
            return Err(Error::MayBePaid);
        }
        let deadline = SystemClock.now().max(before.listed_to.unwrap_or_default()) + NOTICE;
        if let Err(error) =
            timeout(NOTICE, self.decide(request, deadline)).await.unwrap_or(Err(Error::MayBePaid))
        {
            return Some(self.known_state(reference).await?)
                .filter(|it| *it != RequestState::Open)
                .ok_or(error);
        }
        let done = move |order: &mut Order| {
            order.handle_given_up(&reference);
            Ok(())
        };
        let key = key(&reference)?;
        let order = self.files.orders.update(&key, done).await?;
        self.hearing.ring(&key, None);
        Ok(order.state(&request))
    }

    async fn decide(&self, request: PaymentRequest, deadline: Timestamp) -> Result<(), Error> {
        let sign = |step: GiveUpStep| {
            let mark = step.mark(&request.reference);
            self.wallet.with(move |wallet| async move { wallet.put_in_log(mark, deadline).await })
        };
        let noticed_at = VoteTimes::of(self.inquirer.network(), &sign(GiveUpStep::Notice).await?).held_at;
        if !self.learn(request, false, noticed_at, NOTICE).await?.allows_giving_up(noticed_at) {
            return Err(Error::MayBePaid);
        }
        let begin = move |order: &mut Order| {
            order.begin_deciding(&request.reference).then_some(()).ok_or(Error::MayBePaid)
        };
        self.files.orders.update(&key(&request.reference)?, begin).await?;
        sign(GiveUpStep::Decision).await.map(drop)
    }
}
