#!/usr/bin/env bash
# One round of the trial in journal/receipts.md, after `cargo build --release --workspace`. Needs Linux and jq.
set -euo pipefail
log=$(mktemp)
trap 'rm "$log"' EXIT
wide="--validators 150 --rate 1000 --standalone-percent 10"
busy="--validators 6 --rate ${RATE:-40000}"
for name in ${CASES:-wide busy}; do
    for design in sealed signed bls; do
        # shellcheck disable=SC2086 # The options are meant to be split.
        TALLYLINE_RECEIPTS=$design "${PROGRAMS:-target/release}/tallyline-lab" run ${!name} --seconds 10 --readers 1 \
            --json 2>"$log" |
            jq -j --arg name "$name $design" '"\($name): \(.honest_confirmed)/\(.honest) violations \(.violations)"
                + " ms \(.p50_ms)/\(.p99_ms) us \(.cpu_us_per_payment | [.validator, .gateway, .reader, .archive, .fleet])"
                + " reader MB/s \(.readers[0].received_mb_s) largest \(.receipt_bytes) "' || true
        grep 'median receipt' "$log" || tail -n 1 "$log"
    done
done
