//! The operator's part: openings in bulk, freezes beside them, and counting the money.

use std::fmt::Write;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use tallyline_api::bank::{AccountState, Accounts};
use tallyline_service::client::{self, call};

use super::{Bench, READY_WITHIN, account};

const ACCOUNTS_PER_REQUEST: usize = 50_000;
const DEPOSIT: u128 = 5000;

impl Bench {
    /// Returns the sum of the deposits.
    pub async fn open_and_fund(&mut self, numbers: Range<u64>) -> Result<u128> {
        let (numbers, mut freezes, began) = (Vec::from_iter(numbers), Vec::new(), Instant::now());
        let open = async {
            for part in numbers.chunks(ACCOUNTS_PER_REQUEST) {
                let mut lines = String::new();
                for address in part.iter().map(|&number| account(number).to_string()) {
                    writeln!(lines, r#"{{"open":"{address}"}}"#)?;
                    writeln!(lines, r#"{{"deposit":"{address}","name":"first","amount":"{DEPOSIT}"}}"#)?;
                }
                let request = self.http.post(format!("{}/v1/orders", self.url)).bearer_auth(&self.token);
                let answer = client::open(request.body(lines)).await?.text().await?;
                ensure!(
                    answer == "{\"status\":200}\n".repeat(2 * part.len()),
                    "an order was not carried out"
                );
            }
            Ok(())
        };
        let freeze = async {
            loop {
                let url = format!("{}/v1/accounts/{}/frozen", self.url, account(freezes.len() as u64));
                let asked = Instant::now();
                call::<AccountState>(self.http.put(url).bearer_auth(&self.token), READY_WITHIN).await?;
                freezes.push(asked.elapsed().as_millis());
            }
        };
        tokio::select! { opened = open => opened, failed = freeze => failed }?;
        self.report.opened_and_funded = (numbers.len() as f64 / began.elapsed().as_secs_f64()) as u64;
        freezes.sort_unstable();
        // Count one more freeze, which was still under way.
        self.report.freezes = freezes.len() + 1;
        self.report.freeze_p50_ms = freezes.get(freezes.len() / 2).copied().unwrap_or_default();
        self.report.freeze_max_ms = freezes.pop().unwrap_or(began.elapsed().as_millis());
        Ok(numbers.len() as u128 * DEPOSIT)
    }

    /// The sum of every account's balance.
    pub async fn count_the_money(&self) -> Result<u128> {
        let (mut sum, mut after) = (0, None);
        loop {
            let request =
                self.http.get(format!("{}/v1/accounts?limit=10000", self.url)).query(&[("after", after)]);
            let page: Accounts = client::open(request.bearer_auth(&self.token)).await?.json().await?;
            sum += page.accounts.iter().filter_map(|it| it.balance).sum::<u128>();
            after = page.next;
            if after.is_none() {
                return Ok(sum);
            }
        }
    }
}
