#!/usr/bin/env bash
# Times `audit --since` for one day after a history of one day and of ten, and checks that the periods add up to a whole audit.
# A day is 5 s of the lab's load on a devnet, with some double spends and forgeries.
#
#   bench/periods.sh [PROGRAMS] [RATE]
set -euo pipefail
programs=$(realpath "${1:-target/release}") rate=${2:-6000} dir=$(mktemp -d)
cd "$dir"
"$programs/tallyline" devnet --dir net >/dev/null 2>&1 &
devnet=$!
trap 'kill $devnet; wait $devnet; rm -rf "$dir"' EXIT
until [ -e net/devnet.json ]; do kill -0 $devnet && sleep 0.2; done

load() {
  "$programs/tallyline-lab" load --network net/network.toml --rate "$rate" --seconds $((5 * $1)) --mischief-percent 1 --no-check >/dev/null 2>&1
}
audit() {
  local TIMEFORMAT="%R s, CPU %U + %S: $*"
  time "$programs/tallyline" audit --network net/network.toml --json "$@" | grep -oE '"(confirmed|confirmed_before|unplaced)":[0-9]+' | xargs
}

since=()
for days in 1 8; do
  # This cut is made under load, so that payments have votes on both sides of it.
  load $days &
  sleep $((5 * days))
  audit "${since[@]}" --save-cut before.json
  wait $!
  load 1
  audit --since before.json --save-cut after.json
  for source in network archive-0 network archive-0; do audit --since before.json --cut after.json --from $source; done
  audit --cut after.json
  since=(--since after.json)
done
