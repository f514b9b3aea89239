//! What the store does about the operating system's errors, before it reports them.

use std::io;
use std::path::Path;
use std::time::Duration;

use rustix::io::Errno;

const DESCRIPTOR_TRIES: u32 = 5000;
const DESCRIPTOR_PAUSE: Duration = Duration::from_millis(2);

/// A flood of connections can use up the process's descriptors for a moment. That is no failure of the disk, so it is sat out.
pub fn with_a_descriptor<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let is_lack =
        |error: &io::Error| matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE));
    for _ in 0..DESCRIPTOR_TRIES {
        match open() {
            Err(error) if is_lack(&error) => std::thread::sleep(DESCRIPTOR_PAUSE),
            opened => return opened,
        }
    }
    open()
}

/// Gives a failed read the kind that [`File::read_at`](crate::File::read_at) promises, if the disk or a file system's own
/// checksum says that the bytes are lost.
pub(crate) fn of_a_read(error: io::Error) -> io::Error {
    match Errno::from_io_error(&error) {
        Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA) => {
            io::Error::new(io::ErrorKind::InvalidData, error)
        }
        _ => error,
    }
}

/// Puts the path in an error. A process may have two disks, and its operator must not replace the sound one.
pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
