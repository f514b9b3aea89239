#!/usr/bin/env bash
# Measures real gateways against 150 scripted validators, 20 to 80 ms away, and prints one line. Needs Linux and jq.
#
#   cargo build --release --workspace --bins --example scripted-validators
#   bench/gateways.sh 150 20000 --standalone-percent 100
#
# The arguments are the number of gateways, the payments a second, and any options for `tallyline-lab load`.
set -euo pipefail

programs=${PROGRAMS:-target/release}
seconds=${SECONDS_TO_RUN:-10}
gateways=$1 rate=$2
shift 2
scratch=$(mktemp -d)
net=$scratch/net
trap 'kill $(jobs -p); wait; rm -rf "$scratch"' EXIT

"$programs/tallyline-lab" plan --dir "$net" --validators 150 --gateways "$gateways" --archives 0 --base-port "${BASE_PORT:-28000}" \
    --on validator=127.0.0.1 --on gateway=127.0.0.2 \
    --set gateway.http.requests_per_second=0 --set gateway.http.max_connections=200000 >/dev/null
for site in 0 1 2; do
    TOKIO_WORKER_THREADS=4 "$programs/examples/scripted-validators" "$net" "$site" &
done
"$programs/tallyline-lab" host --dir "$net" --host 127.0.0.2 --kill-at-end >"$scratch/host" 2>"$scratch/log" &
host=$!
until grep -qs ready "$scratch/host"; do
    kill -0 "$host" || { cat "$scratch/log" >&2 && exit 2; }
    sleep 0.2
done

# The gateways' processor time so far, in hundredths of a second.
ticks() { pgrep -P "$host" | sed 's|.*|/proc/&/stat|' | xargs awk '{ sum += $14 + $15 } END { print sum }'; }

start=$(($(date +%s) + 4))
"$programs/tallyline-lab" load --network "$net/network.toml" --rate "$rate" --seconds "$seconds" --start-at "$start" \
    --patience-s 5 --no-check --json "$@" >"$scratch/report" 2>"$scratch/log" &
load=$!
sleep 3
before=$(ticks)
wait "$load" || true
tail -n 1 "$scratch/report" | jq -r --arg name "$gateways gateways, $rate a second $*" --argjson ticks $(($(ticks) - before)) '
    "\($name): p50 \(.p50_ms), p99 \(.p99_ms) ms, \(.honest_confirmed) of \(.honest) confirmed, \(.hedges + .retries) copies, "
    + "\($ticks * 10000 / .honest_confirmed | round) µs of gateway each"'
