//! Runs the Rust examples, so that they cannot go stale.

#![allow(dead_code, reason = "each example has its own main")]

#[path = "../../../wallet/examples/till.rs"]
mod till;
#[path = "../../../wallet/examples/wallet.rs"]
mod wallet;

use crate::program::PATIENCE;
use crate::rig::Rig;

#[test]
fn the_wallet_pays_a_bill_once_and_the_till_sees_it() {
    let rig = Rig::whole();
    let dir = rig.devnet.dir();
    let pay_twice = async { wallet::run(dir, "coffee").await.and(wallet::run(dir, "coffee").await) };
    let both = async {
        tokio::time::timeout(PATIENCE, async { tokio::try_join!(till::run(dir, "coffee"), pay_twice) }).await
    };
    rig.runtime.block_on(both).unwrap().unwrap();
    rig.assert_audit(1);
}
