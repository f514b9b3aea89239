//! The treasury's last run, for the next process.
//!
//! A process cannot start until it knows how that run ended. If it was confirmed just before a crash, only an archive has its receipts,
//! but validators vote again for whoever has the payments. Sending them again is no more than a delay in the network, so the file may be
//! lost or old.

use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use tallyline_protocol::{SecretKey, Terms, wire};
use tallyline_service::write_private;

pub struct LastRun(PathBuf);

impl LastRun {
    pub fn in_folder(data: &Path) -> Self {
        Self(data.join("last-run"))
    }

    /// Call it before any of them is sent.
    pub fn save(&self, key: &SecretKey, payments: &[Terms]) {
        let bytes = wire::encode(&payments);
        if let Err(error) = write_private(&self.0, [&mark(key, &bytes)[..], &bytes].concat()) {
            tracing::warn!(%error, "cannot save the treasury's run, so a start after a crash may need an archive");
        }
    }

    pub fn read(&self, key: &SecretKey) -> Vec<Terms> {
        let file = std::fs::read(&self.0).unwrap_or_default();
        let whole = file.split_first_chunk().filter(|(found, bytes)| **found == mark(key, bytes));
        whole.and_then(|(_, bytes)| wire::decode(bytes).ok()).unwrap_or_default()
    }
}

/// What is read gets signed, so it must be just what this key has saved.
fn mark(key: &SecretKey, bytes: &[u8]) -> [u8; 32] {
    Sha256::digest([&b"tl/last-run"[..], &key.seed(), &Sha256::digest(bytes)].concat()).into()
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn a_file_that_is_damaged_or_another_keys_gives_nothing_to_sign() {
        let (folder, sample) = (tempfile::tempdir().unwrap(), Sample::new(1, 6));
        let (last, run) = (LastRun::in_folder(folder.path()), vec![sample.terms(0, 1, 0, 5); 4096]);
        last.save(&sample.banks[0], &run);
        assert_eq!([0, 1].map(|bank| last.read(&sample.banks[bank])), [run, Vec::new()]);
        let mut bytes = std::fs::read(&last.0).unwrap();
        bytes[50] ^= 1;
        std::fs::write(&last.0, bytes).unwrap();
        assert_eq!(last.read(&sample.banks[0]), []);
    }
}
