//! A period: one finished file of the journal, packed. It is written once, and every entry keeps its address.
//!
//! ```text
//! name = start "-" length "-" block size ".period"      in hex; all three count addresses
//! file = the offset of each block and then of the file's end, as little-endian u64s, and then the blocks
//! ```
//!
//! Block i has the entries that begin within the i-th stretch of that size. So any entry is a few short reads away, with no table in memory.

mod block;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tallyline_protocol::Network;
use tallyline_store::{Disk, File};

use self::block::{Block, Original};
use super::Entry;
use super::frame::{self, HEADER_BYTES, Source};
use crate::address::Address;

const SUFFIX: &str = ".period";
const OFFSET_BYTES: u64 = 8;
/// About eight records of each log on an ordinary day. A larger block saves little, and its head is read whole for any entry.
const BLOCK_BYTES_PER_VALIDATOR: u64 = 4096;
/// A block's head and each of its strands must fit in a frame.
const MAX_BLOCK_BYTES: u64 = frame::MAX_BYTES as u64 / 3;
/// A long write is synced this often, since one sync at its end would hold up the journal's.
const SYNC_BYTES: u64 = 16 << 20;
/// The votes on a payment lie in a few neighbouring blocks.
const BLOCKS_PER_THREAD: usize = 4;

/// What a period's name says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub start: u64,
    pub length: u64,
    block_bytes: u64,
}

pub(super) struct Period {
    shape: Shape,
    pub file: Arc<dyn File>,
    /// Tells it from any other that was ever opened.
    id: u64,
}

/// A period's id, and a block's number.
type BlockId = (u64, u64);

thread_local! {
    /// The latest is first. A thread keeps its own, so that one which goes through a whole log takes none from another.
    static BLOCKS: RefCell<Vec<(BlockId, Rc<Block>)>> = const { RefCell::new(Vec::new()) };
}

/// Why a file was not packed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unpacked {
    #[error("it has no whole entry at byte {0}")]
    NotWhole(u64),
    #[error("its entries at byte {0} would not read back")]
    Changed(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Shape {
    pub fn new(addresses: Range<Address>, network: &Network) -> Self {
        let block_bytes =
            MAX_BLOCK_BYTES.min(BLOCK_BYTES_PER_VALIDATOR * network.quorum().validators() as u64);
        Self { start: addresses.start.0, length: addresses.end.0 - addresses.start.0, block_bytes }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.strip_suffix(SUFFIX)?.split('-').map(|hex| u64::from_str_radix(hex, 16).ok());
        let shape = Self { start: numbers.next()??, length: numbers.next()??, block_bytes: numbers.next()?? };
        let is_possible = shape.start.checked_add(shape.length)? <= Address::MAX.0
            && (1..=MAX_BLOCK_BYTES).contains(&shape.block_bytes);
        (is_possible && shape.name() == name).then_some(shape)
    }

    pub fn name(self) -> String {
        format!("{:016x}-{:x}-{:x}{SUFFIX}", self.start, self.length, self.block_bytes)
    }

    pub fn end(self) -> Address {
        Address(self.start + self.length)
    }

    fn blocks(self) -> u64 {
        self.length.div_ceil(self.block_bytes)
    }

    fn block_of(self, address: Address) -> u64 {
        (address.0 - self.start) / self.block_bytes
    }

    fn address_of(self, block: u64) -> Address {
        Address(self.start + block * self.block_bytes).min(self.end())
    }

    /// The entries of a plain file that begin in `block`, of which the first is at `from`.
    fn originals(self, plain: &dyn File, block: u64, from: &mut Address) -> Result<Vec<Original>, Unpacked> {
        let (first, until, mut entries) = (*from, self.address_of(block + 1), Vec::new());
        let mut most = vec![0; until.0.saturating_sub(first.0) as usize];
        match plain.read_at(first.0 - self.start, &mut most) {
            Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) => {
                return Err(Unpacked::NotWhole(first.0));
            }
            read => read?,
        }
        while *from < until {
            let address = *from;
            // The last entry may reach beyond the block.
            let bytes = match most.frame(address.0 - first.0, address)? {
                None => plain.frame(address.0 - self.start, address)?,
                whole => whole,
            };
            let bytes = bytes.ok_or(Unpacked::NotWhole(address.0))?;
            let record = match Entry::decode(&bytes).ok_or(Unpacked::NotWhole(address.0))? {
                Entry::Record(record) => Some(record.into_owned()),
                _ => None,
            };
            from.0 += (HEADER_BYTES + bytes.len()) as u64;
            entries.push(Original { address, bytes, record });
        }
        if *from > self.end() { Err(Unpacked::NotWhole(self.end().0)) } else { Ok(entries) }
    }

    /// Fails unless a plain file has every entry of this period.
    pub async fn check_plain(self, plain: &dyn File, pause: impl AsyncFn()) -> Result<(), Unpacked> {
        let mut from = Address(self.start);
        for block in 0..self.blocks() {
            self.originals(plain, block, &mut from)?;
            pause().await;
        }
        Ok(())
    }

    /// Packs a plain file into an empty one, whose contents are then durable and have been read back from the disk.
    pub async fn pack(
        self,
        (plain, out): (&dyn File, &dyn File),
        network: &Network,
        pause: impl AsyncFn(),
    ) -> Result<(), Unpacked> {
        let (mut from, mut offset) = (Address(self.start), OFFSET_BYTES * (self.blocks() + 1));
        let (mut offsets, mut written) = (offset.to_le_bytes().to_vec(), Vec::new());
        for number in 0..self.blocks() {
            let (address, entries) = (self.address_of(number), self.originals(plain, number, &mut from)?);
            let block = block::pack(network.id(), address, &entries).ok_or(Unpacked::Changed(address.0))?;
            out.write_at(offset, &block)?;
            written.push((offset, block.len(), crc32fast::hash(&block)));
            offset += block.len() as u64;
            offsets.extend(offset.to_le_bytes());
            if offset % SYNC_BYTES < block.len() as u64 {
                out.sync()?;
            }
            pause().await;
        }
        out.write_at(0, &offsets)?;
        written.push((0, offsets.len(), crc32fast::hash(&offsets)));
        // This gives back the room that a real disk sets aside for a file to grow.
        out.truncate(offset)?;
        out.sync()?;
        out.uncache(0..offset)?;
        for (offset, length, checksum) in written {
            let mut bytes = vec![0; length];
            out.read_at(offset, &mut bytes)?;
            if crc32fast::hash(&bytes) != checksum {
                return Err(io::Error::other("the disk does not give back what was written").into());
            }
            pause().await;
        }
        Ok(())
    }
}

