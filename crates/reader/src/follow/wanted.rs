//! The bodies that are wanted: who has stamped each, who has been asked, and when to try again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use foldhash::HashMap;
use tallyline_protocol::{BundleRoot, Sequence, Timestamp, ValidatorIndex, ValidatorSet};

use super::source::Peer;
use crate::timing::TICK;

#[derive(Debug, Default)]
pub(super) struct WantList {
    /// Bounded by each chain's lookahead.
    pub(super) bodies: HashMap<BundleRoot, Wanted>,
    /// Those that fall due together go in the order in which they were wanted, which is the order of the logs.
    timers: BinaryHeap<Reverse<(Timestamp, u64, BundleRoot)>>,
    ever_wanted: u64,
}

#[derive(Debug, Default)]
pub(super) struct Wanted {
    number: u64,
    pub(super) since: Timestamp,
    pub(super) stampers: Vec<(ValidatorIndex, Sequence)>,
    /// The same, for a quick test.
    pub(super) stamped_by: ValidatorSet,
    /// Whose answer is being waited for.
    pub(super) asked: Option<Peer>,
    /// Who was asked last and when, and how many requests there have been.
    pub(super) last: Option<(Peer, Timestamp)>,
    pub(super) tries: u32,
    pub(super) last_archive: Option<usize>,
    /// Whether a stamper has denied having it. In a backlog, the others are likely to have pruned it too.
    pub(super) is_denied: bool,
    due: Timestamp,
}

impl Wanted {
    /// Forgets one stamper, and says whether any is left.
    pub(super) fn withdraw(&mut self, validator: ValidatorIndex) -> bool {
        if self.stamped_by.contains(validator) {
            self.stampers.retain(|&(stamper, _)| stamper != validator);
            self.stamped_by = self.stampers.iter().map(|&(stamper, _)| stamper).collect();
        }
        !self.stampers.is_empty()
    }
}

impl WantList {
    /// The entry for a body, which is new if the body was not wanted.
    pub(super) fn entry(&mut self, root: BundleRoot, now: Timestamp) -> &mut Wanted {
        self.bodies.entry(root).or_insert_with(|| {
            // Wait a tick before asking, so that if the first validator to show the bundle is slow, a quicker one can show it
            // too.
            let (number, due) = (self.ever_wanted, now + TICK);
            self.ever_wanted += 1;
            self.timers.push(Reverse((due, number, root)));
            Wanted { number, since: now, due, ..Wanted::default() }
        })
    }

    /// Waits until `due`, for the answer of `asked` if anyone has just been asked.
    pub(super) fn wait(&mut self, root: BundleRoot, asked: Option<Peer>, due: Timestamp, now: Timestamp) {
        let wanted = self.bodies.get_mut(&root).expect("only a wanted body is waited for");
        (wanted.asked, wanted.due) = (asked, due);
        if let Some(peer) = asked {
            (wanted.last, wanted.tries) = (Some((peer, now)), wanted.tries.saturating_add(1));
        }
        if let Some(Peer::Archive(archive)) = asked {
            wanted.last_archive = Some(archive);
        }
        self.timers.push(Reverse((due, wanted.number, root)));
    }

    /// The next body whose wait is over.
    pub(super) fn poll(&mut self, now: Timestamp) -> Option<BundleRoot> {
        loop {
            let Reverse((due, _, root)) =
                PeekMut::pop(self.timers.peek_mut().filter(|next| next.0.0 <= now)?);
            if self.bodies.get(&root).is_some_and(|wanted| wanted.due == due) {
                return Some(root);
            }
        }
    }
}
