//! Timing a bank that has lost both disks.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tallyline_bank::Config;
use tallyline_service::{Clock, SystemClock};

use super::{BANK, Bench, READY_WITHIN, number_after};

#[derive(Debug, Serialize)]
pub struct Report {
    ready_s: f64,
    /// Until its disks have every file of its backup.
    whole_s: f64,
}

impl Bench {
    pub(super) async fn restore(&mut self, config: &Config) -> Result<Report> {
        // Wait for a backup of books that have been saved since the last credit, so that every size starts from the same point.
        let saved_at = SystemClock.now().0 / 1_000_000 + 12;
        if config.backup.is_some() {
            self.until_metric("tallyline_bank_backup_seconds ", |it| it > saved_at).await?;
        }
        self.processes.kill(BANK)?;
        [&config.data, &config.mirror].into_iter().try_for_each(std::fs::remove_dir_all)?;
        let began = Instant::now();
        self.processes.restart(BANK)?;
        self.processes.wait_ready(READY_WITHIN).await?;
        let ready_s = began.elapsed().as_secs_f64();
        if config.backup.is_some() {
            self.until_metric("tallyline_bank_restoring ", |it| it == 0).await?;
        }
        Ok(Report { ready_s, whole_s: began.elapsed().as_secs_f64() })
    }

    async fn until_metric(&self, name: &str, holds: impl Fn(u64) -> bool) -> Result<()> {
        let began = Instant::now();
        loop {
            let page = self.http.get(format!("{}/metrics", self.url)).send().await?.text().await?;
            if holds(number_after(&page, name)?) {
                return Ok(());
            }
            ensure!(began.elapsed() < READY_WITHIN, "the bank's {name}has not changed");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}
