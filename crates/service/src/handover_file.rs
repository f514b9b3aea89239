//! The file `handover`, which a seat's holder leaves to the next.
//!
//! It has the only signatures on the inherited entries, so it is on both of the newcomer's disks, as the log is. The witness keeps it
//! without reading it.

use std::io;
use std::path::Path;
use std::time::Duration;

use tallyline_link::{Receiver, Sender};
use tallyline_protocol::{Digest, Domain};

use crate::write_private;

const NAME: &str = "handover";
/// The file grows with the log, so it crosses a link in pieces.
const PIECE_BYTES: usize = 1 << 20;

/// The contents of a file that matches its checksum.
pub struct HandoverFile {
    checksum: Digest,
    contents: Vec<u8>,
}

impl HandoverFile {
    /// A file with these contents.
    pub fn new(contents: Vec<u8>) -> Self {
        Self { checksum: Domain::Seal.hash_bytes(&[NAME.as_bytes(), &contents]), contents }
    }

    /// Tells two files apart.
    pub fn checksum(&self) -> Digest {
        self.checksum
    }

    /// What it holds.
    pub fn contents(&self) -> &[u8] {
        &self.contents
    }

    /// Reads the file in a node's `data` folder. One that is missing, damaged or unreadable is `None`.
    pub fn load(data: &Path) -> Option<Self> {
        let path = data.join(NAME);
        let bytes = std::fs::read(&path)
            .inspect_err(|error| tracing::info!(path = %path.display(), %error, "cannot read this file"))
            .ok()?;
        let (checksum, contents) = bytes.split_first_chunk()?;
        Some(Self::new(contents.to_vec())).filter(|file| file.checksum.0 == *checksum)
    }

    /// Writes the file durably.
    pub fn save(&self, data: &Path) -> io::Result<()> {
        write_private(data.join(NAME), [&self.checksum.0[..], &self.contents].concat())
    }

    /// Sends the contents to an end that calls [`Self::take`].
    pub async fn give(&self, sender: &mut Sender) -> tallyline_link::Result<()> {
        for piece in self.contents.chunks(PIECE_BYTES) {
            sender.send(&Some(piece)).await?;
        }
        sender.send(&None::<&[u8]>).await
    }

    /// Receives what the other end [gives](Self::give), unless it is silent for `patience`.
    pub async fn take(receiver: &mut Receiver, patience: Duration) -> tallyline_link::Result<Self> {
        let mut contents = Vec::new();
        while let Some(piece) = receiver.next_unless_silent::<Option<Vec<u8>>>(patience).await? {
            contents.extend(piece);
        }
        Ok(Self::new(contents))
    }
}
