//! Reading a till's takings in order, each with what it is to the till.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Weak;

use tallyline_protocol::{Amount, PaymentId, Terms, Timestamp};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::judging::Judgement;
use super::store::TillStore;
use super::{Disposition, Requests, held};
use crate::{Error, Mark, Paid};

/// How many takings are judged at once, since each old one costs a question to the archives.
const READ_AHEAD: u64 = 64;

type Judging = AbortOnDropHandle<Result<(Paid, Judgement), Error>>;

/// A payment received.
#[derive(Clone, Debug)]
pub struct Taking {
    /// Its place in this till, from zero.
    pub number: u64,
    /// Save this with whatever the payment bought, and open the till at it: then each payment is acted on exactly once,
    /// across crashes too, and an old copy of the till's folder is refused.
    pub mark: Mark,
    /// The payment and its verified receipt.
    pub paid: Paid,
    /// Whether it pays a request, or is to be paid back. If it is doubtful, [`Requests::disposition`] tells more later.
    pub disposition: Disposition,
    /// How much of it has gone back so far, or `None` if too few archives answered to tell.
    pub returned: Option<Amount>,
}

/// A place among the takings of a running [`super::Till`]. A till can have any number of them.
pub struct Takings {
    store: Weak<TillStore>,
    requests: Requests,
    /// How many takings are durable. It closes if the recorder fails.
    pub(super) count: watch::Receiver<u64>,
    mark: Mark,
    /// The takings from the mark on.
    ahead: VecDeque<Judging>,
}

impl Takings {
    pub(super) fn new(
        store: Weak<TillStore>,
        requests: Requests,
        count: watch::Receiver<u64>,
        from: Mark,
    ) -> Result<Self, Error> {
        let fits = |own: &Mark| from.digest.is_none() || *own == from;
        let mark = held(&store)?.mark(from.next)?.filter(fits).ok_or(Error::OtherTill(from))?;
        Ok(Self { store, requests, count, mark, ahead: VecDeque::new() })
    }

    /// The same till's takings after `from`.
    pub fn after(&self, from: impl Into<Mark>) -> Result<Self, Error> {
        Self::new(self.store.clone(), self.requests.clone(), self.count.clone(), from.into())
    }

    /// How many takings the till has that [`Self::next`] has yet to give.
    pub fn waiting(&self) -> u64 {
        self.count.borrow().saturating_sub(self.mark.next)
    }

    /// The next payment from someone else. One that was made before the till started is called a sale only once an archive
    /// has answered, since an old disk may have forgotten that it went back. Cancel-safe.
    pub async fn next(&mut self) -> Result<Taking, Error> {
        let number = self.mark.next;
        let count = *self.count.wait_for(|&count| count > number).await.map_err(|_| Error::TillStopped)?;
        for later in number + self.ahead.len() as u64..count.min(number + READ_AHEAD) {
            let (store, requests) = (self.store.clone(), self.requests.clone());
            self.ahead.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let paid = held(&store)?.taking(later)?.paid(requests.inquirer.network());
                requests
                    .judge_for_delivery(&paid, count - number > READ_AHEAD)
                    .await
                    .map(|judgement| (paid, judgement))
            })));
        }
        let judged = (&mut self.ahead[0]).await.unwrap_or(Err(Error::TillStopped));
        let (paid, Judgement { disposition, returned, .. }) = judged.inspect_err(|_| self.ahead.clear())?;
        self.ahead.pop_front();
        self.mark = self.mark.after(paid.confirmation.id());
        Ok(Taking { number, mark: self.mark, paid, disposition, returned })
    }

    /// Every taking that was issued in this period, wherever the mark is. It blocks.
    pub fn issued_in(&self, period: Range<Timestamp>) -> Result<Vec<(PaymentId, Terms)>, Error> {
        let (store, mut found) = (held(&self.store)?, Vec::new());
        for number in store.first_since(period.start)?..store.count() {
            let head = store.head(number)?;
            found.extend(
                period.contains(&head.payment.terms.issued_at).then_some((head.id, head.payment.terms)),
            );
        }
        Ok(found)
    }
}
