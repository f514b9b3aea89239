//! How a bank's folders say that it dates from format 1, and so must not start without its opening orders.
//!
//! The upgrade leaves an empty file in `data` and in `mirror`, whose name has the hash of those orders.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

use sha2::{Digest as _, Sha256};
use tallyline_protocol::Digest;
use tallyline_store::create_folder_durably;

const MARK: &str = "OPENING-";
/// The folder in which the upgrade keeps old data. It is the only trace that the first release of format 2 left.
pub const KEPT: &str = "format-1";

/// What the folders ask of a bank whose books show no opening orders.
#[derive(Clone, Debug, Default)]
pub(crate) struct Owed {
    /// Whether they ask for any.
    pub is_upgraded: bool,
    marks: Vec<String>,
}

impl Owed {
    pub fn read(folders: [&Path; 2]) -> io::Result<Self> {
        let marks = [marks_in(folders[0])?, marks_in(folders[1])?].concat();
        Ok(Self { is_upgraded: !marks.is_empty() || folders.iter().any(|it| it.join(KEPT).exists()), marks })
    }

    /// Whether the orders with this hash will do.
    pub fn is_met_by(&self, hash: [u8; 32]) -> bool {
        self.marks.iter().all(|it| *it == mark_of(hash))
    }
}

/// Notes durably in each folder that the bank must carry out this file before it does anything else.
pub fn mark(folders: [&PathBuf; 2], orders: &Path) -> io::Result<()> {
    let mark = mark_of(hash_of(orders)?);
    for folder in folders {
        create_folder_durably(folder)?;
        File::create(folder.join(&mark))?;
        marks_in(folder)?
            .iter()
            .filter(|it| **it != mark)
            .try_for_each(|it| fs::remove_file(folder.join(it)))?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

/// What tells one file of orders from another.
pub fn hash_of(file: &Path) -> io::Result<[u8; 32]> {
    let (mut reader, mut hasher) = (BufReader::with_capacity(1 << 20, File::open(file)?), Sha256::new());
    while let bytes @ [_, ..] = reader.fill_buf()? {
        let length = bytes.len();
        hasher.update(bytes);
        reader.consume(length);
    }
    Ok(hasher.finalize().into())
}

fn mark_of(hash: [u8; 32]) -> String {
    format!("{MARK}{}", Digest(hash))
}

fn marks_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names: Vec<_> = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries?
            .map(|it| Ok(it?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<_>>()?,
    };
    names.retain(|name| name.starts_with(MARK));
    Ok(names)
}
