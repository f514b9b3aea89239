//! What a bank does before it serves: it finds out which bank it is, opens its disks, and brings its books up to its journal.

use std::sync::Arc;

use tallyline_service::amendments::{Amendments, latest_for};
use tallyline_service::{Monitor, NodeKeys, Shutdown, load_network};
use tallyline_store::DataFolder;

use crate::bank::{Bank, Identity, Opened};
use crate::books::Books;
use crate::directory::Directory;
use crate::disk::Database;
use crate::{Config, Result, backup, writer};

/// Reads the bank's key, and finds it in the network as amended. It gives up at `shutdown`.
pub fn identify(config: &Config, shutdown: &Shutdown) -> Result<Option<Identity>> {
    let saved = Amendments::open(&load_network(&config.network)?, &config.data).network();
    let key = NodeKeys::load(&config.keys)?.signing;
    let network = latest_for(key.public(), saved, shutdown);
    if shutdown.is_triggered() && network.indexes_of(&key.public()).is_empty() {
        return Ok(None);
    }
    let index = config.index_in(&network, &key.public())?;
    Ok(Some((network, key, index)))
}

/// Opens the bank's disks, and brings the books up to the journal. It gives up at `shutdown`.
pub fn open(config: &Config, monitor: &Monitor, shutdown: &Shutdown) -> Result<Option<Opened>> {
    let Some((network, key, index)) = identify(config, shutdown)? else { return Ok(None) };
    let term = config.term_in(&network, index, &key.public())?;
    config.check_apart()?;
    DataFolder::Mirror.check(&config.mirror)?;
    DataFolder::Bank.claim(&config.data)?;
    let (owner, directory) = ((network.id(), index), Arc::new(Directory::default()));
    let Some(journal) = backup::open_journal(config, owner, &key, shutdown)? else { return Ok(None) };
    let database = Database::open(&config.books(), owner, directory.clone(), shutdown)?;
    let mut books = Books::open(database, network.quorum(), index)?;
    if !writer::replay(&mut books, &journal, &directory, shutdown)? {
        return Ok(None);
    }
    Ok(Some(Bank::new(config, monitor, (network, key, index), term, books, journal, directory)))
}
