"""No fault. A shop made some 500 payments under format 1, three hours before the upgrade (libfaketime dates that part). Afterwards it refunds one
sale in full, and pays back one that was given up. A till that is then over 64 payments behind, here a terminal that is switched on, shows both
as `paid` with `returned: 0`, so the shop delivers for money that it no longer has. Breaks F23 (no till reports an unpaid sale, and `returned`
says how much went back), D33 and B19. In the control the shop made only ten payments under format 1."""

import glob

from till_rig import *


def story():
    library = need(
        glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1"),
        "libfaketime is missing",
    )
    earlier = {"LD_PRELOAD": library[0], "FAKETIME": "-3h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    use(os.environ["OLDER_PROGRAMS"]), os.environ.update(earlier)
    net = Net().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1, 200000)
    for number in range(10 if CONTROL else 505):
        owner.paid(customer, 1 if number else 100000, f"invoice-{number}")
    time.sleep(2)
    [it.stop(signal.SIGTERM) for it in net.gateways + [it for it in reversed(net.all) if it.role != "gateway"]]
    [os.environ.pop(it) for it in earlier]
    upgrade(net, customer, owner)

    lane = terminal(owner, "lane")
    shop = Shop(net, owner.dir).start()
    refunded = pays(customer, shop.sell("order-1", 1000)["uri"])
    shop.refund(refunded, 1, 1000)
    uri = shop.sell("order-2", 1000)["uri"]
    shop.sure("DELETE", sale("order-2"))
    given_up = pays(customer, uri)
    need(until(lambda: shop.events(1, "1")[0]["returned"] == "1000", 20), "nothing was paid back")
    (DIR / "more.csv").write_text(
        "address,amount,reference\n" + "".join(f"{owner.account},1,tip-{it}\n" for it in range(100))
    )
    must("pay", "--batch", DIR / "more.csv", *customer.place())
    time.sleep(3)
    lane = Shop(net, lane).start()
    time.sleep(3)
    said = {
        name: {it["id"]: (it["disposition"], it["returned"]) for it in till.events(102)}
        for name, till in (("shop", shop), ("lane", lane))
    }
    shown = [said["shop"][refunded], said["lane"][refunded], said["lane"][given_up]]
    facts = (
        "the shop's own till shows the refunded sale as %s; the terminal shows it as %s, and the one that was paid back as %s"
        % tuple(shown)
    )
    if any(returned == "0" for _, returned in shown):
        raise Bug(facts)
    return facts


main(story)
