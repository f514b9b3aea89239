//! The payments that may be final although the reader lacks a quorum, and whose receipts it asks archives for.
//!
//! Logs cannot show a vote that a liar gave only to the payer, or on the other side of a fork. And a reader that had to
//! forget an undecided payment has lost its votes. Only the id is kept here, so this outlasts the reader's memory.

use std::collections::VecDeque;

use foldhash::HashSet;
use tallyline_protocol::wire::MAX_RECEIPT_REQUESTS;
use tallyline_protocol::{Body, Bundle, Network, PaymentId, Receipt, Timestamp};

use crate::timing::{CONFIRMATION_DEADLINE, REQUEST_TIMEOUT};

/// The wait before a question doubles with each answer that brings nothing, up to about a minute.
const LEVELS: usize = 7;
/// About 100 MB. Cheats can make payments that stay undecided for ever, so beyond this the reader stops asking for those
/// that archives have denied for longest. It never drops one that they have not denied at every level.
const MAX_IDS: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Inquiries {
    archives: usize,
    open: HashSet<PaymentId>,
    /// By how often they were denied, soonest first. These may still list payments that have been decided.
    levels: [VecDeque<(Timestamp, PaymentId)>; LEVELS],
    /// What the unanswered question asks for, by level.
    asked: Vec<(usize, PaymentId)>,
    ask_at: Timestamp,
    denials: usize,
}

impl Inquiries {
    pub(super) fn new(archives: usize) -> Self {
        Self { archives, ..Self::default() }
    }

    pub(super) fn add(&mut self, id: PaymentId, now: Timestamp) {
        if self.archives > 0 && self.open.insert(id) {
            self.levels[0].push_back((now + CONFIRMATION_DEADLINE, id));
        }
        if self.open.len() > MAX_IDS
            && let Some((_, denied)) = self.levels[LEVELS - 1].pop_front()
        {
            self.open.remove(&denied);
        }
    }

    pub(super) fn handle_decided(&mut self, id: &PaymentId) {
        self.open.remove(id);
    }

    /// The receipts of an answer that are wanted and hold, up to the first that does not, and the bundles that they name.
    pub(super) fn check_answer<'a>(
        &self,
        network: &Network,
        receipts: &'a [Receipt],
        bodies: Vec<Body>,
    ) -> (Vec<(&'a Receipt, PaymentId)>, Vec<Bundle>) {
        let is_wanted = |receipt: &&Receipt| self.open.contains(&receipt.payment().id(network));
        let proved = |receipt| Some((receipt, Receipt::verify(receipt, network).ok()?.id()));
        let receipts: Vec<_> = receipts.iter().filter(is_wanted).map_while(proved).collect();
        let roots = receipts
            .iter()
            .flat_map(|(receipt, id)| receipt.0.parts.iter().map(|part| part.place.bundle(id)));
        let roots: Vec<_> = roots.flatten().collect();
        let bundles =
            bodies.into_iter().take(roots.len()).filter_map(|body| Bundle::decode(network, body).ok());
        (receipts, bundles.filter(|bundle| roots.contains(&bundle.root())).collect())
    }

    /// The next question. New payments go first, so that old ones which nobody can prove do not hold them up.
    pub(super) fn poll(&mut self, now: Timestamp) -> Option<Vec<PaymentId>> {
        if now < self.ask_at {
            return None;
        }
        self.asked.retain(|(_, id)| self.open.contains(id));
        for (level, queue) in self.levels.iter_mut().enumerate() {
            while self.asked.len() < MAX_RECEIPT_REQUESTS
                && let Some((_, id)) = queue.pop_front_if(|(due, _)| *due <= now)
            {
                self.asked.extend(self.open.contains(&id).then_some((level, id)));
            }
        }
        (!self.asked.is_empty()).then(|| {
            self.ask_at = now + REQUEST_TIMEOUT;
            self.asked.iter().map(|&(_, id)| id).collect()
        })
    }

    /// An answer that proved something may have been cut short, and another archive may have what one denies. So the
    /// question is put again at once, until each archive has had its turn to deny it.
    pub(super) fn handle_answer(&mut self, proved_something: bool, now: Timestamp) {
        (self.ask_at, self.denials) = (now, if proved_something { 0 } else { self.denials + 1 });
        if self.denials >= self.archives {
            (self.ask_at, self.denials) = (now + CONFIRMATION_DEADLINE, 0);
            for (level, id) in self.asked.drain(..) {
                let level = (level + 1).min(LEVELS - 1);
                self.levels[level].push_back((now + CONFIRMATION_DEADLINE * (1 << level), id));
            }
        }
    }
}
