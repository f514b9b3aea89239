//! One sale from its request to the shop's books, with a check of each answer that the payer and the shop get.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tallyline_protocol::{Account, Amount, Payment, PaymentId, PaymentRequest, Reference, Timestamp};
use tallyline_wallet::{Bill, Disposition, Error, Fate, POLL, RequestState, Standing};
use tokio::time::sleep;

use super::ledger::Ledger;
use super::phones::Phones;
use super::script::Sale;
use super::shops::{Shop, Took};
use crate::clock::{self, before};
use crate::workload::{Kind, ONWARD, scatter};

/// The default of `wallet serve`.
const LIFETIME: Duration = Duration::from_secs(300);
/// That of a request which nobody pays. It is short, so that expiries fall within the load.
const SHORT_LIFETIME: Duration = Duration::from_secs(2);
/// How long a shop's program asks its till to wait for an outcome, before it asks again.
const WAIT: Duration = Duration::from_secs(60);
/// How long before it pays a phone is launched, if it is launched ahead.
const AHEAD: Duration = Duration::from_millis(500);
/// After an error, a customer or a shop tries the same again this much later.
const AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A shop spends its takings after one payment in so many.
const SPEND_ONE_IN: u64 = 100;

/// All that a process's sales share.
pub struct Stage {
    pub phones: Phones,
    pub shops: Vec<Arc<Shop>>,
    /// The account that shops spend their takings with.
    pub supplier: Account,
    pub ledger: Arc<Mutex<Ledger>>,
    pub ahead_share: f64,
}

impl Stage {
    /// Plays a sale that is `due` then. Call it [`LEAD`](super::LEAD) earlier.
    pub async fn play(self: Arc<Self>, sale: Sale, due: Timestamp) {
        let (shop, amount) = (&self.shops[sale.shop], Amount(sale.amount));
        let Some(phone) = sale.phone else { return self.leave_unpaid(shop, sale).await };
        let label = Kind::Pay.label(sale.row);
        let bill = match sale.is_requested {
            true => Bill::from(&self.open(shop, amount, &label, LIFETIME).await),
            false => {
                Bill::new(shop.account, amount, Reference::new(label.as_bytes()).expect("a label is short"))
            }
        };
        let took = shop.expect(bill.reference);
        let told = OptionFuture::from(sale.is_requested.then_some(self.outcome(shop, &label)));
        let is_ahead = (scatter(scatter(sale.row)) as f64) < self.ahead_share * u64::MAX as f64;
        let (paid, told) = tokio::join!(self.pay(phone, bill, due, is_ahead), told);
        let agrees = |state| match state {
            RequestState::Paid(named) => paid.is_some() && named.is_none_or(|named| Some(named) == paid),
            state => paid.is_none() && state == RequestState::Expired,
        };
        if let Some((Standing { state, .. }, _)) = told.filter(|(it, _)| !agrees(it.state)) {
            return self
                .ledger
                .lock()
                .handle_wrong(format!("{paid:?} paid the sale {label}, and its till says {state:?}"));
        }
        let Some(id) = paid else { return };
        let Ok(Took { taking, at, received }) = took.await else { return };
        let (returned, told_at) =
            told.map_or((taking.returned, at), |(standing, at)| (standing.returned, at));
        let right = if sale.is_requested { Disposition::Paid } else { Disposition::Unrequested };
        let is_right = [right, Disposition::Doubtful].contains(&taking.disposition)
            && [returned, taking.returned].iter().flatten().all(|it| *it == Amount(0))
            && taking.paid.confirmation.id() == id;
        if !is_right {
            let what =
                format!("{id} is {:?} to its till, and {returned:?} has gone back", taking.disposition);
            return self.ledger.lock().handle_wrong(what);
        }
        let is_sure = returned.is_some()
            && taking.disposition == right
            && told.is_none_or(|(it, _)| it.payment().is_some());
        self.ledger.lock().handle_told(taking.paid.confirmation, due, told_at, (sale.is_requested, is_sure));
        if sale.row % SPEND_ONE_IN == 1 {
            self.spend(shop, received, due).await;
        }
    }

