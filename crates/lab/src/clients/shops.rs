//! Shops. Each runs the product's till, with the account's wallet beside it, and reads its takings as a shop's back office does.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::{Account, Amount, Applicant, Network, Reference, SecretKey, Timestamp};
use tallyline_wallet::{Error, Mark, Requests, Taking, Till, Wallet, WalletOptions};
use tokio::sync::oneshot;

use super::ledger::{Ledger, persist};
use crate::clock;

/// A shop whose till is running.
pub struct Shop {
    pub requests: Requests,
    /// How much of what it has received it has spent. It is locked while the shop spends.
    pub spent: tokio::sync::Mutex<u64>,
    folder: PathBuf,
    network: Arc<Network>,
    /// The sales that wait for their takings, by their references.
    expected: Mutex<HashMap<Vec<u8>, oneshot::Sender<Took>>>,
}

/// A taking, as the shop read it.
pub struct Took {
    pub taking: Taking,
    pub at: Timestamp,
    /// The sum of this taking and all earlier ones.
    pub received: u64,
}

impl Shop {
    /// Starts a till in `folder`, which runs for as long as the runtime does. The bank must have opened the account.
    pub async fn open(
        folder: PathBuf,
        network: Arc<Network>,
        (account, key): (Account, SecretKey),
        ledger: Arc<Mutex<Ledger>>,
    ) -> Result<Arc<Self>> {
        Wallet::create(&folder, account.bank, &key)?;
        let mut till = Till::open(folder.join("till"), network.clone(), account, Mark::START)?;
        let (requests, (spent, expected)) = (till.requests().clone(), Default::default());
        requests.use_applicant(Applicant::of_signer(account, &key));
        requests.use_key(&key);
        let shop = Arc::new(Self { requests, spent, folder, network, expected });
        let own = shop.clone();
        till.pay_back_with(move || own.clone().wallet());
        // A running shop saved its secret, caught up and made its first sale long ago. A sale before the second would search the archives.
        persist(&ledger, || shop.requests.terminal()).await;
        tokio::spawn(shop.clone().read_takings(till, ledger.clone()));
        shop.requests.abreast().await;
        persist(&ledger, || shop.requests.open_sale(Amount(1), "first", Duration::from_secs(1))).await;
        ledger.lock().prepared += 1;
        Ok(shop)
    }

    /// Opens the account's wallet.
    pub async fn wallet(self: Arc<Self>) -> Result<Wallet, Error> {
        Wallet::open(&self.folder, self.network.clone(), WalletOptions::default()).await
    }

    /// The taking with this reference, once the till has it. Call it before that is paid.
    pub fn expect(&self, reference: Reference) -> oneshot::Receiver<Took> {
        let (sender, took) = oneshot::channel();
        self.expected.lock().insert(reference.as_bytes().to_vec(), sender);
        took
    }

    async fn read_takings(self: Arc<Self>, mut till: Till, ledger: Arc<Mutex<Ledger>>) {
        let mut received = 0;
        loop {
            let taking = match till.next().await {
                Ok(taking) => taking,
                Err(error) => return ledger.lock().handle_wrong(format!("a till stopped: {error}")),
            };
            let (id, terms) = (taking.paid.confirmation.id(), taking.paid.receipt.payment().terms);
            received += terms.amount.0;
            ledger.lock().sold.heard.payments.insert(id);
            let sale = self.expected.lock().remove(terms.reference.as_bytes());
            match sale {
                Some(sale) => _ = sale.send(Took { taking, at: clock::now(), received }),
                None => ledger
                    .lock()
                    .handle_wrong(format!("a till reported {id}, which is of no sale, or a sale's second")),
            }
        }
    }
}
