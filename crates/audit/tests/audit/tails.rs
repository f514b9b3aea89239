//! What an export's files hold beyond its manifest may be the only copy.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tallyline_audit::Goal;
use tempfile::tempdir;

use crate::exports::{audit, extend};
use crate::transcript::Transcript;

fn contents(paths: impl Iterator<Item = PathBuf>) -> BTreeMap<PathBuf, Vec<u8>> {
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn files_in(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path())
}

fn signed_output(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    contents(files_in(folder.join("logs")).chain([folder.join("bodies.bin")]))
}

#[test]
fn a_missing_or_older_manifest_is_made_again_from_the_files_with_no_source() {
    for (is_missing, is_to_cut) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
        let (network, folder) = (&transcript.network().clone(), folder.path());
        let manifest = folder.join("export.json");
        extend(network, folder, &[&transcript], Goal::Newest).unwrap();
        let older = fs::read(&manifest).unwrap();
        transcript.confirm_more();
        extend(network, folder, &[&transcript], Goal::Newest).unwrap();
        let (before, cut) = (signed_output(folder), transcript.cut());

        if is_missing { fs::remove_file(manifest) } else { fs::write(manifest, older) }.unwrap();
        let outcome = extend(network, folder, &[], if is_to_cut { Goal::Cut(&cut) } else { Goal::Newest });
        assert!(signed_output(folder) == before, "a file was changed");
        assert_eq!(outcome.is_ok(), is_to_cut, "its own files cannot say where the logs end");
        assert_eq!(audit(network, folder).unwrap(), transcript.audit());
    }
}

#[test]
fn what_has_to_make_way_is_set_aside_whole() {
    let (mut ours, folder) = (Transcript::busy(2), tempdir().unwrap());
    let (network, folder) = (&ours.network().clone(), folder.path());
    extend(network, folder, &[&ours], Goal::Newest).unwrap();
    let (older, held) = (fs::read(folder.join("export.json")).unwrap(), signed_output(folder));
    let mut theirs = ours.clone();
    theirs.seal(2, Vec::new());
    (0..3).for_each(|offset| _ = ours.submit(&[ours.sample.payment(8, 1, offset, 1)], [2]));
    extend(network, folder, &[&ours], Goal::Newest).unwrap();

    // One log goes on along another branch, and a damaged length hides the bodies after it.
    let (log, bodies) = (folder.join("logs/2.bin"), folder.join("bodies.bin"));
    let mut files = signed_output(folder);
    files.get_mut(&bodies).unwrap()[held[&bodies].len()] = 0xff;
    fs::write(&bodies, &files[&bodies]).unwrap();
    fs::write(folder.join("export.json"), older).unwrap();

    extend(network, folder, &[&theirs], Goal::Cut(&theirs.cut())).unwrap();
    assert_eq!(audit(network, folder).unwrap(), theirs.audit());
    let set_aside = Vec::from_iter(contents(files_in(folder.join("set-aside"))).into_values());
    assert!(set_aside == [log, bodies].map(|path| files[&path][held[&path].len()..].to_vec()));
}

#[test]
fn a_record_that_a_kill_has_torn_is_completed_and_leaves_nothing_behind() {
    let (transcript, folder) = (Transcript::busy(3), tempdir().unwrap());
    let (network, folder) = (transcript.network(), folder.path());
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    let (whole, log) = (signed_output(folder), folder.join("logs/1.bin"));
    fs::write(&log, &whole[&log][..whole[&log].len() - 9]).unwrap();
    fs::remove_file(folder.join("export.json")).unwrap();
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    assert!(signed_output(folder) == whole && !folder.join("set-aside").exists());
}
