//! Every program refuses a data folder of another format, and changes nothing in it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tallyline_devnet::Role::{Archive, Bank, Validator, Witness};
use tallyline_service::NodeConfig;
use tallyline_store::FORMAT;

use crate::rig::Rig;

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

/// Gives the folder other numbers, and then none, while `refusal` runs a program and returns its last words.
fn assert_refused(folder: &Path, mut refusal: impl FnMut() -> String) {
    let mut assert_taken_for = |other: u64| {
        let (before, said) = (contents(folder), refusal());
        assert!(
            said.contains(&format!("is in format {other}, and this program reads format {FORMAT}")),
            "{said}"
        );
        assert!(contents(folder) == before, "{folder:?} was changed");
    };
    let mark = |format: u64| folder.join(format!("FORMAT-{format}"));
    for other in [FORMAT + 1, FORMAT - 1] {
        fs::rename(mark(FORMAT), mark(other)).unwrap_or_else(|_| panic!("{folder:?} has no number"));
        assert_taken_for(other);
        fs::rename(mark(other), mark(FORMAT)).unwrap();
    }
    // Statements and exports are the same in both formats, so with no number they are read.
    if folder.join("export.json").exists() || folder.join("log/export.json").exists() {
        return;
    }
    let marks: Vec<_> =
        contents(folder).into_keys().filter(|it| it.ends_with(format!("FORMAT-{FORMAT}"))).collect();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    assert_taken_for(1);
    marks.iter().for_each(|mark| fs::write(mark, []).unwrap());
}

#[test]
fn a_folder_of_another_format_is_refused_and_left_alone() {
    let mut rig = Rig::whole();
    let dir = rig.devnet.dir().to_owned();
    let only_folder_in = |path: &str| fs::read_dir(dir.join(path)).unwrap().next().unwrap().unwrap().path();
    let pay = "pay --dir . --from alice --to bob --amount 5 --reference one";
    let request = "request --dir . --name bob --amount 5 --reference two";
    let settle = "settle --network network.toml --statements books";
    let export = "audit --network network.toml --export kept";
    [pay, request, settle, export].into_iter().for_each(|line| _ = rig.run(line).expect(0));
    for (folder, line) in [
        (rig.devnet.wallet("alice"), pay),
        (only_folder_in("wallets/bob/till"), request),
        (only_folder_in("wallets/bob/till"), "wallet watch --dir . --name bob"),
        (dir.join("books"), settle),
        (dir.join("books"), &format!("{settle} --check")),
        (dir.join("kept"), export),
    ] {
        assert_refused(&folder, || {
            let ran = rig.run(line);
            assert_ne!(ran.code, Some(0), "{line}");
            ran.stderr
        });
    }

    let mirror = tallyline_bank::Config::load(&rig.node(Bank.node(0)).config).unwrap().mirror;
    let folders = [Validator, Witness, Archive, Bank].map(|role| (role, rig.node(role.node(0)).data.clone()));
    for (role, folder) in folders.into_iter().chain([(Bank, mirror)]) {
        rig.kill(role, 0..1);
        assert_refused(&folder, || {
            rig.restart(role, 0..1);
            rig.last_words(role.node(0))
        });
        rig.restart(role, 0..1);
    }
    rig.wait_ready();
    rig.run("pay --dir . --from alice --to bob --amount 6").expect(0);

    rig.runtime.block_on(rig.processes.stop());
    assert_refused(&dir, || rig.run("devnet --dir .").expect(1).stderr);
}

#[test]
fn a_folder_of_another_role_is_refused_and_left_alone() {
    let mut rig = Rig::whole();
    let dir = rig.devnet.dir().to_owned();
    rig.run("pay --dir . --from alice --to bob --amount 5").expect(0);
    rig.run("settle --network network.toml --statements office/books").expect(0);
    let roles = [Validator, Witness, Archive, Bank];
    roles.into_iter().for_each(|role| rig.kill(role, 0..1));
    let [validator, witness, archive, bank] = roles.map(|role| rig.node(role.node(0)).data.clone());
    let mirror = tallyline_bank::Config::load(&rig.node(Bank.node(0)).config).unwrap().mirror;
    for (role, key, folder) in [
        (Bank, "mirror", &validator),
        (Bank, "mirror", &archive.join("journal")),
        (Bank, "mirror", &archive.join("index")),
        (Bank, "data", &witness),
        (Bank, "data", &dir.join("office")),
        (Archive, "data", &bank),
        (Archive, "data", &rig.devnet.wallet("alice")),
        (Validator, "data", &archive),
        (Witness, "data", &bank),
        (Witness, "data", &mirror),
    ] {
        let config = rig.node(role.node(0)).config.clone();
        let (right, before) = (fs::read_to_string(&config).unwrap(), contents(folder));
        let line = right.lines().find(|line| line.starts_with(&format!("{key} ="))).unwrap();
        fs::write(&config, right.replace(line, &format!("{key} = {folder:?}"))).unwrap();
        rig.restart(role, 0..1);
        let said = rig.last_words(role.node(0));
        assert!(contents(folder) == before, "{folder:?} was changed");
        assert!(said.contains(&format!("{}: the folder holds", folder.display())), "{said}");
        fs::write(&config, right).unwrap();
    }
    let before = contents(&validator);
    let ran = rig.run(&format!("settle --network network.toml --statements {}", validator.display()));
    assert!(ran.code != Some(0) && contents(&validator) == before, "{}", ran.stderr);

    roles.into_iter().for_each(|role| rig.restart(role, 0..1));
    rig.wait_ready();
    rig.run("pay --dir . --from alice --to bob --amount 6").expect(0);
}

#[test]
fn an_old_mirror_is_not_upgraded_as_a_validators_log() {
    let mirror = tempfile::tempdir().unwrap();
    fs::write(mirror.path().join("000000-00000000000000000000.log"), "orders").unwrap();
    let before = contents(mirror.path());
    let refusal = tallyline_migrate::log(mirror.path()).unwrap_err().to_string();
    assert!(refusal.contains("holds a copy of a bank's journal"), "{refusal}");
    assert_eq!(contents(mirror.path()), before);
}
