//! Power cuts for real programs, with no need for root.
//!
//! A killed process loses nothing, since the kernel has its writes. So `power.c` records what each sync made durable,
//! and a cut rebuilds the folder from that alone: every byte and every name that was not synced is gone.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::program::{TALLYLINE, finish};

const IS_FOLDER: u32 = 0o40000;

/// The power to some folders, which one process at a time may write to.
pub struct Power {
    folders: Vec<PathBuf>,
    scratch: TempDir,
}

impl Power {
    /// All that is in `folders` now is durable.
    pub fn on(folders: &[&Path]) -> Self {
        let power =
            Self { folders: folders.iter().map(PathBuf::from).collect(), scratch: TempDir::new().unwrap() };
        let mut compile = Command::new("cc");
        compile.args([
            "-shared",
            "-fPIC",
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/power.c"),
            "-o",
        ]);
        compile.arg(power.scratch.path().join("power.so"));
        finish(compile).expect(0);
        power.sync_all();
        power
    }

    /// The command line that runs `argv` on this power.
    pub fn argv(&self, argv: impl IntoIterator<Item = impl Into<String>>) -> Vec<String> {
        let scratch = self.scratch.path().display();
        let env =
            ["env".to_owned(), format!("LD_PRELOAD={scratch}/power.so"), format!("SYNCED={scratch}/synced")];
        env.into_iter().chain(argv.into_iter().map(Into::into)).collect()
    }

    /// `tallyline LINE` in `folder`, on this power.
    pub fn tallyline(&self, folder: &Path, line: &str) -> Command {
        let mut command = self.command([TALLYLINE].into_iter().chain(line.split_whitespace()));
        command.current_dir(folder);
        command
    }

    /// Loses all that was not synced. The process must have ended.
    pub fn cut(&self) {
        for folder in &self.folders {
            let inode = folder.metadata().unwrap().ino();
            self.rebuild(folder, inode);
        }
        fs::remove_dir_all(self.synced()).unwrap();
        self.sync_all();
    }

    /// In place, as a real cut is, since a wallet can tell one from its copy.
    fn rebuild(&self, folder: &Path, inode: u64) {
        fs::create_dir_all(folder).unwrap();
        let mut unsynced: BTreeSet<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
        for line in fs::read_to_string(self.synced().join(inode.to_string())).unwrap_or_default().lines() {
            let [inode, mode, name] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
            let (path, mode) = (folder.join(name), u32::from_str_radix(mode, 8).unwrap());
            unsynced.remove(&path);
            if mode & IS_FOLDER != 0 {
                self.rebuild(&path, inode.parse().unwrap());
            } else if let synced = fs::read(self.synced().join(inode)).unwrap_or_default()
                && !fs::read(&path).is_ok_and(|present| present == synced)
            {
                fs::write(&path, synced).unwrap();
            }
            if path.metadata().unwrap().mode() != mode {
                fs::set_permissions(path, Permissions::from_mode(mode & 0o777)).unwrap();
            }
        }
        for path in unsynced {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
    }

    fn sync_all(&self) {
        fs::create_dir(self.synced()).unwrap();
        let mut sync = self.command(["find"]);
        sync.args(&self.folders).args(["-exec", "sync", "{}", "+"]);
        finish(sync).expect(0);
    }

    /// `argv`, on this power.
    pub fn command<'a>(&self, argv: impl IntoIterator<Item = &'a str>) -> Command {
        let mut command = Command::new("env");
        command.args(&self.argv(argv)[1..]);
        command
    }

    fn synced(&self) -> PathBuf {
        self.scratch.path().join("synced")
    }
}
