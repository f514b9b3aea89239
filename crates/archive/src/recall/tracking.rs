//! Finding the payments that may have been confirmed before the start, and watching them until they are settled.

use std::cell::Cell;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::{join, join_all};
use tallyline_poll::is_majority;
use tallyline_protocol::{MAX_ISSUED_AHEAD, PaymentId, SecretKey, ServiceInfo, ValidatorSet};
use tokio::time::sleep;

use super::POLL;
use super::copying::{Copier, Report};
use super::deaths::{report_the_rest, review_open_bundles};
use super::forks::ForkCopier;
use super::open::{open_bundles, open_payments};
use crate::address::Address;
use crate::disk::{Search, account_tag, search_tag};
use crate::error::Result;
use crate::frontend::Frontend;
use crate::peer;
use crate::query::QueryContext;
use crate::store::Store;
use crate::unheard::Unheard;

/// Readiness waits this long, and as long again as the quorum took, for validators and archives that may be lying.
const PATIENCE: Duration = Duration::from_secs(3);

/// Another archive, and how the copying from it stands.
struct Source {
    info: ServiceInfo,
    /// Whether it may hold something that this archive has said, and forgotten.
    is_awaited: bool,
    /// Whether it has failed while a majority of the archives had been copied. It is still copied if it comes back.
    is_excused: Cell<bool>,
    report: Cell<Report>,
    forks: Cell<ValidatorSet>,
}

/// The sources for a new list. An added archive is awaited in place of a removed one that had not been copied, and until
/// this one is first ready, since it may have been added long before this one heard of it.
fn relist(sources: Vec<Source>, listed: Vec<ServiceInfo>, is_starting: bool) -> Vec<Source> {
    let lacks_one =
        sources.iter().any(|it| it.is_awaited && !it.report.get().is_copied && !listed.contains(&it.info));
    let source = |info| {
        let before = sources.iter().find(|it| it.info == info);
        let (was_awaited, is_excused, report, forks) = before
            .map(|it| (it.is_awaited, it.is_excused.clone(), it.report.clone(), it.forks.clone()))
            .unwrap_or_default();
        let is_awaited = was_awaited || lacks_one || is_starting;
        Source { info, is_awaited, is_excused, report, forks }
    };
    listed.into_iter().map(source).collect()
}

/// Returns once a quorum of the logs is level.
pub(crate) async fn until_quorum(store: &Store) {
    while !store.recall.read().has_quorum {
        sleep(POLL).await;
    }
}

/// Runs until the writer stops. It reads the disk, so it needs a thread of its own.
pub(crate) async fn run(frontend: Frontend, identity: SecretKey) -> Result<()> {
    let (store, began) = (&frontend.store, Instant::now());
    let others = peer::others(store, &identity);
    frontend.metrics.peers_not_copied.set(others.len() as i64);
    store.recall.write().unheard.copies = !others.is_empty();
    store.recall.write().may_lack_archives = true;
    until_quorum(store).await;
    let deadline = Instant::now() + began.elapsed() + PATIENCE;
    let Some((boundary, open)) = nearly_confirmed(&frontend).await? else { return Ok(()) };
    {
        let mut recall = store.recall.write();
        (recall.unheard.boundary, recall.unheard.archives) =
            (boundary, !others.is_empty() || store.has_unread());
        recall.deaths_horizon = Some(recall.unheard.issued_by);
    }
    let has_past = has_a_past(store, boundary)?;
    if !has_past {
        store.journal.end_refill()?;
    }
    let (frontend, identity, mut sources) = (&frontend, &identity, relist(Vec::new(), others, true));
    let copy_listed = async {
        let (mut listing, mut removed) = (store.listing.subscribe(), Vec::new());
        loop {
            let listed = peer::others(store, identity);
            removed.extend(sources.iter().map(|it| it.info.clone()));
            removed.retain(|info| listed.iter().all(|it| it.link_key != info.link_key));
            let may_answer = store.recall.read().may_answer;
            sources = relist(sources, listed, !may_answer || store.why_not_whole().is_some());
            let report = &Cell::default();
            let drains = removed.iter().map(|info| Copier { frontend, identity, info, report }.drain());
            let copiers = sources.iter().map(|Source { info, report, forks: copied, .. }| {
                join(
                    Copier { frontend, identity, info, report }.run(open.clone()),
                    ForkCopier { frontend, identity, info, copied }.run(),
                )
            });
            let copying = async {
                join(join_all(copiers), join_all(drains)).await;
                std::future::pending().await
            };
            tokio::select! {
                ended = watch(frontend, identity, open.clone(), &sources, has_past, began, deadline) => return ended,
                never = copying => return never,
                _ = listing.changed() => {}
            }
        }
    };
    tokio::select! {
        ended = copy_listed => ended,
        Err(error) = report_the_rest(frontend) => Err(error),
    }
}

