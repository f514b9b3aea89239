//! Reading a till's takings in order, each with what it is to the till.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use tallyline_protocol::{Amount, PaymentId, Terms, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use super::judging::{Company, Judgement};
use super::store::TillStore;
use super::{Disposition, Order, Requests, held};
use crate::{Error, Mark, Paid};

/// How many takings one task judges, and how many such tasks run ahead of the caller.
const TOGETHER: u64 = 64;
const TASKS: usize = 4;
/// How many questions to the archives may be out at once. An old taking may need one.
const QUESTIONS: usize = 64;

/// A judgement that has waited so long for its reader is made again, since more may have gone back.
const SHELF_LIFE: Duration = Duration::from_secs(1);

/// It has the moment at which it was judged.
type Judged = Result<(Paid, Judgement, Instant), Error>;

/// A task that judges the takings up to `end`, and gives each as soon as it and those before it are judged.
struct Judging {
    end: u64,
    judged: mpsc::UnboundedReceiver<Box<Judged>>,
    _task: AbortOnDropHandle<()>,
}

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
    pub(super) store: Weak<TillStore>,
    pub(super) requests: Requests,
    /// How many takings are durable. It closes if the recorder fails.
    pub(super) count: watch::Receiver<u64>,
    mark: Mark,
    began_at: Timestamp,
    /// The takings below this number were saved by then, or have been judged once already.
    first_new: u64,
    /// The takings from the mark on.
    ahead: VecDeque<Judging>,
    questions: Arc<Semaphore>,
}

impl Takings {
    pub(super) fn new(
        store: Weak<TillStore>,
        requests: Requests,
        count: watch::Receiver<u64>,
        from: Mark,
    ) -> Result<Self, Error> {
        let mark = held(&store)?.mark(from.next)?.filter(|own| *own == from).ok_or(Error::OtherTill(from))?;
        let first_new = *count.borrow();
        Ok(Self {
            store,
            requests,
            count,
            mark,
            began_at: SystemClock.now(),
            first_new,
            ahead: VecDeque::new(),
            questions: Arc::new(Semaphore::new(QUESTIONS)),
        })
    }

    /// The same till's takings after `from`.
    pub fn after(&self, from: Mark) -> Result<Self, Error> {
        Self::new(self.store.clone(), self.requests.clone(), self.count.clone(), from)
    }

    /// The mark after the last taking so far.
    pub fn last_mark(&self) -> Result<Mark, Error> {
        Ok(held(&self.store)?.mark(*self.count.borrow())?.expect("it has so many takings"))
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
        while self.ahead.len() < TASKS {
            let first = self.ahead.back().map_or(number, |last| last.end);
            if first == count {
                break;
            }
            self.ahead.push_back(self.start_judging(first..count.min(first + TOGETHER)));
        }
        let (paid, Judgement { disposition, returned }) = loop {
            let judged = self.ahead[0].judged.recv().await.map_or(Err(Error::TillStopped), |it| *it);
            let (paid, judgement, judged_at) = judged.inspect_err(|_| self.ahead.clear())?;
            if judged_at.elapsed() < SHELF_LIFE {
                break (paid, judgement);
            }
            self.first_new = self.first_new.max(self.ahead[0].end);
            self.ahead[0] = self.start_judging(number..self.ahead[0].end);
        };
        self.ahead.pop_front_if(|first| first.end == number + 1);
        self.mark = self.mark.after(paid.confirmation.id());
        Ok(Taking { number, mark: self.mark, paid, disposition, returned })
    }

    fn start_judging(&self, numbers: Range<u64>) -> Judging {
        let (end, (sender, judged)) = (numbers.end, mpsc::unbounded_channel());
        let company = Company {
            began_at: self.began_at,
            has_waited: numbers.start < self.first_new.max(self.requests.hearing.first_live.load(Relaxed)),
            questions: self.questions.clone(),
        };
        let task = judge(self.store.clone(), self.requests.clone(), numbers, company, sender);
        Judging { end, judged, _task: AbortOnDropHandle::new(tokio::spawn(task)) }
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

async fn judge(
    store: Weak<TillStore>,
    requests: Requests,
    numbers: Range<u64>,
    company: Company,
    judged: mpsc::UnboundedSender<Box<Judged>>,
) {
    let takings = Vec::from_iter(numbers.map(|number| held(&store)?.taking(number)));
    let stems =
        Vec::from_iter(takings.iter().map(|it| Order::key_of(&it.as_ref().ok()?.payment().terms.reference)));
    // After a failure each order is read by itself, so that only its own taking fails.
    let mut orders = requests.files.orders.read_all(&stems).await.unwrap_or_default().into_iter();
    let (requests, company, mut judging) = (&requests, &company, FuturesOrdered::new());
    for taking in takings {
        let order = orders.next().flatten();
        judging.push_back(async move {
            let paid = taking?.paid(requests.inquirer.network());
            requests
                .judge_for_delivery(&paid, order, company)
                .await
                .map(|judgement| (paid, judgement, Instant::now()))
        });
    }
    while let Some(next) = judging.next().await {
        let _the_caller_has_left = judged.send(Box::new(next));
    }
}
