//! Named objects in a folder or a bucket. Every call blocks, ends once the place falls silent, and may be made from any thread.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::SystemTime;

use bytes::Bytes;
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use crate::bucket::Bucket;
use crate::catalogues::CATALOGUES;
use crate::folder::Folder;
use crate::waiting::{self, Pulse, Stop};
use crate::{GIVEN_UP, PIECES};

const S3: &str = "s3://";
pub(crate) const WHOLE: Range<u64> = 0..u64::MAX;
/// So many objects of each kind are tried, to learn whether the place gives any.
const PROBES: usize = 3;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("cold").enable_all().build();
    runtime.expect("a thread can be started")
});

/// One owner's part of a place in cold storage.
#[derive(Clone)]
pub struct ColdStore {
    pub(crate) path: PathBuf,
    /// The folder within that place.
    pub(crate) prefix: String,
    pub(crate) stop: Option<Stop>,
    place: Place,
}

#[derive(Clone)]
enum Place {
    Folder(Arc<Folder>),
    Bucket(Arc<Bucket>),
}

/// What a listing says of an object.
pub struct Object {
    /// Its name within the folder that was listed.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// When it was written, by the storage's own clock.
    pub written_at: SystemTime,
}

/// Whether a place is written `s3://bucket/path`. Any other is a folder.
pub fn is_a_bucket(place: &Path) -> bool {
    place.to_string_lossy().starts_with(S3)
}

impl ColdStore {
    /// The objects under `prefix` in a folder that exists, or in a bucket. The `AWS_` environment variables say how to reach that.
    /// Nothing is asked of the place until it is used. The prefix begins with its network's id and a hyphen.
    pub fn new(path: PathBuf, prefix: String) -> Self {
        let network = prefix.split_inclusive('-').next().unwrap_or(&prefix);
        let place = match path.to_string_lossy().strip_prefix(S3) {
            Some(name) => Place::Bucket(Arc::new(Bucket::new(name))),
            None => Place::Folder(Arc::new(Folder::new(path.clone(), network))),
        };
        Self { path, prefix, stop: None, place }
    }

    /// The objects under another prefix in the very same place.
    pub fn beside(&self, prefix: String) -> Self {
        Self { prefix, ..self.clone() }
    }

    /// The folder or the bucket.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes every call give up once `stop` is true. Until then a [disk](crate::TieredDisk) that reads from here waits out an outage,
    /// except [in a hurry](crate::in_a_hurry).
    pub fn until(self, stop: Stop) -> Self {
        Self { stop: Some(stop), ..self }
    }

    /// Makes or replaces an object, whole and durably.
    pub fn put(&self, name: &str, bytes: impl Into<Bytes>) -> io::Result<()> {
        let bytes = bytes.into();
        self.call(name, |place, key, pulse| async move {
            match place {
                Place::Folder(it) => spawn_blocking(move || it.put(&key, &bytes, &pulse)).await?,
                Place::Bucket(it) => it.put(&key, bytes, &pulse).await,
            }
        })
    }

    /// A whole object.
    pub fn get(&self, name: &str) -> io::Result<Bytes> {
        self.get_range(name, WHOLE)
    }

    /// Removes an object, if it is there.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.call(name, |place, key, pulse| async move {
            match place {
                Place::Folder(it) => spawn_blocking(move || it.delete(&key, &pulse)).await?,
                Place::Bucket(it) => it.delete(&key).await,
            }
        })
    }

    /// The objects in a folder, sorted by name.
    pub fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let mut objects = self.list_some(folder, usize::MAX)?;
        objects.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(objects)
    }

    /// Fails if the place is out of reach, or lists objects and gives none of them.
    pub fn check_readable(&self) -> io::Result<()> {
        self.probe("").map(drop)
    }

    /// Unchecked bytes of an object, or `None` if this copy cannot be used though the place gives others. Whether it is missing,
    /// fails or hangs makes no difference, since storage with checksums of its own does any of those for rot. An error is an outage.
    pub(crate) fn read(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        // The second try comes between two signs of life, so that the end of an outage does not pass for damage.
        for _ in 0..2 {
            let error = match self.get_range(name, range.clone()) {
                Ok(bytes) => return Ok(Some(bytes)),
                Err(error) => error,
            };
            // Whoever is in a hurry has not waited long enough to blame the object.
            if error.kind() == GIVEN_UP || (waiting::is_in_a_hurry() && error.kind() != ErrorKind::NotFound) {
                return Err(error);
            }
            if !self.probe(name)? {
                let (place, prefix) = (self.path.display(), &self.prefix);
                return Err(io::Error::other(format!(
                    "{place} has nothing under {prefix}; is it the right place?"
                )));
            }
            tracing::debug!(name, %error, "an object in cold storage does not read");
        }
        Ok(None)
    }

    /// [`Self::check_readable`], with no try of the `suspect`. Says whether there is any object at all.
    fn probe(&self, suspect: &str) -> io::Result<bool> {
        let (mut has_any, mut outcome) = (false, Ok(()));
        for folder in [PIECES, CATALOGUES] {
            for object in self.list_some(folder, PROBES)? {
                let name = format!("{folder}/{}", object.name);
                has_any = true;
                if name != suspect {
                    let range = if object.bytes == 0 { WHOLE } else { 0..1 };
                    outcome = self.get_range(&name, range).map(drop);
                    if outcome.as_ref().err().is_none_or(|error| error.kind() == GIVEN_UP) {
                        return outcome.map(|()| true);
                    }
                }
            }
        }
        outcome.map(|()| has_any).map_err(io::Error::other)
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let got = self.call(name, |place, key, pulse| async move {
            match place {
                Place::Folder(it) => spawn_blocking(move || it.get(&key, range, &pulse)).await?,
                Place::Bucket(it) => it.get(&key, range, &pulse).await,
            }
        });
        got.map(Bytes::from)
    }

    fn list_some(&self, folder: &str, most: usize) -> io::Result<Vec<Object>> {
        self.call(folder, move |place, key, pulse| async move {
            match place {
                Place::Folder(it) => spawn_blocking(move || it.list(&key, most, &pulse)).await?,
                Place::Bucket(it) => it.list(&key, most, &pulse).await,
            }
        })
    }

    fn call<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        call: impl FnOnce(Place, String, Pulse) -> F,
    ) -> io::Result<T> {
        let (pulse, (reply, replied)) = (Pulse::new(), mpsc::channel());
        let answer = call(self.place.clone(), format!("{}/{name}", self.prefix), pulse.clone());
        // No error of the place's may pass for one of this crate's verdicts, or for a failure of the local disk.
        let plain = |error: io::Error| match error.kind() {
            ErrorKind::NotFound => error,
            _ => io::Error::other(error),
        };
        let wait = |deadline| {
            let task = RUNTIME.spawn(async move { reply.send(answer.await.map_err(plain)) });
            pulse.wait(&replied, deadline, self.stop.as_ref()).inspect_err(|_| task.abort())?
        };
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display()));
        waiting::deadline().and_then(wait).map_err(named)
    }
}
