//! One open stream, from a delivery node or an archive: verifying its proofs, and fetching what it names and nobody has proved.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use futures_util::future::try_join_all;
use reqwest::Client;
use tallyline_api::delivery::{GRACE, MAX_WANTED, PATIENCE, Page, Pages, Source, StreamQuery};
use tallyline_protocol::{Parcel, ParcelError, PaymentId, random};
use tallyline_service::client::CallError;
use tokio::time::{Instant, sleep_until, timeout};

use super::roles::{Roles, Seat, State};
use super::{Heard, Shared};
use crate::lines::waits_for_others;

/// A stream is read no further while so many of its pages wait.
const MAX_WAITING_PAGES: usize = 256;

/// A stream that names a former lead is opened again after a time in this range, since all that lead's tills have just moved.
const RENEWED_AFTER: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(10);

/// How many requests an archive is sent at once, by a watch that lacks enough to fill them.
const ARCHIVE_FETCHES: usize = 4;

pub(super) struct Stream<'a> {
    shared: &'a Shared,
    seat: Seat,
    source: Source<'a>,
    /// Every payment before it has been yielded.
    cursor: &'a mut Option<String>,
    opened_at: Instant,
    state: State,
    pub has_answered: bool,
    /// What its last page said.
    pub has_more: bool,
    /// How many payments it has been the first to bring.
    brought: usize,
    /// Whether its last proofs failed only for a key that an amendment may bring. That is no lie.
    lacks_a_key: bool,
}

/// Why a stream was closed, if it did not fail.
pub(super) enum Ending {
    /// It must send proofs in place of ids, or the reverse, or hedge for another node.
    NewRole,
    /// An archive has no more for now. If it is not whole, it is busy or catching up.
    Read { is_whole: bool },
}

/// A page whose cursor has not been passed.
struct Waiting {
    /// When the payments that are still missing are fetched.
    due: Instant,
    /// All that the page names or proves.
    ids: Vec<PaymentId>,
    cursor: String,
    more: bool,
}

impl Waiting {
    /// Pages that are due together are fetched together.
    fn join(mut self, later: Self) -> Self {
        self.ids.extend(later.ids);
        Self { ids: self.ids, ..later }
    }
}

impl<'a> Stream<'a> {
    pub async fn new(shared: &'a Shared, seat: Seat, url: &'a str, cursor: &'a mut Option<String>) -> Self {
        let source = Source {
            http: shared.watcher.http.get().await,
            passes: &shared.watcher.passes,
            url,
            audience: shared.audience,
        };
        Self {
            shared,
            seat,
            source,
            cursor,
            opened_at: Instant::now(),
            state: State::Closed,
            has_answered: false,
            has_more: false,
            brought: 0,
            lacks_a_key: false,
        }
    }

    pub async fn follow(&mut self) -> Result<Ending, CallError> {
        let ending = self.read().await;
        match &ending {
            Ok(_) if self.has_answered => self.set_state(State::Closed),
            Ok(_) => {}
            Err(error) => {
                if self.lacks_a_key {
                    tracing::warn!(
                        server = self.source.url,
                        "a receipt names a key that the till has yet to learn"
                    );
                } else if matches!(error, CallError::Malformed(_)) {
                    tracing::warn!(server = self.source.url, %error, "a source of receipts lies");
                } else {
                    tracing::debug!(server = self.source.url, %error, "cannot follow a source of receipts");
                }
                self.cursor.take_if(|_| error.is_bad_request());
                // A node that gives up waiting for the archives ends a stream that has had only an empty page.
                let has_given_up =
                    matches!(error, CallError::Silent) && self.state == State::Open && self.brought == 0;
                let is_excused =
                    matches!(self.seat, Seat::Node(_)) && (has_given_up || waits_for_others(error));
                self.set_state(if is_excused { State::Waiting } else { State::Down });
            }
        }
        ending
    }

