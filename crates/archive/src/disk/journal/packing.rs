//! Turning the journal's finished files into [periods](crate::disk::period).
//!
//! A file and its period can both be there, and an entry is then read from whichever has it whole, the file first. So a crash at any step
//! loses nothing: the file is removed only once the period is durable, and a period only while the file has every entry. A period
//! that is damaged gets a file beside it for what is mended, and a copy of a running archive may have a short file there too. Such a
//! file is filled from the period, and packed again.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::Duration;

use tallyline_cold::in_a_hurry;
use tallyline_protocol::Network;
use tallyline_store::{DataFolder, File};

use super::Journal;
use super::files::{Packed, name};
use crate::address::Address;
use crate::disk::frame::Source;
use crate::disk::period::{Shape, Unpacked};
use crate::error::Error;

/// The file that is being written and the one before it stay as they are, since nearly all reads are of those.
const PLAIN_FILES: usize = 2;
/// The thread that packs and mends waits no longer than this for cold storage.
pub(super) const COLD_READ: Duration = Duration::from_secs(10);

impl Journal {
    /// Packs every finished file that is whole, but for those that start at the addresses in `tried`, to which it adds those that
    /// it leaves for good. It calls `pause` between short steps, and may be dropped there. Only one call may be under way, and no mending
    /// on another thread.
    pub async fn pack(
        &self,
        network: &Network,
        tried: &mut BTreeSet<u64>,
        pause: impl AsyncFn(),
    ) -> io::Result<()> {
        let (mut put_off, mut outcome) = (BTreeSet::new(), Ok(()));
        while let Some(shape) = self.next_to_pack(network, &(&*tried | &put_off)) {
            // The journal's own next write must not be the one that finds the disk full.
            if self.disk.free_bytes()? / 2 < shape.length {
                break;
            }
            match self.pack_one(shape, network, &pause).await {
                Ok(()) => {}
                // It is tried again later, and holds up no newer file meanwhile.
                Err(Unpacked::Io(error)) if self.is_cold(shape) => {
                    put_off.insert(shape.start);
                    outcome = Err(error);
                }
                Err(Unpacked::Io(error)) => return Err(error),
                // The scrubber finds any damage.
                Err(Unpacked::NotWhole(_)) => _ = tried.insert(shape.start),
                Err(error @ Unpacked::Changed(_)) => {
                    tracing::error!(%error, file = name(shape.start), "a file of the journal stays unpacked");
                    tried.insert(shape.start);
                }
            }
        }
        outcome
    }

    fn next_to_pack(&self, network: &Network, tried: &BTreeSet<u64>) -> Option<Shape> {
        let (damaged, files) = (self.damage.lock().stretches(), self.files.lock());
        let finished = files.starts.iter().take(files.starts.len().saturating_sub(PLAIN_FILES));
        let (&start, &end) = finished.zip(files.starts.iter().skip(1)).find(|&(start, &end)| {
            files.has_plain(*start)
                && !tried.contains(start)
                && !damaged.iter().any(|(from, to)| from.0 < end && *start < to.0)
        })?;
        Some(Shape::new(Address(start)..Address(end), network))
    }

    async fn pack_one(&self, shape: Shape, network: &Network, pause: impl AsyncFn()) -> Result<(), Unpacked> {
        let start = shape.start;
        let plain = self.files.lock().plain(&*self.disk, start)?;
        let earlier = self.files.lock().packed.get(&start).map(|packed| packed.shape);
        if let Some(earlier) = earlier {
            self.fill_plain(shape, &*plain, &pause).await?;
            // What has been mended into the file may not be durable yet.
            plain.sync()?;
            plain.uncache(0..shape.length)?;
            shape.check_plain(&*plain, &pause).await?;
            self.files.lock().forget_period(start);
            self.remove_if_there(&earlier.name())?;
        }
        // An earlier try may have been dropped, or have found the disk full.
        self.remove_if_there(&shape.name())?;
        if self.disk.len_of(DataFolder::PACKED).is_err() {
            self.disk.create(DataFolder::PACKED)?;
        }
        let out = self.disk.create(&shape.name())?;
        if let Err(error) = shape.pack((&*plain, &*out), network, &pause).await {
            self.remove_if_there(&shape.name())?;
            return Err(error);
        }
        self.disk.sync()?;
        let mut files = self.files.lock();
        files.packed.insert(start, Packed { shape, has_plain: false, whole_length: Some(out.len()?) });
        files.open.remove(&start);
        drop(files);
        // If a crash brings the file back, it is packed again.
        self.disk.remove(&name(start))?;
        Ok(self.disk.sync()?)
    }

    /// Gives a file the entries that only its period has, once it is known that the two have them all between them.
    async fn fill_plain(
        &self,
        shape: Shape,
        plain: &dyn File,
        pause: impl AsyncFn(),
    ) -> Result<(), Unpacked> {
        for is_known_whole in [false, true] {
            let mut at = Address(shape.start);
            while at < shape.end() {
                // This thread must not wait out an outage of cold storage.
                let (entry, next) = match in_a_hurry(COLD_READ, || true, || self.read_if_whole(at)) {
                    Ok(Some(whole)) => whole,
                    Err(Error::Io(error)) => return Err(error.into()),
                    _ => return Err(Unpacked::NotWhole(at.0)),
                };
                if is_known_whole && !matches!(plain.frame(at.0 - shape.start, at), Ok(Some(_))) {
                    let copy =
                        || match self.stretch_of(at.0)?.period.map_or(Ok(None), |it| it.bytes_of(at))? {
                            Some(bytes) => self.write_back_bytes(at..next, &bytes),
                            None => self.write_back(at..next, &entry),
                        };
                    in_a_hurry(COLD_READ, || true, copy).map_err(io::Error::other)?;
                }
                at = next;
                pause().await;
            }
        }
        Ok(())
    }

    fn remove_if_there(&self, name: &str) -> io::Result<()> {
        match self.disk.remove(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}
