//! Output that cannot be written stops no node, and cuts no command short.

use std::fs::File;
use std::io::{PipeReader, PipeWriter, Write};
use std::process::Command;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;
use tallyline_devnet::Role::Gateway;

use crate::program::{Background, TALLYLINE, command, eventually, signal};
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

/// One that is still open for reading, and that nobody reads.
fn full_pipe() -> (PipeReader, PipeWriter) {
    let (unread, mut pipe) = std::io::pipe().unwrap();
    fcntl_setfl(&pipe, OFlags::NONBLOCK).unwrap();
    while pipe.write(b"\n").is_ok() {}
    fcntl_setfl(&pipe, OFlags::empty()).unwrap();
    (unread, pipe)
}

#[test]
fn a_node_whose_stderr_is_not_read_serves_survives_a_hangup_and_exits() {
    let (mut rig, (_unread, pipe)) = (Rig::bare(), full_pipe());
    rig.kill(Gateway, 0..1);
    let start = || {
        let mut gateway = command(rig.devnet.dir(), "gateway --config config/gateway-0.toml");
        Background(gateway.stderr(pipe.try_clone().unwrap()).spawn().unwrap())
    };
    let mut gateway = start();
    eventually("the gateway is ready", || rig.readiness(rig.node(Gateway.node(0))).ok());
    signal(gateway.0.id(), Signal::HUP);
    assert_eq!(start().wait(), Some(1), "its port is taken");
    assert_eq!(gateway.terminate(), Some(0));
}
