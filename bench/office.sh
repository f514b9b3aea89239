#!/bin/bash
# Times what an employer, a shop and a bank's core system do, each size on a fresh devnet: bench/office.sh PATH/TO/tallyline ROWS...
# A million rows need about 8 GB in TMPDIR.
set -euo pipefail
tallyline=$(realpath "$1") && shift
timed() { local TIMEFORMAT="$1: %R s" && shift && time "$@" > out 2> errors || { tail -3 errors out; exit 1; }; }
address() { "$tallyline" wallet balance --dir net --name "$1" | awk '/^account/ { print $2 }'; }
bank() { curl -sSf -H "Authorization: Bearer $(cat "net/keys/bank-$1.token")" "${banks[$1]}/v1/$2" "${@:3}"; }
shop() { curl -sSf -H "Authorization: Bearer $(cat "net/wallets/$1/api-token")" -H 'Content-Type: application/json' "${@:2}"; }

# Sets `url`.
serve() {
    "$tallyline" wallet serve --dir net --name "$1" --listen 127.0.0.1:0 > "$1.serving" &
    until url=$(grep -om1 'http://[0-9.:]*' "$1.serving" | head -1); do sleep 0.1 && kill -0 $!; done
}

# Reads so many events, with this token, from this URL.
follow() {
    python3 -c '
import sys, urllib.request
left, token, url, after = int(sys.argv[1]), open(sys.argv[2]).read().strip(), sys.argv[3], ""
while left > 0:
    page = urllib.request.urlopen(urllib.request.Request(url + after, headers={"Authorization": f"Bearer {token}"})).read()
    left, after = left - page.count(b"\"mark\""), "&after=" + page.rsplit(b"\"next\":\"")[1].split(b"\"")[0].decode()' "$@"
}

post_all() {
    python3 -c '
import http.server, subprocess, sys
left = int(sys.argv[1])
class Core(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        global left
        left -= self.rfile.read(int(self.headers["content-length"])).count(b"\"mark\"")
        self.send_response(204)
        self.end_headers()
server = http.server.HTTPServer(("127.0.0.1", 0), Core)
with subprocess.Popen([*sys.argv[2:], "--to", f"http://127.0.0.1:{server.server_port}"]) as sender:
    while left > 0:
        server.handle_request()
    sender.terminate()' "$1" "$tallyline" webhook --bank "${banks[1]}" --token net/keys/bank-1.token --secret hook.secret --state hook.json
}

employer() {
    bank 0 "accounts/$alice/deposits/wages" -X PUT --json "{\"amount\": \"$((100 * rows))\"}" > out
    (echo address,amount_minor,reference && seq "$rows" | awk "{ print \"$bob,\" 1 + \$1 % 97 \",wage-\" \$1 }") > wages.csv
    for what in "pay --batch" "the same again"; do
        timed "$what" "$tallyline" pay --dir net --from alice --batch wages.csv --report paid.csv
    done
    timed "one more payment" "$tallyline" pay --dir net --from alice --to bob --amount 1
    timed "the payer's list" "$tallyline" wallet list --dir net --name alice
    timed "the payee's list" "$tallyline" wallet list --dir net --name bob
}

core_system() {
    timed "the bank's events" follow $((rows + 2)) net/keys/bank-1.token "${banks[1]}/v1/events?limit=10000&wait_s=9"
    timed "the same as webhooks" post_all $((rows + 2))
    local now=${EPOCHREALTIME/./} && sleep 5
    timed "the first statement, of nothing" bank 1 "statement?from=$((now - 1))&to=$now"
    for format in json csv camt053; do
        timed "the account's statement as $format" bank 1 "accounts/$bob/statement?to=$now&format=$format" -o /dev/null
    done
    timed "the bank's statement as json" bank 1 "statement?to=$now" -o /dev/null
    du -sh net/data/bank-1/statements
    timed "a statement until now" bank 1 "statement?from=$now"
}

merchant() {
    serve alice
    timed "a payment over HTTP" shop alice "$url/v1/payments" -d "{\"to\": \"$bob\", \"amount\": 1, \"reference\": \"rent\"}"
    timed "100 sales opened in turn" shop alice -X PUT -d '{"amount": 1}' "$url/v1/sales/slow-[1-100]"
    timed "10,000 sales opened, 100 at once" shop alice -Z --parallel-immediate --parallel-max 100 -X PUT -d '{"amount": 1}' "$url/v1/sales/[1-10000]"
    timed "the payer's report of the day" shop alice "$url/v1/report?format=csv"
    serve bob
    timed "a new till's events" follow $((rows + 2)) net/wallets/bob/api-token "$url/v1/events?wait_s=9"
    timed "the payee's report of the day" shop bob "$url/v1/report?format=csv"
}

for rows in "$@"; do (
    echo "== $rows rows"
    folder=$(mktemp -d) && cd "$folder"
    trap 'kill $(jobs -p); wait; rm -r "$folder"' EXIT
    "$tallyline" devnet --dir net > devnet.log 2>&1 &
    until [ -f net/devnet.json ]; do sleep 0.2 && kill -0 $!; done
    mapfile -t banks < <(jq -r '.nodes[] | select(.role == "bank").http' net/devnet.json)
    alice=$(address alice) bob=$(address bob)
    employer
    for part in ${PARTS:-core_system merchant}; do "$part"; done
) done
