//! Finding the log in a folder, after a clean stop or a crash.
//!
//! A segment is synced before its successor is created, so only the last can be torn. Within it, each
//! header says which records were already durable when it was written. Those are kept unread: if one
//! has rotted since, reading it says so, where dropping it would quietly forget a promise. The rest
//! are checked, and the log ends at the first that is not whole.
//!
//! A damaged header hides the records after it. A log with a second copy searches past it, and a later header then says
//! whether it was durable. One without a second copy must note its length, and is told that it is short.
//!
//! A sector that cannot be read is damage, and never a torn write. Only a log with a second copy opens without it. The error may
//! pass and that copy may be gone, so such an end is only [set aside](SetAside).

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crate::catalog::{Catalog, Closed};
use crate::name::SegmentId;
use crate::segment::Segment;
use crate::watermark::Watermark;
use crate::{Disk, Error, Result};

/// If more of a log's end than this cannot be read, the disk has failed, perhaps only for now. So the log does not open.
const MAX_UNREADABLE_BYTES: u64 = 16 << 10;

/// Whether a log can be repaired from elsewhere.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Copies {
    One,
    Two,
}

/// A damaged end that the log does without, but that stays on the disk until something is written in its place.
#[derive(Default)]
pub(crate) struct SetAside {
    /// How far the log is known to have reached.
    pub owed: u64,
    /// The files that lie wholly in it, newest first.
    pub files: Vec<SegmentId>,
}

pub(crate) struct Recovered {
    pub aside: Option<SetAside>,
    pub catalog: Catalog,
    pub owed: Watermark,
    pub term: Watermark,
}

/// Everything that this returns is durable.
pub(crate) fn recover(disk: &dyn Disk, copies: Copies) -> Result<Recovered> {
    // After `kill -9` the folder may show names that a power loss would still take back.
    disk.sync()?;
    let names = disk.list()?;
    let mut ids: Vec<_> = names.iter().filter_map(|name| SegmentId::parse(name)).collect();
    ids.sort_unstable();
    let last = match (ids.pop(), copies) {
        (Some(id), Copies::One) => Segment::open(disk, id)?,
        (Some(id), Copies::Two) => Segment::open_past_damage(disk, id)?,
        (None, Copies::One) => Segment::create(disk, SegmentId::default())?,
        (None, Copies::Two) => {
            Segment::create(disk, SegmentId { salt: disk.salt().get(), ..SegmentId::default() })?
        }
    };
    let (owed, term) = (Watermark::recover(disk, &names, "owed")?, Watermark::recover(disk, &names, "term")?);
    let lost = find_end(&last)?;
    let aside = if lost.is_empty() {
        last.cut(lost.start)?;
        None
    } else if copies == Copies::One || last.unreadable_bytes_from(lost.start)? > MAX_UNREADABLE_BYTES {
        return Err(Error::Corrupt { number: lost.start });
    } else {
        last.forget_from(lost.start);
        last.file.sync()?;
        Some(SetAside { owed: lost.end, files: Vec::new() })
    };

    let mut closed = VecDeque::new();
    for id in ids {
        if id.epoch == last.id.epoch {
            closed.push_back(Closed { id, bytes: disk.open(&id.name())?.len()? });
        } else {
            disk.remove(&id.name())?;
        }
    }
    Ok(Recovered { catalog: Catalog::new(closed, Arc::new(last)), aside, owed, term })
}

/// Whether a log of one segment has a note of its length, and is that long. Unlike [`recover`], which would take damage
/// for a torn tail and drop all that follows, this leaves the records as they are.
pub(crate) fn reaches_its_note(disk: &dyn Disk) -> Result<bool> {
    disk.sync()?;
    let names = disk.list()?;
    let noted = Watermark::recover(disk, &names, "owed")?.value;
    let Some(id) = names.iter().filter_map(|name| SegmentId::parse(name)).max() else { return Ok(false) };
    let last = Segment::open(disk, id)?;
    (id.first..noted.min(last.next())).try_for_each(|number| last.read(number).map(drop))?;
    Ok((1..=last.next()).contains(&noted))
}

/// From where the log can go on, to how far it is known to have reached.
fn find_end(last: &Segment) -> Result<Range<u64>> {
    let mut next = last.last_header()?.map_or(0, |header| header.synced).max(last.id.first);
    // Syncing is not enough: pages whose fsync failed in an earlier run can read back whole and yet
    // count as clean. Writing them again makes the sync below cover them.
    while next < last.next() && last.rewrite_if_whole(next)? {
        next += 1;
    }
    let reached = next + u64::from(last.is_unreadable_from(next));
    // The next record links to the header before it.
    loop {
        match last.link_before(next) {
            Err(Error::Corrupt { .. }) => next -= 1,
            Ok(_) if last.starts_in_a_lost_sector(next)? => next -= 1,
            link => return link.map(|_| next..reached),
        }
    }
}
