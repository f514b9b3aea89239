"""A removed archive starts from a snapshot of before its removal. It starts before any other node. --control: the validators are up."""

import ops_rig as ops
from receipt_rig import *


def story():
    net = Net.__new__(Net)
    net.form(iter(range(BASE, BASE + 60, 2)), "--open")
    net.start()
    old, *listed = net.archives
    old.stop()
    shutil.copytree(old.data, DIR / "snap")
    ready(old.start())
    ops.amend(net, "--remove", net.entries["archives"][0]["link_key"])
    time.sleep(3)
    ops.restart(*listed)
    old.stop()
    shutil.rmtree(old.data)
    shutil.move(DIR / "snap", old.data)
    h = Hidden(net)
    h.pay()
    time.sleep(1)
    down = listed + (net.validators[:5] + net.gateways if not CONTROL else [])
    [n.stop() for n in down]
    old.start()
    seen = []
    post = lambda: call(old.http + "/v1/receipts", "POST", {"proof": base64.b64encode(h.receipt()).decode()}, None, 10)
    for i in range(60):
        if i == 30:
            print("up")
            [n.start() for n in down]
        r = post()
        x = (old.ready(), r[0], r[1].get("detail", "")[:90])
        if x not in seen[-1:]:
            seen.append(x)
            print(i, x)
        time.sleep(0.15)
    time.sleep(8)
    states = [call(f"{a.http}/v1/payments/{h.payment.id}")[1].get("state") for a in listed]
    if any(it[1] == 200 for it in seen) and "confirmed" not in states:
        raise Bug(f"the removed archive acknowledged the receipt, and the listed ones say {states}")
    return seen


main(story)
