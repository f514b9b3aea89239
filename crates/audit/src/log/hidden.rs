//! Which payments may have a receipt though the logs under a cut do not show it.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::{Network, PaymentId, Quorum, Sway, Timestamp, ValidatorSet};

use crate::cut::Cut;

/// A payment that is younger than this at the cut may just be gathering its votes, and a later cut will have them.
const GATHERING: Duration = Duration::from_secs(10);

pub(super) struct HiddenVotes {
    quorum: Quorum,
    now: Timestamp,
    lost_by: BTreeMap<PaymentId, ValidatorSet>,
}

impl HiddenVotes {
    pub fn under(network: &Network, cut: &Cut) -> Self {
        let mut lost_by = BTreeMap::<PaymentId, ValidatorSet>::new();
        for lost in cut.losses.iter().map(|notice| &notice.lost) {
            lost.ids.iter().for_each(|&id| _ = lost_by.entry(id).or_default().insert(lost.validator));
        }
        Self { quorum: network.quorum(), now: cut.quorum_time(network), lost_by }
    }

    /// Whether more than β validators have lost their votes for it.
    pub fn are_lost(&self, id: &PaymentId) -> bool {
        self.lost_by.get(id).is_some_and(|by| by.len() > self.quorum.byzantine())
    }

    /// The same, or whether it has long lacked no more votes than liars can hide.
    pub fn may_confirm(&self, id: &PaymentId, votes: u16, sway: Sway) -> bool {
        let is_near = usize::from(votes) + self.quorum.byzantine() >= self.quorum.size();
        (is_near && self.now.since(sway.min) >= GATHERING) || self.are_lost(id)
    }
}
