//! Receipts that payers have handed over, and that the till has not yet numbered.
//!
//! Each is a file, so any process can add one, whether or not the till is running.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_protocol::{Account, Network};
use tallyline_service::amendments::once_learned_blocking;
use tallyline_service::write_atomic;
use tallyline_store::{DataFolder, create_folder_durably, with_a_descriptor};

use crate::{Error, Paid};

const EXTENSION: &str = "receipt";

/// The way into a till for a receipt that comes from its payer.
#[derive(Clone, Debug)]
pub struct Inbox {
    folder: PathBuf,
    network: Arc<Network>,
    account: Account,
}

impl Inbox {
    /// The inbox of the till of `account` under `folder`.
    pub fn new(folder: impl AsRef<Path>, network: Arc<Network>, account: Account) -> Self {
        let folder = super::home(folder.as_ref(), &network, account).join("inbox");
        Self { folder, network, account }
    }

    /// Verifies a receipt and saves it durably. The till takes it within half a second if it is open, or else when it is next opened.
    pub fn put(&self, file: &[u8]) -> Result<Paid, Error> {
        let paid = once_learned_blocking(&self.network, || Paid::to(&self.account, &self.network, file))
            .map_err(Error::NotPaid)?;
        let path = self.folder.join(format!("{}.{EXTENSION}", paid.confirmation.id()));
        DataFolder::Till
            .claim(self.folder.parent().expect("it is in the till's folder"))
            .map_err(Error::Folder)?;
        let saved = create_folder_durably(&self.folder).and_then(|()| write_atomic(&path, file));
        saved.map(|()| paid).map_err(|error| Error::File(path, error))
    }

    /// Gives `save` the receipts that are there, and then removes them.
    pub(super) fn take(&self, save: impl FnOnce(Vec<Paid>) -> Result<(), Error>) -> Result<(), Error> {
        let failed = |error| Error::File(self.folder.clone(), error);
        let (mut paths, mut payments) = (Vec::new(), Vec::new());
        for path in with_a_descriptor(|| self.list()).map_err(failed)? {
            let misses = self.network.key_misses();
            match Paid::to(
                &self.account,
                &self.network,
                &with_a_descriptor(|| fs::read(&path)).map_err(failed)?,
            ) {
                Ok(paid) => {
                    payments.push(paid);
                    paths.push(path);
                }
                // The receipt names a key that this process is still fetching, so leave the file for a later look.
                Err(_) if self.network.key_misses() > misses => {}
                // Set the file aside, so that the other payments need not wait for someone to look at it.
                Err(why) => {
                    tracing::error!(path = %path.display(), why, "a saved receipt is damaged, and is set aside");
                    fs::rename(&path, path.with_extension("damaged")).map_err(failed)?;
                }
            }
        }
        save(payments)?;
        paths.into_iter().try_for_each(fs::remove_file).map_err(failed)
    }

    /// Whether there may be a receipt to take.
    pub(super) fn has_any(&self) -> bool {
        !self.list().is_ok_and(|paths| paths.is_empty())
    }

    fn list(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
        };
        paths.retain(|path| path.extension().is_some_and(|it| it == EXTENSION));
        Ok(paths)
    }
}
