//! A thousand payments a second to bob, from a client that has only the founding network file.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use tallyline_devnet::Role;
use tallyline_protocol::{Allowance, Offset, Terms};
use tallyline_service::load_network;

use crate::amending::keep_paying;
use crate::program::eventually;
use crate::rig::Rig;

pub struct SteadyLoad(Arc<AtomicBool>, JoinHandle<u64>);

impl SteadyLoad {
    pub fn start(rig: &Rig) -> Self {
        Self::resume(rig, 0)
    }

    /// Goes on after an earlier load, which has `paid` so many.
    pub fn resume(rig: &Rig, paid: u64) -> Self {
        let (network, terms) = (load_network(rig.devnet.network_file()).unwrap(), rig.terms(paid, 1));
        let (bank, payee) = (
            rig.devnet.keys(Role::Bank.node(0)).unwrap().signing,
            rig.devnet.customers().unwrap()[1].account,
        );
        let allowance = Allowance::issue(&network, &bank, &terms.payer, Offset(1 << 30));
        let stop = Arc::new(AtomicBool::new(false));
        Self(
            stop.clone(),
            std::thread::spawn(move || {
                keep_paying(Arc::new(network), Terms { payee, allowance, ..terms }, stop)
            }),
        )
    }

    /// Returns how many were paid. Each was confirmed.
    pub fn finish(self) -> u64 {
        self.0.store(true, Ordering::Relaxed);
        self.1.join().unwrap()
    }
}

#[track_caller]
pub fn await_balance(rig: &Rig, name: &str, spendable: u64) {
    eventually("the bank has credited everything", || {
        let balance = rig.run(&format!("wallet balance --dir . --name {name} --json")).json();
        (balance["spendable"].to_string().trim_matches('"') == spendable.to_string()).then_some(())
    });
}
