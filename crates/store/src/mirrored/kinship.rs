//! Whether two files are copies of one log, which must be known before either is written from the other.
//!
//! A log that was begun anew, or put back from a backup, has files of the same names, and every record in them matches its own
//! checksums. But a header links to the one before it. So a header that a file has itself vouches for all that comes before,
//! whichever file that is read from. Damage can hide the header at which two logs part, so all that follows a file's last such header
//! is searched for one that contradicts the other file.
//!
//! Finding none proves nothing, since the damage may cover them all. So a damaged record that no later header vouches for is
//! written over only if what is left of it shows that it is the other file's record, or if a crash explains the damage.
//!
//! A sector that cannot be read leaves nothing to go by. So each run that writes gives both folders an empty file with a new, random
//! name. Two folders with no such name in common were not last written together, and get no benefit of that doubt.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::random;

use super::{MirrorError, Pair, Result};
use crate::disk::{Disk, SECTOR_BYTES};
use crate::name::SegmentId;
use crate::record::{HEADER_BYTES, Header};
use crate::segment::{MAX_RECORDS, PAGE_BYTES, Segment};
use crate::watermark::Watermark;

const SECTOR: usize = SECTOR_BYTES as usize;
/// The name of a run's mark begins with this.
const RUN: &str = "run-";

/// Where a record starts, and what its header must link to.
#[derive(Clone, Copy, Default, PartialEq)]
struct Edge {
    start: usize,
    link: u32,
}

/// A file as one reading gave it.
struct Reading {
    bytes: Vec<u8>,
    unread_sectors: BTreeSet<usize>,
}

impl Reading {
    fn of(segment: &Segment) -> Result<Self> {
        let (mut bytes, mut unread_sectors) = (vec![0; segment.file.len()? as usize], BTreeSet::new());
        if segment.file.read_past_damage(0, &mut bytes)? > 0 {
            for (number, sector) in bytes.chunks_mut(SECTOR).enumerate() {
                if segment.file.read_past_damage((number * SECTOR) as u64, sector)? > 0 {
                    unread_sectors.insert(number);
                }
            }
        }
        Ok(Self { bytes, unread_sectors })
    }

    fn hides_header_at(&self, start: usize) -> bool {
        [start, start + HEADER_BYTES - 1].iter().any(|at| self.unread_sectors.contains(&(at / SECTOR)))
    }

    /// Whether the bytes at `start` are this header with only its fields, or only its checksum, damaged. Either covers its link.
    fn has_remains_of(&self, header: &Header, id: SegmentId, start: usize) -> bool {
        let mut whole = Vec::new();
        header.encode(id, &mut whole);
        let split = HEADER_BYTES - size_of::<u32>();
        let own = self.bytes.get(start..start + HEADER_BYTES);
        own.is_some_and(|own| own[..split] == whole[..split] || own[split..] == whole[split..])
    }

    /// Whether the file has readable bytes in place of this record, and they are not its contents.
    fn differs_from(&self, header: &Header, start: usize) -> bool {
        let contents = self.bytes.get(start + HEADER_BYTES..);
        !self.hides_header_at(start) && contents.is_some_and(|it| !header.matches(it))
    }

    /// The whole headers from an offset on, with their starts. Those that `other` has in the same place are left out: they tell no
    /// two logs apart, and may be a record's contents.
    fn own_headers(&self, other: &Self, id: SegmentId, from: usize) -> impl Iterator<Item = (usize, Header)> {
        self.bytes.array_windows().enumerate().skip(from).filter_map(move |(start, bytes)| {
            let number = Header::claimed_number(bytes);
            let fits = number.checked_sub(id.first)? < MAX_RECORDS
                && other.bytes.get(start..start + HEADER_BYTES) != Some(bytes);
            Some((start, fits.then(|| Header::decode(bytes, id, number))??))
        })
    }
}

/// Whether a header at `start` cannot be of the log whose first records lie between these edges.
fn contradicts(edges: &[Edge], id: SegmentId, start: usize, header: &Header) -> bool {
    match edges.get((header.number - id.first) as usize..) {
        Some([own, later @ ..]) => {
            *own != Edge { start, link: header.link }
                || later.first().is_some_and(|next| next.link != header.checksum(id))
        }
        _ => edges.last().is_some_and(|last| start <= last.start),
    }
}

