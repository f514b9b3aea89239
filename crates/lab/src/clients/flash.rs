//! A phone's storage, in memory. Opening a wallet's log in a real folder takes some hundred system calls, which only slow the generator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_store::{Disk, File};

/// One folder. It loses nothing, so a sync has nothing to do.
#[derive(Default)]
pub struct Flash(Mutex<BTreeMap<String, Arc<Contents>>>);

/// A file, in pieces of one size. Buffers that grew would leave the allocator with freed blocks of every size.
#[derive(Default)]
#[allow(clippy::vec_box, reason = "a piece never moves")]
struct Contents(Mutex<(usize, Vec<Box<[u8; PIECE]>>)>);

const PIECE: usize = 1024;

/// For each piece that so many bytes from `offset` touch: its number, their place in it, and their place among all.
fn spans(offset: usize, len: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / PIECE..(offset + len).div_ceil(PIECE)).map(move |piece| {
        let (from, to) = (offset.max(piece * PIECE), (offset + len).min((piece + 1) * PIECE));
        (piece, from - piece * PIECE..to - piece * PIECE, from - offset..to - offset)
    })
}

impl Disk for Flash {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut files = self.0.lock();
        if files.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        Ok(files.entry(name.to_owned()).or_default().clone())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.lock().get(name).ok_or(ErrorKind::NotFound)?.clone())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(self.0.lock().remove(name).map(drop).ok_or(ErrorKind::NotFound)?)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

impl File for Contents {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.truncate(self.len()?.max(offset + bytes.len() as u64))?;
        let (_, pieces) = &mut *self.0.lock();
        spans(offset as usize, bytes.len())
            .for_each(|(piece, to, from)| pieces[piece][to].copy_from_slice(&bytes[from]));
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (len, pieces) = &*self.0.lock();
        if offset as usize + buffer.len() > *len {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        spans(offset as usize, buffer.len())
            .for_each(|(piece, from, to)| buffer[to].copy_from_slice(&pieces[piece][from]));
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.lock().0 as u64)
    }

    fn truncate(&self, new_len: u64) -> io::Result<()> {
        let (len, pieces) = &mut *self.0.lock();
        *len = new_len as usize;
        pieces.resize_with(len.div_ceil(PIECE), || Box::new([0; PIECE]));
        pieces.get_mut(*len / PIECE).into_iter().for_each(|last| last[*len % PIECE..].fill(0));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
