//! A process of tills. It plays each sale from its request to the shop's books, and checks each answer that the shop gets.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyline_protocol::{Account, Amount, PaymentRequest, Reference, Timestamp};
use tallyline_wallet::{Disposition, POLL, RequestState, Standing};
use tokio::time::sleep;

use super::accounts::{Accounts, aside};
use super::counter::{Counter, Made, Shown};
use super::ledger::{Ledger, persist};
use super::script::{Sale, Script};
use super::shops::{Shop, Took};
use crate::clock;
use crate::workload::Kind;

/// The default of `wallet serve`.
const LIFETIME: Duration = Duration::from_secs(300);
/// That of a request which nobody pays. It is short, so that expiries fall within the load.
const SHORT_LIFETIME: Duration = Duration::from_secs(2);
/// How long a shop's program asks its till to wait for an outcome, before it asks again.
const WAIT: Duration = Duration::from_secs(60);
/// A shop spends its takings after one payment in so many.
const SPEND_ONE_IN: u64 = 100;
/// Tills have timers of up to a minute, which in life do not all run out together. So a process spends this long on opening each of its
/// tills, but no more than a minute on all.
const BETWEEN_TILLS: Duration = Duration::from_millis(100);
const TILLS_WITHIN: Duration = Duration::from_secs(60);

/// All that a process's sales share.
pub struct Street {
    shops: Vec<Arc<Shop>>,
    supplier: Account,
    ledger: Arc<Mutex<Ledger>>,
}

impl Street {
    /// Has every shop of the script open, with its till running in `folder`.
    pub async fn prepare(
        script: &Script,
        folder: &Path,
        accounts: Accounts,
        ledger: Arc<Mutex<Ledger>>,
    ) -> Result<Arc<Self>> {
        accounts.open(&script.shops).await?;
        let pause = BETWEEN_TILLS.min(TILLS_WITHIN / script.shops.len().max(1) as u32);
        let mut opening = Vec::new();
        for &number in &script.shops {
            let (home, wallet) = (folder.join(format!("shop-{number}")), accounts.signer.wallet(number));
            opening.push(tokio::spawn(Shop::open(home, accounts.network.clone(), wallet, ledger.clone())));
            sleep(pause).await;
        }
        let shops = stream::iter(opening).then(async |shop| shop.await?).try_collect().await?;
        Ok(Arc::new(Self { shops, supplier: accounts.supplier, ledger }))
    }

    /// Plays the shop of a sale that is `due` then. Call it [`LEAD`](super::LEAD) earlier.
    pub async fn play(self: Arc<Self>, counter: Arc<Counter<Shown, Made>>, sale: Sale, due: Timestamp) {
        let (shop, amount) = (&self.shops[sale.shop], Amount(sale.amount));
        if sale.phone.is_none() {
            return Box::pin(self.leave_unpaid(shop, sale)).await;
        }
        let label = Kind::Pay.label(sale.row);
        let (reference, expires_at) = if sale.is_requested {
            let request = self.open(shop, amount, &label, LIFETIME).await;
            (request.reference, request.expires_at)
        } else {
            (Reference::new(label.as_bytes()).expect("a label is short"), Timestamp::ZERO)
        };
        let took = shop.expect(reference);
        counter.say(sale.row, (reference, expires_at));
        let told = OptionFuture::from(sale.is_requested.then_some(self.outcome(shop, &label))).await;
        let paid = counter.hear(sale.row).await;
        let agrees = |standing: &Standing| match standing.state {
            RequestState::Paid => paid.is_some() && standing.payments.iter().map(|it| it.id).eq(paid),
            state => paid.is_none() && state == RequestState::Expired,
        };
        if let Some((Standing { state, .. }, _)) = told.as_ref().filter(|(it, _)| !agrees(it)) {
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
        let is_sure = returned.is_some() && taking.disposition == right;
        self.ledger.lock().handle_told(taking.paid.confirmation, due, told_at, (sale.is_requested, is_sure));
        if sale.row % SPEND_ONE_IN == 1 {
            Box::pin(self.spend(shop, received, due)).await;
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
        let (request, _) = persist(&self.ledger, || shop.requests.open_sale(amount, label, lifetime)).await;
        self.ledger.lock().clients().openings.record(began.elapsed());
        request
    }

    /// How a request ended, and when the till said so.
    async fn outcome(&self, shop: &Shop, label: &str) -> (Standing, Timestamp) {
        loop {
            let (_, standing) = persist(&self.ledger, || shop.requests.await_sale(label, WAIT)).await;
            if standing.state != RequestState::Open {
                return (standing, clock::now());
            }
        }
    }

    /// Waits until the bank has credited all that a shop has `received`, the last of which was `due` then, and pays it to the supplier.
    async fn spend(&self, shop: &Arc<Shop>, received: u64, due: Timestamp) {
        let Some(mut spent) = shop.spent.try_lock().ok().filter(|spent| **spent < received) else { return };
        self.ledger.lock().sold.spent.begun += 1;
        let (wallet, amount) =
            (persist(&self.ledger, || shop.clone().wallet()).await, Amount(received - *spent));
        while wallet.ask_bank().await.is_err() || wallet.balance().spendable < amount {
            sleep(POLL).await;
        }
        let wait = clock::now().since(due);
        self.ledger.lock().sold.spent.waits.entry(clock::second_of(due)).or_default().record(wait);
        let began = Instant::now();
        let paid = persist(&self.ledger, || wallet.pay(self.supplier, amount, aside(received))).await;
        *spent = received;
        self.ledger.lock().handle_spent(&paid.receipt.payment().terms);
        wallet.linger(began).await;
        wallet.close().await;
    }
}
