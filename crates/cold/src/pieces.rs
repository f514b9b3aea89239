//! A file as pieces, each an object that is named by a hash.
//!
//! An object holds its piece's blocks, and then the hash of each block. Its name is the hash of that list. So one block can be read
//! and checked without the others.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_store::File;

use crate::{ColdStore, Files, GIVEN_UP};

/// The folder of the pieces.
pub const PIECES: &str = "pieces";
pub(crate) const PIECE_BYTES: u64 = 32 << 20;
pub(crate) const BLOCK_BYTES: u64 = 256 << 10;
const HASH_BYTES: u64 = 32;

/// Names a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hash(pub(crate) [u8; HASH_BYTES as usize]);

/// All that it takes to read a stored file back, and to check it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdFile {
    bytes: u64,
    hashes: Vec<Hash>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Piece {
    pub hash: Hash,
    pub bytes: u64,
}

impl Hash {
    /// The hash that an object in [`PIECES`] is named by.
    pub fn parse(name: &str) -> Option<Self> {
        hex::FromHex::from_hex(name).ok().map(Self)
    }

    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    fn object(self) -> String {
        format!("{PIECES}/{self}")
    }

    pub(crate) fn damage(self) -> io::Error {
        io::Error::new(
            ErrorKind::InvalidData,
            format!("{} is damaged, missing or unreadable in cold storage", self.object()),
        )
    }
}

impl std::fmt::Display for Hash {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&hex::encode(self.0))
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
    pub fn list(self) -> Range<u64> {
        self.bytes..self.bytes + self.bytes.div_ceil(BLOCK_BYTES) * HASH_BYTES
    }
}

fn list_of(blocks: &[u8]) -> Vec<u8> {
    blocks.chunks(BLOCK_BYTES as usize).flat_map(|block| Hash::of(block).0).collect()
}

fn object_of(file: &dyn File, start: u64, length: u64) -> io::Result<(Hash, Vec<u8>)> {
    let mut object = vec![0; length as usize];
    file.read_at(start, &mut object)?;
    let list = list_of(&object);
    object.extend(&list);
    Ok((Hash::of(&list), object))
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
        let mut stored = ColdFile::default();
        while stored.bytes < bytes {
            go_on()?;
            self.store_more(&mut stored, (file, bytes), present)?;
        }
        Ok(stored)
    }

    /// One step of [`Self::store`], which adds a piece to what has been `stored` of the file.
    pub fn store_more(
        &self,
        stored: &mut ColdFile,
        (file, bytes): (&dyn File, u64),
        present: &mut BTreeSet<Hash>,
    ) -> io::Result<()> {
        let length = PIECE_BYTES.min(bytes - stored.bytes);
        let (hash, object) = object_of(file, stored.bytes, length)?;
        if !present.contains(&hash) {
            self.put_piece(Piece { hash, bytes: length }, object)?;
            present.insert(hash);
        }
        stored.hashes.push(hash);
        stored.bytes += length;
        Ok(())
    }

    /// Reads a piece back. If that fails, it is stored again from the `original`, provided that that is as it was.
    pub fn check(&self, stored: &ColdFile, index: usize, original: &dyn File) -> io::Result<()> {
        let failure = match self.fetch(stored, index) {
            Err(error) if error.kind() != GIVEN_UP => error,
            fetched => return fetched.map(drop),
        };
        let piece = stored.piece(index);
        let (hash, object) = object_of(original, index as u64 * PIECE_BYTES, piece.bytes)?;
        if hash != piece.hash {
            return Err(failure);
        }
        self.put_piece(piece, object).inspect(|()| tracing::warn!(%failure, "a piece was stored again"))
    }

    fn put_piece(&self, piece: Piece, object: Vec<u8>) -> io::Result<()> {
        self.put(&piece.hash.object(), object)?;
        self.fetch_piece(piece).map(drop)
    }

    /// The pieces that the store says that it has.
    pub fn pieces(&self) -> io::Result<BTreeSet<Hash>> {
        Ok(self.list(PIECES)?.iter().filter_map(|it| Hash::parse(&it.name)).collect())
    }

    /// The names of the files of which a piece is missing or too short, as far as one listing shows.
    pub fn incomplete(&self, mut files: Files) -> io::Result<Vec<String>> {
        if !files.is_empty() {
            let objects = self.list(PIECES)?.into_iter();
            let lengths =
                BTreeMap::from_iter(objects.filter_map(|it| Some((Hash::parse(&it.name)?, it.bytes))));
            let is_there = |piece: Piece| lengths.get(&piece.hash).is_some_and(|&it| it >= piece.list().end);
            files.retain(|_, file| !(0..file.hashes.len()).all(|index| is_there(file.piece(index))));
        }
        Ok(files.into_keys().collect())
    }

    /// One piece of a file. It fails with [`ErrorKind::InvalidData`] if that cannot be used, though the place gives others.
    pub fn fetch(&self, file: &ColdFile, index: usize) -> io::Result<Bytes> {
        self.fetch_piece(file.piece(index))
    }

    /// Whether a stored file begins with every byte of an `earlier` one, which need not be readable itself.
    pub fn begins_with(&self, file: &ColdFile, earlier: &ColdFile) -> io::Result<bool> {
        if file.bytes < earlier.bytes {
            return Ok(false);
        }
        for index in (0..earlier.hashes.len()).filter(|&at| file.hashes[at] != earlier.hashes[at]) {
            let Piece { hash, bytes } = earlier.piece(index);
            if Hash::of(&list_of(&self.fetch(file, index)?[..bytes as usize])) != hash {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn fetch_piece(&self, piece: Piece) -> io::Result<Bytes> {
        let mut blocks = self.part(piece, 0..piece.list().end)?.ok_or(piece.hash.damage())?;
        let list = blocks.split_off(piece.bytes as usize);
        (Hash::of(&list) == piece.hash && list == list_of(&blocks))
            .then_some(blocks)
            .ok_or(piece.hash.damage())
    }

    /// Unchecked bytes of a piece's object, unless that cannot be used or is too short.
    pub(crate) fn part(&self, piece: Piece, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let bytes = self.read(&piece.hash.object(), range.clone())?;
        Ok(bytes.filter(|it| it.len() as u64 == range.end - range.start))
    }
}
