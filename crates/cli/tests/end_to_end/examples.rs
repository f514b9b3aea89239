//! Runs the Rust examples, so that they cannot go stale.

#![allow(dead_code, reason = "each example has its own main")]

#[path = "../../../wallet/examples/till.rs"]
mod till;
#[path = "../../../wallet/examples/wallet.rs"]
mod wallet;

use tallyline_wallet::{POLL, Requests};

use crate::program::PATIENCE;
use crate::rig::Rig;

#[test]
fn the_wallet_pays_a_bill_once_and_the_till_sees_it() {
    let rig = Rig::whole();
    let dir = rig.devnet.dir();
    let bob = rig.devnet.customers().unwrap()[1].account;
    let requests = Requests::new(dir.join("wallets/bob/till"), rig.devnet.network().clone(), bob);
    let pay_twice = async {
        let bill = loop {
            match requests.find("coffee").await {
                Ok(request) => break String::from_utf8(request.reference.as_bytes().to_vec())?,
                Err(_) => tokio::time::sleep(POLL).await,
            }
        };
        wallet::run(dir, &bill).await.and(wallet::run(dir, &bill).await)
    };
    let both = async {
        tokio::time::timeout(PATIENCE, async { tokio::try_join!(till::run(dir, "coffee"), pay_twice) }).await
    };
    rig.runtime.block_on(both).unwrap().unwrap();
    rig.assert_audit(1 + rig.sweeps("bob"));
}
