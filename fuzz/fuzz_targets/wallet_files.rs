//! A wallet or a till with damaged files is refused, or shows nothing that did not happen.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use tallyline_fuzz::nodes::{DEVNET, PAID, RUNTIME};
use tallyline_protocol::Amount;
use tallyline_store::drill::{Damage, Snapshot};
use tallyline_wallet::{Error, Till, Wallet, WalletOptions};
use tokio::time::timeout;

static FOLDERS: LazyLock<[Snapshot; 2]> = LazyLock::new(|| {
    let folders = [DEVNET.wallet("alice").join("log"), DEVNET.wallet("till")];
    RUNTIME.block_on(check_till(Duration::from_secs(20))).unwrap();
    folders.map(|folder| Snapshot::take(&folder))
});

async fn check_wallet() -> Result<(), Error> {
    let options = WalletOptions { resume: false, ..WalletOptions::default() };
    let wallet = Wallet::open(DEVNET.wallet("alice"), DEVNET.network().clone(), options).await?;
    for (number, held) in wallet.payments()?.into_iter().enumerate() {
        assert_eq!(held.payment.terms.amount, Amount(PAID[number]));
        if held.state.is_settled() {
            assert_eq!(wallet.receipt(held.id).await?.confirmation.id(), held.id);
        }
    }
    Ok(())
}

async fn check_till(patience: Duration) -> Result<(), Error> {
    let bob = Wallet::account_in(DEVNET.wallet("bob"))?;
    let mut till =
        Till::open(DEVNET.wallet("till"), DEVNET.network().clone(), bob, tallyline_wallet::Mark::START)?;
    for amount in PAID {
        let Ok(Ok(taking)) = timeout(patience, till.next()).await else { break };
        assert_eq!(taking.paid.receipt.payment().terms.amount, Amount(amount));
    }
    till.close().await;
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Damage>)| {
    let (is_till, damage) = input;
    FOLDERS[usize::from(is_till)].restore(&damage);
    let _refused = RUNTIME.block_on(async {
        if is_till { check_till(Duration::from_millis(50)).await } else { check_wallet().await }
    });
});