    async fn leave_unpaid(&self, shop: &Shop, sale: Sale) {
        let label = format!("unpaid-{}", sale.row);
        let request = self.open(shop, Amount(sale.amount), &label, SHORT_LIFETIME).await;
        match self.outcome(shop, &label).await {
            (Standing { state: RequestState::Expired, .. }, at) if at + POLL >= request.expires_at => {
                self.ledger.lock().clients().expiries.record(at.since(request.expires_at));
            }
            (Standing { state, .. }, at) => {
                let what = format!(
                    "nobody paid {label}, which expires at {:?}, and at {at:?} it is {state:?}",
                    request.expires_at
                );
                self.ledger.lock().handle_wrong(what);
            }
        }
    }

    async fn open(&self, shop: &Shop, amount: Amount, label: &str, lifetime: Duration) -> PaymentRequest {
        let began = Instant::now();
        let (request, _) = self.persist(|| shop.requests.open_sale(amount, label, lifetime)).await;
        self.ledger.lock().clients().openings.record(began.elapsed());
        request
    }

    /// How a request ended, and when the till said so.
    async fn outcome(&self, shop: &Shop, label: &str) -> (Standing, Timestamp) {
        loop {
            let (_, standing) = self.persist(|| shop.requests.await_sale(label, WAIT)).await;
            if standing.state != RequestState::Open {
                return (standing, clock::now());
            }
        }
    }

    /// Launches a phone, pays, and returns the payment unless it died.
    async fn pay(&self, phone: usize, bill: Bill, due: Timestamp, is_ahead: bool) -> Option<PaymentId> {
        clock::sleep_until(if is_ahead { before(due, AHEAD) } else { due }).await;
        let sent = Mutex::new(Vec::new());
        let note = |id, payment: &Payment| {
            if !sent.lock().contains(&id) {
                sent.lock().push(id);
                self.ledger.lock().handle_signed(phone, id, &payment.terms);
            }
        };
        let attempt = || async {
            let mut launched = self.phones.launch(phone).await?;
            if is_ahead {
                clock::sleep_until(due).await;
            }
            let (began, lateness) = (Instant::now(), clock::now().since(due));
            let fate = launched.pay(bill, note).await?;
            let (at, network) = (clock::now(), launched.wallet.network());
            let payment = match &fate {
                Fate::Paid(paid) => *paid.receipt.payment(),
                Fate::Dead(proof) => proof.payment,
            };
            let id = payment.id(network);
            note(id, &payment);
            let replaced = Vec::from_iter(sent.lock().iter().copied().filter(|&it| it != id));
            for earlier in replaced {
                let fate = launched.wallet.fate(earlier).await?;
                self.ledger.lock().record_proof(network, earlier, &fate, at);
            }
            let has_new_allowance = launched.has_new_allowance(&payment);
            {
                let mut ledger = self.ledger.lock();
                ledger.record_proof(launched.wallet.network(), id, &fate, at);
                ledger.handle_ended(&fate, due, at, (is_ahead, has_new_allowance));
                ledger.paid.lateness.record(lateness);
            }
            launched.leave(began).await;
            Ok::<_, Error>(matches!(fate, Fate::Paid(_)).then_some(id))
        };
        self.persist(attempt).await
    }

    /// Waits until the bank has credited all that a shop has `received`, the last of which was `due` then, and pays it to the supplier.
    async fn spend(&self, shop: &Arc<Shop>, received: u64, due: Timestamp) {
        let Some(mut spent) = shop.spent.try_lock().ok().filter(|spent| **spent < received) else { return };
        self.ledger.lock().sold.spent.begun += 1;
        let (wallet, amount) = (self.persist(|| shop.clone().wallet()).await, Amount(received - *spent));
        while wallet.ask_bank().await.is_err() || wallet.balance().spendable < amount {
            sleep(POLL).await;
        }
        let wait = clock::now().since(due);
        self.ledger.lock().sold.spent.waits.entry(clock::second_of(due)).or_default().record(wait);
        let began = Instant::now();
        let paid = self.persist(|| wallet.pay(self.supplier, amount, aside(received))).await;
        *spent = received;
        self.ledger.lock().handle_spent(&paid.receipt.payment().terms);
        wallet.linger(began).await;
        wallet.close().await;
    }

    /// Tries until it succeeds, and counts the errors.
    pub async fn persist<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => self.ledger.lock().handle_error(&error),
            }
            sleep(AGAIN_AFTER).await;
        }
    }
}

/// The reference of a payment that is no part of the load. Bills with the same reference are paid only once, so each has a `number`.
pub fn aside(number: u64) -> Reference {
    Reference::new(&[ONWARD, format!("-{number}").as_bytes()].concat()).expect("a word and a number fit")
}
