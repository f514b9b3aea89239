//! The routes that give an account's statement, or the whole bank's.

use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_api::text;
use tallyline_paperwork::dates;
use tallyline_paperwork::statement::{Camt053, Heading, Layout, Line, Spreadsheet};
use tallyline_protocol::{Account, PublicKey, Retry, Timestamp, wire};
use tallyline_service::{Clock, Problem, SystemClock};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout_at;
use utoipa::{IntoParams, ToSchema};

use super::events::{Payment, due_in};
use super::old_boundaries::without_orders;
use super::{Address, Api};
use crate::books::Fact;
use crate::feed::About;
use crate::statements::{Daybook, Extract, Shelf};
use crate::teller::{Refused, Request};
use crate::{Error, lines};

/// A period that has just ended is complete within about four seconds.
const USUAL_WAIT_S: u32 = 10;
const LINES_PER_PIECE: usize = 2048;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// The first day, such as `2027-01-01` in the bank's time zone, or the first moment, such as `2027-01-01T16:00:00Z` or
    /// microseconds since 1970. Without it, the statement has the whole history.
    from: Option<String>,
    /// The last day, or the first moment that is left out. Without it, now.
    to: Option<String>,
    /// By default, JSON.
    #[param(inline)]
    format: Option<Format>,
    /// For how many seconds to wait for the period to be complete: 10 unless told, and at most 60.
    #[param(format = "uint32", maximum = 4294967295u32)]
    wait_s: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    Json,
    Csv,
    #[serde(alias = "camt.053")]
    Camt053,
}

#[derive(Serialize, ToSchema)]
struct Statement {
    /// Null for the whole bank.
    #[schema(value_type = Option<String>)]
    account: Option<Account>,
    currency: String,
    #[schema(value_type = u64)]
    from: Timestamp,
    /// The first moment that is left out.
    #[schema(value_type = u64)]
    to: Timestamp,
    /// In minor units.
    opening_balance: String,
    /// That plus the `change` of every line.
    closing_balance: String,
    lines: Vec<StatementLine>,
}

#[derive(Serialize, ToSchema)]
struct StatementLine {
    /// The payment's `timestamp`, unless that would change a statement that has been given.
    #[schema(value_type = u64)]
    booked_at: Timestamp,
    /// Whose balance changes.
    #[schema(value_type = String)]
    account: Account,
    /// By how much, in minor units. Money out is negative.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    change: i128,
    #[serde(flatten)]
    payment: Payment,
}

/// Writes a [`Statement`].
#[derive(Default)]
struct Json {
    has_lines: bool,
}

