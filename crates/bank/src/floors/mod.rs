//! Surveying accounts and raising their floors. [`Floors`](crate::Floors) decides; this file does the I/O.

#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqwest::Client;
use tallyline_api::archive::{MAX_SURVEYED, Survey, Surveyed, SurveyedLine};
use tallyline_api::archives;
use tallyline_poll::{Answer, Coverage, Need};
use tallyline_protocol::{Offset, PublicKey, Range, ServiceInfo};
use tallyline_service::Monitor;
use tokio::time::sleep;

use crate::bank::Bank;
use crate::books::Fact;
use crate::error::Error;
use crate::floor_schedule::Raise;

/// The pause between two batches, unless more is due than one batch takes.
const BETWEEN_BATCHES: Duration = Duration::from_secs(1);
/// How long a survey may take, which bounds what liars can cost. The next survey goes on from where this one got.
const LONGEST_SURVEY: Duration = Duration::from_secs(5);

/// Runs until the bank's disk fails.
pub async fn run(bank: Arc<Bank>, http: Client, monitor: Monitor) -> Result<Infallible, Error> {
    let raised_floors = monitor.counter("bank_raised_floors", "Times that an account's floor was raised");
    loop {
        let (raised, surveyed) =
            (raise(&bank, bank.age()).await?, survey(&bank, &http, || bank.age()).await?);
        raised_floors.inc_by(raised as u64);
        if raised.max(surveyed) < MAX_SURVEYED {
            sleep(BETWEEN_BATCHES).await;
        }
    }
}

/// Raises some of the floors that are due, and says how many.
async fn raise(bank: &Bank, now: Duration) -> Result<usize, Error> {
    let due = Vec::from_iter(std::iter::from_fn(|| bank.floors.lock().poll_raise(now)).take(MAX_SURVEYED));
    bank.with(move |writer| {
        for &Raise { account, floor, had_a_dispute } in &due {
            writer.take([Fact::Floor(account, floor)])?;
            if had_a_dispute && writer.teller.books.standing(&account)?.floor == floor {
                writer.teller.carry_floor(account);
            }
        }
        Ok(due.len())
    })
    .await
}

/// Surveys some of the accounts that are due, and says how many.
async fn survey(bank: &Bank, http: &Client, now: impl Fn() -> Duration) -> Result<usize, Error> {
    let due = Vec::from_iter(std::iter::from_fn(|| bank.floors.lock().poll_survey(now())).take(MAX_SURVEYED));
    let lines = bank.with(|writer| {
        let line = |(key, points): (PublicKey, Range)| {
            let from = writer.teller.books.standing(&key)?.floor.max(points.start);
            Ok(SurveyedLine { key, from: from.0, until: points.end.0 })
        };
        due.into_iter().map(line).collect()
    });
    let network = bank.amendments.network();
    let (lines, archives): (Vec<_>, _) = (lines.await?, &network.file().archives);
    let mut left = vec![lines.clone(); archives.len()];
    let visits = archives.iter().zip(&mut left).map(|(archive, left)| ask(bank, http, archive, left));
    // Whatever the verdict, each line goes by how far a majority have got with it.
    _ = archives::ask(Need::ANY, visits, sleep(LONGEST_SURVEY)).await;
    let mut floors = bank.floors.lock();
    for (index, line) in lines.iter().enumerate() {
        let filed = left.iter().map(|left| Offset(left[index].from)).collect();
        floors.handle_survey(now(), line.key, Offset(line.from), filed);
    }
    Ok(lines.len())
}

/// Moves each line's start past the points for which an archive says that it holds proofs. It fails unless that is all of them.
async fn ask(
    bank: &Bank,
    http: &Client,
    archive: &ServiceInfo,
    lines: &mut [SurveyedLine],
) -> Result<Answer, ()> {
    let mut open = Vec::from_iter(lines.iter_mut());
    while !open.is_empty() {
        let survey = Survey { lines: open.iter().map(|line| **line).collect() };
        let request = http.post(format!("{}/v1/banks/{}/survey", archive.http, bank.index)).json(&survey);
        let Ok(Surveyed { lines: reached }) = bank.passes.call(request, LONGEST_SURVEY).await else { break };
        let mut reached = reached.into_iter();
        open.retain_mut(|line| reached.next().inspect(|it| line.from = it.to).is_some_and(|it| it.more));
    }
    lines.iter().all(|line| line.from >= line.until).then_some(Answer::Nothing(Coverage::ALL)).ok_or(())
}