impl Period {
    pub fn open(disk: &dyn Disk, shape: Shape) -> io::Result<Self> {
        Ok(Self { shape, file: disk.open(&shape.name())?, id: tallyline_protocol::random::value() })
    }

    /// The entry at `address` and the address after it, unless none begins there or it is damaged.
    pub fn read(&self, address: Address) -> io::Result<Option<(Entry<'static>, Address)>> {
        self.block(self.shape.block_of(address))?.map_or(Ok(None), |block| block.entry(&*self.file, address))
    }

    /// The second half of [`Self::read`].
    pub fn end_of(&self, address: Address) -> io::Result<Option<Address>> {
        self.block(self.shape.block_of(address))?.map_or(Ok(None), |block| block.end_of(&*self.file, address))
    }

    /// See [`Block::bytes_of`]. An entry of an earlier format would not encode to the same.
    pub fn bytes_of(&self, address: Address) -> io::Result<Option<Vec<u8>>> {
        self.block(self.shape.block_of(address))?
            .map_or(Ok(None), |block| block.bytes_of(&*self.file, address))
    }

    /// The next address at which an entry may begin, as far as this period goes.
    pub fn next_after(&self, address: Address) -> Option<Address> {
        let number = self.shape.block_of(address);
        let next = self.block(number).ok().flatten().and_then(|block| block.next_after(address));
        next.or(Some(self.shape.address_of(number + 1)))
            .filter(|&next| address < next && next < self.shape.end())
    }

    /// How long its file must be, if that much of it is left.
    pub fn whole_length(&self) -> io::Result<Option<u64>> {
        self.offset(self.shape.blocks())
    }

    /// See [`File::uncache_ahead`](dyn File::uncache_ahead). It acts when these addresses lead to another block.
    pub fn uncache_ahead(&self, next: Range<Address>) -> io::Result<bool> {
        let [from, to] =
            [next.start, next.end].map(|it| self.shape.blocks().min(self.shape.block_of(it) + 1));
        if next.start.0 == self.shape.start {
            BLOCKS.take();
            return self.file.uncache_ahead(0..self.offset(to)?.unwrap_or(0));
        }
        let offsets = if from < to { self.offset(from)?.zip(self.offset(to)?) } else { None };
        offsets.map_or(Ok(false), |(from, to)| self.file.uncache_ahead(from..to))
    }

    /// An offset has no checksum of its own, but no head is found where a wrong one leads.
    fn offset(&self, block: u64) -> io::Result<Option<u64>> {
        let mut bytes = [0; OFFSET_BYTES as usize];
        match self.file.read_at(OFFSET_BYTES * block, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            read => read.map(|()| Some(u64::from_le_bytes(bytes)).filter(|&offset| offset <= Address::MAX.0)),
        }
    }

    fn block(&self, number: u64) -> io::Result<Option<Rc<Block>>> {
        let id = (self.id, number);
        let held = BLOCKS.with_borrow(|blocks| blocks.iter().find(|it| it.0 == id).map(|it| it.1.clone()));
        if held.is_some() || number >= self.shape.blocks() {
            return Ok(held);
        }
        let Some(offset) = self.offset(number)? else { return Ok(None) };
        let block = Block::read(&*self.file, offset, self.shape.address_of(number))?.map(Rc::new);
        BLOCKS.with_borrow_mut(|blocks| {
            blocks.splice(..0, block.clone().map(|block| (id, block)));
            blocks.truncate(BLOCKS_PER_THREAD);
        });
        Ok(block)
    }
}
