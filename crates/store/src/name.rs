//! File names, which hold all of a log's metadata.
//!
//! A name appears whole or not at all, so nothing here can be torn. Starting a log afresh is the creation
//! of one segment with a higher epoch, and a watermark is one empty file. Other names are left alone.

/// Which segment a file holds. They sort from oldest to newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    /// How many times the log has been reset. Only the highest epoch in a folder counts.
    pub epoch: u64,
    /// The number of the segment's first record.
    pub first: u64,
}

impl SegmentId {
    pub fn name(self) -> String {
        format!("{:06}-{:020}.log", self.epoch, self.first)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (epoch, first) = name.strip_suffix(".log")?.split_once('-')?;
        Some(Self { epoch: epoch.parse().ok()?, first: first.parse().ok()? }).filter(|id| id.name() == name)
    }
}
