#!/usr/bin/env bash
# Builds the programs as they would run on a CPU with no AVX-512 IFMA, into target/without-ifma/target/release.
#
# The signature library chooses its arithmetic at run time and has no switch. So this builds a copy of the workspace
# and of the library, in which every test for IFMA fails. It is for measuring only.
set -euo pipefail

library=commonware-cryptography-curve25519
manifest=$(cargo metadata --format-version 1 | jq -r ".packages[] | select(.name == \"$library\").manifest_path")
copy=target/without-ifma
mkdir -p "$copy/library" "$copy/target"
cp -r Cargo.toml Cargo.lock crates xtask "$copy"
cp -r "$(dirname "$manifest")/." "$copy/library"
# Dependencies that are already built need not be built again.
[ ! -d target/release ] || cp -an target/release "$copy/target"

cd "$copy"
detection='is_x86_feature_detected!("avx512ifma")'
grep -qF "$detection" library/src/curve/avx512.rs
sed -i "s/$detection/false/" library/src/curve/avx512.rs crates/protocol/src/signature.rs
sed -i '/^warnings = "deny"/d' library/Cargo.toml
sed -i '/^members = /a exclude = ["library"]' Cargo.toml
cargo build --release --workspace --config "patch.crates-io.$library.path='library'"
