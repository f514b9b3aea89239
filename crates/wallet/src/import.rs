//! Filling a new wallet or till with what one of format 1 knew. Each function blocks, and its work is durable when it returns.

use std::path::Path;
use std::sync::Arc;

use tallyline_payer::Payer;
use tallyline_protocol::{Account, Network, Payment, ProofFile};

use crate::queue::Source;
use crate::till::order_table::OrderTable;
use crate::till::store::Saved;
use crate::wallet::storage::{self, Storage};
use crate::{Error, Identity, Order, Paid, PaymentState};

/// How many payments or orders share a write.
const AT_ONCE: usize = 4096;

/// Gives the wallet in `folder`, which has its key file, its payments of format 1. They count for their bills and refunds, and
/// claim nothing of the line. A pending one is held back: its bill is never signed again. Giving one again changes nothing.
pub fn wallet(
    folder: &Path,
    network: &Arc<Network>,
    payments: impl Iterator<Item = (Payment, PaymentState, Option<ProofFile>)>,
) -> Result<(), Error> {
    let identity = Identity::load(folder)?;
    let mut payer = Payer::new(network.clone(), identity.account(), identity.key);
    tallyline_store::DataFolder::Wallet.claim(folder).map_err(Error::Folder)?;
    let mut log = storage::open(folder)?;
    let storage = Storage::load(folder, network.clone(), log.reader(), &mut payer)?;
    in_chunks(payments, |payments| {
        for (payment, state, proof) in payments {
            let (searched, known) = storage.recall(storage::Wanted::Payment(payment.id(network)))?;
            payer.handle_recalled(searched, known).expect("nothing is filed meanwhile");
            payer.handle_inherited(payment, state, proof);
        }
        let records = payer.poll_unsaved();
        if !records.is_empty() {
            storage.save(&mut log, folder, &records, &Default::default())?;
            let checkpoint = payer.checkpoint();
            storage.file(&checkpoint)?;
            payer.handle_filed(&checkpoint);
        }
        Ok(())
    })?;
    storage.finish_merges()
}

/// Gives the till of `account` under `folder` its takings. In their old order, they get their old numbers and marks.
pub fn till(
    folder: &Path,
    network: &Arc<Network>,
    account: Account,
    takings: impl Iterator<Item = Paid>,
) -> Result<(), Error> {
    let (_, store) = crate::till::open_store(folder, network, account, false)?;
    let saved = takings.map(|paid| Saved { proven: paid.into(), source: Source::Network });
    in_chunks(saved, |saved| store.save(saved, &Default::default(), |_| Ok(())).map(drop))
}

/// Sets these orders, each under its label's stem, at the till of `account` under `folder`. One that it knows already stays as it is.
pub fn orders(
    folder: &Path,
    network: &Network,
    account: Account,
    orders: impl Iterator<Item = (String, Order)>,
) -> Result<(), Error> {
    let table = OrderTable::new(crate::till::home(folder, network, account));
    let changes = orders.map(|(stem, order)| {
        (stem, |saved: &mut Order| {
            if *saved == Order::default() {
                *saved = order;
            }
            Ok(())
        })
    });
    in_chunks(changes, |changes| table.update_all(changes)?.into_iter().try_for_each(|order| order.map(drop)))
}

fn in_chunks<T>(
    items: impl Iterator<Item = T>,
    mut save: impl FnMut(Vec<T>) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut items = items.peekable();
    while items.peek().is_some() {
        save(items.by_ref().take(AT_ONCE).collect())?;
    }
    Ok(())
}