/// Whether anything may have been stamped before the start. If not, the network is new, and no archive has anything to give.
fn has_a_past(store: &Store, boundary: Address) -> Result<bool> {
    let started = store.recall.read().unheard.issued_by - MAX_ISSUED_AHEAD;
    let first = store.index.tallies_in(Address(0)..boundary).next().transpose()?;
    Ok(first.is_some_and(|(_, tally)| tally.ballots().first().is_none_or(|it| it.timestamp <= started))
        || store.summary.read().horizon(store.network.quorum()).is_some())
}

/// Where the journal ends, and the payments before that which votes from elsewhere could confirm. `None` if the writer
/// has stopped.
async fn nearly_confirmed(frontend: &Frontend) -> Result<Option<(Address, Vec<PaymentId>)>> {
    let logs = frontend.store.recall.read().unheard.logs;
    let Some((boundary, bundles)) = open_bundles(frontend).await? else { return Ok(None) };
    let unheard = Unheard { logs, archives: true, boundary, ..Unheard::default() };
    let could_confirm =
        |context: &mut QueryContext, known: &_| Ok(unheard.could_confirm(context.quorum, known));
    Ok(Some((boundary, open_payments(&frontend.store, bundles, could_confirm).await?)))
}

async fn watch(
    frontend: &Frontend,
    identity: &SecretKey,
    mut open: Vec<PaymentId>,
    sources: &[Source],
    has_past: bool,
    started: Instant,
    deadline: Instant,
) -> Result<()> {
    let store = &frontend.store;
    loop {
        let (began, forkers) = (Instant::now(), store.summary.read().forkers());
        let report_of = |Source { report, forks, .. }: &Source| {
            let report = report.get();
            Report { is_copied: report.is_copied && (forkers - forks.get()).is_empty(), ..report }
        };
        excuse_a_failed_minority(store, sources, report_of);
        let reports = Vec::from_iter(sources.iter().filter(|it| it.is_awaited).map(report_of));
        // An excused archive counts here too, since it may have the receipt of one of the few payments that are still `open`.
        let may_lack_receipts = store.has_unread() || reports.iter().any(|report| !report.has_given_receipts);
        store.recall.write().unheard.archives = may_lack_receipts;
        update_horizons(store, &mut open)?;
        frontend.metrics.peers_not_copied.set(reports.iter().filter(|it| !it.is_copied).count() as i64);
        let needed = sources.iter().filter(|it| it.is_awaited && !it.is_excused.get());
        // Any archive may have the only copy of a receipt that this one has lost, and be the next to get a new disk. So no time-out
        // ends the wait. Its absence does only if it is excused, or if the network is new.
        let is_awaited = |source: &&Source| {
            let Report { has_given_receipts, has_failed, .. } = source.report.get();
            !has_given_receipts && (has_past || !open.is_empty() || !has_failed)
        };
        let awaited = Vec::from_iter(needed.clone().filter(is_awaited).map(|it| it.info.name.clone()));
        if awaited.is_empty() && !store.recall.read().awaited_archives.is_empty() {
            store.journal.sync()?;
        }
        store.recall.write().awaited_archives = awaited;
        // In this order, since the list is brought up to date before an asking counts as done.
        let (has_asked, has_heard) =
            (store.recall.read().has_asked_for_amendments, *frontend.knows_listing.borrow());
        let is_current = sources.iter().map(|it| &it.info).eq(&peer::others(store, identity));
        let (knows_sources, knows_all) = (has_asked && is_current, has_heard && is_current);
        if knows_all {
            store.recall.write().may_lack_archives = false;
        }
        let not_copied = needed.map(report_of).filter(|report| !report.is_copied);
        if knows_all && not_copied.clone().next().is_none() {
            store.journal.end_refill()?;
        }
        frontend.metrics.unrecalled_payments.set(open.len() as i64);
        let wait_ends = {
            let mut recall = store.recall.write();
            recall.unheard.copies = not_copied.clone().next().is_some();
            // Just after the start, a validator that is not connected may only be the last to be dialled.
            let logs = if began < started + PATIENCE { recall.unheard.logs } else { recall.arriving };
            let is_waiting =
                !open.is_empty() || !logs.is_empty() || not_copied.clone().any(|report| !report.has_failed);
            !recall.may_answer && knows_sources && (!is_waiting || began >= deadline)
        };
        // However many payments a cheat has left undecided, they get a tenth of a core.
        let rest = POLL.max(10 * began.elapsed());
        // Last of all, so that it covers the logs that readiness has waited for.
        if wait_ends {
            let Some(_) = review_open_bundles(frontend).await? else { return Ok(()) };
            store.recall.write().may_answer = true;
        }
        sleep(rest).await;
    }
}

