"""A stranger's `audit` prints a past-perfect time, and payments that it did not list later appear below that time. No fault is needed.

The network is closed, as by default, and two of its validators are 80 ms further from a gateway than the others. While it carries
200 payments a second, a stranger audits it three times. Its listing and its counts have only confirmed payments, but its
`past_perfect` is worked out as for an auditor, whose listing also has the pending ones. A later audit confirms payments with
timestamps below each earlier `past_perfect`, of which the earlier audit had shown nothing.

Breaks P3 and B5 (nobody dates below a past-perfect time a payment that had not been listed by then). X2 does not excuse it, since they
were never listed as pending. With --control, the audits have an auditor's key."""

from archive_rig import *


def story():
    net = Net().spread(0.08).start()
    lab, who = load(net, 200, 12), keys(net) * CONTROL
    need(
        until(lambda: call(net.archives[0].http + "/v1/status")[1].get("confirmed", 0) > 300, 30),
        "the load did not start",
    )
    earlier = [(time.sleep(1), audit(net, *who))[1] for _ in range(3)]
    lab.wait(60)
    last, late = audit(net, *who)[1], []
    for ran, listed in earlier:
        below = [
            ran.last["past_perfect"] - row["timestamp"]
            for id, row in last.items()
            if id not in listed and row["timestamp"]
        ]
        late.append([it for it in below if it > 0])
    if any(late):
        raise Bug(
            f"{[len(it) for it in late]} payments appeared below the three audits' past_perfect, by up to {max(sum(late, [])) / 1000:.0f} ms"
        )
    return "nothing appeared below a past-perfect time"


main(story)
