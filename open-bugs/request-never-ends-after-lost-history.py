"""Every archive loses old history, and skips it as the guide says. A request that a shop opens just afterwards, and that nobody pays, never
ends, though every archive is up and ready: an archive signs no expiry for a request whose window may reach back into what it skipped.

It breaks D33, and "A request from before the horizon expires only once every archive is up" (docs/operations.md). --control loses no history."""

from ops_rig import *


def story():
    net = pruning_soon(Net()).start()
    shop = Wallet(net, "shop", 1)
    CONTROL or lose_history(net)
    ran = shop.run("request", "--amount", 4, "--reference", "sale", "--expires-in-s", 6, "--wait", limit=50)
    ready(*net.archives)
    if need(ran.last.get("state"), f"no request: {ran}") == "open":
        raise Bug("44 s after its expiry the request is still open, and every archive is ready")
    return f"the request is {ran.last['state']}"


main(story)
