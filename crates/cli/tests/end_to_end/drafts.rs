//! The record of the drafts that a validator has signed: no fault in it lets a rival be signed, or costs a vote.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::mpsc;

use tallyline_devnet::Role::{self, Validator, Witness};

use crate::amending::{propose, sign};
use crate::program::{PATIENCE, eventually, run};
use crate::rig::Rig;

fn with_rival_drafts() -> Rig {
    let rig = Rig::bare();
    for (name, draft) in [("west", "ours"), ("east", "rival")] {
        rig.run(&format!("member init --dir {name} --name {name} --bank host --one-disk")).expect(0);
        propose(&rig, &format!("--add {name}/public.toml"), draft);
    }
    rig
}

fn copy(rig: &Rig, role: Role) -> PathBuf {
    rig.node(role.node(0)).data.join("amendments/signed")
}

fn replace_disk(rig: &mut Rig, role: Role) {
    rig.kill(role, 0..1);
    rig.wipe(role, 0..1);
    rig.restart(role, 0..1);
    wait_until_ready(rig, Validator);
    wait_until_ready(rig, Witness);
}

fn wait_until_ready(rig: &Rig, role: Role) {
    eventually("it is ready", || rig.readiness(rig.node(role.node(0))).ok());
}

fn assert_rival_is_refused(rig: &Rig, reason: &str) {
    let said = sign(rig, 0, "rival").expect(1).stderr;
    assert!(said.contains(reason), "{said}");
}

#[test]
fn a_copy_that_rots_or_cannot_be_read_is_mended_while_both_nodes_run() {
    let rig = with_rival_drafts();
    sign(&rig, 0, "ours").expect(0);
    let whole = fs::read(copy(&rig, Witness)).unwrap();
    let is_mended = |role| fs::read(copy(&rig, role)).ok().filter(|bytes| *bytes == whole);
    fs::write(copy(&rig, Witness), "rot").unwrap();
    eventually("the witness's is mended", || is_mended(Witness));
    // The start of a process's memory reads as a bad sector does, with `EIO`.
    let bad = copy(&rig, Validator).with_extension("bad");
    std::os::unix::fs::symlink("/proc/self/mem", &bad).unwrap();
    fs::rename(bad, copy(&rig, Validator)).unwrap();
    eventually("the validator's is mended", || is_mended(Validator));
}

#[test]
fn with_one_copy_damaged_and_the_other_gone_nothing_is_signed_until_one_is_put_back() {
    let mut rig = with_rival_drafts();
    sign(&rig, 0, "ours").expect(0);
    let backup = fs::read(copy(&rig, Witness)).unwrap();
    rig.kill(Validator, 0..1);
    fs::write(copy(&rig, Witness), "rot").unwrap();
    rig.wipe(Validator, 0..1);
    rig.restart(Validator, 0..1);
    wait_until_ready(&rig, Validator);
    assert_rival_is_refused(&rig, "neither its disk nor its witness's has a whole copy");
    replace_disk(&mut rig, Witness);
    assert_rival_is_refused(&rig, "neither its disk nor its witness's has a whole copy");

    rig.kill(Validator, 0..1);
    fs::write(copy(&rig, Validator), backup).unwrap();
    assert_rival_is_refused(&rig, "has signed another key");
    sign(&rig, 0, "ours").expect(0);
}

#[test]
fn a_validator_votes_while_either_copy_cannot_be_opened() {
    let mut rig = with_rival_drafts();
    for (offset, role) in [(0, Witness), (1, Validator)] {
        rig.kill(Validator, 0..1);
        fs::create_dir_all(copy(&rig, role)).unwrap();
        rig.restart(Validator, 0..1);
        wait_until_ready(&rig, Validator);
        assert!(rig.offer(0, &[rig.payment(offset, 1)]).unwrap().refusals.is_empty());
        assert!(rig.readiness(rig.node(Witness.node(0))).is_err());
        assert_rival_is_refused(&rig, "`amendments/signed` in");
        fs::remove_dir(copy(&rig, role)).unwrap();
        wait_until_ready(&rig, Witness);
    }
}

#[test]
fn a_validator_votes_while_a_paused_signer_holds_the_lock() {
    let mut rig = with_rival_drafts();
    sign(&rig, 0, "ours").expect(0);
    rig.kill(Validator, 0..1);
    // The witness has the draft, and the signer has yet to write it here.
    fs::remove_file(copy(&rig, Validator)).unwrap();
    let lock = File::open(copy(&rig, Validator).parent().unwrap()).unwrap();
    lock.lock().unwrap();
    rig.restart(Validator, 0..1);
    wait_until_ready(&rig, Validator);
    assert!(rig.readiness(rig.node(Witness.node(0))).is_err());
    drop(lock);
    wait_until_ready(&rig, Witness);
    assert!(copy(&rig, Validator).exists());
}

/// The witness's answer, that it has saved the draft, is held up on the way while its disk is replaced.
#[test]
fn a_signer_that_outlives_a_witness_s_disk_leaves_the_draft_on_the_new_one() {
    let mut rig = with_rival_drafts();
    // A running validator would copy the draft by itself.
    rig.kill(Validator, 0..1);
    let (door, witness) = (TcpListener::bind("127.0.0.1:0").unwrap(), rig.node(Witness.node(0)).listen);
    let path = &rig.node(Validator.node(0)).config;
    let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    config["witness"]["address"] = door.local_addr().unwrap().to_string().into();
    fs::write(path, config.to_string()).unwrap();
    let ((held, is_held), (go_on, may_go_on), saved) =
        (mpsc::channel(), mpsc::channel(), copy(&rig, Witness));
    std::thread::spawn(move || {
        let mut hold = Some(held);
        for mut signer in door.incoming().map(Result::unwrap) {
            let (mut witness, mut bytes) = (TcpStream::connect(witness).unwrap(), [0; 4096]);
            let [mut from, mut to] = [&signer, &witness].map(|end| end.try_clone().unwrap());
            std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            while let Ok(length @ 1..) = witness.read(&mut bytes) {
                if let Some(held) = hold.take_if(|_| saved.exists()) {
                    held.send(()).unwrap();
                    let () = may_go_on.recv().unwrap();
                }
                let _ = signer.write_all(&bytes[..length]);
            }
            let _ = signer.shutdown(Shutdown::Write);
        }
    });

    let dir = rig.devnet.dir().to_owned();
    let signer =
        std::thread::spawn(move || run(&dir, "amendment sign --config config/validator-0.toml ours"));
    is_held.recv_timeout(PATIENCE).unwrap();
    rig.kill(Witness, 0..1);
    rig.wipe(Witness, 0..1);
    rig.restart(Witness, 0..1);
    eventually("the witness listens", || TcpStream::connect(witness).ok());
    go_on.send(()).unwrap();
    signer.join().unwrap().expect(0);
    rig.wipe(Validator, 0..1);
    assert_rival_is_refused(&rig, "has signed another key");
}
