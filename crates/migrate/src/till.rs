//! A till's upgrade. Its takings keep their numbers and marks, and its requests their references and their ends.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use tallyline_protocol::{
    Account, Amount, BankIndex, Network, PaymentId, PaymentRequest, ProofFile, Reference, Timestamp, wire,
};
use tallyline_service::write_private;
use tallyline_store::{DataFolder, Layout, Tables, create_folder_durably};
use tallyline_wallet::{Fate, Inbox, OldEnd, Order, Paid, import};

use crate::folders::{Scratch, list, lock, move_aside, name, replace};
use crate::overlay::{Keep, sort_out};
use crate::wallet::is_forwarding_note;

const LAYOUT: Layout = Layout { names: &["takings", "ids", "positions"], log_bytes: 16 << 20 };
const TAKINGS: u8 = 0;
const POSITIONS: u8 = 2;
/// How many receipts are verified side by side.
const AT_ONCE: u64 = 1024;
/// What the bank has said of the account. These files are the same in both formats.
const NOTES: [&str; 2] = ["account-open", "paid-back-until"];
/// In format 1, this file had the path of a second folder of requests.
const MIRROR: &str = "mirror";

#[derive(Deserialize)]
struct OldRequest {
    reference: Vec<u8>,
    amount: Amount,
    _opened_at: Timestamp,
    expires_at: Timestamp,
    /// The payments with its reference and amount.
    candidates: Vec<(PaymentId, bool)>,
    /// Once it has ended: its nonce, and then the start of the sale's id, or zeros.
    keep: Option<([u8; 13], [u8; 22])>,
}

/// Upgrades the network's tills under `folder`, and says whether any was of format 1.
pub fn tills(folder: &Path, network: &Arc<Network>) -> Result<bool> {
    let mut was_old = false;
    for home in list(folder)? {
        if let Some(account) = account_of(&home, network) {
            let upgrade = if DataFolder::Till.is_old(&home)? { till } else { take_in };
            was_old |= upgrade(folder, &home, network, account)
                .with_context(|| format!("cannot upgrade {}", home.display()))?;
        }
    }
    Scratch::clear(folder).map(|()| was_old)
}

fn account_of(home: &Path, network: &Network) -> Option<Account> {
    let (bank, key) = name(home).strip_prefix(&format!("{:.8}-", network.id()))?.split_once('-')?;
    Some(Account { bank: BankIndex(bank.parse().ok()?), key: key.parse().ok()? })
}

/// Gives an upgraded till the requests that a backup or the old program has put there since. Says whether there were any.
fn take_in(folder: &Path, home: &Path, network: &Arc<Network>, account: Account) -> Result<bool> {
    sort_out(&home.join("takings/log"), Keep::New, folder)?;
    let requests = lock(&home.join("requests"))?;
    if requests.is_some() {
        copy_requests(home, folder, network, account)?;
        move_aside(&home.join("requests"))?;
    }
    if home.join(MIRROR).is_file() {
        move_aside(&home.join(MIRROR))?;
    }
    shut_out_format_1(home).map(|()| requests.is_some())
}

/// Its `request` knows no folder's number, but fails if it cannot read this note.
fn shut_out_format_1(home: &Path) -> Result<()> {
    Ok(create_folder_durably(&home.join(MIRROR))?)
}

fn copy_requests(home: &Path, tills: &Path, network: &Network, account: Account) -> Result<()> {
    let orders = requests(home)?.into_values().map(|request| request.into_order(account));
    let orders = orders.collect::<Option<Vec<_>>>().context("a request has a malformed reference")?;
    Ok(import::orders(tills, network, account, orders.into_iter())?)
}

