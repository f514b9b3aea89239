"""Replacing the archives' disks one at a time, as documented, loses the only proof that a validator lied.

A liar gives a payer a vote that its log contradicts. The receipt is posted to both archives, and each keeps evidence. A refill copies logs, bodies
and imported receipts, but no evidence, and this receipt was not imported since the logs had confirmed its payment. With `--control` they are only restarted.
"""

import sys
import urllib.request

from rig import Bug, Customer, bundle, call, need, now, run, wait


def main(net):
    payer, payee = Customer(net, 0).open(10_000), Customer(net, 1).open()
    payment = payer.sign(payee, 700)
    votes = [net.offer(validator, [payment]) for validator in range(5)]
    need(lambda: all(net.state(it, payment.id) == "confirmed" for it in (0, 1)), "the logs confirm the payment")
    receipt = net.receipt(payment, votes[:4] + [net.signed_vote(5, bundle([payment])[0], 1, now())])

    def evidence(archive):
        status, found = call("GET", f"{net.http(f'archive-{archive}')}/v1/evidence")
        return [(it["validator"], it["kind"]) for it in found] if status == 200 else None

    def has_copied(archive):
        metrics = urllib.request.urlopen(f"{net.http(f'archive-{archive}')}/metrics").read()
        return b"tallyline_archive_peers_not_copied 0" in metrics

    for archive in (0, 1):
        need(lambda: call("POST", f"{net.http(f'archive-{archive}')}/v1/receipts", {"proof": receipt})[0] == 200, "the receipt is taken")
    before = need(lambda: evidence(0) and evidence(1), "both archives have evidence")

    after = []
    for archive in (0, 1):
        net.kill(f"archive-{archive}")
        if "--control" not in sys.argv:
            net.wipe(f"archive-{archive}")
        net.start(f"archive-{archive}")
        need(lambda: has_copied(archive), "the other archive is copied")
        wait(lambda: evidence(archive), 12)
        after.append([evidence(0), evidence(1)])
    if after != [[before] * 2] * 2:
        raise Bug(f"both archives had the evidence {before}; after the first was refilled they had {after[0]}, and after the second {after[1]}")
    return "each archive has the evidence again"


run(main)
