#!/usr/bin/env bash
# Measures real gateways against 150 scripted validators, 20 to 80 ms away, and prints two lines. Needs Linux, curl and jq.
#
#   cargo build --release --workspace --bins --example scripted-validators
#   bench/gateways.sh 150 120000 --shard 0/16 --uneven-gateways --standalone-percent 100
#   TLS=1 bench/gateways.sh 1 7500 --standalone-percent 100 --connect late
#
# The arguments are the number of gateways, the payments a second, and any options for `tallyline-lab load`.
# The first example is a sixteenth of the peak: two bundlers and their eight edges, beside 140 idle gateways.
# CORES, such as 0-3, confines the gateways to those. STUTTER='16 0.15 0.3' stops gateway 16 for 0.15 s after each 0.3 s that it runs.
set -euo pipefail

programs=${PROGRAMS:-target/release}
seconds=${SECONDS_TO_RUN:-10}
gateways=$1 rate=$2
shift 2
scratch=$(mktemp -d)
net=$scratch/net
trap 'kill $(jobs -p); wait; rm -rf "$scratch"' EXIT

"$programs/tallyline-lab" plan --dir "$net" --validators 150 --gateways "$gateways" --archives 0 --base-port "${BASE_PORT:-28000}" \
    --on validator=127.0.0.1 --on gateway=127.0.0.2 ${TLS:+--tls} \
    --set gateway.http.requests_per_second=0 --set gateway.http.max_connections=200000 >/dev/null
for site in 0 1 2; do
    TOKIO_WORKER_THREADS=4 "$programs/examples/scripted-validators" "$net" "$site" &
done
${CORES:+taskset -c "$CORES"} "$programs/tallyline-lab" host --dir "$net" --host 127.0.0.2 --kill-at-end >"$scratch/host" 2>"$scratch/log" &
host=$!
until grep -qs ready "$scratch/host"; do
    [ "$(jobs -rp | wc -l)" = 4 ] || { cat "$scratch/log" >&2 && exit 2; }
    sleep 0.2
done

# The gateways' processor time so far, in hundredths of a second.
ticks() { pgrep -P "$host" | sed 's|.*|/proc/&/stat|' | xargs awk '{ sum += $14 + $15 } END { print sum }'; }

sleep 2
before=$(ticks)
sleep 2
idle=$(($(ticks) - before))

start=$(($(date +%s) + 4))
"$programs/tallyline-lab" load --network "$net/network.toml" --rate "$rate" --seconds "$seconds" --start-at "$start" \
    --patience-s 5 --no-check --json "$@" >"$scratch/report" 2>"$scratch/log" &
load=$!
sleep 3
before=$(ticks)
if [ -n "${STUTTER:-}" ]; then
    read -r place stopped running <<<"$STUTTER"
    gateway=$(pgrep -P "$host" -f "gateway-$place.toml")
    sleep 1
    while sleep "$running" && kill -0 "$load" 2>/dev/null; do
        kill -STOP "$gateway" && sleep "$stopped" && kill -CONT "$gateway"
    done
fi
wait "$load" || true
tail -n 1 "$scratch/report" | jq -r --arg name "$gateways gateways, $rate a second $*" --argjson ticks $(($(ticks) - before)) --argjson idle "$idle" '
    "\($name): p50 \(.p50_ms), p99 \(.p99_ms) ms, \(.honest_confirmed) of \(.honest) confirmed, \(.over_200ms) over 200 ms, \(.hedges + .retries) copies, "
    + "\($ticks * 10000 / .honest_confirmed | round) µs of gateway each, \($idle / 200) cores when idle"'
grep -Eo 'https?://127.0.0.2:[0-9]+' "$net/network.toml" | sed 's|$|/metrics|' | xargs curl -sk --noproxy '*' | awk -F '[_ ]' '
    /_seconds_sum / { if (!($3 in sum)) legs[++n] = $3; sum[$3] += $NF }
    /_seconds_count / { count[$3] += $NF }
    END { for (i = 1; i <= n; i++) if (count[leg = legs[i]]) printf "%s %.1f, ", leg, 1000 * sum[leg] / count[leg]; print "in ms" }'
