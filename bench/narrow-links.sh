#!/usr/bin/env bash
# Runs one case of one-machine.sh in a network namespace of its own, where the links into the first four validators carry
# no more than so many Mbit/s each. 30,000 payments a second need about 58. Needs root, and `tc`.
#
#   bench/narrow-links.sh 58 stuttering
set -euo pipefail

if [ -z "${IN_NAMESPACE:-}" ]; then
    IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT
ip link set lo up
tc qdisc add dev lo root handle 1: htb

"$(dirname "$0")/one-machine.sh" "$2" &
until network=$(find "$TMPDIR" -name network.toml -size +0 -print -quit) && [ -n "$network" ]; do
    kill -0 $!
    sleep 0.05
done
class=0
for port in $(sed -n '/^\[\[validators\]\]/,/^$/s/^address = ".*:\([0-9]*\)"/\1/p' "$network" | head -n 4); do
    class=$((class + 1))
    tc class add dev lo parent 1: classid "1:$class" htb rate "$1mbit" burst 128k cburst 128k quantum 65536
    tc filter add dev lo parent 1: protocol ip u32 match ip dport "$port" 0xffff flowid "1:$class"
done
[ "$class" = 4 ] || echo "only $class links were narrowed" >&2
wait $!
