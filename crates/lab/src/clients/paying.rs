//! A process of phones. Each reads a request at a shop's counter and pays it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyline_protocol::{Account, Amount, Payment, PaymentId, PaymentRequest, Timestamp};
use tallyline_wallet::{Bill, Error, Fate};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::accounts::{Accounts, REQUESTS_AT_ONCE, aside};
use super::counter::{Counter, Made, Shown};
use super::ledger::{Ledger, persist};
use super::phones::Phones;
use super::script::{Funds, Sale, Script};
use crate::clock::{self, before};
use crate::scheme::{deposits, opening, room};
use crate::workload::scatter;

/// How long before it pays a phone is launched, if it is launched ahead.
pub const AHEAD: Duration = Duration::from_millis(500);
/// As many phones make their first payments at a time as pay in this much of the load. A first payment costs the bank and the archives
/// far more than a later one, so preparing at the load's own pace would be an overload.
const AT_ONCE_US: u64 = 50_000;
const LEAST_AT_ONCE: usize = 32;
const FIRST_PAYMENT: Amount = Amount(1);
const FIRST_PAYMENT_PATIENCE: Duration = Duration::from_secs(120);

/// All that a process's payments share.
pub struct Customers {
    phones: Phones,
    shops: Vec<Account>,
    accounts: Accounts,
    ledger: Arc<Mutex<Ledger>>,
    ahead_share: f64,
    /// The turns to make a first payment.
    turns: Semaphore,
}

impl Customers {
    /// Has every phone of the script funded and ready in `folder`.
    pub async fn prepare(
        script: &Script,
        folder: &Path,
        accounts: Accounts,
        ledger: Arc<Mutex<Ledger>>,
        ahead_share: f64,
    ) -> Result<Arc<Self>> {
        let phones =
            Phones::new(accounts.network.clone(), folder.to_owned(), script.phones.len(), room::open_files());
        let shops = script.shops.iter().map(|&number| accounts.signer.wallet(number).0).collect();
        let groups = accounts.by_bank((accounts.first_phone..).take(script.phones.len()));
        let length_us = script.sales.last().map_or(0, |it| it.at_us).max(AT_ONCE_US);
        let at_once = LEAST_AT_ONCE.max((script.sales.len() as u64 * AT_ONCE_US / length_us) as usize);
        // A group spends about as long waiting for its bank's orders as it does paying.
        let groups_at_once = REQUESTS_AT_ONCE.max(3 * at_once * groups.len() / script.phones.len().max(1));
        let customers =
            Arc::new(Self { phones, shops, accounts, ledger, ahead_share, turns: Semaphore::new(at_once) });
        let funds = Arc::<[Funds]>::from(&script.phones[..]);
        stream::iter(groups)
            .map(async |some| tokio::spawn(customers.clone().equip(some, funds.clone())).await?)
            .buffer_unordered(groups_at_once)
            .try_collect::<()>()
            .await?;
        Ok(customers)
    }

    /// Plays the customer of a sale that is `due` then. Call it at least [`AHEAD`] earlier.
    pub async fn play(self: Arc<Self>, counter: Arc<Counter<Made, Shown>>, sale: Sale, due: Timestamp) {
        let Some(phone) = sale.phone else { return };
        let (payee, amount) = (self.shops[sale.shop], Amount(sale.amount));
        let is_ahead = (scatter(scatter(sale.row)) as f64) < self.ahead_share * u64::MAX as f64;
        clock::sleep_until(if is_ahead { before(due, AHEAD) } else { due }).await;
        // The till shows even a plain bill, so that it expects the payment before that is made.
        let (reference, expires_at) = counter.hear(sale.row).await;
        let bill = match sale.is_requested {
            true => Bill::from(&PaymentRequest { payee, amount, reference, expires_at }),
            false => Bill::new(payee, amount, reference),
        };
        counter.say(sale.row, Box::pin(self.pay(phone, bill, due, is_ahead)).await);
    }

    /// Launches a phone, pays, and returns the payment unless it died.
    async fn pay(&self, phone: usize, bill: Bill, due: Timestamp, is_ahead: bool) -> Option<PaymentId> {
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
        persist(&self.ledger, attempt).await
    }

    /// Makes phones that have paid before: each makes one real payment, and so has whatever the product keeps from one launch to the
    /// next. Only then is the rest of its money deposited.
    async fn equip(self: Arc<Self>, some: Vec<(u64, Account)>, funds: Arc<[Funds]>) -> Result<()> {
        let (bank, phone) = (some[0].1.bank, |number: u64| (number - self.accounts.first_phone) as usize);
        let first = |(number, account): &(u64, Account)| {
            opening(account) + &deposits(account, "known", funds[phone(*number)].known + FIRST_PAYMENT.0)
        };
        self.accounts.banks.order(bank, some.iter().map(first).collect()).await?;
        let pay = |(number, account): (u64, Account)| {
            let (customers, phone, key) = (&self, phone(number), self.accounts.signer.wallet(number).1);
            let Funds { known, unknown } = funds[phone];
            async move {
                let _turn = customers.turns.acquire().await?;
                customers.phones.create(phone, account, key).await?;
                let attempt = || async {
                    let (mut launched, began) = (customers.phones.launch(phone).await?, Instant::now());
                    let bill = Bill::new(customers.accounts.supplier, FIRST_PAYMENT, aside(0));
                    let Fate::Paid(paid) = launched.pay(bill, |_, _| {}).await? else {
                        bail!("a first payment died")
                    };
                    launched.has_new_allowance(paid.receipt.payment());
                    launched.leave(began).await;
                    Ok(paid.receipt.payment().terms)
                };
                let terms =
                    timeout(FIRST_PAYMENT_PATIENCE, Box::pin(persist(&customers.ledger, attempt))).await;
                let mut ledger = customers.ledger.lock();
                let terms =
                    terms.with_context(|| format!("a phone cannot pay: {:?}", ledger.clients().errors))?;
                ledger.sold.deposits.deposit(&account, known + unknown + FIRST_PAYMENT.0);
                ledger.sold.deposits.transfer(&terms);
                ledger.prepared += 1;
                anyhow::Ok(())
            }
        };
        FuturesUnordered::from_iter(some.iter().copied().map(pay)).try_collect::<()>().await?;
        let rest =
            |(number, account): &(u64, Account)| deposits(account, "unknown", funds[phone(*number)].unknown);
        let rest = String::from_iter(some.iter().map(rest));
        if rest.is_empty() { Ok(()) } else { self.accounts.banks.order(bank, rest).await }
    }
}