/// The statement of all the customers' accounts together. A payment between two of them has two lines.
#[utoipa::path(
    get,
    path = "/v1/statement",
    params(Which),
    security(("operator" = [])),
    responses(
        (status = 200, description = "The statement",
            content((Statement = "application/json"), (String = "text/csv"), (String = "application/xml"))),
        (status = "default", description = "`malformed`, `unauthorized`, `out_of_scope`, `incomplete`, `other_journal`, `history_lost`, `catching_up` or `unreadable`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn of_bank(State(api): State<Arc<Api>>, Query(which): Query<Which>) -> Result<Response, Problem> {
    answer(api, None, which).await
}

/// One account's statement.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/statement",
    params(Address, Which),
    security(("operator" = [])),
    responses(
        (status = 200, description = "The statement",
            content((Statement = "application/json"), (String = "text/csv"), (String = "application/xml"))),
        (status = "default", description = "`malformed`, `unauthorized`, `out_of_scope`, `unknown_account`, `incomplete`, `other_journal`, `history_lost`, `catching_up` or `unreadable`",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub async fn of_account(
    State(api): State<Arc<Api>>,
    Path(account): Path<String>,
    Query(which): Query<Which>,
) -> Result<Response, Problem> {
    let key = api.key_of(&account)?;
    if api.bank.directory.standing(&key).is_none() {
        api.standing(api.knowledge(About::Orders).await?, key)?;
    }
    answer(api, Some(key), which).await
}

async fn answer(api: Arc<Api>, account: Option<PublicKey>, which: Which) -> Result<Response, Problem> {
    let period = which.period().map_err(lines::malformed)?;
    api.check_caught_up()?;
    api.check_never_skipped()?;
    wait_until_complete(&api, &period, which.wait_s.unwrap_or(USUAL_WAIT_S)).await?;
    let Range { start, end } = period;
    let in_doubt = api.shelf.in_doubt(&api, vec![start, end]).await?;
    if let Some(&time) = without_orders(&api, in_doubt).await?.first() {
        return Err(Refused::OtherLines(time).into());
    }
    let extract =
        api.shelf.read_within(&api, vec![start, end], move |it| it.extract(account, &(start..end))).await?;

    let (bank, network) = (api.bank.index, &api.bank.network);
    let name = Sha256::digest(wire::encode(&(network.id(), bank, account, &period)));
    let heading = Heading {
        id: format!("{:032x}", u128::from_be_bytes(*name.first_chunk().expect("a hash has 32 bytes"))),
        bank,
        bank_name: network.bank(bank).map(|bank| bank.name.clone()).unwrap_or_default(),
        account: account.map(|key| Account { bank, key }),
        currency: network.currency().clone(),
        period,
        opening: extract.opening,
        closing: extract.closing,
        written_at: SystemClock.now(),
    };
    let (content_type, layout): (_, Box<dyn Layout>) = match which.format {
        None | Some(Format::Json) => ("application/json", Box::<Json>::default()),
        Some(Format::Csv) => ("text/csv; charset=utf-8", Box::<Spreadsheet>::default()),
        Some(Format::Camt053) => ("application/xml", Box::new(Camt053)),
    };
    Ok(([(CONTENT_TYPE, content_type)], body(api, heading, extract, layout)).into_response())
}

fn incomplete(why: &str) -> Problem {
    let detail = format!("the period is not complete: {why}");
    Problem::new(StatusCode::CONFLICT, "incomplete", Retry::Later, detail)
}

async fn wait_until_complete(api: &Api, period: &Range<Timestamp>, wait_s: u32) -> Result<(), Problem> {
    let (due, mut coverage) = (due_in(wait_s), api.follower.coverage());
    if period.end.since(SystemClock.now()) > due.duration_since(tokio::time::Instant::now()) {
        let end = dates::iso(period.end);
        return Err(incomplete(&format!("it ends at {end}; leave out `to` for a statement up to now")));
    }
    _ = timeout_at(due, coverage.wait_for(|it| it.check(period).is_ok())).await;
    coverage.borrow().check(period).map_err(|why| incomplete(&why))
}

/// A piece is made only once the last has been taken, so a slow reader holds no thread. An error cuts the answer short.
fn body(api: Arc<Api>, heading: Heading, extract: Extract, mut layout: Box<dyn Layout>) -> Body {
    let beginning = layout.begin(&heading);
    let next = move |rest: Option<(Heading, Extract, Box<dyn Layout>)>| {
        let api = api.clone();
        async move {
            let Some((heading, mut extract, mut layout)) = rest else { return Ok(None) };
            let write = move || {
                Ok(Some(match &extract.read(LINES_PER_PIECE)?[..] {
                    [] => (layout.end(&heading), None),
                    lines => (layout.lines(&heading, lines), Some((heading, extract, layout))),
                }))
            };
            api.read_daybook(write).await
        }
    };
    let pieces = stream::try_unfold(Some((heading, extract, layout)), next);
    Body::from_stream(stream::iter([Ok::<_, Problem>(beginning)]).chain(pieces))
}

impl Which {
    fn period(&self) -> Result<Range<Timestamp>, String> {
        let start =
            self.from.as_deref().map_or(Ok(Timestamp::ZERO), |text| dates::span(text).map(|it| it.start))?;
        let end =
            self.to.as_deref().map_or(Ok(SystemClock.now()), |text| dates::span(text).map(|it| it.end))?;
        if start < end { Ok(start..end) } else { Err("`from` must come before `to`".to_owned()) }
    }
}

impl Shelf {
    /// Books all before `end`, unless that has been done. The work goes on if its caller leaves, for the next to find.
    async fn book(&self, api: &Api, end: Timestamp) -> Result<OwnedMutexGuard<Option<Daybook>>, Problem> {
        let mut shelved = self.daybook.clone().lock_owned().await;
        let mut needs = if shelved.is_some() { Vec::new() } else { vec![Fact::BookedUntil(end)] };
        loop {
            let complete_until = api.follower.coverage().borrow().complete_until();
            if matches!(needs[..], [Fact::BookedUntil(time)] if time > complete_until) {
                return Err(incomplete("the bank has not yet read the archives up to its last statement"));
            }
            // Do this even with nothing to add, since a caller that has left may have added what the daybook has yet to see.
            api.bank.with(move |writer| writer.take(needs)).await?;
            let journal = api.bank.journal().await?;
            let (bank, folder, shutdown) = (api.bank.clone(), self.folder.clone(), self.shutdown.clone());
            let work = move || {
                // Take the daybook off the shelf, so that after an error the next request opens it afresh.
                let mut daybook = shelved
                    .take()
                    .map_or_else(|| Daybook::open(&folder, bank.index, &journal, &shutdown), Ok)?;
                let left_out = bank.left_out.get().expect("the bank has opened");
                let is_old = |key: &_, id| {
                    bank.directory.standing(key).is_some_and(|it| it.paid_before.is_some())
                        && left_out.as_ref().is_none_or(|it| !it.contains(&(*key, id)))
                };
                daybook.catch_up(&journal, is_old, &shutdown)?;
                let daybook = shelved.insert(daybook);
                Ok((daybook.needs(end)?, shelved))
            };
            (needs, shelved) = api.read_daybook(work).await?;
            if needs.is_empty() {
                return Ok(shelved);
            }
        }
    }

    /// No statement has ended later than this.
    pub(super) async fn booked_until(&self, api: &Api) -> Result<Timestamp, Problem> {
        Ok(self.book(api, Timestamp::ZERO).await?.as_ref().expect("it has been opened").booked_until())
    }

    /// Those of these times, which ascend, that are [in doubt](Daybook::is_in_doubt).
    pub(super) async fn in_doubt(&self, api: &Api, times: Vec<Timestamp>) -> Result<Vec<Timestamp>, Problem> {
        let Some(&last) = times.last() else { return Ok(times) };
        let shelved = self.book(api, last).await?;
        let work = move || {
            let daybook = shelved.as_ref().expect("it has been opened");
            let doubted = |time| daybook.is_in_doubt(time).map(|it| it.then_some(time)).transpose();
            times.into_iter().filter_map(doubted).collect()
        };
        api.read_daybook(work).await
    }

    /// Reads the daybook, and returns that once each of these times, which ascend, has its order as a boundary.
    pub(super) async fn read_within<T: Send + 'static>(
        &self,
        api: &Api,
        times: Vec<Timestamp>,
        read: impl FnOnce(&Daybook) -> crate::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let shelved = self.book(api, *times.last().expect("there is a boundary")).await?;
        let treasury = Account::treasury(api.bank.index).key;
        let work = move || {
            let daybook = shelved.as_ref().expect("it has been opened");
            let order = |time| Ok((treasury, Request::Boundary(time, daybook.checksum(time)?)));
            let times = times.into_iter().filter(|&time| time > Timestamp::ZERO);
            Ok((read(daybook)?, times.map(order).collect::<crate::Result<_>>()?))
        };
        let (extract, boundaries) = api.read_daybook(work).await?;
        api.bank.order(boundaries).await?.into_iter().try_for_each(|answer| answer.map(drop))?;
        Ok(extract)
    }
}

impl Api {
    /// [`Self::aside`]. A daybook that turns out to be damaged is [discarded](Daybook::discard), and the next request makes another.
    async fn read_daybook<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> crate::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let how = match self.aside(|| Ok(work())).await? {
            Err(Error::DamagedBooks(how)) => how,
            outcome => return outcome.map_err(super::unreadable),
        };
        tracing::warn!(how, "the index of the statements is damaged");
        let mut shelved = self.shelf.daybook.clone().lock_owned().await;
        let (folder, shutdown) = (self.shelf.folder.clone(), self.shelf.shutdown.clone());
        let journal = self.bank.journal().await?;
        let delete = move || {
            *shelved = None;
            Daybook::discard(&folder, how, &journal, &shutdown)
        };
        self.aside(delete).await?;
        Err(Problem::unavailable("unreadable", "the index of the statements was damaged; ask again"))
    }
}

impl Layout for Json {
    fn begin(&mut self, heading: &Heading) -> Vec<u8> {
        let whole = serde_json::to_vec(&Statement {
            account: heading.account,
            currency: heading.currency.code.clone(),
            from: heading.period.start,
            to: heading.period.end,
            opening_balance: heading.opening.to_string(),
            closing_balance: heading.closing.to_string(),
            lines: Vec::new(),
        });
        whole.expect("it is JSON").strip_suffix(b"]}").expect("the lines come last").to_vec()
    }

    fn lines(&mut self, _: &Heading, lines: &[Line]) -> Vec<u8> {
        let mut piece = Vec::new();
        for line @ &Line { booked_at, payment, .. } in lines {
            piece.extend(if std::mem::replace(&mut self.has_lines, true) { &b",\n"[..] } else { b"\n" });
            let (account, change, payment) = (line.parties().0, line.change(), payment.into());
            serde_json::to_writer(&mut piece, &StatementLine { booked_at, account, change, payment })
                .expect("it is JSON");
        }
        piece
    }

    fn end(&mut self, _: &Heading) -> Vec<u8> {
        b"]}\n".to_vec()
    }
}
