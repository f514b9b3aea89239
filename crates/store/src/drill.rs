//! A folder's files, kept so that tests and fuzz targets can write them back with damage, and a disk to fill.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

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
        fs::create_dir_all(&self.root).unwrap();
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

/// A file system of 64 MiB, which can really be filled.
#[derive(Debug)]
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Runs the calling test again in a mount namespace of its own, where this gives the disk. Here it gives `None` once
    /// that run has passed, or if the system allows no such namespace.
    pub fn for_this_test() -> Option<Self> {
        const FOLDER: &str = "TALLYLINE_SMALL_DISK";
        if let Some(folder) = std::env::var_os(FOLDER) {
            return Some(Self(folder.into()));
        }
        let (folder, thread) = (scratch(), std::thread::current());
        let mounted = || {
            let script = format!(r#"mount -t tmpfs -o size=64m tmpfs "${FOLDER}" && exec "$@""#);
            let mut command = Command::new("unshare");
            command.args(["--user", "--map-root-user", "--mount", "sh", "-c", &script, "sh"]);
            command.env(FOLDER, folder.path());
            command
        };
        if !mounted().arg("true").status().is_ok_and(|status| status.success()) {
            eprintln!("skipped: a full disk needs user namespaces");
            return None;
        }
        let test = [thread.name().expect("a test's thread has its name"), "--exact"];
        let run = mounted().arg(std::env::current_exe().unwrap()).args(test).output().unwrap();
        let report = String::from_utf8_lossy(&run.stdout);
        assert!(run.status.success() && report.contains(" 1 passed"), "{report}");
        None
    }

    /// Where it is mounted.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Takes all the room but for `spare` bytes, and what files had set aside past their ends.
    pub fn fill(&self, spare: u64) {
        let mut folders = vec![self.0.clone()];
        while let Some(path) = folders.pop() {
            match path.metadata() {
                Ok(found) if found.is_dir() => {
                    folders.extend(fs::read_dir(path).unwrap().map(|it| it.unwrap().path()))
                }
                Ok(found) if found.len() > 0 => {
                    fs::File::options().write(true).open(path).unwrap().set_len(found.len()).unwrap();
                }
                _ => {}
            }
        }
        let mut ballast = fs::File::create(self.0.join("ballast")).unwrap();
        while ballast.write_all(&[0; 4096]).is_ok() {}
        ballast.set_len(ballast.metadata().unwrap().len().saturating_sub(spare)).unwrap();
    }

    /// Gives the room back.
    pub fn make_room(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}
