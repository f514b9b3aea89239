//! An S3 bucket as a place. Its name is its identity, since nothing lies beneath it.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt};
use tokio::time::{sleep, timeout};

use crate::Object;
use crate::waiting::{Pulse, SILENCE, no_answer};

/// The client does not say how far an upload has got. So one goes on while the bucket answers other requests, down to this speed.
const SLOWEST_BYTES_A_SECOND: u64 = 8000;

pub(crate) struct Bucket {
    /// `bucket/path`
    name: String,
    client: OnceLock<PrefixStore<AmazonS3>>,
}

fn failure(error: object_store::Error) -> io::Error {
    match error {
        object_store::Error::NotFound { .. } => io::Error::new(ErrorKind::NotFound, error),
        _ => io::Error::other(error),
    }
}

impl Bucket {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), client: OnceLock::new() }
    }

    pub async fn put(&self, key: &str, bytes: Bytes, pulse: &Pulse) -> io::Result<()> {
        let longest = 3 * SILENCE + Duration::from_secs(bytes.len() as u64 / SLOWEST_BYTES_A_SECOND);
        let (client, key) = (self.client()?, Key::from(key));
        let watch = async {
            loop {
                pulse.expect_within(3 * SILENCE)?;
                sleep(SILENCE).await;
                match client.head(&key).await {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(failure(error)),
                }
            }
        };
        tokio::select! {
            put = client.put(&key, bytes.into()) => put.map(drop).map_err(failure),
            failed = timeout(longest, watch) => failed.unwrap_or_else(|_| Err(no_answer())),
        }
    }

    pub async fn delete(&self, key: &str) -> io::Result<()> {
        match self.client()?.delete(&key.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted.map_err(failure),
        }
    }

    /// As much of the range as the object has.
    pub async fn get(&self, key: &str, range: Range<u64>, pulse: &Pulse) -> io::Result<Vec<u8>> {
        let range = (range.end < u64::MAX).then(|| range.into());
        let found = self.client()?.get_opts(&key.into(), GetOptions { range, ..GetOptions::default() }).await;
        let (mut parts, mut bytes) = (found.map_err(failure)?.into_stream(), Vec::new());
        while let Some(part) = parts.try_next().await.map_err(failure)? {
            bytes.extend_from_slice(&part);
            pulse.expect_within(SILENCE)?;
        }
        Ok(bytes)
    }

    pub async fn list(&self, key: &str, most: usize, pulse: &Pulse) -> io::Result<Vec<Object>> {
        let folder = Key::from(key);
        let (mut listing, mut objects) = (self.client()?.list(Some(&folder)), Vec::new());
        while objects.len() < most
            && let Some(found) = listing.try_next().await.map_err(io::Error::other)?
        {
            // A listing also has whatever lies deeper.
            if found.location.parts().count() == folder.parts().count() + 1
                && let Some(name) = found.location.filename()
            {
                let (name, written_at) = (name.to_owned(), found.last_modified.into());
                objects.push(Object { name, bytes: found.size, written_at });
            }
            pulse.expect_within(SILENCE)?;
        }
        Ok(objects)
    }

    fn client(&self) -> io::Result<&PrefixStore<AmazonS3>> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let (bucket, path) = self.name.split_once('/').unwrap_or((&self.name, ""));
        let client = configured(AmazonS3Builder::from_env()).with_bucket_name(bucket).build();
        let client = client.map_err(io::Error::other)?;
        Ok(self.client.get_or_init(|| PrefixStore::new(client, path)))
    }
}

fn configured(mut builder: AmazonS3Builder) -> AmazonS3Builder {
    // An operator who writes `http://` has chosen plain HTTP.
    if builder.get_config_value(&AmazonS3ConfigKey::Endpoint).is_some_and(|it| it.starts_with("http://")) {
        builder = builder.with_allow_http(true);
    }
    // A bucket with Object Lock takes no upload without a checksum.
    if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    // The client's own limit is on a whole request, whatever its progress.
    builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_client_suits_a_plain_server_a_locked_bucket_and_a_slow_line() {
        let setting = |endpoint: &str, key| {
            configured(AmazonS3Builder::new().with_endpoint(endpoint)).get_config_value(&key).unwrap()
        };
        let allows_http = AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp);
        assert_eq!(["http://own", "https://own"].map(|it| setting(it, allows_http)), ["true", "false"]);
        assert_eq!(setting("https://own", AmazonS3ConfigKey::Checksum), "sha256");
        assert_eq!(setting("https://own", AmazonS3ConfigKey::Client(ClientConfigKey::Timeout)), "1day");
    }
}
