//! Reading stored files by their blocks.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::pieces::{BLOCK_BYTES, PIECE_BYTES, Piece};
use crate::{ColdFile, ColdStore, Hash, waiting};

/// Up to 64 MiB.
const CACHED_BLOCKS: usize = 256;
/// How many blocks are fetched at once for a reader that goes straight through.
const BLOCKS_AHEAD: u64 = 16;
/// What could not be read is asked for again after this long.
const RETRY: Duration = Duration::from_secs(1);
/// Damage is remembered for that long, and for so many times as long as it took to find.
const REST: u32 = 3;

/// A piece, and a place in its object.
type Start = (Hash, u64);

/// For damage, until when it is remembered. That is a while, since a scrubber goes on to try each of its sectors.
type Fetched = Result<Bytes, Instant>;

/// Keeps the blocks that it read last.
pub(crate) struct Reader {
    pub store: ColdStore,
    cache: Mutex<VecDeque<(Start, Fetched)>>,
}

impl Reader {
    pub fn new(store: ColdStore) -> Self {
        Self { store, cache: Mutex::default() }
    }

    /// See [`File::read_at`](tallyline_store::File::read_at).
    pub fn read_at(&self, file: &ColdFile, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > file.bytes() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let block =
                self.block(file.piece((offset / PIECE_BYTES) as usize), offset % PIECE_BYTES / BLOCK_BYTES)?;
            let read = io::Read::read(&mut &block[(offset % BLOCK_BYTES) as usize..], buffer)?;
            (offset, buffer) = (offset + read as u64, &mut buffer[read..]);
        }
        Ok(())
    }

    /// Forgets what it has read of a file.
    pub fn uncache(&self, file: &ColdFile) {
        self.cache.lock().retain(|((hash, _), _)| !file.hashes().contains(hash));
    }

    fn block(&self, piece: Piece, index: u64) -> io::Result<Bytes> {
        let cached = |index: u64| self.cached((piece.hash, index * BLOCK_BYTES));
        let fetch = || -> io::Result<Fetched> {
            let list = self.cached((piece.hash, piece.list().start));
            let Ok(list) = list.map_or_else(|| self.fetch(piece, piece.list(), &[piece.hash.0]), Ok)? else {
                return Ok(Err(Instant::now()));
            };
            let is_a_stream =
                index >= 3 && (index - 3..index).all(|it| cached(it).is_some_and(|it| it.is_ok()));
            let end = index + if is_a_stream { BLOCKS_AHEAD } else { 1 };
            let range = index * BLOCK_BYTES..piece.bytes.min(end * BLOCK_BYTES);
            self.fetch(piece, range, &list.as_chunks().0[index as usize..])
        };
        cached(index).map_or_else(fetch, Ok)?.map_err(|_| piece.hash.damage())
    }

    fn cached(&self, start: Start) -> Option<Fetched> {
        let mut cache = self.cache.lock();
        let (_, fetched) = cache.iter().rposition(|(it, _)| *it == start).and_then(|at| cache.remove(at))?;
        if fetched.as_ref().is_err_and(|&until| until <= Instant::now()) {
            return None;
        }
        cache.push_back((start, fetched.clone()));
        Some(fetched)
    }

    /// Keeps the blocks in a range of an object, which must have these hashes, and returns the first.
    fn fetch(&self, piece: Piece, range: Range<u64>, hashes: &[[u8; 32]]) -> io::Result<Fetched> {
        let (began, bytes) = self.insist(|| Ok((Instant::now(), self.store.part(piece, range.clone())?)))?;
        let (until, mut blocks) = (Instant::now() + RETRY + REST * began.elapsed(), Vec::new());
        for (start, &hash) in range.clone().step_by(BLOCK_BYTES as usize).zip(hashes) {
            let [from, to] =
                [start, range.end.min(start + BLOCK_BYTES)].map(|it| (it - range.start) as usize);
            let block = bytes.as_ref().map(|it| &it[from..to]).filter(|block| Hash::of(block) == Hash(hash));
            blocks.push(((piece.hash, start), block.map(Bytes::copy_from_slice).ok_or(until)));
        }
        let (first, mut cache) = (blocks[0].1.clone(), self.cache.lock());
        cache.extend(blocks);
        let spare = cache.len().saturating_sub(CACHED_BLOCKS);
        cache.drain(..spare);
        Ok(first)
    }

    /// Tries again while the place is out of reach. See [`ColdStore::until`].
    pub fn insist<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let is_outage = |error: &io::Error| matches!(error.kind(), ErrorKind::Other | ErrorKind::TimedOut);
        loop {
            match (read(), &self.store.stop) {
                (Err(error), Some(is_stopping)) if is_outage(&error) && !waiting::is_in_a_hurry() => {
                    tracing::error!(%error, "cannot go on without cold storage; waiting for it");
                    std::thread::sleep(RETRY);
                    if is_stopping() {
                        return Err(waiting::given_up());
                    }
                }
                (read, _) => return read,
            }
        }
    }
}
