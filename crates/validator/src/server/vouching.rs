//! The operator's word that the validator's two disks have not both gone back, which stands in for the archives' answers.
//!
//! The word is a file in the data folder, so a backup may hold it. Therefore it counts for one start, for an hour, and only in
//! the very file that was written.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

const NAME: &str = "VOUCHED";
const LASTS: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What a copy of a file does not share with it.
fn identity(file: &Metadata) -> String {
    format!("{} {:?}\n", file.ino(), file.created().ok())
}

pub(super) fn give(data: &Path) -> io::Result<()> {
    let mut file = File::create(data.join(NAME))?;
    file.write_all(identity(&file.metadata()?).as_bytes())
}

fn is_given(data: &Path) -> io::Result<bool> {
    let (file, text) = (fs::metadata(data.join(NAME))?, fs::read_to_string(data.join(NAME))?);
    Ok(text == identity(&file) && file.modified()?.elapsed().is_ok_and(|age| age < LASTS))
}

/// Waits until the word has been given.
pub(super) async fn given(data: &Path) {
    while !is_given(data).unwrap_or(false) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Deletes the word. Call this before the first signature, after which a copy of the disks may be old.
pub(super) fn use_up(data: &Path) -> io::Result<()> {
    match fs::remove_file(data.join(NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(data)?.sync_all()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_word_counts_once_for_an_hour_and_not_in_a_copy() {
        let [data, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (data, copy) = (data.path(), copy.path());
        give(data).unwrap();
        fs::copy(data.join(NAME), copy.join(NAME)).unwrap();
        assert_eq!([is_given(data).unwrap(), is_given(copy).unwrap()], [true, false]);
        File::open(data.join(NAME)).unwrap().set_modified(std::time::SystemTime::now() - LASTS).unwrap();
        assert!(!is_given(data).unwrap());
        give(data).unwrap();
        use_up(data).unwrap();
        assert!(is_given(data).is_err());
    }
}
