"""A shop's SDK till has the account's wallet. The bank replaces the key, and the shop opens its wallet with the new key and the old account, as
the SDK's README says, and its till on the same, whole journal. A sale that was `paid` now has no outcome, even long after its expiry. Nor has one
that was open at the change and is paid afterwards. Its second payment is not paid back. Asked for again in the very same words, the paid sale gets a new
URI and is `expired`. Giving the till the old `requestSecret` too (`--with-secret`) changes nothing.
Breaks F65 (a sale's ending never changes), D33, F22 and F66. The control keeps the first key."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, ben, owner = Wallet(net, "anna", 0, 5000), Wallet(net, "ben", 0, 5000), Wallet(net, "shop", 1)
    shop = App(net.file).wallet(owner, "sdk").till(owner, "sdk")
    secret, end = shop.secrets()["requestSecret"], time.time() + 25
    sell = lambda label: shop.must(
        "till.request({ amount: 1000n, reference: label, expiresAt: BigInt(at) })", label=label, at=int(end * 1e6)
    )["uri"]
    outcome = lambda label, seconds: (
        shop.ask("till.outcome(label, within(seconds))", label=label, seconds=seconds).get("value", {}).get("state")
    )
    first, second = sell("order-1"), sell("order-2")
    pays(anna, first)
    need(outcome("order-1", 10) == "paid", "the first sale was not paid")
    shop.close()
    CONTROL or new_key(owner)
    shop = App(net.file).wallet(owner, "sdk")
    code = "void (globalThis.till = await Till.open({ network, account: wallet.account, wallet, ...more, journal: await FileJournal.open(path) }))"
    shop.must(code, path=DIR / "sdk/till", more={"requestSecret": secret} if "--with-secret" in sys.argv else {})
    pays(anna, second), pays(ben, second)
    shown = [it["disposition"] for it in shop.takings(3)]
    time.sleep(max(0, end + 1 - time.time()))
    states = [outcome(it, 8) for it in ("order-1", "order-2")]
    print("holdup:", shop.must("till.holdup('order-1')"))
    is_same, again, kept = sell("order-1") == first, outcome("order-1", 8), owns(owner)
    said = f"the outcomes of two paid sales are {states}, the takings are {shown}, and the shop keeps {kept}; asked for again, the first has {'the same' if is_same else 'another'} URI and is {again}"
    if states != ["paid", "paid"] or again != "paid" or kept != 2000:
        raise Bug(said)
    return said


main(story)
