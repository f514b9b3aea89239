#!/usr/bin/env bash
# Runs named cases of `tallyline-lab run`, and prints one line for each. Needs Linux and jq.
#
#   cargo build --release --workspace && bench/one-machine.sh small wide peak wide-busy
#
# A case is one of the names below, or a quoted string of options for `tallyline-lab run`. The programs are taken
# from $PROGRAMS, by default the current folder's target/release, so this script can measure another checkout.
# Cases that begin with `real-` and name a fault run at $REAL_RATE, which should be 80% of what the machine carries.
# Each run's whole report and log are left in $REPORTS.
set -euo pipefail

programs=${PROGRAMS:-target/release}
reports=${REPORTS:-target/reports}
seconds=${SECONDS_TO_RUN:-10}
fault_rate=${FAULT_RATE:-30000}
real_rate=${REAL_RATE:-300}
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

# Real clients meet the faults that a jq program lists, among six validators, of which one may fail. Further words are options.
# `stalls` freezes a node about half of the time, for 20 to 380 ms at once. `each` repeats a fault.
real() {
    jq -n 'def roles: {gateway: "entry_points", delivery: "deliveries", archive: "archives", bank: "banks",
            validator: "validators", witness: "witnesses"};
        def node($role; $index): {(roles[$role] // error("no such role: \($role)")): [$index]};
        def during($kind; $at_s; $for_s): . + {$kind, $at_s, $for_s};
        def stalls($from; $to; $phase): range(($to - $from) * 2) as $turn
            | during("pause"; $from + $turn / 2 + ($turn * 7 + $phase) % 11 / 100; 0.02 + ($turn * 5 + $phase) % 9 * 0.045);
        def each($kind; $from; $to; $every; $for_s): range($from; $to; $every) as $at_s | during($kind; $at_s; $for_s);
        '"[$1]" >"$reports/faults.json" || exit 2
    echo "--real-clients --validators 6 --gateways 4 --rate $real_rate --faults $reports/faults.json ${*:2}"
}

# Two validators are away from the third second to the given one, and a quarter of the gateways die meanwhile for good.
# A wallet signs only once its last payment has ended, so no phone pays twice here, and no new payment waits for its own backlog.
# The phones get enough processes that none lacks open files while the others wait.
outage() {
    real "({validators: [0, 1]} | during(\"$1\"; 3; $2 - 3)), {entry_points: [0], kind: \"kill\", at_s: 4}" \
        --seconds $(($2 + 10)) --shape new-payers --wallets 14000000 --client-processes $((1 + real_rate * $2 / 3000))
}

options() {
    local bursting="--seconds 16 --shape hot-merchant --hot-percent 30 --scale 6..9=1.25"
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
    # These three take a role: gateway, delivery, archive, bank, validator or witness. The node is back for the last 3 s.
    real-kill-*) real "node(\"${1##*-}\"; 0) | during(\"kill\"; 3; 6)" --seconds 12 ;;
    real-hang-*) real "node(\"${1##*-}\"; 0) | during(\"pause\"; 3; 6)" --seconds 12 ;;
    real-stutter-*) real "node(\"${1##*-}\"; 0) | stalls(3; 9; 0)" --seconds 12 ;;
    real-no-fault) real empty --seconds 12 ;;
    real-outage) outage pause 8 ;;
    real-outage-kill) outage kill 8 ;;
    real-outage-long) outage pause 33 ;;
    # The quorum goes four times, for a second and a half each time.
    real-outages) real '{validators: [0, 1]} | each("pause"; 1.5; 11; 3; 1.5)' "$bursting" ;;
    # A gateway, a delivery node and an archive crash every three seconds.
    real-flapping) real '{entry_points: [0], deliveries: [0], archives: [0]} | each("kill"; 2; 14; 3; 1)' "$bursting" ;;
    # One node of each role stutters, each at times of its own. The validator is needed, because another is dead.
    real-limping)
        real '{validators: [5], kind: "kill", at_s: 1},
            (["gateway", "delivery", "archive", "bank", "validator"] | to_entries[] as {$key, $value}
                | node($value; 0) | stalls(2; 14; $key * 3))' "$bursting"
        ;;
    # Every gateway, delivery node and archive is restarted in turn, as in an upgrade.
    real-rolling)
        real '{gateway: 4, delivery: 2, archive: 3} | to_entries[] as {$key, $value} | range($value) as $index
            | node($key; $index) | during("kill"; 2 + $index * 12 / $value; 1)' "$bursting"
        ;;
    # A validator hides its votes from half of its clients, while a gateway, a delivery node and an archive hang.
    real-hiding)
        real '({validators: [0]} | during("withhold"; 1; 14)),
            ({entry_points: [0], deliveries: [0], archives: [0]} | during("pause"; 5; 6))' "$bursting"
        ;;
    # Every archive is frozen for 1.5 s of every 2, for longer than a stream's pass is good, and 10 s of calm follow.
    real-late-archives)
        real '{archives: [0, 1, 2]} | each("pause"; 2; 34; 2; 1.5)' --seconds 44 --tills "${TILLS:-2000}"
        ;;
    real-wide-*) echo "--real-clients --validators 150 --rate ${1#real-wide-} --seconds $seconds" ;;
    real-*) echo "--real-clients --validators 6 --rate ${1#real-} --seconds $seconds" ;;
    no-fault) echo "--validators 11 --rate $fault_rate --seconds 12" ;;
    kill | pause | cut | empty_disk) fault "kind: \"$1\", validators: [0, 1]" ;;
    pause-long) fault 'kind: "pause", validators: [0, 1], for_s: 6' ;;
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
