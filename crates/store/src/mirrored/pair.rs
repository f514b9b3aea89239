//! The two copies of one file of a log: checking them, and repairing each from the other.
//!
//! Nothing is written until the files are known to be [of one log](kinship). A record that only one of them has is never written
//! over, so a crash part-way loses nothing.

use std::io::ErrorKind;
use std::sync::Arc;

use super::{MirrorError, Result, kinship};
use crate::name::SegmentId;
use crate::segment::Segment;
use crate::{Disk, Error, Record, Whereabouts};

/// The two files that should hold the same run of records.
pub struct Pair {
    pub(super) disks: [Arc<dyn Disk>; 2],
    pub(super) id: SegmentId,
    pub(super) end: u64,
    /// Whether later files follow. If not, a record that neither has leaves the log with no known end.
    pub(super) is_closed: bool,
}

/// A file, unless it is missing.
struct Half(Option<Segment>);

impl Pair {
    /// Where the two files are. It reads neither.
    pub fn whereabouts(&self) -> [Whereabouts; 2] {
        let of = |disk: &Arc<dyn Disk>| disk.open(&self.id.name()).map(|it| it.whereabouts());
        self.disks.each_ref().map(|disk| of(disk).unwrap_or(Whereabouts::Here))
    }

    /// Whether every record reads back from both files, opened afresh and read from their disks.
    pub fn is_whole(&self) -> Result<bool> {
        let [one, other] = self.halves()?;
        for number in self.id.first..self.end {
            one.0.iter().chain(&other.0).try_for_each(|segment| segment.uncache_ahead(number))?;
            let record = one.read(number)?;
            if record.is_none() || record != other.read(number)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Leaves both files with every record up to the first that neither has, and counts those written to each.
    /// A record beyond the end is not counted: a crash leaves one in a single copy, with no fault of either disk.
    ///
    /// In closed files it goes on past such a record, and returns the first, since all else in them still needs two copies.
    pub(super) fn repair(&self, repaired: &mut [u64; 2]) -> Result<Option<u64>> {
        self.mend(repaired).map_err(|error| error.on(&self.disks))
    }

    fn mend(&self, repaired: &mut [u64; 2]) -> Result<Option<u64>> {
        self.drop_an_unusable_half()?;
        if let [Half(Some(one)), Half(Some(other))] = self.halves()? {
            kinship::check(self, [&one, &other])?;
            repaired[0] += one.mend_pages_from(&other, self.end)?;
            repaired[1] += other.mend_pages_from(&one, self.end)?;
        }
        let mut halves = self.halves()?;
        // A damaged header hides the records after it, which may be the only whole ones. Both copies have the same headers.
        while let [Half(Some(one)), Half(Some(other))] = &halves {
            let (side, short, long) =
                if one.next() < other.next() { (0, one, other) } else { (1, other, one) };
            match short.mend_headers_from(long)? {
                0 => break,
                mended => repaired[side] += mended,
            }
            halves = self.halves()?;
        }
        let (mut end, mut damaged) = (self.id.first, Vec::new());
        let mut lost = None;
        loop {
            match [halves[0].read(end)?, halves[1].read(end)?] {
                [None, None] if self.is_closed && end < self.end => {
                    lost.get_or_insert(end);
                    if !halves.iter().any(|half| half.indexes(end)) {
                        break;
                    }
                }
                [None, None] => break,
                [Some(one), Some(other)] if one != other => return Err(MirrorError::Diverged(end)),
                [Some(_), Some(_)] => {}
                [Some(record), None] => damaged.extend(halves[1].indexes(end).then_some((1, end, record))),
                [None, Some(record)] => damaged.extend(halves[0].indexes(end).then_some((0, end, record))),
            }
            end += 1;
        }
        if end < self.end && !self.is_closed {
            return Err(MirrorError::Lost(end));
        }
        // A killed predecessor may not have synced what is about to be relied on.
        halves.iter().flat_map(|half| &half.0).try_for_each(|segment| segment.file.sync())?;
        for (side, number, record) in damaged {
            halves[side].overwrite(number, &record)?;
            repaired[side] += u64::from(number < self.end);
        }
        // Headers are chained, so where a file is short only the other's bytes will do.
        for side in 0..2 {
            let reached = halves[side].0.as_ref().map(Segment::next);
            if reached.is_none_or(|reached| reached < end) {
                // The record that seems lost may be in this file, and read back later. So it is only added to.
                if lost.is_some() && reached.is_some() && halves.iter().any(Half::has_failed_a_read) {
                    continue;
                }
                self.copy(side, &halves, end)?;
                if halves[1 - side].0.is_some() {
                    repaired[side] += self.end.saturating_sub(reached.unwrap_or(self.id.first));
                }
            }
        }
        if lost.is_some() {
            self.lengthen_the_shorter()?;
        }
        Ok(lost)
    }

    /// A file that cannot be fetched from cold storage cannot be written to either. It is made anew, if the other has every record.
    fn drop_an_unusable_half(&self) -> Result<()> {
        let side = match self.whereabouts() {
            [Whereabouts::Unusable, Whereabouts::Here] => 0,
            [Whereabouts::Here, Whereabouts::Unusable] => 1,
            _ => return Ok(()),
        };
        let other = &self.halves()?[1 - side];
        for number in self.id.first..self.end {
            other.read(number)?.ok_or(MirrorError::Lost(number))?;
        }
        Ok(self.disks[side].remove(&self.id.name())?)
    }

    /// The number of its first record.
    pub fn first(&self) -> u64 {
        self.id.first
    }

    /// It writes over nothing. What lies behind a header that is damaged in both is of use again once a backup has mended that.
    fn lengthen_the_shorter(&self) -> Result<()> {
        let [Half(Some(one)), Half(Some(other))] = self.halves()? else { return Ok(()) };
        let (short, long) = if one.file.len()? < other.file.len()? { (one, other) } else { (other, one) };
        let from = short.file.len()?;
        let mut bytes = vec![0; (long.file.len()? - from) as usize];
        long.file.read_past_damage(from, &mut bytes)?;
        short.file.write_at(from, &bytes)?;
        Ok(short.file.sync()?)
    }

    fn copy(&self, side: usize, halves: &[Half; 2], end: u64) -> Result<()> {
        let (bytes, unread) =
            halves[1 - side].0.as_ref().map_or(Ok((Vec::new(), 0)), |whole| whole.bytes_before(end))?;
        let file = match &halves[side].0 {
            Some(_) if unread > 0 => {
                let why = format!("a part of {} cannot be read, so it was not copied", self.id.name());
                return Err(std::io::Error::other(why).into());
            }
            Some(short) => short.file.clone(),
            None => Segment::create(&*self.disks[side], self.id)?.file,
        };
        file.write_at(0, &bytes)?;
        file.truncate(bytes.len() as u64)?;
        Ok(file.sync()?)
    }

    fn halves(&self) -> Result<[Half; 2]> {
        let open = |disk: &Arc<dyn Disk>| match Segment::open(&**disk, self.id) {
            Err(Error::Io(error)) if error.kind() == ErrorKind::NotFound => Ok(Half(None)),
            opened => opened.map(|segment| Half(Some(segment))),
        };
        Ok([open(&self.disks[0])?, open(&self.disks[1])?])
    }
}

impl Half {
    fn has_failed_a_read(&self) -> bool {
        self.0.as_ref().is_some_and(|segment| segment.is_unreadable_from(segment.id.first))
    }

    /// Whether the chain of headers reaches a record.
    fn indexes(&self, number: u64) -> bool {
        self.0.as_ref().is_some_and(|segment| number < segment.next())
    }

    fn read(&self, number: u64) -> Result<Option<Record>> {
        match self.0.as_ref().map(|segment| segment.read(number)) {
            Some(Err(Error::Corrupt { .. })) => Ok(None),
            read => Ok(read.transpose()?),
        }
    }

    fn overwrite(&self, number: u64, record: &Record) -> Result<()> {
        let segment = self.0.as_ref().expect("it has the record's header");
        let offset =
            segment.place_for(number, &record.head, &record.payload).map_err(|error| match error {
                Error::Corrupt { number } => MirrorError::Diverged(number),
                error => error.into(),
            })?;
        segment.file.write_at(offset, &[&record.head[..], &record.payload].concat())?;
        Ok(segment.file.sync()?)
    }
}