fn excuse_a_failed_minority(store: &Store, sources: &[Source], report_of: impl Fn(&Source) -> Report) {
    let listed = store.listing.borrow().file().archives.len();
    let copied = sources.iter().filter(|it| report_of(it).is_copied).count();
    let is_listed = sources.len() < listed;
    if has_copied_enough(copied, listed, is_listed, store.journal.is_refilling()) {
        sources.iter().filter(|it| it.report.get().has_failed).for_each(|it| it.is_excused.set(true));
    }
}

/// A minority of the archives may be dead for good, and must keep no other from being ready or from answering in full. A listed archive
/// counts itself towards the majority. It cannot if it began on an empty disk or a backup, and must then have copied one archive of every majority.
fn has_copied_enough(copied: usize, listed: usize, is_listed: bool, is_empty: bool) -> bool {
    if is_listed && is_empty {
        !is_majority(listed - copied, listed)
    } else {
        is_majority(copied + usize::from(is_listed), listed)
    }
}

/// Drops the payments that are settled, and says which lists may lack the others.
fn update_horizons(store: &Store, open: &mut Vec<PaymentId>) -> Result<()> {
    let (mut context, mut horizons) = (QueryContext::new(store), HashMap::default());
    for id in std::mem::take(open) {
        let Some(known) = context.find(id)?.filter(|known| context.may_be_unlisted(known)) else { continue };
        let terms = known.payment.terms;
        let searches = Search::of(&terms).map(|search| search_tag(&search));
        // A cancel credits nobody, and may never end. Its bank's exceptions have a horizon for as long as any vote is unheard.
        let credited = (!terms.is_self_payment()).then_some(terms.payee.bank.0.into());
        for tag in searches.chain([account_tag(&terms.payee)]).chain(credited) {
            let horizon = horizons.entry(tag).or_insert(terms.issued_at);
            *horizon = terms.issued_at.max(*horizon);
        }
        open.push(id);
    }
    store.recall.write().horizons = horizons;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fourth of four may be the successor of a dead archive.
    #[test]
    fn an_empty_archive_must_copy_one_of_every_majority() {
        let needed = |listed, is_empty| (0..listed).find(|&it| has_copied_enough(it, listed, true, is_empty));
        assert_eq!([2, 3, 4, 5].map(|listed| needed(listed, false)), [1, 1, 2, 2].map(Some));
        assert_eq!([2, 3, 4, 5].map(|listed| needed(listed, true)), [1, 2, 2, 3].map(Some));
    }

    #[test]
    fn an_archive_that_is_first_heard_of_during_a_start_is_awaited() {
        let link_key = SecretKey::generate().public();
        let east = ServiceInfo { name: "east".into(), address: String::new(), http: String::new(), link_key };
        assert!(relist(Vec::new(), vec![east.clone()], true)[0].is_awaited);
        assert!(!relist(Vec::new(), vec![east], false)[0].is_awaited);
    }
}
