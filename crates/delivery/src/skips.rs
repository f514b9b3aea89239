//! Whether payments that were named and not fetched leave a gap.
//!
//! An archive that is far behind names payments that the node has long since had from the others. Skipping those loses nothing,
//! and a gap would send every till to the archives. If too few archives are followed in full, the node may never have had them.

use std::collections::BTreeMap;
use std::time::Instant;

use tallyline_poll::is_majority;

use crate::shelf::{MAX_AGE, RECENT};

pub(crate) struct Skips {
    started_at: Instant,
    /// By rank.
    archives: BTreeMap<u32, Followed>,
    /// When the last list was skipped, unless the streams have been told since.
    untold: Option<Instant>,
}

struct Followed {
    heard_at: Instant,
    skipped_at: Option<Instant>,
}

impl Skips {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, archives: BTreeMap::new(), untold: None }
    }

    /// An archive has given a list. Returns whether the streams must now show a gap.
    pub fn handle_list(&mut self, now: Instant, rank: u32, is_skipped: bool) -> bool {
        // An archive's first list has only what is recent.
        let begins_late = !self.archives.contains_key(&rank) && now - self.started_at >= RECENT;
        let archive = self.archives.entry(rank).or_insert(Followed { heard_at: now, skipped_at: None });
        archive.heard_at = now;
        if is_skipped || begins_late {
            (archive.skipped_at, self.untold) = (Some(now), Some(now));
        }
        let is_recent = |at: Instant| now - at < MAX_AGE;
        let is_whole = |it: &&Followed| now - it.heard_at < RECENT && !it.skipped_at.is_some_and(is_recent);
        let are_too_few =
            is_majority(self.archives.values().filter(|it| !is_whole(it)).count(), self.archives.len());
        self.untold.take_if(|_| are_too_few).is_some_and(is_recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn following_three() -> (Skips, Instant) {
        let now = Instant::now();
        let mut skips = Skips::new(now);
        assert_eq!([0, 1, 2].map(|rank| skips.handle_list(now, rank, false)), [false; 3]);
        (skips, now)
    }

    #[test]
    fn an_archive_that_is_first_heard_late_leaves_a_gap_unless_others_were_followed() {
        let (mut skips, now) = following_three();
        assert!(Skips::new(now).handle_list(now + RECENT, 0, false));
        assert_eq!([0, 1].map(|rank| skips.handle_list(now + RECENT / 2, rank, false)), [false; 2]);
        assert!(!skips.handle_list(now + RECENT, 3, false));
    }

    #[test]
    fn a_node_that_was_paused_shows_one_gap_for_a_skip() {
        let (mut skips, now) = following_three();
        assert_eq!([true, false].map(|it| skips.handle_list(now + MAX_AGE, 0, it)), [true, false]);
    }

    #[test]
    fn an_archive_that_is_behind_leaves_a_gap_only_once_another_skips_or_falls_silent() {
        for (later, rank, is_skipped) in [(RECENT / 2, 1, true), (RECENT, 1, false)] {
            let (mut skips, now) = following_three();
            assert!(!skips.handle_list(now, 0, true));
            assert!(skips.handle_list(now + later, rank, is_skipped));
        }
    }
}
