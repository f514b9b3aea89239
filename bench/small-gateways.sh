#!/usr/bin/env bash
# A slice of the network with many small gateways: all of them and all their wallets, against a few validators.
#
#   cargo build --release --workspace && bench/small-gateways.sh
#
# The load comes from many processes, as it does on separate machines, since that decides how payments reach a gateway.
# Prints one line. The programs are taken from $PROGRAMS, so this script can measure another checkout. Needs Linux and jq.
set -euo pipefail

lab=${PROGRAMS:-target/release}/tallyline-lab
rate=${RATE:-120000} seconds=${SECONDS_TO_RUN:-10} shards=${SHARDS:-16}
gateways=${GATEWAYS:-150} validators=${VALIDATORS:-3} delay_ms=${DELAY_MS:-0}
dir=$(mktemp -d -p "${WORK:-/dev/shm}")
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT
mkdir "$dir/saved"

"$lab" plan --dir "$dir/net" --validators "$validators" --gateways "$gateways" --archives 0 --base-port "${PORT:-21000}" \
    --on validator=127.0.0.1 --on gateway=127.0.0.1 --set validator.retention_s=10 \
    --set "validator.tuning.verify_threads=${VERIFY_THREADS:-4}" >/dev/null
jq -n "[{at_s: 0, kind: \"slow\", delay_ms: $delay_ms, validators: [range($validators)]} | select(.delay_ms > 0)]" \
    >"$dir/faults.json"
start=$(($(date +%s) + ${LEAD_S:-14}))
mkfifo "$dir/ready"
"$lab" host --dir "$dir/net" --host 127.0.0.1 --faults "$dir/faults.json" --start-at $((start - 1)) --kill-at-end \
    --save "$dir/saved/host.json" >"$dir/ready" &
host=$!
exec 3<"$dir/ready"
read -r -t 30 _ <&3

"$lab" watch --network "$dir/net/network.toml" --save "$dir/saved/watch.json" >/dev/null 2>&1 &
watch=$! loads=()
for ((shard = 0; shard < shards; shard++)); do
    "$lab" load --network "$dir/net/network.toml" --rate "$rate" --seconds "$seconds" --shard "$shard/$shards" \
        --start-at "$start" --patience-s 8 --no-check --save "$dir/saved/load-$shard.json" >/dev/null 2>&1 &
    loads+=($!)
done
wait "${loads[@]}" || true

port=$(grep -A1 '^\[http\]' "$dir/net/config/validator-0.toml" | grep -o '[0-9]*"$' | tr -d '"')
stamps=$(curl -s --noproxy '*' "127.0.0.1:$port/metrics" | awk '/^tallyline_validator_stamps_total/ { print $2 }')
sleep 1
kill "$watch" "$host"
wait
{ "$lab" merge "$dir/saved" --json 2>/dev/null || true; } | jq -r --argjson stamps "$stamps" --argjson seconds "$seconds" '
    "ms \(.p50_ms)/\(.p99_ms)/\(.max_ms) late \(.fleet_lateness.p99_ms)"
    + " hedges \(.hedges) bundles/s \($stamps / $seconds | round) unconfirmed \(.honest - .honest_confirmed)"
    + " us \(.cpu_us_per_payment | "validator \(.validator) gateway \(.gateway) reader \(.reader) fleet \(.fleet)")"'
