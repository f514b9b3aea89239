//! The ends of the statements that an earlier release gave. Only the journal has them, so each gets its order now, once.
//!
//! It has only those that were later than all before them. One more order tells a restored bank that there may be others.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Account, Timestamp};
use tallyline_service::Problem;
use tokio::time::sleep;

use super::Api;
use crate::Result;
use crate::books::{Fact, Key, Rows};
use crate::bulk::AT_ONCE;
use crate::disk::Place;
use crate::teller::Request;
use crate::writer::Writer;

const DONE: &str = "boundaries ordered";
const ENTRIES_PER_TURN: u64 = 1024;
const PAUSE: Duration = Duration::from_millis(100);
/// Only its operator can mend a journal that cannot be read.
const PAUSE_IF_UNREADABLE: Duration = Duration::from_secs(600);

/// The ends that have yet to be recorded.
struct Ends {
    times: Vec<Timestamp>,
    /// Whether a record that the journal has lost may have had others.
    are_some_lost: bool,
}

/// Runs until the bank stops.
pub(super) async fn run(api: Arc<Api>) -> Result<Infallible> {
    if api.bank.with(|writer| writer.teller.books.rows().get(&Key::note(DONE))).await?.is_none() {
        let mut ends = None;
        while let Err(problem) = order(&api, &mut ends).await {
            sleep(if problem.code == "unreadable" { PAUSE_IF_UNREADABLE } else { PAUSE }).await;
        }
        api.bank.tell(|writer| {
            writer.teller.books.rows().set(Key::note(DONE), Some(&[1]));
            Ok(())
        })?;
    }
    std::future::pending().await
}

/// `ends` keeps those that are left, once the journal has been read.
async fn order(api: &Api, ends: &mut Option<Ends>) -> Result<(), Problem> {
    let Ends { times, are_some_lost } = match ends {
        Some(ends) => ends,
        None => ends.insert(in_the_journal(api).await?),
    };
    if *are_some_lost {
        api.check_caught_up()?;
        let until = api.shelf.booked_until(api).await?;
        if until > Timestamp::ZERO {
            give_notice(api, until).await?;
            times.push(until);
            times.dedup();
        }
        *are_some_lost = false;
    }
    while !times.is_empty() {
        api.check_caught_up()?;
        let rest = times.len().saturating_sub(AT_ONCE);
        let mut part = without_orders(api, times[rest..].to_vec()).await?;
        // The journal also has the ends that a restored bank has refused.
        let refused = api.shelf.in_doubt(api, part.clone()).await?;
        part.retain(|time| !refused.contains(time));
        if let Some(&until) = times.last().filter(|_| !part.is_empty()) {
            give_notice(api, until).await?;
            api.shelf.read_within(api, part, |_| Ok(())).await?;
            tracing::info!(left = rest, "recorded the ends of earlier statements");
        }
        times.truncate(rest);
    }
    Ok(())
}

/// Tells a restored bank that statements may have ended before `until` with no order.
async fn give_notice(api: &Api, until: Timestamp) -> Result<(), Problem> {
    let notice = (Account::treasury(api.bank.index).key, Request::Unrecorded(until));
    Ok(api.bank.order(vec![notice]).await?.into_iter().try_for_each(|answer| answer.map(drop))?)
}

/// Those of these times that have no order as a boundary.
pub(super) async fn without_orders(api: &Api, times: Vec<Timestamp>) -> Result<Vec<Timestamp>, Problem> {
    let look_up = |writer: &mut Writer| {
        let lacks = |time| writer.teller.books.boundary(time).map(|it| it.is_none().then_some(time));
        times.into_iter().filter_map(|time| lacks(time).transpose()).collect::<Result<Vec<_>>>()
    };
    Ok(api.bank.with(look_up).await?)
}

async fn in_the_journal(api: &Api) -> Result<Ends, Problem> {
    let (journal, mut place) = (Arc::new(api.bank.journal().await?), Place::default());
    let (mut times, mut are_some_lost) = (BTreeSet::new(), false);
    while !journal.ends_at(place) {
        let (journal, last) = (journal.clone(), place.entries + ENTRIES_PER_TURN);
        let read = move || {
            while !journal.ends_at(place) && place.entries < last {
                let facts = journal.read_unless_lost(place.entries)?;
                are_some_lost |= facts.is_none();
                for fact in facts.unwrap_or_default() {
                    if let Fact::BookedUntil(time @ Timestamp(1..)) = fact {
                        times.insert(time);
                    }
                }
                place.entries += 1;
            }
            Ok((place, times, are_some_lost))
        };
        (place, times, are_some_lost) = api.aside(read).await?;
    }
    Ok(Ends { times: Vec::from_iter(times), are_some_lost })
}
