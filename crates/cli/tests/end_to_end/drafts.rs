//! The record of the drafts that a validator has signed: no fault in it lets a rival be signed, or costs a vote.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;

use rustix::fs::{Mode, OFlags};
use tallyline_devnet::Role::{self, Validator, Witness};

use crate::amending::{enact, propose, publish, sign};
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

fn both_files(rig: &Rig, role: Role) -> [PathBuf; 2] {
    [copy(rig, role), rig.node(role.node(0)).data.join("signed-drafts")]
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
    both_files(&rig, Witness).iter().for_each(|file| fs::write(file, "rot").unwrap());
    rig.wipe(Validator, 0..1);
    rig.restart(Validator, 0..1);
    wait_until_ready(&rig, Validator);
    let url = format!("{}/metrics", rig.node(Witness.node(0)).http);
    eventually("the alert has its metric", || {
        let metrics = rig.runtime.block_on(async { rig.http().get(&url).send().await?.text().await });
        metrics.ok().filter(|it| it.contains("tallyline_witness_drafts_lost 1\n"))
    });
    assert_rival_is_refused(&rig, "neither its disk nor its witness's has a whole copy");
    replace_disk(&mut rig, Witness);
    assert_rival_is_refused(&rig, "neither its disk nor its witness's has a whole copy");

    rig.kill(Validator, 0..1);
    fs::write(copy(&rig, Validator), backup).unwrap();
    assert_rival_is_refused(&rig, "has signed another key");
    sign(&rig, 0, "ours").expect(0);
}

#[test]
fn neither_an_old_backup_beside_a_damaged_copy_nor_two_missing_ones_let_a_rival_be_signed() {
    let mut rig = with_rival_drafts();
    propose(&rig, "--suspend 0", "first");
    sign(&rig, 0, "first").expect(0);
    let backup = fs::read(copy(&rig, Witness)).unwrap();
    sign(&rig, 0, "ours").expect(0);
    rig.kill(Validator, 0..1);
    both_files(&rig, Witness).iter().for_each(|file| fs::write(file, &backup).unwrap());
    fs::write(copy(&rig, Validator), "rot").unwrap();
    assert_rival_is_refused(&rig, "has signed another key");
    [Validator, Witness].into_iter().for_each(|role| fs::remove_file(copy(&rig, role)).unwrap());
    assert_rival_is_refused(&rig, "has signed another key");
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

#[test]
fn a_signed_copy_goes_back_into_an_empty_record_even_if_its_draft_could_not_be_signed_now() {
    let mut rig = with_rival_drafts();
    sign(&rig, 0, "ours").expect(0);
    propose(&rig, "--add west/public.toml --index 3", "moved");
    (1..6).for_each(|validator| drop(sign(&rig, validator, "moved").expect(0)));
    eventually("the key has joined at another index", || {
        publish(&rig, "moved", 1..6);
        copy(&rig, Validator).with_file_name("bank-3.json").exists().then_some(())
    });
    rig.kill(Validator, 0..1);
    // A comparison that is under way could still mend the witness's copy.
    rig.kill(Witness, 0..1);
    let copies = [Validator, Witness].map(|role| both_files(&rig, role)).concat();
    copies.iter().for_each(|file| fs::write(file, "rot").unwrap());
    rig.restart(Witness, 0..1);
    eventually("the witness listens", || TcpStream::connect(rig.node(Witness.node(0)).listen).ok());
    // One signed copy does not show what else was signed.
    assert!(sign(&rig, 0, "ours-0").expect(1).stderr.contains("whole copy"));

    copies.iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(sign(&rig, 0, "ours").expect(1).stderr.contains("already has that key"));
    sign(&rig, 0, "ours-0").expect(0);
    rig.wipe(Validator, 0..1);
    assert_rival_is_refused(&rig, "has signed another key");
}

/// The validator's disk is not mounted, say, while the witness's is new.
#[test]
fn two_empty_folders_are_not_taken_for_a_validator_that_has_signed_nothing() {
    let mut rig = with_rival_drafts();
    sign(&rig, 0, "ours").expect(0);
    for role in [Validator, Witness] {
        rig.kill(role, 0..1);
        rig.wipe(role, 0..1);
    }
    let assert_refused_once_it_runs = |rig: &Rig, role: Role| {
        eventually("it has opened its folder", || {
            let mut files = fs::read_dir(&rig.node(role.node(0)).data).ok()?.flatten();
            files.find(|file| file.file_name().to_string_lossy().ends_with(".patches"))
        });
        eventually("the witness listens", || TcpStream::connect(rig.node(Witness.node(0)).listen).ok());
        assert_rival_is_refused(rig, "has no log");
    };
    for role in [Witness, Validator] {
        rig.restart(role, 0..1);
        assert_refused_once_it_runs(&rig, role);
    }
}

#[test]
fn an_amendment_in_effect_that_rots_is_written_again_while_both_nodes_run() {
    let rig = Rig::bare();
    enact(&rig, "--suspend 0").expect(0);
    let files = [Validator, Witness].map(|role| copy(&rig, role).with_file_name("bank-0.json"));
    let whole = fs::read(&files[0]).unwrap();
    files.iter().for_each(|file| fs::write(file, "rot").unwrap());
    eventually("both are mended", || files.iter().all(|file| fs::read(file).unwrap() == whole).then_some(()));
}

/// A named pipe stands for a read that never returns: at the witness of one pair, and at the validator of another.
#[test]
fn a_read_of_the_drafts_that_hangs_keeps_no_amendment_from_the_witness() {
    let rig = Rig::bare();
    propose(&rig, "--suspend 0", "draft");
    (0..5).for_each(|validator| drop(sign(&rig, validator, "draft").expect(0)));
    let pipes = [Witness.node(0), Validator.node(1)].map(|node| {
        let (data, flags) = (&rig.node(node).data, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC);
        let (pipe, file) = (data.join("pipe"), data.join("amendments/signed"));
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        fs::rename(pipe, &file).unwrap();
        eventually("the node reads it", || rustix::fs::open(&file, flags, Mode::empty()).ok())
    });
    eventually("both witnesses have the amendment", || {
        publish(&rig, "draft", 0..5);
        let has_it = |index| rig.node(Witness.node(index)).data.join("amendments/bank-0.json").exists();
        (has_it(0) && has_it(1)).then_some(())
    });
    eventually("the hung witness is not ready", || rig.readiness(rig.node(Witness.node(0))).err());
    fs::remove_file(copy(&rig, Witness)).unwrap();
    drop(pipes);
    wait_until_ready(&rig, Witness);
}
