#!/usr/bin/env python3
"""Two customers pay one code at a terminal, while no till with the key runs. The shop reads /v1/events with wait_s=2, and gives each request
8 s. It never gets the second payment's event, nor that of any later sale (D32, D54, F122). In the control the code is paid once."""
from shop_rig import *


def story():
    net = Net().start()
    shop, one, other = Wallet(net, "shop", 1), Wallet(net, "one", 0, 10_000), Wallet(net, "other", 0, 10_000)
    terminal = Shop(shop.terminal("terminal")).start()
    uri = terminal.sell("table-7", 500)["uri"]
    one.must("pay", "--request", uri), CONTROL or other.must("pay", "--request", uri)
    later = one.must("pay", "--request", terminal.sell("table-8", 300)["uri"])["id"]
    time.sleep(15)  # The 10 s for which a second payment may wait are over.
    events, after, unanswered, end = [], "0", 0, time.monotonic() + 60
    while later not in [it["id"] for it in events] and time.monotonic() < end:
        status, page = terminal.ask("GET", f"/v1/events?after={after}&wait_s=2", timeout=8)
        need(status in (0, 200), f"{status} {page}")
        events, after, unanswered = events + page.get("events", []), page.get("next", after), unanswered + (status == 0)
    if later in [it["id"] for it in events]:
        return f"the events are {[it['disposition'] for it in events]}"
    began, (_, page) = time.monotonic(), terminal.ask("GET", f"/v1/events?after={after}&wait_s=2")
    print(f"a caller with more patience got {[it['disposition'] for it in page['events']]} after {time.monotonic() - began:.1f} s")
    raise Bug(f"75 s after the later sale its event has not come; {unanswered} requests with wait_s=2 got no answer in 8 s")


main(story)
