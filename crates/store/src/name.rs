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
    /// A secret in each header's checksum, or 0 for none. With one, nobody who supplies a record's contents can spell a header.
    pub salt: u32,
}

impl SegmentId {
    pub fn name(self) -> String {
        let salt = if self.salt == 0 { String::new() } else { format!("-{:08x}", self.salt) };
        format!("{:06}-{:020}{salt}.log", self.epoch, self.first)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut parts = name.strip_suffix(".log")?.split('-');
        let (epoch, first) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let salt = parts.next().map_or(Ok(0), |salt| u32::from_str_radix(salt, 16)).ok()?;
        Some(Self { epoch, first, salt }).filter(|id| id.name() == name)
    }
}
