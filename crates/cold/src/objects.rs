//! Named objects in a folder or a bucket. Every call blocks, and may be made from any thread.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock, mpsc};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Runtime};

use crate::waiting::{self, Stop};

const S3: &str = "s3://";
/// How long a read waits for its answer, and a listing for each page. A read gets a second more for each megabyte.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("cold").enable_all().build();
    runtime.expect("a thread can be started")
});

/// One place in cold storage.
#[derive(Clone)]
pub struct ColdStore {
    pub(crate) place: PathBuf,
    /// The folder within that place.
    pub(crate) prefix: String,
    pub(crate) stop: Option<Stop>,
    bucket: Arc<OnceLock<Arc<dyn ObjectStore>>>,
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

fn failure(error: object_store::Error) -> io::Error {
    match error {
        object_store::Error::NotFound { .. } => io::Error::new(io::ErrorKind::NotFound, error),
        _ => io::Error::other(error),
    }
}

async fn in_time<T>(bytes: u64, answer: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
    let answer = tokio::time::timeout(ANSWER_TIMEOUT + Duration::from_micros(bytes), answer).await;
    answer.map_err(|_| waiting::no_answer())?.map_err(failure)
}

impl ColdStore {
    /// The objects under `prefix` in a folder that exists, or in a bucket. The `AWS_` environment variables say how to reach that.
    /// Nothing is asked of the place until it is used.
    pub fn new(place: PathBuf, prefix: String) -> Self {
        Self { place, prefix, stop: None, bucket: Arc::default() }
    }

    /// Makes every call give up once `stop` is true. Until then a [disk](crate::TieredDisk) that reads from here waits out an outage,
    /// except [in a hurry](crate::in_a_hurry).
    pub fn until(self, stop: Stop) -> Self {
        Self { stop: Some(stop), ..self }
    }

    /// Makes or replaces an object, whole and durably.
    pub fn put(&self, name: &str, bytes: impl Into<Bytes>) -> io::Result<()> {
        let payload = bytes.into().into();
        self.call(name, |store, key| async move { store.put(&key, payload).await.map(drop).map_err(failure) })
    }

    /// A whole object.
    pub fn get(&self, name: &str) -> io::Result<Bytes> {
        self.call(name, |store, key| async move {
            let object = in_time(0, store.get(&key)).await?;
            in_time(object.meta.size, object.bytes()).await
        })
    }

    /// Removes an object.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.call(name, |store, key| async move { store.delete(&key).await.map_err(failure) })
    }

    /// The objects in a folder, sorted by name.
    pub fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let mut objects = self.list_some(folder, usize::MAX)?;
        objects.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(objects)
    }

    /// Fails if the place is an empty folder. Nothing but a file in it tells new storage from a mount point whose volume is away.
    pub fn check_mounted(&self) -> io::Result<()> {
        const EMPTY: &str = "the folder is empty, like one whose volume is not mounted; if it is the right place, put any file in it";
        if is_a_bucket(&self.place) {
            return Ok(());
        }
        let place = self.place.clone();
        let look = move || place.read_dir()?.next().ok_or_else(|| io::Error::other(EMPTY))?.map(drop);
        self.call("", |_, _| async { tokio::task::spawn_blocking(look).await? })
    }

    /// Fails if there is no object at all. That is how a folder looks while its volume is not mounted.
    pub fn check_in_place(&self) -> io::Result<()> {
        let why =
            || format!("{} has nothing under {}; is it the right place?", self.place.display(), self.prefix);
        self.list_some("", 1)?.pop().map(drop).ok_or_else(|| io::Error::other(why()))
    }

    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = range.end - range.start;
        self.call(name, move |store, key| async move { in_time(bytes, store.get_range(&key, range)).await })
    }

    pub(crate) fn length_of(&self, name: &str) -> io::Result<u64> {
        self.call(name, |store, key| async move { Ok(in_time(0, store.head(&key)).await?.size) })
    }

    fn list_some(&self, folder: &str, most: usize) -> io::Result<Vec<Object>> {
        self.call(folder, move |store, key| async move {
            let (mut listing, mut objects) = (store.list(Some(&key)), Vec::new());
            while objects.len() < most
                && let Some(object) = in_time(0, listing.try_next()).await?
            {
                let (name, written_at) = (object.location.filename(), object.last_modified.into());
                objects.extend(name.map(|name| Object {
                    name: name.to_owned(),
                    bytes: object.size,
                    written_at,
                }));
            }
            Ok(objects)
        })
    }

    /// It fails with [`io::ErrorKind::NotFound`] only if the place is there, and lacks the object.
    fn call<T: Send + 'static, F: Future<Output = io::Result<T>> + Send>(
        &self,
        name: &str,
        call: impl FnOnce(Arc<dyn ObjectStore>, Key) -> F + Send + 'static,
    ) -> io::Result<T> {
        let (this, key, (reply, replied)) =
            (self.clone(), format!("{}/{name}", self.prefix), mpsc::channel());
        let answer = async move {
            // Even looking for a folder can hang.
            let store = tokio::task::spawn_blocking(move || this.connect()).await?;
            call(store.map_err(io::Error::other)?, key.into()).await
        };
        let wait = |deadline| {
            let task = RUNTIME.spawn(async move { reply.send(answer.await) });
            waiting::wait(&replied, deadline, self.stop.as_ref()).inspect_err(|_| task.abort())?
        };
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", self.place.display()));
        waiting::deadline().and_then(wait).map_err(named)
    }

    fn connect(&self) -> object_store::Result<Arc<dyn ObjectStore>> {
        let place = self.place.to_string_lossy();
        // A folder is looked for at each call, so that one whose volume is gone is not made anew on another.
        let Some(rest) = place.strip_prefix(S3) else {
            return Ok(Arc::new(LocalFileSystem::new_with_prefix(&self.place)?.with_fsync(true)));
        };
        if let Some(store) = self.bucket.get() {
            return Ok(store.clone());
        }
        let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
        let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
        Ok(self.bucket.get_or_init(|| Arc::new(PrefixStore::new(bucket, path))).clone())
    }
}
