//! Config and key files.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use serde::Deserialize;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BankIndex, Drafts};
use tallyline_service::amendments::drafts;
use tallyline_service::{HttpConfig, NodeKeys, config, write_atomic, write_private};

#[derive(Debug, Deserialize)]
struct Node {
    threads: u32,
    http: Option<HttpConfig>,
}

#[test]
fn a_bad_config_key_is_named_with_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    for (text, named) in [
        ("threads = 1\nthreds = 2", "threds"),
        ("threads = 'many'", "threads"),
        ("", "threads"),
        ("threads = 1\n[http]\nlisten = '127.0.0.1:1'\nlisen = 1", "lisen"),
        ("threads = 1\n[http]\nlisten = 'nowhere'", "listen"),
    ] {
        write_atomic(&path, text).unwrap();
        let error = config::load::<Node>(&path).unwrap_err().to_string();
        assert!(error.contains(named) && error.contains("node.toml"), "{error}");
    }
    write_atomic(&path, "threads = 2\n[http]\nlisten = '127.0.0.1:1'").unwrap();
    let node: Node = config::load(&path).unwrap();
    assert_eq!((node.threads, node.http), (2, Some(HttpConfig::new("127.0.0.1:1".parse().unwrap()))));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1, "no temporary file is left");
}

#[test]
fn relative_paths_start_at_the_config_file() {
    assert_eq!(config::resolve("/etc/tallyline/node.toml", "keys"), Path::new("/etc/tallyline/keys"));
    assert_eq!(config::resolve("/etc/tallyline/node.toml", "/var/data"), Path::new("/var/data"));
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.toml");
    let keys = NodeKeys::generate();
    keys.save(&path).unwrap();
    assert!(NodeKeys::generate().save(&path).is_err());
    let loaded = NodeKeys::load(&path).unwrap();
    assert_eq!((loaded.signing.seed(), loaded.link.seed()), (keys.signing.seed(), keys.link.seed()));

    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(NodeKeys::load(&path).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn secrets_stay_out_of_errors_and_debug_output() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.toml");
    let keys = NodeKeys::generate();
    let secret = hex::encode(keys.signing.seed());
    write_private(&path, format!("signing = \"{secret}")).unwrap();
    let shown = format!("{:?} {keys:?}", NodeKeys::load(&path).unwrap_err());
    assert!(!shown.contains(&secret[..16]), "{shown}");
}

/// A validator does this at every start, when its witness's disk may be full.
#[test]
fn merging_drafts_that_are_saved_already_writes_no_file() {
    let (sample, data, mut signed) = (Sample::new(1, 6), tempfile::tempdir().unwrap(), Drafts::default());
    signed.record(&sample.network, &sample.amendment(BankIndex(0), 1, true)).unwrap();
    let merge = || {
        assert_eq!(drafts::merge(data.path(), &signed).unwrap(), signed);
        fs::metadata(data.path().join("amendments/signed")).unwrap().ino()
    };
    assert_eq!(merge(), merge());
}
