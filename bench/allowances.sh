#!/usr/bin/env bash
# One round of the trial in journal/allowances.md, after `cargo build --release --workspace`. Needs Linux and jq.
set -euo pipefail
for wallets in 14000000 30000; do
    for design in carried once; do
        dir=$(mktemp -d)
        TALLYLINE_ALLOWANCES=$design "${PROGRAMS:-target/release}/tallyline-lab" run --validators 6 --gateways 3 \
            --rate "${RATE:-40000}" --seconds "${SECONDS_TO_RUN:-20}" --wallets "$wallets" --archives 0 --readers 1 \
            --dir "$dir" --keep --json 2>/dev/null |
            jq -j --arg name "$design $wallets" '"\($name): \(.honest_confirmed)/\(.honest) violations \(.violations)"
                + " ms \(.p50_ms)/\(.p99_ms) us \(.cpu_us_per_payment | [.validator, .gateway])"
                + " MiB \(.rss_mib | [.validator, .gateway] | map(round)) "' || true
        grep -ah 'allowances so far' "$dir"/*/logs/validator-0.log | tail -n 1 | sed 's/.*allowances so far//'
        rm -rf "$dir"
    done
done
