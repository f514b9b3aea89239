//! A file as pieces, each an object that is named by a hash.
//!
//! An object holds its piece's blocks, and then the hash of each block. Its name is the hash of that list. So one block can be read
//! and checked without the others.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_store::File;

use crate::ColdStore;

/// The folder of the pieces.
pub const PIECES: &str = "pieces";
const PIECE_BYTES: u64 = 32 << 20;
const BLOCK_BYTES: u64 = 256 << 10;
const HASH_BYTES: u64 = 32;
/// Up to 32 MiB.
const CACHED_BLOCKS: usize = 128;

/// Names a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hash([u8; HASH_BYTES as usize]);

/// All that it takes to read a stored file back, and to check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdFile {
    bytes: u64,
    hashes: Vec<Hash>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Piece {
    hash: Hash,
    bytes: u64,
}

/// A piece, and a place in its object.
type Start = (Hash, u64);

/// Reads files in cold storage, and keeps the blocks that it read last.
pub(crate) struct Reader {
    pub store: ColdStore,
    /// A damaged block has no bytes, since a scrubber goes on to try each of its sectors.
    cache: Mutex<VecDeque<(Start, Option<Bytes>)>>,
}

impl Hash {
    /// The hash that an object in [`PIECES`] is named by.
    pub fn parse(name: &str) -> Option<Self> {
        hex::FromHex::from_hex(name).ok().map(Self)
    }

    fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    fn object(self) -> String {
        format!("{PIECES}/{}", hex::encode(self.0))
    }

    fn damage(self) -> io::Error {
        io::Error::new(
            ErrorKind::InvalidData,
            format!("{} is damaged or missing in cold storage", self.object()),
        )
    }
}

impl ColdFile {
    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The names of its pieces.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    pub(crate) fn piece(&self, index: usize) -> Piece {
        Piece { hash: self.hashes[index], bytes: PIECE_BYTES.min(self.bytes - index as u64 * PIECE_BYTES) }
    }
}

impl Piece {
    /// Where its object has the hashes of its blocks.
    fn list(self) -> Range<u64> {
        self.bytes..self.bytes + self.bytes.div_ceil(BLOCK_BYTES) * HASH_BYTES
    }
}

fn list_of(blocks: &[u8]) -> Vec<u8> {
    blocks.chunks(BLOCK_BYTES as usize).flat_map(|block| Hash::of(block).0).collect()
}

impl ColdStore {
    /// Stores the first so many bytes of a file, but for the pieces that are `present`, and adds the others to those. It asks
    /// `go_on` before each piece.
    pub fn store(
        &self,
        (file, bytes): (&dyn File, u64),
        present: &mut BTreeSet<Hash>,
        go_on: impl Fn() -> io::Result<()>,
    ) -> io::Result<ColdFile> {
        let mut hashes = Vec::new();
        for start in (0..bytes).step_by(PIECE_BYTES as usize) {
            go_on()?;
            let mut object = vec![0; PIECE_BYTES.min(bytes - start) as usize];
            file.read_at(start, &mut object)?;
            let list = list_of(&object);
            let hash = Hash::of(&list);
            if !present.contains(&hash) {
                object.extend(list);
                self.put(&hash.object(), object)?;
                present.insert(hash);
            }
            hashes.push(hash);
        }
        Ok(ColdFile { bytes, hashes })
    }

    /// One piece of a file. It fails with [`ErrorKind::InvalidData`] if that is damaged or missing.
    pub fn fetch(&self, file: &ColdFile, index: usize) -> io::Result<Bytes> {
        let piece = file.piece(index);
        let mut blocks = self.part(piece, 0..piece.list().end)?.ok_or(piece.hash.damage())?;
        let list = blocks.split_off(piece.bytes as usize);
        (Hash::of(&list) == piece.hash && list == list_of(&blocks))
            .then_some(blocks)
            .ok_or(piece.hash.damage())
    }

    /// Unchecked bytes of a piece's object, unless that is missing or too short.
    fn part(&self, piece: Piece, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let name = piece.hash.object();
        match self.get_range(&name, range.clone()) {
            Ok(bytes) => Ok((bytes.len() as u64 == range.end - range.start).then_some(bytes)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(_) if self.length_of(&name).is_ok_and(|length| length < range.end) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl Reader {
    pub fn new(store: ColdStore) -> Self {
        Self { store, cache: Mutex::default() }
    }

    /// See [`File::read_at`].
    pub fn read_at(&self, file: &ColdFile, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        if offset + buffer.len() as u64 > file.bytes {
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

    fn block(&self, piece: Piece, index: u64) -> io::Result<Bytes> {
        let list = self.checked(piece, piece.list(), piece.hash)?;
        let (start, hash) = (index * BLOCK_BYTES, Hash(list.as_chunks().0[index as usize]));
        self.checked(piece, start..piece.bytes.min(start + BLOCK_BYTES), hash)
    }

    /// The part of an object that has this hash.
    fn checked(&self, piece: Piece, range: Range<u64>, hash: Hash) -> io::Result<Bytes> {
        let (key, mut cache) = ((piece.hash, range.start), self.cache.lock());
        let cached = cache.iter().rposition(|(it, _)| *it == key).and_then(|at| cache.remove(at));
        let bytes = match cached {
            Some((_, bytes)) => bytes,
            None => parking_lot::MutexGuard::unlocked(&mut cache, || {
                self.store.part(piece, range).map(|it| it.filter(|bytes| Hash::of(bytes) == hash))
            })?,
        };
        if cache.len() >= CACHED_BLOCKS {
            cache.pop_front();
        }
        cache.push_back((key, bytes.clone()));
        bytes.ok_or(piece.hash.damage())
    }
}
