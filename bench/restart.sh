#!/usr/bin/env bash
# Times a validator's start with 14 million accounts, on a made-up log and with no load. Needs Linux.
#
#   cargo build --release --workspace
#   bench/restart.sh make /data/holes 33      # a validator that has missed 33% of the last hour: a minute or two, 2 GB
#   bench/restart.sh warm /data/holes         # its log is in the page cache
#   bench/restart.sh cold /data/holes         # it is not
#   bench/restart.sh empty /data/holes        # it has lost its disk, and is resynced by its witness
#
# The programs are taken from $PROGRAMS, by default target/release. $WRAP goes before the validator's command, as in
# WRAP="taskset -c 0,1". Every start is on a copy, so the same log can be given to several versions.
set -euo pipefail

programs=${PROGRAMS:-target/release}
case=$1
dir=$(realpath -m "$2")

make_log() {
    "$programs/tallyline-lab" plan --dir "$dir" --validators 1 --gateways 1 --archives 0 \
        --on={validator,witness,gateway}=127.0.0.1 --base-port $((21000 + RANDOM % 9000))
    DEVNET=$dir MISSED_PERCENT=$1 \
        cargo test --release -q -p tallyline-validator --lib write_one_cycle -- --ignored --nocapture
    mv "$dir/data/validator-0" "$dir/log"
}

# Only a log's last file is ever written to, so the others can be shared.
copy_log() {
    local files=("$dir"/log/*.log)
    mkdir -p "$dir/data/$1"
    ln "${files[@]}" "$dir/data/$1"
    cp --remove-destination "${files[-1]}" "$dir"/log/*.owner "$dir/data/$1"
    sync "$dir/data/$1"/*
}

# Waits until the output of the node with this role and process id says something.
await() {
    until grep -qs "$3" "$dir/$1.out"; do
        kill -0 "$2" || { cat "$dir/$1.out" && exit 1; }
        sleep 0.02
    done
}

time_start() {
    rm -rf "$dir/data" "$dir"/*.out
    trap 'kill $(jobs -p); wait; rm -rf "$dir/data"' EXIT
    copy_log witness-0
    [ "$case" = empty ] || copy_log validator-0
    cat "$dir"/data/*/*.log >/dev/null
    "$programs/tallyline" witness --config "$dir/config/witness-0.toml" >"$dir/witness.out" 2>&1 &
    await witness $! "witness is listening"
    if [ "$case" = cold ]; then
        for file in "$dir"/data/validator-0/*.log; do dd if="$file" iflag=nocache count=0 status=none; done
    fi

    local began=$EPOCHREALTIME
    ${WRAP:-} "$programs/tallyline" validator --config "$dir/config/validator-0.toml" >"$dir/validator.out" 2>&1 &
    await validator $! "has caught up"
    awk -v began="$began" -v now="$EPOCHREALTIME" -v ticks="$(getconf CLK_TCK)" -v name="$case ${dir##*/}" '
        NR == 1 { cpu = ($14 + $15) / ticks }
        /^VmHWM/ { printf "%s: %.2f s, %.1f s of CPU, %d MiB at most\n", name, now - began, cpu, $2 / 1024 }
    ' /proc/$!/stat /proc/$!/status
}

case $case in
make) make_log "$3" ;;
warm | cold | empty) time_start ;;
*) echo "no such case: $case" >&2 && exit 2 ;;
esac
