#!/bin/bash
# Times `pay --batch`, `wallet list` and `wallet serve` on a fresh devnet: bench/office.sh PATH/TO/tallyline ROWS...
# The rows may add up to 999,000.
set -euo pipefail
tallyline=$(realpath "$1") && shift
folder=$(mktemp -d) && cd "$folder"
trap 'kill $(jobs -p); wait; rm -r "$folder"' EXIT
timed() { local TIMEFORMAT="$1: %R s" && shift && time "$@" > out 2> errors || { tail -3 errors; exit 1; }; }

"$tallyline" devnet --dir net > devnet.log 2>&1 &
until [ -f net/devnet.json ]; do sleep 0.2 && kill -0 $!; done
bob=$("$tallyline" wallet balance --dir net --name bob | awk '/^account/ { print $2 }')
for rows in "$@"; do
    (echo address,amount,reference && seq -f "$bob,1,wage-$rows-%.0f" "$rows") > wages.csv
    for what in "$rows rows" "the same again"; do
        timed "$what" "$tallyline" pay --dir net --from alice --batch wages.csv --report paid.csv
    done
    timed "one more payment" "$tallyline" pay --dir net --from alice --to bob --amount 1
    timed "the payer's list" "$tallyline" wallet list --dir net --name alice
    timed "the payee's list" "$tallyline" wallet list --dir net --name bob
done

"$tallyline" wallet serve --dir net --name alice --listen 127.0.0.1:0 > serving &
until url=$(grep -om1 'http://[0-9.:]*' serving | head -1); do sleep 0.1 && kill -0 $!; done
shop() { curl -sSf -H "Authorization: Bearer $(cat net/wallets/alice/api-token)" -H 'Content-Type: application/json' "$@"; }
timed "a payment over HTTP" shop "$url/v1/payments" -d "{\"to\": \"$bob\", \"amount\": 1, \"reference\": \"rent\"}"
timed "100 sales opened in turn" shop -X PUT -d '{"amount": 1}' "$url/v1/sales/slow-[1-100]"
timed "10,000 sales opened, 100 at once" shop -Z --parallel-immediate --parallel-max 100 -X PUT -d '{"amount": 1}' "$url/v1/sales/[1-10000]"
timed "the day's report" shop "$url/v1/report?format=csv"
