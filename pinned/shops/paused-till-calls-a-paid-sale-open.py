"""A terminal is paused for 10 s, as a machine that sleeps or swaps is. Meanwhile its code is paid, and the shop's server sells another label. Requests that
wait for the terminal are then answered `open`, with no `holdup`: it still takes itself for abreast, though it has heard nothing for 10 s. It is a race, so there are up to ten rounds.
Breaks B18, F2 and docs/shop.md ("an unpaid sale has a `holdup`", "A till notices within 8 s"). The control asks 2 s after the pause has ended."""
from shop_rig import *


def story():
    net = Net().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    terminal, server, wrong = Shop(owner.terminal("terminal")).start(), Shop(owner).start(), []
    for round in range(10):
        uri = terminal.sell(f"own-{round}", 100)["uri"]
        time.sleep(2), terminal.pause()
        customer.must("pay", "--request", uri), customer.must("pay", "--request", server.sell(f"other-{round}", 100)["uri"])
        time.sleep(10)
        CONTROL and (terminal.resume(), time.sleep(2))
        asked = [it for _ in range(4) for it in (meanwhile(terminal.sure, "GET", sale(f"own-{round}")), meanwhile(terminal.sell, f"other-{round}", 100))]
        time.sleep(0.3), terminal.resume()
        wrong += [it["label"] for it in (wait() for wait in asked) if not it["sale_paid"] and not it["holdup"]]
        if wrong or CONTROL and round == 5:
            break
    if wrong:
        raise Bug(f"10 s after they were paid, {set(wrong)} (of {round + 1} rounds) were `open` with no holdup")
    return "each was paid, or had a holdup"


main(story)
