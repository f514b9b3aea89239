"""A shop loses its wallet's disk, key and all, and keeps its terminal. It gets a new key, and makes the terminal again, as docs/privacy.md says.
The new file overwrites the last copy of the old request secret in the terminal's till. A sale that this terminal had opened, and that was paid in
time, now never ends: `request --wait` waits for good, and blames the validators. Breaks D33 (a request ends as paid or expired), F66 and B21.
The control makes the terminal again from the first key."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    lane = terminal(owner, "lane")
    words = [
        "request",
        "--amount",
        1000,
        "--reference",
        "order-1",
        "--expires-in-s",
        10,
        "--network",
        net.file,
        "--wallet",
        lane,
        "--json",
    ]
    pays(customer, must(*words).last["uri"])
    if not CONTROL:
        shutil.rmtree(owner.dir)
        need(until(lambda: owner.order("/frozen")[0] == 200, 30), "no freeze")
        key = must("wallet", "create", "--account", owner.account, *owner.place()).last["key"]
        need(until(lambda: owner.order("/signer", {"key": key})[0] == 200, 30), "no new key")
        frozen = f"{owner.bank.http}/v1/accounts/{owner.account}/frozen"
        need(until(lambda: call(frozen, "DELETE", token=owner.bank.token)[0] == 200, 30), "still frozen")
    shutil.copy(terminal(owner, "again") / "terminal.toml", lane)
    waited = Ran(*words, "--wait", limit=40)
    if waited.last.get("state") != "paid":
        raise Bug(
            f"the shop has {owns(owner)}, and 30 s after its expiry the sale is `{waited.last.get('state')}`: {waited.err.strip()[-110:]}"
        )
    return "the sale is paid"


main(story)
