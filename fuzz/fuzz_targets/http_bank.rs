//! A bank takes no order without its token, and every allowance that it gives out holds.
#![no_main]

use std::sync::LazyLock;

use tallyline_api::bank::AccountState;
use tallyline_devnet::Role;
use tallyline_fuzz::nodes::{DEVNET, call};

static TOKEN: LazyLock<String> = LazyLock::new(|| DEVNET.operator_token(0).unwrap());

libfuzzer_sys::fuzz_target!(|request: &[u8]| {
    let Some(answer) = call(Role::Bank, request) else { return };
    assert!(!request.starts_with(b"PUT ") || String::from_utf8_lossy(request).contains(&*TOKEN));
    if let Ok(state) = serde_json::from_slice::<AccountState>(&answer) {
        state.allowance(DEVNET.network(), &state.account).unwrap();
    }
});
