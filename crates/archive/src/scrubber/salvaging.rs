//! Deciding that a running archive salvages its journal by itself.
//!
//! No other archive has the very bytes of an outcome or a posted receipt. A salvage works out the one and copies the other again, but
//! answers nothing meanwhile, and would wait for ever for a bundle or a record that nobody gives. So it is begun only when the
//! damage that is left is no read error and holds up no log, the disk has room, and every other archive is up, can give its receipts, and is not behind.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Seal, Sequence, ServiceInfo};
use tokio::time::sleep;

use super::{POLL, Scrubber};
use crate::address::Address;
use crate::error::Result;
use crate::peer::{self, Peer, wrong_answer};
use crate::store::Store;

/// Each archive waits so much longer than the one before it, and so sees whether that has begun a salvage of its own.
const STAGGER: Duration = Duration::from_secs(5);

/// Returns once another pass could read something of a damaged journal that the last could not.
pub(crate) async fn until_more_can_be_read(store: &Store) {
    let journals = store.partly_read.lock().clone();
    let places =
        Vec::from_iter(journals.iter().flat_map(|it| it.unread().into_iter().map(move |at| (it, at))));
    loop {
        sleep(2 * POLL).await;
        for &(journal, at) in &places {
            let began = Instant::now();
            if journal.read_if_whole(at).is_ok() {
                return;
            }
            // A read that fails may take seconds.
            sleep(10 * began.elapsed()).await;
        }
    }
}

impl Scrubber<'_> {
    /// Fails if some of the known damage is a read error, which may pass.
    pub(super) fn check_damage_is_readable(&self) -> Result<()> {
        let stretches = self.damage().stretches();
        stretches.into_iter().try_for_each(|(from, to)| self.store.journal.check_readable(from..to))
    }

    /// The only archive of a network never returns from this. It has no copy to lose, and nobody would answer in its place.
    pub(super) async fn until_a_salvage_is_safe(&self) {
        let place = self.store.listing.borrow().archive_index(&self.identity.public()).unwrap_or(0);
        loop {
            let heads = self.store.summary.read().heads();
            self.rest(2 * POLL).await;
            if self.is_salvage_safe(&heads).await {
                self.rest(STAGGER * place as u32).await;
                if self.is_salvage_safe(&heads).await {
                    return;
                }
            }
        }
    }

    async fn is_salvage_safe(&self, heads: &[Option<Seal>]) -> bool {
        let stretches = self.damage().stretches();
        let has_imports = |&(from, to): &(Address, Address)| {
            self.store.index.imported.walk([from.0]..=[to.0 - 1]).next().is_some()
        };
        !stretches.is_empty()
            && self.store.journal.damaged_but_stored().is_empty()
            && !peer::others(self.store, self.identity).is_empty()
            && self.store.journal.has_room_for_a_copy().unwrap_or(false)
            && self.holds_up_no_log(&stretches).await.unwrap_or(false)
            && self.check_damage_is_readable().is_ok()
            && self.others_hold(heads, stretches.iter().any(has_imports)).await
            && self.damage().stretches() == stretches
    }

    /// Whether some entry is still damaged, and a salvage could copy every log past it.
    async fn holds_up_no_log(&self, stretches: &[(Address, Address)]) -> Result<bool> {
        if self.wanted().await?.iter().any(|wanted| self.after(wanted.address).is_none()) {
            return Ok(false);
        }
        let store = self.store;
        for &(from, to) in stretches {
            // The search for its end may still be going on.
            if self.after(to).is_none() {
                return Ok(false);
            }
            for (validator, _) in store.network.validators() {
                let mut next = store.first_at(validator, Sequence(0), from)?;
                while let Some((sequence, at)) = next {
                    // After damage, a salvage takes only a record that names the one before it.
                    if let Some(before) = sequence.0.checked_sub(1) {
                        let [before, record] =
                            [Sequence(before), sequence].map(|it| store.records(validator, it, 1));
                        let hash = before?.pop().map(|it| it.seal.header.hash(&store.network));
                        if hash != record?.pop().map(|it| it.seal.header.previous) {
                            return Ok(false);
                        }
                    }
                    next = store.index.record_from(validator, sequence.next())?.filter(|_| at < to);
                    self.pace().await;
                }
            }
        }
        Ok(stretches.iter().any(|&(from, to)| !self.is_whole(from..to)))
    }

    /// Whether every other archive answers, has each log up to these heads and, if that matters, can list all that it has imported.
    pub(super) async fn others_hold(&self, heads: &[Option<Seal>], imports: bool) -> bool {
        let others = peer::others(self.store, self.identity);
        let answers = join_all(others.iter().map(|info| self.holds(info, heads, imports))).await;
        answers.into_iter().all(|holds| holds.unwrap_or(false))
    }

    async fn holds(
        &self,
        info: &ServiceInfo,
        heads: &[Option<Seal>],
        imports: bool,
    ) -> tallyline_link::Result<bool> {
        let mut peer = Peer::connect(info, self.identity).await?;
        let FromArchive::Heads(theirs) = peer.ask(&ToArchive::Heads).await? else {
            return Err(wrong_answer());
        };
        let mut from = imports.then(String::new);
        while let Some(asked) = from {
            let FromArchive::Imported { cursor, .. } = peer.ask(&ToArchive::Imported(asked.clone())).await?
            else {
                return Err(wrong_answer());
            };
            from = (cursor != asked).then_some(cursor);
            self.pace().await;
        }
        let number = |head: &Option<Seal>| head.map(|seal| seal.header.sequence);
        Ok(heads.iter().enumerate().all(|(log, ours)| number(ours) <= theirs.get(log).and_then(number)))
    }
}
