//! The customers' part: payments from another bank, and requests for allowances.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rayon::prelude::*;
use tallyline_devnet::Role;
use tallyline_protocol::{Account, Allowance, BankIndex, Offset, Payment, Run, SecretKey, Terms, random};
use tallyline_wallet::{Courier, Delivery, Outcome, Route};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use super::{BANK, Bench, account, number_after};
use crate::clock;
use crate::nodes::meter;

const CONNECTIONS: usize = 64;
const PAYMENTS_PER_PAYER: u64 = 500;
const IN_FLIGHT: usize = 16_000;
const ALLOWANCES_FOR: Duration = Duration::from_secs(5);

impl Bench {
    pub async fn give_allowances(&mut self, accounts: Range<u64>) -> Result<()> {
        let cpu_us = || meter::read(self.pid()?).map(|it| it.cpu_us).context("the bank has stopped");
        let (before, (askers, given)) = (cpu_us()?, self.ask_for_allowances(accounts));
        tokio::time::sleep(ALLOWANCES_FOR).await;
        let given = stop(askers, &given)?;
        self.report.cpu_us_per_allowance = (cpu_us()? - before) as f64 / given as f64;
        self.report.allowances = given / ALLOWANCES_FOR.as_secs();
        Ok(())
    }

    /// Each payment is of one unit. Returns their sum.
    pub async fn credit(&mut self, accounts: Range<u64>, count: u64, as_backlog: bool) -> Result<u128> {
        let mut payments = self.sign(accounts.clone(), count)?;
        let count = payments.len() as u64;
        if as_backlog {
            self.processes.pause(BANK)?;
            self.pay(std::mem::take(&mut payments)).await?;
            self.processes.resume(BANK)?;
        }
        let (began, (askers, given)) = (Instant::now(), self.ask_for_allowances(accounts));
        self.pay(payments).await?;
        let paid = Instant::now();
        let metrics = async || self.http.get(format!("{}/metrics", self.url)).send().await?.text().await;
        while number_after(&metrics().await?, "tallyline_bank_credited_payments_total")? < count {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let rate = |count| (count as f64 / began.elapsed().as_secs_f64()) as u64;
        (self.report.credits, self.report.allowances_beside_credits) =
            (rate(count), rate(stop(askers, &given)?));
        self.report.credit_lag_ms = paid.elapsed().as_millis();
        Ok(count.into())
    }

    /// Half of the payments go to a thousand shops, and the others to any account.
    fn sign(&self, accounts: Range<u64>, count: u64) -> Result<Vec<Payment>> {
        let (network, bank_key) =
            (self.devnet.network().clone(), self.devnet.keys(Role::Bank.node(1))?.signing);
        let run = |_| {
            let (key, mut dice) = (SecretKey::generate(), random::generator());
            let payer = Account { bank: BankIndex(1), key: key.public() };
            let allowance = Allowance::issue(&network, &bank_key, &payer, Offset(PAYMENTS_PER_PAYER));
            Vec::from_iter((0..PAYMENTS_PER_PAYER).map(|offset| {
                let end =
                    if offset % 2 == 0 { accounts.end.min(accounts.start + 1000) } else { accounts.end };
                let payee = account(dice.random_range(accounts.start..end));
                let range = tallyline_protocol::Range { start: Offset(offset), end: Offset(offset + 1) };
                let terms = Terms::new(&network, payer, payee, range, clock::now(), allowance);
                Terms { known: Offset(0), run: Some(Run([1; 16])), ..terms }.sign(&network, &key)
            }))
        };
        Ok((0..count.div_ceil(PAYMENTS_PER_PAYER)).into_par_iter().flat_map_iter(run).collect())
    }

    async fn pay(&self, payments: Vec<Payment>) -> Result<()> {
        let network = self.devnet.network();
        let (courier, mut deliveries) =
            Courier::start(network.clone(), Route::gateways(network), Default::default());
        let (mut sent, mut confirmed) = (0, 0);
        while confirmed < payments.len() {
            let end = payments.len().min(confirmed + IN_FLIGHT);
            courier
                .submit(payments[std::mem::replace(&mut sent, end)..end].iter().copied().map(Into::into))?;
            for Delivery { outcome, .. } in deliveries.next().await.context("the courier has stopped")? {
                let is_confirmed = matches!(outcome, Outcome::Confirmed(_));
                ensure!(is_confirmed || !outcome.is_final(), "a payment ended as {outcome:?}");
                confirmed += usize::from(is_confirmed);
            }
        }
        Ok(())
    }

    /// Each connection asks for one random account's allowance after another.
    fn ask_for_allowances(&self, accounts: Range<u64>) -> (JoinSet<Result<()>>, Arc<AtomicU64>) {
        let (mut askers, given) = (JoinSet::new(), Arc::new(AtomicU64::new(0)));
        for _ in 0..CONNECTIONS {
            let (address, accounts, given) =
                (self.url.replace("http://", ""), accounts.clone(), given.clone());
            askers.spawn(async move {
                let (mut socket, mut dice, mut answer) =
                    (TcpStream::connect(address).await?, random::generator(), Vec::new());
                loop {
                    let account = account(dice.random_range(accounts.clone()));
                    socket
                        .write_all(
                            format!("GET /v1/accounts/{account} HTTP/1.1\r\nhost: bank\r\n\r\n").as_bytes(),
                        )
                        .await?;
                    answer.clear();
                    while !answer.ends_with(b"}") {
                        ensure!(socket.read_buf(&mut answer).await? > 0, "the bank has hung up");
                    }
                    ensure!(answer.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&answer));
                    given.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        (askers, given)
    }
}

fn stop(mut askers: JoinSet<Result<()>>, given: &AtomicU64) -> Result<u64> {
    askers.try_join_next().transpose()?.transpose()?;
    Ok(given.load(Ordering::Relaxed))
}
