//! What a seat's folder held beside the log's seals when its holder halted. A copy is whole only if it has no less.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tallyline_chain::History;
use tallyline_protocol::{Drafts, Network, Sequence, Topic};
use tallyline_service::amendments::drafts;

use crate::server::Error;

#[derive(Serialize, Deserialize)]
pub(super) struct Inventory {
    /// What the seat has signed, and so may sign no rival of.
    drafts: Drafts,
    /// What the seat may have voted by.
    amendments: Vec<(Topic, u32)>,
    /// The entries that do not read back, ascending.
    damaged: Vec<Sequence>,
}

impl Inventory {
    /// Reads the whole folder. It blocks on the disk.
    pub(super) fn of(data: &Path, network: &Network, history: &History) -> Result<Self, Error> {
        let mut damaged = Vec::new();
        let mut from = history.first();
        while let Some(sequence) = history.first_damaged(from)? {
            damaged.push(sequence);
            from = sequence.next();
        }
        let drafts = drafts::merge(data, &Drafts::default())?;
        Ok(Self { drafts, amendments: network.versions(), damaged })
    }

    /// Says what this copy lacks of the `original`, if anything.
    pub(super) fn lack(&self, original: &Self) -> Option<String> {
        let mut all_drafts = self.drafts.clone();
        all_drafts.merge(&original.drafts);
        let are_drafts_lost = self.drafts == Drafts::lost() && original.drafts != Drafts::lost();
        if all_drafts != self.drafts || are_drafts_lost {
            return Some("this copy lacks drafts that the seat has signed".into());
        }
        let has = |(topic, version): &(Topic, u32)| {
            self.amendments
                .iter()
                .any(|(own_topic, own_version)| own_topic == topic && own_version >= version)
        };
        if let Some((topic, _)) = original.amendments.iter().find(|it| !has(it)) {
            return Some(format!(
                "this copy lacks the amendment `{topic}`, which `tallyline amendment fetch` may bring too"
            ));
        }
        let damaged = self.damaged.iter().find(|it| original.damaged.binary_search(it).is_err())?;
        Some(format!("entry {damaged} of the log is damaged in this copy"))
    }
}
