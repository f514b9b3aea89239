//! Named objects in a folder or a bucket. Every call blocks, and may be made from any thread.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock, mpsc};
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Runtime};

const S3: &str = "s3://";

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("cold").enable_all().build();
    runtime.expect("a thread can be started")
});

/// One place in cold storage.
pub struct ColdStore {
    pub(crate) place: PathBuf,
    /// The folder within that place.
    pub(crate) prefix: String,
    store: OnceLock<Arc<dyn ObjectStore>>,
}

/// What a listing says of an object.
pub struct Object {
    /// Its name within the folder that was listed.
    pub name: String,
    /// When it was written, by the storage's own clock.
    pub written_at: SystemTime,
}

/// Whether a place is written `s3://bucket/path`. Any other is a folder.
pub fn is_a_bucket(place: &Path) -> bool {
    place.to_string_lossy().starts_with(S3)
}

impl ColdStore {
    /// The objects under `prefix` in a folder that exists, or in a bucket. The `AWS_` environment variables say how to reach that.
    /// Nothing is asked of the place until it is used.
    pub fn new(place: PathBuf, prefix: String) -> Self {
        Self { place, prefix, store: OnceLock::new() }
    }

    /// Makes or replaces an object, whole and durably.
    pub fn put(&self, name: &str, bytes: impl Into<Bytes>) -> io::Result<()> {
        let payload = bytes.into().into();
        self.call(name, |store, key| async move { store.put(&key, payload).await.map(drop) })
    }

    /// A whole object.
    pub fn get(&self, name: &str) -> io::Result<Bytes> {
        self.call(name, |store, key| async move { store.get(&key).await?.bytes().await })
    }

    /// Removes an object.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.call(name, |store, key| async move { store.delete(&key).await })
    }

    /// The objects in a folder, sorted by name.
    pub fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let all: Vec<_> = self.call(folder, |store, key| store.list(Some(&key)).try_collect())?;
        let object = |it: object_store::ObjectMeta| {
            Some(Object { name: it.location.filename()?.to_owned(), written_at: it.last_modified.into() })
        };
        let mut objects = Vec::from_iter(all.into_iter().filter_map(object));
        objects.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(objects)
    }

    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.call(name, |store, key| async move { store.get_range(&key, range).await })
    }

    pub(crate) fn length_of(&self, name: &str) -> io::Result<u64> {
        self.call(name, |store, key| async move { Ok(store.head(&key).await?.size) })
    }

    /// It fails with [`io::ErrorKind::NotFound`] only if the place is there, and lacks the object.
    fn call<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        call: impl FnOnce(Arc<dyn ObjectStore>, Key) -> F,
    ) -> io::Result<T> {
        let failed = |kind, error| io::Error::new(kind, format!("{}: {error}", self.place.display()));
        let store = self.connect().map_err(|error| failed(io::ErrorKind::Other, error))?;
        let (call, (reply, replied)) =
            (call(store, format!("{}/{name}", self.prefix).into()), mpsc::channel());
        RUNTIME.spawn(async move { reply.send(call.await) });
        replied.recv().map_err(io::Error::other)?.map_err(|error| match error {
            object_store::Error::NotFound { .. } => failed(io::ErrorKind::NotFound, error),
            _ => failed(io::ErrorKind::Other, error),
        })
    }

    fn connect(&self) -> object_store::Result<Arc<dyn ObjectStore>> {
        let place = self.place.to_string_lossy();
        // A folder is looked for at each call, so that one whose volume is gone is not made anew on another.
        let Some(rest) = place.strip_prefix(S3) else {
            return Ok(Arc::new(LocalFileSystem::new_with_prefix(&self.place)?.with_fsync(true)));
        };
        if let Some(store) = self.store.get() {
            return Ok(store.clone());
        }
        let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
        let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
        Ok(self.store.get_or_init(|| Arc::new(PrefixStore::new(bucket, path))).clone())
    }
}