    async fn read(&mut self) -> Result<Ending, CallError> {
        let (seat, mut roles) = (self.seat, self.shared.roles.subscribe());
        let proves = roles.borrow().proves(seat);
        let hedged = roles.borrow().hedged_by(seat);
        let network = &self.shared.network;
        let lead = hedged.map(|rank| self.shared.audience.nodes(network)[rank].link_key.to_string());
        let mut pages = self.open(&StreamQuery { cursor: self.cursor.clone(), ids: !proves, lead }).await?;
        let (mut waiting, mut end, mut renew_at) = (VecDeque::<Waiting>::new(), None, None);
        loop {
            // Pages go on being read while one waits. Otherwise a lead that is a little late with each could be ever later.
            let now = Instant::now();
            let is_ripe = |page: &mut Waiting| page.due <= now || self.has_all(&page.ids);
            if let Some(page) = std::iter::from_fn(|| waiting.pop_front_if(is_ripe)).reduce(Waiting::join) {
                end = (!page.more || page.ids.is_empty()).then_some(Ending::Read { is_whole: !page.more });
                if self.pass(page).await?.is_break() {
                    return Ok(Ending::NewRole);
                }
            }
            let (must_prove, is_a_visit) = {
                let roles = roles.borrow_and_update();
                renew_at = (roles.hedged_by(seat) != hedged)
                    .then(|| renew_at.unwrap_or_else(|| now + random::within(RENEWED_AFTER)));
                (roles.proves(seat), matches!(seat, Seat::Archive(it) if !roles.holds(it)))
            };
            if must_prove != proves || renew_at.is_some_and(|at| at <= now) {
                return Ok(Ending::NewRole);
            }
            if let Some(end) = end.take_if(|_| is_a_visit) {
                return Ok(end);
            }
            let due = waiting.front().map(|page| page.due).or(renew_at);
            tokio::select! {
                page = pages.next(), if waiting.len() < MAX_WAITING_PAGES => {
                    waiting.push_back(pages.read_during(self.receive(page?)).await?);
                }
                () = async { sleep_until(due.unwrap_or(self.opened_at)).await }, if due.is_some() => {}
                _ = roles.changed() => {}
            }
        }
    }

    /// A node that is late is left for another. An archive counts as down meanwhile, but is waited for.
    async fn open(&mut self, query: &StreamQuery) -> Result<Pages, CallError> {
        let (source, shared) = (self.source, self.shared);
        if let Seat::Node(_) = self.seat {
            return source.open(query).await;
        }
        let open = |http: &Client| Source { http, ..source }.open_patiently(query);
        let mut opening = Box::pin(shared.watcher.lines.call_to_the_end(source.url, PATIENCE, open));
        if let Ok(opened) = timeout(PATIENCE, &mut opening).await {
            return opened;
        }
        self.set_state(State::Down);
        opening.await
    }

    async fn receive(
        &mut self,
        Page { parcels, mut ids, cursor, more, gap }: Page,
    ) -> Result<Waiting, CallError> {
        let due = Instant::now() + self.shared.roles.borrow().grace(self.seat);
        // What has come, and only waits for a core, is not fetched from another source as well.
        let turn = self.shared.fetching.try_lock();
        ids.extend(self.take(&parcels).await?);
        drop(turn);
        self.has_more = more;
        if !std::mem::replace(&mut self.has_answered, true) {
            self.set_state(State::Open);
        }
        if gap {
            self.shared.change(|roles| roles.handle_gap(self.seat));
        }
        Ok(Waiting { due, ids, cursor, more })
    }

    /// Fetches what is still missing of a page, and moves the cursor past it, unless the fetch breaks off.
    async fn pass(
        &mut self,
        Waiting { ids, cursor, more, .. }: Waiting,
    ) -> Result<ControlFlow<()>, CallError> {
        if !self.has_all(&ids) && Box::pin(self.fetch(&ids)).await?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if let Seat::Archive(index) = self.seat
            && !ids.is_empty()
        {
            self.shared.ids.lock().handle_listed(index, &ids, Instant::now());
            let (archive, cursor) = (self.source.url.to_owned(), cursor.clone());
            let _the_watch_is_gone = self.shared.heard.send(Heard::Cursor { archive, cursor }).await;
        }
        *self.cursor = Some(cursor);
        if !more && self.state != State::Level {
            self.set_state(State::Level);
        }
        Ok(ControlFlow::Continue(()))
    }

