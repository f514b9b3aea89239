"""A shop gets a new key, and moves its `till` folder along, as docs/operations.md says. That till goes on making every NEW request with the old
key's secret. Any other folder with the present key.toml, such as a second lane or a restore after a lost disk, uses the new key's. So a sale that
was made and paid after the change is `expired` there, for the very same command, and its payment is `unrequested`.
Breaks F22 (`--expires-at` gives the same request at any till), D33 (paid and expired), F21 and D36 (key.toml alone restores).
The control keeps the first key."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    pays(customer, must("request", "--amount", 100, "--reference", "order-1", *owner.place()).last["uri"])
    if not CONTROL:
        old, owner.dir = owner.dir, DIR / "new"
        url = f"{owner.bank.http}/v1/accounts/{owner.account}/frozen"
        need(until(lambda: owner.order("/frozen")[0] == 200, 30), "no freeze")
        key = must("wallet", "create", "--account", owner.account, *owner.place()).last["key"]
        need(until(lambda: owner.order("/signer", {"key": key})[0] == 200, 30), "no new key")
        need(until(lambda: call(url, "DELETE", token=owner.bank.token)[0] == 200, 30), "still frozen")
        (old / "till").rename(owner.dir / "till")
    words = ["request", "--amount", 1000, "--reference", "order-2", "--expires-at", int((time.time() + 15) * 1e6)]
    payment = pays(customer, must(*words, *owner.place()).last["uri"])
    need(must(*words, "--wait", *owner.place()).last["state"] == "paid", "the sale was not paid")
    owner.dir = from_key(owner, "second")
    there = owner.run(*words, "--wait", limit=60).last
    (shown,) = [
        it["disposition"] for it in must("wallet", "watch", "--count", 2, *owner.place()).lines if it["id"] == payment
    ]
    if there.get("state") in ("open", "expired"):
        raise Bug(
            f"a sale that was paid after the change of key is `{there['state']}` in a folder with the present key, and its payment is `{shown}`"
        )
    return f"the sale is `{there.get('state')}` there too, and its payment is `{shown}`"


main(story)
