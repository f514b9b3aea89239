//! A folder's files, kept so that tests and fuzz targets can write them back with damage.

use std::fs;
use std::path::{Path, PathBuf};

/// A file, a kind of damage, a position in the file, and a value.
pub type Damage = (u8, u8, u16, u16);

/// What a folder held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    root: PathBuf,
    files: Vec<File>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct File {
    path: PathBuf,
    /// Without the zeros at the end, of which a store may have set aside megabytes.
    bytes: Vec<u8>,
    zeros: usize,
}

impl Snapshot {
    /// Reads every file below `root`.
    pub fn take(root: &Path) -> Self {
        let (mut folders, mut files) = (vec![root.to_owned()], Vec::new());
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                let Ok(mut bytes) = fs::read(&path) else {
                    folders.push(path);
                    continue;
                };
                let zeros = bytes.iter().rev().take_while(|&&byte| byte == 0).count();
                bytes.truncate(bytes.len() - zeros);
                files.push(File { path, bytes, zeros });
            }
        }
        files.sort_by(|a, b| a.path.cmp(&b.path));
        Self { root: root.to_owned(), files }
    }

    /// One flipped bit for each byte of the files whose paths within the folder are `chosen`.
    pub fn flips(&self, chosen: impl Fn(&Path) -> bool) -> Vec<Damage> {
        let files = (0..=u8::MAX).zip(&self.files);
        let files = files.filter(|(_, file)| chosen(file.path.strip_prefix(&self.root).unwrap()));
        let flips = |(index, file): (u8, &File)| {
            (0..=u16::MAX).take(file.bytes.len() + 1).map(move |at| (index, 0, at, 1 << (at % 7)))
        };
        files.flat_map(flips).collect()
    }

    /// The loss of each file, and of its second half.
    pub fn losses(&self) -> Vec<Damage> {
        let losses =
            |(index, file): (u8, &File)| [(index, 3, 0, 0), (index, 2, (file.bytes.len() / 2) as u16, 0)];
        (0..=u8::MAX).zip(&self.files).flat_map(losses).collect()
    }

    /// Puts the folder back as it was, but for the first few of these.
    pub fn restore(&self, damage: &[Damage]) {
        let mut files = self.files.clone();
        for &(file, kind, position, value) in damage.iter().take(4) {
            let Some(index) = usize::from(file).checked_rem(files.len()) else { break };
            let File { bytes, zeros, .. } = &mut files[index];
            let position = usize::from(position) % (bytes.len() + 1);
            let rest = bytes.iter_mut().skip(position);
            match kind % 4 {
                0 => rest.take(1).for_each(|byte| *byte ^= value as u8),
                1 => rest.take(value.into()).for_each(|byte| *byte = 0),
                2 => (_, *zeros) = (bytes.truncate(position), 0),
                _ => drop(files.remove(index)),
            }
        }
        let _may_be_gone = fs::remove_dir_all(&self.root);
        for File { path, bytes, zeros } in files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, &bytes).unwrap();
            fs::File::options()
                .write(true)
                .open(path)
                .unwrap()
                .set_len((bytes.len() + zeros) as u64)
                .unwrap();
        }
    }
}

/// A temporary folder, in memory where the system has a place for that: a drill syncs thousands of times.
pub fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