    /// It breaks off if this node takes the lead while more is missing. Its stream then brings the rest, where each fetch would take
    /// a new connection for half a megabyte, and a busy shop would fall ever further behind.
    async fn fetch(&mut self, mut ids: &[PaymentId]) -> Result<ControlFlow<()>, CallError> {
        let requests = if matches!(self.seat, Seat::Archive(_)) { ARCHIVE_FETCHES } else { 1 };
        let mut asked = Vec::new();
        loop {
            // A source that stalls in its turn holds up the others only this long.
            let _turn = timeout(GRACE, self.shared.fetching.lock()).await;
            let _room = self.shared.watcher.fetches.acquire().await;
            // A new till's pages name millions, so only the next few are looked at.
            let lacking = {
                let heard = self.shared.ids.lock();
                ids = &ids[ids.iter().take_while(|id| heard.contains(id)).count()..];
                Vec::from_iter(
                    ids.iter().copied().filter(|id| !heard.contains(id)).take(requests * MAX_WANTED),
                )
            };
            if lacking.is_empty() {
                return Ok(ControlFlow::Continue(()));
            }
            // The last fetch brought nothing, so stop. An archive has then taken its word back, and will name them again if they
            // are the account's. A delivery node has dropped them, or made them up.
            if lacking == asked {
                self.shared.change(|roles| roles.summons += u64::from(matches!(self.seat, Seat::Node(_))));
                return Ok(ControlFlow::Continue(()));
            }
            let (before, lead) = (self.brought, self.shared.roles.borrow().lead());
            let (source, seat, shared) = (self.source, self.seat, self.shared);
            let parcels = try_join_all(Vec::from_iter(
                lacking.chunks(MAX_WANTED).map(|ids| fetch(shared, seat, source, ids)),
            ))
            .await?;
            self.take(&Vec::from_iter(parcels.into_iter().flatten())).await?;
            asked = lacking;
            if self.brought > before && self.state == State::Level {
                self.shared.change(|roles| roles.handle_overtaking(self.seat, Instant::now()));
            }
            let has_taken_lead = lead != self.seat && self.shared.roles.borrow().lead() == self.seat;
            if has_taken_lead && matches!(self.seat, Seat::Node(_)) && !self.has_all(ids) {
                return Ok(ControlFlow::Break(()));
            }
        }
    }

    /// Verifies and yields the payments that are new. Returns the ids of all.
    async fn take(&mut self, parcels: &[Parcel]) -> Result<Vec<PaymentId>, CallError> {
        let (checker, mut ids, mut opened) = (&self.shared.watcher.checker, Vec::new(), Vec::new());
        for parcel in parcels {
            let mut parcel = parcel.open(&checker.network)?;
            parcel.retain(|_, payment| self.shared.audience.gets(&payment.terms));
            ids.extend(parcel.payments().map(|(id, _)| id));
            let heard = self.shared.ids.lock();
            parcel.retain(|id, _| !heard.contains(&id));
            opened.push(parcel);
        }
        let verified = checker.verify_all(opened).await;
        self.lacks_a_key = ParcelError::lacks_a_key(&verified);
        for mut parcel in verified? {
            // An id is noted and its payment queued in one step, so no other stream's cursor can get ahead of the payment.
            let Ok(place) = self.shared.heard.reserve().await else { return Err(CallError::Silent) };
            let (mut heard, now) = (self.shared.ids.lock(), Instant::now());
            parcel.retain(|id| heard.insert(id, now));
            let news = parcel.payments().len();
            if news > 0 {
                place.send(Heard::Payments(parcel));
            }
            drop(heard);
            if Roles::is_due_after(self.brought, news) {
                self.shared.change(Roles::handle_flood);
            }
            self.brought += news;
        }
        Ok(ids)
    }

    fn has_all(&self, ids: &[PaymentId]) -> bool {
        let heard = self.shared.ids.lock();
        ids.iter().all(|id| heard.contains(id))
    }

    fn set_state(&mut self, state: State) {
        self.state = state;
        self.shared.change(|roles| roles.handle_state(self.seat, state, self.opened_at));
    }
}

async fn fetch(
    shared: &Shared,
    seat: Seat,
    source: Source<'_>,
    ids: &[PaymentId],
) -> Result<Vec<Parcel>, CallError> {
    if let Seat::Node(_) = seat {
        return source.fetch(ids).await;
    }
    let fetch = |http: &Client| Source { http, ..source }.fetch_patiently(ids);
    // It has as long for its page as for its first byte.
    shared.watcher.lines.call(source.url, 2 * PATIENCE, fetch).await
}
