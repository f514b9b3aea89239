//! Output that cannot be written stops no node, and cuts no command short.

use std::fs::File;
use std::process::Command;

use tallyline_devnet::Role::Gateway;

use crate::program::{Background, TALLYLINE, eventually};
use crate::rig::Rig;

fn onto_a_full_disk(rig: &Rig, line: &str) -> Background {
    let full = || File::options().write(true).open("/dev/full").unwrap();
    let mut command = Command::new(TALLYLINE);
    command.args(line.split_whitespace()).current_dir(rig.devnet.dir()).env("TALLYLINE_LOG", "info");
    Background(command.stdout(full()).stderr(full()).spawn().unwrap())
}

#[test]
fn a_node_serves_and_a_payment_gets_its_receipt_with_nowhere_to_print() {
    let mut rig = Rig::whole();
    rig.kill(Gateway, 0..2);
    let mut gateway = onto_a_full_disk(&rig, "gateway --config config/gateway-0.toml");
    eventually("the gateway is ready", || {
        assert!(gateway.is_running());
        (rig.run("status --network network.toml").code == Some(0)).then_some(())
    });
    let pay = "pay --dir . --from alice --to bob --amount 7 --receipt paid";
    assert_eq!(onto_a_full_disk(&rig, pay).wait(), Some(1));
    rig.run("verify --network network.toml --amount 7 paid").expect(0);
    assert_eq!(onto_a_full_disk(&rig, "wallet watch --dir . --name bob").wait(), Some(1));
    assert_eq!(gateway.terminate(), Some(0));
}
