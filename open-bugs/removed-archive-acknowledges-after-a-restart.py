"""On an open network, a removed archive is started again. It says ready, and acknowledges a receipt that no listed archive copies.
The control leaves it running."""

import ops_rig as ops
from receipt_rig import *


def story():
    net = Net.__new__(Net)
    net.form(iter(range(BASE, BASE + 60, 2)), "--open")
    net.start()
    ops.add(net, "archive", "east", BASE + 60)
    old, *listed = net.archives
    ops.amend(net, "--remove", net.entries["archives"][0]["link_key"])
    need(until(lambda: not old.ready(), 10), "still ready")
    must("amendment", "fetch", "--network", old.home / "network.toml")
    ops.restart(*listed)
    if not CONTROL:
        old.stop(signal.SIGTERM), old.start(), until(old.ready, 10)
    h = Hidden(net)
    h.pay()
    got = call(old.http + "/v1/receipts", "POST", {"proof": base64.b64encode(h.receipt()).decode()}, None, 10)
    if got[0] != 200:
        return got
    time.sleep(10)
    state = lambda a: call(f"{a.http}/v1/payments/{h.payment.id}")[1].get("state")
    raise Bug(
        f"{old.why()}; it answered {got[0]}, and says {state(old)}; the listed archives say {[state(a) for a in listed]}"
    )


main(story)