fn till(folder: &Path, home: &Path, network: &Arc<Network>, account: Account) -> Result<bool> {
    let _locks = [lock(&home.join("takings/log"))?, lock(&home.join("requests"))?];
    let scratch = Scratch::within(folder)?;
    let (new, new_home) = (scratch.0.join("new"), scratch.0.join("new").join(name(home)));
    DataFolder::Till.claim(&new_home)?;
    if !list(&home.join("takings"))?.is_empty() {
        let advice = "its takings cannot be copied; if they are damaged, move that folder aside, and the till gets them from the archives";
        copy_takings(&scratch.copy(&home.join("takings"), "takings")?, &new, network, account)
            .context(advice)?;
    }
    shut_out_format_1(&new_home)?;
    copy_requests(home, &new, network, account)?;
    for note in list(home)?.iter().filter(|path| NOTES.contains(&name(path)) || is_forwarding_note(path)) {
        write_private(new_home.join(name(note)), fs::read(note)?)?;
    }
    let inbox = Inbox::new(&new, network.clone(), account);
    for path in list(&home.join("inbox"))?.iter().filter(|path| name(path).ends_with(".receipt")) {
        inbox
            .put(&fs::read(path)?)
            .with_context(|| format!("cannot take {}; if it is damaged, move it aside", path.display()))?;
    }
    replace(home, &new_home, DataFolder::Till).map(|()| true)
}

fn copy_takings(old: &Path, new: &Path, network: &Arc<Network>, account: Account) -> Result<()> {
    let tables = Tables::open(old, LAYOUT)?;
    let count: u64 = tables.get(POSITIONS, [0])?.map_or(Ok(0), |count| wire::decode(&count))?;
    let read = |number: u64| -> Result<Paid> {
        let saved = tables.get(TAKINGS, number.to_be_bytes())?.unwrap_or_default();
        let saved = wire::decode::<(PaymentId, ProofFile, u8)>(&saved).ok();
        match saved.and_then(|(id, proof, _source)| Fate::verify(network, id, proof)) {
            Some(Fate::Paid(paid)) => Ok(paid),
            _ => bail!("taking {number} does not verify"),
        }
    };
    let read_from = |first: u64| {
        (first..count.min(first + AT_ONCE)).into_par_iter().map(read).collect::<Result<Vec<_>>>()
    };
    let (chunks, mut failure) = ((0..count).step_by(AT_ONCE as usize).map(read_from), Ok(()));
    import::till(
        new,
        network,
        account,
        chunks.map_while(|it| it.map_err(|error| failure = Err(error)).ok()).flatten(),
    )?;
    failure
}

/// The requests in the till's own folder and in its mirror, by the names of their files. Either may be old or damaged.
fn requests(home: &Path) -> Result<BTreeMap<String, OldRequest>> {
    let mut paths = list(&home.join("requests"))?;
    if home.join(MIRROR).is_file() {
        let mirror = PathBuf::from(OsString::from_vec(fs::read(home.join(MIRROR))?));
        ensure!(
            mirror.is_dir(),
            "its mirror {} is not there; mount that disk, or if it is lost, make the folder again",
            mirror.display()
        );
        paths.extend(list(&mirror)?);
    }
    paths.retain(|path| name(path).ends_with(".request"));
    let mut requests = BTreeMap::<String, OldRequest>::new();
    for path in &paths {
        if let Some(request) = OldRequest::decode(&fs::read(path).context(path.display().to_string())?)
            && requests.get(name(path)).is_none_or(|other| other.progress() < request.progress())
        {
            requests.insert(name(path).to_owned(), request);
        }
    }
    if let Some(path) = paths.iter().find(|path| !requests.contains_key(name(path))) {
        bail!("{} is damaged; put it back from a backup, or move it aside", path.display());
    }
    Ok(requests)
}

impl OldRequest {
    fn decode(file: &[u8]) -> Option<Self> {
        let (saved, checksum) = file.split_last_chunk()?;
        wire::decode(saved).ok().filter(|_| crc32fast::hash(saved).to_be_bytes() == *checksum)
    }

    /// Of two records of one request, the later is the greater.
    fn progress(&self) -> impl Ord + use<> {
        (self.keep.is_some(), self.expires_at, self.candidates.len())
    }

    fn into_order(self, payee: Account) -> Option<(String, Order)> {
        let end = self.keep.and_then(|(_, start)| {
            // If the till had not heard of the sale itself, the archives show it.
            let sale = self.candidates.iter().find(|(id, _)| id.0.starts_with(&start));
            sale.map(|&(id, _)| OldEnd::Paid(id)).or((start == [0; 22]).then_some(OldEnd::Expired))
        });
        let (reference, Self { amount, expires_at, .. }) = (Reference::new(&self.reference)?, self);
        Order::inherited(&PaymentRequest { payee, amount, reference, expires_at }, end)
    }
}
