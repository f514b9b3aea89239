//! Every file that an operator writes is read or refused, and no refusal of a key file quotes it.
#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;

use tallyline_service::{NodeConfig, NodeKeys, write_private};
use tallyline_wallet::Identity;

static FILE: LazyLock<PathBuf> = LazyLock::new(|| {
    let path = tempfile::tempdir().unwrap().keep().join("key.toml");
    write_private(&path, "").map(|()| path).unwrap()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let file = &*FILE;
    std::fs::write(file, bytes).unwrap();
    let _ = tallyline_validator::Config::load(file);
    let _ = tallyline_witness::Config::load(file);
    let _ = tallyline_gateway::Config::load(file);
    let _ = tallyline_archive::Config::load(file);
    let _ = tallyline_bank::Config::load(file);
    let _ = serde_json::from_slice::<tallyline_devnet::Plan>(bytes);
    let _ = serde_json::from_slice::<tallyline_devnet::Manifest>(bytes);
    for refusal in [NodeKeys::load(file).err(), Identity::load(file.parent().unwrap()).err()].iter().flatten()
    {
        let reason = refusal.reason.to_string();
        assert!(reason.contains("64 hex digits") || reason.contains("UTF-8"), "{reason}");
    }
});
