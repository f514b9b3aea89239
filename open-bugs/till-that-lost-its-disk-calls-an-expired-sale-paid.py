"""Two terminals have codes for one sale. A payment for the later code is signed before the first expires, and arrives after that.
The first terminal says `expired`. It then loses its disk, and says `paid` of the same request.

Breaks D33. With --control it keeps its disk."""

from till_rig import *
from wallet_rig import back


def story() -> str:
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    first, second = terminal(owner, "first"), terminal(owner, "second")
    request = ["request", "--amount", 1000, "--reference", "order-1", "--network", net.file, "--json"]
    uri = must(*request, "--wallet", second).last["uri"]
    request += ["--wallet", first, "--expires-at", int(time.time() + 12) * 1_000_000]
    must(*request)
    [it.stop() for it in net.gateways + net.validators]
    need(customer.run("pay", "--request", uri, limit=5).code != 0, "the payment should be held up")
    back(net.validators + net.gateways)
    ending = lambda: Ran(*request, "--wait", limit=60).last.get("state")
    need((before := ending()) == "expired", before)
    pays(customer, uri), time.sleep(3)
    CONTROL or put_back(terminal(owner, "new-disk"), first)
    if (after := ending()) == "paid":
        raise Bug("the request ended as `expired`, and the same terminal now says `paid`")
    need(after == "expired", after)
    return "the request is still expired"


main(story)
