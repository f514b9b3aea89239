"""A request of format 1 runs out after the upgrade, and is paid late before its till has looked at it. That till then says `expired`, and one
that is made from key.toml says `paid`. The money stays. Breaks D33 and F65. In the control the till looks first."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    customer, shop = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1, 1000)
    words = ["request", "--amount", 100, "--reference", "late"]
    request = shop.run(*words, "--expires-in-s", 1).last
    Upgrade(net).stop(1).nodes().close().bank(customer.bank).bank(shop.bank).wallets(customer, shop)
    if CONTROL:
        shop.run(*words, "--wait", limit=45)
    customer.pay(shop, 100, request["reference"])
    time.sleep(2)
    need(shop.run(*words, "--wait", limit=45).last["state"] == "expired", "it has not expired")
    first, shop.dir = shop.dir, DIR / "key"
    shop.dir.mkdir()
    shutil.copy(first / "key.toml", shop.dir)
    if (state := shop.run(*words).last["state"]) == "paid":
        raise Bug("one till says `expired`, and another `paid`")
    return f"the other till says `{state}`"


main(story)