fn runs_of(disk: &dyn Disk) -> Result<BTreeSet<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(RUN)).collect())
}

/// Earlier releases marked no run.
fn share_a_run(disks: &[Arc<dyn Disk>; 2]) -> Result<bool> {
    let (one, other) = (runs_of(&*disks[0])?, runs_of(&*disks[1])?);
    Ok(one == other || !one.is_disjoint(&other))
}

/// Both folders have the new mark before either loses an old one, so a crash leaves them one in common.
pub(super) fn mark_a_run(disks: &[Arc<dyn Disk>; 2]) -> Result<()> {
    let (old, name) =
        ([runs_of(&*disks[0])?, runs_of(&*disks[1])?], format!("{RUN}{:016x}", random::value::<u64>()));
    for disk in disks {
        disk.create(&name).and_then(|_| disk.sync())?;
    }
    for (disk, old) in disks.iter().zip(old) {
        old.iter().try_for_each(|name| disk.remove(name)).and_then(|()| disk.sync())?;
    }
    Ok(())
}

/// Fails if the pair's files have gone different ways, or if damage or a read error may hide that.
pub(super) fn check(&Pair { ref disks, id, end, is_closed }: &Pair, files: [&Segment; 2]) -> Result<()> {
    let readings = [Reading::of(files[0])?, Reading::of(files[1])?];
    // For each file, the header and the start of each record after the last that it vouches for itself.
    let mut unvouched = [Vec::new(), Vec::new()];
    let (mut start, mut link, mut needed_bytes) = (0, 0, usize::MAX);
    let mut edges = vec![Edge::default()];
    for number in id.first..id.first.saturating_add(MAX_RECORDS) {
        let headers = readings.each_ref().map(|Reading { bytes, .. }| {
            let header = Header::decode(bytes.get(start..)?.first_chunk()?, id, number)?;
            (header.link == link && start + header.record_bytes() as usize <= bytes.len()).then_some(header)
        });
        let Some(header) = headers[0].or(headers[1]) else { break };
        link = header.checksum(id);
        for ((own, unvouched), reading) in headers.iter().zip(&mut unvouched).zip(&readings) {
            match own {
                Some(own) if own.checksum(id) != link => return Err(MirrorError::Diverged(number)),
                Some(_) => unvouched.clear(),
                None if reading.has_remains_of(&header, id, start) => unvouched.clear(),
                None => unvouched.extend((number < end).then_some((header, start))),
            }
        }
        start += header.record_bytes() as usize;
        edges.push(Edge { start, link });
        if number + 1 == end {
            needed_bytes = start;
        }
    }
    for (side, (reading, unvouched)) in readings.iter().zip(unvouched).enumerate() {
        let (Some(&(Header { number, .. }, first)), Some(&(_, last))) = (unvouched.first(), unvouched.last())
        else {
            continue;
        };
        let mut later = reading.own_headers(&readings[1 - side], id, first);
        if let Some((_, header)) = later.find(|(start, header)| contradicts(&edges, id, *start, header)) {
            return Err(MirrorError::Diverged(header.number));
        }
        // No header follows a file's last, so there its length has to do. A crash can leave one copy longer, and tear its page.
        let is_torn =
            needed_bytes <= reading.bytes.len() && last - first < PAGE_BYTES as usize + HEADER_BYTES;
        let are_equally_long = readings[0].bytes.len() == readings[1].bytes.len();
        let unproven = || MirrorError::Unproven { folder: disks[side].name(), record: number };

        let is_hidden = |&(_, start): &(Header, usize)| reading.hides_header_at(start);
        if unvouched.iter().any(is_hidden)
            && !((are_equally_long || is_torn) && unvouched.iter().all(is_hidden) && share_a_run(disks)?)
        {
            return Err(unproven());
        }
        // Two logs that have parted do not fill a file to the same length, and an append leaves bytes beyond the noted records.
        let was_appending = is_torn && readings.iter().any(|it| it.bytes.len() > needed_bytes);
        if let Some((header, _)) = unvouched.iter().find(|(header, start)| reading.differs_from(header, *start))
            && !(was_appending || (is_closed && are_equally_long))
            // A crash while this copy was being filled leaves such bytes too, but only beyond the records that it had noted.
            && header.number < Watermark::recover(&*disks[side], &disks[side].list()?, "owed")?.value
        {
            return Err(unproven());
        }
    }
    Ok(())
}
