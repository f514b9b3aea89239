//! A bank's config file.

use std::io;
use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_cold::is_a_bucket;
use tallyline_protocol::{Account, Amount, BankIndex, Network, PublicKey, Term};
use tallyline_service::{ConfigError, HttpConfig, NodeConfig};

/// Where in `data` the last damaged books are kept, since they may show a record that the journal has lost.
pub(crate) const DAMAGED_BOOKS: &str = "books-damaged";

/// All that a bank's service is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The bank's key file. Its signing key says which bank this is.
    pub keys: PathBuf,
    /// The bank's index. It is needed only if an abandoned draft has given its key a second one, and the bank then says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<u16>,
    /// The folder of the books, and of one copy of the journal.
    pub data: PathBuf,
    /// A folder on another disk for a second copy of the journal of all that the books have counted. It is required.
    /// Either folder can then be lost or rolled back, and no limit falls.
    pub mirror: PathBuf,
    /// Whether `mirror` may be on the same disk as `data`, whose loss then leaves only what the archives have. It is for trials.
    // Gain: a bank runs on a machine with one disk. No gain in speed was measured. Off because a mirror whose volume is not
    // mounted would pass unnoticed, and be lost with the data. Turn it on for a trial with no real money. See
    // journal/bugs/L13-mirror-on-the-same-disk.md.
    #[serde(default)]
    pub one_disk: bool,
    /// Where the bank keeps a backup of its books and journal: a folder on another machine's disk, with a file `mounted` in it, or `s3://bucket/path`. A bank that
    /// has lost both disks starts from it, and reads only the later payments from the archives.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<PathBuf>,
    /// The seconds between two backups: 600 unless told. Each writes only what is new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup_every_s: Option<NonZeroU32>,
    /// A file, private to its owner, with the bearer tokens that may do everything, one on each line. It is read again when it
    /// changes. It may be empty if `read_token`, `money_token` or `control_token` has a token.
    pub operator_token: PathBuf,
    /// A file like `operator_token`, for tokens that may read events, statements and accounts, and give no order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_token: Option<PathBuf>,
    /// A file like `operator_token`, for tokens that may deposit, withdraw, and return a payment from a frozen account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub money_token: Option<PathBuf>,
    /// A file like `operator_token`, for tokens that may open, freeze and close accounts, and change their keys and limits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub control_token: Option<PathBuf>,
    /// Where the API is served.
    pub http: HttpConfig,
    /// Whether to pay back what is sent to an account that has never been open. Otherwise it waits for the account.
    #[serde(default = "yes")]
    pub pay_back: bool,
    /// Accounts to open and fund, once each, however often the bank starts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub opening_deposits: Vec<OpeningDeposit>,
    /// A file of openings and deposits, as lines for `POST /v1/orders`. The bank carries them out, once each, before it answers anyone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening_orders: Option<PathBuf>,
}

/// An account's first money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OpeningDeposit {
    /// An account at this bank.
    #[schemars(with = "String")]
    pub account: Account,
    /// What it starts with.
    #[schemars(with = "u64")]
    pub amount: Amount,
}

fn yes() -> bool {
    true
}

impl Config {
    pub(crate) fn journal_folders(&self) -> [PathBuf; 2] {
        [self.mirror.clone(), self.data.join("orders")]
    }

    /// Its `backup`, unless that is a bucket.
    pub fn backup_folder(&self) -> Option<&PathBuf> {
        self.backup.as_ref().filter(|it| !is_a_bucket(it))
    }

    pub(crate) fn books(&self) -> PathBuf {
        self.data.join("books")
    }

    pub(crate) fn statements(&self) -> PathBuf {
        self.data.join("statements")
    }

    /// Which bank this is, given its signing key.
    pub fn index_in(&self, network: &Network, key: &PublicKey) -> Result<BankIndex, ConfigError> {
        let indexes = network.indexes_of(key);
        let reason = match self.index.map(BankIndex) {
            Some(index) if indexes.contains(&index) => return Ok(index),
            None if !indexes.is_empty() => match network.index_in_use(&indexes) {
                Some(index) => return Ok(index),
                None => format!(
                    "this signing key has the indexes {}; set `index` in the bank's config to the one in its customers' addresses",
                    indexes.iter().map(|index| index.to_string()).collect::<Vec<_>>().join(", ")
                ),
            },
            Some(index) => format!("in the network file, bank {index} does not have this signing key; check `index`, or run `tallyline amendment fetch`"),
            None => "no bank in the network file has this signing key; if one was added, run `tallyline amendment fetch`".to_owned(),
        };
        Err(ConfigError::new(&self.keys, reason))
    }

    /// The term of its key, unless it has a later one. Even in the overlap, a wallet that has seen that ignores the old key's allowances.
    pub fn term_in(&self, network: &Network, index: BankIndex, key: &PublicKey) -> Result<Term, ConfigError> {
        let newest = network.keys_of_bank(index).pop().filter(|(_, newest)| newest == key);
        newest.map(|(term, _)| term).ok_or_else(|| replaced_key(&self.keys))
    }

    /// Refuses a `mirror` that would be lost with `data`, as it is when its volume is not mounted. It makes no folder.
    pub fn check_apart(&self) -> Result<(), ConfigError> {
        let place = |path| place_of(path).map_err(|error| ConfigError::new(path, error));
        let ((data, data_disk), (mirror, mirror_disk)) = (place(&self.data)?, place(&self.mirror)?);
        if let Some(backup) = self.backup_folder()
            && resolved_soon(backup).is_some_and(|it| it.starts_with(&data) || it.starts_with(&mirror))
        {
            return Err(ConfigError::new(
                backup,
                "`backup` must be outside `data` and `mirror`, or it would be lost with them",
            ));
        }
        let reason = if mirror.starts_with(&data) {
            "`mirror` must be outside `data`, or it would be lost with it"
        } else if !self.one_disk && crate::disk::share_a_disk(data_disk, mirror_disk) {
            "`mirror` is on the same disk as `data`; mount another disk there, or for a trial set `one_disk = true`"
        } else {
            return Ok(());
        };
        Err(ConfigError::new(&self.mirror, reason))
    }
}

pub(crate) fn replaced_key(file: &Path) -> ConfigError {
    ConfigError::new(file, "this key has been replaced; put the bank's new key file here")
}

/// Where a folder is or would be made: its real path, and its file system.
fn place_of(path: &Path) -> io::Result<(PathBuf, u64)> {
    let path = std::path::absolute(path)?;
    let nearest = path.ancestors().find(|above| above.exists()).ok_or(io::ErrorKind::NotFound)?;
    let rest = path.strip_prefix(nearest).expect("it is an ancestor");
    Ok((nearest.canonicalize()?.join(rest), nearest.metadata()?.dev()))
}

/// Even looking up a path can hang on a distant volume. One that does is not on the bank's own disks.
fn resolved_soon(path: &Path) -> Option<PathBuf> {
    let (path, (reply, replied)) = (path.to_owned(), std::sync::mpsc::channel());
    std::thread::spawn(move || reply.send(place_of(&path)));
    Some(replied.recv_timeout(std::time::Duration::from_secs(5)).ok()?.ok()?.0)
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys, &mut self.data, &mut self.mirror, &mut self.operator_token]
            .into_iter()
            .chain(
                [
                    &mut self.read_token,
                    &mut self.money_token,
                    &mut self.control_token,
                    &mut self.opening_orders,
                ]
                .into_iter()
                .flatten(),
            )
            .chain(self.backup.as_mut().filter(|it| !is_a_bucket(it)))
            .chain(self.http.paths())
    }
}
