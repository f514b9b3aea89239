#!/usr/bin/env bash
# Runs named cases of `tallyline-lab run`, and prints one line for each. Needs Linux and jq.
#
#   cargo build --release --workspace && bench/one-machine.sh small wide peak wide-busy
#
# A case is one of the names below, or a quoted string of options for `tallyline-lab run`. The programs are taken
# from $PROGRAMS, by default the current folder's target/release, so this script can measure another checkout.
# Each run's whole report and log are left in $REPORTS.
set -euo pipefail

programs=${PROGRAMS:-target/release}
reports=${REPORTS:-target/reports}
seconds=${SECONDS_TO_RUN:-10}
fault_rate=${FAULT_RATE:-30000}
here=$(dirname "$0")

# Faults strike 11 validators, of which two may fail, from the third second to the sixth.
fault() {
    jq -n "[{at_s: 3, for_s: 3, $1}]" >"$reports/faults.json"
    echo "--validators 11 --rate $fault_rate --seconds 12 --faults $reports/faults.json"
}

# One of 11 validators is frozen, so nine of ten are needed, and two pairs lose a quarter of their time in short stalls.
stuttering() {
    jq -n '[{at_s: 1, for_s: 11, kind: "pause", validators: [10]}] + [range(2) as $pair | range(25) as $turn | {
        at_s: (2 + 0.4 * $turn + (($turn * 7 + $pair * 5) % 11) / 55),
        for_s: (0.02 + (($turn * 5 + $pair * 3) % 9) / 50),
        kind: "pause", validators: [2 * $pair, 2 * $pair + 1]}]' >"$reports/faults.json"
    echo "--validators 11 --gateways 8 --rate $fault_rate --seconds 12 --faults $reports/faults.json"
}

# For so many seconds at the peak, with 14 million accounts, faults strike one validator. It needs 16 quiet cores and 15 GB of disk.
restarts() {
    jq -n "[$2 | .validators = [0]]" >"$reports/faults.json"
    echo "--validators 4 --archives 0 --readers 1 --rate 120000 --seconds $1 --wallets 14500000 --shape in-turn" \
        "--sample 500 --set validator.retention_s=10 --faults $reports/faults.json"
}

options() {
    local peak="--validators 6 --rate 120000 --seconds $seconds"
    local splits="--validators 150 --rate 500 --seconds 12 --mischief-percent 4 --split-percent 10,20,21,30,39,40,50,61,79"
    case $1 in
    small) echo "--validators 11 --rate 20000 --seconds 20" ;;
    wide) echo "--validators 150 --rate 1000 --seconds 20" ;;
    peak) echo "$peak" ;;
    wide-busy) echo "--validators 150 --rate 5000 --seconds $seconds" ;;
    hot-payer | hot-merchant | hot-gateway | burst | new-payers) echo "$peak --shape $1" ;;
    trickle) echo "--validators 6 --rate 20 --seconds $seconds" ;;
    rate-*) echo "--validators 6 --rate ${1#rate-} --seconds $seconds" ;;
    real-wide-*) echo "--real-clients --validators 150 --rate ${1#real-wide-} --seconds $seconds" ;;
    real-*) echo "--real-clients --validators 6 --rate ${1#real-} --seconds $seconds" ;;
    no-fault) echo "--validators 11 --rate $fault_rate --seconds 12" ;;
    kill | pause | cut | empty_disk) fault "kind: \"$1\", validators: [0, 1]" ;;
    old_disk) fault 'kind: "old_disk", validators: [0, 1], snapshot_at_s: 1' ;;
    lie)
        echo "$(fault 'kind: "equivocate", validators: [0]},
            {at_s: 3, for_s: 3, kind: "backdate", validators: [1], offset_ms: 5000') --mischief-percent 1"
        ;;
    skew)
        fault 'kind: "skew", validators: [0], offset_ms: 2000},
            {at_s: 3, for_s: 3, kind: "skew", validators: [1], offset_ms: -2000'
        ;;
    kill-gateway) echo "$(fault 'kind: "kill_entry_point", entry_points: [0]') --shape hot-gateway" ;;
    stuttering) stuttering ;;
    collapse)
        jq -n '[{at_s: 4, for_s: 8, kind: "kill", validators: [range(6)]}]' >"$reports/faults.json"
        echo "--validators 11 --gateways 16 --rate 80000 --seconds 35 --mischief-percent 20 --sample 20 --faults $reports/faults.json"
        ;;
    restart-reboot | restart-empty_disk) restarts 145 "{at_s: 124, for_s: 1, kind: \"${1#restart-}\"}" ;;
    # It misses 72 million payments.
    long-outage) restarts 844 '{at_s: 124, for_s: 600, kind: "reboot"}' ;;
    # It misses a third of an hour, which leaves ten holes in each account.
    holes) restarts 3700 'range(10) | {at_s: (124 + 363 * .), for_s: 121, kind: "reboot"}' ;;
    splits) echo "$splits" ;;
    splits-liars)
        jq -n '[{kind: "equivocate", validators: [range(0; 150; 15)]}, {kind: "deny", validators: [range(1; 150; 30)]},
            {kind: "backdate", validators: [range(2; 150; 30)], offset_ms: 5000}, {kind: "kill", validators: [range(3; 135; 15)]},
            {kind: "kill", archives: [0], for_s: 10} | .at_s = 1]' >"$reports/faults.json"
        echo "$splits --faults $reports/faults.json"
        ;;
    # A million payments fall due, and expire, while there is no quorum.
    deadline-outage)
        jq -n '[{at_s: 2, for_s: 26, kind: "kill", validators: [0, 1]}]' >"$reports/faults.json"
        echo "--validators 6 --rate 10000 --scale 2..22=5 --within-s 5 --seconds 55 --sample 20 --faults $reports/faults.json"
        ;;
    no-quorum) fault 'kind: "kill", validators: [0, 1, 2, 3]' ;;
    blackout) fault 'kind: "power_loss", validators: [range(11)], witnesses: [range(11)]' ;;
    --*) echo "$1" ;;
    *) echo "no such case: $1" >&2 && exit 2 ;;
    esac
}

mkdir -p "$reports"
failed=0
for name in "$@"; do
    arguments=$(options "$name")
    report=$(mktemp -p "$reports" --suffix .json "$(date +%H%M%S)-XXX")
    status=0
    # shellcheck disable=SC2086 # The options are meant to be split.
    "$programs/tallyline-lab" run $arguments --json >"$report" 2>"$report.log" || status=$?
    if [ -s "$report" ]; then
        tail -n 1 "$report" | jq -r --arg name "${name##*.}" --arg status "$status" -f "$here/line.jq"
    else
        echo "$name: no report: $(tail -n 1 "$report.log")"
    fi
    [ "$status" = 0 ] || failed=1
done
exit "$failed"
