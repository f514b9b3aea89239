//! The steps of a sale. `wallet serve`, `request` and the lab all take them.
//!
//! An ordinary sale asks the archives nothing: a till that is [abreast](Attention::Abreast) already has what a search would find.
//! Anything else is a surprise, and goes to [`Requests::standing`]. See journal/wallets/a-sale-asks-nothing.md.

use std::time::Duration;

use tallyline_protocol::{Amount, PROMISED, PaymentId, PaymentRequest, Reference, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tokio::time::timeout;

use super::findings::is_news;
use super::hearing::Attention;
use super::requests::key;
use super::sale::Sight;
use super::{Holdup, Order, RequestState, Requests, Standing};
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
        Ok((request, self.standing_once_opened(request.reference).await?))
    }

    /// How a request stands that has just been opened. Another till, or this one before it lost its orders, may have been paid for
    /// the same label. A new till may also learn only now that the label has a [doubtful payment](Error::DoubtfulPayment), or be
    /// [unable to tell](Error::LabelUnchecked). The code must then not be shown.
    pub async fn standing_once_opened(&self, reference: Reference) -> Result<Standing, Error> {
        if let Some((_, standing)) = self.unasked(reference, None).await? {
            return Ok(standing);
        }
        let standing = self.standing(reference).await?;
        if standing.state == RequestState::Open {
            let (request, Order { mut strays, .. }) = self.read(reference).await?;
            // A stranger must not be able to spoil an open sale for less than its price.
            strays.retain(|(_, terms)| terms.amount == request.amount);
            self.refuse_if_doubtful(&strays).await?;
            // With every secret, a till pays a second payment back once it hears of the first. Without one, both would stay.
            if standing.holdup == Some(Holdup::Archives) && self.may_lack_a_secret().await? {
                return Err(Error::LabelUnchecked);
            }
        }
        Ok(standing)
    }

    /// The request with this label, and [how it stands](Self::await_standing).
    pub async fn await_sale(
        &self,
        label: &str,
        patience: Duration,
    ) -> Result<(PaymentRequest, Standing), Error> {
        let request = self.find(label).await?;
        Ok((request, self.await_standing(request.reference, patience).await?))
    }

    /// How a request stands once it is no longer open, or after `patience`. Its `returned` is as of some moment of this call. So
    /// the archives are not asked about a payment that is made during the call, and they are about any earlier one.
    pub async fn await_standing(&self, reference: Reference, patience: Duration) -> Result<Standing, Error> {
        let waiting = async {
            Ok::<_, Error>(match self.await_payment(reference).await? {
                Some(paid) => Waited::Paid(paid),
                None if self.known_state(reference).await? != RequestState::Open => Waited::Not,
                None => Waited::Ended(self.ask_for_outcome(reference).await?),
            })
        };
        let waited = if patience.is_zero() { None } else { timeout(patience, waiting).await.ok() };
        match waited.transpose()?.unwrap_or(Waited::Not) {
            Waited::Paid(standing) => Ok(standing),
            Waited::Ended(outcome) => Box::pin(self.standing_after(reference, outcome)).await,
            Waited::Not => match self.unasked(reference, None).await? {
                Some((_, standing)) => Ok(standing),
                None => Box::pin(self.standing(reference)).await,
            },
        }
    }

    /// Waits until a request is no longer open. Before its expiry, only a running till brings news of a payment. It returns that the
    /// request is open only if another has paid [its sale](Standing::sale), so that there is nothing to wait for.
    pub async fn outcome(&self, reference: Reference) -> Result<RequestState, Error> {
        match self.await_payment(reference).await? {
            Some(paid) => Ok(paid.state),
            None => self.ask_for_outcome(reference).await,
        }
    }

    /// Waits until the till in this process has caught up, so that sales need no question. It may never.
    pub async fn abreast(&self) {
        drop(self.hearing.attention.subscribe().wait_for(|it| *it == Attention::Abreast).await);
    }

    /// Waits for an ordinary sale's payment. It returns nothing as soon as the archives must be asked.
    async fn await_payment(&self, reference: Reference) -> Result<Option<Standing>, Error> {
        let (mut bell, asked_at, mut news) = (self.hearing.bell(&key(&reference)?), SystemClock.now(), None);
        loop {
            let expires_at = match self.unasked(reference, news).await? {
                Some((expires_at, Standing { state: RequestState::Open, .. })) => expires_at,
                ended => return Ok(ended.map(|it| it.1)),
            };
            // No bell rings if the clock is set, or the till is cut off.
            let taking = loop {
                let left = expires_at.since(SystemClock.now());
                if left.is_zero() || !self.hearing.is(Attention::Abreast) {
                    return Ok(None);
                }
                if let Ok(taking) = timeout(left.min(PROMISED), bell.rung()).await {
                    break taking;
                }
            };
            news = match taking {
                Some(it) if is_news(it.timestamp(), asked_at, SystemClock.now()) => Some(it.id()),
                Some(it) => Box::pin(self.is_kept(reference, it.id(), asked_at)).await?.then_some(it.id()),
                None => None,
            };
        }
    }

    /// Whether a survey since `asked_at` shows that nothing has gone back of a payment that has come late. After an outage all come
    /// late, and a search for each would keep the archives from catching up.
    async fn is_kept(&self, reference: Reference, id: PaymentId, asked_at: Timestamp) -> Result<bool, Error> {
        let Some(terms) = self.read(reference).await?.1.terms(id) else { return Ok(false) };
        Ok(self.surveyor.clear(&self.inquirer, id, &terms, asked_at).await.is_some())
    }

    /// A request's expiry and standing, if the archives could add nothing.
    async fn unasked(
        &self,
        reference: Reference,
        news: Option<PaymentId>,
    ) -> Result<Option<(Timestamp, Standing)>, Error> {
        let (is_abreast, (request, order)) =
            (self.hearing.is(Attention::Abreast), self.read(reference).await?);
        let Some(state) = order.unasked(&request, self.run, SystemClock.now(), news) else { return Ok(None) };
        let payments = order.payments_of(request.amount, Sight::Whole);
        let standing = Standing { state, sale: state, payments, returned: Some(Amount(0)), holdup: None };
        Ok((is_abreast && self.has_no_former_sale(&order).await?).then_some((request.expires_at, standing)))
    }

    /// Whether no payment that the till has taken has a reference which the order may have had in format 1.
    pub(super) async fn has_no_former_sale(&self, order: &Order) -> Result<bool, Error> {
        match order.former.as_ref().and_then(Order::key_of) {
            Some(key) => Ok(self.files.orders.read(&key).await? == Order::default()),
            None => Ok(true),
        }
    }
}

/// What a wait for a request came to.
enum Waited {
    Paid(Standing),
    Ended(RequestState),
    /// The request had ended before, or the time ran out.
    Not,
}
