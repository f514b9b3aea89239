//! Replacing a folder's data so that a crash at any moment loses nothing.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tallyline_bank::owed::KEPT;
use tallyline_store::{DataFolder, FolderLock, create_folder_durably};

const SCRATCH: &str = "migrating";
/// A process that has just been killed may still hold its locks.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

/// Keeps every program, old or new, out of a folder. There is no lock if there is no such folder.
pub fn lock(folder: &Path) -> Result<Option<FolderLock>> {
    let (shown, deadline) = (folder.display(), Instant::now() + LOCK_PATIENCE);
    let owner = match folder.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        found => found.context(shown.to_string())?.uid(),
    };
    ensure!(
        owner == 0 || !rustix::process::geteuid().is_root(),
        "{shown} belongs to user {owner}, who could not use the files that root would leave; use `sudo -u '#{owner}'`"
    );
    loop {
        match FolderLock::acquire(folder) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                ensure!(Instant::now() < deadline, "{shown} is in use; stop the program that has it open");
                std::thread::sleep(LOCK_PATIENCE / 100);
            }
            locked => return locked.map(Some).context(shown.to_string()),
        }
    }
}

/// What a folder holds, in order. One that is absent holds nothing.
pub(crate) fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths: std::io::Result<Vec<_>> = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
    };
    let mut paths = paths.context(folder.display().to_string())?;
    paths.sort();
    Ok(paths)
}

pub(crate) fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// Room for work in progress. What a killed run left there is thrown away.
pub(crate) struct Scratch(pub PathBuf);

impl Scratch {
    pub fn within(folder: &Path) -> Result<Self> {
        Self::clear(folder)?;
        let path = folder.join(SCRATCH);
        fs::create_dir_all(&path).context(path.display().to_string())?;
        Ok(Self(path))
    }

    /// A run may have been killed after its last step, too.
    pub fn clear(folder: &Path) -> Result<()> {
        let path = folder.join(SCRATCH);
        if path.exists() { fs::remove_dir_all(&path).context(path.display().to_string()) } else { Ok(()) }
    }

    /// A copy of an old folder that today's store will open. Opening a log repairs it, so the original is never opened.
    pub fn copy(&self, old: &Path, name: &str) -> Result<PathBuf> {
        let copy = self.0.join(name);
        copy_numbered(old, &copy)
            .with_context(|| format!("cannot copy {} to {}", old.display(), copy.display()))?;
        Ok(copy)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _left_for_the_next_run = fs::remove_dir_all(&self.0);
    }
}

fn copy_numbered(from: &Path, to: &Path) -> Result<()> {
    DataFolder::write_number(to)?;
    list(from)?.iter().try_for_each(|path| match to.join(name(path)) {
        copy if path.is_dir() => copy_numbered(path, &copy),
        copy => Ok(fs::copy(path, copy).map(drop)?),
    })
}

/// Puts the durable folder `new` in the place of `old`, and keeps that. It takes one step, so no program finds the place empty.
pub(crate) fn replace(old: &Path, new: &Path, kind: DataFolder) -> Result<()> {
    // A run that was killed before the exchange has left its new folder where the old one was to go.
    let is_left_over = |place: &Path| DataFolder::is_claimed(place) && kind.check(place).is_ok();
    let kept = places_for(old).find(|it| !it.exists() || is_left_over(it)).expect("there is no last place");
    if kept.exists() {
        fs::rename(&kept, new.with_extension("left-over"))?;
    }
    rename(new, &kept)?;
    renameat_with(CWD, old, CWD, &kept, RenameFlags::EXCHANGE).with_context(|| {
        format!("cannot exchange {} for its upgrade; move it to a local disk", old.display())
    })?;
    [old, &kept].into_iter().try_for_each(sync_name)
}

/// Leaves a folder with nothing but what is kept. The folder itself stays, since it may be where a disk is mounted.
pub(crate) fn set_aside(folder: &Path, kind: DataFolder) -> Result<()> {
    let mut paths = list(folder)?;
    // Data goes last, so the folder is of format 1 until all of it has gone.
    paths.retain(|path| kind.is_data(name(path)) || name(path).ends_with(".owed"));
    paths.sort_by_key(|path| kind.is_data(name(path)));
    paths.iter().try_for_each(|path| move_aside(path))
}

/// Moves one old file or folder to where such things are kept.
pub(crate) fn move_aside(path: &Path) -> Result<()> {
    rename(path, &places_for(path).find(|it| !it.exists()).expect("there is no last place"))
}

/// Where old data is kept. A backup that is upgraded later goes to `format-1.2`, and so on.
fn places_for(old: &Path) -> impl Iterator<Item = PathBuf> {
    let folders = [KEPT.to_owned()].into_iter().chain((2..).map(|number| format!("{KEPT}.{number}")));
    folders.map(|folder| old.with_file_name(folder).join(name(old)))
}

pub(crate) fn rename(from: &Path, to: &Path) -> Result<()> {
    create_folder_durably(to.parent().expect("it is in a folder"))
        .and_then(|()| fs::rename(from, to))
        .with_context(|| format!("cannot move {} to {}", from.display(), to.display()))?;
    [to, from].into_iter().try_for_each(sync_name)
}

pub(crate) fn sync_name(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().expect("it is in a folder");
    File::open(folder).and_then(|it| it.sync_all()).context(folder.display().to_string())
}
